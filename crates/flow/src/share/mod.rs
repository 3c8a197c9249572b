//! Shares each resource's usable rate among a region's gateways.
//!
//! Classes are served in order, after each has had a small floor, and each aims at a queue of its own.
//! Within a class, shares are max-min fair: among regions, and then among a region's gateways. What a class could have had, and did
//! not ask for, is divided equally too, so that a gateway can start on a new load before its demand
//! has been heard.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use meridian_model::{Cluster, Region};
use serde::{Deserialize, Serialize};

use crate::{Capacity, Class, Shared, Usage};

/// In the order of [`Class::ALL`].
pub type ByClass<T> = [T; Class::ALL.len()];
pub(crate) type ByShared<T> = [T; Shared::ALL.len()];

/// So much a second of each shared resource, for each class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rates(ByShared<ByClass<u32>>);

impl Index<(Shared, Class)> for Rates {
    type Output = u32;

    fn index(&self, (resource, class): (Shared, Class)) -> &u32 {
        &self.0[resource as usize][class as usize]
    }
}

impl IndexMut<(Shared, Class)> for Rates {
    fn index_mut(&mut self, (resource, class): (Shared, Class)) -> &mut u32 {
        &mut self.0[resource as usize][class as usize]
    }
}

impl Rates {
    pub fn sum<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        all.fold(Self::default(), |mut sum, rates| {
            let pairs = sum.0.as_flattened_mut().iter_mut().zip(rates.0.as_flattened());
            pairs.for_each(|(sum, rate)| *sum = sum.saturating_add(*rate));
            sum
        })
    }
}

/// What one gateway may start, until it hears otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub rates: Rates,
    /// How much of a very large call is saved up for before it starts. The rest is a debt. Gateways
    /// are given different parts, so that they do not all start one at the same moment.
    pub prepaid_percent: u8,
    /// The standing queue between a verdict and the key-value stores. It is only for the metrics.
    pub queue: Duration,
}

/// A shared resource as one hub sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceStatus {
    pub resource: Shared,
    /// In the units of `usage.done`.
    pub capacity: u32,
    pub usage: Usage,
}

#[derive(Debug)]
pub struct Allocator {
    /// What each class may use together with those above it.
    capacities: ByShared<ByClass<Capacity>>,
    gateways_at_home: usize,
    gateways: usize,
}

impl Allocator {
    pub fn new(cluster: &Cluster, home: Region) -> Self {
        Self {
            capacities: Shared::ALL.map(|resource| {
                let each = Class::ALL.map(|class| Capacity::new(resource.profile(cluster, class)));
                if resource.has_many_machines() {
                    each.map(Capacity::trusting_queues)
                } else {
                    each
                }
            }),
            gateways_at_home: cluster.gateways(home).len(),
            gateways: cluster.regions().map(|region| cluster.gateways(region).len()).sum(),
        }
    }

    /// Keeps what has been measured.
    pub fn configure(&mut self, cluster: &Cluster, home: Region) {
        let old = std::mem::replace(self, Self::new(cluster, home)).capacities;
        let pairs = self.capacities.as_flattened_mut().iter_mut().zip(old.as_flattened());
        pairs.for_each(|(new, old)| new.inherit(old));
    }

    /// Runs one round, and returns a grant for each gateway at `home`. Those are their demands, and
    /// `abroad` has the sum for each other region. A resource with no `usage` is taken to be idle,
    /// but is not probed.
    pub fn allocate(
        &mut self,
        usage: impl Fn(Shared) -> Option<Usage>,
        home: &BTreeMap<u16, Rates>,
        abroad: &[Rates],
    ) -> BTreeMap<u16, Grant> {
        let regions = [&[Rates::sum(home.values())], abroad].concat();
        let mut granted = vec![Rates::default(); home.len()];
        for resource in Shared::ALL {
            let regions = if resource.is_regional() { &regions[..1] } else { &regions[..] };
            let demand = |class| move |rates: &Rates| f64::from(rates[(resource, class)]);
            let wanted = Class::ALL.map(|class| regions.iter().map(demand(class)).sum::<f64>());
            let usage = usage(resource);
            let capacities = &mut self.capacities[resource as usize];
            let mut so_far = 0.0;
            for (capacity, wanted) in capacities.iter_mut().zip(wanted) {
                so_far += wanted;
                capacity.renew(usage.unwrap_or_default(), usage.map_or(0.0, |_| so_far));
            }
            let shares = among_classes(capacities.each_ref(), wanted);
            let users = if resource.is_regional() { self.gateways_at_home } else { self.gateways };
            for (class, Share { share, spare, floor }) in Class::ALL.into_iter().zip(shares) {
                // So a modest caller beside a flood does not wait for its demand to be heard.
                let least = floor / users as f64;
                let for_region = fair_level(share, regions.iter().map(demand(class)));
                let level = fair_level(for_region, home.values().map(demand(class)));
                for (rates, wanted) in granted.iter_mut().zip(home.values().map(demand(class))) {
                    let rate = least.max(wanted.min(level) + spare / users as f64);
                    rates[(resource, class)] = rate.ceil() as u32;
                }
            }
        }
        let has_bulk = |demand: &Rates| Shared::ALL.iter().any(|it| demand[(*it, Class::Bulk)] > 0);
        let (with_bulk, mut ranks) = (home.values().filter(|it| has_bulk(it)).count(), 0..);
        let queues = [Shared::Stripes, Shared::KvApply].map(|it| self.capacity(it).queue());
        let grant = |((gateway, demand), rates): ((&u16, &Rates), Rates)| {
            let rank = has_bulk(demand).then(|| ranks.next()).flatten();
            let prepaid_percent = rank.map_or(100, |rank| 100 * rank / with_bulk) as u8;
            (*gateway, Grant { rates, prepaid_percent, queue: queues[0].saturating_add(queues[1]) })
        };
        home.iter().zip(granted).map(grant).collect()
    }

    pub fn status(&self, resource: Shared) -> ResourceStatus {
        let own = self.capacity(resource);
        ResourceStatus { resource, capacity: own.get() as u32, usage: own.usage() }
    }

    fn capacity(&self, resource: Shared) -> &Capacity {
        &self.capacities[resource as usize][Class::Write as usize]
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Share {
    pub share: f64,
    /// How much more the class would have had, if it had asked.
    pub spare: f64,
    /// What it has whatever the others want.
    floor: f64,
}

pub(crate) fn among_classes(
    capacities: ByClass<&Capacity>,
    wanted: ByClass<f64>,
) -> ByClass<Share> {
    let floors = capacities.map(|it| it.floor_of(it.usable()));
    let mut given: f64 = floors.iter().zip(wanted).map(|(floor, wanted)| floor.min(wanted)).sum();
    std::array::from_fn(|class| {
        let (floor, wanted) = (floors[class], wanted[class]);
        given -= floor.min(wanted);
        let most = floor.max(capacities[class].usable() - given);
        let share = wanted.min(most);
        given += share;
        Share { share, spare: most - share, floor }
    })
}

/// The most that any one demand gets, when `total` is shared max-min fairly.
pub(crate) fn fair_level(mut total: f64, demands: impl Iterator<Item = f64> + Clone) -> f64 {
    if demands.clone().sum::<f64>() <= total {
        return f64::INFINITY;
    }
    let mut unmet = Vec::from_iter(demands);
    unmet.sort_by(|a, b| b.total_cmp(a));
    while let [_, .., least] = unmet[..]
        && least <= total / unmet.len() as f64
    {
        total -= least;
        unmet.pop();
    }
    total / unmet.len() as f64
}
