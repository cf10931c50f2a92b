//! The allocator, and how it returns freed memory to the system.
//!
//! `mimalloc` keeps pages of up to 4 MiB for each size of block in each thread, and one live block holds
//! all of its page. A small node can't afford that, so its long blocks come from one heap of the C library's.
#![allow(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libmimalloc_sys::{mi_collect, mi_is_in_heap_region};
use mimalloc::MiMalloc;

use crate::settings::Limits;

/// Below this budget, huge pages and kept memory would take most of it.
const ROOMY_MIB: u64 = 1024;
/// `mimalloc` keeps blocks up to this size in its smallest pages.
const SHORT_BYTES: usize = 8 << 10;

/// Once set, it stays set.
static IS_TIGHT: AtomicBool = AtomicBool::new(false);

/// The allocator for a program that may run a node.
pub struct Allocator;

fn is_for_system(bytes: usize) -> bool {
    bytes > SHORT_BYTES && IS_TIGHT.load(Relaxed)
}

/// A long block may be from before the budget was known.
fn is_from_system(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: it takes any pointer.
    is_for_system(layout.size()) && !unsafe { mi_is_in_heap_region(block.cast()) }
}

// SAFETY: each call is passed on unchanged, and a block always goes back to where it came from.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if is_for_system(layout.size()) { System.alloc(layout) } else { MiMalloc.alloc(layout) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_for_system(layout.size()) {
            true => unsafe { System.alloc_zeroed(layout) },
            false => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_from_system(block, layout) {
            true => unsafe { System.dealloc(block, layout) },
            false => unsafe { MiMalloc.dealloc(block, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        match (is_from_system(block, layout), is_for_system(bytes)) {
            (false, false) => unsafe { MiMalloc.realloc(block, layout, bytes) },
            (true, true) => unsafe { System.realloc(block, layout, bytes) },
            // SAFETY: the caller vouches for the new size, and the two blocks are distinct.
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

/// Whether the budget has room to keep freed memory.
pub(super) fn is_roomy(limits: &Limits) -> bool {
    limits.memory_mib >= ROOMY_MIB
}

/// Takes long blocks from the C library from now on. To be called before the node starts any thread.
pub(super) fn tighten() {
    // SAFETY: these only store settings.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 << 20);
    }
    IS_TIGHT.store(true, Relaxed);
}

pub(super) fn give_back() {
    // SAFETY: any thread may call these at any time.
    unsafe {
        mi_collect(true);
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_bytes_whichever_allocator_it_grows_or_shrinks_into() {
        let layout = |bytes| Layout::from_size_align(bytes, 16).unwrap();
        // SAFETY: it has the one block to itself, and always names its present size.
        unsafe {
            let (mut bytes, mut block) = (50_000, Allocator.alloc_zeroed(layout(50_000)));
            block.write_bytes(7, 100);
            tighten();
            assert!(!is_from_system(block, layout(bytes)));
            for next in [60_000, 3 << 20, 9_000, 100, 200, 20_000] {
                (block, bytes) = (Allocator.realloc(block, layout(bytes), next), next);
                assert_eq!(mi_is_in_heap_region(block.cast()), bytes <= SHORT_BYTES);
                assert_eq!(std::slice::from_raw_parts(block, 100), [7; 100]);
            }
            Allocator.dealloc(block, layout(bytes));
        }
    }
}
