//! Every target, for a moment, on the same inputs each time.
//!
//! `FUZZ_SCALE=100 cargo test -p meridian-fuzz` goes on for a hundred times as long.

#![allow(unsafe_code, reason = "only an allocator can see what is allocated")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::panic::catch_unwind;

use meridian_fuzz::{TARGETS, mutate};
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;

/// No input is more than a few kilobytes.
const MAX_BYTES: isize = 32 << 20;

thread_local! {
    /// What this thread holds, and the most that it has held.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Counting;

// SAFETY: it passes every call on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(bytes: isize) {
    let (held, most) = HELD.get();
    HELD.set((held + bytes, most.max(held + bytes)));
}

fn fuzz(name: &str) {
    let target = TARGETS.iter().find(|target| target.name == name).unwrap();
    let (seeds, mut rng) = ((target.seeds)(), Pcg64Mcg::seed_from_u64(1));
    let rounds = target.rounds * std::env::var("FUZZ_SCALE").map_or(1, |it| it.parse().unwrap());
    let (mut reached, mut failures) = (0, 0);
    for _ in 0..rounds {
        let input = mutate(&seeds, &mut rng);
        HELD.set((0, 0));
        let run = || {
            let got_through = (target.run)(&input);
            assert!(HELD.get().1 < MAX_BYTES, "it took {} bytes", HELD.get().1);
            got_through
        };
        match catch_unwind(run) {
            Ok(got_through) => reached += u32::from(got_through),
            Err(_) => {
                eprintln!("{name} failed on b\"{}\"", input.escape_ascii());
                failures += 1;
            }
        }
    }
    assert_eq!(failures, 0);
    assert!(reached > rounds / 100, "only {reached} of {rounds} inputs got past the decoder");
}

macro_rules! targets {
    ($($name:ident)*) => {
        $(#[test]
        fn $name() {
            fuzz(stringify!($name));
        })*

        #[test]
        fn no_target_is_left_out() {
            assert!(TARGETS.iter().map(|target| target.name).eq([$(stringify!($name)),*]));
        }
    };
}

targets!(
    hello frame record message json session response token feed checkpoint file recipe cluster
    workload
);
