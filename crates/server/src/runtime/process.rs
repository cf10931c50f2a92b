//! What a node asks of the operating system.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// If this variable is set, the node stops when its standard input ends, so that it doesn't outlive
/// the program that started it, and reads its faults again at each line.
pub(crate) const STOP_WITH_STDIN: &str = "LANTERNPOST_STOP_WITH_STDIN";

/// Raises this process's soft limit on open files to its hard limit, and returns the limit in force.
pub fn raise_open_file_limit() -> u64 {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// SIGINT and SIGTERM.
pub(crate) struct StopSignals([Signal; 2]);

impl StopSignals {
    /// From now on these signals no longer end the process. Needs a runtime.
    pub fn listen() -> io::Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}
