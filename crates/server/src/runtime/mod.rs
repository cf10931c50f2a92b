//! A running node: its threads and sockets.

mod process;

pub use self::process::raise_open_file_limit;
pub(crate) use self::process::{STOP_WITH_STDIN, StopSignals};

/// Runs the node in `dir` until it is told to stop.
pub(crate) fn run(dir: &std::path::Path) -> anyhow::Result<()> {
    crate::Settings::load(dir)?;
    anyhow::bail!("this build has no node runtime yet")
}
