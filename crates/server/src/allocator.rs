//! The global allocator: `mimalloc`, behind a short stack of freed blocks for each size.
//!
//! `mimalloc` uses all of a page's blocks before it reuses one, so even a block that lives for a
//! microsecond is one that has left the processor's cache. The block that was freed last is still
//! there. See `journal/what-a-send-costs.md`.
#![allow(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// Every small block has this alignment, and a multiple of it as its size.
const ALIGN: usize = 16;
const SMALL_BYTES: usize = 4096;
const SIZES: usize = size_class(SMALL_BYTES).0 + 1;
/// How much a thread keeps of each size.
const KEPT_BYTES: usize = 16 << 10;

/// The allocator for a program that runs a node.
pub struct Allocator;

/// Freed blocks of one size. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    room_bytes: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; SIZES] =
        const { [const { Stack { top: Cell::new(ptr::null_mut()), room_bytes: Cell::new(0) } }; SIZES] };
}

/// Has this thread keep freed blocks. They are lost if it ends, so it must last as long as the process.
pub(crate) fn keep_freed_blocks() {
    STACKS.with(|all| all.iter().for_each(|stack| stack.room_bytes.set(KEPT_BYTES)));
}

/// The number and the size of the blocks that serve `bytes`. As in `mimalloc`, four sizes follow each
/// power of two.
const fn size_class(bytes: usize) -> (usize, usize) {
    let last = bytes - 1;
    let shift = (last | (4 * ALIGN)).ilog2() - 2;
    (4 * (shift - ALIGN.ilog2()) as usize + (last >> shift), ((last >> shift) + 1) << shift)
}

/// The stack for `layout` and the layout of its blocks, if it is small.
#[inline]
fn small(layout: Layout) -> Option<(usize, Layout)> {
    let is_small = layout.size() <= SMALL_BYTES && layout.align() <= ALIGN;
    let (class, bytes) = is_small.then(|| size_class(layout.size()))?;
    Some((class, Layout::from_size_align(bytes, ALIGN).ok()?))
}

// SAFETY: a small block always comes from `mimalloc` with its class's layout, which fits every layout
// of that class. It is on at most one stack, and only between being freed and being given out again.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, block)) = small(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        STACKS.with(|all| {
            let (stack, top) = (&all[class], all[class].top.get());
            if top.is_null() {
                return unsafe { MiMalloc.alloc(block) };
            }
            stack.top.set(unsafe { top.cast::<*mut u8>().read() });
            stack.room_bytes.set(stack.room_bytes.get() + block.size());
            top
        })
    }

    #[inline]
    unsafe fn dealloc(&self, freed: *mut u8, layout: Layout) {
        let Some((class, block)) = small(layout) else {
            return unsafe { MiMalloc.dealloc(freed, layout) };
        };
        if lanternpost_replica::x(0) == 0 { return unsafe { MiMalloc.dealloc(freed, block) }; } //EXP
        STACKS.with(|all| match all[class].room_bytes.get().checked_sub(block.size()) {
            Some(room_bytes) => {
                all[class].room_bytes.set(room_bytes);
                unsafe { freed.cast::<*mut u8>().write(all[class].top.replace(freed)) };
            }
            None => unsafe { MiMalloc.dealloc(freed, block) },
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(small(layout).map_or(layout, |(_, block)| block)) }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        match (small(layout), small(wanted)) {
            (None, None) => unsafe { MiMalloc.realloc(old, layout, bytes) },
            (before, after) if before == after => old,
            _ => unsafe {
                let new = self.alloc(wanted);
                if !new.is_null() {
                    ptr::copy_nonoverlapping(old, new, bytes.min(layout.size()));
                    self.dealloc(old, layout);
                }
                new
            },
        }
    }
}
