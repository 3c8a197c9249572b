//! What people write: recipes, cluster files and workloads.

use meridian_freight::{Freight, Recipe};
use meridian_lab::bench::workload::Workload;
use meridian_model::cluster::ClusterFile;
use meridian_model::{Buckets, Cluster, ClusterId};

use crate::FuzzTarget;

pub(crate) const RECIPE: FuzzTarget = FuzzTarget {
    name: "recipe",
    seeds: || vec![Recipe::new(1, 1_000, 50).to_string().into()],
    run: |input| {
        let Ok(freight) = Freight::parse(&String::from_utf8_lossy(input)) else { return false };
        freight.entities(Buckets::ALL).take(3).for_each(drop);
        true
    },
    rounds: 20_000,
};

pub(crate) const CLUSTER: FuzzTarget = FuzzTarget {
    name: "cluster",
    seeds: || {
        let text = |file| Cluster::new(file).expect("it is complete").to_toml().into();
        let mut small = ClusterFile::example(ClusterId(7), &["a"], 1, 2);
        (small.nodes[0].cores, small.nodes[0].disk_gb) = (Some(2), 8.try_into().ok());
        vec![text(small), text(ClusterFile::example(ClusterId(7), &["a", "b", "c"], 3, 1))]
    },
    run: |input| {
        let Ok(cluster) = Cluster::parse(&String::from_utf8_lossy(input)) else { return false };
        let again = Cluster::parse(&cluster.to_toml()).expect("what is printed can be read");
        assert_eq!(again.file(), cluster.file());
        true
    },
    rounds: 10_000,
};

pub(crate) const WORKLOAD: FuzzTarget = FuzzTarget {
    name: "workload",
    seeds: || {
        let failures = include_str!("../../workloads/failures.toml");
        vec![failures.into(), include_str!("../../workloads/overload.toml").into()]
    },
    run: |input| Workload::parse(&String::from_utf8_lossy(input)).is_ok(),
    rounds: 10_000,
};
