use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::cluster::{NodeConfig, RoleName};
use meridian_model::{Cluster, ClusterId, Peer, Region, StoreKind, Stripe};
use meridian_planner::{
    ClusterPlan, Costs, ExpectedLoad, MachineSize, PlanError, PlanInput, Resource, RoleKind, plan,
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
    let with = |alone| {
        assignments.clone().filter(move |it| matches!(it.roles[..], [(RoleName::Hub, _)]) == alone)
    };
    [true, false].map(|alone| with(alone).map(|assignment| assignment.size.cores).collect())
}

#[test]
fn the_second_key_value_copy_is_given_up_if_the_disks_cannot_hold_it() {
    let span = Duration::from_mins(5);
    for (entities, copies) in [(1e7, 2), (3e8, 1), (ExpectedLoad::PEAK.entities, 1)] {
        let load = ExpectedLoad { entities, span, ..ExpectedLoad::PEAK };
        let plan = plan_each(load, &large_machines(9, 24));
        assert_eq!(cores_used(&plan), [vec![4; 3], vec![8; 9]]);
        assert_eq!(plan.shape.copies, copies);
        assert_eq!(short_of(&plan).contains(&Resource::Disk), entities > 4e8);
    }
}

#[test]
fn a_load_is_split_no_further_once_it_fits() {
    for (scale, machines) in [(0.1, 3), (0.4, 7), (1.0, 13)] {
        let plan = plan_each(ExpectedLoad::PEAK.scaled(scale), &large_machines(20, 500));
        assert_eq!((plan.assignments.len() / 3, plan.shortages), (machines, vec![]), "at {scale}");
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

fn fed_from_afar(plan: &ClusterPlan) -> usize {
    let is_stray = |roles: &[RoleName], role: &RoleName| match *role {
        RoleName::Store(kind, shard) => {
            !roles.contains(&RoleName::Stripe(plan.cluster.shard_stripe(kind, shard)))
        }
        _ => false,
    };
    let nodes = plan.cluster.nodes().iter();
    nodes.map(|node| node.roles.iter().filter(|role| is_stray(&node.roles, role)).count()).sum()
}

/// How many machines lack something, apart from those that run only a hub.
fn workers_short(plan: &ClusterPlan) -> usize {
    let workers = plan.assignments.iter().filter(|it| it.roles != [(RoleName::Hub, RoleKind::Hub)]);
    workers.filter(|it| Resource::ALL.iter().any(|of| it.utilization(*of) > 1.0)).count()
}

#[test]
fn the_machines_that_it_asks_for_are_enough_and_one_fewer_are_short_or_feed_a_store_from_afar() {
    for (cores, disk_gb) in [(8, 200), (4, 22), (2, 8), (1, 22)] {
        let (input, size) = (PlanInput::new(ExpectedLoad::PEAK), MachineSize { cores, disk_gb });
        let plan = plan_for_size(ClusterId(1), &input, &REGIONS, size).unwrap();
        assert_eq!(workers_short(&plan), 0);
        // A hub needs two cores at the peak.
        assert_eq!(short_of(&plan), Vec::from_iter((cores == 1).then_some(Resource::Cores)));
        assert!(plan.shape.stripes <= 16);
        let input = PlanInput { spread: true, copies: Some(plan.shape.copies), ..input };
        let fewer = vec![vec![size; plan.assignments.len() / 3 - 1]; 3];
        let fewer = plan_regions(&input, &fewer).unwrap();
        assert!(workers_short(&fewer) > 0 || fed_from_afar(&fewer) > fed_from_afar(&plan));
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
    let three = sized(&[8, 8, 8]);
    let cases = [
        (ExpectedLoad { entities: 1e8, ..light }, Resource::Disk, "GiB of disk for its data"),
        (ExpectedLoad { outage, ..light }, Resource::Backlog, "minutes, not 2880"),
        (ExpectedLoad { gets: 2e6, ..light }, Resource::Cores, "cannot keep up"),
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

#[test]
fn marks_take_the_indexes_memory() {
    let memory = |marks_per_entity| {
        let plan = plan_each(ExpectedLoad { marks_per_entity, ..SMALL }, &sized(&[8, 8, 8]));
        plan.assignments.iter().map(|it| it.demand.memory).sum::<f64>() / REGIONS.len() as f64
    };
    assert_eq!((memory(4.0) - memory(0.0)).round(), 4.0 * 3.0 * SMALL.entities);
}

fn spread(load: ExpectedLoad) -> PlanInput {
    PlanInput { spread: true, ..PlanInput::new(load) }
}

fn spread_over(machines: usize, cores: u16, load: ExpectedLoad) -> ClusterPlan {
    let machines = vec![vec![MachineSize { cores, disk_gb: 500 }; machines]; 3];
    plan_regions(&spread(load), &machines).unwrap()
}

#[test]
fn more_machines_add_no_roles_and_are_spares() {
    for scale in [0.0, 0.1, 1.0] {
        let [few, many] = [36, 333].map(|it| spread_over(it, 4, ExpectedLoad::PEAK.scaled(scale)));
        assert_eq!((few.shape, &many.shortages), (many.shape, &vec![]));
        let used =
            |plan: &ClusterPlan| plan.assignments.iter().filter(|it| !it.roles.is_empty()).count();
        assert_eq!(used(&few), used(&many));
    }
}

/// The machines of the first region that run a replica of the stripe.
fn cell_of(cluster: &Cluster, stripe: Stripe) -> BTreeSet<usize> {
    let replica = |lane| cluster.host(Peer::Stripe { region: Region(0), stripe, lane });
    cluster.lanes().filter_map(replica).collect()
}

#[test]
fn whole_cells_share_no_machine_and_feed_every_store_from_its_own() {
    // On machines of one core the load is far too heavy, and every machine is a worker.
    let loads = [(11, 4, 0.0), (11, 4, 0.3), (36, 4, 1.0), (18, 1, 1.5), (33, 1, 1.5)];
    for (machines, cores, scale) in loads {
        let plan = spread_over(machines, cores, ExpectedLoad::PEAK.scaled(scale));
        let cluster = &plan.cluster;
        assert!(cluster.nodes()[..3].iter().all(|node| node.roles == [RoleName::Hub]));
        let cells = BTreeSet::from_iter(cluster.stripes().map(|it| cell_of(cluster, it)));
        assert_eq!(BTreeSet::from_iter(cells.iter().flatten()).len(), 3 * cells.len());
        for kind in StoreKind::ALL {
            for shard in cluster.shards(kind) {
                let cell = cell_of(cluster, cluster.shard_stripe(kind, shard));
                let copies = cluster.copies(Region(0), kind, shard).into_iter();
                let fed = copies.filter(|copy| cell.contains(&cluster.host(*copy).unwrap()));
                assert_eq!(fed.count(), 1 + usize::from(kind == StoreKind::Kv), "of {machines}");
            }
        }
    }
}

#[test]
fn machines_that_are_needed_only_for_their_disks_add_no_gateways() {
    let input = PlanInput::new(ExpectedLoad::PEAK);
    let [large, small] = [500, 22].map(|disk_gb| {
        plan_for_size(ClusterId(1), &input, &REGIONS, MachineSize { cores: 4, disk_gb }).unwrap()
    });
    assert!(2 * small.assignments.len() > 3 * large.assignments.len());
    let gateways = |plan: &ClusterPlan| (plan.shape.express, plan.shape.ordinary);
    assert_eq!(gateways(&small), gateways(&large));
}

#[test]
fn gateways_of_the_peak_have_room_for_the_clients_of_a_third_of_them() {
    let (input, size) = (PlanInput::new(ExpectedLoad::PEAK), MachineSize { cores: 4, disk_gb: 22 });
    let shape = plan_for_size(ClusterId(1), &input, &REGIONS, size).unwrap().shape;
    assert!(input.demand(shape, RoleKind::Gateway).gateway_thread * 1.5 <= 0.45);
}

/// On crowded hosts, such a machine has served 13,000 calls a second.
#[test]
fn gateways_on_machines_of_two_cores_have_room_for_a_quarter_more_than_the_peak() {
    let (load, size) = (ExpectedLoad::PEAK, MachineSize { cores: 2, disk_gb: 22 });
    let shape = plan_for_size(ClusterId(1), &PlanInput::new(load), &REGIONS, size).unwrap().shape;
    let calls = (load.writes() + load.gets) / REGIONS.len() as f64;
    assert!(f64::from(shape.ordinary) * 13_000.0 >= 1.25 * calls, "{shape:?}");
}

#[test]
fn a_machine_has_room_for_the_packets_of_its_calls() {
    let size = MachineSize { cores: 1, disk_gb: 500 };
    let [free, costly] = [0.0, Costs::default().packet_us].map(|packet_us| {
        let costs = Costs { packet_us, ..Costs::default() };
        let input = PlanInput { costs, ..PlanInput::new(ExpectedLoad::PEAK) };
        plan_for_size(ClusterId(1), &input, &REGIONS, size).unwrap().shape
    });
    assert!(costly.ordinary > free.ordinary && costly.express > free.express);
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
        let express = Vec::from_iter(cluster.nodes().iter().filter(|node| node.express));
        let zones = BTreeSet::from_iter(express.iter().map(|node| &node.zone));
        assert_eq!(zones.len(), express.len().min(3), "express gateways are spread too");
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
