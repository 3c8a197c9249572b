//! A plain write. It waits for its bookmark, for any pause of what it writes, and for admission,
//! and is then appended to its stripe.
//!
//! A *run* of writes to one entity goes through those like one write of its whole size, so nothing
//! here can reorder it. The writes are moved into the log's payload, and the call keeps no copy.

use meridian_model::api::{Ack, Error, PlainWrite, Reply, WriteResult};
use meridian_model::{Instant, Precedence, Stripe};
use meridian_protocol::{CorrelationId, WriteAck};
use smallvec::SmallVec;

use super::{Context, Event, Machine, Phase, Step, marks};
use crate::gateway::admission::ChangeWork;
use crate::gateway::log::{LogResult, Logged};
use crate::gateway::region::{HomeRegion, Intent, Needs};
use crate::gateway::stores::ShardParts;

pub(super) struct Write {
    /// Empty once they have been submitted.
    writes: SmallVec<[PlainWrite; 1]>,
    /// For the last writes of a run, from the first that fails for its `as_of`.
    invalid: Vec<Error>,
    ack: Ack,
    stripe: Stripe,
    work: ChangeWork,
    /// A call waits for at most one pause.
    has_paused: bool,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    CatchingUp,
    Paused(CorrelationId),
    Queued,
    Submitted(CorrelationId),
}

impl Write {
    /// There must be at least one write, and all must be to one entity.
    pub(super) fn new(
        now: Instant,
        mut writes: SmallVec<[PlainWrite; 1]>,
        ack: Ack,
        region: &HomeRegion,
    ) -> Self {
        let cluster = region.cluster();
        let (stripe, mut invalid) = (cluster.stripe_of(&writes[0].entity), Vec::new());
        writes.retain(|PlainWrite { changes, .. }| {
            // A resend may find that `as_of` valid, and its write would then run after this one.
            if !invalid.is_empty() {
                invalid.push(Error::invalid(
                    "an earlier write to this entity has an invalid `as_of`, and none may pass it",
                ));
            } else if let Some(as_of) = changes.as_of() {
                // The log keeps only the mark, and not whether that was given as a time.
                *changes = std::mem::take(changes).with_precedence(Precedence::Yields(as_of.mark));
                invalid.extend(marks::require_loggable(now, as_of, region).err());
            }
            invalid.is_empty()
        });
        let work = ChangeWork::of_writes(&writes, ack, cluster.attributes());
        Self { writes, invalid, ack, stripe, work, has_paused: false, state: State::CatchingUp }
    }

    /// Goes as far towards the log as it can without waiting.
    fn advance(&mut self, cx: &mut Context) -> Step {
        if self.writes.is_empty() {
            return Ok(Some(self.reply_to_run(Vec::new())));
        }
        self.stop(cx);
        self.state = State::CatchingUp;
        let keys = self.writes.iter().filter_map(|it| it.idempotency_key.as_ref());
        let keys: SmallVec<[_; 1]> = keys.collect();
        let needs = Needs { intent: Intent::Append(self.ack), keys: &keys, ..Needs::default() };
        let Some(_) = cx.catch_up(&needs)? else { return Ok(None) };
        drop(keys);
        cx.call.proceeded = cx.now;
        if !self.has_paused
            && let Some(end) = cx.log.pauses().end_for_writes(&self.writes)
        {
            (self.has_paused, self.state) = (true, State::Paused(cx.await_pause(end)));
            return Ok(None);
        }
        if let Some(claim) = cx.admit(&ShardParts::new(), |it| self.work.claim(it)) {
            self.state = State::Queued;
            let client = self.writes[0].idempotency_key.as_ref().map(|key| &key.id.client);
            return cx.enqueue(claim, client);
        }
        let payload = cx.log.writes(self.stripe, self.ack, self.writes.drain(..), cx.region.view());
        self.state = State::Submitted(cx.submit(payload, &self.work)?);
        Ok(None)
    }

    /// `results` are those of the writes that were submitted.
    fn reply_to_run(&mut self, mut results: Vec<WriteResult>) -> Reply {
        results.extend(self.invalid.drain(..).map(Err));
        Reply::Writes(results)
    }

    /// Adds a write's ack to the bookmark. `None` if that is not the kind of ack that the caller
    /// wants.
    fn acknowledge(&self, result: LogResult, cx: &mut Context) -> Option<WriteResult> {
        match result {
            Ok(Logged::Written(WriteAck::Regional(block))) if self.ack == Ack::Regional => {
                cx.call.bookmark.cover(block);
                Some(Ok(None))
            }
            Ok(Logged::Written(WriteAck::Global(position))) => {
                cx.cover(position);
                Some(Ok((self.ack == Ack::Global).then_some(position)))
            }
            Ok(_) => None,
            Err(error) => Some(Err(cx.region.make_watchable(error))),
        }
    }
}

impl Machine for Write {
    fn step(&mut self, event: Event, cx: &mut Context) -> Step {
        match (self.state, event) {
            (State::CatchingUp, Event::Start)
            | (State::Paused(_), Event::WaitOver)
            | (State::Queued, Event::Admitted) => self.advance(cx),
            (State::Paused(_), Event::PauseEnded)
                if cx.log.pauses().end_for_writes(&self.writes).is_none() =>
            {
                self.advance(cx)
            }
            (State::Submitted(_), Event::Logged(Logged::Run(results))) => {
                let results = results.into_iter().map(|it| self.acknowledge(it, cx));
                Ok(results.collect::<Option<_>>().map(|results| self.reply_to_run(results)))
            }
            (State::Submitted(_), Event::Logged(logged)) if !self.invalid.is_empty() => {
                Ok(self.acknowledge(Ok(logged), cx).map(|result| self.reply_to_run(vec![result])))
            }
            (State::Submitted(_), Event::Logged(logged)) => {
                let position = self.acknowledge(Ok(logged), cx).transpose()?;
                Ok(position.map(|position| Reply::Write { position }))
            }
            _ => Ok(None),
        }
    }

    fn phase(&self) -> Phase {
        match self.state {
            State::CatchingUp => Phase::Region,
            State::Paused(_) => Phase::Turn,
            State::Queued => Phase::Admission,
            State::Submitted(id) => Phase::Log(id),
        }
    }

    fn stop(&self, cx: &mut Context) {
        if let State::Paused(id) | State::Submitted(id) = self.state {
            cx.log.cancel(id);
        }
    }

    fn is_change(&self) -> bool {
        true
    }

    fn log_group(&self) -> Option<Option<Stripe>> {
        Some(Some(self.stripe))
    }
}
