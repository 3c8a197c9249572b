//! Most or all of the copies of one thing fall behind together, while the rest of the cluster is healthy.
//!
//! Faults that strike machines seldom do that. It is when the rules about spare copies are needed:
//! see [`crate::oracle`].

use std::time::Duration;

use meridian_model::{Peer, Region, Stripe};
use meridian_protocol::Message;
use meridian_protocol::disk::TapeId;

use crate::faults::Nemesis;
use crate::tasks::Sim;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LaggingCopies {
    /// Every copy of one shard stops applying, except in one region.
    Shard,
    /// Only one of a stripe's remote replicas gets a region's batches.
    Mirrors,
    /// No replica of one stripe receives the certifiers' screen requests, so the verdict batches fall behind
    /// the folds.
    Screens,
    /// No replica of one stripe gets its commit batches, so the hubs must keep their verdict batches.
    CommitBatches,
}

/// Longer than the two windows that even a tiny budget keeps anyway.
const LEAST: Duration = Duration::from_secs(4);

pub(crate) async fn run(sim: &Sim, nemesis: &Nemesis, lagging: LaggingCopies, span: Duration) {
    let (cluster, mut rng) = (&sim.plan.cluster, sim.rng());
    let span = span.max(LEAST);
    let home = Region(rng.below(cluster.regions().len()) as u8);
    let chosen = Stripe(rng.below(cluster.stripes().len()) as u16);
    let replicas = cluster
        .peers()
        .filter(|peer| matches!(peer, Peer::Stripe { stripe, .. } if *stripe == chosen));
    match lagging {
        LaggingCopies::Shard => {
            let shard = |peer: Peer| match peer {
                Peer::Store { kind, shard, .. } => Some((kind, shard)),
                _ => None,
            };
            let held = Some(rng.pick(&cluster.peers().filter_map(shard).collect::<Vec<_>>()));
            let copies =
                cluster.peers().filter(|peer| shard(*peer) == held && peer.region() != home);
            nemesis
                .hold(&Vec::from_iter(copies), span, World::hold_store, World::release_store)
                .await;
        }
        LaggingCopies::Mirrors => {
            let mut remote: Vec<Peer> = replicas.filter(|peer| peer.region() != home).collect();
            if !remote.is_empty() {
                remote.remove(rng.below(remote.len()));
            }
            remote.iter().for_each(|peer| sim.world().starve(*peer, Some(home)));
            sim.sleep(span).await;
            remote.iter().for_each(|peer| sim.world().starve(*peer, None));
        }
        LaggingCopies::Screens | LaggingCopies::CommitBatches => {
            let is_lost: fn(&Message) -> bool = match lagging {
                LaggingCopies::Screens => |message| matches!(message, Message::ScreenRequest(_)),
                _ => |message| matches!(message, Message::Tape(TapeId::CommitBatches, _)),
            };
            let replicas: Vec<Peer> = replicas.collect();
            replicas.iter().for_each(|peer| sim.world().drop_messages(*peer, is_lost));
            sim.sleep(span).await;
            replicas.iter().for_each(|peer| sim.world().drop_messages(*peer, |_| false));
        }
    }
}
