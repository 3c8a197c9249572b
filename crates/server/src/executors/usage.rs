//! Measures how busy a thread is.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The CPU time that this thread has used.
pub(crate) fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

thread_local! {
    /// Kept open, since opening it costs far more than reading it.
    static SCHEDULER_COUNTERS: Option<File> = File::open("/proc/thread-self/schedstat").ok();
}

fn time_in_run_queue(counters: &File) -> Option<Duration> {
    let mut text = [0; 64];
    let length = counters.read_at(&mut text, 0).ok()?;
    let nanoseconds = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?;
    nanoseconds.parse().ok().map(Duration::from_nanos)
}

/// One thread's totals, at one moment.
#[derive(Clone, Copy)]
pub(super) struct ThreadUsage {
    thread: ThreadId,
    at: Instant,
    ran: Duration,
    /// For how long it has been ready and had no core. Only Linux counts that.
    waited: Duration,
}

impl ThreadUsage {
    pub(super) fn read() -> Self {
        let waited =
            SCHEDULER_COUNTERS.with(|file| time_in_run_queue(file.as_ref()?)).unwrap_or_default();
        Self { thread: thread::current().id(), at: Instant::now(), ran: cpu_time(), waited }
    }

    /// The share of its time that the thread has run for. Time in which it had no core is left
    /// out, so a thread on a crowded machine is full sooner. At most a third is left out: where cores
    /// are scarcer than that, further threads would only add their wake-ups.
    pub(super) fn load_since(self, before: Self) -> f64 {
        let span = self.at - before.at;
        let available = span - self.waited.saturating_sub(before.waited).min(span / 3);
        self.ran.saturating_sub(before.ran).div_duration_f64(available)
    }
}

/// Adds up the time for which a role's thread has run or waited for a core, though the role may
/// change threads.
#[derive(Default)]
pub(crate) struct BusyTime {
    last: Option<ThreadUsage>,
    total: Duration,
    running: Duration,
}

impl BusyTime {
    pub(crate) fn total(&mut self) -> Duration {
        let now = ThreadUsage::read();
        if let Some(last) = self.last.replace(now).filter(|last| last.thread == now.thread) {
            self.total += (now.ran + now.waited).saturating_sub(last.ran + last.waited);
            self.running += now.ran.saturating_sub(last.ran);
        }
        self.total
    }

    /// The part of the last [total](Self::total) for which the thread ran.
    pub(crate) fn running(&self) -> Duration {
        self.running
    }
}
