//! A token bucket in which one large amount does not hold up the small ones behind it.
//!
//! What the balance cannot cover becomes a debt. Half of the rate goes to repay that, and the other
//! half can still be spent. There is only one debt at a time.

use meridian_model::{Instant, durations};

use crate::ROUND;

#[derive(Clone, Copy, Debug)]
pub struct Bucket {
    per_s: f64,
    /// When `balance` and `debt` were computed.
    at: Instant,
    balance: f64,
    debt: f64,
    /// The balance may grow to this, though it is more than a round's worth.
    saving_for: f64,
}

/// It has no limit.
impl Default for Bucket {
    fn default() -> Self {
        let per_s = f64::from(u32::MAX);
        Self { per_s, at: Instant::ZERO, balance: per_s, debt: 0.0, saving_for: 0.0 }
    }
}

impl Bucket {
    pub fn per_s(&self) -> f64 {
        self.per_s
    }

    /// It is never less than one a second, so every wait ends.
    pub fn set_rate(&mut self, now: Instant, per_s: f64) {
        self.earn(now);
        self.per_s = per_s.max(1.0);
        self.balance = self.balance.min(self.depth());
    }

    /// What can be spent now with no debt.
    pub fn available(mut self, now: Instant) -> f64 {
        self.earn(now);
        self.balance
    }

    /// When `amount` may be spent: once the balance covers it, or covers the part that must be
    /// `prepaid` and there is no debt.
    pub fn opens_at(&self, amount: f64, prepaid: f64) -> Instant {
        let lacking = amount - self.balance;
        if lacking <= 0.0 {
            return Instant::ZERO;
        }
        let kept_meanwhile = self.debt.min(self.depth() - self.balance);
        let mut needed = self.debt + kept_meanwhile.max(prepaid - self.balance);
        if amount <= self.depth() {
            needed = needed.min(lacking + self.debt.min(lacking));
        }
        self.at + durations::seconds(needed / self.per_s)
    }

    pub fn spend(&mut self, now: Instant, amount: f64) {
        self.earn(now);
        self.debt += (amount - self.balance).max(0.0);
        self.balance = (self.balance - amount).max(0.0);
        if amount >= self.saving_for {
            self.saving_for = 0.0;
        }
    }

    pub(crate) fn save_for(&mut self, now: Instant, amount: f64) {
        self.earn(now);
        self.saving_for = amount;
    }

    pub(crate) fn debt(&self) -> f64 {
        self.debt
    }

    fn depth(&self) -> f64 {
        self.saving_for.max(self.per_s * ROUND.as_secs_f64())
    }

    fn earn(&mut self, now: Instant) {
        if now > self.at {
            let earned = self.per_s * (now - self.at).as_secs_f64();
            let repaid = self.debt.min((earned / 2.0).max(self.balance + earned - self.depth()));
            self.balance = self.depth().min(self.balance + earned - repaid);
            (self.at, self.debt) = (now, self.debt - repaid);
        }
    }
}
