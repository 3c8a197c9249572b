//! Converts checkpoints, so that a key-value copy on other storage can seed a native one, and the
//! reverse.
//!
//! A checkpoint is the engine's own rows, which keeps seeding cheap between native copies. Any
//! other key-value [`Store`] produces and consumes [`EntityVersion`]s, and this module translates.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;
use std::sync::Arc;

use meridian_model::codec::DecodeError;
use meridian_model::query::{CellRef, EntityState};
use meridian_model::{Changes, Format, Key, Position, StoreKind};
use meridian_storage::engine::{Engine, MemoryEngine, Row, Rows};
use serde::{Deserialize, Serialize};

use super::Kv;
use super::columns::{self, ColumnTrainer, KvColumns};
use super::merge::RowMerger;
use super::row::{self, AttributeRef};
use super::split::{self, SplitId};
use crate::engine_store::EngineExport;
use crate::{
    Checkpoint, Chunk, EngineStore, Medium, MemoryDisk, Result, Store, StoreHeader, StoreSpec,
    Tuning,
};

/// A whole entity, from one write until the next.
///
/// A large entity is *split* instead. It then has one version with no cells, which lasts until the
/// entity is removed, and each of its attributes has versions of its own, with one cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntityVersion {
    pub entity: Key,
    pub since: Position,
    pub split_at: Option<Position>,
    pub state: EntityState,
}

impl EntityVersion {
    /// The attribute's name, if this is a version of one attribute.
    pub fn attribute(&self) -> Option<&str> {
        self.split_at.and_then(|_| self.state.cell_refs().next()).map(|(name, ..)| name)
    }
}

/// A version, with the position at which it was superseded, if it has been.
pub type VersionUntil = (EntityVersion, Option<Position>);

pub type Versions = Box<dyn Iterator<Item = Result<VersionUntil>> + Send>;

/// `versions` must be all those visible within the horizon of `header`: first the entities', by
/// key; and then the attributes', by `split_at`, key and name. Newer versions come first.
pub fn checkpoint(
    header: StoreHeader,
    versions: Versions,
    tuning: &Tuning,
) -> Result<Box<dyn Checkpoint>> {
    let engine = MemoryEngine::open(&MemoryDisk::default());
    let (columns, trainer) = columns::open(&engine, tuning)?;
    let (versions, splits) = (versions.peekable(), BTreeMap::new());
    let mut packer = RowEncoder { versions, engine, columns, trainer, splits, middle_rows: None };
    let rows = std::iter::from_fn(move || packer.next_row());
    let format = Format::Store(StoreKind::Kv);
    Ok(Box::new(EngineExport::new(format, header, Box::new(rows), tuning)))
}

/// Turns versions into rows, in the order of their keys.
struct RowEncoder {
    versions: Peekable<Versions>,
    /// Collects the rows of columns and of splits, which sort between entities and attributes.
    engine: MemoryEngine,
    columns: KvColumns,
    trainer: ColumnTrainer,
    splits: BTreeMap<(Position, Key), SplitId>,
    /// Iterates over those rows, once the entities are done.
    middle_rows: Option<Rows>,
}

impl RowEncoder {
    fn next_row(&mut self) -> Option<Result<Row>> {
        let is_entity = |next: &Result<(EntityVersion, _), _>| {
            next.as_ref().map_or(true, |(version, _)| version.attribute().is_none())
        };
        if let Some(next) = self.versions.next_if(is_entity) {
            return Some(next.map(|(version, until)| self.entity_row(version, until)));
        }
        let middle_rows = self.middle_rows.get_or_insert_with(|| self.engine.snapshot()).next();
        middle_rows
            .or_else(|| Some(self.versions.next()?.and_then(|(it, _)| self.attribute_row(it))))
    }

    fn entity_row(&mut self, version: EntityVersion, until: Option<Position>) -> Row {
        let (EntityVersion { entity, since, split_at, state }, mut image) = (version, Vec::new());
        if split_at.is_some() {
            let split = SplitId { at: since, number: self.splits.len() as u32 };
            self.splits.insert((since, entity.clone()), split);
            self.engine.put_version(&split.key(), since, entity.as_bytes());
            until.into_iter().for_each(|until| self.engine.put_version(&split.key(), until, &[]));
            row::write_split_image(state.removed_at, split, &mut image);
        } else {
            let change = |(name, _, value, _): CellRef<'_>| Changes::from_iter([(name, value)]);
            let changes = Vec::from_iter(state.cell_refs().map(change));
            let cells = self.trainer.cells((&self.engine, &self.columns), changes.iter());
            let cells = state.cells.iter().zip(cells.iter());
            let cells = Vec::from_iter(cells.map(|(it, whole)| (it.version, it.mark, whole)));
            row::write_image(since, state.removed_at, cells.into_iter(), &mut image);
        }
        Row { version: since, ..Row::new(&row::key(&entity), &image) }
    }

    /// The columns' rows have been sent already, so the name is stored inline.
    fn attribute_row(&self, version: EntityVersion) -> Result<Row> {
        let EntityVersion { entity, since, split_at, state } = version;
        let split = split_at.and_then(|at| self.splits.get(&(at, entity)));
        let (split, (name, version, value, mark)) =
            split.zip(state.cell_refs().next()).ok_or(DecodeError::Malformed)?;
        let (mut whole, mut image) = (Vec::new(), Vec::new());
        row::put_cell(AttributeRef::Inline(name.as_bytes()), value, &mut whole);
        row::write_image(since, None, [(version, mark, &whole[..])].into_iter(), &mut image);
        Ok(Row { version: since, ..Row::new(&split.attribute_key(name), &image) })
    }
}

/// Holds a sibling's checkpoint until it is complete, since no row can be decoded before then.
pub struct StagingStore {
    engine: Arc<dyn Engine>,
    store: EngineStore<Kv>,
    tuning: Tuning,
}

impl StagingStore {
    pub fn open(spec: &StoreSpec, medium: Medium<'_>) -> Result<Self> {
        let engine = medium.engine(&spec.tuning)?;
        let store = EngineStore::open(Arc::clone(&engine), spec)?;
        Ok(Self { engine, store, tuning: spec.tuning })
    }

    /// As [`Store::restore`]. With the last chunk it gives every version, in no useful order.
    pub fn take(&self, chunk: &Chunk) -> Result<Option<(StoreHeader, Versions)>> {
        self.store.restore(chunk)?;
        if !chunk.last {
            return Ok(None);
        }
        let header = self.store.header();
        let entities = self.engine.range(&row::key(""), &row::column_key(0));
        let rows: Rows = Box::new(entities.chain(split::all_attributes(&*self.engine)));
        let mut decoder = RowDecoder {
            rows: rows.peekable(),
            columns: columns::open(&*self.engine, &self.tuning)?.0,
            oldest: header.horizon().oldest,
            chain: VecDeque::new(),
            newer: None,
            splits: BTreeMap::new(),
            merge: RowMerger::default(),
        };
        let versions = std::iter::from_fn(move || decoder.next_version().transpose());
        Ok(Some((header, Box::new(versions))))
    }
}

/// Turns rows into versions, buffering only as far back as the next image.
struct RowDecoder {
    rows: Peekable<Rows>,
    columns: KvColumns,
    oldest: Position,
    chain: VecDeque<Row>,
    /// The last row that was turned into a version.
    newer: Option<Row>,
    /// For each split that is visible within the horizon: its entity, and when that was removed.
    splits: BTreeMap<SplitId, (Key, Option<Position>)>,
    merge: RowMerger,
}

impl RowDecoder {
    fn next_version(&mut self) -> Result<Option<VersionUntil>> {
        while let Some(row) = self.next_row()? {
            let newer = self.newer.replace(row.clone()).filter(|newer| newer.key == row.key);
            let until = newer.map(|newer| newer.version);
            // Rows below the horizon may be partly garbage-collected, and only feed later versions.
            if until.is_none_or(|until| until > self.oldest)
                && let Some(version) = self.version(&row, until)?
            {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }

    /// Leaves in `chain` the older rows that the returned one needs.
    fn next_row(&mut self) -> Result<Option<Row>> {
        if self.chain.is_empty() {
            let is_older = |chain: &VecDeque<Row>, row: &Result<Row, _>| {
                row.as_ref().ok().zip(chain.back()).is_none_or(|(row, last)| row.key == last.key)
            };
            while let Some(row) = self.rows.next_if(|row| is_older(&self.chain, row)).transpose()? {
                let is_image = row::EntityRow::parse(row.version, &row.value)?.is_image();
                self.chain.push_back(row);
                if is_image {
                    break;
                }
            }
        }
        Ok(self.chain.pop_front())
    }

    fn version(&mut self, row: &Row, until: Option<Position>) -> Result<Option<VersionUntil>> {
        let (merge, mut cells) = (&mut self.merge, Vec::new());
        merge.clear();
        for row in std::iter::once(row).chain(&self.chain) {
            merge.add(row.version, &row.value, |_| true)?;
        }
        let pack = |cell: CellRef<'_>| {
            cells.push(cell.into());
            Ok::<_, DecodeError>(())
        };
        merge.unpack(&self.columns, |_| true, pack)?;
        let (since, state) = (row.version, EntityState { cells, removed_at: merge.removed_at });
        if row.key.first() == Some(&row::ATTRIBUTE) {
            let split = SplitId::in_key(&row.key)?;
            let known = self.splits.get(&split).filter(|_| merge.bytes() > 0);
            return Ok(known.map(|(entity, ended)| {
                let (entity, split_at) = (entity.clone(), Some(split.at));
                (EntityVersion { entity, since, split_at, state }, until.or(*ended))
            }));
        }
        let entity = row::entity_of(&row.key)?;
        self.splits.extend(merge.split.map(|split| (split, (entity.clone(), until))));
        let split_at = merge.split.map(|split| split.at);
        Ok(Some((EntityVersion { entity, since, split_at, state }, until)))
    }
}
