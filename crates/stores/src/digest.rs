//! The hashes that a [`Digest`](meridian_model::query::Digest) sums, with wrapping addition.

use meridian_model::{Buckets, Mark, Position, ValueRef, Write};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Term;

/// For `state`: one attribute that has a mark, whether it is present or removed.
pub fn marked_cell(marked_value: u64, version: Position) -> u64 {
    xxh3_64_with_seed(&marked_value.to_le_bytes(), version.0)
}

/// The hash that [`marked_cell`] takes. It leaves out the version, which a write that loses changes.
pub fn marked_value(entity: &str, attribute: &str, value: Option<ValueRef<'_>>, mark: Mark) -> u64 {
    let seed = xxh3_64_with_seed(entity.as_bytes(), mark.get());
    of_value(xxh3_64_with_seed(attribute.as_bytes(), seed), value)
}

/// For `state`: one attribute that is present and has no mark.
pub fn cell(entity: &str, attribute: &str, value: ValueRef<'_>, version: Position) -> u64 {
    let seed = xxh3_64_with_seed(entity.as_bytes(), version.0);
    of_value(xxh3_64_with_seed(attribute.as_bytes(), seed), Some(value))
}

/// Zero, unless the entity belongs to another shard. A store adds it to a sum for each of its entities,
/// so that errors cannot cancel when the sums of two shards that hold each other's data are added.
pub fn stray(buckets: Buckets, entity: &str) -> u64 {
    if buckets.holds(entity) { 0 } else { xxh3_64(entity.as_bytes()) }
}

/// For `tombstones`: the removal of one attribute, or with `None` of the whole entity.
pub fn tombstone(entity: &str, attribute: Option<&str>, version: Position) -> u64 {
    let seed = xxh3_64_with_seed(entity.as_bytes(), version.0);
    attribute.map_or(seed, |name| of_value(xxh3_64_with_seed(name.as_bytes(), seed), None))
}

/// For `order`: an entity, and its ordinal among its shard's hits.
pub fn place(entity: &str, ordinal: u64) -> u64 {
    xxh3_64_with_seed(entity.as_bytes(), ordinal)
}

/// For `terms`: an entity and one of its distinct terms.
pub fn term(entity: &str, term: &Term) -> u64 {
    hashed_term(entity, term_hash(term.as_bytes()))
}

/// The hash that [`hashed_term`] takes.
pub fn term_hash(term: &[u8]) -> u64 {
    xxh3_64(term)
}

/// The same as [`term`], for a store that meets one term with many entities.
pub fn hashed_term(entity: &str, term_hash: u64) -> u64 {
    xxh3_64_with_seed(entity.as_bytes(), term_hash)
}

/// For `changes`: one write. The order of its attributes makes no difference.
pub fn write(position: Position, write: &Write) -> u64 {
    let seed = xxh3_64_with_seed(write.entity.as_bytes(), position.0);
    let change =
        |(name, value): (&str, _)| of_value(xxh3_64_with_seed(name.as_bytes(), seed), value);
    let removal = xxh3_64_with_seed(&[write.removed.into()], seed);
    let precedence = write.changes.precedence();
    let mark = precedence.mark().map(|mark| {
        xxh3_64_with_seed(&mark.get().to_le_bytes(), seed ^ u64::from(precedence.may_lose()))
    });
    write.changes.iter().map(change).chain(mark).fold(removal, u64::wrapping_add)
}

fn of_value(seed: u64, value: Option<ValueRef<'_>>) -> u64 {
    let hash = |kind: u64, bytes: &[u8]| xxh3_64_with_seed(bytes, seed.wrapping_add(kind));
    match value {
        None => hash(0, &[]),
        Some(ValueRef::String(text)) => hash(1, text.as_bytes()),
        Some(ValueRef::Integer(number)) => hash(2, &number.to_le_bytes()),
        Some(ValueRef::Float(number)) => hash(3, &number.to_le_bytes()),
        Some(ValueRef::Boolean(flag)) => hash(4, &[flag.into()]),
        Some(ValueRef::Bytes(bytes)) => hash(5, bytes),
    }
}
