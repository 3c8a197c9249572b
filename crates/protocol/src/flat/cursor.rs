//! Reads postcard's encoding one item at a time. Each method gives `None` if the bytes are malformed,
//! and accepts just what postcard does.

use meridian_model::{ValueRef, codec};
use serde::Deserialize;

/// The bytes that are left.
#[derive(Clone, Copy)]
pub(super) struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline]
    pub(super) fn decode<T: Deserialize<'a>>(&mut self) -> Option<T> {
        codec::take(&mut self.0).ok()
    }

    /// The bytes that have been read since it was `earlier`.
    #[inline]
    pub(super) fn since(self, earlier: Self) -> &'a [u8] {
        &earlier.0[..earlier.0.len() - self.0.len()]
    }

    /// Nearly every length and variant is one byte.
    #[inline(always)]
    fn number<T: Deserialize<'a> + From<u8>>(&mut self) -> Option<T> {
        match self.0 {
            [byte @ ..0x80, rest @ ..] => {
                self.0 = rest;
                Some(T::from(*byte))
            }
            _ => self.decode(),
        }
    }

    /// Of a list or a string.
    #[inline(always)]
    pub(super) fn length(&mut self) -> Option<usize> {
        self.number()
    }

    #[inline(always)]
    pub(super) fn variant(&mut self) -> Option<u32> {
        self.number()
    }

    /// A boolean, or whether an `Option` has a value.
    #[inline(always)]
    pub(super) fn flag(&mut self) -> Option<bool> {
        let [byte @ 0..=1, rest @ ..] = self.0 else { return None };
        self.0 = rest;
        Some(*byte == 1)
    }

    #[inline(always)]
    pub(super) fn bytes(&mut self) -> Option<&'a [u8]> {
        codec::take_bytes(&mut self.0)
    }

    #[inline(always)]
    pub(super) fn text(&mut self) -> Option<&'a str> {
        str::from_utf8(self.bytes()?).ok()
    }

    #[inline]
    pub(super) fn value(&mut self) -> Option<ValueRef<'a>> {
        let [STRING, rest @ ..] = self.0 else { return self.decode() };
        self.0 = rest;
        self.text().map(ValueRef::String)
    }
}

/// The variant of [`ValueRef::String`].
const STRING: u8 = 0;
