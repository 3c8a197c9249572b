//! Changes an input in the ways most likely to leave it well formed, and wrong.
//!
//! Every binary format here is built from varints, and every text from numbers and lines.

use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

const EDGES: [u64; 14] =
    [0, 1, 2, 3, 9, 127, 255, 4_096, 65_535, 1 << 24, u32::MAX as u64, 1 << 62, 1 << 63, u64::MAX];
const ODD_NUMBERS: [&str; 6] = ["-1", "0.5", "1e308", "nan", "inf", "99999999999999999999"];

pub fn mutate(seeds: &[Vec<u8>], rng: &mut impl Rng) -> Vec<u8> {
    let mut input = seeds.choose(rng).expect("a target has seeds").clone();
    for _ in 0..*[1, 1, 1, 2, 2, 3, 6].choose(rng).expect("it is not empty") {
        let other = seeds.choose(rng).expect("a target has seeds");
        let (range, new) = edit(&input, other, rng);
        input.splice(range, new);
    }
    input
}

/// What to replace, and with what.
fn edit(input: &[u8], other: &[u8], rng: &mut impl Rng) -> (Range<usize>, Vec<u8>) {
    if input.is_empty() {
        return (0..0, other.to_vec());
    }
    let at = rng.random_range(0..input.len());
    let (byte, edge) = (input[at], *EDGES.choose(rng).expect("it is not empty"));
    let run = |goes_on: fn(&u8) -> bool| input[at..].iter().take_while(|it| goes_on(it)).count();
    match rng.random_range(0..12) {
        0..4 if byte.is_ascii_digit() && input.is_ascii() => {
            let odd = ODD_NUMBERS.choose(rng).filter(|_| rng.random_ratio(1, 3));
            let number = odd.map_or(edge.to_string(), |odd| (*odd).to_owned());
            (at..at + run(u8::is_ascii_digit), number.into())
        }
        0..4 => (at..input.len().min(at + 1 + run(|byte| *byte > 127)), varint(edge)),
        4 => (at..at + 1, vec![byte.wrapping_add(1)]),
        5 => (at..at + 1, vec![byte.wrapping_sub(1)]),
        6 => (at..at + 1, vec![byte ^ 1 << rng.random_range(0..8)]),
        7 => (at..at + 1, vec![rng.random()]),
        8 => (span(input, rng), Vec::new()),
        9 => (at..at, input[span(input, rng)].repeat(rng.random_range(1..4))),
        10 => (at..input.len(), other[span(other, rng).start..].to_vec()),
        _ => (span(input, rng), other[span(other, rng)].to_vec()),
    }
}

fn span(bytes: &[u8], rng: &mut impl Rng) -> Range<usize> {
    let start = rng.random_range(0..=bytes.len());
    start..bytes.len().min(start + (1 << rng.random_range(0..7)))
}

fn varint(number: u64) -> Vec<u8> {
    meridian_model::codec::encode(&number).into()
}
