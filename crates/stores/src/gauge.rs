//! How far a long answer has got, and a way to call it off.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};

use meridian_model::query::QueryError;

/// Shared by whoever works on an answer and whoever waits for it.
#[derive(Default)]
pub struct Gauge {
    percent: AtomicU8,
    is_abandoned: AtomicBool,
}

impl Gauge {
    /// To be called every few milliseconds, with an estimate. An error means: stop.
    pub fn show(&self, done: u64, of: u64) -> Result<(), QueryError> {
        let percent = u128::from(done) * 100 / u128::from(of.max(1));
        self.percent.fetch_max(percent.min(99) as u8, Relaxed);
        if self.is_abandoned.load(Relaxed) { Err(QueryError::Unavailable) } else { Ok(()) }
    }

    /// It never falls, and stays below 100.
    pub fn percent(&self) -> u8 {
        self.percent.load(Relaxed)
    }

    pub fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
    }
}
