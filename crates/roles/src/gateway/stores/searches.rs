//! Splits a search among the index's shards, and merges their hits into one page.
//!
//! Unsorted hits come shard by shard, so a later page leaves out the shards that are done. Sorted
//! hits are merged from every shard. Either way, later pages keep to the first one's set of shards.

use meridian_model::api::{Code, Error};
use meridian_model::cluster::{RoleName, SetStage};
use meridian_model::query::{Hit, Query, QueryAnswer, Search, Sort};
use meridian_model::{Cluster, Key, Shard, StoreKind, limits};

use super::pages::{PageCursor, ResumePoint};
use super::plans::mismatch;
use super::{QueryTarget, ShardParts};
use crate::gateway::unavailable;

/// The first shard that is asked, and the queries.
pub(crate) fn plan(
    cluster: &Cluster,
    search: &Search,
    limit: u32,
    page: Option<&PageCursor>,
) -> Result<(Shard, ShardParts), Error> {
    let (start, resume) = match page.map(|page| page.after.clone()) {
        Some(ResumePoint::Hit(shard, key)) => (shard, Some(Hit { key, value: None })),
        Some(ResumePoint::Sorted(shard, hit)) => (shard, Some(hit)),
        _ => (cluster.serving(StoreKind::Index).first, None),
    };
    let set = cluster.set_of(RoleName::Store(StoreKind::Index, start));
    let set =
        set.ok_or_else(|| unavailable("the page token is for an index that is not known here"))?;
    if set.stage == SetStage::Gone {
        let why = "the index has been rebuilt since the first page; search again";
        return Err(Error::new(Code::TooOld, why));
    }
    // Another index may have taken over since the call was accepted.
    search.require_indexes(&set.attributes)?;
    let part = |shard| {
        let after = resume.as_ref().filter(|_| shard == start || search.sort.is_some()).cloned();
        let limit = if shard < start { 0 } else { page_size(search, limit) };
        let query = match search.needs_select() {
            true => Query::Select { search: Box::new(search.clone()), after, limit },
            false => Query::Search { search: search.clone(), after: after.map(|it| it.key), limit },
        };
        (QueryTarget::AnyCopy(StoreKind::Index, shard), query)
    };
    let first = if search.count { set.first } else { start };
    let shards = set.shards().filter(|shard| *shard >= first);
    Ok((first, shards.map(part).collect()))
}

/// A page's attributes are fetched by one read, so it must be within the limits of a read.
fn page_size(Search { attributes, .. }: &Search, limit: u32) -> u32 {
    let Some(by_names) = limits::PARTS.checked_div(attributes.len()) else { return limit };
    let bytes = limits::KEY_BYTES + attributes.iter().map(|name| name.len()).sum::<usize>();
    limit.min(limits::ENTITIES.min(by_names).min(limits::REQUEST_BYTES / bytes) as u32)
}

pub(crate) struct MergedHits {
    pub keys: Vec<Key>,
    pub count: u64,
    /// What the next page comes after, if there is one.
    pub last: Option<ResumePoint>,
}

/// One shard's hits, and whether it has more.
type ShardPage = (Vec<Hit>, bool);

/// The answers are those of the shards from `first` on.
pub(crate) fn merge(
    search: &Search,
    first: Shard,
    limit: u32,
    answers: Vec<QueryAnswer>,
) -> Result<MergedHits, Error> {
    let (mut pages, mut total) = (Vec::<ShardPage>::new(), 0u64);
    for answer in answers {
        pages.push(match answer {
            QueryAnswer::Hits { hits, more } if !search.needs_select() => {
                (hits.into_iter().map(|(_, key)| Hit { key, value: None }).collect(), more)
            }
            QueryAnswer::Selected { hits, more, count } => {
                total = total.saturating_add(count);
                (hits, more)
            }
            _ => return Err(mismatch()),
        });
    }
    let limit = page_size(search, limit) as usize;
    let (keys, last) = match &search.sort {
        Some(sort) => interleave(sort, first, limit, pages),
        None => concatenate(first, limit, pages),
    };
    Ok(MergedHits { keys, count: total, last })
}

fn concatenate(
    first: Shard,
    limit: usize,
    pages: Vec<ShardPage>,
) -> (Vec<Key>, Option<ResumePoint>) {
    let (mut keys, mut last_shard) = (Vec::new(), first);
    for (shard, (hits, more)) in (first.0..).map(Shard).zip(pages) {
        let room = limit - keys.len();
        let is_cut = more || hits.len() > room;
        for hit in hits.into_iter().take(room) {
            keys.push(hit.key);
            last_shard = shard;
        }
        if is_cut {
            let last = keys.last().map(|key| ResumePoint::Hit(last_shard, key.clone()));
            return (keys, last);
        }
    }
    (keys, None)
}

/// The hits are complete only up to the first one at which some shard stopped short.
fn interleave(
    sort: &Sort,
    first: Shard,
    limit: usize,
    pages: Vec<ShardPage>,
) -> (Vec<Key>, Option<ResumePoint>) {
    let mut all = Vec::new();
    for (hits, more) in pages {
        let stop = more.then_some(hits.len());
        all.extend(hits.into_iter().zip(1..).map(|(hit, nth)| (hit, Some(nth) == stop)));
    }
    all.sort_by(|(a, _), (b, _)| sort.place(a).cmp(&sort.place(b)));
    let complete = all.iter().position(|(_, is_stop)| *is_stop).map(|nth| nth + 1);
    let more = complete.is_some() || all.len() > limit;
    all.truncate(complete.map_or(limit, |complete| complete.min(limit)));
    let last = all.last().filter(|_| more).map(|(hit, _)| ResumePoint::Sorted(first, hit.clone()));
    (all.into_iter().map(|(hit, _)| hit.key).collect(), last)
}

#[cfg(test)]
mod tests {
    use meridian_model::ValueRef;
    use meridian_model::query::SortKey;

    use super::*;

    #[test]
    fn a_sorted_page_ends_where_a_shard_stopped_short() {
        let hit = |number: i64| Hit {
            key: number.to_string().into(),
            value: Some(SortKey::of(ValueRef::Integer(number))),
        };
        let pages = vec![(vec![hit(1), hit(30)], false), (vec![hit(2), hit(10)], true)];
        let (keys, last) = interleave(&Sort::ascending("n"), Shard(0), 100, pages);
        assert_eq!(keys, ["1", "2", "10"]);
        assert!(matches!(last, Some(ResumePoint::Sorted(_, it)) if it == hit(10)));
    }
}
