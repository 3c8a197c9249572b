//! Submits writes, proposals and barriers to the log's current leaders, and resends until answered.
//!
//! Everything sent has an idempotency key, so resending is always safe. **A caller is told that its
//! request had no effect only if no copy has run, or can still run.** A denial speaks of one copy.
//! So an overloaded leader is relieved by refusing later calls, and a denial that ends a call
//! becomes `unknown` unless it [covers every copy](PendingSubmit::is_settled_by).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_flow::{Refusal, Resource, Shared};
use meridian_model::api::{Ack, Code, Error, IdempotencyKey};
use meridian_model::{
    Cluster, Instant, Key, Lane, Outcome, Peer, Region, RequestId, SealedBlock, Stamp, Stripe,
    cost, limits,
};
use meridian_protocol::flat::PackedProposal;
use meridian_protocol::records::{BatchedWrite, ReplyTo};
use meridian_protocol::turns::TurnClaim;
use meridian_protocol::{
    CorrelationId, DenialReason, Effect, LeaderHint, Message, Premise, RegionHealth, SendIntervals,
    Submission, WriteAck, WriteRun,
};

use super::resends::ResendPortions;
use super::routes::LeaderRoutes;
use crate::gateway::CallNumber;
use crate::gateway::region::{RegionState, refusal};

/// Without a change of leader, a resend is only for a lost message, so it can wait: this long, or
/// for as many round trips as a commit may take.
const RESEND: Duration = Duration::from_millis(800);
const RESEND_ROUND_TRIPS: u32 = 2;
/// A group answers in order, more or less. One that has answered an earlier request this recently,
/// and no later one, has a queue and has lost nothing. A resend would only lengthen that queue.
const ANSWERING_FOR: Duration = Duration::from_millis(400);
/// After a request has waited this long, the route to its leader is probed.
const SUSPECT_AFTER: Duration = Duration::from_millis(300);
/// A new leader takes nothing until it has committed its first record. The wait doubles with each
/// refusal, this many times, so that a slow election does not have everything resent again and again.
const RESEND_IF_NOT_LEADER: Duration = Duration::from_millis(15);
const NOT_LEADER_DOUBLINGS: u32 = 4;
/// After a leader says that it is overloaded, it is sent nothing new for this long.
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(100);
/// A message to a leader ends with the item that takes it past this.
const MESSAGE_BYTES: usize = 1 << 20;

pub(crate) enum Payload {
    Write(Stripe, Ack, WriteRun),
    Proposal(Box<PackedProposal>),
    Barrier,
}

impl Payload {
    /// `None` if it is for the sequencer.
    pub(crate) fn stripe(&self) -> Option<Stripe> {
        match self {
            Self::Write(stripe, ..) => Some(*stripe),
            Self::Proposal(_) | Self::Barrier => None,
        }
    }

    /// What is short if its leader is overloaded.
    pub(crate) fn resource(&self) -> Resource {
        Resource::Shared(if self.stripe().is_some() { Shared::Stripes } else { Shared::Hubs })
    }

    /// How many correlation ids it takes, and so how many answers it needs.
    fn requests(&self) -> usize {
        match self {
            Self::Write(.., run) => run.len(),
            Self::Proposal(_) | Self::Barrier => 1,
        }
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Write(.., run) => run.iter().map(write_bytes).sum(),
            Self::Proposal(proposal) => proposal.budget as usize,
            Self::Barrier => 0,
        }
    }
}

pub(crate) enum Logged {
    Written(WriteAck),
    /// For each write of a run.
    Run(Vec<LogResult>),
    Certified(Outcome),
    Passed(SealedBlock),
    /// It is held, with this larger budget, until it is [released](Submitter::release).
    OverBudget(u32),
}

pub(crate) type LogResult = Result<Logged, Error>;

/// What a call sends to the log.
pub(crate) struct LogRequest {
    pub(crate) call: CallNumber,
    pub(crate) payload: Payload,
    /// A block that it must follow.
    pub(crate) after: Option<SealedBlock>,
}

impl LogRequest {
    pub(crate) fn barrier(call: CallNumber) -> Self {
        Self { call, payload: Payload::Barrier, after: None }
    }
}

struct PendingSubmit {
    call: CallNumber,
    payload: Payload,
    /// The unmerged block that its bookmark covers.
    after: Option<SealedBlock>,
    started: Instant,
    /// How many leaders it has been sent to.
    leaders_tried: u32,
    /// How many copies have been sent, to all leaders.
    copies: u32,
    /// Sends to this leader since the last denial.
    unanswered: u32,
    /// How often this leader has said that it does not lead.
    refusals: u32,
    leader: Option<LeaderHint>,
    resend_at: Instant,
    is_held: bool,
    /// For the writes of a run that have ended, by their places in it.
    answers: BTreeMap<usize, Result<Logged, DenialReason>>,
}

impl PendingSubmit {
    /// Takes the answer that ends one of its requests, and gives the result once all have ended.
    ///
    /// Every copy of a run is whole. So denials are explained only now, when no more will be sent.
    fn conclude(&mut self, nth: usize, answer: Result<Logged, DenialReason>) -> Option<LogResult> {
        if self.payload.requests() == 1 {
            return Some(answer.map_err(|denial| explain(denial, self, nth)));
        }
        if !matches!(self.answers.get(&nth), Some(Ok(_))) {
            self.answers.insert(nth, answer);
        }
        if self.answers.len() < self.payload.requests() {
            return None;
        }
        let answers = std::mem::take(&mut self.answers).into_iter();
        let results = answers.map(|(nth, it)| it.map_err(|denial| explain(denial, self, nth)));
        Some(Ok(Logged::Run(results.collect())))
    }

    fn stripe(&self) -> Option<Stripe> {
        self.payload.stripe()
    }

    /// The error for giving up now, where `refusal` would be right if nothing had been sent.
    fn giving_up(&self, refusal: Error) -> Error {
        if self.copies == 0 || matches!(self.payload, Payload::Barrier) {
            return refusal;
        }
        let advice = "it may yet take effect; resend it with the same id to find out";
        let message = format!("there was no answer in time, and {advice}");
        Error { region_wide: refusal.region_wide, ..Error::new(Code::Unknown, message) }
    }

    /// Whether the denial of one copy shows that no other has run, or ever will.
    fn is_settled_by(&self, denial: DenialReason) -> bool {
        match (denial, &self.payload) {
            // An earlier copy may be the very one that was forgotten.
            (DenialReason::TooOld, _) => self.copies == 1,
            // Nobody remembers these, so a later copy is judged afresh.
            (DenialReason::Malformed, _) | (DenialReason::IdReused, Payload::Write(..)) => {
                self.copies == 1
            }
            (DenialReason::OverQuota { .. }, Payload::Write(..)) => self.leaders_tried == 1,
            _ => true,
        }
    }

    /// Whether the only stripe leader that was sent this write owes more than one answer.
    fn awaits_several_answers(&self) -> bool {
        self.stripe().is_some() && self.leaders_tried == 1 && self.unanswered > 1
    }
}

#[derive(Default)]
struct StripeAppends {
    writes: Vec<(CorrelationId, Ack, WriteRun)>,
    follows: Vec<SealedBlock>,
}

#[derive(Default)]
struct SubmitOutbox {
    submissions: BTreeMap<(Peer, Premise), Vec<Submission>>,
    /// By leader and term.
    appends: BTreeMap<(Peer, u64, Premise), StripeAppends>,
}

pub(super) struct Submitter {
    region: Region,
    gateway: u16,
    /// The client name for requests that came without an id.
    alias: Key,
    next_id: CorrelationId,
    /// Boxed, since the map shifts its entries whenever the oldest is answered.
    pending: BTreeMap<CorrelationId, Box<PendingSubmit>>,
    /// Nothing is due to be resent sooner.
    first_resend: Instant,
    outbox: SubmitOutbox,
    routes: LeaderRoutes,
    resends: ResendPortions,
    stripes: u16,
    appends_due: Instant,
    submissions_due: Instant,
    pub(super) intervals: SendIntervals,
    /// When the backoff ends for each overloaded stripe, or with `None` the sequencer.
    backoffs: BTreeMap<Option<Stripe>, Instant>,
    /// Likewise for each group, the latest request that it has decided, and when.
    decided: BTreeMap<Option<Stripe>, (CorrelationId, Instant)>,
}

impl Submitter {
    pub(super) fn new(cluster: &Cluster, home: Region, gateway: u16, first: CorrelationId) -> Self {
        Self {
            region: home,
            gateway,
            alias: format!("{}{:x}", RequestId::GATEWAY_PREFIX, first.0).into(),
            next_id: first,
            pending: BTreeMap::new(),
            first_resend: Instant::NEVER,
            outbox: SubmitOutbox::default(),
            routes: LeaderRoutes::new(cluster),
            resends: ResendPortions::among(cluster.gateways(home).len()),
            stripes: cluster.stripes().len() as u16,
            appends_due: Instant::ZERO,
            submissions_due: Instant::ZERO,
            intervals: SendIntervals::of(cluster),
            backoffs: BTreeMap::new(),
            decided: BTreeMap::new(),
        }
    }

    /// For the next payload.
    pub(super) fn caller(&self, turn_claim: Option<TurnClaim>) -> ReplyTo {
        ReplyTo { gateway: self.gateway, correlation_id: self.next_id, turn_claim }
    }

    /// An id that no payload will have.
    pub(super) fn spare_id(&mut self) -> CorrelationId {
        self.next_id.0 += 1;
        CorrelationId(self.next_id.0 - 1)
    }

    /// For the `nth` request of the next payload, if its client gave no id.
    pub(super) fn idempotency_key(&self, nth: u64, stamp: Stamp) -> IdempotencyKey {
        let oldest = self.pending.keys().next().unwrap_or(&self.next_id);
        let id = RequestId { client: self.alias.clone(), sequence: self.next_id.0 + nth };
        IdempotencyKey { stamp: Some(stamp), ..IdempotencyKey::new(id, oldest.0) }
    }

    /// Whether its leader has just said that it is overloaded.
    pub(super) fn is_backing_off(&self, now: Instant, payload: &Payload) -> bool {
        self.backoffs.get(&payload.stripe()).is_some_and(|end| now < *end)
    }

    pub(super) fn start(
        &mut self,
        now: Instant,
        LogRequest { call, payload, after }: LogRequest,
        view: &RegionState,
    ) -> CorrelationId {
        let id = self.next_id;
        self.next_id.0 += payload.requests() as u64;
        let mut pending = PendingSubmit {
            call,
            payload,
            after,
            started: now,
            leaders_tried: 0,
            copies: 0,
            unanswered: 0,
            refusals: 0,
            leader: None,
            resend_at: now,
            is_held: false,
            answers: BTreeMap::new(),
        };
        self.outbox.send(now, self.region, id, &mut pending, view);
        self.first_resend = self.first_resend.min(pending.resend_at);
        self.pending.insert(id, Box::new(pending));
        id
    }

    /// Sends what was held.
    pub(super) fn release(&mut self, now: Instant, id: CorrelationId, view: &RegionState) {
        let pending = self.pending.get_mut(&id).expect("its call is logging");
        (pending.is_held, pending.unanswered, pending.resend_at) = (false, 0, now);
        self.outbox.send(now, self.region, id, pending, view);
        self.first_resend = self.first_resend.min(pending.resend_at);
    }

    pub(super) fn cancel(&mut self, id: CorrelationId) {
        self.pending.remove(&id);
    }

    /// What to tell a caller whose time has run out.
    pub(super) fn overdue(&self, id: CorrelationId, view: &RegionState) -> Error {
        self.pending.get(&id).expect("its call is logging").giving_up(view.refusal())
    }

    /// Handles a leader's answer, or a verdict. Duplicates are usual, since every certifier sends
    /// it.
    pub(super) fn answered(
        &mut self,
        now: Instant,
        id: CorrelationId,
        result: Result<Logged, DenialReason>,
    ) -> Option<(CallNumber, LogResult)> {
        let (first, pending) = self.pending.range_mut(..=id).next_back()?;
        let nth = usize::try_from(id.0 - first.0).ok()?;
        if nth >= pending.payload.requests() {
            return None;
        }
        let wait = match result {
            Ok(logged) => {
                let latest = self.decided.entry(pending.stripe()).or_insert((id, now));
                *latest = (id, now).max(*latest);
                return Some((pending.call, pending.conclude(nth, Ok(logged))?));
            }
            Err(DenialReason::OverBudget(budget)) => {
                let Payload::Proposal(proposal) = &mut pending.payload else { return None };
                // Each certifier sends this, for every duplicate.
                if budget <= proposal.budget {
                    return None;
                }
                proposal.budget = budget;
                pending.is_held = true;
                return Some((pending.call, Ok(Logged::OverBudget(budget))));
            }
            Err(DenialReason::NotLeader) => {
                let doublings = pending.refusals.min(NOT_LEADER_DOUBLINGS);
                pending.refusals = doublings + u32::from(nth == 0);
                RESEND_IF_NOT_LEADER * (1 << doublings)
            }
            Err(DenialReason::Deferred) => OVERLOAD_BACKOFF,
            Err(DenialReason::Overloaded) => {
                self.backoffs.insert(pending.stripe(), now + OVERLOAD_BACKOFF);
                OVERLOAD_BACKOFF
            }
            // A stripe denies a duplicate at once, while the first copy may be waiting for its ack.
            Err(DenialReason::TooOld) if pending.awaits_several_answers() => {
                pending.unanswered -= 1;
                return None;
            }
            Err(denial) => return Some((pending.call, pending.conclude(nth, Err(denial))?)),
        };
        pending.unanswered = 0;
        pending.resend_at = pending.resend_at.min(now + wait);
        self.first_resend = self.first_resend.min(pending.resend_at);
        None
    }

    /// Has the next sweep look at everything, because a leader has changed.
    pub(super) fn recheck_leaders(&mut self, now: Instant) {
        self.first_resend = now;
    }

    /// Looks for a better route to the leaders that have kept requests waiting.
    pub(super) fn heartbeat(&mut self, now: Instant, view: &RegionState, out: &mut Vec<Effect>) {
        let old = self.pending.values().take_while(|it| now - it.started >= SUSPECT_AFTER);
        let late: BTreeSet<Option<Stripe>> = old.map(|it| it.stripe()).collect();
        let stripes = (0..self.stripes).map(|stripe| Some(Stripe(stripe)));
        for group in stripes.chain([None]) {
            if let Some(leader) = view.leader(group) {
                let leader = replica(self.region, group, leader);
                self.routes.tick(now, leader, late.contains(&group), out);
            }
        }
    }

    /// If the route has changed, resends what went by the old one. Returns whether resends were waiting
    /// for this echo.
    pub(super) fn on_probe(
        &mut self,
        now: Instant,
        route: (Peer, Option<Lane>),
        sent: Instant,
    ) -> bool {
        if self.routes.on_probe(now, route, sent) {
            self.first_resend = now;
            for pending in self.pending.values_mut() {
                let leader = pending.leader.map(|it| replica(self.region, pending.stripe(), it));
                if leader == Some(route.0) {
                    (pending.resend_at, pending.unanswered) = (now, 0);
                }
            }
        }
        let has_room = self.resends.on_echo(route.0, sent);
        if has_room {
            self.first_resend = now;
        }
        has_room
    }

    /// Resends what is due, and gives up on what a cut-off region cannot finish, so that its
    /// caller can try another.
    pub(super) fn sweep(
        &mut self,
        now: Instant,
        view: &RegionState,
    ) -> Vec<(CallNumber, LogResult)> {
        let mut results = Vec::new();
        if now < self.first_resend && view.health() != RegionHealth::CutOff {
            return results;
        }
        self.first_resend = Instant::NEVER;
        for (&id, pending) in &mut self.pending {
            let is_regional = matches!(pending.payload, Payload::Write(_, Ack::Regional, _));
            let leader = view.leader(pending.stripe());
            if view.health() == RegionHealth::CutOff && !is_regional {
                results.push((pending.call, Err(pending.giving_up(view.refusal()))));
            } else if pending.is_held {
                continue;
            } else if let Some(&(last, at)) = self.decided.get(&pending.stripe())
                && (pending.leader == leader && now >= pending.resend_at)
                && (pending.unanswered > 0 && last < id && now - at < ANSWERING_FOR)
            {
                pending.resend_at = at + ANSWERING_FOR;
            } else if pending.leader != leader || now >= pending.resend_at {
                let payload = &pending.payload;
                if let Some(to) = leader.map(|it| replica(self.region, payload.stripe(), it))
                    && let Err(retry_at) =
                        self.resends.take(now, to, payload.requests(), || payload.bytes())
                {
                    self.first_resend = self.first_resend.min(retry_at);
                    continue;
                }
                self.outbox.send(now, self.region, id, pending, view);
            }
            self.first_resend = self.first_resend.min(pending.resend_at);
        }
        results
    }

    pub(super) fn drop_unsent(&mut self) {
        self.outbox = SubmitOutbox::default();
    }

    pub(super) fn flush(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let mut end_portion = |leader, effects: &mut Vec<Effect>| {
            if self.resends.take_probe(now, leader) {
                self.routes.send(leader, Message::RouteProbe(now), effects);
            }
        };
        if now >= self.submissions_due {
            for ((leader, premise), submissions) in std::mem::take(&mut self.outbox.submissions) {
                self.submissions_due = now + self.intervals.proposals;
                for part in split(submissions, submission_bytes) {
                    self.routes.send(leader, Message::Submit(premise, part), effects);
                }
                end_portion(leader, effects);
            }
        }
        if now >= self.appends_due {
            for ((leader, term, premise), appends) in std::mem::take(&mut self.outbox.appends) {
                let StripeAppends { writes, follows } = appends;
                self.appends_due = now.next_beat(self.intervals.beat);
                for writes in split(writes, |(.., run)| run.iter().map(write_bytes).sum()) {
                    let append =
                        Message::Append { premise, follows: follows.clone(), term, writes };
                    self.routes.send(leader, append, effects);
                }
                end_portion(leader, effects);
            }
        }
    }

    pub(super) fn wake_at(&self) -> Instant {
        let appends = self.outbox.appends.keys().map(|_| self.appends_due);
        let submissions = self.outbox.submissions.keys().map(|_| self.submissions_due);
        appends.chain(submissions).min().unwrap_or(Instant::NEVER)
    }
}

impl SubmitOutbox {
    fn send(
        &mut self,
        now: Instant,
        region: Region,
        id: CorrelationId,
        pending: &mut PendingSubmit,
        view: &RegionState,
    ) {
        let last = std::mem::replace(&mut pending.leader, view.leader(pending.payload.stripe()));
        let Some(leader) = pending.leader else { return };
        let (term, leader) = (leader.term, replica(region, pending.stripe(), leader));
        if last != pending.leader {
            pending.leaders_tried += 1;
            (pending.unanswered, pending.refusals) = (0, 0);
        }
        pending.copies += 1;
        pending.unanswered += 1;
        let commit = match pending.payload {
            Payload::Write(_, Ack::Regional, _) | Payload::Barrier => Duration::ZERO,
            _ => RESEND_ROUND_TRIPS * view.round_trip(),
        };
        pending.resend_at = now + commit.max(RESEND * pending.unanswered);
        let premise = view.premise(pending.after);
        let submission = match &pending.payload {
            Payload::Write(_, ack, run) => {
                let appends = self.appends.entry((leader, term, premise)).or_default();
                let unmerged = premise.generation.and(pending.after);
                unmerged.inspect(|block| block.add_to(&mut appends.follows));
                return appends.writes.push((id, *ack, run.clone()));
            }
            Payload::Proposal(proposal) => Submission::Proposal(proposal.clone()),
            Payload::Barrier => Submission::Barrier(id),
        };
        self.submissions.entry((leader, premise)).or_default().push(submission);
    }
}

/// What is due for a leader may be more than one message can hold.
fn split<T>(mut items: Vec<T>, bytes: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut parts, mut sum) = (Vec::new(), 0);
    for at in (1..items.len()).rev() {
        sum += bytes(&items[at]);
        if sum >= MESSAGE_BYTES {
            parts.push(items.split_off(at));
            sum = 0;
        }
    }
    parts.push(items);
    parts.reverse();
    parts
}

fn submission_bytes(submission: &Submission) -> usize {
    match submission {
        Submission::Proposal(proposal) => cost::ATTRIBUTE_OVERHEAD + proposal.budget as usize,
        Submission::Barrier(_) => cost::ATTRIBUTE_OVERHEAD,
    }
}

fn write_bytes(write: &BatchedWrite) -> usize {
    cost::ATTRIBUTE_OVERHEAD + write.entity.len() + write.changes.as_bytes().len()
}

/// With no stripe, the sequencer's.
fn replica(region: Region, stripe: Option<Stripe>, LeaderHint { lane, .. }: LeaderHint) -> Peer {
    stripe.map_or(Peer::Hub { region, lane }, |stripe| Peer::Stripe { region, stripe, lane })
}

pub(crate) fn too_large() -> Error {
    let most = limits::REQUEST_BYTES >> 20;
    Error::invalid(format!("the values that it needs or would write pass {most} MiB; split it up"))
}

const OVER_QUOTA: &str = "the quota of client names whose ids have no stamp is used up, for this token \
                          or address; give each id the `stamp` of a recent answer";

fn over_quota(retry_after_s: u16) -> Error {
    Error::new(Code::Overloaded, OVER_QUOTA).retry_after(Duration::from_secs(retry_after_s.into()))
}

pub(super) fn is_over_quota(error: &Error) -> bool {
    error.message == OVER_QUOTA
}

fn explain(denial: DenialReason, pending: &PendingSubmit, nth: usize) -> Error {
    let key = match &pending.payload {
        Payload::Write(.., run) => Some(&run[nth].idempotency_key),
        Payload::Proposal(proposal) => Some(&proposal.idempotency_key),
        Payload::Barrier => None,
    };
    let overloaded = || Refusal::of(pending.payload.resource()).into();
    let has_own_id = key.is_some_and(|key| key.id.public().is_some());
    match denial {
        DenialReason::NotLeader
        | DenialReason::Overloaded
        | DenialReason::Deferred
        | DenialReason::OverBudget(_) => overloaded(),
        DenialReason::TooOld if !has_own_id && pending.is_settled_by(denial) => {
            refusal(RegionHealth::Behind)
        }
        DenialReason::TooOld if !has_own_id => {
            Error::new(Code::Unknown, "the outcome was lost; send an id to avoid this")
        }
        DenialReason::TooOld if !pending.is_settled_by(denial) => {
            Error::new(Code::Unknown, "it may have taken effect, but its id has been forgotten")
        }
        _ if !pending.is_settled_by(denial) => pending.giving_up(overloaded()),
        DenialReason::TooOld => Error {
            look_after: key.and_then(|key| key.stamp).map(|stamp| stamp.extent.position),
            ..Error::new(
                Code::TooOld,
                "the id is older than those that are remembered; it was not run now",
            )
        },
        DenialReason::IdReused => Error::invalid(
            "this id has been used for a different request; this send had no effect, and a new request needs a new id",
        ),
        DenialReason::OverQuota { retry_after_s } => over_quota(retry_after_s),
        DenialReason::Malformed => Error::invalid("a read's position is past the end of the log"),
        // The certifiers remember this outcome for its id, as they do a verdict.
        DenialReason::TooLarge => Error { in_every_send: has_own_id, ..too_large() },
        DenialReason::NotEmpty => Error::invalid("data can be imported only into an empty cluster"),
    }
}
