//! Asks every copy of every store for its digest, and adds those up for each copy of a whole store.

use std::collections::BTreeMap;

use meridian_model::api::{CopyDigest, Error};
use meridian_model::query::{Digest, DigestFloors, Query, QueryAnswer, VerifyId};
use meridian_model::{Cluster, Peer, Region, Shard, StoreKind};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::plans::mismatch;
use super::{QueryTarget, ShardParts};

/// The copies that are asked, and the query for each.
pub(crate) fn plan(
    cluster: &Cluster,
    id: VerifyId,
    floors: DigestFloors,
) -> (Vec<Peer>, ShardParts) {
    let copies: Vec<Peer> = cluster
        .peers()
        .filter(|it| matches!(it, Peer::Store { .. }) && cluster.is_serving(*it))
        .collect();
    // A store remembers its digest by the id, and one that was begun for another index is of no use.
    let index = cluster.serving(StoreKind::Index);
    let verify_id = VerifyId(id.0 ^ u64::from(index.first.0).reverse_bits());
    let query =
        Query::Digest { verify_id, floors, attributes: Some(index.attributes.clone().into()) };
    let part = |copy: &Peer| (QueryTarget::Exactly(*copy), query.clone());
    let parts = copies.iter().map(part).collect();
    (copies, parts)
}

/// How far the slowest copy has got, unless all have finished.
pub(crate) fn still_digesting(answers: &[QueryAnswer]) -> Option<u8> {
    let percent = |answer: &QueryAnswer| match answer {
        QueryAnswer::Digesting { percent } => Some(*percent),
        _ => None,
    };
    answers.iter().filter_map(percent).min()
}

/// Where one shard has fewer copies than another, its last copy stands in for the missing ones.
pub(crate) fn digests(
    copies: &[Peer],
    answers: Vec<QueryAnswer>,
) -> Result<Vec<CopyDigest>, Error> {
    let mut by_shard: BTreeMap<_, Vec<(Region, Digest)>> = BTreeMap::new();
    let mut counts: BTreeMap<_, BTreeMap<Shard, Vec<u64>>> = BTreeMap::new();
    for (copy, answer) in copies.iter().zip(answers) {
        let Peer::Store { region, kind, shard, .. } = *copy else { return Err(mismatch()) };
        let digest = match answer {
            QueryAnswer::Digest(digest) => digest,
            QueryAnswer::PurgedDigest { digest, unpurged } => {
                counts.entry((region, kind)).or_default().entry(shard).or_default().push(unpurged);
                digest
            }
            _ => return Err(mismatch()),
        };
        by_shard.entry((kind, shard)).or_default().push((region, digest));
    }
    let may_cancel = |kind: StoreKind, nth: usize| {
        let shards = by_shard.iter().filter(|((of, _), _)| *of == kind);
        let differs = |copies: &[(Region, Digest)]| {
            let mut sums = copies.iter().filter_map(|(_, it)| it.sums()[nth]);
            sums.next().is_some_and(|first| sums.any(|other| other != first))
        };
        shards.filter(|(_, copies)| differs(copies)).count() > 1
    };
    let mut stores: BTreeMap<_, BTreeMap<Shard, Vec<Digest>>> = BTreeMap::new();
    for ((kind, shard), copies) in &by_shard {
        for &(region, digest) in copies {
            let checked = |nth: usize| {
                let others = Vec::from_iter(copies.iter().filter_map(|(_, it)| it.sums()[nth]));
                let own = digest.sums()[nth]?;
                let is_usual = others.iter().all(|other| *other == own);
                let is_plain = is_usual || !may_cancel(*kind, nth);
                Some(if is_plain { own } else { scrambled_if_unusual(own, &others, *shard) })
            };
            let digest = Digest::from_sums(std::array::from_fn(checked));
            stores.entry((region, *kind)).or_default().entry(*shard).or_default().push(digest);
        }
    }
    let mut sums = Vec::new();
    for ((region, kind), shards) in stores {
        for copy in 0..shards.values().map(Vec::len).max().unwrap_or(0) {
            let parts = shards.values().map(|copies| copies[copy.min(copies.len() - 1)]);
            let digest = parts.reduce(add).unwrap_or_default();
            let unpurged = counts.get(&(region, kind)).map(|shards| {
                shards.values().map(|it| it[copy.min(it.len() - 1)]).fold(0, u64::saturating_add)
            });
            sums.push(CopyDigest { region, kind, copy: copy as u8, digest, unpurged });
        }
    }
    Ok(sums)
}

/// Kinds of store are sharded differently, so only their totals can be compared. But errors in two
/// shards may cancel there, as when each holds the other's data. So if two differ, a sum that most
/// copies of its shard do not share is hashed before it is added.
fn scrambled_if_unusual(sum: u64, all: &[u64], shard: Shard) -> u64 {
    let usual = all.iter().max_by_key(|it| all.iter().filter(|other| other == it).count());
    let scrambled = xxh3_64_with_seed(&sum.to_le_bytes(), shard.0.into());
    if usual == Some(&sum) { sum } else { scrambled }
}

fn add(a: Digest, b: Digest) -> Digest {
    Digest::from_sums(std::array::from_fn(|nth| Some(a.sums()[nth]?.wrapping_add(b.sums()[nth]?))))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each region's sum, given those of its two shards.
    fn sums<const REGIONS: usize>(states: [[u64; 2]; REGIONS]) -> Vec<Option<u64>> {
        let (mut copies, mut answers) = (Vec::new(), Vec::new());
        for (region, states) in (0..).map(Region).zip(states) {
            for (shard, state) in (0..).map(Shard).zip(states) {
                copies.push(Peer::Store { region, kind: StoreKind::Kv, shard, copy: 0 });
                let digest = Digest { state: Some(state), ..Digest::default() };
                answers.push(QueryAnswer::Digest(digest));
            }
        }
        Vec::from_iter(digests(&copies, answers).unwrap().iter().map(|it| it.digest.state))
    }

    #[test]
    fn of_two_copies_that_differ_the_sound_one_keeps_its_sum() {
        assert_eq!(sums([[1, 2], [7, 2]])[0], Some(3));
        assert_eq!(sums([[7, 2], [1, 2]])[1], Some(3));
        let swapped = sums([[2, 1], [1, 2]]);
        assert_ne!(swapped[0], swapped[1]);
    }

    #[test]
    fn two_shards_that_hold_each_others_data_do_not_pass_for_sound() {
        assert_eq!(sums([[1, 2]; 3]), [Some(3); 3]);
        let swapped = sums([[2, 1], [1, 2], [1, 2]]);
        assert!(swapped[0] != Some(3) && swapped[1..] == [Some(3); 2], "{swapped:?}");
    }
}
