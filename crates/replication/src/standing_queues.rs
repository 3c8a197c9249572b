//! Finds the longest of many queues, counting only what has lasted from one sample to the next.
//!
//! Among many machines some queue is always long, so the longest would always seem to stand.

use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Debug)]
pub struct StandingQueues<K>(BTreeMap<K, Duration>);

impl<K> Default for StandingQueues<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> StandingQueues<K> {
    /// Call it once a heartbeat, with every queue.
    pub fn longest(&mut self, queues: impl Iterator<Item = (K, Duration)>) -> Duration {
        let before = std::mem::replace(&mut self.0, queues.collect());
        let stood = |(key, queue): (&K, &Duration)| Some(*queue.min(before.get(key)?));
        self.0.iter().filter_map(stood).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_moves_between_machines_does_not_stand() {
        let mut queues = StandingQueues::default();
        let samples = [[90, 1, 1], [1, 90, 1], [1, 2, 90], [1, 1, 70]];
        let longest = samples.map(|all| queues.longest((0..).zip(all.map(Duration::from_millis))));
        assert_eq!(longest.map(|it| it.as_millis()), [0, 1, 2, 70]);
    }
}
