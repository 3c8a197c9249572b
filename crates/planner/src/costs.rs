//! Every measured number that a plan depends on.

use serde::{Deserialize, Serialize};

/// Times are microseconds of CPU. A file of costs may give any of these, and leave out the rest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Costs {
    /// To send or to receive one message: for the machine, and of that for the role's own thread.
    pub message_us: f64,
    pub message_thread_us: f64,
    pub kilobyte_us: f64,
    pub sync_us: f64,
    /// What one connection carries between regions.
    pub link_bytes_per_s: f64,

    pub gateway_call_us: f64,
    pub gateway_event_us: f64,
    pub hub_transaction_us: f64,
    /// A write here is to one entity, by a plain write or a transaction, from any region.
    pub stripe_write_us: f64,
    pub kv_write_us: f64,
    pub kv_get_us: f64,
    pub index_write_us: f64,
    /// For each million entities searched.
    pub index_search_us: f64,
    pub archive_write_us: f64,
    pub archive_history_us: f64,
    pub stream_write_us: f64,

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

    /// The roles' own paces, under which [`meridian_protocol::Paces`] puts floors.
    pub round_ms: f64,
    pub block_ms: f64,
    pub fold_ms: f64,
}

impl Default for Costs {
    /// Messages, bytes, syncs and links were measured on one-core virtual machines, whose network is a
    /// tunnel in user space; a real network card is several times cheaper. The rest were measured
    /// on a shared 32-core machine, and the journal has each.
    fn default() -> Self {
        Self {
            message_us: 80.0,
            message_thread_us: 10.0,
            kilobyte_us: 9.0,
            sync_us: 450.0,
            link_bytes_per_s: 18e6,

            gateway_call_us: 20.0,
            gateway_event_us: 1.0,
            hub_transaction_us: 16.0,
            stripe_write_us: 3.75,
            kv_write_us: 5.8,
            kv_get_us: 27.0,
            index_write_us: 8.3,
            index_search_us: 31.0,
            archive_write_us: 4.2,
            archive_history_us: 4_700.0,
            stream_write_us: 1.6,

            log_bytes: 1.53,
            kv_import_bytes: 1.15,
            kv_write_bytes: 1.56,
            archive_import_bytes: 0.69,
            archive_write_bytes: 0.72,
            transaction_write_bytes: 85.0,
            index_disk_bytes: 40.0,
            index_memory_bytes: 16.0,
            index_recent_bytes: 50_000.0,

            round_ms: 1.0,
            block_ms: 3.0,
            fold_ms: 4.0,
        }
    }
}
