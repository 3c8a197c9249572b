//! The storage interface of a hub or a stripe replica. It holds a few *tapes*, each a numbered
//! sequence of records with some metadata beside it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use meridian_model::{Epoch, Index, Origin, Position};
use serde::{Deserialize, Serialize};

/// Names a tape among those of one role. Every holder of a tape has the same record at each index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TapeId {
    /// One region's plain writes to one stripe: [`crate::records::Batch`].
    Batches(Origin),
    /// One regional log: [`crate::records::Block`].
    Blocks(Origin),
    /// The merger's log: [`crate::records::Fold`].
    Folds,
    /// The certifiers' verdicts: [`crate::records::VerdictBatch`].
    VerdictBatches,
    /// One stripe's part of each verdict batch: [`crate::records::CommitBatch`].
    CommitBatches,
    /// One shard's committed entries: [`crate::records::FeedBatch`]. It is never stored.
    Feed,
}

impl TapeId {
    /// A tape that belongs to no one region stays in the first epoch.
    pub fn epoch(self) -> Epoch {
        match self {
            Self::Batches(origin) | Self::Blocks(origin) => origin.epoch,
            Self::Folds | Self::VerdictBatches | Self::CommitBatches | Self::Feed => Epoch(0),
        }
    }

    #[must_use]
    pub fn in_epoch(self, epoch: Epoch) -> Self {
        match self {
            Self::Batches(origin) => Self::Batches(Origin { epoch, ..origin }),
            Self::Blocks(origin) => Self::Blocks(Origin { epoch, ..origin }),
            Self::Folds | Self::VerdictBatches | Self::CommitBatches | Self::Feed => self,
        }
    }

    /// The name under which a disk keeps this tape. Each epoch continues the previous one's tape.
    #[must_use]
    pub fn slot(self) -> Self {
        self.in_epoch(Epoch(0))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TapeRecord {
    /// The Raft term, on a tape that this role's group commits; otherwise 0.
    pub term: u64,
    /// The context of the Raft entry. Only the group reads it.
    pub context: Bytes,
    /// Empty in a record that Raft added for its own purposes.
    pub data: Bytes,
}

/// A small value that is kept beside a tape, and replaced whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MetadataKey {
    /// Where the tape now starts, and its epoch.
    Base,
    /// The state that the tape's records had led to at some index.
    Checkpoint,
    /// Raft's term, vote and commit index, and whether this disk has a right to vote.
    HardState,
    /// The boot of each member that the tape's records last registered.
    Registrations,
    /// The hubs whose verdict batches are known to differ from these.
    Dissenters,
}

impl MetadataKey {
    pub const ALL: [Self; 5] =
        [Self::Base, Self::Checkpoint, Self::HardState, Self::Registrations, Self::Dissenters];
}

#[derive(Clone, Debug)]
pub enum DiskChange {
    /// Replaces everything from `first` on. It never leaves a gap, but an empty tape may start
    /// anywhere.
    Append {
        tape: TapeId,
        first: Index,
        records: Vec<TapeRecord>,
    },
    /// Drops the records through this index.
    Trim {
        tape: TapeId,
        through: Index,
    },
    /// Drops every record, and keeps the metadata.
    Clear {
        tape: TapeId,
    },
    Put {
        tape: TapeId,
        key: MetadataKey,
        value: Bytes,
    },
    /// Begins to delete every file that may have the bytes of a record or a value that is gone by now.
    /// Once they have gone, the disk says that it is clean through this position. No sync waits for that.
    Purge(Position),
}

/// Grows with every sync that one boot of a role asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncId(pub u64);

/// Reads back records that are known to be synced.
pub trait TapeReader: Send + Sync {
    /// The first record of `range`, and those after it while they fit in `max_bytes`.
    ///
    /// If the disk is corrupt, this does not return: the host unwinds the role, sets the disk
    /// aside, and restarts the role on an empty one.
    fn read(&self, tape: TapeId, range: RangeInclusive<Index>, max_bytes: usize)
    -> Vec<TapeRecord>;

    /// Does a read outside the role's turns, and then gives the role a `Tick`. A host does these one
    /// at a time and in order. A disk with no host does it at once.
    fn load(&self, load: TapeLoad) {
        load.finish(self.read(load.tape, load.range.clone(), load.max_bytes));
    }
}

/// The arguments of a [`TapeReader::read`], and a place for its result.
#[derive(Clone, Debug)]
pub struct TapeLoad {
    pub tape: TapeId,
    pub range: RangeInclusive<Index>,
    pub max_bytes: usize,
    records: Arc<OnceLock<Vec<TapeRecord>>>,
}

impl TapeLoad {
    pub fn new(tape: TapeId, range: RangeInclusive<Index>, max_bytes: usize) -> Self {
        Self { tape, range, max_bytes, records: Arc::default() }
    }

    /// Whether the role still has its clone. It drops that before it replaces or trims the records,
    /// so a read that fails while this holds has met a bad disk.
    pub fn is_wanted(&self) -> bool {
        Arc::strong_count(&self.records) > 1
    }

    pub fn finish(&self, records: Vec<TapeRecord>) {
        self.records.set(records).expect("a load is done once");
    }

    /// `None` until it is finished.
    pub fn records(&self) -> Option<&[TapeRecord]> {
        self.records.get().map(Vec::as_slice)
    }
}

/// What a role finds on its disk when it starts. All of it is durable.
pub struct RecoveredDisk {
    /// By [`TapeId::slot`].
    pub tapes: BTreeMap<TapeId, RecoveredTape>,
    pub tape_reader: Arc<dyn TapeReader>,
    pub identity: DiskIdentity,
}

impl RecoveredDisk {
    /// An empty disk for a test whose records all stay in memory. Reading one back panics.
    pub fn empty() -> Self {
        struct NoRecords;
        impl TapeReader for NoRecords {
            fn read(&self, tape: TapeId, at: RangeInclusive<Index>, _: usize) -> Vec<TapeRecord> {
                panic!("{at:?} of {tape:?} was read from an empty disk")
            }
        }
        let (tapes, identity) = Default::default();
        Self { tapes, tape_reader: Arc::new(NoRecords), identity }
    }
}

/// Tells a disk from a copy of it, such as a backup that has been restored.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskIdentity {
    /// A copy has a different id, if the host can detect that or has been told.
    pub id: u64,
    /// The lock that its process holds. Whichever process had the same one before has ended.
    pub lock: u64,
}

#[derive(Clone, Debug, Default)]
pub struct RecoveredTape {
    /// `None` if it holds no record.
    pub last: Option<Index>,
    pub metadata: BTreeMap<MetadataKey, Bytes>,
}
