//! The storage engine: an ordered, multi-version map of bytes, which is saved atomically.
//!
//! A key may have many rows, each with a *version*, for MVCC; a store that needs no history uses
//! version zero. The engine has no write-ahead log, since the global log is one. Each save carries
//! some *metadata*, which is how a store makes its watermark durable together with its data.

pub(crate) mod disk;
mod memory;
mod tuning;

use std::ops::ControlFlow;
use std::sync::Arc;

/// Reference-counted bytes, with short ones held inline.
pub use byteview::ByteView as Slice;
pub use disk::DiskEngine;
pub use memory::{MemoryDisk, MemoryEngine};
use meridian_model::Position;
use meridian_model::codec::DecodeError;
pub use tuning::EngineTuning;

use crate::{Result, ScrubThrottle};

/// Keys are at most this long. They are never empty, and never start with [`RESERVED`].
pub const KEY_BYTES: usize = u16::MAX as usize;
pub const RESERVED: u8 = 0xff;

/// A key of the usual length needs no allocation.
pub type KeyBuf = smallvec::SmallVec<[u8; 32]>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub key: Slice,
    pub version: Position,
    pub value: Slice,
}

impl Row {
    /// A row at version zero.
    pub fn new(key: &[u8], value: &[u8]) -> Self {
        Self { key: key.into(), version: Position::ZERO, value: value.into() }
    }
}

/// Rows by key, and newest first within a key. It is a snapshot: later writes and compactions do
/// not show in it.
pub type Rows = Box<dyn Iterator<Item = Result<Row>> + Send>;

/// Visits one version of a key, and says whether to continue with the next older one. It must be
/// quick, and must not call the engine.
pub type VersionVisitor<'a> =
    &'a mut dyn FnMut(Position, &[u8]) -> Result<ControlFlow<()>, DecodeError>;

pub struct LookupLimits {
    /// Skipping a row that is too new costs one step. The lookup stops when none is left.
    pub steps: usize,
    /// If false, a lookup that needs the disk fails with [`crate::StoreError::WouldBlock`].
    pub may_wait: bool,
}

impl LookupLimits {
    const NONE: Self = Self { steps: usize::MAX, may_wait: true };
}

/// One thread at a time writes and seals. Meanwhile one more may save, and any number may read.
pub trait Engine: Send + Sync {
    /// Visits the versions of `key` that are no later than `at`, newest first.
    fn versions(&self, key: &[u8], at: Position, visit: VersionVisitor<'_>) -> Result<()> {
        self.versions_within(key, at, &mut { LookupLimits::NONE }, visit)
    }

    fn versions_within(
        &self,
        key: &[u8],
        at: Position,
        limits: &mut LookupLimits,
        visit: VersionVisitor<'_>,
    ) -> Result<()>;

    /// For a key that has no history.
    fn get(&self, key: &[u8]) -> Result<Option<Slice>> {
        let mut found = None;
        self.versions(key, Position::ZERO, &mut |_, value| {
            found = Some(value.into());
            Ok(ControlFlow::Break(()))
        })?;
        Ok(found)
    }

    /// From `start` up to, but not including, `end`.
    fn range(&self, start: &[u8], end: &[u8]) -> Rows;

    fn snapshot(&self) -> Rows {
        self.range(&[], &[RESERVED])
    }

    /// For progress reports.
    fn approximate_rows(&self) -> u64;

    /// The greatest saved key, which may have been deleted.
    fn last_saved_key(&self) -> Option<Slice>;

    /// A hint that `keys` are about to be written.
    fn prefetch(&self, _keys: &mut dyn Iterator<Item = KeyBuf>) {}

    /// Visible to readers at once. `version` must not be less than any earlier one of the key.
    fn put_version(&self, key: &[u8], version: Position, value: &[u8]);

    /// For a key that has no history.
    fn put(&self, key: &[u8], value: &[u8]) {
        self.put_version(key, Position::ZERO, value);
    }

    /// For a key that has no history.
    fn delete(&self, key: &[u8]);

    /// Roughly the memory taken by what was written since the last seal.
    fn unsealed_bytes(&self) -> usize;

    /// Pauses a writer that has just added `bytes`, the longer the nearer saves are to stalling.
    /// One that can outrun compaction calls this, so as to slow down and not stop for seconds.
    fn pace(&self, _bytes: usize) {}

    /// Freezes everything written so far, with `metadata`, for the next save. Does no IO.
    fn seal(&self, metadata: &[u8]);

    /// Atomically makes everything that is sealed durable.
    fn save(&self) -> Result<()>;

    /// The metadata that was durable when the engine was opened.
    fn recovered_metadata(&self) -> Option<Vec<u8>>;

    /// Saves `metadata`, and then drops every row and the compaction filter. A crash may leave rows
    /// behind, so the metadata should mark them as invalid. Must not overlap a save.
    fn clear(&self, metadata: &[u8]) -> Result<()>;

    /// Bulk-loads sorted rows straight to disk; fastest if they sort after all others. It may make
    /// earlier writes durable without their metadata, so use it only between a `clear` and the next
    /// valid save. The iterator may write to the engine.
    fn load(&self, rows: &mut dyn Iterator<Item = Row>) -> Result<()>;

    /// Drops saved rows from `start` up to `end`, as far as whole SSTs allow. Only for the first of
    /// the [append-only](EngineTuning::append_only_from) keys. Must not overlap a save.
    fn discard(&self, start: &[u8], end: &[u8]) -> Result<()>;

    /// Later compactions pass their rows through a filter from `factory`.
    fn set_compaction_filter(&self, factory: CompactionFilterFactory);

    /// Verifies the checksums of every saved file.
    fn scrub(&self, _pace: ScrubThrottle<'_>) -> Result<()> {
        Ok(())
    }
}

/// Makes the filter for one compaction.
pub type CompactionFilterFactory =
    Arc<dyn Fn(CompactionScope) -> Box<dyn CompactionFilter> + Send + Sync>;

/// Which of the saved rows a compaction sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompactionScope {
    /// Any subset: there may be unseen versions between two rows, and older ones.
    Some,
    /// The bottommost compaction: with each row, it sees all older rows of the same key.
    Oldest,
}

/// Garbage-collects old versions. It sees rows in order, and suits only rows that are written once.
pub trait CompactionFilter: Send {
    fn decide(&mut self, key: &[u8], version: Position, value: &[u8]) -> FilterDecision;

    /// Every version after this is kept, so compacting such versions frees no space yet.
    fn keeps_after(&self) -> Position {
        Position(u64::MAX)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum FilterDecision {
    Keep,
    Replace(Vec<u8>),
    Remove,
}

/// The first key after all those that start with `prefix`.
pub fn prefix_end(prefix: &[u8]) -> Vec<u8> {
    match prefix.iter().rposition(|byte| *byte < u8::MAX) {
        Some(last) => [&prefix[..last], &[prefix[last] + 1]].concat(),
        None => vec![RESERVED],
    }
}
