//! Encodes a column chunk of byte arrays as one Parquet data page, after its dictionary if it has one.
//!
//! The library's writers take each byte array as a reference-counted slice, encode the same levels
//! for every column, and make a compressor for each. That was half the archive's cost
//! (journal/cheaper-writes.md). The library still writes page headers, numbers and the footer, and
//! reads everything.

use bytes::Bytes;
use indexmap::IndexSet;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite};
use zstd::bulk::Compressor;

use super::columns::Leaf;
use super::encodings::{bit_width, put_deltas, put_runs};

/// The values of a column in `DELTA_LENGTH_BYTE_ARRAY`.
#[derive(Default)]
pub(super) struct ByteArrays {
    lengths: Vec<i32>,
    bytes: Vec<u8>,
}

impl ByteArrays {
    pub(super) fn with_capacity(values: usize, bytes: usize) -> Self {
        Self { lengths: Vec::with_capacity(values), bytes: Vec::with_capacity(bytes) }
    }

    #[inline]
    pub(super) fn push(&mut self, value: &[u8]) {
        self.lengths.push(value.len() as i32);
        self.bytes.extend_from_slice(value);
    }
}

/// The values of a column in `RLE_DICTIONARY`.
#[derive(Default)]
pub(super) struct Dictionary<'a> {
    /// Their order does not depend on the hasher's seed.
    distinct: IndexSet<&'a str, foldhash::fast::RandomState>,
    indexes: Vec<u32>,
}

impl<'a> Dictionary<'a> {
    /// Returns the value's index. They count from 0, in the order that values are first seen.
    #[inline]
    pub(super) fn push(&mut self, value: &'a str) -> usize {
        let known = self.distinct.get_index_of(value);
        let index = known.unwrap_or_else(|| self.distinct.insert_full(value).0);
        self.indexes.push(index as u32);
        index
    }
}

/// The start of a data page: its repetition levels if it has any, and then its definition levels.
#[derive(Clone, Default)]
pub(super) struct Levels {
    count: usize,
    bytes: Vec<u8>,
}

impl Levels {
    #[must_use]
    pub(super) fn then(mut self, levels: &[u8], most: i16) -> Self {
        let mut runs = Vec::new();
        put_runs(levels, bit_width(most.cast_unsigned().into()), &mut runs);
        put_plain(&runs, &mut self.bytes);
        Self { count: levels.len(), ..self }
    }
}

fn put_plain(bytes: &[u8], into: &mut Vec<u8>) {
    into.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
    into.extend_from_slice(bytes);
}

pub(super) fn compressor() -> Compressor<'static> {
    Compressor::new(ZstdLevel::default().compression_level()).expect("the level is valid")
}

/// Appends chunks to a row group, in the order of its leaves.
pub(super) struct ChunkWriter<'a> {
    pub(super) group: SerializedRowGroupWriter<'a, Vec<u8>>,
    pub(super) rows: usize,
    pub(super) compressor: &'a mut Compressor<'static>,
}

impl ChunkWriter<'_> {
    pub(super) fn arrays(&mut self, leaf: Leaf, levels: Levels, values: &ByteArrays) -> Result<()> {
        let Levels { count, mut bytes } = levels;
        put_deltas(&values.lengths, &mut bytes);
        bytes.extend_from_slice(&values.bytes);
        self.chunk(leaf, None, (count, Encoding::DELTA_LENGTH_BYTE_ARRAY), bytes)
    }

    pub(super) fn indexes(
        &mut self,
        leaf: Leaf,
        levels: Levels,
        of: &Dictionary<'_>,
    ) -> Result<()> {
        assert_eq!(
            leaf.compression(),
            Compression::UNCOMPRESSED,
            "nor is the dictionary compressed"
        );
        let (Levels { count, mut bytes }, mut words) = (levels, Vec::new());
        of.distinct.iter().for_each(|word| put_plain(word.as_bytes(), &mut words));
        let (size, num_values, encoding) = (words.len(), of.distinct.len() as u32, Encoding::PLAIN);
        let page =
            Page::DictionaryPage { buf: words.into(), num_values, encoding, is_sorted: false };
        let width = bit_width(num_values.saturating_sub(1)).max(1);
        bytes.push(width as u8);
        put_runs(&of.indexes, width, &mut bytes);
        let dictionary = Some(CompressedPage::new(page, size));
        self.chunk(leaf, dictionary, (count, Encoding::RLE_DICTIONARY), bytes)
    }

    /// For a column of any type that has no values.
    pub(super) fn nulls(&mut self, leaf: Leaf, Levels { count, bytes }: Levels) -> Result<()> {
        self.chunk(leaf, None, (count, Encoding::PLAIN), bytes)
    }

    fn chunk(
        &mut self,
        leaf: Leaf,
        dictionary: Option<CompressedPage>,
        (count, encoding): (usize, Encoding),
        plain: Vec<u8>,
    ) -> Result<()> {
        let (size, is_plain) = (plain.len(), leaf.compression() == Compression::UNCOMPRESSED);
        let page = Page::DataPage {
            buf: if is_plain { plain } else { self.compressor.compress(&plain)? }.into(),
            num_values: count as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let mut chunk = TrackedWrite::new(Vec::new());
        let mut pages = SerializedPageWriter::new(&mut chunk);
        let dictionary = dictionary.map(|page| pages.write_page(page)).transpose()?;
        let data = pages.write_page(CompressedPage::new(page, size))?;
        let encodings = dictionary.iter().map(|_| Encoding::PLAIN).chain([Encoding::RLE, encoding]);
        let sizes = dictionary.iter().chain([&data]).map(|page| page.uncompressed_size as i64);
        let chunk = Bytes::from(chunk.into_inner()?);
        let metadata = ColumnChunkMetaData::builder(leaf.column())
            .set_compression(leaf.compression())
            .set_encodings(encodings.collect())
            .set_num_values(count as i64)
            .set_total_compressed_size(chunk.len() as i64)
            .set_total_uncompressed_size(sizes.sum())
            .set_dictionary_page_offset(dictionary.as_ref().map(|page| page.offset as i64))
            .set_data_page_offset(data.offset as i64)
            .build()?;
        let (bytes_written, rows_written) = (chunk.len() as u64, self.rows as u64);
        let (bloom_filter, column_index, offset_index) = (None, None, None);
        let closed = ColumnCloseResult {
            bytes_written,
            rows_written,
            metadata,
            bloom_filter,
            column_index,
            offset_index,
        };
        self.group.append_column(&chunk, closed)
    }
}
