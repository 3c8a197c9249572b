//! Joins a commit batch and its batches into feed records.
//!
//! Every write passes through here, so it is not decoded: its bytes are copied straight from one
//! encoding into the other. The test compares this with the obvious way.

use std::cell::LazyCell;
use std::sync::Arc;

use bytes::Bytes;
use meridian_model::codec::{self, RawBytes, Trailing};
use meridian_model::{Bucket, Buckets, Date, LogTime, Position, Region, RequestId};
use meridian_protocol::records::{BatchRun, LogHash, Watermark};
use meridian_protocol::{OrUnreadable, UnpackedBatch, WriteSlice};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// What the start of a record takes at most, besides its import; and each piece, besides its strings.
const START_BYTES: usize = 92;
const FRAMING_BYTES: usize = 40;

/// A `CommitBatch` that borrows from its encoding. The fields must stay in the same order.
#[derive(Deserialize)]
struct RawCommitBatch<'a> {
    after: Position,
    through: Position,
    parent: LogHash,
    hash: LogHash,
    time: LogTime,
    _horizon: Watermark,
    runs: Vec<BatchRun>,
    #[serde(borrow)]
    entries: Vec<(EntryHeader<'a>, SmallVec<[RawWrite<'a>; 6]>)>,
    import: Option<&'a str>,
    date: Trailing<Date>,
}

/// An `Entry`, but for its writes.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct EntryHeader<'a> {
    position: Position,
    origin: Region,
    #[serde(borrow)]
    id: Option<(RawBytes<'a>, u64)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct RawWrite<'a> {
    #[serde(borrow)]
    entity: RawBytes<'a>,
    removed: bool,
    changes: RawBytes<'a>,
}

type SplicePart<'a> = (EntryHeader<'a>, RawWrite<'a>);

/// The encoding of the `FeedBatch` for each of `shards`: the first, and as many more as fit in `most_bytes`.
pub(super) fn splice(
    commit_batch: &[u8],
    batches: impl Fn(&BatchRun) -> Vec<Arc<UnpackedBatch>>,
    shards: &[Buckets],
    most_bytes: usize,
) -> Vec<Bytes> {
    let RawCommitBatch { after, through, parent, hash, time, runs, entries, import, date, .. } =
        codec::decode(commit_batch).or_unreadable();
    let batches = Vec::from_iter(runs.iter().map(batches));
    let plain_writes: usize = runs.iter().map(|run| run.growth.writes() as usize).sum();
    let mut parts =
        Vec::with_capacity(plain_writes + entries.iter().map(|it| it.1.len()).sum::<usize>());
    for (run, batches) in runs.iter().zip(&batches) {
        let updates = batches.iter().flat_map(|batch| batch.writes());
        let part = |(position, update)| plain(Position(position), run.origin.region, update);
        parts.extend((run.first.0..).zip(updates).map(part));
    }
    for (header, writes) in entries {
        parts.extend(writes.into_iter().map(|write| (header, write)));
    }
    parts.sort_by_key(|(header, _)| header.position);

    let buckets =
        LazyCell::new(|| Vec::from_iter(parts.iter().map(|it| Bucket::of_bytes(it.1.entity.0))));
    let cut = |shard: &Buckets| {
        let is_mine = |(at, _): &(usize, _)| *shard == Buckets::ALL || shard.contains(buckets[*at]);
        let mine = parts.iter().enumerate().filter(is_mine).map(|(_, part)| part);
        encode((after, through, parent, hash, time, import, date.0), &Vec::from_iter(mine))
    };
    let fitting = most_bytes / (START_BYTES + parts.iter().map(size).sum::<usize>());
    shards.iter().take(fitting.max(1)).map(cut).collect()
}

/// `start` is all of a `FeedBatch` but its entries.
fn encode(start: impl Serialize, parts: &[&SplicePart<'_>]) -> Bytes {
    let entries = parts.chunk_by(|a, b| a.0.position == b.0.position);
    let mut record =
        Vec::with_capacity(START_BYTES + parts.iter().copied().map(size).sum::<usize>());
    codec::encode_into(&(start, entries.clone().count()), &mut record);
    for entry in entries {
        codec::encode_into(&(entry[0].0, entry.len()), &mut record);
        entry.iter().for_each(|(_, write)| codec::encode_into(write, &mut record));
    }
    record.into()
}

fn plain(position: Position, origin: Region, write: WriteSlice<'_>) -> SplicePart<'_> {
    let (entity, changes) = (RawBytes(write.entity), RawBytes(write.changes));
    let id @ (RawBytes(client), _) = write.id();
    let is_public = client.first() != Some(&(RequestId::GATEWAY_PREFIX as u8));
    let header = EntryHeader { position, origin, id: is_public.then_some(id) };
    (header, RawWrite { entity, removed: false, changes })
}

fn size((header, write): &SplicePart<'_>) -> usize {
    let client = header.id.map_or(0, |(RawBytes(client), _)| client.len());
    FRAMING_BYTES + client + write.entity.0.len() + write.changes.0.len()
}

#[cfg(test)]
mod tests {
    use meridian_model::api::IdempotencyKey;
    use meridian_model::{Entry, Origin, Stripe, ValueRef, Write};
    use meridian_protocol::records::{Batch, BatchedWrite, CommitBatch, FeedBatch, StripeGrowth};

    use super::*;

    #[test]
    fn it_gives_what_decoding_and_encoding_would() {
        let write = |n: u64| Write {
            entity: format!("entity/{n}").into(),
            removed: n > 100,
            changes: [("a", Some(ValueRef::Integer(n as i64)))].into_iter().collect(),
        };
        let client = |n: u64| ["depot", "\0made up"][n as usize % 2].into();
        let id = |sequence| RequestId { client: client(sequence), sequence };
        let origin = Origin::first(Region(2));
        let entry = |n, writes: Vec<_>| Entry {
            position: Position(n),
            origin: origin.region,
            id: id(n).public(),
            writes: writes.into(),
        };
        let batch = |first: u64| {
            let update = |n| {
                let Write { entity, changes, .. } = write(n);
                BatchedWrite { idempotency_key: IdempotencyKey::new(id(n), 3), entity, changes }
            };
            let updates = (first..first + 5).map(update).collect();
            Arc::new(UnpackedBatch::from(&Batch { time: LogTime::ZERO, updates }))
        };
        let growth =
            StripeGrowth { stripe: Stripe(0), from: Default::default(), to: Default::default() };
        let commit_batch = CommitBatch {
            after: Position(9),
            through: Position(31),
            parent: LogHash { value: 5, ..LogHash::default() },
            hash: LogHash { value: 6, ..LogHash::default() },
            runs: [10, 21].map(|first| BatchRun { origin, growth, first: Position(first) }).into(),
            entries: [20, 31].map(|n| entry(n, (n * 10..n * 10 + 6).map(write).collect())).into(),
            import: Some("recipe".into()),
            date: Trailing(Some(Date::from_micros(9))),
            ..CommitBatch::default()
        };
        let shards = [Buckets::part(0, 2), Buckets::ALL, Buckets::part(5, 9)];
        let batches =
            |run: &BatchRun| vec![batch(run.first.0), Arc::default(), batch(run.first.0 + 5)];
        let [first, all] = [0, 1 << 20]
            .map(|bytes| splice(&codec::encode(&commit_batch), batches, &shards, bytes));
        assert_eq!((&first[..], all.len()), (&all[..1], shards.len()));
        for (buckets, spliced) in shards.into_iter().zip(all) {
            let plain = (10..20).chain(21..31).map(|n| entry(n, vec![write(n)]));
            let mut entries: Vec<Entry> = plain.chain(commit_batch.entries.clone()).collect();
            entries.iter_mut().for_each(|it| it.writes.retain(|it| buckets.holds(&it.entity)));
            entries.retain(|entry| !entry.writes.is_empty());
            entries.sort_by_key(|entry| entry.position);
            let CommitBatch {
                after,
                through,
                parent,
                hash,
                time,
                import,
                date: Trailing(date),
                ..
            } = commit_batch.clone();
            let expected = FeedBatch {
                after,
                through,
                parent,
                hash,
                time,
                import,
                date,
                entries,
                floor: Default::default(),
            };
            assert_eq!(spliced, codec::encode(&expected));
        }
    }
}
