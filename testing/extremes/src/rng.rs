//! Seeded draws that favour the edges, and the keys, names and values that requests are made of.

use bytes::Bytes;
use meridian_model::{Key, Name, Value, codec, limits};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// Every key of an extreme request starts with this, which is all that its token allows.
pub(crate) const PREFIX: &str = "x";

pub(crate) struct EdgeRng(Pcg64Mcg);

impl EdgeRng {
    /// A kind's draws do not depend on which other kinds are run.
    pub(crate) fn new(seed: u64, kind: &str) -> Self {
        Self(Pcg64Mcg::seed_from_u64(codec::fingerprint(&(seed, kind))))
    }

    pub(crate) fn flip(&mut self) -> bool {
        self.0.random()
    }

    pub(crate) fn below(&mut self, end: usize) -> usize {
        self.0.random_range(0..end)
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// Half the time `most`, and otherwise any order of magnitude from 1 up to it.
    pub(crate) fn up_to(&mut self, most: usize) -> usize {
        if self.flip() { most } else { (most as f64).powf(self.0.random()) as usize }
    }

    /// Short ones let a request have the most parts, and long ones make each part cost the most.
    pub(crate) fn key_bytes(&mut self) -> usize {
        self.pick(&[1, limits::KEY_BYTES])
    }

    pub(crate) fn name_bytes(&mut self) -> usize {
        self.pick(&[1, 1, limits::NAME_BYTES])
    }
}

/// The `nth` key of a family, padded to `bytes` if it is shorter. Keys differ only at their ends.
pub(crate) fn key(family: char, nth: usize, bytes: usize) -> Key {
    format!("{PREFIX}{family}{}", name(nth, bytes.saturating_sub(PREFIX.len() + 1))).into()
}

/// The shortest name that no lower number has, padded to `bytes`. It has no small letter, so it is
/// none that the cluster file lists.
pub(crate) fn name(mut nth: usize, bytes: usize) -> Name {
    const DIGITS: std::ops::Range<u8> = b'#'..b'\\';
    let mut digits = Name::default();
    loop {
        digits.push(char::from(DIGITS.start + (nth % DIGITS.len()) as u8));
        nth /= DIGITS.len();
        if nth == 0 {
            break;
        }
    }
    if digits.len() >= bytes { digits } else { format!("{digits:_>bytes$}").into() }
}

/// What a long value is made of. Each is the worst case of something.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Filling {
    /// The longest term.
    OneWord,
    /// The most words.
    RepeatedWords,
    /// The most terms.
    DistinctWords,
    /// Each grows when it is put in lower case.
    AccentedWords,
    /// Six times as long in JSON.
    ControlCharacters,
    /// It does not compress.
    Noise,
}

impl Filling {
    pub(crate) const WORDS: [Self; 4] =
        [Self::OneWord, Self::RepeatedWords, Self::DistinctWords, Self::AccentedWords];
    pub(crate) const OTHERS: [Self; 3] = [Self::OneWord, Self::ControlCharacters, Self::Noise];

    /// Of at most `bytes`. Values with different salts differ, if they have room to.
    pub(crate) fn value(self, bytes: usize, salt: usize) -> Value {
        let mut text = format!("{salt:x}");
        match self {
            Self::OneWord => text += &"a".repeat(bytes),
            Self::RepeatedWords => text += &" a".repeat(bytes / 2),
            Self::ControlCharacters => text += &"\u{1}".repeat(bytes),
            Self::DistinctWords | Self::AccentedWords => {
                let letter = if let Self::DistinctWords = self { 'z' } else { 'İ' };
                let words = (0..bytes / 4).map(|nth| format!(" {salt:x}{letter}{nth:x}"));
                for word in words {
                    text += &word;
                    if text.len() >= bytes {
                        break;
                    }
                }
            }
            Self::Noise => {
                let noise = Pcg64Mcg::seed_from_u64(salt as u64).random_iter().take(bytes);
                return Value::Bytes(noise.collect::<Bytes>());
            }
        }
        text[..text.floor_char_boundary(bytes)].into()
    }
}
