//! The calls of one class that wait for one resource: their order, how long they may wait, and when
//! those that are refused should come back.
//!
//! Tenants get equal shares, and so do a tenant's connections. A call is refused only once it has
//! waited too long, so a short stall or burst refuses nothing. From then on the queue is *shedding*:
//! it refuses at once what it could not serve soon, which costs far less than to keep it.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::api::{Code, Error};
use meridian_model::{Instant, Key, durations};

use crate::admit::fair_queue::{FairQueue, Queue, QueueKey};
use crate::{Class, ROUND, Resource, smooth};

/// How long a light call may wait if its queue [is new](WaitQueue::is_new), and if it has stood. As in
/// CoDel, a queue that does not drain gains nothing by being long.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_millis(1_600);
const STANDING_WAIT: Duration = Duration::from_millis(800);
/// And a plain write in a sustained flood. Callers who each have one call are never refused at once, so they
/// leave this much work behind, and writes drain only by the capacity that the other classes spare.
const SUSTAINED_WAIT: Duration = Duration::from_millis(500);
/// The work that a queue keeps while it is shedding.
const SHORTEST_WAIT: Duration = Duration::from_millis(250);
/// A queue stops shedding when it has refused nothing for this long.
const SHEDDING_FOR: Duration = Duration::from_secs(1);
const SUSTAINED_AFTER: Duration = Duration::from_secs(2);
const LONGEST_HINT: Duration = Duration::from_secs(10);

/// Whose share a call comes out of.
#[derive(Clone, Debug)]
pub struct Caller {
    pub tenant: Option<Key>,
    pub connection: Connection,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Connection {
    Session(u64),
    /// Calls outside any session go by the client in their ids.
    Client(Key),
    /// A call that has neither.
    Alone(u64),
}

impl QueueKey for Connection {
    fn keeps_its_place(&self) -> bool {
        !matches!(self, Self::Alone(_))
    }
}

/// A tenant. A flood cannot bring a new one with each call, as it can a connection.
impl QueueKey for Option<Key> {
    fn keeps_its_place(&self) -> bool {
        false
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub resource: Resource,
    pub retry_after: Duration,
}

impl Refusal {
    /// For a call that did not queue.
    pub fn of(resource: Resource) -> Self {
        Self { resource, retry_after: SHORTEST_WAIT }
    }
}

impl From<Refusal> for Error {
    fn from(Refusal { resource, retry_after }: Refusal) -> Self {
        let (code, why) = match resource {
            Resource::Disk => {
                (Code::Unavailable, "this region's disks have no room for more writes")
            }
            Resource::StoreDisk => {
                (Code::Unavailable, "a store has no room for more writes in any region")
            }
            _ => (Code::Overloaded, "the region has more work than it can take"),
        };
        let error = Self::new(code, why).for_lack_of(resource).retry_after(retry_after);
        if code == Code::Unavailable { error.region_wide() } else { error }
    }
}

type Connections = FairQueue<Connection, BTreeMap<u64, u64>>;

#[derive(Default)]
pub(crate) struct WaitQueue {
    calls: FairQueue<Option<Key>, Connections>,
    /// When each tenant's refused calls will all have been served, if they retry as told. This lasts
    /// until the shedding ends: calls come in bunches, so the queue may often be empty in a flood.
    booked_until: BTreeMap<Option<Key>, Instant>,
    /// When a call last found nobody waiting, and the queue not shedding.
    was_empty: Instant,
    sheds_until: Instant,
    /// The calls that have passed in this round, whether or not they waited.
    passed: u32,
    passed_per_s: f64,
}

impl Caller {
    fn path(&self) -> (Option<Key>, (Connection, ())) {
        (self.tenant.clone(), (self.connection.clone(), ()))
    }
}

impl WaitQueue {
    pub(crate) fn len(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn head(&self) -> Option<u64> {
        self.calls.head().map(|(id, _)| id)
    }

    /// How long it would take to serve all of its calls.
    pub(crate) fn wait(&self) -> Duration {
        durations::seconds(self.len() as f64 / self.passed_per_s.max(1.0))
    }

    pub(crate) fn is_shedding(&self, now: Instant) -> bool {
        now < self.sheds_until
    }

    pub(crate) fn note_passed(&mut self) {
        self.passed += 1;
    }

    pub(crate) fn end_round(&mut self, seconds: f64) {
        smooth(&mut self.passed_per_s, f64::from(std::mem::take(&mut self.passed)) / seconds);
    }

    /// Whether it has formed too lately for any grant to have taken it into account.
    pub(crate) fn is_new(&self, now: Instant) -> bool {
        now - self.was_empty < 2 * SHORTEST_WAIT
    }

    /// Whether a call is to be refused at once, if its tenant may queue `most`. A flood cannot keep
    /// out a connection that has nothing queued.
    pub(crate) fn is_full(&self, now: Instant, caller: &Caller, most: usize, class: Class) -> bool {
        let Some(own) = self.calls.get(&caller.tenant) else { return false };
        let is_longer_than = |wait| self.time_per_call() * own.len() as u32 > wait;
        let is_late = match class {
            Class::Bulk => false,
            _ if now < self.sheds_until => is_longer_than(SHORTEST_WAIT),
            // A read costs little more than its refusal, so its client must hear of a flood soon. A
            // change's queue may be long only because the log has stalled.
            Class::Read => !self.is_new(now) && is_longer_than(STANDING_WAIT),
            Class::Transaction | Class::Write => false,
        };
        (own.len() >= most || is_late) && own.get(&caller.connection).is_some()
    }

    /// How long a light call that has just joined may wait.
    pub(crate) fn patience(&self, now: Instant, class: Class) -> Duration {
        if self.is_new(now) {
            LONGEST_WAIT
        } else if class == Class::Write && self.is_flood_sustained(now) {
            SUSTAINED_WAIT
        } else {
            STANDING_WAIT
        }
    }

    pub(crate) fn push(&mut self, now: Instant, caller: &Caller, id: u64, amount: f64) {
        if self.len() == 0 && now >= self.sheds_until {
            self.was_empty = now;
            self.booked_until.clear();
        }
        self.calls.insert(&caller.path(), (id, amount.round().max(1.0) as u64));
    }

    pub(crate) fn remove(&mut self, caller: &Caller, id: u64, is_served: bool) {
        self.calls.remove(&caller.path(), id, is_served);
    }

    /// Returns when to retry: after all of the tenant's calls that are queued or were refused earlier.
    pub(crate) fn refuse(&mut self, now: Instant, caller: &Caller) -> Duration {
        self.sheds_until = now + SHEDDING_FOR;
        let Some(own) = self.calls.get(&caller.tenant) else { return SHORTEST_WAIT };
        // New callers keep up a sustained flood, so retries are booked at a third of the rate, and late.
        // Or they would keep the queue standing for a whole timeout after it.
        let is_sustained = self.is_flood_sustained(now);
        let each = self.time_per_call() * if is_sustained { 3 } else { 1 };
        // Those who are queued now go before any new caller, and so at the full rate.
        let queued = self.time_per_call() * own.len() as u32;
        let booked_until = self.booked_until.entry(caller.tenant.clone()).or_default();
        let ahead = queued.max(*booked_until - now).max(SHORTEST_WAIT) + each;
        // Hints wrap around. If a whole flood got the longest, the gateway would be idle until then.
        let least = if is_sustained { ahead.min(LONGEST_HINT / 2) } else { Duration::ZERO };
        let later = (ahead - least).as_secs_f64() % (LONGEST_HINT - least).as_secs_f64();
        *booked_until = now + least + durations::seconds(later);
        SHORTEST_WAIT.max(*booked_until - now)
    }

    fn is_flood_sustained(&self, now: Instant) -> bool {
        now < self.sheds_until && now - self.was_empty >= SUSTAINED_AFTER
    }

    /// For one tenant, if at least one call passes in a round.
    fn time_per_call(&self) -> Duration {
        durations::seconds(1.0 / self.passed_per_s.max(1.0)).min(ROUND) * self.calls.keys() as u32
    }
}
