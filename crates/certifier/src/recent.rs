//! The last few seconds of committed writes, searchable by entity.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use meridian_model::{Field, Name, Position, Selection, ValueRef, Write, cost};
use meridian_protocol::LastWrite;

use crate::budget::{BudgetExceeded, TransactionBudget};

/// Nearly every search goes back a fraction of a second, in which fewer writes than this come. So
/// most searches end at their chain's head.
const CHAINS: usize = 1 << 17;
/// Links are kept in pages, so that no growth ever copies them.
const PAGE: usize = 512;

#[derive(Debug)]
struct ChainLink {
    position: Position,
    write: Write,
    /// The head of its chain before it came.
    previous: ChainPointer,
}

/// It carries the link's position, so that a search need not fetch one that is too old.
type ChainPointer = (LinkNumber, Position);

/// Counts links from 1. It may name one that has been forgotten.
type LinkNumber = u64;

/// Writes in position order, chained by the hash of their entity. Remembering one touches a single
/// head, and forgetting it none; the rare search pays for looking inside. The hash is seeded at
/// random, so callers cannot flood one chain, and it decides nothing but how long a search takes.
#[derive(Debug)]
pub(crate) struct RecentWrites {
    /// All but the last are full.
    pages: VecDeque<Vec<ChainLink>>,
    /// The links before the first page, and the last link forgotten.
    dropped: LinkNumber,
    forgotten: LinkNumber,
    last: LinkNumber,
    heads: Box<[ChainPointer]>,
    hasher: RandomState,
}

impl Default for RecentWrites {
    fn default() -> Self {
        let (pages, hasher) = Default::default();
        let heads = vec![ChainPointer::default(); CHAINS].into();
        Self { pages, dropped: 0, forgotten: 0, last: 0, heads, hasher }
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

impl RecentWrites {
    pub(crate) fn remember(&mut self, position: Position, write: Write) {
        assert!(self.last_position() <= Some(position), "writes are remembered in order");
        if self.pages.back().is_none_or(|page| page.len() == PAGE) {
            self.pages.push_back(Vec::with_capacity(PAGE));
        }
        self.last += 1;
        let head = &mut self.heads[self.chain_of(&write.entity)];
        let previous = std::mem::replace(head, (self.last, position));
        self.pages.back_mut().expect("it has room").push(ChainLink { position, write, previous });
    }

    pub(crate) fn last_position(&self) -> Option<Position> {
        self.link(self.last).map(|link| link.position)
    }

    pub(crate) fn forget_through(&mut self, through: Position) {
        while self.link(self.forgotten + 1).is_some_and(|it| it.position <= through) {
            self.forgotten += 1;
        }
        while self.forgotten - self.dropped >= PAGE as u64 {
            self.pages.pop_front();
            self.dropped += PAGE as u64;
        }
    }

    /// Makes it as if the writes from `first` on had never been remembered.
    pub(crate) fn roll_back(&mut self, first: Position) {
        while self.last_position() >= Some(first) {
            self.pages.pop_back_if(|page| page.is_empty());
            let link = self.pages.back_mut().and_then(Vec::pop).expect("there is a last");
            self.heads[self.chain_of(&link.write.entity)] = link.previous;
            self.last -= 1;
        }
    }

    /// Brings the head of the entity's chain into the processor's cache.
    pub(crate) fn prefetch(&self, entity: &str) {
        std::hint::black_box(self.heads[self.chain_of(entity)]);
    }

    pub(crate) fn search(&self) -> RecentSearch<'_> {
        RecentSearch { recent: self, heads: BTreeMap::new() }
    }

    /// Whether the write at `position` was to this field; or `BudgetExceeded`, if that is too far
    /// back.
    pub(crate) fn wrote(
        &self,
        Field { entity, attribute }: &Field,
        position: Position,
        allowance: &mut TransactionBudget,
    ) -> Result<bool, BudgetExceeded> {
        for link in self.chain(self.heads[self.chain_of(entity)], position.previous()) {
            allowance.look_at_write(0)?;
            if link.position == position && link.write.entity == entity {
                let changes = link.write.changes.as_bytes();
                // One that is too large to look into is taken to have.
                let is_large = allowance.look_at_write(changes.len()).is_err();
                return Ok(is_large || link.write.get(attribute).is_some());
            }
        }
        Ok(false)
    }

    /// The links from `newest` back to just after a position. Entities that hash alike share a chain.
    fn chain(&self, newest: ChainPointer, after: Position) -> impl Iterator<Item = &ChainLink> {
        let follow = move |(serial, position)| self.link((position > after).then_some(serial)?);
        std::iter::successors(follow(newest), move |newer| follow(newer.previous))
    }

    fn chain_of(&self, entity: &str) -> usize {
        self.hasher.hash_one(entity) as usize % CHAINS
    }

    fn link(&self, serial: LinkNumber) -> Option<&ChainLink> {
        let at = (serial > self.forgotten).then(|| (serial - self.dropped - 1) as usize)?;
        self.pages.get(at / PAGE)?.get(at % PAGE)
    }
}

/// A series of lookups, **each ending no later than the one before**.
///
/// A screen may know of writes past a lookup's end, and screens differ in how many, so those cannot
/// be charged for. Instead the whole series steps over each of them only once.
pub(crate) struct RecentSearch<'a> {
    recent: &'a RecentWrites,
    /// Where to enter the chains whose newest links have been stepped over.
    heads: BTreeMap<usize, ChainPointer>,
}

impl RecentSearch<'_> {
    /// The last write to each selected attribute strictly between two positions.
    pub(crate) fn last_writes(
        &mut self,
        entity: &str,
        selection: &Selection,
        (after, before): (Position, Position),
        allowance: &mut TransactionBudget,
    ) -> Result<LastWrites, BudgetExceeded> {
        let span = self.recent.chain(self.newest_before(entity, before), after);
        let mut span = span.filter(|link| link.write.entity == entity).peekable();
        let mut touches = LastWrites::default();
        // The names that are still wanted; or, of a whole entity, those that no longer are.
        let (mut names, is_whole) = match selection {
            _ if span.peek().is_none() => return Ok(touches),
            Selection::All => (BTreeSet::new(), true),
            Selection::Only(names) => (names.iter().map(Name::as_str).collect(), false),
        };
        for ChainLink { position, write, .. } in span {
            allowance.look_at_write(write.changes.as_bytes().len())?;
            let mut note =
                |name: &str, value: Option<ValueRef<'_>>, allowance: &mut TransactionBudget| {
                    allowance.copy(entity.len() + cost::attribute(name, value))?;
                    let (attribute, value) = (name.into(), value.map(ValueRef::to_owned));
                    touches.attributes.push(LastWrite { attribute, position: *position, value });
                    Ok(())
                };
            for (name, value) in write.changes.iter() {
                allowance.look_at_attribute()?;
                let is_wanted = if is_whole { names.insert(name) } else { names.remove(name) };
                if is_wanted {
                    note(name, value, allowance)?;
                }
            }
            if write.removed && is_whole {
                touches.removed_at = Some(*position);
            } else if write.removed {
                names.iter().try_for_each(|name| note(name, None, allowance))?;
            }
            if write.removed || (!is_whole && names.is_empty()) {
                break;
            }
        }
        Ok(touches)
    }

    fn newest_before(&mut self, entity: &str, before: Position) -> ChainPointer {
        let chain = self.recent.chain_of(entity);
        let mut newest = self.heads.get(&chain).copied().unwrap_or(self.recent.heads[chain]);
        if newest.1 >= before {
            let later = self.recent.chain(newest, before.previous());
            newest = later.last().map_or(newest, |oldest| oldest.previous);
            self.heads.insert(chain, newest);
        }
        newest
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn it_agrees_with_a_list_through_forgetting_and_taking_back() {
        let (mut rng, mut recent) = (Pcg64Mcg::seed_from_u64(1), RecentWrites::default());
        let (mut list, mut last) = (Vec::<(Position, String)>::new(), Position::ZERO);
        for _ in 0..60_000 {
            let entity = format!("e{}", rng.random_range(0..3_000));
            let mut back = |most| Position(last.0.saturating_sub(rng.random_range(0..most)));
            let (near, far, after, before) = (back(1_200), back(9_000), back(6_000), back(300));
            match rng.random_range(0..2_000) {
                0 => {
                    recent.roll_back(near);
                    list.retain(|(position, _)| *position < near);
                    last = near;
                }
                1 => {
                    recent.forget_through(far);
                    list.retain(|(position, _)| *position > far);
                }
                2..200 => {
                    let (mut search, mut allowance) = (recent.search(), TransactionBudget::new(0));
                    for before in [before, near.min(before)] {
                        let found = search.last_writes(
                            &entity,
                            &Selection::All,
                            (after, before),
                            &mut allowance,
                        );
                        let is_it =
                            |(at, it): &&(_, _)| after < *at && *at < before && *it == entity;
                        assert_eq!(
                            found.unwrap().removed_at,
                            list.iter().rfind(is_it).map(|it| it.0)
                        );
                    }
                }
                _ => {
                    last += 1;
                    let (key, changes) = (entity.as_str().into(), Default::default());
                    recent.remember(last, Write { entity: key, removed: true, changes });
                    list.push((last, entity));
                }
            }
        }
    }
}
