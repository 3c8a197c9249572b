//! Bounds what one fold can cost.
//!
//! A transaction of fifty bytes can be rejected with megabytes of values, or copy as much, and a
//! fold holds thousands. Every judge would meet that fold, and meet it again after a crash. So each
//! screen and the judge may spend only so much on a fold, and a transaction that needs more than is
//! left is deferred, to be sent again. Costs come from the log alone, so all judges defer alike.

/// Bytes that may yet be copied.
#[derive(Debug)]
pub(crate) struct Allowance(usize);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Spent;

impl Allowance {
    pub(crate) const SCREEN: Self = Self(8 << 20);
    pub(crate) const JUDGE: Self = Self(32 << 20);

    pub(crate) const fn bytes(&self) -> usize {
        self.0
    }

    pub(crate) fn copy(&mut self, bytes: usize) -> Result<(), Spent> {
        self.0 = self.0.checked_sub(bytes).ok_or(Spent)?;
        Ok(())
    }

    /// Looking through bytes takes time, but no memory.
    pub(crate) fn look_through(&mut self, bytes: usize) -> Result<(), Spent> {
        self.copy(bytes / 16)
    }
}
