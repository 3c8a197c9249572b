//! Entities as numbers, and their keys.

use meridian_model::{Bucket, Key};

/// The longest prefix, and the digits of any number.
const KEY_BYTES: usize = 30;

/// In the order of their keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EntityKind {
    Container,
    Shipment,
    Slot,
}

impl EntityKind {
    pub const ALL: [Self; 3] = [Self::Container, Self::Shipment, Self::Slot];

    pub fn prefix(self) -> &'static str {
        match self {
            Self::Container => "container/",
            Self::Shipment => "shipment/",
            Self::Slot => "slot/",
        }
    }

    pub fn numbered(self, number: u64) -> FreightEntity {
        FreightEntity { kind: self, number }
    }

    /// The entities numbered below `count`.
    pub(crate) fn in_key_order(self, count: u64) -> impl Iterator<Item = FreightEntity> {
        let next = move |number: &u64| next_lexicographic(*number, count);
        std::iter::successors((count > 0).then_some(0), next).map(move |it| self.numbered(it))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FreightEntity {
    pub kind: EntityKind,
    pub number: u64,
}

impl FreightEntity {
    pub fn key(self) -> Key {
        Key::from_utf8(self.write_key(&mut [0; KEY_BYTES])).expect("a key is ASCII")
    }

    /// Every shard calls this for every entity, so it avoids building a key.
    pub(crate) fn bucket(self) -> Bucket {
        Bucket::of_bytes(self.write_key(&mut [0; KEY_BYTES]))
    }

    #[inline]
    fn write_key(self, buffer: &mut [u8; KEY_BYTES]) -> &[u8] {
        let (prefix, mut number) = (self.kind.prefix().as_bytes(), self.number);
        let end = prefix.len() + number.checked_ilog10().unwrap_or(0) as usize + 1;
        buffer[..prefix.len()].copy_from_slice(prefix);
        for digit in buffer[prefix.len()..end].iter_mut().rev() {
            (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
        }
        &buffer[..end]
    }

    /// The inverse of [`FreightEntity::key`], so `slot/07` is refused.
    pub fn parse(key: &str) -> Option<Self> {
        let (kind, digits) = EntityKind::ALL
            .into_iter()
            .find_map(|kind| Some((kind, key.strip_prefix(kind.prefix())?)))?;
        let plain = digits == "0" || !digits.starts_with(['0', '+']);
        Some(kind.numbered(digits.parse().ok().filter(|_| plain)?))
    }
}

/// The next number below `count` in lexicographic order: 0, 1, 10, 100, 11, 2.
fn next_lexicographic(mut number: u64, count: u64) -> Option<u64> {
    if number == 0 {
        return (count > 1).then_some(1);
    }
    if number.saturating_mul(10) < count {
        return Some(number * 10);
    }
    while number > 0 && (number % 10 == 9 || number.saturating_add(1) >= count) {
        number /= 10;
    }
    (number > 0).then(|| number + 1)
}
