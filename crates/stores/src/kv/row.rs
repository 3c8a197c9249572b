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
//! delta   5  mark  cell*                 one write with an `as_of`, which may lose
//! delta   6  mark  cell*                 one write that always wins, and leaves a mark
//! image   7  removed_at?  top  (age, lag, cell)*   a cell's mark is `top + 1 - lag`; a lag of 0 means none
//! cell    4 * column + form  name?  value?
//! ```
//!
//! In a cell, columns count from 1, and 0 is followed by an inline name. A cell can be skipped, or
//! copied to another row, without looking up its column.

use meridian_model::codec::{self, DecodeError};
use meridian_model::{Key, Mark, Position, Precedence, ValueRef};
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
const YIELDING_DELTA: u8 = 5;
const OVERRIDING_DELTA: u8 = 6;
const MARKED_IMAGE: u8 = 7;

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
pub(super) fn begin_delta(precedence: Precedence, into: &mut Vec<u8>) {
    into.clear();
    match precedence {
        Precedence::Unmarked => into.push(DELTA),
        Precedence::Yields(mark) => codec::encode_into(&(YIELDING_DELTA, mark), into),
        Precedence::Overrides(mark) => codec::encode_into(&(OVERRIDING_DELTA, mark), into),
    }
}

/// The same, for a write that has no mark and needs nothing from older rows.
pub(super) fn begin_image(removed_at: Option<Position>, into: &mut Vec<u8>) {
    into.clear();
    codec::encode_into(&(FRESH_IMAGE, removed_at), into);
}

/// A cell's version and mark, and its stored bytes, which include neither.
pub(super) type ImageCell<'a> = (Position, Option<Mark>, &'a [u8]);

pub(super) fn write_image<'a>(
    position: Position,
    removed_at: Option<Position>,
    cells: impl Iterator<Item = ImageCell<'a>> + Clone,
    into: &mut Vec<u8>,
) {
    into.clear();
    let top = cells.clone().filter_map(|(_, mark, _)| mark).max();
    match top {
        None => codec::encode_into(&(IMAGE, removed_at), into),
        Some(top) => codec::encode_into(&(MARKED_IMAGE, removed_at, top), into),
    }
    for (version, mark, whole) in cells {
        varint::put(position.distance_from(version), into);
        if let Some(top) = top {
            varint::put(mark.map_or(0, |mark| top.get() + 1 - mark.get()), into);
        }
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
    /// That of a delta's cells. In an image it has the greatest of their marks, and never loses.
    pub(super) precedence: Precedence,
    kind: u8,
    cells: &'a [u8],
}

/// Most cells are skipped, so their text is not validated until it is needed.
#[derive(Clone, Copy)]
pub(super) struct RawCell<'a> {
    pub(super) attribute: AttributeRef<'a>,
    pub(super) version: Position,
    pub(super) mark: Option<Mark>,
    pub(super) form: CellEncoding,
    pub(super) value: &'a [u8],
    /// The whole cell, as it is stored.
    pub(super) whole: &'a [u8],
}

impl<'a> EntityRow<'a> {
    #[inline]
    pub(super) fn parse(position: Position, value: &'a [u8]) -> Result<Self, DecodeError> {
        let (kind, mut cells) = value.split_first().ok_or(DecodeError::Malformed)?;
        let removed_at = if is_delta(*kind) { None } else { codec::take(&mut cells)? };
        let precedence = match *kind {
            YIELDING_DELTA => Precedence::Yields(codec::take(&mut cells)?),
            OVERRIDING_DELTA | MARKED_IMAGE => Precedence::Overrides(codec::take(&mut cells)?),
            _ => Precedence::Unmarked,
        };
        let (mut split, mut live_view) = (None, None);
        if *kind == SPLIT_IMAGE {
            split =
                Some(SplitId { at: position, number: codec::decode(std::mem::take(&mut cells))? });
        } else if *kind == VIEWED_IMAGE {
            let ids: [_; 2] = codec::decode(std::mem::take(&mut cells))?;
            [split, live_view] = ids.map(|(at, number)| Some(SplitId { at, number }));
        }
        Ok(Self { position, removed_at, split, live_view, precedence, kind: *kind, cells })
    }

    pub(super) fn is_image(&self) -> bool {
        !is_delta(self.kind)
    }

    #[inline(always)]
    pub(super) fn next_cell(&mut self) -> Result<Option<RawCell<'a>>, DecodeError> {
        if self.cells.is_empty() {
            return Ok(None);
        }
        let has_age = matches!(self.kind, IMAGE | MARKED_IMAGE);
        let age = if has_age { varint::take(&mut self.cells)? } else { 0 };
        let mut mark = self.precedence.mark();
        if self.kind == MARKED_IMAGE {
            let below_top = varint::take(&mut self.cells)?.checked_sub(1);
            mark =
                mark.zip(below_top).and_then(|(top, by)| Mark::new(top.get().saturating_sub(by)));
        }
        RawCell::take(Position(self.position.0.saturating_sub(age)), mark, &mut self.cells)
            .map(Some)
    }
}

fn is_delta(kind: u8) -> bool {
    matches!(kind, DELTA | YIELDING_DELTA | OVERRIDING_DELTA)
}

impl<'a> RawCell<'a> {
    /// Whether it is a removal that may be forgotten once it is old. One with a mark may not, since a
    /// write must lose to it however late that comes.
    pub(super) fn is_tombstone(&self) -> bool {
        self.form == CellEncoding::Removal && self.mark.is_none()
    }

    pub(super) fn for_image(&self) -> ImageCell<'a> {
        (self.version, self.mark, self.whole)
    }

    #[inline(always)]
    pub(super) fn take(
        version: Position,
        mark: Option<Mark>,
        rest: &mut &'a [u8],
    ) -> Result<Self, DecodeError> {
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
        let whole = &start[..start.len() - rest.len()];
        Ok(Self { attribute, version, mark, form, value, whole })
    }
}
