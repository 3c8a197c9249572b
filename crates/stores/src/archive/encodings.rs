//! Parquet's two encodings of small numbers, for [`super::pages`].

use meridian_storage::varint;

/// Parquet packs numbers in groups of this many, which fill whole bytes.
const GROUP: usize = 8;
const MINIBLOCK: usize = 32;
const MINIBLOCKS: usize = 4;

pub(super) fn bit_width(most: u32) -> u32 {
    u32::BITS - most.leading_zeros()
}

/// The hybrid of run lengths and bit packing, which levels and dictionary indexes use.
pub(super) fn put_runs<T: Copy + Eq + Into<u32>>(mut rest: &[T], width: u32, into: &mut Vec<u8>) {
    let is_mixed = |group: &&[T]| group.iter().any(|number| *number != group[0]);
    while let Some(&first) = rest.first() {
        let groups = rest.chunks(GROUP).take_while(is_mixed).count();
        let count = if groups > 0 {
            let count = rest.len().min(groups * GROUP);
            varint::put((groups as u64) << 1 | 1, into);
            pack(rest[..count].iter().map(|it| (*it).into()), groups * GROUP, width, into);
            count
        } else {
            let count = rest.iter().take_while(|number| **number == first).count();
            varint::put((count as u64) << 1, into);
            into.extend_from_slice(&first.into().to_le_bytes()[..width.div_ceil(8) as usize]);
            count
        };
        rest = &rest[count..];
    }
}

/// `DELTA_BINARY_PACKED`, for the lengths of byte arrays.
pub(super) fn put_deltas(lengths: &[i32], into: &mut Vec<u8>) {
    let zigzag = |number: i32| u64::from(((number << 1) ^ (number >> 31)).cast_unsigned());
    for number in [MINIBLOCKS * MINIBLOCK, MINIBLOCKS, lengths.len()] {
        varint::put(number as u64, into);
    }
    varint::put(zigzag(lengths.first().copied().unwrap_or(0)), into);
    let deltas = Vec::from_iter(lengths.array_windows().map(|[one, next]| next - one));
    for block in deltas.chunks(MINIBLOCKS * MINIBLOCK) {
        let least = block.iter().copied().fold(i32::MAX, i32::min);
        varint::put(zigzag(least), into);
        let widths_at = into.len();
        into.extend([0; MINIBLOCKS]);
        for (miniblock, at) in block.chunks(MINIBLOCK).zip(widths_at..) {
            let excesses = miniblock.iter().map(|delta| delta.abs_diff(least));
            let width = bit_width(excesses.clone().fold(0, u32::max));
            into[at] = width as u8;
            pack(excesses, MINIBLOCK, width, into);
        }
    }
}

/// Packs the numbers from the lowest bit up, and pads them with zeros to `count`, a multiple of 8.
fn pack(numbers: impl Iterator<Item = u32>, count: usize, width: u32, into: &mut Vec<u8>) {
    let (end, mut word, mut bits) = (into.len() + count / 8 * width as usize, 0_u64, 0);
    for number in numbers {
        word |= u64::from(number) << bits;
        bits += width;
        if bits >= u32::BITS {
            into.extend_from_slice(&(word as u32).to_le_bytes());
            (word, bits) = (word >> u32::BITS, bits - u32::BITS);
        }
    }
    into.extend_from_slice(&word.to_le_bytes());
    into.resize(end, 0);
}
