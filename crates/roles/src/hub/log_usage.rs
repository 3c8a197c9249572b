//! Measures the log's own [resources](meridian_flow::Shared): hubs, stripes and the region's links.
//!
//! The queue at hubs and links is how long the region's blocks take from their seal to their verdicts,
//! beyond what the distance explains. It counts against the hubs only while they are busy.
//!
//! After a cut, the blocks' wait is excused at first. The excuse shrinks a little more slowly than the
//! slowest merge gains. So regional writers are slowed only if the backlog is not shrinking.
//! A wait of twice the excuse ends it. Writers have then outrun the link, and what is left of the excuse
//! would only let them fill it again, just as the region opens.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_flow::{BusyShare, Class, Meter, Shared, Usage, work};
use meridian_log::BlockHeader;
use meridian_model::{BlockNumber, Instant};
use meridian_protocol::records::Proposal;
use meridian_replication::CommittedTape;

/// A slow link delivers in lumps. One that has delivered nothing for this long may be cut, and then
/// regional writes must not be limited.
const LONGEST_GAP: Duration = Duration::from_secs(5);
/// A rejoined region whose blocks have not moved for this long is still catching up with the others.
const NOT_MERGING_AFTER: Duration = Duration::from_secs(1);
/// A hub that finds more new blocks than this is catching up, and does not know when they were sealed.
const MOST_AT_ONCE: u64 = 256;
/// Past this many, later blocks are timed together with the last.
const MOST_TIMED: usize = 1 << 16;

struct TimedBlock {
    number: BlockNumber,
    sealed: Instant,
    bytes: u64,
}

/// What a hub knows at its heartbeat.
pub(super) struct LogInputs {
    /// It leads the sequencer or the merger.
    pub leads: bool,
    pub is_cut_off: bool,
    pub entries: u64,
    pub round_trip: Duration,
}

#[derive(Default)]
pub(super) struct LogUsage {
    pub(super) thread: BusyShare,
    /// Of all regions, in this round.
    verdicts: usize,
    /// The time that the verdict stage spends on a thread of its own.
    stage: Meter,
    stage_started: Instant,
    /// As of the last round.
    pub(super) hubs: Usage,
    pub(super) stripes: Usage,
    pub(super) link: Usage,
    pub(super) bulk_link: Usage,
    unfolded: VecDeque<TimedBlock>,
    last_sealed: BlockNumber,
    last_folded_at: Instant,
    /// The least and the most time that a block has taken in this round.
    quickest: Option<Duration>,
    slowest: Option<Duration>,
    /// The longest that a block took in the last round, or had been waiting at its end.
    pub(super) verdict_time: Option<Duration>,
    excused: Duration,
    folded_bytes: Meter,
    entries: u64,
    round_began: Instant,
}

impl LogUsage {
    pub(super) fn on_stage_started(&mut self, now: Instant) {
        self.stage_started = now;
    }

    pub(super) fn on_stage_run(&mut self, now: Instant, verdicts: usize) {
        self.stage.add_busy(now - self.stage_started);
        self.verdicts += verdicts;
    }

    /// Call it on every tick, with the region's own blocks.
    pub(super) fn observe(&mut self, now: Instant, blocks: CommittedTape<'_>, folded: BlockNumber) {
        let head = BlockNumber::from(blocks.head());
        if head < self.last_sealed || head - self.last_sealed > MOST_AT_ONCE {
            self.unfolded.clear();
            self.last_sealed = head;
        }
        while self.last_sealed < head {
            self.last_sealed += 1;
            let number = self.last_sealed;
            let Some(block) = blocks.get(number).filter(|block| !block.is_empty()) else {
                continue;
            };
            let header = BlockHeader::of(&block);
            let mut bytes = header.cost() - header.proposals * Proposal::FREE_BYTES as u64;
            if self.unfolded.len() >= MOST_TIMED {
                bytes += self.unfolded.pop_back().map_or(0, |last| last.bytes);
            }
            self.unfolded.push_back(TimedBlock { number, sealed: now, bytes });
        }
        while let Some(block) = self.unfolded.pop_front_if(|block| block.number <= folded) {
            let took = now - block.sealed;
            self.quickest = Some(self.quickest.map_or(took, |least| least.min(took)));
            self.slowest = self.slowest.max(Some(took));
            self.folded_bytes.add(block.bytes as f64);
            self.last_folded_at = now;
        }
    }

    /// Call it every heartbeat.
    pub(super) fn end_round(&mut self, now: Instant, inputs: LogInputs) {
        let LogInputs { leads, is_cut_off, entries, round_trip } = inputs;
        let began = std::mem::replace(&mut self.round_began, now);
        let seconds = (now - began).max(meridian_flow::ROUND / 2).as_secs_f64();
        let before = std::mem::replace(&mut self.entries, entries);
        let grown = if before == 0 { 0.0 } else { entries.saturating_sub(before) as f64 };
        let verdicts = std::mem::take(&mut self.verdicts) as f64;
        let certifying = self.stage.take(now, Duration::ZERO).busy_share();
        let queue_in = |took: Duration| took.saturating_sub(round_trip * 3 / 2);
        let queue = self.quickest.take().map(queue_in);
        self.verdict_time =
            self.slowest.take().max(self.unfolded.front().map(|it| now - it.sealed));

        // A log that stands still, as in an election, shows nothing of its capacity.
        if grown > 0.0 || self.unfolded.is_empty() {
            let done = verdicts + (grown - verdicts).max(0.0) * work::WRITE_AT_HUB;
            let busy = if leads { self.thread.get().max(certifying) } else { 0.0 };
            self.hubs = Usage::new(done / seconds, busy, queue.unwrap_or_default());
            self.stripes = Usage::new(grown / seconds, 0.0, Duration::ZERO);
        }

        let bytes = self.folded_bytes.take(now, Duration::ZERO).done.into();
        let oldest = self.unfolded.front().map(|block| queue_in(now - block.sealed));
        let is_between_lumps =
            !is_cut_off && oldest.is_some() && now - self.last_folded_at < LONGEST_GAP;
        let is_rejoining = !self.excused.is_zero()
            && self.link.queue.is_zero()
            && now - self.last_folded_at >= NOT_MERGING_AFTER;
        self.excused = match is_cut_off || is_rejoining {
            true => oldest.map_or(Duration::ZERO, |age| age + NOT_MERGING_AFTER),
            false if self.link.queue > self.excused => Duration::ZERO,
            false => {
                self.excused.saturating_sub((now - began) / 5).min(oldest.unwrap_or_default() * 2)
            }
        };
        let at_link = queue.map(|queue| queue.saturating_sub(self.excused));
        let at_link = at_link.or(is_between_lumps.then_some(self.link.queue)).unwrap_or_default();
        let for_bulk = queue.or(oldest).unwrap_or_default();
        let taken = if is_cut_off { f64::INFINITY } else { bytes };
        self.link = Usage::from_queue(taken, at_link, Shared::Link.target_delay(Class::Write));
        self.bulk_link =
            Usage::from_queue(bytes, for_bulk, Shared::BulkLink.target_delay(Class::Bulk));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use meridian_flow::{Allocator, Claim, Resource, Scheduler};
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{Cluster, ClusterId, Region, Stripe, codec};
    use meridian_protocol::disk::{RecoveredDisk, TapeId};
    use meridian_protocol::records::{Block, StripeGrowth, StripeLength};
    use meridian_replication::{DiskQueue, Tape};

    use super::*;

    const WRITES_PER_MS: u64 = 25;
    const WRITE_BYTES: u64 = 50;

    #[test]
    fn a_cut_excuses_no_queue_once_writers_have_outrun_the_link() {
        let (mut log, mut now) = (LogUsage::default(), Instant::ZERO + Duration::from_secs(60));
        // Two rounds in which blocks wait for so many seconds.
        let mut queue_at = |seconds: u64, is_cut_off: bool| {
            let wait = Duration::from_secs(seconds);
            for _ in 0..2 {
                now = now + meridian_flow::ROUND;
                let sealed = Instant::ZERO + (now - Instant::ZERO - wait);
                log.unfolded = [TimedBlock { number: BlockNumber(1), sealed, bytes: 0 }].into();
                (log.quickest, log.last_folded_at) = ((!is_cut_off).then_some(wait), now);
                let (leads, entries, round_trip) = Default::default();
                let inputs = LogInputs { leads, is_cut_off, entries, round_trip };
                log.end_round(now, inputs);
            }
            log.link.queue
        };
        queue_at(5, true);
        assert_eq!(queue_at(5, false), Duration::ZERO);
        queue_at(15, false);
        assert_eq!(queue_at(1, false), Duration::from_secs(1));
    }

    /// The others folded two blocks just as the cut began. The region learns of that first, and then
    /// replays what they did without it, before it sees any of its backlog folded.
    #[test]
    fn folds_from_the_start_of_a_cut_do_not_set_the_pace_after_it() {
        let file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 1, 1);
        let mut allocator = Allocator::new(&Cluster::new(file).unwrap(), Region(0));
        let (mut log, mut gateway) =
            (LogUsage::default(), Scheduler::new(Instant::ZERO, 1, 1 << 30));
        let mut blocks = Tape::open(TapeId::Folds, &RecoveredDisk::empty(), 0);
        // Seals a block every 10 ms. Returns how many writes were admitted.
        let mut offer = |during_ms: Range<u64>, is_cut_off: bool, folded: u64| {
            let (mut admitted, mut sealed) = (0, 0);
            for ms in during_ms.map(|ms| ms + 1) {
                let now = Instant::ZERO + Duration::from_millis(ms);
                for _ in 0..WRITES_PER_MS {
                    let mut claim = Claim::new(Class::Write);
                    claim.add(Resource::Shared(Shared::Link), WRITE_BYTES as f64);
                    admitted += u64::from(gateway.admit(now, &mut claim));
                }
                if ms.is_multiple_of(10) {
                    let [from, to] = [std::mem::replace(&mut sealed, admitted), admitted]
                        .map(|it| StripeLength { bytes: it * WRITE_BYTES, ..Default::default() });
                    let growth = vec![StripeGrowth { stripe: Stripe(0), from, to }];
                    let block = codec::encode(&Block { growth, ..Block::default() });
                    blocks.extend(vec![block], &mut DiskQueue::default());
                }
                log.observe(now, blocks.committed(), BlockNumber(folded));
                if ms.is_multiple_of(100) {
                    let inputs = LogInputs {
                        leads: false,
                        is_cut_off,
                        entries: 0,
                        round_trip: Duration::from_millis(120),
                    };
                    log.end_round(now, inputs);
                    let usage = |it| (it == Shared::Link).then_some(log.link);
                    let demands = [(0, gateway.end_round(now))].into();
                    gateway.on_grant(now, &allocator.allocate(usage, &demands, &[])[&0]);
                }
            }
            admitted
        };
        offer(0..10_000, true, 0);
        assert_eq!(offer(10_000..20_000, true, 0), 10_000 * WRITES_PER_MS, "cut off");
        let (admitted, offered) = (offer(20_000..23_000, false, 2), 3_000 * WRITES_PER_MS);
        assert!(admitted > offered / 4, "writers were all but stopped: {admitted} of {offered}");
    }
}
