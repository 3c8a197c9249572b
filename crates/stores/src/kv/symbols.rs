//! Shortens the strings of one attribute, each by itself, with a table of their commonest pieces.
//!
//! This is FSST: a byte stands for one of 255 *symbols* of up to eight bytes, or escapes the next.
//! The library finds the symbols. Its coder takes 160 KiB for each table and trusts what it reads,
//! so the coding is done here, in 7 KiB, and is safe with any table and any codes.

use meridian_model::codec::DecodeError;

const ESCAPE: u8 = u8::MAX;
const SLOTS: usize = 2_048;

pub(super) struct Symbols {
    /// By code, first byte lowest. A symbol ends at its last byte that is not zero.
    words: [u64; 256],
    lengths: [u8; 256],
    /// A code to try, by a text's first byte, by its first two, and by its first three.
    singles: [u8; 256],
    pairs: [u8; SLOTS],
    longer: [u8; SLOTS],
}

/// No two pairs of digits share a slot, and no two pairs of small letters.
fn pair_slot(word: u64) -> usize {
    (usize::from(word as u8) * 41 + usize::from((word >> 8) as u8)) % SLOTS
}

fn longer_slot(word: u64) -> usize {
    (((word as u32) << 8).wrapping_mul(0x9e37_79b1) >> (u32::BITS - SLOTS.ilog2())) as usize
}

impl Symbols {
    /// Whether `text` can be learnt from.
    pub(super) fn is_example(text: &str) -> bool {
        !text.is_empty() && !text.contains('\0')
    }

    /// The symbols that suit `examples`. It takes a few milliseconds.
    pub(super) fn find(examples: &[Vec<u8>]) -> Vec<u64> {
        let found = fsst::Compressor::train(&examples.iter().map(Vec::as_slice).collect());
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

    /// A code for the start of `word`, and how much of it that covers. Which kind it will be is
    /// anyone's guess, so there are no branches.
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

    /// The text for `codes`, made in `buffer`.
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

/// Packs many strings at once.
///
/// Where a symbol starts depends on the one before it, and each takes three loads in a row to
/// find. Taking a step of each string in turn lets the processor overlap those.
pub(super) struct SymbolEncoder<'a> {
    /// For each string: its text, eight zeros, and room for its codes. No symbol ends in a zero, so
    /// none can reach past the text.
    buffer: Vec<u8>,
    lanes: Vec<EncoderSlot<'a>>,
    /// The numbers of the lanes that have text left.
    unfinished: Vec<usize>,
}

/// One string's places in the buffer.
struct EncoderSlot<'a> {
    symbols: &'a Symbols,
    read: usize,
    end: usize,
    written: usize,
}

impl<'a> SymbolEncoder<'a> {
    const PADDING: usize = 8;

    /// With room for about so many `bytes` of text.
    pub(super) fn with_capacity(bytes: usize) -> Self {
        let (lanes, unfinished) = (Vec::with_capacity(bytes / 16), Vec::with_capacity(bytes / 16));
        Self { buffer: Vec::with_capacity(4 * bytes), lanes, unfinished }
    }

    #[inline]
    pub(super) fn add(&mut self, symbols: &'a Symbols, text: &[u8]) {
        let (read, end) = (self.buffer.len(), self.buffer.len() + text.len());
        self.buffer.extend_from_slice(text);
        self.buffer.resize(end + Self::PADDING + 2 * text.len(), 0);
        self.unfinished.extend((read < end).then_some(self.lanes.len()));
        self.lanes.push(EncoderSlot { symbols, read, end, written: end + Self::PADDING });
    }

    /// Gives each string's codes, in the order that they were added.
    pub(super) fn pack(&mut self) -> impl Iterator<Item = &[u8]> {
        let (buffer, lanes) = (&mut self.buffer[..], &mut self.lanes[..]);
        let mut unfinished = &mut self.unfinished[..];
        while !unfinished.is_empty() {
            let mut left = 0;
            for nth in 0..unfinished.len() {
                let lane = &mut lanes[unfinished[nth]];
                let EncoderSlot { symbols, read, end, written } = *lane;
                let word = u64::from_le_bytes(*buffer[read..].first_chunk().expect("padded"));
                let (code, length) = symbols.longest(word);
                buffer[written..][..2].copy_from_slice(&[code, word as u8]);
                lane.read = read + length;
                lane.written = written + 1 + usize::from(code == ESCAPE);
                // When a string ends is anyone's guess too.
                unfinished[left] = unfinished[nth];
                left += usize::from(read + length < end);
            }
            unfinished = &mut unfinished[..left];
        }
        self.unfinished.clear();
        self.lanes.iter().map(|lane| &self.buffer[lane.end + Self::PADDING..lane.written])
    }

    pub(super) fn clear(&mut self) {
        self.buffer.clear();
        self.lanes.clear();
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    fn round_trip(symbols: &Symbols, text: &[u8]) -> usize {
        let (texts, mut packer) =
            ([&text[..text.len() / 2], text], SymbolEncoder::with_capacity(0));
        texts.iter().for_each(|text| packer.add(symbols, text));
        let codes = Vec::from_iter(packer.pack());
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
        let symbols = Symbols::new(&Symbols::find(&Vec::from_iter((0..800).map(time))));
        assert!((800..900).all(|nth| round_trip(&symbols, &time(nth)) <= 7));
    }
}
