//! The CPU and memory of nodes, fronts and generators.

use std::ops::Range;

use serde::Serialize;

use crate::record::{Consumption, Usage};

/// What all processes of one kind used in a phase.
#[derive(Debug, Serialize)]
pub struct Used {
    /// `nodes`, `fronts` or `generators`.
    pub by: &'static str,
    /// How many there were.
    pub processes: usize,
    /// How many cores they kept busy.
    pub cores: f64,
    /// Their resident memory at its end.
    pub memory_bytes: u64,
}

impl Used {
    /// For each kind that was metered in the phase with this number and length.
    pub fn in_phase(usage: &Usage, nth: usize, secs: f64) -> Vec<Self> {
        let used = |(by, all): (_, Option<&Consumption>)| {
            let (processes, cpu_s) = (all?.processes, all?.phase_cpu_s.get(nth)?);
            let memory_bytes = *all?.phase_memory_bytes.get(nth)?;
            Some(Self { by, processes, cores: cpu_s / secs, memory_bytes })
        };
        let kinds = [
            ("nodes", Some(&usage.nodes)),
            ("fronts", usage.fronts.as_ref()),
            ("generators", usage.generators.as_ref()),
        ];
        kinds.into_iter().filter_map(used).collect()
    }
}

impl std::fmt::Display for Used {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { by, processes, cores, memory_bytes } = self;
        write!(f, "{by} ({processes})  {cores:.2} cores  {} MiB", memory_bytes >> 20)
    }
}

/// The CPU time of the nodes and the fronts in these phases.
pub fn servers_cpu_s(usage: &Usage, phases: Range<usize>) -> f64 {
    let servers = std::iter::once(&usage.nodes).chain(&usage.fronts);
    servers.filter_map(|all| all.phase_cpu_s.get(phases.clone())).flatten().sum()
}
