//! What the checker must be told about a run, beside its record.

use std::path::Path;

use meridian_model::{
    Attributes, Bucket, Buckets, Changes, ClusterId, Key, Name, Position, Region,
};

/// Every machine of a run must give the same.
pub struct Setup<'a> {
    pub cluster: ClusterId,
    pub imported: &'a dyn Imported,
    pub attributes: &'a Attributes,
    /// Attributes in which the workload never gives two entities the same value. For freight,
    /// `slot` and `holder`.
    pub exclusive: &'a [Name],
    /// Regions that were destroyed, so that their unmerged regional acks may rightly be lost.
    pub destroyed: &'a [Region],
    /// The entities whose reads, scans and hits are checked. Every ack, verdict, event, history and
    /// bookmark is checked whatever this is.
    pub sample: EntitySample,
    /// No entity ever holds more. It shows that a request cannot have been too large to answer.
    pub entity_bytes: usize,
}

impl Setup<'_> {
    /// The position of the import, or 0 if there was none. Every write comes later.
    pub(crate) fn imported_at(&self) -> Position {
        Position(self.imported.count().min(1))
    }
}

/// Some of the entities: those in the first few of every 64 buckets, and so some of every shard's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntitySample(u16);

impl EntitySample {
    const RUN: u16 = 64;
    pub const ALL: Self = Self(Self::RUN);

    /// At least this fraction, and at least a sixty-fourth.
    pub fn of(share: f64) -> Self {
        Self(((share * f64::from(Self::RUN)).ceil() as u16).clamp(1, Self::RUN))
    }

    pub fn share(self) -> f64 {
        f64::from(self.0) / f64::from(Self::RUN)
    }

    pub fn holds(self, key: &str) -> bool {
        self == Self::ALL || self.contains(Bucket::of(key))
    }

    pub(crate) fn contains(self, bucket: Bucket) -> bool {
        bucket.0 % Self::RUN < self.0
    }

    /// Its buckets. If that is all of them, they are cut into so many `parts`.
    pub fn ranges(self, parts: u16) -> Vec<Buckets> {
        if self == Self::ALL {
            return (0..parts).map(|part| Buckets::part(part, parts)).collect();
        }
        let starts = (0..Bucket::COUNT).step_by(Self::RUN.into());
        starts.map(|start| Buckets { start, end: start + self.0 }).collect()
    }
}

/// What a check may use of its machine.
pub struct CheckResources<'a> {
    /// For files that together take a little more than the machine's spool.
    pub folder: &'a Path,
    /// Each takes about 250 MB.
    pub threads: usize,
    /// Whether to empty the spool while it is read, so that the disk need not hold it twice.
    pub consumes_spool: bool,
    /// How many partitions to cut the entities into, if not as many as the record's size calls for.
    /// Every machine must give the same.
    pub partitions: Option<u16>,
}

/// `S(0)`, as a function. It is asked again whenever it is needed, and never stored.
pub trait Imported: Sync {
    /// `None` if the entity is not in `S(0)`.
    fn get(&self, key: &str) -> Option<Changes>;

    /// The end of the numbers that [`Self::key`] takes.
    fn count(&self) -> u64;

    /// Gives each imported key for exactly one number. It may give other keys too.
    fn key(&self, number: u64) -> Key;
}

/// A small `S(0)`, in key order. An empty one stands for a cluster with no import.
impl Imported for Vec<(Key, Changes)> {
    fn get(&self, key: &str) -> Option<Changes> {
        let found = self.binary_search_by(|(known, _)| known.as_str().cmp(key)).ok()?;
        Some(self[found].1.clone())
    }

    fn count(&self) -> u64 {
        self.len() as u64
    }

    fn key(&self, number: u64) -> Key {
        self[number as usize].0.clone()
    }
}

/// One range of buckets, whose entities are checked together.
#[derive(Clone, Copy)]
pub(crate) struct Partition {
    pub number: u16,
    pub of: u16,
}

impl Partition {
    pub(crate) fn holds(self, key: &str) -> bool {
        Bucket::of(key).part(self.of) == self.number
    }

    pub(crate) fn buckets(self) -> Buckets {
        Buckets::part(self.number, self.of)
    }
}
