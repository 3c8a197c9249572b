//! Statistics that the load's threads share, kept beside the record.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use meridian_model::query::ChangeEvent;
use meridian_model::{Position, RequestId};

use crate::bench::tally::LoadTally;
use crate::lock;

/// Regional acks are followed into the global log this far apart, to learn when they are visible.
const FOLLOW_EVERY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct SharedStats {
    began: OnceLock<Instant>,
    /// When to stop resending requests whose outcome is unknown.
    give_up_at: OnceLock<Instant>,
    unsettled: AtomicU64,
    /// Requests whose outcome was unknown, and whose ids the cluster had forgotten by their resends.
    forgotten: AtomicU64,
    tally: Mutex<LoadTally>,
    acks: Mutex<AckLog>,
    /// These two spare nearly every ack the lock: the furthest position acked, and the time in
    /// microseconds from which the next regional ack is followed.
    furthest: AtomicU64,
    next_followed: AtomicU64,
    /// A bit for each shipment that was sent a write.
    touched: Vec<AtomicU64>,
}

#[derive(Default)]
struct AckLog {
    placed: Vec<(Duration, Position)>,
    /// Regional acks whose positions no subscriber has seen yet.
    followed: BTreeMap<RequestId, Duration>,
}

impl SharedStats {
    pub(crate) fn new(shipments: u64) -> Self {
        let touched = (0..shipments.div_ceil(64)).map(|_| AtomicU64::new(0)).collect();
        Self { touched, ..Self::default() }
    }

    pub(crate) fn begin(&self, at: Instant) {
        self.began.set(at).expect("the load begins once");
    }

    pub(super) fn began(&self) -> Instant {
        *self.began.get().expect("the load has begun")
    }

    pub(crate) fn give_up_after(&self, timeout: Duration) {
        self.give_up_at.get_or_init(|| Instant::now() + timeout);
    }

    pub(crate) fn has_given_up(&self) -> bool {
        self.give_up_at.get().is_some_and(|at| Instant::now() >= *at)
    }

    pub(super) fn left_unsettled(&self) {
        self.unsettled.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn unsettled(&self) -> u64 {
        self.unsettled.load(Ordering::Relaxed)
    }

    pub(super) fn was_forgotten(&self) {
        self.forgotten.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn forgotten(&self) -> u64 {
        self.forgotten.load(Ordering::Relaxed)
    }

    pub(super) fn add(&self, tally: &LoadTally) {
        lock(&self.tally).add(tally);
    }

    /// Counts a failure of something other than a scheduled operation.
    pub(crate) fn note_error(&self, cause: &'static str) {
        *lock(&self.tally).failures.entry(cause.into()).or_default() += 1;
    }

    pub(super) fn acked(&self, position: Position) {
        if position.0 > self.furthest.load(Ordering::Relaxed) {
            self.furthest.fetch_max(position.0, Ordering::Relaxed);
            lock(&self.acks).placed.push((self.began().elapsed(), position));
        }
    }

    pub(super) fn acked_regionally(&self, id: &RequestId) {
        let now = self.began().elapsed();
        if now.as_micros() as u64 >= self.next_followed.load(Ordering::Relaxed) {
            self.next_followed.store((now + FOLLOW_EVERY).as_micros() as u64, Ordering::Relaxed);
            lock(&self.acks).followed.insert(id.clone(), now);
        }
    }

    pub(crate) fn delivered(&self, entries: &[ChangeEvent]) {
        let mut acks = lock(&self.acks);
        if acks.followed.is_empty() {
            return;
        }
        for entry in entries {
            if let Some(acked) = entry.id.as_ref().and_then(|id| acks.followed.remove(id)) {
                acks.placed.push((acked, entry.position));
            }
        }
    }

    /// Empties `shipments`. All their bits are read before any is set, since only reads overlap.
    pub(super) fn touch(&self, shipments: &mut Vec<u64>) {
        let bit = |shipment: u64| (&self.touched[(shipment / 64) as usize], 1 << (shipment % 64));
        shipments.retain(|it| bit(*it).0.load(Ordering::Relaxed) & bit(*it).1 == 0);
        for (word, bit) in shipments.drain(..).map(bit) {
            word.fetch_or(bit, Ordering::Relaxed);
        }
    }

    pub(crate) fn touched(&self) -> impl Iterator<Item = u64> {
        (0..).zip(&self.touched).flat_map(|(at, word)| {
            let word = word.load(Ordering::Relaxed);
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| at * 64 + bit)
        })
    }

    /// The tally, and the acks whose positions are known.
    pub(crate) fn take(&self) -> (LoadTally, Vec<(Duration, Position)>) {
        (std::mem::take(&mut lock(&self.tally)), std::mem::take(&mut lock(&self.acks).placed))
    }
}
