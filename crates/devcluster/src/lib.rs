//! A cluster of child processes on one machine, for the `dev` command, the lab and tests.

mod dev;
mod local;

pub use dev::DevArgs;
pub use local::{LocalCluster, LocalNode, LocalOptions, Ports, Process, Twin, TwinData};
