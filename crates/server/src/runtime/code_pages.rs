//! Asks Linux to map the program's own code in huge pages.
//!
//! A turn runs once through much code, whose addresses the processor has forgotten since the last.
//! The pages stay those of the program's file, so all nodes on a machine share them. Where the kernel
//! or the file system can't do that, nothing changes. See `journal/decisions/a-turns-fixed-costs.md`.
#![allow(unsafe_code, reason = "this advice has no safe interface")]

use std::ops::Range;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// `MADV_COLLAPSE` in `mman-common.h`, which `libc` names only for some targets.
const COLLAPSE: libc::c_int = 25;

/// It reads all of the code from the disk, so no one should wait for it.
pub(super) fn enlarge() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let Some(pages) = huge_pages_around(enlarge as *const () as usize, &maps) else { return };
    for page in pages.step_by(HUGE_PAGE_BYTES) {
        // SAFETY: this advice changes no byte and no protection.
        if unsafe { libc::madvise(page as *mut _, HUGE_PAGE_BYTES, COLLAPSE) } != 0 {
            let error = std::io::Error::last_os_error();
            tracing::debug!(%error, "some of the program's code stays in small pages");
        }
    }
}

/// The whole huge pages of the mapping that holds `address`.
fn huge_pages_around(address: usize, maps: &str) -> Option<Range<usize>> {
    let parse = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let Range { start, end } = maps.lines().filter_map(parse).find(|it| it.contains(&address))?;
    Some(start.next_multiple_of(HUGE_PAGE_BYTES)..end - end % HUGE_PAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_advice_reaches_past_the_mapping_of_the_code() {
        let maps = "00200000-009a4000 r--p 00000000 fe:00 7 /bin/a b\n\
                    00ba3000-02650000 r-xp 009a3000 fe:00 7 /bin/a b\n\
                    02650000-02c00000 rw-p 00000000 00:00 0\n";
        assert_eq!(huge_pages_around(0xba3010, maps), Some(0xc00000..0x2600000));
        assert_eq!(huge_pages_around(0xa00000, maps), None);
    }
}
