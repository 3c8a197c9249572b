//! The costs are held to runs that were measured.

#![allow(clippy::disallowed_methods, reason = "the reports are files")]

use meridian_model::StoreKind;
use meridian_model::cluster::{RoleName, Shards};
use meridian_planner::{ExpectedLoad, PlanInput, RoleCounts, RoleKind};
use serde_json::Value;

/// Runs of `peak.toml`, in `journal/reports`.
const REPORTS: [&str; 10] = [
    "peak",
    "hour",
    "peak-0.03-machines",
    "peak-0.1-machines",
    "peak-0.25-33-machines",
    "peak-0.5-33-machines",
    "peak-no-updates-33-machines",
    "peak-whole-33-machines",
    "peak-0.6-tls-33-machines",
    "peak-whole-tls-33-machines",
];

#[test]
fn busy_cores_are_predicted_within_30_percent() {
    let mut misses = Vec::new();
    for name in REPORTS {
        let path = format!("{}/../../journal/reports/{name}.json", env!("CARGO_MANIFEST_DIR"));
        let report: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let (predicted, measured) = (predict(&report), report["server_cores"].as_f64().unwrap());
        println!("{name:<32} predicted {predicted:5.1}, measured {measured:5.1}");
        misses.extend(((predicted / measured - 1.0).abs() > 0.3).then_some(name));
    }
    assert!(misses.is_empty(), "{misses:?}");
}

fn predict(report: &Value) -> f64 {
    let figure = |pointer| report.pointer(pointer).unwrap().as_f64().unwrap();
    let input = PlanInput::new(ExpectedLoad {
        attributes: figure("/updates/acked_per_s"),
        entities: ExpectedLoad::PEAK.entities * figure("/run/data_scale"),
        ..ExpectedLoad::PEAK.scaled(figure("/run/scale"))
    });
    let nodes = report["nodes"].as_array().unwrap().iter();
    let roles = nodes.flat_map(|node| node["roles"].as_array().unwrap());
    let roles = roles.map(|role| serde_json::from_value(role.clone()).unwrap());
    let roles: Vec<RoleName> = roles.collect();
    let part = |role: &RoleName| match *role {
        RoleName::Hub => RoleKind::Hub,
        RoleName::Stripe(_) => RoleKind::Stripe,
        RoleName::Store(kind, _) => RoleKind::Store(kind),
        RoleName::Gateway => RoleKind::Gateway,
    };
    let regions = 3;
    let count = |wanted| (roles.iter().filter(|it| part(it) == wanted).count() / regions) as u16;
    let [kv, index, archive, stream] = StoreKind::ALL.map(|kind| count(RoleKind::Store(kind)));
    let first_kv = RoleName::Store(StoreKind::Kv, Default::default());
    let copies = (roles.iter().filter(|role| **role == first_kv).count() / regions) as u8;
    let shape = RoleCounts {
        regions,
        stripes: count(RoleKind::Stripe) / 3,
        shards: Shards { kv: kv / u16::from(copies), index, archive, stream },
        copies,
        express: 0,
        ordinary: count(RoleKind::Gateway),
    };
    roles.iter().map(|role| input.demand(shape, part(role)).cores).sum()
}
