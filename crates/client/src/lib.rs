//! A Lanternpost device: the library that apps and bots are built on.
//!
//! [`Client`] runs a device on Tokio or in a browser. It is a thin shell around [`Device`], which has no sockets,
//! clock or randomness of its own, so that a simulator can drive the same code.
//!
#![doc = include_str!("../../../docs/client.md")]

mod account;
mod api;
mod app_table;
mod calls;
mod catch_up;
mod chat;
mod cluster_time;
mod config;
mod confirm;
mod contacts;
mod ctx;
mod device;
mod error;
mod file_link;
mod files;
mod foreground;
mod io;
mod legacy;
mod mention;
mod pool;
mod receipts;
mod runtime;
mod session;
mod signal;
mod signers;
mod storage;
mod urgency;

pub use api::attachment::{Attachment, FileInfo, StoredFile};
pub use api::chat::*;
pub use api::state::{Blocker, SyncState};
pub use api::*;
#[cfg(feature = "testing")]
pub use chat::fuzzing::check_plaintext;
pub use chat::{Preview, cipher, statement};
pub use config::{Config, Failover, Lineage};
pub use confirm::WithBackup;
pub(crate) use ctx::Ctx;
pub use device::Device;
#[cfg(feature = "testing")]
pub use device::Secrets;
pub use error::{Error, Signer};
pub use files::*;
pub use io::{Input, LinkId, Output};
pub use lanternpost_crypto::Secret;
pub use lanternpost_identity::{AccountId, DeviceId, ProposalId};
pub use lanternpost_wire::{ClusterFile, Subscription, Wakeup};
pub use mention::{Mention, mentions, mentions_in};
pub use pool::JournalPool;
pub use runtime::{
    Asides, ByteStream, Client, Opening, Options, Pending, StorageOptions, Transport,
};
#[cfg(feature = "testing")]
pub use runtime::{Filter, Probe, Shaping, bare};
pub(crate) use session::Lost;
pub use storage::{Batch, Direction, HomeStorage, MemoryStorage, Range, Rows, Space, Storage};
