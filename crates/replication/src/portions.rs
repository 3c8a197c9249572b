//! Writes a backlog to a disk in portions, so that live writes never queue behind much of it.
//!
//! A backlog arrives as fast as its link carries it, and waits here. One portion is written at a
//! time, and the next only once that is synced. A portion is as large as it can be while some of its
//! syncs take little longer than a single record's usually does. So neither pauses nor a thread that is
//! always late make it smaller, since they delay a sync of any size.
//! See `journal/a-backlog-in-portions.md`.
//!
//! Portions may also have to keep to a speed, by the log times of their records. The sender then slows
//! down too, since it stays within a window of what has been synced.

use std::time::Duration;

use bytes::Bytes;
use meridian_model::durations::{self, Scaled};
use meridian_model::{Index, Instant, LogTime, codec};

use crate::catch_up::LEAST_BYTES_PER_S;

/// A sync is quick if it takes no more than this beyond five quarters of a single record's.
const ALLOWANCE: Duration = Duration::from_millis(3);
/// One portion in so many is a single record. The median of the last few of those is their usual time.
const PROBE_EVERY: usize = 8;
const PROBES: usize = 5;
/// A portion grows by the first part of its size after a quick sync, and shrinks by the second after
/// a slow one. So it grows for as long as about one sync in five is quick.
const GROWS_BY: usize = 8;
const SHRINKS_BY: usize = 32;
const MOST_BYTES: usize = 1 << 20;
/// A portion takes the records that are due within this time, so that they share a sync and a packet.
const AHEAD: Duration = Duration::from_millis(20);
/// A machine that has stalled may make up this much time.
const MADE_UP: Duration = Duration::from_millis(100);

/// The records that have arrived at a mirror, and are not on its tape yet.
#[derive(Debug, Default)]
pub(crate) struct Portions {
    waiting: Vec<Bytes>,
    waiting_bytes: usize,
    /// A portion ends with the record that takes it to this size.
    portion_bytes: usize,
    syncing: Option<SyncingPortion>,
    /// How long the last portions of a single record took, and how many others have come since.
    probes: [Duration; PROBES],
    since_probe: usize,
    /// How many times faster than they were written the records may go, if there is a limit.
    pub(crate) speed: Option<f64>,
    /// When the next record is due at that speed, and the log time of the last.
    due_at: Instant,
    time: Option<LogTime>,
}

#[derive(Debug)]
struct SyncingPortion {
    last: Index,
    written_at: Instant,
    records: usize,
    bytes: usize,
}

impl Portions {
    pub(crate) fn waiting(&self) -> &[Bytes] {
        &self.waiting
    }

    pub(crate) fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    pub(crate) fn extend(&mut self, records: Vec<Bytes>) {
        self.waiting_bytes += records.iter().map(Bytes::len).sum::<usize>();
        self.waiting.extend(records);
    }

    /// Call it on every tick, with how far the tape is synced.
    pub(crate) fn on_synced(&mut self, now: Instant, synced: Index) {
        if let Some(portion) = self.syncing.take_if(|it| it.last <= synced) {
            self.resize(now - portion.written_at, &portion);
        }
    }

    pub(crate) fn due_at(&self) -> Instant {
        if self.waiting.is_empty() || self.syncing.is_some() { Instant::NEVER } else { self.due_at }
    }

    /// The next portion, for a tape that ends at `head`. It must be [due](Self::due_at).
    pub(crate) fn take(&mut self, now: Instant, head: Index) -> Vec<Bytes> {
        let (mut records, mut bytes) = (0, 0);
        let size = if self.since_probe + 1 < PROBE_EVERY { self.portion_bytes } else { 0 };
        while records < self.waiting.len() && bytes < size.max(1) && self.due_at <= now + AHEAD {
            self.charge(now, records);
            (records, bytes) = (records + 1, bytes + self.waiting[records].len());
        }
        self.waiting_bytes -= bytes;
        let portion = Vec::from_iter(self.waiting.drain(..records));
        self.syncing =
            Some(SyncingPortion { last: head + records as u64, written_at: now, records, bytes });
        portion
    }

    /// A record starts with its log time, unless it is empty. A thin backlog goes faster than the speed.
    fn charge(&mut self, now: Instant, nth: usize) {
        let record = &self.waiting[nth];
        let Ok(time) = codec::decode_prefix::<LogTime>(record) else { return };
        let gap = time - self.time.replace(time).unwrap_or(time);
        let Some(speed) = self.speed else { return };
        let most = durations::seconds(record.len() as f64 / LEAST_BYTES_PER_S);
        let unused = (now - self.due_at).saturating_sub(MADE_UP);
        self.due_at = self.due_at + unused + gap.scaled(1.0 / speed).min(most);
    }

    fn resize(&mut self, took: Duration, synced: &SyncingPortion) {
        self.since_probe += 1;
        if synced.records == 1 {
            self.probes.rotate_right(1);
            (self.probes[0], self.since_probe) = (took, 0);
        }
        let (mut probes, size) = (self.probes, self.portion_bytes);
        let usual = *probes.select_nth_unstable(PROBES / 2).1;
        self.portion_bytes = if took <= usual * 5 / 4 + ALLOWANCE {
            size.max(synced.bytes + synced.bytes / GROWS_BY).min(MOST_BYTES)
        } else {
            size - size / SHRINKS_BY
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECORD_BYTES: usize = 12_000;

    /// The mean size of the last hundred of 400 portions, in records. `took` has a sync's number and size.
    fn records_in_a_portion(took: impl Fn(u64, u64) -> Duration) -> u64 {
        let (mut portions, mut now, mut heads) =
            (Portions::default(), Instant::ZERO, vec![Index(0)]);
        portions.extend(vec![Bytes::from_static(&[0; RECORD_BYTES]); 40_000]);
        for nth in 0..400 {
            let head = heads[heads.len() - 1];
            let records = portions.take(now, head).len() as u64;
            now = now + took(nth, records);
            portions.on_synced(now, head + records);
            heads.push(head + records);
        }
        (heads[400] - heads[300]) / 100
    }

    /// How many seconds of log are written in one second, at five times its speed. It has a record every 10 ms.
    fn seconds_written(record_bytes: usize) -> u64 {
        let record = |nth: u64| {
            codec::encode(&(LogTime::from_micros(nth * 10_000), vec![0u8; record_bytes]))
        };
        let mut portions = Portions { speed: Some(5.0), ..Portions::default() };
        let mut head = Index(0);
        portions.extend((0..2_000).map(record).collect());
        for now in (0..1_000).map(|ms| Instant::from_micros(1_000 * ms)) {
            portions.on_synced(now, head);
            if now >= portions.due_at() {
                head += portions.take(now, head).len() as u64;
            }
        }
        head.0 / 100
    }

    #[test]
    fn portions_keep_to_their_speed_unless_that_is_under_a_megabyte_a_second() {
        assert_eq!([RECORD_BYTES, 950].map(seconds_written), [5, 10]);
    }

    /// As on a thread that is busy and waits for its core: hardly any sync is seen to end at once.
    #[test]
    fn delays_that_do_not_depend_on_the_size_leave_portions_large() {
        let late_ms = |nth| [1, 9, 14, 7, 22, 12, 38, 8, 16, 11, 27, 6, 13][nth as usize % 13];
        let took = |nth, records| Duration::from_micros(1_000 * late_ms(nth) + 40 * records);
        assert!(records_in_a_portion(took) > 60);
    }

    #[test]
    fn a_slow_disk_gets_small_portions_though_it_also_pauses() {
        let pause_ms = |nth| if nth % 7 == 0 { 500 } else { 0 };
        let took = |nth, records| Duration::from_millis(pause_ms(nth) + 5 * records);
        assert!(records_in_a_portion(took) <= 2);
    }
}
