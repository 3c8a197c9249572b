//! A sorted run: SSTs with disjoint key ranges, which together hold the writes of one span of time.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use meridian_model::Position;

use super::merge_iterator::BlockSource;
use super::table::{SsTable, TableScan};
use super::{LookupFlow, PointLookup};
use crate::Result;
use crate::engine::{EngineTuning, Slice};

#[derive(Clone, Default)]
pub(super) struct SortedRun(pub(super) Vec<TableSlice>);

/// An SST from `start` on. Its earlier rows have been compacted into another run.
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
        self.0.iter().map(|slice| slice.table.meta.bytes).sum()
    }

    /// An upper bound on the run's versions.
    pub(super) fn newest(&self) -> Position {
        self.0.iter().map(|slice| slice.table.footer.newest).max().unwrap_or_default()
    }

    pub(super) fn first_key(&self) -> Option<&[u8]> {
        self.0.first().map(|slice| &*slice.start)
    }

    pub(super) fn is_append_only(&self, tuning: &EngineTuning) -> bool {
        self.first_key().is_some_and(|key| tuning.is_append_only(key))
    }

    pub(super) fn last_key(&self) -> Option<&[u8]> {
        self.0.last().map(|slice| slice.table.last_key())
    }

    pub(super) fn append(&mut self, tables: Vec<SsTable>) {
        self.0.extend(tables.into_iter().map(TableSlice::from));
    }

    /// The slices that have keys from `key` on.
    fn from(&self, key: &[u8]) -> &[TableSlice] {
        &self.0[self.0.partition_point(|slice| slice.table.last_key() < key)..]
    }

    pub(super) fn has_table_before(&self, key: &[u8]) -> bool {
        self.from(key).len() < self.0.len()
    }

    /// Drops the SSTs whose keys are all less than `key`.
    pub(super) fn drop_tables_before(&mut self, key: &[u8]) {
        self.0.drain(..self.0.len() - self.from(key).len());
    }

    /// Replaces the keys in `range` with `tables`. No slice may straddle the start of the range.
    pub(super) fn replace(&mut self, range: &Range<Slice>, tables: Vec<SsTable>) {
        let mut after = Self(self.from(&range.end).to_vec());
        for slice in after.0.iter_mut().take_while(|slice| slice.start < range.end) {
            slice.start = range.end.clone();
        }
        self.0.retain(|slice| slice.start < range.start);
        self.append(tables);
        self.0.append(&mut after.0);
    }

    pub(super) fn search(&self, search: &mut PointLookup<'_>, buffer: &mut Vec<u8>) -> LookupFlow {
        let key = search.key;
        for slice in self.from(key).iter().take_while(|slice| *slice.start <= *key) {
            if slice.table.search(search, buffer)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The last block may extend past `range`.
    pub(super) fn stream(&self, range: &Range<Slice>) -> Box<dyn BlockSource> {
        let slices = self.from(&range.start).iter().take_while(|slice| slice.start < range.end);
        let slice = |TableSlice { table, start }: &TableSlice| TableSlice {
            table: Arc::clone(table),
            start: start.max(&range.start).clone(),
        };
        Box::new(RunReader { slices: Vec::from_iter(slices.map(slice)).into_iter(), scan: None })
    }
}

/// Releases each SST once it has been read.
struct RunReader {
    slices: std::vec::IntoIter<TableSlice>,
    scan: Option<TableScan>,
}

impl BlockSource for RunReader {
    fn next_block(&mut self, block: &mut Vec<u8>) -> Result<Option<Slice>> {
        let mut first = Slice::default();
        loop {
            if let Some(next) = self.scan.as_mut().map_or(Ok(None), TableScan::next_block)? {
                next.clone_into(block);
                return Ok(Some(first));
            }
            let Some(TableSlice { table, start }) = self.slices.next() else { return Ok(None) };
            (self.scan, first) = (Some(TableScan::new(table, &start)?), start);
        }
    }
}
