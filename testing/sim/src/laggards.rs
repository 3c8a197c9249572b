//! Most or all of the copies of one thing fall behind together, while the rest of the cluster is well.
//!
//! Faults that strike machines seldom do that. It is when the rules about spare copies are needed:
//! see [`crate::oracle`].

use std::time::Duration;

use meridian_model::{Peer, Region, Stripe};
use meridian_protocol::disk::TapeId;
use meridian_protocol::{Message, Order};

use crate::faults::Nemesis;
use crate::tasks::Sim;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Laggards {
    /// Every copy of one shard stops applying, except in one region.
    Shard,
    /// Only one of a stripe's replicas abroad gets a region's batches.
    Mirrors,
    /// No replica of one stripe hears the judges' questions, so the rulings fall behind the folds.
    Screens,
    /// No replica of one stripe gets its shares, so the hubs must keep their rulings.
    Shares,
}

/// Longer than the two windows that even a tiny budget keeps anyway.
const LEAST: Duration = Duration::from_secs(4);

pub(crate) async fn tell(sim: &Sim, nemesis: &Nemesis, laggards: Laggards, span: Duration) {
    let (cluster, mut dice) = (&sim.plan.cluster, sim.dice());
    let span = span.max(LEAST);
    let home = Region(dice.below(cluster.regions().len()) as u8);
    let chosen = Stripe(dice.below(cluster.stripes().len()) as u16);
    let replicas = cluster
        .peers()
        .filter(|peer| matches!(peer, Peer::Stripe { stripe, .. } if *stripe == chosen));
    match laggards {
        Laggards::Shard => {
            let shard = |peer: Peer| match peer {
                Peer::Store { kind, shard, .. } => Some((kind, shard)),
                _ => None,
            };
            let held = Some(dice.pick(&cluster.peers().filter_map(shard).collect::<Vec<_>>()));
            let copies =
                cluster.peers().filter(|peer| shard(*peer) == held && peer.region() != home);
            let hold = |world: &mut World, peer| world.order(peer, Order::Hold(true));
            let free = |world: &mut World, peer| world.order(peer, Order::Hold(false));
            nemesis.hold(&copies.collect::<Vec<_>>(), span, hold, free).await;
        }
        Laggards::Mirrors => {
            let mut abroad: Vec<Peer> = replicas.filter(|peer| peer.region() != home).collect();
            if !abroad.is_empty() {
                abroad.remove(dice.below(abroad.len()));
            }
            abroad.iter().for_each(|peer| sim.world().starve(*peer, Some(home)));
            sim.sleep(span).await;
            abroad.iter().for_each(|peer| sim.world().starve(*peer, None));
        }
        Laggards::Screens | Laggards::Shares => {
            let is_lost: fn(&Message) -> bool = match laggards {
                Laggards::Screens => |message| matches!(message, Message::Ask(_)),
                _ => |message| matches!(message, Message::Flow(TapeId::Shares, _)),
            };
            let replicas: Vec<Peer> = replicas.collect();
            replicas.iter().for_each(|peer| sim.world().deafen(*peer, is_lost));
            sim.sleep(span).await;
            replicas.iter().for_each(|peer| sim.world().deafen(*peer, |_| false));
        }
    }
}
