//! The block format: sorted rows with prefix-compressed keys. SST data and SST indexes both use it.
//!
//! ```text
//! block   (key  version  value)*
//! key     0                        the same as the one before
//!         shared+1  length  rest   the first `shared` bytes of that one, and then `rest`
//! value   0                        a deletion
//!         length+1  bytes
//! ```

use std::cmp::Ordering;
use std::ops::Range;

use meridian_model::Position;
use meridian_model::codec::DecodeError;

use crate::varint;

/// A row, or its tombstone if there is no value.
#[derive(Clone, Copy)]
pub(super) struct RowChange<'a> {
    pub(super) key: &'a [u8],
    pub(super) version: Position,
    pub(super) value: Option<&'a [u8]>,
}

#[inline]
pub(super) fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    let words = one.as_chunks::<8>().0.iter().zip(other.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(one, other)| one == other).count();
    whole + one[whole..].iter().zip(&other[whole..]).take_while(|(one, other)| one == other).count()
}

#[derive(Default)]
pub(super) struct BlockBuilder {
    /// The last key pushed.
    pub(super) key: Vec<u8>,
    /// False at a restart point, where the key must be written in full.
    is_known: bool,
}

impl BlockBuilder {
    /// Makes the next row a restart point, at which a reader can start.
    pub(super) fn restart(&mut self) {
        self.is_known = false;
    }

    /// Returns how the row's key compares with the previous key.
    #[inline]
    pub(super) fn push(&mut self, change: RowChange<'_>, block: &mut Vec<u8>) -> Ordering {
        let shared = shared_bytes(&self.key, change.key);
        let order = change.key.get(shared).cmp(&self.key.get(shared));
        if order.is_eq() && self.is_known {
            block.push(0);
        } else {
            let shared = if self.is_known { shared } else { 0 };
            varint::put(shared as u64 + 1, block);
            varint::put_bytes(&change.key[shared..], block);
            self.key.truncate(shared);
            self.key.extend_from_slice(&change.key[shared..]);
            self.is_known = true;
        }
        varint::put(change.version.0, block);
        varint::put(change.value.map_or(0, |value| value.len() as u64 + 1), block);
        block.extend_from_slice(change.value.unwrap_or_default());
        order
    }
}

struct EncodedChange<'a> {
    /// The length of the shared prefix, and the suffix. `None` if the key repeats.
    key: Option<(usize, &'a [u8])>,
    version: Position,
    value: Option<&'a [u8]>,
}

#[inline(always)]
fn take<'a>(rest: &mut &'a [u8]) -> Result<EncodedChange<'a>, DecodeError> {
    let key = match varint::take(rest)?.checked_sub(1) {
        Some(shared) => Some((shared as usize, varint::take_bytes(rest)?)),
        None => None,
    };
    let version = Position(varint::take(rest)?);
    let length = varint::take(rest)?.checked_sub(1);
    let value = length.map(|length| varint::take_exactly(length, rest)).transpose()?;
    Ok(EncodedChange { key, version, value })
}

/// Iterates over a block, rebuilding each key.
#[derive(Default)]
pub(super) struct BlockCursor {
    /// The offset of the next row.
    next: usize,
    pub(super) key: Vec<u8>,
    /// May be false for a repeated key at the start of a block.
    pub(super) is_same_key: bool,
    version: Position,
    value: Option<Range<usize>>,
}

impl BlockCursor {
    pub(super) fn rewind(&mut self) {
        self.next = 0;
    }

    /// Returns false at the end of the block.
    #[inline]
    pub(super) fn advance(&mut self, block: &[u8]) -> Result<bool, DecodeError> {
        let Some(mut rest @ [_, ..]) = block.get(self.next..) else { return Ok(false) };
        let EncodedChange { key, version, value } = take(&mut rest)?;
        if let Some((shared, own)) = key {
            self.key.truncate(shared);
            self.key.extend_from_slice(own);
        }
        (self.next, self.is_same_key) = (block.len() - rest.len(), key.is_none());
        self.version = version;
        self.value = value.map(|value| self.next - value.len()..self.next);
        Ok(true)
    }

    #[inline]
    pub(super) fn change<'a>(&'a self, block: &'a [u8]) -> RowChange<'a> {
        let value = self.value.clone().map(|value| &block[value]);
        RowChange { key: &self.key, version: self.version, value }
    }
}

/// Iterates over a block, comparing each key with a target without rebuilding the key.
pub(super) struct BlockSeeker<'a> {
    pub(super) rest: &'a [u8],
    wanted: &'a [u8],
    /// How the last key compared with `wanted`, and how many bytes they shared.
    order: Ordering,
    matched: usize,
}

/// A row, and how its key compares with the target.
pub(super) struct SeekResult<'a> {
    pub(super) order: Ordering,
    pub(super) version: Position,
    pub(super) value: Option<&'a [u8]>,
}

impl<'a> BlockSeeker<'a> {
    pub(super) fn new(block: &'a [u8], wanted: &'a [u8]) -> Self {
        Self { rest: block, wanted, order: Ordering::Greater, matched: 0 }
    }

    #[inline]
    pub(super) fn next(&mut self) -> Result<Option<SeekResult<'a>>, DecodeError> {
        if self.rest.is_empty() {
            return Ok(None);
        }
        let EncodedChange { key, version, value } = take(&mut self.rest)?;
        // A key that shares a longer prefix with its predecessor compares as the predecessor did.
        if let Some((shared, own)) = key.filter(|(shared, _)| *shared <= self.matched) {
            let more = shared_bytes(own, &self.wanted[shared..]);
            self.matched = shared + more;
            self.order = own.get(more).cmp(&self.wanted.get(self.matched));
        }
        Ok(Some(SeekResult { order: self.order, version, value }))
    }
}
