//! The conflict window: how far back certifiers and screens remember writes.
//!
//! Its older edge is the *horizon*. A transaction that read from before the horizon expires. The
//! horizon is a function of the log alone, so every certifier expires the same transactions. The
//! window is bounded by [weight](FoldLayout::weight) as well as by log time, which bounds memory.
//!
//! No role holds all of it: a certifier has the transactions, and each screen its own stripe's writes.
//! So it may weigh more in all, as long as each of those parts is within its limit. A cluster has
//! stripes in proportion to its load, and so keeps the window's whole time.

use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use meridian_model::{FoldNumber, LogTime, Position};
use meridian_protocol::records::{BatchRun, FoldLayout, Watermark};

/// About half a million small writes.
const WEIGHT_PER_STRIPE: u64 = 128 << 20;
/// The window must last for so many round trips. A read is one old when its transaction is logged.
const ROUND_TRIPS: u32 = 2;
/// Ballast leaves the window this long, and twice the round trips that it must last for.
const SHORTEST: Duration = Duration::from_secs(2);
/// Screens keep two windows, so ballast has freed all that it can after three.
const BALLAST_WINDOWS: u32 = 3;
/// The longest round trip between regions that is supported.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);

/// The size of the window. Every certifier in a cluster must use the same one.
#[derive(Clone, Copy, Debug)]
pub struct WindowSize {
    pub time: Duration,
    /// The window is too heavy once it weighs more than this, and either its transactions alone do or
    /// one stripe's writes pass [their share](Self::stripe_share).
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

    /// The most that the plain writes of so many of the cluster's stripes can weigh in the window.
    pub fn most_in(self, stripes: u64) -> u64 {
        self.weight.max(stripes * self.stripe_share())
    }

    pub fn stripe_share(self) -> u64 {
        self.weight / 3
    }
}

#[derive(Clone, Debug, Default)]
struct FoldEnd {
    watermark: Watermark,
    time: LogTime,
    weight: u64,
    /// The part of that in each stripe, counted from some earlier fold. `None` for a fold from before
    /// folds had dates, which leaves the window by the whole weight alone.
    stripes: Option<Vec<u64>>,
}

impl FoldEnd {
    fn is_outside(&self, size: WindowSize, later: &Self) -> bool {
        later.time - self.time > size.time || later.weight - self.weight > size.weight
    }

    /// Whether each role has room for its own part of the log from here to `later`.
    fn is_inside_by_parts(&self, size: WindowSize, later: &Self) -> bool {
        let (Some(from), Some(to)) = (&self.stripes, &later.stripes) else { return false };
        let mut grown =
            to.iter().zip(from.iter().chain(iter::repeat(&0))).map(|(to, from)| to - from);
        let writes: u64 = grown.clone().sum();
        !self.is_outside(WindowSize { weight: size.weight + writes, ..size }, later)
            && grown.all(|weight| weight <= size.stripe_share())
    }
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
        let next = self.end_of(FoldNumber::ZERO, next);
        let is_outside = |end: &FoldEnd| {
            end.is_outside(self.size, &next) && !end.is_inside_by_parts(self.size, &next)
        };
        self.ends[self.ends.partition_point(is_outside).saturating_sub(1)].watermark
    }

    /// Like [`Self::extend`], and returns the fold's horizon.
    pub fn open(&mut self, fold: FoldNumber, layout: &FoldLayout) -> Watermark {
        self.cut_back_to(fold.previous());
        let horizon = self.horizon_for(layout);
        self.extend(fold, layout);
        horizon
    }

    /// Adds a certified fold, with the horizon in its verdict batch.
    pub fn advance(&mut self, fold: FoldNumber, layout: &FoldLayout, horizon: Watermark) {
        self.extend(fold, layout);
        self.settle(horizon);
    }

    /// Adds a fold that may not be committed, replacing any with the same or a later number.
    pub fn extend(&mut self, fold: FoldNumber, layout: &FoldLayout) {
        self.cut_back_to(fold.previous());
        self.ends.push_back(self.end_of(fold, layout));
    }

    pub fn cut_back_to(&mut self, fold: FoldNumber) {
        self.ends.truncate(self.ends.partition_point(|end| end.watermark.fold <= fold).max(1));
    }

    /// Moves the horizon to that of a fold that has been certified.
    pub fn settle(&mut self, horizon: Watermark) {
        while self.ends.pop_front_if(|end| end.watermark.fold <= horizon.fold).is_some() {}
        self.ends.push_front(FoldEnd { watermark: horizon, ..FoldEnd::default() });
    }

    /// Reads from here on have at least four fifths of the window left in which to be certified. It
    /// goes by the whole weight, so that the [filter](crate::WriteFilter) still covers them.
    pub fn fresh_from(&self) -> Position {
        let fifth = WindowSize { time: self.size.time / 5, weight: self.size.weight / 5 };
        self.ends[self.outside(fifth).saturating_sub(1)].watermark.position
    }

    /// The most weight a second that leaves the window long enough for a region at this distance. A
    /// window that is short in time is not worth a limit.
    pub fn allowed_rate(&self, round_trip: Duration) -> f64 {
        if self.size.time < ROUND_TRIPS * MAX_ROUND_TRIP {
            return f64::INFINITY;
        }
        self.size.weight as f64 / (ROUND_TRIPS * round_trip.min(MAX_ROUND_TRIP)).as_secs_f64()
    }

    /// The [ballast](meridian_protocol::records::Fold::ballast) to fold in a second, once a
    /// backlog has `waited` so long for room, while regions this far apart decide transactions.
    pub fn ballast_rate(&self, waited: Duration, round_trip: Duration) -> f64 {
        let length = SHORTEST + 2 * ROUND_TRIPS * round_trip;
        let is_of_use = waited < BALLAST_WINDOWS * length && length < self.size.time;
        if is_of_use { self.size.weight as f64 / length.as_secs_f64() } else { 0.0 }
    }

    /// How many folds end more than `size` before the last.
    fn outside(&self, size: WindowSize) -> usize {
        self.ends.partition_point(|end| end.is_outside(size, self.last()))
    }

    fn last(&self) -> &FoldEnd {
        self.ends.back().expect("there is always a horizon")
    }

    /// Of the fold that follows the last.
    fn end_of(&self, fold: FoldNumber, layout: &FoldLayout) -> FoldEnd {
        let stripes = (!layout.expires_ids_by_age()).then(|| {
            let mut stripes = self.last().stripes.clone().unwrap_or_default();
            for BatchRun { growth, .. } in &layout.runs {
                stripes.resize(stripes.len().max(growth.stripe.index() + 1), 0);
                stripes[growth.stripe.index()] += meridian_log::weight_of(growth);
            }
            stripes
        });
        let watermark = Watermark { fold, position: layout.through, ..Watermark::default() };
        FoldEnd { watermark, time: layout.time, weight: layout.weight, stripes }
    }
}
