//! Finds pairs of regions that no link joins. Each reaches a third, so neither is cut off.

use meridian_model::Region;
use meridian_protocol::RegionHealth;
use meridian_protocol::status::Status;

use crate::ClusterStatus;
use crate::diagnosis::{Cause, Symptom};

impl ClusterStatus {
    pub(crate) fn cut_links(&self) -> Vec<Symptom> {
        let hubs = Vec::from_iter(self.roles().filter_map(|(peer, status)| match status {
            Status::Hub(hub) if hub.health == RegionHealth::Open => Some((peer, &hub.round_trips)),
            _ => None,
        }));
        let reaches = |from: Region, to: Region| {
            let mut own = hubs.iter().filter(|(hub, _)| hub.region() == from);
            own.any(|(_, trips)| matches!(trips.get(to.index()), Some(Some(_))))
        };
        let (cluster, mut symptoms) = (&self.cluster, Vec::new());
        for (hub, _) in &hubs {
            let from = hub.region();
            for to in cluster.regions().filter(|to| !reaches(from, *to)) {
                if cluster.regions().any(|third| reaches(from, third) && reaches(to, third)) {
                    let (name, other) = (self.describe(*hub), cluster.region_name(to));
                    let text = format!("{name} has no link to {other}, nor has its region");
                    let (region, node) = (Some(from), cluster.host(*hub));
                    symptoms.push(Symptom { cause: Cause::Relayed, region, node, text });
                }
            }
        }
        symptoms
    }
}
