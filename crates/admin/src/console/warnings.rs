//! Symptoms that the console adds to those of `meridian status`.

use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, StoreKind};
use meridian_protocol::Trouble;
use meridian_protocol::hop::Hop;

use super::rates::RateTracker;
use crate::ClusterStatus;
use crate::diagnosis::{Cause, Symptom};

/// Far more than a sync takes on a disk that is merely busy.
const SLOW_REPLICATION_MS: f64 = 250.0;

pub(super) fn slow_disks(cluster: &Cluster, rates: &RateTracker) -> impl Iterator<Item = Symptom> {
    cluster.regions().filter_map(|region| {
        let activity = rates.activity(&Vec::from_iter(cluster.nodes_in(region)));
        let median = activity.median_ms(Hop::Replicate).filter(|it| *it > SLOW_REPLICATION_MS)?;
        let text = format!("a block takes {median:.0} ms to reach most of the hubs' disks");
        Some(Symptom { cause: Cause::SlowDisks, region: Some(region), node: None, text })
    })
}

pub(super) fn held_shards(status: &ClusterStatus) -> impl Iterator<Item = Symptom> {
    status.shards_whose_copies_all_have(Trouble::Held).into_iter().map(|((kind, _), copies)| {
        let calls = match kind {
            StoreKind::Kv => "reads",
            StoreKind::Index => "searches",
            StoreKind::Archive => "histories",
            StoreKind::Stream => "watches",
        };
        let text = format!("{calls} that need {} are failing", RoleName::from(copies[0]));
        Symptom { cause: Cause::AllHeld, region: None, node: None, text }
    })
}
