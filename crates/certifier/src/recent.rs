//! The conflict index: the last few seconds of committed writes, searchable by entity.
//!
//! The certifier keeps one for transactions' writes, and each screen keeps one for plain writes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use meridian_model::{Field, Name, Position, Selection, ValueRef, Write, cost};
use meridian_protocol::LastWrite;

use crate::budget::{BudgetExceeded, TransactionBudget};

/// Nearly every search goes back a fraction of a second, in which fewer writes than this arrive. So
/// most searches end at the head of their hash chain.
const CHAINS: usize = 1 << 17;
/// Links are kept in pages, so that growing never stalls the thread to copy them.
const PAGE: usize = 512;

#[derive(Debug)]
struct ChainLink {
    position: Position,
    write: Write,
    /// The next older link in the same chain.
    previous: ChainPointer,
}

/// Includes the link's position, so that a search need not load a link that is too old.
type ChainPointer = (LinkNumber, Position);

/// Links are numbered from 1. A number may refer to a link that has been forgotten.
type LinkNumber = u64;

/// Writes in position order, chained by the hash of their entity's key. Adding a write updates one
/// chain head, and forgetting it updates none. The hash is seeded at random, so callers cannot
/// flood one chain; it affects only how long a search takes.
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

    /// Undoes the writes from position `first` on.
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

    /// Whether the write at `position` was to this field. Fails if that is too far back for the
    /// budget.
    pub(crate) fn wrote(
        &self,
        Field { entity, attribute }: &Field,
        position: Position,
        budget: &mut TransactionBudget,
    ) -> Result<bool, BudgetExceeded> {
        for link in self.chain(self.heads[self.chain_of(entity)], position.previous()) {
            budget.scan_write(0)?;
            if link.position == position && link.write.entity == entity {
                let changes = link.write.changes.as_bytes();
                // A write that is too large to scan is assumed to include the field.
                let is_large = budget.scan_write(changes.len()).is_err();
                return Ok(is_large || link.write.get(attribute).is_some());
            }
        }
        Ok(false)
    }

    /// The links from `newest` back to just after a position. Entities that hash alike share a chain.
    fn chain(&self, newest: ChainPointer, after: Position) -> impl Iterator<Item = &ChainLink> {
        let follow = move |(number, position)| self.link((position > after).then_some(number)?);
        std::iter::successors(follow(newest), move |newer| follow(newer.previous))
    }

    fn chain_of(&self, entity: &str) -> usize {
        self.hasher.hash_one(entity) as usize % CHAINS
    }

    fn link(&self, number: LinkNumber) -> Option<&ChainLink> {
        let at = (number > self.forgotten).then(|| (number - self.dropped - 1) as usize)?;
        self.pages.get(at / PAGE)?.get(at % PAGE)
    }
}

/// A series of lookups, **each with an upper bound no later than that of the one before**.
///
/// A screen may hold writes past a lookup's upper bound. Screens differ in how many, so charging
/// for them would make verdicts differ. Instead the series skips each such write only once.
pub(crate) struct RecentSearch<'a> {
    recent: &'a RecentWrites,
    /// Where to enter each chain whose newest links have been skipped.
    heads: BTreeMap<usize, ChainPointer>,
}

impl RecentSearch<'_> {
    /// The last write to each selected attribute strictly between two positions.
    pub(crate) fn last_writes(
        &mut self,
        entity: &str,
        selection: &Selection,
        (after, before): (Position, Position),
        budget: &mut TransactionBudget,
    ) -> Result<LastWrites, BudgetExceeded> {
        let span = self.recent.chain(self.newest_before(entity, before), after);
        let mut span = span.filter(|link| link.write.entity == entity).peekable();
        let mut found = LastWrites::default();
        // For a selection, the names still to be found. For a whole entity, those found already.
        let (mut names, is_whole) = match selection {
            _ if span.peek().is_none() => return Ok(found),
            Selection::All => (BTreeSet::new(), true),
            Selection::Only(names) => (names.iter().map(Name::as_str).collect(), false),
        };
        for ChainLink { position, write, .. } in span {
            budget.scan_write(write.changes.as_bytes().len())?;
            let mut push =
                |name: &str, value: Option<ValueRef<'_>>, budget: &mut TransactionBudget| {
                    budget.copy(entity.len() + cost::attribute(name, value))?;
                    let (attribute, value) = (name.into(), value.map(ValueRef::to_owned));
                    found.attributes.push(LastWrite { attribute, position: *position, value });
                    Ok(())
                };
            for (name, value) in write.changes.iter() {
                budget.scan_attribute()?;
                let is_wanted = if is_whole { names.insert(name) } else { names.remove(name) };
                if is_wanted {
                    push(name, value, budget)?;
                }
            }
            if write.removed && is_whole {
                found.removed_at = Some(*position);
            } else if write.removed {
                names.iter().try_for_each(|name| push(name, None, budget))?;
            }
            if write.removed || (!is_whole && names.is_empty()) {
                break;
            }
        }
        Ok(found)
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
    fn it_agrees_with_a_list_through_forgetting_and_rolling_back() {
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
                    let (mut search, mut budget) = (recent.search(), TransactionBudget::new(0));
                    for before in [before, near.min(before)] {
                        let span = (after, before);
                        let found = search.last_writes(&entity, &Selection::All, span, &mut budget);
                        let in_span = list.iter().filter(|(at, _)| after < *at && *at < before);
                        let expected = in_span.rev().find(|(_, key)| *key == entity);
                        assert_eq!(found.unwrap().removed_at, expected.map(|(at, _)| *at));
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
