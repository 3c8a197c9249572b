//! Gives each of a region's roles a machine.
//!
//! No machine gets two replicas of one group, two copies of one shard, or two gateways. Each role goes
//! where it adds the least pressure. That gives the largest machines to the hubs, which choose
//! first, and puts the roles that need disk beside those that need cores.

use meridian_model::cluster::RoleName;
use meridian_model::{Shard, StoreKind, Stripe};

use crate::demand::Model;
use crate::strain::{pressure, worst};
use crate::{Brief, Demand, Limit, Part, Shape, Size};

/// A machine that has a role's chief correspondent is chosen unless it is this many times worse.
const FONDNESS: f64 = 1.5;
/// With this many machines for each hub, the hubs run alone, so that nothing is ahead of their syncs.
const MACHINES_TO_SPARE: usize = 4;

/// What one machine has been dealt.
#[derive(Clone, Debug)]
pub struct Hand {
    pub size: Size,
    pub roles: Vec<(RoleName, Part)>,
    pub demand: Demand,
}

impl Hand {
    pub fn strain(&self, limit: Limit) -> f64 {
        limit.strain(&self.demand, self.size)
    }

    pub(crate) fn is_past(&self, limit: Limit) -> bool {
        self.strain(limit) > 1.0
    }

    pub(crate) fn is_lone_hub(&self) -> bool {
        matches!(self.roles[..], [(_, Part::Hub)])
    }

    pub(crate) fn add(&mut self, role: RoleName, part: Part, demand: Demand) {
        self.roles.push((role, part));
        self.demand = self.demand + demand;
    }

    fn has(&self, role: RoleName) -> bool {
        self.roles.iter().any(|(held, _)| *held == role)
    }
}

/// There must be a machine for each replica, copy and gateway.
pub(crate) fn deal(brief: &Brief, shape: Shape, regions: usize, machines: &[Size]) -> Vec<Hand> {
    let model = Model::new(brief, shape, regions, machines.len());
    let empty = |size: &Size| Hand { size: *size, roles: Vec::new(), demand: Demand::default() };
    let mut hands: Vec<Hand> = machines.iter().map(empty).collect();
    let smallest = *machines.iter().min().expect("a region has machines");
    let mut parts = vec![Part::Hub, Part::Express, Part::Stripe, Part::Gateway];
    parts.extend(StoreKind::ALL.map(Part::Store));
    // Large pieces first, so that small ones fill the gaps.
    let bulk = |part: &Part| worst(&model.demand(*part), smallest);
    parts[3..].sort_by(|a, b| bulk(b).total_cmp(&bulk(a)));
    let is_roomy = machines.len() >= MACHINES_TO_SPARE * usize::from(brief.replicas);
    for part in parts {
        let demand = model.demand(part);
        for (role, friend) in roles(brief, shape, (regions, machines.len()), part) {
            let cost = |hand: &Hand| {
                let after = pressure(&(hand.demand + demand), hand.size);
                let added = after - pressure(&hand.demand, hand.size);
                if friend.is_some_and(|friend| hand.has(friend)) { added / FONDNESS } else { added }
            };
            let free = hands.iter_mut().filter(|hand| !hand.has(role));
            let priced = free.map(|hand| ((is_roomy && hand.is_lone_hub(), cost(hand)), hand));
            let cheapest = priced.min_by(|a, b| a.0.partial_cmp(&b.0).expect("costs are numbers"));
            let (_, hand) = cheapest.expect("the machines were counted");
            hand.add(role, part, demand);
        }
    }
    hands
}

/// Every replica or copy of a part, each with the role that it exchanges the most with.
fn roles(
    brief: &Brief,
    shape: Shape,
    (regions, machines): (usize, usize),
    part: Part,
) -> Vec<(RoleName, Option<RoleName>)> {
    let (distinct, each): (Vec<_>, u16) = match part {
        Part::Hub => (vec![(RoleName::Hub, None)], brief.replicas.into()),
        Part::Express => (vec![(RoleName::Gateway, Some(RoleName::Hub))], shape.express),
        Part::Gateway => (vec![(RoleName::Gateway, None)], shape.ordinary),
        Part::Stripe => {
            let replica = |stripe| (RoleName::Stripe(Stripe(stripe)), Some(RoleName::Hub));
            ((0..shape.stripes).map(replica).collect(), brief.replicas.into())
        }
        Part::Store(kind) => {
            let shards = shape.shards.of(kind);
            let feed = |shard| RoleName::Stripe(Stripe(shard / (shards / shape.stripes)));
            let copy = |shard| (RoleName::Store(kind, Shard(shard)), Some(feed(shard)));
            ((0..shards).map(copy).collect(), brief.copies_of(kind, regions, machines).into())
        }
    };
    distinct.into_iter().flat_map(|role| std::iter::repeat_n(role, each.into())).collect()
}
