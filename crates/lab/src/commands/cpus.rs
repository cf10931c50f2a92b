//! Divides the machine's CPUs between the servers and the generator.

use anyhow::Result;

/// Keeps this thread, and those that it starts, off `count` CPUs, and returns those for the servers.
#[cfg(target_os = "linux")]
pub fn set_aside(count: usize) -> Result<Vec<usize>> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
    let mut own = sched_getaffinity(None)?;
    let servers: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| own.is_set(cpu)).take(count).collect();
    servers.iter().for_each(|&cpu| own.unset(cpu));
    anyhow::ensure!(own.count() > 0, "{count} cores for the servers leave none for the generator");
    sched_setaffinity(None, &own)?;
    Ok(servers)
}

#[cfg(not(target_os = "linux"))]
pub fn set_aside(count: usize) -> Result<Vec<usize>> {
    anyhow::bail!("pinning the servers to {count} cores needs Linux")
}
