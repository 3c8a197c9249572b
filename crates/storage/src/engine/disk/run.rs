//! A sorted run: tables in key order, which together hold the writes of one span of time.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use meridian_model::Position;

use super::merge_iterator::BlockSource;
use super::table::{SsTable, TableScan};
use super::{LookupFlow, PointLookup};
use crate::StoreError;
use crate::engine::{EngineTuning, Slice};

#[derive(Clone, Default)]
pub(super) struct SortedRun(pub(super) Vec<TableSlice>);

/// A table from `start` on. A merge has taken over what it holds before that.
#[derive(Clone)]
pub(super) struct TableSlice {
    pub(super) table: Arc<SsTable>,
    pub(super) start: Slice,
}

impl From<SsTable> for TableSlice {
    fn from(table: SsTable) -> Self {
        Self { start: table.first_key().into(), table: Arc::new(table) }
    }
}

impl SortedRun {
    pub(super) fn bytes(&self) -> u64 {
        self.0.iter().map(|piece| piece.table.meta.bytes).sum()
    }

    /// The latest version that it may hold.
    pub(super) fn newest(&self) -> Position {
        self.0.iter().map(|piece| piece.table.footer.newest).max().unwrap_or_default()
    }

    pub(super) fn first_key(&self) -> Option<&[u8]> {
        self.0.first().map(|piece| &*piece.start)
    }

    pub(super) fn is_rising(&self, tuning: &EngineTuning) -> bool {
        self.first_key().is_some_and(|key| tuning.is_rising(key))
    }

    pub(super) fn last_key(&self) -> Option<&[u8]> {
        self.0.last().map(|piece| piece.table.last_key())
    }

    pub(super) fn append(&mut self, tables: Vec<SsTable>) {
        self.0.extend(tables.into_iter().map(TableSlice::from));
    }

    /// The pieces that have keys from `key` on.
    fn from(&self, key: &[u8]) -> &[TableSlice] {
        &self.0[self.0.partition_point(|piece| piece.table.last_key() < key)..]
    }

    pub(super) fn has_table_before(&self, key: &[u8]) -> bool {
        self.from(key).len() < self.0.len()
    }

    /// Drops the tables that have no key from `key` on.
    pub(super) fn drop_tables_before(&mut self, key: &[u8]) {
        self.0.drain(..self.0.len() - self.from(key).len());
    }

    /// Takes the keys in `range` out of the run, and puts `tables` in their place. No piece may
    /// have keys on both sides of the range's start.
    pub(super) fn replace(&mut self, range: &Range<Slice>, tables: Vec<SsTable>) {
        let mut after = Self(self.from(&range.end).to_vec());
        for piece in after.0.iter_mut().take_while(|piece| piece.start < range.end) {
            piece.start = range.end.clone();
        }
        self.0.retain(|piece| piece.start < range.start);
        self.append(tables);
        self.0.append(&mut after.0);
    }

    pub(super) fn search(&self, search: &mut PointLookup<'_>, buffer: &mut Vec<u8>) -> LookupFlow {
        let key = search.key;
        for piece in self.from(key).iter().take_while(|piece| *piece.start <= *key) {
            if piece.table.search(search, buffer)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Its last block may go on past `range`.
    pub(super) fn stream(&self, range: &Range<Slice>) -> Box<dyn BlockSource> {
        let pieces = self.from(&range.start).iter().take_while(|piece| piece.start < range.end);
        let piece = |TableSlice { table, start }: &TableSlice| TableSlice {
            table: Arc::clone(table),
            start: start.max(&range.start).clone(),
        };
        Box::new(RunReader { pieces: Vec::from_iter(pieces.map(piece)).into_iter(), scan: None })
    }
}

/// It lets go of each table once it has passed it.
struct RunReader {
    pieces: std::vec::IntoIter<TableSlice>,
    scan: Option<TableScan>,
}

impl BlockSource for RunReader {
    fn next_block(&mut self, block: &mut Vec<u8>) -> Result<Option<Slice>, StoreError> {
        let mut first = Slice::default();
        loop {
            if let Some(next) = self.scan.as_mut().map_or(Ok(None), TableScan::next_block)? {
                next.clone_into(block);
                return Ok(Some(first));
            }
            let Some(TableSlice { table, start }) = self.pieces.next() else { return Ok(None) };
            (self.scan, first) = (Some(TableScan::new(table, &start)?), start);
        }
    }
}
