//! Names a stretch of the global log, and says where its positions begin.
//!
//! A cluster that is put back to older disks cannot know how many positions it has lost. But it can
//! have used only so many in each millisecond. So a timeline is numbered by the *tick*, or millisecond,
//! in which it began, and each tick has its own [`TICK_POSITIONS`]. **With right dates, a timeline starts
//! past every position that any earlier one has used, on any branch.**
//!
//! Whatever the dates, ticks rise along one branch, and positions stay under 2^53, which JSON readers
//! hold exactly. A log whose ticks have run ahead of the date stays that far ahead, and is as safe.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Date, Position};

/// Four million a second, which is more than the merger folds.
const TICK_POSITIONS: u64 = 1 << 12;
/// Enough for 69 years.
const TICK_BITS: u32 = 41;
const DRAWN_BITS: u32 = 22;
/// Clear in the timelines of `records` 6, which were counted one by one and skipped no position.
const DATED: u64 = 1 << 63;
const UNDATED_DRAWN_BITS: u32 = 32;

/// Tick 0 is the start of 2025. A clock that reads less has not been set.
const FIRST_DATE: Date = Date::from_micros(1_735_689_600_000_000);
/// A date after this tick, in 2059, is trusted only for the time that has passed.
const LAST_DATED_TICK: u64 = 1 << (TICK_BITS - 1);
/// No date takes a log past this tick. That leaves 5 × 10^14 positions, whatever the clocks have done.
const LAST_TIMED_TICK: u64 = (1 << TICK_BITS) / 16 * 15;
/// So a date that jumps to and fro uses up only about this much each time.
const LONGEST_STEP: Duration = Duration::from_secs(30 * 24 * 3_600);
/// The ticks to skip where the date says nothing of how far a log has gone: about an hour's.
const UNDATED_STEP: u64 = 1 << DRAWN_BITS;
/// Right clocks differ by less.
const SKEW: Duration = Duration::from_secs(60);

/// The folds of one leader in one term, or until its date was stepped. It holds its tick, and a number
/// drawn at random that tells it from any other of that tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timeline(pub u64);

impl Timeline {
    /// A fold has fewer transactions than this. A leap is longer, unless its timeline lasted under 8 ms.
    pub const SHORTEST_GAP: u64 = 8 * TICK_POSITIONS;
    pub(crate) const LAST_TIMED_POSITION: Position = Position(LAST_TIMED_TICK * TICK_POSITIONS);

    /// The floor of a timeline that begins at `now`, in a log whose dates have all been right.
    pub(crate) fn floor_at(now: Date) -> Position {
        Position(Self::tick_at(now) * TICK_POSITIONS)
    }

    /// A floor past the positions of another log, which had reached `last` and may have gone on until `now`.
    pub(crate) fn floor_past(last: Position, now: Date) -> Position {
        let (reached, dated) = (last.0.div_ceil(TICK_POSITIONS), Self::tick_at(now));
        let is_dated = dated > reached + Self::SHORTEST_GAP / TICK_POSITIONS;
        Position(if is_dated { dated } else { reached + UNDATED_STEP } * TICK_POSITIONS)
    }

    /// How far a log that had `position` at `date` may have leapt by `now`, if it runs ahead of the date.
    /// Otherwise it is that position.
    pub fn reach((date, position): (Date, Position), now: Date) -> Position {
        let positions = |span: Duration| span.as_millis() as u64 * TICK_POSITIONS;
        if date - now > SKEW {
            // One of the dates is wrong, so they do not say how long it has had.
            position + positions(LONGEST_STEP)
        } else if position > Self::floor_at(date) + positions(SKEW) {
            position + Self::floor_at(now).distance_from(Self::floor_at(date))
        } else {
            position
        }
    }

    /// A timeline from which to go on, so that the next one begins after `position`.
    #[must_use]
    pub fn reaching(self, position: Position) -> Self {
        let tick = position.0.div_ceil(TICK_POSITIONS).min(LAST_TIMED_TICK);
        self.max(Self(DATED | (tick << DRAWN_BITS)))
    }

    /// The last position before this one that can be a timeline's floor.
    pub fn floor_under(position: Position) -> Position {
        Position(position.0.saturating_sub(1) / TICK_POSITIONS * TICK_POSITIONS)
    }

    /// 0 for a date that cannot be trusted.
    fn tick_at(now: Date) -> u64 {
        let tick = (now - FIRST_DATE).as_millis() as u64;
        if tick <= LAST_DATED_TICK { tick } else { 0 }
    }

    /// The timeline that follows this one at the date `now`, and the date from which to time that.
    ///
    /// Where the dates do not say how long this one has lasted, the step is drawn, from about an hour.
    /// Two branches are then unlikely to use the same positions.
    pub fn next(self, began: Date, now: Date, drawn: u64) -> (Self, Date) {
        let ticks = |span: Duration| span.as_millis() as u64;
        let (number, scatter) = (drawn % (1 << DRAWN_BITS), drawn >> (u64::BITS - DRAWN_BITS));
        let (step, timed_from) = match now {
            _ if now < FIRST_DATE => (scatter, began),
            _ if began - now > SKEW => (scatter, now),
            _ => (ticks(now - began).min(ticks(LONGEST_STEP) + scatter), now.max(began)),
        };
        let timed = (self.tick() + step).min(LAST_TIMED_TICK).max(Self::tick_at(now));
        let tick = timed.max(self.tick() + 1).min((1 << TICK_BITS) - 1);
        (Self(DATED | (tick << DRAWN_BITS) | number), timed_from)
    }

    /// Its entries come after this position, which stands for the state before them. Any positions
    /// between the last timeline's and this one are skipped.
    pub fn floor(self) -> Position {
        Position(self.tick() * TICK_POSITIONS)
    }

    /// The position of its next entry, in a log that ends at `last`.
    pub fn position_after(self, last: Position) -> Position {
        last.max(self.floor()).next()
    }

    /// Whether a log that has come to this timeline can never go on in `other`.
    pub fn supersedes(self, other: Self) -> bool {
        self != other && self.rank() >= other.rank()
    }

    fn tick(self) -> u64 {
        self.0.saturating_sub(DATED) >> DRAWN_BITS
    }

    /// Rises along a branch.
    fn rank(self) -> u64 {
        self.0 >> if self.0 >= DATED { DRAWN_BITS } else { UNDATED_DRAWN_BITS }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    const SECOND: Duration = Duration::from_secs(1);
    const DAY: Duration = Duration::from_secs(24 * 3_600);
    const TODAY: Date = Date::from_micros(1_800_000_000_000_000);

    /// A log's timeline, the date that times it, and the state of its random numbers.
    #[derive(Clone, Copy, Default)]
    struct Log(Timeline, Date, u64);

    impl Log {
        fn at(self, date: Date) -> Self {
            let drawn = codec::fingerprint(&(self.2, date));
            let (timeline, began) = self.0.next(self.1, date, drawn);
            assert!(timeline.supersedes(self.0) && !self.0.supersedes(timeline));
            Self(timeline, began, drawn)
        }

        fn restored(self) -> Self {
            Self(self.0, self.1, !self.2)
        }
    }

    /// The lost branch has a hundred elections, and then takes four million entries in a second.
    fn assert_a_restore_passes_the_lost_branch(backup: Log, now: Date) {
        let lost = (1..=100).fold(backup, |log, nth| log.at(now + nth * SECOND / 100));
        let restored = backup.restored().at(now + 2 * SECOND);
        assert!(restored.0.floor() > lost.0.floor() + 4_000_000 && restored.0.supersedes(lost.0));
    }

    #[test]
    fn a_restored_log_starts_past_the_lost_branch_however_old_the_backup_is() {
        for age in [Duration::ZERO, DAY, LONGEST_STEP + 600 * SECOND, 3_000 * DAY] {
            assert_a_restore_passes_the_lost_branch(Log::default().at(TODAY), TODAY + age);
        }
    }

    #[test]
    fn a_second_founding_starts_past_the_first() {
        assert_a_restore_passes_the_lost_branch(Log::default(), TODAY);
    }

    #[test]
    fn an_undated_timeline_skips_nothing_and_is_followed_by_a_dated_one() {
        let [third, rival, fourth] = [3 << 32 | 9, 3 << 32 | 1 << 31, 4 << 32].map(Timeline);
        assert_eq!(third.position_after(Position(7)), Position(8));
        assert!(third.supersedes(rival) && rival.supersedes(third) && !third.supersedes(fourth));
        assert_a_restore_passes_the_lost_branch(Log(fourth, Date::ZERO, 0), TODAY);
    }

    #[test]
    fn a_date_that_was_once_wrong_leaves_later_restores_safe() {
        for wrong in [Date::ZERO, FIRST_DATE, TODAY + DAY, TODAY + 9_000 * DAY, Date::NEVER] {
            let log = Log::default().at(TODAY).at(wrong).at(TODAY + SECOND);
            assert_a_restore_passes_the_lost_branch(log, TODAY + 9 * SECOND);
        }
    }

    #[test]
    fn a_clock_that_is_unset_at_each_boot_uses_up_little() {
        let boot = |log: Log, day| log.at(Date::ZERO + SECOND).at(TODAY + day * DAY);
        let log = (0..1_000).fold(Log::default(), boot);
        assert!(log.0.floor() < Log::default().at(TODAY + 1_050 * DAY).0.floor());
    }

    #[test]
    fn branches_whose_clocks_are_never_set_start_far_apart() {
        let backup = Log::default().at(Date::ZERO);
        let [lost, restored] = [backup, backup.restored()].map(|log| log.at(Date::ZERO).0.floor());
        assert!(lost.0.abs_diff(restored.0) > 1_000_000);
    }

    #[test]
    fn dates_that_jump_to_and_fro_never_exhaust_the_positions() {
        let log = (0..100_000).fold(Log::default(), |log, _| log.at(Date::NEVER).at(TODAY));
        assert!(log.0.floor() + 500_000_000_000_000 < Position(1 << 53));
    }
}
