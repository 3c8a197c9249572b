//! The inverted index: which entities have these values and these words, at any recent position?
//!
//! Entities get dense numbers ([`directory`]), which are their ordinals. Each searchable attribute
//! is a *column*. The last minute or two of changes are held in memory with their history
//! ([`recent`]) and copied to disk in bulk ([`change_log`]). Everything older lies on disk without
//! history, as sorted lists and bitmaps ([`page`]), into which changes are moved ([`flush`]).
//!
//! One rule joins the two. **If a column of an entity has a recent change at or before P, the last
//! such change gives its terms at P. Otherwise the pages do.** A write therefore only appends: it
//! reads no old value and touches no page.

mod change_log;
mod columns;
mod directory;
mod flush;
mod import;
mod key_page;
mod lexicon;
pub(crate) mod page;
mod page_cache;
mod recent;
pub(crate) mod rows;
mod search;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use change_log::{ChangeLog, ChangeLogRecord};
use columns::IndexColumns;
use directory::EntityDirectory;
use flush::{PatchedZone, PostingFlush};
use import::IndexBuilder;
use key_page::KeyReader;
use meridian_model::query::{Digest, Query, QueryAnswer, QueryError, Search};
use meridian_model::{Buckets, Key, Position, ValueRef, codec};
use meridian_protocol::records::FeedBatch;
use meridian_storage::engine::{CompactionFilterFactory, Engine};
use page_cache::PageCache;
use recent::{RecentChanges, ZoneDelta};
use rows::{RowLayout, RowTable, Zone, damaged};
use search::{HitPage, Searcher};

use crate::{
    AnswerError, Dataset, Horizon, QueryView, Schema, StoreError, StoreSpec, TimeIndex, Tuning,
    digest,
};

/// The index's part of [`Tuning`].
#[derive(Clone, Copy, Debug)]
pub struct IndexTuning {
    /// History costs the index memory, so it may keep less than other stores do.
    pub retention: Duration,
    /// Rather than let recent changes take more than this, it keeps less history still.
    pub recent_bytes: usize,
    /// For the directory's caches, and before that for an import.
    pub directory_bytes: usize,
    /// A posting flush waits for as many changes as there are entities, within these bounds.
    pub flush_after: (usize, usize),
    /// The bytes of pages that a posting flush works through for each change that is applied.
    pub flush_effort: usize,
    /// For a new index. One that exists keeps its own.
    pub shape: RowLayout,
}

impl IndexTuning {
    pub(crate) fn within(memory: usize) -> Self {
        let recent_bytes = (2 * memory).min(512 << 20);
        Self {
            retention: Duration::from_secs(90),
            recent_bytes,
            directory_bytes: memory / 2 * 5 - recent_bytes,
            flush_after: (1 << 14, 1 << 23),
            flush_effort: 1_024,
            shape: RowLayout::DEFAULT,
        }
    }

    pub(crate) fn tiny() -> Self {
        Self {
            retention: Duration::MAX,
            recent_bytes: 64 << 20,
            directory_bytes: 8 << 10,
            flush_after: (8, 64),
            flush_effort: 64,
            shape: RowLayout::TINY,
        }
    }
}

/// Every batch counts as this many changes more, so that a posting flush ends on a quiet shard too.
const IDLE_EFFORT: usize = 64;

/// For the pace of settling, a long value counts as a change for each this many of its bytes.
const CHANGE_BYTES: usize = 32;

/// Each byte of the last eighth of memory that is taken pays for this much effort. That is enough to
/// settle all the rest, so no apply finds memory gone and has to finish a posting flush at one go.
const HURRY: usize = 10;

/// A batch is applied in steps of this many bytes of values. Each word may take fifty times its size
/// in memory, so room is made between steps; and searches get their turn.
const STEP_BYTES: usize = 128 << 10;

/// A digest holds up the writer for as long as settling would for this many changes.
const DIGEST_EFFORT: usize = 64;

/// The index as a [`Schema`], for an [`EngineStore`](crate::EngineStore) to run.
pub struct Index {
    engine: Arc<dyn Engine>,
    tuning: IndexTuning,
    buckets: Buckets,
    shape: RowLayout,
    columns: IndexColumns,
    writer: Mutex<IndexWriter>,
    shared: RwLock<IndexShared>,
}

struct IndexWriter {
    directory: EntityDirectory,
    change_log: ChangeLog,
    timeline: TimeIndex,
    posting_flush: Option<PostingFlush>,
    /// The pages show every change through here.
    flushed: Position,
    /// The count of entities, and `flushed`, as the engine has them.
    sealed: (u32, Position),
}

/// What queries see.
struct IndexShared {
    recent: RecentChanges,
    pages: PageCache,
    entities: u32,
    /// The pages may show changes through here.
    floor: Position,
}

fn read(shared: &RwLock<IndexShared>) -> RwLockReadGuard<'_, IndexShared> {
    shared.read().expect("no writer panics")
}

fn write(shared: &RwLock<IndexShared>) -> RwLockWriteGuard<'_, IndexShared> {
    shared.write().expect("no writer panics")
}

/// The first of `records` that make one step, and the size of their values.
fn take_step<'a, 'b>(
    records: &mut &'a [ChangeLogRecord<'b>],
) -> (&'a [ChangeLogRecord<'b>], usize) {
    let (mut count, mut bytes) = (0, 0);
    while bytes < STEP_BYTES
        && let Some(record) = records.get(count)
    {
        (count, bytes) = (count + 1, bytes + record.value.map_or(0, ValueRef::size));
    }
    (records.split_off(..count).expect("it has that many"), bytes)
}

impl Schema for Index {
    const PART_BYTES: Option<usize> = Some(4 * STEP_BYTES);

    fn open(engine: Arc<dyn Engine>, spec: &StoreSpec) -> Result<Self, StoreError> {
        let (tuning, columns) = (spec.tuning.index, IndexColumns::new(&spec.attributes));
        let saved = engine.get(&RowTable::Shape.key(0, 0))?;
        let saved = saved.map(|row| codec::decode(&row)).transpose()?;
        let (shape, (entities, flushed)) = saved.unwrap_or((tuning.shape, (0, Position::ZERO)));
        if ![RowLayout::DEFAULT, RowLayout::TINY].contains(&shape) {
            return Err(damaged("the rows have an unknown shape"));
        }
        let mut recent = RecentChanges::default();
        let is_known = |record: &ChangeLogRecord<'_>| {
            record.entity < entities && (record.column as usize) < columns.len()
        };
        change_log::replay(&*engine, flushed, is_known, |records| {
            recent.record(records, &columns)
        })?;
        let writer = Mutex::new(IndexWriter {
            directory: EntityDirectory::open(
                Arc::clone(&engine),
                shape,
                entities,
                tuning.directory_bytes,
            )?,
            change_log: ChangeLog::default(),
            timeline: TimeIndex::default(),
            posting_flush: None,
            flushed,
            sealed: (entities, flushed),
        });
        let pages = PageCache::new(shape, spec.tuning.cache_bytes);
        let shared = RwLock::new(IndexShared { recent, pages, entities, floor: Position::ZERO });
        Ok(Self { engine, tuning, buckets: spec.buckets, shape, columns, writer, shared })
    }

    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<(), StoreError> {
        let memory = self.tuning.directory_bytes;
        let mut importer = IndexBuilder::new(&*self.engine, self.shape, &self.columns, memory / 3);
        for (key, attributes) in dataset.entities(self.buckets) {
            importer.add(key, &attributes)?;
            done.fetch_add(1, Ordering::Relaxed);
        }
        let (entities, engine) = (importer.finish()?, Arc::clone(&self.engine));
        self.writer().directory = EntityDirectory::open(engine, self.shape, entities, memory)?;
        write(&self.shared).entities = entities;
        Ok(())
    }

    fn apply(&self, batch: &FeedBatch, horizon: Horizon) -> Result<(), StoreError> {
        let writer = &mut *self.writer();
        let records = self.resolve(&mut writer.directory, batch)?;
        let expired = horizon.oldest.max(writer.timeline.horizon());
        writer.timeline.advance(batch.time, batch.through, self.tuning.retention);
        let (mut rest, mut changes) = (&records[..], IDLE_EFFORT);
        loop {
            let (step, bytes) = take_step(&mut rest);
            step.iter().for_each(|record| writer.change_log.push(&*self.engine, *record));
            let mut shared = write(&self.shared);
            shared.entities = writer.directory.entities();
            let before = shared.recent.bytes();
            shared.recent.record(step, &self.columns);
            let grown = shared.recent.bytes().saturating_sub(before.max(self.nearly_full()));
            drop(shared);

            changes += step.len().max(bytes / CHANGE_BYTES);
            let whole = rest.first().map_or(batch.after, |next| next.position.previous());
            let effort = std::mem::take(&mut changes) * self.tuning.flush_effort + grown * HURRY;
            self.flush(writer, expired, whole, effort)?;
            if rest.is_empty() {
                return Ok(());
            }
        }
    }

    fn seal(&self) -> Result<(), StoreError> {
        let writer = &mut *self.writer();
        writer.change_log.flush(&*self.engine);
        let now = (writer.directory.entities(), writer.flushed);
        if std::mem::replace(&mut writer.sealed, now) != now {
            self.engine.put(&RowTable::Shape.key(0, 0), &codec::encode(&(self.shape, now)));
        }
        Ok(())
    }

    fn buffered_bytes(&self) -> usize {
        self.writer().change_log.buffered_bytes()
    }

    fn floor(&self) -> Position {
        read(&self.shared).floor
    }

    fn compaction_filter(&self, _: Horizon) -> Option<CompactionFilterFactory> {
        None
    }

    fn spent_before(&self, _: Horizon) -> Option<Vec<u8>> {
        Some(change_log::key_after(self.writer().flushed).into())
    }

    fn answer(&self, view: &QueryView<'_>, query: &Query) -> Result<QueryAnswer, AnswerError> {
        match query {
            Query::Search { search, after, limit } => {
                self.search(view, search, HitPage::new(&search.key_scope, *after, *limit))
            }
            Query::Digest { .. } => {
                let terms = Some(self.digest(view)?);
                Ok(QueryAnswer::Digest(Digest { terms, ..Digest::default() }))
            }
            _ => Err(QueryError::Unsupported.into()),
        }
    }
}

impl Index {
    pub(crate) fn spec(spec: &StoreSpec) -> StoreSpec {
        let tuning = Tuning { rising_from: RowTable::ChangeLog as u8, ..spec.tuning };
        StoreSpec { tuning, ..spec.clone() }
    }

    fn writer(&self) -> MutexGuard<'_, IndexWriter> {
        self.writer.lock().expect("no holder panics")
    }

    fn kept(&self, view: &QueryView<'_>) -> Result<RwLockReadGuard<'_, IndexShared>, QueryError> {
        let shared = read(&self.shared);
        let oldest = view.check(view.at)?.oldest.max(shared.floor);
        if view.at < oldest {
            return Err(QueryError::TooOld { oldest, newest: view.newest().max(oldest) });
        }
        Ok(shared)
    }

    fn search(
        &self,
        view: &QueryView<'_>,
        search: &Search,
        mut hits: HitPage<'_>,
    ) -> Result<QueryAnswer, AnswerError> {
        let terms = self.columns.wanted(search);
        if terms.is_empty() {
            return Err(QueryError::Unsupported.into());
        }
        loop {
            // While this is held, no posting flush passes the position.
            let shared = self.kept(view)?;
            let (engine, pages, shape) = (&*self.engine, &shared.pages, self.shape);
            let (zones, recent) = (shape.zones(shared.entities), shared.recent.as_of(view.at));
            let searcher =
                Searcher { engine, pages, shape, zones, recent, query_meter: view.query_meter };
            if let Some(answer) = searcher.search(&terms, &mut hits)? {
                return Ok(answer);
            }
        }
    }

    /// The batch's changes to columns, with keys turned into numbers.
    fn resolve<'a>(
        &self,
        directory: &mut EntityDirectory,
        batch: &'a FeedBatch,
    ) -> Result<Vec<ChangeLogRecord<'a>>, StoreError> {
        let (mut records, mut writes) = (Vec::with_capacity(2 * batch.entries.len()), Vec::new());
        for entry in &batch.entries {
            for write in &entry.writes {
                let (position, first) = (entry.position, records.len());
                self.columns.written(write, |column, value| {
                    records.push(ChangeLogRecord { position, entity: 0, column, value });
                });
                if records.len() > first {
                    writes.push((&write.entity, first..records.len()));
                }
            }
        }
        let located = directory.locate(writes.iter().map(|(key, _)| key.as_str()));
        let mut kept = 0;
        for ((key, own), located) in writes.into_iter().zip(located) {
            let entity = match directory.find(key, located)? {
                Some(entity) => entity,
                None if records[own.clone()].iter().all(|it| it.value.is_none()) => continue,
                None => directory.add(key, located)?,
            };
            for nth in own {
                records[kept] = ChangeLogRecord { entity, ..records[nth] };
                kept += 1;
            }
        }
        records.truncate(kept);
        directory.publish();
        Ok(records)
    }

    /// Gives a posting flush `effort`, or whatever it takes if memory has run out. It may then go
    /// as far as `applied`, through which every change has been recorded.
    fn flush(
        &self,
        writer: &mut IndexWriter,
        expired: Position,
        applied: Position,
        effort: usize,
    ) -> Result<(), StoreError> {
        loop {
            if writer.posting_flush.is_none() {
                let begin = |through| PostingFlush::begin(&self.shared, self.shape, through);
                writer.posting_flush = self.due(expired, applied).map(begin);
            }
            let Some(posting_flush) = &mut writer.posting_flush else { return Ok(()) };
            if posting_flush.step(&*self.engine, &self.shared, self.shape, effort)? {
                writer.flushed = writer.flushed.max(posting_flush.through);
                writer.posting_flush = None;
            }
            if read(&self.shared).recent.bytes() <= self.tuning.recent_bytes {
                return Ok(());
            }
        }
    }

    /// From this size on, recent changes are settled whether or not their history has expired.
    fn nearly_full(&self) -> usize {
        self.tuning.recent_bytes / 8 * 7
    }

    /// The position to settle through, if it is time to.
    fn due(&self, expired: Position, applied: Position) -> Option<Position> {
        let IndexShared { recent, entities, .. } = &*read(&self.shared);
        let (fewest, most) = self.tuning.flush_after;
        if recent.len() > 0 && recent.bytes() > self.nearly_full() {
            let through = recent.position(recent.len() / 3).max(expired).min(applied);
            (recent.as_of(through).len() > 0).then_some(through)
        } else {
            let enough = (*entities as usize).clamp(fewest, most);
            (recent.as_of(expired).len() >= enough).then_some(expired)
        }
    }

    /// Takes a snapshot of every zone before it reads any. A posting flush may get to the pages
    /// first, but that changes only what the zone delta replaces; after that it changes nothing.
    fn digest(&self, view: &QueryView<'_>) -> Result<u64, AnswerError> {
        let entities = self.kept(view)?.entities;
        let (count, mut zones, mut sum) = (self.shape.zones(entities), Vec::new(), 0u64);
        for zone in 0..count {
            zones.push(PatchedZone::new(&*self.engine, zone, self.zone_delta(view, zone)?));
        }
        drop(self.kept(view)?);
        for (zone, pages) in (0..count).zip(zones) {
            sum = sum.wrapping_add(self.digest_zone(view, zone, pages, entities)?);
            view.query_meter.show(u64::from(zone) + 1, count.into())?;
        }
        Ok(sum)
    }

    /// It lets go of the lock between steps, since the writer waits for that.
    fn zone_delta(&self, view: &QueryView<'_>, zone: Zone) -> Result<ZoneDelta, QueryError> {
        let mut zone_delta = ZoneDelta::default();
        loop {
            view.query_meter.show(0, 1)?;
            let (shared, mut effort) = (self.kept(view)?, DIGEST_EFFORT * self.tuning.flush_effort);
            if shared.recent.as_of(view.at).gather(&mut zone_delta, self.shape, zone, &mut effort) {
                return Ok(zone_delta);
            }
        }
    }

    fn digest_zone(
        &self,
        view: &QueryView<'_>,
        zone: Zone,
        mut pages: PatchedZone,
        entities: u32,
    ) -> Result<u64, AnswerError> {
        let mut keys = KeyReader::new(&*self.engine);
        let numbers = (self.shape.join(zone, 0)..entities).take(self.shape.zone_size());
        let keys = numbers.map(|entity| keys.get(entity)).collect::<Result<Vec<Key>, _>>()?;
        let mut sum = 0u64;
        while let Some(page) = pages.next_page()? {
            view.query_meter.show(0, 1)?;
            for columns in page.lists.chunk_by(|a, b| a.term == b.term) {
                let mut offsets: Vec<_> = columns.iter().flat_map(|list| &list.offsets).collect();
                offsets.sort();
                offsets.dedup();
                let term = digest::term_hash(&columns[0].term);
                let found = offsets.iter().filter_map(|offset| keys.get(**offset as usize));
                sum = found.map(|key| digest::hashed_term(key, term)).fold(sum, u64::wrapping_add);
            }
        }
        Ok(sum)
    }
}
