//! The process around a node: sockets, TLS, threads and files, and the commands that operate it.
//!
//! A binary embeds the node by mounting [`NodeArgs`] as its `node` command, and should make
//! [`Allocator`] its global allocator.

mod archive;
mod commands;
mod control;
mod faults;
mod files;
mod local;
mod operator;
mod pki;
mod runtime;
mod settings;
mod token;

pub use commands::{ClusterArgs, DevArgs, NodeArgs};
pub use control::Report;
pub use files::bytes_under;
pub use lanternpost_replica::Tuning;
pub use local::{LocalCluster, LocalNode, LocalOptions, Usage, measure};
pub use mimalloc::MiMalloc as Allocator;
pub use operator::{ClusterStatus, NodeStatus, Operator, Plan, Site};
pub use runtime::raise_open_file_limit;
pub use settings::{Limits, Settings};
pub use token::Token;
