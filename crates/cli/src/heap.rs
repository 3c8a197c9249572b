//! The allocator, and memory that is faulted in before it is needed.
//!
//! On a virtual machine the first touch of a page costs more than most calls do, so a node that goes
//! from idle to its peak would spend its first seconds on page faults (journal/prefaulted-heap.md).

use std::ffi::c_long;
use std::mem::MaybeUninit;
use std::thread;

use mimalloc::sys::{mi_option_allow_thp, mi_option_arena_reserve, mi_option_purge_delay};
use mimalloc::{Arena, MiMalloc, option_set, option_set_enabled};

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// Freed memory is kept this long before it goes back to the kernel.
const PURGE_DELAY_MS: c_long = 30_000;
/// The allocator takes address space in arenas. The first is small, so that it is soon full and the
/// prefaulted one is used.
const FIRST_ARENA_KIB: c_long = 32 << 10;
const LATER_ARENAS_KIB: c_long = 1 << 20;
const PAGE: usize = 4 << 10;
const PREFAULT_THREADS: usize = 4;

/// To be called before anything is allocated.
pub(crate) fn configure() {
    option_set(mi_option_purge_delay, PURGE_DELAY_MS);
    // Filling a huge page can stop a thread for 20 ms, so only prefaulted memory asks for them.
    option_set_enabled(mi_option_allow_thp, false);
    option_set(mi_option_arena_reserve, FIRST_ARENA_KIB);
    drop(std::hint::black_box(Box::new(0)));
    option_set(mi_option_arena_reserve, LATER_ARENAS_KIB);
}

/// Gives the allocator this much resident memory, in huge pages where the kernel has them. It is
/// never given back. The heap may still grow past it.
pub(crate) fn prefault(bytes: usize) {
    if bytes < Arena::min_size() {
        return;
    }
    option_set_enabled(mi_option_allow_thp, true);
    let memory = Box::leak(Box::<[u8]>::new_uninit_slice(bytes));
    option_set_enabled(mi_option_allow_thp, false);
    thread::scope(|scope| {
        for part in memory.chunks_mut(bytes.div_ceil(PREFAULT_THREADS)) {
            scope.spawn(|| part.chunks_mut(PAGE).for_each(|page| page[0] = MaybeUninit::new(1)));
        }
    });
    Arena::from_static_memory(memory, false);
}
