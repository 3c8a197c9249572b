//! What a role last said of itself, which stands for it while it is too busy to answer.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use crate::lock;

/// A role is asked every second. One that has not answered for this long is hung, and not just busy.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

/// When the running boot said that it was refilled, if that is the last that it said.
#[derive(Default)]
pub(crate) struct LastStatus(Mutex<Option<Instant>>);

impl LastStatus {
    pub(crate) fn set_refilled(&self, is_refilled: bool) {
        *lock(&self.0) = is_refilled.then(Instant::now);
    }

    pub(crate) fn was_refilled(&self) -> bool {
        lock(&self.0).is_some_and(|said| said.elapsed() < LONGEST_SILENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_busy_role_stays_refilled_and_a_hung_or_closed_one_does_not() {
        let last = LastStatus::default();
        assert!(!last.was_refilled());
        last.set_refilled(true);
        tokio::time::advance(LONGEST_SILENCE / 2).await;
        assert!(last.was_refilled());
        tokio::time::advance(LONGEST_SILENCE / 2).await;
        assert!(!last.was_refilled());
        last.set_refilled(true);
        last.set_refilled(false);
        assert!(!last.was_refilled());
    }
}
