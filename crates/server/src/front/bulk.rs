//! Threads for the sessions that run no transactions.
//!
//! Most calls are plain writes and gets, and half of a call's cost is its socket. On threads of their
//! own, those sessions are never ahead of a transaction, and can be served in long rounds, which is
//! cheaper. Their answers come back in batches, so a session's memory stays with one core.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::service::{CallResult, Responder};

/// Takes answers to a thread, to be sent from there. A batch of them wakes it once.
pub(crate) type Answers = mpsc::UnboundedSender<(Responder, CallResult)>;

pub struct BulkThreads {
    threads: Vec<(Handle, Answers)>,
    sessions: AtomicUsize,
}

impl BulkThreads {
    /// `None` if there are none.
    pub fn new(threads: impl IntoIterator<Item = Handle>) -> Option<Self> {
        let threads = Vec::from_iter(threads.into_iter().map(|thread| {
            let (sender, mut answers): (Answers, _) = mpsc::unbounded_channel();
            thread.spawn(async move {
                while let Some((responder, answer)) = answers.recv().await {
                    responder.send(answer);
                }
            });
            (thread, sender)
        }));
        (!threads.is_empty()).then(|| Self { threads, sessions: 0.into() })
    }

    /// For a new session. The threads take turns.
    pub(crate) fn next(&self) -> &(Handle, Answers) {
        &self.threads[self.sessions.fetch_add(1, Ordering::Relaxed) % self.threads.len()]
    }
}
