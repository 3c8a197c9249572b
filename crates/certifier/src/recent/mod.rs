//! The certifier's conflict index: the writes of the transactions in the conflict window, searchable
//! by entity, by field and by value.
//!
//! **What a search finds, and what it is charged, depend only on the writes to its entity after its
//! position.** So they are the same whatever else an index holds, and whenever it started.

mod arena;
mod pages;
#[cfg(test)]
mod tests;
mod values;

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::fast::RandomState;
use meridian_model::{Changes, Conflict, Field, Position, Precedence, ValueRef, codec, cost};
use meridian_protocol::dependencies::Dependency;
use meridian_protocol::flat::{FlatWrite, Rows};

use self::arena::{Arena, Place};
use self::pages::{Number, Pages};
use self::values::ValueIndex;
use crate::budget::{BudgetExceeded, TransactionBudget};

/// Nearly every search goes back a fraction of a second, in which fewer writes than this arrive. So
/// most searches end at the head of their hash chain.
const CHAINS: usize = 1 << 17;
const PREFETCHED_LINKS: usize = 6;

#[derive(Debug)]
struct WriteLink {
    position: Position,
    /// Of the write's encoding.
    place: Place,
    /// More bits of the key's hash, which rule out nearly all the other entities in the chain.
    tag: u32,
    /// How far back the next older link in the same chain is, and its position.
    back: u32,
    previous_position: Position,
}

impl WriteLink {
    #[inline]
    fn previous(&self, own: Number) -> ChainPointer {
        (step_back(own, self.back), self.previous_position)
    }
}

/// Includes the link's position, so that a search need not load a link that is too old.
type ChainPointer = (Number, Position);

/// One attribute of a write, or its removal of the entity.
#[derive(Clone, Copy, Debug)]
struct FieldLink {
    write: Number,
    back: u32,
    /// Where the attribute starts in its write's changes; or [`REMOVAL`].
    offset: u32,
}

const REMOVAL: u32 = u32::MAX;

/// The last write to an attribute; or, with none, the last removal of an entity that was read whole.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct FoundWrite<'a> {
    pub attribute: Option<&'a str>,
    pub position: Position,
    pub value: Option<ValueRef<'a>>,
    pub precedence: Precedence,
}

impl FoundWrite<'_> {
    pub(crate) fn to_conflict(self, entity: &str) -> Conflict {
        Conflict {
            entity: entity.into(),
            attribute: self.attribute.map(Into::into),
            overtaken_at: self.position,
            value: self.value.map(ValueRef::to_owned),
        }
    }
}

/// A key, with its hash.
#[derive(Clone, Copy)]
struct Entity<'a> {
    key: &'a [u8],
    hash: u64,
}

impl Entity<'_> {
    fn chain(self) -> usize {
        self.hash as usize % CHAINS
    }

    fn tag(self) -> u32 {
        (self.hash >> 32) as u32
    }
}

/// Writes in position order, chained by the hash of their entity's key; and the fields of those
/// writes, chained by the hash of key and name. Adding a link updates one chain head, and forgetting
/// it updates none. The hash is seeded at random, so callers cannot flood one chain. It affects only
/// how long a search takes, since **every hit is confirmed on the bytes of its key and name.**
#[derive(Debug)]
pub(crate) struct RecentWrites {
    encodings: Arena,
    writes: Pages<WriteLink>,
    write_heads: Box<[ChainPointer]>,
    fields: Pages<FieldLink>,
    field_heads: Box<[Number]>,
    values: ValueIndex,
    hasher: RandomState,
    /// Tests clear some, so that hashes collide.
    hash_bits: u64,
}

impl Default for RecentWrites {
    fn default() -> Self {
        let (encodings, writes, fields, values, hasher) = Default::default();
        let write_heads = vec![ChainPointer::default(); CHAINS].into();
        let field_heads = vec![0; 2 * CHAINS].into();
        Self {
            encodings,
            writes,
            write_heads,
            fields,
            field_heads,
            values,
            hasher,
            hash_bits: u64::MAX,
        }
    }
}

/// How far back from the next link `previous` is; 0 if it is not held.
#[inline]
fn distance<T>(links: &Pages<T>, previous: Number) -> u32 {
    let back = if previous > links.forgotten() { links.last() + 1 - previous } else { 0 };
    back.try_into().expect("a window's weight bounds its links")
}

#[inline]
fn step_back(own: Number, back: u32) -> Number {
    if back == 0 { 0 } else { own - Number::from(back) }
}

impl RecentWrites {
    pub(crate) fn remember(&mut self, position: Position, write: FlatWrite<'_>) {
        let last = self.writes.get(self.writes.last());
        assert!(last.is_none_or(|it| it.position <= position), "writes are remembered in order");
        let entity = self.entity(write.entity);
        let head = &mut self.write_heads[entity.chain()];
        let (back, previous_position) = (distance(&self.writes, head.0), head.1);
        let (place, tag) = (self.encodings.push(write.encoding), entity.tag());
        let number = self.writes.push(WriteLink { position, place, tag, back, previous_position });
        *head = (number, position);
        let mut link = |name, offset| {
            let head = &mut self.field_heads[self.field_chain(entity, name)];
            let back = distance(&self.fields, *head);
            *head = self.fields.push(FieldLink { write: number, back, offset });
        };
        if write.removed {
            link(None, REMOVAL);
        }
        Changes::split(write.changes).for_each(|it| link(Some(it.name), it.offset as u32));
    }

    pub(crate) fn forget_through(&mut self, through: Position) {
        let last = self.writes.last_where(|link| link.position <= through);
        self.writes.forget_through(last);
        self.values.forget_through(last);
        self.fields.forget_through(self.fields.last_where(|link| link.write <= last));
        self.encodings.keep_from(self.writes.get(last + 1).map(|link| link.place));
    }

    #[inline]
    pub(crate) fn plan_search(&self, dependency: Dependency<'_>, plan: &mut PrefetchPlan) {
        plan.entities.push((self.entity(dependency.entity.as_bytes()).chain(), dependency.after));
    }

    #[inline]
    pub(crate) fn plan_write<'a>(
        &self,
        entity: &str,
        names: impl Iterator<Item = &'a str>,
        plan: &mut PrefetchPlan,
    ) {
        let entity = self.entity(entity.as_bytes());
        plan.entities.push((entity.chain(), Position(u64::MAX)));
        plan.fields.extend(names.map(|name| self.field_chain(entity, Some(name.as_bytes()))));
    }

    /// Brings the planned chains' heads into the processor's cache, and then the first links that
    /// searches will pass, one from every chain at a time.
    pub(crate) fn prefetch(&self, PrefetchPlan { entities, fields, walks }: &mut PrefetchPlan) {
        walks.clear();
        walks.extend(entities.drain(..).map(|(chain, after)| (self.write_heads[chain], after)));
        black_box(fields.drain(..).fold(0, |all, chain| all ^ self.field_heads[chain]));
        for _ in 0..PREFETCHED_LINKS {
            walks.retain(|((_, position), after)| position > after);
            for (pointer, _) in walks.iter_mut() {
                let link = self.writes.get(pointer.0);
                *pointer = link.map(|link| link.previous(pointer.0)).unwrap_or_default();
            }
        }
    }

    /// Whether the field was written at `position` or later. It decodes no value, so its cost does
    /// not depend on what was written.
    pub(crate) fn is_written_from(&self, field: &Field, position: Position) -> bool {
        let entity = self.entity(field.entity.as_bytes());
        let mut names = [Some(field.attribute.as_bytes()), None].into_iter();
        names.any(|name| self.last_write(entity, name, position.previous()).is_some())
    }

    /// Reports the last write to each of a dependency's attributes, in no set order.
    #[inline]
    pub(crate) fn search<'a>(
        &'a self,
        Dependency { entity, names, after, .. }: Dependency<'a>,
        budget: &mut TransactionBudget,
        report: &mut dyn FnMut(FoundWrite<'a>),
    ) -> Result<(), BudgetExceeded> {
        let entity = self.entity(entity.as_bytes());
        if self.writes_to(entity, after).next().is_none() {
            return Ok(());
        }
        let mut search = Search { index: self, entity, after, budget, report };
        match names {
            None => search.scan(),
            Some(names) => search.look_up(names),
        }
    }

    /// From the newest back.
    #[inline]
    fn writes_to(
        &self,
        entity: Entity<'_>,
        after: Position,
    ) -> impl Iterator<Item = (Position, FlatWrite<'_>)> {
        let (mut number, mut position) = self.write_heads[entity.chain()];
        std::iter::from_fn(move || {
            while position > after {
                let link = self.writes.get(number)?;
                (number, position) = link.previous(number);
                if let Some(write) = self.confirm(link, entity) {
                    return Some((link.position, write));
                }
            }
            None
        })
    }

    /// The last write to an attribute, with its encoded value; or with `None`, the last removal.
    fn last_write(
        &self,
        entity: Entity<'_>,
        name: Option<&[u8]>,
        after: Position,
    ) -> Option<(Position, Precedence, Option<&[u8]>)> {
        let mut number = self.field_heads[self.field_chain(entity, name)];
        loop {
            let FieldLink { write, back, offset } = *self.fields.get(number)?;
            let link = self.writes.get(write).filter(|link| link.position > after)?;
            number = step_back(number, back);
            let Some(write) = self.confirm(link, entity) else { continue };
            let rest = (offset != REMOVAL).then(|| &write.changes[offset as usize..]);
            let change = rest.map(|it| Changes::split(it).next().expect("a change starts there"));
            if change.map(|it| it.name) == name {
                // An attribute that is removed with its entity keeps no mark.
                let precedence = change.map(|_| Precedence::split(write.changes).0);
                return Some((
                    link.position,
                    precedence.unwrap_or_default(),
                    change.map(|it| it.value),
                ));
            }
        }
    }

    /// The link's write, if it is to this entity.
    #[inline]
    fn confirm(&self, link: &WriteLink, entity: Entity<'_>) -> Option<FlatWrite<'_>> {
        let write = || FlatWrite::first(self.encodings.starting_at(link.place));
        (link.tag == entity.tag()).then(write).filter(|write| write.entity == entity.key)
    }

    #[inline]
    fn entity<'a>(&self, key: &'a [u8]) -> Entity<'a> {
        Entity { key, hash: self.hasher.hash_one(key) & self.hash_bits }
    }

    #[inline]
    fn field_chain(&self, entity: Entity<'_>, name: Option<&[u8]>) -> usize {
        let hash = self.hasher.hash_one((entity.hash, name.unwrap_or_default()));
        (hash & self.hash_bits) as usize % (2 * CHAINS)
    }
}

/// The chains that the next few transactions will touch.
#[derive(Debug, Default)]
pub(crate) struct PrefetchPlan {
    /// Each with the position that it will be searched back to.
    entities: Vec<(usize, Position)>,
    walks: Vec<(ChainPointer, Position)>,
    fields: Vec<usize>,
}

/// Of an entity that has been written since the position `after`.
struct Search<'a, 'b> {
    index: &'a RecentWrites,
    entity: Entity<'a>,
    after: Position,
    budget: &'b mut TransactionBudget,
    report: &'b mut dyn FnMut(FoundWrite<'a>),
}

impl<'a> Search<'a, '_> {
    /// A transaction's cost counts each name that it asks for, so only what is found is charged. To a
    /// named attribute, a removal is a write like any other.
    fn look_up(&mut self, names: &[&'a str]) -> Result<(), BudgetExceeded> {
        let Self { index, entity, after, .. } = *self;
        let removal = index.last_write(entity, None, after);
        // The write that removes an entity may go on to set attributes.
        let after = removal.map_or(after, |(position, ..)| position.previous());
        let mut names = Rows::from_slice(names);
        names.sort_unstable();
        names.dedup();
        for name in names {
            let last = index.last_write(entity, Some(name.as_bytes()), after).or(removal);
            let Some((position, precedence, encoded)) = last else { continue };
            let mut value = None;
            if let Some(encoded) = encoded {
                self.budget.scan_write(encoded.len())?;
                value = codec::decode(encoded).expect("changes are well formed");
            }
            self.found(name, (position, precedence), value)?;
        }
        Ok(())
    }

    fn scan(&mut self) -> Result<(), BudgetExceeded> {
        let mut names = BTreeSet::new();
        for (position, write) in self.index.writes_to(self.entity, self.after) {
            self.budget.scan_write(write.changes.len())?;
            for (name, value) in Changes::unpack(write.changes) {
                self.budget.scan_attribute()?;
                if names.insert(name) {
                    self.found(name, (position, Precedence::split(write.changes).0), value)?;
                }
            }
            if write.removed {
                let precedence = Precedence::Unmarked;
                (self.report)(FoundWrite { attribute: None, position, value: None, precedence });
                break;
            }
        }
        Ok(())
    }

    fn found(
        &mut self,
        name: &'a str,
        (position, precedence): (Position, Precedence),
        value: Option<ValueRef<'a>>,
    ) -> Result<(), BudgetExceeded> {
        self.budget.copy(self.entity.key.len() + cost::attribute(name, value))?;
        (self.report)(FoundWrite { attribute: Some(name), position, value, precedence });
        Ok(())
    }
}
