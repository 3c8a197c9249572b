//! The blocks that a hub holds: its own region's as a sequencer replica, and the others' as mirrors.

use meridian_log::{RegionLog, Sequencer};
use meridian_model::{BlockNumber, Cluster, Origin, Peer, Region};
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::records::FoldLayout;
use meridian_replication::{
    CommittedTape, DiskQueue, Mirror, Publisher, RaftGroup, Tape, TapeSource,
};

use crate::{RoleBudget, lanes_from};

/// Every region's log, as this hub holds it.
pub(super) struct RegionLogs {
    pub(super) sequencer: Sequencer,
    pub(super) publisher: Publisher,
    /// One for each region; `None` for this one.
    pub(super) mirrors: Vec<Option<Mirror>>,
    /// For each region, see [`meridian_log::RegionLog::ready`].
    pub(super) ready: Vec<BlockNumber>,
}

impl RegionLogs {
    pub(super) fn open(
        cluster: &Cluster,
        me: Peer,
        sequencers: RaftGroup,
        disk: &RecoveredDisk,
        budget: RoleBudget,
    ) -> Self {
        let home = me.region();
        let mirror = |region| {
            let blocks = TapeId::Blocks(Origin::first(region));
            let tape = Tape::open(blocks, disk, budget.tail_bytes);
            let sources = block_sources(cluster, me, region);
            Mirror::new(tape, Publisher::regional(blocks, home), sources)
        };
        let sequencer = Sequencer::new(sequencers, home, cluster);
        Self {
            publisher: Publisher::regional(TapeId::Blocks(sequencer.origin()), home),
            sequencer,
            mirrors: cluster.regions().map(|it| (it != home).then(|| mirror(it))).collect(),
            ready: vec![BlockNumber::ZERO; cluster.regions().len()],
        }
    }

    pub(super) fn of(&self, region: usize) -> CommittedTape<'_> {
        match &self.mirrors[region] {
            Some(mirror) => mirror.tape.committed(),
            None => self.sequencer.group.committed(),
        }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = CommittedTape<'_>> {
        (0..self.mirrors.len()).map(|region| self.of(region))
    }

    /// The region's log, in the epoch that this hub holds it.
    pub(super) fn origin(&self, region: Region) -> Origin {
        Origin { region, epoch: self.of(region.index()).epoch() }
    }

    /// Gives up each copy that is of another branch than the certified folds. Their verdict batches
    /// stand in for the blocks that they name, and the gate has relied on no later block of it.
    pub(super) fn drop_lost_tails(&mut self, certified: &FoldLayout, disk: &mut DiskQueue) {
        let named = certified.folded.iter().zip(&certified.fingerprints);
        for ((mirror, ready), (last, fingerprint)) in
            self.mirrors.iter_mut().zip(&mut self.ready).zip(named)
        {
            let Some(mirror) = mirror else { continue };
            let (blocks, through) = (mirror.tape.committed(), last.number.into());
            let is_lost = mirror.is_stuck_before(through) || blocks.differs(through, *fingerprint);
            if is_lost && blocks.epoch() == last.origin.epoch {
                mirror.skip_to(through, *fingerprint, disk);
                *ready = BlockNumber::ZERO;
            }
        }
    }

    /// After a blackout, a sequencer that lacks a member has no leader to say which of its blocks are
    /// committed, and only a fold can give a moving hub back. So the gate then opens for those that
    /// other regions have copied, since no other is shipped.
    pub(super) fn admitting_copied_blocks<'a>(
        &self,
        region: Region,
        log: RegionLog<'a>,
    ) -> RegionLog<'a> {
        let is_own = self.mirrors[region.index()].is_none();
        match is_own.then(|| self.sequencer.group.copied_while_leaderless()).flatten() {
            Some(copied) if copied > log.blocks.head() => {
                // It still folds only what it has.
                let limit = Some(log.limit.map_or(log.ready, |it| it.min(log.ready)));
                RegionLog { ready: copied.into(), limit, ..log }
            }
            _ => log,
        }
    }

    pub(super) fn own_tape(&self) -> TapeId {
        TapeId::Blocks(self.sequencer.origin())
    }

    pub(super) fn mirror(&mut self, tape: TapeId) -> Option<&mut Mirror> {
        self.mirrors.iter_mut().flatten().find(|mirror| mirror.tape.id() == tape)
    }
}

/// A hub prefers to copy a remote log from the leader that seals it. Each block has waited for that
/// machine already, and any other is one more that might stall. Next come the origin's other hubs,
/// a third region, and this region.
fn block_sources(cluster: &Cluster, me: Peer, origin: Region) -> Vec<TapeSource> {
    let (home, lane) = (me.region(), me.lane().unwrap_or_default());
    let source = |peer: Peer| match peer.region() {
        region if region == origin => TapeSource::ranked(peer, 1).or_as_leader(0),
        region if region != home => TapeSource::ranked(peer, 2),
        _ => TapeSource::ranked(peer, 3),
    };
    let in_lane = |lane| cluster.regions().map(move |region| Peer::Hub { region, lane });
    lanes_from(cluster, lane).flat_map(in_lane).filter(|hub| *hub != me).map(source).collect()
}
