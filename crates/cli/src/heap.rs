//! The allocator, and memory that is faulted in before it is needed.
//!
//! On a virtual machine the first touch of a page costs more than most calls do, so a node that goes
//! from idle to its peak would spend its first seconds on page faults (journal/prefaulted-heap.md).

use std::ffi::c_long;
use std::mem::MaybeUninit;
use std::thread;

use mimalloc::sys::{mi_option_allow_thp, mi_option_purge_delay};
use mimalloc::{Arena, MiMalloc, option_set, option_set_enabled};

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// Freed memory is kept this long before it goes back to the kernel.
const PURGE_DELAY_MS: c_long = 30_000;
/// Blocks of this size use up the allocator's first arena, which has at most 1 GiB.
const FILLER_BYTES: usize = 4 << 20;
const MOST_FILLERS: usize = 256;
const PAGE: usize = 4 << 10;
const PREFAULT_THREADS: usize = 4;

pub(crate) fn configure() {
    option_set(mi_option_purge_delay, PURGE_DELAY_MS);
}

/// Gives the allocator this much resident memory, in huge pages where the kernel has them. It is
/// never given back. The heap may still grow past it.
pub(crate) fn prefault(bytes: usize) {
    if bytes < Arena::min_size() {
        return;
    }
    allow_huge_pages(true);
    let memory = Box::leak(Box::<[u8]>::new_uninit_slice(bytes));
    thread::scope(|scope| {
        for part in memory.chunks_mut(bytes.div_ceil(PREFAULT_THREADS)) {
            scope.spawn(|| part.chunks_mut(PAGE).for_each(|page| page[0] = MaybeUninit::new(1)));
        }
    });
    allow_huge_pages(false);
    let Some(arena) = Arena::from_static_memory(memory, false) else { return };

    // The allocator prefers the arena that it made before `main`, which is not resident. Blocks
    // that are never touched fill that one, and cost only address space.
    let fillers = (0..MOST_FILLERS).map(|_| Vec::<u8>::with_capacity(FILLER_BYTES));
    fillers.take_while(|block| !arena.contains(block.as_ptr())).for_each(std::mem::forget);
}

/// They are off at other times, since filling one can stop a thread for 20 ms.
fn allow_huge_pages(is_allowed: bool) {
    option_set_enabled(mi_option_allow_thp, is_allowed);
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!is_allowed);
}
