//! A fair queue of the plain writes that a gateway has yet to start.
//!
//! Nothing leaves a role until its loop iteration ends, so a transaction waits for everything else
//! in that iteration. An iteration therefore starts all other calls, but only a bounded number of
//! plain writes. The rest wait here, and are taken round robin from their sessions, so that a lone
//! write does not wait behind another caller's thousands.

use std::collections::VecDeque;

use foldhash::HashMap;
use meridian_model::Instant;
use meridian_model::api::CallRequest;

const WRITES_PER_LOOP: usize = 128;
/// An iteration starts one in this many of the queued writes, if that is more. Under overload they
/// must reach the role, which refuses them, before they use up the memory that transactions need.
const SHARE_PER_LOOP: usize = 8;

/// Writes that came outside any session share the key `None`.
type SessionKey = Option<u64>;

/// Bounded by the front end, which charges each call to its memory budget.
pub(super) struct WriteQueue<C> {
    /// Each write with its arrival time and its caller, oldest first. No queue is empty.
    queues: HashMap<SessionKey, VecDeque<(Instant, CallRequest, C)>>,
    /// The keys of `queues`, in the order in which they are served.
    order: VecDeque<SessionKey>,
    len: usize,
    /// How many writes bypassed the queue in this iteration.
    bypassed: usize,
}

impl<C> WriteQueue<C> {
    pub(super) fn new() -> Self {
        Self { queues: HashMap::default(), order: VecDeque::new(), len: 0, bypassed: 0 }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Queues a call, or returns it if it is to start at once.
    pub(super) fn offer(
        &mut self,
        now: Instant,
        session: SessionKey,
        request: CallRequest,
        caller: C,
    ) -> Option<(CallRequest, C)> {
        if request.call.ack().is_none() {
            return Some((request, caller));
        }
        if self.is_empty() && self.bypassed < WRITES_PER_LOOP {
            self.bypassed += 1;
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

    /// Ends an iteration, and returns how many queued writes it should start.
    pub(super) fn end_iteration(&mut self) -> usize {
        let share = WRITES_PER_LOOP.max(self.len / SHARE_PER_LOOP);
        self.len.min(share - std::mem::take(&mut self.bypassed))
    }

    /// The next write, with its arrival time and what is left of its timeout.
    pub(super) fn pop(&mut self, now: Instant) -> Option<(Instant, CallRequest, C)> {
        let session = self.order.pop_front()?;
        let queue = self.queues.get_mut(&session).expect("it is in the order");
        let (arrived, request, caller) = queue.pop_front().expect("no queue is empty");
        if queue.is_empty() {
            self.queues.remove(&session);
        } else {
            self.order.push_back(session);
        }
        self.len -= 1;
        let timeout = request.timeout.saturating_sub(now - arrived);
        Some((arrived, CallRequest { timeout, ..request }, caller))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use meridian_model::api::{Ack, Call};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn request(call: Call) -> CallRequest {
        CallRequest { call, bookmark: None, timeout: 5 * SECOND }
    }

    /// Whether it is started at once.
    fn write(queue: &mut WriteQueue<usize>, session: SessionKey, caller: usize) -> bool {
        let (entity, changes) = ("e".into(), Default::default());
        let write =
            request(Call::Write { idempotency_key: None, entity, changes, ack: Ack::Global });
        queue.offer(Instant::ZERO, session, write, caller).is_some()
    }

    /// The callers that an iteration starts one second later, and their timeouts.
    fn iterate(queue: &mut WriteQueue<usize>) -> Vec<(usize, Duration)> {
        let started =
            (0..queue.end_iteration()).map(|_| queue.pop(Instant::ZERO + SECOND).unwrap());
        started.map(|(_, it, caller)| (caller, it.timeout)).collect()
    }

    #[test]
    fn a_transaction_overtakes_a_burst_of_writes_which_keep_their_order_and_their_deadlines() {
        let mut queue = WriteQueue::new();
        let at_once = (0..1_000).filter(|caller| write(&mut queue, Some(1), *caller));
        assert!(at_once.eq(0..WRITES_PER_LOOP));
        let transaction = Call::Transact { idempotency_key: None, transaction: Default::default() };
        assert!(queue.offer(Instant::ZERO, Some(1), request(transaction), 1_000).is_some());

        let mut iterations = Vec::new();
        while !queue.is_empty() {
            iterations.push(iterate(&mut queue));
        }
        assert_eq!(iterations.len(), 1_000_usize.div_ceil(WRITES_PER_LOOP));
        let later = (WRITES_PER_LOOP..1_000).map(|caller| (caller, 4 * SECOND));
        assert!(iterations.into_iter().flatten().eq(later));
    }

    #[test]
    fn a_lone_write_does_not_wait_behind_the_bursts_of_others() {
        let mut queue = WriteQueue::new();
        (0..16_000).for_each(|caller| _ = write(&mut queue, Some(caller as u64 / 1_000), caller));
        write(&mut queue, None, 16_000);
        write(&mut queue, Some(16), 16_001);
        let started = Vec::from_iter(iterate(&mut queue).into_iter().map(|(caller, _)| caller));
        assert!(started.contains(&16_000) && started.contains(&16_001));
    }
}
