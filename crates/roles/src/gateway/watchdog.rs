//! Detects that transactions, or a stripe's writes, are not being decided, whatever the cause.
//!
//! It looks only at outcomes: calls wait or fail, and no answer comes from the log. If asked while
//! no transactions run, it sends a barrier, which follows their path to the certifiers and takes no
//! position. Stripes probe themselves. What it finds is only reported, for the operator.

use std::ops::Range;
use std::time::Duration;

use meridian_model::api::{Call, Code, Error, Reply};
use meridian_model::{Cluster, Instant, Outcome, SealedBlock, Stripe};
use meridian_protocol::status::Undecided;
use meridian_protocol::timing::PROBE_INTERVAL;
use meridian_protocol::{CorrelationId, DenialReason, LeaderHint, RegionHealth};

use super::submitter::{Payload, is_over_quota};
use super::{Gateway, Task, TaskId, TaskStage};

/// No call has this id.
pub(super) const PROBE: TaskId = TaskId(0);
/// A shorter wait is not worth reporting, and a call that allows less may well time out.
const NOTABLE: Duration = Duration::from_secs(1);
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

/// Transactions, which have no stripe, and then each stripe's writes.
fn kinds(cluster: &Cluster) -> impl Iterator<Item = Option<Stripe>> + use<> {
    std::iter::once(None).chain(cluster.stripes().map(Some))
}

fn kind_of(cluster: &Cluster, call: &Call) -> Option<Option<Stripe>> {
    match call {
        Call::Transact { .. } => Some(None),
        _ => call.plain_writes().next().map(|(_, entity, _)| Some(cluster.stripe_of(entity))),
    }
}

fn index(kind: Option<Stripe>) -> usize {
    kind.map_or(0, |stripe| stripe.index() + 1)
}

/// Whether the cluster is at fault, and not the request or its token.
pub(super) fn is_failure(error: &Error) -> bool {
    (error.code.is_refusal() || error.code == Code::Unknown) && !is_over_quota(error)
}

pub(super) fn is_decision(verdict: &Result<Outcome, DenialReason>) -> bool {
    !matches!(verdict, Err(_) | Ok(Outcome::Expired { .. }))
}

impl Watchdog {
    pub(super) fn new(cluster: &Cluster) -> Self {
        let records = kinds(cluster).map(|_| DecisionHistory::default()).collect();
        Self { records, probe: None, probed: Instant::ZERO }
    }

    /// The log has given a verdict or an ack, whether or not its caller still waits.
    pub(super) fn on_decided(&mut self, now: Instant, kind: Option<Stripe>) {
        self.records[index(kind)] = DecisionHistory { decided: now, failures: None };
    }
}

impl Task {
    /// Whether its own request keeps it waiting: for a bookmark, admission or its turn, or because it is heavy.
    fn waits_by_design(&self) -> bool {
        self.is_slow || !matches!(self.stage, TaskStage::Querying(_) | TaskStage::Logging(_))
    }
}

impl Gateway {
    pub(super) fn note_result(&mut self, now: Instant, task: &Task, result: &Result<Reply, Error>) {
        match result {
            Err(error) if !is_failure(error) => return,
            Err(_) | Ok(Reply::Transact(Outcome::Expired { .. })) => {}
            Ok(_) => return,
        }
        let is_own_doing = match task.stage {
            _ if now >= task.deadline => task.waits_by_design() || now - task.started < NOTABLE,
            TaskStage::Waiting(_) => task.is_slow,
            _ => task.waits_by_design(),
        };
        if !is_own_doing {
            self.note_failure(task.proceeded..now, &task.call);
        }
    }

    pub(super) fn note_failure(&mut self, span: Range<Instant>, call: &Call) {
        let Some(kind) = kind_of(&self.cluster, call) else { return };
        let conditions = self.conditions(kind);
        let DecisionHistory { decided, failures } = &mut self.watchdog.records[index(kind)];
        let since = failures
            .filter(|it| it.conditions == conditions)
            .map_or(span.start, |it| it.since.min(span.start))
            .max(*decided);
        *failures = Some(FailureStreak { since, until: span.end, conditions });
    }

    pub(super) fn start_probe(&mut self, now: Instant) {
        let Watchdog { records, probe, probed } = &mut self.watchdog;
        if now - records[0].decided.max(*probed) >= PROBE_INTERVAL {
            probe.get_or_insert((now, BarrierProbe::Unsent));
            self.advance_probe(now);
        }
    }

    pub(super) fn on_probe_sealed(&mut self, block: SealedBlock) {
        if let Some((_, probe)) = &mut self.watchdog.probe
            && let BarrierProbe::Sent(id, _) = std::mem::replace(probe, BarrierProbe::Sealed(block))
        {
            self.submitter.cancel(id);
        }
    }

    /// Call it at each heartbeat.
    pub(super) fn watch(&mut self, now: Instant) {
        for kind in kinds(&self.cluster) {
            let conditions = self.conditions(kind);
            let failures = &mut self.watchdog.records[index(kind)].failures;
            failures.take_if(|it| it.conditions != conditions || now - it.until >= REMEMBERED);
        }
        self.advance_probe(now);
    }

    fn conditions(&self, kind: Option<Stripe>) -> ObservedConditions {
        let (health, leader) = (self.view.health, self.view.leader(kind));
        ObservedConditions { health, leader, has_room: self.disk_pressure.have_room(kind) }
    }

    fn advance_probe(&mut self, now: Instant) {
        let is_open = self.view.health == RegionHealth::Open;
        let Watchdog { records, probe, probed } = &mut self.watchdog;
        let Some((due, stage)) = probe else { return };
        let is_over = records[0].decided > *due
            || matches!(*stage, BarrierProbe::Sealed(block) if is_open && self.view.is_folded(block));
        if matches!(*stage, BarrierProbe::Sealed(block) if block.origin.epoch < self.view.epoch()) {
            *stage = BarrierProbe::Unsent;
        }
        if let BarrierProbe::Sent(id, at) = *stage
            && (is_over || now - at >= PROBE_INTERVAL)
        {
            // Send it afresh, since resends back off. The probe itself now shows any failure.
            self.submitter.cancel(id);
            (*stage, records[0].failures) = (BarrierProbe::Unsent, None);
        }
        if is_over {
            (*probe, *probed) = (None, now);
        } else if is_open && matches!(stage, BarrierProbe::Unsent) {
            let id = self.submitter.start(now, PROBE, Payload::Barrier, None, &self.view);
            *stage = BarrierProbe::Sent(id, now);
        }
    }

    pub(super) fn undecided(&self, now: Instant) -> Vec<Undecided> {
        let Watchdog { records, probe, .. } = &self.watchdog;
        let failing =
            |it: &DecisionHistory| it.failures.map_or(Duration::ZERO, |it| it.until - it.since);
        let mut times: Vec<Duration> = records.iter().map(failing).collect();
        let old = self.tasks.values().take_while(|task| now - task.started >= NOTABLE);
        let waiting = old.filter(|task| !task.waits_by_design());
        let waits =
            waiting.filter_map(|it| Some((kind_of(&self.cluster, &it.call)?, it.proceeded)));
        for (kind, since) in waits.chain(probe.map(|(due, _)| (None, due))) {
            let DecisionHistory { decided, failures } = records[index(kind)];
            let since = failures.map_or(since, |it| it.since.min(since)).max(decided);
            times[index(kind)] = times[index(kind)].max(now - since);
        }
        let is_notable = |(kind, time): &(Option<Stripe>, Duration)| {
            *time >= NOTABLE || (kind.is_none() && probe.is_some())
        };
        let notable = kinds(&self.cluster).zip(times).filter(is_notable);
        notable.map(|(stripe, time)| Undecided { stripe, time }).collect()
    }
}
