use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::cluster::{NodeConfig, RoleName, Shards};
use meridian_model::{Cluster, ClusterId, Peer, Region, StoreKind};
use meridian_planner::{
    ClusterPlan, ExpectedLoad, MachineSize, PlanError, PlanInput, Resource, RoleKind, plan,
    plan_for_size,
};
use proptest::prelude::*;

const REGIONS: [&str; 3] = ["east", "central", "west"];

/// The load of `testing/workloads/small.toml`.
const SMALL: ExpectedLoad = ExpectedLoad {
    attributes: 200_000.0,
    transactions: 5_333.0,
    entities_per_transaction: 2.0,
    gets: 0.0,
    searches: 0.0,
    histories: 0.0,
    subscribers: 0.0,
    transacting_clients: 12.0,
    other_clients: 12.0,
    entities: 1.2e6,
    attributes_per_entity: 6.0,
    ..ExpectedLoad::PEAK
};

fn sized(cores: &[u16]) -> Vec<MachineSize> {
    cores.iter().map(|cores| MachineSize { cores: *cores, disk_gb: 8 }).collect()
}

fn plan_regions(input: &PlanInput, regions: &[Vec<MachineSize>]) -> Result<ClusterPlan, PlanError> {
    let machines = REGIONS.iter().zip(regions).flat_map(|(region, sizes)| {
        (1..).zip(sizes).map(move |(number, size)| {
            let (name, region) = (format!("{region}-{number}"), (*region).to_owned());
            (NodeConfig { name, region, ..NodeConfig::default() }, *size)
        })
    });
    plan(ClusterId(1), input, &machines.collect::<Vec<_>>())
}

fn plan_each(load: ExpectedLoad, sizes: &[MachineSize]) -> ClusterPlan {
    plan_regions(&PlanInput::new(load), &vec![sizes.to_vec(); 3]).unwrap()
}

fn short_of(plan: &ClusterPlan) -> Vec<Resource> {
    plan.shortages.iter().map(|shortage| shortage.resource).collect()
}

/// Three machines of four cores, listed last, and some of eight.
fn large_machines(workers: usize, disk_gb: u32) -> Vec<MachineSize> {
    let cores = [vec![8; workers], vec![4; 3]].concat();
    cores.into_iter().map(|cores| MachineSize { cores, disk_gb }).collect()
}

/// The first region's machines that are used: those that are only hubs, and the others.
fn cores_used(plan: &ClusterPlan) -> [Vec<u16>; 2] {
    let assignments = plan.assignments[..plan.assignments.len() / REGIONS.len()].iter();
    let with = |alone| assignments.clone().filter(move |it| (it.roles.len() == 1) == alone);
    [true, false].map(|alone| with(alone).map(|assignment| assignment.size.cores).collect())
}

#[test]
fn the_peak_on_eleven_machines_is_the_layout_that_was_made_by_hand() {
    let span = Duration::from_mins(5);
    for (entities, copies) in [(1e7, 2), (3e8, 1), (ExpectedLoad::PEAK.entities, 1)] {
        let load = ExpectedLoad { entities, span, ..ExpectedLoad::PEAK };
        let plan = plan_each(load, &large_machines(8, 24));
        assert_eq!(cores_used(&plan), [vec![4; 3], vec![8; 8]]);
        let (shape, shards) = (plan.shape, Shards { kv: 16, ..Shards::each(8) });
        assert_eq!((shape.stripes, shape.shards), (8, shards));
        assert_eq!((shape.copies, shape.ordinary), (copies, 8));
        assert_eq!(short_of(&plan).contains(&Resource::Disk), entities > 4e8);
    }
}

#[test]
fn a_load_is_split_no_further_once_it_fits() {
    for (scale, hubs, workers) in [(0.1, 0, 3), (0.4, 3, 4), (1.0, 3, 8)] {
        let plan = plan_each(ExpectedLoad::PEAK.scaled(scale), &large_machines(20, 500));
        assert_eq!(cores_used(&plan), [vec![4; hubs], vec![8; workers]], "at {scale}");
        assert_eq!(plan.shortages, []);
    }
}

#[test]
fn hubs_share_machines_when_the_workers_would_be_too_few() {
    for machines in 5..=7 {
        let plan =
            plan_each(ExpectedLoad::PEAK, &vec![MachineSize { cores: 8, disk_gb: 500 }; machines]);
        assert_eq!(cores_used(&plan), [vec![], vec![8; machines]]);
    }
}

#[test]
fn the_machines_that_it_asks_for_are_enough_and_one_fewer_are_not() {
    for (cores, disk_gb, express) in [(8, 200, false), (2, 8, true)] {
        let (input, size) = (PlanInput::new(ExpectedLoad::PEAK), MachineSize { cores, disk_gb });
        let plan = plan_for_size(ClusterId(1), &input, &REGIONS, size).unwrap();
        assert_eq!((short_of(&plan), plan.shape.express > 0), (vec![], express));
        assert!(plan.shape.stripes <= 16);
        let input = PlanInput { spread: true, copies: Some(plan.shape.copies), ..input };
        let fewer = vec![vec![size; plan.assignments.len() / 3 - 1]; 3];
        assert_ne!(plan_regions(&input, &fewer).unwrap().shortages, []);
    }
}

#[test]
fn the_smallest_cluster_is_not_split_and_has_every_lane_on_one_machine() {
    let light = ExpectedLoad { entities: SMALL.entities, ..SMALL.scaled(0.01) };
    for (load, is_short) in [(light, false), (SMALL.scaled(1.0), true)] {
        let plan = plan_each(load, &sized(&[1, 2, 1]));
        assert_eq!(short_of(&plan).contains(&Resource::Cores), is_short);
        assert_eq!((plan.shape.stripes, plan.shape.express), (1, 0));
        for assignment in &plan.assignments {
            let runs = |wanted| assignment.roles.iter().any(|(_, kind)| *kind == wanted);
            assert!([RoleKind::Hub, RoleKind::Stripe, RoleKind::Gateway].into_iter().all(runs));
        }
        let stores = |machine: usize| plan.assignments[machine].roles.len() - 3;
        assert!(is_short || stores(1) > stores(0), "the largest machine has most");
    }
}

#[test]
fn each_thing_that_can_be_short_is_named() {
    let light = ExpectedLoad::PEAK.scaled(0.001);
    let outage = Duration::from_hours(48);
    let three = sized(&[4, 4, 4]);
    let cases = [
        (ExpectedLoad { entities: 1e8, ..light }, Resource::Disk, "GiB of disk for its data"),
        (ExpectedLoad { outage, ..light }, Resource::Backlog, "minutes, not 2880"),
        (ExpectedLoad { gets: 1e6, ..light }, Resource::Cores, "cannot keep up"),
        (ExpectedLoad { gets: 2e5, ..light }, Resource::Thread, "of its one thread"),
    ];
    assert_eq!(plan_each(light, &three).shortages, []);
    for (load, resource, words) in cases {
        let shortage = plan_each(load, &three).shortages.remove(0);
        assert_eq!(shortage.resource, resource);
        assert!(shortage.to_string().contains(words), "{shortage}");
    }
    let error = plan_regions(&PlanInput::new(light), &[sized(&[4, 4])]).unwrap_err();
    assert_eq!(error, PlanError::TooFew("east".into(), 3));
}

fn spread(load: ExpectedLoad) -> PlanInput {
    PlanInput { spread: true, ..PlanInput::new(load) }
}

#[test]
fn more_machines_add_no_roles_and_take_what_no_transaction_waits_for() {
    for scale in [0.0, 0.1, 1.0] {
        let on = |count| {
            let machines = vec![vec![MachineSize { cores: 4, disk_gb: 500 }; count]; 3];
            plan_regions(&spread(ExpectedLoad::PEAK.scaled(scale)), &machines).unwrap()
        };
        let (few, many) = (on(36), on(333));
        assert_eq!((few.shape, &many.shortages), (many.shape, &vec![]));
        for assignment in &many.assignments {
            let runs = |kind| assignment.roles.iter().any(|it| it.1 == RoleKind::Store(kind));
            let is_alone = assignment.roles.len() == 1;
            assert!(is_alone || !(runs(StoreKind::Index) || runs(StoreKind::Archive)));
        }
    }
}

fn assert_two_lanes_feed_each_kv_shard(cluster: &Cluster) {
    for shard in cluster.shards(StoreKind::Kv) {
        let region = Region(0);
        let stripe = cluster.shard_stripe(StoreKind::Kv, shard);
        let copies = Vec::from_iter(cluster.copies(region, StoreKind::Kv, shard));
        let feeds = cluster.lanes().map(|lane| cluster.host(Peer::Stripe { region, stripe, lane }));
        let feeding = feeds.filter(|host| copies.iter().any(|copy| cluster.host(*copy) == *host));
        assert_eq!((copies.len(), feeding.count()), (2, 2), "two copies, fed by two lanes");
    }
}

#[test]
fn eleven_machines_under_a_light_load_keep_hubs_alone_and_each_workers_stores_beside_their_stripe()
{
    for scale in [0.0, 0.1] {
        let machines = vec![vec![MachineSize { cores: 4, disk_gb: 500 }; 11]; 3];
        let plan = plan_regions(&spread(ExpectedLoad::PEAK.scaled(scale)), &machines).unwrap();
        assert_two_lanes_feed_each_kv_shard(&plan.cluster);
        let (hubs, others) = plan.cluster.nodes()[..11].split_at(3);
        assert!(hubs.iter().all(|node| node.roles == [RoleName::Hub]));
        for NodeConfig { roles, .. } in others {
            for role in roles {
                if let RoleName::Store(kind @ (StoreKind::Kv | StoreKind::Stream), shard) = *role {
                    let feed = RoleName::Stripe(plan.cluster.shard_stripe(kind, shard));
                    assert!(
                        roles.contains(&feed) && roles.contains(&RoleName::Gateway),
                        "{roles:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn eleven_machines_that_are_all_needed_are_three_hubs_and_eight_like_workers() {
    for scale in [1.0, 1.5] {
        let machines = vec![vec![MachineSize { cores: 4, disk_gb: 500 }; 11]; 3];
        let plan = plan_regions(&spread(ExpectedLoad::PEAK.scaled(scale)), &machines).unwrap();
        assert!(plan.shape.stripes >= 8);
        assert_two_lanes_feed_each_kv_shard(&plan.cluster);
        let (hubs, workers) = plan.cluster.nodes()[..11].split_at(3);
        assert!(hubs.iter().all(|node| node.roles == [RoleName::Hub]));
        for node in workers {
            assert_eq!(node.roles.len(), workers[0].roles.len());
            assert!(node.roles.contains(&RoleName::Gateway));
            let feeds = node.roles.iter().filter_map(|role| match *role {
                RoleName::Store(kind, shard) => Some(plan.cluster.shard_stripe(kind, shard)),
                _ => None,
            });
            assert!(feeds.clone().count() >= StoreKind::ALL.len());
            assert!(feeds.map(RoleName::Stripe).all(|feed| node.roles.contains(&feed)));
        }
    }
}

#[test]
fn up_to_three_workers_for_each_stripe_feed_every_store_from_its_own_machine() {
    for workers in [17, 24, 32, 33, 35, 48] {
        // The load is so heavy that no smaller ring carries it, and every machine is a worker.
        let machines = vec![vec![MachineSize { cores: 1, disk_gb: 500 }; workers]; 3];
        let input = PlanInput { copies: Some(2), ..spread(ExpectedLoad::PEAK.scaled(1.5)) };
        let cluster = plan_regions(&input, &machines).unwrap().cluster;
        assert_two_lanes_feed_each_kv_shard(&cluster);
        for NodeConfig { name, roles, .. } in cluster.nodes() {
            for role in roles {
                if let RoleName::Store(kind, shard) = *role {
                    let feed = RoleName::Stripe(cluster.shard_stripe(kind, shard));
                    assert!(roles.contains(&feed), "{role} on {name}, of {workers} workers");
                }
            }
        }
    }
}

#[test]
fn a_groups_replicas_are_in_three_zones_though_the_machines_are_listed_zone_by_zone() {
    let in_zones = |zones: &str| {
        Vec::from_iter(zones.chars().enumerate().map(|(nth, zone)| {
            let (name, region, zone) = (format!("east-{nth}"), "east".into(), Some(zone.into()));
            let size = MachineSize { cores: 8, disk_gb: 500 };
            (NodeConfig { name, region, zone, ..NodeConfig::default() }, size)
        }))
    };
    let machines = in_zones(&["a", "b", "c"].map(|zone| zone.repeat(12)).concat());
    for (scale, spread) in [(0.01, false), (0.01, true), (0.3, false), (0.3, true), (1.0, true)] {
        let input = PlanInput { spread, ..PlanInput::new(ExpectedLoad::PEAK.scaled(scale)) };
        let cluster = plan(ClusterId(1), &input, &machines).unwrap().cluster;
        for role in cluster.stripes().map(RoleName::Stripe).chain([RoleName::Hub]) {
            let hosts = cluster.nodes().iter().filter(|node| node.roles.contains(&role));
            assert_eq!(BTreeSet::from_iter(hosts.map(|node| &node.zone)).len(), 3, "{role}");
        }
    }
    let uneven = plan(ClusterId(1), &spread(ExpectedLoad::PEAK), &in_zones("aaaaaabc"));
    assert!(!uneven.unwrap().are_zones_apart);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_spread_plan_keeps_every_machine(
        regions in prop::collection::vec(3..24usize, 3),
        scale in prop_oneof![Just(0.0), 0.0..3.0],
        replicas in prop_oneof![Just(1u8), Just(3)],
        copies in prop::option::of(1..=3u8),
    ) {
        let regions: Vec<_> = regions.iter().map(|count| sized(&vec![2; *count])).collect();
        let input = PlanInput { replicas, copies, ..spread(ExpectedLoad::PEAK.scaled(scale)) };
        let plan = plan_regions(&input, &regions).unwrap();
        prop_assert_eq!(plan.cluster.nodes().len(), regions.concat().len());
    }

    /// A cluster file that lists a role twice on one node, or lacks one, is refused.
    #[test]
    fn any_machines_and_any_load_make_a_cluster(
        regions in prop::collection::vec(prop::collection::vec(1..=4u16, 3..24), 3),
        is_alone: bool,
        scale in prop_oneof![Just(0.0), 0.0..0.05, 0.0..3.0],
        replicas in prop_oneof![Just(1u8), Just(3)],
        copies in prop::option::of(1..=3u8),
    ) {
        let regions: Vec<_> = regions.iter().map(|it| sized(it)).collect();
        let input = PlanInput { replicas, copies, ..PlanInput::new(ExpectedLoad::PEAK.scaled(scale)) };
        let plan = plan_regions(&input, &regions[..if is_alone { 1 } else { 3 }]).unwrap();
        for (node, assignment) in plan.cluster.nodes().iter().zip(&plan.assignments) {
            prop_assert!(assignment.demand.cores.is_finite());
            let most = regions[plan.cluster.region_named(&node.region).unwrap().index()].iter();
            let larger = most.filter(|size| size.cores > assignment.size.cores).count();
            prop_assert!(!node.roles.contains(&RoleName::Hub) || larger < replicas.into());
        }
    }
}
