//! Scrubbing: rereads a role's files against their checksums, slowly and continuously.
//!
//! Every ordinary read is checked too, so correctness does not depend on this. Scrubbing finds
//! damage in cold data while the other copies are still good.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use meridian_storage::failure::{RoleFailure, spawn_thread};
use meridian_stores::ScrubThrottle;

use crate::inbox::{Inbox, InboxItem};

/// The scrubber pauses after this much. That makes a megabyte a second, or 8 GiB in under three
/// hours.
const BURST_BYTES: usize = 256 << 10;
const PAUSE: Duration = Duration::from_millis(250);
/// The pause between passes. A healthy log is trimmed sooner, so its records are not read again.
const REST: Duration = Duration::from_secs(12);

pub(crate) struct Scrubber {
    running: mpsc::Sender<()>,
    thread: JoinHandle<()>,
}

impl Scrubber {
    /// Reports to `inbox` if a pass fails.
    pub(crate) fn start(
        inbox: &Arc<Inbox>,
        mut pass: impl FnMut(ScrubThrottle<'_>) -> Result<(), RoleFailure> + Send + 'static,
    ) -> Self {
        let (inbox, (running, stopped)) = (Arc::clone(inbox), mpsc::channel());
        let thread = spawn_thread("scrubber", move || {
            let wait = |span| stopped.recv_timeout(span) == Err(RecvTimeoutError::Timeout);
            let mut burst = 0;
            let mut throttle = |bytes| {
                burst += bytes;
                burst < BURST_BYTES
                    || wait(PAUSE * (std::mem::take(&mut burst) / BURST_BYTES) as u32)
            };
            while wait(REST) {
                if let Err(failure) = pass(&mut throttle) {
                    return inbox.put(InboxItem::Failed(failure));
                }
            }
        });
        Self { running, thread }
    }

    /// Blocks until the thread has closed its files.
    pub(crate) fn stop(self) {
        drop(self.running);
        self.thread.join().expect("a panic stops the process");
    }
}
