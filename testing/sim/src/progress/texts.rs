//! A burst of long texts.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::api::{Ack, Call};
use meridian_model::{ValueRef, WriteTarget};

use super::*;
use crate::clients::{set, transact};
use crate::load::{set_serial, shipment};
use crate::oracle::SERIAL;

/// Each gateway lets its first one in. It is the leaders that pace them, whoever sends them.
#[test]
fn the_leaders_pace_a_burst_of_long_texts_from_many_gateways() {
    const WORDS: usize = 200_000;
    tell(1, SimPlan::with_gateways(10), async |sim| {
        let (text, merged) = ("fish ".repeat(WORDS), Rc::new(RefCell::new(Vec::new())));
        let gateways = peers(sim, |it| matches!(it, Peer::Gateway { .. }));
        let send = |(serial, gateway): (i64, Peer)| {
            let entity = shipment(serial);
            let call = if serial % 2 == 0 {
                let values =
                    [("description", ValueRef::String(&text)), (SERIAL, ValueRef::Integer(serial))];
                let changes = values.into_iter().map(|(name, it)| (name, Some(it))).collect();
                Call::Write { idempotency_key: None, entity, changes, ack: Ack::Global }
            } else {
                let target = WriteTarget::Key(entity.clone());
                let describe = set(target, "description", Some(text.as_str().into()));
                transact(None, Vec::new(), vec![describe, set_serial(entity, serial)])
            };
            let (caller, merged) = (sim.clone(), merged.clone());
            sim.spawn(async move {
                assert!(caller.ask(gateway, call, Duration::from_secs(60)).await.is_some());
                merged.borrow_mut().push(caller.now());
            })
        };
        sim.join(&Vec::from_iter((1..).zip(gateways).map(send))).await;
        let merged = merged.borrow();
        assert_eq!(merged.len(), 30);
        for from in merged.iter() {
            let second = *from..*from + Duration::from_secs(1);
            let words = WORDS * merged.iter().filter(|at| second.contains(*at)).count();
            assert!(words <= 3_000_000, "{words} words are more than a second of an index's work");
        }
    });
}
