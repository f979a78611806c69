//! mimalloc, for Rust and for RocksDB's C++.
//!
//! C's `malloc` is left alone. A preloaded library can call it while starting up, when mimalloc's own start calls back
//! into that library: with libfaketime, which the fault tests use, that crashes before `main`.
#![allow(unsafe_code)]

use std::ffi::c_void;

use libmimalloc_sys::{mi_free, mi_malloc};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
