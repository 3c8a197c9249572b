//! The binary encoding (postcard) for disks and for messages between nodes.
//!
//! [`encode`] adds no header or checksum, so use it inside a container that has both. [`seal`]
//! makes such a container.

use std::cell::Cell;
use std::fmt;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::trailing::Trailing;
use crate::{Format, UnknownVersion};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the checksum does not match")]
    Checksum,
    /// The bytes are intact, but of a version that this build does not read.
    #[error(transparent)]
    Version(#[from] UnknownVersion),
    #[error("the bytes are malformed")]
    Malformed,
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, VecWriter(buffer))
        .expect("writing to a Vec cannot fail");
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::with_capacity(encoded_len(value));
    encode_into(value, &mut buffer);
    buffer.into()
}

/// Lends an empty buffer, of which the thread keeps a few kilobytes for the next use.
#[inline]
pub fn with_scratch<T>(work: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    const KEPT_BYTES: usize = 16 << 10;
    thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut buffer = SCRATCH.take();
    let result = work(&mut buffer);
    buffer.clear();
    buffer.shrink_to(KEPT_BYTES);
    SCRATCH.set(buffer);
    result
}

pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::experimental::serialized_size(value).expect("counting bytes cannot fail")
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(DecodeError::Malformed),
    }
}

/// Decodes only the first fields of a larger value.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes).map_err(|_| DecodeError::Malformed)
}

/// Decodes the first of several values, and leaves `rest` at the next.
pub fn take<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> Result<T, DecodeError> {
    let value;
    (value, *rest) = postcard::take_from_bytes(rest).map_err(|_| DecodeError::Malformed)?;
    Ok(value)
}

/// [`take`] for a string or a byte string. It is quicker, since a short one's length is one byte.
#[inline]
pub fn take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    match **rest {
        [length @ ..0x80, ..] => Some(&rest.split_off(..=usize::from(length))?[1..]),
        [] => None,
        _ => take(rest).ok(),
    }
}

/// Encodes `value` between its format's header and a checksum.
///
/// No version may move the first byte or change the checksum, since that is how other builds tell
/// an unknown version from corruption.
pub fn seal<T: Serialize + ?Sized>(format: Format, value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    seal_into(format, value, &mut buffer);
    buffer
}

/// `buffer` must be empty.
fn seal_into<T: Serialize + ?Sized>(format: Format, value: &T, buffer: &mut Vec<u8>) {
    buffer.extend(format.header());
    encode_into(value, buffer);
    #[cfg(feature = "next-release")]
    buffer.extend_from_slice(crate::next_release::new_field(format, buffer[0]));
    let checksum = crc32c::crc32c(buffer);
    buffer.extend_from_slice(&checksum.to_le_bytes());
}

pub fn unseal<'a, T: Deserialize<'a>>(format: Format, bytes: &'a [u8]) -> Result<T, DecodeError> {
    let (body, checksum) = bytes.split_last_chunk().ok_or(DecodeError::Malformed)?;
    if crc32c::crc32c(body) != u32::from_le_bytes(*checksum) {
        return Err(DecodeError::Checksum);
    }
    let body = format.strip_header(body)?;
    #[cfg(feature = "next-release")]
    let body =
        body.and_then(|it| it.strip_suffix(crate::next_release::new_field(format, bytes[0])));
    decode(body.ok_or(DecodeError::Malformed)?)
}

/// [`seal`], in hexadecimal, for tokens that pass through clients.
pub fn as_text<T: Serialize>(format: Format, value: &T) -> impl fmt::Display {
    const DIGITS: &[u8; 16] = b"0123456789abcdef";
    fmt::from_fn(move |f| {
        with_scratch(|buffer| {
            seal_into(format, value, buffer);
            let length = buffer.len();
            buffer.resize(3 * length, 0);
            let (sealed, text) = buffer.split_at_mut(length);
            for (byte, pair) in sealed.iter().zip(text.as_chunks_mut().0) {
                *pair = [DIGITS[usize::from(byte >> 4)], DIGITS[usize::from(byte & 15)]];
            }
            f.write_str(str::from_utf8(text).expect("digits are ASCII"))
        })
    })
}

pub fn to_text<T: Serialize>(format: Format, value: &T) -> String {
    as_text(format, value).to_string()
}

pub fn from_text<T: DeserializeOwned>(format: Format, text: &str) -> Result<T, DecodeError> {
    let (pairs, []) = text.as_bytes().as_chunks() else { return Err(DecodeError::Malformed) };
    let nibble = |digit: u8| char::from(digit).to_digit(16).ok_or(DecodeError::Malformed);
    with_scratch(|bytes| {
        bytes.resize(pairs.len(), 0);
        for (byte, [high, low]) in bytes.iter_mut().zip(pairs) {
            *byte = (nibble(*high)? << 4 | nibble(*low)?) as u8;
        }
        unseal(format, bytes)
    })
}

/// A hash of the value's encoding, the same on every machine.
pub fn fingerprint<T: Serialize + ?Sized>(value: &T) -> u64 {
    hash(&encode(value))
}

pub fn hash(bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytes)
}

/// The next value of a running hash.
pub fn extend_hash(hash: u64, bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, hash)
}

/// A string or byte string, borrowed from an encoding without checking it for UTF-8.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct RawBytes<'a>(pub &'a [u8]);

impl Serialize for RawBytes<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

struct VecWriter<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for VecWriter<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Every tag, length and number comes this way, and most are too short to be worth a `memcpy`.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
