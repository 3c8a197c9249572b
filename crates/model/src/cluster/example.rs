//! The cluster that tests, the demo and the benchmark have in common.

use super::{Attributes, ClusterFile, ClusterId};
use crate::Name;

impl Attributes {
    /// The lists that the demo and the benchmark use.
    pub fn freight() -> Self {
        let names = |names: &[&str]| names.iter().copied().map(Name::from).collect();
        Self {
            indexed: names(&["status", "destination", "carrier"]),
            text: names(&["description"]),
            transactional: names(&["slot", "truck", "holder"]),
            ordered: names(&[]),
        }
    }
}

impl ClusterFile {
    /// A [compact](Self::compact) cluster with the [freight](Attributes::freight) attributes.
    pub fn example(id: ClusterId, regions: &[&str], replicas: u8, stripes: u16) -> Self {
        Self { attributes: Attributes::freight(), ..Self::compact(id, regions, replicas, stripes) }
    }
}
