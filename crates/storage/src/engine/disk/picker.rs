//! Chooses which sorted runs to compact. Rewriting bytes must buy one of two things:
//!
//! - **Less read amplification.** Small runs of similar size are compacted together, until they are
//!   a fair fraction of the whole.
//! - **Less space amplification.** A run is *eligible* once all its versions are old enough for the
//!   compaction filter to drop. Eligible runs are compacted into the oldest run when they outweigh
//!   it, or half of it if it is large.
//!
//! In a steady state write amplification is about three: a flush, and one compaction of each kind.

use meridian_model::Position;

use super::SavedState;
use crate::engine::{CompactionScope, EngineTuning};

/// A run is compacted with the newer ones when they total this many times its size.
const GROWTH: u64 = 3;

/// A smaller run counts as this fraction of an SST, so that tiny flushes do not make many tiers.
const MIN_RUN_FRACTION: u64 = 8;

/// A run with this fraction of all the bytes waits for the oldest run, unless all runs are
/// eligible.
const LARGE_RUN_FRACTION: u64 = 18;

/// Up to this many SSTs of eligible runs, saving writes matters more than saving space.
const SLACK_TABLES: u64 = 32;

/// Every read checks each run's Bloom filter, so saves stall while there are this many runs.
const MAX_RUNS: usize = 24;

/// Saves also stall while the eligible runs are this many times the size of the oldest run.
/// Otherwise compactions of new runs could starve that of the oldest.
const MAX_DEBT: u64 = 2;
const MIN_OLDEST_TABLES: u64 = 8;

/// The runs that may be compacted: all but the append-only ones.
pub(super) struct CompactionPicker {
    /// The number and the size of each run, oldest first.
    runs: Vec<(u64, u64)>,
    /// How many runs are eligible. The oldest always counts.
    eligible: usize,
    table_bytes: u64,
}

impl CompactionPicker {
    pub(super) fn of(saved: &SavedState, tuning: &EngineTuning) -> Self {
        let runs = saved.manifest.runs.iter().filter(|(_, run)| !run.is_append_only(tuning));
        let filter = saved.make_filter.as_ref().map(|make| make(CompactionScope::Some));
        let horizon = filter.map_or(Position(u64::MAX), |filter| filter.keeps_after());
        let old = runs.clone().skip(1).take_while(|(_, run)| run.newest() <= horizon);
        Self {
            eligible: 1 + old.count(),
            runs: runs.map(|(number, run)| (*number, run.bytes())).collect(),
            table_bytes: tuning.table_bytes as u64,
        }
    }

    /// Whether another run may be flushed.
    pub(super) fn has_room(&self) -> bool {
        let oldest = self.oldest().max(MIN_OLDEST_TABLES * self.table_bytes);
        self.runs.len() < MAX_RUNS && self.debt() <= MAX_DEBT * oldest
    }

    /// Whether compaction should speed up, to avoid a write stall.
    pub(super) fn is_behind(&self) -> bool {
        let slack = self.slack(self.oldest().max(MIN_OLDEST_TABLES * self.table_bytes));
        self.runs.len() >= MAX_RUNS / 4 * 3 || self.debt() >= slack / 2 * 3
    }

    /// From 0 when compaction [is behind](Self::is_behind), to 1 when there is no more room.
    pub(super) fn pressure(&self) -> f64 {
        let between = |low: u64, value: u64, high: u64| {
            value.saturating_sub(low) as f64 / (high - low).max(1) as f64
        };
        let oldest = self.oldest().max(MIN_OLDEST_TABLES * self.table_bytes);
        let runs = between(MAX_RUNS as u64 / 4 * 3, self.runs.len() as u64, MAX_RUNS as u64);
        between(self.slack(oldest) / 2 * 3, self.debt(), MAX_DEBT * oldest).max(runs).min(1.0)
    }

    fn oldest(&self) -> u64 {
        self.runs.first().map_or(0, |(_, bytes)| *bytes)
    }

    /// The bytes that are ready to be compacted into the oldest run.
    fn debt(&self) -> u64 {
        self.runs.iter().take(self.eligible).skip(1).map(|(_, bytes)| bytes).sum()
    }

    /// The debt at which rewriting an oldest run of this size is worthwhile.
    fn slack(&self, oldest: u64) -> u64 {
        oldest.min(SLACK_TABLES * self.table_bytes).max(oldest / 2)
    }

    /// The runs to compact now, newest first, among those numbered `free_from` and up.
    pub(super) fn choose(&self, free_from: u64) -> Option<(Vec<u64>, CompactionScope)> {
        let least = self.table_bytes / MIN_RUN_FRACTION;
        let sizes = Vec::from_iter(self.runs.iter().map(|(_, bytes)| least.max(*bytes)));
        let numbers = |runs: &[(u64, u64)]| runs.iter().rev().map(|(number, _)| *number).collect();
        let busy = self.runs.partition_point(|(number, _)| *number < free_from);
        let slack = self.slack(*sizes.first()?);
        if busy == 0 && sizes[1..self.eligible].iter().sum::<u64>() >= slack {
            return Some((numbers(&self.runs[..self.eligible]), CompactionScope::Oldest));
        }
        let large = (sizes.iter().sum::<u64>() / LARGE_RUN_FRACTION).max(self.table_bytes);
        let all_eligible = self.eligible == sizes.len();
        let is_due = |nth: &usize| {
            let newer: u64 = sizes[nth + 1..].iter().sum();
            (all_eligible || sizes[*nth] < large) && newer >= GROWTH * sizes[*nth]
        };
        let first = (busy.max(1)..sizes.len()).find(is_due)?;
        Some((numbers(&self.runs[first..]), CompactionScope::Some))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choice(
        sizes: &[u64],
        eligible: usize,
        free_from: u64,
    ) -> Option<(Vec<u64>, CompactionScope)> {
        let runs = (0..).zip(sizes.iter().copied()).collect();
        CompactionPicker { runs, eligible, table_bytes: 32 }.choose(free_from)
    }

    #[test]
    fn the_oldest_is_rewritten_only_with_eligible_runs_that_outweigh_it() {
        let sizes = [540, 180, 180, 180, 180, 180, 45];
        assert_eq!(choice(&sizes, 3, 0), None);
        assert_eq!(choice(&sizes, 4, 0), Some((vec![3, 2, 1, 0], CompactionScope::Oldest)));
        assert_eq!(choice(&sizes, 4, 4), None, "they are being merged already");
    }

    #[test]
    fn pressure_rises_from_when_compaction_is_behind_until_there_is_no_room() {
        let states = [300, 384, 448, 513].map(|debt| {
            let runs = vec![(0, 256), (1, debt)];
            let picker = CompactionPicker { runs, eligible: 2, table_bytes: 32 };
            (picker.is_behind(), picker.pressure(), picker.has_room())
        });
        let expected =
            [(false, 0.0, true), (true, 0.0, true), (true, 0.5, true), (true, 1.0, false)];
        assert_eq!(states, expected);
    }

    #[test]
    fn small_runs_are_compacted_and_large_ones_only_when_all_are_eligible() {
        let sizes = [540, 180, 180, 180, 180, 45, 45, 45, 45];
        assert_eq!(choice(&sizes, 1, 0), Some((vec![8, 7, 6, 5], CompactionScope::Some)));
        let sizes = [2_000, 180, 180, 180, 180];
        assert_eq!(choice(&sizes, 4, 0), None);
        assert_eq!(choice(&sizes, 5, 0), Some((vec![4, 3, 2, 1], CompactionScope::Some)));
    }
}
