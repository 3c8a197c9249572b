//! Where every log ended at one moment. A purge waits until all have been trimmed past there.
//!
//! It is not enough to be trimmed past an erasure. A later transaction's pre-read may have the erased
//! values, and so may a backlog that has yet to be merged.

use meridian_model::{Cluster, FoldNumber, Index, Peer, Stripe};
use serde::{Deserialize, Serialize};

use crate::status::Status;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogCut {
    pub fold: FoldNumber,
    /// For each region.
    blocks: Vec<Index>,
    /// For each stripe, and then each region.
    batches: Vec<Vec<Index>>,
}

impl LogCut {
    /// Every hub and stripe replica must be among the `roles`.
    pub fn of<'a>(cluster: &Cluster, roles: impl Iterator<Item = (Peer, &'a Status)>) -> Self {
        let blocks = vec![Index::ZERO; cluster.regions().len()];
        let batches = vec![blocks.clone(); cluster.stripes().len()];
        let mut cut = Self { fold: FoldNumber::ZERO, blocks, batches };
        for (peer, status) in roles {
            let (ends, own) = match (peer, status) {
                (_, Status::Hub(hub)) => {
                    cut.fold = cut.fold.max(hub.merger.committed.into()).max(hub.certified.fold);
                    (&mut cut.blocks, &hub.sequencer)
                }
                (Peer::Stripe { stripe, .. }, Status::Stripe(replica)) => {
                    (&mut cut.batches[stripe.index()], &replica.group)
                }
                _ => continue,
            };
            let end = &mut ends[peer.region().index()];
            *end = own.committed.max(*end);
        }
        cut
    }

    /// Where one hub's own tapes end, given the heads of its tapes of each region's blocks.
    pub fn of_hub(fold: FoldNumber, heads: impl Iterator<Item = Index>) -> Self {
        Self { fold, blocks: heads.collect(), batches: Vec::new() }
    }

    /// The same for a stripe replica's batches.
    pub fn of_stripe(fold: FoldNumber, stripe: Stripe, heads: impl Iterator<Item = Index>) -> Self {
        let mut batches = vec![Vec::new(); stripe.index()];
        batches.push(heads.collect());
        Self { fold, blocks: Vec::new(), batches }
    }

    /// Whether a hub's tapes of each region's blocks start past it, given their bases.
    pub fn is_before_blocks(&self, bases: impl Iterator<Item = Index>) -> bool {
        are_past(&self.blocks, bases)
    }

    /// The same for a stripe replica's batches.
    pub fn is_before_batches(&self, stripe: Stripe, bases: impl Iterator<Item = Index>) -> bool {
        self.batches.get(stripe.index()).is_some_and(|ends| are_past(ends, bases))
    }
}

fn are_past(ends: &[Index], bases: impl Iterator<Item = Index>) -> bool {
    bases.enumerate().all(|(region, base)| ends.get(region).is_some_and(|end| *end <= base))
}
