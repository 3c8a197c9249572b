//! The batches that a stripe replica holds: its own region's as a member of the stripe's group, and
//! the others' as mirrors.

use bytes::Bytes;
use meridian_log::{StripeLog, Witnesses};
use meridian_model::{Cluster, Index, Origin, Peer, Region};
use meridian_protocol::Paces;
use meridian_protocol::disk::{Recovered, TapeId};
use meridian_protocol::records::Run;
use meridian_replication::{Decided, Group, Mirror, Publisher, Tape};

use super::peers::batch_source;
use super::unpacked::Unpacked;
use crate::Budget;

/// Every region's batches, as this replica holds them.
pub(super) struct Batches {
    pub(super) log: StripeLog,
    pub(super) publisher: Publisher,
    /// One for each region; `None` for this one.
    pub(super) mirrors: Vec<Option<Mirror>>,
    pub(super) unpacked: Unpacked,
    /// At the last two heartbeats, older first.
    pub(super) had_crossed: [Index; 2],
}

/// Whether the batches that some runs name can be read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stock {
    Held,
    /// They were trimmed before this replica could copy them.
    Gone,
    Awaited,
}

impl Batches {
    pub(super) fn open(
        cluster: &Cluster,
        me: Peer,
        mut group: Group,
        peers: &[Peer],
        disk: &Recovered,
        budget: Budget,
    ) -> Self {
        let (home, witnesses) = (me.region(), Witnesses::among(peers.iter().copied(), me));
        let tape_of = |region| TapeId::Batches(Origin::first(region));
        let mirror = |origin| {
            Mirror::new(
                Tape::open(tape_of(origin), disk, budget.tail_bytes),
                Publisher::regional(tape_of(origin), home),
                peers.iter().map(|peer| batch_source(*peer, home, origin)),
            )
        };
        group.await_sequencer();
        Self {
            publisher: Publisher::regional(tape_of(home).in_epoch(group.epoch()), home),
            unpacked: Unpacked::default(),
            had_crossed: [Index::ZERO; 2],
            log: StripeLog::new(group, witnesses, Paces::of(cluster)).in_cluster(cluster),
            mirrors: cluster
                .regions()
                .map(|region| (region != home).then(|| mirror(region)))
                .collect(),
        }
    }

    /// Lets the sequencer have the batches that another region has received, if there is another.
    /// A follower does so a heartbeat late. Only the leader has their keys, and if a block took them
    /// without, the judges would have to ask the screens about every read of this stripe.
    pub(super) fn release(&mut self) {
        let leads = self.log.group.leading().is_some();
        self.log.release(if leads { self.crossed() } else { self.had_crossed[0] });
    }

    pub(super) fn heartbeat(&mut self) {
        self.had_crossed = [self.had_crossed[1], self.crossed()];
    }

    fn crossed(&self) -> Index {
        let (group, is_alone) = (&self.log.group, self.mirrors.len() == 1);
        if is_alone { group.decided().head() } else { self.publisher.crossed().max(group.copied()) }
    }

    pub(super) fn of(&self, region: Region) -> Decided<'_> {
        match &self.mirrors[region.index()] {
            Some(mirror) => mirror.tape.decided(),
            None => self.log.group.decided(),
        }
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Decided<'_>> {
        (0..self.mirrors.len() as u8).map(|region| self.of(Region(region)))
    }

    /// The region's log, in the epoch that this replica holds it.
    pub(super) fn origin(&self, region: Region) -> Origin {
        Origin { region, epoch: self.of(region).epoch() }
    }

    pub(super) fn own_tape(&self) -> TapeId {
        self.log.group.decided().offer().tape
    }

    pub(super) fn stock(&self, runs: &[Run]) -> Stock {
        let stock = |Run { origin, growth, .. }: &Run| {
            if origin.region.index() >= self.mirrors.len() {
                return Stock::Gone;
            }
            match self.of(origin.region) {
                // It may hold other batches under the same numbers.
                held if origin.epoch > held.epoch() => Stock::Awaited,
                held if Index::from(growth.to.batches) > held.head() => Stock::Awaited,
                held if Index::from(growth.from.batches) < held.base() => Stock::Gone,
                _ => Stock::Held,
            }
        };
        runs.iter().map(stock).max().unwrap_or(Stock::Held)
    }

    /// The unpacked batches of a run that is [`Stock::Held`].
    pub(super) fn in_run(&self, run: &Run) -> impl Iterator<Item = Bytes> + use<'_> {
        let (after, through) = (run.growth.from.batches.into(), run.growth.to.batches.into());
        self.of(run.origin.region).between(after, through).map(|record| self.unpacked.of(record))
    }
}
