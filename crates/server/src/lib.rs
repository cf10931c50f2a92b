//! The process around a node: sockets, TLS, threads and files, and the commands that operate it.
//!
//! A binary embeds the node by mounting [`NodeArgs`] as its `node` command, and should make
//! [`Allocator`] its global allocator.

mod archive;
mod commands;
mod control;
mod counter;
mod faults;
mod files;
mod local;
mod operator;
mod pki;
mod runtime;
mod settings;
mod token;

pub use archive::{BackupSummary, verify_backup};
pub use commands::{ClusterArgs, DevArgs, NodeArgs};
pub use control::Report;
pub use faults::LinkFaults;
pub use files::bytes_under;
pub use lanternpost_node::AccountLimits;
pub use lanternpost_replica::Tuning;
pub use lanternpost_store::{OwnLimits, Restriction};
pub use local::{LocalCluster, LocalNode, LocalOptions, Ports, Twin, TwinData, Usage, measure};
pub use mimalloc::MiMalloc as Allocator;
pub use operator::{
    AccountInfo, BackupEvent, BackupState, BackupStatus, ClusterStatus, InvitationStatus, Issued,
    NodeStatus, Operator, Plan, Restoring, Risk, Site,
};
pub use runtime::raise_open_file_limit;
pub use settings::{Limits, Settings};
pub use token::Token;
