//! What a search asks for, and the order of values that its ranges and its sorting use.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{IndexKind, Key, KeyScope, Name, Value, ValueRef};

/// Matches the entities that meet every condition and have every word. If it has only a `sort`, it
/// matches those that have that attribute.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// `indexed` attributes and their exact values. Numbers are equal as they are in a condition.
    pub equals: Vec<(Name, Value)>,
    /// Its [words](crate::words::wanted) must each occur in some `text` attribute.
    pub text: String,
    /// No other entity is a hit, nor has any bearing on a count or on where a page ends.
    pub key_scope: KeyScope,
    /// More conditions. An attribute may have several.
    pub filters: Vec<(Name, Filter)>,
    pub sort: Option<Sort>,
    /// To be read from each hit, at the search's position.
    pub attributes: Vec<Name>,
    /// Whether to count the hits of all pages.
    pub count: bool,
    /// Its hits are to be a [`SearchRead`](crate::SearchRead). It is refused unless they can be.
    pub for_transaction: bool,
}

impl Search {
    /// Whether an index must look past its first hits.
    pub fn needs_select(&self) -> bool {
        !self.filters.is_empty() || self.sort.is_some() || self.count
    }
}

/// A condition on one attribute. `AnyOf` needs it to be `indexed`, and the others `ordered`.
///
/// A bound is a number or a string, and only a value of the same kind can meet it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    AnyOf(Vec<Value>),
    LessThan(Value),
    AtMost(Value),
    GreaterThan(Value),
    AtLeast(Value),
}

impl Filter {
    pub fn index_kind(&self) -> IndexKind {
        if matches!(self, Self::AnyOf(_)) { IndexKind::Exact } else { IndexKind::Ordered }
    }

    pub fn operands(&self) -> &[Value] {
        match self {
            Self::AnyOf(values) => values,
            Self::LessThan(bound)
            | Self::AtMost(bound)
            | Self::GreaterThan(bound)
            | Self::AtLeast(bound) => std::slice::from_ref(bound),
        }
    }
}

/// Orders hits by the [`SortKey`] of an `ordered` attribute. In either direction, hits that lack it
/// come last, and ties go by ascending key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sort {
    pub attribute: Name,
    pub descending: bool,
}

/// A value's place in a [`Sort`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SortRank<V> {
    Ascending(V),
    Descending(Reverse<V>),
    Absent,
}

impl<V> SortRank<V> {
    pub fn value(&self) -> Option<&V> {
        match self {
            Self::Ascending(value) | Self::Descending(Reverse(value)) => Some(value),
            Self::Absent => None,
        }
    }
}

impl Sort {
    pub fn ascending(attribute: impl Into<Name>) -> Self {
        Self { attribute: attribute.into(), descending: false }
    }

    pub fn descending(attribute: impl Into<Name>) -> Self {
        Self { attribute: attribute.into(), descending: true }
    }

    /// Sorted hits are in ascending order of this.
    pub fn place<'a>(&self, hit: &'a Hit) -> (SortRank<&'a [u8]>, &'a Key) {
        (self.rank(hit.value.as_ref().map(|it| &it.0[..])), &hit.key)
    }

    pub fn rank<V>(&self, value: Option<V>) -> SortRank<V> {
        match value {
            Some(value) if self.descending => SortRank::Descending(Reverse(value)),
            Some(value) => SortRank::Ascending(value),
            None => SortRank::Absent,
        }
    }
}

/// Bytes that compare as their value does: numbers by their exact value, then strings by their
/// bytes, then booleans, then bytes. The first byte tells those kinds apart.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SortKey(pub Vec<u8>);

impl SortKey {
    pub fn of(value: ValueRef<'_>) -> Self {
        let mut bytes = Vec::new();
        Self::append(value, &mut bytes);
        Self(bytes)
    }

    pub fn append(value: ValueRef<'_>, to: &mut Vec<u8>) {
        let (kind, rest): (u8, &[u8]) = match value {
            ValueRef::Integer(integer) => {
                let nearest = integer as f64;
                (0, &number(nearest, (i128::from(integer) - nearest as i128) as i16))
            }
            ValueRef::Float(float) => (0, &number(float, 0)),
            ValueRef::String(text) => (1, text.as_bytes()),
            ValueRef::Boolean(flag) => (2, &[flag.into()]),
            ValueRef::Bytes(bytes) => (3, bytes),
        };
        to.push(kind);
        to.extend_from_slice(rest);
    }
}

/// A number as the nearest float, and then how far it is from that.
fn number(nearest: f64, excess: i16) -> [u8; 10] {
    // Negative zero is not less than zero, so it gets the bits of zero.
    let bits = if nearest < 0.0 { !nearest.to_bits() } else { nearest.to_bits() | 1 << 63 };
    let mut bytes = [0; 10];
    bytes[..8].copy_from_slice(&bits.to_be_bytes());
    bytes[8..].copy_from_slice(&(excess ^ i16::MIN).to_be_bytes());
    bytes
}

/// An entity that a search has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hit {
    pub key: Key,
    /// `None` if the search is not sorted, or the entity lacks the attribute.
    pub value: Option<SortKey>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sort_keys_compare_as_their_values_do() {
        let (two_to_53, two_to_63) = ((1u64 << 53) as f64, (1u64 << 63) as f64);
        let ascending: &[&[Value]] = &[
            &[f64::MIN.into()],
            &[i64::MIN.into(), (-two_to_63).into()],
            &[(i64::MIN + 1).into()],
            &[(-1).into(), (-1.0).into()],
            &[(-f64::MIN_POSITIVE).into()],
            &[0.into(), 0.0.into(), (-0.0).into()],
            &[0.5.into()],
            &[(1i64 << 53).into(), two_to_53.into()],
            &[((1i64 << 53) + 1).into()],
            &[((1i64 << 53) + 2).into(), (two_to_53 + 2.0).into()],
            &[((1i64 << 53) + 3).into()],
            &[i64::MAX.into()],
            &[two_to_63.into()],
            &["".into()],
            &["Z".into()],
            &["a".into()],
            &["a\0".into()],
            &["é".into()],
            &[false.into()],
            &[true.into()],
            &[Value::Bytes("".into())],
        ];
        let groups = ascending.iter().enumerate();
        let ranked =
            groups.flat_map(|(rank, equal)| equal.iter().map(move |it| (rank, it.as_ref())));
        for (first, a) in ranked.clone() {
            for (second, b) in ranked.clone() {
                assert_eq!(SortKey::of(a).cmp(&SortKey::of(b)), first.cmp(&second), "{a:?} {b:?}");
            }
        }
    }
}
