//! Paces a backlog on its way to another region.
//!
//! A tape may cross at a few times the speed at which it was written. That needs no setting: the
//! extra load is in proportion to what the cluster was already taking, and a cut of any length is
//! made up in a fixed fraction of it. It goes slower while the disk that it lands on is strained,
//! since that disk has its own region's writes to sync.
//!
//! Records that are folded already go to a region that is catching up, and cannot swamp the merger.
//! That region can merge nothing until it has them all, so a thin tape of those goes much faster.

use std::time::Duration;

use bytes::Bytes;
use meridian_model::{Instant, LogTime, codec};

use crate::{BACKLOG_RECORDS, Throttle};

/// A cut is made up in two fifths of its length.
const SPEED: f64 = 3.5;
/// This much of the tape may go at once, so that a change of leader is made up without delay.
const BURST: Duration = Duration::from_millis(500);
/// A thin stretch of the tape goes at least this fast, however long it took to write.
const LEAST_BYTES_PER_S: f64 = 256e3;
const LEAST_FOLDED_BYTES_PER_S: f64 = 4e6;
/// The least time between messages of a backlog.
const STEP: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(crate) struct Meter {
    /// When everything sent so far would have been sent, at exactly the allowed speed.
    paid_until: Instant,
    /// Of the last record sent.
    time: Option<LogTime>,
    /// The allowed speed over the last message.
    bytes_per_s: f64,
    throttle: Throttle,
    /// The follower has been far behind, and has yet to draw level. Anything less is made up at
    /// full speed, since transactions are waiting for it.
    is_backlog: bool,
}

impl Meter {
    pub(crate) fn new() -> Self {
        let throttle = Throttle::open(SPEED);
        Self {
            paid_until: Instant::ZERO,
            time: None,
            bytes_per_s: 0.0,
            throttle,
            is_backlog: false,
        }
    }

    /// `unfolded` records are left to send.
    pub(crate) fn on_sent(&mut self, now: Instant, unfolded: u64) {
        if unfolded == 0 {
            (self.throttle, self.is_backlog) = (Throttle::open(SPEED), false);
        } else if unfolded > BACKLOG_RECORDS && !self.is_backlog {
            self.throttle.close();
            (self.is_backlog, self.paid_until) = (true, self.paid_until.max(now));
        }
    }

    pub(crate) fn on_heard(&mut self, now: Instant, is_strained: bool) {
        self.throttle.adjust(now, is_strained && self.is_backlog);
    }

    pub(crate) fn opens_at(&self) -> Instant {
        self.paid_until + STEP
    }

    /// About how much may be sent now.
    pub(crate) fn allowance(&mut self, now: Instant) -> usize {
        let credit = (now - self.paid_until).min(BURST.div_f64(SPEED));
        self.paid_until = Instant::ZERO + (now - Instant::ZERO).saturating_sub(credit);
        (credit.as_secs_f64() * self.bytes_per_s.max(LEAST_BYTES_PER_S)) as usize
    }

    /// Each record starts with its log time, unless it is empty.
    pub(crate) fn charge(&mut self, records: &[Bytes], are_folded: bool) {
        let least = if are_folded { LEAST_FOLDED_BYTES_PER_S } else { LEAST_BYTES_PER_S };
        let (mut seconds, mut bytes) = (0.0, 0.0);
        for record in records {
            let Ok(time) = codec::decode_prefix::<LogTime>(record) else { continue };
            let gap = time - self.time.replace(time).unwrap_or(time);
            let size = record.len() as f64;
            seconds += self.throttle.time_for(gap).as_secs_f64().min(size / least);
            bytes += size;
        }
        if seconds > 0.0 {
            self.bytes_per_s = bytes / seconds;
            self.paid_until = self.paid_until + Duration::from_secs_f64(seconds);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a minute of records takes to send, with one of this size every 5 ms.
    fn replay(record_bytes: usize, is_folded: bool) -> f64 {
        let record = |nth: u64| {
            codec::encode(&(LogTime::from_micros(nth * 5_000), Bytes::from(vec![0; record_bytes])))
        };
        let start = Instant::from_micros(1 << 40);
        let (mut meter, mut now, mut sent) = (Meter::new(), start, 0);
        while sent < 12_000 {
            now = now.max(meter.opens_at());
            let count = (meter.allowance(now) / record_bytes).max(1) as u64;
            meter.charge(&(sent..sent + count).map(record).collect::<Vec<_>>(), is_folded);
            sent += count;
        }
        (now - start).as_secs_f64()
    }

    #[test]
    fn a_busy_tape_goes_at_a_multiple_of_its_own_speed_and_a_thin_one_faster() {
        for record_bytes in [2_000, 50_000] {
            assert!((16.5..17.5).contains(&replay(record_bytes, false)));
        }
        assert!(replay(40, false) < 2.5);
        assert!(replay(2_000, true) < 6.5 && replay(50_000, true) > 16.5);
    }
}
