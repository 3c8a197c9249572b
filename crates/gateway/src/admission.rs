//! Refuses work early when there is too much of it, bulk updates first.
//!
//! The bottleneck may be anywhere, so the gateway goes by the one thing that all of them cause:
//! its own calls come back late. It then shrinks the number that it lets run at once, until the
//! queues have drained. A stalled leader finishes nothing, and so is not mistaken for overload.

use std::time::Duration;

use meridian_model::api::{Call, Error};
use meridian_model::limits;

use crate::overloaded;

/// A call is late if it takes this much longer than the round trip that a commit needs.
const QUEUEING: Duration = Duration::from_millis(100);
/// A plain write is also held on purpose: for its batch, and until that has reached another region.
const WRITE_HELD: Duration = Duration::from_millis(100);
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(120);
/// The calls that were held up by a change of leader all finish late, but in a single review.
const LATE_REVIEWS: u32 = 2;
/// Fewer late calls than this in a review say nothing.
const LATE_CALLS: u32 = 4;
const FEWEST: usize = 16;
const PIPELINED: usize = 4;
const MOST: usize = limits::CALLS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Update,
    /// From a session that has several calls in progress already. These have places of their own, or
    /// whoever sent the most would keep them all, and a depot with one write would be refused.
    PipelinedUpdate,
    Read,
    Transaction,
    /// Watches, operators' calls and heavy changes, which wait by design.
    Other,
}

impl Class {
    pub(crate) fn of(call: &Call, calls_ahead: usize) -> Self {
        match call {
            Call::Write { .. } if calls_ahead >= PIPELINED => Self::PipelinedUpdate,
            Call::Write { .. } => Self::Update,
            Call::Transact { .. } => Self::Transaction,
            Call::Read { .. } | Call::Search { .. } | Call::History { .. } | Call::Scan { .. } => {
                Self::Read
            }
            Call::Events { .. } | Call::Verify { .. } | Call::Import { .. } => Self::Other,
        }
    }

    fn is_update(self) -> bool {
        matches!(self, Self::Update | Self::PipelinedUpdate)
    }

    /// Updates are many, and a refusal costs nearly as much as a small one.
    fn retry_hint(self) -> Duration {
        Duration::from_millis(if self.is_update() { 1_000 } else { 400 })
    }
}

/// Whether most calls have been over some threshold, for several reviews in a row.
#[derive(Clone, Copy, Debug, Default)]
struct Lateness {
    over: u32,
    under: u32,
    streak: u32,
}

impl Lateness {
    fn count(&mut self, is_over: bool) {
        *(if is_over { &mut self.over } else { &mut self.under }) += 1;
    }

    fn review(&mut self) -> bool {
        let was_late = self.over > self.under && self.over >= LATE_CALLS;
        *self = Self { streak: if was_late { self.streak + 1 } else { 0 }, ..Self::default() };
        self.streak >= LATE_REVIEWS
    }
}

#[derive(Clone, Copy, Debug)]
struct Line {
    running: usize,
    limit: usize,
    late: Lateness,
    very_late: Lateness,
}

impl Line {
    fn adjust(&mut self, shrink: bool) {
        let limit = if shrink {
            self.limit.min(self.running) * 3 / 4
        } else {
            self.limit + self.limit / 16 + 2
        };
        self.limit = limit.clamp(FEWEST, MOST);
    }
}

#[derive(Debug)]
pub(crate) struct Admission {
    /// By class.
    lines: [Line; 5],
    late_after: Duration,
}

impl Admission {
    pub(crate) fn new() -> Self {
        let (late, very_late) = Default::default();
        let open = Line { running: 0, limit: MOST, late, very_late };
        Self { lines: [open; 5], late_after: LEAST_ROUND_TRIP + QUEUEING }
    }

    pub(crate) fn enter(&mut self, class: Class) -> Result<(), Error> {
        let line = &mut self.lines[class as usize];
        if line.running >= line.limit {
            return Err(overloaded().retry_after(class.retry_hint()));
        }
        line.running += 1;
        Ok(())
    }

    /// A transaction that waits for its turn on a hot field is no load, and must not keep out the
    /// cold ones.
    pub(crate) fn step_aside(&mut self, class: Class) {
        self.lines[class as usize].running -= 1;
    }

    pub(crate) fn step_back(&mut self, class: Class) {
        self.lines[class as usize].running += 1;
    }

    /// `served_in` leaves out any wait for a bookmark. It is `None` for a call that failed.
    pub(crate) fn leave(&mut self, class: Class, served_in: Option<Duration>) {
        let line = &mut self.lines[class as usize];
        line.running -= 1;
        let held = if class.is_update() { WRITE_HELD } else { Duration::ZERO };
        if let Some(took) = served_in.map(|took| took.saturating_sub(held)) {
            line.late.count(took > self.late_after);
            line.very_late.count(took > 2 * self.late_after);
        }
    }

    /// Call it every heartbeat. Updates give way as soon as anything is late; reads and
    /// transactions only when that has not helped them.
    pub(crate) fn review(&mut self, round_trip: Duration) {
        self.late_after = round_trip.max(LEAST_ROUND_TRIP) + QUEUEING;
        let [updates, pipelined, reads, transactions, _] = &mut self.lines;
        let mut is_any_late = false;
        for line in [&mut *updates, &mut *pipelined] {
            is_any_late |= line.late.review();
            line.very_late.review();
        }
        for line in [reads, transactions] {
            is_any_late |= line.late.review();
            let is_very_late = line.very_late.review();
            line.adjust(is_very_late);
        }
        updates.adjust(is_any_late);
        pipelined.adjust(is_any_late);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(120);

    /// One review in which 200 calls of each class are running, and 50 transactions have finished.
    fn review(admission: &mut Admission, transactions_took_ms: u64) {
        admission.lines.iter_mut().for_each(|line| line.running = 200);
        admission.lines[Class::Transaction as usize].running += 50;
        let took = Duration::from_millis(transactions_took_ms);
        (0..50).for_each(|_| admission.leave(Class::Transaction, Some(took)));
        admission.review(ROUND_TRIP);
    }

    fn admits(admission: &mut Admission) -> [bool; 2] {
        [Class::Update, Class::Transaction].map(|class| admission.enter(class).is_ok())
    }

    #[test]
    fn updates_give_way_first_and_come_back_afterwards() {
        let mut admission = Admission::new();
        (0..2).for_each(|_| review(&mut admission, 300));
        assert_eq!(admits(&mut admission), [false, true]);
        (0..2).for_each(|_| review(&mut admission, 900));
        assert_eq!(admits(&mut admission), [false, false]);
        (0..20).for_each(|_| review(&mut admission, 90));
        assert_eq!(admits(&mut admission), [true, true]);
    }

    #[test]
    fn a_session_that_floods_does_not_take_the_place_of_a_single_write() {
        let (entity, changes) = Default::default();
        let write = Call::Write { stamp: None, entity, changes, ack: Default::default() };
        let mut admission = Admission::new();
        let flood: Vec<Class> = (0..1_024).map(|ahead| Class::of(&write, ahead)).collect();
        flood.iter().for_each(|class| admission.enter(*class).unwrap());
        for late in flood.rchunks(10).take(20) {
            late.iter().for_each(|class| admission.leave(*class, Some(Duration::from_secs(1))));
            admission.review(ROUND_TRIP);
        }
        assert!(admission.enter(Class::of(&write, 824)).is_err());
        assert!(admission.enter(Class::of(&write, 0)).is_ok());
    }

    #[test]
    fn the_calls_held_up_by_an_election_refuse_nobody() {
        let mut admission = Admission::new();
        for took_ms in [90, 900, 90, 900] {
            review(&mut admission, took_ms);
            assert_eq!(admits(&mut admission), [true, true]);
        }
    }
}
