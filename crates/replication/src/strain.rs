//! Tells a reader that has more than it can do from one that has only been held up.
//!
//! After a pause, a reader with time to spare is soon prompt again. One that goes for long without
//! being prompt even once has a standing queue, and is **strained**.

use std::time::Duration;

use meridian_model::{Index, Instant};

/// From receiving a record to being done with it.
const PROMPT: Duration = Duration::from_millis(10);
const STANDING: Duration = Duration::from_millis(70);

#[derive(Debug, Default)]
pub(crate) struct Strain {
    /// The record that is being timed, and when it came.
    timed: Option<(Index, Instant)>,
    /// When the first record came that has not been followed by a prompt one.
    slow_since: Option<Instant>,
}

impl Strain {
    /// Call it on every tick. Returns whether the reader is strained.
    pub(crate) fn watch(&mut self, now: Instant, head: Index, done: Index) -> bool {
        let finished = self.timed.take_if(|(record, _)| *record <= done);
        if done >= head || finished.is_some_and(|(_, came)| now - came < PROMPT) {
            (self.timed, self.slow_since) = (None, None);
        }
        if done < head {
            self.timed.get_or_insert((head, now));
            self.slow_since.get_or_insert(now);
        }
        self.slow_since.is_some_and(|since| now - since >= STANDING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a second in which a record comes every millisecond, the milliseconds with strain.
    fn strained_for(lag_at: impl Fn(u64) -> u64) -> usize {
        let mut strain = Strain::default();
        let is_strained = |at: &u64| {
            strain.watch(Instant::from_micros(at * 1_000), Index(*at), Index(at - lag_at(*at)))
        };
        (1_000..2_000).filter(is_strained).count()
    }

    #[test]
    fn a_standing_queue_is_strain_and_a_pause_is_not() {
        assert_eq!(strained_for(|_| 3), 0);
        assert_eq!(strained_for(|at| if at % 200 < 50 { 3 + at % 200 } else { 3 }), 0);
        assert_eq!(strained_for(|_| 20), 930);
    }
}
