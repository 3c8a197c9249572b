//! What a steward must wait for, and what it must not.

use std::collections::BTreeSet;

use meridian_model::{
    Edition, FoldNumber, Index, Lane, LogHistory, LogPoint, Position, Stripe, Timeline,
};

use meridian_protocol::status::StateDigest;

use super::*;
use crate::report::GroupReport;
use crate::{Impasse, LINGER, NodeMessage};

const A_WEEK: Duration = Duration::from_secs(7 * 86_400);
const EAST: Region = Region(0);
const STRIPE: RoleName = RoleName::Stripe(Stripe(0));
const MOVING: Peer = Peer::Stripe { region: EAST, stripe: Stripe(0), lane: Lane(0) };

/// The east's steward, each of whose changes commits at once.
struct Stewarded {
    cluster: Cluster,
    census: Census,
    hub: Option<RoleReport>,
    steward: Steward,
    seconds: u64,
    discarded: BTreeSet<RoleName>,
    repair_after: Duration,
}

impl Stewarded {
    fn new(cluster: Cluster) -> Self {
        let (census, hub, steward, seconds, discarded) = Default::default();
        Self { cluster, census, hub, steward, seconds, discarded, repair_after: REPAIR_AFTER }
    }

    /// Also gives the first of the new shards.
    fn building(cluster: &Cluster, kind: StoreKind) -> (Self, RoleName) {
        let mut plan = Placement::new(cluster, [], []);
        plan.build(kind, 8, Default::default()).unwrap();
        let first = RoleName::Store(kind, plan.cluster.eventual_set(kind).first);
        (Self::new(plan.cluster), first)
    }

    /// Every node that is not `silent` says that its roles are sound, until `edit` has had its way.
    fn pass(&mut self, time: Duration, silent: &[usize], edit: impl Fn(&mut NodeReport)) {
        let nodes = Vec::from_iter(self.cluster.nodes_in(EAST));
        for _ in 0..time.as_secs() {
            self.seconds += 1;
            let now = Instant::ZERO + Duration::from_secs(self.seconds);
            self.census.poll(now, &nodes);
            for &node in nodes.iter().filter(|node| !silent.contains(node)) {
                let mut report = self.report(node);
                edit(&mut report);
                self.census.hear(node, now, report);
            }
            let at = situation(now, &self.cluster, &self.census);
            let (at, mut orders) = (
                Situation { repair_after: self.repair_after, hub: self.hub.as_ref(), ..at },
                Vec::new(),
            );
            for change in self.steward.next(at, EAST, &mut orders) {
                self.cluster.apply(&change).unwrap();
            }
            self.discarded.extend(orders.iter().filter_map(|(_, order)| match order {
                NodeMessage::Discard(_, role) => Some(*role),
                _ => None,
            }));
        }
    }

    fn report(&self, node: usize) -> NodeReport {
        let (fold, last) = (FoldNumber(self.seconds), Index(self.seconds));
        let own = self.cluster.hosted_by(node).filter(|it| !self.cluster.is_draining(*it));
        let roles = own.map(|peer| {
            let group = peer.lane().map(|_| GroupReport { leads: false, committed: last, last });
            let groups = Vec::from_iter(group);
            let (position, state_digest) = (Position(1), Some((Position(1), StateDigest::Sum(0))));
            let sound = running(peer, true);
            RoleReport { groups, reached: fold, kept: fold, position, state_digest, ..sound }
        });
        let (roles, silences) = (roles.collect(), self.census.silences());
        NodeReport { roles, silences, ..NodeReport::default() }
    }

    fn host(&self, role: RoleName, nth: usize) -> usize {
        self.cluster.host(self.cluster.holders(EAST, role).nth(nth).unwrap()).unwrap()
    }

    fn first_serving(&self, kind: StoreKind) -> RoleName {
        RoleName::Store(kind, self.cluster.serving(kind).first)
    }

    fn moving_a_replica(spares: usize) -> Self {
        let (mut cluster, role) = (with_spares(spares), MOVING);
        cluster.apply(&Change::Queue { role, to: SPARE, is_repair: false }).unwrap();
        Self::new(cluster)
    }
}

#[test]
fn a_planned_move_gives_way_to_the_repair_that_it_waits_for() {
    let mut east = Stewarded::moving_a_replica(1);
    east.pass(3 * REPAIR_AFTER, &[2], |_| ());
    assert_eq!([0, 1, 2].map(|lane| east.host(STRIPE, lane)), [0, 1, SPARE]);
    assert_eq!(east.cluster.moves(), []);
}

#[test]
fn a_planned_move_is_kept_if_the_repair_has_another_place() {
    let mut east = Stewarded::moving_a_replica(2);
    east.pass(3 * REPAIR_AFTER, &[2], |_| ());
    assert_eq!([0, 1, 2].map(|lane| east.host(STRIPE, lane)), [SPARE, 1, SPARE + 1]);
}

#[test]
fn a_drained_replica_is_given_back_while_its_group_commits_nothing() {
    let (mut east, role) = (Stewarded::moving_a_replica(1), MOVING);
    east.repair_after = A_WEEK;
    let drains = (0..60).any(|_| {
        east.pass(Duration::from_secs(1), &[], |_| ());
        east.cluster.is_draining(role)
    });
    assert!(drains);
    let stuck_at = Index(east.seconds);
    east.pass(REPAIR_AFTER, &[], |report| {
        let survivors = report.roles.iter_mut().filter(|it| RoleName::from(it.peer) == STRIPE);
        survivors.for_each(|it| it.groups[0].committed = stuck_at);
    });
    assert!(!east.cluster.is_draining(role), "the group lacks its sound replica");
    east.pass(REPAIR_AFTER, &[], |_| ());
    assert_eq!(east.cluster.host(role), Some(SPARE));
}

#[derive(Clone, Copy, PartialEq)]
enum ServingCopy {
    Silent,
    Emptied,
    OnAFullDisk,
}

fn deletes_an_abandoned_shard(kind: StoreKind, serving: ServingCopy) -> bool {
    let (mut east, abandoned) = Stewarded::building(&with_spares(0), kind);
    east.cluster.apply(&Change::AbandonSet(kind)).unwrap();
    let old = east.first_serving(kind);
    let silent = (serving == ServingCopy::Silent).then(|| east.host(old, 0));
    east.pass(Duration::from_secs(10), silent.as_slice(), |report| {
        let spare_bytes = if serving == ServingCopy::OnAFullDisk { 0 } else { 1 << 30 };
        report.disk = Some(DiskUse { spare_bytes, ..DiskUse::default() });
        report.leftovers.insert(abandoned);
        report.roles.iter_mut().for_each(|it| it.is_refilled = RoleName::from(it.peer) != old);
    });
    east.discarded.contains(&abandoned)
}

#[test]
fn abandoned_shards_are_deleted_though_a_serving_copy_is_silent_or_out_of_room() {
    assert!(deletes_an_abandoned_shard(StoreKind::Kv, ServingCopy::Silent));
    for kind in StoreKind::ALL {
        assert!(deletes_an_abandoned_shard(kind, ServingCopy::OnAFullDisk), "{kind}");
    }
}

#[test]
fn an_abandoned_archive_is_kept_while_it_may_be_all_that_is_left() {
    assert!(!deletes_an_abandoned_shard(StoreKind::Archive, ServingCopy::Silent));
    assert!(!deletes_an_abandoned_shard(StoreKind::Archive, ServingCopy::Emptied));
}

#[test]
fn a_retiring_index_that_falls_silent_counts_as_read_for_a_whole_linger() {
    let (mut east, new) = Stewarded::building(&with_spares(1), StoreKind::Index);
    let old = east.cluster.holders(EAST, east.first_serving(StoreKind::Index)).next().unwrap();
    east.cluster.apply(&Change::Queue { role: old, to: SPARE, is_repair: false }).unwrap();
    east.pass(Duration::from_secs(30), &[], |report| {
        report.roles.iter_mut().for_each(|it| it.unread_for = Some(Duration::ZERO));
    });
    assert_eq!(east.first_serving(StoreKind::Index), new);
    assert_eq!(east.cluster.nodes()[SPARE].roles, [old.into()]);
    // No hub bears witness to the silence, so there is no repair.
    for (time, left) in [(LINGER * 9 / 10, 1), (LINGER / 5, 0)] {
        east.pass(time, &[SPARE], |report| report.silences.clear());
        assert_eq!(east.cluster.retiring(StoreKind::Index).count(), left);
    }
}

/// The steward, five minutes after new shards were begun whose first copy gives this digest.
fn compared(kind: StoreKind, digest: StateDigest) -> (Stewarded, RoleName) {
    let (mut east, new) = Stewarded::building(&with_spares(0), kind);
    east.pass(Duration::from_secs(300), &[], |report| {
        for copy in report.roles.iter_mut().filter(|it| RoleName::from(it.peer) == new) {
            copy.state_digest = Some((copy.position, digest));
        }
    });
    (east, new)
}

#[test]
fn new_shards_take_over_only_if_they_have_the_state_of_the_old() {
    for kind in [StoreKind::Kv, StoreKind::Archive] {
        let (east, new) = compared(kind, StateDigest::Sum(0));
        assert_eq!(east.first_serving(kind), new);
        let (east, new) = compared(kind, StateDigest::Pending);
        assert_ne!(east.first_serving(kind), new);
        let (mut east, new) = compared(kind, StateDigest::Sum(1));
        assert_ne!(east.first_serving(kind), new);
        assert_eq!(east.steward.impasses, [Impasse::Differs(kind, Position(1))]);
        // The bad copy has been replaced.
        east.pass(Duration::from_secs(70), &[], |_| ());
        assert_eq!((east.first_serving(kind), east.steward.impasses), (new, Vec::new()));
    }
}

#[test]
fn only_a_set_that_can_be_rebuilt_is_replaced_without_a_comparison() {
    for kind in [StoreKind::Kv, StoreKind::Archive] {
        let (east, new) = compared(kind, StateDigest::Failed);
        assert_eq!(east.first_serving(kind) == new, kind.is_replayable());
    }
}

/// Those copies of the old archive that `is_cold` picks give these digests by turns, for five minutes.
fn with_cold_copies(
    is_cold: impl Fn(Peer) -> bool,
    digests: [Option<StateDigest>; 2],
) -> (Stewarded, RoleName) {
    let mut file = ClusterFile::compact(ClusterId(1), &["east"], 3, 4);
    let old = RoleName::Store(StoreKind::Archive, meridian_model::Shard(0));
    file.nodes.iter_mut().filter(|it| !it.roles.contains(&old)).for_each(|it| it.roles.push(old));
    let (mut east, new) = Stewarded::building(&Cluster::new(file).unwrap(), StoreKind::Archive);
    for digest in digests.into_iter().cycle().take(300) {
        east.pass(Duration::from_secs(1), &[], |report| {
            let copies = report.roles.iter_mut().filter(|it| RoleName::from(it.peer) == old);
            for copy in copies.filter(|it| is_cold(it.peer)) {
                copy.state_digest = digest.map(|it| (copy.position, it));
            }
        });
    }
    (east, new)
}

#[test]
fn a_copy_that_cannot_be_summed_gives_way_to_another_or_is_named() {
    for digests in [[None; 2], [Some(StateDigest::Pending), None], [Some(StateDigest::Failed); 2]] {
        let (east, new) =
            with_cold_copies(|it| !matches!(it, Peer::Store { copy: 0, .. }), digests);
        assert_eq!(east.first_serving(StoreKind::Archive), new, "{digests:?}");

        let (mut east, new) = with_cold_copies(|_| true, digests);
        assert_ne!(east.first_serving(StoreKind::Archive), new);
        let said = Vec::from_iter(east.steward.impasses.iter().map(ToString::to_string));
        assert!(said.concat().contains("archive/0 on east"), "{digests:?}: {said:?}");
        east.pass(Duration::from_secs(10), &[], |_| ());
        assert_eq!(
            (east.first_serving(StoreKind::Archive), east.steward.impasses),
            (new, Vec::new())
        );
    }
}

/// The east loses a shard that it has built, so long before the other regions finish.
fn lose_a_built_shard(edition: Edition, before: Duration) {
    let file = ClusterFile::compact(ClusterId(1), &["east", "west", "north"], 3, 4);
    let cluster = Cluster::new(ClusterFile { edition, ..file }).unwrap();
    let (mut east, new) = Stewarded::building(&cluster, StoreKind::Kv);
    east.pass(Duration::from_secs(10), &[], |_| ());
    east.pass(before, &[], |report| {
        report.roles.iter_mut().for_each(|it| it.is_refilled = RoleName::from(it.peer) != new);
    });
    for region in [Region(1), Region(2)] {
        east.cluster.apply(&Change::Pass(new, region)).unwrap();
    }
    let serving = east.first_serving(StoreKind::Kv);
    assert_ne!(serving, new, "the east has switched to a shard that it lacks");
    east.pass(Duration::from_secs(10), &[], |_| ());
    assert_eq!(east.first_serving(StoreKind::Kv), new);
}

#[test]
fn no_set_takes_over_while_a_region_has_lost_a_shard_that_it_had_built() {
    lose_a_built_shard(Edition::NEWEST, Duration::from_secs(30));
}

#[test]
fn no_set_takes_over_without_a_lost_shard_during_an_upgrade() {
    lose_a_built_shard(Edition::OLDEST, Duration::from_secs(30));
}

#[test]
fn a_build_that_has_filled_the_disks_is_given_up() {
    let (mut east, _) = Stewarded::building(&with_spares(0), StoreKind::Kv);
    east.pass(10 * REPAIR_AFTER, &[], |report| {
        report.disk = Some(DiskUse { spare_bytes: 0, ..DiskUse::default() });
        report.roles.iter_mut().for_each(|it| it.is_refilled = it.peer.lane().is_some());
    });
    assert!(east.cluster.building(StoreKind::Kv).is_none(), "the build keeps the disks full");
}

#[test]
fn a_build_outlasts_disks_that_are_full_now_and_then() {
    let (mut east, new) = Stewarded::building(&with_spares(0), StoreKind::Kv);
    for spare_bytes in [0, 1, 0, 1, 0] {
        east.pass(REPAIR_AFTER * 2 / 3, &[], |report| {
            report.disk = Some(DiskUse { spare_bytes, ..DiskUse::default() });
            report.roles.iter_mut().for_each(|it| it.is_refilled = RoleName::from(it.peer) != new);
        });
    }
    assert!(east.cluster.building(StoreKind::Kv).is_some());
}

/// Each time, its stores start again and give the space back, and writes have been refused meanwhile.
// Known issue: staged-import-fills-the-disk.
#[test]
#[should_panic(expected = "the build goes on filling the disks")]
fn a_build_that_fills_the_disks_every_few_seconds_is_given_up() {
    let (mut east, new) = Stewarded::building(&with_spares(0), StoreKind::Kv);
    for (spare_bytes, seconds) in [(1, 7), (0, 1)].repeat(200) {
        east.pass(Duration::from_secs(seconds), &[], |report| {
            report.disk = Some(DiskUse { spare_bytes, ..DiskUse::default() });
            report.roles.iter_mut().for_each(|it| it.is_refilled = RoleName::from(it.peer) != new);
        });
    }
    assert!(east.cluster.building(StoreKind::Kv).is_none(), "the build goes on filling the disks");
}

#[test]
fn a_node_that_cannot_report_is_told_to_delete_an_abandoned_archive_only_beside_a_whole_one() {
    let cluster = Cluster::new(ClusterFile::compact(ClusterId(1), &["east"], 3, 1)).unwrap();
    for is_whole in [false, true] {
        let (mut east, _) = Stewarded::building(&cluster, StoreKind::Archive);
        let refill = |report: &mut NodeReport, is_refilled| {
            report.roles.iter_mut().for_each(|it| it.is_refilled = is_refilled);
        };
        east.pass(Duration::from_secs(1), &[], |report| refill(report, false));
        east.cluster.apply(&Change::AbandonSet(StoreKind::Archive)).unwrap();
        let full = (east.host(east.first_serving(StoreKind::Archive), 0) + 1) % 3;
        east.pass(Duration::from_secs(10), &[full], |report| refill(report, is_whole));
        assert_eq!(east.discarded.is_empty(), !is_whole);
    }
}

/// Whether the old set goes, and its folders, just after a switch. The copies have saved so many folds:
/// the old ones, the new ones, and the archives of another kind's switch.
fn makes_room(
    kind: StoreKind,
    (spare_bytes, continues_in_log): (u64, bool),
    [old_kept, new_kept, archived]: [u64; 3],
) -> bool {
    let (mut east, _) = Stewarded::building(&with_spares(0), kind);
    let old = east.cluster.serving(kind).clone();
    east.pass(Duration::from_secs(1), &[], |_| ());
    assert_eq!(east.cluster.retiring(kind).count(), 1);
    for is_left_over in [false, true] {
        east.pass(Duration::from_secs(10), &[], |report| {
            report.disk = Some(DiskUse { spare_bytes, ..DiskUse::default() });
            report.leftovers.extend(old.roles().filter(|_| is_left_over));
            for it in &mut report.roles {
                let kept = match it.peer {
                    peer if old.has(peer) => old_kept,
                    Peer::Store { kind: its, .. } if its == kind => new_kept,
                    _ => archived,
                };
                (it.kept, it.is_refilled) = (FoldNumber(kept), it.peer.lane().is_some());
                it.continues_in_log = continues_in_log;
            }
        });
    }
    let has_gone = east.cluster.changing_sets().count() == 0;
    assert_eq!(has_gone, !east.discarded.is_empty());
    has_gone
}

#[test]
fn old_shards_make_room_for_new_ones_that_cannot_save_unless_they_alone_have_saved_more() {
    for (spare_bytes, kept, goes) in
        [(0, [5, 5, 1], true), (0, [5, 4, 5], true), (0, [5, 4, 4], false), (1, [5, 5, 5], false)]
    {
        for (kind, is_whole) in [(StoreKind::Kv, false), (StoreKind::Stream, true)] {
            let found = makes_room(kind, (spare_bytes, is_whole), kept);
            assert_eq!(found, goes, "{kind} {spare_bytes} {kept:?}");
        }
    }
}

#[test]
fn an_old_archive_makes_room_for_a_new_one_that_cannot_save() {
    assert!(makes_room(StoreKind::Archive, (0, true), [5, 5, 0]), "it keeps the disk full");
    for kind in [StoreKind::Archive, StoreKind::Stream] {
        assert!(!makes_room(kind, (0, false), [5, 5, 5]), "no log has vouched for the new {kind}");
    }
}

// Known issue: retired-shards-keep-a-disk-full.
#[test]
#[should_panic(expected = "the old archive keeps the disk full")]
fn and_so_does_one_that_was_the_last_to_save() {
    let has_gone = makes_room(StoreKind::Archive, (0, true), [5, 4, 0]);
    assert!(has_gone, "the old archive keeps the disk full");
}

#[test]
fn a_streams_move_returns_to_the_node_that_has_the_only_whole_copy() {
    for old_node_dies in [false, true] {
        let mut east = Stewarded::new(with_spares(2));
        let shard = east.first_serving(StoreKind::Stream);
        let (old, new) = (SPARE, SPARE + 1);
        for (to, steps) in [(old, 4), (new, 3)] {
            let role = east.cluster.holders(EAST, shard).next().unwrap();
            east.cluster.apply(&Change::Queue { role, to, is_repair: false }).unwrap();
            (0..steps).for_each(|_| east.cluster.apply(&Change::Advance(role)).unwrap());
        }
        // The log has been trimmed behind the successor, so the old holder cannot catch up.
        let role = east.cluster.moves()[0].role;
        let strand = |report: &mut NodeReport| {
            report.roles.iter_mut().for_each(|it| it.is_refilled = it.peer != role);
        };
        east.pass(2 * REPAIR_AFTER, &[new], strand);
        if old_node_dies {
            east.pass(2 * REPAIR_AFTER, &[old, new], strand);
        }
        east.pass(REPAIR_AFTER, &[], strand);
        assert_eq!(east.host(shard, 0), new, "{old_node_dies}");
    }
}

#[test]
fn a_streams_move_becomes_a_repair_if_the_old_node_dies_before_the_new_copy_is_filled() {
    let mut east = Stewarded::new(with_spares(2));
    let (shard, old, new) = (east.first_serving(StoreKind::Stream), SPARE, SPARE + 1);
    for (to, steps) in [(old, 4), (new, 1)] {
        let role = east.cluster.holders(EAST, shard).next().unwrap();
        east.cluster.apply(&Change::Queue { role, to, is_repair: false }).unwrap();
        (0..steps).for_each(|_| east.cluster.apply(&Change::Advance(role)).unwrap());
    }
    east.pass(2 * REPAIR_AFTER, &[old], |report| {
        report.roles.iter_mut().for_each(|it| it.is_refilled = RoleName::from(it.peer) != shard);
    });
    let moves =
        Vec::from_iter(east.cluster.moves().iter().map(|it| (it.to, it.is_repair, it.stage)));
    assert_eq!(moves, [(new, true, Stage::Joining)]);
}

#[test]
fn a_stream_is_given_up_only_once_the_node_that_is_being_replaced_has_been_silent_for_a_minute() {
    let mut east = Stewarded::new(with_spares(2));
    let (shard, old, new) = (east.first_serving(StoreKind::Stream), SPARE, SPARE + 1);
    let role = east.cluster.holders(EAST, shard).next().unwrap();
    east.cluster.apply(&Change::Queue { role, to: old, is_repair: false }).unwrap();
    while east.cluster.apply(&Change::Advance(role)).is_ok() {}
    let mut plan = Placement::new(&east.cluster, [old], []);
    plan.apply(Change::Dismiss(old)).unwrap();
    plan.bequeath(old, new).unwrap();
    (east.cluster, east.repair_after) = (plan.cluster, A_WEEK);
    for (time, is_repair) in [(REPAIR_AFTER * 9 / 10, false), (REPAIR_AFTER / 5, true)] {
        east.pass(time, &[old], |report| {
            report
                .roles
                .iter_mut()
                .for_each(|it| it.is_refilled = RoleName::from(it.peer) != shard);
        });
        assert_eq!(east.cluster.moves()[0].is_repair, is_repair);
    }
}

#[test]
fn a_copy_that_has_diverged_is_neither_retired_nor_moved_until_it_is_emptied() {
    for is_resharded in [true, false] {
        let mut east = Stewarded::new(with_spares(1));
        let old = east.cluster.holders(EAST, east.first_serving(StoreKind::Kv)).next().unwrap();
        if is_resharded {
            east = Stewarded::building(&east.cluster, StoreKind::Kv).0;
        } else {
            east.cluster.apply(&Change::Queue { role: old, to: SPARE, is_repair: false }).unwrap();
        }
        for is_diverged in [true, false] {
            east.pass(2 * REPAIR_AFTER, &[], |report| {
                for it in report.roles.iter_mut().filter(|it| it.peer == old) {
                    (it.is_diverged, it.is_refilled) = (is_diverged, !is_diverged);
                }
            });
            assert_eq!(east.cluster.has(old), is_diverged, "resharded: {is_resharded}");
        }
    }
}

/// Also gives the copy that is to move to the spare.
fn moving_a_store() -> (Stewarded, Peer) {
    let mut cluster = with_spares(2);
    let is_kv = |it: &Peer| matches!(it, Peer::Store { kind: StoreKind::Kv, .. });
    let role = cluster.peers().find(is_kv).unwrap();
    cluster.apply(&Change::Queue { role, to: SPARE, is_repair: false }).unwrap();
    (Stewarded::new(cluster), role)
}

/// The spare answers for a moment, and is then silent for less long than a dead node.
fn flap_while_filling(east: &mut Stewarded) {
    let cluster = east.cluster.clone();
    let is_old = |it: Peer| cluster.host(it).is_some_and(|host| host != SPARE);
    let fill =
        |it: &mut NodeReport| it.roles.iter_mut().for_each(|it| it.is_refilled = is_old(it.peer));
    east.pass(Duration::from_secs(3), &[], fill);
    east.pass(REPAIR_AFTER / 2, &[SPARE], fill);
}

#[test]
fn a_new_copy_keeps_its_number_however_often_its_node_falls_silent() {
    let (mut east, role) = moving_a_store();
    (0..300).for_each(|_| flap_while_filling(&mut east));
    east.pass(REPAIR_AFTER, &[], |_| ());
    assert_eq!(east.host(role.into(), 0), SPARE);
    assert_eq!(east.cluster.moves(), []);
}

#[test]
fn but_it_is_given_up_if_its_node_is_being_removed() {
    let (mut east, _) = moving_a_store();
    flap_while_filling(&mut east);
    east.cluster.apply(&Change::Dismiss(SPARE)).unwrap();
    east.pass(Duration::from_secs(5), &[SPARE], |_| ());
    assert_eq!(east.cluster.moves(), []);
}

#[test]
fn a_shard_that_has_used_up_its_numbers_is_refused_a_move_and_says_why() {
    let (mut east, role) = moving_a_store();
    let queue = Change::Queue { role, to: SPARE, is_repair: false };
    let retry = [Change::Advance(role), Change::Abandon(role), queue];
    let refusal = retry.iter().cycle().find_map(|it| east.cluster.apply(it).err()).unwrap();
    assert!(refusal.to_string().contains("256 holders"), "{refusal}");
    east.cluster.apply(&Change::Dismiss(east.cluster.host(role).unwrap())).unwrap();
    east.pass(Duration::from_secs(5), &[], |_| ());
    let said = Vec::from_iter(east.steward.impasses.iter().map(ToString::to_string));
    assert!(said.iter().any(|it| it.contains("256 holders")), "it waits in silence: {said:?}");
}

#[test]
fn an_old_folder_goes_only_once_the_log_is_known_to_have_what_it_holds() {
    let point = |position, nth: u64| LogPoint {
        position: Position(position),
        timeline: Timeline(nth << 32),
    };
    let fate_of = |saved: LogPoint| {
        let mut east = Stewarded::new(with_spares(1));
        let mut history = LogHistory::default();
        [point(10, 1), point(20, 3)].into_iter().for_each(|end| history.push(end));
        let hub = running(Peer::Hub { region: EAST, lane: Lane(0) }, true);
        east.hub = Some(RoleReport { history: Some(history.into()), ..hub });
        let role = east.first_serving(StoreKind::Kv);
        east.pass(Duration::from_secs(5), &[], |it| {
            if it.roles.is_empty() {
                (it.leftovers, it.leftover_points) = ([role].into(), [(role, saved)].into());
            }
        });
        let is_named =
            |it: &crate::Impasse| it.to_string().contains("spare-0's old folder of kv/0");
        (east.discarded.contains(&role), east.steward.impasses.iter().any(is_named))
    };
    let (deleted, kept, undecided) = ((true, false), (false, true), (false, false));
    assert_eq!([point(0, 0), point(10, 1), point(20, 3)].map(fate_of), [deleted; 3]);
    assert_eq!([point(11, 1), point(15, 2), point(30, 2)].map(fate_of), [kept; 3]);
    assert_eq!([point(21, 3), point(21, 4)].map(fate_of), [undecided; 2]);
}
