//! The rate limit ([credit]) for sending and folding a region's backlog.
//!
//! A backlog takes the capacity that live traffic leaves. But its region's new writes are queued
//! behind it, so it always moves somewhat faster than it was written.

use std::time::Duration;

use meridian_model::durations::Scaled;
use meridian_model::{Instant, LogTime, codec};
use meridian_protocol::credit::{self, Credit};
use meridian_protocol::timing::HEARTBEAT;

/// A multiple of the rate at which the backlog was written. A partition is thus made up in at most
/// four times its length.
const SLOWEST: f64 = 1.25;
/// The same after a brief outage, when callers are still waiting.
const SLOWEST_AWAITED: f64 = 4.0;
/// The least rate, however slowly the backlog was written.
const LEAST_BYTES_PER_S: f64 = 1e6;
/// The write rate is averaged over about this many records.
const RECORDS: f64 = 100.0;

#[derive(Debug)]
pub struct CatchUpCredit {
    pub credit: Credit,
    /// Of the last record.
    time: Option<LogTime>,
    /// The bytes in the last few records, and how long they took to write.
    written: (f64, Duration),
}

impl Default for CatchUpCredit {
    fn default() -> Self {
        Self { credit: Credit::new(credit::BACKLOG), time: None, written: Default::default() }
    }
}

impl CatchUpCredit {
    pub fn renew(&mut self, now: Instant, queue: Duration, is_awaited: bool) {
        let written_per_s = self.written.0 / self.written.1.max(HEARTBEAT).as_secs_f64();
        let speed = if is_awaited { SLOWEST_AWAITED } else { SLOWEST };
        self.credit.renew(now, queue);
        self.credit.raise_to(LEAST_BYTES_PER_S.max(speed * written_per_s));
    }

    /// A record starts with its log time, unless it is empty.
    pub fn spend(&mut self, now: Instant, record: &[u8], bytes: usize) {
        self.credit.spend(now, bytes);
        if let Ok(time) = codec::decode_prefix::<LogTime>(record) {
            let (gap, kept) = (time - self.time.replace(time).unwrap_or(time), 1.0 - 1.0 / RECORDS);
            let (earlier, took) = self.written;
            self.written = (earlier * kept + bytes as f64, took.scaled(kept) + gap);
        }
    }
}
