//! Writes that say when their event happened, so that a late one replaces nothing newer.
//!
//! Each attribute may have a [`Mark`] beside its value. [`Precedence::replaces`] is the whole rule,
//! and the state at a position is that rule applied to each write in log order. A write that loses
//! leaves the value and the mark alone. It still sets the attribute's version, so it still conflicts.
//!
//! Whatever has no mark is encoded just as it was before there were marks.

use std::fmt;
use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::api::Error;
use crate::{Date, codec};

/// The `as_of` of the write that gave an attribute its value, or removed it. An attribute with no
/// mark has `None`, which is less than any mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Mark(NonZeroU64);

impl Mark {
    /// The greatest whole number that every reader of JSON holds exactly.
    pub const MAX: u64 = (1 << 53) - 1;

    /// `None` unless the number is from 1 to [`Mark::MAX`].
    #[inline]
    pub fn new(number: u64) -> Option<Self> {
        NonZeroU64::new(number).filter(|_| number <= Self::MAX).map(Self)
    }

    #[inline]
    pub const fn get(self) -> u64 {
        self.0.get()
    }
}

impl TryFrom<u64> for Mark {
    type Error = Error;

    fn try_from(number: u64) -> Result<Self, Error> {
        let message = || format!("an `as_of` must be from 1 to {}, and {number} is not", Self::MAX);
        Self::new(number).ok_or_else(|| Error::invalid(message()))
    }
}

impl From<Mark> for u64 {
    fn from(mark: Mark) -> Self {
        mark.get()
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A mark as a request gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AsOf {
    pub mark: Mark,
    /// The mark counts microseconds since 1970, and the gateway is to check that against the date.
    pub is_time: bool,
}

impl AsOf {
    /// A time that is further ahead is refused, since it would beat every true one until then.
    pub const MOST_AHEAD: Duration = Duration::from_secs(10 * 60);

    /// A version, or any other number that rises with the events.
    pub fn number(number: u64) -> Result<Self, Error> {
        Ok(Self { mark: number.try_into()?, is_time: false })
    }

    pub fn time(date: Date) -> Result<Self, Error> {
        let message =
            || format!("an `as_of` time must be between 1970 and 2255, and {date} is not");
        let mark = Mark::new(date.as_micros()).ok_or_else(|| Error::invalid(message()))?;
        Ok(Self { mark, is_time: true })
    }

    /// Reads the two fields of a request, of which at most one may be given.
    pub fn from_fields(number: Option<u64>, time: Option<Date>) -> Result<Option<Self>, Error> {
        match (number, time) {
            (Some(_), Some(_)) => {
                Err(Error::invalid("give an `as_of` as a number or as a time, and not both"))
            }
            (Some(number), None) => Self::number(number).map(Some),
            (None, time) => time.map(Self::time).transpose(),
        }
    }

    /// `None` if it was given as a number.
    pub fn date(self) -> Option<Date> {
        self.is_time.then(|| Date::from_micros(self.mark.get()))
    }
}

/// How a write meets the mark that an attribute has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precedence {
    /// It always wins, and clears the mark.
    #[default]
    Unmarked,
    /// A plain write with an `as_of`, which loses to a greater mark.
    Yields(Mark),
    /// A transaction's write with a `set_as_of`, which always wins.
    Overrides(Mark),
}

/// A marked write's changes begin with an empty name, one of these, and the mark. A change's value
/// begins with 0 or 1, so no change is mistaken for that.
const YIELDS: u8 = 2;
const OVERRIDES: u8 = 3;
/// Only a request has this. The gateway logs it as [`YIELDS`].
const YIELDS_BY_TIME: u8 = 4;

impl Precedence {
    /// That of a transaction's write.
    pub fn overriding(mark: Option<Mark>) -> Self {
        mark.map_or(Self::Unmarked, Self::Overrides)
    }

    /// The mark that the write leaves if it wins.
    #[inline]
    pub fn mark(self) -> Option<Mark> {
        match self {
            Self::Unmarked => None,
            Self::Yields(mark) | Self::Overrides(mark) => Some(mark),
        }
    }

    /// Its `as_of` and its `set_as_of`, as answers and the archive have them. At most one is set.
    pub fn fields(self) -> (Option<Mark>, Option<Mark>) {
        if self.may_lose() { (self.mark(), None) } else { (None, self.mark()) }
    }

    /// The inverse of [`Precedence::fields`].
    pub fn from_fields(as_of: Option<Mark>, set_as_of: Option<Mark>) -> Self {
        as_of.map_or(Self::overriding(set_as_of), Self::Yields)
    }

    /// If it cannot lose, no earlier write to the attribute matters any more.
    #[inline]
    pub fn may_lose(self) -> bool {
        matches!(self, Self::Yields(_))
    }

    /// Whether the write wins. Of equal marks, the later in the log does.
    #[inline]
    pub fn replaces(self, stored: Option<Mark>) -> bool {
        !self.may_lose() || self.mark() >= stored
    }

    /// Splits the bytes of some [`Changes`](crate::Changes) into their precedence and the rest.
    #[inline]
    pub fn split(changes: &[u8]) -> (Self, &[u8]) {
        if let [0, tag @ YIELDS..=YIELDS_BY_TIME, ref rest @ ..] = *changes
            && let Ok((mark, rest)) = postcard::take_from_bytes(rest)
        {
            return (
                if tag == OVERRIDES { Self::Overrides(mark) } else { Self::Yields(mark) },
                rest,
            );
        }
        (Self::Unmarked, changes)
    }

    /// Whether these changes, which have this precedence, begin just as [`Self::encode_into`] has it.
    #[inline]
    pub fn has_header_of(self, changes: &[u8]) -> bool {
        self == Self::Unmarked
            || codec::with_scratch(|header| {
                self.encode_into(header);
                changes.starts_with(header)
            })
    }

    /// Writes what must come before the first change.
    pub fn encode_into(self, changes: &mut Vec<u8>) {
        match self {
            Self::Unmarked => {}
            Self::Yields(mark) => codec::encode_into(&(0_u8, YIELDS, mark), changes),
            Self::Overrides(mark) => codec::encode_into(&(0_u8, OVERRIDES, mark), changes),
        }
    }
}

impl crate::Changes {
    #[inline]
    pub fn precedence(&self) -> Precedence {
        Precedence::split(self.as_bytes()).0
    }

    /// The same changes, with this precedence in place of any that they had.
    #[must_use]
    pub fn with_precedence(self, precedence: Precedence) -> Self {
        if precedence == self.precedence() && !self.is_by_time() {
            return self;
        }
        self.with_header(|header| precedence.encode_into(header))
    }

    /// What a plain write's request says, which [`crate::Changes::with_as_of`] gave it.
    pub fn as_of(&self) -> Option<AsOf> {
        let Precedence::Yields(mark) = self.precedence() else { return None };
        Some(AsOf { mark, is_time: self.is_by_time() })
    }

    /// The same changes, for a plain write that yields to newer ones.
    #[must_use]
    pub fn with_as_of(self, as_of: impl Into<Option<AsOf>>) -> Self {
        match as_of.into() {
            Some(AsOf { mark, is_time: true }) => {
                self.with_header(|header| codec::encode_into(&(0_u8, YIELDS_BY_TIME, mark), header))
            }
            other => self.with_precedence(
                other.map_or(Precedence::Unmarked, |it| Precedence::Yields(it.mark)),
            ),
        }
    }

    fn is_by_time(&self) -> bool {
        self.as_bytes().starts_with(&[0, YIELDS_BY_TIME])
    }

    fn with_header(&self, write_header: impl FnOnce(&mut Vec<u8>)) -> Self {
        codec::with_scratch(|packed| {
            write_header(packed);
            packed.extend_from_slice(Precedence::split(self.as_bytes()).1);
            Self::copy_logged_bytes(packed)
        })
    }
}

/// An attribute's value with its mark, or with the [`Precedence`] of its write. If it has no mark,
/// it has the encoding of the `Option<V>` alone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Marked<V, M = Option<Mark>> {
    pub value: Option<V>,
    pub mark: M,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Marked")]
enum StoredMarked<V, M> {
    Absent,
    Present(V),
    WithMark(M, Option<V>),
}

impl<V, M: Default> From<Option<V>> for Marked<V, M> {
    fn from(value: Option<V>) -> Self {
        Self { value, mark: M::default() }
    }
}

impl<V: Serialize, M: Serialize + Default + PartialEq> Serialize for Marked<V, M> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = match &self.value {
            value if self.mark != M::default() => {
                StoredMarked::WithMark(&self.mark, value.as_ref())
            }
            Some(value) => StoredMarked::Present(value),
            None => StoredMarked::Absent,
        };
        stored.serialize(serializer)
    }
}

impl<'de, V: Deserialize<'de>, M: Deserialize<'de> + Default> Deserialize<'de> for Marked<V, M> {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match StoredMarked::deserialize(deserializer)? {
            StoredMarked::Absent => None.into(),
            StoredMarked::Present(value) => Some(value).into(),
            StoredMarked::WithMark(mark, value) => Self { value, mark },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::query::EntityState;
    use crate::{Changes, Position, Value, ValueRef, Write};

    fn status(value: Option<&str>, precedence: Precedence) -> Changes {
        Changes::from_iter([("status", value.map(ValueRef::String))]).with_precedence(precedence)
    }

    fn mark(number: u64) -> Mark {
        Mark::new(number).unwrap()
    }

    #[test]
    fn a_write_loses_only_if_it_yields_to_a_greater_mark() {
        use Precedence::{Overrides, Unmarked, Yields};
        let mut state = EntityState::default();
        let steps = [
            ((Some("delivered"), Yields(mark(200))), (Some("delivered"), Some(200))),
            ((Some("late"), Yields(mark(199))), (Some("delivered"), Some(200))),
            ((None, Yields(mark(200))), (None, Some(200))),
            ((Some("late"), Yields(mark(1))), (None, Some(200))),
            ((Some("corrected"), Overrides(mark(50))), (Some("corrected"), Some(50))),
            ((Some("plain"), Unmarked), (Some("plain"), None)),
            ((Some("late"), Yields(mark(1))), (Some("late"), Some(1))),
        ];
        for (((value, precedence), expected), at) in steps.into_iter().zip((1..).map(Position)) {
            let changes = status(value, precedence);
            state.apply(at, &Write { entity: "e".into(), removed: false, changes });
            let [cell] = &state.cells[..] else { panic!("{state:?}") };
            let found = (cell.value.as_ref().and_then(Value::as_str), cell.mark.map(Mark::get));
            assert_eq!((found, cell.version), (expected, at));
        }
    }

    #[test]
    fn changes_keep_their_attributes_and_their_as_of_apart() {
        let plain = status(Some("loaded"), Precedence::Unmarked);
        for as_of in [AsOf::number(Mark::MAX), AsOf::time(Date::from_micros(1))] {
            let as_of = as_of.unwrap();
            let marked: Changes =
                codec::decode(&codec::encode(&plain.clone().with_as_of(as_of))).unwrap();
            assert!(marked.iter().eq(plain.iter()));
            assert_eq!(
                Vec::from_iter(Changes::split(marked.as_bytes()).map(|it| it.name)),
                [b"status"]
            );
            assert_eq!(
                (marked.as_of(), marked.precedence()),
                (Some(as_of), Precedence::Yields(as_of.mark))
            );
            assert_eq!(marked.with_as_of(None), plain);
        }
    }

    #[test]
    fn a_value_with_no_mark_has_the_bytes_of_an_option() {
        for value in [None, Some(Value::from("loaded"))] {
            let unmarked: Marked<Value> = value.clone().into();
            assert_eq!(codec::encode(&unmarked), codec::encode(&value));
            let marked = Marked { mark: Some(mark(7)), ..unmarked };
            assert_eq!(codec::decode(&codec::encode(&marked)), Ok(marked));
        }
    }
}
