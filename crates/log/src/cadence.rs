//! One cadence for blocks and folds, while regions are busy with transactions.
//!
//! A transaction waits for a block, and then for a fold. If every region seals so that its block
//! reaches the merger's leader at the same moment, the second wait all but goes. So there can be half
//! as many blocks and folds for the same wait in all (journal/one-cadence.md).
//!
//! The moments are the multiples of a [round](meridian_protocol::SendIntervals::round) on that leader's
//! monotonic clock, which each sequencer learns from pings. No wall clock is read. **A wrong clock or
//! a stale ping can add about a round to a wait, and changes nothing else.**

use std::time::Duration;

use meridian_model::{BlockNumber, Instant};

/// A region is busy while it has more proposals than this in a round. With fewer, many rounds would be
/// empty, and it is quicker to seal each proposal as it comes.
const BUSY_PROPOSALS: u32 = 3;
/// It takes about this long to notice that a region has become busy, or is busy no longer.
const SETTLING: Duration = Duration::from_millis(100);
/// The quickest of this many pings tells the leader's clock. Older ones would add the clocks' drift.
const PINGS: usize = 3;

/// A leaky bucket of one region's proposals. Its sequencer and the merger each keep one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ProposalRate {
    empty_at: Instant,
}

impl ProposalRate {
    pub(crate) fn add(&mut self, now: Instant, proposals: u64, round: Duration) {
        let added = round * u32::try_from(proposals).unwrap_or(u32::MAX) / BUSY_PROPOSALS;
        self.empty_at = (self.empty_at.max(now) + added).min(now + 2 * SETTLING);
    }

    pub(crate) fn is_busy(self, now: Instant) -> bool {
        self.empty_at > now + SETTLING
    }
}

/// Tells a sequencer when to seal, so that its block reaches the merger's leader as a round begins.
#[derive(Debug, Default)]
pub(crate) struct SealTimer {
    /// For each of the last pings: the leader's clock when it arrived, less ours when it left, in µs.
    offsets: [i64; PINGS],
}

impl SealTimer {
    pub(crate) fn align(&mut self, sent: Instant, arrived: Instant) {
        self.offsets.rotate_right(1);
        self.offsets[0] = arrived.as_micros().wrapping_sub(sent.as_micros()).cast_signed();
    }

    pub(crate) fn next_after(&self, sealed_at: Instant, round: Duration) -> Instant {
        let offset = self.offsets.into_iter().min().unwrap_or_default();
        let phase = offset.wrapping_neg().rem_euclid(round.as_micros() as i64);
        // A phase that has just moved a little later must not bring a second block in one round.
        (sealed_at + round / 4).next_beat_at(round, Duration::from_micros(phase.cast_unsigned()))
    }
}

/// How one region's blocks have been reaching the merger's leader.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Arrivals {
    pub(crate) rate: ProposalRate,
    ready: BlockNumber,
    last: Instant,
}

impl Arrivals {
    pub(crate) fn observe(&mut self, now: Instant, ready: BlockNumber) {
        if std::mem::replace(&mut self.ready, ready) < ready {
            self.last = now;
        }
    }
}

/// How long after the fold at `folded_at` the next is due, if several regions are busy.
///
/// That is a third less than a round, or a third more while a busy region's block has yet to come. So
/// folds drift until each follows the last block of its round, however long blocks take to commit. A
/// block that came just after the last fold had missed it, and its region's next one is still awaited.
pub(crate) fn fold_interval(
    regions: &[Arrivals],
    folded_at: Instant,
    round: Duration,
) -> Option<Duration> {
    let mut busy = regions.iter().filter(|region| region.rate.is_busy(folded_at));
    (busy.clone().count() > 1).then(|| {
        let is_block_awaited = busy.any(|region| region.last < folded_at + round / 3);
        if is_block_awaited { round + round / 3 } else { round - round / 3 }
    })
}
