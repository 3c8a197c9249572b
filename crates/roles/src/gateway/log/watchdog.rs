//! Detects that transactions, or a stripe's writes, are not being decided, whatever the cause.
//!
//! It looks only at outcomes: calls wait or fail, and no answer comes from the log. If asked while
//! no transactions run, it sends a barrier, which follows their path to the certifiers and takes no
//! position. Stripes probe themselves. What it finds is only reported, for the operator.

use std::ops::Range;
use std::time::Duration;

use meridian_model::api::{Code, Error};
use meridian_model::{Cluster, Instant, Outcome, SealedBlock, Stripe};
use meridian_protocol::status::Undecided;
use meridian_protocol::timing::PROBE_INTERVAL;
use meridian_protocol::{CorrelationId, DenialReason, LeaderHint, RegionHealth};

use super::submitter::{LogRequest, Submitter, is_over_quota};
use crate::gateway::CallNumber;
use crate::gateway::region::RegionState;

/// No call has this id.
pub(super) const PROBE: CallNumber = CallNumber(0);
/// A shorter wait is not worth reporting, and a call that allows less may well time out.
pub(crate) const NOTABLE: Duration = Duration::from_secs(1);
/// With no further call, nothing shows whether a fault has passed. It is reported for this long.
const REMEMBERED: Duration = Duration::from_secs(15);

/// What is known of the transactions, or of one stripe's writes.
#[derive(Clone, Copy, Default)]
struct DecisionHistory {
    decided: Instant,
    failures: Option<FailureStreak>,
}

/// Calls have failed from `since` to `until`, with none decided.
#[derive(Clone, Copy)]
struct FailureStreak {
    since: Instant,
    until: Instant,
    /// The streak is forgotten when these change.
    conditions: ObservedConditions,
}

/// What a call's fate depends on, as far as the gateway can see.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ObservedConditions {
    health: RegionHealth,
    leader: Option<LeaderHint>,
    has_room: bool,
}

#[derive(Clone, Copy)]
enum BarrierProbe {
    Unsent,
    Sent(CorrelationId, Instant),
    Sealed(SealedBlock),
}

pub(super) struct Watchdog {
    /// In the order of [`kinds`].
    records: Vec<DecisionHistory>,
    /// When a probe was asked for, and how far it has come.
    probe: Option<(Instant, BarrierProbe)>,
    /// When the last one got through.
    probed: Instant,
}

impl ObservedConditions {
    fn of(kind: Option<Stripe>, view: &RegionState, has_room: bool) -> Self {
        Self { health: view.health(), leader: view.leader(kind), has_room }
    }
}

/// Transactions, which have no stripe, and then each stripe's writes.
fn kinds() -> impl Iterator<Item = Option<Stripe>> {
    std::iter::once(None).chain((0..).map(Stripe).map(Some))
}

fn index(kind: Option<Stripe>) -> usize {
    kind.map_or(0, |stripe| stripe.index() + 1)
}

/// Whether the cluster is at fault, and not the request or its token.
pub(crate) fn is_failure(error: &Error) -> bool {
    (error.code.is_refusal() || error.code == Code::Unknown) && !is_over_quota(error)
}

pub(crate) fn is_decision(verdict: &Result<Outcome, DenialReason>) -> bool {
    !matches!(verdict, Err(_) | Ok(Outcome::Expired { .. }))
}

impl Watchdog {
    pub(super) fn new(cluster: &Cluster) -> Self {
        let records = vec![DecisionHistory::default(); 1 + cluster.stripes().len()];
        Self { records, probe: None, probed: Instant::ZERO }
    }

    /// The log has given a verdict or an ack, whether or not its caller still waits.
    pub(super) fn on_decided(&mut self, now: Instant, kind: Option<Stripe>) {
        self.records[index(kind)] = DecisionHistory { decided: now, failures: None };
    }

    /// A call has failed through no fault of its own, after waiting through this `span`.
    pub(super) fn on_failed(
        &mut self,
        span: Range<Instant>,
        kind: Option<Stripe>,
        view: &RegionState,
        has_room: bool,
    ) {
        let conditions = ObservedConditions::of(kind, view, has_room);
        let DecisionHistory { decided, failures } = &mut self.records[index(kind)];
        let since = failures
            .filter(|it| it.conditions == conditions)
            .map_or(span.start, |it| it.since.min(span.start))
            .max(*decided);
        *failures = Some(FailureStreak { since, until: span.end, conditions });
    }

    pub(super) fn start_probe(
        &mut self,
        now: Instant,
        submitter: &mut Submitter,
        view: &RegionState,
    ) {
        let Self { records, probe, probed } = self;
        if now - records[0].decided.max(*probed) >= PROBE_INTERVAL {
            probe.get_or_insert((now, BarrierProbe::Unsent));
            self.advance_probe(now, submitter, view);
        }
    }

    pub(super) fn on_probe_sealed(&mut self, block: SealedBlock, submitter: &mut Submitter) {
        if let Some((_, probe)) = &mut self.probe
            && let BarrierProbe::Sent(id, _) = std::mem::replace(probe, BarrierProbe::Sealed(block))
        {
            submitter.cancel(id);
        }
    }

    pub(super) fn heartbeat(
        &mut self,
        now: Instant,
        submitter: &mut Submitter,
        view: &RegionState,
        has_room: impl Fn(Option<Stripe>) -> bool,
    ) {
        for (DecisionHistory { failures, .. }, kind) in self.records.iter_mut().zip(kinds()) {
            let conditions = ObservedConditions::of(kind, view, has_room(kind));
            failures.take_if(|it| it.conditions != conditions || now - it.until >= REMEMBERED);
        }
        self.advance_probe(now, submitter, view);
    }

    fn advance_probe(&mut self, now: Instant, submitter: &mut Submitter, view: &RegionState) {
        let is_open = view.health() == RegionHealth::Open;
        let Self { records, probe, probed } = self;
        let Some((due, stage)) = probe else { return };
        let is_over = records[0].decided > *due
            || matches!(*stage, BarrierProbe::Sealed(block) if is_open && view.is_folded(block));
        if matches!(*stage, BarrierProbe::Sealed(block) if block.origin.epoch < view.epoch()) {
            *stage = BarrierProbe::Unsent;
        }
        if let BarrierProbe::Sent(id, at) = *stage
            && (is_over || now - at >= PROBE_INTERVAL)
        {
            // Send it afresh, since resends back off. The probe itself now shows any failure.
            submitter.cancel(id);
            (*stage, records[0].failures) = (BarrierProbe::Unsent, None);
        }
        if is_over {
            (*probe, *probed) = (None, now);
        } else if is_open && matches!(stage, BarrierProbe::Unsent) {
            let id = submitter.start(now, LogRequest::barrier(PROBE), view);
            *stage = BarrierProbe::Sent(id, now);
        }
    }

    /// `waits` has the kind of each old call that waits through no fault of its own, and since
    /// when.
    pub(super) fn undecided(
        &self,
        now: Instant,
        waits: impl Iterator<Item = (Option<Stripe>, Instant)>,
    ) -> Vec<Undecided> {
        let Self { records, probe, .. } = self;
        let failing =
            |it: &DecisionHistory| it.failures.map_or(Duration::ZERO, |it| it.until - it.since);
        let mut times: Vec<Duration> = records.iter().map(failing).collect();
        for (kind, since) in waits.chain(probe.map(|(due, _)| (None, due))) {
            let DecisionHistory { decided, failures } = records[index(kind)];
            let since = failures.map_or(since, |it| it.since.min(since)).max(decided);
            times[index(kind)] = times[index(kind)].max(now - since);
        }
        let is_notable = |(kind, time): &(Option<Stripe>, Duration)| {
            *time >= NOTABLE || (kind.is_none() && probe.is_some())
        };
        let notable = kinds().zip(times).filter(is_notable);
        notable.map(|(stripe, time)| Undecided { stripe, time }).collect()
    }
}
