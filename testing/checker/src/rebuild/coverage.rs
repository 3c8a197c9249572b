//! The ranges of the log in which every write to an entity was shown to somebody.
//!
//! A write whose position is not known cannot lie in such a range, or it would have been seen.

use foldhash::HashMap;
use meridian_model::query::KeyFilter;
use meridian_model::{Bucket, Buckets, Key, Position};
use serde::{Deserialize, Serialize};

pub(crate) fn admits(filter: &KeyFilter, key: &str, bucket: Bucket) -> bool {
    filter.buckets.start <= bucket.0
        && bucket.0 < filter.buckets.end
        && key.as_bytes().get(..filter.prefix.len()) == Some(filter.prefix.as_bytes())
        && filter.entity.iter().all(|only| only == key)
}

/// Ranges `(after, through]`, which may overlap.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Intervals(Vec<(Position, Position)>);

impl Intervals {
    /// Makes one range of each run in which one begins where another ended. Every position then
    /// lies in as many as it did before.
    fn chain(&mut self) {
        self.0.sort_unstable();
        let mut runs: Vec<(Position, Position)> = Vec::new();
        for &(after, through) in &self.0 {
            match runs.iter_mut().rfind(|run| run.1 == after) {
                Some(run) => run.1 = through,
                None => runs.push((after, through)),
            }
        }
        self.0 = runs;
    }

    fn reach(&self, after: Position) -> Position {
        let begun = self.0.iter().filter(|(start, _)| *start <= after);
        begun.map(|(_, through)| *through).fold(after, Position::max)
    }
}

/// What subscribers were told was complete. There are few filters, and many deliveries for each.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Watches(Vec<(KeyFilter, Intervals)>);

impl Watches {
    pub(crate) fn add(&mut self, filter: KeyFilter, after: Position, through: Position) {
        let stretches = &mut self.watching(filter).0;
        match stretches.last_mut() {
            Some(last) if last.1 == after => last.1 = through,
            _ => stretches.push((after, through)),
        }
    }

    pub(crate) fn extend(&mut self, other: Self) {
        for (filter, stretches) in other.0 {
            self.watching(filter).0.extend(stretches.0);
        }
    }

    pub(crate) fn chain(&mut self) {
        self.0.iter_mut().for_each(|(_, stretches)| stretches.chain());
    }

    /// How many deliveries should have a write to `key` at this position.
    pub(crate) fn due(&self, key: &str, bucket: Bucket, at: Position) -> usize {
        let stretches = self.of(key, bucket).flat_map(|stretches| &stretches.0);
        stretches.filter(|(after, through)| *after < at && at <= *through).count()
    }

    fn of(&self, key: &str, bucket: Bucket) -> impl Iterator<Item = &Intervals> {
        self.0.iter().filter(move |(filter, _)| admits(filter, key, bucket)).map(|it| &it.1)
    }

    fn watching(&mut self, filter: KeyFilter) -> &mut Intervals {
        let known = self.0.iter().position(|(known, _)| *known == filter);
        let index = known.unwrap_or_else(|| {
            self.0.push((filter, Intervals::default()));
            self.0.len() - 1
        });
        &mut self.0[index].1
    }
}

/// Of the entities in some buckets.
pub(crate) struct Coverage {
    pub watches: Watches,
    buckets: Buckets,
    histories: HashMap<Key, Intervals>,
}

impl Coverage {
    pub(crate) fn new(watches: &Watches, buckets: Buckets) -> Self {
        let own = watches.0.iter().filter(|(filter, _)| filter.buckets.overlaps(buckets));
        Self { watches: Watches(own.cloned().collect()), buckets, histories: HashMap::default() }
    }

    pub(crate) fn add_history(&mut self, key: &str, after: Position, through: Position) {
        let stretches = &mut self.histories.entry(key.into()).or_default().0;
        match stretches.iter_mut().find(|(start, _)| *start == after) {
            Some((_, end)) => *end = through.max(*end),
            None => stretches.push((after, through)),
        }
    }

    /// How far the writes to `key` were shown without a gap, starting after `after`.
    pub(crate) fn reach(&self, key: &str, after: Position) -> Position {
        self.reach_in(key, Bucket::of(key), after)
    }

    /// The same for all keys. Only a filter that admits the empty key admits a whole bucket.
    pub(crate) fn reach_everywhere(&self, after: Position) -> Position {
        let buckets = self.buckets.start..self.buckets.end;
        buckets.map(|bucket| self.reach_in("", Bucket(bucket), after)).min().unwrap_or(after)
    }

    fn reach_in(&self, key: &str, bucket: Bucket, mut after: Position) -> Position {
        loop {
            let all = self.watches.of(key, bucket).chain(self.histories.get(key));
            match all.map(|stretches| stretches.reach(after)).max() {
                Some(further) if further > after => after = further,
                _ => return after,
            }
        }
    }
}
