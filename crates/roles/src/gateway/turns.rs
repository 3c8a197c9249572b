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
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum TurnState {
    #[default]
    NotRequested,
    /// It is submitted and answered like any other.
    Free,
    /// If it is rejected, its caller waits for a turn.
    Claiming(TurnClaim),
}

impl TurnState {
    pub(super) fn turn_claim(self) -> Option<TurnClaim> {
        if let Self::Claiming(turn_claim) = self { Some(turn_claim) } else { None }
    }
}

/// A task that waits for a turn signal, or for a time.
pub(super) struct TurnWait {
    pub(super) correlation_id: CorrelationId,
    /// The leader that is to send the signal.
    turn_coordinator: Option<LeaderHint>,
    until: Instant,
    /// The answer that is being held back; `None` while waiting for entry.
    answer: Option<Result<Outcome, Error>>,
}

#[derive(Default)]
pub(super) struct TurnClient {
    /// The hot attributes of each entity that has any, and when the leader last named them.
    hot: UnorderedMap<Key, BTreeSet<Name>>,
    heard: Instant,
    /// The tasks that have requested or claimed a turn.
    expecting: BTreeMap<CorrelationId, TaskId>,
    turn_requests: Vec<TurnRequest>,
}

impl TurnClient {
    pub(super) fn on_hot(&mut self, now: Instant, fields: Vec<Field>) {
        self.hot.clear();
        self.heard = now;
        for Field { entity, attribute } in fields {
            self.hot.entry(entity).or_default().insert(attribute);
        }
    }

    pub(super) fn is_hot(&self, entity: &Key) -> bool {
        self.hot.get(entity).is_some()
    }

    pub(super) fn expect(&mut self, correlation_id: CorrelationId, task: TaskId) {
        self.expecting.insert(correlation_id, task);
    }

    pub(super) fn forget(&mut self, correlation_id: CorrelationId) {
        self.expecting.remove(&correlation_id);
    }

    pub(super) fn flush(&mut self, turn_coordinator: Option<Peer>, effects: &mut Vec<Effect>) {
        let turn_requests = std::mem::take(&mut self.turn_requests);
        if let Some(turn_coordinator) = turn_coordinator.filter(|_| !turn_requests.is_empty()) {
            effects.send(turn_coordinator, Message::TurnRequests(turn_requests));
        }
    }

    /// The first hot field, by name, that the transaction both reads and writes, and where it read it. Those
    /// that only read a field, or only write it, do not reject each other.
    fn contested(&self, now: Instant, transaction: &Transaction) -> Option<(Field, Position)> {
        if now - self.heard >= REGION_METADATA_LIFE {
            return None;
        }
        let written = self.hot_writes(transaction);
        let contested = transaction.reads.iter().filter_map(|read| {
            let names = written.get(&read.entity)?;
            let first = match &read.attributes {
                Selection::All => names.first().copied(),
                Selection::Only(read) => read.iter().filter(|name| names.contains(name)).min(),
            };
            Some((&read.entity, first?, read.position))
        });
        contested.min().map(|(entity, name, read)| (Field::new(&**entity, &**name), read))
    }

    /// The hot attributes that a transaction writes by name, or by removing their entity.
    fn hot_writes<'a>(
        &'a self,
        transaction: &'a Transaction,
    ) -> BTreeMap<&'a Key, BTreeSet<&'a Name>> {
        let mut written = BTreeMap::<_, BTreeSet<_>>::new();
        for WriteIntent { target, remove, edits } in &transaction.writes {
            let WriteTarget::Key(entity) = target else { continue };
            let Some(hot) = self.hot.get(entity) else { continue };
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
    /// Returns whether the task must now wait for entry.
    pub(super) fn request_turn(&mut self, now: Instant, task: &mut Task) -> bool {
        let (Call::Transact { idempotency_key, transaction }, TurnState::NotRequested) =
            (&task.call, task.turn_state)
        else {
            return false;
        };
        let Some((field, read)) = self.turns.contested(now, transaction) else { return false };
        let (correlation_id, wait_queue) =
            (self.submitter.spare_correlation_id(), WaitQueueId::of(&field));
        let timeout = (task.deadline - now).min(QUEUE_LIMIT);
        self.turns.turn_requests.push(TurnRequest {
            correlation_id,
            wait_queue,
            read,
            idempotency_key: idempotency_key.clone(),
            timeout,
        });
        task.turn_state = TurnState::Free;
        self.pause(task, correlation_id, now + ENTRY_LIMIT, None);
        true
    }

    /// Returns the reply, unless it is a rejection that must wait for its caller's turn.
    pub(super) fn hold(&mut self, now: Instant, task: &mut Task, reply: Reply) -> Option<Reply> {
        match (&task.stage, task.turn_state, reply) {
            (
                &TaskStage::Logging(correlation_id),
                TurnState::Claiming(turn_claim),
                Reply::Transact(rejection @ Outcome::Rejected { .. }),
            ) => {
                if self.charge(task, &rejection).is_err() {
                    return Some(Reply::Transact(rejection));
                }
                self.pause(task, correlation_id, now + turn_claim.timeout(), Some(Ok(rejection)));
                None
            }
            (.., reply) => Some(reply),
        }
    }

    pub(super) fn on_turn_signal(
        &mut self,
        now: Instant,
        correlation_id: CorrelationId,
        turn_signal: TurnSignal,
    ) {
        let Some(&id) = self.turns.expecting.get(&correlation_id) else { return };
        self.resume(now, id, |gateway, task| {
            let is_at_entry_queue =
                matches!(&task.stage, TaskStage::Paused(pause) if pause.answer.is_none());
            match turn_signal {
                TurnSignal::Enter(turn_claim) if is_at_entry_queue => {
                    task.turn_state = turn_claim.map_or(TurnState::Free, TurnState::Claiming);
                }
                TurnSignal::Full(hint) if is_at_entry_queue => {
                    let refusal = contended(hint.saturating_sub(REFUSAL_DELAY));
                    gateway.pause(task, correlation_id, now + REFUSAL_DELAY, Some(Err(refusal)));
                    return Ok(None);
                }
                // The release may arrive before the rejection, which is then not held at all.
                TurnSignal::Release(written) if !is_at_entry_queue => {
                    task.turn_state = TurnState::Free;
                    task.bookmark.position = task.bookmark.position.max(written);
                    gateway.view.on_acked(written);
                }
                _ => return Ok(None),
            }
            gateway.go_on(now, task)
        });
    }

    /// Ends the pauses that no turn signal will end in time.
    pub(super) fn sweep_pauses(&mut self, now: Instant) {
        let turn_coordinator = self.view.leader(None);
        let is_over = |id: &TaskId| {
            let Some(Task { stage: TaskStage::Paused(pause), deadline, .. }) =
                self.tasks.get(id).map(Box::as_ref)
            else {
                return false;
            };
            let is_last_call = pause.answer.is_some() && now + 2 * SWEEP >= *deadline;
            now >= pause.until || pause.turn_coordinator != turn_coordinator || is_last_call
        };
        for id in self.turns.expecting.values().copied().filter(is_over).collect::<Vec<_>>() {
            self.resume(now, id, |gateway, task| {
                task.turn_state = TurnState::Free;
                gateway.go_on(now, task)
            });
        }
    }

    fn pause(
        &mut self,
        task: &mut Task,
        correlation_id: CorrelationId,
        until: Instant,
        answer: Option<Result<Outcome, Error>>,
    ) {
        self.abandon(task);
        self.turns.expect(correlation_id, task.id);
        self.admission.release(task);
        let turn_coordinator = self.view.leader(None);
        task.stage = TaskStage::Paused(Box::new(TurnWait {
            correlation_id,
            turn_coordinator,
            until,
            answer,
        }));
    }

    fn go_on(&mut self, now: Instant, task: &mut Task) -> TaskResult {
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
