use proptest::prelude::*;

use super::*;
use crate::cluster::ClusterFile;
use crate::{ClusterId, Lane, Region, Shard};

const EAST_SPARE: usize = 9;
const WEST_SPARE: usize = 10;
const KV: Peer = Peer::Store { region: Region(0), kind: StoreKind::Kv, shard: Shard(0), copy: 0 };

fn hub(region: u8, lane: u8) -> Peer {
    Peer::Hub { region: Region(region), lane: Lane(lane) }
}

fn admit(name: &str, region: &str, zone: Option<&str>) -> Change {
    Change::Admit(Box::new(NodeConfig {
        name: name.into(),
        region: region.into(),
        zone: zone.map(Into::into),
        api: format!("{name}:1"),
        peer: format!("{name}:2"),
        ..NodeConfig::default()
    }))
}

fn with_spares() -> Cluster {
    let file = ClusterFile::compact(ClusterId(1), &["east", "west", "north"], 3, 1);
    let mut cluster = Cluster::new(file).unwrap();
    cluster.apply(&admit("east-4", "east", None)).unwrap();
    cluster.apply(&admit("west-4", "west", None)).unwrap();
    cluster
}

fn begin(cluster: &mut Cluster, role: Peer, to: usize, is_repair: bool) -> Result<(), ChangeError> {
    cluster.apply(&Change::Queue { role, to, is_repair })?;
    cluster.apply(&Change::Advance(role))
}

#[test]
fn of_two_amendments_to_one_version_only_the_first_is_made() {
    let (first, expects) = (with_spares(), Version::default());
    let dismiss = |node| Amendment { expects, changes: vec![Change::Dismiss(node)] };
    let second = first.amend(&dismiss(0), Timeline(5)).unwrap();
    assert_eq!(second.version(), Version { timeline: Timeline(5), number: 1 });
    let rival = second.amend(&dismiss(1), Timeline(5));
    assert_eq!(rival.unwrap_err(), ChangeError::Overtaken(second.version()));
}

#[test]
fn a_cluster_of_the_first_edition_goes_on_in_the_second_and_can_be_upgraded() {
    let file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
    let mut cluster = Cluster::new(ClusterFile { edition: Edition(1), ..file }).unwrap();
    assert_eq!((cluster.editions().required, cluster.editions().written), (Edition(2), Edition(2)));
    cluster.apply(&Change::RequireEdition(Edition(3))).unwrap();
    assert_eq!((cluster.editions().required, cluster.editions().written), (Edition(3), Edition(2)));
}

#[test]
fn no_upgrade_changes_the_rules_of_the_folds_that_state_none() {
    let upgrades =
        [(2, &[4, 5][..], Rules::SECOND), (2, &[3, 4], Rules::THIRD), (3, &[4], Rules::THIRD)];
    for (founded, editions, due) in upgrades {
        let file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
        let mut cluster = Cluster::new(ClusterFile { edition: Edition(founded), ..file }).unwrap();
        for edition in editions.iter().copied().map(Edition) {
            for change in [Change::RequireEdition(edition), Change::WriteEdition(edition)] {
                cluster.apply(&change).unwrap();
                assert_eq!(Cluster::decode(&cluster.encode()).unwrap().unstated_rules(), due);
            }
        }
    }
}

#[test]
fn one_amendment_cannot_both_require_an_edition_and_write_it() {
    let file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
    let old = Cluster::new(ClusterFile { edition: Edition(2), ..file }).unwrap();
    let [require, write] = [Change::RequireEdition, Change::WriteEdition].map(|it| it(Edition(3)));
    let amend = |cluster: &Cluster, changes| {
        cluster.amend(&Amendment { expects: cluster.version(), changes }, Timeline(1))
    };
    assert!(amend(&old, vec![require.clone(), write.clone()]).is_err());
    let new = amend(&amend(&old, vec![require]).unwrap(), vec![write]).unwrap();
    assert_eq!(new.editions().written, Edition(3));
}

#[test]
fn a_replica_runs_nowhere_while_it_drains() {
    let (mut cluster, role) = (with_spares(), hub(0, 0));
    cluster.apply(&Change::Queue { role, to: EAST_SPARE, is_repair: false }).unwrap();
    let hosts = [(); 4].map(|()| {
        cluster.apply(&Change::Advance(role)).unwrap();
        cluster.present_nodes().find(|node| cluster.hosted_by(*node).any(|it| it == role))
    });
    assert_eq!(hosts, [Some(0), None, Some(EAST_SPARE), Some(EAST_SPARE)]);
    assert!(cluster.moves().is_empty());
}

#[test]
fn a_copy_that_moves_there_and_back_never_has_its_old_number() {
    let (mut cluster, mut copy) = (with_spares(), KV);
    for (to, number) in [(EAST_SPARE, 1), (0, 2)] {
        begin(&mut cluster, copy, to, false).unwrap();
        (0..3).for_each(|_| cluster.apply(&Change::Advance(copy)).unwrap());
        copy = RoleName::from(KV).nth(Region(0), number);
        assert_eq!(cluster.copies(Region(0), StoreKind::Kv, Shard(0)), [copy]);
    }
}

#[test]
fn only_a_repair_begins_while_a_replica_of_its_log_moves_abroad() {
    let mut cluster = with_spares();
    begin(&mut cluster, hub(0, 0), EAST_SPARE, false).unwrap();
    assert!(begin(&mut cluster.clone(), hub(1, 0), WEST_SPARE, false).is_err());
    begin(&mut cluster, hub(1, 0), WEST_SPARE, true).unwrap();
    cluster.apply(&admit("east-5", "east", None)).unwrap();
    assert!(begin(&mut cluster, hub(0, 1), WEST_SPARE + 1, true).is_err());
}

#[test]
fn a_replica_does_not_move_into_the_zone_of_another() {
    let mut file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
    file.nodes.iter_mut().zip(["a", "b", "c"]).for_each(|(it, zone)| it.zone = Some(zone.into()));
    let allowed = [Some("a"), Some("b"), Some("d"), None].map(|zone| {
        let mut cluster = Cluster::new(file.clone()).unwrap();
        cluster.apply(&admit("east-4", "east", zone)).unwrap();
        cluster.may_move(hub(0, 0), 3).is_ok()
    });
    assert_eq!(allowed, [true, false, true, false]);
}

#[test]
fn a_removed_node_frees_its_address_and_not_its_name() {
    let mut cluster = with_spares();
    cluster.apply(&Change::Dismiss(0)).unwrap();
    assert!(cluster.apply(&Change::Remove(0)).is_err());
    let namesake = Box::new(cluster.nodes()[EAST_SPARE].clone());
    let renamed = Box::new(NodeConfig { name: "east-5".into(), ..*namesake.clone() });
    assert!(cluster.apply(&Change::Admit(renamed.clone())).is_err());
    cluster.apply(&Change::Dismiss(EAST_SPARE)).unwrap();
    cluster.apply(&Change::Remove(EAST_SPARE)).unwrap();
    assert!(cluster.apply(&Change::Admit(namesake)).is_err());
    cluster.apply(&Change::Admit(renamed)).unwrap();
}

/// With a copy of each shard on the first node of each region.
fn build(cluster: &Cluster, kind: StoreKind, count: usize) -> Change {
    let (attributes, hosts) =
        (cluster.serving(kind).attributes.clone(), vec![[0, 3, 6].into(); count]);
    Change::Build(SetPlan { kind, attributes, hosts }.into())
}

#[test]
fn new_shards_serve_only_once_every_region_has_built_them_and_reuse_no_number() {
    let (mut cluster, kind) = (with_spares(), StoreKind::Kv);
    let founding_hash = cluster.config_hash();
    for change in [build(&cluster, kind, 3), Change::AbandonSet(kind), build(&cluster, kind, 2)] {
        cluster.apply(&change).unwrap();
    }
    assert!(cluster.apply(&build(&cluster, kind, 4)).is_err());
    for region in [2, 0, 0, 1] {
        assert!(cluster.shards(kind).eq([Shard(0)]) && cluster.is_serving(KV));
        cluster.apply(&Change::Pass(RoleName::Store(kind, Shard(4)), Region(region))).unwrap();
    }
    assert!(cluster.shards(kind).eq([Shard(4), Shard(5)]));
    assert!(cluster.has(KV) && !cluster.is_serving(KV));
    assert!(cluster.apply(&Change::AbandonSet(kind)).is_err());
    assert_eq!(cluster.config_hash(), founding_hash);
}

#[test]
fn a_new_index_cannot_change_which_attributes_are_transactional() {
    let attributes =
        crate::Attributes { transactional: ["holder".into()].into(), ..Default::default() };
    assert!(with_spares().may_build(StoreKind::Index, 1, &attributes).is_err());
}

fn build_purged(cluster: &Cluster, kind: StoreKind, through: u64) -> Change {
    let count = cluster.serving(kind).count.into();
    let Change::Build(plan) = build(cluster, kind, count) else { unreachable!() };
    Change::BuildPurged(plan, Position(through))
}

/// Every region passes the set that is being built, or else the one that is retiring.
fn pass_everywhere(cluster: &mut Cluster, kind: StoreKind) {
    let set = cluster.changing_sets().find(|set| set.kind == kind).unwrap();
    let role = set.roles().next().unwrap();
    (0..3).for_each(|region| cluster.apply(&Change::Pass(role, Region(region))).unwrap());
}

#[test]
fn the_archive_is_purged_last_and_a_purge_ends_only_once_every_old_set_has_gone() {
    let (mut cluster, end) = (with_spares(), Change::EndPurge(Position(9)));
    let archive = build_purged(&cluster, StoreKind::Archive, 9);
    for kind in [StoreKind::Kv, StoreKind::Index, StoreKind::Stream, StoreKind::Archive] {
        cluster.apply(&build_purged(&cluster, kind, 9)).unwrap();
        for _stage in ["building", "retiring"] {
            assert!(cluster.apply(&archive).is_err() && cluster.apply(&end).is_err());
            pass_everywhere(&mut cluster, kind);
        }
    }
    assert!(cluster.apply(&Change::EndPurge(Position(10))).is_err());
    cluster.apply(&end).unwrap();
    assert_eq!(Cluster::decode(&cluster.encode()).unwrap().purged_through(), Position(9));
}

#[test]
fn a_reshard_and_a_purge_exclude_each_other_and_later_sets_stay_purged() {
    let (mut cluster, kind) = (with_spares(), StoreKind::Index);
    cluster.apply(&build(&cluster, kind, 2)).unwrap();
    assert!(cluster.apply(&build_purged(&cluster, kind, 9)).is_err());
    cluster.apply(&Change::AbandonSet(kind)).unwrap();
    cluster.apply(&build_purged(&cluster, kind, 9)).unwrap();
    assert!(cluster.apply(&build(&cluster, kind, 2)).is_err());
    (0..2).for_each(|_| pass_everywhere(&mut cluster, kind));
    assert!(cluster.apply(&build_purged(&cluster, kind, 8)).is_err());
    cluster.apply(&build(&cluster, kind, 2)).unwrap();
    assert_eq!(cluster.building(kind).unwrap().purged_through, Position(9));
}

#[test]
fn a_purge_needs_the_third_edition() {
    let file = ClusterFile::compact(ClusterId(1), &["east", "west", "north"], 3, 1);
    let mut old = Cluster::new(ClusterFile { edition: Edition(2), ..file }).unwrap();
    let refusal = old.apply(&build_purged(&old, StoreKind::Kv, 9)).unwrap_err();
    assert!(refusal.to_string().contains("upgrade finish"));
}

#[test]
fn a_copy_in_postgres_passes_to_the_purged_set_as_that_takes_over() {
    let (mut cluster, kind) = (with_spares(), StoreKind::Kv);
    let Change::Admit(mut node) = admit("sql", "east", None) else { unreachable!() };
    node.postgres = Some("postgres://db/meridian".into());
    let sql = cluster.nodes().len();
    cluster.apply(&Change::Admit(node)).unwrap();
    cluster.apply(&Change::AddSqlCopy(Shard(0), sql)).unwrap();
    let hosted = |cluster: &Cluster| Vec::from_iter(cluster.hosted_by(sql).map(RoleName::from));
    assert!(cluster.apply(&build(&cluster, kind, 2)).is_err());
    cluster.apply(&build_purged(&cluster, kind, 9)).unwrap();
    assert_eq!(hosted(&cluster), [RoleName::Store(kind, Shard(0))]);
    pass_everywhere(&mut cluster, kind);
    assert_eq!(hosted(&cluster), [RoleName::Store(kind, Shard(1))]);
    cluster.check().unwrap();
}

proptest! {
    #[test]
    fn no_changes_leave_a_shard_fewer_serving_copies_or_a_group_two_replicas_short(
        steps in prop::collection::vec((0..13u8, 0..64usize, 0..12usize), 0..200),
    ) {
        let mut cluster = with_spares();
        for (kind, nth, node) in steps {
            let any = cluster.peers().cycle().nth(nth).unwrap();
            let moving = cluster.moves().iter().cycle().nth(nth).map_or(any, |it| it.role);
            let change = match kind {
                0 => [Change::Dismiss, Change::Keep, Change::Remove][nth % 3](node),
                1 => Change::Abandon(moving),
                2..5 => Change::Advance(moving),
                9 if nth < 16 => Change::AbandonSet(StoreKind::ALL[nth % 4]),
                9 => build(&cluster, StoreKind::ALL[nth % 4], node % 3),
                10.. => {
                    let set = cluster.changing_sets().cycle().nth(nth).and_then(|it| it.roles().next());
                    Change::Pass(set.unwrap_or(any.into()), Region(node as u8 % 4))
                }
                _ => Change::Queue { role: any, to: node, is_repair: kind == 5 },
            };
            let before = cluster.config.clone();
            if cluster.apply(&change).is_err() {
                prop_assert_eq!(&before, &cluster.config);
            }
            cluster.check().unwrap();
            prop_assert!(cluster.has_sound_sets());
            for peer in cluster.peers() {
                let alike = cluster.holders(peer.region(), peer.into());
                let running = alike.filter(|it| !cluster.is_draining(*it));
                if peer.lane().is_some() {
                    let is_settled = |it: &Peer| !cluster.move_of(*it).is_some_and(Move::has_begun);
                    prop_assert!(running.filter(is_settled).count() >= 2);
                } else {
                    prop_assert!(running.filter(|it| cluster.is_incumbent(*it)).count() >= 1);
                }
            }
        }
        prop_assert_eq!(Cluster::decode(&cluster.encode()).unwrap().config, cluster.config);
    }
}

#[test]
fn a_retention_of_zero_is_refused() {
    let set = |age| with_spares().apply(&Change::SetRetention(age));
    assert!(set(Some(Duration::ZERO)).is_err());
    assert_eq!([set(None), set(Some(Duration::from_secs(1)))], [Ok(()), Ok(())]);
}

fn lone_node(api: &str, peer: &str) -> Cluster {
    let mut file = ClusterFile::compact(ClusterId(1), &["east"], 1, 1);
    (file.nodes[0].api, file.nodes[0].peer) = (api.into(), peer.into());
    Cluster::new(file).unwrap()
}

#[test]
fn no_node_is_admitted_beside_one_that_it_could_not_dial() {
    let refusal = lone_node("host:1", "host:0").apply(&admit("east-2", "east", None));
    assert!(refusal.unwrap_err().to_string().contains("east-1 has no fixed port"));
}

/// So no change that is later lost can have placed one, and every node knows where they all are.
#[test]
fn a_regions_only_hub_never_moves() {
    let mut cluster = lone_node("host:1", "host:2");
    cluster.apply(&admit("east-2", "east", None)).unwrap();
    for is_repair in [false, true] {
        let refusal = begin(&mut cluster, hub(0, 0), 1, is_repair).unwrap_err();
        assert!(refusal.to_string().contains("only one replica"), "{refusal}");
    }
}

#[test]
fn a_node_that_is_alone_again_goes_by_its_own_settings() {
    let (mut logged, edited) = (lone_node("host:1", "host:2"), lone_node("host:3", "host:2"));
    let api = |logged: &Cluster| edited.updated_to(logged.clone()).nodes()[0].api.clone();
    logged.apply(&admit("east-2", "east", None)).unwrap();
    logged.apply(&Change::Dismiss(1)).unwrap();
    assert_eq!(api(&logged), "host:1");
    logged.apply(&Change::Remove(1)).unwrap();
    assert_eq!(api(&logged), "host:3");
}
