//! How far back the certifier remembers.
//!
//! The horizon is a function of the log alone, so every judge expires the same transactions. It
//! is bounded by weight as well as by time, which bounds the memory of screens and judges.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{FoldNumber, LogTime, Position};
use meridian_protocol::records::{Layout, Mark};

/// About half a million writes.
const WEIGHT_PER_STRIPE: u64 = 128 << 20;

/// The size of the window. Every judge in a cluster must use the same one.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    pub time: Duration,
    pub weight: u64,
}

impl Default for Reach {
    fn default() -> Self {
        // A read may be a fifth of this old, and its transaction then take up to four round trips of
        // 2 s to be folded: through a third region, and by way of a store abroad.
        Self { time: Duration::from_secs(10), weight: 384 << 20 }
    }
}

impl Reach {
    /// One or two stripes cannot fill the whole, and their screens may be on small machines.
    pub fn for_stripes(stripes: u64) -> Self {
        let whole = Self::default();
        Self { weight: whole.weight.min(stripes * WEIGHT_PER_STRIPE), ..whole }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct End {
    mark: Mark,
    time: LogTime,
    weight: u64,
}

#[derive(Debug)]
pub struct Window {
    reach: Reach,
    /// The horizon, and the end of each fold since.
    ends: VecDeque<End>,
}

impl Window {
    pub fn new(reach: Reach) -> Self {
        Self { reach, ends: VecDeque::from([End::default()]) }
    }

    /// The horizon for the fold that comes next: the last end that is out of its reach.
    pub fn horizon_for(&self, next: &Layout) -> Mark {
        self.ends[self.out_of(self.reach, next.time, next.weight).saturating_sub(1)].mark
    }

    /// Takes in a fold, with the horizon that was found for it here or by another judge.
    pub fn advance(&mut self, fold: FoldNumber, layout: &Layout, horizon: Mark) {
        self.extend(fold, layout);
        self.settle(horizon);
    }

    /// Takes in a fold that may yet be replaced, in place of any that it had from there on.
    pub fn extend(&mut self, fold: FoldNumber, layout: &Layout) {
        self.cut_back_to(fold.previous());
        let mark = Mark { fold, position: layout.through };
        self.ends.push_back(End { mark, time: layout.time, weight: layout.weight });
    }

    pub fn cut_back_to(&mut self, fold: FoldNumber) {
        self.ends.truncate(self.ends.partition_point(|end| end.mark.fold <= fold).max(1));
    }

    /// Moves the horizon to that of a fold which has been ruled on.
    pub fn settle(&mut self, horizon: Mark) {
        while self.ends.pop_front_if(|end| end.mark.fold <= horizon.fold).is_some() {}
        self.ends.push_front(End { mark: horizon, ..End::default() });
    }

    /// Reads from here on have at least four fifths of the window left in which to be judged.
    pub fn fresh_from(&self) -> Position {
        let last = self.ends.back().expect("there is always a horizon");
        let fifth = Reach { time: self.reach.time / 5, weight: self.reach.weight / 5 };
        self.ends[self.out_of(fifth, last.time, last.weight).saturating_sub(1)].mark.position
    }

    /// How many ends are further than `reach` behind the given point.
    fn out_of(&self, reach: Reach, time: LogTime, weight: u64) -> usize {
        self.ends.partition_point(|end| {
            time - end.time > reach.time || weight - end.weight > reach.weight
        })
    }
}
