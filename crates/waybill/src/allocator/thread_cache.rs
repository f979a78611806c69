//! Each thread keeps the small blocks that it has just freed, and uses the latest first.
//!
//! mimalloc goes through all of a page's blocks before it reuses one, so what a request allocates has usually left the
//! processor's cache. These are still there. journal/decisions/work-per-request.md has the measurements.
//!
//! Invariant: a block whose layout has a class is as large as the largest layout of that class, so it can serve any other.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use libmimalloc_sys::{mi_free, mi_malloc};
use mimalloc::MiMalloc;

pub(super) struct Cached;

/// mimalloc aligns a block this well if its size is a multiple of this.
const GRAIN_BYTES: usize = 16;
/// Sizes that mimalloc would round up to anyway.
const CLASS_BYTES: [usize; 28] = [
    16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024, 1280, 1536, 1792,
    2048, 2560, 3072, 3584, 4096,
];
const BLOCK_BYTES_MAX: usize = CLASS_BYTES[CLASS_BYTES.len() - 1];
/// Of each class. So a thread keeps 0.8 MiB at most.
const KEPT_MAX: usize = 31;

static CLASS_BY_GRAINS: [u8; BLOCK_BYTES_MAX / GRAIN_BYTES + 1] = {
    let (mut classes, mut grains, mut class) = ([0; _], 0, 0);
    while grains * GRAIN_BYTES <= BLOCK_BYTES_MAX {
        class += (grains * GRAIN_BYTES > CLASS_BYTES[class]) as usize;
        classes[grains] = class as u8;
        grains += 1;
    }
    classes
};

struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; KEPT_MAX],
}

thread_local! {
    static KEPT: [Stack; CLASS_BYTES.len()] =
        const { [const { Stack { count: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; _] } }; _] };
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let top = self.count.get().wrapping_sub(1);
        let block = self.blocks.get(top)?.get();
        self.count.set(top);
        Some(block)
    }

    /// Returns whether there was room.
    #[inline]
    fn push(&self, block: *mut u8) -> bool {
        let Some(place) = self.blocks.get(self.count.get()) else { return false };
        place.set(block);
        self.count.set(self.count.get() + 1);
        true
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        while let Some(block) = self.pop() {
            // SAFETY: it is mimalloc's, and only this stack had it.
            unsafe { mi_free(block.cast()) }
        }
    }
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let class = CLASS_BY_GRAINS.get(layout.size().div_ceil(GRAIN_BYTES))?;
    (layout.align() <= GRAIN_BYTES).then_some(usize::from(*class))
}

// SAFETY: every block is mimalloc's. One that is kept has been freed by its owner, and is given out once. The invariant
// makes it large enough, and `GRAIN_BYTES` aligned enough. A thread whose stacks have been dropped does without them.
unsafe impl GlobalAlloc for Cached {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = class_of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        match KEPT.try_with(|kept| kept[class].pop()) {
            Ok(Some(block)) => block,
            _ => unsafe { mi_malloc(CLASS_BYTES[class]).cast() },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !class_of(layout).is_some_and(|class| KEPT.try_with(|kept| kept[class].push(block)) == Ok(true)) {
            unsafe { mi_free(block.cast()) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if class_of(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(bytes, old.align()) };
        match (class_of(old), class_of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, bytes) },
            (before, after) if before == after => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, bytes.min(old.size()));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This program's allocator is the one under test.
    #[test]
    fn blocks_keep_their_bytes_while_others_are_resized_and_freed_on_any_thread() {
        let mut blocks: Vec<Vec<u8>> = (0..=u8::MAX).map(|mark| vec![mark]).collect();
        for round in 0..40 {
            let churn = move || {
                for step in 0..5000 {
                    let (mark, bytes) = ((step * 37 + round) as u8, 1 + step * 7919 % (BLOCK_BYTES_MAX + 500));
                    let block = &mut blocks[usize::from(mark)];
                    assert!(block.iter().all(|byte| *byte == mark));
                    block.resize(bytes, mark);
                    block.shrink_to_fit();
                    let zeros = std::hint::black_box(vec![0_u128; 1 + bytes / 16]);
                    assert!(zeros.as_ptr().is_aligned() && zeros.iter().all(|word| *word == 0));
                }
                blocks
            };
            blocks = std::thread::spawn(churn).join().unwrap();
        }
    }

    #[test]
    fn each_size_has_the_least_class_that_holds_it() {
        for bytes in 1..2 * BLOCK_BYTES_MAX {
            let class = |align| class_of(Layout::from_size_align(bytes, align).unwrap());
            assert_eq!([class(8), class(32)], [CLASS_BYTES.iter().position(|&most| bytes <= most), None]);
        }
    }
}
