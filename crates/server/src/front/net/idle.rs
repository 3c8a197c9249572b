//! Makes room on a full node that has no tokens, by closing its idle HTTP connections.
//!
//! Such a node cannot tell its callers apart, so it goes by who waits for whom. A connection whose
//! request has yet to be read is not idle, however new it is. One that is asked to close first
//! answers the calls that it has begun, but heavy ones that wait for admission time out at once.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

use crate::lock;

/// Long enough for a new client to send its first request, and for a busy one to send its next.
const IDLE_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct IdleState {
    /// Since when nothing has come or gone. `None` while there may be input to read.
    quiet_since: Mutex<Option<Instant>>,
    is_asked: AtomicBool,
    asked: Notify,
}

impl IdleState {
    pub(crate) fn may_have_input(&self) {
        *lock(&self.quiet_since) = None;
    }

    pub(crate) fn has_no_input(&self) {
        lock(&self.quiet_since).get_or_insert_with(Instant::now);
    }

    pub(crate) fn has_written(&self) {
        lock(&self.quiet_since).iter_mut().for_each(|since| *since = Instant::now());
    }

    /// `None` unless it is idle, and has yet to be asked to close.
    pub(crate) fn evictable_since(&self, now: Instant) -> Option<Instant> {
        self.idle_since(now).filter(|_| !self.is_asked())
    }

    pub(crate) fn is_asked(&self) -> bool {
        self.is_asked.load(Relaxed)
    }

    pub(crate) fn ask_to_close(&self) {
        self.is_asked.store(true, Relaxed);
        self.asked.notify_one();
    }

    /// Waits until it has been asked to close, and is still idle. Poll the connection first.
    pub(crate) async fn evicted(&self) {
        loop {
            self.asked.notified().await;
            if self.idle_since(Instant::now()).is_some() {
                return;
            }
            self.is_asked.store(false, Relaxed);
        }
    }

    fn idle_since(&self, now: Instant) -> Option<Instant> {
        lock(&self.quiet_since).filter(|since| *since + IDLE_AFTER <= now)
    }
}
