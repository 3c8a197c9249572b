//! The conflict window: how far back certifiers and screens remember writes.
//!
//! Its older edge is the *horizon*. A transaction that read from before the horizon expires. The
//! horizon is a function of the log alone, so every certifier expires the same transactions. The
//! window is bounded by [weight](FoldLayout::weight) as well as by log time, which bounds memory.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{FoldNumber, LogTime, Position};
use meridian_protocol::records::{FoldLayout, Watermark};

/// About half a million small writes.
const WEIGHT_PER_STRIPE: u64 = 128 << 20;
/// The window must last for so many round trips. A read is one old when its transaction is logged.
const ROUND_TRIPS: u32 = 2;
/// The longest round trip between regions that is supported.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);

/// The size of the window. Every certifier in a cluster must use the same one.
#[derive(Clone, Copy, Debug)]
pub struct WindowSize {
    pub time: Duration,
    pub weight: u64,
}

impl Default for WindowSize {
    fn default() -> Self {
        // The gateway re-checks reads that are over 2 s old, which leaves 8 s to commit. That is four
        // round trips of 2 s: through a third region, and by way of a remote store.
        Self { time: Duration::from_secs(10), weight: 384 << 20 }
    }
}

impl WindowSize {
    /// A cluster of one or two stripes gets a smaller window, since its machines may be small.
    pub fn for_stripes(stripes: u64) -> Self {
        let whole = Self::default();
        Self { weight: whole.weight.min(stripes * WEIGHT_PER_STRIPE), ..whole }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct FoldEnd {
    watermark: Watermark,
    time: LogTime,
    weight: u64,
}

#[derive(Debug)]
pub struct ConflictWindow {
    size: WindowSize,
    /// The horizon, and the end of each fold since.
    ends: VecDeque<FoldEnd>,
}

impl ConflictWindow {
    pub fn new(size: WindowSize) -> Self {
        Self { size, ends: VecDeque::from([FoldEnd::default()]) }
    }

    /// The horizon for the next fold: the end of the last fold that falls outside its window.
    pub fn horizon_for(&self, next: &FoldLayout) -> Watermark {
        self.ends[self.outside(self.size, next.time, next.weight).saturating_sub(1)].watermark
    }

    /// Adds a certified fold, with the horizon in its verdict batch.
    pub fn advance(&mut self, fold: FoldNumber, layout: &FoldLayout, horizon: Watermark) {
        self.extend(fold, layout);
        self.settle(horizon);
    }

    /// Adds a fold that may not be committed, replacing any with the same or a later number.
    pub fn extend(&mut self, fold: FoldNumber, layout: &FoldLayout) {
        self.cut_back_to(fold.previous());
        let watermark = Watermark { fold, position: layout.through, ..Watermark::default() };
        self.ends.push_back(FoldEnd { watermark, time: layout.time, weight: layout.weight });
    }

    pub fn cut_back_to(&mut self, fold: FoldNumber) {
        self.ends.truncate(self.ends.partition_point(|end| end.watermark.fold <= fold).max(1));
    }

    /// Moves the horizon to that of a fold that has been certified.
    pub fn settle(&mut self, horizon: Watermark) {
        while self.ends.pop_front_if(|end| end.watermark.fold <= horizon.fold).is_some() {}
        self.ends.push_front(FoldEnd { watermark: horizon, ..FoldEnd::default() });
    }

    /// Reads from here on have at least four fifths of the window left in which to be certified.
    pub fn fresh_from(&self) -> Position {
        let last = self.ends.back().expect("there is always a horizon");
        let fifth = WindowSize { time: self.size.time / 5, weight: self.size.weight / 5 };
        self.ends[self.outside(fifth, last.time, last.weight).saturating_sub(1)].watermark.position
    }

    /// The most weight a second that leaves the window long enough for a region at this distance, if the
    /// log is growing at four fifths of that or more. A window that is short in time is not worth it.
    pub fn approached_rate(&self, round_trip: Duration) -> Option<u64> {
        let needed = ROUND_TRIPS * round_trip.min(MAX_ROUND_TRIP);
        let last = self.ends.back().expect("there is always a horizon");
        let part = WindowSize { time: Duration::MAX, weight: self.size.weight / 5 * 2 };
        let before = self.outside(part, last.time, last.weight).checked_sub(1)?;
        // The horizon has no time, so the next fold's stands in for it.
        let is_fast = last.time - self.ends.get(before.max(1))?.time < needed / 2;
        (is_fast && self.size.time >= ROUND_TRIPS * MAX_ROUND_TRIP)
            .then(|| (self.size.weight as f64 / needed.as_secs_f64()) as u64)
    }

    /// How many folds end more than `size` before the given point.
    fn outside(&self, size: WindowSize, time: LogTime, weight: u64) -> usize {
        self.ends
            .partition_point(|end| time - end.time > size.time || weight - end.weight > size.weight)
    }
}
