//! Sets how much freed memory the allocator keeps.
//!
//! Each flush frees tens of mebibytes that are wanted again at once, and faulting them back in
//! stalls whichever message comes first. So a node keeps them, as far as its budget allows.
#![allow(unsafe_code, reason = "mimalloc's settings have no safe interface")]

use std::ffi::c_long;
use std::io;
use std::time::Duration;

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

use super::{allocator, process};
use crate::measure;
use crate::settings::Limits;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings don't name.
const PURGE_DELAY: mi_option_t = 15;
const ROOMY_KEEP_MS: c_long = 120_000;
const TIGHT_KEEP_MS: c_long = 100;
const WATCH_EVERY: Duration = Duration::from_millis(500);

/// To be called before the node starts any thread.
pub(super) fn prepare(limits: &Limits) -> io::Result<()> {
    let is_roomy = allocator::is_roomy(limits);
    // SAFETY: this stores an integer in a static table that no other thread is using yet.
    unsafe {
        mi_option_set_default(PURGE_DELAY, if is_roomy { ROOMY_KEEP_MS } else { TIGHT_KEEP_MS })
    };
    if !is_roomy {
        forgo_huge_pages();
        allocator::tighten();
    }
    let most_bytes = limits.memory_share(4) as u64 * if is_roomy { 3 } else { 4 };
    process::spawn("memory", move || {
        #[cfg(target_os = "linux")]
        if is_roomy {
            super::code_pages::enlarge();
        }
        while let Some(usage) = measure(std::process::id()) {
            if usage.memory_bytes > most_bytes {
                forgo_huge_pages();
                allocator::give_back();
            }
            std::thread::sleep(WATCH_EVERY);
        }
        Ok(())
    })
}

/// One is resident as a whole while any part of it is in use. See `journal/decisions/memory-budget.md`.
fn forgo_huge_pages() {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(true).ok();
}
