//! The only source of chance in a run.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{Rng, RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

#[derive(Debug)]
pub(crate) struct SimRng(Pcg64Mcg);

impl SimRng {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Pcg64Mcg::seed_from_u64(seed))
    }

    /// A separate generator for one part of the world, so that a change to what one part draws does not
    /// reshuffle what all the others do.
    pub(crate) fn fork(&mut self) -> Self {
        Self::new(self.any())
    }

    pub(crate) fn any(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub(crate) fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    /// From 0 up to 1.
    pub(crate) fn fraction(&mut self) -> f64 {
        self.0.random()
    }

    pub(crate) fn below(&mut self, count: usize) -> usize {
        self.within(0..=count as u64 - 1) as usize
    }

    pub(crate) fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub(crate) fn micros(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.within(range))
    }

    pub(crate) fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        self.micros(range.start() * 1_000..=range.end() * 1_000)
    }

    /// Up to `most`, with short spans about as likely as long ones.
    pub(crate) fn up_to(&mut self, most: Duration) -> Duration {
        let ceiling = most.as_micros() as u64 >> self.below(6);
        self.micros(0..=ceiling)
    }

    pub(crate) fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    /// Each option with this probability, but at least one if there is any.
    pub(crate) fn some<T: Clone>(&mut self, options: &[T], probability: f64) -> Vec<T> {
        let sure = self.below(options.len().max(1));
        let chosen = (0..options.len()).filter(|at| *at == sure || self.chance(probability));
        chosen.map(|at| options[at].clone()).collect()
    }
}
