//! What a process has used, by Linux's account.

use std::fs;
use std::time::Duration;

/// The unit of the times in `/proc/PID/stat`, which Linux fixes for all programs.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// What a node has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time.
    pub cpu: Duration,
    /// Resident memory now.
    pub memory_bytes: u64,
    /// The most resident memory that it has had.
    pub peak_memory_bytes: u64,
}

/// Reads a live process's usage from `/proc`.
pub fn measure(pid: u32) -> Option<Usage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the name, which may hold spaces.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks = times.map(|field| field.parse::<u32>().ok()).sum::<Option<u32>>()?;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let bytes = |key: &str| {
        let line = status.lines().find_map(|line| line.strip_prefix(key))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
    };
    Some(Usage {
        cpu: CLOCK_TICK * ticks,
        memory_bytes: bytes("VmRSS:")?,
        peak_memory_bytes: bytes("VmHWM:")?,
    })
}
