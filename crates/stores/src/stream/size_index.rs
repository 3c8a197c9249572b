//! Turns "the newest gigabyte" into a position, in constant space.

use std::collections::VecDeque;

use meridian_model::Position;
use serde::{Deserialize, Serialize};

/// The floor rises in steps of about this fraction of the budget.
const STEPS: u64 = 64;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SizeIndex {
    /// The blocks after this position fit the budget. It never decreases.
    pub(super) floor: Position,
    /// Those blocks, a step at a time: the last position of each step, and its bytes.
    steps: VecDeque<(Position, u64)>,
}

impl SizeIndex {
    /// Counts a block that ends at `last`. The newest step is kept, however large it is.
    pub(super) fn add(&mut self, last: Position, bytes: u64, budget: u64) {
        match self.steps.back_mut() {
            Some(step) if step.1 < budget / STEPS => *step = (last, step.1 + bytes),
            _ => self.steps.push_back((last, bytes)),
        }
        while self.steps.len() > 1 && self.steps.iter().map(|step| step.1).sum::<u64>() > budget {
            (self.floor, _) = self.steps.pop_front().expect("it has several");
        }
    }

    /// Where the last block ends.
    pub(super) fn last(&self) -> Position {
        self.steps.back().map_or(self.floor, |(last, _)| *last)
    }
}
