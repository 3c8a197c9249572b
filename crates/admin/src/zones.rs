//! Finds the shards whose copies in a region all share one zone, though the region has others.

use std::collections::BTreeSet;

use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Region, StoreKind};

use crate::diagnosis::Finding;

/// It is no symptom: only an operator can mend it, so nothing that waits for health must wait for it.
pub fn finding_on_zones(cluster: &Cluster) -> Option<Finding> {
    let zone = |node: usize| cluster.nodes()[node].zone.as_deref();
    let gathered = |region: Region, shard: RoleName| {
        let copies = cluster.holders(region, shard).filter(|it| cluster.postgres(*it).is_none());
        let hosts = BTreeSet::from_iter(copies.filter_map(|it| cluster.eventual_host(it)));
        let only = zone(*hosts.first()?)?;
        let is_gathered = hosts.len() > 1
            && hosts.iter().all(|host| zone(*host) == Some(only))
            && cluster.nodes_in(region).filter_map(zone).any(|other| other != only);
        let region = cluster.region_name(region);
        is_gathered.then(|| format!("every copy of {shard} in {region} is in the zone {only}"))
    };
    let shards = StoreKind::ALL.into_iter().flat_map(|kind| cluster.serving(kind).roles());
    let details = Vec::from_iter(
        shards.flat_map(|shard| cluster.regions().filter_map(move |it| gathered(it, shard))),
    );
    (!details.is_empty()).then(|| Finding {
        headline: "Some shards' copies share a zone, and will fail together".into(),
        advice: "Replace one copy's node with a machine in another zone, or reshard that store."
            .into(),
        runbook: "docs/operations/runbook.md#removing-a-machine".into(),
        is_severe: false,
        count: details.len(),
        details,
    })
}

#[cfg(test)]
mod tests {
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{ClusterId, Shard};

    use super::*;

    #[test]
    fn copies_are_found_only_if_they_share_one_of_several_zones() {
        for (zones, count) in [("aab", Some(1)), ("aba", None), ("aaa", None), ("", None)] {
            let mut file = ClusterFile::compact(ClusterId(1), &["east"], 3, 1);
            file.nodes[1].roles.push(RoleName::Store(StoreKind::Kv, Shard(0)));
            for (node, zone) in file.nodes.iter_mut().zip(zones.chars()) {
                node.zone = Some(zone.into());
            }
            let found = finding_on_zones(&Cluster::new(file).unwrap());
            assert_eq!(found.map(|it| it.count), count, "{zones}");
        }
    }
}
