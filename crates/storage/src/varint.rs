//! LEB128 varints: the same bytes as the codec's, without serde's cost, for per-row loops.

use meridian_model::codec::DecodeError;

#[inline]
pub fn put(mut number: u64, into: &mut Vec<u8>) {
    while number >= 0x80 {
        into.push(number as u8 | 0x80);
        number >>= 7;
    }
    into.push(number as u8);
}

/// Writes `bytes` with a length prefix.
#[inline]
pub fn put_bytes(bytes: &[u8], into: &mut Vec<u8>) {
    put(bytes.len() as u64, into);
    into.extend_from_slice(bytes);
}

#[inline]
pub fn take(rest: &mut &[u8]) -> Result<u64, DecodeError> {
    let (mut number, mut shift) = (0, 0);
    while let Some(byte) = rest.split_off_first().filter(|_| shift < u64::BITS) {
        number |= u64::from(byte & 0x7f) << shift;
        if *byte < 0x80 {
            return Ok(number);
        }
        shift += 7;
    }
    Err(DecodeError::Malformed)
}

#[inline]
pub fn take_bytes<'a>(rest: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    let length = take(rest)?;
    take_exactly(length, rest)
}

#[inline]
pub fn take_exactly<'a>(length: u64, rest: &mut &'a [u8]) -> Result<&'a [u8], DecodeError> {
    rest.split_off(..length as usize).ok_or(DecodeError::Malformed)
}
