//! The plain writes that a gateway has yet to start.
//!
//! Nothing leaves a role until its turn ends, so a transaction waits for all that shares its turn.
//! A turn therefore starts every other call, and only so many plain writes. The rest wait here,
//! and are taken round robin from their sessions, so that a lone write does not wait behind another
//! caller's thousands.

use std::collections::VecDeque;

use foldhash::HashMap;
use meridian_model::Instant;
use meridian_model::api::{Call, CallRequest};

const WRITES_PER_LOOP: usize = 128;
/// Or one in so many, if that is more. In an overload they must reach the role, which refuses
/// them, before they have taken the memory that transactions need too.
const SHARE_PER_LOOP: usize = 8;

/// The writes that came in no session count as one more.
type SessionKey = Option<u64>;

/// The front bounds them, by what it charges for each call.
pub(super) struct WriteQueue<C> {
    /// Oldest first, each with when it came and its caller. None is empty.
    queues: HashMap<SessionKey, VecDeque<(Instant, CallRequest, C)>>,
    /// The keys of `queues`, in the order in which they are served.
    order: VecDeque<SessionKey>,
    len: usize,
    /// The writes of this turn that were started as they came.
    passed: usize,
}

impl<C> WriteQueue<C> {
    pub(super) fn new() -> Self {
        Self { queues: HashMap::default(), order: VecDeque::new(), len: 0, passed: 0 }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Gives back a call that is to be started at once.
    pub(super) fn offer(
        &mut self,
        now: Instant,
        session: SessionKey,
        request: CallRequest,
        caller: C,
    ) -> Option<(CallRequest, C)> {
        if !matches!(request.call, Call::Write { .. }) {
            return Some((request, caller));
        }
        if self.is_empty() && self.passed < WRITES_PER_LOOP {
            self.passed += 1;
            return Some((request, caller));
        }
        let queue = self.queues.entry(session).or_default();
        if queue.is_empty() {
            self.order.push_back(session);
        }
        queue.push_back((now, request, caller));
        self.len += 1;
        None
    }

    /// How many more to start, at the end of each turn.
    pub(super) fn end_turn(&mut self) -> usize {
        let share = WRITES_PER_LOOP.max(self.len / SHARE_PER_LOOP);
        self.len.min(share - std::mem::take(&mut self.passed))
    }

    /// The next write, with when it came, and with what is left of its timeout.
    pub(super) fn pop(&mut self, now: Instant) -> Option<(Instant, CallRequest, C)> {
        let session = self.order.pop_front()?;
        let queue = self.queues.get_mut(&session).expect("it is in the order");
        let (came, request, caller) = queue.pop_front().expect("no queue is empty");
        if queue.is_empty() {
            self.queues.remove(&session);
        } else {
            self.order.push_back(session);
        }
        self.len -= 1;
        let timeout = request.timeout.saturating_sub(now - came);
        Some((came, CallRequest { timeout, ..request }, caller))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use meridian_model::api::Ack;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn request(call: Call) -> CallRequest {
        CallRequest { call, bookmark: None, timeout: 5 * SECOND }
    }

    /// Whether it is started at once.
    fn write(backlog: &mut WriteQueue<usize>, session: SessionKey, caller: usize) -> bool {
        let (entity, changes) = ("e".into(), Default::default());
        let write =
            request(Call::Write { idempotency_key: None, entity, changes, ack: Ack::Global });
        backlog.offer(Instant::ZERO, session, write, caller).is_some()
    }

    /// Who is started in a turn one second later, and with what timeout.
    fn turn(backlog: &mut WriteQueue<usize>) -> Vec<(usize, Duration)> {
        let started = (0..backlog.end_turn()).map(|_| backlog.pop(Instant::ZERO + SECOND).unwrap());
        started.map(|(_, it, caller)| (caller, it.timeout)).collect()
    }

    #[test]
    fn a_transaction_overtakes_a_burst_of_writes_which_keep_their_order_and_their_deadlines() {
        let mut backlog = WriteQueue::new();
        let at_once = (0..1_000).filter(|caller| write(&mut backlog, Some(1), *caller));
        assert!(at_once.eq(0..WRITES_PER_LOOP));
        let transaction = Call::Transact { idempotency_key: None, transaction: Default::default() };
        assert!(backlog.offer(Instant::ZERO, Some(1), request(transaction), 1_000).is_some());

        let mut turns = Vec::new();
        while !backlog.is_empty() {
            turns.push(turn(&mut backlog));
        }
        assert_eq!(turns.len(), 1_000_usize.div_ceil(WRITES_PER_LOOP));
        let later = (WRITES_PER_LOOP..1_000).map(|caller| (caller, 4 * SECOND));
        assert!(turns.into_iter().flatten().eq(later));
    }

    #[test]
    fn a_lone_write_does_not_wait_behind_the_bursts_of_others() {
        let mut backlog = WriteQueue::new();
        (0..16_000).for_each(|caller| _ = write(&mut backlog, Some(caller as u64 / 1_000), caller));
        write(&mut backlog, None, 16_000);
        write(&mut backlog, Some(16), 16_001);
        let started = Vec::from_iter(turn(&mut backlog).into_iter().map(|(caller, _)| caller));
        assert!(started.contains(&16_000) && started.contains(&16_001));
    }
}
