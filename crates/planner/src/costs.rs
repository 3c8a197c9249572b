//! Every measured number that a plan depends on.
//!
//! To refit them, keep the new reports in `journal/reports`, list those in `tests/reports.rs`, and run
//! that test with `--nocapture`. Light loads decide the costs of rounds, and heavy ones the rest.

use serde::{Deserialize, Serialize};

/// A file of costs may give any of these, and leave out the rest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Costs {
    /// The fixed overhead of one role in a busy cluster, in cores. It is spent on *rounds*: the
    /// messages, syncs and wake-ups that recur at a fixed interval, however much each carries.
    pub hub_rounds: f64,
    pub stripe_rounds: f64,
    pub gateway_rounds: f64,
    pub store_rounds: f64,
    /// With this many writes and transactions a second, half of all rounds have something to carry.
    pub half_busy_per_s: f64,

    /// The cost of the work itself, in microseconds of CPU for each operation.
    pub gateway_call_us: f64,
    /// What a call costs its gateway besides, for each entity that it reads.
    pub gateway_read_us: f64,
    pub hub_transaction_us: f64,
    /// A write here is to one entity, from any region.
    pub stripe_write_us: f64,
    pub kv_write_us: f64,
    pub kv_get_us: f64,
    pub index_write_us: f64,
    /// For each million entities searched.
    pub index_search_us: f64,
    pub archive_write_us: f64,
    pub archive_history_us: f64,
    pub stream_write_us: f64,
    /// The machine's own work to send or receive one packet, outside the node's process.
    pub packet_us: f64,

    /// Bytes of disk for each byte of values: in the log, when imported, and when written since.
    pub log_bytes: f64,
    pub kv_import_bytes: f64,
    pub kv_write_bytes: f64,
    pub archive_import_bytes: f64,
    pub archive_write_bytes: f64,
    /// Of the log, for each entity that a transaction writes.
    pub transaction_write_bytes: f64,
    /// Bytes for each entity: of disk, and of memory. And of memory for each write a second.
    pub index_disk_bytes: f64,
    pub index_memory_bytes: f64,
    pub index_recent_bytes: f64,
    /// Bytes of an index's memory for each mark: its tables' filters and block indexes.
    pub index_mark_bytes: f64,
}

impl Default for Costs {
    fn default() -> Self {
        Self {
            hub_rounds: 0.3,
            stripe_rounds: 0.08,
            gateway_rounds: 0.1,
            store_rounds: 0.04,
            half_busy_per_s: 4_000.0,

            gateway_call_us: 22.0,
            gateway_read_us: 10.0,
            hub_transaction_us: 5.0,
            stripe_write_us: 3.75,
            kv_write_us: 5.8,
            kv_get_us: 27.0,
            index_write_us: 8.3,
            index_search_us: 31.0,
            archive_write_us: 4.2,
            archive_history_us: 4_700.0,
            stream_write_us: 1.6,
            packet_us: 25.0,

            log_bytes: 1.53,
            kv_import_bytes: 0.58,
            kv_write_bytes: 1.56,
            archive_import_bytes: 0.69,
            archive_write_bytes: 0.72,
            transaction_write_bytes: 85.0,
            index_disk_bytes: 40.0,
            index_memory_bytes: 16.0,
            index_recent_bytes: 50_000.0,
            index_mark_bytes: 3.0,
        }
    }
}
