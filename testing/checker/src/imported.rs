//! Which imported entities lie in each of this machine's partitions.
//!
//! Only hashing its key tells where an entity lies. So all the keys are walked once, for all the
//! partitions together, and each partition is left a list that takes about two bytes for each of
//! its own.

use std::ops::Range;

use meridian_model::Bucket;
use meridian_model::codec::encode_into;

use crate::Setup;
use crate::record::decode_each;

/// The numbers of one partition's sampled entities in `S(0)`.
#[derive(Default)]
pub(crate) struct ImportedEntities {
    /// Each has the steps from one number to the next, starting at 0.
    parts: Vec<Vec<u8>>,
}

impl ImportedEntities {
    /// One for each partition, with those of `numbers` that lie in it if it `is_own`.
    pub(crate) fn list(setup: &Setup<'_>, numbers: Range<u64>, is_own: &[bool]) -> Vec<Self> {
        let mut parts = vec![(0, Vec::new()); is_own.len()];
        for number in numbers {
            let bucket = Bucket::of(&setup.imported.key(number));
            let partition = usize::from(bucket.part(is_own.len() as u16));
            if is_own[partition] && setup.sample.contains(bucket) {
                let (last, steps) = &mut parts[partition];
                encode_into(&(number - std::mem::replace(last, number)), steps);
            }
        }
        parts.into_iter().map(|(_, steps)| Self { parts: vec![steps] }).collect()
    }

    pub(crate) fn add(&mut self, other: Self) {
        self.parts.extend(other.parts);
    }

    pub(crate) fn numbers(&self) -> impl Iterator<Item = u64> {
        self.parts.iter().flat_map(|steps| {
            decode_each(steps).scan(0, |number, step: u64| {
                *number += step;
                Some(*number)
            })
        })
    }
}
