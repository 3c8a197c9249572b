//! A region that has restarted, or been rebuilt, must open while the others stay busy, and however
//! slow its links are.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::api::{Ack, IdempotencyKey};
use meridian_model::{RequestId, Shard, StoreKind};
use meridian_protocol::status::Status;

use super::*;
use crate::clients::transact;
use crate::disaster;
use crate::load::{SteadyLoad, TIMEOUT, set_serial, shipment};
use crate::world::{Backup, between};

/// Waits until these roles report no trouble.
async fn recover(sim: &Sim, roles: &[Peer]) {
    let is_well = |status: &Status| status.trouble().is_none();
    sim.world().await_within("west to recover", CONVERGENCE);
    sim.until(|world| roles.iter().all(|peer| world.status(*peer).is_some_and(is_well))).await;
}

async fn restart_west(sim: &Sim) {
    let west = crash(sim, |it| it.region() == WEST);
    sim.sleep(Duration::from_secs(1)).await;
    restart(sim, &west);
    recover(sim, &west).await;
}

/// East has 500 transactions a second meanwhile, so the near regions fold as fast as they can.
async fn restart_west_under_load(sim: &Sim) {
    let (is_busy, busy) = (Rc::new(Cell::new(true)), sim.clone());
    let (goes_on, load) = (is_busy.clone(), SteadyLoad::new(sim));
    sim.spawn(load.clone().write(EAST, 8, Ack::Global));
    let serials = load.clone();
    sim.spawn(async move {
        while goes_on.get() {
            let serial = serials.next();
            let writes = vec![set_serial(shipment(serial % 64), serial)];
            busy.fire(gateway(&busy, EAST), transact(None, Vec::new(), writes), TIMEOUT);
            busy.sleep(Duration::from_millis(2)).await;
        }
    });
    sim.sleep(Duration::from_secs(1)).await;
    restart_west(sim).await;
    is_busy.set(false);
    load.stop();
}

/// Runs a story while west's stripe replicas are further from the other regions than its hubs are,
/// as when the connections for bulk data are congested.
fn with_late_batches(story: impl AsyncFnOnce(&Sim) + 'static) {
    tell(1, spread_out(), async |sim| {
        let replicas = nodes(sim, |it| it.region() == WEST && is_replica(it));
        let links = between(&nodes(sim, |it| it.region() != WEST), &replicas);
        let delay = Duration::from_secs(1);
        links.iter().for_each(|(from, to)| sim.world().network.slow(*from, *to, delay));
        story(sim).await;
        links.iter().for_each(|(from, to)| sim.world().network.speed_up(*from, *to, delay));
    });
}

#[test]
fn a_distant_region_is_registered_under_load() {
    for round_trip in [800, 2_000] {
        let mut plan = SimPlan::demo();
        plan.round_trips.1 = [round_trip, round_trip, 40].map(Duration::from_millis);
        tell(1, plan, restart_west_under_load);
    }
}

#[test]
fn a_region_whose_gates_are_late_is_registered_under_load() {
    with_late_batches(restart_west_under_load);
}

#[test]
fn a_lag_that_does_not_close_a_region_does_not_keep_it_closed() {
    with_late_batches(async |sim| {
        let load = SteadyLoad::new(sim);
        sim.spawn(load.clone().write(EAST, 8, Ack::Global));
        sim.sleep(Duration::from_secs(3)).await;
        go_on(sim, &[WEST]).await;
        restart_west(sim).await;
        load.stop();
    });
}

/// Runs a story once the certifiers' checkpoint takes seconds to cross these links, and the verdict
/// batches that it stands for are trimmed.
fn with_slow_checkpoints(links: fn(&Sim) -> Vec<Link>, story: impl AsyncFnOnce(&Sim) + 'static) {
    const BYTES_PER_S: u32 = 100_000;
    tell(1, spread_out(), async move |sim| {
        for serial in 0..3_000 {
            let id = RequestId { client: format!("{serial:0100}").as_str().into(), sequence: 1 };
            let writes = vec![set_serial(shipment(serial % 64), serial)];
            let call = transact(Some(IdempotencyKey::new(id, 0)), Vec::new(), writes);
            sim.fire(gateway(sim, EAST), call, TIMEOUT);
            sim.sleep(Duration::from_micros(300)).await;
        }
        sim.sleep(Duration::from_secs(45)).await;
        sim.world().network.limit_bandwidth(&links(sim), Some(BYTES_PER_S));
        story(sim).await;
        sim.world().network.limit_bandwidth(&links(sim), None);
    });
}

#[test]
fn a_rebuilt_region_takes_a_checkpoint_that_is_slow_to_arrive() {
    let links = |sim: &Sim| {
        let hubs = nodes(sim, |it| matches!(it, Peer::Hub { region: WEST, .. }));
        between(&nodes(sim, |it| it.region() != WEST), &hubs)
    };
    with_slow_checkpoints(links, async |sim| {
        disaster::start_over(sim, nodes(sim, |it| it.region() == WEST)[0]).await;
    });
}

#[test]
fn a_wiped_hub_takes_a_checkpoint_that_is_slow_to_arrive() {
    let links = |sim: &Sim| between(&nodes(sim, |_| true), &nodes(sim, |it| it == hub(WEST, 0)));
    with_slow_checkpoints(links, async |sim| {
        let wiped = crash(sim, |it| it == hub(WEST, 0));
        sim.world().swap_disk(wiped[0], Backup::default());
        restart(sim, &wiped);
        recover(sim, &wiped).await;
    });
}

/// West's one index loses its disk once the log is trimmed, and must be seeded from abroad.
fn reseed_an_index(broken: fn(&Sim, Peer) -> Vec<Link>) {
    let mut plan = spread_out();
    plan.tiny = true;
    tell(1, plan, async move |sim| {
        let load = SteadyLoad::new(sim);
        sim.spawn(load.clone().write(EAST, 8, Ack::Global));
        sim.sleep(Duration::from_secs(8)).await;
        load.stop();
        let index = sim.plan.cluster.copies(WEST, StoreKind::Index, Shard(0))[0];
        let broken = broken(sim, index);
        sim.world().network.cut(&broken);
        let lost = crash(sim, |it| it == index);
        sim.world().swap_disk(index, Backup::default());
        restart(sim, &lost);
        let is_seeded = |it: &Status| matches!(it, Status::Store(it) if it.seedings > 0);
        sim.world().await_within("the index to be seeded", CONVERGENCE);
        sim.until(|world| world.status(index).is_some_and(is_seeded)).await;
        sim.world().network.heal(&broken);
    });
}

#[test]
fn a_store_is_seeded_from_abroad() {
    reseed_an_index(|_, _| Vec::new());
}

#[test]
fn a_store_is_seeded_though_its_own_machine_has_no_link_abroad() {
    reseed_an_index(|sim, index| {
        both_ways(&nodes(sim, |it| it == index), &nodes(sim, |it| it.region() != WEST))
    });
}

#[test]
fn and_though_its_region_has_only_one_between_two_hubs() {
    reseed_an_index(|sim, _| {
        let [west, east] = [hub(WEST, 0), hub(EAST, 1)].map(|end| nodes(sim, |it| it == end));
        let kept = both_ways(&west, &east);
        links_abroad(sim, WEST).into_iter().filter(|link| !kept.contains(link)).collect()
    });
}

/// A rebuilt region's archive grows as fast as its link carries objects, so no transfer is shorter
/// than the last.
#[test]
fn an_archive_catches_up_though_the_log_outruns_every_transfer() {
    crate::run(crate::BUSY_RECOVERIES + 1_000_079, crate::Detail::Quiet).unwrap();
}
