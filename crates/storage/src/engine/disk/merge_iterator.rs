//! Merges sorted streams of blocks, and drops the rows that were overwritten.
//!
//! A key's versions never decrease over time. So its rows are taken from the newest stream first,
//! and a row whose version is no lower than its predecessor's has been overwritten.
//!
//! Rows are borrowed from their blocks, so merging allocates nothing per row.

use meridian_model::Position;

use super::block::{BlockCursor, RowChange};
use crate::Result;
use crate::engine::{Row, Rows, Slice};

pub(super) trait BlockSource: Send {
    /// Replaces `block` with the next one, if any. Rows before the returned key are to be skipped.
    fn next_block(&mut self, block: &mut Vec<u8>) -> Result<Option<Slice>>;
}

/// Newest first.
pub(super) trait BlockSources:
    Iterator<Item = Box<dyn BlockSource>> + Send + 'static
{
}

impl<T: Iterator<Item = Box<dyn BlockSource>> + Send + 'static> BlockSources for T {}

struct MergeSource {
    blocks: Box<dyn BlockSource>,
    block: Vec<u8>,
    cursor: BlockCursor,
}

impl MergeSource {
    /// Returns false at the end of the stream.
    #[inline]
    fn advance(&mut self) -> Result<bool> {
        Ok(self.cursor.advance(&self.block)? || self.enter_next_block()?)
    }

    fn enter_next_block(&mut self) -> Result<bool> {
        while let Some(first) = self.blocks.next_block(&mut self.block)? {
            self.cursor.rewind();
            while self.cursor.advance(&self.block)? {
                if *self.cursor.key >= *first {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

#[derive(Default)]
pub(super) struct MergeIterator {
    /// Taken by the first `advance`.
    unopened: Option<Box<dyn BlockSources>>,
    streams: Vec<MergeSource>,
    /// The stream that has the current row.
    current: usize,
    key: Vec<u8>,
    is_new_key: bool,
    last_version: Position,
}

impl MergeIterator {
    /// There is no current row until the first `advance`.
    pub(super) fn new(streams: impl BlockSources) -> Self {
        Self { unopened: Some(Box::new(streams)), ..Self::default() }
    }

    #[inline]
    pub(super) fn change(&self) -> Option<RowChange<'_>> {
        self.streams.get(self.current).map(|stream| stream.cursor.change(&stream.block))
    }

    pub(super) fn is_new_key(&self) -> bool {
        self.is_new_key
    }

    pub(super) fn advance(&mut self) -> Result<Option<RowChange<'_>>> {
        loop {
            self.step()?;
            let Some(RowChange { version, .. }) = self.change() else { return Ok(None) };
            if self.is_new_key || version < self.last_version {
                self.last_version = version;
                return Ok(self.change());
            }
        }
    }

    #[inline]
    fn step(&mut self) -> Result<()> {
        if let Some(stream) = self.streams.get_mut(self.current) {
            if !stream.advance()? {
                self.streams.remove(self.current);
            } else if stream.cursor.is_same_key {
                self.is_new_key = false;
                return Ok(());
            }
        } else {
            self.open()?;
        }
        let keys = self.streams.iter().map(|stream| &stream.cursor.key).enumerate();
        if let Some((current, key)) = keys.min_by_key(|(_, key)| *key) {
            (self.current, self.is_new_key) = (current, *key != self.key);
            self.key.clone_from(key);
        }
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        for blocks in self.unopened.take().into_iter().flatten() {
            let mut stream =
                MergeSource { blocks, block: Vec::new(), cursor: BlockCursor::default() };
            if stream.advance()? {
                self.streams.push(stream);
            }
        }
        Ok(())
    }

    /// The rows before `end`, without tombstones. The iterator ends after an error.
    pub(super) fn rows(self, end: Slice) -> Rows {
        let mut unfinished = Some(self);
        Box::new(std::iter::from_fn(move || {
            let row = unfinished.as_mut()?.next_row(&end).transpose();
            unfinished.take_if(|_| !matches!(row, Some(Ok(_))));
            row
        }))
    }

    fn next_row(&mut self, end: &[u8]) -> Result<Option<Row>> {
        while let Some(RowChange { key, version, value }) =
            self.advance()?.filter(|it| it.key < end)
        {
            if let Some(value) = value {
                return Ok(Some(Row { version, ..Row::new(key, value) }));
            }
        }
        Ok(None)
    }
}
