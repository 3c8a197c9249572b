//! What a store tells flow control: how much it has applied, in the [units](meridian_flow::work) that
//! gateways charge in, and whether it has room for more.

use std::time::Duration;

use meridian_flow::{Meter, work};
use meridian_model::{Attributes, Cluster, Instant, Peer, Region, StoreKind};
use meridian_protocol::records::FeedBatch;
use meridian_protocol::{Effect, FlowMessage, Message, SendTo};

pub(super) struct ApplyUsage {
    kind: StoreKind,
    hubs: Vec<Peer>,
    meter: Meter,
    pub(super) has_room: bool,
}

impl ApplyUsage {
    pub(super) fn new(cluster: &Cluster, region: Region, kind: StoreKind) -> Self {
        let hubs = cluster.lanes().map(|lane| Peer::Hub { region, lane }).collect();
        Self { kind, hubs, meter: Meter::default(), has_room: true }
    }

    /// An import or a restore takes time too, but is no caller's work.
    pub(super) fn on_applied(&mut self, work: f64, processor_time: Option<Duration>) {
        self.meter.add(work);
        self.meter.add_busy(processor_time.filter(|_| work > 0.0).unwrap_or_default());
    }

    /// Call it every heartbeat, with the source of the store's feed.
    pub(super) fn report(&mut self, now: Instant, source: Option<Peer>, effects: &mut Vec<Effect>) {
        let usage = self.meter.take(now, Duration::ZERO);
        if let (StoreKind::Kv | StoreKind::Index, Some(source)) = (self.kind, source) {
            effects.send(source, Message::Flow(FlowMessage::Applying(usage)));
        }
        for hub in self.hubs.iter().filter(|_| !self.has_room) {
            effects.send(*hub, Message::Flow(FlowMessage::NoRoom));
        }
    }
}

/// Nothing for an archive or a stream, since no writer waits for those.
pub(super) fn work_in(batches: &[FeedBatch], kind: StoreKind, attributes: &Attributes) -> f64 {
    let writes = batches.iter().flat_map(|it| &it.entries).flat_map(|entry| &entry.writes);
    match kind {
        StoreKind::Kv => writes.map(|write| work::kv_write(write.changes.as_bytes().len())).sum(),
        StoreKind::Index => writes
            .map(|it| {
                work::index_write(attributes, &it.changes)
                    + work::index_removal(attributes, it.removed)
            })
            .sum(),
        StoreKind::Archive | StoreKind::Stream => 0.0,
    }
}
