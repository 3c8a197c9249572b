//! The key-value store: every attribute's value and version, at any recent position.
//!
//! A write is stored in one row and without a read: a *delta*. A get starts at its
//! position and merges older and older rows, until it meets an *image*, which holds the whole
//! entity. Imported entities are images, and so is an occasional write ([`heat`]).
//! Names are numbered and strings are shortened, a cell at a time ([`columns`]), so the work is done
//! once: merges only copy cells, and a get unpacks only those that it returns.
//!
//! A row is written once, and only [`sweep`] changes it. That alters no answer at a kept position,
//! except by forgetting a removal from before the horizon for those.

pub mod answers;
pub(crate) mod columns;
pub mod exchange;
mod heat;
mod merge;
mod read;
mod row;
mod sweep;
mod symbols;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use meridian_model::query::{Answer, Query, QueryError};
use meridian_model::{Attributes, Buckets, Position, Write};
use meridian_protocol::records::FeedBatch;

use crate::engine::{Engine, Row, Sweeper};
use crate::{AnswerError, Dataset, Horizon, Schema, Spec, StoreError, Tuning, View};
use columns::{Columns, Learner};
use heat::Heat;
use merge::Merge;

/// One for each attribute of an entity or a write, which as a rule fit on the stack.
type Few<T> = smallvec::SmallVec<[T; 16]>;

pub(crate) struct Kv {
    engine: Arc<dyn Engine>,
    buckets: Buckets,
    attributes: Attributes,
    columns: Columns,
    writer: Mutex<Writer>,
}

struct Writer {
    learner: Learner,
    heat: Heat,
    merge: Merge,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl Schema for Kv {
    fn open(engine: Arc<dyn Engine>, spec: &Spec) -> Result<Self, StoreError> {
        let heat = Heat::within(spec.tuning.cache_bytes / 32);
        let (columns, learner) = columns::open(&*engine, &spec.tuning)?;
        let writer = Writer { learner, heat, merge: Merge::new(), key: vec![], value: vec![] };
        let (buckets, attributes) = (spec.buckets, spec.attributes.clone());
        Ok(Self { engine, buckets, attributes, columns, writer: Mutex::new(writer) })
    }

    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<(), StoreError> {
        let Writer { learner, key, value, .. } =
            &mut *self.writer.lock().expect("no holder panics");
        self.engine.load(&mut dataset.entities(self.buckets).map(|(entity, changes)| {
            row::write_key(&entity, key);
            row::begin_image(None, value);
            learner.write_cells((&*self.engine, &self.columns), &changes, value);
            done.fetch_add(1, Ordering::Relaxed);
            Row::new(key, value)
        }))
    }

    fn apply(&self, batch: &FeedBatch, _: Horizon) -> Result<(), StoreError> {
        let mut writer = self.writer.lock().expect("no holder panics");
        for entry in &batch.entries {
            for write in &entry.writes {
                self.write(&mut writer, entry.position, write)?;
            }
        }
        Ok(())
    }

    fn sweeper(&self, horizon: Horizon) -> Option<Sweeper> {
        Some(Arc::new(move |reach| Box::new(sweep::OldVersions::new(horizon, reach))))
    }

    fn answer(&self, view: &View<'_>, query: &Query) -> Result<Answer, AnswerError> {
        match query {
            Query::Get(wanted) => self.get(view, wanted),
            Query::Scan { filter, after, limit } => self.scan(view, filter, after.as_ref(), *limit),
            Query::Digest { .. } => self.digest(view),
            _ => Err(QueryError::Unsupported.into()),
        }
    }
}

impl Kv {
    /// Its rows are compressed already.
    pub(crate) fn spec(spec: &Spec) -> Spec {
        Spec { tuning: Tuning { compresses: false, ..spec.tuning }, ..spec.clone() }
    }

    fn write(&self, writer: &mut Writer, at: Position, write: &Write) -> Result<(), StoreError> {
        let Writer { learner, heat, merge, key, value } = writer;
        row::write_key(&write.entity, key);
        if write.removed {
            row::begin_image(Some(at), value);
        } else {
            row::begin_delta(value);
        }
        learner.write_cells((&*self.engine, &self.columns), &write.changes, value);
        if !write.removed && heat.wants_image(&write.entity, at) {
            merge.clear();
            merge.add(at, value, |_| true)?;
            self.merge(merge, &write.entity, at, |_| true)?;
            if merge.has_given_up() {
                heat.imaged(&write.entity, usize::MAX);
            } else {
                row::write_image(at, merge.removed_at, merge.cells(), value);
                heat.imaged(&write.entity, value.len());
            }
        }
        self.engine.put_version(key, at, value);
        Ok(())
    }
}
