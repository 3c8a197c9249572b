//! Reads a role's files back, slowly and for ever.
//!
//! Every read is checked anyway, so this is not for right answers. It finds damage in what nobody
//! reads while the other copies are still good, instead of on the day that they are gone.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use meridian_storage::failure::{RoleFailure, spawn_thread};
use meridian_stores::ScrubThrottle;

use crate::inbox::{Inbox, InboxItem};

/// After this much it pauses. That makes a megabyte a second, or 8 GiB in under three hours.
const BURST_BYTES: usize = 256 << 10;
const PAUSE: Duration = Duration::from_millis(250);
/// Between passes. It is longer than a log that is keeping up goes untrimmed.
const REST: Duration = Duration::from_secs(12);

pub(crate) struct Scrubber {
    running: mpsc::Sender<()>,
    thread: JoinHandle<()>,
}

impl Scrubber {
    /// Tells `inbox` if a pass fails.
    pub(crate) fn start(
        inbox: &Arc<Inbox>,
        mut pass: impl FnMut(ScrubThrottle<'_>) -> Result<(), RoleFailure> + Send + 'static,
    ) -> Self {
        let (inbox, (running, stopped)) = (Arc::clone(inbox), mpsc::channel());
        let thread = spawn_thread("scrubber", move || {
            let wait = |span| stopped.recv_timeout(span) == Err(RecvTimeoutError::Timeout);
            let mut burst = 0;
            let mut pace = |bytes| {
                burst += bytes;
                burst < BURST_BYTES
                    || wait(PAUSE * (std::mem::take(&mut burst) / BURST_BYTES) as u32)
            };
            while wait(REST) {
                if let Err(failure) = pass(&mut pace) {
                    return inbox.put(InboxItem::Failed(failure));
                }
            }
        });
        Self { running, thread }
    }

    /// Blocks until it has let go of the files.
    pub(crate) fn stop(self) {
        drop(self.running);
        self.thread.join().expect("a panic stops the process");
    }
}
