//! Assigns each attribute name a bit, so that a posting can say which attributes a row group
//! changes.
//!
//! A name keeps its bit for ever. Names that arrive after the bits have run out share one bit.

use meridian_model::{Name, UnorderedMap};
use serde::{Deserialize, Serialize};

/// `REMOVAL` and `OTHER`.
const RESERVED: usize = 2;
const MAX_NAMES: usize = u128::BITS as usize - RESERVED;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AttributeMask(u128);

impl AttributeMask {
    pub(super) const NOTHING: Self = Self(0);
    pub(super) const EVERYTHING: Self = Self(u128::MAX);
    /// The whole entity was removed.
    pub(super) const REMOVAL: Self = Self(1);
    /// Some attribute with no bit of its own.
    const OTHER: Self = Self(2);

    pub(super) fn add(&mut self, more: Self) {
        self.0 |= more.0;
    }

    /// Clears one attribute's bit, unless that bit is shared.
    pub(super) fn take(&mut self, attribute: Self) {
        self.0 &= !attribute.0 | Self::OTHER.0;
    }

    pub(super) fn overlaps(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Name>", into = "Vec<Name>")]
pub(super) struct AttributeBits {
    in_order: Vec<Name>,
    bits: UnorderedMap<Name, AttributeMask>,
}

impl AttributeBits {
    pub(super) fn bit(&self, name: &str) -> AttributeMask {
        self.bits.get(name).copied().unwrap_or(AttributeMask::OTHER)
    }

    /// Like [`AttributeBits::bit`], but `None` if no row group can have the name.
    pub(super) fn bit_if_met(&self, name: &str) -> Option<AttributeMask> {
        let is_full = self.in_order.len() == MAX_NAMES;
        self.bits.get(name).copied().or(is_full.then_some(AttributeMask::OTHER))
    }

    /// Like [`AttributeBits::bit`], but first assigns the name a bit if one is free.
    pub(super) fn learn(&mut self, name: &str) -> AttributeMask {
        let mut bit = self.bit(name);
        if bit == AttributeMask::OTHER && self.in_order.len() < MAX_NAMES {
            bit = AttributeMask(1 << (RESERVED + self.in_order.len()));
            self.in_order.push(name.into());
            self.bits.insert(name.into(), bit);
        }
        bit
    }
}

impl From<Vec<Name>> for AttributeBits {
    fn from(in_order: Vec<Name>) -> Self {
        let mut names = Self::default();
        for name in in_order {
            names.learn(&name);
        }
        names
    }
}

impl From<AttributeBits> for Vec<Name> {
    fn from(names: AttributeBits) -> Self {
        names.in_order
    }
}
