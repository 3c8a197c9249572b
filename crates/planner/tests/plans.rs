use std::time::Duration;

use meridian_model::cluster::{Node, RoleName};
use meridian_model::{ClusterId, Peer, Region, StoreKind};
use meridian_planner::{
    Brief, Hand, Limit, Load, Part, Plan, PlanError, Size, Strategy, machines_for, plan,
};
use proptest::prelude::*;

const REGIONS: [&str; 3] = ["east", "central", "west"];

/// The load of `workloads/small.toml`.
const SMALL: Load = Load {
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
    ..Load::PEAK
};

fn sized(cores: &[u16]) -> Vec<Size> {
    cores.iter().map(|cores| Size { cores: *cores, disk_gb: 8 }).collect()
}

fn plan_regions(brief: &Brief, regions: &[Vec<Size>]) -> Result<Plan, PlanError> {
    let machines = REGIONS.iter().zip(regions).flat_map(|(region, sizes)| {
        (1..).zip(sizes).map(move |(number, size)| {
            let (name, region) = (format!("{region}-{number}"), (*region).to_owned());
            (Node { name, region, ..Node::default() }, *size)
        })
    });
    plan(ClusterId(1), brief, &machines.collect::<Vec<_>>())
}

fn plan_each(load: Load, sizes: &[Size]) -> Plan {
    plan_regions(&Brief::new(load), &vec![sizes.to_vec(); 3]).unwrap()
}

fn limits(plan: &Plan) -> Vec<Limit> {
    plan.shortages.iter().map(|shortage| shortage.limit).collect()
}

/// A hub cannot be split, so more machines do nothing for it.
fn short_besides_hubs(plan: &Plan) -> usize {
    let is_short = |hand: &&Hand| Limit::ALL.iter().any(|limit| hand.strain(*limit) > 1.0);
    plan.hands.iter().filter(|hand| !runs(hand, Part::Hub)).filter(is_short).count()
}

fn runs(hand: &Hand, wanted: Part) -> bool {
    hand.roles.iter().any(|(_, part)| *part == wanted)
}

#[test]
fn the_peak_fits_the_machines_that_it_asks_for_in_whatever_order_they_are_listed() {
    let mut sizes = machines_for(&Brief::new(Load::PEAK), 3, 8).unwrap();
    sizes.reverse();
    let plan = plan_each(Load::PEAK, &sizes);
    assert_eq!(short_besides_hubs(&plan), 0);
    assert!(plan.shape.express >= 2);
    for hand in plan.hands.iter().filter(|hand| runs(hand, Part::Hub)) {
        assert_eq!((hand.size.cores, hand.roles.len()), (4, 1));
    }
    let fewer = plan_each(Load::PEAK, &sizes[sizes.len() / 10..]);
    assert_ne!(short_besides_hubs(&fewer), 0);
}

#[test]
fn the_smallest_cluster_is_not_split_and_has_every_lane_on_one_machine() {
    let light = Load { entities: SMALL.entities, ..SMALL.scaled(0.01) };
    for (load, is_short) in [(light, false), (SMALL.scaled(3.0), true)] {
        let plan = plan_each(load, &sized(&[2, 1, 1]));
        assert_eq!(limits(&plan).contains(&Limit::Cores), is_short);
        assert_eq!((plan.shape.stripes, plan.shape.express), (1, 0));
        for hand in &plan.hands {
            assert!([Part::Hub, Part::Stripe, Part::Gateway].iter().all(|part| runs(hand, *part)));
        }
        let stores = |hand: &Hand| hand.roles.len() - 3;
        assert!(stores(&plan.hands[0]) > stores(&plan.hands[1]), "the largest machine has most");
    }
}

#[test]
fn each_thing_that_can_be_short_is_named() {
    let light = Load::PEAK.scaled(0.001);
    let three = sized(&[4, 4, 4]);
    let cases = [
        (Load { entities: 1e8, ..light }, Limit::Disk, "GiB of disk for its data"),
        (Load { outage: Duration::from_hours(48), ..light }, Limit::Backlog, "minutes, not 2880"),
        (Load { gets: 3e5, other_clients: 3e4, ..light }, Limit::Cores, "cannot keep up"),
    ];
    assert_eq!(plan_each(light, &three).shortages, []);
    for (load, limit, words) in cases {
        let shortage = plan_each(load, &three).shortages.remove(0);
        assert!(shortage.limit == limit && shortage.to_string().contains(words), "{shortage}");
    }
    assert!(limits(&plan_each(Load::PEAK, &sized(&[1; 250]))).contains(&Limit::Crowd));
    let error = plan_regions(&Brief::new(light), &[sized(&[4, 4])]).unwrap_err();
    assert_eq!(error, PlanError::TooFew("east".into(), 3));
}

#[test]
fn a_load_that_only_writes_is_given_room_to_catch_up() {
    let load = Load { attributes: 1e6, outage: Duration::ZERO, span: Duration::ZERO, ..SMALL };
    let brief = Brief::new(load);
    let plan = plan_each(load, &machines_for(&brief, 3, 8).unwrap());
    let index = load.writes() * brief.costs.index_write_us / 1e6;
    let hands = plan.hands.iter().filter(|hand| runs(hand, Part::Store(StoreKind::Index)));
    let cores: u16 = hands.map(|hand| hand.size.cores).sum();
    assert!(f64::from(cores) / 3.0 >= 3.0 * index);
}

fn spread(load: Load) -> Brief {
    Brief { strategy: Strategy::Spread { fewest_stripes: 1 }, ..Brief::new(load) }
}

#[test]
fn eleven_machines_spread_are_three_hubs_and_eight_like_workers_whatever_the_load() {
    for scale in [0.0, 0.1, 1.0] {
        let machines = vec![sized(&[4; 11]); 3];
        let plan = plan_regions(&spread(Load::PEAK.scaled(scale)), &machines).unwrap();
        assert!(plan.shape.stripes >= 8);
        for shard in plan.cluster.shards(StoreKind::Kv) {
            let (cluster, region) = (&plan.cluster, Region(0));
            let stripe = cluster.shard_stripe(StoreKind::Kv, shard);
            let copies = Vec::from_iter(cluster.copies(region, StoreKind::Kv, shard));
            let feeds =
                cluster.lanes().map(|lane| cluster.host(Peer::Stripe { region, stripe, lane }));
            let feeding =
                feeds.filter(|host| copies.iter().any(|copy| cluster.host(*copy) == *host));
            assert_eq!((copies.len(), feeding.count()), (2, 2), "two copies, fed by two lanes");
        }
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

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_spread_plan_leaves_no_machine_idle(
        regions in prop::collection::vec(3..24usize, 3),
        scale in prop_oneof![Just(0.0), 0.0..3.0],
        replicas in prop_oneof![Just(1u8), Just(3)],
        copies in prop::option::of(1..=3u8),
    ) {
        let regions: Vec<_> = regions.iter().map(|count| sized(&vec![2; *count])).collect();
        let brief = Brief { replicas, copies, ..spread(Load::PEAK.scaled(scale)) };
        let plan = plan_regions(&brief, &regions).unwrap();
        prop_assert!(plan.cluster.nodes().iter().all(|node| !node.roles.is_empty()));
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
        let brief = Brief { replicas, copies, ..Brief::new(Load::PEAK.scaled(scale)) };
        let plan = plan_regions(&brief, &regions[..if is_alone { 1 } else { 3 }]).unwrap();
        for (node, hand) in plan.cluster.nodes().iter().zip(&plan.hands) {
            prop_assert!(hand.demand.cores.is_finite());
            let most = regions[plan.cluster.region_named(&node.region).unwrap().index()].iter();
            let larger = most.filter(|size| size.cores > hand.size.cores).count();
            prop_assert!(!node.roles.contains(&RoleName::Hub) || larger < replicas.into());
        }
    }
}
