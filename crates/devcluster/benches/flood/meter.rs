//! The nodes' CPU time, by the name of the thread.

use std::collections::BTreeMap;
use std::fs;

use lanternpost_devcluster::LocalCluster;

#[derive(Clone, Copy, Default)]
pub struct Thread {
    pub cpu_ns: u64,
    /// How often it was put on a CPU.
    pub runs: u64,
}

pub type Used = BTreeMap<String, Thread>;

pub fn read(cluster: &LocalCluster) -> Used {
    let mut used = Used::new();
    for task in cluster
        .nodes()
        .iter()
        .flat_map(|node| fs::read_dir(format!("/proc/{}/task", node.pid)).unwrap())
    {
        let file = |name| fs::read_to_string(task.as_ref().unwrap().path().join(name));
        let (Ok(name), Ok(times)) = (file("comm"), file("schedstat")) else { continue };
        let times: Vec<u64> =
            times.split_whitespace().map(|field| field.parse().unwrap()).collect();
        let thread = used.entry(name.trim().into()).or_default();
        thread.cpu_ns += times[0];
        thread.runs += times[2];
    }
    used
}

pub fn since(mut used: Used, before: &Used) -> Used {
    for (name, thread) in &mut used {
        let before = before.get(name).copied().unwrap_or_default();
        *thread = Thread {
            cpu_ns: thread.cpu_ns.saturating_sub(before.cpu_ns),
            runs: thread.runs.saturating_sub(before.runs),
        };
    }
    used
}
