//! What one transaction may spend while it is judged.
//!
//! A transaction of fifty bytes can be rejected with megabytes of values, or have millions of writes
//! looked through on its behalf. Every judge would meet it, and meet it again after a crash. So each
//! comes with a budget, which the log has made room for, and is stopped before it passes that. It
//! shares nothing with the others in its fold, so it cannot hold them up. All charges come from the
//! log alone, so all judges stop it alike.

use meridian_model::cost;
use meridian_protocol::records::Proposal;

/// The most that one transaction may find, whatever its budget.
const FOUND_BYTES: usize = 8 << 20;
/// On top of its budget, so that a usual transaction can look through a hundred usual writes.
const FREE_WORK: usize = 8 << 10;
/// A unit of work is meant to take no longer than a byte of cost does: a few nanoseconds.
const WORK_PER_WRITE: usize = 16;
const WORK_PER_ATTRIBUTE: usize = 8;
const BYTES_PER_WORK: usize = 16;

#[derive(Debug)]
pub(crate) struct Allowance {
    /// What is copied out of the log takes memory. What is only looked through takes time.
    found: Account,
    work: Account,
}

/// The allowance ran out. With the charge that failed, this much had been asked of it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Spent(pub usize);

#[derive(Debug)]
struct Account {
    spent: usize,
    limit: usize,
}

impl Account {
    fn charge(&mut self, amount: usize) -> Result<(), Spent> {
        self.spent = self.spent.saturating_add(amount);
        if self.spent <= self.limit { Ok(()) } else { Err(Spent(self.spent)) }
    }
}

impl Allowance {
    pub(crate) fn new(budget: u32) -> Self {
        let (budget, account) = (budget as usize, |limit| Account { spent: 0, limit });
        let found = budget.saturating_add(Proposal::FREE_BYTES).min(FOUND_BYTES);
        Self { found: account(found), work: account(budget.saturating_add(FREE_WORK)) }
    }

    pub(crate) fn copy(&mut self, bytes: usize) -> Result<(), Spent> {
        self.found.charge(bytes)
    }

    pub(crate) fn look_at_write(&mut self, bytes: usize) -> Result<(), Spent> {
        self.work.charge(WORK_PER_WRITE + bytes / BYTES_PER_WORK)
    }

    pub(crate) fn look_at_attribute(&mut self) -> Result<(), Spent> {
        self.work.charge(WORK_PER_ATTRIBUTE)
    }
}

impl Spent {
    /// The budget to try after this one; `None` if there is no larger. It grows quickly, because each
    /// try takes a round trip between regions.
    pub(crate) fn next_budget(self, budget: u32) -> Option<u32> {
        let next = self.0.saturating_add(self.0 / 2).max((budget as usize).saturating_mul(4));
        let next = next.min(cost::MOST) as u32;
        (next > budget).then_some(next)
    }
}
