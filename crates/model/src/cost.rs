//! What a request costs: the one measure by which every stage charges for it, before working on it.
//!
//! A cost is in bytes. It counts the keys, names and values, and [`ATTRIBUTE_OVERHEAD`] for each
//! attribute, since two bytes on the wire can be a hundred in memory. **Verdicts depend on costs,
//! so they come from the data and the constants here, and never from how a build lays out its
//! types.** To change one is to change the log's format.

use crate::api::{Call, PendingValue};
use crate::query::{Query, Search};
use crate::{
    Attributes, Changes, Condition, Conflict, Date, Edit, Field, Key, Name, SearchRead, Selection,
    Test, Transaction, ValueRef, WriteIntent, WriteTarget, limits,
};

/// Charged for each attribute that is named, written or found: about its size once decoded.
pub const ATTRIBUTE_OVERHEAD: usize = 96;
/// Charged for each hit of a transaction's search, besides its key.
const HIT_OVERHEAD: usize = 32;
/// From this cost on, a request is *heavy*: it queues with others of its size, and light ones pass
/// it.
pub const HEAVY: usize = 16 << 10;
/// The same threshold for writes and transactions. It is lower, since the log is slower than any
/// node.
pub const HEAVY_CHANGE: usize = HEAVY / 4;
pub const CHANGE_CLASSES: usize = SIZE_CLASSES + 1;
/// The most that one write or transaction is charged.
pub const MAX_COST: usize = 16 << 20;
/// Each size class is four times the last, and the last has no end.
pub const SIZE_CLASSES: usize = 5;
/// Each word of a `text` attribute is an index entry, and words are about six bytes long. So beyond
/// this much text in one request, each byte costs `TEXT_FACTOR` times as much.
const FREE_TEXT_BYTES: usize = 1 << 10;
const TEXT_FACTOR: usize = 16;

/// `None` for a light request.
pub fn size_class(cost: usize) -> Option<usize> {
    let class = (cost / HEAVY).checked_ilog(4)?;
    Some((class as usize).min(SIZE_CLASSES - 1))
}

/// `None` for a light write or transaction.
pub fn change_class(cost: usize) -> Option<usize> {
    (cost >= HEAVY_CHANGE).then(|| size_class(cost).map_or(0, |class| class + 1))
}

/// How much of a pool of memory a request must leave free for smaller ones. Heavy requests leave a
/// quarter, and the heaviest a half, but any one of them may have a pool that is otherwise empty.
pub fn headroom(cost: usize, pool: usize) -> usize {
    if cost < HEAVY {
        return 0;
    }
    (pool / 4 + (pool / 4).min(cost.saturating_mul(8))).min(pool.saturating_sub(cost))
}

/// The cost of one attribute, without its entity's key.
#[inline]
pub fn attribute(name: &str, value: Option<ValueRef<'_>>) -> usize {
    ATTRIBUTE_OVERHEAD + name.len() + value.map_or(0, ValueRef::size)
}

/// With its entity's key.
pub fn pending_value((field, value): &PendingValue) -> usize {
    field.entity.len() + attribute(&field.attribute, value.as_ref().map(crate::Value::as_ref))
}

/// What it costs to index values of these sizes under these names, on top of their bytes.
pub fn indexing<'a>(
    attributes: &Attributes,
    values: impl Iterator<Item = (&'a str, usize)>,
) -> usize {
    let text = values.filter(|(name, _)| attributes.is_text(name)).map(|(_, size)| size);
    let bytes = text.fold(0, |sum, size| limits::REQUEST_BYTES.min(sum + size));
    bytes.saturating_sub(FREE_TEXT_BYTES) * (TEXT_FACTOR - 1)
}

/// The cost of a plain write, including its indexing.
pub fn write(attributes: &Attributes, entity: &Key, changes: &Changes) -> usize {
    let cost = entity.len() + changes.cost();
    if changes.as_bytes().len() <= FREE_TEXT_BYTES {
        return cost;
    }
    let values = changes.iter().map(|(name, value)| (name, value.map_or(0, ValueRef::size)));
    MAX_COST.min(cost + indexing(attributes, values))
}

impl Call {
    /// The memory that the call takes. That is its cost, except that a plain write stays encoded,
    /// and that a search keeps its page token, both as text and decoded.
    pub fn memory(&self) -> usize {
        match self {
            Self::Write { entity, changes, .. } => entity.len() + changes.as_bytes().len(),
            Self::Writes { writes, .. } => {
                writes.iter().map(|it| it.entity.len() + it.changes.as_bytes().len()).sum()
            }
            Self::Search { page: Some(token), .. } => self.cost() + 2 * token.0.len(),
            _ => self.cost(),
        }
    }

    /// The cost of the request alone. Its results are charged when they are known.
    pub fn cost(&self) -> usize {
        match self {
            Self::Write { entity, changes, .. } => entity.len() + changes.cost(),
            Self::Writes { writes, .. } => {
                writes.iter().map(|it| it.entity.len() + it.changes.cost()).sum()
            }
            Self::Transact { transaction, .. } => transaction.cost(),
            Self::Read { entities, .. } => entities.iter().map(|(key, it)| read(key, it)).sum(),
            Self::PipelinedRead { entities, rehearsal, .. } => {
                let announced = rehearsal.announced().iter().map(pending_value);
                entities.iter().map(|(key, it)| read(key, it)).chain(announced).sum()
            }
            Self::Search { search, .. } => search.cost(),
            Self::Import { recipe } => recipe.len(),
            Self::History { .. }
            | Self::Scan { .. }
            | Self::Events { .. }
            | Self::Verify { .. }
            | Self::Stamp => 0,
        }
    }
}

impl Query {
    /// The cost of the query alone, without its results.
    pub fn cost(&self) -> usize {
        match self {
            Self::Get(entities) => entities.iter().map(|(key, it)| read(key, it)).sum(),
            Self::Conflicts(reads) => reads.iter().map(|it| read(&it.entity, &it.attributes)).sum(),
            Self::Search { search, .. } => search.cost(),
            Self::Select { search, after, .. } => {
                let value = after.as_ref().and_then(|hit| hit.value.as_ref());
                search.cost() + value.map_or(0, |it| it.0.len())
            }
            Self::Scan { .. }
            | Self::ScanWithMarks { .. }
            | Self::History { .. }
            | Self::Events { .. }
            | Self::Digest { .. }
            | Self::ChangedKeys { .. }
            | Self::PositionAt(_) => 0,
        }
    }
}

impl Search {
    pub fn cost(&self) -> usize {
        let terms = self.equals.iter().map(|(name, it)| attribute(name, Some(it.as_ref())));
        let filters = self.filters.iter().flat_map(|(name, filter)| {
            filter.operands().iter().map(|it| attribute(name, Some(it.as_ref())))
        });
        let names = self.attributes.iter().map(|name| attribute(name, None));
        self.text.len() + terms.chain(filters).chain(names).sum::<usize>()
    }
}

impl Changes {
    pub fn cost(&self) -> usize {
        self.iter().map(|(name, value)| attribute(name, value)).sum()
    }
}

impl Conflict {
    pub fn cost(&self) -> usize {
        ATTRIBUTE_OVERHEAD + self.size()
    }
}

impl SearchRead {
    fn cost(&self) -> usize {
        let hits = self.hits.iter().map(|hit| HIT_OVERHEAD + hit.len());
        let key_scope = self.key_scope.prefixes().iter().map(Key::len);
        let changed = self.recheck.iter().flat_map(|it| &it.changed).map(Conflict::cost);
        attribute(&self.attribute, Some(self.equals.as_ref()))
            + hits.chain(key_scope).chain(changed).sum::<usize>()
    }
}

impl Transaction {
    /// Excludes the values that the transaction reads or copies.
    pub fn cost(&self) -> usize {
        let reads = self.reads.iter().map(|it| read(&it.entity, &it.attributes));
        let reads = reads.chain(self.searches.iter().map(SearchRead::cost));
        let conditions = self.conditions.iter().map(condition);
        let key_scope = self.key_scope.prefixes().iter().map(Key::len);
        reads.chain(conditions).chain(self.writes.iter().map(intent)).chain(key_scope).sum()
    }
}

/// The cost of naming some of an entity's attributes.
pub fn read(entity: &Key, attributes: &Selection) -> usize {
    entity.len()
        + match attributes {
            Selection::All => ATTRIBUTE_OVERHEAD,
            Selection::Only(names) => names.iter().map(|name| attribute(name, None)).sum(),
        }
}

fn field(Field { entity, attribute: name }: &Field) -> usize {
    entity.len() + attribute(name, None)
}

fn condition(it: &Condition) -> usize {
    match it {
        Condition::All(parts) | Condition::Any(parts) | Condition::AfterWrites(_, parts) => {
            ATTRIBUTE_OVERHEAD + parts.iter().map(condition).sum::<usize>()
        }
        Condition::Test(tested, Test::Absent | Test::Present | Test::Pending(None)) => {
            field(tested)
        }
        Condition::Test(
            tested,
            Test::Equals(value)
            | Test::NotEquals(value)
            | Test::LessThan(value)
            | Test::AtMost(value)
            | Test::GreaterThan(value)
            | Test::AtLeast(value)
            | Test::Pending(Some(value)),
        ) => field(tested) + value.size(),
    }
}

fn intent(it @ WriteIntent { target, remove, edits, .. }: &WriteIntent) -> usize {
    // Every date is as long as any other.
    let records = it.erasure_records(Date::ZERO).map_or(0, |it| it.iter().map(intent).sum());
    let target = match target {
        WriteTarget::Key(key) => key.len(),
        WriteTarget::From(pointer) => field(pointer),
    };
    let edit = |(name, edit): &(Name, Edit)| {
        attribute(name, None)
            + match edit {
                Edit::Set(value) => value.size(),
                Edit::Remove => 0,
                // An add also reads the attribute, which repeats the key.
                Edit::Add(amount) | Edit::ChainedAdd(amount) => target + amount.size(),
                Edit::Copy(source) => field(source),
            }
    };
    let edits: usize = edits.iter().map(edit).sum();
    target + usize::from(*remove) * ATTRIBUTE_OVERHEAD + edits + records
}
