//! How far back the certifier remembers.
//!
//! The horizon is a function of the log alone, so every certifier expires the same transactions. It
//! is bounded by weight as well as by time, which bounds the memory of screens and certifiers.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{FoldNumber, LogTime, Position};
use meridian_protocol::records::{FoldLayout, Watermark};

/// About half a million writes.
const WEIGHT_PER_STRIPE: u64 = 128 << 20;

/// The size of the window. Every certifier in a cluster must use the same one.
#[derive(Clone, Copy, Debug)]
pub struct WindowSize {
    pub time: Duration,
    pub weight: u64,
}

impl Default for WindowSize {
    fn default() -> Self {
        // A read may be a fifth of this old, and its transaction then take up to four round trips of
        // 2 s to be folded: through a third region, and by way of a store abroad.
        Self { time: Duration::from_secs(10), weight: 384 << 20 }
    }
}

impl WindowSize {
    /// One or two stripes cannot fill the whole, and their screens may be on small machines.
    pub fn for_stripes(stripes: u64) -> Self {
        let whole = Self::default();
        Self { weight: whole.weight.min(stripes * WEIGHT_PER_STRIPE), ..whole }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct FoldEnd {
    mark: Watermark,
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

    /// The horizon for the fold that comes next: the last end that is out of its reach.
    pub fn horizon_for(&self, next: &FoldLayout) -> Watermark {
        self.ends[self.out_of(self.size, next.time, next.weight).saturating_sub(1)].mark
    }

    /// Takes in a fold, with the horizon that was found for it here or by another certifier.
    pub fn advance(&mut self, fold: FoldNumber, layout: &FoldLayout, horizon: Watermark) {
        self.extend(fold, layout);
        self.settle(horizon);
    }

    /// Takes in a fold that may yet be replaced, in place of any that it had from there on.
    pub fn extend(&mut self, fold: FoldNumber, layout: &FoldLayout) {
        self.cut_back_to(fold.previous());
        let mark = Watermark { fold, position: layout.through };
        self.ends.push_back(FoldEnd { mark, time: layout.time, weight: layout.weight });
    }

    pub fn cut_back_to(&mut self, fold: FoldNumber) {
        self.ends.truncate(self.ends.partition_point(|end| end.mark.fold <= fold).max(1));
    }

    /// Moves the horizon to that of a fold which has been ruled on.
    pub fn settle(&mut self, horizon: Watermark) {
        while self.ends.pop_front_if(|end| end.mark.fold <= horizon.fold).is_some() {}
        self.ends.push_front(FoldEnd { mark: horizon, ..FoldEnd::default() });
    }

    /// Reads from here on have at least four fifths of the window left in which to be judged.
    pub fn fresh_from(&self) -> Position {
        let last = self.ends.back().expect("there is always a horizon");
        let fifth = WindowSize { time: self.size.time / 5, weight: self.size.weight / 5 };
        self.ends[self.out_of(fifth, last.time, last.weight).saturating_sub(1)].mark.position
    }

    /// How many ends are further than `size` behind the given point.
    fn out_of(&self, reach: WindowSize, time: LogTime, weight: u64) -> usize {
        self.ends.partition_point(|end| {
            time - end.time > reach.time || weight - end.weight > reach.weight
        })
    }
}
