//! Writes changes, which come in order, into tables. It never splits a key between two,
//! and never puts rising keys in one with others.

use std::io::Write;
use std::sync::Arc;

use meridian_model::{Position, codec};
use zstd::bulk::Compressor;

use super::block::{Builder, Change};
use super::summary::{Site, Summarizer};
use super::table::{Label, Shelf, Table};
use crate::StoreError;
use crate::volume::{GentleWriter, Haste};

/// A point read copies and checks a whole block, and each has some twenty bytes in memory.
const BLOCK_BYTES: usize = 2 << 10;
const COMPRESSED_BLOCK_BYTES: usize = 4 << 10;

/// The fastest level that still shortens what it finds no match for.
const ZSTD_LEVEL: i32 = 1;

type Urgency<'a> = &'a dyn Fn() -> Haste;

pub(super) struct Scribe<'a> {
    shelf: &'a Arc<Shelf>,
    haste: Urgency<'a>,
    /// From the first rising key on.
    compressor: Option<Compressor<'static>>,
    compressed: Vec<u8>,
    tables: Vec<Table>,
    /// The table in hand, once any of it has been written; and its number.
    file: Option<(GentleWriter<Urgency<'a>>, u64)>,
    summarizer: Summarizer,
    /// The size of its blocks, after and before compression.
    written: u64,
    plain_bytes: usize,
    block: Vec<u8>,
    builder: Builder,
    version: Position,
}

impl<'a> Scribe<'a> {
    pub(super) fn new(shelf: &'a Arc<Shelf>, haste: Urgency<'a>) -> Self {
        Self {
            shelf,
            haste,
            compressor: None,
            compressed: Vec::new(),
            tables: Vec::new(),
            file: None,
            summarizer: Summarizer::default(),
            written: 0,
            plain_bytes: 0,
            block: Vec::new(),
            builder: Builder::default(),
            version: Position::ZERO,
        }
    }

    #[inline]
    pub(super) fn write(&mut self, change: Change<'_>) -> Result<(), StoreError> {
        let table_bytes = self.shelf.tuning.table_bytes;
        let most = if self.compressor.is_some() { COMPRESSED_BLOCK_BYTES } else { BLOCK_BYTES };
        if self.compressor.is_none() && self.shelf.tuning.is_rising(change.key) {
            self.close_table()?;
            self.compressor = Some(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
        } else if self.plain_bytes >= table_bytes && change.key != self.builder.key {
            self.close_table()?;
        } else if self.block.len() + change.value.map_or(0, <[u8]>::len) > most.min(table_bytes / 8)
        {
            self.close_block()?;
        }
        let order = self.builder.push(change, &mut self.block);
        assert!(order.then(self.version.cmp(&change.version)).is_gt(), "rows must be in order");
        self.summarizer.add_row(change.key, change.version, order.is_gt());
        self.version = change.version;
        Ok(())
    }

    /// The tables are durable, but no manifest names them yet.
    pub(super) fn finish(mut self) -> Result<Vec<Table>, StoreError> {
        self.close_table()?;
        if !self.tables.is_empty() {
            self.shelf.volume.sync_folder(&self.shelf.folder)?;
        }
        Ok(self.tables)
    }

    fn close_block(&mut self) -> Result<(), StoreError> {
        if self.block.is_empty() {
            return Ok(());
        }
        let (plain, compressed) = (&self.block, &mut self.compressed);
        let is_smaller = self.compressor.as_mut().is_some_and(|compressor| {
            compressed.clear();
            compressed.reserve(plain.len());
            let bytes = compressor.compress_to_buffer(plain, compressed);
            bytes.is_ok_and(|bytes| bytes < plain.len() / 8 * 7)
        });
        let (stored, plain_bytes) =
            if is_smaller { (&*compressed, plain.len()) } else { (plain, 0) };
        let site = Site::of(stored, self.written, plain_bytes);
        self.summarizer.add_block(&self.builder.key, self.version, site);
        let (file, _) = match &mut self.file {
            Some(open) => open,
            none => {
                let number = self.shelf.take_number();
                let file = self.shelf.volume.create(&self.shelf.path(number))?;
                none.insert((
                    GentleWriter::new(file, self.haste).seldom_read(self.compressor.is_some()),
                    number,
                ))
            }
        };
        file.write_all(stored)?;
        self.written += stored.len() as u64;
        self.plain_bytes += self.block.len();
        self.block.clear();
        self.builder.restart();
        Ok(())
    }

    fn close_table(&mut self) -> Result<(), StoreError> {
        self.close_block()?;
        let Some((mut file, number)) = self.file.take() else { return Ok(()) };
        let summary = codec::encode(&std::mem::take(&mut self.summarizer).finish());
        file.write_all(&summary)?;
        file.flush()?;
        let label = Label::new(number, self.written, &summary);
        self.tables.push(Table::open(self.shelf, label, false)?);
        (self.written, self.plain_bytes) = (0, 0);
        Ok(())
    }
}
