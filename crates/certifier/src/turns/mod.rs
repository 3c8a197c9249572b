//! Finds the fields that transactions fight over, and has their callers take turns.
//!
//! Read-then-commit allows a field one commit for each round trip, however many try. So on a hot
//! field a caller loses once, in the log, and hears of it only when it can win: see [`wait_queue`].
//! Every hub reads the same lines from the verdict batches, so regions share turns without a
//! message between them, and a new leader has nothing to recover.
//!
//! This is only scheduling. Every verdict is still the certifier's, and nothing here is saved.

mod decaying_count;
mod wait_queue;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use meridian_model::{Conflict, Field, Instant, LogTime, Outcome, Region};
use meridian_protocol::CorrelationId;
use meridian_protocol::records::{Verdict, VerdictBatch};
use meridian_protocol::status::Hotspot;
use meridian_protocol::turns::{TurnRequest, TurnSignal, WaitQueueId};

use self::decaying_count::DecayingCount;
use self::wait_queue::{HubTime, WaitQueue};
use crate::Certifier;

/// The fields that are watched. Past half of this, each review forgets the coolest; past all of it,
/// a new field waits for the next review.
const WATCHED: usize = 2_048;
pub const TURNS_BYTES: usize = WATCHED * wait_queue::BYTES;
/// The fields that are named to gateways as hot.
const HOT_FIELDS: usize = 512;
/// The conflicts of one rejection that are counted.
const CONFLICTS: usize = 4;
const REPORTED: usize = 10;
/// In conflicts a second: a field becomes hot, stops being hot, and is forgotten.
const HOT_ABOVE: f64 = 1.0;
const COOL_BELOW: f64 = 0.4;
const FORGOTTEN_BELOW: f64 = 0.05;

/// What to tell which of the region's gateways, about which of its correlation ids.
pub type TurnSignals = Vec<(u16, CorrelationId, TurnSignal)>;

/// A field that has had a conflict lately.
#[derive(Debug)]
struct ContendedField {
    field: Field,
    conflicts: DecayingCount,
    /// The conflicts that a transaction caused. Plain writes take no turns.
    contests: DecayingCount,
    commits: DecayingCount,
    refusals: DecayingCount,
    is_hot: bool,
    wait_queue: WaitQueue,
}

impl ContendedField {
    fn new(field: Field, home: Region) -> Self {
        let [conflicts, contests, commits, refusals] = [DecayingCount::default(); 4];
        Self {
            field,
            conflicts,
            contests,
            commits,
            refusals,
            is_hot: false,
            wait_queue: WaitQueue::new(home),
        }
    }

    /// Turns keep conflicts down, so those whom they refuse count too.
    fn pressure(&self) -> f64 {
        self.conflicts.per_s() + self.refusals.per_s()
    }

    fn hotspot(&self) -> Hotspot {
        Hotspot {
            entity: self.field.entity.clone(),
            attribute: self.field.attribute.clone(),
            conflicts_per_s: self.conflicts.per_s(),
            commits_per_s: self.commits.per_s(),
            refusals_per_s: self.refusals.per_s(),
            waiting: self.wait_queue.waiting() as u64,
        }
    }
}

#[derive(Debug)]
pub struct TurnScheduler {
    home: Region,
    fields: BTreeMap<WaitQueueId, ContendedField>,
    /// The time of the last verdict batch, and what it was at the last review.
    logged: LogTime,
    reviewed: LogTime,
    hottest: Vec<Hotspot>,
    turn_signals: TurnSignals,
    wake_at: Instant,
}

impl TurnScheduler {
    pub fn new(home: Region) -> Self {
        Self {
            home,
            fields: BTreeMap::new(),
            logged: LogTime::ZERO,
            reviewed: LogTime::ZERO,
            hottest: Vec::new(),
            turn_signals: Vec::new(),
            wake_at: Instant::NEVER,
        }
    }

    /// Takes in the next verdict batch, after `certifier` has.
    pub fn learn(&mut self, now: Instant, verdict_batch: &VerdictBatch, certifier: &Certifier) {
        self.logged = verdict_batch.layout.time;
        let at = self.moment(now);
        for verdict in &verdict_batch.verdicts {
            self.count_conflicts(verdict, certifier);
            if let Some(turn_claim) = verdict.caller.turn_claim {
                let Some(spot) = self.fields.get_mut(&turn_claim.wait_queue) else {
                    self.let_go(verdict);
                    continue;
                };
                if verdict.result == Ok(Outcome::Committed { position: verdict.position }) {
                    spot.commits.add();
                }
                spot.wait_queue.on_verdict(at, verdict, turn_claim, &mut self.turn_signals);
            }
        }
        // Only now, so that whoever is released hears of the whole fold's writes.
        for turn_claim in
            verdict_batch.verdicts.iter().filter_map(|verdict| verdict.caller.turn_claim)
        {
            if let Some(ContendedField { wait_queue, .. }) =
                self.fields.get_mut(&turn_claim.wait_queue)
            {
                wait_queue.advance(at, &mut self.turn_signals);
                self.wake_at = self.wake_at.min(wait_queue.wake_at());
            }
        }
    }

    pub fn request_turn(
        &mut self,
        now: Instant,
        gateway: u16,
        turn_request: TurnRequest,
        certifier: &Certifier,
    ) {
        let at = self.moment(now);
        // The id comes first: a resend is owed its first outcome, however long the line is.
        let is_resend = turn_request
            .idempotency_key
            .as_ref()
            .is_some_and(|idempotency_key| certifier.remembered_outcome(idempotency_key).is_some());
        let Some(spot) = self.fields.get_mut(&turn_request.wait_queue).filter(|_| !is_resend)
        else {
            return self.turn_signals.push((
                gateway,
                turn_request.correlation_id,
                TurnSignal::Enter(None),
            ));
        };
        if !spot.wait_queue.request_turn(at, gateway, turn_request, &mut self.turn_signals) {
            spot.refusals.add();
        }
        self.wake_at = self.wake_at.min(spot.wait_queue.wake_at());
    }

    /// Does whatever is due, and gives all that there is to tell.
    pub fn tick(&mut self, now: Instant) -> TurnSignals {
        if now >= self.wake_at {
            let at = self.moment(now);
            self.wake_at = Instant::NEVER;
            for ContendedField { wait_queue, .. } in
                self.fields.values_mut().filter(|spot| !spot.wait_queue.is_idle())
            {
                wait_queue.advance(at, &mut self.turn_signals);
                self.wake_at = self.wake_at.min(wait_queue.wake_at());
            }
        }
        std::mem::take(&mut self.turn_signals)
    }

    pub fn wake_at(&self) -> Instant {
        self.wake_at
    }

    /// Call it every heartbeat. Returns the hot fields.
    pub fn review(&mut self, now: Instant) -> Vec<Field> {
        let elapsed = self.logged - std::mem::replace(&mut self.reviewed, self.logged);
        for spot in self.fields.values_mut() {
            let bar = if spot.is_hot { COOL_BELOW } else { HOT_ABOVE };
            spot.is_hot = spot.contests.per_s() > bar;
            let ContendedField { conflicts, contests, commits, refusals, .. } = spot;
            [conflicts, contests, commits, refusals].into_iter().for_each(|it| it.decay(elapsed));
        }
        let mut ranked: Vec<(&WaitQueueId, &ContendedField)> = self.fields.iter().collect();
        ranked.sort_by(|(_, a), (_, b)| b.pressure().total_cmp(&a.pressure()));
        let warm = ranked.partition_point(|(_, spot)| spot.pressure() >= FORGOTTEN_BELOW);
        let (kept, forgotten) = ranked.split_at(warm.min(WATCHED / 2));
        let kept = kept.iter().map(|(_, spot)| *spot);
        let notable = kept.clone().take_while(|spot| spot.pressure() > HOT_ABOVE);
        self.hottest = notable.take(REPORTED).map(ContendedField::hotspot).collect();
        let hot = kept.filter(|spot| spot.is_hot).take(HOT_FIELDS);
        let hot = hot.map(|spot| spot.field.clone()).collect();
        for id in forgotten.iter().map(|(id, _)| **id).collect::<Vec<_>>() {
            self.fields
                .remove(&id)
                .expect("it was ranked")
                .wait_queue
                .close(now, &mut self.turn_signals);
        }
        hot
    }

    /// As of the last review, hottest first.
    pub fn hottest(&self) -> &[Hotspot] {
        &self.hottest
    }

    fn moment(&self, now: Instant) -> HubTime {
        HubTime { now, logged: self.logged }
    }

    fn count_conflicts(&mut self, verdict: &Verdict, certifier: &Certifier) {
        let conflicts = match &verdict.result {
            Ok(Outcome::Rejected { position, conflicts, .. }) if *position == verdict.position => {
                conflicts
            }
            _ => return,
        };
        for Conflict { entity, attribute, overtaken_at, .. } in conflicts.iter().take(CONFLICTS) {
            let Some(attribute) = attribute else { continue };
            let field = Field::new(entity.clone(), attribute.clone());
            let has_room = self.fields.len() < WATCHED;
            let spot = match self.fields.entry(WaitQueueId::of(&field)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) if has_room => new.insert(ContendedField::new(field, self.home)),
                Entry::Vacant(_) => continue,
            };
            spot.conflicts.add();
            spot.wait_queue.on_written(*overtaken_at);
            if certifier.committed_to(&spot.field, *overtaken_at) {
                spot.contests.add();
            }
        }
    }

    /// For a bid whose line has been forgotten.
    fn let_go(&mut self, verdict: &Verdict) {
        if verdict.origin == self.home {
            let Verdict { caller, position, .. } = *verdict;
            self.turn_signals.push((
                caller.gateway,
                caller.correlation_id,
                TurnSignal::Release(position),
            ));
        }
    }
}
