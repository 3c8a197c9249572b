//! The event stream: the committed entries by position, with retention by time and by size.
//!
//! Entries are packed into [`EventBlock`]s, and each block is a few rows of the engine, keyed by
//! its last position. The newest blocks also stay in memory, so a subscriber that keeps up never
//! reads the engine. Old blocks are dropped a whole SST at a time, once a saved horizon has passed
//! them. The limit on size gives way to active subscribers, for as long as the host finds room.

mod block;
mod changed_keys;
mod page;
pub(crate) mod size_index;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, RwLock};

use block::{EventBlock, PARTITIONS};
use meridian_model::query::{Digest, Query, QueryAnswer, QueryError};
use meridian_model::{Buckets, Position, codec};
use meridian_protocol::records::FeedBatch;
use meridian_storage::engine::Engine;
use page::EventPage;
use size_index::SizeIndex;

use crate::{
    AnswerError, AnswerResult, Dataset, Horizon, LOOKUP_WORK, QueryView, Result, Retention, Schema,
    StoreError, StoreSpec, Tuning, digest, lock, read, write,
};

const BLOCK_TAG: u8 = b'b';
const AFTER_BLOCKS: [u8; 1] = [BLOCK_TAG + 1];

const BLOCK_BYTES: usize = 256 << 10;

/// These SSTs are never compacted, so larger saves would gain nothing and take more memory.
const SAVE_BYTES: usize = 16 << 20;

fn block_key(last: Position) -> [u8; 9] {
    let mut key = [BLOCK_TAG; 9];
    key[1..].copy_from_slice(&last.0.to_be_bytes());
    key
}

fn partition_key(block_key: &[u8], number: u8) -> Vec<u8> {
    [block_key, &[number]].concat()
}

/// Each save ends with the size index, directly after its last block. So keys stay append-only.
fn size_index_key(last: Position) -> Vec<u8> {
    partition_key(&block_key(last), PARTITIONS)
}

pub(crate) struct EventStream {
    engine: Arc<dyn Engine>,
    buckets: Buckets,
    tuning: Tuning,
    size_index: Mutex<SizeIndex>,
    tail: RwLock<StreamTail>,
}

/// The in-memory tail: every write after `after`.
struct StreamTail {
    after: Position,
    /// These are in the engine too.
    closed: VecDeque<Arc<EventBlock>>,
    closed_bytes: usize,
    open: EventBlock,
    /// A reusable buffer for encoding headers.
    row: Vec<u8>,
}

impl EventStream {
    /// The stream has a longer retention than the other stores, so that subscribers can be away
    /// longer.
    pub(crate) fn spec(spec: &StoreSpec) -> StoreSpec {
        let retention = spec.tuning.stream_retention;
        let save_bytes = spec.tuning.save_bytes.min(SAVE_BYTES);
        let tuning = Tuning { retention, save_bytes, append_only_from: BLOCK_TAG, ..spec.tuning };
        StoreSpec { tuning, ..spec.clone() }
    }

    /// Writes the open block to the engine.
    fn close(&self, tail: &mut StreamTail) {
        let Some(last) = tail.open.last() else { return };
        let block = std::mem::replace(&mut tail.open, EventBlock::new(self.buckets));
        tail.row.clear();
        block.encode_header(&mut tail.row);
        self.engine.put(&block_key(last), &tail.row);
        let mut bytes = tail.row.len();
        for (number, records) in block.partitions() {
            self.engine.put(&partition_key(&block_key(last), number), records);
            bytes += records.len();
        }
        lock(&self.size_index).add(last, bytes as u64, self.tuning.stream_bytes);
        tail.closed_bytes += block.bytes();
        tail.closed.push_back(block.into());
        while tail.closed_bytes > self.tuning.save_bytes / 2
            && let Some(oldest) = tail.closed.pop_front()
        {
            tail.closed_bytes -= oldest.bytes();
            tail.after = oldest.last().expect("a closed block has writes");
            tail.open = Arc::into_inner(oldest).unwrap_or_else(|| EventBlock::new(self.buckets));
        }
        tail.open.clear(2 * BLOCK_BYTES);
    }

    /// Visits each block with writes in `(after, through]`, passing the position up to which
    /// earlier blocks reached. The visitor may select only from `buckets`.
    fn walk(
        &self,
        view: &QueryView<'_>,
        buckets: Buckets,
        after: Position,
        through: Position,
        mut visit: impl FnMut(&EventBlock, Position) -> AnswerResult<ControlFlow<()>>,
    ) -> AnswerResult<ControlFlow<()>> {
        view.check(after)?;
        let mut seen = after;
        while seen < through {
            let tail = read(&self.tail);
            let block = if seen < tail.after {
                drop(tail);
                self.stored_after(view, buckets, after, seen)?
            } else {
                let next = tail.closed.partition_point(|block| block.last() <= Some(seen));
                let Some(block) = tail.closed.get(next).cloned() else {
                    return visit(&tail.open, seen);
                };
                drop(tail);
                block
            };
            if visit(&block, seen)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
            seen = block.last().expect("a closed block has writes");
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The next block after `seen`, for a walk that began at `after`.
    fn stored_after(
        &self,
        view: &QueryView<'_>,
        buckets: Buckets,
        after: Position,
        seen: Position,
    ) -> AnswerResult<Arc<EventBlock>> {
        let missing = || StoreError::Damaged(format!("the stream has no block after {seen}"));
        // A byte is decompressed, and then copied.
        let charge = |bytes: usize| view.meter.spend(LOOKUP_WORK + 2 * bytes);
        let mut rows = self.engine.range(&block_key(seen.next()), &AFTER_BLOCKS);
        // If the next block had just been dropped, the range would start at a later one.
        view.check(after)?;
        let header = rows.next().transpose()?.ok_or_else(missing)?;
        charge(LOOKUP_WORK + 2 * header.value.len())?;
        let block = EventBlock::decode(&header.value, self.buckets, buckets, |number, bytes| {
            charge(bytes)?;
            let records = self.engine.get(&partition_key(&header.key, number))?;
            view.check(after)?;
            Ok::<_, AnswerError>(records.ok_or_else(missing)?.to_vec())
        })?;
        Ok(Some(block).filter(|block| block.last() > Some(seen)).ok_or_else(missing)?.into())
    }

    /// Each block is a separate walk, so the stream may drop the blocks that have been read.
    fn digest(&self, view: &QueryView<'_>, after: Position) -> AnswerResult<Digest> {
        view.check(after)?;
        let (mut sum, mut done) = (0_u64, after);
        while done < view.at {
            let [read, all] = [done, view.at].map(|end| lock(&self.size_index).between(after, end));
            view.meter.report_progress(read, all)?;
            let _ = self.walk(view, Buckets::ALL, done, view.at, |block, seen| {
                for record in block.select(|_| true, seen, view.at) {
                    let write = record.write()?;
                    sum = sum.wrapping_add(digest::write(record.position, &write));
                    sum = sum.wrapping_add(digest::stray(self.buckets, &write.entity));
                }
                done = block.last().filter(|last| *last > seen).unwrap_or(view.at);
                Ok(ControlFlow::Break(()))
            })?;
        }
        Ok(Digest { changes: Some(sum), ..Digest::default() })
    }
}

impl Schema for EventStream {
    fn open(engine: Arc<dyn Engine>, spec: &StoreSpec) -> Result<Self> {
        let sizes = engine.last_saved_key().map_or(Ok(None), |key| engine.get(&key))?;
        let sizes = sizes.map(|row| codec::decode::<SizeIndex>(&row));
        let sizes = sizes.transpose()?.unwrap_or_default();
        let StoreSpec { buckets, tuning, .. } = *spec;
        let (open, (closed, row)) = (EventBlock::new(buckets), Default::default());
        let tail = StreamTail { after: sizes.last(), closed, closed_bytes: 0, open, row };
        Ok(Self { engine, buckets, tuning, size_index: sizes.into(), tail: tail.into() })
    }

    /// The initial state produces no events.
    fn import(&self, _: &dyn Dataset, _: &AtomicU64) -> Result<()> {
        Ok(())
    }

    fn apply(&self, batch: &FeedBatch, _: Horizon) -> Result<()> {
        let mut tail = write(&self.tail);
        for entry in &batch.entries {
            tail.open.push(entry, batch.date);
            if tail.open.bytes() >= BLOCK_BYTES.min(self.tuning.save_bytes / 8) {
                self.close(&mut tail);
            }
        }
        Ok(())
    }

    fn seal(&self) -> Result<()> {
        self.close(&mut write(&self.tail));
        if self.engine.unsealed_bytes() > 0 {
            let sizes = lock(&self.size_index);
            self.engine.put(&size_index_key(sizes.last()), &codec::encode(&*sizes));
        }
        Ok(())
    }

    fn buffered_bytes(&self) -> usize {
        read(&self.tail).open.bytes()
    }

    fn floor(&self) -> Position {
        lock(&self.size_index).floor
    }

    fn retention(&self) -> Option<Retention> {
        Some(lock(&self.size_index).retention(self.tuning.stream_bytes))
    }

    fn retain_after(&self, position: Option<Position>) -> bool {
        lock(&self.size_index).retain_after(position, self.tuning.stream_bytes)
    }

    /// What is kept for subscribers is not sent, since the recipient's disk may have no room for it.
    fn checkpoint_start(&self) -> Option<(Position, Vec<u8>)> {
        let floor = lock(&self.size_index).floor_within(self.tuning.stream_bytes);
        Some((floor, block_key(floor.next()).into()))
    }

    fn expired_before(&self, horizon: Horizon) -> Option<Vec<u8>> {
        Some(block_key(horizon.oldest.next()).into())
    }

    fn answer(&self, view: &QueryView<'_>, query: &Query) -> AnswerResult {
        match query {
            Query::Events { filter, after, limit } => {
                let newest = view.newest().max(*after);
                let mut page = EventPage::new(filter, view.meter, *limit, (*after, newest));
                let walked = self.walk(view, page.buckets, *after, newest, |block, seen| {
                    page.gather(block, seen)
                });
                page.finish(walked)
            }
            Query::ChangedKeys { buckets, after } => self.changed_keys(view, buckets, *after),
            Query::Digest { floors, .. } => {
                Ok(QueryAnswer::Digest(self.digest(view, floors.changes_after)?))
            }
            _ => Err(QueryError::Unsupported.into()),
        }
    }
}
