//! A two-byte code for each flushed ordered value, in the values' order: a *column sketch*.
//!
//! A range or a sort compares codes in memory, and reads only the pages that they leave in doubt.
//! Each zone's codes are ranks among a sample of its own values. A sketch says what the zone's pages
//! do, and a flush replaces it along with them. It is kept in memory only.

use std::ops::Range;

use super::doc_set::DocWord;
use super::rows::{RowLayout, ZoneOffset};
use super::spans::{KeyPrefix, Span};
use crate::terms::OrderedTerm;

/// `2n + 2` is the sample's `n`th prefix, `2n + 1` is the gap below that, and 0 is no value.
type Code = u16;

/// A sample has nearly one value for this many entities, which fills the codes of a full zone.
const ENTITIES_PER_SAMPLE: usize = 32;

#[derive(Default)]
pub(super) struct Sketch {
    /// Strictly ascending.
    sample: Vec<KeyPrefix>,
    /// By offset, in the runs of a [`DocWord`], as far as any entity has a value.
    codes: Vec<[Code; 64]>,
}

/// The codes of the values that a search wants.
pub(super) struct WantedCodes {
    /// No wanted value has any other code.
    pub(super) possible: Range<u32>,
    /// Every value with one of these is wanted.
    pub(super) certain: Range<u32>,
}

impl Sketch {
    fn code(&self, prefix: KeyPrefix) -> Code {
        let found = self.sample.binary_search(&prefix);
        let code = found.map_or_else(|gap| 2 * gap + 1, |nth| 2 * nth + 2);
        code.try_into().expect("a sample is small")
    }

    fn set(&mut self, offset: ZoneOffset, prefix: KeyPrefix) {
        let nth = offset as usize / 64;
        self.codes.resize(self.codes.len().max(nth + 1), [0; 64]);
        self.codes[nth][offset as usize % 64] = self.code(prefix);
    }

    /// For a search that wants what is strictly inside `span`, and each end only if it `wants` it.
    pub(super) fn wanted(&self, span: Span, wants: impl Fn(&[u8]) -> bool) -> WantedCodes {
        let [(low, wants_low), (high, wants_high)] = [span.least, span.greatest].map(|end| {
            let code = u32::from(self.code(end));
            (code, end.whole_key().filter(|_| code % 2 == 0).map(|key| wants(&key)))
        });
        let codes = |if_unknown: bool| {
            let [has_low, has_high] = [wants_low, wants_high].map(|it| it.unwrap_or(if_unknown));
            low + u32::from(!has_low)..high + u32::from(has_high)
        };
        WantedCodes { possible: codes(true), certain: codes(false) }
    }

    /// Visits each of these offsets, as its bit in the word, with its code.
    #[inline]
    pub(super) fn visit(&self, offsets: DocWord, mut visit: impl FnMut(u64, u32)) {
        let (Some(codes), mut rest) = (self.codes.get(offsets.nth), offsets.bits) else { return };
        while rest != 0 {
            visit(rest & rest.wrapping_neg(), codes[rest.trailing_zeros() as usize].into());
            rest &= rest - 1;
        }
    }

    /// It holds every value whose code is from `least` to `greatest`.
    pub(super) fn span(&self, least: u32, greatest: u32) -> Span {
        let below = (least as usize / 2).checked_sub(1).map(|nth| self.sample[nth]);
        let above = self.sample.get((greatest as usize - 1) / 2).copied();
        Span {
            least: below.unwrap_or(Span::ALL.least),
            greatest: above.unwrap_or(Span::ALL.greatest),
        }
    }
}

/// Takes one column's postings in one zone. The first values are its sample, so pages should come in
/// the order of their hashes.
pub(super) struct SketchBuilder {
    sample_size: usize,
    uncoded: Vec<(KeyPrefix, ZoneOffset)>,
    sketch: Sketch,
}

impl SketchBuilder {
    pub(super) fn new(layout: RowLayout) -> Self {
        let sample_size = layout.zone_size() / ENTITIES_PER_SAMPLE - 1;
        Self { sample_size, uncoded: Vec::new(), sketch: Sketch::default() }
    }

    /// Ignores any term but an ordered value.
    pub(super) fn add(&mut self, term: &[u8], offsets: &[ZoneOffset]) {
        let Some((OrderedTerm::Short | OrderedTerm::Cut, key)) = OrderedTerm::parse(term) else {
            return;
        };
        let prefix = KeyPrefix::of(key);
        for &offset in offsets {
            if !self.sketch.sample.is_empty() {
                self.sketch.set(offset, prefix);
                continue;
            }
            self.uncoded.push((prefix, offset));
            if self.uncoded.len() == self.sample_size {
                self.close_sample();
            }
        }
    }

    fn close_sample(&mut self) {
        let mut sample = Vec::from_iter(self.uncoded.iter().map(|(prefix, _)| *prefix));
        sample.sort_unstable();
        sample.dedup();
        sample.shrink_to_fit();
        self.sketch.sample = sample;
        for (prefix, offset) in std::mem::take(&mut self.uncoded) {
            self.sketch.set(offset, prefix);
        }
    }

    pub(super) fn finish(mut self) -> Sketch {
        if self.sketch.sample.is_empty() {
            self.close_sample();
        }
        self.sketch.codes.shrink_to_fit();
        self.sketch
    }
}
