//! Any set of buckets, as a bitmap.

use serde::{Deserialize, Serialize};

use crate::{Bucket, Buckets};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSet(Vec<u64>);

fn word_and_bit(Bucket(bucket): Bucket) -> (usize, u64) {
    (usize::from(bucket / 64), 1 << (bucket % 64))
}

impl BucketSet {
    /// Takes one step for each word, since thousands of filters may each span every bucket.
    pub fn insert(&mut self, Buckets { mut start, end }: Buckets) {
        while start < end {
            let (word, first) = word_and_bit(Bucket(start));
            let count = (end - start).min(64 - start % 64);
            self.0.resize(self.0.len().max(word + 1), 0);
            self.0[word] |= (u64::MAX >> (64 - count)) * first;
            start += count;
        }
    }

    pub fn contains(&self, bucket: Bucket) -> bool {
        let (word, bit) = word_and_bit(bucket);
        self.0.get(word).is_some_and(|word| word & bit != 0)
    }

    pub fn overlaps(&self, Buckets { start, end }: Buckets) -> bool {
        (start..end).any(|bucket| self.contains(Bucket(bucket)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_has_exactly_the_range_that_was_inserted() {
        let edges = [0, 1, 63, 64, 65, 127, 128, 200, Bucket::COUNT - 1, Bucket::COUNT];
        for range in edges.into_iter().flat_map(|start| edges.map(|end| Buckets { start, end })) {
            let mut set = BucketSet::default();
            set.insert(range);
            let mut all = (0..Bucket::COUNT).map(Bucket);
            assert!(all.all(|it| set.contains(it) == range.contains(it)), "{range:?}");
        }
    }
}
