//! Tells a certifier which entities no plain write can have touched, so that it need not ask a
//! screen.
//!
//! Blocks carry a short hash of each plain write's key. The filter remembers the last position of
//! each hash, and so says either "certainly no write since" or "ask". **It never says "conflict"**,
//! and a probe that finds nothing has no effect on a verdict: see [`crate::Screen`]. So judges rule
//! alike whatever their filters know, and one may forget as much as it likes.

use meridian_log::ProposalBatch;
use meridian_model::{KeyHash, Position, Stripe, UnorderedMap};
use meridian_protocol::planted::Bug;

/// The hashes in one generation. Two of them cover a second or more of a quarter of a million writes
/// a second, and a transaction that is any slower than that asks.
const GENERATION: usize = 200_000;
/// Of both, in tables that are at least three quarters full.
pub const FILTER_BYTES: usize = 2 * GENERATION * 24;

#[derive(Debug, Default)]
struct FilterGeneration {
    last_writes: UnorderedMap<KeyHash, Position>,
    /// The furthest of them.
    through: Position,
}

#[derive(Debug)]
pub struct WriteFilter {
    /// The newer one first.
    generations: [FilterGeneration; 2],
    /// For each stripe: it knows of every write after here, in the folds that it has taken in.
    knows_after: Vec<Position>,
}

impl WriteFilter {
    pub fn new(stripes: usize) -> Self {
        Self { generations: Default::default(), knows_after: vec![Position::ZERO; stripes] }
    }

    /// Takes in the next fold. If another then takes its place, it only leaves false alarms behind.
    pub fn add_fold(&mut self, proposal_batch: &ProposalBatch) {
        for (run, keys) in proposal_batch.layout.runs.iter().zip(&proposal_batch.keys) {
            if keys.len() as u64 == run.growth.writes() {
                let positions = (run.first.0..).map(Position);
                positions.zip(keys).for_each(|(position, key)| self.insert(*key, position));
            } else if !Bug::TrustMissingKeys.is_planted() {
                let known = &mut self.knows_after[run.growth.stripe.index()];
                *known = (run.first + run.growth.writes()).previous().max(*known);
            }
        }
    }

    /// For folds that end at `position`, and that it has not taken in.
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
        if self.generations[0].last_writes.len() == GENERATION {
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

    /// A fold that writes these shipments from position `first` on. It `names` them, or it does not.
    fn fold(first: u64, shipments: impl Iterator<Item = u64>, names: bool) -> ProposalBatch {
        let keys: Vec<KeyHash> = shipments.map(|it| KeyHash::of(key(it).as_bytes())).collect();
        let to =
            StripeLength { writes: StripeOffset(keys.len() as u64), ..StripeLength::default() };
        let growth = StripeGrowth { stripe: STRIPE, from: StripeLength::default(), to };
        let run = BatchRun { origin: Origin::first(Region(0)), growth, first: Position(first) };
        let layout = FoldLayout { runs: vec![run], ..FoldLayout::default() };
        ProposalBatch {
            layout,
            keys: vec![if names { keys } else { Vec::new() }],
            ..ProposalBatch::default()
        }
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
    fn it_misses_no_write_however_much_it_has_forgotten() {
        let (mut filter, writes) = (WriteFilter::new(2), 7 * GENERATION as u64 / 2);
        filter.add_fold(&fold(1, 1..=writes, true));
        assert!((1..=writes).all(|written_at| asks(&filter, written_at, written_at - 1)));
        let recently = writes - GENERATION as u64;
        let false_alarms = (1..=100_000).filter(|old| asks(&filter, *old, recently)).count();
        assert!(false_alarms < 20, "{false_alarms}");
    }
}
