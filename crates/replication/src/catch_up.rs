//! The rate at which a region's backlog is sent, or folded.
//!
//! A backlog takes the [capacity](Capacity) that live traffic leaves. Only a queue that stands lowers
//! that, so a sender that is late, or a receiver that is noisy, keeps its rate. The region's new writes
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
/// A backlog is folded no faster, so a cut of ten minutes takes at least 67 s to make up. Stages that are
/// busy slow live calls before any queue stands.
const FASTEST_FOLDED: f64 = 10.0;
/// The queue that folding a backlog may cause for live calls. It yields before plain writes do.
const LIVE_QUEUE: Duration = Duration::from_millis(40);
/// The queue that sending a backlog may cause at the receiver's disk.
const DISK_QUEUE: Duration = Duration::from_millis(8);
/// A queue at that disk beyond this counts against a backlog, whatever its cause.
const MAX_EXCUSED: Duration = Duration::from_millis(50);
/// The least rate, however slowly the backlog was written.
const LEAST_BYTES_PER_S: f64 = 1e6;
/// The write rate is averaged over about this many records.
const RECORDS: f64 = 100.0;
/// Stores are filled only this far, since one that is full has a queue.
const MOST_BUSY: f64 = 0.91;
/// While a queue stands the estimate is what is done, and so hovers within this of the least speed.
const NEAR_SLOWEST: f64 = 1.15;
/// Credit is saved for no longer, or spending it would itself cause a queue.
const BURST: Duration = Duration::from_millis(25);
/// In the first of so many rounds in a row at the least speed, a queue that going faster had caused
/// drains. The longest in the rest is unavoidable.
const DRAINING_ROUNDS: u32 = 5;
const SLOWEST_ROUNDS: u32 = 15;
/// A longer queue would not drain in that time, so the count starts again.
const STALLED: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub struct CatchUpCredit {
    capacity: Capacity,
    per_s: f64,
    /// Its ceiling, as a multiple of the rate at which the backlog was written.
    fastest: Option<f64>,
    /// When all that has been spent will have been earned.
    paid_at: Instant,
    spent: Meter,
    next_round: Instant,
    /// Of the last record.
    time: Option<LogTime>,
    /// The bytes in the last few records, and how long they took to write.
    written: (f64, Duration),
    /// How many rounds in a row it has gone at its least speed, and their longest queue.
    slowest: (u32, Duration),
    unavoidable: Duration,
}

impl CatchUpCredit {
    /// For the merger's leader, which reports only queues that the hubs have seen stand.
    pub fn for_folding(now: Instant) -> Self {
        let credit = Self::new(now, LIVE_QUEUE);
        Self {
            capacity: credit.capacity.trusting_queues(),
            fastest: Some(FASTEST_FOLDED),
            ..credit
        }
    }

    /// For one follower in another region, whose disk takes live writes too.
    pub(crate) fn for_sending(now: Instant) -> Self {
        Self::new(now, DISK_QUEUE)
    }

    fn new(now: Instant, target: Duration) -> Self {
        let capacity = Capacity::new(Profile {
            target,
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
        let (time, written, slowest, unavoidable) = Default::default();
        Self {
            capacity,
            per_s,
            fastest: None,
            paid_at,
            spent,
            next_round: now,
            time,
            written,
            slowest,
            unavoidable,
        }
    }

    /// Call it with each queue that a follower's disk shows. Returns how much of that going slower would
    /// not remove, as when records wait for a slow sync.
    pub(crate) fn unavoidable_part(&mut self, queue: Duration) -> Duration {
        let (rounds, longest) = &mut self.slowest;
        if queue > STALLED {
            self.slowest = Default::default();
        } else if *rounds >= SLOWEST_ROUNDS {
            self.unavoidable = std::mem::take(&mut self.slowest).1;
        } else if *rounds >= DRAINING_ROUNDS {
            *longest = queue.clamp(*longest, MAX_EXCUSED);
        }
        self.unavoidable.min(queue)
    }

    /// Call it with each report from the receivers. `busy` is the share of their time that applying
    /// takes, or zero if that is not known.
    pub fn renew(&mut self, now: Instant, queue: Duration, busy: f64, is_awaited: bool) {
        if now < self.next_round {
            return;
        }
        self.next_round = now.next_beat(ROUND);
        let done = self.spent.take(now, queue).done;
        self.capacity.renew(Usage::new(done.into(), busy / MOST_BUSY, queue), LEAST_BYTES_PER_S);
        let written_per_s = self.written.0 / self.written.1.max(ROUND).as_secs_f64();
        let speed = if is_awaited { SLOWEST_AWAITED } else { SLOWEST };
        let (usable, least) = (self.capacity.usable(), speed * written_per_s);
        let most = self.fastest.map_or(usable, |it| LEAST_BYTES_PER_S.max(it * written_per_s));
        self.per_s = usable.min(most).max(least);
        let is_slowest = done > 0 && usable <= least.max(LEAST_BYTES_PER_S) * NEAR_SLOWEST;
        let (rounds, longest) = self.slowest;
        self.slowest =
            if is_slowest { (rounds.saturating_add(1), longest) } else { Default::default() };
    }

    pub(crate) fn available(&self, now: Instant) -> usize {
        ((now - self.paid_at).min(BURST).as_secs_f64() * self.per_s) as usize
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
