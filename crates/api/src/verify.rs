//! Compares the digests that a `Verify` call returns.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use meridian_model::api::CopyDigest;
use meridian_model::query::Digest;

/// One digest on which the copies differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Disagreement<'a> {
    /// One of [`Digest::NAMES`].
    pub digest: &'static str,
    /// Each value that was given, with the copies that gave it. The most common is first.
    pub groups: Vec<(u64, Vec<&'a CopyDigest>)>,
}

/// A digest's sums, by name.
pub fn sums(digest: Digest) -> impl Iterator<Item = (&'static str, Option<u64>)> {
    Digest::NAMES.into_iter().zip(digest.sums())
}

/// Whether the copies agree, and none has a value that has been purged.
pub fn is_sound(copies: &[CopyDigest]) -> bool {
    disagreements(copies).is_empty() && unpurged(copies).next().is_none()
}

/// The copies that have values which have been purged, and how many writes those are in.
pub fn unpurged(copies: &[CopyDigest]) -> impl Iterator<Item = (&CopyDigest, u64)> {
    copies.iter().filter_map(|copy| Some((copy, copy.unpurged.filter(|count| *count > 0)?)))
}

/// Empty if every digest that two copies both give is the same in both.
pub fn disagreements(copies: &[CopyDigest]) -> Vec<Disagreement<'_>> {
    let mut given: BTreeMap<&str, BTreeMap<u64, Vec<&CopyDigest>>> = BTreeMap::new();
    for copy in copies {
        for (digest, sum) in sums(copy.digest) {
            if let Some(sum) = sum {
                given.entry(digest).or_default().entry(sum).or_default().push(copy);
            }
        }
    }
    let disputed = given.into_iter().filter(|(_, groups)| groups.len() > 1);
    disputed
        .map(|(digest, groups)| {
            let mut groups = Vec::from_iter(groups);
            groups.sort_by_key(|(_, copies)| Reverse(copies.len()));
            Disagreement { digest, groups }
        })
        .collect()
}
