//! Seals a region's blocks: the proposals that have arrived, and how far each stripe has grown.
//!
//! A block names only what its stripes have committed and released, so a sealed block is a durable prefix of
//! the regional log. A stripe that is silent simply does not grow, and holds nobody up.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_model::{
    Attributes, BlockId, Index, Instant, LogTime, Origin, Peer, Region, Stripe, codec, cost,
};
use meridian_protocol::records::{
    self, Block, EpochEnd, Proposal, Proposals, StripeGrowth, StripeLength,
};
use meridian_protocol::{
    CorrelationId, DenialReason, Effect, Message, SendTo, StripeReport, Submission,
};
use meridian_replication::{DiskQueue, RaftGroup};
use serde::{Deserialize, Serialize};

use crate::pacer::{self, Pacer};
use crate::{BlockHeader, RecentKeys};

/// The least time between blocks when somebody waits on a proposal, and when only stripes grew.
const INTERVAL: Duration = Duration::from_millis(3);
const QUIET_INTERVAL: Duration = Duration::from_millis(12);
const UNSEALED_BLOCKS: u64 = 4;
/// A block takes proposals until they [cost](BlockHeader::cost) this much.
const BLOCK_BYTES: usize = 2 << 20;
pub(crate) const MOST_BLOCK_BYTES: usize = BLOCK_BYTES + cost::MAX_COST + Proposal::FREE_BYTES;
/// While this much waits for a block, proposals are refused. Heavy ones cannot bring that about:
/// they join the queue only while it is shorter than a block.
const QUEUE_BYTES: usize = 32 << 20;
/// The most that a leader holds of proposals.
pub const PROPOSALS_BYTES: usize = QUEUE_BYTES + pacer::BYTES;
const MOST_STRIPE_BYTES: u64 = 1 << 56;

/// What the blocks so far add up to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SealedTotals {
    time: LogTime,
    lengths: Vec<StripeLength>,
    entries: u64,
}

type Barriers = BTreeMap<Peer, Vec<CorrelationId>>;

#[derive(Default)]
struct SequencerLeader {
    term: u64,
    /// The lengths in the last block proposed.
    lengths: Vec<StripeLength>,
    /// Heavy proposals, until they may join the queue.
    pacer: Pacer<Box<Proposal>>,
    queue: VecDeque<Proposal>,
    queue_bytes: usize,
    /// The proposals that have left the queue.
    sealed: u64,
    barriers: Barriers,
    unsealed_barriers: VecDeque<(Index, Barriers)>,
    time: LogTime,
    sealed_at: Instant,
}

impl SequencerLeader {
    fn enqueue(&mut self, proposal: Proposal) {
        self.queue_bytes += proposal.budget as usize;
        self.queue.push_back(proposal);
    }

    /// When a heavy proposal may next join the queue.
    fn next_release(&self) -> Instant {
        if self.queue_bytes < BLOCK_BYTES { self.pacer.wake_at() } else { Instant::NEVER }
    }
}

#[derive(Clone, Default)]
struct StripeProgress {
    /// What may be sealed.
    length: StripeLength,
    /// Of the last writes of that.
    keys: RecentKeys,
    /// Its leader, while a regional ack waits there; and what that leader was last told.
    awaiting: Option<(Peer, Option<StripeLength>)>,
}

pub struct Sequencer {
    pub group: RaftGroup,
    region: Region,
    attributes: Attributes,
    applied: Index,
    sum: SealedTotals,
    stripes: Vec<StripeProgress>,
    lead: Option<SequencerLeader>,
}

impl Sequencer {
    pub fn new(group: RaftGroup, region: Region, stripes: usize, attributes: Attributes) -> Self {
        let mut sequencer = Self {
            group,
            region,
            attributes,
            applied: Index::ZERO,
            sum: SealedTotals {
                lengths: vec![StripeLength::default(); stripes],
                ..SealedTotals::default()
            },
            stripes: vec![StripeProgress::default(); stripes],
            lead: None,
        };
        sequencer.apply();
        sequencer
    }

    pub fn origin(&self) -> Origin {
        Origin { region: self.region, epoch: self.group.epoch() }
    }

    /// Gives up a log that has been closed, and is a blank replica of the next.
    pub fn enter_next_epoch(&mut self, epoch_end: &EpochEnd, now: Instant, disk: &mut DiskQueue) {
        let stripes = (0..).map(Stripe).take(self.stripes.len());
        let lengths = stripes.map(|stripe| epoch_end.length(stripe)).collect();
        self.sum = SealedTotals { lengths, entries: epoch_end.entries, time: LogTime::ZERO };
        (self.applied, self.lead) = (epoch_end.last.number.into(), None);
        self.stripes.fill(StripeProgress::default());
        self.group.enter_next_epoch(epoch_end.last.origin.next().epoch, now, disk);
        self.group.install_initial_checkpoint(self.applied, codec::encode(&self.sum), now, disk);
    }

    /// The entries in all sealed blocks.
    pub fn entries(&self) -> u64 {
        self.sum.entries
    }

    /// For each stripe, what the sealed blocks cover.
    pub fn lengths(&self) -> &[StripeLength] {
        &self.sum.lengths
    }

    /// How many proposals this leader has taken, and how many it has put in blocks.
    pub fn proposals(&self) -> (u64, u64) {
        let count = |lead: &SequencerLeader| (lead.sealed + lead.queue.len() as u64, lead.sealed);
        self.lead.as_ref().map(count).unwrap_or_default()
    }

    pub fn on_report(&mut self, from: Peer, stripe: Stripe, report: &StripeReport) {
        let news = &mut self.stripes[stripe.index()];
        // What is sealed is there for ever, so a length that no stripe can have is left out.
        let StripeLength { batches, writes, bytes, control_records } = report.released;
        let last = news.length;
        let is_possible = writes >= last.writes
            && (last.bytes..MOST_STRIPE_BYTES).contains(&bytes)
            && writes.0 <= bytes
            && control_records <= batches.0;
        if batches > last.batches && is_possible {
            news.keys.extend(writes - last.writes, &report.keys);
            news.length = report.released;
        }
        if report.leads.is_some() {
            news.awaiting = report.awaits_seal.then_some((from, None));
        }
    }

    /// With `full`, the disk has no room, and only barriers are taken.
    pub fn submit(
        &mut self,
        from: Peer,
        submissions: Vec<Submission>,
        full: bool,
        effects: &mut Vec<Effect>,
    ) {
        let denial =
            if self.lead.is_some() { DenialReason::Overloaded } else { DenialReason::NotLeader };
        let mut refused = Vec::new();
        for submission in submissions {
            match (submission, &mut self.lead) {
                (Submission::Barrier(correlation_id), Some(lead))
                    if lead.queue_bytes < QUEUE_BYTES =>
                {
                    lead.queue_bytes += cost::ATTRIBUTE_OVERHEAD;
                    lead.barriers.entry(from).or_default().push(correlation_id);
                }
                (Submission::Proposal(mut proposal), Some(lead))
                    if !full && lead.queue_bytes < QUEUE_BYTES =>
                {
                    proposal.budget = proposal.budget.min(cost::MAX_COST as u32);
                    let (sender, cost) =
                        ((from, proposal.caller.correlation_id), proposal.budget as usize);
                    if let Some(light) = lead.pacer.hold(sender, cost, proposal) {
                        lead.enqueue(*light);
                    }
                }
                (Submission::Barrier(correlation_id), _) => refused.push(correlation_id),
                (Submission::Proposal(proposal), _) => refused.push(proposal.caller.correlation_id),
            }
        }
        if !refused.is_empty() {
            effects.send(from, Message::Refused(refused, denial));
        }
    }

    pub fn tick(&mut self, now: Instant, disk: &mut DiskQueue, effects: &mut Vec<Effect>) {
        self.group.tick(now, |_| true, disk, effects);
        self.apply();
        // What a lost lead had queued is dropped: gateways resend when the leader changes.
        let term = self.group.leading();
        if term != self.lead.as_ref().map(|lead| lead.term) {
            let SealedTotals { time, lengths, .. } = self.sum.clone();
            self.lead = term.map(|term| SequencerLeader {
                term,
                lengths,
                time,
                ..SequencerLeader::default()
            });
        }
        while let Some(lead) = self.lead.as_mut().filter(|lead| now >= lead.next_release())
            && let Some((_, heavy)) = lead.pacer.release(now)
        {
            lead.enqueue(*heavy);
        }
        if now >= self.next_seal() {
            self.seal(now);
            self.group.flush(disk, effects);
        }
        self.announce(effects);
    }

    pub fn wake_at(&self) -> Instant {
        let release = self.lead.as_ref().map_or(Instant::NEVER, SequencerLeader::next_release);
        self.group.wake_at().min(self.next_seal()).min(release)
    }

    pub fn checkpoint(&mut self, disk: &mut DiskQueue) {
        self.group.checkpoint(self.applied, codec::encode(&self.sum), disk);
    }

    fn apply(&mut self) {
        let blocks = self.group.committed();
        if let Some(state) = blocks.restore(&mut self.applied) {
            self.sum = records::read(state);
        }
        for block in blocks.between(self.applied, blocks.head()) {
            let outline = BlockHeader::of(&block);
            self.sum.time = self.sum.time.max(outline.time);
            self.sum.entries += outline.entries();
            for StripeGrowth { stripe, from, to } in outline.growth {
                let length = &mut self.sum.lengths[stripe.index()];
                assert_eq!(*length, from, "a regional log has no gap and no repeat");
                *length = to;
            }
            self.applied += 1;
        }
    }

    fn next_seal(&self) -> Instant {
        let Some(lead) = self.lead.as_ref().filter(|_| self.group.has_room(UNSEALED_BLOCKS)) else {
            return Instant::NEVER;
        };
        if !lead.queue.is_empty() || !lead.barriers.is_empty() {
            lead.sealed_at + INTERVAL
        } else if growth(&lead.lengths, &self.stripes).next().is_some() {
            lead.sealed_at + QUIET_INTERVAL
        } else {
            Instant::NEVER
        }
    }

    fn seal(&mut self, now: Instant) {
        let lead = self.lead.as_mut().expect("only a leader seals");
        let growth: Vec<StripeGrowth> = growth(&lead.lengths, &self.stripes).collect();
        growth.iter().for_each(|grown| lead.lengths[grown.stripe.index()] = grown.to);
        let keys = |grown: &StripeGrowth| {
            self.stripes[grown.stripe.index()].keys.take_last(grown.writes())
        };
        let keys = growth.iter().map(keys).collect();
        let (mut count, mut budget) = (0, 0);
        while budget as usize + count * Proposal::FREE_BYTES < BLOCK_BYTES
            && let Some(proposal) = lead.queue.get(count)
        {
            (count, budget) = (count + 1, budget + u64::from(proposal.budget));
        }
        let proposals = Proposals::pack(lead.queue.drain(..count), &self.attributes);
        lead.sealed += count as u64;
        lead.queue_bytes = lead.queue.iter().map(|proposal| proposal.budget as usize).sum();
        lead.time = lead.time.advanced(now - lead.sealed_at);
        lead.sealed_at = now;
        let index = self.group.propose(crate::record(&Block {
            time: lead.time,
            growth,
            budget,
            proposals,
            keys,
        }));
        if !lead.barriers.is_empty() {
            lead.unsealed_barriers.push_back((index, std::mem::take(&mut lead.barriers)));
        }
    }

    /// Tells those who wait on a block that it is sealed.
    fn announce(&mut self, effects: &mut Vec<Effect>) {
        let block = BlockId { origin: self.origin(), number: self.applied.into() };
        let sealed = |(index, _): &mut (Index, Barriers)| *index <= self.applied;
        while let Some(lead) = &mut self.lead
            && let Some((_, barriers)) = lead.unsealed_barriers.pop_front_if(sealed)
        {
            for (gateway, correlation_ids) in barriers {
                effects.send(gateway, Message::BarrierPassed(correlation_ids, block));
            }
        }
        for (news, length) in self.stripes.iter_mut().zip(&self.sum.lengths) {
            if let Some((leader, told)) = &mut news.awaiting
                && told.replace(*length) != Some(*length)
            {
                effects.send(*leader, Message::Sealed { block, length: *length });
            }
            // A follower answers each report once, in case the two leaders cannot talk.
            news.awaiting.take_if(|_| self.lead.is_none());
        }
    }
}

fn growth<'a>(
    sealed: &'a [StripeLength],
    news: &'a [StripeProgress],
) -> impl Iterator<Item = StripeGrowth> + 'a {
    let stripes = (0..).map(Stripe).zip(sealed.iter().zip(news));
    let all =
        stripes.map(|(stripe, (from, news))| StripeGrowth { stripe, from: *from, to: news.length });
    all.filter(|growth| growth.to.batches > growth.from.batches)
}
