//! Detects contended ("hot") fields, and has their callers take turns.
//!
//! Optimistic concurrency control allows a field one commit for each round trip, however many
//! callers try. So on a hot field a caller is rejected once, in the log, and is told only when its
//! retry can win: see [`wait_queue`]. Every hub derives the same queues from the verdict batches,
//! so regions share turns without any message, and a new leader has nothing to recover.
//!
//! Callers who read a whole entity reject each other whichever attributes they write. So conflicts
//! are counted for each entity too, as for a field named [`WHOLE_ENTITY`].
//!
//! Callers who search for one value, and may change the result, have a queue too. A verdict does not say
//! what was searched for, so they always claim that queue, and it begins with the first one's rejection.
//!
//! Callers who accept values that have yet to commit share a turn: see [`chain`].
//!
//! Blind writers take no turns. They are [paused](pause) while readers starve, or while a turn that
//! has been beaten is tried again. Nor do those who read a field and write only others. While turns starve
//! them, the queues of all the fields that they lose on *rest* together.
//!
//! Turns are advisory. They never change a verdict, and nothing here is saved.

mod chain;
mod decaying_count;
mod early_links;
mod pause;
mod values;
mod wait_queue;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::api::PendingValue;
use meridian_model::{Conflict, Field, Instant, LogTime, Outcome, Peer, Position, Region};
use meridian_protocol::flat::{FlatVerdict, FlatVerdictBatch, PackedProposal};
use meridian_protocol::records::ReplyTo;
use meridian_protocol::status::Hotspot;
use meridian_protocol::turns::{
    LONGEST_READ_WAIT, TurnClaim, TurnRequest, TurnSignal, TurnUse, WHOLE_ENTITY, WaitQueueId,
};
use meridian_protocol::{CorrelationId, Premise};

use self::chain::{Chain, Outbox};
use self::decaying_count::DecayingCount;
use self::pause::{STARVED_BY_BLIND_WRITES, STARVED_BY_TURNS, WritePause};
use self::wait_queue::{HubTime, WaitQueue};
use crate::Certifier;
use crate::window::MAX_ROUND_TRIP;

/// How many fields are tracked. Each review keeps the hotter half; while the table is full, new
/// fields are ignored.
const MAX_TRACKED: usize = 2_048;
/// How many may have a chain in progress. Readers of any other are given no pending values.
const MAX_CHAINS: usize = 256;
/// While this many callers wait in all the chains, no announcement is kept and no early link is held. Nor
/// is a link whose budget is larger.
const MAX_EARLY: usize = 2_048;
const EARLY_BYTES: usize = 8 << 10;
pub const TURNS_BYTES: usize =
    MAX_TRACKED * wait_queue::BYTES + MAX_CHAINS * chain::BYTES + MAX_EARLY * EARLY_BYTES;
/// How many hot fields are sent to gateways.
const HOT_FIELDS: usize = 512;
/// How many conflicts of one rejection are counted.
const CONFLICTS: usize = 4;
/// An attribute that has this share of its entity's conflicts ranks above the entity.
const DOMINANT: f64 = 2.0 / 3.0;
const REPORTED: usize = 10;
/// In conflicts a second: a field becomes hot, stops being hot, and is forgotten.
const HOT_ABOVE: f64 = 1.0;
const COOL_BELOW: f64 = 0.4;
const FORGOTTEN_BELOW: f64 = 0.05;

/// Signals to send, each with its gateway's number and the correlation id of its request.
pub type TurnSignals = Vec<(u16, CorrelationId, TurnSignal)>;

/// A proposal with a turn claim, as its gateway sent it.
#[derive(Debug)]
pub struct Submitted {
    pub from: Peer,
    pub premise: Premise,
    pub proposal: Box<PackedProposal>,
}

/// The fields whose blind writers are to wait, each for how long from now.
type Pauses = Vec<(Field, Duration)>;

/// A field that has had a conflict lately.
#[derive(Debug)]
struct ContendedField {
    field: Field,
    conflicts: DecayingCount,
    /// The conflicts with a transaction. Only those count towards being hot: plain writes take no
    /// turns.
    contests: DecayingCount,
    commits: DecayingCount,
    refusals: DecayingCount,
    /// The transactions that have been links of this region's chain.
    links: DecayingCount,
    is_hot: bool,
    queue: WaitQueue,
    /// The last commit that had claimed a turn.
    committed: Position,
    /// Of its blind writers, and of its turns.
    pause: WritePause,
    rest: WritePause,
}

impl ContendedField {
    fn new(field: Field, region: Region) -> Self {
        let [conflicts, contests, commits, refusals, links] = [DecayingCount::default(); 5];
        let queue = WaitQueue::new(region);
        let (is_hot, committed, pause, rest) = Default::default();
        Self {
            field,
            conflicts,
            contests,
            commits,
            refusals,
            links,
            is_hot,
            queue,
            committed,
            pause,
            rest,
        }
    }

    fn pause_writers(&mut self, now: Instant, round_trip: Duration, pauses: &mut Pauses) {
        pauses.extend(self.pause.begin(now, round_trip).map(|length| (self.field.clone(), length)));
    }

    /// Turns keep conflicts down, so refused requests and links count as contention too.
    fn pressure(&self) -> f64 {
        let weight = if self.is_whole() { DOMINANT } else { 1.0 };
        weight * (self.conflicts.per_s() + self.refusals.per_s() + self.links.per_s())
    }

    fn is_whole(&self) -> bool {
        self.field.attribute == WHOLE_ENTITY
    }

    fn hotspot(&self, chain: Option<&Chain>) -> Hotspot {
        Hotspot {
            entity: self.field.entity.clone(),
            attribute: self.field.attribute.clone(),
            conflicts_per_s: self.conflicts.per_s(),
            commits_per_s: self.commits.per_s(),
            refusals_per_s: self.refusals.per_s(),
            waiting: (self.queue.waiting() + chain.map_or(0, Chain::waiting)) as u64,
        }
    }
}

#[derive(Debug, Default)]
pub struct TurnScheduler {
    region: Region,
    fields: BTreeMap<WaitQueueId, ContendedField>,
    /// Of some of those. Only the sequencer's leader has any.
    chains: BTreeMap<WaitQueueId, Chain>,
    /// The time of the last verdict batch, and what it was at the last review.
    logged: LogTime,
    reviewed: LogTime,
    hottest: Vec<Hotspot>,
    round_trip: Duration,
    outbox: Outbox,
    pauses: Pauses,
    wake_at: Instant,
}

impl TurnScheduler {
    pub fn new(region: Region) -> Self {
        Self { region, wake_at: Instant::NEVER, ..Self::default() }
    }

    /// Applies the next verdict batch, after `certifier` has.
    pub fn learn(&mut self, now: Instant, batch: &FlatVerdictBatch, certifier: &Certifier) {
        self.logged = batch.layout.time;
        let at = self.time(now);
        for verdict in &batch.verdicts {
            self.count_conflicts(at, verdict, certifier);
            if let Some(claim) = verdict.caller.turn_claim {
                if claim.wait_queue.is_of_search() {
                    self.count_search_conflict(claim.wait_queue, verdict);
                }
                let Some(entry) = self.fields.get_mut(&claim.wait_queue) else {
                    self.release(verdict);
                    continue;
                };
                let is_committed =
                    verdict.result == Ok(Outcome::Committed { position: verdict.position });
                if let Some(chain) = self.chains.get_mut(&claim.wait_queue) {
                    let caller = (verdict.caller.gateway, verdict.caller.correlation_id);
                    let caller = (verdict.origin == self.region).then_some(caller);
                    let outcome = verdict.result.as_ref().ok();
                    chain.on_verdict(&entry.field, caller, outcome, batch.writes(verdict));
                }
                if is_committed {
                    entry.commits.add();
                    entry.committed = verdict.position;
                    let is_awaited = claim.turn.turn().is_some() || !entry.queue.is_beaten();
                    if is_awaited && entry.pause.end(now) {
                        self.pauses.push((entry.field.clone(), Duration::ZERO));
                    }
                }
                entry.queue.on_verdict(
                    at,
                    (verdict, batch.key(verdict).id.0),
                    claim,
                    &mut self.outbox.signals,
                );
                if entry.queue.is_beaten() {
                    entry.pause_writers(now, self.round_trip, &mut self.pauses);
                }
            }
        }
        self.forget_erased_values(batch);
        // After all the verdicts, so that a released caller learns of the whole fold's writes.
        for claim in batch.verdicts.iter().filter_map(|verdict| verdict.caller.turn_claim) {
            if let Some(ContendedField { queue, .. }) = self.fields.get_mut(&claim.wait_queue) {
                queue.advance(at, self.round_trip, &mut self.outbox.signals);
                self.wake_at = self.wake_at.min(queue.wake_at());
            }
            self.advance_chain(now, claim.wait_queue);
        }
    }

    /// Takes a proposal that has come for the sequencer. It is among the next [proposals](Self::take_proposals),
    /// unless it is an early link of a chain.
    pub fn on_proposal(&mut self, now: Instant, submitted: Submitted) {
        let id = submitted.proposal.caller.turn_claim.map(|claim| claim.wait_queue);
        let Some(id) = id.filter(|id| self.chain(*id).is_some()) else {
            return self.outbox.proposals.push(submitted);
        };
        let has_room =
            submitted.proposal.budget as usize <= EARLY_BYTES && self.has_room_for_early_links();
        let (entry, chain) =
            self.fields.get_mut(&id).zip(self.chains.get_mut(&id)).expect("it was found");
        let field = (&entry.field, &mut entry.queue);
        chain.on_proposal(now, field, (submitted, has_room), &mut self.outbox);
        self.advance_chain(now, id);
    }

    /// What is to join the sequencer's queue now, in this order.
    pub fn take_proposals(&mut self) -> Vec<Submitted> {
        std::mem::take(&mut self.outbox.proposals)
    }

    pub fn request_turn(
        &mut self,
        now: Instant,
        gateway: u16,
        request: TurnRequest,
        certifier: &Certifier,
    ) {
        if request.is_for_read {
            return self.await_link(now, gateway, &request, &[]);
        }
        let (at, key) = (self.time(now), request.idempotency_key.as_ref());
        // A resend must get its first outcome, however long the queue is.
        let is_resend = key.is_some_and(|key| certifier.first_outcome(key).is_some());
        let Some(entry) = self.fields.get_mut(&request.wait_queue).filter(|_| !is_resend) else {
            // Any number of others may be on their way, so it may have to wait for all of its time.
            let claim = (request.wait_queue.is_of_search() && !is_resend)
                .then(|| TurnClaim::new(request.wait_queue, TurnUse::None, request.timeout));
            return self.outbox.signals.push((
                gateway,
                request.correlation_id,
                TurnSignal::Enter(claim),
            ));
        };
        if !entry.queue.request_turn(at, gateway, request, &mut self.outbox.signals) {
            entry.refusals.add();
        }
        self.wake_at = self.wake_at.min(entry.queue.wake_at());
    }

    /// Handles the timeouts that are due, and returns the signals to send.
    pub fn tick(&mut self, now: Instant) -> TurnSignals {
        if now >= self.wake_at {
            let at = self.time(now);
            self.wake_at = Instant::NEVER;
            for entry in self.fields.values_mut().filter(|it| !it.queue.is_idle()) {
                entry.queue.advance(at, self.round_trip, &mut self.outbox.signals);
                self.wake_at = self.wake_at.min(entry.queue.wake_at());
            }
            for id in Vec::from_iter(self.chains.keys().copied()) {
                self.advance_chain(now, id);
            }
        }
        std::mem::take(&mut self.outbox.signals)
    }

    /// The pauses that have begun or been cut short since this was last asked, in order.
    pub fn take_pauses(&mut self) -> Pauses {
        std::mem::take(&mut self.pauses)
    }

    pub fn wake_at(&self) -> Instant {
        if self.outbox.proposals.is_empty() { self.wake_at } else { Instant::ZERO }
    }

    /// To the furthest region that can be reached. Any caller's turn may take that long, since the
    /// merger may be led from there.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip.min(MAX_ROUND_TRIP);
    }

    /// Call it every heartbeat. Returns the hot fields, hottest first. A whole entity is among them
    /// only if it ranks above its attributes.
    pub fn review(&mut self, now: Instant) -> Vec<Field> {
        let elapsed = self.logged - std::mem::replace(&mut self.reviewed, self.logged);
        for entry in self.fields.values_mut() {
            let threshold = if entry.is_hot { COOL_BELOW } else { HOT_ABOVE };
            entry.is_hot = entry.contests.per_s() + entry.links.per_s() > threshold;
            let ContendedField { conflicts, contests, commits, refusals, links, .. } = entry;
            [conflicts, contests, commits, refusals, links]
                .into_iter()
                .for_each(|it| it.decay(elapsed));
        }
        let mut ranked: Vec<(&WaitQueueId, &ContendedField)> = self.fields.iter().collect();
        ranked.sort_by(|(_, a), (_, b)| b.pressure().total_cmp(&a.pressure()));
        let warm = ranked.partition_point(|(_, it)| it.pressure() >= FORGOTTEN_BELOW);
        let (kept, forgotten) = ranked.split_at(warm.min(MAX_TRACKED / 2));
        let kept = kept.iter().map(|(_, it)| *it);
        let notable = kept.clone().take_while(|it| it.pressure() > HOT_ABOVE);
        self.hottest = notable
            .filter(|it| !it.is_whole())
            .take(REPORTED)
            .map(|it| it.hotspot(self.chains.get(&WaitQueueId::of(&it.field))))
            .collect();
        let mut named = BTreeSet::new();
        let hot = kept.filter(|it| it.is_hot && (named.insert(&it.field.entity) || !it.is_whole()));
        let hot = hot.take(HOT_FIELDS);
        let hot = hot.map(|it| it.field.clone()).collect();
        for id in forgotten.iter().map(|(id, _)| **id).collect::<Vec<_>>() {
            self.fields
                .remove(&id)
                .expect("it was ranked")
                .queue
                .close(now, &mut self.outbox.signals);
        }
        // A gateway answers the readers of a field that has been forgotten when their time is up, and sends
        // its early links again.
        self.chains.retain(|id, chain| self.fields.contains_key(id) && !chain.is_idle(now));
        hot
    }

    /// As of the last review, hottest first.
    pub fn hottest(&self) -> &[Hotspot] {
        &self.hottest
    }

    /// An erasure need claim no turn, so its chain may not have been given its verdict.
    fn forget_erased_values(&mut self, batch: &FlatVerdictBatch) {
        if self.chains.is_empty() {
            return;
        }
        let writes = batch.verdicts.iter().flat_map(|verdict| batch.writes(verdict));
        for write in writes.filter(|write| write.is_erasure()) {
            for (id, chain) in &mut self.chains {
                if self.fields.get(id).is_some_and(|it| it.field.entity.as_bytes() == write.entity)
                {
                    chain.forget_values();
                }
            }
        }
    }

    fn time(&self, now: Instant) -> HubTime {
        HubTime { now, logged: self.logged }
    }

    fn chain(&mut self, id: WaitQueueId) -> Option<(&mut ContendedField, &mut Chain)> {
        let has_room = self.chains.len() < MAX_CHAINS || self.chains.contains_key(&id);
        Some((self.fields.get_mut(&id).filter(|_| has_room)?, self.chains.entry(id).or_default()))
    }

    fn has_room_for_early_links(&self) -> bool {
        self.chains.values().map(Chain::waiting).sum::<usize>() < MAX_EARLY
    }

    /// Has a pipelined read wait for its place in a chain. Its caller may have `announced` what it will write.
    pub fn await_link(
        &mut self,
        now: Instant,
        gateway: u16,
        request: &TurnRequest,
        announced: &[PendingValue],
    ) {
        let TurnRequest { correlation_id, wait_queue, timeout, .. } = *request;
        let announced = if self.has_room_for_early_links() { announced } else { &[] };
        let Some((entry, chain)) = self.chain(wait_queue) else {
            return self.outbox.signals.push((
                gateway,
                correlation_id,
                TurnSignal::Pending(Vec::new()),
            ));
        };
        if !chain.join(now, &entry.field, ((gateway, correlation_id), timeout), announced) {
            entry.refusals.add();
            let retry_after = entry.queue.book_retry(now, LONGEST_READ_WAIT);
            self.outbox.signals.push((gateway, correlation_id, TurnSignal::Full(retry_after)));
        }
        self.advance_chain(now, wait_queue);
    }

    fn advance_chain(&mut self, now: Instant, id: WaitQueueId) {
        if let Some(chain) = self.chains.get_mut(&id)
            && let Some(ContendedField { field, queue, links, .. }) = self.fields.get_mut(&id)
        {
            self.wake_at = self.wake_at.min(chain.advance(now, (field, queue), &mut self.outbox));
            (0..std::mem::take(&mut chain.new_links)).for_each(|_| links.add());
        }
    }

    fn count_conflicts(&mut self, at: HubTime, verdict: &FlatVerdict, certifier: &Certifier) {
        let Ok(Outcome::Rejected { position, conflicts, .. }) = &verdict.result else { return };
        if *position != verdict.position {
            return;
        }
        let conflicts = &conflicts[..conflicts.len().min(CONFLICTS)];
        if verdict.caller.turn_claim.is_none() {
            self.watch_reader_without_turn(at, conflicts, *position);
        }
        for of_entity in conflicts.chunk_by(|a, b| a.entity == b.entity) {
            let (mut last, mut is_any_contest) = (Position::ZERO, false);
            for Conflict { entity, attribute, overtaken_at, .. } in of_entity {
                last = last.max(*overtaken_at);
                let Some(attribute) = attribute else {
                    // Only a transaction can remove an entity.
                    is_any_contest = true;
                    continue;
                };
                let field = Field::new(entity.clone(), attribute.clone());
                let is_contest = certifier.committed_to(&field, *overtaken_at);
                self.count_conflict(field.clone(), (*overtaken_at, *position), is_contest);
                self.watch_readers(at, &field, (*overtaken_at, *position));
                is_any_contest |= is_contest;
            }
            let whole = Field::new(of_entity[0].entity.clone(), WHOLE_ENTITY);
            if is_any_contest {
                self.count_conflict(whole, (last, *position), true);
            } else if of_entity.len() > 1 {
                // Plain writes may beat a reader of many attributes with another one each time.
                self.count_conflict(whole.clone(), (last, *position), false);
                self.watch_readers(at, &whole, (last, *position));
            }
        }
    }

    /// A search's queue has no field, so it is never named as hot, and pauses no writer.
    fn count_search_conflict(&mut self, id: WaitQueueId, verdict: &FlatVerdict) {
        if let Ok(Outcome::Rejected { position, conflicts, .. }) = &verdict.result
            && *position == verdict.position
            && (self.fields.len() < MAX_TRACKED || self.fields.contains_key(&id))
        {
            let new = || ContendedField::new(Field::new("", WHOLE_ENTITY), self.region);
            let entry = self.fields.entry(id).or_insert_with(new);
            entry.conflicts.add();
            conflicts.iter().for_each(|conflict| entry.queue.on_written(conflict.overtaken_at));
        }
    }

    /// Here and below, `positions` are those of a write, and of the rejection that it caused.
    fn count_conflict(&mut self, field: Field, positions: (Position, Position), is_contest: bool) {
        let has_room = self.fields.len() < MAX_TRACKED;
        let entry = match self.fields.entry(WaitQueueId::of(&field)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) if has_room => new.insert(ContendedField::new(field, self.region)),
            Entry::Vacant(_) => return,
        };
        entry.conflicts.add();
        entry.queue.on_written(positions.0);
        if is_contest {
            entry.contests.add();
        } else {
            entry.queue.on_lost_to_plain_write(positions.1);
        }
    }

    fn watch_readers(&mut self, at: HubTime, field: &Field, positions: (Position, Position)) {
        if let Some(entry) = self.fields.get_mut(&WaitQueueId::of(field))
            && positions.0 != entry.committed
            && entry.pause.on_rejected(at, self.round_trip, positions) >= STARVED_BY_BLIND_WRITES
        {
            entry.pause_writers(at.now, self.round_trip, &mut self.pauses);
        }
    }

    /// Callers who read a whole entity may take their turns in its own queue, so that counts too.
    fn watch_reader_without_turn(
        &mut self,
        at: HubTime,
        conflicts: &[Conflict],
        rejected: Position,
    ) {
        let (mut lost_on, mut is_starving) = (BTreeSet::new(), false);
        for Conflict { entity, attribute, overtaken_at, .. } in conflicts {
            for name in attribute.as_deref().into_iter().chain([WHOLE_ENTITY]) {
                let id = WaitQueueId::of(&Field::new(entity.clone(), name));
                if let Some(entry) = self.fields.get_mut(&id)
                    && entry.committed >= *overtaken_at
                {
                    let streak =
                        entry.rest.on_rejected(at, self.round_trip, (*overtaken_at, rejected));
                    is_starving |= streak >= STARVED_BY_TURNS;
                    lost_on.insert(id);
                }
            }
        }
        for id in lost_on.iter().filter(|_| is_starving) {
            let entry = self.fields.get_mut(id).expect("it was just found");
            if let Some(length) = entry.rest.begin_rest(at.now, self.round_trip) {
                entry.queue.rest_until(at.now + length);
            }
        }
    }

    /// Releases a caller whose queue has been forgotten.
    fn release(&mut self, verdict: &FlatVerdict) {
        if verdict.origin == self.region {
            let ReplyTo { gateway, correlation_id, .. } = verdict.caller;
            self.outbox.signals.push((
                gateway,
                correlation_id,
                TurnSignal::Release(verdict.position),
            ));
        }
    }
}
