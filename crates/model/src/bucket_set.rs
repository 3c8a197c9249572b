//! Any set of buckets, as a bitmap.

use serde::{Deserialize, Serialize};

use crate::{Bucket, Buckets};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSet(Vec<u64>);

fn word_and_bit(Bucket(bucket): Bucket) -> (usize, u64) {
    (usize::from(bucket / 64), 1 << (bucket % 64))
}

impl BucketSet {
    pub fn insert(&mut self, Buckets { start, end }: Buckets) {
        for (word, bit) in (start..end).map(Bucket).map(word_and_bit) {
            self.0.resize(self.0.len().max(word + 1), 0);
            self.0[word] |= bit;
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
