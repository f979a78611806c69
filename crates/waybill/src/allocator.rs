//! mimalloc, for Rust and for RocksDB's C++.
//!
//! C's `malloc` is left alone. A preloaded library can call it while starting up, when mimalloc's own start calls back
//! into that library: with libfaketime, which the fault tests use, that crashes before `main`.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_void;

use libmimalloc_sys::{mi_free, mi_malloc, mi_realloc, mi_zalloc};
use mimalloc::MiMalloc;

/// Every block of mimalloc's is aligned to a word at least.
const PLAIN_ALIGNMENT_MAX: usize = size_of::<usize>();

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// `MiMalloc` asks for an alignment every time, which takes a slower path. This asks only where a plain block might not do.
struct Allocator;

// SAFETY: either way the block is mimalloc's and has the layout's alignment, and `mi_free` takes blocks of both kinds.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if is_plain(layout) { mi_malloc(layout.size()).cast() } else { MiMalloc.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { if is_plain(layout) { mi_zalloc(layout.size()).cast() } else { MiMalloc.alloc_zeroed(layout) } }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if is_plain(layout) { mi_realloc(block.cast(), size).cast() } else { MiMalloc.realloc(block, layout, size) }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        unsafe { mi_free(block.cast()) }
    }
}

fn is_plain(layout: Layout) -> bool {
    layout.align() <= PLAIN_ALIGNMENT_MAX
}

// C++ lets a program replace these two. Its array, sized and non-throwing forms call them, and its aligned forms pair
// only with each other.

/// `operator new(size_t)`
#[unsafe(export_name = "_Znwm")]
extern "C" fn operator_new(size: usize) -> *mut c_void {
    // SAFETY: any size may be asked for.
    let memory = unsafe { mi_malloc(size) };
    if memory.is_null() {
        std::process::abort();
    }
    memory
}

/// `operator delete(void*)`
#[unsafe(export_name = "_ZdlPv")]
unsafe extern "C" fn operator_delete(memory: *mut c_void) {
    // SAFETY: C++ passes null, or what `operator_new` returned.
    unsafe { mi_free(memory) }
}
