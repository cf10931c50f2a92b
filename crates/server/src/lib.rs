//! The process around a node: sockets, TLS, threads and files.
//!
//! A binary that runs a node should make [`Allocator`] its global allocator.

pub mod audit;
mod budget;
pub mod control;
mod count_file;
pub mod counter;
pub mod faults;
pub mod files;
mod follower_file;
pub mod front_key;
pub mod lanes;
pub mod ledger;
pub mod pieces;
pub mod pki;
pub mod runtime;
pub mod s3;
pub mod settings;
pub mod token;
mod twin_files;
mod usage;

pub use control::Report;
pub use faults::LinkFaults;
pub use files::bytes_under;
pub use lanternpost_node::AccountLimits;
pub use lanternpost_replica::Tuning;
pub use lanternpost_store::{OwnLimits, Restriction};
pub use runtime::{Allocator, raise_open_file_limit};
pub use settings::{Limits, Plan, Settings};
pub use token::Token;
pub use usage::{Usage, measure};
