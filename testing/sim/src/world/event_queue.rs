//! Simulated time, and what is due to happen. Events that are due together keep their order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub(crate) struct EventQueue<E> {
    now: Duration,
    /// When each event is due, how many were scheduled before it, and its place in `events`.
    due: BinaryHeap<Reverse<(u64, u32, u32)>>,
    scheduled: u32,
    events: Vec<Option<E>>,
    free: Vec<u32>,
}

impl<E> EventQueue<E> {
    pub(crate) fn new() -> Self {
        let (events, free) = (Vec::new(), Vec::new());
        Self { now: Duration::ZERO, due: BinaryHeap::new(), scheduled: 0, events, free }
    }

    pub(crate) fn now(&self) -> Duration {
        self.now
    }

    pub(crate) fn scheduled(&self) -> u32 {
        self.scheduled
    }

    pub(crate) fn after(&mut self, delay: Duration, event: E) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[place as usize] = Some(event);
        self.due.push(Reverse(((self.now + delay).as_micros() as u64, self.scheduled, place)));
        self.scheduled += 1;
    }

    /// Moves time on to the next event.
    pub(crate) fn advance(&mut self) -> Option<E> {
        let Reverse((at, _, place)) = self.due.pop()?;
        self.now = Duration::from_micros(at);
        self.free.push(place);
        self.events[place as usize].take()
    }
}
