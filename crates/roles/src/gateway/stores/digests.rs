//! Asks every copy of every store for its digest, and adds those up for each copy of a whole store.

use std::collections::BTreeMap;

use meridian_model::api::{CopyDigest, Error};
use meridian_model::query::{Digest, DigestFloors, Query, QueryAnswer, VerifyId};
use meridian_model::{Cluster, Peer, Shard, StoreKind};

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
    let mut stores: BTreeMap<_, BTreeMap<Shard, Vec<Digest>>> = BTreeMap::new();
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
        stores.entry((region, kind)).or_default().entry(shard).or_default().push(digest);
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

fn add(a: Digest, b: Digest) -> Digest {
    Digest::from_sums(std::array::from_fn(|nth| Some(a.sums()[nth]?.wrapping_add(b.sums()[nth]?))))
}

#[cfg(test)]
mod tests {
    use meridian_model::Region;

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
        assert_eq!(sums([[1, 2], [7, 8]])[0], Some(3));
        assert_eq!(sums([[7, 8], [1, 2]])[1], Some(3));
    }
}
