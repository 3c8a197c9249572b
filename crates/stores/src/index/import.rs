//! Bulk-loads the directory and the posting pages of `S(0)`.
//!
//! Entities arrive in doc id order, so posting lists grow sorted, and each zone is finished before
//! the next begins. No external sort is needed.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use meridian_model::{Changes, Key, ValueRef};
use meridian_storage::engine::{Engine, Row};

use super::columns::IndexColumns;
use super::directory::{self, DirectoryEntry};
use super::key_page::{self, KEYS_PER_PAGE};
use super::page::{self, PostingList, Superseded};
use super::rows::{ColumnId, DocId, RowLayout, RowTable, ZoneOffset};
use crate::{Result, Term};

/// A posting list's memory beyond its term and its offsets.
const LIST_BYTES: usize = 128;

pub(super) struct IndexBuilder<'a> {
    engine: &'a dyn Engine,
    layout: RowLayout,
    columns: &'a IndexColumns,
    /// Lists, key pages and buckets are each written out when they take this much memory.
    limit: usize,
    entities: DocId,
    /// By column.
    lists: Vec<IndexMap<Term, Vec<ZoneOffset>, foldhash::fast::RandomState>>,
    lists_bytes: usize,
    scratch: Term,
    open_key_page: Vec<Key>,
    key_pages: BulkLoad<'a>,
    entries: Vec<(u16, DirectoryEntry)>,
}

impl<'a> IndexBuilder<'a> {
    pub(super) fn new(
        engine: &'a dyn Engine,
        layout: RowLayout,
        columns: &'a IndexColumns,
        limit: usize,
    ) -> Self {
        Self {
            engine,
            layout,
            columns,
            limit,
            entities: 0,
            lists: vec![IndexMap::default(); columns.len()],
            scratch: Term::default(),
            lists_bytes: 0,
            open_key_page: Vec::new(),
            key_pages: BulkLoad::new(engine, limit),
            entries: Vec::new(),
        }
    }

    pub(super) fn add(&mut self, key: Key, attributes: &Changes) -> Result<()> {
        let (entity, mut searchable) = (self.entities, false);
        let offset = self.layout.split(entity).1;
        for (name, value) in attributes.iter() {
            let Some(column) = value.and(self.columns.named(name)) else { continue };
            searchable = true;
            self.post(column, value, offset);
        }
        if !searchable {
            return Ok(());
        }
        self.entities = directory::one_more(entity)?;
        let (bucket, fingerprint) = directory::locate(self.layout, &key);
        self.entries.push((bucket, directory::entry(fingerprint, entity)));
        self.open_key_page.push(key);
        if self.open_key_page.len() == KEYS_PER_PAGE as usize {
            self.close_key_page()?;
        }
        if self.lists_bytes >= self.limit || self.layout.split(self.entities).1 == 0 {
            self.write_lists()?;
        }
        if size_of_val(&self.entries[..]) >= self.limit {
            self.write_buckets()?;
        }
        Ok(())
    }

    /// Returns the number of doc ids assigned.
    pub(super) fn finish(mut self) -> Result<DocId> {
        self.write_lists()?;
        self.write_buckets()?;
        self.close_key_page()?;
        self.key_pages.flush()?;
        Ok(self.entities)
    }

    fn post(&mut self, column: ColumnId, value: Option<ValueRef<'_>>, offset: ZoneOffset) {
        let lists = &mut self.lists[column as usize];
        self.columns.terms(column, value, &mut self.scratch, |term| {
            self.lists_bytes += size_of::<ZoneOffset>();
            match lists.get_mut(term) {
                Some(offsets) => offsets.push(offset),
                None => {
                    self.lists_bytes += LIST_BYTES + term.as_bytes().len();
                    lists.insert(term.clone(), vec![offset]);
                }
            }
        });
    }

    fn close_key_page(&mut self) -> Result<()> {
        if self.open_key_page.is_empty() {
            return Ok(());
        }
        let key_page = key_page::write(&std::mem::take(&mut self.open_key_page));
        self.key_pages.push(&key_page::row_key(self.entities - 1), &key_page)
    }

    fn write_lists(&mut self) -> Result<()> {
        let zone = self.layout.split(self.entities.saturating_sub(1)).0;
        let mut pages = BTreeMap::<_, Vec<_>>::new();
        for (column, lists) in (0..).zip(&mut self.lists) {
            for (term, mut offsets) in lists.drain(..) {
                offsets.dedup();
                let list = PostingList { term: term.as_bytes().to_vec(), column, offsets };
                list.add_to(self.layout, &mut pages);
            }
        }
        self.lists_bytes = 0;
        let mut load = BulkLoad::new(self.engine, self.limit);
        for (hash, added) in pages {
            // A zone with many terms is written in several passes.
            let key = RowTable::Pages.key(zone, hash);
            let lists = page::amend(self.engine.get(&key)?.as_deref(), &Superseded::new(), added)?;
            load.push(&key, &page::write(self.layout, &lists))?;
        }
        load.flush()
    }

    fn write_buckets(&mut self) -> Result<()> {
        let first = self.entities - self.entries.len() as u64;
        self.entries.sort_unstable_by_key(|&(bucket, entry)| (bucket, u64::from_be_bytes(entry)));
        let mut load = BulkLoad::new(self.engine, self.limit);
        for same in self.entries.chunk_by(|a, b| a.0 == b.0) {
            let row: Vec<u8> = same.iter().flat_map(|(_, entry)| *entry).collect();
            load.push(&RowTable::Buckets.key(same[0].0.into(), first), &row)?;
        }
        self.entries.clear();
        load.flush()
    }
}

/// Buffers sorted rows for [`Engine::load`].
struct BulkLoad<'a> {
    engine: &'a dyn Engine,
    rows: Vec<Row>,
    bytes: usize,
    limit: usize,
}

impl<'a> BulkLoad<'a> {
    fn new(engine: &'a dyn Engine, limit: usize) -> Self {
        Self { engine, rows: Vec::new(), bytes: 0, limit }
    }

    fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.rows.push(Row::new(key, value));
        self.bytes += size_of::<Row>() + value.len();
        if self.bytes >= self.limit { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        self.bytes = 0;
        if self.rows.is_empty() { Ok(()) } else { self.engine.load(&mut self.rows.drain(..)) }
    }
}
