//! A workload brought to the size of one run.

use std::time::Duration;

use anyhow::{Result, ensure};
use meridian_freight::{EntityKind, Freight};
use meridian_model::durations;
use meridian_planner::ExpectedLoad;

use super::{MOST_SECONDS, ScheduledFault, Workload};
use crate::bench::schedule::Operation;

#[derive(Clone, Copy, Debug)]
pub struct Scale {
    pub load: f64,
    /// Overrides `load` for the counts of shipments and containers.
    pub data: Option<f64>,
    pub duration_s: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct RunPlan {
    /// The times, sizes, shares and ranges, which are not scaled.
    pub workload: Workload,
    pub scale: f64,
    pub data_scale: f64,
    pub duration: Duration,
    pub freight: Freight,
    /// How many of the freight's containers are hot at any time.
    pub hot_containers: u64,
    /// For each region, its share of the traffic. These add up to exactly 1.
    pub shares: Vec<f64>,
    /// For each region, the clients that write and read.
    pub depots: Vec<u64>,
    /// For each region, the clients that transact.
    pub dispatchers: Vec<u64>,
    pub subscribers: u64,
    pub watchers: u64,
    rates: [f64; Operation::ALL.len()],
}

impl RunPlan {
    pub fn new(workload: Workload, scale: Scale) -> Result<Self> {
        let (load, data) = (scale.load, scale.data.unwrap_or(scale.load));
        let seconds = scale.duration_s.unwrap_or(workload.duration_s);
        ensure!([load, data].iter().all(|s| *s > 0.0 && *s <= 1e3), "a scale must be above 0");
        ensure!(seconds > 0.0 && seconds <= MOST_SECONDS, "the duration must be above 0");

        let Workload { updates, transactions, reads, regions, .. } = &workload;
        let hot_scale = if transactions.hot_unscaled { 1.0 } else { load };
        let hot_containers = count(transactions.hot_containers, hot_scale).max(1);
        let mut containers = count(workload.data.containers, data).max(1);
        if transactions.hot_unscaled || hot_containers >= containers {
            containers += hot_containers;
        }
        let shipments = count(workload.data.shipments, data).max(1);
        let freight = Freight::new(workload.recipe(shipments, containers))?;

        let total: f64 = regions.share.iter().sum();
        let shares: Vec<f64> = regions.share.iter().map(|share| share / total).collect();
        let transactions_per_s = |scale| scaled(transactions.per_s, scale);
        let rates = Operation::ALL.map(|operation| match operation {
            Operation::Write => {
                let per_write = attributes_per_write(&workload, &freight);
                scaled(updates.attributes_per_s, load) / per_write / updates.writes_per_call as f64
            }
            Operation::Cold => transactions_per_s(load) * (1.0 - transactions.hot_share),
            Operation::Hot => transactions_per_s(hot_scale) * transactions.hot_share,
            Operation::Get => scaled(reads.gets_per_s, load),
            Operation::Search => scaled(reads.searches_per_s, load),
            Operation::History => scaled(reads.histories_per_s, load),
        });
        Ok(Self {
            scale: load,
            data_scale: data,
            duration: durations::seconds(seconds),
            freight,
            hot_containers,
            depots: apportion(count(updates.clients, load), &shares),
            dispatchers: apportion(count(transactions.clients, load), &shares),
            subscribers: match count(reads.subscribers, load) {
                0 => 0,
                some => some.max(shares.len() as u64),
            },
            watchers: count(reads.watchers, load),
            shares,
            rates,
            workload,
        })
    }

    /// Operations a second over all regions, outside any burst.
    pub fn rate(&self, operation: Operation) -> f64 {
        self.rates[operation as usize]
    }

    /// For the planner, outside any burst.
    pub fn load(&self) -> ExpectedLoad {
        let whole = self.workload.load(1.0);
        ExpectedLoad {
            transactions: self.rate(Operation::Cold) + self.rate(Operation::Hot),
            entities: whole.entities * self.data_scale,
            ..whole.scaled(self.scale)
        }
    }

    pub fn total_rate(&self) -> f64 {
        self.rates.iter().sum()
    }

    pub fn regions(&self) -> &[String] {
        &self.workload.regions.names
    }

    pub fn clients(&self) -> u64 {
        self.depots.iter().chain(&self.dispatchers).sum::<u64>() + self.subscribers + self.watchers
    }

    /// Those that start before the load ends.
    pub fn faults(&self) -> impl Iterator<Item = &ScheduledFault> {
        self.workload.faults.iter().filter(|fault| fault.at_s < self.duration.as_secs_f64())
    }

    /// The first time, from `at` on, that lies in no fault and no burst.
    pub fn calm_from(&self, at: Duration) -> Duration {
        let bursts = self.workload.bursts.iter().map(|burst| (burst.at_s, burst.for_s));
        let spans: Vec<_> = (bursts.chain(self.faults().map(|fault| (fault.at_s, fault.for_s))))
            .map(|(at_s, for_s)| at_s..at_s + for_s)
            .collect();
        let mut calm_s = at.as_secs_f64();
        while let Some(span) = spans.iter().find(|span| span.contains(&calm_s)) {
            calm_s = span.end;
        }
        durations::seconds(calm_s).min(self.duration)
    }

    /// The same plan, with its regions in the order of a cluster's.
    pub fn in_order(mut self, regions: &[String]) -> Result<Self> {
        let place = |name| self.regions().iter().position(|own| own == name);
        let order: Vec<usize> = regions.iter().filter_map(place).collect();
        ensure!(
            order.len() == regions.len() && order.len() == self.regions().len(),
            "the workload's regions are {:?}, but the cluster's are {regions:?}",
            self.regions()
        );
        self.shares = order.iter().map(|at| self.shares[*at]).collect();
        self.depots = order.iter().map(|at| self.depots[*at]).collect();
        self.dispatchers = order.iter().map(|at| self.dispatchers[*at]).collect();
        self.workload.regions.names = regions.into();
        Ok(self)
    }

    /// The hot set is a run of containers, and moves on to the next run. This is the `nth`
    /// container from its start at a time in the load; those past the hot count are cold.
    pub fn container(&self, at: Duration, nth: u64) -> u64 {
        let every = self.workload.transactions.hot_moves_every_s;
        let moves = if every > 0.0 { (at.as_secs_f64() / every) as u128 } else { 0 };
        let containers = u128::from(self.freight.count(EntityKind::Container));
        ((moves % containers * u128::from(self.hot_containers) + u128::from(nth)) % containers)
            as u64
    }
}

/// Rounds up, but not for the error in a product such as 0.07 × 100.
fn scaled(figure: f64, scale: f64) -> f64 {
    (figure * scale * (1.0 - 1e-13)).ceil()
}

fn count(figure: u64, scale: f64) -> u64 {
    scaled(figure as f64, scale) as u64
}

/// Shares clients out among the regions, with at least one in each.
fn apportion(clients: u64, shares: &[f64]) -> Vec<u64> {
    let (mut covered, mut assigned) = (0.0, 0);
    let portion = |share: &f64| {
        covered += share;
        let portion = ((covered * clients as f64).round() as u64).saturating_sub(assigned).max(1);
        assigned += portion;
        portion
    };
    shares.iter().map(portion).collect()
}

/// The mean, allowing for containers having fewer attributes than a write may ask for.
fn attributes_per_write(workload: &Workload, freight: &Freight) -> f64 {
    let (least, most) = workload.updates.attributes_per_write;
    let mean = |kind| {
        let total: usize = (least..=most).map(|n| n.min(freight.plain_attributes(kind))).sum();
        total as f64 / (most - least + 1) as f64
    };
    let hot = workload.updates.on_hot_containers;
    hot * mean(EntityKind::Container) + (1.0 - hot) * mean(EntityKind::Shipment)
}
