//! What one transaction may spend while it is judged.
//!
//! A transaction of fifty bytes can be rejected with megabytes of values, or have millions of writes
//! looked through on its behalf. Every certifier would meet it, and meet it again after a crash. So
//! each comes with a budget, which the log has made room for, and is stopped before it passes that.
//! It shares nothing with the others in its fold, so it cannot hold them up. All charges come from
//! the log alone, so all certifiers stop it alike.

use meridian_protocol::records::Proposal;

/// The most that one transaction may find, or have looked through, whatever its budget.
const MOST: usize = 8 << 20;
/// On top of its budget, so that a usual transaction can look through a hundred usual writes.
const FREE_WORK: usize = 12 << 10;
/// A unit of work is meant to take a few nanoseconds, as a byte of cost does.
const WORK_PER_WRITE: usize = 16;
const WORK_PER_ATTRIBUTE: usize = 16;
const BYTES_PER_WORK: usize = 16;

#[derive(Debug)]
pub(crate) struct TransactionBudget {
    /// What is copied out of the log takes memory. What is only looked through takes time.
    found: BudgetCounter,
    work: BudgetCounter,
}

/// The allowance ran out. With the charge that failed, this much had been asked of it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BudgetExceeded(pub usize);

#[derive(Debug)]
struct BudgetCounter {
    spent: usize,
    limit: usize,
}

impl BudgetCounter {
    fn charge(&mut self, amount: usize) -> Result<(), BudgetExceeded> {
        self.spent = self.spent.saturating_add(amount);
        if self.spent <= self.limit { Ok(()) } else { Err(BudgetExceeded(self.spent)) }
    }
}

impl TransactionBudget {
    pub(crate) fn new(budget: u32) -> Self {
        let account =
            |free| BudgetCounter { spent: 0, limit: (budget as usize).min(MOST - free) + free };
        Self { found: account(Proposal::FREE_BYTES), work: account(FREE_WORK) }
    }

    pub(crate) fn copy(&mut self, bytes: usize) -> Result<(), BudgetExceeded> {
        self.found.charge(bytes)
    }

    pub(crate) fn look_at_write(&mut self, bytes: usize) -> Result<(), BudgetExceeded> {
        self.work.charge(WORK_PER_WRITE + bytes / BYTES_PER_WORK)
    }

    pub(crate) fn look_at_attribute(&mut self) -> Result<(), BudgetExceeded> {
        self.work.charge(WORK_PER_ATTRIBUTE)
    }
}

impl BudgetExceeded {
    /// The budget to try after this one; `None` if none would do. It grows quickly, because each try
    /// takes a round trip between regions.
    pub(crate) fn next_budget(self, budget: u32) -> Option<u32> {
        let (Self(asked), budget) = (self, budget as usize);
        let next = || (asked + asked / 2).max(4 * budget).min(MOST) as u32;
        (asked <= MOST && budget < MOST).then(next)
    }
}
