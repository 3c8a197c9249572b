//! The changes in several streams of blocks, in order, without those that were overwritten.
//!
//! A key's versions never fall as time passes. So its changes need only be taken from the newest
//! stream first, and a version that is no lower than the one before it has been overwritten.
//!
//! Each change is lent from the block that holds it, so a merge allocates nothing for a row.

use meridian_model::Position;

use super::block::{BlockCursor, RowChange};
use crate::StoreError;
use crate::engine::{Row, Rows, Slice};

pub(super) trait BlockSource: Send {
    /// Replaces `block` with the next, if there is one, and gives the first key that counts in it.
    fn next_block(&mut self, block: &mut Vec<u8>) -> Result<Option<Slice>, StoreError>;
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
    /// Whether there was another change.
    #[inline]
    fn advance(&mut self) -> Result<bool, StoreError> {
        Ok(self.cursor.advance(&self.block)? || self.enter_next_block()?)
    }

    fn enter_next_block(&mut self) -> Result<bool, StoreError> {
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

pub(super) struct MergeIterator {
    /// Until the first advance.
    unopened: Option<Box<dyn BlockSources>>,
    streams: Vec<MergeSource>,
    /// The stream that has the change in hand, its key, and whether it is the first of that key.
    current: usize,
    key: Vec<u8>,
    is_new_key: bool,
    given: Position,
}

impl MergeIterator {
    /// There is no change in hand until it has advanced.
    pub(super) fn new(streams: impl BlockSources) -> Self {
        Self {
            unopened: Some(Box::new(streams)),
            streams: Vec::new(),
            current: 0,
            key: Vec::new(),
            is_new_key: false,
            given: Position::ZERO,
        }
    }

    /// The change in hand.
    #[inline]
    pub(super) fn change(&self) -> Option<RowChange<'_>> {
        self.streams.get(self.current).map(|stream| stream.cursor.change(&stream.block))
    }

    pub(super) fn is_new_key(&self) -> bool {
        self.is_new_key
    }

    pub(super) fn advance(&mut self) -> Result<Option<RowChange<'_>>, StoreError> {
        loop {
            self.step()?;
            let Some(RowChange { version, .. }) = self.change() else { return Ok(None) };
            if self.is_new_key || version < self.given {
                self.given = version;
                return Ok(self.change());
            }
        }
    }

    #[inline]
    fn step(&mut self) -> Result<(), StoreError> {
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

    fn open(&mut self) -> Result<(), StoreError> {
        for blocks in self.unopened.take().into_iter().flatten() {
            let mut stream =
                MergeSource { blocks, block: Vec::new(), cursor: BlockCursor::default() };
            if stream.advance()? {
                self.streams.push(stream);
            }
        }
        Ok(())
    }

    /// The rows before `end`. They stop at the first failure.
    pub(super) fn rows(self, end: Slice) -> Rows {
        let mut unfinished = Some(self);
        Box::new(std::iter::from_fn(move || {
            let row = unfinished.as_mut()?.next_row(&end).transpose();
            unfinished.take_if(|_| !matches!(row, Some(Ok(_))));
            row
        }))
    }

    fn next_row(&mut self, end: &[u8]) -> Result<Option<Row>, StoreError> {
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
