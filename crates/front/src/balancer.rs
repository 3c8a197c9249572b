//! Which thread serves a session.
//!
//! On the gateway's own thread a call wakes nobody, so every session is served there while that
//! thread has time to spare. As it fills, sessions are **spilled** to other threads, a step at a
//! time, and those that run transactions go last. They come back in the opposite order.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::runtime::Handle;

/// Sessions are spilled while the gateway's thread is busier than this, since queues then form.
const BUSY: f64 = 0.5;
/// They come back while it is less busy than this.
const IDLE: f64 = 0.25;
/// The steps in which all bulk sessions are spilled. The others then take as many.
const STEPS: usize = 8;

pub struct Balancer {
    /// The gateway's own, and then at least one more.
    threads: Vec<Handle>,
    steps_taken: AtomicUsize,
    sessions: AtomicUsize,
}

/// Where one session goes when it is spilled, and at which step.
#[derive(Clone, Copy)]
pub(crate) struct Spill {
    thread: usize,
    step: usize,
}

impl Balancer {
    /// `None` if there is no other thread.
    pub fn new(gateway: Handle, others: impl IntoIterator<Item = Handle>) -> Option<Self> {
        let threads = Vec::from_iter(std::iter::once(gateway).chain(others));
        (threads.len() > 1).then(|| Self { threads, steps_taken: 0.into(), sessions: 0.into() })
    }

    /// Takes the share of the time since the last call for which the gateway's thread ran. Call it
    /// from one task, about as often as a session makes a call: that is when it moves.
    pub fn observe(&self, busy: f64) {
        let steps = self.steps_taken.load(Ordering::Relaxed);
        let steps = (steps + usize::from(busy > BUSY)).saturating_sub(usize::from(busy < IDLE));
        self.steps_taken.store(steps.min(2 * STEPS), Ordering::Relaxed);
    }

    /// Deals new sessions evenly over the threads and the steps.
    pub(crate) fn deal(&self) -> Spill {
        let (nth, others) = (self.sessions.fetch_add(1, Ordering::Relaxed), self.threads.len() - 1);
        Spill { thread: 1 + nth % others, step: nth / others % STEPS }
    }

    pub(crate) fn thread_for(&self, spill: Spill, runs_transactions: bool) -> usize {
        let step = spill.step + if runs_transactions { STEPS } else { 0 };
        if step < self.steps_taken.load(Ordering::Relaxed) { spill.thread } else { 0 }
    }

    pub(crate) fn runtime(&self, thread: usize) -> &Handle {
        &self.threads[thread]
    }
}
