//! A transaction's two waits on a hot field: at the door before it is logged, and in the line
//! after it is rejected. The sequencer's leader says when each ends.
//!
//! A transaction is refused only while no copy of it has been sent, and a rejection is only ever
//! delayed. If the leader is silent or replaced, both go on as if the field were cold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::api::{Call, Code, Error, Reply};
use meridian_model::{
    Field, Instant, Intent, Key, Lookup, Name, Outcome, Peer, Position, Selection, Target,
    Transaction,
};
use meridian_protocol::turns::{Bid, Cue, Knock, LineId};
use meridian_protocol::{Effect, Leader, Message, SendTo, Ticket};

use super::view::BULLETIN_LIFE;
use super::{Freshness, Gateway, RETRY_HINT, SWEEP, Stage, Step, Task, TaskId};

/// A little longer than the leader keeps anyone at the door.
const DOOR_LIMIT: Duration = Duration::from_millis(400);
/// The longest that a rejection is held, whatever its caller's timeout.
const LINE_LIMIT: Duration = Duration::from_secs(4);
/// The first part of a refusal's hint is waited out here, which also paces those who ignore hints.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);

/// How far a transaction has come with its turn.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Standing {
    #[default]
    Unasked,
    /// It is to be logged and answered like any other.
    Free,
    /// If it is rejected, its caller waits for a turn.
    Bidding(Bid),
}

impl Standing {
    pub(super) fn bid(self) -> Option<Bid> {
        if let Self::Bidding(bid) = self { Some(bid) } else { None }
    }
}

/// A task that waits for a cue, or for a time.
pub(super) struct Pause {
    pub(super) ticket: Ticket,
    /// Who is to give it.
    usher: Option<Leader>,
    until: Instant,
    /// The answer that is being held back; `None` at the door.
    answer: Option<Result<Outcome, Error>>,
}

#[derive(Default)]
pub(super) struct Turns {
    /// The hot attributes of each entity that has any, and when the leader last named them.
    hot: Lookup<Key, BTreeSet<Name>>,
    heard: Instant,
    /// The tasks that have knocked or bid.
    expecting: BTreeMap<Ticket, TaskId>,
    knocks: Vec<Knock>,
}

impl Turns {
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

    pub(super) fn expect(&mut self, ticket: Ticket, task: TaskId) {
        self.expecting.insert(ticket, task);
    }

    pub(super) fn forget(&mut self, ticket: Ticket) {
        self.expecting.remove(&ticket);
    }

    pub(super) fn flush(&mut self, usher: Option<Peer>, effects: &mut Vec<Effect>) {
        let knocks = std::mem::take(&mut self.knocks);
        if let Some(usher) = usher.filter(|_| !knocks.is_empty()) {
            effects.send(usher, Message::Knocks(knocks));
        }
    }

    /// The first hot field, by name, that the transaction both reads and writes, and where it read it. Those
    /// that only read a field, or only write it, do not reject each other.
    fn contested(&self, now: Instant, transaction: &Transaction) -> Option<(Field, Position)> {
        if now - self.heard >= BULLETIN_LIFE {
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
        for Intent { target, remove, edits } in &transaction.writes {
            let Target::Key(entity) = target else { continue };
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
    /// Returns whether the task must now wait at a door.
    pub(super) fn knock(&mut self, now: Instant, task: &mut Task) -> bool {
        let (Call::Transact { stamp, transaction }, Standing::Unasked) =
            (&task.call, task.standing)
        else {
            return false;
        };
        let Some((field, read)) = self.turns.contested(now, transaction) else { return false };
        let (ticket, line) = (self.sendings.spare_ticket(), LineId::of(&field));
        let patience = (task.deadline - now).min(LINE_LIMIT);
        self.turns.knocks.push(Knock { ticket, line, read, stamp: stamp.clone(), patience });
        task.standing = Standing::Free;
        self.pause(task, ticket, now + DOOR_LIMIT, None);
        true
    }

    /// Returns the reply, unless it is a rejection that must wait for its caller's turn.
    pub(super) fn hold(&mut self, now: Instant, task: &mut Task, reply: Reply) -> Option<Reply> {
        match (&task.stage, task.standing, reply) {
            (
                &Stage::Logging(ticket),
                Standing::Bidding(bid),
                Reply::Transact(rejection @ Outcome::Rejected { .. }),
            ) => {
                if self.charge(task, &rejection).is_err() {
                    return Some(Reply::Transact(rejection));
                }
                self.pause(task, ticket, now + bid.patience(), Some(Ok(rejection)));
                None
            }
            (.., reply) => Some(reply),
        }
    }

    pub(super) fn on_cue(&mut self, now: Instant, ticket: Ticket, cue: Cue) {
        let Some(&id) = self.turns.expecting.get(&ticket) else { return };
        self.resume(now, id, |gateway, task| {
            let is_at_door = matches!(&task.stage, Stage::Paused(pause) if pause.answer.is_none());
            match cue {
                Cue::Enter(bid) if is_at_door => {
                    task.standing = bid.map_or(Standing::Free, Standing::Bidding);
                }
                Cue::Full(hint) if is_at_door => {
                    let refusal = contended(hint.saturating_sub(REFUSAL_DELAY));
                    gateway.pause(task, ticket, now + REFUSAL_DELAY, Some(Err(refusal)));
                    return Ok(None);
                }
                // It may overtake the rejection, which is then not held at all.
                Cue::Release(written) if !is_at_door => {
                    task.standing = Standing::Free;
                    task.bookmark.position = task.bookmark.position.max(written);
                    gateway.view.on_acked(written);
                }
                _ => return Ok(None),
            }
            gateway.go_on(now, task)
        });
    }

    /// Ends the pauses that no cue will end in time.
    pub(super) fn sweep_pauses(&mut self, now: Instant) {
        let usher = self.view.leader(None);
        let is_over = |id: &TaskId| {
            let Some(Task { stage: Stage::Paused(pause), deadline, .. }) = self.tasks.get(*id)
            else {
                return false;
            };
            let is_last_call = pause.answer.is_some() && now + 2 * SWEEP >= *deadline;
            now >= pause.until || pause.usher != usher || is_last_call
        };
        for id in self.turns.expecting.values().copied().filter(is_over).collect::<Vec<_>>() {
            self.resume(now, id, |gateway, task| {
                task.standing = Standing::Free;
                gateway.go_on(now, task)
            });
        }
    }

    fn pause(
        &mut self,
        task: &mut Task,
        ticket: Ticket,
        until: Instant,
        answer: Option<Result<Outcome, Error>>,
    ) {
        self.abandon(task);
        self.turns.expect(ticket, task.id);
        self.admission.release(task);
        let usher = self.view.leader(None);
        task.stage = Stage::Paused(Box::new(Pause { ticket, usher, until, answer }));
    }

    fn go_on(&mut self, now: Instant, task: &mut Task) -> Step {
        let Stage::Paused(pause) = &task.stage else { return Ok(None) };
        if pause.answer.is_some() {
            return pause.cut_short();
        }
        self.abandon(task);
        task.stage = Stage::Waiting(Freshness::Unknown);
        self.start(now, task)
    }
}

impl Pause {
    /// What to tell the caller, if it is to wait no longer.
    pub(super) fn cut_short(&self) -> Step {
        let answer = self.answer.clone().unwrap_or_else(|| Err(contended(RETRY_HINT)));
        answer.map(|rejection| Some(Reply::Transact(rejection)))
    }
}

fn contended(hint: Duration) -> Error {
    let why = "too many transactions are waiting to write what this one read; \
               as conditions it would not have to wait";
    Error::new(Code::Overloaded, why).retry_after(hint)
}
