//! "A node that comes back with an old or empty disk catches up before it votes."
//!
//! Two of east's replicas are all that hold a write of west's abroad. Each loses it in turn, and
//! then west is destroyed.

use std::time::Duration;

use meridian_model::api::{Ack, Reply};
use meridian_protocol::ReplicaState;

use super::*;
use crate::load::{serial_write, shipment};
use crate::world::{Backup, World};

/// With `is_patient`, the second disk goes only once the first replica votes again.
fn lose_both_copies(bad_disk: fn(&Sim, Peer) -> Backup, is_patient: bool) {
    tell(1, SimPlan::demo(), async move |sim| {
        let holders = [replica(EAST, 0), replica(EAST, 1)];
        let bad_disks = holders.map(|holder| (holder, bad_disk(sim, holder)));
        let remote = peers(sim, |it| is_replica(it) && it.region() != WEST);
        starve(sim, &remote, Some(WEST));
        starve(sim, &holders, None);
        let write = serial_write(shipment(1), 1, None, Ack::Global);
        let ack = sim.ask(gateway(sim, WEST), write, Duration::from_secs(10)).await;
        assert!(matches!(ack, Some(Reply::Write { position: Some(_) })), "{ack:?}");

        for (holder, disk) in bad_disks {
            let votes = |world: &World| {
                let mut groups = world.status(holder).into_iter().flat_map(|it| it.groups());
                groups.any(|group| group.replica_state == ReplicaState::Registered)
            };
            starve(sim, &[holder], Some(WEST));
            sim.world().crash(holder);
            sim.world().swap_disk(holder, disk);
            sim.world().restart(holder);
            sim.sleep(Duration::from_secs(3)).await;
            if is_patient && !votes(&sim.world()) {
                starve(sim, &remote, None);
                sim.until(votes).await;
            }
        }
        // The oracle looks for all that is folded of west's log on the other regions' disks.
        sim.world().destroyed(WEST);
        starve(sim, &remote, None);
    });
}

#[test]
fn a_wiped_replica_votes_only_once_it_holds_all_that_it_held() {
    lose_both_copies(|_, _| Backup::default(), true);
}

#[test]
fn a_replica_on_a_known_copy_counts_in_full_only_once_it_holds_all_that_it_held() {
    lose_both_copies(
        |sim, peer| {
            let disk = sim.world().back_up(peer);
            disk.declared(&mut sim.rng())
        },
        true,
    );
}

/// Nothing tells such a disk from one that has only lost power.
#[test]
fn a_replica_on_an_undeclared_old_disk_counts_in_full_only_once_it_holds_all_that_it_held() {
    lose_both_copies(|sim, peer| sim.world().back_up(peer), true);
}

// A limit of the fault model: every disk that held the write is destroyed.
#[test]
#[should_panic(expected = "the last copy is gone")]
fn an_ack_outlives_its_region_and_both_its_copies_abroad() {
    lose_both_copies(|_, _| Backup::default(), false);
}
