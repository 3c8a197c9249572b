//! Counts the work of a role that its host cannot see, so that the simulator can charge for it.
//!
//! As with [planted bugs](crate::planted), only the simulator's tests compile this in.

#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// Verdicts that a hub has reached, or copied from another.
    VerdictsLearned,
    /// Verdicts whose writes a hub has split among the stripes.
    VerdictsSplit,
}

#[cfg(feature = "planted-bugs")]
thread_local!(static DONE: [std::cell::Cell<usize>; 2] = Default::default());

impl Work {
    #[cfg(feature = "planted-bugs")]
    pub fn count(self, amount: usize) {
        DONE.with(|done| done[self as usize].update(|sum| sum + amount));
    }

    #[cfg(not(feature = "planted-bugs"))]
    pub const fn count(self, _amount: usize) {}

    /// How much the roles on this thread have done since the last call.
    #[cfg(feature = "planted-bugs")]
    pub fn take(self) -> usize {
        DONE.with(|done| done[self as usize].take())
    }
}
