//! How a record gains a field without changing the bytes of the records that lack it.

use std::fmt;
use std::marker::PhantomData;

use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// An optional field that takes no bytes when it is absent.
///
/// It is found absent only where the input ends. So it must be the last field of a value that is
/// encoded by itself, and a later addition goes at the end of `T`, as another `Trailing`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trailing<T>(pub Option<T>);

impl<T> Trailing<T> {
    pub fn is_absent(&self) -> bool {
        self.0.is_none()
    }
}

impl<T: Default + PartialEq> Trailing<T> {
    pub fn unless_default(value: T) -> Self {
        Self((value != T::default()).then_some(value))
    }
}

impl<T> Default for Trailing<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Serialize> Serialize for Trailing<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Some(value) => serializer.serialize_some(value),
            None => serializer.serialize_unit(),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Trailing<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut has_begun = false;
        match deserializer.deserialize_option(Present(&mut has_begun, PhantomData)) {
            Ok(value) => Ok(Self(Some(value))),
            Err(damage) if has_begun => Err(damage),
            Err(_) => Ok(Self(None)),
        }
    }
}

/// Notes that the field has begun, so that one which is cut short does not pass for absent.
struct Present<'a, T>(&'a mut bool, PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Present<'_, T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a trailing field")
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<T, D::Error> {
        *self.0 = true;
        T::deserialize(deserializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{DecodeError, decode, encode};

    type Record = (u32, Trailing<(String, Trailing<u64>)>);

    #[test]
    fn an_absent_field_leaves_the_older_records_bytes() {
        let older = encode(&700_u32);
        assert_eq!(decode::<Record>(&older), Ok((700, Trailing(None))));
        assert_eq!(encode::<Record>(&(700, Trailing(None))), older);
    }

    #[test]
    fn additions_nest() {
        for second in [None, Some(0), Some(u64::MAX)] {
            let record: Record = (700, Trailing(Some(("first".into(), Trailing(second)))));
            assert_eq!(decode(&encode(&record)), Ok(record));
        }
    }

    #[test]
    fn a_field_that_is_cut_short_is_malformed() {
        let bytes = encode::<Record>(&(700, Trailing(Some(("first".into(), Trailing(None))))));
        assert_eq!(decode::<Record>(&bytes[..bytes.len() - 1]), Err(DecodeError::Malformed));
    }
}
