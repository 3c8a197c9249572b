//! The conflict index: the last few seconds of committed writes, searchable by entity and by field.
//!
//! The certifier keeps one for transactions' writes. Plain writes are in the [screens](crate::Screen).
//!
//! **What a search finds, and what it is charged, depend only on the writes to its entity between
//! its two positions.** So they are the same whatever else an index holds, and whenever it started.

mod pages;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use meridian_model::{Field, Name, Position, Selection, ValueRef, Write, codec, cost};
use meridian_protocol::LastWrite;

use self::pages::{Number, Pages};
use crate::budget::{BudgetExceeded, TransactionBudget};

/// Nearly every search goes back a fraction of a second, in which fewer writes than this arrive. So
/// most searches end at the head of their hash chain.
const CHAINS: usize = 1 << 17;

#[derive(Debug)]
struct WriteLink {
    position: Position,
    write: Write,
    /// The next older link in the same chain.
    previous: ChainPointer,
    /// The last [`FieldLink`] of this write, or of an earlier one if it has none.
    last_field: Number,
}

/// Includes the link's position, so that a search need not load a link that is too old.
type ChainPointer = (Number, Position);

/// One attribute of a write, or its removal of the entity, which comes first. It is packed, since
/// an attribute may take as little as three bytes in the log. A fold's weight counts its eight.
#[derive(Clone, Copy, Debug)]
struct FieldLink {
    /// How far back the next older link in the same chain is; 0 if none is held.
    back: u32,
    /// More bits of the hash, which rule out nearly all the other fields in the chain.
    tag: u8,
    /// Where the attribute starts in its write's changes.
    offset: [u8; 3],
}

impl FieldLink {
    fn previous(self, own: Number) -> Number {
        if self.back == 0 { 0 } else { own - Number::from(self.back) }
    }

    fn offset(self) -> usize {
        let [low, middle, high] = self.offset;
        u32::from_le_bytes([low, middle, high, 0]) as usize
    }
}

/// An entity and one of its attributes, or `None` for its removal.
type FieldKey<'a> = (&'a str, Option<&'a str>);

/// Each field that a write has a link for, with its offset.
fn fields_of(write: &Write) -> impl Iterator<Item = (FieldKey<'_>, usize)> {
    let named = write.changes.names_and_offsets().map(|(name, offset)| (Some(name), offset));
    let all = write.removed.then_some((None, 0)).into_iter().chain(named);
    all.map(|(name, offset)| ((write.entity.as_str(), name), offset))
}

/// A field's link, and what it stands for.
#[derive(Clone, Copy)]
struct FieldWrite<'a> {
    number: Number,
    position: Position,
    /// Still encoded; `None` for a removal.
    value: Option<&'a [u8]>,
}

/// Writes in position order, chained by the hash of their entity's key; and the fields of those
/// writes, chained by the hash of key and name. Adding a link updates one chain head, and forgetting
/// it updates none. The hash is seeded at random, so callers cannot flood one chain; it affects only
/// how long a search takes.
#[derive(Debug)]
pub(crate) struct RecentWrites {
    writes: Pages<WriteLink>,
    write_heads: Box<[ChainPointer]>,
    fields: Pages<FieldLink>,
    field_heads: Box<[Number]>,
    hasher: RandomState,
}

impl Default for RecentWrites {
    fn default() -> Self {
        Self::with_chains(CHAINS)
    }
}

/// What was last written to some of an entity's attributes in some span of the log.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct LastWrites {
    pub attributes: Vec<LastWrite>,
    /// The entity's last removal. Only a search of the whole entity reports it; for a named
    /// attribute it is a write like any other.
    pub removed_at: Option<Position>,
}

impl LastWrites {
    fn add(
        &mut self,
        (entity, name): (&str, &str),
        (position, value): (Position, Option<ValueRef<'_>>),
        budget: &mut TransactionBudget,
    ) -> Result<(), BudgetExceeded> {
        budget.copy(entity.len() + cost::attribute(name, value))?;
        let (attribute, value) = (name.into(), value.map(ValueRef::to_owned));
        self.attributes.push(LastWrite { attribute, position, value });
        Ok(())
    }
}

impl RecentWrites {
    fn with_chains(chains: usize) -> Self {
        assert!(chains.is_power_of_two());
        let (writes, fields, hasher) = Default::default();
        let write_heads = vec![ChainPointer::default(); chains].into();
        Self { writes, write_heads, fields, field_heads: vec![0; 2 * chains].into(), hasher }
    }

    pub(crate) fn remember(&mut self, position: Position, write: Write) {
        assert!(self.last_position() <= Some(position), "writes are remembered in order");
        for (key, offset) in fields_of(&write) {
            assert!(offset < 1 << 24, "a write is no larger than a request");
            let ((chain, tag), [low, middle, high, ..]) = (self.hash(key), offset.to_le_bytes());
            let number = self.fields.last() + 1;
            let previous = std::mem::replace(&mut self.field_heads[chain], number);
            let back = if previous > self.fields.forgotten() { number - previous } else { 0 };
            let back = back.try_into().expect("a window's weight bounds its fields");
            self.fields.push(FieldLink { back, tag, offset: [low, middle, high] });
        }
        let (chain, last_field) = (self.chain_of(&write.entity), self.fields.last());
        let previous = self.write_heads[chain];
        let number = self.writes.push(WriteLink { position, write, previous, last_field });
        self.write_heads[chain] = (number, position);
    }

    pub(crate) fn last_position(&self) -> Option<Position> {
        self.writes.get(self.writes.last()).map(|link| link.position)
    }

    pub(crate) fn forget_through(&mut self, through: Position) {
        self.fields.forget_through(self.last_field_through(through));
        self.writes.forget_through(self.writes.last_where(|link| link.position <= through));
    }

    /// Brings the head of the entity's chain into the processor's cache.
    pub(crate) fn prefetch(&self, entity: &str) {
        std::hint::black_box(self.write_heads[self.chain_of(entity)]);
    }

    pub(crate) fn search(&self) -> RecentSearch<'_> {
        RecentSearch { recent: self, write_heads: BTreeMap::new(), field_heads: BTreeMap::new() }
    }

    /// Whether the field was written at `position` or later. It decodes no value, so its cost does
    /// not depend on what was written.
    pub(crate) fn is_written_from(&self, field: &Field, position: Position) -> bool {
        let span = (self.last_field_through(position.previous()), self.fields.last());
        let mut keys = [Some(field.attribute.as_str()), None].into_iter();
        keys.any(|name| self.search().last_write((&field.entity, name), span).is_some())
    }

    /// The links from `newest` back to just after a position. Entities that hash alike share a chain.
    fn chain(&self, newest: ChainPointer, after: Position) -> impl Iterator<Item = &WriteLink> {
        let follow =
            move |(number, position)| self.writes.get((position > after).then_some(number)?);
        std::iter::successors(follow(newest), move |newer| follow(newer.previous))
    }

    /// The same for fields, back to just after a link.
    fn field_chain(
        &self,
        newest: Number,
        after: Number,
    ) -> impl Iterator<Item = (Number, FieldLink)> {
        let follow =
            move |number| Some((number, *self.fields.get((number > after).then_some(number)?)?));
        std::iter::successors(follow(newest), move |(own, link)| follow(link.previous(*own)))
    }

    fn last_field_through(&self, position: Position) -> Number {
        let last = self.writes.get(self.writes.last_where(|link| link.position <= position));
        last.map_or(self.fields.forgotten(), |link| link.last_field)
    }

    /// `None` if the link is for another key.
    fn resolve(&self, key: FieldKey<'_>, number: Number) -> Option<FieldWrite<'_>> {
        let offset = |number| self.fields.get(number).expect("its write is held").offset();
        let earlier = self.writes.last_where(|link| link.last_field < number);
        let before = self.writes.get(earlier).map_or(self.fields.forgotten(), |it| it.last_field);
        let WriteLink { position, write, last_field, .. } =
            self.writes.get(earlier + 1).expect("a field is forgotten with its write");
        let (mut name, mut value) = (None, None);
        if !(write.removed && number == before + 1) {
            let changes = write.changes.as_bytes();
            let end = if number == *last_field { changes.len() } else { offset(number + 1) };
            let mut rest = &changes[offset(number)..end];
            name = Some(codec::take(&mut rest).expect("changes are well formed"));
            value = Some(rest);
        }
        let found = FieldWrite { number, position: *position, value };
        ((write.entity.as_str(), name) == key).then_some(found)
    }

    fn chain_of(&self, entity: &str) -> usize {
        self.hasher.hash_one(entity) as usize & (self.write_heads.len() - 1)
    }

    /// A field's chain and tag.
    fn hash(&self, key: FieldKey<'_>) -> (usize, u8) {
        let hash = self.hasher.hash_one(key);
        (hash as usize & (self.field_heads.len() - 1), (hash >> 56) as u8)
    }
}

/// A series of lookups, **each with an upper bound no later than that of the one before**.
///
/// A screen may hold writes past a lookup's upper bound. Screens differ in how many, so charging
/// for them would make verdicts differ. Instead the series skips each such write only once.
pub(crate) struct RecentSearch<'a> {
    recent: &'a RecentWrites,
    /// Where to enter each chain whose newest links have been skipped.
    write_heads: BTreeMap<usize, ChainPointer>,
    field_heads: BTreeMap<usize, Number>,
}

impl<'a> RecentSearch<'a> {
    /// The last write to each selected attribute strictly between two positions, in no set order.
    pub(crate) fn last_writes(
        &mut self,
        entity: &str,
        selection: &Selection,
        (after, before): (Position, Position),
        budget: &mut TransactionBudget,
    ) -> Result<LastWrites, BudgetExceeded> {
        let span = self.recent.chain(self.newest_before(entity, before), after);
        let mut span = span.filter(|link| link.write.entity == entity).peekable();
        match selection {
            _ if span.peek().is_none() => Ok(LastWrites::default()),
            Selection::All => scan(span, budget),
            Selection::Only(names) => self.look_up(entity, names, (after, before), budget),
        }
    }

    /// A transaction's cost counts each name that it asks for, so only what is found is charged.
    fn look_up(
        &mut self,
        entity: &str,
        names: &[Name],
        (after, before): (Position, Position),
        budget: &mut TransactionBudget,
    ) -> Result<LastWrites, BudgetExceeded> {
        let [after, through] =
            [after, before.previous()].map(|position| self.recent.last_field_through(position));
        let removal = self.last_write((entity, None), (after, through));
        let span = (removal.map_or(after, |removal| removal.number), through);
        let mut found = LastWrites::default();
        for name in BTreeSet::from_iter(names.iter().map(Name::as_str)) {
            let Some(last) = self.last_write((entity, Some(name)), span).or(removal) else {
                continue;
            };
            let mut value = None;
            if let Some(encoded) = last.value {
                budget.scan_write(encoded.len())?;
                value = codec::decode(encoded).expect("changes are well formed");
            }
            found.add((entity, name), (last.position, value), budget)?;
        }
        Ok(found)
    }

    /// Among the field links after one, and through another.
    fn last_write(
        &mut self,
        key: FieldKey<'_>,
        (after, through): (Number, Number),
    ) -> Option<FieldWrite<'a>> {
        let (recent, (chain, tag)) = (self.recent, self.recent.hash(key));
        let mut newest = self.field_heads.get(&chain).copied().unwrap_or(recent.field_heads[chain]);
        if let Some((own, oldest)) = recent.field_chain(newest, through).last() {
            newest = oldest.previous(own);
            self.field_heads.insert(chain, newest);
        }
        let mut alike = recent.field_chain(newest, after).filter(|(_, link)| link.tag == tag);
        alike.find_map(|(number, _)| recent.resolve(key, number))
    }

    fn newest_before(&mut self, entity: &str, before: Position) -> ChainPointer {
        let chain = self.recent.chain_of(entity);
        let head = self.recent.write_heads[chain];
        let mut newest = self.write_heads.get(&chain).copied().unwrap_or(head);
        if newest.1 >= before {
            let later = self.recent.chain(newest, before.previous());
            newest = later.last().map_or(newest, |oldest| oldest.previous);
            self.write_heads.insert(chain, newest);
        }
        newest
    }
}

/// The last write to every attribute, given one entity's writes from the newest back.
fn scan<'a>(
    links: impl Iterator<Item = &'a WriteLink>,
    budget: &mut TransactionBudget,
) -> Result<LastWrites, BudgetExceeded> {
    let (mut found, mut names) = (LastWrites::default(), BTreeSet::new());
    for WriteLink { position, write, .. } in links {
        budget.scan_write(write.changes.as_bytes().len())?;
        for (name, value) in write.changes.iter() {
            budget.scan_attribute()?;
            if names.insert(name) {
                found.add((&write.entity, name), (*position, value), budget)?;
            }
        }
        if write.removed {
            found.removed_at = Some(*position);
            break;
        }
    }
    Ok(found)
}
