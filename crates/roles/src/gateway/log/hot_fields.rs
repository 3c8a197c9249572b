//! Knows which fields are hot, and so which wait queue a call belongs in. That is what the
//! sequencer's leader last said; if it falls silent, every field is cold.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{
    Edit, Field, Instant, Key, KeyScope, Name, Position, Selection, Test, Transaction,
    UnorderedMap, WriteIntent, WriteTarget,
};
use meridian_protocol::turns::WaitQueueId;

use crate::gateway::region::REGION_METADATA_LIFE;

/// Its hot fields. One may stand for [all of it](meridian_protocol::turns::WHOLE_ENTITY).
struct HotEntity {
    hottest: Name,
    names: BTreeSet<Name>,
}

#[derive(Default)]
pub(crate) struct HotFields {
    /// Each entity that has a hot field, and when the leader last named them.
    hot: UnorderedMap<Key, HotEntity>,
    heard: Instant,
}

impl HotFields {
    pub(super) fn update(&mut self, now: Instant, fields: Vec<Field>) {
        self.hot.clear();
        self.heard = now;
        for Field { entity, attribute } in fields {
            let new = || HotEntity { hottest: attribute.clone(), names: BTreeSet::new() };
            self.hot.entry(entity).or_insert_with(new).names.insert(attribute);
        }
    }

    pub(crate) fn is_hot(&self, entity: &Key) -> bool {
        self.hot.get(entity).is_some()
    }

    /// The field in whose chain a pipelined read waits. It waits only if just one of its entities is hot, since it
    /// would waste its place in one chain by losing on another.
    pub(crate) fn field_of_read(
        &self,
        now: Instant,
        entities: &[(Key, Selection)],
    ) -> Option<Field> {
        if now - self.heard >= REGION_METADATA_LIFE {
            return None;
        }
        let mut hot = entities.iter().filter_map(|(entity, selection)| {
            let Selection::Only(names) = selection else { return None };
            let hot = &self.hot.get(entity)?.names;
            Some(Field::new(&**entity, &**names.iter().filter(|it| hot.contains(*it)).min()?))
        });
        hot.next().filter(|_| hot.next().is_none())
    }

    /// The queue of a transaction that contends with others, and where it read what they contend
    /// for.
    pub(crate) fn queue_of_transaction(
        &self,
        now: Instant,
        transaction: &Transaction,
    ) -> Option<(WaitQueueId, Position)> {
        let field = self.contested(now, transaction);
        field
            .map(|(field, read)| (WaitQueueId::of(&field), read))
            .or_else(|| contested_search(transaction))
    }

    /// The first hot field, by name, that the transaction both reads and writes, and where it read it. Those
    /// that only read a field, or only write it, do not reject each other. But all that read a whole entity
    /// and write any of it do, so they join the queue of its hottest field even if they do not write
    /// that.
    fn contested(&self, now: Instant, transaction: &Transaction) -> Option<(Field, Position)> {
        if now - self.heard >= REGION_METADATA_LIFE {
            return None;
        }
        let written = self.written(&transaction.writes);
        let contested = transaction.reads.iter().filter_map(|read| {
            let names = written.get(&read.entity)?;
            let first = match &read.attributes {
                Selection::All => {
                    let hottest = &self.hot.get(&read.entity)?.hottest;
                    if names.contains(hottest) { names.first().copied() } else { Some(hottest) }
                }
                Selection::Only(read) => read.iter().filter(|name| names.contains(name)).min(),
            };
            Some((&read.entity, first?, read.position))
        });
        contested.min().map(|(entity, name, read)| (Field::new(&**entity, &**name), read))
    }

    /// The queue of the first hot field, by name, whose pending value the transaction assumes. The chain
    /// hands such values on to others, so they count only if their entity is `writable` by the caller.
    pub(crate) fn queue_of_link(
        &self,
        transaction: &Transaction,
        writable: &KeyScope,
    ) -> Option<WaitQueueId> {
        let mut first = None::<&Field>;
        for condition in &transaction.conditions {
            condition.visit(&mut |field, test| {
                if matches!(test, Test::Pending(_))
                    && writable.admits(&field.entity)
                    && self
                        .hot
                        .get(&field.entity)
                        .is_some_and(|it| it.names.contains(&field.attribute))
                {
                    first = first.into_iter().chain([field]).min();
                }
            });
        }
        first.map(WaitQueueId::of)
    }

    /// The hot attributes that a transaction writes by name, or by removing their entity.
    fn written<'a>(&'a self, writes: &'a [WriteIntent]) -> BTreeMap<&'a Key, BTreeSet<&'a Name>> {
        let mut written = BTreeMap::<_, BTreeSet<_>>::new();
        for WriteIntent { target, remove, edits, .. } in writes {
            let WriteTarget::Key(entity) = target else { continue };
            let Some(HotEntity { names: hot, .. }) = self.hot.get(entity) else { continue };
            let names = written.entry(entity).or_default();
            if *remove && names.len() < hot.len() {
                names.extend(hot);
            }
            names.extend(edits.iter().filter_map(|(name, _)| hot.get(name)));
        }
        written
    }
}

/// The queue and the position of a search whose result the transaction may change. One that it adds an
/// entity to comes first, since callers from many others meet there.
fn contested_search(transaction: &Transaction) -> Option<(WaitQueueId, Position)> {
    let Transaction { searches, writes, .. } = transaction;
    let contested = searches.iter().filter_map(|search| {
        let mut edits =
            writes.iter().flat_map(|it| &it.edits).filter(|it| it.0 == search.attribute);
        let may_change = edits.clone().next().is_some() || writes.iter().any(|it| it.remove);
        let adds = edits.any(|(_, edit)| matches!(edit, Edit::Set(it) if *it == search.equals));
        may_change.then(|| (!adds, WaitQueueId::of_search(search), search.position))
    });
    contested.min().map(|(_, wait_queue, position)| (wait_queue, position))
}
