//! When a replica checkpoints, and so trims its log: by the clock, or sooner as the log grows.

use meridian_model::Instant;

use crate::RoleBudget;

/// A log grows by no more than this part of its budget between checkpoints.
pub(crate) const GROWTH_PARTS: u64 = 32;
/// A log that is over its budget refuses writes, so it is checkpointed up to this many times as
/// often. The factor falls by one for each `EARLY_BYTES` of checkpoint, which holds up the replica.
const EARLY_FACTOR: usize = 10;
const EARLY_BYTES: usize = 128 << 10;

#[derive(Debug)]
pub(crate) struct CheckpointSchedule {
    last_at: Instant,
    /// The log's least size since then.
    least_bytes: u64,
}

impl CheckpointSchedule {
    pub(crate) fn new(now: Instant) -> Self {
        Self { last_at: now, least_bytes: u64::MAX }
    }

    /// Whether to checkpoint now. A large checkpoint is written less often, while there is room.
    pub(crate) fn is_due(
        &mut self,
        now: Instant,
        budget: &RoleBudget,
        log_bytes: u64,
        checkpoint_bytes: usize,
    ) -> bool {
        let every = if log_bytes > budget.refuse_bytes {
            budget.checkpoint_every
                / EARLY_FACTOR.saturating_sub(checkpoint_bytes / EARLY_BYTES).max(1) as u32
        } else if log_bytes > budget.retain_bytes {
            budget.checkpoint_every
        } else {
            budget.checkpoint_every * (checkpoint_bytes >> 20).clamp(1, 6) as u32
        };
        self.least_bytes = self.least_bytes.min(log_bytes);
        let step = (budget.refuse_bytes / GROWTH_PARTS).max(16 * checkpoint_bytes as u64);
        let is_due = now - self.last_at >= every || log_bytes - self.least_bytes >= step;
        if is_due {
            *self = Self::new(now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_stays_over_its_budget_expedites_only_small_checkpoints() {
        let budget = RoleBudget::default();
        let checkpoints = |checkpoint_bytes| {
            let (mut schedule, log) =
                (CheckpointSchedule::new(Instant::ZERO), budget.refuse_bytes + 1);
            let seconds = (1..=60).map(|second| Instant::from_micros(second * 1_000_000));
            seconds.filter(|now| schedule.is_due(*now, &budget, log, checkpoint_bytes)).count()
        };
        assert_eq!([1 << 10, 2 << 20].map(checkpoints), [60, 6]);
    }
}
