//! Splits a query among the shards of a store, and merges their answers into one.

use meridian_model::api::{Code, Error, Reply};
use meridian_model::cluster::ShardSet;
use meridian_model::query::{ChangeEvent, EntityState, KeyFilter, Query, QueryAnswer};
use meridian_model::{Cluster, Date, Key, Position, Selection, Shard, StoreKind, Write, limits};
use smallvec::{SmallVec, smallvec};

use super::{QueryTarget, ShardParts};
use crate::gateway::unavailable;

/// A page that is made from those of several shards takes no more items once it is this large.
pub(crate) const MERGED_PAGE_BYTES: usize = 4 * limits::PAGE_BYTES;
/// A page of events is divided no further, since all of them may come from one shard.
const MAX_PARTS: usize = 16;

/// For each entity of a get, which part has it.
pub(crate) type GetLayout = SmallVec<[u16; 8]>;
/// One for each part.
type Gathered = Vec<QueryAnswer>;

pub(crate) fn plan_get(
    cluster: &Cluster,
    kind: StoreKind,
    keys: &[(Key, Selection)],
) -> (GetLayout, ShardParts) {
    let mut shards = SmallVec::<[(Shard, Vec<(Key, Selection)>); 4]>::new();
    let mut parts = SmallVec::with_capacity(keys.len());
    for entity in keys {
        let shard = cluster.shard_of(kind, &entity.0);
        let part = shards.iter().position(|(known, _)| *known == shard).unwrap_or_else(|| {
            shards.push((shard, Vec::new()));
            shards.len() - 1
        });
        shards[part].1.push(entity.clone());
        parts.push(part as u16);
    }
    let part = |(shard, entities)| (QueryTarget::AnyCopy(kind, shard), Query::Get(entities));
    (parts, shards.into_iter().map(part).collect())
}

/// Every shard of the archive knows the times of the whole log, so `spread` picks any.
pub(crate) fn plan_time(cluster: &Cluster, date: Date, spread: u64) -> ShardParts {
    let mut shards = cluster.shards(StoreKind::Archive);
    let shard = shards.nth(spread as usize % shards.len()).expect("there is a shard");
    let target = QueryTarget::AnyCopy(StoreKind::Archive, shard);
    smallvec![(target, Query::PositionAt(date))]
}

/// The same query for every shard that may hold something that passes `filter`.
pub(crate) fn plan_filtered(set: &ShardSet, filter: &KeyFilter, query: &Query) -> ShardParts {
    let part = |shard| (QueryTarget::AnyCopy(set.kind, shard), query.clone());
    shards_passing(set, filter).map(part).collect()
}

pub(super) fn shards_passing(set: &ShardSet, filter: &KeyFilter) -> impl Iterator<Item = Shard> {
    set.shards().filter(move |shard| match &filter.entity {
        Some(entity) => set.shard_of(entity) == *shard,
        None => set.buckets(*shard).overlaps(filter.buckets),
    })
}

/// The page is made from those of all the shards, so each is asked only for its share.
pub(crate) fn plan_events(
    streams: &ShardSet,
    filter: &KeyFilter,
    after: Position,
    limit: u32,
) -> ShardParts {
    let query = |limit| Query::Events { filter: filter.clone(), after, limit };
    let mut parts = plan_filtered(streams, filter, &query(limit));
    let share = limit.div_ceil(parts.len().clamp(1, MAX_PARTS) as u32);
    parts.iter_mut().for_each(|(_, part)| *part = query(share));
    parts
}

/// No correct store gives the wrong kind of answer, but a peer must not be able to crash a gateway.
pub(crate) fn mismatch() -> Error {
    unavailable("a store answered a different query")
}

/// The entities in the order asked.
pub(crate) fn entities(parts: &[u16], answers: Gathered) -> Result<Vec<EntityState>, Error> {
    let mut shards = SmallVec::<[_; 4]>::new();
    for answer in answers {
        let QueryAnswer::Entities { entities, .. } = answer else { return Err(mismatch()) };
        shards.push(entities.into_iter());
    }
    let states = parts.iter().map(|part| shards[usize::from(*part)].next()).collect::<Option<_>>();
    states.ok_or_else(mismatch)
}

pub(crate) fn position(answers: &[QueryAnswer]) -> Result<Position, Error> {
    let too_early = "that time is before the first entry that has one, or is undated";
    match answers {
        [QueryAnswer::Position(position)] => {
            position.ok_or_else(|| Error::new(Code::TooOld, too_early))
        }
        [QueryAnswer::Undated(span)] => Err(Error::new(Code::Overloaded, span.to_string())),
        _ => Err(mismatch()),
    }
}

/// The keys are complete only up to the first one at which some shard stopped short.
pub(crate) fn scan(position: Position, limit: u32, answers: Gathered) -> Result<Reply, Error> {
    let (mut all, mut complete_through) = (Vec::new(), None::<(Key, bool)>);
    for answer in answers {
        let QueryAnswer::Scanned { entities, more, partial } = answer else {
            return Err(mismatch());
        };
        let stop = entities.last().filter(|_| more).map(|(key, _)| (key.clone(), partial));
        complete_through = complete_through.into_iter().chain(stop).min();
        all.extend(entities);
    }
    all.retain(|(key, _)| complete_through.as_ref().is_none_or(|(last, _)| key <= last));
    all.sort_by(|(a, _), (b, _)| a.cmp(b));
    let fitting = fitting(limit, all.iter().map(|(key, state)| key.len() + state.weight()));
    let is_cut = fitting < all.len();
    all.truncate(fitting);
    let partial = !is_cut && complete_through.as_ref().is_some_and(|(_, partial)| *partial);
    Ok(Reply::Scan { position, entities: all, more: is_cut || complete_through.is_some(), partial })
}

/// How many items of these sizes make a page. It has the first, whatever its size.
fn fitting(limit: u32, sizes: impl Iterator<Item = usize>) -> usize {
    let before = sizes.scan(0, |sum, size| Some(std::mem::replace(sum, *sum + size)));
    before.take(limit as usize).take_while(|before| *before < MERGED_PAGE_BYTES).count()
}

/// Goes only as far as every shard has, so that a transaction's writes come in one entry.
pub(crate) fn events(
    limit: u32,
    mut through: Position,
    answers: Gathered,
) -> Result<(Vec<ChangeEvent>, Position), Error> {
    let mut parts = Vec::new();
    for answer in answers {
        let QueryAnswer::Events { entries, through: reached } = answer else {
            return Err(mismatch());
        };
        parts.extend(entries);
        through = through.min(reached);
    }
    parts.retain(|entry| entry.position <= through);
    parts.sort_by_key(|entry| entry.position);
    parts.dedup_by(|part, whole| {
        let is_same = part.position == whole.position;
        if is_same {
            whole.writes.append(&mut part.writes);
            whole.writes.sort_by(|a, b| a.entity.cmp(&b.entity));
        }
        is_same
    });
    let fitting = fitting(limit, parts.iter().map(|it| it.writes.iter().map(Write::weight).sum()));
    if let Some(first_left_out) = parts.get(fitting) {
        through = first_left_out.position.previous();
        parts.truncate(fitting);
    }
    Ok((parts, through))
}
