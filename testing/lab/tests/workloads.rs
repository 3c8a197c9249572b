//! Workload files are read, scaled and scheduled as their description says.

use std::time::Duration;

use meridian_freight::EntityKind;
use meridian_lab::bench::schedule::{Operation, Schedule};
use meridian_lab::bench::workload::{RunPlan, Scale, Workload};

const PEAK: &str = include_str!("../../workloads/peak.toml");
const HOT: &str = include_str!("../../workloads/hot.toml");
const OVERLOAD: &str = include_str!("../../workloads/overload.toml");

fn plan(toml: &str, load: f64, data: f64) -> RunPlan {
    let scale = Scale { load, data: Some(data), duration_s: None };
    RunPlan::new(Workload::parse(toml).unwrap(), scale).unwrap()
}

#[test]
fn every_shipped_workload_is_accepted() {
    let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads"));
    let files = folder.unwrap().map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap());
    let plans: Vec<RunPlan> = files.map(|toml| plan(&toml, 1.0, 1.0)).collect();
    assert!(plans.len() >= 10);
}

#[test]
fn a_bad_file_is_refused_with_the_name_of_the_key() {
    for (good, bad, named) in [
        ("think_ms = 0", "thonk_ms = 0", "thonk_ms"),
        ("hot_share = 0.05", "hot_share = 1.5", "hot_share"),
        ("per_s = 40_000", "per_s = nan", "transactions.per_s"),
        ("[40, 120, 80]", "[40, 120]", "round_trip_ms"),
        ("[1, 11]", "[1, 13]", "attributes_per_write"),
        ("[2, 4]", "[1, 4]", "entities"),
        ("# [noise]", "[noise]\nlost_share = [0.7, 0.3]\n#", "noise.lost_share"),
        ("# [noise]", "[noise]\nslice_ms = [0, nan]\n#", "noise.slice_ms"),
    ] {
        let error = Workload::parse(&PEAK.replace(good, bad)).unwrap_err().to_string();
        assert!(error.contains(named), "{error}");
    }
}

#[test]
fn counts_and_rates_scale_and_round_up() {
    let small = plan(PEAK, 0.02, 0.002);
    assert_eq!(small.freight.count(EntityKind::Shipment), 840_000);
    assert_eq!((small.freight.count(EntityKind::Container), small.hot_containers), (40_000, 200));
    assert_eq!((small.depots.as_slice(), small.subscribers), (&[204, 198, 198][..], 3));
    assert_eq!([Operation::Cold, Operation::Hot].map(|kind| small.rate(kind)), [760.0, 40.0]);

    let tiny = plan(PEAK, 1e-9, 1e-9);
    assert_eq!((tiny.dispatchers.as_slice(), tiny.rate(Operation::Get)), (&[1, 1, 1][..], 1.0));
    assert!(tiny.freight.count(EntityKind::Container) > tiny.hot_containers);
}

#[test]
fn an_unscaled_hot_set_comes_on_top() {
    let storm = plan(HOT, 0.02, 0.002);
    assert_eq!(
        (storm.freight.count(EntityKind::Container), storm.hot_containers),
        (50_000, 10_000)
    );
    assert_eq!([Operation::Cold, Operation::Hot].map(|kind| storm.rate(kind)), [760.0, 2_000.0]);
}

#[test]
fn the_hot_set_moves_to_other_containers() {
    let plan = plan(&PEAK.replace("hot_moves_every_s = 0", "hot_moves_every_s = 10"), 0.02, 0.002);
    let first_hot = |seconds| plan.container(Duration::from_secs(seconds), 0);
    assert_eq!([0, 9, 10, 25, 2_000].map(first_hot), [0, 0, 200, 400, 0]);
}

#[test]
fn arrivals_keep_the_rates_through_a_burst() {
    let plan = plan(OVERLOAD, 0.01, 0.001);
    let arrivals: Vec<_> = Schedule::new(&plan).collect();
    assert!(arrivals.is_sorted_by_key(|arrival| arrival.due));
    assert!(Schedule::new(&plan).eq(arrivals.iter().copied()));
    for (from, to, factor) in [(0, 30, 1.0), (30, 50, 3.0), (50, 90, 1.0)] {
        let gets = arrivals.iter().filter(|arrival| arrival.operation == Operation::Get);
        let count = gets.filter(|get| (from..to).contains(&get.due.as_secs())).count();
        let per_s = count as f64 / (to - from) as f64;
        assert!((per_s / (1_000.0 * factor) - 1.0).abs() < 0.02, "{per_s} from {from}");
    }
}

#[test]
fn a_burst_of_updates_leaves_the_other_rates_alone() {
    let plan = plan(&format!("{OVERLOAD}updates_only = true"), 0.01, 0.001);
    let during = Schedule::new(&plan).filter(|it| (30..50).contains(&it.due.as_secs()));
    let during: Vec<Operation> = during.map(|arrival| arrival.operation).collect();
    for (kind, factor) in [(Operation::Write, 3.0), (Operation::Get, 1.0), (Operation::Cold, 1.0)] {
        let per_s = during.iter().filter(|it| **it == kind).count() as f64 / 20.0;
        assert!((per_s / plan.rate(kind) / factor - 1.0).abs() < 0.04, "{per_s} of {kind:?}");
    }
}

#[test]
fn with_no_rates_nothing_arrives() {
    let rates = ["1_500_000", "40_000", "100_000", "500", "50"];
    let idle = rates
        .iter()
        .fold(PEAK.to_owned(), |toml, rate| toml.replace(&format!("per_s = {rate}"), "per_s = 0"));
    assert_eq!(Schedule::new(&plan(&idle, 1.0, 1.0)).next(), None);
}
