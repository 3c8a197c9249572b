//! Runs the target that `FUZZ_TARGET` names.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::{fuzz_mutator, fuzz_target, fuzzer_mutate};
use meridian_fuzz::{FuzzTarget, TARGETS, mutate};
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;

static TARGET: LazyLock<&FuzzTarget> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    let names: Vec<&str> = TARGETS.iter().map(|target| target.name).collect();
    let target = TARGETS.iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("set FUZZ_TARGET to one of {names:?}"))
});
static SEEDS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| (TARGET.seeds)());

fuzz_target!(|input: &[u8]| {
    (TARGET.run)(input);
});

// The seeds come in through the mutator, so no corpus has to be kept.
fuzz_mutator!(|input: &mut [u8], size: usize, most: usize, seed: u32| {
    let mut rng = Pcg64Mcg::seed_from_u64(seed.into());
    let mutated = match seed % 4 {
        0 => mutate(&SEEDS, &mut rng),
        1 => mutate(&[input[..size].to_vec()], &mut rng),
        _ => return fuzzer_mutate(input, size, most),
    };
    let size = mutated.len().min(most);
    input[..size].copy_from_slice(&mutated[..size]);
    size
});
