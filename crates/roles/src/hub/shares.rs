//! Serves each stripe its part of the rulings.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::{Cluster, FoldNumber, Index, Instant, Peer, Stripe, Write, codec};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::{self, Ruling, Verdict};
use meridian_protocol::{Effect, Flow};
use meridian_replication::{Decided, Publisher, Reel};

/// The latest rulings are kept split, since every stripe is about to want them.
const SPLIT_RULINGS: usize = 16;
pub(crate) const SPLIT_BYTES: usize = 8 << 20;

pub(super) struct Shares {
    cluster: Arc<Cluster>,
    publisher: Publisher,
    split: VecDeque<(FoldNumber, Vec<Bytes>)>,
    split_bytes: usize,
}

impl Shares {
    pub(super) fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            cluster,
            publisher: Publisher::new(TapeId::Shares),
            split: VecDeque::new(),
            split_bytes: 0,
        }
    }

    pub(super) fn requested(&mut self, now: Instant, from: Peer, flow: &Flow) {
        self.publisher.requested(now, from, flow);
    }

    pub(super) fn learn(&mut self, fold: FoldNumber, ruling: &Ruling) {
        let weight = |shares: &[Bytes]| shares.iter().map(Bytes::len).sum::<usize>();
        let shares = split(&self.cluster, ruling);
        self.split_bytes += weight(&shares);
        while (self.split.len() == SPLIT_RULINGS || self.split_bytes > SPLIT_BYTES)
            && let Some((_, oldest)) = self.split.pop_front()
        {
            self.split_bytes -= weight(&oldest);
        }
        self.split.push_back((fold, shares));
    }

    pub(super) fn tick(&mut self, now: Instant, rulings: Decided<'_>, effects: &mut Vec<Effect>) {
        let mut reel = ShareReel { cluster: &self.cluster, split: &self.split, rulings };
        self.publisher.tick(now, &mut reel, effects);
    }

    pub(super) fn queues(&self) -> impl Iterator<Item = (Peer, Duration)> {
        self.publisher.queues()
    }

    pub(super) fn wake_at(&self) -> Instant {
        self.publisher.wake_at()
    }
}

struct ShareReel<'a> {
    cluster: &'a Cluster,
    split: &'a VecDeque<(FoldNumber, Vec<Bytes>)>,
    rulings: Decided<'a>,
}

impl Reel for ShareReel<'_> {
    fn extent(&self) -> (Index, Index) {
        self.rulings.extent()
    }

    fn read_for(&mut self, reader: Peer, first: Index, max_bytes: usize) -> Vec<Bytes> {
        let Peer::Stripe { stripe, .. } = reader else {
            unreachable!("only stripes follow shares")
        };
        let share_of = |(fold, ruling): (u64, &Bytes)| match self
            .split
            .iter()
            .rfind(|(split, _)| split.0 == fold)
        {
            Some((_, shares)) => shares[stripe.index()].clone(),
            None => split(self.cluster, &records::read(ruling)).swap_remove(stripe.index()),
        };
        let rulings = { self.rulings }.read_for(reader, first, max_bytes);
        (first.0..).zip(&rulings).map(share_of).collect()
    }
}

/// The encoding of each stripe's [`Share`](records::Share). Every write of every transaction passes
/// through here, so it is encoded from where it lies. The test has the obvious way.
fn split(cluster: &Cluster, ruling: &Ruling) -> Vec<Bytes> {
    let Ruling { layout, horizon, verdicts, import } = ruling;
    let mut parts: Vec<Vec<(&Verdict, &Write)>> = vec![Vec::new(); cluster.stripes().len()];
    for verdict in verdicts {
        for write in &verdict.writes {
            parts[cluster.stripe_of(&write.entity).index()].push((verdict, write));
        }
    }
    let mut buffer = Vec::new();
    let share = |(stripe, part): (Stripe, Vec<(&Verdict, &Write)>)| {
        let runs = Vec::from_iter(layout.runs.iter().filter(|run| run.growth.stripe == stripe));
        let entries = part.chunk_by(|a, b| a.0.position == b.0.position);
        let start = (layout.after, layout.through, layout.time, horizon, runs);
        buffer.clear();
        // A list is encoded as its length, and then its items.
        codec::encode_into(&(start, entries.clone().count()), &mut buffer);
        for writes in entries {
            let Verdict { position, origin, stamp, .. } = writes[0].0;
            codec::encode_into(&(position, origin, stamp.id.public(), writes.len()), &mut buffer);
            writes.iter().for_each(|(_, write)| codec::encode_into(write, &mut buffer));
        }
        codec::encode_into(import, &mut buffer);
        Bytes::copy_from_slice(&buffer)
    };
    cluster.stripes().zip(parts).map(share).collect()
}

#[cfg(test)]
mod tests {
    use meridian_model::api::Stamp;
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{ClusterId, Entry, Origin, Outcome, Position, Region, RequestId};
    use meridian_protocol::Ticket;
    use meridian_protocol::records::{Caller, Growth, Layout, Length, Mark, Run, Share};

    use super::*;

    fn verdict(nth: u64) -> Verdict {
        let changes = [("slot", None)].into_iter().collect();
        let write = Write { entity: "".into(), removed: nth == 3, changes };
        let write = |part| Write { entity: format!("e/{nth}/{part}").into(), ..write.clone() };
        let client = ["desk", "\0gateway"][nth as usize % 2].into();
        Verdict {
            position: Position(nth),
            origin: Region(1),
            caller: Caller { gateway: 0, ticket: Ticket(nth), bid: None },
            stamp: Stamp::new(RequestId { client, sequence: nth }, 0),
            result: Ok(Outcome::Committed { position: Position(nth) }),
            writes: (0..nth % 7).map(write).collect(),
        }
    }

    #[test]
    fn each_stripe_is_given_its_own_runs_and_writes() {
        let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 3)).unwrap();
        let growth = Growth { stripe: Stripe(1), from: Length::default(), to: Length::default() };
        let run = Run { origin: Origin::first(Region(0)), growth, first: Position(2) };
        let (after, through) = (Position(1), Position(400));
        let ruling = Ruling {
            layout: Layout { after, through, runs: vec![run], ..Layout::default() },
            horizon: Mark { fold: FoldNumber(7), position: after },
            verdicts: (2..=400).map(verdict).collect(),
            import: Some("recipe".into()),
        };
        for (stripe, share) in cluster.stripes().zip(split(&cluster, &ruling)) {
            let entry = |Verdict { position, origin, stamp, mut writes, .. }| {
                writes.retain(|write| cluster.stripe_of(&write.entity) == stripe);
                (!writes.is_empty()).then(|| Entry {
                    position,
                    origin,
                    id: stamp.id.public(),
                    writes,
                })
            };
            let Ruling { layout, horizon, verdicts, import } = ruling.clone();
            let runs = Vec::from_iter((stripe == Stripe(1)).then_some(run));
            let entries = verdicts.into_iter().filter_map(entry).collect();
            let time = layout.time;
            let wanted = Share { after, through, time, horizon, runs, entries, import };
            assert_eq!(records::read::<Share>(&share), wanted);
        }
    }
}
