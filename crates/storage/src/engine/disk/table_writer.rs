//! Writes sorted rows into SSTs. A key's versions are never split between two SSTs, and append-only
//! keys never share an SST with others.

use std::io::Write;
use std::sync::Arc;

use meridian_model::{Position, codec};
use zstd::bulk::Compressor;

use super::block::{BlockBuilder, RowChange};
use super::footer::{BlockHandle, FooterBuilder};
use super::table::{SsTable, TableFolder, TableMeta};
use crate::Result;
use crate::volume::{ThrottledWriter, WritePriority};

/// A point read copies and verifies a whole block. Each block takes about 20 bytes of index.
const BLOCK_BYTES: usize = 2 << 10;
const COMPRESSED_BLOCK_BYTES: usize = 4 << 10;

/// The fastest level that still entropy-codes literals.
const ZSTD_LEVEL: i32 = 1;

type PriorityFn<'a> = &'a dyn Fn() -> WritePriority;

pub(super) struct TableWriter<'a> {
    ssts: &'a Arc<TableFolder>,
    priority: PriorityFn<'a>,
    /// Set from the first append-only key on.
    compressor: Option<Compressor<'static>>,
    compressed: Vec<u8>,
    tables: Vec<SsTable>,
    /// The current SST's file and number, once its first block has been written.
    file: Option<(ThrottledWriter<PriorityFn<'a>>, u64)>,
    footer: FooterBuilder,
    /// The size of that SST's blocks, after and before compression.
    written: u64,
    plain_bytes: usize,
    block: Vec<u8>,
    builder: BlockBuilder,
    version: Position,
}

impl<'a> TableWriter<'a> {
    pub(super) fn new(ssts: &'a Arc<TableFolder>, priority: PriorityFn<'a>) -> Self {
        Self {
            ssts,
            priority,
            compressor: None,
            compressed: Vec::new(),
            tables: Vec::new(),
            file: None,
            footer: FooterBuilder::default(),
            written: 0,
            plain_bytes: 0,
            block: Vec::new(),
            builder: BlockBuilder::default(),
            version: Position::ZERO,
        }
    }

    #[inline]
    pub(super) fn write(&mut self, change: RowChange<'_>) -> Result<()> {
        let table_bytes = self.ssts.tuning.table_bytes;
        let max_bytes =
            if self.compressor.is_some() { COMPRESSED_BLOCK_BYTES } else { BLOCK_BYTES };
        if self.compressor.is_none() && self.ssts.tuning.is_append_only(change.key) {
            self.close_table()?;
            self.compressor = Some(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
        } else if self.plain_bytes >= table_bytes && change.key != self.builder.key {
            self.close_table()?;
        } else if self.block.len() + change.value.map_or(0, <[u8]>::len)
            > max_bytes.min(table_bytes / 8)
        {
            self.close_block()?;
        }
        let order = self.builder.push(change, &mut self.block);
        assert!(order.then(self.version.cmp(&change.version)).is_gt(), "rows must be in order");
        self.footer.add_row(change.key, change.version, order.is_gt());
        self.version = change.version;
        Ok(())
    }

    /// The SSTs are durable, but no manifest lists them yet.
    pub(super) fn finish(mut self) -> Result<Vec<SsTable>> {
        self.close_table()?;
        if !self.tables.is_empty() {
            self.ssts.volume.sync_folder(&self.ssts.folder)?;
        }
        Ok(self.tables)
    }

    fn close_block(&mut self) -> Result<()> {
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
        let handle = BlockHandle::of(stored, self.written, plain_bytes);
        self.footer.add_block(&self.builder.key, self.version, handle);
        let (file, _) = match &mut self.file {
            Some(open) => open,
            none => {
                let number = self.ssts.take_number();
                let file = self.ssts.volume.create(&self.ssts.path(number))?;
                let file = ThrottledWriter::new(file, self.priority);
                none.insert((file.seldom_read(self.compressor.is_some()), number))
            }
        };
        file.write_all(stored)?;
        self.written += stored.len() as u64;
        self.plain_bytes += self.block.len();
        self.block.clear();
        self.builder.restart();
        Ok(())
    }

    fn close_table(&mut self) -> Result<()> {
        self.close_block()?;
        let Some((mut file, number)) = self.file.take() else { return Ok(()) };
        let footer = codec::encode(&std::mem::take(&mut self.footer).finish());
        file.write_all(&footer)?;
        file.flush()?;
        let meta = TableMeta::new(number, self.written, &footer);
        self.tables.push(SsTable::open(self.ssts, meta, false)?);
        (self.written, self.plain_bytes) = (0, 0);
        Ok(())
    }
}
