//! FSST compression for the strings of one attribute, each of which can be decoded by itself.
//!
//! A code byte stands for one of 255 *symbols* of up to eight bytes, or escapes the next byte. The
//! library trains the symbols. Its coder takes 160 KiB for each table and trusts its input, so the
//! coder is written here: it takes 7 KiB, and is safe with any table and any codes.

use meridian_model::codec::DecodeError;

const ESCAPE: u8 = u8::MAX;
const SLOTS: usize = 2_048;

pub(super) struct Symbols {
    /// By code, first byte lowest. A symbol ends at its last byte that is not zero.
    words: [u64; 256],
    lengths: [u8; 256],
    /// Candidate codes, by a text's first byte, by its first two, and by its first three.
    singles: [u8; 256],
    pairs: [u8; SLOTS],
    longer: [u8; SLOTS],
}

/// No two pairs of digits share a slot, and no two pairs of lowercase letters.
fn pair_slot(word: u64) -> usize {
    (usize::from(word as u8) * 41 + usize::from((word >> 8) as u8)) % SLOTS
}

fn longer_slot(word: u64) -> usize {
    (((word as u32) << 8).wrapping_mul(0x9e37_79b1) >> (u32::BITS - SLOTS.ilog2())) as usize
}

impl Symbols {
    /// Whether `text` can be used for training.
    pub(super) fn is_sample(text: &str) -> bool {
        !text.is_empty() && !text.contains('\0')
    }

    /// Trains symbols on `samples`, which takes a few milliseconds.
    pub(super) fn train(samples: &[Vec<u8>]) -> Vec<u64> {
        let found = fsst::Compressor::train(&samples.iter().map(Vec::as_slice).collect());
        found.symbol_table().iter().map(|symbol| symbol.to_u64()).collect()
    }

    pub(super) fn new(symbols: &[u64]) -> Self {
        let mut table = Self {
            words: [0; 256],
            lengths: [0; 256],
            singles: [ESCAPE; 256],
            pairs: [ESCAPE; SLOTS],
            longer: [ESCAPE; SLOTS],
        };
        for (code, &word) in (0..ESCAPE).zip(symbols) {
            let length = 8 - word.leading_zeros() as u8 / 8;
            (table.words[usize::from(code)], table.lengths[usize::from(code)]) = (word, length);
            match length {
                0 => {}
                1 => table.singles[word as usize] = code,
                2 => table.pairs[pair_slot(word)] = code,
                _ => table.longer[longer_slot(word)] = code,
            }
        }
        table
    }

    /// A code for the start of `word`, and how many bytes it covers. The symbol's length is
    /// unpredictable, so this is branchless.
    #[inline]
    fn longest(&self, word: u64) -> (u8, usize) {
        use std::hint::select_unpredictable as select;
        let (pair, longer) = (self.pairs[pair_slot(word)], self.longer[longer_slot(word)]);
        let length = usize::from(self.lengths[usize::from(longer)]);
        let agreed = (word ^ self.words[usize::from(longer)]).trailing_zeros() as usize / 8;
        let is_pair = (pair != ESCAPE) & (self.words[usize::from(pair)] as u16 == word as u16);
        let short = select(is_pair, (pair, 2), (self.singles[usize::from(word as u8)], 1));
        select((longer != ESCAPE) & (agreed >= length), (longer, length), short)
    }

    /// Decodes `codes` into `buffer`.
    #[inline]
    pub(super) fn unpack<'a>(
        &self,
        codes: &[u8],
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], DecodeError> {
        if buffer.len() < 8 * codes.len() {
            buffer.resize((8 * codes.len()).max(256), 0);
        }
        let (mut codes, mut written) = (codes.iter().copied(), 0);
        while let Some(code) = codes.next() {
            let (word, length) = match code {
                ESCAPE => (codes.next().ok_or(DecodeError::Malformed)?.into(), 1),
                _ => (self.words[usize::from(code)], self.lengths[usize::from(code)]),
            };
            buffer[written..written + 8].copy_from_slice(&u64::to_le_bytes(word));
            written += usize::from(length);
        }
        Ok(&buffer[..written])
    }
}

/// Compresses many strings at once.
///
/// Where a symbol starts depends on the one before it, and finding each takes three dependent
/// loads. Interleaving the strings lets the CPU overlap those loads.
pub(super) struct SymbolEncoder<'a> {
    /// For each string: its text, eight zeros, and room for its codes. No symbol ends in a zero, so
    /// none can reach past the text.
    buffer: Vec<u8>,
    slots: Vec<EncoderSlot<'a>>,
    /// The indexes of the slots that have text left.
    unfinished: Vec<usize>,
}

/// One string's offsets in the buffer.
struct EncoderSlot<'a> {
    symbols: &'a Symbols,
    read: usize,
    end: usize,
    written: usize,
}

impl<'a> SymbolEncoder<'a> {
    const PADDING: usize = 8;

    pub(super) fn with_capacity(bytes: usize) -> Self {
        let (slots, unfinished) = (Vec::with_capacity(bytes / 16), Vec::with_capacity(bytes / 16));
        Self { buffer: Vec::with_capacity(4 * bytes), slots, unfinished }
    }

    #[inline]
    pub(super) fn add(&mut self, symbols: &'a Symbols, text: &[u8]) {
        let (read, end) = (self.buffer.len(), self.buffer.len() + text.len());
        self.buffer.extend_from_slice(text);
        self.buffer.resize(end + Self::PADDING + 2 * text.len(), 0);
        self.unfinished.extend((read < end).then_some(self.slots.len()));
        self.slots.push(EncoderSlot { symbols, read, end, written: end + Self::PADDING });
    }

    /// Returns each string's codes, in the order that the strings were added.
    pub(super) fn pack(&mut self) -> impl Iterator<Item = &[u8]> {
        let (buffer, slots) = (&mut self.buffer[..], &mut self.slots[..]);
        let mut unfinished = &mut self.unfinished[..];
        while !unfinished.is_empty() {
            let mut left = 0;
            for nth in 0..unfinished.len() {
                let slot = &mut slots[unfinished[nth]];
                let EncoderSlot { symbols, read, end, written } = *slot;
                let word = u64::from_le_bytes(*buffer[read..].first_chunk().expect("padded"));
                let (code, length) = symbols.longest(word);
                buffer[written..][..2].copy_from_slice(&[code, word as u8]);
                slot.read = read + length;
                slot.written = written + 1 + usize::from(code == ESCAPE);
                // Branchless, since where a string ends is unpredictable too.
                unfinished[left] = unfinished[nth];
                left += usize::from(read + length < end);
            }
            unfinished = &mut unfinished[..left];
        }
        self.unfinished.clear();
        self.slots.iter().map(|slot| &self.buffer[slot.end + Self::PADDING..slot.written])
    }

    pub(super) fn clear(&mut self) {
        self.buffer.clear();
        self.slots.clear();
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    fn round_trip(symbols: &Symbols, text: &[u8]) -> usize {
        let (texts, mut encoder) =
            ([&text[..text.len() / 2], text], SymbolEncoder::with_capacity(0));
        texts.iter().for_each(|text| encoder.add(symbols, text));
        let codes = Vec::from_iter(encoder.pack());
        for (codes, text) in codes.iter().zip(texts) {
            assert_eq!(symbols.unpack(codes, &mut Vec::new()), Ok(text));
        }
        codes[1].len()
    }

    #[test]
    fn any_text_comes_back_under_any_table() {
        let rng = &mut Pcg64Mcg::seed_from_u64(1);
        // With so few letters, symbols match often, and share slots.
        let mut text = |most| -> Vec<u8> {
            let length = rng.random_range(0..=most);
            (0..length).map(|_| [0, 1, 42, 50, 0xff][rng.random_range(0..5)]).collect()
        };
        for count in 0..300 {
            let word =
                |text: Vec<u8>| text.iter().fold(0, |word, byte| word << 8 | u64::from(*byte));
            let symbols = Symbols::new(&Vec::from_iter((0..count).map(|_| word(text(8)))));
            for _ in 0..50 {
                round_trip(&symbols, &text(30));
                symbols.unpack(&text(30), &mut Vec::new()).ok();
            }
        }
    }

    #[test]
    fn texts_like_the_examples_shrink() {
        let time =
            |nth: u32| format!("2027-01-{:02}T10:{:02}:00Z", nth % 31, nth % 60).into_bytes();
        let symbols = Symbols::new(&Symbols::train(&Vec::from_iter((0..800).map(time))));
        assert!((800..900).all(|nth| round_trip(&symbols, &time(nth)) <= 7));
    }
}
