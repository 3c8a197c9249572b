//! Gets writes, proposals and barriers into the log, and brings back its answers.
//!
//! The [`submitter`] sends and resends each, and alone knows whether one may have taken effect.
//! [`turns`] and [`pauses`] hold back those that contend for [hot fields](hot_fields). The
//! [`watchdog`] reports when nothing is being decided.

mod hot_fields;
mod pauses;
mod resends;
mod routes;
mod submitter;
mod turns;
mod watchdog;

use std::ops::Range;
use std::time::Duration;

use meridian_model::api::{Ack, Error, IdempotencyKey, PlainWrite};
use meridian_model::{Cluster, Field, Instant, Lane, LogTime, Peer, Region, Stripe};
use meridian_protocol::records::{BatchedWrite, Command, Proposal};
use meridian_protocol::status::Undecided;
use meridian_protocol::turns::TurnClaim;
use meridian_protocol::{CorrelationId, DenialReason, Effect, SendIntervals};

use self::hot_fields::HotFields;
use self::pauses::WritePauses;
use self::submitter::Submitter;
pub(crate) use self::submitter::{LogRequest, LogResult, Logged, Payload, too_large};
pub(crate) use self::turns::Offer;
use self::turns::Turns;
pub(crate) use self::watchdog::{NOTABLE, is_decision, is_failure};
use self::watchdog::{PROBE, Watchdog};
use super::CallNumber;
use super::region::RegionState;

pub(crate) struct Log {
    submitter: Submitter,
    hot_fields: HotFields,
    turns: Turns,
    pauses: WritePauses,
    watchdog: Watchdog,
}

impl Log {
    pub(crate) fn new(cluster: &Cluster, home: Region, gateway: u16, first: CorrelationId) -> Self {
        Self {
            submitter: Submitter::new(cluster, home, gateway, first),
            hot_fields: HotFields::default(),
            turns: Turns::default(),
            pauses: WritePauses::default(),
            watchdog: Watchdog::new(cluster),
        }
    }

    pub(crate) fn hot_fields(&self) -> &HotFields {
        &self.hot_fields
    }

    pub(crate) fn pauses(&self) -> &WritePauses {
        &self.pauses
    }

    pub(crate) fn intervals(&self) -> &SendIntervals {
        &self.submitter.intervals
    }

    /// The payload of some writes to one entity. It must be the next one to be submitted.
    pub(crate) fn writes(
        &self,
        stripe: Stripe,
        ack: Ack,
        writes: impl IntoIterator<Item = PlainWrite>,
        view: &RegionState,
    ) -> Payload {
        let run =
            (0..).zip(writes).map(|(nth, PlainWrite { idempotency_key, entity, changes })| {
                let made_up = || self.submitter.idempotency_key(nth, view.stamp());
                BatchedWrite {
                    idempotency_key: idempotency_key.unwrap_or_else(made_up),
                    entity,
                    changes,
                }
            });
        Payload::Write(stripe, ack, run.collect())
    }

    /// The payload of a command for the certifiers. It must be the next one to be submitted.
    /// With no deadline it expires at once, unless its id has an outcome already.
    pub(crate) fn proposal(
        &self,
        (key, command): (Option<IdempotencyKey>, Command),
        turn_claim: Option<TurnClaim>,
        (budget, deadline): (usize, Option<Instant>),
        view: &RegionState,
    ) -> Payload {
        let proposal = Proposal {
            caller: self.submitter.caller(turn_claim),
            idempotency_key: key.unwrap_or_else(|| self.submitter.idempotency_key(0, view.stamp())),
            deadline: deadline.map_or(LogTime::ZERO, |it| view.log_time(it)),
            budget: budget as u32,
            command,
        };
        Payload::Proposal(Box::new(proposal.into()))
    }

    /// Whether the payload's leader has just said that it is overloaded.
    pub(crate) fn is_backing_off(&self, now: Instant, payload: &Payload) -> bool {
        self.submitter.is_backing_off(now, payload)
    }

    /// Sends a payload, and resends it until it is cancelled.
    pub(crate) fn submit(
        &mut self,
        now: Instant,
        it: LogRequest,
        view: &RegionState,
    ) -> CorrelationId {
        let call = it.call;
        let claims_turn =
            matches!(&it.payload, Payload::Proposal(it) if it.caller.turn_claim.is_some());
        let id = self.submitter.start(now, it, view);
        self.turns.expecting.extend(claims_turn.then_some((id, (call, None))));
        id
    }

    /// Sends a proposal that was [over its budget](Logged::OverBudget) again.
    pub(crate) fn resubmit(&mut self, now: Instant, id: CorrelationId, view: &RegionState) {
        self.submitter.release(now, id, view);
    }

    /// An id for a wait, which no payload will have.
    pub(crate) fn spare_id(&mut self) -> CorrelationId {
        self.submitter.spare_id()
    }

    /// Ends a submission or a wait.
    pub(crate) fn cancel(&mut self, id: CorrelationId) {
        self.submitter.cancel(id);
        self.turns.expecting.remove(&id);
    }

    /// What to tell the caller of a submission that is given up. It is a refusal only if nothing
    /// was sent.
    pub(crate) fn giving_up(&self, id: CorrelationId, view: &RegionState) -> Error {
        self.submitter.overdue(id, view)
    }

    /// Takes a leader's answer or a verdict. Returns the call that must be told, if any.
    pub(crate) fn on_answer(
        &mut self,
        now: Instant,
        id: CorrelationId,
        answer: Result<Logged, DenialReason>,
    ) -> Option<(CallNumber, LogResult)> {
        match self.submitter.answered(now, id, answer)? {
            (PROBE, Ok(Logged::Passed(block))) => {
                self.watchdog.on_probe_sealed(block, &mut self.submitter);
                None
            }
            result => Some(result),
        }
    }

    /// Takes the echo of a route's probe. Returns whether resends were waiting for it.
    pub(crate) fn on_echo(
        &mut self,
        now: Instant,
        route: (Peer, Option<Lane>),
        sent: Instant,
    ) -> bool {
        self.submitter.on_probe(now, route, sent)
    }

    pub(crate) fn on_new_leader(&mut self, now: Instant) {
        self.submitter.recheck_leaders(now);
    }

    pub(crate) fn on_hot_fields(&mut self, now: Instant, fields: Vec<Field>) {
        self.hot_fields.update(now, fields);
    }

    /// Returns whether any pause has been ended early.
    pub(crate) fn on_pauses(&mut self, now: Instant, pauses: Vec<(Field, Duration)>) -> bool {
        self.pauses.update(now, pauses)
    }

    /// A stripe has given an ack, or with `None` a certifier has given a verdict.
    pub(crate) fn on_decided(&mut self, now: Instant, stripe: Option<Stripe>) {
        self.watchdog.on_decided(now, stripe);
    }

    /// A write to a stripe, or with `None` a transaction, has failed through no fault of its own.
    pub(crate) fn on_failed(
        &mut self,
        span: Range<Instant>,
        stripe: Option<Stripe>,
        view: &RegionState,
        has_room: bool,
    ) {
        self.watchdog.on_failed(span, stripe, view, has_room);
    }

    pub(crate) fn undecided(
        &self,
        now: Instant,
        waits: impl Iterator<Item = (Option<Stripe>, Instant)>,
    ) -> Vec<Undecided> {
        self.watchdog.undecided(now, waits)
    }

    pub(crate) fn start_probe(&mut self, now: Instant, view: &RegionState) {
        self.watchdog.start_probe(now, &mut self.submitter, view);
    }

    pub(crate) fn drop_unsent(&mut self) {
        self.submitter.drop_unsent();
    }

    pub(crate) fn heartbeat(
        &mut self,
        now: Instant,
        view: &RegionState,
        has_room: impl Fn(Option<Stripe>) -> bool,
        effects: &mut Vec<Effect>,
    ) {
        self.submitter.heartbeat(now, view, effects);
        self.watchdog.heartbeat(now, &mut self.submitter, view, has_room);
    }

    /// Resends what is due. Returns the calls that it has given up on.
    pub(crate) fn sweep(
        &mut self,
        now: Instant,
        view: &RegionState,
    ) -> Vec<(CallNumber, LogResult)> {
        self.submitter.sweep(now, view)
    }

    pub(crate) fn flush(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.submitter.flush(now, effects);
    }

    pub(crate) fn wake_at(&self) -> Instant {
        self.submitter.wake_at()
    }
}
