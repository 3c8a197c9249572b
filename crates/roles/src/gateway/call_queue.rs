//! Calls that wait for the same thing: their order, how long they may wait, and when those that are
//! refused should come back.
//!
//! They are served round robin: by token, and within a token by session. A call is refused only once
//! it has waited too long, so a short stall or burst refuses nothing. From then on the queue is
//! *shedding*: it refuses at once what it could not serve soon, which costs far less than to keep it.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use meridian_model::api::Error;
use meridian_model::durations::{self, Scaled};
use meridian_model::{Instant, Key, limits};

use super::fair_queue::{FairQueue, FlowId};
use super::{RETRY_HINT, Task, TaskId, overloaded};
use crate::rate_meter::RateMeter;

/// How long a light call may wait: at first, and once its queue has been non-empty for
/// `STANDING_QUEUE`. As in CoDel, a queue that does not drain gains nothing by being long.
const TIMEOUT: (Duration, Duration) = (Duration::from_millis(1_600), Duration::from_millis(250));
const STANDING_QUEUE: Duration = Duration::from_secs(7);
/// A queue stops shedding when it has refused nothing for this long.
const SHEDDING_FOR: Duration = Duration::from_secs(1);
const LONGEST_HINT: Duration = Duration::from_secs(10);
/// Overload is sustained once a queue has stood for this long. Hints then go by the rate that it
/// has really served, which may be far below its credit.
const SUSTAINED: Duration = Duration::from_secs(3);
const LEAST_MEASURED_PER_S: f64 = 10.0;
/// And they book only this much of it. New callers need the rest, or the retries would keep the queue
/// standing for a whole timeout after the flood.
const FOR_RETRIES: f64 = 0.5;
/// Each token may queue one call in each queue for this much of the gateway's memory for calls.
const BYTES_PER_QUEUED_CALL: usize = 8 << 10;

#[derive(Default)]
pub(super) struct CallQueue {
    /// For each token's holder that has a call waiting.
    holders: BTreeMap<Option<Key>, FairQueue>,
    /// When each holder's refused calls will all have been served, if they retry as told. This lasts
    /// until the shedding ends: calls come in bunches, so the queue may often be empty in a flood.
    booked_until: BTreeMap<Option<Key>, Instant>,
    last_served: Option<Key>,
    /// When a call last found nobody waiting, and the queue not shedding.
    was_empty: Instant,
    sheds_until: Instant,
    served: RateMeter,
}

/// How long a call has waited. The limits are for all the queues that it passes, together.
#[derive(Default)]
pub(super) struct QueueTime {
    total: Duration,
    /// The part for which it had a light call's timeout.
    light: Duration,
    /// When its last wait began, and whether that was such a one.
    last: (Instant, bool),
}

impl QueueTime {
    pub(super) fn after(waited: Duration) -> Self {
        Self { total: waited, light: waited, ..Self::default() }
    }

    /// Returns when the call is to be refused. A light one has its queue's `timeout`.
    pub(super) fn begin(
        &mut self,
        now: Instant,
        deadline: Instant,
        timeout: Option<Duration>,
    ) -> Instant {
        self.last = (now, timeout.is_some());
        // Or a long queue would start each call just in time for it to time out as `unknown`.
        let half = (deadline - now).saturating_sub(self.total) / 2;
        now + timeout.map_or(half, |it| it.min(half).min(TIMEOUT.0.saturating_sub(self.light)))
    }

    pub(super) fn end(&mut self, now: Instant) {
        let (since, is_light) = self.last;
        self.total += now - since;
        if is_light {
            self.light += now - since;
        }
    }
}

pub(super) fn flow_of(task: &mut Task) -> FlowId {
    let key = task.call.idempotency_key().or_else(|| task.call.plain_writes().next()?.0);
    let client = key.map(|key| FlowId::Client(key.id.client.clone()));
    task.from.session.map(FlowId::Session).or(client).unwrap_or(FlowId::Alone(task.id))
}

impl CallQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    pub(super) fn len(&self) -> usize {
        self.holders.values().map(FairQueue::len).sum()
    }

    /// For a gateway with so much `memory` for its calls. A flood cannot keep out a flow that has
    /// nothing queued.
    pub(super) fn is_full(&self, flow: &FlowId, task: &Task, memory: usize) -> bool {
        let limit = (memory / BYTES_PER_QUEUED_CALL).min(limits::QUEUED_CALLS);
        let holder = self.holders.get(&task.from.holder);
        holder.is_some_and(|calls| calls.len() >= limit && calls.has(flow))
    }

    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        now < self.sheds_until && !self.is_empty()
    }

    /// Whether a light call is to be refused at once. As above, a flow may always queue one.
    pub(super) fn sheds(&self, now: Instant, flow: &FlowId, task: &Task) -> bool {
        let Some(calls) = self.holders.get(&task.from.holder) else { return false };
        let share = || self.served.per_s(now) * TIMEOUT.1.as_secs_f64() / self.holders.len() as f64;
        self.is_shedding(now) && calls.len() as f64 > share() && calls.has(flow)
    }

    /// Returns how long the call may wait, if it is light.
    pub(super) fn push(&mut self, now: Instant, flow: FlowId, task: &Task) -> Duration {
        if self.is_empty() && now >= self.sheds_until {
            self.was_empty = now;
            self.booked_until.clear();
        }
        self.holders.entry(task.from.holder.clone()).or_default().push(flow, task.id);
        let persistence = (now - self.was_empty).div_duration_f64(STANDING_QUEUE).min(1.0);
        TIMEOUT.0 - (TIMEOUT.0 - TIMEOUT.1).scaled(persistence)
    }

    /// For a task that has just been pushed. Tokens and sessions keep their turns.
    pub(super) fn promote(&mut self, flow: &FlowId, task: &Task) {
        self.holders.get_mut(&task.from.holder).expect("it was pushed").promote_last(flow);
    }

    pub(super) fn pop(&mut self, now: Instant) -> Option<TaskId> {
        let later = self.holders.range((Bound::Excluded(&self.last_served), Bound::Unbounded));
        let holder = later.chain(&self.holders).next()?.0.clone();
        let task = self.take(&holder, FairQueue::pop)??;
        self.last_served = holder;
        self.served.add(now, 1);
        Some(task)
    }

    pub(super) fn remove(&mut self, flow: &FlowId, task: &Task) {
        self.take(&task.from.holder, |calls| calls.remove(flow, task.id));
    }

    /// The retry hint comes after all of the token's calls that are queued or were refused earlier,
    /// if the queue serves so many a second.
    pub(super) fn refuse(&mut self, now: Instant, task: &Task, per_s: f64) -> Error {
        self.sheds_until = now + SHEDDING_FOR;
        let is_sustained = now - self.was_empty >= SUSTAINED;
        let measured = self.served.per_s(now).max(LEAST_MEASURED_PER_S);
        let per_s = if is_sustained { per_s.min(measured) * FOR_RETRIES } else { per_s };
        let each = durations::seconds(self.holders.len() as f64 / per_s);
        let Some(calls) = self.holders.get(&task.from.holder) else { return overloaded() };
        let booked_until = self.booked_until.entry(task.from.holder.clone()).or_default();
        let ahead = (each * calls.len() as u32).max(*booked_until - now).max(RETRY_HINT) + each;
        // Hints wrap around. If a whole flood got the longest, the gateway would be idle until
        // then. But new callers keep up a sustained one, and more early retries would only prolong it.
        let least = if is_sustained { ahead.min(LONGEST_HINT / 2) } else { Duration::ZERO };
        let later = (ahead - least).as_secs_f64() % (LONGEST_HINT - least).as_secs_f64();
        *booked_until = now + least + durations::seconds(later);
        overloaded().retry_after(RETRY_HINT.max(*booked_until - now))
    }

    /// Takes from a holder's calls, and forgets the holder if none is left.
    fn take<T>(&mut self, holder: &Option<Key>, take: impl Fn(&mut FairQueue) -> T) -> Option<T> {
        let calls = self.holders.get_mut(holder)?;
        let taken = take(calls);
        if calls.is_empty() {
            self.holders.remove(holder);
        }
        Some(taken)
    }
}
