//! Ordered rows of bytes, which become durable all at once or not at all.
//!
//! A key may have many rows, each with a *version*; a store that needs no history leaves them all at
//! zero. An engine has no log. Each save carries a small *note*, which is how a store's mark and its
//! data stay together.

pub(crate) mod disk;
mod memory;
mod tuning;

use std::ops::ControlFlow;
use std::sync::Arc;

/// Shared bytes. It is made from `&[u8]` or `Vec<u8>`, and holds short ones inline.
pub use byteview::ByteView as Slice;
pub use disk::DiskEngine;
pub use memory::{MemoryDisk, MemoryEngine};
use meridian_model::Position;
use meridian_model::codec::DecodeError;
pub use tuning::EngineTuning;

use crate::{ScrubThrottle, StoreError};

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
    /// The row of a key that has no history, or none yet.
    pub fn new(key: &[u8], value: &[u8]) -> Self {
        Self { key: key.into(), version: Position::ZERO, value: value.into() }
    }
}

/// Rows *in order*: by key, and newest first within a key. They are as they were when it was made,
/// and no later write or sweep shows in it.
pub type Rows = Box<dyn Iterator<Item = Result<Row, StoreError>> + Send>;

/// Is shown a version and its value, and says whether it wants the next older one. It must be
/// quick, and must not call the engine.
pub type VersionVisitor<'a> =
    &'a mut dyn FnMut(Position, &[u8]) -> Result<ControlFlow<()>, DecodeError>;

/// How far one lookup may go.
pub struct LookupLimits {
    /// An engine that has to step over later rows takes one for each, and gives up when none is left.
    pub steps: usize,
    /// For the disk. If not, the lookup fails with [`StoreError::WouldBlock`].
    pub may_wait: bool,
}

/// One thread at a time writes and seals. Meanwhile one more may save, and any number may read.
pub trait Engine: Send + Sync {
    /// Shows `visit` the rows of `key` that are no later than `at`, newest first.
    fn versions(
        &self,
        key: &[u8],
        at: Position,
        visit: VersionVisitor<'_>,
    ) -> Result<(), StoreError> {
        self.versions_within(
            key,
            at,
            &mut LookupLimits { steps: usize::MAX, may_wait: true },
            visit,
        )
    }

    fn versions_within(
        &self,
        key: &[u8],
        at: Position,
        limits: &mut LookupLimits,
        visit: VersionVisitor<'_>,
    ) -> Result<(), StoreError>;

    /// For a key that has no history.
    fn get(&self, key: &[u8]) -> Result<Option<Slice>, StoreError> {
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

    /// For showing how far a read of them all has got.
    fn approximate_rows(&self) -> u64;

    /// The greatest key that is saved, which may have been deleted.
    fn last_saved_key(&self) -> Option<Slice>;

    /// A hint that `keys` are about to be written.
    fn prefetch(&self, _keys: &mut dyn Iterator<Item = KeyBuf>) {}

    /// Readers see it at once. `version` is no earlier than any that the key has had.
    fn put_version(&self, key: &[u8], version: Position, value: &[u8]);

    /// For a key that has no history.
    fn put(&self, key: &[u8], value: &[u8]) {
        self.put_version(key, Position::ZERO, value);
    }

    /// For a key that has no history.
    fn delete(&self, key: &[u8]);

    /// Roughly the memory taken by what was written since the last seal.
    fn unsealed_bytes(&self) -> usize;

    /// Sets aside everything written so far, with `note`, for the next save. It does no IO.
    fn seal(&self, note: &[u8]);

    /// Makes all that is sealed durable, in one step.
    fn save(&self) -> Result<(), StoreError>;

    /// The note that was durable when the engine was opened.
    fn recovered_metadata(&self) -> Option<Vec<u8>>;

    /// Saves `note`, and then drops every row and the sweeper. A crash may leave rows behind, so
    /// the note should say not to trust them. It must not overlap a save.
    fn clear(&self, note: &[u8]) -> Result<(), StoreError>;

    /// Writes rows, which are in order, straight to disk; fastest if they come after all others.
    /// It may make earlier writes durable without a note, so it is only for use between a `clear`
    /// and the next save that is to be trusted. `rows` may write to the engine as it goes.
    fn load(&self, rows: &mut dyn Iterator<Item = Row>) -> Result<(), StoreError>;

    /// Drops saved rows from `start` up to `end`, oldest first, as far as that can be done without
    /// rewriting any others. It is only for the first of the [rising](crate::engine::EngineTuning::rising_from)
    /// keys, and must not overlap a save.
    fn discard(&self, start: &[u8], end: &[u8]) -> Result<(), StoreError>;

    /// From now on, offers rows to `sweeper` as it rewrites them.
    fn set_compaction_filter(&self, sweeper: CompactionFilterFactory);

    /// Reads every saved file against its checksum. An engine with no files has nothing to do.
    fn scrub(&self, _pace: ScrubThrottle<'_>) -> Result<(), StoreError> {
        Ok(())
    }
}

/// Starts one sweep.
pub type CompactionFilterFactory =
    Arc<dyn Fn(CompactionScope) -> Box<dyn CompactionFilter> + Send + Sync>;

/// Which of the saved rows one sweep is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompactionScope {
    /// Between two that it sees there may be others, and there may be older ones.
    Some,
    /// With each row, all the older rows of its key.
    Oldest,
}

/// Drops old versions. It is shown rows in order, and is only for those that are written once.
pub trait CompactionFilter: Send {
    fn decide(&mut self, key: &[u8], version: Position, value: &[u8]) -> FilterDecision;

    /// It keeps every version after this one, so there is no gain yet in rewriting those.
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
