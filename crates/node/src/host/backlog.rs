//! The plain writes that a gateway has yet to start.
//!
//! Nothing leaves a role until its turn ends, so a transaction waits for all that shares its turn.
//! A turn therefore starts every other call, and only so many plain writes.

use std::collections::VecDeque;

use meridian_model::Instant;
use meridian_model::api::{Call, Request};

const WRITES_PER_TURN: usize = 128;
/// Or one in so many, if that is more. In an overload they must reach the role, which refuses
/// them, before they have taken the memory that transactions need too.
const SHARE_PER_TURN: usize = 8;

/// Oldest first, each with its caller. The front bounds them, by what it charges for each call.
pub(super) struct Backlog<C>(VecDeque<(Instant, Request, C)>);

impl<C> Backlog<C> {
    pub(super) fn new() -> Self {
        Self(VecDeque::new())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives back a call that is to be started at once.
    pub(super) fn offer(
        &mut self,
        now: Instant,
        request: Request,
        caller: C,
    ) -> Option<(Request, C)> {
        if !matches!(request.call, Call::Write { .. }) {
            return Some((request, caller));
        }
        self.0.push_back((now, request, caller));
        None
    }

    /// One turn's worth, each with when it came, and with what is left of its timeout.
    pub(super) fn take(&mut self, now: Instant) -> impl Iterator<Item = (Instant, Request, C)> {
        let most = WRITES_PER_TURN.max(self.0.len() / SHARE_PER_TURN);
        let due = self.0.drain(..self.0.len().min(most));
        due.map(move |(came, request, caller)| {
            let timeout = request.timeout.saturating_sub(now - came);
            (came, Request { timeout, ..request }, caller)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use meridian_model::api::Ack;

    use super::*;

    #[test]
    fn a_transaction_overtakes_a_burst_of_writes_which_keep_their_order_and_their_deadlines() {
        let (mut backlog, second) = (Backlog::new(), Duration::from_secs(1));
        let request = |call| Request { call, bookmark: None, timeout: 5 * second };
        for caller in 0..1_000 {
            let (entity, changes) = ("e".into(), Default::default());
            let write = Call::Write { stamp: None, entity, changes, ack: Ack::Global };
            assert!(backlog.offer(Instant::ZERO, request(write), caller).is_none());
        }
        let transaction = Call::Transact { stamp: None, transaction: Default::default() };
        assert!(backlog.offer(Instant::ZERO, request(transaction), 1_000).is_some());

        let mut turns = Vec::new();
        while !backlog.is_empty() {
            turns.push(Vec::from_iter(backlog.take(Instant::ZERO + second)));
        }
        assert_eq!(turns.len(), 1_000_usize.div_ceil(WRITES_PER_TURN));
        let started = turns.into_iter().flatten().map(|(_, it, caller)| (caller, it.timeout));
        assert!(started.eq((0..1_000).map(|caller| (caller, 4 * second))));
    }
}
