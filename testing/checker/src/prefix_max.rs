//! The highest position that had been reached before some moment, or by some block.
//!
//! Every rule about order has the form "this position is above all those", so one kind of table
//! serves them all, and no rule compares pairs of requests. It is exact: no step is ever dropped
//! that could decide anything.

use std::cmp::Reverse;

use meridian_model::Position;
use serde::{Deserialize, Serialize};

/// Call [`PrefixMax::settle`] between raising and asking.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PrefixMax(Vec<(u64, Position)>);

impl PrefixMax {
    /// `from` is a time, or a block's number.
    pub(crate) fn raise(&mut self, from: u64, position: Position) {
        if self.0.last().is_none_or(|last| last.0 > from || last.1 < position) {
            self.0.push((from, position));
        }
    }

    /// Leaves it settled.
    pub(crate) fn add(&mut self, other: Self) {
        self.0.extend(other.0);
        self.settle();
    }

    /// Keeps only the steps that are above all before them.
    pub(crate) fn settle(&mut self) {
        self.0.sort_by_key(|(from, position)| (*from, Reverse(*position)));
        self.0.dedup_by(|later, kept| later.1 <= kept.1);
    }

    /// The highest position raised from before `end`, or else 0.
    pub(crate) fn before(&self, end: u64) -> Position {
        let steps = &self.0[..self.0.partition_point(|(from, _)| *from < end)];
        steps.last().map_or(Position::ZERO, |(_, position)| *position)
    }
}
