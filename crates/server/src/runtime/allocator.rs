//! Has the allocator return freed memory to the system.
#![allow(unsafe_code, reason = "mimalloc has no safe interface for it")]

use libmimalloc_sys::mi_collect;

use crate::settings::Limits;

/// Below this budget, huge pages and kept memory would take most of it.
const ROOMY_MIB: u64 = 1024;

/// Whether the budget has room to keep freed memory.
pub(super) fn is_roomy(limits: &Limits) -> bool {
    limits.memory_mib >= ROOMY_MIB
}

pub(super) fn give_back() {
    // SAFETY: any thread may call it at any time.
    unsafe { mi_collect(true) };
}
