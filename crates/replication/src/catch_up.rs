//! The rate at which a region's backlog is folded.
//!
//! A backlog takes the [capacity](Capacity) that live traffic leaves. Only a queue that stands lowers
//! that, so a leader that is late, or a machine that is noisy, keeps its rate. The region's new writes
//! are queued behind the backlog, so it always moves somewhat faster than it was written.
//! See `journal/a-backlog-by-live-calls.md`.

use std::time::Duration;

use meridian_flow::{Capacity, Meter, Profile, ROUND, Usage};
use meridian_model::durations::{self, Scaled};
use meridian_model::{Instant, LogTime, codec};

/// A multiple of the rate at which the backlog was written. A partition is thus made up in at most
/// four times its length.
const SLOWEST: f64 = 1.25;
/// The same after a brief outage, when callers are still waiting.
const SLOWEST_AWAITED: f64 = 4.0;
/// The queue that folding a backlog may cause for live calls. It yields before plain writes do.
const LIVE_QUEUE: Duration = Duration::from_millis(40);
/// On noisy machines it may cause this many times the queue that they have without it, if that is more.
const TIMES_USUAL: f64 = 1.5;
/// The least rate, however slowly the backlog was written.
pub(crate) const LEAST_BYTES_PER_S: f64 = 1e6;
/// The write rate is averaged over about this many records.
const RECORDS: f64 = 100.0;
/// Stores are filled only this far, since one that is full has a queue. The credit adds up to 4% while theirs is short.
const MOST_BUSY: f64 = 0.895;
/// Credit is saved for no longer, or spending it would itself cause a queue.
const BURST: Duration = Duration::from_millis(25);

#[derive(Debug)]
pub struct CatchUpCredit {
    capacity: Capacity,
    per_s: f64,
    /// When all that has been spent will have been earned.
    paid_at: Instant,
    spent: Meter,
    next_round: Instant,
    /// Of the last record.
    time: Option<LogTime>,
    /// The bytes in the last few records, and how long they took to write.
    written: (f64, Duration),
}

impl CatchUpCredit {
    /// For the merger's leader, which reports only queues that the hubs have seen stand.
    pub fn new(now: Instant) -> Self {
        let capacity = Capacity::new(Profile {
            target: LIVE_QUEUE,
            start: LEAST_BYTES_PER_S,
            least: LEAST_BYTES_PER_S,
            floor: 0.0,
            deepest_cut: 0.0,
            // It uses all that it is given, and transactions pay for each step too many.
            largest_step: 0.05,
            is_timed: true,
        });
        let (per_s, paid_at, mut spent) = (LEAST_BYTES_PER_S, now, Meter::default());
        spent.take(now, Duration::ZERO);
        let (capacity, time, written) = (capacity.trusting_queues(), None, Default::default());
        Self { capacity, per_s, paid_at, spent, next_round: now, time, written }
    }

    /// The queue that a backlog may cause for live calls, where `usual` stands without one.
    pub fn yields_at(usual: Duration) -> Duration {
        usual.scaled(TIMES_USUAL).max(LIVE_QUEUE)
    }

    /// The part of live calls' queue that does not count against a backlog.
    pub fn excused(usual: Duration) -> Duration {
        Self::yields_at(usual) - LIVE_QUEUE
    }

    /// Its rate, as a multiple of the one at which the last few records were written. Zero before any.
    pub fn speed(&self) -> f64 {
        if self.written.0 > 0.0 { self.per_s / self.written_per_s() } else { 0.0 }
    }

    fn written_per_s(&self) -> f64 {
        self.written.0 / self.written.1.max(ROUND).as_secs_f64()
    }

    /// Call it with each report from the receivers. `pace` is the highest [speed](Self::speed) that is allowed.
    /// `busy` is the share of their time that applying takes, or zero if that is not known.
    pub fn renew(&mut self, now: Instant, pace: f64, queue: Duration, busy: f64, is_awaited: bool) {
        if now < self.next_round {
            return;
        }
        self.next_round = now.next_beat(ROUND);
        let done = self.spent.take(now, queue).done;
        self.capacity.renew(Usage::new(done.into(), busy / MOST_BUSY, queue), LEAST_BYTES_PER_S);
        let written_per_s = self.written_per_s();
        let speed = if is_awaited { SLOWEST_AWAITED } else { SLOWEST };
        let (usable, least) = (self.capacity.usable(), speed * written_per_s);
        let most = LEAST_BYTES_PER_S.max(pace * written_per_s);
        self.per_s = usable.min(most).max(least);
    }

    /// Records are being folded without this credit, so the time from the last record to the next says nothing of the write rate.
    pub fn skip(&mut self) {
        self.time = None;
    }

    /// When a record of any size may be spent.
    pub fn opens_at(&self) -> Instant {
        self.paid_at
    }

    /// A record starts with its log time, unless it is empty.
    pub fn spend(&mut self, now: Instant, record: &[u8], bytes: usize) {
        let unused = (now - self.paid_at).saturating_sub(BURST);
        self.paid_at = self.paid_at + unused + durations::seconds(bytes as f64 / self.per_s);
        self.spent.add(bytes as f64);
        if let Ok(time) = codec::decode_prefix::<LogTime>(record) {
            let (gap, kept) = (time - self.time.replace(time).unwrap_or(time), 1.0 - 1.0 / RECORDS);
            let (earlier, took) = self.written;
            self.written = (earlier * kept + bytes as f64, took.scaled(kept) + gap);
        }
    }
}
