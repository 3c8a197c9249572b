//! Parquet's two ways of packing integers, for [`super::shred`] to write pages with.
//!
//! Only the writing is ours. The library reads them back, and so checks every test's objects.

use meridian_model::codec;

/// The shape of a block of deltas that every reader knows.
const BLOCK: usize = 128;
const MINIBLOCKS: usize = 4;
const MINIBLOCK: usize = BLOCK / MINIBLOCKS;

/// The bits that it takes to write any number up to `most`.
pub(super) fn width(most: u64) -> u8 {
    (u64::BITS - most.leading_zeros()) as u8
}

/// `RLE`: as one run if the values are all alike, and otherwise all bit-packed. Our levels are
/// either uniform or restless, so looking for shorter runs would not pay.
pub(super) fn hybrid<T: Copy + Eq + Into<u64>>(values: &[T], width: u8, page: &mut Vec<u8>) {
    let Some(&first) = values.first() else { return };
    if values.iter().all(|value| *value == first) {
        return run(first.into(), values.len(), width, page);
    }
    let groups = values.len().div_ceil(8);
    codec::encode_into(&(groups << 1 | 1), page);
    pack(values.iter().map(|value| (*value).into()), width, groups * usize::from(width), page);
}

/// `RLE`, for one value `count` times.
fn run(value: u64, count: usize, width: u8, page: &mut Vec<u8>) {
    codec::encode_into(&(count << 1), page);
    page.extend_from_slice(&value.to_le_bytes()[..width.div_ceil(8).into()]);
}

/// `DELTA_BINARY_PACKED`. Its varints, plain and zigzag, are spelled as the codec's are.
pub(super) fn deltas(values: &[i64], page: &mut Vec<u8>) {
    let first = values.first().copied().unwrap_or(0);
    codec::encode_into(&(BLOCK, MINIBLOCKS, values.len(), first), page);
    let (mut before, mut steps) = (first, [0; BLOCK]);
    for block in values.get(1..).unwrap_or_default().chunks(BLOCK) {
        let steps = &mut steps[..block.len()];
        for (step, value) in steps.iter_mut().zip(block) {
            (*step, before) = (value.wrapping_sub(before), *value);
        }
        let least = steps.iter().copied().min().expect("a chunk is not empty");
        let above = |step: &i64| step.wrapping_sub(least).cast_unsigned();
        let mut widths = [0; MINIBLOCKS];
        for (bits, steps) in widths.iter_mut().zip(steps.chunks(MINIBLOCK)) {
            *bits = width(steps.iter().map(above).fold(0, |all, step| all | step));
        }
        codec::encode_into(&(least, widths), page);
        for (steps, width) in steps.chunks(MINIBLOCK).zip(widths) {
            pack(steps.iter().map(above), width, MINIBLOCK / 8 * usize::from(width), page);
        }
    }
}

/// Appends exactly `bytes`: the values, lowest bit first, and then zeroes.
fn pack(values: impl Iterator<Item = u64>, width: u8, bytes: usize, page: &mut Vec<u8>) {
    let (end, mut held, mut bits) = (page.len() + bytes, 0_u64, 0);
    for value in values {
        held |= value << bits;
        bits += width;
        if bits >= 64 {
            page.extend_from_slice(&held.to_le_bytes());
            bits -= 64;
            held = value.unbounded_shr((width - bits).into());
        }
    }
    page.extend_from_slice(&held.to_le_bytes());
    page.resize(end, 0);
}
