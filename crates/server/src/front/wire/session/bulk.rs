//! Threads for the sessions that run no transactions.
//!
//! Most calls are plain writes and gets, and half of a call's cost is socket IO. On threads of
//! their own, those sessions never queue ahead of a transaction, and can be served in longer
//! batches, which is cheaper. Their answers come back in batches too, so a session's memory stays
//! in one core's cache.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::front::bridge::responder::Answers;

pub struct BulkThreads {
    threads: Vec<(Handle, Answers)>,
    sessions: AtomicUsize,
}

impl BulkThreads {
    /// `None` if there are no threads.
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

    /// The thread for a new session, by round robin.
    pub(crate) fn next(&self) -> &(Handle, Answers) {
        &self.threads[self.sessions.fetch_add(1, Ordering::Relaxed) % self.threads.len()]
    }
}
