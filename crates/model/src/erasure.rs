//! Erasing an entity: a removal that also hides its history, and that a purge acts on later.
//!
//! An erasure at position E is two ordinary writes of one transaction, which only a gateway can make:
//!
//! - The entity is removed, with a **marker**: a null write to its attribute [`MARKER`]. Whatever
//!   keeps writes keeps that too, and so can tell [an erasure](Write::is_erasure) from a removal.
//!   The archive begins a history at the last marker.
//! - Its entity in the **ledger** is written, under [`ledger_key`]. So the erasures can be listed by a
//!   scan, long after their changes have passed the retention.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::api::Error;
use crate::query::{Cell, CellRef, EntityState, KeyFilter};
use crate::{
    Changes, Date, Edit, Key, Position, Transaction, Value, ValueRef, Write, WriteIntent,
    WriteTarget, limits,
};

/// The attribute that an erasure writes, and that never has a value.
pub const MARKER: &str = "_meridian/erased";
/// Begins the key of every entity in the ledger.
pub const LEDGER_PREFIX: &str = "_meridian/erased/";
/// In the ledger: the key that was erased.
pub const ENTITY: &str = "_meridian/entity";
/// In the ledger: when it was erased, as RFC 3339 text.
pub const ERASED_AT: &str = "_meridian/erased_at";

/// Whether a key or an attribute's name is one that callers may read, but not write.
pub fn is_reserved(key_or_name: &str) -> bool {
    key_or_name.starts_with(limits::RESERVED_PREFIX)
}

/// The key of the entity that records this one's last erasure. The end of a very long key is replaced
/// by a hash. Only those keys have the greatest length, so no two entities share one.
pub fn ledger_key(entity: &str) -> Key {
    if LEDGER_PREFIX.len() + entity.len() < limits::KEY_BYTES {
        return [LEDGER_PREFIX, entity].into_iter().collect();
    }
    let start = ledger_prefix(entity);
    let hash = String::from_iter(Sha256::digest(entity).iter().map(|it| format!("{it:02x}")));
    format!("{start}{hash:0>width$}", width = limits::KEY_BYTES - start.len()).into()
}

/// Begins the [`ledger_key`] of every entity whose key has this prefix; and, if the prefix is very
/// long, of others.
pub fn ledger_prefix(prefix: &str) -> Key {
    const HASH_DIGITS: usize = 64;
    let kept = prefix.floor_char_boundary(limits::KEY_BYTES - LEDGER_PREFIX.len() - HASH_DIGITS);
    [LEDGER_PREFIX, &prefix[..kept]].into_iter().collect()
}

/// Matches the whole ledger.
pub fn ledger_filter() -> KeyFilter {
    KeyFilter { prefix: LEDGER_PREFIX.into(), ..KeyFilter::default() }
}

/// What a request says of an erasure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Erase {
    /// The ledger gets the cluster's date.
    Now,
    /// It repeats an erasure of this date that a restore has undone, and the ledger keeps the date.
    Again(Date),
}

impl Erase {
    /// Reads a write's `erase` and `erased_at`.
    pub fn from_fields(erase: bool, erased_at: Option<Date>) -> Result<Option<Self>, Error> {
        if !erase && erased_at.is_some() {
            return Err(Error::invalid("only a write with `erase` can have an `erased_at`"));
        }
        Ok(erase.then(|| erased_at.map_or(Self::Now, Self::Again)))
    }

    pub fn date(self) -> Option<Date> {
        if let Self::Again(date) = self { Some(date) } else { None }
    }
}

/// The last erasure of one entity, as the ledger has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Erasure {
    pub entity: Key,
    /// It says only when a purge is due. See [`Repeats`](crate::Repeats) for what names an erasure.
    pub erased_at: Date,
    /// After a restore that erased the entity again, this is later than the date suggests.
    pub position: Position,
}

impl Erasure {
    /// Reads an entity of the ledger. `None` if it records no erasure, or names an entity that is not its
    /// own, as only a write through release 0.3.0 can.
    pub fn from_ledger(key: &str, state: &EntityState) -> Option<Self> {
        let date = state.cell(ERASED_AT)?;
        Some(Self {
            entity: state.value(ENTITY)?.as_str().filter(|it| ledger_key(it) == key)?.into(),
            erased_at: date.value.as_ref()?.as_str()?.parse().ok()?,
            position: date.version,
        })
    }
}

impl Changes {
    /// The same changes and the marker, in order of name as a transaction's are. They have no mark.
    #[must_use]
    pub fn with_marker(&self) -> Self {
        let mut changes = Vec::from_iter(self.iter().chain([(MARKER, None)]));
        changes.sort_by_key(|(name, _)| *name);
        changes.into_iter().collect()
    }
}

impl Write {
    /// The write that erases an entity.
    pub fn erasure(entity: impl Into<Key>) -> Self {
        Self { entity: entity.into(), removed: true, changes: Changes::default().with_marker() }
    }

    /// Whether it has the marker. The same transaction may have gone on to write other attributes.
    pub fn is_erasure(&self) -> bool {
        self.removed && self.changes.get(MARKER).is_some()
    }

    /// Its changes as callers are shown them, which is without the marker.
    pub fn shown_changes(&self) -> impl Iterator<Item = (&str, Option<ValueRef<'_>>)> {
        self.changes.iter().filter(|(name, _)| !(self.removed && *name == MARKER))
    }
}

/// Whether a stored cell is the marker. Stores keep it, and leave it out of their answers.
#[inline]
pub fn is_marker((name, _, value, _): CellRef<'_>) -> bool {
    value.is_none() && name == MARKER
}

impl EntityState {
    /// Its cells as callers are shown them. In an upgrade, a store of release 0.4.0 gives the marker too.
    pub fn shown_cells(&self) -> impl Iterator<Item = &Cell> {
        self.cells.iter().filter(|cell| !is_marker(cell.as_ref()))
    }
}

impl WriteIntent {
    pub fn erasure(entity: impl Into<Key>, erase: Erase) -> Self {
        let target = WriteTarget::Key(entity.into());
        Self { target, remove: true, edits: Vec::new(), set_as_of: None, erase: Some(erase) }
    }

    /// The writes of the marker and the ledger, if this is an erasure.
    pub(crate) fn erasure_records(&self, today: Date) -> Option<[Self; 2]> {
        let (Some(erase), WriteTarget::Key(entity)) = (self.erase, &self.target) else {
            return None;
        };
        let write = |key, edits| Self {
            target: WriteTarget::Key(key),
            remove: false,
            edits,
            set_as_of: None,
            erase: None,
        };
        let date = erase.date().unwrap_or(today).to_string();
        let record = [(ENTITY, Value::from(entity.clone())), (ERASED_AT, date.into())];
        Some([
            write(entity.clone(), vec![(MARKER.into(), Edit::Remove)]),
            write(ledger_key(entity), record.map(|(name, it)| (name.into(), Edit::Set(it))).into()),
        ])
    }
}

impl Transaction {
    pub fn erases(&self) -> bool {
        self.writes.iter().any(|intent| intent.erase.is_some())
    }

    /// Turns each erasure into a removal, a marker and an entity of the ledger. A gateway calls this
    /// after it has taken the request's fingerprint, and before it logs the transaction.
    ///
    /// The new writes go last, so that no later removal of the entity can drop its marker, and each
    /// [`AfterWrites`](crate::Condition::AfterWrites) still counts the same writes.
    pub fn record_erasures(&mut self, today: Date) {
        let records = self.writes.iter().filter_map(|intent| intent.erasure_records(today));
        let records = Vec::from_iter(records.flatten());
        self.writes.iter_mut().for_each(|intent| intent.erase = None);
        self.writes.extend(records);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_key_has_a_ledger_key_of_its_own_that_fits() {
        let longest_plain = limits::KEY_BYTES - LEDGER_PREFIX.len() - 1;
        let lengths = [1, longest_plain, longest_plain + 1, limits::KEY_BYTES];
        let keys = BTreeSet::from(lengths.map(|length| ledger_key(&"k".repeat(length))));
        assert_eq!(keys.len(), lengths.len());
        assert!(keys.iter().all(|it| it.len() <= limits::KEY_BYTES && ledger_filter().matches(it)));
        let accented = "é".repeat(limits::KEY_BYTES / 2);
        assert_eq!(ledger_key(&accented).len(), limits::KEY_BYTES);
        assert!(ledger_key(&accented).starts_with(ledger_prefix(&accented[..500]).as_str()));
        assert_eq!(ledger_key("person/7"), "_meridian/erased/person/7");
    }

    #[test]
    fn a_request_costs_what_the_transaction_that_is_logged_does() {
        let writes = vec![
            WriteIntent::erasure("person/7", Erase::Now),
            WriteIntent::erasure("k".repeat(limits::KEY_BYTES), Erase::Again(Date::ZERO)),
        ];
        let mut transaction = Transaction { writes, ..Transaction::default() };
        let asked = transaction.cost();
        transaction.record_erasures(Date::from_micros(1_800_000_000_123_456));
        assert_eq!((transaction.writes.len(), transaction.erases()), (6, false));
        assert_eq!(transaction.cost(), asked);
    }
}
