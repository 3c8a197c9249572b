//! An experiment: `SY_A` chooses the allocator, so that the nodes of one run can be compared.
#![allow(unsafe_code, reason = "it is an allocator")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::UnsafeCell;
use std::ffi::c_char;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use mimalloc::MiMalloc;
use snmalloc_rs::SnMalloc;
use tikv_jemallocator::Jemalloc;

pub(crate) struct Chosen;

static ARM: AtomicU8 = AtomicU8::new(0);

unsafe extern "C" {
    fn getenv(name: *const c_char) -> *const c_char;
}

#[cold]
fn choose() -> u8 {
    let arm = unsafe { getenv(c"SY_A".as_ptr()).as_ref() }.map_or(b'm', |first| *first as u8);
    ARM.store(arm, Relaxed);
    arm
}

macro_rules! chosen {
    ($method:ident($($argument:expr),*)) => {
        unsafe {
            match match ARM.load(Relaxed) { 0 => choose(), arm => arm } {
                b'j' => Jemalloc.$method($($argument),*),
                b's' => SnMalloc.$method($($argument),*),
                b'c' => Cached.$method($($argument),*),
                _ => MiMalloc.$method($($argument),*),
            }
        }
    };
}

unsafe impl GlobalAlloc for Chosen {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        chosen!(alloc(layout))
    }
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        chosen!(alloc_zeroed(layout))
    }
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        chosen!(dealloc(block, layout))
    }
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        chosen!(realloc(block, layout, size))
    }
}

/// mimalloc, behind a stack of freed blocks for each thread and size.
struct Cached;

#[derive(Clone, Copy)]
struct Stack {
    count: usize,
    blocks: [*mut u8; 63],
}

thread_local! {
    static STACKS: UnsafeCell<[Stack; 65]> =
        const { UnsafeCell::new([Stack { count: 0, blocks: [std::ptr::null_mut(); 63] }; 65]) };
}

fn stack_for(layout: Layout) -> Option<*mut Stack> {
    let is_small = layout.size() <= 1024 && layout.align() <= 16;
    is_small.then(|| STACKS.with(|all| unsafe { &raw mut (*all.get())[layout.size().div_ceil(16)] }))
}

fn rounded(layout: Layout) -> Layout {
    unsafe { Layout::from_size_align_unchecked(layout.size().next_multiple_of(16), 16) }
}

unsafe impl GlobalAlloc for Cached {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            let Some(stack) = stack_for(layout).map(|it| &mut *it) else { return MiMalloc.alloc(layout) };
            if stack.count == 0 {
                return MiMalloc.alloc(rounded(layout));
            }
            stack.count -= 1;
            stack.blocks[stack.count]
        }
    }
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(stack_for(layout).map_or(layout, |_| rounded(layout))) }
    }
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            let Some(stack) = stack_for(layout).map(|it| &mut *it) else { return MiMalloc.dealloc(block, layout) };
            if stack.count == stack.blocks.len() {
                return MiMalloc.dealloc(block, rounded(layout));
            }
            stack.blocks[stack.count] = block;
            stack.count += 1;
        }
    }
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if layout.size().min(size) > 1024 {
                return MiMalloc.realloc(block, layout, size);
            }
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(block, layout.size().min(size));
                self.dealloc(block, layout);
            }
            new
        }
    }
}
