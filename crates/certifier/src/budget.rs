//! Limits what one transaction may cost the certifier.
//!
//! A transaction of fifty bytes can conflict with megabytes of values, or need millions of writes
//! scanned. Every certifier would do that work, and do it again after a crash. So each transaction
//! carries a budget, for which the log has reserved room, and is stopped before it exceeds that.
//! Budgets are not shared, so one transaction cannot starve another. All charges derive from the
//! log, so all certifiers stop a transaction at the same point.

use meridian_protocol::records::Proposal;

/// The limit on the bytes copied, and on the work done, whatever the budget.
const MAX_SPEND: usize = 8 << 20;
/// A unit of work is meant to take a few nanoseconds, as a byte of cost does.
const WORK_PER_WRITE: usize = 16;
const WORK_PER_ATTRIBUTE: usize = 16;
const BYTES_PER_WORK: usize = 16;

#[derive(Debug)]
pub(crate) struct TransactionBudget {
    /// Copying values out of the log takes memory. Scanning writes takes only time.
    copied: BudgetCounter,
    work: BudgetCounter,
}

/// The total that had been charged, including the charge that failed.
#[derive(Clone, Copy, Debug)]
pub struct BudgetExceeded(pub usize);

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
        // No more than its block's cost counts, so that nothing is spent that was not reserved.
        let limit = (budget as usize + Proposal::FREE_BYTES).min(MAX_SPEND);
        let counter = || BudgetCounter { spent: 0, limit };
        Self { copied: counter(), work: counter() }
    }

    pub(crate) fn copy(&mut self, bytes: usize) -> Result<(), BudgetExceeded> {
        self.copied.charge(bytes)
    }

    pub(crate) fn scan_write(&mut self, bytes: usize) -> Result<(), BudgetExceeded> {
        self.work.charge(WORK_PER_WRITE + bytes / BYTES_PER_WORK)
    }

    pub(crate) fn scan_attribute(&mut self) -> Result<(), BudgetExceeded> {
        self.work.charge(WORK_PER_ATTRIBUTE)
    }
}

impl BudgetExceeded {
    /// The budget to retry with; `None` if no budget would be enough. It grows quickly, because
    /// each retry takes a round trip between regions.
    pub(crate) fn next_budget(self, budget: u32) -> Option<u32> {
        let (Self(asked), budget) = (self, budget as usize);
        let next = || (asked + asked / 2).max(4 * budget).min(MAX_SPEND) as u32;
        (asked <= MAX_SPEND && budget < MAX_SPEND).then(next)
    }
}
