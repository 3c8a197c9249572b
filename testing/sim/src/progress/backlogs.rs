//! Logs that cannot be merged, or trimmed, for a while.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::Index;
use meridian_model::api::Ack;
use meridian_protocol::status::Status;
use meridian_protocol::{DiskPressure, RegionHealth};

use super::*;
use crate::flood::Flood;
use crate::load::{SteadyLoad, TIMEOUT, serial_write, shipment};
use crate::plan::Scenario;
use crate::world::{Prices, World};

/// At the steady load's rate, these fill a small disk's budget in about seven seconds.
const LARGE_WRITE: u32 = 12_000;

/// The demo, on disks that hold a few megabytes.
fn small_disks() -> SimPlan {
    SimPlan::demo().with_scenario(Scenario::Flood(Flood::Writes))
}

fn is_over_budget(world: &World, peer: Peer) -> bool {
    match world.status(peer) {
        Some(Status::Hub(hub)) => hub.disk_pressure != DiskPressure::Normal,
        Some(Status::Stripe(stripe)) => stripe.disk_pressure != DiskPressure::Normal,
        _ => false,
    }
}

/// Cuts these regions off, until each has taken all the regional writes that it has room for.
async fn fill_backlogs(sim: &Sim, load: SteadyLoad, regions: &[Region]) {
    let links: Vec<Link> = regions.iter().flat_map(|it| links_abroad(sim, *it)).collect();
    sim.world().network.cut(&links);
    for region in regions {
        sim.spawn(load.clone().write(*region, LARGE_WRITE, Ack::Regional));
    }
    sim.until(|world| regions.iter().all(|it| is_over_budget(world, replica(*it, 0)))).await;
    load.stop();
    sim.world().network.heal(&links);
}

/// Checks something every tenth of a second.
async fn throughout(sim: &Sim, span: Duration, check: impl Fn(&World)) {
    for _ in 0..span.as_millis() / 100 {
        check(&sim.world());
        sim.sleep(Duration::from_millis(100)).await;
    }
}

/// Logs may have fourteen sixteenths of a disk, and refuse writes at 55% of that.
fn assert_fits(sim: &Sim, world: &World, peer: Peer) {
    let disk = sim.plan.budget_in(peer.region()).refuse_bytes * 20 / 11 * 16 / 14;
    assert!(world.log_bytes(peer) <= disk, "{peer} has outgrown its disk");
}

fn is_open(sim: &Sim, region: Region) -> bool {
    let world = sim.world();
    matches!(world.status(hub(region, 0)), Some(Status::Hub(it)) if it.health == RegionHealth::Open)
}

/// Every region opens within `span`, and no stripe replica outgrows its disk meanwhile.
async fn merge_within(sim: &Sim, span: Duration) {
    let (began, replicas) = (sim.now(), peers(sim, is_replica));
    while !sim.plan.cluster.regions().all(|region| is_open(sim, region)) {
        assert!(sim.now() - began < span, "a region is still closed");
        replicas.iter().for_each(|peer| assert_fits(sim, &sim.world(), *peer));
        sim.sleep(Duration::from_millis(500)).await;
    }
}

/// Nobody else writes to that stripe, so nothing shows that west cannot keep up.
#[test]
fn a_backlog_is_merged_while_a_stripe_of_the_third_region_is_down() {
    tell(1, spread_out(), async |sim| {
        let (links, load) = (links_abroad(sim, EAST), SteadyLoad::new(sim));
        sim.world().network.cut(&links);
        let down = crash(sim, |it| is_replica(it) && it.region() == WEST);
        sim.spawn(load.clone().write(EAST, 8, Ack::Regional));
        sim.sleep(Duration::from_secs(4)).await;
        load.stop();
        sim.world().network.heal(&links);
        opens(sim, EAST).await;
        restart(sim, &down);
    });
}

/// The simulator's disks have no end. A real one that is full syncs no fold, and so frees nothing.
#[test]
fn three_backlogs_fit_on_the_disks_that_merge_them() {
    tell(1, small_disks(), async |sim| {
        // Logs may have fourteen sixteenths of a disk, and refuse writes at 55% of that.
        let disk = sim.plan.budget().refuse_bytes * 20 / 11 * 16 / 14;
        fill_backlogs(sim, SteadyLoad::new(sim), &[EAST, CENTRAL, WEST]).await;
        throughout(sim, CONVERGENCE, |world| {
            assert!(world.log_bytes(replica(EAST, 0)) <= disk, "a log has outgrown its disk");
        })
        .await;
    });
}

/// They pass through the disks in parts, and each part must leave two windows to be trimmed.
#[test]
fn three_backlogs_are_merged_within_four_times_the_cuts_length() {
    tell(1, small_disks(), async |sim| {
        let began = sim.now();
        fill_backlogs(sim, SteadyLoad::new(sim), &[EAST, CENTRAL, WEST]).await;
        merge_within(sim, 4 * (sim.now() - began)).await;
    });
}

#[test]
fn five_backlogs_fit_too() {
    tell(1, SimPlan::five_regions().with_scenario(Scenario::Flood(Flood::Writes)), async |sim| {
        fill_backlogs(sim, SteadyLoad::new(sim), &Vec::from_iter(sim.plan.cluster.regions())).await;
        merge_within(sim, 5 * CONVERGENCE).await;
    });
}

#[test]
fn three_backlogs_fit_while_machines_crash_in_turn() {
    tell(1, small_disks(), async |sim| {
        fill_backlogs(sim, SteadyLoad::new(sim), &[EAST, CENTRAL, WEST]).await;
        let merging = sim.clone();
        let merged = sim.spawn(async move { merge_within(&merging, 4 * CONVERGENCE).await });
        for machine in nodes(sim, is_replica) {
            sim.sleep(Duration::from_secs(3)).await;
            let down = crash(sim, |it| sim.plan.cluster.host(it) == Some(machine));
            sim.sleep(Duration::from_secs(1)).await;
            restart(sim, &down);
        }
        sim.join(&[merged]).await;
    });
}

#[test]
fn a_region_with_smaller_disks_rejoins() {
    rejoin_with_smaller_disks(1, 3);
}

#[test]
fn a_region_with_a_quarter_of_the_disks_rejoins() {
    (1..=8).for_each(|seed| rejoin_with_smaller_disks(seed, 4));
}

/// West opens first, and must not keep the others closed while their backlogs pass through its disks.
#[test]
fn a_region_with_smaller_disks_rejoins_beside_two_other_backlogs() {
    let mut plan = small_disks();
    plan.small_region = Some((WEST, 4));
    tell(1, plan, async |sim| {
        fill_backlogs(sim, SteadyLoad::new(sim), &[EAST, CENTRAL, WEST]).await;
        merge_within(sim, 4 * CONVERGENCE).await;
    });
}

/// Four times its disk passes through west, a part for each two windows.
#[test]
fn two_larger_backlogs_fit_on_smaller_disks_in_the_end() {
    let mut plan = small_disks();
    plan.small_region = Some((WEST, 4));
    tell(1, plan, async |sim| {
        sim.world().await_within("the backlogs to be merged", 12 * CONVERGENCE);
        fill_backlogs(sim, SteadyLoad::new(sim), &[EAST, CENTRAL, WEST]).await;
        merge_within(sim, 10 * CONVERGENCE).await;
    });
}

/// West trims what its screens would be rebuilt from, and then loses them. The oracle checks every
/// verdict.
#[test]
fn a_region_with_smaller_disks_restarts_as_it_catches_up() {
    let mut plan = small_disks();
    plan.small_region = Some((WEST, 8));
    tell(1, plan, async |sim| {
        let (links, load) = (links_abroad(sim, WEST), SteadyLoad::new(sim));
        sim.world().network.cut(&links);
        sim.spawn(load.clone().write(EAST, 2_000, Ack::Global));
        sim.spawn(load.clone().transact(CENTRAL));
        sim.sleep(Duration::from_secs(22)).await;
        load.stop();
        sim.world().network.heal(&links);
        let (central, end) = (gateway(sim, CENTRAL), sim.now() + CONVERGENCE);
        sim.spawn(held_to(sim.clone(), central, RequiredService::Transactions, bound(sim), end));
        for _ in 0..5 {
            let fits = |world: &World| assert_fits(sim, world, replica(WEST, 0));
            throughout(sim, Duration::from_secs(4), fits).await;
            restart(sim, &crash(sim, |it| is_replica(it) && it.region() == WEST));
        }
        merge_within(sim, 2 * CONVERGENCE).await;
        go_on(sim, &[WEST]).await;
    });
}

/// The others have kept more for west than its disks can hold, and its own backlog is in the way.
fn rejoin_with_smaller_disks(seed: u64, parts: u64) {
    let mut plan = small_disks();
    plan.small_region = Some((WEST, parts));
    tell(seed, plan, async |sim| {
        let (links, load) = (links_abroad(sim, WEST), SteadyLoad::new(sim));
        sim.world().network.cut(&links);
        sim.spawn(load.clone().write(WEST, 400, Ack::Regional));
        sim.spawn(load.clone().write(EAST, 500, Ack::Global));
        sim.sleep(Duration::from_secs(80)).await;
        load.stop();
        assert!(is_over_budget(&sim.world(), replica(WEST, 0)));
        sim.world().network.heal(&links);
        merge_within(sim, 2 * CONVERGENCE).await;
    });
}

/// The last fold that any hub knows to have committed.
fn committed(sim: &Sim) -> Index {
    let of = |peer| match sim.world().status(peer) {
        Some(Status::Hub(hub)) => Some(hub.merger.committed),
        _ => None,
    };
    sim.plan.cluster.peers().filter_map(of).max().unwrap_or_default()
}

/// For this long, the log never stands still for longer than the bound.
async fn log_goes_on(sim: &Sim, span: Duration) {
    let (end, mut last) = (sim.now() + span, (committed(sim), sim.now()));
    while sim.now() < end {
        sim.sleep(Duration::from_millis(100)).await;
        if committed(sim) > last.0 {
            last = (committed(sim), sim.now());
        }
        assert!(sim.now() - last.1 <= bound(sim), "the log stands still");
    }
}

/// A new leader commits nothing until all that the last one proposed has passed the gates.
#[test]
fn the_log_goes_on_while_three_backlogs_cross_slow_links() {
    for seed in 1..=3 {
        tell(seed, SimPlan::demo(), async |sim| {
            let (regions, load) = ([EAST, CENTRAL, WEST], SteadyLoad::new(sim));
            let links: Vec<Link> = regions.iter().flat_map(|it| links_abroad(sim, *it)).collect();
            sim.world().network.cut(&links);
            for region in regions {
                sim.spawn(load.clone().write(region, LARGE_WRITE, Ack::Regional));
            }
            sim.sleep(Duration::from_secs(10)).await;
            load.stop();
            sim.world().network.heal(&links);
            sim.world().network.limit_bandwidth(&links, Some(500_000));
            log_goes_on(sim, Duration::from_secs(30)).await;
            merge_within(sim, CONVERGENCE).await;
            sim.world().network.limit_bandwidth(&links, None);
        });
    }
}

/// East and west merge their backlogs for a while. Then west goes down, and central returns with its
/// own, over slow links.
async fn return_late(sim: &Sim, seconds: u64) {
    let links = links_abroad(sim, CENTRAL);
    sim.world().network.cut(&links);
    fill_backlogs(sim, SteadyLoad::new(sim), &[EAST, CENTRAL, WEST]).await;
    sim.sleep(Duration::from_secs(seconds)).await;
    crash(sim, |it| it.region() == WEST);
    sim.world().network.heal(&links);
    sim.world().network.limit_bandwidth(&links, Some(500_000));
}

// Known issue: late-region-holds-up-the-log.
#[test]
#[should_panic(expected = "the log stands still")]
fn the_log_goes_on_while_a_late_region_catches_up() {
    tell(1, small_disks(), async |sim| {
        return_late(sim, 12).await;
        log_goes_on(sim, 2 * bound(sim)).await;
    });
}

/// Central must take in all that the others folded in their last two windows, beside its own.
#[test]
fn three_backlogs_fit_when_one_region_returns_late() {
    for seconds in [12, 24] {
        tell(1, small_disks(), async move |sim| {
            return_late(sim, seconds).await;
            throughout(sim, CONVERGENCE, |world| assert_fits(sim, world, replica(CENTRAL, 0)))
                .await;
            sim.world().network.limit_bandwidth(&links_abroad(sim, CENTRAL), None);
            restart(sim, &peers(sim, |it| it.region() == WEST));
            merge_within(sim, 3 * CONVERGENCE).await;
        });
    }
}

// Known issue: small-disks-never-rejoin.
#[test]
#[should_panic(expected = "has outgrown its disk")]
fn a_region_with_smaller_disks_returns_as_another_goes_down() {
    let mut plan = small_disks();
    plan.small_region = Some((CENTRAL, 4));
    tell(1, plan, async |sim| {
        return_late(sim, 12).await;
        throughout(sim, CONVERGENCE, |world| assert_fits(sim, world, replica(CENTRAL, 0))).await;
    });
}

#[test]
fn a_full_backlog_leaves_the_other_regions_room_for_their_writes() {
    tell(1, small_disks(), async |sim| {
        let load = SteadyLoad::new(sim);
        sim.spawn(load.clone().write(EAST, 1_000, Ack::Global));
        fill_backlogs(sim, load, &[WEST]).await;
        throughout(sim, CONVERGENCE, |world| {
            assert!(!is_over_budget(world, replica(EAST, 0)), "east refuses writes");
        })
        .await;
    });
}

/// It gets every record through its neighbours, and must trim as they do. Plain writes would fill
/// its stripe replica's budget, and transactions its hub's.
#[test]
fn a_machine_with_no_link_abroad_trims_its_logs() {
    for flood in [Flood::Writes, Flood::Transactions] {
        tell(1, small_disks(), async move |sim| {
            let machine = nodes(sim, |it| it == replica(EAST, 2));
            let links = both_ways(&machine, &nodes(sim, |it| it.region() != EAST));
            sim.world().network.cut(&links);
            for serial in 0..600 {
                let value = Vec::from_iter((0..20_000).map(|_| sim.world().rng.any() as u8));
                sim.fire(gateway(sim, CENTRAL), flood.call(serial, value), TIMEOUT);
                sim.sleep(Duration::from_millis(100)).await;
                for peer in [replica(EAST, 2), hub(EAST, 2)] {
                    assert!(!is_over_budget(&sim.world(), peer), "{peer} refuses writes");
                }
            }
            sim.world().network.heal(&links);
        });
    }
}

/// Promise 23. One client writes twice what the links can carry.
#[test]
fn regional_writes_that_outrun_the_link_hold_up_no_transaction() {
    tell(1, SimPlan::demo(), async |sim| {
        let (links, load) = (links_abroad(sim, WEST), SteadyLoad::new(sim));
        sim.world().network.limit_bandwidth(&links, Some(150_000));
        sim.spawn(load.clone().write(WEST, 3_000, Ack::Regional));
        sim.sleep(Duration::from_secs(15)).await;
        let (gateway, end) = (gateway(sim, WEST), sim.now() + bound(sim));
        held_to(sim.clone(), gateway, RequiredService::Transactions, bound(sim), end).await;
        load.stop();
        sim.world().network.limit_bandwidth(&links, None);
    });
}

/// The same client goes on through a cut and after it. It is slowed, and never stopped.
#[test]
fn a_rejoin_ends_under_regional_writes_that_outrun_the_link() {
    tell(1, SimPlan::demo(), async |sim| {
        let (links, load) = (links_abroad(sim, WEST), SteadyLoad::new(sim));
        sim.world().network.limit_bandwidth(&links, Some(1_000_000));
        sim.world().network.cut(&links);
        sim.spawn(load.clone().write(WEST, 20_000, Ack::Regional));
        let writes = RequiredService::Writes(Ack::Regional);
        let gateway = sim.plan.cluster.gateways(WEST)[1];
        let end = sim.now() + CONVERGENCE;
        let probe = sim.spawn(held_to(sim.clone(), gateway, writes, bound(sim), end));
        sim.sleep(Duration::from_secs(5)).await;
        sim.world().network.heal(&links);
        merge_within(sim, 2 * CONVERGENCE).await;
        sim.join(&[probe]).await;
        go_on(sim, &[WEST]).await;
        load.stop();
        sim.world().network.limit_bandwidth(&links, None);
    });
}

/// Promise 5. Every role shares one core. West's writes take 87% of it when they reach all regions,
/// and the merge takes the rest.
#[test]
fn a_region_that_rejoins_on_busy_cores_goes_on_taking_regional_writes() {
    rejoin_on_a_busy_core((8, 4_000), |_| true, Duration::from_nanos(80));
}

/// Only west's roles share the core, so no other region's queue slows the merge.
// Known issue: rejoin-refuses-regional-writes.
#[test]
#[should_panic(expected = "the rejoin refused regional writes")]
fn a_region_that_rejoins_on_its_own_busy_core_goes_on_taking_regional_writes() {
    rejoin_on_a_busy_core((12, 3_000), |it| it.region() == WEST, Duration::from_nanos(360));
}

/// West takes a hundred writes of so many bytes a second.
fn rejoin_on_a_busy_core(
    (cut_s, bytes): (usize, usize),
    is_user: fn(Peer) -> bool,
    per_byte: Duration,
) {
    tell(1, SimPlan::demo(), async move |sim| {
        let prices = Prices { per_call: Duration::from_micros(8), per_byte, ..Prices::default() };
        sim.world().add_core(peers(sim, is_user), prices);
        let (links, load) = (links_abroad(sim, WEST), SteadyLoad::new(sim));
        let write_for_a_second = async || {
            let (acked, mut calls) = (Rc::new(Cell::new(0)), Vec::new());
            for gateway in sim.plan.cluster.gateways(WEST).into_iter().cycle().take(100) {
                let filler = Vec::from_iter((0..bytes).map(|_| sim.world().rng.any() as u8));
                let (caller, acked, serial) = (sim.clone(), acked.clone(), load.next());
                let write =
                    serial_write(shipment(serial % 64), serial, Some(&filler), Ack::Regional);
                calls.push(sim.spawn(async move {
                    let is_acked = caller.ask(gateway, write, TIMEOUT).await.is_some();
                    acked.set(acked.get() + u32::from(is_acked));
                }));
                sim.sleep(Duration::from_millis(10)).await;
            }
            (acked, calls)
        };
        sim.world().network.cut(&links);
        let mut seconds = Vec::new();
        while seconds.len() < cut_s {
            seconds.push(write_for_a_second().await);
        }
        sim.world().network.heal(&links);
        while !is_open(sim, WEST) {
            assert!(seconds.len() < 5 * cut_s, "west is still closed");
            seconds.push(write_for_a_second().await);
        }
        for (second, (acked, calls)) in seconds.into_iter().enumerate() {
            sim.join(&calls).await;
            let (acked, phase) = (acked.get(), if second < cut_s { "cut" } else { "rejoin" });
            assert!(
                acked >= 90,
                "the {phase} refused regional writes: {acked}% were acked in second {second}"
            );
        }
    });
}

/// Promise 5. Its own few writes are all that a gateway sees folded, and say nothing of the link.
#[test]
fn a_gateway_that_was_quiet_in_a_cut_takes_regional_writes_while_the_backlog_merges() {
    tell(1, SimPlan::demo(), async |sim| {
        let (links, load) = (links_abroad(sim, WEST), SteadyLoad::new(sim));
        let gateways = sim.plan.cluster.gateways(WEST);
        let write = |bytes: usize| {
            let filler = Vec::from_iter((0..bytes).map(|_| sim.world().rng.any() as u8));
            let serial = load.next();
            serial_write(shipment(serial % 64), serial, Some(&filler), Ack::Regional)
        };
        sim.world().network.cut(&links);
        for _ in 0..40 {
            sim.fire(gateways[0], write(8), TIMEOUT);
            sim.fire(gateways[1], write(100_000), TIMEOUT);
            sim.sleep(Duration::from_millis(500)).await;
        }
        sim.world().network.limit_bandwidth(&links, Some(300_000));
        sim.world().network.heal(&links);
        for _ in 0..300 {
            let asked = sim.now();
            let reply = sim.ask(gateways[0], write(400), TIMEOUT).await;
            assert!(
                reply.is_some() && sim.now() - asked < TIMEOUT / 8,
                "a small write was held up"
            );
            sim.sleep(Duration::from_millis(25)).await;
        }
        sim.world().network.limit_bandwidth(&links, None);
    });
}

/// Promise 5. However many batches there are, only their size counts.
#[test]
fn a_trickle_of_writes_in_a_cut_off_region_is_limited_only_by_its_disks() {
    tell(1, SimPlan::demo(), async |sim| {
        let (links, load) = (links_abroad(sim, WEST), SteadyLoad::new(sim));
        sim.world().network.cut(&links);
        sim.spawn(load.clone().write(WEST, 8, Ack::Regional));
        throughout(sim, CONVERGENCE, |world| {
            assert!(!is_over_budget(world, replica(WEST, 0)), "west refuses writes");
        })
        .await;
        load.stop();
        sim.world().network.heal(&links);
    });
}

/// No stripe replica hears a store abroad, and none may trim what is not saved in two regions.
#[test]
fn two_regions_trim_their_logs_over_one_link() {
    let mut plan = spread_out();
    plan.tiny = true;
    tell(1, plan, async |sim| {
        let (down, load) = (crash(sim, |it| it.region() == CENTRAL), SteadyLoad::new(sim));
        let [east, west] = [EAST, WEST].map(|region| nodes(sim, |it| it.region() == region));
        let ends = nodes(sim, |it| [hub(EAST, 0), hub(WEST, 0)].contains(&it));
        let mut broken = both_ways(&east, &west);
        broken.retain(|(from, to)| !ends.contains(from) || !ends.contains(to));
        sim.world().network.cut(&broken);
        for region in [EAST, WEST] {
            sim.spawn(load.clone().write(region, 200, Ack::Global));
        }
        sim.sleep(bound(sim)).await;
        sim.world().await_within("the logs to be trimmed", CONVERGENCE);
        for peer in [replica(EAST, 1), replica(WEST, 2)] {
            let log = |world: &World| world.status(peer)?.groups().next().cloned();
            let written = log(&sim.world()).expect("it runs").last;
            sim.until(|world| log(world).is_some_and(|it| it.base > written)).await;
        }
        load.stop();
        sim.world().network.heal(&broken);
        restart(sim, &down);
    });
}
