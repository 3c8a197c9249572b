//! The calls that wait for the region, by what they wait for.
//!
//! The log moves hundreds of times a second. Each time, every distinct thing that is awaited is
//! looked at once, and only the calls whose thing has come are woken. A call that is woken for
//! nothing simply waits again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use meridian_model::{Date, Instant, Position, SealedBlock};
use smallvec::SmallVec;

use crate::gateway::CallNumber;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Awaited {
    /// Whatever comes next. Such a call is usually just ahead of the gateway.
    News,
    /// The head reaches this position.
    Head(Position),
    /// The log passes this date, or can no longer do so by this deadline.
    Date(Date, Instant),
    /// This block is folded, or is lost.
    Block(SealedBlock),
}

/// A call is woken by any one of these. With none, it waits for its barrier.
pub(super) type AnyOf = SmallVec<[Awaited; 2]>;

#[derive(Default)]
pub(super) struct Waitlist {
    by_call: BTreeMap<CallNumber, AnyOf>,
    by_awaited: BTreeSet<(Awaited, CallNumber)>,
}

impl Waitlist {
    pub(super) fn join(&mut self, id: CallNumber, awaited: AnyOf) {
        self.by_awaited.extend(awaited.iter().map(|it| (*it, id)));
        assert!(self.by_call.insert(id, awaited).is_none(), "a call waits only once at a time");
    }

    pub(super) fn leave(&mut self, id: CallNumber) {
        for awaited in self.by_call.remove(&id).iter().flatten() {
            self.by_awaited.remove(&(*awaited, id));
        }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = CallNumber> {
        self.by_call.keys().copied()
    }

    /// The calls that wait for something which has come, oldest first.
    pub(super) fn woken(&self, has_come: impl Fn(Awaited) -> bool) -> Vec<CallNumber> {
        let (mut woken, mut next) = (Vec::new(), self.by_awaited.first());
        while let Some(&first @ (awaited, _)) = next {
            let last = (awaited, CallNumber(u64::MAX));
            if has_come(awaited) {
                woken.extend(self.by_awaited.range(first..=last).map(|(_, id)| *id));
            }
            next = self.by_awaited.range((Excluded(last), Unbounded)).next();
        }
        woken.sort_unstable();
        woken.dedup();
        woken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_calls_whose_position_has_come_are_woken() {
        let mut waitlist = Waitlist::default();
        for (id, positions) in [(1, [9, 8]), (2, [5, 4]), (3, [9, 3]), (4, [2, 9])] {
            waitlist.join(CallNumber(id), positions.map(|it| Awaited::Head(Position(it))).into());
        }
        waitlist.leave(CallNumber(4));
        let woken = waitlist.woken(|awaited| awaited <= Awaited::Head(Position(5)));
        assert_eq!(woken, [2, 3].map(CallNumber));
    }
}
