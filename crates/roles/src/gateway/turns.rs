//! The gateway's side of turns. A transaction on a hot field may wait twice: for entry before it is
//! submitted, and in the field's wait queue after it is rejected. The sequencer's leader ends each
//! wait.
//!
//! A transaction is refused only before it has been sent, and a rejection is only ever delayed. If
//! the leader is silent or replaced, both go on as if the field were cold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::api::{Call, Code, Error, Reply};
use meridian_model::{
    Field, Instant, Key, Name, Outcome, Peer, Position, Selection, Transaction, UnorderedMap,
    WriteIntent, WriteTarget,
};
use meridian_protocol::turns::{TurnClaim, TurnRequest, TurnSignal, WaitQueueId};
use meridian_protocol::{CorrelationId, Effect, LeaderHint, Message, SendTo};

use super::view::REGION_METADATA_LIFE;
use super::{Freshness, Gateway, RETRY_HINT, SWEEP, Task, TaskId, TaskResult, TaskStage};

/// A little longer than the leader keeps anyone waiting for entry.
const ENTRY_LIMIT: Duration = Duration::from_millis(400);
/// The longest that a rejection is held, whatever its caller's timeout.
const QUEUE_LIMIT: Duration = Duration::from_secs(4);
/// The first part of a refusal's hint is waited out here, which also paces those who ignore hints.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);

/// How far a transaction has come with its turn.
#[derive(Clone, Copy, Debug)]
pub(super) enum TurnState {
    NotRequested,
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
    answer: Option<Result<Outcome, Error>>,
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

impl Gateway {
    /// Returns whether the task must now wait: for entry, or as a blind writer.
    pub(super) fn request_turn(&mut self, now: Instant, task: &mut Task) -> bool {
        let TurnState::NotRequested = task.turn_state else { return false };
        let Call::Transact { idempotency_key, transaction } = &task.call else {
            return self.await_pause(now, task);
        };
        let Some((field, read)) = self.turns.contested(now, transaction) else {
            return self.await_pause(now, task);
        };
        let (id, wait_queue) = (self.submitter.spare_id(), WaitQueueId::of(&field));
        let timeout = (task.deadline - now).min(QUEUE_LIMIT);
        let (correlation_id, idempotency_key) = (id, idempotency_key.clone());
        let request = TurnRequest { correlation_id, wait_queue, read, idempotency_key, timeout };
        self.turns.requests.push(request);
        task.turn_state = TurnState::Free;
        self.pause(task, id, now + ENTRY_LIMIT, None);
        true
    }

    /// Returns the reply, unless it is a rejection that must wait for its caller's turn.
    pub(super) fn hold(&mut self, now: Instant, task: &mut Task, reply: Reply) -> Option<Reply> {
        let (&TaskStage::Logging(id), Some(claim)) = (&task.stage, task.turn_state.turn_claim())
        else {
            return Some(reply);
        };
        match reply {
            Reply::Transact(it @ Outcome::Rejected { .. }) if self.charge(task, &it).is_ok() => {
                self.pause(task, id, now + claim.timeout(), Some(Ok(it)));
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
            match signal {
                TurnSignal::Enter(turn_claim) if awaits_entry => {
                    task.turn_state = turn_claim.map_or(TurnState::Free, TurnState::Claiming);
                }
                TurnSignal::Full(hint) if awaits_entry => {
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
        answer: Option<Result<Outcome, Error>>,
    ) {
        self.abandon(task);
        self.turns.expect(id, task.id);
        self.admission.release(task);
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
        let answer = self.answer.clone().unwrap_or_else(|| Err(contended(RETRY_HINT)));
        answer.map(|rejection| Some(Reply::Transact(rejection)))
    }
}

fn contended(hint: Duration) -> Error {
    let why = "too many transactions are waiting to write what this one read; \
               as conditions it would not have to wait";
    Error::new(Code::Overloaded, why).retry_after(hint)
}
