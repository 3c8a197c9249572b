//! Chooses how many of each role there are: the fewest that fit their machines.
//!
//! Every further stripe, shard or gateway adds messages, so nothing is split for its own sake.
//! Smaller pieces pack better, though, and so several grains are offered for the dealer to try.

use meridian_model::cluster::Shards;
use meridian_model::{Bucket, StoreKind};

use crate::demand::Model;
use crate::{Brief, Part, Shape, Size, strain};

/// The share of its machine that one role may take.
const GRAINS: [f64; 5] = [1.0, 0.85, 0.7, 0.55, 0.4];
/// Shards come in multiples of the stripes, so a few more stripes may waste less.
const SPARE_STRIPES: u16 = 2;
pub(crate) const MOST_STRIPES: u16 = 256;
pub(crate) const MOST_GATEWAYS: usize = 1_000;
/// Of each kind, so that one can fail.
const FEWEST_GATEWAYS: u16 = 2;
/// With fewer machines, a gateway on each serves all calls.
const FEWEST_FOR_EXPRESS: usize = 7;

pub(crate) struct Shaper<'a> {
    brief: &'a Brief,
    regions: usize,
    /// Largest first.
    machines: Vec<Size>,
    cores: u16,
}

impl<'a> Shaper<'a> {
    pub(crate) fn new(brief: &'a Brief, regions: usize, machines: &[Size]) -> Self {
        let mut machines = machines.to_vec();
        machines.sort_unstable_by(|a, b| b.cmp(a));
        let cores = machines.iter().fold(0, |sum: u16, size| sum.saturating_add(size.cores));
        Self { brief, regions, machines, cores }
    }

    pub(crate) fn candidates(&self) -> Vec<Shape> {
        let mut shapes = Vec::new();
        for grain in GRAINS {
            let fits = |shape: &Shape| {
                self.fits(*shape, Part::Stripe, grain) && self.model(*shape).link_share() <= 1.0
            };
            let most = (self.cores / u16::from(self.brief.replicas)).clamp(1, MOST_STRIPES);
            let all = (1..=most).map(|stripes| self.with_stripes(stripes, grain));
            let least = all.clone().find(fits).map_or(most, |shape| shape.stripes);
            // Where no count fits, the machines are few, and the fewest messages may be best.
            let tried = (least..=most.min(least + SPARE_STRIPES)).chain([1]);
            for shape in tried.map(|stripes| self.with_stripes(stripes, grain)) {
                if !shapes.contains(&shape) {
                    shapes.push(shape);
                }
            }
        }
        shapes
    }

    fn with_stripes(&self, stripes: u16, grain: f64) -> Shape {
        let replicas = u16::from(self.brief.replicas);
        let few = Shape { stripes, shards: Shards::each(stripes), express: 0, ordinary: replicas };
        let few = self.with_shards(few, grain);
        if self.fits(few, Part::Gateway, grain) || self.machines.len() < FEWEST_FOR_EXPRESS {
            return self.with_gateways(few, grain);
        }
        let many = Shape { express: FEWEST_GATEWAYS, ordinary: FEWEST_GATEWAYS, ..few };
        // Each count changes what the other's roles cost, but only a little.
        (0..2).fold(many, |shape, _| self.with_shards(self.with_gateways(shape, grain), grain))
    }

    fn with_shards(&self, mut shape: Shape, grain: f64) -> Shape {
        let most = self.cores.min(Bucket::COUNT);
        for kind in StoreKind::ALL {
            while !self.fits(shape, Part::Store(kind), grain)
                && shape.shards.of(kind) + shape.stripes <= most
            {
                shape.add_shards(kind);
            }
        }
        shape
    }

    /// A machine runs one gateway at most, so the last of them go to the kind that is worse off.
    fn with_gateways(&self, mut shape: Shape, grain: f64) -> Shape {
        while usize::from(shape.express + shape.ordinary) < self.machines.len().min(MOST_GATEWAYS) {
            let ordinary = self.strain(shape, Part::Gateway);
            let express = if shape.express > 0 { self.strain(shape, Part::Express) } else { 0.0 };
            match express.max(ordinary) {
                worse if worse <= grain => break,
                worse if worse == ordinary => shape.ordinary += 1,
                _ => shape.express += 1,
            }
        }
        shape
    }

    fn fits(&self, shape: Shape, part: Part, grain: f64) -> bool {
        self.strain(shape, part) <= grain
    }

    fn strain(&self, shape: Shape, part: Part) -> f64 {
        strain::worst(&self.model(shape).demand(part), self.size_for(shape, part))
    }

    /// Hubs take the largest machines, then express gateways, then stripes. The rest is shared.
    fn size_for(&self, shape: Shape, part: Part) -> Size {
        let (replicas, last) = (usize::from(self.brief.replicas), self.machines.len() - 1);
        let through_express = replicas + usize::from(shape.express);
        let through_stripes = through_express + replicas * usize::from(shape.stripes);
        let rank = match part {
            Part::Hub => replicas - 1,
            Part::Express => through_express - 1,
            Part::Stripe => through_stripes - 1,
            Part::Store(_) | Part::Gateway => through_stripes.midpoint(last),
        };
        self.machines[if rank <= last { rank } else { last / 2 }]
    }

    fn model(&self, shape: Shape) -> Model<'a> {
        Model::new(self.brief, shape, self.regions, self.machines.len())
    }
}
