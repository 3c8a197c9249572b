//! Where a link's requests wait for their answers.
//!
//! A quiet connection has left the processor's cache between one call and the next, so a call costs
//! what it touches. The first few places therefore lie in the link itself, and a tag names its place.

use std::task::{Poll, Waker};

use meridian_api::frames::PING;
use meridian_model::api::{CallResponse, Error};
use smallvec::SmallVec;

pub(super) type LinkResponse = Result<CallResponse, Error>;

/// A tag is a count of requests, and then this many bits of place. So no tag is ever [`PING`].
const SLOT_BITS: u32 = 32;
const _: () = assert!(PING >> SLOT_BITS == 0);

/// There is one for each unanswered request, and each answer that its caller has yet to take.
#[derive(Default)]
pub(super) struct InFlight {
    sent: u32,
    unanswered: u32,
    first_free: Option<u32>,
    slots: SmallVec<[InFlightSlot; 2]>,
}

enum InFlightSlot {
    /// With the next that is free.
    Free(Option<u32>),
    Waiting(u64, Option<Waker>),
    /// Its caller has stopped waiting.
    Abandoned(u64),
    Answered(LinkResponse),
}

fn index(tag: u64) -> usize {
    tag as u32 as usize
}

impl InFlight {
    pub(super) fn is_idle(&self) -> bool {
        self.unanswered == 0
    }

    /// For the request that is next to [wait](Self::wait).
    pub(super) fn next_tag(&self) -> u64 {
        let place = self.first_free.unwrap_or(self.slots.len() as u32);
        u64::from(self.sent.wrapping_add(1).max(1)) << SLOT_BITS | u64::from(place)
    }

    pub(super) fn wait(&mut self) {
        let tag = self.next_tag();
        (self.sent, self.unanswered) = ((tag >> SLOT_BITS) as u32, self.unanswered + 1);
        match self.slots.get_mut(index(tag)) {
            Some(place) => match std::mem::replace(place, InFlightSlot::Waiting(tag, None)) {
                InFlightSlot::Free(next) => self.first_free = next,
                _ => unreachable!("only free places are listed as free"),
            },
            None => self.slots.push(InFlightSlot::Waiting(tag, None)),
        }
    }

    /// Gives whoever is to be woken; or `None` if no request with this tag is unanswered.
    pub(super) fn answer(&mut self, tag: u64, answer: LinkResponse) -> Option<Option<Waker>> {
        let place = self.slots.get_mut(index(tag))?;
        let caller = match place {
            InFlightSlot::Waiting(own, caller) if *own == tag => {
                let caller = caller.take();
                *place = InFlightSlot::Answered(answer);
                caller
            }
            InFlightSlot::Abandoned(own) if *own == tag => {
                self.free(tag);
                None
            }
            _ => return None,
        };
        self.unanswered -= 1;
        Some(caller)
    }

    /// A request's caller must do this until it has the answer, or else [abandon](Self::abandon) it.
    pub(super) fn take(&mut self, tag: u64, caller: &Waker) -> Poll<LinkResponse> {
        if let InFlightSlot::Waiting(_, known) = &mut self.slots[index(tag)] {
            *known = Some(caller.clone());
            return Poll::Pending;
        }
        let InFlightSlot::Answered(answer) = self.free(tag) else {
            unreachable!("it is taken once")
        };
        Poll::Ready(answer)
    }

    pub(super) fn abandon(&mut self, tag: u64) {
        match &mut self.slots[index(tag)] {
            place @ InFlightSlot::Waiting(..) => *place = InFlightSlot::Abandoned(tag),
            _ => drop(self.free(tag)),
        }
    }

    /// Everybody who is waiting.
    pub(super) fn callers(&mut self) -> Vec<Waker> {
        let caller = |place: &mut InFlightSlot| match place {
            InFlightSlot::Waiting(_, caller) => caller.take(),
            _ => None,
        };
        self.slots.iter_mut().filter_map(caller).collect()
    }

    fn free(&mut self, tag: u64) -> InFlightSlot {
        let next = self.first_free.replace(index(tag) as u32);
        std::mem::replace(&mut self.slots[index(tag)], InFlightSlot::Free(next))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn send(places: &mut InFlight) -> u64 {
        let tag = places.next_tag();
        places.wait();
        tag
    }

    fn saying(what: &str) -> LinkResponse {
        Err(Error::invalid(what))
    }

    #[test]
    fn an_answer_reaches_only_its_own_request_however_often_a_place_is_used() {
        let mut places = InFlight { sent: u32::MAX - 1, ..InFlight::default() };
        let [first, second, third] = [(); 3].map(|()| send(&mut places));
        assert!(![first, second, third].contains(&PING));
        places.abandon(first);
        assert_ne!(index(places.next_tag()), index(first), "it may yet be answered");
        assert!(places.answer(first, saying("late")).is_some());

        let fourth = send(&mut places);
        assert_eq!(index(fourth), index(first));
        for stray in [first, u64::MAX] {
            assert!(places.answer(stray, saying("stray")).is_none());
        }
        assert!(places.take(fourth, Waker::noop()).is_pending());
        for (tag, what) in [(third, "third"), (fourth, "fourth"), (second, "second")] {
            assert!(!places.is_idle());
            assert!(places.answer(tag, saying(what)).is_some());
            assert!(places.answer(tag, saying("again")).is_none());
            assert_eq!(places.take(tag, Waker::noop()), Poll::Ready(saying(what)));
        }
        assert!(places.is_idle());
        (0..3).for_each(|_| _ = send(&mut places));
        assert_eq!(places.slots.len(), 3);
    }
}
