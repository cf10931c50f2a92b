//! A Lanternpost device: the library that apps and bots are built on.
//!
//! [`Client`] runs a device on Tokio. It is a thin shell around [`Device`], which has no sockets,
//! clock or randomness of its own, so that a simulator can drive the same code.
//!
#![doc = include_str!("../../../docs/client.md")]

mod account;
mod api;
mod app_table;
mod chat;
mod config;
mod contacts;
mod ctx;
mod device;
mod error;
mod pool;
mod runtime;
mod session;
mod signers;
mod storage;

pub use api::*;
pub use chat::api::*;
pub use chat::cipher;
pub use config::{Config, Failover};
pub(crate) use ctx::Ctx;
pub use device::{Device, Input, LinkId, Output, Secrets};
pub use error::Error;
pub use lanternpost_crypto::Secret;
pub use lanternpost_identity::{AccountId, DeviceId, ProposalId};
pub use lanternpost_wire::ClusterFile;
pub use pool::JournalPool;
pub use runtime::{Client, Filter, Options, Pending, Probe, Shaping, StorageOptions};
pub(crate) use session::Lost;
pub use storage::{Batch, Direction, HomeStorage, MemoryStorage, Range, Rows, Space, Storage};
