//! A gateway's one scheduler.
//!
//! Each class has a *line* for each resource: a bucket that fills at the granted rate, perhaps a limit
//! on how much its calls may hold at once, and a queue. A call starts when all of its lines are open.
//! Otherwise it waits in the first that is not, and takes nothing from those that it has yet to wait in.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::{Instant, StoreKind, limits};
use smallvec::SmallVec;

use crate::allocator::{ByClass, ByShared, among_classes};
use crate::wait_queue::WaitQueue;
use crate::{
    Bucket, Caller, Capacity, Class, Grant, Profile, ROUND, Rates, Refusal, Resource, Shared, Usage,
    smooth,
};

/// A gateway asks for this multiple of what it has lately used, so that a steady load never waits.
const HEADROOM: f64 = 1.25;
/// Each class may have this fraction of the gateway's memory for calls in flight: a megabyte a core.
const PARTS_IN_FLIGHT: usize = 64;
/// A tenant may queue one call in each line for this much of that memory.
const BYTES_PER_QUEUED_CALL: usize = 8 << 10;
/// The light queries that a class may have at a key-value shard, which bounds the memory of their
/// answers. Other stores are given a quarter as many.
const QUERIES_IN_FLIGHT: f64 = 256.0;

/// What a call needs. Once it is admitted, it must be [released](Scheduler::release).
#[derive(Clone, Debug)]
pub struct Claim {
    pub class: Class,
    needs: SmallVec<[(Resource, f32); 8]>,
    /// So many of the first have been taken.
    taken: usize,
}

impl Claim {
    pub fn new(class: Class) -> Self {
        Self { class, needs: SmallVec::new(), taken: 0 }
    }

    /// Amounts of what is held, and not spent, must be whole numbers.
    pub fn add(&mut self, resource: Resource, amount: f64) {
        if amount > 0.0 {
            self.needs.push((resource, amount as f32));
        }
    }

    /// What it is waiting for.
    fn awaited(&self) -> (Resource, f64) {
        let (resource, amount) = self.needs[self.taken];
        (resource, amount.into())
    }
}

#[derive(Default)]
struct Line {
    bucket: Bucket,
    held: f64,
    used: f64,
    used_per_s: f64,
    queue: WaitQueue,
}

/// A resource that is not [`Shared`]. The gateway is its own allocator for these.
struct LocalResource {
    lines: ByClass<Line>,
    capacity: Capacity,
    /// What it reported last in this round, and how many of the gateway's own queries it has answered.
    usage: Usage,
    answered: usize,
}

pub struct Scheduler {
    shared: ByShared<ByClass<Line>>,
    local: BTreeMap<Resource, Box<LocalResource>>,
    waiting: BTreeMap<u64, (Caller, Claim)>,
    /// The lines whose queues are not empty.
    backed_up: BTreeSet<(Class, Resource)>,
    prepaid: f64,
    memory: usize,
    /// In the gateway's region.
    gateways: usize,
    round_began: Instant,
    refused: BTreeMap<Resource, u64>,
}

impl Scheduler {
    /// For one of a region's `gateways`, with so much `memory` for its calls. No rate is limited
    /// until the first grant.
    pub fn new(now: Instant, gateways: usize, memory: usize) -> Self {
        let (shared, local, waiting, backed_up, prepaid, refused) = Default::default();
        let round_began = now;
        Self { shared, local, waiting, backed_up, prepaid, memory, gateways, round_began, refused }
    }

    pub fn set_memory(&mut self, bytes: usize) {
        self.memory = bytes;
    }

    /// Takes all that a call still needs, unless it must [wait](Self::enqueue) for some of it.
    pub fn admit(&mut self, now: Instant, claim: &mut Claim) -> bool {
        let is_closed = |&(resource, amount): &(Resource, f32)| {
            self.line(claim.class, resource).is_some_and(|line| {
                line.queue.len() > 0 || self.opens_at(line, claim.class, resource, amount.into()) > now
            })
        };
        if let Some(closed) = claim.needs[claim.taken..].iter().position(is_closed) {
            claim.needs.swap(claim.taken, claim.taken + closed);
            return false;
        }
        self.force(now, claim);
        true
    }

    /// Takes it whether or not there is any left.
    pub fn force(&mut self, now: Instant, claim: &mut Claim) {
        while claim.taken < claim.needs.len() {
            self.take_next(now, claim);
        }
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
        let (class, (resource, _)) = (claim.class, claim.awaited());
        let most = (self.memory / BYTES_PER_QUEUED_CALL).min(limits::QUEUED_CALLS);
        if self.line_mut(class, resource).queue.is_full(now, &caller, most, class != Class::Bulk) {
            return Err(self.turn_away(now, &caller, &claim));
        }
        self.enqueue_unrefused(now, (id, caller), claim);
        let patience = self.line_mut(class, resource).queue.patience(now);
        Ok(now + if class == Class::Bulk { timeout / 2 } else { patience.min(timeout / 3) })
    }

    /// Queues a call that can no longer be refused, however long the queue.
    pub fn enqueue_unrefused(&mut self, now: Instant, (id, caller): (u64, Caller), claim: Claim) {
        let (class, (resource, amount)) = (claim.class, claim.awaited());
        self.line_mut(class, resource).queue.push(now, &caller, id, amount);
        assert!(self.waiting.insert(id, (caller, claim)).is_none(), "a call waits in one queue");
        self.backed_up.insert((class, resource));
        self.save_for_head(now, class, resource);
    }

    /// The next waiting call that is now admitted.
    pub fn next(&mut self, now: Instant) -> Option<(u64, Claim)> {
        loop {
            let (id, _) = self.heads().find(|(_, opens_at)| *opens_at <= now)?;
            let (caller, mut claim) = self.dequeue(id, true).expect("it is at the head of a queue");
            let (resource, _) = claim.awaited();
            self.take_next(now, &mut claim);
            self.save_for_head(now, claim.class, resource);
            if self.admit(now, &mut claim) {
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
        if let Some((_, mut claim)) = self.dequeue(id, false) {
            self.release(&mut claim, |_| true);
        }
    }

    /// For a call that has waited for as long as it may. It must still be cancelled.
    pub fn refuse(&mut self, now: Instant, id: u64) -> Refusal {
        let (caller, claim) = self.waiting[&id].clone();
        self.turn_away(now, &caller, &claim)
    }

    /// For a call that lacks something which it cannot wait for.
    pub fn refuse_for(&mut self, resource: Resource) -> Refusal {
        *self.refused.entry(resource).or_default() += 1;
        Refusal::of(resource)
    }

    /// Gives back what a call holds of the resources that it `is_done` with.
    pub fn release(&mut self, claim: &mut Claim, is_done: impl Fn(Resource) -> bool) {
        for (resource, amount) in &mut claim.needs[..claim.taken] {
            if *amount > 0.0 && self.most_held(*resource).is_some() && is_done(*resource) {
                let line = self.line_mut(claim.class, *resource);
                line.held -= f64::from(std::mem::take(amount));
                assert!(line.held >= 0.0, "no more of {resource} is given back than was taken");
            }
        }
    }

    pub fn on_grant(&mut self, now: Instant, grant: &Grant) {
        self.prepaid = f64::from(grant.prepaid_percent.min(100)) / 100.0;
        for (resource, lines) in Shared::ALL.into_iter().zip(&mut self.shared) {
            for (class, line) in Class::ALL.into_iter().zip(lines) {
                line.bucket.set_rate(now, grant.rates[(resource, class)].into());
            }
        }
        Shared::ALL.into_iter().for_each(|it| self.save_for_head(now, Class::Bulk, Resource::Shared(it)));
    }

    /// A store has sent so many answers, and its usage with them.
    pub fn on_answers(&mut self, resource: Resource, answers: usize, usage: Usage) {
        if let Some(local) = self.local.get_mut(&resource) {
            (local.answered, local.usage) = (local.answered + answers, usage);
        }
    }

    /// Call it every round. Returns the gateway's demand, for the hubs.
    pub fn end_round(&mut self, now: Instant) -> Rates {
        let began = std::mem::replace(&mut self.round_began, now);
        let (seconds, backlog) = ((now - began).max(ROUND / 2).as_secs_f64(), self.backlog(now));
        let demand = |resource, lines: &mut ByClass<Line>| {
            Class::ALL.map(|class| {
                let line = &mut lines[class as usize];
                smooth(&mut line.used_per_s, std::mem::take(&mut line.used) / seconds);
                line.queue.end_round(seconds);
                let owed = line.bucket.debt() + backlog.get(&(class, resource)).unwrap_or(&0.0);
                HEADROOM * line.used_per_s + owed / (2 * ROUND).as_secs_f64()
            })
        };
        for (resource, local) in self.local.iter_mut().filter(|it| *it.0 != Resource::InFlight) {
            let (wanted, usage) = (demand(*resource, &mut local.lines), local.usage);
            // Each gateway scales its own use by the store's, and may always have an equal share.
            let own = (local.answered as f64 / seconds) as u32;
            let done = own.max(usage.done / self.gateways as u32);
            (local.answered, local.usage) = Default::default();
            local.capacity.renew(Usage { done, ..usage }, wanted.iter().sum());
            let (shares, spare) = among_classes(local.capacity.usable(), wanted);
            for (line, share) in local.lines.iter_mut().zip(shares) {
                line.bucket.set_rate(now, share + spare);
            }
        }
        let mut rates = Rates::default();
        for (resource, lines) in Shared::ALL.into_iter().zip(&mut self.shared) {
            let wanted = Class::ALL.into_iter().zip(demand(Resource::Shared(resource), lines));
            wanted.for_each(|(class, per_s)| rates[(resource, class)] = per_s.round() as u32);
        }
        rates
    }

    pub fn waiting(&self, class: Class) -> usize {
        let lines = self.backed_up.iter().filter(|(its, _)| *its == class);
        lines.filter_map(|(_, resource)| self.line(class, *resource)).map(|it| it.queue.len()).sum()
    }

    /// How many calls have been refused for want of each resource.
    pub fn refused(&self) -> Vec<(Resource, u64)> {
        self.refused.iter().map(|(resource, count)| (*resource, *count)).collect()
    }

    /// What the waiting calls lack. One that is held up by a true bottleneck asks for nothing else,
    /// which it would only keep from others.
    fn backlog(&self, now: Instant) -> BTreeMap<(Class, Resource), f64> {
        let mut backlog = BTreeMap::new();
        for (_, claim @ Claim { class, needs, taken }) in self.waiting.values() {
            let (awaited, _) = claim.awaited();
            let is_new = matches!(awaited, Resource::Shared(_))
                && self.line(*class, awaited).is_some_and(|line| line.queue.is_new(now));
            for (resource, amount) in &needs[*taken..if is_new { needs.len() } else { taken + 1 }] {
                *backlog.entry((*class, *resource)).or_default() += f64::from(*amount);
            }
        }
        backlog
    }

    /// The first call in each queue, in order of priority, and when its line opens for it.
    fn heads(&self) -> impl Iterator<Item = (u64, Instant)> {
        self.backed_up.iter().filter_map(|&(class, resource)| {
            let line = self.line(class, resource)?;
            let id = line.queue.head()?;
            Some((id, self.opens_at(line, class, resource, self.waiting[&id].1.awaited().1)))
        })
    }

    fn opens_at(&self, line: &Line, class: Class, resource: Resource, amount: f64) -> Instant {
        // A call leaves about as much room as it takes, so small ones pass large ones.
        let is_full = |most| line.held > 0.0 && line.held + 2.0 * amount - 1.0 > most;
        if self.most_held(resource).is_some_and(is_full) {
            return Instant::NEVER;
        }
        line.bucket.opens_at(amount, self.prepaid(line, class, amount))
    }

    /// The first second's worth of a call may always be a debt.
    fn prepaid(&self, line: &Line, class: Class, amount: f64) -> f64 {
        if class == Class::Bulk { self.prepaid * (amount - line.bucket.per_s()).max(0.0) } else { 0.0 }
    }

    fn save_for_head(&mut self, now: Instant, class: Class, resource: Resource) {
        if let Some(line) = self.line(class, resource).filter(|_| class == Class::Bulk) {
            let amount = line.queue.head().map_or(0.0, |id| self.waiting[&id].1.awaited().1);
            let prepaid = self.prepaid(line, class, amount);
            self.line_mut(class, resource).bucket.save_for(now, prepaid);
        }
    }

    fn most_held(&self, resource: Resource) -> Option<f64> {
        match resource {
            Resource::Reads(StoreKind::Kv, _) => Some(QUERIES_IN_FLIGHT),
            Resource::Reads(..) => Some(QUERIES_IN_FLIGHT / 4.0),
            Resource::InFlight => Some((self.memory / PARTS_IN_FLIGHT) as f64),
            Resource::Shared(_) | Resource::Memory | Resource::Disk => None,
        }
    }

    fn take_next(&mut self, now: Instant, claim: &mut Claim) {
        let (resource, amount) = claim.awaited();
        let is_held = self.most_held(resource).is_some();
        let line = self.line_mut(claim.class, resource);
        if resource.holds_back(claim.class) {
            line.bucket.spend(now, amount);
        }
        line.used += amount;
        line.held += if is_held { amount } else { 0.0 };
        line.queue.note_passed();
        claim.taken += 1;
    }

    fn dequeue(&mut self, id: u64, is_served: bool) -> Option<(Caller, Claim)> {
        let (caller, claim) = self.waiting.remove(&id)?;
        let (resource, _) = claim.awaited();
        let queue = &mut self.line_mut(claim.class, resource).queue;
        queue.remove(&caller, id, is_served);
        if queue.len() == 0 {
            self.backed_up.remove(&(claim.class, resource));
        }
        Some((caller, claim))
    }

    fn turn_away(&mut self, now: Instant, caller: &Caller, claim: &Claim) -> Refusal {
        let (resource, _) = claim.awaited();
        let retry_after = self.line_mut(claim.class, resource).queue.refuse(now, caller);
        Refusal { retry_after, ..self.refuse_for(resource) }
    }

    /// `None` if it has never been used.
    fn line(&self, class: Class, resource: Resource) -> Option<&Line> {
        let lines = match resource {
            Resource::Shared(shared) => &self.shared[shared as usize],
            _ => &self.local.get(&resource)?.lines,
        };
        Some(&lines[class as usize])
    }

    fn line_mut(&mut self, class: Class, resource: Resource) -> &mut Line {
        let new = || {
            let profile = Profile::new(Shared::Hubs.target_delay(), 200e3, 25.0);
            let (lines, usage, answered) = Default::default();
            Box::new(LocalResource { lines, capacity: Capacity::new(profile), usage, answered })
        };
        let lines = match resource {
            Resource::Shared(shared) => &mut self.shared[shared as usize],
            _ => &mut self.local.entry(resource).or_insert_with(new).lines,
        };
        &mut lines[class as usize]
    }
}
