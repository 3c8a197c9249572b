//! Serves each stripe its part of the rulings.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use meridian_model::{Cluster, Entry, FoldNumber, Index, Instant, Peer, codec};
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::{self, Ruling, Share};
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
        let shares: Vec<Bytes> = split(&self.cluster, ruling).iter().map(codec::encode).collect();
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

    pub(super) fn is_strained(&self) -> bool {
        self.publisher.strained().next().is_some()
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
            None => codec::encode(&split(self.cluster, &records::read(ruling))[stripe.index()]),
        };
        let rulings = { self.rulings }.read_for(reader, first, max_bytes);
        (first.0..).zip(&rulings).map(share_of).collect()
    }
}

/// One share for each stripe.
fn split(cluster: &Cluster, ruling: &Ruling) -> Vec<Share> {
    let Ruling { layout, horizon, verdicts, import } = ruling;
    let empty = Share {
        after: layout.after,
        through: layout.through,
        time: layout.time,
        horizon: *horizon,
        import: import.clone(),
        ..Share::default()
    };
    let mut shares = vec![empty; cluster.stripes().len()];
    layout.runs.iter().for_each(|run| shares[run.growth.stripe.index()].runs.push(*run));
    for verdict in verdicts {
        for write in &verdict.writes {
            let entries = &mut shares[cluster.stripe_of(&write.entity).index()].entries;
            match entries.last_mut().filter(|entry| entry.position == verdict.position) {
                Some(entry) => entry.writes.push(write.clone()),
                None => entries.push(Entry {
                    position: verdict.position,
                    origin: verdict.origin,
                    id: verdict.stamp.id.public(),
                    writes: vec![write.clone()],
                }),
            }
        }
    }
    shares
}
