//! An entity's attributes, as a read finds them.
//!
//! They cross a gateway that seldom looks into them, to a caller who may want only one. So they
//! travel packed, in one allocation, and are unpacked by the first to look. The bytes are always
//! well formed.

use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Name, Position, Value, ValueRef, codec, cost};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    pub attribute: Name,
    /// The position of the last write to it.
    pub version: Position,
    /// `None` if that write removed it.
    pub value: Option<Value>,
}

/// A borrowed [`Cell`], with the same encoding.
pub type CellRef<'a> = (&'a str, Position, Option<ValueRef<'a>>);

impl Cell {
    pub fn as_ref(&self) -> CellRef<'_> {
        (&self.attribute, self.version, self.value.as_ref().map(Value::as_ref))
    }
}

/// Behaves as a `Vec<Cell>`.
#[derive(Clone, Default)]
pub struct Cells {
    /// Each cell's encoding, end to end. It is given up when they are changed.
    packed: Option<Box<[u8]>>,
    unpacked: OnceLock<Vec<Cell>>,
}

/// Makes [`Cells`] without building any, and can be used again.
pub struct CellPacker(Vec<u8>);

impl Default for CellPacker {
    /// With room for a usual entity.
    fn default() -> Self {
        Self(Vec::with_capacity(1 << 10))
    }
}

impl CellPacker {
    #[inline]
    pub fn push(&mut self, cell: CellRef<'_>) {
        codec::encode_into(&cell, &mut self.0);
    }

    pub fn take(&mut self) -> Cells {
        let cells = Cells::packed(&self.0);
        self.0.clear();
        cells
    }
}

impl Cells {
    fn packed(bytes: &[u8]) -> Self {
        Self { packed: Some(bytes.into()), unpacked: OnceLock::new() }
    }

    /// Looks at them where they lie, and unpacks nothing.
    pub fn borrowed(&self) -> impl Iterator<Item = CellRef<'_>> {
        let mut rest = self.packed.as_deref().unwrap_or_default();
        let plain = self.unpacked.get().filter(|_| self.packed.is_none()).into_iter().flatten();
        std::iter::from_fn(move || codec::take(&mut rest).ok()).chain(plain.map(Cell::as_ref))
    }

    /// Roughly the memory that they take, for budgets. It unpacks nothing.
    pub fn weight(&self) -> usize {
        let cell = |it: &Cell| cost::attribute(&it.attribute, it.value.as_ref().map(Value::as_ref));
        let unpacked = self.unpacked.get().into_iter().flatten().map(cell).sum::<usize>();
        unpacked + self.packed.as_ref().map_or(0, |bytes| bytes.len())
    }
}

impl Deref for Cells {
    type Target = Vec<Cell>;

    fn deref(&self) -> &Vec<Cell> {
        let mut rest = self.packed.as_deref().unwrap_or_default();
        self.unpacked.get_or_init(|| std::iter::from_fn(|| codec::take(&mut rest).ok()).collect())
    }
}

impl DerefMut for Cells {
    fn deref_mut(&mut self) -> &mut Vec<Cell> {
        let _ = self.len();
        self.packed = None;
        self.unpacked.get_mut().expect("counting them unpacked them")
    }
}

impl From<Vec<Cell>> for Cells {
    fn from(cells: Vec<Cell>) -> Self {
        Self { packed: None, unpacked: cells.into() }
    }
}

impl FromIterator<Cell> for Cells {
    fn from_iter<I: IntoIterator<Item = Cell>>(cells: I) -> Self {
        Vec::from_iter(cells).into()
    }
}

impl IntoIterator for Cells {
    type Item = Cell;
    type IntoIter = std::vec::IntoIter<Cell>;

    fn into_iter(mut self) -> Self::IntoIter {
        std::mem::take(&mut *self).into_iter()
    }
}

impl<'a> IntoIterator for &'a Cells {
    type Item = &'a Cell;
    type IntoIter = std::slice::Iter<'a, Cell>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl PartialEq for Cells {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl fmt::Debug for Cells {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

impl Serialize for Cells {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Some(bytes) = &self.packed {
            return serializer.serialize_bytes(bytes);
        }
        let mut bytes = Vec::new();
        self.iter().for_each(|cell| codec::encode_into(cell, &mut bytes));
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for Cells {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let mut rest = bytes;
        while codec::take::<CellRef<'_>>(&mut rest).is_ok() {}
        let malformed = || de::Error::custom(codec::DecodeError::Malformed);
        rest.is_empty().then(|| Self::packed(bytes)).ok_or_else(malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plain() -> Vec<Cell> {
        let values = [None, Some("é".repeat(80).into()), Some((-7).into()), Some(true.into())];
        let cell = |(nth, value)| Cell {
            attribute: format!("a{nth}").into(),
            version: Position(nth << 20),
            value,
        };
        (0_u64..).zip(values).map(cell).collect()
    }

    #[test]
    fn packed_cells_are_the_same_as_plain_ones_and_can_be_changed() {
        let (mut plain, mut packer) = (plain(), CellPacker::default());
        plain.iter().for_each(|cell| packer.push(cell.as_ref()));
        let mut packed = packer.take();
        assert_eq!(codec::encode(&packed), codec::encode(&Cells::from(plain.clone())));
        assert!(packed.borrowed().eq(plain.iter().map(Cell::as_ref)));
        assert_eq!(packed.remove(1), plain.remove(1));
        assert!(packed.borrowed().eq(plain.iter().map(Cell::as_ref)));
        assert_eq!(*codec::decode::<Cells>(&codec::encode(&packed)).unwrap(), plain);
        assert!(packer.take().is_empty());
    }

    #[test]
    fn cells_that_are_cut_short_or_are_not_text_are_refused() {
        let mut bytes = Vec::new();
        codec::encode_into(&plain()[1], &mut bytes);
        let decode = |bytes: &[u8]| codec::decode::<Cells>(&codec::encode(&codec::RawBytes(bytes)));
        assert!(decode(&bytes).is_ok());
        assert!((1..bytes.len()).all(|end| decode(&bytes[..end]).is_err()));
        bytes[1] = 0xff;
        assert!(decode(&bytes).is_err());
    }
}
