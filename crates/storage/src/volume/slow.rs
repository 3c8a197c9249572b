//! Injects sync latency into this process, for the demo and the benchmark.
//!
//! Doing so from outside needs privileges, so it is done here, below all the code under test.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

static DELAY_MS: AtomicU32 = AtomicU32::new(0);

/// Every sync from now on takes this much longer.
pub fn delay_syncs(ms: u32) {
    DELAY_MS.store(ms, Ordering::Relaxed);
}

/// Called before each sync.
pub fn wait() {
    if let ms @ 1.. = DELAY_MS.load(Ordering::Relaxed) {
        std::thread::sleep(Duration::from_millis(ms.into()));
    }
}
