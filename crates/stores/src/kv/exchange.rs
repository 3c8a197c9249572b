//! Lets a key-value copy that is not made of these rows seed one that is, and be seeded by it.
//!
//! A checkpoint is the engine's own rows, which keeps seeding cheap between the usual copies. Any
//! other [`Store`] of this kind gives and takes [`Version`]s, and this module translates.

use std::sync::Arc;

use meridian_model::query::EntityState;
use meridian_model::{Format, Key, Position, StoreKind, Value};

use super::columns::{self, Columns};
use super::merge::Merge;
use super::{Kv, row};
use crate::engine::{Engine, MemoryEngine, Row, Rows};
use crate::engine_store::Outgoing;
use crate::{
    Checkpoint, Chunk, EngineStore, Header, Medium, MemoryDisk, Spec, Store, StoreError, Tuning,
};

/// A whole entity, from one write until its next.
#[derive(Clone, Debug, PartialEq)]
pub struct Version {
    pub entity: Key,
    pub since: Position,
    pub state: EntityState,
}

/// In order of key, and newest first within a key.
pub type Versions = Box<dyn Iterator<Item = Result<Version, StoreError>> + Send>;

/// `versions` are all that a position within the horizon of `header` can see.
pub fn checkpoint(
    header: Header,
    versions: Versions,
    tuning: &Tuning,
) -> Result<Box<dyn Checkpoint>, StoreError> {
    let learnt = Arc::new(MemoryEngine::open(&MemoryDisk::default()));
    let ((columns, mut learner), engine) = (columns::open(&*learnt, tuning)?, Arc::clone(&learnt));
    let images = versions.map(move |version| {
        let Version { entity, since, state } = version?;
        let mut cells = Vec::with_capacity(state.cells.len());
        for cell in &state.cells {
            let change = [(&cell.attribute, cell.value.as_ref().map(Value::as_ref))];
            let mut whole = Vec::new();
            learner.write_cells((&*engine, &columns), &change.into_iter().collect(), &mut whole);
            cells.push((cell.version, whole));
        }
        let (cells, mut image) = (cells.iter().map(|(at, whole)| (*at, &whole[..])), Vec::new());
        row::write_image(since, state.removed_at, cells, &mut image);
        Ok(Row { version: since, ..Row::new(&row::key(&entity), &image) })
    });
    // The columns' keys come after the entities', and by then all have been learnt.
    let rows = images.chain(std::iter::once(learnt).flat_map(|learnt| learnt.snapshot()));
    Ok(Box::new(Outgoing::new(
        Format::Store(StoreKind::Kv),
        header,
        Box::new(rows),
        tuning.chunk_bytes,
    )))
}

/// Holds a sibling's checkpoint until it is whole, since no row can be read before the last.
pub struct Landing {
    engine: Arc<dyn Engine>,
    store: EngineStore<Kv>,
    tuning: Tuning,
}

impl Landing {
    pub fn open(spec: &Spec, medium: Medium<'_>) -> Result<Self, StoreError> {
        let spec = Kv::spec(spec);
        let engine = medium.engine(&spec.tuning)?;
        let store = EngineStore::open(Arc::clone(&engine), &spec)?;
        Ok(Self { engine, store, tuning: spec.tuning })
    }

    /// As [`Store::restore`]. With the last chunk it gives what [`checkpoint`] takes.
    pub fn take(&self, chunk: &Chunk) -> Result<Option<(Header, Versions)>, StoreError> {
        self.store.restore(chunk)?;
        if !chunk.last {
            return Ok(None);
        }
        let header = self.store.header();
        let unpacked = Unpacked {
            rows: self.engine.range(&row::key(""), &row::column_key(0)),
            columns: columns::open(&*self.engine, &self.tuning)?.0,
            oldest: header.horizon().oldest,
            ahead: None,
        };
        Ok(Some((header, unpacked.versions())))
    }
}

struct Unpacked {
    rows: Rows,
    columns: Columns,
    oldest: Position,
    /// The first row of the next entity.
    ahead: Option<Row>,
}

impl Unpacked {
    fn versions(mut self) -> Versions {
        let entities = std::iter::from_fn(move || self.next_entity().transpose());
        Box::new(entities.flat_map(|entity| match entity {
            Ok(versions) => versions.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        }))
    }

    fn next_entity(&mut self) -> Result<Option<Vec<Version>>, StoreError> {
        let mut rows: Vec<Row> = self.ahead.take().into_iter().collect();
        while self.ahead.is_none()
            && let Some(row) = self.rows.next().transpose()?
        {
            match rows.first() {
                Some(first) if first.key != row.key => self.ahead = Some(row),
                _ => rows.push(row),
            }
        }
        let Some(first) = rows.first() else { return Ok(None) };
        let (entity, mut merge) = (row::entity_of(&first.key)?, Merge::of_any_size());
        // Behind these, rows have been swept, and are only parts of a later version.
        let visible = rows.partition_point(|row| row.version > self.oldest) + 1;
        let mut versions = Vec::new();
        for (nth, newest) in rows.iter().enumerate().take(visible) {
            merge.clear();
            for row in &rows[nth..] {
                merge.add(row.version, &row.value, |_| true)?;
                if !merge.wants_more() {
                    break;
                }
            }
            let (entity, state) = (entity.clone(), merge.state(&self.columns)?);
            versions.push(Version { entity, since: newest.version, state });
        }
        Ok(Some(versions))
    }
}
