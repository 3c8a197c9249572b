//! Shows a transfer's progress on standard error: a bar on a terminal, and otherwise a line now
//! and then.

use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use meridian_transfer::Observer;
use meridian_transfer::import::BadRow;

use crate::output;

const LINE_EVERY: Duration = Duration::from_secs(2);
/// How many bad rows the JSON result lists. Standard error has them all.
const LISTED_BAD_ROWS: usize = 100;

pub(super) struct TransferProgress {
    bar: ProgressBar,
    bad_rows: Mutex<Vec<BadRow>>,
    /// Dropping it ends the thread that prints the lines.
    _running: mpsc::Sender<()>,
}

impl TransferProgress {
    pub(super) fn new() -> Self {
        let (bar, (_running, stopped)) = (ProgressBar::no_length(), mpsc::channel());
        if bar.is_hidden() {
            let bar = bar.clone().with_message("connecting");
            std::thread::spawn(move || {
                while stopped.recv_timeout(LINE_EVERY) == Err(RecvTimeoutError::Timeout) {
                    let total = bar.length().map_or(String::new(), |total| format!(" of {total}"));
                    output::note(format_args!("{}: {}{total} rows", bar.message(), bar.position()));
                }
            });
        }
        Self { bar, bad_rows: Mutex::default(), _running }
    }

    /// Clears the bar, and returns the first bad rows.
    pub(super) fn finish(&self) -> Vec<BadRow> {
        self.bar.finish_and_clear();
        std::mem::take(&mut self.bad_rows.lock().expect("no holder panics"))
    }
}

impl Observer for TransferProgress {
    fn begin(&self, stage: &'static str, total: Option<u64>) {
        let template = match total {
            Some(_) => "{msg} {bar:30} {human_pos} of {human_len} rows, {eta} left",
            None => "{msg} {human_pos} rows",
        };
        self.bar.set_style(ProgressStyle::with_template(template).expect("it is well formed"));
        self.bar.set_message(stage);
        total.map_or_else(|| self.bar.unset_length(), |total| self.bar.set_length(total));
        self.bar.reset();
    }

    fn advance(&self, steps: u64) {
        self.bar.inc(steps);
    }

    fn note(&self, text: &str) {
        self.bar.suspend(|| output::note(format_args!("note: {text}")));
    }

    fn bad_row(&self, row: BadRow) {
        self.bar.suspend(|| output::note(format!("{}:{}: {}", row.file, row.line, row.message)));
        let mut listed = self.bad_rows.lock().expect("no holder panics");
        if listed.len() < LISTED_BAD_ROWS {
            listed.push(row);
        }
    }
}
