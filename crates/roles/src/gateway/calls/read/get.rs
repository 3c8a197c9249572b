//! A get of some entities. If it is pipelined and one of its fields is hot, its reply then waits
//! for a place in that field's chain, where it may be given the values that the link before it is
//! to write. A caller who offers to rehearse is asked to do that first.

use meridian_model::api::{At, Error, PendingValue, Rehearsal, Reply};
use meridian_model::query::{EntityState, QueryAnswer};
use meridian_model::{Cluster, Edition, Field, Key, Position, Selection, StoreKind, cost};
use meridian_protocol::turns::{
    LONGEST_READ_WAIT, PENDING_COST, TurnRequest, TurnSignal, WaitQueueId,
};

use super::{Leeway, Merged, Question, Read};
use crate::gateway::calls::held::HeldAnswer;
use crate::gateway::calls::{Context, Event, Machine, Phase, SWEEP, Step};
use crate::gateway::log::Offer;
use crate::gateway::stores::ShardParts;
use crate::gateway::stores::pages::{PageCursor, Snapshot};
use crate::gateway::stores::plans::{self, GetLayout};

pub(crate) struct Get {
    read: Read<Entities>,
    link: Option<Box<Link>>,
    /// Set once the read is over, and its reply waits for its place in the chain.
    held: Option<Box<HeldAnswer>>,
}

/// What a pipelined get of a hot field asks of that field's chain.
pub(crate) struct Link {
    wait_queue: WaitQueueId,
    rehearsal: Rehearsal,
}

impl Link {
    /// Keeps only what is announced for the attributes that are `wanted` of the field's entity, and only if
    /// a hub can take that.
    pub(crate) fn new(
        field: &Field,
        wanted: &[(Key, Selection)],
        mut rehearsal: Rehearsal,
        cluster: &Cluster,
    ) -> Self {
        if let Rehearsal::Done(announced) = &mut rehearsal {
            let names = wanted.iter().find(|(key, _)| *key == field.entity).map(|it| &it.1);
            announced.retain(|(it, _)| {
                it.entity == field.entity && names.is_some_and(|all| all.contains(&it.attribute))
            });
        }
        let bytes: usize = rehearsal.announced().iter().map(cost::pending_value).sum();
        if bytes > PENDING_COST || cluster.editions().written < Edition::THIRD {
            rehearsal = Rehearsal::None;
        }
        Self { wait_queue: WaitQueueId::of(field), rehearsal }
    }

    /// The reply if the chain has no values to give. A caller who has announced its own is to assume the
    /// snapshot's, if they are no more than a chain could give. If it loses, it then waits with the chain, and
    /// does not take a whole turn by itself.
    fn reply_without_values(&self, position: Position, entities: Vec<(Key, EntityState)>) -> Reply {
        let mut room = PENDING_COST;
        let stored = |(field, _): &PendingValue| {
            let (_, state) = entities.iter().find(|(key, _)| *key == field.entity)?;
            let pending = (field.clone(), state.value(&field.attribute).cloned());
            room = room.checked_sub(cost::pending_value(&pending))?;
            Some(pending)
        };
        match self.rehearsal.announced().iter().map(stored).collect::<Option<Vec<_>>>() {
            Some(pending) if !pending.is_empty() => {
                Reply::PendingRead { position, entities, pending, rehearse: false }
            }
            _ => Reply::Read { position, entities },
        }
    }
}

struct Entities {
    wanted: Vec<(Key, Selection)>,
    store: StoreKind,
    layout: GetLayout,
}

impl Entities {
    fn plan_for(&mut self, cluster: &Cluster, store: StoreKind) -> ShardParts {
        let (layout, queries) = plans::plan_get(cluster, store, &self.wanted);
        (self.store, self.layout) = (store, layout);
        queries
    }
}

impl Question for Entities {
    fn plan(&mut self, cluster: &Cluster, _: Option<&PageCursor>) -> Result<ShardParts, Error> {
        Ok(self.plan_for(cluster, StoreKind::Kv))
    }

    fn plan_for_archive(
        &mut self,
        cluster: &Cluster,
        _: (Position, Position),
    ) -> Option<ShardParts> {
        (self.store == StoreKind::Kv).then(|| self.plan_for(cluster, StoreKind::Archive))
    }

    fn merge(
        &mut self,
        answers: Vec<QueryAnswer>,
        snapshot: &Snapshot,
        _: &mut Context,
    ) -> Result<Merged, Error> {
        let states = plans::entities(&self.layout, answers)?;
        let entities = self.wanted.drain(..).map(|(key, _)| key).zip(states).collect();
        Ok(Merged::Reply(Reply::Read { position: snapshot.at, entities }))
    }

    fn empty(&self) -> Reply {
        let entities = self.wanted.iter().map(|(key, _)| (key.clone(), EntityState::default()));
        Reply::Read { position: Position::ZERO, entities: entities.collect() }
    }

    /// A few milliseconds would probably make a read of a hot entity stale.
    fn leeway(&self, cx: &Context) -> Leeway {
        let is_hot = self.wanted.iter().any(|(key, _)| cx.log.hot_fields().is_hot(key));
        if is_hot { Leeway::IfDisksAreFull } else { Leeway::ToSaveWaiting }
    }
}

impl Get {
    pub(crate) fn new(wanted: Vec<(Key, Selection)>, at: At, link: Option<Box<Link>>) -> Self {
        let entities = Entities { wanted, store: StoreKind::Kv, layout: GetLayout::new() };
        Self { read: Read::new(entities, at), link, held: None }
    }

    /// Returns the reply, unless it must wait for its place in a chain.
    fn await_link(&mut self, reply: Reply, cx: &mut Context) -> Option<Reply> {
        let (Some(link), &Reply::Read { position: read, .. }) = (&self.link, &reply) else {
            return Some(reply);
        };
        if link.rehearsal == Rehearsal::Offered {
            let (position, entities, pending) = reply.into_read()?;
            return Some(Reply::PendingRead { position, entities, pending, rehearse: true });
        }
        if cx.charge(&reply).is_err() {
            return Some(reply);
        }
        // The rest of its caller's time is for the commit.
        let timeout = (cx.time_left() * 3 / 4).min(LONGEST_READ_WAIT);
        let (id, idempotency_key, is_for_read) = (cx.log.spare_id(), None, true);
        let request = TurnRequest {
            correlation_id: id,
            wait_queue: link.wait_queue,
            read,
            idempotency_key,
            timeout,
            is_for_read,
        };
        cx.log.request_link(request, link.rehearsal.announced());
        self.read.stop(cx);
        self.held = Some(HeldAnswer { id, answer: Ok(reply) }.hold(timeout + SWEEP, cx));
        None
    }

    fn respond(&mut self, event: Event, cx: &mut Context) -> Step {
        let (Some(held), Some(link)) = (&mut self.held, self.link.as_deref()) else {
            let reply = self.read.step(event, cx)?;
            return Ok(reply.and_then(|reply| self.await_link(reply, cx)));
        };
        match (&mut held.answer, event) {
            (Ok(Reply::Read { position, entities }), Event::Pending(pending, certified)) => {
                let (position, entities) = (*position, std::mem::take(entities));
                // Another field may have the same queue, and the caller no right to read it.
                let is_hot = |key: &Key| pending.iter().all(|(field, _)| field.entity == *key);
                let hot = entities.iter().find(|(key, _)| !pending.is_empty() && is_hot(key));
                // A hub that has yet to hear of an erasure may still hand on the erased values.
                let hot = hot.filter(|(_, state)| state.removed_at <= Some(certified));
                let Some((entity, state)) = hot else {
                    return Ok(Some(link.reply_without_values(position, entities)));
                };
                let (entity, cells) = (entity.clone(), state.cells.clone());
                cx.log.remember_offer(Offer {
                    wait_queue: link.wait_queue,
                    entity,
                    position,
                    cells,
                });
                Ok(Some(Reply::PendingRead { position, entities, pending, rehearse: false }))
            }
            (Ok(_), Event::Signal(TurnSignal::Full(hint))) => {
                *held = HeldAnswer::refusal(held.id, hint, cx);
                Ok(None)
            }
            (_, event) => held.step(&event, cx),
        }
    }
}

impl Machine for Get {
    fn step(&mut self, event: Event, cx: &mut Context) -> Step {
        let step = self.respond(event, cx);
        if matches!(step, Ok(Some(_))) && !cx.call.is_slow {
            cx.admission.note_get(cx.now - cx.call.proceeded);
        }
        step
    }

    fn phase(&self) -> Phase {
        if self.held.is_some() { Phase::Turn } else { self.read.phase() }
    }

    fn stop(&self, cx: &mut Context) {
        match &self.held {
            Some(held) => cx.log.cancel(held.id),
            None => self.read.stop(cx),
        }
    }
}
