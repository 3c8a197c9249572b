//! The last few seconds of committed writes, searchable by entity.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use meridian_model::{Name, Position, Selection, ValueRef, Write};
use meridian_protocol::Touch;

use crate::allowance::{Allowance, Spent};

/// Nearly every search goes back a fraction of a second, in which about this many writes come. The
/// chains' heads then fit in a core's own cache.
const CHAINS: usize = 1 << 15;
/// Links are kept in pages, so that no growth ever copies them.
const PAGE: usize = 512;

#[derive(Debug)]
struct Link {
    position: Position,
    write: Write,
    /// The head of its chain before it came.
    previous: Pointer,
}

/// It carries the link's position, so that a search need not fetch one that is too old.
type Pointer = (Serial, Position);

/// Counts links from 1. It may name one that has been forgotten.
type Serial = u64;

/// Writes in position order, chained by the hash of their entity. Remembering one touches a single
/// head, and forgetting it none; the rare search pays for looking inside. The hash is seeded at
/// random, so callers cannot flood one chain, and it decides nothing but how long a search takes.
#[derive(Debug)]
pub(crate) struct Recent {
    /// All but the last are full.
    pages: VecDeque<Vec<Link>>,
    /// The links before the first page, and the last link forgotten.
    dropped: Serial,
    forgotten: Serial,
    last: Serial,
    heads: Box<[Pointer]>,
    hasher: RandomState,
    bytes: usize,
}

impl Default for Recent {
    fn default() -> Self {
        let (pages, hasher) = Default::default();
        let heads = vec![Pointer::default(); CHAINS].into();
        Self { pages, dropped: 0, forgotten: 0, last: 0, heads, hasher, bytes: 0 }
    }
}

/// What was last written to some of an entity's attributes in some span of the log.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Touches {
    pub attributes: Vec<Touch>,
    /// The entity's last removal. Only a search of the whole entity reports it; for a named
    /// attribute it is a write like any other.
    pub removed_at: Option<Position>,
}

impl Recent {
    pub(crate) fn remember(&mut self, position: Position, write: Write) {
        assert!(self.last_position() <= Some(position), "writes are remembered in order");
        if self.pages.back().is_none_or(|page| page.len() == PAGE) {
            self.pages.push_back(Vec::with_capacity(PAGE));
        }
        self.last += 1;
        self.bytes += write.weight();
        let head = &mut self.heads[self.chain_of(&write.entity)];
        let previous = std::mem::replace(head, (self.last, position));
        self.pages.back_mut().expect("it has room").push(Link { position, write, previous });
    }

    pub(crate) fn last_position(&self) -> Option<Position> {
        self.link(self.last).map(|link| link.position)
    }

    pub(crate) fn forget_through(&mut self, through: Position) {
        while let Some(link) = self.link(self.forgotten + 1).filter(|it| it.position <= through) {
            self.bytes -= link.write.weight();
            self.forgotten += 1;
        }
        while self.forgotten - self.dropped >= PAGE as u64 {
            self.pages.pop_front();
            self.dropped += PAGE as u64;
        }
    }

    /// Makes it as if the writes from `first` on had never been remembered.
    pub(crate) fn take_back(&mut self, first: Position) {
        while self.last_position() >= Some(first) {
            self.pages.pop_back_if(|page| page.is_empty());
            let link = self.pages.back_mut().and_then(Vec::pop).expect("there is a last");
            self.heads[self.chain_of(&link.write.entity)] = link.previous;
            self.bytes -= link.write.weight();
            self.last -= 1;
        }
    }

    /// Roughly the memory that the writes take.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The last write to each selected attribute strictly between two positions.
    pub(crate) fn search(
        &self,
        entity: &str,
        selection: &Selection,
        (after, before): (Position, Position),
        allowance: &mut Allowance,
    ) -> Result<Touches, Spent> {
        let span = self.chain(entity, after).skip_while(|link| link.position >= before);
        let mut span = span.filter(|link| link.write.entity == entity).peekable();
        let mut touches = Touches::default();
        // The names that are still wanted; or, of a whole entity, those that no longer are.
        let (mut names, is_whole) = match selection {
            _ if span.peek().is_none() => return Ok(touches),
            Selection::All => (BTreeSet::new(), true),
            Selection::Only(names) => (names.iter().map(Name::as_str).collect(), false),
        };
        for Link { position, write, .. } in span {
            allowance.look_through(write.weight())?;
            let mut note = |name: &str, value: Option<ValueRef<'_>>| {
                let size = entity.len() + name.len() + value.map_or(0, ValueRef::size);
                allowance.copy(meridian_model::cost::PART + size)?;
                let (attribute, value) = (name.into(), value.map(ValueRef::to_owned));
                touches.attributes.push(Touch { attribute, position: *position, value });
                Ok(())
            };
            for (name, value) in write.changes.iter() {
                let is_wanted = if is_whole { names.insert(name) } else { names.remove(name) };
                if is_wanted {
                    note(name, value)?;
                }
            }
            if write.removed && is_whole {
                touches.removed_at = Some(*position);
            } else if write.removed {
                names.iter().try_for_each(|name| note(name, None))?;
            }
            if write.removed || (!is_whole && names.is_empty()) {
                break;
            }
        }
        Ok(touches)
    }

    /// The later writes to an entity and to those that share its chain, newest first.
    fn chain(&self, entity: &str, after: Position) -> impl Iterator<Item = &Link> {
        let follow = move |(serial, position)| self.link((position > after).then_some(serial)?);
        let newest = follow(self.heads[self.chain_of(entity)]);
        std::iter::successors(newest, move |newer| follow(newer.previous))
    }

    fn chain_of(&self, entity: &str) -> usize {
        self.hasher.hash_one(entity) as usize % CHAINS
    }

    fn link(&self, serial: Serial) -> Option<&Link> {
        let at = (serial > self.forgotten).then(|| (serial - self.dropped - 1) as usize)?;
        self.pages.get(at / PAGE)?.get(at % PAGE)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn it_agrees_with_a_list_through_forgetting_and_taking_back() {
        let (mut rng, mut recent) = (Pcg64Mcg::seed_from_u64(1), Recent::default());
        let (mut list, mut last) = (Vec::<(Position, String)>::new(), Position::ZERO);
        for _ in 0..60_000 {
            let entity = format!("e{}", rng.random_range(0..3_000));
            let mut back = |most| Position(last.0.saturating_sub(rng.random_range(0..most)));
            let (near, far, after, before) = (back(1_200), back(9_000), back(6_000), back(300));
            match rng.random_range(0..2_000) {
                0 => {
                    recent.take_back(near);
                    list.retain(|(position, _)| *position < near);
                    last = near;
                }
                1 => {
                    recent.forget_through(far);
                    list.retain(|(position, _)| *position > far);
                }
                2..200 => {
                    let (all, mut allowance) = (&Selection::All, Allowance::JUDGE);
                    let found = recent.search(&entity, all, (after, before), &mut allowance);
                    let is_it = |(at, it): &&(_, _)| after < *at && *at < before && *it == entity;
                    assert_eq!(found.unwrap().removed_at, list.iter().rfind(is_it).map(|it| it.0));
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
