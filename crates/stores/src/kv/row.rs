//! The format of the key-value store's rows.
//!
//! ```text
//! key     0  entity                      and the row's version is the write's position
//!         1  number                      a column: see `columns`
//!         2  split                       a large entity's key, or nothing once it is removed: see `split`
//!         3  split  name                 one attribute of a large entity, as an image of one cell
//! delta   0  cell*                       one write
//! image   1  removed_at?  cell*          all written at this position; hides older rows
//! image   2  removed_at?  (age, cell)*   the same, with each version given by its age
//! image   3  removed_at?  number         from here on, each attribute has a row of its own
//! image   4  removed_at?  split  split   the same, with a second split that is a `live_view`
//! cell    4 * column + form  name?  value?
//! ```
//!
//! In a cell, columns count from 1, and 0 is followed by an inline name. A cell can be skipped, or
//! copied to another row, without looking up its column.

use meridian_model::codec::{self, DecodeError};
use meridian_model::{Key, Position, ValueRef};
use meridian_storage::engine::KeyBuf;
use meridian_storage::varint;

use super::columns::COLUMNS;
use super::split::SplitId;

const ENTITY: u8 = 0;
const COLUMN: u8 = 1;
pub(super) const SPLIT: u8 = 2;
pub(super) const ATTRIBUTE: u8 = 3;

const DELTA: u8 = 0;
const FRESH_IMAGE: u8 = 1;
const IMAGE: u8 = 2;
const SPLIT_IMAGE: u8 = 3;
const VIEWED_IMAGE: u8 = 4;

pub(super) fn write_key(entity: &str, into: &mut Vec<u8>) {
    into.clear();
    into.push(ENTITY);
    into.extend_from_slice(entity.as_bytes());
}

pub(super) fn key(entity: &str) -> KeyBuf {
    let mut key = KeyBuf::from_slice(&[ENTITY]);
    key.extend_from_slice(entity.as_bytes());
    key
}

/// The first key after an entity's.
pub(super) fn key_after(entity: &str) -> KeyBuf {
    let mut key = key(entity);
    key.push(0);
    key
}

pub(super) fn column_key(number: u8) -> [u8; 2] {
    [COLUMN, number]
}

pub(super) fn entity_of(key: &[u8]) -> Result<Key, DecodeError> {
    let entity = key.strip_prefix(&[ENTITY]).and_then(|entity| Key::from_utf8(entity).ok());
    entity.ok_or(DecodeError::Malformed)
}

/// Begins a row to which cells are then appended.
pub(super) fn begin_delta(into: &mut Vec<u8>) {
    into.clear();
    into.push(DELTA);
}

/// The same, for a write that needs nothing from older rows.
pub(super) fn begin_image(removed_at: Option<Position>, into: &mut Vec<u8>) {
    into.clear();
    codec::encode_into(&(FRESH_IMAGE, removed_at), into);
}

pub(super) fn write_image<'a>(
    position: Position,
    removed_at: Option<Position>,
    cells: impl Iterator<Item = (Position, &'a [u8])>,
    into: &mut Vec<u8>,
) {
    into.clear();
    codec::encode_into(&(IMAGE, removed_at), into);
    for (version, whole) in cells {
        varint::put(position.distance_from(version), into);
        into.extend_from_slice(whole);
    }
}

/// The row's version must be `split.at`.
pub(super) fn write_split_image(removed_at: Option<Position>, split: SplitId, into: &mut Vec<u8>) {
    into.clear();
    codec::encode_into(&(SPLIT_IMAGE, removed_at, split.number), into);
}

/// `splits` are the entity's first, and its live view.
pub(super) fn write_viewed_image(
    removed_at: Option<Position>,
    splits: [SplitId; 2],
    into: &mut Vec<u8>,
) {
    into.clear();
    codec::encode_into(&(VIEWED_IMAGE, removed_at, splits.map(|it| (it.at, it.number))), into);
}

#[derive(Clone, Copy)]
pub(super) enum AttributeRef<'a> {
    /// Below [`COLUMNS`].
    Column(u8),
    Inline(&'a [u8]),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum CellEncoding {
    Removal,
    /// A [`ValueRef`], encoded.
    Plain,
    /// A string, compressed with its column's symbols.
    Compressed,
}

pub(super) fn put_cell(
    attribute: AttributeRef<'_>,
    value: Option<ValueRef<'_>>,
    into: &mut Vec<u8>,
) {
    let form = if value.is_some() { CellEncoding::Plain } else { CellEncoding::Removal };
    put_head(attribute, form, into);
    if let Some(value) = value {
        varint::put(codec::encoded_len(&value) as u64, into);
        codec::encode_into(&value, into);
    }
}

#[inline]
pub(super) fn put_compressed_cell(column: u8, codes: &[u8], into: &mut Vec<u8>) {
    put_head(AttributeRef::Column(column), CellEncoding::Compressed, into);
    varint::put_bytes(codes, into);
}

#[inline]
fn put_head(attribute: AttributeRef<'_>, form: CellEncoding, into: &mut Vec<u8>) {
    match attribute {
        AttributeRef::Column(number) => {
            varint::put(4 * (u64::from(number) + 1) + form as u64, into)
        }
        AttributeRef::Inline(name) => {
            into.push(form as u8);
            varint::put_bytes(name, into);
        }
    }
}

/// One row of one entity.
#[derive(Clone, Copy)]
pub(super) struct EntityRow<'a> {
    position: Position,
    /// Only an image has one.
    pub(super) removed_at: Option<Position>,
    /// Set if this is the image of a split entity, whose attributes have their own rows.
    pub(super) split: Option<SplitId>,
    pub(super) live_view: Option<SplitId>,
    kind: u8,
    cells: &'a [u8],
}

/// Most cells are skipped, so their text is not validated until it is needed.
#[derive(Clone, Copy)]
pub(super) struct RawCell<'a> {
    pub(super) attribute: AttributeRef<'a>,
    pub(super) version: Position,
    pub(super) form: CellEncoding,
    pub(super) value: &'a [u8],
    /// The whole cell, as it is stored.
    pub(super) whole: &'a [u8],
}

impl<'a> EntityRow<'a> {
    #[inline]
    pub(super) fn parse(position: Position, value: &'a [u8]) -> Result<Self, DecodeError> {
        let (kind, mut cells) = value.split_first().ok_or(DecodeError::Malformed)?;
        let removed_at = if *kind == DELTA { None } else { codec::take(&mut cells)? };
        let (mut split, mut live_view) = (None, None);
        if *kind == SPLIT_IMAGE {
            split =
                Some(SplitId { at: position, number: codec::decode(std::mem::take(&mut cells))? });
        } else if *kind == VIEWED_IMAGE {
            let ids: [_; 2] = codec::decode(std::mem::take(&mut cells))?;
            [split, live_view] = ids.map(|(at, number)| Some(SplitId { at, number }));
        }
        Ok(Self { position, removed_at, split, live_view, kind: *kind, cells })
    }

    pub(super) fn is_image(&self) -> bool {
        self.kind != DELTA
    }

    #[inline(always)]
    pub(super) fn next_cell(&mut self) -> Result<Option<RawCell<'a>>, DecodeError> {
        if self.cells.is_empty() {
            return Ok(None);
        }
        let age = if self.kind == IMAGE { varint::take(&mut self.cells)? } else { 0 };
        RawCell::take(Position(self.position.0.saturating_sub(age)), &mut self.cells).map(Some)
    }
}

impl<'a> RawCell<'a> {
    #[inline(always)]
    pub(super) fn take(version: Position, rest: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let start = *rest;
        let head = varint::take(rest)?;
        let attribute = match head / 4 {
            0 => AttributeRef::Inline(varint::take_bytes(rest)?),
            column if column <= COLUMNS as u64 => AttributeRef::Column(column as u8 - 1),
            _ => return Err(DecodeError::Malformed),
        };
        let forms = [CellEncoding::Removal, CellEncoding::Plain, CellEncoding::Compressed];
        let form = *forms.get(head as usize % 4).ok_or(DecodeError::Malformed)?;
        let value = if form == CellEncoding::Removal { &[] } else { varint::take_bytes(rest)? };
        Ok(Self { attribute, version, form, value, whole: &start[..start.len() - rest.len()] })
    }
}
