//! Counts what a store has applied, in the [units](meridian_flow::work) that gateways charge in.

use meridian_flow::work;
use meridian_model::{Attributes, StoreKind};
use meridian_protocol::records::FeedBatch;

/// Nothing for an archive or a stream, since no writer waits for those.
pub(super) fn of(batches: &[FeedBatch], kind: StoreKind, attributes: &Attributes) -> f64 {
    let writes = batches.iter().flat_map(|it| &it.entries).flat_map(|entry| &entry.writes);
    match kind {
        StoreKind::Kv => writes.map(|write| work::kv_write(write.changes.as_bytes().len())).sum(),
        StoreKind::Index => writes.map(|write| work::index_write(attributes, &write.changes)).sum(),
        StoreKind::Archive | StoreKind::Stream => 0.0,
    }
}
