//! Standard output and standard error, for a process that must not wait for their readers.
//!
//! Once [`queue_writes`] has been called, each stream is written by a thread of its own. Lines that
//! do not fit in its queue are dropped, and those of standard error are counted.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::sync::{Mutex, OnceLock, PoisonError, mpsc};
use std::time::Duration;

use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder};

/// About 2 MB of a node's log.
const QUEUED_LINES: usize = 10_000;
/// How long a process that is ending waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

static STDOUT: OnceLock<LineQueue> = OnceLock::new();
static STDERR: OnceLock<LineQueue> = OnceLock::new();

struct LineQueue {
    lines: NonBlocking,
    /// Hears of each empty line that the thread reaches.
    reached: Mutex<mpsc::Receiver<()>>,
}

/// The thread's end of a queue. An empty line marks the place for which [`flush`] waits.
struct LineWriter<F> {
    write_line: F,
    reached: mpsc::Sender<()>,
}

impl<F: FnMut(&[u8])> Write for LineWriter<F> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.write_all(line).map(|()| line.len())
    }

    fn write_all(&mut self, line: &[u8]) -> io::Result<()> {
        if line.is_empty() {
            let _ = self.reached.send(());
        } else {
            (self.write_line)(line);
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl LineQueue {
    fn start(name: &str, write_line: impl FnMut(&[u8]) + Send + 'static) -> Self {
        let (sender, reached) = mpsc::channel();
        let builder = NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINES);
        let (lines, guard) =
            builder.thread_name(name).finish(LineWriter { write_line, reached: sender });
        // Dropping it would flush, but beside a full queue it prints on standard output, which may block.
        std::mem::forget(guard);
        Self { lines, reached: reached.into() }
    }
}

/// Also reports panics through the queue. `on_output` is given the result of each write to standard output.
pub fn queue_writes(on_output: fn(io::Result<()>)) {
    STDOUT.get_or_init(|| {
        LineQueue::start("stdout", move |line| on_output(io::stdout().write_all(line)))
    });
    let mut reported = 0;
    let write_line = move |line: &[u8]| {
        let _ = io::stderr().write_all(line);
        // This warning joins the queue, where the lines are missing. If it is dropped too, it is made again.
        let dropped = dropped_log_lines();
        if dropped > reported {
            tracing::warn!(
                "dropped {} lines of this log, since it was not being read",
                dropped - reported
            );
            if dropped_log_lines() == dropped {
                reported = dropped;
            }
        }
    };
    STDERR.get_or_init(|| LineQueue::start("stderr", write_line));
    meridian_storage::failure::before_halting(flush);
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let mut report = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
        if backtrace.status() == BacktraceStatus::Captured {
            report += &backtrace.to_string();
        }
        let _ = stderr().write_all(report.as_bytes());
    }));
}

/// Give it a whole line in each write.
pub fn stdout() -> Box<dyn Write> {
    STDOUT.get().map_or_else(|| Box::new(io::stdout()) as _, |it| Box::new(it.lines.clone()) as _)
}

/// Give it a whole line in each write.
pub fn stderr() -> Box<dyn Write> {
    STDERR.get().map_or_else(|| Box::new(io::stderr()) as _, |it| Box::new(it.lines.clone()) as _)
}

pub(crate) fn dropped_log_lines() -> u64 {
    STDERR.get().map_or(0, |it| it.lines.error_counter().dropped_lines() as u64)
}

/// Waits a little for the queued lines to be written. Call it before the process ends.
pub fn flush() {
    // Standard output comes first, since its failure is reported on standard error.
    for queue in [&STDOUT, &STDERR].into_iter().filter_map(OnceLock::get) {
        let reached = queue.reached.lock().unwrap_or_else(PoisonError::into_inner);
        let _ = queue.lines.clone().write_all(&[]);
        let _ = reached.recv_timeout(FLUSH_TIMEOUT);
    }
}
