//! Tells a position from the same position on another branch of the global log.
//!
//! A cluster that is put back to older disks uses its last Raft terms again, and cannot know whether
//! it has. So each of the merger's leaders begins a [`Timeline`], and each position belongs to the
//! timeline of the fold that assigned or skipped it. A
//! leader only appends, so **two logs that have the same timeline at a position are the same
//! through it.** The list of timelines outlives trimming, like PostgreSQL's timeline history.
//!
//! None is ever forgotten, since a point on it could then be neither trusted nor refused. Each takes
//! about twenty bytes, and one that takes no position is not listed.

use serde::{Deserialize, Serialize};

use crate::{EntryCounts, Position, SealedBlock, Timeline};

/// The most timelines, and the most retired generations, in one part of a history.
const PAGE: usize = 4_096;
/// How many timelines an [`EntryCounts`] covers.
const COUNTED: usize = 32;

/// A position on one branch of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPoint {
    pub position: Position,
    pub timeline: Timeline,
}

impl LogPoint {
    /// Whether its timeline begins by leaping over it.
    pub fn is_skipped(self) -> bool {
        self.position < self.timeline.floor()
    }

    /// How many entries its own timeline has, after `earlier` and through here.
    pub fn entries_since(self, earlier: Position) -> u64 {
        self.position.distance_from(earlier.max(self.timeline.floor()))
    }

    /// Whether this is further along the same timeline.
    pub fn continues(self, earlier: Self) -> bool {
        self.timeline == earlier.timeline && self.position > earlier.position
    }

    /// Whether a log will never have `other`, if it was on this timeline when it had this length.
    pub fn rules_out(self, other: Self) -> bool {
        other.position > self.position && self.timeline.supersedes(other.timeline)
    }
}

/// How much of a history somebody has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryLength {
    pub position: Position,
    /// Generations are retired whether or not the log grows.
    pub retired: usize,
}

/// The timelines of a log, or of the last part of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHistory {
    /// The first position of each, in order.
    starts: Vec<LogPoint>,
    end: Position,
    /// The last block of each retired [generation](crate::Generations).
    retired: Vec<SealedBlock>,
    /// How many of those come before this part.
    retired_before: usize,
}

impl LogHistory {
    pub fn end(&self) -> LogPoint {
        LogPoint { position: self.end, ..self.starts.last().copied().unwrap_or_default() }
    }

    pub fn length(&self) -> HistoryLength {
        HistoryLength { position: self.end, retired: self.retired_before + self.retired.len() }
    }

    /// Notes where the next fold ends. One that is already known changes nothing.
    pub fn push(&mut self, end: LogPoint) {
        if end.position > self.end {
            if self.starts.last().is_none_or(|last| last.timeline != end.timeline) {
                self.starts.push(LogPoint { position: self.end.next(), ..end });
            }
            self.end = end.position;
        }
    }

    pub fn retire(&mut self, last: SealedBlock) {
        self.retired.push(last);
    }

    pub fn has_retired(&self, block: SealedBlock) -> bool {
        self.retired.iter().any(|last| last.covers(block))
    }

    /// `None` if the position is yet to come, or is before this part of the history.
    pub fn point(&self, position: Position) -> Option<LogPoint> {
        let start = self.starts[..self.begun_by(position)].last()?;
        (position <= self.end).then_some(LogPoint { position, ..*start })
    }

    /// `entries` is how many the log has through `end`.
    pub fn entry_counts(&self, mut end: Position, mut entries: u64) -> EntryCounts {
        let mut ends = vec![(end, entries)];
        for start in self.starts[..self.begun_by(end)].iter().rev().take(COUNTED) {
            let before = start.position.previous();
            let own = LogPoint { position: end, ..*start }.entries_since(before);
            (end, entries) = (before, entries.saturating_sub(own));
            ends.push((end, entries));
        }
        ends.reverse();
        EntryCounts(ends)
    }

    /// Whether the point's position is known to be on another timeline.
    pub fn contradicts(&self, point: LogPoint) -> bool {
        self.point(point.position).is_some_and(|own| own != point)
    }

    /// Whether a point that this log should have passed by now is not in it.
    pub fn lacks(&self, point: LogPoint) -> bool {
        point.position > self.end || self.contradicts(point)
    }

    /// The part that ends at `end`, for one who has `known`. It overlaps that, and ends sooner
    /// if it is a [full page](Self::is_full_page).
    pub fn since(&self, known: HistoryLength, end: Position) -> Self {
        let end = end.min(self.end);
        let first = self.begun_by(known.position.min(end)).saturating_sub(1);
        let end =
            self.starts.get(first + PAGE).map_or(end, |next| end.min(next.position.previous()));
        let starts = self.starts[first..self.begun_by(end)].to_vec();
        let retired_before = known.retired.min(self.retired.len());
        let retired = self.retired[retired_before..].iter().take(PAGE);
        Self { starts, end, retired: retired.copied().collect(), retired_before }
    }

    pub fn is_full_page(&self) -> bool {
        self.starts.len() == PAGE || self.retired.len() == PAGE
    }

    /// Takes what is new in a part of the same log. Fails if that would leave a gap.
    #[must_use]
    pub fn extend(&mut self, part: &Self) -> bool {
        if part.starts.first().is_some_and(|first| first.position > self.end.next())
            || part.retired_before > self.retired.len()
        {
            return false;
        }
        let known = self.retired.len() - part.retired_before;
        self.retired.extend(part.retired.iter().skip(known));
        for pair in part.starts.windows(2) {
            self.push(LogPoint { position: pair[1].position.previous(), ..pair[0] });
        }
        self.push(part.end());
        true
    }

    fn begun_by(&self, position: Position) -> usize {
        self.starts.partition_point(|start| start.position <= position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Date;

    fn point(position: u64, timeline: u32) -> LogPoint {
        LogPoint { position: Position(position), timeline: Timeline(timeline.into()) }
    }

    fn through(position: u64) -> HistoryLength {
        HistoryLength { position: Position(position), retired: 0 }
    }

    fn history(ends: impl IntoIterator<Item = LogPoint>) -> LogHistory {
        let mut history = LogHistory::default();
        ends.into_iter().for_each(|end| history.push(end));
        history
    }

    #[test]
    fn a_point_is_in_the_log_only_as_far_as_its_timeline_went() {
        let log = history([point(2, 7), point(5, 7), point(5, 8), point(9, 3), point(4, 7)]);
        let held = [LogPoint::default(), point(1, 7), point(5, 7), point(6, 3), point(9, 3)];
        assert!(held.into_iter().all(|point| !log.lacks(point)));
        assert!([point(6, 7), point(5, 8), point(5, 3)].into_iter().all(|it| log.contradicts(it)));
        assert!(log.lacks(point(10, 3)) && !log.contradicts(point(10, 3)));
    }

    #[test]
    fn entries_are_counted_across_gaps() {
        let next = |timeline: Timeline| timeline.next(Date::ZERO, Date::ZERO, u64::MAX).0;
        let (mut log, mut timeline) = (history([point(3, 7)]), Timeline(7));
        let mut positions = Vec::from_iter((1..=3).map(Position));
        for entries in (0..COUNTED as u64 + 1).map(|nth| 1 + nth % 3) {
            timeline = next(timeline);
            positions.extend((1..=entries).map(|nth| timeline.floor() + nth));
            log.push(LogPoint { position: timeline.floor() + entries, timeline });
        }
        let counts = log.entry_counts(log.end, positions.len() as u64);
        let asked = positions[3..].iter().flat_map(|it| [*it, it.next(), *it + 1_000]);
        for position in asked.chain([Position::ZERO, timeline.floor()]) {
            let later = positions.iter().filter(|it| **it > position).count();
            assert_eq!(counts.after(position), later as u64, "after {position}");
        }
        assert_eq!(counts.after(Position(1)), counts.after(positions[3]));
    }

    #[test]
    fn a_part_extends_a_history_that_it_reaches_and_no_other() {
        let log = history([point(5, 7), point(6, 8), point(9, 3), point(12, 4)]);
        for (known, end) in (0..=12).flat_map(|end| (0..=end).map(move |known| (known, end))) {
            let (known, end) = (Position(known), Position(end));
            let mut own = log.since(through(0), known);
            assert!(own.extend(&log.since(own.length(), end)));
            assert_eq!(own, log.since(through(0), end));
        }
        assert!(!LogHistory::default().extend(&log.since(through(6), Position(12))));
    }

    #[test]
    fn retired_generations_are_passed_on_whether_or_not_the_log_grows() {
        let block = |generation| SealedBlock {
            sealer: crate::Sealer { generation, term: 1 },
            ..SealedBlock::default()
        };
        let (mut log, mut own) = (LogHistory::default(), LogHistory::default());
        for generation in 0..100 {
            log.push(point(generation.min(50) / 2, 7));
            log.retire(block(generation as u32));
            assert!(own.extend(&log.since(own.length(), log.end)));
            assert_eq!(own, log);
        }
        assert_eq!([0, 99, 100].map(|it| own.has_retired(block(it))), [true, true, false]);
        assert!(!LogHistory::default().extend(&log.since(log.length(), log.end)));
    }

    /// As after an idle node has restarted in a loop.
    #[test]
    fn retired_generations_are_passed_on_in_pages_and_only_once() {
        let (mut log, mut own) = (history([point(1, 7)]), LogHistory::default());
        (0..2 * PAGE + 1).for_each(|_| log.retire(SealedBlock::default()));
        let pages = [(); 4].map(|()| {
            let part = log.since(own.length(), log.end);
            assert!(own.extend(&part));
            (part.retired.len(), part.is_full_page())
        });
        assert_eq!(pages, [(PAGE, true), (PAGE, true), (1, false), (0, false)]);
        assert_eq!(own, log);
    }

    #[test]
    fn a_long_history_is_passed_on_whole_in_pages() {
        let log = history((1..=3 * PAGE as u32).map(|it| point(2 * u64::from(it), it)));
        let (mut own, mut pages) = (LogHistory::default(), 0);
        while own != log {
            let part = log.since(own.length(), log.end);
            assert!(own.extend(&part) && part.starts.len() <= PAGE);
            assert_eq!(part.is_full_page(), own != log);
            pages += 1;
        }
        assert_eq!(pages, 4);
    }

    #[test]
    fn a_lost_point_is_known_for_lost_at_any_age() {
        let log = history((1..=PAGE as u32 + 2).map(|it| point(it.into(), it)));
        assert!(log.lacks(point(1, 0)), "a lost point was trusted");
        assert!(!log.lacks(point(1, 1)), "a good point was refused");
    }
}
