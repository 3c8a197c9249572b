//! A burst of long texts.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::api::{Ack, At, Call};
use meridian_model::query::Search;
use meridian_model::{StoreKind, ValueRef, WriteTarget};

use super::*;
use crate::clients::{set, transact};
use crate::load::{set_serial, shipment};
use crate::oracle::SERIAL;

/// A write or a transaction, in turn.
fn describe(serial: i64, text: &str) -> Call {
    let entity = shipment(serial);
    if serial % 2 == 0 {
        let values = [("description", ValueRef::String(text)), (SERIAL, ValueRef::Integer(serial))];
        let changes = values.into_iter().map(|(name, it)| (name, Some(it))).collect();
        Call::Write { idempotency_key: None, entity, changes, ack: Ack::Global }
    } else {
        let target = WriteTarget::Key(entity.clone());
        let describe = set(target, "description", Some(text.into()));
        transact(None, Vec::new(), vec![describe, set_serial(entity, serial)])
    }
}

fn limit_indexes(sim: &Sim, texts_per_s: Option<u32>) {
    let indexes = peers(sim, |it| matches!(it, Peer::Store { kind: StoreKind::Index, .. }));
    indexes.iter().for_each(|index| sim.world().limit_speed(*index, texts_per_s));
}

/// The indexes take two million words a second.
#[test]
fn a_burst_of_long_texts_from_many_gateways_goes_in_at_about_the_indexes_pace() {
    const WORDS: usize = 200_000;
    tell(1, SimPlan::with_gateways(10), async |sim| {
        limit_indexes(sim, Some(10));
        let (text, merged) = ("fish ".repeat(WORDS), Rc::new(RefCell::new(Vec::new())));
        let gateways = peers(sim, |it| matches!(it, Peer::Gateway { .. }));
        let send = |(serial, gateway): (i64, Peer)| {
            let call = describe(serial, &text);
            let (caller, merged) = (sim.clone(), merged.clone());
            sim.spawn(async move {
                assert!(caller.ask(gateway, call, Duration::from_secs(60)).await.is_some());
                merged.borrow_mut().push(caller.now());
            })
        };
        sim.join(&Vec::from_iter((1..).zip(gateways).map(send))).await;
        limit_indexes(sim, None);
        let merged = merged.borrow();
        assert_eq!(merged.len(), 30);
        for from in merged.iter() {
            let second = *from..*from + Duration::from_secs(1);
            let words = WORDS * merged.iter().filter(|at| second.contains(*at)).count();
            assert!(words <= 3_000_000, "{words} words are more than a second of an index's work");
        }
    });
}

/// Each text is a quarter of a second's work for an index, and each gateway is sent one at the same moment.
#[test]
fn a_burst_that_the_indexes_are_too_slow_for_does_not_pile_up_before_searches() {
    tell(1, SimPlan::with_gateways(10), async |sim| {
        limit_indexes(sim, Some(4));
        let gateways = peers(sim, |it| matches!(it, Peer::Gateway { .. }));
        let (text, asked) = ("fish ".repeat(200_000), gateways[0]);
        let send = |(serial, gateway): (i64, Peer)| {
            let (caller, call) = (sim.clone(), describe(serial, &text));
            sim.spawn(async move {
                assert!(caller.ask(gateway, call, Duration::from_secs(120)).await.is_some());
            })
        };
        let writers = Vec::from_iter((1..).zip(gateways).map(send));
        let mut longest = Duration::ZERO;
        for _ in 0..100 {
            let (search, began) = (Search { text: "cod".into(), ..Search::default() }, sim.now());
            let call = Call::Search { search, limit: 1, page: None, at: At::Recent };
            assert!(sim.ask(asked, call, Duration::from_secs(60)).await.is_some());
            longest = longest.max(sim.now() - began);
            sim.sleep(Duration::from_millis(200)).await;
        }
        sim.join(&writers).await;
        limit_indexes(sim, None);
        assert!(longest < Duration::from_secs(1), "a search waited for {longest:?}");
    });
}
