//! Turns "five minutes ago" into a position, in constant space and without a clock.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{LogTime, Position};
use serde::{Deserialize, Serialize};

/// The horizon trails the exact one by at most this fraction of the span.
const STEPS: u32 = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimeIndex {
    horizon: Position,
    samples: VecDeque<(LogTime, Position)>,
}

impl TimeIndex {
    /// Records that the log had reached `position` at `time`.
    pub fn advance(&mut self, time: LogTime, position: Position, span: Duration) {
        if self.samples.back().is_none_or(|(last, _)| time - *last > span / STEPS) {
            self.samples.push_back((time, position));
        }
        while let Some((_, old)) = self.samples.pop_front_if(|(then, _)| time - *then >= span) {
            self.horizon = old;
        }
    }

    /// A position that the log had reached a whole span ago. It never decreases.
    pub fn horizon(&self) -> Position {
        self.horizon
    }
}
