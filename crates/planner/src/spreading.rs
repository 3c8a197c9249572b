//! The layout that uses every machine, and gives all of them but the hubs' the same work.
//!
//! If there are enough machines, the hubs have the first to themselves. The others, the workers,
//! stand in a ring. A stripe's replicas are neighbours in it, and the middle one has the stores that
//! the stripe feeds. Every worker has a gateway.

use meridian_model::cluster::{RoleName, Shards};
use meridian_model::{Bucket, Shard, StoreKind, Stripe};

use crate::demand::Model;
use crate::shaping::{MOST_GATEWAYS, MOST_STRIPES};
use crate::{Brief, Demand, Hand, Part, Shape, Size};

/// How busy its work may keep a role's one thread, which needs room to catch up at several times
/// its usual rate. Messages are left out, since splitting a role does not spare it those.
const BUSIEST_THREAD: f64 = 0.3;

/// The fewest stripes and shards that go evenly round the workers, and leave no thread too busy.
pub(crate) fn shape(brief: &Brief, fewest_stripes: u16, regions: usize, machines: usize) -> Shape {
    let workers = machines - first_worker(brief, machines);
    // In the smallest region every machine has a replica of every stripe, however few there are.
    let is_smallest = machines == usize::from(brief.replicas);
    let step = if is_smallest { 1 } else { workers.min(MOST_STRIPES.into()) as u16 };
    let ordinary = workers.min(MOST_GATEWAYS) as u16;
    let with = |stripes| Shape { stripes, shards: Shards::each(stripes), express: 0, ordinary };
    let is_too_busy = |shape, part| {
        Model::new(brief, shape, regions, machines).demand(part).work > BUSIEST_THREAD
    };
    let mut shape = with(fewest_stripes.max(1).next_multiple_of(step));
    while is_too_busy(shape, Part::Stripe) && shape.stripes + step <= MOST_STRIPES {
        shape = with(shape.stripes + step);
    }
    for kind in StoreKind::ALL {
        while is_too_busy(shape, Part::Store(kind))
            && shape.shards.of(kind) + shape.stripes <= Bucket::COUNT
        {
            shape.add_shards(kind);
        }
    }
    shape
}

/// There must be a machine for each replica and copy.
pub(crate) fn deal(brief: &Brief, shape: Shape, regions: usize, machines: &[Size]) -> Vec<Hand> {
    let model = Model::new(brief, shape, regions, machines.len());
    let empty = |size: &Size| Hand { size: *size, roles: Vec::new(), demand: Demand::default() };
    let mut hands: Vec<Hand> = machines.iter().map(empty).collect();
    let (replicas, first) = (usize::from(brief.replicas), first_worker(brief, machines.len()));
    let workers = machines.len() - first;
    let worker = |nth: usize| first + nth % workers;
    let mut give = |machine: usize, role, part| hands[machine].add(role, part, model.demand(part));

    (0..replicas).for_each(|machine| give(machine, RoleName::Hub, Part::Hub));
    for nth in 0..workers.min(MOST_GATEWAYS) {
        give(worker(nth), RoleName::Gateway, Part::Gateway);
    }
    for stripe in 0..shape.stripes {
        let leftmost = usize::from(stripe) + workers - replicas / 2;
        for nth in leftmost..leftmost + replicas {
            give(worker(nth), RoleName::Stripe(Stripe(stripe)), Part::Stripe);
        }
    }
    // One shard of each stripe in turn, so that the shards go round the ring in step with the stripes.
    let shards = StoreKind::ALL.into_iter().flat_map(|kind| {
        let each = shape.shards.of(kind) / shape.stripes;
        let round = move |nth| (0..shape.stripes).map(move |at| (kind, Shard(at * each + nth)));
        (0..each).flat_map(round)
    });
    for (nth, (kind, shard)) in shards.enumerate() {
        for copy in 0..brief.copies_of(kind, regions, machines.len()).into() {
            give(worker(nth + copy), RoleName::Store(kind, shard), Part::Store(kind));
        }
    }
    hands
}

/// The hubs run alone if that leaves a worker for each replica and copy.
fn first_worker(brief: &Brief, machines: usize) -> usize {
    let hubs = usize::from(brief.replicas);
    if machines >= hubs + brief.fewest_machines() { hubs } else { 0 }
}
