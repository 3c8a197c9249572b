//! A sequencer changes its leader while the gateways have far more waiting than a hub can read in
//! one failure timeout. If each new leader is sent it all at once, each is replaced for its silence.

use meridian_model::api::Reply;
use meridian_protocol::status::Status;
use meridian_protocol::{AdminCommand, Message};

use super::*;
use crate::clients::transact;
use crate::load::{set_serial, shipment};
use crate::world::Prices;

const WAITING: i64 = 24_000;
const PER_S: u32 = 8_000;
/// Several times a real hub's, so that fewer transactions are needed.
const PER_SUBMISSION: Duration = Duration::from_micros(12);
/// The silence for which a busy leader is replaced.
const LONGEST_TURN: Duration = Duration::from_millis(130);
const PATIENCE: Duration = Duration::from_secs(5);

fn latest_term(sim: &Sim) -> u64 {
    let term = |lane| match sim.world().status(hub(WEST, lane)) {
        Some(Status::Hub(it)) => it.sequencer.term,
        _ => unreachable!("every hub runs"),
    };
    (0..3).map(term).max().unwrap()
}

#[test]
fn a_new_leader_is_not_deposed_by_the_resends_that_it_attracts() {
    tell(0, SimPlan::eleven_per_region(), async move |sim| {
        let hubs = [0, 1, 2].map(|lane| hub(WEST, lane));
        let prices = Prices { per_submission: PER_SUBMISSION, ..Prices::default() };
        for hub in hubs {
            sim.world().add_core(vec![hub], prices);
            sim.world().drop_messages(hub, |it| matches!(it, Message::Submit(..)));
        }
        let (gateways, term) = (sim.plan.cluster.gateways(WEST), latest_term(sim));
        let mut calls = Vec::new();
        for (serial, gateway) in (0..WAITING).zip(gateways.into_iter().cycle()) {
            let caller = sim.clone();
            calls.push(sim.spawn(async move {
                let call = transact(None, Vec::new(), vec![set_serial(shipment(serial), serial)]);
                let reply = caller.ask(gateway, call, PATIENCE).await;
                assert!(matches!(reply, Some(Reply::Transact(_))), "{serial} had no verdict");
            }));
            sim.sleep(Duration::from_secs(1) / PER_S).await;
        }
        for hub in hubs {
            sim.world().drop_messages(hub, |_| false);
            sim.world().send_admin(hub, AdminCommand::StepDown);
        }
        sim.join(&calls).await;
        // The successor may itself hand over once, for having been the busiest.
        assert!((1..=2).contains(&(latest_term(sim) - term)), "the lead went round");
        for used in hubs.map(|hub| sim.world().take_core_use(hub)) {
            assert!(used.longest_turn < LONGEST_TURN, "{used:?}");
        }
    });
}
