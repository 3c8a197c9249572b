//! Turns "five minutes ago" into a position, in constant space and without a clock.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{Date, LogTime, Position};
use serde::{Deserialize, Serialize};

/// The horizon trails the exact one by at most this fraction of the span.
const STEPS: u32 = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimeIndex {
    horizon: Position,
    samples: VecDeque<(LogTime, Position)>,
}

impl TimeIndex {
    /// Records that the log had reached `position` at `time`. The horizon does not pass `held`.
    pub fn advance(
        &mut self,
        time: LogTime,
        position: Position,
        span: Duration,
        held: Option<Position>,
    ) {
        if self.samples.back().is_none_or(|(last, _)| time - *last > span / STEPS) {
            self.samples.push_back((time, position));
        }
        let is_expired = |(then, _): &mut (LogTime, Position)| time - *then >= span;
        let expired = std::iter::from_fn(|| self.samples.pop_front_if(is_expired)).last();
        let Some(sample @ (_, old)) = expired else { return };
        self.horizon = held.map_or(old, |held| held.min(old)).max(self.horizon);
        if self.horizon < old {
            self.samples.push_front(sample);
        }
    }

    /// Those that it has sampled, in order.
    pub(crate) fn positions(&self) -> impl Iterator<Item = Position> {
        self.samples.iter().map(|(_, position)| *position)
    }

    /// Has this much log time count for nothing.
    pub(crate) fn postpone(&mut self, span: Duration) {
        self.samples.iter_mut().for_each(|(then, _)| *then = *then + span);
    }

    /// Whether the last `advance`, which had this `time` and `span`, was held back.
    pub fn is_held(&self, time: LogTime, span: Duration) -> bool {
        self.samples.front().is_some_and(|(then, _)| time - *then >= span)
    }

    /// A position that the log had reached a whole span ago. It never decreases.
    pub fn horizon(&self) -> Position {
        self.horizon
    }
}

/// Measures how far log time outruns the date, as it does while a monotonic clock races.
#[derive(Default)]
pub(crate) struct LogTimeGain {
    /// When the two last agreed.
    base: Option<(LogTime, Date)>,
}

impl LogTimeGain {
    /// With right clocks, folds are timed and dated within this of each other.
    const JITTER: Duration = Duration::from_secs(5);

    /// What has been gained since it was last taken.
    pub(crate) fn take(&mut self, time: LogTime, date: Date) -> Duration {
        let (base_time, base_date) = *self.base.get_or_insert((time, date));
        let gain = (time - base_time).saturating_sub(date - base_date);
        if !gain.is_zero() && gain < Self::JITTER {
            return Duration::ZERO;
        }
        self.base = Some((time, date));
        gain
    }
}
