//! Which of the region's Raft groups are out of disk space.
//!
//! A leader's denial comes too late for `refused`, which promises that nothing was sent. So the
//! hubs report disk pressure in advance, and a hub's last report stands if a full disk has stopped
//! it.

use meridian_model::{Cluster, Instant, Lane, Stripe};
use meridian_protocol::DiskPressure::{self, Normal};
use meridian_protocol::RegionMetadata;

use crate::gateway::region::REGION_METADATA_LIFE;

#[derive(Clone, Default)]
struct HubDiskReport {
    heard: Instant,
    hub: DiskPressure,
    stripes: Vec<DiskPressure>,
}

pub(super) struct DiskPressureView {
    /// What each hub last said.
    hubs: Vec<HubDiskReport>,
}

impl DiskPressureView {
    pub(super) fn new(cluster: &Cluster) -> Self {
        Self { hubs: vec![HubDiskReport::default(); cluster.lanes().len()] }
    }

    pub(super) fn on_metadata(&mut self, now: Instant, lane: Lane, metadata: &RegionMetadata) {
        let (hub, stripes) = (metadata.disk_pressure, metadata.stripe_disk_pressure.clone());
        self.hubs[lane.index()] = HubDiskReport { heard: now, hub, stripes };
    }

    /// For a write to `stripe`, or with `None` for a proposal. Both need the sequencer.
    pub(super) fn have_room(&self, stripe: Option<Stripe>) -> bool {
        let latest = self.hubs.iter().map(|report| report.heard).max().unwrap_or_default();
        let is_current = |report: &HubDiskReport| latest - report.heard < REGION_METADATA_LIFE;
        let sequencer =
            DiskPressure::of_group(self.hubs.iter().map(|report| (report.hub, is_current(report))));
        // All must agree, since one hub may have a stale report from a replica that it cannot hear.
        let is_full = |stripe: Stripe| {
            let mut current = self.hubs.iter().filter(|report| is_current(report));
            current.all(|it| it.stripes.get(stripe.index()).is_some_and(|it| *it != Normal))
        };
        sequencer == Normal && !stripe.is_some_and(is_full)
    }
}
