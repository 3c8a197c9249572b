//! Turns "the newest gigabyte" into a position, in bounded space.

use std::collections::VecDeque;

use meridian_model::Position;
use serde::{Deserialize, Serialize};

use crate::Retention;

/// The floor rises in steps of about this fraction of the budget.
const STEPS: u64 = 64;
/// The most that is kept for subscribers, in budgets.
const MOST_BUDGETS: u64 = 64;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SizeIndex {
    /// The blocks after this position are kept. It never decreases.
    pub(super) floor: Position,
    /// Those blocks, a step at a time: the last position of each step, and its bytes.
    steps: VecDeque<(Position, u64)>,
    /// A subscriber has yet to read what comes after this.
    #[serde(skip)]
    wanted_after: Option<Position>,
}

impl SizeIndex {
    /// Counts a block that ends at `last`. The newest step is kept, however large it is.
    pub(super) fn add(&mut self, last: Position, bytes: u64, budget: u64) {
        match self.steps.back_mut() {
            Some(step) if step.1 < budget / STEPS => *step = (last, step.1 + bytes),
            _ => self.steps.push_back((last, bytes)),
        }
        self.trim(budget);
    }

    /// Returns whether the floor has risen.
    pub(super) fn retain_after(&mut self, position: Option<Position>, budget: u64) -> bool {
        let before = self.floor;
        self.wanted_after = position;
        self.trim(budget);
        self.floor > before
    }

    pub(super) fn retention(&self, budget: u64) -> Retention {
        Retention { floor: self.floor, is_over_budget: self.bytes() > budget }
    }

    /// Where the floor would be if there were no subscribers.
    pub(super) fn floor_within(&self, budget: u64) -> Position {
        let mut unwatched =
            Self { floor: self.floor, steps: self.steps.clone(), wanted_after: None };
        unwatched.trim(budget);
        unwatched.floor
    }

    /// About how many bytes lie after one position and by another. It takes a step's bytes to be
    /// spread evenly over its positions, so a gap in those can put it out by a step at each end.
    pub(super) fn between(&self, after: Position, through: Position) -> u64 {
        let starts = [self.floor].into_iter().chain(self.steps.iter().map(|(last, _)| *last));
        let shares = starts.zip(&self.steps).map(|(start, &(last, bytes))| {
            let (from, to) = (after.clamp(start, last), through.clamp(start, last));
            let [covered, whole] = [to.distance_from(from), last.distance_from(start).max(1)];
            (u128::from(bytes) * u128::from(covered) / u128::from(whole)) as u64
        });
        shares.sum()
    }

    fn bytes(&self) -> u64 {
        self.steps.iter().map(|step| step.1).sum()
    }

    fn trim(&mut self, budget: u64) {
        let mut bytes = self.bytes();
        while self.steps.len() > 1 {
            let (last, step_bytes) = self.steps[0];
            let is_wanted = self.wanted_after.is_some_and(|after| after < last);
            if bytes <= budget.saturating_mul(if is_wanted { MOST_BUDGETS } else { 1 }) {
                return;
            }
            self.steps.pop_front();
            (self.floor, bytes) = (last, bytes - step_bytes);
        }
    }

    /// Where the last block ends.
    pub(super) fn last(&self) -> Position {
        self.steps.back().map_or(self.floor, |(last, _)| *last)
    }
}
