//! Which entities traffic goes to.

use rand::Rng;
use rand_distr::{Distribution, Zipf};

/// Draws numbers below a count by Zipf's law. The ranks are scattered, so that popular entities
/// are not neighbours in a store, where they would flatter its cache.
#[derive(Clone, Copy, Debug)]
pub struct Zipfian {
    ranks: Zipf<f64>,
    count: u64,
}

impl Zipfian {
    /// A prime above any count, so that multiplying by it permutes the ranks.
    const STRIDE: u128 = 11_400_714_819_323_198_549;

    /// An exponent of 0 is even. `None` if there is nothing to draw, or the exponent is negative.
    pub fn new(count: u64, exponent: f64) -> Option<Self> {
        Some(Self { ranks: Zipf::new(count as f64, exponent).ok()?, count })
    }

    pub fn draw(&self, rng: &mut impl Rng) -> u64 {
        self.ranked(self.ranks.sample(rng) as u64)
    }

    /// The number that has this rank. The most popular has rank 1.
    pub fn ranked(&self, rank: u64) -> u64 {
        (u128::from(rank) * Self::STRIDE % u128::from(self.count)) as u64
    }
}
