//! A gateway's one scheduler.
//!
//! A call starts when the [line](crate::admit::line) for each resource that it needs is open. Otherwise it
//! waits in one that is not. A rate is paid when the call's turn comes in its line. **A waiting call holds no
//! place:** it takes all of its places together as it starts, so calls never wait for each other in a circle.
//!
//! A call that needs many busy shards would seldom find a place free at all of them. So it has one turn for
//! them all, at the fullest, and may then overdraw the others by a bounded amount.

pub(crate) mod bucket;
mod fair_queue;
mod line;
pub(crate) mod wait_queue;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::{Instant, StoreKind, limits};
use smallvec::SmallVec;

use crate::admit::line::{Line, LineId, Lines};
use crate::admit::wait_queue::LONGEST_WAIT;
use crate::capacity::usage::SATURATED;
use crate::{Caller, Class, Grant, PermitQueue, ROUND, Rates, Refusal, Resource, Shared, Usage};

/// A class may have this fraction of the gateway's memory for calls in flight: a megabyte a core.
const PARTS_IN_FLIGHT: usize = 64;
/// The bytes of plain writes that a saturated gateway may have in flight, though none has ended lately.
const LEAST_IN_FLIGHT: f64 = 16_384.0;
/// A tenant may queue one call in each line for this much of that memory.
const BYTES_PER_QUEUED_CALL: usize = 8 << 10;
/// The light queries that a class may have at a key-value shard, which bounds the memory of their
/// answers. Other stores are given a quarter as many.
const QUERIES_IN_FLIGHT: usize = 256;
/// Calls that have had their turn elsewhere may fill a shard to this multiple of that.
const OVERDRAFT: f64 = 1.5;

#[derive(Clone, Copy, Debug)]
struct Need {
    line: LineId,
    amount: f32,
}

/// What a call needs. Once it is admitted, it must be [released](Scheduler::release).
#[derive(Clone, Debug)]
pub struct Claim {
    class: Class,
    needs: SmallVec<[Need; 8]>,
    /// So many of the first have been taken. While the call waits, those are all rates.
    taken: usize,
}

impl Claim {
    pub fn new(class: Class) -> Self {
        Self { class, needs: SmallVec::new(), taken: 0 }
    }

    /// Amounts of what is held, and not spent, must be whole numbers.
    pub fn add(&mut self, resource: Resource, amount: f64) {
        if amount > 0.0 {
            let line = (resource.class_for(self.class, amount), resource);
            self.needs.push(Need { line, amount: amount as f32 });
        }
    }

    pub fn class(&self) -> Class {
        self.class
    }

    pub fn amount(&self, resource: Resource) -> f64 {
        self.needs.iter().find(|need| need.line.1 == resource).map_or(0.0, |it| it.amount.into())
    }

    /// What it must wait for, if it was not admitted.
    pub fn lacks(&self) -> Resource {
        self.next().line.1
    }

    fn is_regional_write(&self) -> bool {
        self.class == Class::Write && self.amount(Resource::Shared(Shared::Link)) > 0.0
    }

    fn next(&self) -> Need {
        self.needs[self.taken]
    }
}

pub struct Scheduler {
    lines: Lines,
    waiting: BTreeMap<u64, (Caller, Claim)>,
    /// The lines whose queues are not empty.
    backed_up: BTreeSet<LineId>,
    /// See [`Grant::prepaid_percent`].
    prepaid: f64,
    memory: usize,
    /// See [`Self::set_thread_busy`]. `None` while the thread has time to spare.
    flight_time: Option<Duration>,
    /// See [`Self::spare_commits`].
    spares_commits: bool,
    /// In the gateway's region.
    gateways: usize,
    round_began: Instant,
    refused: BTreeMap<Resource, u64>,
}

impl Scheduler {
    /// For one of a region's `gateways`, with so much `memory` for its calls. No rate is limited
    /// until the first grant.
    pub fn new(now: Instant, gateways: usize, memory: usize) -> Self {
        let (lines, waiting, backed_up, prepaid, flight_time, refused) = Default::default();
        Self {
            lines,
            waiting,
            backed_up,
            prepaid,
            memory,
            flight_time,
            spares_commits: false,
            gateways,
            round_began: now,
            refused,
        }
    }

    pub fn set_memory(&mut self, bytes: usize) {
        self.memory = bytes;
    }

    /// The gateway's thread has lately been `busy` for this fraction of the time, and the log is a
    /// `round_trip` away.
    ///
    /// On saturated cores, grants are delayed by the very queue that they should cut. So plain writes
    /// may then have only as many bytes in flight as have lately ended in a round trip and a round.
    /// By Little's law they take about that long, however slow the cores are. Those with global acks
    /// may need as long on idle cores, and are allowed twice that.
    pub fn set_thread_busy(&mut self, busy: f64, round_trip: Duration) {
        self.flight_time = (busy >= SATURATED).then(|| round_trip + ROUND);
    }

    /// While new transactions are being shed, that shortens their queues. Those that have begun may then wait
    /// for the longest time, since to refuse one would waste its reads.
    pub fn spare_commits(&mut self, are_new_ones_shed: bool) {
        self.spares_commits = are_new_ones_shed;
    }

    /// Takes all that a call still needs, unless it must [wait](Self::enqueue) for some of it.
    pub fn admit(&mut self, now: Instant, claim: &mut Claim) -> bool {
        self.take_rest(now, claim, false)
    }

    /// Queues a call that was not admitted, and returns when it is to be [refused](Self::refuse).
    /// That leaves most of its `timeout` for the work, or a long queue would start each call just in
    /// time for it to end as `unknown`. Ids must rise with the time of arrival.
    pub fn enqueue(
        &mut self,
        now: Instant,
        (id, caller): (u64, Caller),
        claim: Claim,
        timeout: Duration,
    ) -> Result<Instant, Refusal> {
        let (line, is_light) = (claim.next().line, claim.class != Class::Bulk);
        let most = (self.memory / BYTES_PER_QUEUED_CALL).min(limits::QUEUED_CALLS);
        if self.lines.get_mut(line).queue.is_full(now, &caller, most, claim.class) {
            return Err(self.turn_away(now, &caller, line));
        }
        self.enqueue_unrefused(now, (id, caller), claim);
        let patience = match line.0 {
            Class::Transaction if self.spares_commits => LONGEST_WAIT,
            class => self.lines.get_mut(line).queue.patience(now, class),
        };
        Ok(now + if is_light { patience.min(timeout / 3) } else { timeout / 2 })
    }

    /// Queues a call that can no longer be refused, however long the queue.
    pub fn enqueue_unrefused(&mut self, now: Instant, (id, caller): (u64, Caller), claim: Claim) {
        let Need { line, amount } = claim.next();
        self.lines.get_mut(line).queue.push(now, &caller, id, amount.into());
        assert!(self.waiting.insert(id, (caller, claim)).is_none(), "a call waits in one queue");
        self.backed_up.insert(line);
        self.save_for_head(now, line);
    }

    /// The next waiting call that is now admitted.
    pub fn next(&mut self, now: Instant) -> Option<(u64, Claim)> {
        loop {
            let (id, _) = self.heads().find(|(_, opens_at)| *opens_at <= now)?;
            let (caller, mut claim) = self.dequeue(id, true).expect("it is at the head of a queue");
            let line = claim.next().line;
            let is_for_place = self.most_held(line.1).is_some();
            if !is_for_place {
                self.take_next(now, &mut claim);
                self.save_for_head(now, line);
            }
            if self.take_rest(now, &mut claim, is_for_place) {
                return Some((id, claim));
            }
            self.enqueue_unrefused(now, (id, caller), claim);
        }
    }

    pub fn wake_at(&self) -> Instant {
        self.heads().map(|(_, opens_at)| opens_at).min().unwrap_or(Instant::NEVER)
    }

    /// Takes a call out of its queue, if it is in one.
    pub fn cancel(&mut self, id: u64) {
        self.dequeue(id, false);
    }

    /// For a call that has waited for as long as it may. It must still be cancelled.
    pub fn refuse(&mut self, now: Instant, id: u64) -> Refusal {
        let (caller, claim) = &self.waiting[&id];
        self.turn_away(now, &caller.clone(), claim.next().line)
    }

    /// For a call that lacks something which it cannot wait for.
    pub fn refuse_for(&mut self, resource: Resource) -> Refusal {
        *self.refused.entry(resource).or_default() += 1;
        Refusal::of(resource)
    }

    /// Gives back what a call holds of the resources that it `is_done` with.
    pub fn release(&mut self, claim: &mut Claim, is_done: impl Fn(Resource) -> bool) {
        let flight_times = if claim.is_regional_write() { 1.0 } else { 2.0 };
        for Need { line: id, amount } in &mut claim.needs[..claim.taken] {
            if *amount > 0.0 && self.most_held(id.1).is_some() && is_done(id.1) {
                let (line, amount) = (self.lines.get_mut(*id), f64::from(std::mem::take(amount)));
                line.held -= amount;
                line.released += flight_times * amount;
                assert!(line.held >= 0.0, "no more of {id:?} is given back than was taken");
            }
        }
    }

    pub fn on_grant(&mut self, now: Instant, grant: &Grant) {
        self.prepaid = f64::from(grant.prepaid_percent.min(100)) / 100.0;
        self.lines.set_rates(now, &grant.rates);
        for resource in Shared::ALL {
            self.save_for_head(now, (Class::Bulk, Resource::Shared(resource)));
        }
    }

    /// A store has sent so many answers, and its usage with them.
    pub fn on_answers(&mut self, resource: Resource, answers: usize, usage: Usage) {
        self.lines.on_answers(resource, answers, usage);
    }

    /// Call it every round. Returns the gateway's demand, for the hubs.
    pub fn end_round(&mut self, now: Instant) -> Rates {
        let began = std::mem::replace(&mut self.round_began, now);
        let seconds = (now - began).max(ROUND / 2).as_secs_f64();
        self.lines.end_round((now, seconds), self.gateways, &self.backlog(now))
    }

    /// How many calls wait in the lines of this class.
    pub fn waiting(&self, class: Class) -> usize {
        let lines = self.backed_up.iter().filter(|(its, _)| *its == class);
        lines.filter_map(|line| self.lines.get(*line)).map(|line| line.queue.len()).sum()
    }

    /// How the calls of this class wait for the resources that all of them need.
    pub fn permit_queue(&self, now: Instant, class: Class) -> PermitQueue {
        let common = [Shared::Hubs, Shared::Stripes, Shared::KvApply, Shared::ConflictWindow];
        let queues =
            common.map(|it| self.lines.get((class, Resource::Shared(it))).map(|line| &line.queue));
        let queues = || queues.iter().flatten();
        let wait = queues().map(|queue| queue.wait()).max().unwrap_or_default();
        PermitQueue { wait, is_refusing: queues().any(|queue| queue.is_shedding(now)) }
    }

    /// Counts calls that were shed before they came here.
    pub fn count_shed(&mut self, calls: u64) {
        if calls > 0 {
            *self.refused.entry(Resource::Shared(Shared::Cores)).or_default() += calls;
        }
    }

    /// How many calls have been refused for want of each resource.
    pub fn refused(&self) -> Vec<(Resource, u64)> {
        self.refused.iter().map(|(resource, count)| (*resource, *count)).collect()
    }

    /// Takes all that a call still needs, or else nothing, and makes what it must wait for its next need.
    /// If it `has_turn` for its next need, which is a place, that stands for all its shards.
    fn take_rest(&mut self, now: Instant, claim: &mut Claim, has_turn: bool) -> bool {
        let rest = claim.needs.iter().enumerate().skip(claim.taken + usize::from(has_turn));
        let closed = rest.filter_map(|(nth, need)| {
            let (line, resource) = (self.lines.get(need.line)?, need.line.1);
            let is_open = self.opens_at(line, *need) <= now;
            let may_pass = match resource {
                Resource::Reads(..) if has_turn => is_open || self.may_overdraw(line, *need),
                _ => is_open && line.queue.len() == 0,
            };
            // Rates come first, and shards last. Of equally full shards it picks the one that is served
            // last, so that those who need both cannot starve those who need only that one.
            let order = match resource {
                Resource::Reads(..) => (2, Some(Reverse((line.held as u64, resource)))),
                Resource::InFlight(_) => (1, None),
                _ => (0, None),
            };
            (!may_pass).then_some((order, nth))
        });
        if let Some((_, nth)) = closed.min() {
            claim.needs.swap(claim.taken, nth);
            return false;
        }
        while claim.taken < claim.needs.len() {
            self.take_next(now, claim);
        }
        true
    }

    fn may_overdraw(&self, line: &Line, need: Need) -> bool {
        let has_room = |most| line.held < OVERDRAFT * most as f64;
        let most_debt = (line.bucket.per_s() * ROUND.as_secs_f64()).max(need.amount.into());
        self.most_held(need.line.1).is_some_and(has_room) && line.bucket.debt() <= most_debt
    }

    /// What the waiting calls lack. One that is held up by a true bottleneck asks for nothing else,
    /// which it would only keep from others.
    fn backlog(&self, now: Instant) -> BTreeMap<LineId, f64> {
        let mut backlog = BTreeMap::new();
        for (_, claim @ Claim { needs, taken, .. }) in self.waiting.values() {
            let is_new = matches!(claim.lacks(), Resource::Shared(_))
                && self.lines.get(claim.next().line).is_some_and(|line| line.queue.is_new(now));
            for need in &needs[*taken..if is_new { needs.len() } else { taken + 1 }] {
                *backlog.entry(need.line).or_default() += f64::from(need.amount);
            }
        }
        backlog
    }

    /// The first call in each queue, in order of priority, and when its line opens for it.
    fn heads(&self) -> impl Iterator<Item = (u64, Instant)> {
        self.backed_up.iter().filter_map(|line| {
            let line = self.lines.get(*line)?;
            let id = line.queue.head()?;
            Some((id, self.opens_at(line, self.waiting[&id].1.next())))
        })
    }

    fn opens_at(&self, line: &Line, need: Need) -> Instant {
        if self.most_held(need.line.1).is_some_and(|most| line.held >= most as f64)
            || self.has_filled_flight_time(line, need)
        {
            return Instant::NEVER;
        }
        let amount = if need.line.1.holds_back(need.line.0) { need.amount } else { 0.0 };
        line.bucket.opens_at(amount.into(), self.prepaid(line, need))
    }

    fn has_filled_flight_time(&self, line: &Line, need: Need) -> bool {
        need.line == (Class::Write, Resource::InFlight(None))
            && self.flight_time.is_some_and(|time| {
                line.held >= LEAST_IN_FLIGHT + line.released_per_s * time.as_secs_f64()
            })
    }

    /// A call of up to a second's worth may be all debt.
    fn prepaid(&self, line: &Line, need: Need) -> f64 {
        let amount = f64::from(need.amount);
        let is_very_large = need.line.0 == Class::Bulk && amount > line.bucket.per_s();
        if is_very_large { self.prepaid * amount } else { 0.0 }
    }

    fn save_for_head(&mut self, now: Instant, id: LineId) {
        if let Some(line) = self.lines.get(id).filter(|_| id.0 == Class::Bulk) {
            let head = line.queue.head().map(|call| self.waiting[&call].1.next());
            let prepaid = head.map_or(0.0, |need| self.prepaid(line, need));
            self.lines.get_mut(id).bucket.save_for(now, prepaid);
        }
    }

    fn most_held(&self, resource: Resource) -> Option<usize> {
        match resource {
            Resource::Reads(StoreKind::Kv, _) => Some(QUERIES_IN_FLIGHT),
            Resource::Reads(..) => Some(QUERIES_IN_FLIGHT / 4),
            Resource::InFlight(None) => Some(self.memory / PARTS_IN_FLIGHT),
            Resource::InFlight(Some(_)) => Some((self.memory / PARTS_IN_FLIGHT / 4).max(1 << 20)),
            Resource::Shared(_) | Resource::Memory | Resource::Disk | Resource::StoreDisk => None,
        }
    }

    fn take_next(&mut self, now: Instant, claim: &mut Claim) {
        let Need { line: id @ (class, resource), amount } = claim.next();
        let (is_held, amount) = (self.most_held(resource).is_some(), f64::from(amount));
        let line = self.lines.get_mut(id);
        if resource.holds_back(class) {
            line.bucket.spend(now, amount);
        }
        line.used += amount;
        line.held += if is_held { amount } else { 0.0 };
        line.queue.note_passed();
        claim.taken += 1;
    }

    fn dequeue(&mut self, id: u64, is_served: bool) -> Option<(Caller, Claim)> {
        let (caller, claim) = self.waiting.remove(&id)?;
        let queue = &mut self.lines.get_mut(claim.next().line).queue;
        queue.remove(&caller, id, is_served);
        if queue.len() == 0 {
            self.backed_up.remove(&claim.next().line);
        }
        Some((caller, claim))
    }

    fn turn_away(&mut self, now: Instant, caller: &Caller, line: LineId) -> Refusal {
        let retry_after = self.lines.get_mut(line).queue.refuse(now, caller);
        Refusal { retry_after, ..self.refuse_for(line.1) }
    }
}
