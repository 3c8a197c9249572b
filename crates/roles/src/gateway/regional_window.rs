//! Keeps `regional` writes from outrunning the links to the other regions.
//!
//! They are acked before they have crossed, so nothing else would slow them, and every later
//! transaction waits behind them. So a gateway keeps a congestion window of those that are not yet
//! folded: as much as was folded within the last *target* delay. By Little's law, a new one then
//! waits no longer than that. While more is outstanding, as behind a backlog, they are paced
//! slower than they are folded. So writers are slowed and never stopped, and any backlog shrinks.
//!
//! **There is no limit once none has been folded for a while,** since the region may be cut off.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{Instant, SealedBlock, durations};

/// The target, besides the one and a half round trips that a fold may take.
const QUEUE: Duration = Duration::from_millis(400);
/// A write that misses the target shows congestion, which lasts this long after the window was last
/// full. The pace goes by what was folded within this time too, since a slow link delivers in lumps.
const MEMORY: Duration = Duration::from_secs(5);
/// The limit is lifted after the target and this long with nothing folded: usually, and in congestion.
const STALL: (Duration, Duration) = (Duration::from_millis(500), MEMORY);
/// The least window, likewise. The pace is never less than the second in each target delay.
const LEAST_BYTES: (u64, u64) = (512 << 10, 16 << 10);
/// The pace, as a fraction of the rate of folding: while a backlog is folded at least `GAINING` times
/// as fast as it was written, and otherwise. The first leaves alone the writers of one that is merged
/// at its slowest, a quarter faster. At `AMPLE` times there is no limit.
const PACE: (f64, f64) = (0.8, 0.5);
const GAINING: f64 = 1.1;
const AMPLE: f64 = 3.0;
/// Past this many, every other mark is dropped.
const MARKS: usize = 4_096;

/// A regional ack. Once its block is folded, all that was admitted before it counts as folded.
#[derive(Clone, Copy)]
struct Mark {
    block: SealedBlock,
    admitted: u64,
    acked_at: Instant,
}

/// What had been folded just before some progress, and when the next write had been acked.
struct Progress {
    at: Instant,
    folded: u64,
    acked_at: Instant,
}

#[derive(Default)]
pub(super) struct RegionalWindow {
    /// As of the last progress of the log.
    round_trip: Duration,
    /// In bytes, since the gateway started.
    admitted: u64,
    folded: u64,
    marks: VecDeque<Mark>,
    /// Within the last [`MEMORY`], and since the limit was last lifted, at `measured_from`.
    recent: VecDeque<Progress>,
    measured_from: Instant,
    window: u64,
    bytes_per_s: f64,
    /// When the last write was due, and its size.
    last: (Instant, usize),
    lifted_at: Instant,
    congested_until: Instant,
}

impl RegionalWindow {
    /// When the next write may start, if nothing is folded meanwhile.
    pub(super) fn opens_at(&self) -> Instant {
        if self.has_room() { Instant::ZERO } else { self.next_due().min(self.lifted_at) }
    }

    pub(super) fn admit(&mut self, now: Instant, bytes: usize) {
        // Whatever has had no ack by now has failed.
        if self.marks.is_empty() && (self.admitted == self.folded || now - self.last.0 > MEMORY) {
            self.folded = self.admitted;
            self.reset_limits(now);
        }
        let is_paced = !self.has_room() && now < self.lifted_at;
        let is_on_time = is_paced && now - self.next_due() < QUEUE;
        self.last = (if is_on_time { self.next_due() } else { now }, bytes);
        self.admitted += bytes as u64;
        if is_paced && now < self.congested_until {
            self.congested_until = now + MEMORY;
        }
    }

    pub(super) fn on_acked(&mut self, now: Instant, block: SealedBlock) {
        // A region that has been restored or rebuilt may never fold its earlier leaders' blocks.
        let renumbered = |it: SealedBlock| SealedBlock { number: block.number, ..it };
        if self.marks.back().is_some_and(|last| renumbered(last.block) != block) {
            self.marks.clear();
        } else if self.marks.len() >= MARKS {
            self.marks = self.marks.iter().skip(1).step_by(2).copied().collect();
        }
        self.marks.pop_back_if(|last| last.block == block);
        self.marks.push_back(Mark { block, admitted: self.admitted, acked_at: now });
    }

    /// Call it when the log has grown.
    pub(super) fn on_folded(
        &mut self,
        now: Instant,
        round_trip: Duration,
        is_folded: impl Fn(SealedBlock) -> bool,
    ) {
        self.round_trip = round_trip;
        let marks = std::iter::from_fn(|| self.marks.pop_front_if(|mark| is_folded(mark.block)));
        let ends = marks.map(|it| (it, it)).reduce(|(first, _), (_, last)| (first, last));
        let Some((first, last)) = ends else { return };
        let (target, waited) = (self.target(), now - last.acked_at);
        while self.recent.pop_front_if(|it| now - it.at > MEMORY).is_some() {}
        if self.recent.is_empty() || now >= self.lifted_at {
            (self.recent, self.measured_from) = (VecDeque::new(), now);
        }
        self.recent.push_back(Progress { at: now, folded: self.folded, acked_at: first.acked_at });
        self.folded = last.admitted;
        if waited > target {
            self.congested_until = now + MEMORY;
        }
        self.reset_limits(now);

        let span = (now - self.measured_from).min(MEMORY).max(QUEUE);
        let oldest = &self.recent[0];
        let speed = (last.acked_at - oldest.acked_at).div_duration_f64(span);
        let pace = if speed >= GAINING { PACE.0 } else { PACE.1 };
        self.bytes_per_s = pace * (self.folded - oldest.folded) as f64 / span.as_secs_f64();
        let latest = &self.recent[self.recent.partition_point(|it| now - it.at > target)];
        self.window = self.window.max(self.folded - latest.folded);
        if waited > MEMORY && speed >= AMPLE {
            self.window = u64::MAX;
        }
    }

    fn reset_limits(&mut self, now: Instant) {
        let (least, stall) = match now < self.congested_until {
            false => (LEAST_BYTES.0, STALL.0),
            true => (LEAST_BYTES.1, STALL.1),
        };
        (self.window, self.lifted_at) = (least, now + self.target() + stall);
    }

    fn next_due(&self) -> Instant {
        let (due, bytes) = self.last;
        // Little may have been folded only because little was written through this gateway.
        let least_per_s = LEAST_BYTES.1 as f64 / self.target().as_secs_f64();
        due + durations::seconds(bytes as f64 / self.bytes_per_s.max(least_per_s)).min(MEMORY)
    }

    fn has_room(&self) -> bool {
        self.admitted - self.folded < self.window
    }

    fn target(&self) -> Duration {
        self.round_trip * 3 / 2 + QUEUE
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::BlockNumber;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(120);
    const BLOCK_MS: u64 = 10;
    const WRITES_PER_MS: u64 = 25;

    fn at(ms: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(ms)
    }

    /// Offers small writes for this time, and acks them in blocks. Returns how many were admitted.
    fn offer(window: &mut RegionalWindow, during_ms: std::ops::Range<u64>) -> u64 {
        let mut admitted = 0;
        for ms in during_ms {
            for _ in 0..WRITES_PER_MS {
                if window.opens_at() <= at(ms) {
                    window.admit(at(ms), 50);
                    admitted += 1;
                }
            }
            let number = BlockNumber(ms / BLOCK_MS);
            window.on_acked(at(ms), SealedBlock { number, ..SealedBlock::default() });
        }
        admitted
    }

    /// The others folded two blocks just as the cut began. The region learns of that first, and then
    /// replays what they did without it, before it sees any of its backlog folded.
    // Known issue: rejoin-refuses-regional-writes.
    #[test]
    #[should_panic(expected = "writers were all but stopped")]
    fn folds_from_the_start_of_a_cut_do_not_set_the_pace_after_it() {
        let mut window = RegionalWindow::default();
        offer(&mut window, 0..10_000);
        assert_eq!(offer(&mut window, 10_000..20_000), 10_000 * WRITES_PER_MS, "cut off");
        window.on_folded(at(20_000), ROUND_TRIP, |block| block.number < BlockNumber(2));
        let (admitted, offered) = (offer(&mut window, 20_000..23_000), 3_000 * WRITES_PER_MS);
        assert!(admitted > offered / 4, "writers were all but stopped: {admitted} of {offered}");
    }
}
