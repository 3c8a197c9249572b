//! Says which runs are worth merging. Each merge writes its bytes again, so it must buy something.
//!
//! - **Fewer runs for a read to ask.** Small runs of like size are merged with each other, until
//!   they are a fair share of the whole.
//! - **Disk.** A run is *ripe* once a sweep may drop any of its rows. Ripe runs are merged into the
//!   oldest when they outweigh it, or half of it if it is large. The others would only be copied.
//!
//! So in a steady flow a byte is written about three times: saved, gathered, and swept.

use meridian_model::Position;

use super::SavedState;
use crate::engine::{CompactionScope, EngineTuning};

/// A run is merged with the newer ones when they are this many times its size.
const GROWTH: u64 = 3;

/// A smaller run counts as this fraction of a table, so that tiny saves do not make many tiers.
const LEAST_RUN_SHARE: u64 = 8;

/// A run that has this fraction of all the bytes is left for the oldest to take, unless all are ripe.
const LARGE_RUN_SHARE: u64 = 18;

/// Up to this many tables of ripe runs, it is the writing that is worth sparing and not the disk.
const SLACK_TABLES: u64 = 32;

/// Every read asks each run's filter, so a save waits while there are this many.
const MAX_RUNS: usize = 24;

/// A save also waits while the ripe runs are this many times the oldest, which counts as at least
/// so many tables. Otherwise merges of new runs could put off that of the oldest for ever.
const MAX_DEBT: u64 = 2;
const LEAST_OLDEST_TABLES: u64 = 8;

/// The runs that may be merged, which are all but those of rising keys.
pub(super) struct CompactionPicker {
    /// The number and the bytes of each, oldest first.
    runs: Vec<(u64, u64)>,
    /// How many are ripe. The oldest always counts.
    eligible: usize,
    table_bytes: u64,
}

impl CompactionPicker {
    pub(super) fn of(saved: &SavedState, tuning: &EngineTuning) -> Self {
        let runs = saved.manifest.runs.iter().filter(|(_, run)| !run.is_rising(tuning));
        let sweep = saved.sweeper.as_ref().map(|sweeper| sweeper(CompactionScope::Some));
        let horizon = sweep.map_or(Position(u64::MAX), |sweep| sweep.keeps_after());
        Self {
            eligible: 1 + runs
                .clone()
                .skip(1)
                .take_while(|(_, run)| run.newest() <= horizon)
                .count(),
            runs: runs.map(|(number, run)| (*number, run.bytes())).collect(),
            table_bytes: tuning.table_bytes as u64,
        }
    }

    /// Whether another run may be saved.
    pub(super) fn has_room(&self) -> bool {
        let oldest = self.oldest().max(LEAST_OLDEST_TABLES * self.table_bytes);
        self.runs.len() < MAX_RUNS && self.debt() <= MAX_DEBT * oldest
    }

    /// Whether merges should hurry, before saves have to wait for them.
    pub(super) fn is_behind(&self) -> bool {
        let slack = self.slack(self.oldest().max(LEAST_OLDEST_TABLES * self.table_bytes));
        self.runs.len() >= MAX_RUNS / 4 * 3 || self.debt() >= slack / 2 * 3
    }

    fn oldest(&self) -> u64 {
        self.runs.first().map_or(0, |(_, bytes)| *bytes)
    }

    /// The bytes that are ready to be merged into the oldest.
    fn debt(&self) -> u64 {
        self.runs.iter().take(self.eligible).skip(1).map(|(_, bytes)| bytes).sum()
    }

    /// The debt that is worth rewriting the `oldest` for.
    fn slack(&self, oldest: u64) -> u64 {
        oldest.min(SLACK_TABLES * self.table_bytes).max(oldest / 2)
    }

    /// The runs to merge now, newest first, among those numbered `free_from` and up.
    pub(super) fn choose(&self, free_from: u64) -> Option<(Vec<u64>, CompactionScope)> {
        let least = self.table_bytes / LEAST_RUN_SHARE;
        let sizes = Vec::from_iter(self.runs.iter().map(|(_, bytes)| least.max(*bytes)));
        let numbers = |runs: &[(u64, u64)]| runs.iter().rev().map(|(number, _)| *number).collect();
        let busy = self.runs.partition_point(|(number, _)| *number < free_from);
        let slack = self.slack(*sizes.first()?);
        if busy == 0 && sizes[1..self.eligible].iter().sum::<u64>() >= slack {
            return Some((numbers(&self.runs[..self.eligible]), CompactionScope::Oldest));
        }
        let large = (sizes.iter().sum::<u64>() / LARGE_RUN_SHARE).max(self.table_bytes);
        let all_ripe = self.eligible == sizes.len();
        let is_due = |nth: &usize| {
            let newer: u64 = sizes[nth + 1..].iter().sum();
            (all_ripe || sizes[*nth] < large) && newer >= GROWTH * sizes[*nth]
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
    fn the_oldest_is_rewritten_only_with_ripe_runs_that_outweigh_it() {
        let sizes = [540, 180, 180, 180, 180, 180, 45];
        assert_eq!(choice(&sizes, 3, 0), None);
        assert_eq!(choice(&sizes, 4, 0), Some((vec![3, 2, 1, 0], CompactionScope::Oldest)));
        assert_eq!(choice(&sizes, 4, 4), None, "they are being merged already");
    }

    #[test]
    fn small_runs_are_gathered_and_large_ones_only_when_all_are_ripe() {
        let sizes = [540, 180, 180, 180, 180, 45, 45, 45, 45];
        assert_eq!(choice(&sizes, 1, 0), Some((vec![8, 7, 6, 5], CompactionScope::Some)));
        let sizes = [2_000, 180, 180, 180, 180];
        assert_eq!(choice(&sizes, 4, 0), None);
        assert_eq!(choice(&sizes, 5, 0), Some((vec![4, 3, 2, 1], CompactionScope::Some)));
    }
}
