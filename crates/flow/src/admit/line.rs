//! One class's access to one resource at one gateway: a bucket that fills at the granted rate, perhaps
//! a limit on how much its calls may hold at once, and a queue.

use std::collections::BTreeMap;

use meridian_model::Instant;

use crate::admit::wait_queue::WaitQueue;
use crate::capacity::resource::CLASS_FLOOR;
use crate::share::{ByClass, ByShared, Share, among_classes};
use crate::{Bucket, Capacity, Class, Profile, ROUND, Rates, Resource, Shared, Usage, smooth};

/// A gateway asks for this multiple of what it has lately used, so that a steady load never waits.
const HEADROOM: f64 = 1.25;

pub(crate) type LineId = (Class, Resource);

#[derive(Default)]
pub(crate) struct Line {
    pub bucket: Bucket,
    pub held: f64,
    pub queue: WaitQueue,
    /// In this round.
    pub used: f64,
    used_per_s: f64,
    /// What calls have given back in this round, once for each
    /// [flight time](crate::Scheduler::set_thread_busy) that they were allowed.
    pub released: f64,
    pub released_per_s: f64,
}

impl Line {
    /// Returns its demand, if its waiting calls lack `backlog`.
    fn end_round(&mut self, seconds: f64, backlog: f64) -> f64 {
        smooth(&mut self.used_per_s, std::mem::take(&mut self.used) / seconds);
        smooth(&mut self.released_per_s, std::mem::take(&mut self.released) / seconds);
        self.queue.end_round(seconds);
        HEADROOM * self.used_per_s + (self.bucket.debt() + backlog) / (2 * ROUND).as_secs_f64()
    }
}

/// A resource that is not [`Shared`]. The gateway is its own allocator for these.
struct LocalResource {
    lines: ByClass<Line>,
    capacity: Capacity,
    /// What it reported last in this round, and how many of the gateway's own queries it has answered.
    usage: Usage,
    answered: usize,
}

impl Default for LocalResource {
    fn default() -> Self {
        let profile = Profile {
            largest_step: crate::capacity::LARGEST_STEP,
            target: 2 * ROUND,
            start: 200e3,
            least: 25.0,
            floor: CLASS_FLOOR,
            deepest_cut: 0.5,
            is_timed: false,
        };
        let (lines, usage, answered) = Default::default();
        Self { lines, capacity: Capacity::new(profile), usage, answered }
    }
}

#[derive(Default)]
pub(crate) struct Lines {
    shared: ByShared<ByClass<Line>>,
    local: BTreeMap<Resource, Box<LocalResource>>,
}

impl Lines {
    /// `None` if it has never been used.
    pub(crate) fn get(&self, (class, resource): LineId) -> Option<&Line> {
        let lines = match resource {
            Resource::Shared(shared) => &self.shared[shared as usize],
            _ => &self.local.get(&resource)?.lines,
        };
        Some(&lines[class as usize])
    }

    pub(crate) fn get_mut(&mut self, (class, resource): LineId) -> &mut Line {
        let lines = match resource {
            Resource::Shared(shared) => &mut self.shared[shared as usize],
            _ => &mut self.local.entry(resource).or_default().lines,
        };
        &mut lines[class as usize]
    }

    pub(crate) fn set_rates(&mut self, now: Instant, rates: &Rates) {
        for (resource, lines) in Shared::ALL.into_iter().zip(&mut self.shared) {
            for (class, line) in Class::ALL.into_iter().zip(lines) {
                line.bucket.set_rate(now, rates[(resource, class)].into());
            }
        }
    }

    pub(crate) fn on_answers(&mut self, resource: Resource, answers: usize, usage: Usage) {
        if let Some(local) = self.local.get_mut(&resource) {
            (local.answered, local.usage) = (local.answered + answers, usage);
        }
    }

    /// Shares out each shard's reads, at one of a region's `gateways`, and returns the demand for the
    /// shared resources.
    pub(crate) fn end_round(
        &mut self,
        (now, seconds): (Instant, f64),
        gateways: usize,
        backlog: &BTreeMap<LineId, f64>,
    ) -> Rates {
        let demand = |resource, lines: &mut ByClass<Line>| {
            Class::ALL.map(|class| {
                let backlog = backlog.get(&(class, resource)).copied().unwrap_or_default();
                lines[class as usize].end_round(seconds, backlog)
            })
        };
        for (resource, local) in &mut self.local {
            let (wanted, usage) = (demand(*resource, &mut local.lines), local.usage);
            let Resource::Reads(..) = resource else { continue };
            // Each gateway scales its own use by the store's, and may always have an equal share.
            let own = (local.answered as f64 / seconds) as u32;
            let done = own.max(usage.done / gateways as u32);
            (local.answered, local.usage) = Default::default();
            local.capacity.renew(Usage { done, ..usage }, wanted.iter().sum());
            let shares = among_classes([&local.capacity; _], wanted);
            for (line, Share { share, spare, .. }) in local.lines.iter_mut().zip(shares) {
                line.bucket.set_rate(now, share + spare);
            }
        }
        let mut rates = Rates::default();
        for (resource, lines) in Shared::ALL.into_iter().zip(&mut self.shared) {
            let wanted = Class::ALL.into_iter().zip(demand(Resource::Shared(resource), lines));
            wanted.for_each(|(class, per_s)| rates[(resource, class)] = per_s.round() as u32);
        }
        rates
    }
}
