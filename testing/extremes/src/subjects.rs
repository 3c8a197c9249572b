//! The entities that requests are aimed at. All are grown by calls that anyone may send.

use std::time::Duration;

use meridian_model::api::{Ack, Call};
use meridian_model::{
    Attributes, Changes, Edit, Key, Name, Transaction, Value, WriteIntent, WriteTarget, limits,
};

use crate::rng::{Filling, key, name};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    /// An entity with a long key and this many attributes.
    Wide(usize),
    /// One from which this many attributes, all different, have been removed.
    Emptied(usize),
    /// One with the same [`limits::ATTRIBUTES`] attributes written over and over.
    Hot,
    /// One that is too large for any answer.
    Huge,
    /// [`LARGE`] entities with the longest values, that just fit one answer together.
    Large,
    /// One with text of each of [`SOURCE_BYTES`], to copy from.
    Source,
    /// A page's worth with long keys, which one search finds. Each points at the next.
    Many,
    /// A page's worth, with long values to sort by, and as many carriers as a search may name.
    Ranked,
    /// This many, with long keys, on one truck.
    Loaded(usize),
    /// No entity: the log is old enough for its start to be read from the archive.
    Aged,
}

/// A thousand of the first just fit one answer.
pub(crate) const WIDE: [Subject; 4] =
    [Subject::Wide(512), Subject::Wide(8_192), Subject::Wide(131_072), Subject::Emptied(131_072)];
pub(crate) const LARGE: usize = limits::ANSWER_BYTES / limits::VALUE_BYTES - 1;
pub(crate) const SOURCE_BYTES: [usize; 4] = [1, 1_500, 60_000, 1_000_000];
/// The attribute of [`Subject::Many`] that holds a key.
pub(crate) const POINTER: &str = "next";
/// In the description of each of [`Subject::Many`], with as many more as a search may name.
pub(crate) const COMMON_WORD: &str = "common";
/// Longer than a key-value store keeps its old versions.
pub(crate) const AGE: Duration = Duration::from_secs(330);
const HOT_WRITES: usize = 1_500;
/// The attribute that [`Subject::Ranked`] is sorted by.
pub(crate) const ORDERED: &str = "eta";
/// The attribute that a transaction finds [`Subject::Loaded`] by.
pub(crate) const TRUCK: &str = "truck";

/// The demo's, and what the other searches need.
pub(crate) fn attributes() -> Attributes {
    let mut attributes = Attributes::freight();
    attributes.indexed.extend([TRUCK.into()]);
    attributes.ordered.extend([ORDERED.into()]);
    attributes
}

impl Subject {
    pub(crate) fn truck(self) -> Value {
        format!("{self:?}").into()
    }

    /// Of its `nth` entity, counting round if it has fewer.
    pub(crate) fn key(self, nth: usize) -> Key {
        match self {
            Self::Wide(width) => key('W', width, limits::KEY_BYTES),
            Self::Emptied(width) => key('E', width, 1),
            Self::Hot => key('H', 0, 1),
            Self::Huge => key('U', 0, 1),
            Self::Large => key('L', nth % LARGE, 1),
            Self::Source | Self::Aged => key('S', 0, 1),
            Self::Many => key('M', nth % limits::PAGE as usize, limits::KEY_BYTES),
            Self::Ranked => key('R', nth % limits::PAGE as usize, limits::KEY_BYTES),
            Self::Loaded(count) => key('T', count * count + nth % count, limits::KEY_BYTES),
        }
    }

    /// How many writes make it.
    pub(crate) fn writes(self) -> usize {
        match self {
            Self::Wide(width) | Self::Emptied(width) => width.div_ceil(limits::ATTRIBUTES),
            Self::Hot => HOT_WRITES,
            Self::Huge => LARGE + 5,
            Self::Large => LARGE,
            Self::Source => SOURCE_BYTES.len(),
            Self::Many | Self::Ranked => limits::PAGE as usize,
            Self::Loaded(count) => count,
            Self::Aged => 0,
        }
    }

    pub(crate) fn write(self, nth: usize) -> Call {
        let names = |first: usize, end: usize, value: Option<Value>| {
            (first..end).take(limits::ATTRIBUTES).map(|at| (name(at, 1), value.clone())).collect()
        };
        let one =
            |at, filling: Filling, bytes| vec![(name(at, 1), Some(filling.value(bytes, nth)))];
        let changes = match self {
            Self::Wide(width) => names(nth * limits::ATTRIBUTES, width, Some(true.into())),
            Self::Emptied(width) => names(nth * limits::ATTRIBUTES, width, None),
            Self::Hot => names(0, limits::ATTRIBUTES, Some(true.into())),
            Self::Huge => one(nth, Filling::OneWord, limits::VALUE_BYTES),
            Self::Large => one(0, Filling::ControlCharacters, limits::VALUE_BYTES),
            Self::Source | Self::Aged => one(nth, Filling::DistinctWords, SOURCE_BYTES[nth]),
            Self::Many => vec![
                ("description".into(), Some(common_words(limits::SEARCH_TERMS).into())),
                (POINTER.into(), Some(self.key(nth + 1).into())),
            ],
            Self::Ranked => vec![
                ("carrier".into(), Some(name(nth % limits::SEARCH_CHOICES, 1).into())),
                (ORDERED.into(), Some(name(nth, limits::KEY_BYTES).into())),
            ],
            Self::Loaded(_) => {
                let edits = vec![(TRUCK.into(), Edit::Set(self.truck()))];
                let target = WriteTarget::Key(self.key(nth));
                let writes = vec![WriteIntent {
                    target,
                    remove: false,
                    edits,
                    set_as_of: None,
                    erase: None,
                }];
                let transaction = Transaction { writes, ..Transaction::default() };
                return Call::Transact { idempotency_key: None, transaction };
            }
        };
        plain_write(self.key(nth), &changes)
    }
}

pub(crate) fn common_words(count: usize) -> String {
    (0..count).map(|nth| format!("{COMMON_WORD}{nth} ")).collect()
}

pub(crate) fn changes(values: &[(Name, Option<Value>)]) -> Changes {
    values.iter().map(|(name, value)| (name, value.as_ref().map(Value::as_ref))).collect()
}

pub(crate) fn plain_write(entity: Key, values: &[(Name, Option<Value>)]) -> Call {
    Call::Write { idempotency_key: None, entity, changes: changes(values), ack: Ack::Global }
}
