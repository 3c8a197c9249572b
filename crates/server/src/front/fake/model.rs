//! A whole cluster as one list of entries, replayed for every answer. It knows only enough to
//! exercise callers: it tests for equality and presence, sets and removes, and never waits.

use std::collections::BTreeMap;
use std::sync::Arc;

use meridian_model::api::{
    Ack, At, Call, CallRequest, CallResponse, Code, CopyDigest, Error, IdempotencyKey, PageToken,
    Reply,
};
use meridian_model::query::{Cell, EntityState, KeyFilter, Search, words};
use meridian_model::{
    BlockId, BlockNumber, Bookmark, Cluster, Condition, Conflict, Decline, Edit, Entry, Field, Key,
    Origin, Outcome, Position, Read, Region, RequestId, Selection, Test, Transaction, Value,
    ValueRef, Write, WriteIntent, WriteTarget,
};

pub struct FakeModel {
    cluster: Arc<Cluster>,
    /// A transaction that did not commit is an entry with no writes.
    pub log: Vec<Entry>,
    /// Earlier positions are too old.
    pub oldest: Position,
    /// This many of the coming transactions expire.
    pub expiring: u32,
    /// What `Verify` answers.
    pub digests: Vec<CopyDigest>,
    /// As in a real cluster, only the region that took a plain write remembers its id.
    replies: BTreeMap<(Option<Region>, RequestId), Reply>,
}

type Entities = BTreeMap<Key, EntityState>;

impl FakeModel {
    pub(super) fn new(cluster: Arc<Cluster>) -> Self {
        let (log, digests, replies) = Default::default();
        Self { cluster, log, oldest: Position::ZERO, expiring: 0, digests, replies }
    }

    pub fn run(&mut self, region: Region, request: &CallRequest) -> Result<CallResponse, Error> {
        request.call.validate(self.cluster.attributes())?;
        let reply = match &request.call {
            Call::Write { idempotency_key, entity, changes, ack } => {
                self.once(Some(region), idempotency_key, |model| {
                    let write =
                        Write { entity: entity.clone(), removed: false, changes: changes.clone() };
                    let position = model.append(region, idempotency_key, vec![write]);
                    Reply::Write { position: (*ack == Ack::Global).then_some(position) }
                })
            }
            Call::Transact { idempotency_key, transaction } => {
                self.once(None, idempotency_key, |model| {
                    let (outcome, writes) = model.certify(transaction);
                    model.append(region, idempotency_key, writes);
                    Reply::Transact(outcome)
                })
            }
            Call::Import { .. } => Reply::Import { position: self.append(region, &None, vec![]) },
            Call::Verify { .. } => {
                Reply::Verify { position: self.last(), copies: self.digests.clone() }
            }
            query => self.query(query)?,
        };
        let mut bookmark = Bookmark::at(self.cluster.id(), self.last());
        if reply == (Reply::Write { position: None }) {
            let number = BlockNumber(self.last().0);
            bookmark.cover(BlockId { origin: Origin::first(region), number });
        }
        Ok(CallResponse { reply, bookmark })
    }

    fn last(&self) -> Position {
        Position(self.log.len() as u64)
    }

    fn once(
        &mut self,
        region: Option<Region>,
        idempotency_key: &Option<IdempotencyKey>,
        run: impl FnOnce(&mut Self) -> Reply,
    ) -> Reply {
        let key =
            idempotency_key.as_ref().map(|idempotency_key| (region, idempotency_key.id.clone()));
        let first = key.as_ref().and_then(|key| self.replies.get(key)).cloned();
        let reply = first.unwrap_or_else(|| run(self));
        self.replies.extend(key.map(|key| (key, reply.clone())));
        reply
    }

    fn append(
        &mut self,
        origin: Region,
        idempotency_key: &Option<IdempotencyKey>,
        writes: Vec<Write>,
    ) -> Position {
        let id = idempotency_key.as_ref().map(|idempotency_key| idempotency_key.id.clone());
        self.log.push(Entry { position: self.last().next(), origin, id, writes });
        self.last()
    }

    fn entities(&self, at: Position) -> Entities {
        let mut entities = Entities::new();
        for Entry { position, writes, .. } in &self.log[..at.0 as usize] {
            for write in writes {
                let state = entities.entry(write.entity.clone()).or_default();
                if write.removed {
                    *state = EntityState::removed(*position);
                }
                for (name, value) in write.changes.iter() {
                    let value = value.map(ValueRef::to_owned);
                    state.cells.retain(|cell| cell.attribute != name);
                    state.cells.push(Cell { attribute: name.into(), version: *position, value });
                }
                state.cells.sort_by(|a, b| a.attribute.cmp(&b.attribute));
            }
        }
        entities
    }

    fn certify(&mut self, transaction: &Transaction) -> (Outcome, Vec<Write>) {
        let (position, now) = (self.last().next(), self.entities(self.last()));
        if self.expiring > 0 {
            self.expiring -= 1;
            return (Outcome::Expired { position }, Vec::new());
        }
        let conflicts = Vec::from_iter(transaction.reads.iter().flat_map(|r| overtaken(r, &now)));
        if !conflicts.is_empty() {
            return (Outcome::rejected(position, conflicts), Vec::new());
        }
        if let Some(index) = transaction.conditions.iter().position(|one| !holds(one, &now)) {
            let mut found = Vec::new();
            transaction.conditions[index]
                .visit(&mut |field, _| found.push((field.clone(), value(field, &now).cloned())));
            let reason = Decline::Condition { index: index as u32, found };
            return (Outcome::declined(position, reason), Vec::new());
        }
        let writes = transaction.writes.iter().filter_map(|intent| resolve(intent, &now));
        (Outcome::Committed { position }, writes.collect())
    }

    fn kept(&self, position: Position) -> Result<Position, Error> {
        if position < self.oldest {
            let kept = Some((self.oldest, self.last()));
            return Err(Error { kept, ..Error::new(Code::TooOld, "that position is gone") });
        }
        (position <= self.last()).then_some(position).ok_or(Error::invalid("that is in the future"))
    }

    /// A page's position, and how many items came before it.
    fn place(&self, at: At, page: &Option<PageToken>) -> Result<(Position, usize), Error> {
        let token = page.as_ref().and_then(|page| page.0.split_once('+'));
        match (token.and_then(|(a, b)| Some((a.parse().ok()?, b.parse().ok()?))), at) {
            (Some((position, skip)), _) => Ok((self.kept(Position(position))?, skip)),
            (None, At::Exactly(position)) => Ok((self.kept(position)?, 0)),
            (None, _) => Ok((self.last(), 0)),
        }
    }

    fn query(&self, call: &Call) -> Result<Reply, Error> {
        Ok(match call {
            Call::Read { entities, at } => {
                let (position, _) = self.place(*at, &None)?;
                let all = self.entities(position);
                let read = |(key, what): &(Key, Selection)| (key.clone(), select(&all, key, what));
                Reply::Read { position, entities: entities.iter().map(read).collect() }
            }
            Call::Search { search, limit, page, at } => {
                let (position, skip) = self.place(*at, page)?;
                let hits = self
                    .entities(position)
                    .into_iter()
                    .filter(|(key, it)| search.key_scope.admits(key) && finds(search, it));
                let (entities, next_page) = cut(hits.map(|(key, _)| key), position, skip, *limit);
                Reply::Search { position, entities, next_page }
            }
            Call::History { entity, limit, page, at } => {
                let (position, skip) = self.place(*at, page)?;
                let own = KeyFilter { entity: Some(entity.clone()), ..KeyFilter::default() };
                let own = self.entries(&own, Position::ZERO).filter(|it| it.position <= position);
                let own = own.map(|mut entry| (entry.position, entry.writes.remove(0)));
                let (changes, next_page) = cut(own, position, skip, *limit);
                Reply::History { position, changes, next_page }
            }
            Call::Scan { filter, after, limit, at, .. } => {
                let (position, _) = self.place(*at, &None)?;
                let wanted = |key: &Key| filter.matches(key) && Some(key) > after.as_ref();
                let rest = self.entities(position).into_iter().filter(|(key, _)| wanted(key));
                let (entities, more) = cut(rest, position, 0, *limit);
                Reply::Scan { position, entities, more: more.is_some(), partial: false }
            }
            Call::Events { filter, after, limit } => {
                let after = self.kept(after.unwrap_or(self.last()))?;
                let (entries, more) = cut(self.entries(filter, after), after, 0, *limit);
                let through = more.and(entries.last()).map_or(self.last(), |last| last.position);
                Reply::Events { entries, through, more: through < self.last() }
            }
            _ => unreachable!("`run` answers every other call"),
        })
    }

    fn entries(&self, filter: &KeyFilter, after: Position) -> impl Iterator<Item = Entry> {
        self.log[after.0 as usize..].iter().cloned().filter_map(|mut entry| {
            entry.writes.retain(|write| filter.matches(&write.entity));
            (!entry.writes.is_empty()).then_some(entry)
        })
    }
}

fn cut<T>(
    items: impl Iterator<Item = T>,
    position: Position,
    skip: usize,
    limit: u32,
) -> (Vec<T>, Option<PageToken>) {
    let mut items = items.skip(skip);
    let page: Vec<T> = items.by_ref().take(limit as usize).collect();
    let next = items.next().map(|_| PageToken(format!("{position}+{}", skip + page.len())));
    (page, next)
}

fn select(entities: &Entities, key: &str, selection: &Selection) -> EntityState {
    let mut state = entities.get(key).cloned().unwrap_or_default();
    state.cells.retain(|cell| selection.contains(&cell.attribute));
    state
}

fn value<'a>(field: &Field, entities: &'a Entities) -> Option<&'a Value> {
    entities.get(&field.entity)?.value(&field.attribute)
}

fn finds(search: &Search, state: &EntityState) -> bool {
    let text = state.value("description").and_then(Value::as_str).unwrap_or_default();
    search.equals.iter().all(|(name, wanted)| state.value(name) == Some(wanted))
        && words(&search.text).all(|wanted| words(text).any(|word| word == wanted))
}

fn overtaken(read: &Read, now: &Entities) -> Vec<Conflict> {
    let EntityState { cells, removed_at } = select(now, &read.entity, &read.attributes);
    let removal = removed_at.map(|at| (None, at, None));
    let writes = cells.into_iter().map(|cell| (Some(cell.attribute), cell.version, cell.value));
    let since = removal.into_iter().chain(writes).filter(|(_, at, _)| *at > read.position);
    let conflict = |(attribute, overtaken_at, value)| Conflict {
        entity: read.entity.clone(),
        attribute,
        overtaken_at,
        value,
    };
    since.map(conflict).collect()
}

fn holds(condition: &Condition, now: &Entities) -> bool {
    match condition {
        Condition::All(parts) => parts.iter().all(|part| holds(part, now)),
        Condition::Any(parts) => parts.iter().any(|part| holds(part, now)),
        Condition::Test(field, Test::Absent) => value(field, now).is_none(),
        Condition::Test(field, Test::Equals(wanted)) => value(field, now) == Some(wanted),
        Condition::Test(field, _) => value(field, now).is_some(),
    }
}

fn resolve(intent: &WriteIntent, now: &Entities) -> Option<Write> {
    let entity = match &intent.target {
        WriteTarget::Key(key) => key.clone(),
        WriteTarget::From(field) => value(field, now)?.as_str()?.into(),
    };
    let changes = intent.edits.iter().map(|(name, edit)| match edit {
        Edit::Set(value) => (name, Some(value.as_ref())),
        _ => (name, None),
    });
    Some(Write { entity, removed: intent.remove, changes: changes.collect() })
}
