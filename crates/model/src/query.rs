//! What can be asked of one store shard at one position, and what it answers.
//!
//! An answer is a function of the query and the log alone: every copy of a shard, in every
//! region, gives the same one. The exceptions say so.

use serde::{Deserialize, Serialize};

pub use crate::cells::{Cell, CellPacker, CellRef, Cells};
use crate::{Buckets, Entry, Fence, Key, Name, Position, Selection, Value, Write};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// Key-value store and archive. Answered with [`Answer::Entities`], in the order asked.
    Get(Vec<(Key, Selection)>),
    /// Key-value store: the entities that exist, in key order. Answered with [`Answer::Scanned`].
    Scan { filter: Filter, after: Option<Key>, limit: u32 },
    /// Index. Answered with [`Answer::Hits`], in order of ordinal.
    Search { search: Search, after: Option<Ordinal>, limit: u32 },
    /// Archive: an entity's writes, oldest first. An imported entity's first is at position 0.
    /// Answered with [`Answer::History`].
    History { entity: Key, after: Option<Position>, limit: u32 },
    /// Stream: the entries after `after`, with only their matching writes. Answered with
    /// [`Answer::Events`], which may reach past the position asked at.
    Events { filter: Filter, after: Position, limit: u32 },
    /// Every store. Answered with [`Answer::Digest`]; or with [`Answer::Digesting`], and then the
    /// store goes on reading, and the same query is to be sent again.
    Digest { audit: AuditId, changes_after: Position },
}

impl Query {
    /// For asking a store directly, which answers only when it has finished.
    pub fn digest(changes_after: Position) -> Self {
        Self::Digest { audit: AuditId(0), changes_after }
    }
}

/// Tells one `verify` from another, even at the same position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AuditId(pub u64);

/// A page may be shorter than its limit, to stay within the answer size limit, but a page that
/// says there is `more` is never empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Entities {
        entities: Vec<EntityState>,
        /// Removals at or before this position may have been forgotten. Copies differ in this.
        removals_after: Position,
    },
    Scanned {
        entities: Vec<(Key, EntityState)>,
        more: bool,
    },
    Hits {
        hits: Vec<(Ordinal, Key)>,
        more: bool,
    },
    History {
        changes: Vec<(Position, Write)>,
        more: bool,
    },
    /// Every matching entry through `through`.
    Events {
        entries: Vec<Entry>,
        through: Position,
    },
    Digest(Digest),
    /// Copies differ in this.
    Digesting {
        percent: u8,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum QueryError {
    #[error("this store keeps positions {oldest} to {newest}")]
    TooOld { oldest: Position, newest: Position },
    #[error("the answer is too large; ask for fewer entities or attributes")]
    TooLarge,
    #[error("this kind of store does not answer that query")]
    Unsupported,
    /// The copy is overloaded, damaged or being re-seeded. Another may answer.
    #[error("this copy of the store cannot answer now")]
    Unavailable,
}

/// The selected attributes of one entity at one position.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EntityState {
    /// Attributes written since the entity was last removed (or by that same write), by name.
    pub cells: Cells,
    /// When the whole entity was last removed, which is the version of every other attribute.
    pub removed_at: Option<Position>,
}

impl EntityState {
    /// Just after its removal.
    pub fn removed(at: Position) -> Self {
        Self { cells: Cells::default(), removed_at: Some(at) }
    }

    pub fn cell(&self, attribute: &str) -> Option<&Cell> {
        self.cells.iter().find(|cell| cell.attribute == attribute)
    }

    pub fn value(&self, attribute: &str) -> Option<&Value> {
        self.cell(attribute)?.value.as_ref()
    }
}

/// Matches the entities that meet every condition and have every word.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// `indexed` attributes and their exact values, of exactly that type.
    pub equals: Vec<(Name, Value)>,
    /// Its [`words`] must each occur in some `text` attribute.
    pub text: String,
    /// No other entity is a hit, nor has any bearing on where a page ends.
    pub fence: Fence,
}

/// Splits text into what the index matches: runs of letters and digits, in lower case.
pub fn words(text: &str) -> impl Iterator<Item = String> {
    text.split(|c: char| !c.is_alphanumeric()).filter(|w| !w.is_empty()).map(str::to_lowercase)
}

/// An entity's place in an index shard's order of hits. It is the same in every copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ordinal(pub u64);

/// Matches the keys that pass all three tests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    pub entity: Option<Key>,
    pub prefix: Key,
    pub buckets: Buckets,
}

impl Default for Filter {
    fn default() -> Self {
        Self { entity: None, prefix: Key::default(), buckets: Buckets::ALL }
    }
}

impl Filter {
    pub fn matches(&self, key: &str) -> bool {
        self.entity.as_ref().is_none_or(|entity| entity == key)
            && key.starts_with(self.prefix.as_str())
            && self.buckets.holds(key)
    }
}

/// Wrapping sums of hashes, so that shards of any size add up to the same figure. A store gives
/// each sum that it can compute, and every sum is given by two kinds of store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Every present attribute with its value and version: key-value store and archive.
    pub state: Option<u64>,
    /// Every pair of an entity and a term that finds it: key-value store and index.
    pub terms: Option<u64>,
    /// Every write after `changes_after`, with its position: archive and stream.
    pub changes: Option<u64>,
}
