//! Cuts the log into slices that hold about as many entries each, although positions skip.

use std::collections::BTreeMap;

use meridian_model::Position;
use serde::{Deserialize, Serialize};

/// A gap within so many positions goes unnoticed, and counts as entries.
const STRETCH: u64 = 1 << 20;

/// The first and the last that were seen in each stretch of the log.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UsedPositions(BTreeMap<u64, (Position, Position)>);

pub(crate) struct Slicing {
    pub count: u16,
    /// Where each slice but the first begins. The last slices may be left out, and are then empty.
    starts: Vec<Position>,
}

impl UsedPositions {
    pub(crate) fn note(&mut self, position: Position) {
        let (first, last) = self.0.entry(position.0 / STRETCH).or_insert((position, position));
        (*first, *last) = (position.min(*first), position.max(*last));
    }

    pub(crate) fn add(&mut self, other: Self) {
        other.0.into_values().flat_map(<[_; 2]>::from).for_each(|position| self.note(position));
    }

    pub(crate) fn cut_into(&self, count: u16) -> Slicing {
        let length = |(first, last): &(Position, Position)| last.distance_from(*first) + 1;
        let each = self.0.values().map(length).sum::<u64>().div_ceil(count.into());
        let (mut starts, mut room) = (Vec::new(), each);
        for stretch in self.0.values() {
            while room < length(stretch) {
                starts.push(stretch.0 + room);
                room += each;
            }
            room -= length(stretch);
        }
        Slicing { count, starts }
    }
}

impl Slicing {
    pub(crate) fn slice_of(&self, position: Position) -> u16 {
        self.starts.partition_point(|start| *start <= position) as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_are_even_whatever_gaps_the_log_has() {
        let runs = [1..2, 1 << 47..(1 << 47) + 3_000_000, 1 << 48..(1 << 48) + 999_999];
        let positions = || runs.iter().cloned().flatten().map(Position);
        let mut used = UsedPositions::default();
        positions().for_each(|position| used.note(position));
        let (slicing, mut sizes) = (used.cut_into(8), [0; 8]);
        positions().for_each(|position| sizes[usize::from(slicing.slice_of(position))] += 1);
        assert_eq!(sizes, [500_000; 8]);
        assert_eq!([0, u64::MAX].map(|it| slicing.slice_of(Position(it))), [0, 7]);
    }
}
