//! What a rejoin should cost, when every region has gone on writing and cores may be short.

use std::ops::Range;

use meridian_model::StoreKind;
use meridian_model::durations::Scaled;
use meridian_protocol::RegionHealth;
use meridian_protocol::status::Status;

use super::*;
use crate::load::{SteadyLoad, WRITES_PER_S};
use crate::percentile;
use crate::world::{Prices, World};

const SECOND: Duration = Duration::from_secs(1);

/// Gives a region's stripe replicas and stores one core.
fn share_a_core(sim: &Sim, region: Region, per_byte: Duration) {
    let is_worker = |it: Peer| matches!(it, Peer::Stripe { .. } | Peer::Store { .. });
    let users = peers(sim, |it| it.region() == region && is_worker(it));
    sim.world().add_core(users, Prices { per_byte, ..Prices::default() });
}

/// Each region takes `regional` writes of so many bytes.
fn write_everywhere(sim: &Sim, bytes: [u32; 3]) -> SteadyLoad {
    let load = SteadyLoad::new(sim);
    for (region, bytes) in sim.plan.cluster.regions().zip(bytes) {
        sim.spawn(load.clone().write(region, bytes, Ack::Regional));
    }
    load
}

/// The load runs for three seconds first.
async fn cut_off_west(sim: &Sim, length: Duration) {
    sim.sleep(3 * SECOND).await;
    let links = links_abroad(sim, WEST);
    sim.world().network.cut(&links);
    sim.sleep(length).await;
    sim.world().network.heal(&links);
}

fn west_is_open(world: &World) -> bool {
    matches!(world.status(hub(WEST, 0)), Some(Status::Hub(it)) if it.health == RegionHealth::Open)
}

async fn until_west_opens(sim: &Sim) -> Range<Duration> {
    let healed = sim.now();
    sim.until(west_is_open).await;
    healed..sim.now()
}

/// The live load takes a quarter of west's core. That leaves enough for its stripes and its key-value
/// store, which are all that it needs to open, unless the other stores replay at the same time.
// Known issue: rejoin-is-slow-and-hurts.
#[test]
#[should_panic(expected = "west opened only after")]
fn a_region_with_a_busy_core_opens_in_a_fifth_of_the_length_of_its_cut() {
    tell(1, SimPlan::demo(), async |sim| {
        share_a_core(sim, WEST, Duration::from_nanos(200));
        let (load, cut) = (write_everywhere(sim, [400; 3]), 15 * SECOND);
        cut_off_west(sim, cut).await;
        let Range { start, end } = until_west_opens(sim).await;
        load.stop();
        assert!(end - start <= cut / 5, "west opened only after {:?}", end - start);
    });
}

/// The live load takes a third of the other regions' cores, so they have no room for three times as much.
// Known issue: merge-slows-a-busy-fleet.
#[test]
#[should_panic(expected = "the merge slowed the others")]
fn a_merge_leaves_the_tail_of_busy_regions_within_half_as_much_again() {
    tell(1, SimPlan::demo(), async |sim| {
        let load = write_everywhere(sim, [8, 8, 6_000]);
        let dispatchers = [EAST, CENTRAL].map(|region| {
            share_a_core(sim, region, Duration::from_nanos(70));
            sim.spawn(load.clone().transact(region))
        });
        let calm = sim.now()..sim.now() + 2 * SECOND;
        cut_off_west(sim, 10 * SECOND).await;
        let merging = until_west_opens(sim).await;
        load.stop();
        sim.join(&dispatchers).await;
        let [usual, p99] = [calm, merging].map(|span| percentile(&load.latencies(span), 99));
        assert!(p99 <= usual.scaled(1.5), "the merge slowed the others from {usual:?} to {p99:?}");
    });
}

/// The writes are so large that the least rate of a backlog is below the pace.
// Known issue: rejoin-outruns-its-stores.
#[test]
#[should_panic(expected = "west's index was fed")]
fn a_rejoining_regions_stores_are_fed_no_faster_than_the_pace() {
    tell(1, SimPlan::demo(), async |sim| {
        let load = write_everywhere(sim, [3_000; 3]);
        cut_off_west(sim, 20 * SECOND).await;
        let index =
            peers(sim, |it| matches!(it, Peer::Store { region: WEST, kind: StoreKind::Index, .. }))
                [0];
        let applied = || sim.world().status(index).and_then(Status::mark).expect("it runs");
        let pace_at = |peer| match sim.world().status(peer)? {
            Status::Hub(hub) => Some(hub.merges.first()?.pace),
            _ => None,
        };
        while !west_is_open(&sim.world()) {
            let before = applied();
            sim.sleep(SECOND).await;
            let entries = applied().point().entries_since(before.position);
            let speed = entries as f64 / f64::from(3 * WRITES_PER_S);
            if let Some(pace) = sim.plan.cluster.peers().find_map(pace_at) {
                assert!(
                    speed <= 1.25 * pace,
                    "west's index was fed {speed:.1} times the load, at a pace of {pace:.1}"
                );
            }
        }
        load.stop();
    });
}
