//! Lets a certifier skip the screens for entities that no plain write can have changed.
//!
//! Blocks carry a short hash of each plain write's key, and the filter keeps the last position of
//! each hash. Like a Bloom filter it has false positives and no false negatives: it answers "not
//! written since" or "ask the screen", **never "conflict"**. A probe that finds nothing has no
//! effect on a verdict (see [`crate::Screen`]), so certifiers agree whatever their filters hold,
//! and a filter may forget anything.

use meridian_log::ProposalBatch;
use meridian_model::{KeyHash, Position, Stripe, UnorderedMap};
use meridian_protocol::planted::Bug;

/// The hashes in one generation, for every few stripes. A transaction with a snapshot from before the
/// last two asks the screens. They cover over half a second even while a backlog is being merged.
const GENERATION: usize = 200_000;
const FEW_STRIPES: usize = 3;
const LARGEST_GENERATION: usize = 4 * GENERATION;
/// The most memory of both generations, in tables that are at least three quarters full.
pub const FILTER_BYTES: usize = 2 * LARGEST_GENERATION * 24;

#[derive(Debug, Default)]
struct FilterGeneration {
    last_writes: UnorderedMap<KeyHash, Position>,
    /// The latest position in `last_writes`.
    through: Position,
}

#[derive(Debug)]
pub struct WriteFilter {
    /// The newer one first.
    generations: [FilterGeneration; 2],
    generation_size: usize,
    /// For each stripe: the filter has every write after this position, in the folds added so far.
    knows_after: Vec<Position>,
}

impl WriteFilter {
    pub fn new(stripes: usize) -> Self {
        let parts = stripes.div_ceil(FEW_STRIPES).next_power_of_two();
        Self {
            generations: Default::default(),
            generation_size: LARGEST_GENERATION.min(parts * GENERATION),
            knows_after: vec![Position::ZERO; stripes],
        }
    }

    /// Adds the next fold, which need not be committed. If it is replaced, it leaves only false
    /// positives.
    pub fn add_fold(&mut self, batch: &ProposalBatch) {
        for (run, keys) in batch.layout.runs.iter().zip(&batch.keys) {
            if keys.len() as u64 == run.growth.writes() {
                let positions = (run.first.0..).map(Position);
                positions.zip(keys).for_each(|(position, key)| self.insert(*key, position));
            } else if !Bug::TrustMissingKeys.is_planted() {
                let known = &mut self.knows_after[run.growth.stripe.index()];
                *known = (run.first + run.growth.writes()).previous().max(*known);
            }
        }
    }

    /// Records that the folds through `position` were not added.
    pub fn skip_through(&mut self, position: Position) {
        self.knows_after.iter_mut().for_each(|known| *known = position.max(*known));
    }

    /// `false` only if no plain write to the entity lies after that position.
    pub(crate) fn may_be_written(&self, stripe: Stripe, key: KeyHash, after: Position) -> bool {
        let has_later = |generation: &FilterGeneration| {
            generation.through > after && generation.last_writes.get(&key) > Some(&after)
        };
        after < self.knows_after[stripe.index()] || self.generations.iter().any(has_later)
    }

    fn insert(&mut self, key: KeyHash, position: Position) {
        if self.generations[0].last_writes.len() == self.generation_size {
            self.skip_through(self.generations[1].through);
            self.generations.swap(0, 1);
            self.generations[0].last_writes.clear();
            self.generations[0].through = Position::ZERO;
        }
        let FilterGeneration { last_writes, through } = &mut self.generations[0];
        let last = last_writes.entry(key).or_default();
        (*last, *through) = (position.max(*last), position.max(*through));
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Origin, Region, StripeOffset};
    use meridian_protocol::records::{BatchRun, FoldLayout, StripeGrowth, StripeLength};

    use super::*;

    const STRIPE: Stripe = Stripe(1);

    fn key(number: u64) -> String {
        format!("shipment/{number}")
    }

    /// A fold that writes these shipments from position `first` on, with or without their keys.
    fn fold(first: u64, shipments: impl Iterator<Item = u64>, has_keys: bool) -> ProposalBatch {
        let keys: Vec<KeyHash> = shipments.map(|it| KeyHash::of(key(it).as_bytes())).collect();
        let to =
            StripeLength { writes: StripeOffset(keys.len() as u64), ..StripeLength::default() };
        let growth = StripeGrowth { stripe: STRIPE, from: StripeLength::default(), to };
        let run = BatchRun { origin: Origin::first(Region(0)), growth, first: Position(first) };
        let layout = FoldLayout { runs: vec![run], ..FoldLayout::default() };
        let keys = vec![if has_keys { keys } else { Vec::new() }];
        ProposalBatch { layout, keys, ..ProposalBatch::default() }
    }

    fn asks(filter: &WriteFilter, shipment: u64, after: u64) -> bool {
        filter.may_be_written(STRIPE, KeyHash::of(key(shipment).as_bytes()), Position(after))
    }

    #[test]
    fn it_asks_only_about_what_was_written_since() {
        let mut filter = WriteFilter::new(2);
        filter.add_fold(&fold(10, [7, 8].into_iter(), true));
        assert!(asks(&filter, 7, 9) && asks(&filter, 8, 10));
        assert!(!asks(&filter, 7, 10) && !asks(&filter, 9, 0));
    }

    #[test]
    fn it_asks_about_everything_in_a_stripe_whose_writes_were_not_named() {
        let mut filter = WriteFilter::new(2);
        filter.add_fold(&fold(10, [7, 8].into_iter(), false));
        assert!(asks(&filter, 9, 10) && !asks(&filter, 9, 11));
        assert!(!filter.may_be_written(Stripe(0), KeyHash::of(key(9).as_bytes()), Position(0)));
    }

    #[test]
    fn a_fold_that_replaces_another_hides_no_write() {
        let mut filter = WriteFilter::new(2);
        filter.add_fold(&fold(20, [7].into_iter(), true));
        filter.add_fold(&fold(10, [8, 7].into_iter(), true));
        assert!(asks(&filter, 7, 10) && asks(&filter, 8, 9));
    }

    #[test]
    fn a_large_clusters_covers_a_second_of_a_merge() {
        let (mut filter, writes) = (WriteFilter::new(10), 1_000_000);
        filter.add_fold(&fold(1, 1..=writes, true));
        assert!(!asks(&filter, 0, 0));
    }

    #[test]
    fn it_misses_no_write_however_much_it_has_forgotten() {
        let (mut filter, writes) = (WriteFilter::new(2), 7 * GENERATION as u64 / 2);
        filter.add_fold(&fold(1, 1..=writes, true));
        assert!((1..=writes).all(|written_at| asks(&filter, written_at, written_at - 1)));
        let recently = writes - GENERATION as u64;
        let false_positives = (1..=100_000).filter(|old| asks(&filter, *old, recently)).count();
        assert!(false_positives < 20, "{false_positives}");
    }
}
