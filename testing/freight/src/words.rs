//! The vocabulary: 5,000 words, as many of each length, a few of them real.

use std::collections::BTreeSet;

use compact_str::CompactString;
use rand::{Rng, RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

const SHORTEST: usize = 3;
const LONGEST: usize = 10;
const OF_EACH_LENGTH: usize = 5_000 / (LONGEST - SHORTEST + 1);

/// The commonest words, so that a person trying the demo can guess some.
const REAL: &str = "tea oil wax dry raw fish rice wine wool tile steel grain paper glass fresh \
    frozen coffee timber cotton copper chilled bananas engines fragile pallets textiles bicycles \
    ceramics medicine machinery furniture batteries chemicals fertiliser perishable appliances";

#[derive(Clone, Debug)]
pub(crate) struct Words {
    /// Padded, since a copy of a fixed size needs no call and no branch.
    by_length: Vec<Vec<[u8; LONGEST]>>,
}

impl Words {
    pub(crate) fn new() -> Self {
        let mut rng = Pcg64Mcg::seed_from_u64(0);
        let of_length = |length| {
            let real = REAL.split(' ').filter(|word| word.len() == length).map(CompactString::from);
            let mut seen = BTreeSet::new();
            (real.chain(std::iter::repeat_with(|| invent(length, &mut rng))))
                .filter(|word| seen.insert(word.clone()))
                .take(OF_EACH_LENGTH)
                .map(|word| std::array::from_fn(|at| word.as_bytes().get(at).copied().unwrap_or(0)))
                .collect()
        };
        Self { by_length: (SHORTEST..=LONGEST).map(of_length).collect() }
    }

    /// Appends words that take exactly `bytes`, or one shortest word if that is longer.
    pub(crate) fn phrase(&self, bytes: usize, rng: &mut impl Rng, text: &mut Vec<u8>) {
        let mut left = bytes.max(SHORTEST);
        while left > LONGEST {
            let length = rng.random_range(SHORTEST..=LONGEST.min(left - 1 - SHORTEST));
            self.word(length, rng, text);
            text.push(b' ');
            left -= length + 1;
        }
        self.word(left, rng, text);
    }

    /// Squaring an even draw makes the first words common and the last rare, as in real text.
    fn word(&self, length: usize, rng: &mut impl Rng, text: &mut Vec<u8>) {
        let even = (rng.next_u32() >> 16) as u64;
        let (nth, end) = ((even * even * OF_EACH_LENGTH as u64) >> 32, text.len() + length);
        text.extend_from_slice(&self.by_length[length - SHORTEST][nth as usize]);
        text.truncate(end);
    }
}

fn invent(length: usize, rng: &mut impl Rng) -> CompactString {
    const LETTERS: [&[u8]; 2] = [b"bcdfghjklmnprstvwz", b"aeiou"];
    let alphabets = LETTERS.iter().cycle().take(length);
    alphabets.map(|letters| char::from(letters[rng.random_range(0..letters.len())])).collect()
}
