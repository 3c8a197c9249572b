//! The gateway's side of turns. A transaction on a hot field may wait twice: for entry before it is
//! submitted, and in the field's wait queue after it is rejected. The sequencer's leader ends each
//! wait. A pipelined read waits once it has its snapshot, and a transaction that assumes the pending
//! values which it brought does not wait for entry.
//!
//! A transaction is refused only before it has been sent, and a rejection is only ever delayed. If
//! the leader is silent or replaced, both go on as if the field were cold.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use meridian_model::api::{Call, Code, Error, Reply};
use meridian_model::{
    Edit, Field, Instant, Key, Name, Outcome, Peer, Position, Selection, Test, Transaction,
    UnorderedMap, WriteIntent, WriteTarget,
};
use meridian_protocol::turns::{
    LONGEST_READ_WAIT, TurnClaim, TurnRequest, TurnSignal, TurnUse, WaitQueueId,
};
use meridian_protocol::{CorrelationId, Effect, LeaderHint, Message, SendTo};

use super::timeouts::SWEEP;
use super::view::REGION_METADATA_LIFE;
use super::{Freshness, Gateway, RETRY_HINT, Task, TaskId, TaskResult, TaskStage};

/// A little longer than the leader keeps anyone waiting for entry.
const ENTRY_LIMIT: Duration = Duration::from_millis(400);
/// The longest that a rejection is held, whatever its caller's timeout.
const QUEUE_LIMIT: Duration = Duration::from_secs(4);
/// The same for a link of a chain, which has asked no hub how long the queue is.
const LINK_QUEUE_LIMIT: Duration = Duration::from_secs(1);
const REMEMBERED_OFFERS: usize = 256;
/// The first part of a refusal's hint is waited out here, which also paces those who ignore hints.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);

/// How far a transaction has come with its turn.
#[derive(Clone, Copy, Debug)]
pub(super) enum TurnState {
    NotRequested,
    /// It is a pipelined read of this hot field.
    Reading(WaitQueueId),
    /// It is submitted and answered like any other.
    Free,
    /// If it is rejected, its caller waits for a turn.
    Claiming(TurnClaim),
}

impl TurnState {
    pub(super) fn turn_claim(self) -> Option<TurnClaim> {
        if let Self::Claiming(claim) = self { Some(claim) } else { None }
    }
}

/// A task that waits for a turn signal, or for a time.
pub(super) struct TurnWait {
    pub(super) id: CorrelationId,
    /// The leader that is to send the signal.
    coordinator: Option<LeaderHint>,
    until: Instant,
    /// It waits for [a pause](super::pauses) to end, and for no signal.
    pub(super) is_blind: bool,
    /// The answer that is being held back; `None` while waiting for entry.
    answer: Option<Result<Reply, Error>>,
}

/// Its hot fields. One may stand for [all of it](meridian_protocol::turns::WHOLE_ENTITY).
struct HotEntity {
    hottest: Name,
    names: BTreeSet<Name>,
}

#[derive(Default)]
pub(super) struct TurnClient {
    /// Each entity that has a hot field, and when the leader last named them.
    hot: UnorderedMap<Key, HotEntity>,
    heard: Instant,
    /// The tasks that have requested or claimed a turn.
    expecting: BTreeMap<CorrelationId, TaskId>,
    requests: Vec<TurnRequest>,
    /// The queue of each of the last readers who were given pending values, and have sent no link.
    offered: VecDeque<WaitQueueId>,
}

impl TurnClient {
    pub(super) fn on_hot(&mut self, now: Instant, fields: Vec<Field>) {
        self.hot.clear();
        self.heard = now;
        for Field { entity, attribute } in fields {
            let new = || HotEntity { hottest: attribute.clone(), names: BTreeSet::new() };
            self.hot.entry(entity).or_insert_with(new).names.insert(attribute);
        }
    }

    pub(super) fn is_hot(&self, entity: &Key) -> bool {
        self.hot.get(entity).is_some()
    }

    /// Makes a pipelined read a plain one. It waits only if just one of its entities is hot, since it
    /// would waste its place in one chain by losing on another.
    pub(super) fn first_state(&self, now: Instant, call: &mut Call) -> TurnState {
        let is_pipelined = call.unpipeline() && now - self.heard < REGION_METADATA_LIFE;
        let (Call::Read { entities, .. }, true) = (call, is_pipelined) else {
            return TurnState::NotRequested;
        };
        let mut hot = entities.iter().filter_map(|(entity, selection)| {
            let Selection::Only(names) = selection else { return None };
            let hot = &self.hot.get(entity)?.names;
            Some(Field::new(&**entity, &**names.iter().filter(|it| hot.contains(*it)).min()?))
        });
        match (hot.next(), hot.next()) {
            (Some(field), None) => TurnState::Reading(WaitQueueId::of(&field)),
            _ => TurnState::NotRequested,
        }
    }

    pub(super) fn expect(&mut self, id: CorrelationId, task: TaskId) {
        self.expecting.insert(id, task);
    }

    pub(super) fn forget(&mut self, id: CorrelationId) {
        self.expecting.remove(&id);
    }

    pub(super) fn flush(&mut self, coordinator: Option<Peer>, effects: &mut Vec<Effect>) {
        let requests = std::mem::take(&mut self.requests);
        if let Some(coordinator) = coordinator.filter(|_| !requests.is_empty()) {
            effects.send(coordinator, Message::TurnRequests(requests));
        }
    }

    fn remember_offer(&mut self, reader: TurnState) {
        let TurnState::Reading(wait_queue) = reader else { return };
        self.offered.push_front(wait_queue);
        self.offered.truncate(REMEMBERED_OFFERS);
    }

    fn take_offer(&mut self, wait_queue: WaitQueueId) -> bool {
        let at = self.offered.iter().position(|it| *it == wait_queue);
        at.and_then(|at| self.offered.remove(at)).is_some()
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

    /// The first hot field, by name, whose pending value the transaction assumes.
    fn chained<'a>(&self, transaction: &'a Transaction) -> Option<&'a Field> {
        let mut first = None::<&Field>;
        for condition in &transaction.conditions {
            condition.visit(&mut |field, test| {
                if matches!(test, Test::Pending(_))
                    && self
                        .hot
                        .get(&field.entity)
                        .is_some_and(|it| it.names.contains(&field.attribute))
                {
                    first = first.into_iter().chain([field]).min();
                }
            });
        }
        first
    }

    /// The hot attributes that a transaction writes by name, or by removing their entity.
    fn written<'a>(&'a self, writes: &'a [WriteIntent]) -> BTreeMap<&'a Key, BTreeSet<&'a Name>> {
        let mut written = BTreeMap::<_, BTreeSet<_>>::new();
        for WriteIntent { target, remove, edits } in writes {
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

impl Gateway {
    /// Returns whether the task must now wait: for entry, or as a blind writer.
    pub(super) fn request_turn(&mut self, now: Instant, task: &mut Task) -> bool {
        let TurnState::NotRequested = task.turn_state else { return false };
        let Call::Transact { idempotency_key, transaction } = &task.call else {
            return self.await_pause(now, task);
        };
        if let Some(wait_queue) = self.turns.chained(transaction).map(WaitQueueId::of) {
            // Anybody can call a value pending, and would then be a blind writer that no pause stops.
            if !self.turns.take_offer(wait_queue) && self.await_pause(now, task) {
                return true;
            }
            let timeout_ms = (task.deadline - now).min(LINK_QUEUE_LIMIT).as_millis() as u16;
            let claim = TurnClaim { wait_queue, turn: TurnUse::None, timeout_ms };
            task.turn_state = TurnState::Claiming(claim);
            return false;
        }
        let field = self.turns.contested(now, transaction);
        let field = field.map(|(field, read)| (WaitQueueId::of(&field), read));
        let Some((wait_queue, read)) = field.or_else(|| contested_search(transaction)) else {
            return self.await_pause(now, task);
        };
        let id = self.submitter.spare_id();
        let timeout = (task.deadline - now).min(QUEUE_LIMIT);
        let (correlation_id, idempotency_key) = (id, idempotency_key.clone());
        let request = TurnRequest {
            correlation_id,
            wait_queue,
            read,
            idempotency_key,
            timeout,
            is_for_read: false,
        };
        self.turns.requests.push(request);
        task.turn_state = TurnState::Free;
        self.pause(task, id, now + ENTRY_LIMIT, None);
        true
    }

    /// Returns the reply, unless it is to a pipelined read that must wait for its place in a chain.
    pub(super) fn await_link(
        &mut self,
        now: Instant,
        task: &mut Task,
        reply: Reply,
    ) -> Option<Reply> {
        let (TurnState::Reading(wait_queue), &Reply::Read { position: read, .. }) =
            (task.turn_state, &reply)
        else {
            return Some(reply);
        };
        if self.charge(task, &reply).is_err() {
            return Some(reply);
        }
        // The rest of its caller's time is for the commit.
        let timeout = ((task.deadline - now) * 3 / 4).min(LONGEST_READ_WAIT);
        let (correlation_id, idempotency_key, is_for_read) =
            (self.submitter.spare_id(), None, true);
        let request =
            TurnRequest { correlation_id, wait_queue, read, idempotency_key, timeout, is_for_read };
        self.turns.requests.push(request);
        self.pause(task, correlation_id, now + timeout + SWEEP, Some(Ok(reply)));
        None
    }

    /// Returns the reply, unless it is a rejection that must wait for its caller's turn.
    pub(super) fn hold(&mut self, now: Instant, task: &mut Task, reply: Reply) -> Option<Reply> {
        let (&TaskStage::Logging(id), Some(claim)) = (&task.stage, task.turn_state.turn_claim())
        else {
            return Some(reply);
        };
        match reply {
            Reply::Transact(it @ Outcome::Rejected { .. }) if self.charge(task, &it).is_ok() => {
                self.pause(task, id, now + claim.timeout(), Some(Ok(Reply::Transact(it))));
                None
            }
            reply => Some(reply),
        }
    }

    pub(super) fn on_turn_signal(&mut self, now: Instant, id: CorrelationId, signal: TurnSignal) {
        let Some(&task_id) = self.turns.expecting.get(&id) else { return };
        self.resume(now, task_id, |gateway, task| {
            let awaits_entry =
                matches!(&task.stage, TaskStage::Paused(pause) if pause.answer.is_none());
            let held_read = match &mut task.stage {
                TaskStage::Paused(pause) => match &mut pause.answer {
                    Some(Ok(Reply::Read { position, entities })) => Some((*position, entities)),
                    _ => None,
                },
                _ => None,
            };
            match signal {
                TurnSignal::Pending(pending) if let Some((position, entities)) = held_read => {
                    // Another field may have the same queue, and the caller no right to read it.
                    let is_read = |field: &Field| entities.iter().any(|it| it.0 == field.entity);
                    if !pending.is_empty() && pending.iter().all(|(field, _)| is_read(field)) {
                        let entities = std::mem::take(entities);
                        gateway.turns.remember_offer(task.turn_state);
                        return Ok(Some(Reply::PendingRead { position, entities, pending }));
                    }
                }
                TurnSignal::Enter(turn_claim) if awaits_entry => {
                    task.turn_state = turn_claim.map_or(TurnState::Free, TurnState::Claiming);
                }
                TurnSignal::Full(hint) if awaits_entry || held_read.is_some() => {
                    let refusal = contended(hint.saturating_sub(REFUSAL_DELAY));
                    gateway.pause(task, id, now + REFUSAL_DELAY, Some(Err(refusal)));
                    return Ok(None);
                }
                TurnSignal::Wait(longer) if awaits_entry => {
                    gateway.pause(task, id, now + longer.min(QUEUE_LIMIT) + ENTRY_LIMIT, None);
                    return Ok(None);
                }
                // The release may arrive before the rejection, which is then not held at all.
                TurnSignal::Release(written) if !awaits_entry => {
                    task.turn_state = TurnState::Free;
                    task.bookmark.position = task.bookmark.position.max(written);
                    gateway.view.on_acked(written);
                }
                _ => return Ok(None),
            }
            gateway.end_wait(now, task)
        });
    }

    /// Ends the pauses that no turn signal will end in time.
    pub(super) fn sweep_pauses(&mut self, now: Instant) {
        let coordinator = self.view.leader(None);
        self.end_pauses_if(now, |_, task| {
            let TaskStage::Paused(pause) = &task.stage else { return false };
            let is_last_call = pause.answer.is_some() && now + 2 * SWEEP >= task.deadline;
            now >= pause.until || pause.coordinator != coordinator || is_last_call
        });
    }

    pub(super) fn end_pauses_if(&mut self, now: Instant, is_over: impl Fn(&Self, &Task) -> bool) {
        let is_over = |id: &TaskId| self.tasks.get(id).is_some_and(|task| is_over(self, task));
        for task_id in self.turns.expecting.values().copied().filter(is_over).collect::<Vec<_>>() {
            self.resume(now, task_id, |gateway, task| {
                task.turn_state = TurnState::Free;
                gateway.end_wait(now, task)
            });
        }
    }

    pub(super) fn pause_blind(&mut self, task: &mut Task, until: Instant) {
        let id = self.submitter.spare_id();
        self.pause(task, id, until, None);
        if let TaskStage::Paused(wait) = &mut task.stage {
            wait.is_blind = true;
        }
    }

    fn pause(
        &mut self,
        task: &mut Task,
        id: CorrelationId,
        until: Instant,
        answer: Option<Result<Reply, Error>>,
    ) {
        self.abandon(task);
        self.turns.expect(id, task.id);
        self.end_admission(task);
        let coordinator = self.view.leader(None);
        let wait = TurnWait { id, coordinator, until, is_blind: false, answer };
        task.stage = TaskStage::Paused(Box::new(wait));
    }

    fn end_wait(&mut self, now: Instant, task: &mut Task) -> TaskResult {
        let TaskStage::Paused(pause) = &task.stage else { return Ok(None) };
        if pause.answer.is_some() {
            return pause.cut_short();
        }
        self.abandon(task);
        task.stage = TaskStage::Waiting(Freshness::Unknown);
        self.start(now, task)
    }
}

impl TurnWait {
    /// What to tell the caller, if it is to wait no longer.
    pub(super) fn cut_short(&self) -> TaskResult {
        self.answer.clone().unwrap_or_else(|| Err(contended(RETRY_HINT))).map(Some)
    }
}

fn contended(hint: Duration) -> Error {
    let why = "too many transactions are waiting to write what this one read; \
               as conditions it would not have to wait";
    Error::new(Code::Overloaded, why).retry_after(hint)
}
