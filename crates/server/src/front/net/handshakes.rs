//! Shares the thread for handshakes among callers' addresses.
//!
//! It runs ready tasks in order, so a new client would wait behind every connection of a flood. So
//! only one handshake from each address is ready at a time.

use std::hash::BuildHasher;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use foldhash::fast::FixedState;
use meridian_model::api::CallerAddress;
use tokio::sync::{Mutex, Notify};

/// Addresses are hashed to this many queues.
const QUEUES: usize = 4_096;

pub(crate) struct HandshakeQueues {
    queues: Box<[Mutex<()>]>,
}

struct Readiness(Notify);

impl Wake for Readiness {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Default for HandshakeQueues {
    fn default() -> Self {
        Self { queues: (0..QUEUES).map(|_| Mutex::new(())).collect() }
    }
}

impl HandshakeQueues {
    /// It holds its queue for one step at a time, and never while it waits for its caller.
    pub(crate) async fn run<F: Future>(&self, from: Option<CallerAddress>, work: F) -> F::Output {
        let queue = &self.queues[FixedState::default().hash_one(from) as usize % QUEUES];
        let (mut work, ready) = (pin!(work), Arc::new(Readiness(Notify::new())));
        let waker = Waker::from(Arc::clone(&ready));
        loop {
            let turn = queue.lock().await;
            tokio::task::yield_now().await;
            if let Poll::Ready(done) = work.as_mut().poll(&mut Context::from_waker(&waker)) {
                return done;
            }
            drop(turn);
            ready.0.notified().await;
        }
    }
}
