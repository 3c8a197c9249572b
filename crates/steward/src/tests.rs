//! Who counts as dead, and where roles go. The simulator tests the moves themselves.

mod cells;
mod waits;

use std::time::Duration;

use meridian_model::cluster::{Change, ClusterFile, NodeConfig, RoleName, Stage};
use meridian_model::{Cluster, ClusterId, Instant, Peer, Region, Shard, StoreKind};

use crate::census::Census;
use crate::moves::Situation;
use crate::steward::{Steward, empty_nodes};
use crate::{DiskUse, NodeReport, Placement, REPAIR_AFTER, RoleReport};

const SPARE: usize = 3;

fn with_spares(count: usize) -> Cluster {
    let mut cluster = Cluster::new(ClusterFile::compact(ClusterId(1), &["east"], 3, 4)).unwrap();
    for nth in 0..count {
        let [name, api, peer] = ["spare", "api", "peer"].map(|what| format!("{what}-{nth}"));
        let node = NodeConfig { name, api, peer, region: "east".into(), ..NodeConfig::default() };
        cluster.apply(&Change::Admit(node.into())).unwrap();
    }
    cluster
}

/// The spare answers no poll. Each hub that is given reports that it has been silent for so long.
fn is_dead(polls: u32, gap: Duration, by_hub: &[Option<Duration>]) -> bool {
    let (cluster, mut census) = (with_spares(1), Census::default());
    for now in (1..=polls).map(|nth| Instant::ZERO + gap * nth) {
        census.poll(now, &[0, 1, 2, SPARE]);
        for (hub, silence) in by_hub.iter().enumerate() {
            let silences = silence.iter().map(|silence| (SPARE, *silence)).collect();
            census.hear(hub, now, NodeReport { silences, ..NodeReport::default() });
        }
    }
    census.is_dead(&cluster, SPARE, REPAIR_AFTER)
}

#[test]
fn a_node_is_dead_only_if_two_hubs_have_long_missed_it_and_none_hears_it() {
    let (second, long, short) =
        (Duration::from_secs(1), Some(REPAIR_AFTER), Some(REPAIR_AFTER / 2));
    assert!(is_dead(70, second, &[long, long]) && is_dead(70, second, &[long, long, short]));
    assert!(!is_dead(70, second, &[long]) && !is_dead(70, second, &[long, short, short]));
    assert!(!is_dead(70, second, &[long, long, None]));
}

#[test]
fn a_pause_of_the_hub_makes_no_other_node_look_silent() {
    assert!(!is_dead(2, 10 * REPAIR_AFTER, &[Some(REPAIR_AFTER); 3]));
}

#[test]
fn new_nodes_take_even_shares_and_nothing_more_when_asked_again() {
    let mut plan = Placement::new(&with_spares(5), [], []);
    let new = Vec::from_iter(SPARE..SPARE + 5);
    plan.fill(&new);
    let (moves, counts) =
        (plan.changes.len(), new.iter().map(|it| plan.cluster.eventual_roles(*it).count()));
    assert!(counts.clone().all(|count| (4..=6).contains(&count)), "{:?}", Vec::from_iter(counts));
    plan.fill(&new);
    assert_eq!(plan.changes.len(), moves);
}

#[test]
fn a_node_is_given_no_more_than_its_disk_can_take() {
    let cluster = with_spares(1);
    let folders = cluster.hosted_by(0).map(|role| (RoleName::from(role), 1 << 30)).collect();
    let full = DiskUse { spare_bytes: 0, folders };
    let bequeath = |gib: usize| {
        let spare = DiskUse { spare_bytes: (gib as u64) << 30, ..DiskUse::default() };
        Placement::new(&cluster, [], [(0, &full), (SPARE, &spare)]).bequeath(0, SPARE)
    };
    assert_eq!(bequeath(full.folders.len()), Ok(()));
    let refusal = bequeath(full.folders.len() - 1).unwrap_err().to_string();
    assert!(refusal.contains("spare-0 would need"), "{refusal}");
}

#[test]
fn a_replacement_that_a_repair_has_taken_is_refused_with_the_dead_nodes_name() {
    let mut plan = Placement::new(&with_spares(1), [2], []);
    plan.evacuate(2).unwrap();
    let refusal = plan.bequeath(0, SPARE).unwrap_err().to_string();
    assert!(refusal.contains("The repair of east-3 has taken spare-0"), "{refusal}");
}

/// Each shard has a copy on a1 and on b1. A node's zone is its first letter.
fn with_two_zones([first, second]: [&str; 2]) -> Cluster {
    let mut file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
    let stores = StoreKind::ALL.map(|kind| RoleName::Store(kind, Shard(0)));
    file.nodes.iter_mut().for_each(|node| node.roles.retain(|role| !stores.contains(role)));
    for (name, roles) in [("a1", &stores[..]), ("b1", &stores), (first, &[]), (second, &[])] {
        let (zone, region, roles) = (Some(name[..1].into()), "east".into(), roles.into());
        file.nodes.push(NodeConfig {
            name: name.into(),
            zone,
            region,
            roles,
            ..Default::default()
        });
    }
    Cluster::new(file).unwrap()
}

#[test]
fn only_a_repair_leaves_a_shard_in_fewer_zones() {
    let (cluster, stores) = (with_two_zones(["a2", "a3"]), StoreKind::ALL);
    let [b1, a2, a3] = ["b1", "a2", "a3"].map(|name| cluster.node_named(name).unwrap());
    let mut plan = Placement::new(&cluster, [], []);
    plan.fill(&[a2, a3]);
    assert_eq!(plan.cluster.eventual_roles(b1).count(), stores.len());
    let refusal = Placement::new(&cluster, [], []).bequeath(b1, a2).unwrap_err().to_string();
    assert!(refusal.contains("a2 is not in a zone apart"), "{refusal}");
    assert_eq!(Placement::new(&cluster, [b1], []).bequeath(b1, a2), Ok(()));
}

/// The nodes of a new shard's copies, once a2 has a store too. The hubs' nodes are silent.
fn hosts_of_a_new_shard(spare: &str, silent: &[&str], full: &[&str]) -> Result<String, String> {
    let mut cluster = with_two_zones(["a2", spare]);
    let known = cluster.clone();
    let node = |name: &&str| known.node_named(name).unwrap();
    let role = known.hosted_by(node(&"a1")).last().unwrap();
    cluster.apply(&Change::Queue { role, to: node(&"a2"), is_repair: false }).unwrap();
    cluster.apply(&Change::Advance(role)).unwrap();
    let folders = known.peers().map(|role| (RoleName::from(role), 1)).collect();
    let no_room = DiskUse { spare_bytes: 0, folders };
    let (silent, full) = (silent.iter().map(node), full.iter().map(|it| (node(it), &no_room)));
    let mut plan = Placement::new(&cluster, silent.chain(0..3), full);
    plan.build(StoreKind::Kv, 1, Default::default()).map_err(|it| it.to_string())?;
    let copies = plan.cluster.copies_in(plan.cluster.eventual_set(StoreKind::Kv));
    Ok(copies.map(|it| known.nodes()[plan.cluster.host(it).unwrap()].name.as_str()).collect())
}

#[test]
fn a_new_shard_is_in_as_many_zones_as_the_old_or_is_refused() {
    let refusal = hosts_of_a_new_shard("a3", &["b1"], &[]).unwrap_err();
    assert!(refusal.contains("in a zone apart") && refusal.contains("b1 does not"), "{refusal}");
    let refusal = hosts_of_a_new_shard("a3", &[], &["b1"]).unwrap_err();
    assert!(refusal.contains("b1 would need"), "{refusal}");
    assert!(hosts_of_a_new_shard("b2", &["b1"], &[]).unwrap().contains("b2"));
    assert!(hosts_of_a_new_shard("b2", &[], &[]).unwrap().contains("b1"));
}

/// The spare that a leaving node's gateway goes to. Each node's certificate has a name for each letter.
fn heir_of_a_gateway(names: &[(usize, &str)], absent: &[usize]) -> Option<usize> {
    let mut plan = Placement::new(&with_spares(2), absent.iter().copied(), []);
    let [name, api, peer, region] = ["leaver", "api", "peer", "east"].map(String::from);
    let roles = vec![RoleName::Gateway];
    let leaver = NodeConfig { name, api, peer, region, roles, ..NodeConfig::default() };
    plan.apply(Change::Admit(leaver.into())).unwrap();
    let names =
        names.iter().map(|(node, it)| (*node, Some(it.chars().map(String::from).collect())));
    plan.balancer_names = names.collect();
    plan.evacuate(SPARE + 2).unwrap();
    plan.cluster.moves().first().map(|it| it.to)
}

#[test]
fn a_gateway_goes_to_a_node_without_the_balancers_names_only_if_it_is_the_last() {
    let target = |[first, second]: [&str; 2], absent: &[usize]| {
        heir_of_a_gateway(&[(0, "a"), (SPARE, first), (SPARE + 1, second)], absent)
    };
    assert_eq!(
        [["a", ""], ["", "a"], ["", ""]].map(|it| target(it, &[])),
        [Some(SPARE), Some(SPARE + 1), None]
    );
    assert!(target(["", ""], &[0, 1, 2]).is_some());
    assert_eq!(heir_of_a_gateway(&[(SPARE, ""), (SPARE + 1, "a")], &[0, 1, 2]), Some(SPARE + 1));
}

#[test]
fn a_gateway_is_placed_by_the_names_that_gateways_share_and_not_by_their_count() {
    let names = [(0, "axy"), (1, "a"), (SPARE, "bcd"), (SPARE + 1, "a")];
    assert_eq!(heir_of_a_gateway(&names, &[]), Some(SPARE + 1));
}

fn situation<'a>(now: Instant, cluster: &'a Cluster, census: &'a Census) -> Situation<'a> {
    Situation { now, cluster, census, hub: None, repair_after: REPAIR_AFTER, linger: crate::LINGER }
}

/// Whether the steward removes an emptied, leaving node, whose last report had an old folder in it.
fn removes_a_leaver_that_is_silent_for(silence: Duration) -> bool {
    let (mut cluster, mut census) = (with_spares(1), Census::default());
    cluster.apply(&Change::Dismiss(SPARE)).unwrap();
    let mut now = Instant::ZERO;
    for second in 0..=silence.as_secs() {
        now = now + Duration::from_secs(1);
        census.poll(now, &[0, 1, 2, SPARE]);
        if second == 0 {
            let leftovers = [RoleName::Hub].into();
            census.hear(SPARE, now, NodeReport { leftovers, ..NodeReport::default() });
        }
        for hub in 0..3 {
            let report = NodeReport { silences: census.silences(), ..NodeReport::default() };
            census.hear(hub, now, report);
        }
    }
    let at = situation(now, &cluster, &census);
    Steward::default().next(at, Region(0), &mut Vec::new()).contains(&Change::Remove(SPARE))
}

#[test]
fn a_leaving_node_with_folders_to_delete_is_removed_only_if_it_is_dead() {
    assert!(!removes_a_leaver_that_is_silent_for(Duration::from_secs(10)));
    assert!(removes_a_leaver_that_is_silent_for(REPAIR_AFTER));
}

#[test]
fn the_amendment_that_ends_a_leavers_last_drain_does_not_remove_it_with_that_folder() {
    let (mut cluster, mut census) = (with_spares(1), Census::default());
    let store = |cluster: &Cluster, node| {
        cluster.hosted_by(node).find(|it| matches!(it, Peer::Store { .. })).unwrap()
    };
    let drain = |cluster: &mut Cluster, from, to| {
        let role = store(cluster, from);
        cluster.apply(&Change::Queue { role, to, is_repair: false }).unwrap();
        while !cluster.is_draining(role) {
            cluster.apply(&Change::Advance(role)).unwrap();
        }
        Change::Advance(role)
    };
    let arrival = drain(&mut cluster, 0, SPARE);
    cluster.apply(&arrival).unwrap();
    cluster.apply(&Change::Dismiss(SPARE)).unwrap();
    let departure = drain(&mut cluster, SPARE, 0);
    let now = Instant::ZERO + Duration::from_secs(1);
    census.poll(now, &[0, 1, 2, SPARE]);
    census.hear(SPARE, now, NodeReport { version: cluster.version(), ..NodeReport::default() });
    let mut plan = Placement::new(&cluster, [], []);
    plan.apply(departure).unwrap();
    empty_nodes(situation(now, &cluster, &census), Region(0), &mut plan);
    assert!(!plan.changes.contains(&Change::Remove(SPARE)));
}

#[test]
fn new_shards_are_spread_evenly_and_leave_a_spare_alone() {
    let mut plan = Placement::new(&with_spares(1), [], []);
    plan.build(StoreKind::Kv, 12, Default::default()).unwrap();
    let (cluster, set) = (&plan.cluster, plan.cluster.building(StoreKind::Kv).unwrap());
    let counts =
        [0, 1, 2, SPARE].map(|node| cluster.hosted_by(node).filter(|it| set.has(*it)).count());
    assert!(
        counts[..SPARE].iter().all(|it| (3..=5).contains(it)) && counts[SPARE] == 0,
        "{counts:?}"
    );
}

#[test]
fn new_shards_need_room_beside_the_old_and_beside_each_other() {
    let cluster = with_spares(0);
    let folders = cluster.peers().map(|role| (RoleName::from(role), 3 << 30)).collect();
    let disk = DiskUse { spare_bytes: 4 << 30, folders };
    let mut plan = Placement::new(&cluster, [], (0..3).map(|node| (node, &disk)));
    plan.build(StoreKind::Kv, 12, Default::default()).unwrap();
    let refusal = plan.build(StoreKind::Archive, 12, Default::default()).unwrap_err().to_string();
    assert!(refusal.contains("would need 1024 MiB of disk, and has 0"), "{refusal}");
}

pub(crate) fn running(peer: Peer, is_refilled: bool) -> RoleReport {
    let (is_empty, lacks_a_vote, is_isolated, groups, reached, kept, unread_for) =
        Default::default();
    RoleReport {
        peer,
        is_refilled,
        continues_in_log: is_refilled,
        is_diverged: false,
        is_empty,
        lacks_a_vote,
        is_isolated,
        is_registered: false,
        logged: None,
        history: None,
        groups,
        reached,
        kept,
        unread_for,
        position: Default::default(),
        state_digest: None,
    }
}

#[derive(Clone, Copy, PartialEq)]
enum OldHolder {
    Silent,
    Emptied,
    Intact,
}

/// Whether an archive's only copy is still to move to its filled successor, once that is long dead.
fn awaits_a_dead_successor(stage: Stage, old: OldHolder) -> bool {
    let (mut cluster, mut census) = (with_spares(2), Census::default());
    let is_archive = |it: &Peer| matches!(it, Peer::Store { kind: StoreKind::Archive, .. });
    let role = cluster.peers().find(is_archive).unwrap();
    let from = cluster.host(role).unwrap();
    cluster.apply(&Change::Queue { role, to: SPARE, is_repair: false }).unwrap();
    while cluster.move_of(role).unwrap().stage != stage {
        cluster.apply(&Change::Advance(role)).unwrap();
    }
    let mut steward = Steward::default();
    for now in (1..=2 * REPAIR_AFTER.as_secs()).map(|it| Instant::ZERO + Duration::from_secs(it)) {
        census.poll(now, &[0, 1, 2, SPARE, SPARE + 1]);
        for node in [0, 1, 2, SPARE + 1] {
            let runs = node == from && !cluster.is_draining(role);
            let roles = Vec::from_iter(runs.then(|| running(role, old == OldHolder::Intact)));
            if node != from || old != OldHolder::Silent {
                let silences = census.silences();
                census.hear(node, now, NodeReport { roles, silences, ..NodeReport::default() });
            }
        }
        let changes = steward.next(situation(now, &cluster, &census), Region(0), &mut Vec::new());
        changes.iter().for_each(|change| cluster.apply(change).unwrap());
    }
    cluster.move_of(role).is_some_and(|it| it.to == SPARE)
}

#[test]
fn a_successor_that_may_have_the_last_copy_is_awaited_unless_the_old_holder_is_intact() {
    for stage in [Stage::HandingOver, Stage::Draining] {
        assert!(awaits_a_dead_successor(stage, OldHolder::Silent), "{stage:?}");
        assert!(awaits_a_dead_successor(stage, OldHolder::Emptied), "{stage:?}");
        assert!(!awaits_a_dead_successor(stage, OldHolder::Intact), "{stage:?}");
    }
}

/// Whether a hub's move is given up while its successor is empty, and a survivor is not refilled.
fn gives_a_joining_hub_back(successor_has_vote: bool, survivor_has_vote: bool) -> bool {
    let (mut cluster, mut census) = (with_spares(1), Census::default());
    let hubs = Vec::from_iter(cluster.holders(Region(0), RoleName::Hub));
    cluster.apply(&Change::Queue { role: hubs[2], to: SPARE, is_repair: false }).unwrap();
    while cluster.move_of(hubs[2]).unwrap().stage != Stage::Joining {
        cluster.apply(&Change::Advance(hubs[2])).unwrap();
    }
    let roles = [
        running(hubs[0], true),
        RoleReport { lacks_a_vote: !survivor_has_vote, ..running(hubs[1], false) },
        RoleReport { is_empty: true, lacks_a_vote: !successor_has_vote, ..running(hubs[2], false) },
    ];
    let mut steward = Steward::default();
    (1..30).map(|it| Instant::ZERO + Duration::from_secs(it)).any(|now| {
        census.poll(now, &[0, 1, 2, SPARE]);
        for node in 0..=SPARE {
            let own = roles.iter().filter(|it| cluster.host(it.peer) == Some(node));
            census.hear(
                node,
                now,
                NodeReport { roles: own.cloned().collect(), ..Default::default() },
            );
        }
        let changes = steward.next(situation(now, &cluster, &census), Region(0), &mut Vec::new());
        changes.contains(&Change::Abandon(hubs[2]))
    })
}

#[test]
fn a_successor_that_stands_in_is_kept_while_both_survivors_may_vote() {
    assert!(!gives_a_joining_hub_back(true, true));
    assert!(gives_a_joining_hub_back(true, false) && gives_a_joining_hub_back(false, true));
}
