//! The units in which gateways charge for calls, and resources count what they have done.
//!
//! They need only be roughly in proportion to the real work, since capacity is measured in the same
//! ones. No verdict depends on them, unlike [`meridian_model::cost`].

use meridian_model::{Attributes, Changes, ValueRef, words};

/// What a plain write is to a hub, where a transaction is one.
pub const WRITE_AT_HUB: f64 = 1.0 / 16.0;
/// What any write is to an index, where a term is one.
pub const WRITE_AT_INDEX: f64 = 0.25;

/// What a light query is to the cluster's cores, where a small plain write is one.
pub const READ_AT_CORES: f64 = 0.35;
/// What a transaction is to them, apart from its writes.
pub const TRANSACTION_AT_CORES: f64 = 1.0;

/// For a key-value store to apply one write with this many bytes of changes.
pub fn kv_write(bytes: usize) -> f64 {
    const BYTES_PER_UNIT: f64 = 512.0;
    1.0 + bytes as f64 / BYTES_PER_UNIT
}

/// For an index to apply one write.
pub fn index_write(attributes: &Attributes, changes: &Changes) -> f64 {
    WRITE_AT_INDEX + changes.iter().map(|(name, value)| terms(attributes, name, value)).sum::<f64>()
}

/// What a write adds to that if it removes its entity, which changes every index.
pub fn index_removal(attributes: &Attributes, is_removal: bool) -> f64 {
    let indexes = attributes.indexed.len() + attributes.text.len() + attributes.ordered.len();
    if is_removal { indexes as f64 } else { 0.0 }
}

/// The terms that a change gives an index. A removal is one, and a long value or word is several.
pub fn terms(attributes: &Attributes, name: &str, value: Option<ValueRef<'_>>) -> f64 {
    const TERM_BYTES: usize = 64;
    let is_text = attributes.is_text(name);
    let terms = match value {
        Some(ValueRef::String(text)) if is_text => words::estimate(text).max(1),
        _ if is_text || attributes.is_indexed(name) || attributes.is_ordered(name) => 1,
        _ => return 0.0,
    };
    (terms + value.map_or(0, ValueRef::size) / TERM_BYTES) as f64
}
