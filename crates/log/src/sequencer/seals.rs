//! Tells a stripe's leader which blocks hold the writes that wait there for a regional ack.
//!
//! The ack's bookmark names a block. A later one would cover other clients' writes too, which may
//! be lost though this one is not. So the answer is always exact, and comes from the blocks' headers.
//!
//! A new write is in the last block in which its stripe grew, which is kept in memory. A resend's
//! may be anywhere in a backlog, and is searched for a little in each turn.

use meridian_model::{Index, Origin, Peer, SealedBlock, Stripe, StripeOffset};
use meridian_protocol::records::StripeGrowth;
use meridian_protocol::{BootId, Seal, StripeReport};
use meridian_replication::CommittedTape;

use crate::BlockHeader;

/// The most headers that one stripe's search reads in a turn.
const WINDOW: u64 = 32;

/// What one stripe is owed.
#[derive(Clone, Default)]
pub(super) struct SealAnnouncer {
    /// The last block in which the stripe grew, if this boot has applied it.
    last: Option<Seal>,
    /// The stripe's leader, while something waits there, and how far it has been answered.
    awaiting: Option<((Peer, BootId), Option<StripeOffset>)>,
    /// The first write that waits, unless it has been answered since.
    awaited: Option<StripeOffset>,
    search: Option<SealSearch>,
}

impl SealAnnouncer {
    pub(super) fn on_growth(&mut self, block: SealedBlock, growth: &StripeGrowth) {
        self.last = Some(seal(block, growth));
    }

    pub(super) fn on_report(&mut self, from: Peer, report: &StripeReport) {
        let StripeReport { boot, awaits_seal, first_awaited: first, .. } = *report;
        (self.awaiting, self.awaited) = (awaits_seal.then_some(((from, boot), None)), first);
        self.search.take_if(|search| Some(search.offset) != first);
    }

    pub(super) fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub(super) fn forget_waiter(&mut self) {
        (self.awaiting, self.awaited, self.search) = (None, None, None);
    }

    /// What to send now, and to whom, given that `blocks` cover the stripe's writes through `sealed`.
    pub(super) fn announce(
        &mut self,
        blocks: CommittedTape<'_>,
        (origin, stripe): (Origin, Stripe),
        sealed: StripeOffset,
    ) -> Option<((Peer, BootId), Vec<Seal>)> {
        let (leader, sent) = self.awaiting.as_mut()?;
        if let Some(offset) = self.awaited.take_if(|offset| *offset <= sealed)
            && self.search.is_none()
            && self.last.is_none_or(|last| offset <= last.after)
        {
            self.search = Some(SealSearch::new(offset, blocks));
        }
        let found = self.search.as_mut().and_then(|it| it.step(blocks, origin, stripe));
        self.search.take_if(|_| found.is_some());
        let has_grown = sent.replace(sealed) != Some(sealed);
        let mut seals = found.unwrap_or_default();
        seals.extend(self.last.filter(|_| has_grown));
        (has_grown || !seals.is_empty()).then_some((*leader, seals))
    }
}

/// Gallops back from the end of the tape, and then bisects. A block names only the stripes that
/// grew, so each probe reads on until it meets one that names this stripe.
#[derive(Clone)]
struct SealSearch {
    offset: StripeOffset,
    /// The block is after the first of these, and no later than the second.
    bounds: (Index, Index),
    stride: u64,
    /// The probe has read the blocks after the first of these, through the second.
    probe: (Index, Index),
}

impl SealSearch {
    fn new(offset: StripeOffset, blocks: CommittedTape<'_>) -> Self {
        let (bounds, probe) = ((blocks.base(), blocks.head()), Default::default());
        let mut search = Self { offset, bounds, stride: 2, probe };
        search.begin_probe();
        search
    }

    fn begin_probe(&mut self) {
        let (after, through) = self.bounds;
        self.stride = self.stride.saturating_mul(2);
        let start = Index(through.0 - self.stride.min((through - after).div_ceil(2)));
        self.probe = (start, start);
    }

    /// Once it is over: the block, with those around it. None if it has been trimmed. It is then
    /// folded, and the stripe answers with the write's position.
    fn step(&mut self, blocks: CommittedTape<'_>, log: Origin, of: Stripe) -> Option<Vec<Seal>> {
        let (after, through) = self.bounds;
        if after.max(blocks.base()) >= through {
            return Some(Vec::new());
        }
        let read_after = self.probe.1.max(blocks.base());
        self.probe.1 = through.min(read_after + WINDOW);
        let numbers = (read_after.next().0..).map(Index);
        let seal_in = |(number, block): (Index, bytes::Bytes)| {
            let BlockHeader { sealer, growth, .. } = BlockHeader::of(&block);
            let block = SealedBlock { origin: log, number: number.into(), sealer };
            growth.iter().find(|it| it.stripe == of).map(|growth| seal(block, growth))
        };
        let read = numbers.zip(blocks.between(read_after, self.probe.1));
        let seals: Vec<Seal> = read.filter_map(seal_in).collect();
        match seals.first().zip(seals.last()) {
            None if self.probe.1 < through => return None,
            Some((_, last)) if last.through < self.offset => self.bounds.0 = self.probe.1,
            Some((first, _)) if first.after < self.offset => return Some(seals),
            _ => self.bounds.1 = self.probe.0,
        }
        self.begin_probe();
        None
    }
}

fn seal(block: SealedBlock, growth: &StripeGrowth) -> Seal {
    Seal { block, after: growth.from.writes, through: growth.to.writes }
}
