//! A rebuilt region has none of its old batches, and so cannot feed the folds that name them. No other
//! region may follow it past those, for as long as no store has them.

use std::time::Duration;

use meridian_model::api::{Ack, Reply};
use meridian_protocol::disk::TapeId;
use meridian_protocol::{Message, TapeMessage};

use super::*;
use crate::disaster;
use crate::load::{serial_write, shipment};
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
            starve(sim, &[wiped], Some(WEST));
            sim.world().crash(wiped);
            sim.world().swap_disk(wiped, Backup::default());
            sim.world().restart(wiped);
            sim.sleep(A_WHILE).await;
            let others = Vec::from_iter(holders.concat().into_iter().filter(|it| *it != wiped));
            mend_during_a_pause(sim, &others, || starve(sim, &[wiped], None)).await;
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
            starve(sim, &[wiped], Some(WEST));
            sim.world().crash(wiped);
            sim.world().swap_disk(wiped, Backup::default());
            sim.world().restart(wiped);
            sim.sleep(A_WHILE).await;
            let others = peers(sim, |it| is_replica(it) && it.region() == CENTRAL && it != wiped);
            mend_during_a_pause(sim, &others, || starve(sim, &[wiped], None)).await;
            sim.until(|world| world.status(wiped).is_some_and(|it| it.trouble().is_none())).await;
        }
        mend(sim);
    });
}
