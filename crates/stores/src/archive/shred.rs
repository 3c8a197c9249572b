//! Turns the writes of one row group into Parquet pages, one for each column.
//!
//! The library writes page headers and the footer, but not the values. Its column writers want a
//! counted reference to every string, encode the same levels once for each column, and set up a
//! compressor for each page; all that cost twice what compressing does.

use bytes::Bytes;
use indexmap::IndexMap;
use meridian_model::{Changes, Name, ValueRef};
use parquet::basic::{Compression, Encoding};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::Statistics;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use zstd::bulk::Compressor;

use super::columns::{Leaf, NO_CHANGES, NULL_VALUE, OTHER_TYPE, PRESENT, ZSTD_LEVEL};
use super::integers::{deltas, hybrid, width};
use super::names::{AttributeBits, AttributeMask};
use super::write_buffer::BufferedWrite;

/// Takes rows, and gives them back as a row group; and then starts on the next.
pub(super) struct Shredder {
    rows: ColumnBuffers,
    compressor: Compressor<'static>,
    page: Vec<u8>,
}

/// A row group's columns, one after another, and what the footer must say of each.
pub(super) struct Shredded {
    pub(super) bytes: Bytes,
    pub(super) columns: Vec<ColumnCloseResult>,
}

#[derive(Default)]
struct ColumnBuffers {
    first_entity: Vec<u8>,
    last_entity: Vec<u8>,
    /// How much of each key is as in the one before, and the rest of it.
    shared: Vec<i64>,
    suffixes: Strings,
    positions: Vec<i64>,
    removed: Vec<bool>,
    /// One for each change, and one for a write with none: whether it is not its write's first.
    repeats: Vec<bool>,
    /// For each of those, the column that has its value; or its level in all of them.
    homes: Vec<Home>,
    dictionary: IndexMap<Name, AttributeMask, foldhash::fast::RandomState>,
    attributes: Vec<u32>,
    strings: Strings,
    integers: Vec<i64>,
    floats: Vec<u8>,
    booleans: Vec<bool>,
    bytes: Strings,
}

type Home = std::result::Result<Leaf, i16>;

#[derive(Default)]
struct Strings {
    lengths: Vec<i64>,
    text: Vec<u8>,
}

impl Shredder {
    pub(super) fn new() -> Self {
        let compressor = Compressor::new(ZSTD_LEVEL).expect("the level is valid");
        Self { rows: ColumnBuffers::default(), compressor, page: Vec::new() }
    }

    /// Adds a row, which is not before the last. Returns what it touches.
    pub(super) fn push(
        &mut self,
        write: BufferedWrite<'_>,
        names: &mut AttributeBits,
    ) -> AttributeMask {
        let rows = &mut self.rows;
        rows.push_entity(write.entity());
        rows.positions.push(write.position().0.cast_signed());
        rows.removed.push(write.removed());
        let mut touched =
            if write.removed() { AttributeMask::REMOVAL } else { AttributeMask::NOTHING };
        let first = rows.homes.len();
        for (attribute, value) in Changes::unpack(write.changes()) {
            touched.add(rows.push_attribute(attribute, names));
            let home = value.map(|value| rows.push_value(value));
            rows.homes.push(home.ok_or(NULL_VALUE));
        }
        if rows.homes.len() == first {
            rows.homes.push(Err(NO_CHANGES));
        }
        rows.repeats.push(false);
        rows.repeats.resize(rows.homes.len(), true);
        touched
    }

    /// There must be a row.
    pub(super) fn finish(&mut self) -> Result<Shredded> {
        let mut sink = TrackedWrite::new(Vec::with_capacity(self.rows.strings.text.len()));
        let mut repetition = Vec::new();
        levels(&self.rows.repeats, 1, &mut repetition);
        let columns = Leaf::ALL.map(|leaf| self.write_column(leaf, &repetition, &mut sink));
        self.rows.clear();
        let columns = columns.into_iter().collect::<Result<_>>()?;
        Ok(Shredded { bytes: sink.into_inner()?.into(), columns })
    }

    fn write_column(
        &mut self,
        leaf: Leaf,
        repetition: &[u8],
        sink: &mut TrackedWrite<Vec<u8>>,
    ) -> Result<ColumnCloseResult> {
        let (rows, page, start) = (&self.rows, &mut self.page, sink.bytes_written() as i64);
        let (mut writer, mut count) = (SerializedPageWriter::new(sink), rows.positions.len());
        let mut chunk = ColumnChunkMetaData::builder(leaf.column());
        let mut dictionary_bytes = 0;
        if leaf == Leaf::Attribute {
            dictionary_bytes = writer.write_page(rows.dictionary_page())?.compressed_size as i64;
            chunk = chunk.set_dictionary_page_offset(Some(start));
        }
        page.clear();
        if leaf.column().max_rep_level() > 0 {
            page.extend_from_slice(repetition);
            rows.write_definition(leaf, page);
            count = rows.homes.len();
        }
        let encoding = rows.write_values(leaf, page);
        let buf = match leaf.compression() {
            Compression::UNCOMPRESSED => page.clone(),
            _ => self.compressor.compress(page)?,
        };
        let data = Page::DataPage {
            buf: buf.into(),
            num_values: count as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let written = writer.write_page(CompressedPage::new(data, page.len()))?;
        if let Some(statistics) = rows.statistics(leaf) {
            chunk = chunk.set_statistics(statistics);
        }
        let metadata = (chunk.set_compression(leaf.compression()))
            .set_encodings(vec![Encoding::PLAIN, Encoding::RLE, encoding])
            .set_num_values(count as i64)
            .set_data_page_offset(start + dictionary_bytes)
            .set_total_compressed_size(dictionary_bytes + written.compressed_size as i64)
            .set_total_uncompressed_size(dictionary_bytes + written.uncompressed_size as i64)
            .build()?;
        Ok(ColumnCloseResult {
            bytes_written: metadata.compressed_size() as u64,
            rows_written: rows.positions.len() as u64,
            metadata,
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        })
    }
}

impl ColumnBuffers {
    fn push_entity(&mut self, entity: &[u8]) {
        if self.shared.is_empty() {
            entity.clone_into(&mut self.first_entity);
        }
        let shared = entity.iter().zip(&self.last_entity).take_while(|(a, b)| a == b).count();
        self.shared.push(shared as i64);
        self.suffixes.push(&entity[shared..]);
        entity.clone_into(&mut self.last_entity);
    }

    fn push_attribute(&mut self, name: &str, names: &mut AttributeBits) -> AttributeMask {
        let number = (self.dictionary.get_index_of(name))
            .unwrap_or_else(|| self.dictionary.insert_full(name.into(), names.learn(name)).0);
        self.attributes.push(number as u32);
        self.dictionary[number]
    }

    fn push_value(&mut self, value: ValueRef<'_>) -> Leaf {
        match value {
            ValueRef::String(text) => self.strings.push(text.as_bytes()),
            ValueRef::Integer(number) => self.integers.push(number),
            ValueRef::Float(number) => self.floats.extend(number.to_le_bytes()),
            ValueRef::Boolean(flag) => self.booleans.push(flag),
            ValueRef::Bytes(bytes) => self.bytes.push(bytes),
        }
        Leaf::of(value)
    }

    fn dictionary_page(&self) -> CompressedPage {
        let mut page = Vec::new();
        for name in self.dictionary.keys() {
            page.extend((name.len() as u32).to_le_bytes());
            page.extend_from_slice(name.as_bytes());
        }
        let (bytes, num_values) = (page.len(), self.dictionary.len() as u32);
        let (buf, encoding) = (page.into(), Encoding::PLAIN);
        let page = Page::DictionaryPage { buf, num_values, encoding, is_sorted: false };
        CompressedPage::new(page, bytes)
    }

    fn write_definition(&self, leaf: Leaf, page: &mut Vec<u8>) {
        let most = leaf.column().max_def_level();
        let level = |home: &Home| match *home {
            Err(level) => level,
            Ok(home) if home == leaf => PRESENT,
            Ok(_) => OTHER_TYPE,
        };
        let all: Vec<u8> = self.homes.iter().map(|home| level(home).min(most) as u8).collect();
        levels(&all, width(most as u64), page);
    }

    fn write_values(&self, leaf: Leaf, page: &mut Vec<u8>) -> Encoding {
        match leaf {
            Leaf::Entity => {
                deltas(&self.shared, page);
                self.suffixes.write(page);
                Encoding::DELTA_BYTE_ARRAY
            }
            Leaf::Position => integers(&self.positions, page),
            Leaf::Removed => booleans(&self.removed, page),
            Leaf::Attribute => {
                let width = width(self.dictionary.len() as u64).max(1);
                page.push(width);
                hybrid(&self.attributes, width, page);
                Encoding::RLE_DICTIONARY
            }
            Leaf::String => self.strings.write(page),
            Leaf::Integer => integers(&self.integers, page),
            Leaf::Float => {
                page.extend_from_slice(&self.floats);
                Encoding::PLAIN
            }
            Leaf::Boolean => booleans(&self.booleans, page),
            Leaf::Bytes => self.bytes.write(page),
        }
    }

    /// They let an outside reader pass over row groups.
    fn statistics(&self, leaf: Leaf) -> Option<Statistics> {
        let key = |key: &[u8]| Some(key.to_vec().into());
        let positions = self.positions.iter().copied();
        match leaf {
            Leaf::Entity => {
                let (least, most) = (key(&self.first_entity), key(&self.last_entity));
                Some(Statistics::byte_array(least, most, None, Some(0), false))
            }
            Leaf::Position => {
                let (least, most) = (positions.clone().min(), positions.max());
                Some(Statistics::int64(least, most, None, Some(0), false))
            }
            _ => None,
        }
    }

    /// Keeps the memory of the columns that are usually large.
    fn clear(&mut self) {
        let Self { mut strings, mut attributes, mut homes, mut repeats, .. } = std::mem::take(self);
        strings.lengths.clear();
        strings.text.clear();
        attributes.clear();
        homes.clear();
        repeats.clear();
        *self = Self { strings, attributes, homes, repeats, ..Self::default() };
    }
}

impl Strings {
    fn push(&mut self, string: &[u8]) {
        self.lengths.push(string.len() as i64);
        self.text.extend_from_slice(string);
    }

    fn write(&self, page: &mut Vec<u8>) -> Encoding {
        deltas(&self.lengths, page);
        page.extend_from_slice(&self.text);
        Encoding::DELTA_LENGTH_BYTE_ARRAY
    }
}

fn integers(values: &[i64], page: &mut Vec<u8>) -> Encoding {
    deltas(values, page);
    Encoding::DELTA_BINARY_PACKED
}

fn booleans(values: &[bool], page: &mut Vec<u8>) -> Encoding {
    let byte = |bits: &[bool]| bits.iter().rfold(0, |byte, bit| byte << 1 | u8::from(*bit));
    page.extend(values.chunks(8).map(byte));
    Encoding::PLAIN
}

/// Levels come behind their length.
fn levels<T: Copy + Eq + Into<u64>>(levels: &[T], width: u8, page: &mut Vec<u8>) {
    let start = page.len();
    page.extend([0; 4]);
    hybrid(levels, width, page);
    let length = (page.len() - start - 4) as u32;
    page[start..start + 4].copy_from_slice(&length.to_le_bytes());
}
