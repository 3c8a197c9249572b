//! A rebuilt region has none of its old batches, and so cannot feed the folds that name them. No other
//! region may follow it past those, for as long as no store has them.

use std::time::Duration;

use meridian_model::api::{Ack, Reply};
use meridian_protocol::disk::TapeId;
use meridian_protocol::{Message, TapeMessage};

use super::*;
use crate::disaster;
use crate::flood::Flood;
use crate::load::{SteadyLoad, serial_write, shipment};
use crate::plan::Scenario;
use crate::world::Backup;

/// Long enough to give up a source, and to be sent a rebase by the next.
const A_WHILE: Duration = Duration::from_secs(3);

fn drop_messages(sim: &Sim, at: impl Fn(Peer) -> bool, is_lost: fn(&Message) -> bool) {
    peers(sim, at).into_iter().for_each(|peer| sim.world().drop_messages(peer, is_lost));
}

/// Until [`mend`], no store is fed.
async fn write_what_no_store_has(sim: &Sim) {
    let is_store = |it| matches!(it, Peer::Store { .. });
    drop_messages(sim, is_store, |it| matches!(it, Message::Tape(TapeId::Feed, _)));
    let write = serial_write(shipment(1), 1, None, Ack::Global);
    let ack = sim.ask(gateway(sim, WEST), write, Duration::from_secs(10)).await;
    assert!(matches!(ack, Some(Reply::Write { position: Some(_) })), "{ack:?}");
}

fn destroy(sim: &Sim, region: Region, but_for: Option<Peer>) {
    let lost = crash(sim, |it| it.region() == region);
    for peer in lost.iter().filter(|peer| Some(**peer) != but_for) {
        sim.world().swap_disk(*peer, Backup::default());
    }
    sim.world().destroyed(region);
    restart(sim, &lost);
}

fn mend(sim: &Sim) {
    drop_messages(sim, |_| true, |_| false);
}

async fn mend_during_a_pause(sim: &Sim, paused: &[Peer], mend: impl FnOnce()) {
    paused.iter().for_each(|peer| sim.world().pause(*peer));
    sim.sleep(A_WHILE).await;
    mend();
    sim.sleep(A_WHILE).await;
    paused.iter().for_each(|peer| sim.world().resume(*peer));
}

/// It rejoins its group, but is sent west's log only once the `others` have fallen silent.
async fn wipe_in_a_pause(sim: &Sim, wiped: Peer, others: &[Peer]) {
    starve(sim, &[wiped], Some(WEST));
    sim.world().crash(wiped);
    sim.world().swap_disk(wiped, Backup::default());
    sim.world().restart(wiped);
    sim.sleep(A_WHILE).await;
    mend_during_a_pause(sim, others, || starve(sim, &[wiped], None)).await;
}

/// Only west's replicas have the last commit batches, and one of them outlives the region. For a while
/// it is then the only source of them.
#[test]
fn no_region_skips_folds_that_only_a_rebuilt_one_has_fed() {
    tell(1, spread_out(), async |sim| {
        write_what_no_store_has(sim).await;
        sim.sleep(A_WHILE).await;
        drop_messages(
            sim,
            |it| is_replica(it) && it.region() != WEST,
            |it| matches!(it, Message::Tape(TapeId::CommitBatches, TapeMessage::Records { .. })),
        );
        sim.sleep(A_WHILE).await;
        destroy(sim, WEST, Some(replica(WEST, 0)));
        let operator = sim.clone();
        let rebuild =
            sim.spawn(async move { disaster::rebuild(&operator, WEST, Duration::ZERO).await });
        sim.sleep(A_WHILE).await;
        let is_absent = |it| match it {
            Peer::Hub { .. } => true,
            _ => it == replica(WEST, 1) || it == replica(WEST, 2),
        };
        let mend_replicas = || drop_messages(sim, is_replica, |_| false);
        mend_during_a_pause(sim, &peers(sim, is_absent), mend_replicas).await;
        mend(sim);
        sim.join(&[rebuild]).await;
    });
}

/// The other regions' replicas are wiped one at a time, and each at first hears only west's.
#[test]
fn no_replica_skips_batches_because_a_rebuilt_region_lacks_them() {
    tell(1, spread_out(), async |sim| {
        write_what_no_store_has(sim).await;
        destroy(sim, WEST, None);
        disaster::rebuild(sim, WEST, Duration::ZERO).await;
        let holders = [EAST, CENTRAL].map(|region| [0, 1, 2].map(|lane| replica(region, lane)));
        for wiped in holders.concat() {
            let others = Vec::from_iter(holders.concat().into_iter().filter(|it| *it != wiped));
            wipe_in_a_pause(sim, wiped, &others).await;
            sim.until(|world| world.status(wiped).is_some_and(|it| it.trouble().is_none())).await;
        }
        mend(sim);
    });
}

/// East then needs west's old batches, and for a while hears only west, which lacks them.
#[test]
fn a_second_rebuild_waits_for_the_batches_that_the_first_region_lost() {
    tell(1, spread_out(), async |sim| {
        write_what_no_store_has(sim).await;
        destroy(sim, WEST, None);
        disaster::rebuild(sim, WEST, Duration::ZERO).await;
        for peer in peers(sim, |it| it.lane().is_some()) {
            sim.until(|world| world.status(peer).is_some_and(|it| it.trouble().is_none())).await;
        }
        destroy(sim, EAST, None);
        let central = crash(sim, |it| is_replica(it) && it.region() == CENTRAL);
        let operator = sim.clone();
        let rebuild =
            sim.spawn(async move { disaster::rebuild(&operator, EAST, Duration::ZERO).await });
        sim.sleep(3 * A_WHILE).await;
        restart(sim, &central);
        sim.join(&[rebuild]).await;
        // Central's copies were the last, unless east has made its own.
        for wiped in central {
            let others = peers(sim, |it| is_replica(it) && it.region() == CENTRAL && it != wiped);
            wipe_in_a_pause(sim, wiped, &others).await;
            sim.until(|world| world.status(wiped).is_some_and(|it| it.trouble().is_none())).await;
        }
        mend(sim);
    });
}

/// No hub can copy verdicts, so each that is wiped must make them again from the blocks.
#[test]
fn no_hub_skips_blocks_because_a_rebuilt_region_lacks_them() {
    tell(1, spread_out(), async |sim| {
        write_what_no_store_has(sim).await;
        let is_hub = |it| matches!(it, Peer::Hub { .. });
        drop_messages(sim, is_hub, |it| matches!(it, Message::Tape(TapeId::VerdictBatches, _)));
        destroy(sim, WEST, None);
        let operator = sim.clone();
        let rebuild =
            sim.spawn(async move { disaster::rebuild(&operator, WEST, Duration::ZERO).await });
        sim.sleep(A_WHILE).await;
        let holders = peers(sim, |it| is_hub(it) && it.region() != WEST);
        for wiped in holders.clone() {
            let others = Vec::from_iter(holders.iter().copied().filter(|it| *it != wiped));
            wipe_in_a_pause(sim, wiped, &others).await;
            sim.sleep(A_WHILE).await;
        }
        mend(sim);
        sim.join(&[rebuild]).await;
    });
}

// Known issue: small-disks-never-rejoin.
#[test]
#[should_panic(expected = "a region with small disks to be healthy")]
fn a_region_with_an_eighth_of_the_disks_is_rebuilt_while_anothers_stores_are_down() {
    // Whether its replicas fill before its stores are confirmed depends on the timing.
    (1..=6).for_each(rebuild_with_an_eighth_of_the_disks);
}

fn rebuild_with_an_eighth_of_the_disks(seed: u64) {
    let mut plan = SimPlan::demo().with_scenario(Scenario::Flood(Flood::Writes));
    plan.small_region = Some((WEST, 8));
    tell(seed, plan, async |sim| {
        let stores = crash(sim, |it| matches!(it, Peer::Store { .. }) && it.region() == EAST);
        let load = SteadyLoad::new(sim);
        sim.spawn(load.clone().write(EAST, 500, Ack::Global));
        sim.sleep(10 * A_WHILE).await;
        load.stop();
        sim.sleep(A_WHILE).await;
        destroy(sim, WEST, None);
        sim.world().await_within("a region with small disks to be healthy", 2 * CONVERGENCE);
        disaster::rebuild(sim, WEST, Duration::ZERO).await;
        for peer in peers(sim, |it| it.region() == WEST) {
            sim.until(|world| world.status(peer).is_some_and(|it| it.trouble().is_none())).await;
        }
        restart(sim, &stores);
    });
}
