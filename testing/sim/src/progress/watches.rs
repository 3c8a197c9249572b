//! Watches that seldom match, and so wait on their gateways' tails. The oracle checks each answer.

use std::cell::Cell;
use std::rc::Rc;

use meridian_model::api::{Call, Reply};
use meridian_model::query::KeyFilter;
use meridian_model::{Buckets, Position};
use meridian_protocol::planted::{Bug, plant};

use super::*;
use crate::faults::{Fault, Nemesis, Scope};
use crate::load::{serial_write, shipment};

const SHIPMENTS: usize = 40;
const WRITES: i64 = 300;
const WRITE_EVERY: Duration = Duration::from_millis(20);

/// Follows the log, with calls of any length and pauses between them, until it has passed `end`.
async fn follow(sim: Sim, gateway: Peer, filter: KeyFilter, end: Rc<Cell<Position>>) {
    let (mut rng, mut after) = (sim.rng(), None);
    while after < Some(end.get()) {
        let call =
            Call::Events { filter: filter.clone(), after, limit: 2, options: Default::default() };
        let reply = sim.ask(gateway, call, rng.millis(20..=1_500)).await;
        if let Some(Reply::Events { through, .. }) = reply {
            after = Some(through);
        }
        sim.sleep(rng.millis(1..=300)).await;
    }
}

/// Returns the position of a write, once one has been acked.
async fn mark(sim: &Sim, serials: impl Iterator<Item = i64>) -> Position {
    for serial in serials {
        let write = serial_write(shipment(0), serial, None, Ack::Global);
        match sim.ask(gateway(sim, EAST), write, bound(sim)).await {
            Some(Reply::Write { position: Some(position) }) => return position,
            _ => sim.sleep(WRITE_EVERY).await,
        }
    }
    unreachable!("there is no end to the serials")
}

fn watch_through_faults(seed: u64, faults: usize) {
    let kinds = [Fault::Isolate, Fault::OneWay, Fault::Pause, Fault::Crash];
    let kinds = kinds.map(|kind| [Scope::Node, Scope::Region].map(kind)).concat();
    let plan = if seed.is_multiple_of(2) { SimPlan::demo() } else { SimPlan::machine_per_lane() };
    tell(seed, plan, async move |sim| {
        let (nemesis, mut rng) = (Nemesis::new(sim), sim.rng());
        let (end, mut watches) = (Rc::new(Cell::new(Position(u64::MAX))), Vec::new());
        mark(sim, 1_000_000..).await;
        for _ in 0..90 {
            let (key, all) = (shipment(rng.below(5) as i64), KeyFilter::default());
            let filter = match rng.below(3) {
                0 => KeyFilter { entity: Some(key), ..all },
                1 => KeyFilter { prefix: key, ..all },
                _ => KeyFilter { buckets: Buckets::part(rng.below(21) as u16, 21), ..all },
            };
            let gateway = gateway(sim, rng.pick(&[EAST, CENTRAL, WEST]));
            watches.push(sim.spawn(follow(sim.clone(), gateway, filter, Rc::clone(&end))));
        }
        let mut injected = Vec::new();
        for serial in 1..=WRITES {
            let write =
                serial_write(shipment(rng.below(SHIPMENTS) as i64), serial, None, Ack::Global);
            sim.fire(gateway(sim, rng.pick(&[EAST, CENTRAL, WEST])), write, bound(sim));
            sim.sleep(WRITE_EVERY).await;
            if serial % 100 == 0 && injected.len() < faults {
                let (fault, span) = (rng.pick(&kinds), rng.millis(100..=2_000));
                injected.push(nemesis.inject(fault, nemesis.choose_victim(), span));
            }
        }
        sim.join(&injected).await;
        end.set(mark(sim, 2_000_000..).await);
        sim.world().await_within("every watch to reach the end of the log", CONVERGENCE);
        sim.join(&watches).await;
    });
}

#[test]
fn quiet_watches_skip_nothing_and_keep_up_through_faults() {
    (0..8).for_each(|seed| watch_through_faults(seed, 2));
}

#[test]
#[should_panic(expected = "wrong events")]
fn the_oracle_catches_a_watch_that_joins_a_tail_which_began_after_it() {
    plant(Some(Bug::WatchSkipsToTail));
    watch_through_faults(0, 0);
}
