//! A Lanternpost device: the library that apps and bots are built on.
//!
//! [`Client`] runs a device on Tokio. It is a thin shell around [`Device`], which has no sockets,
//! clock or randomness of its own, so that a simulator can drive the same code.
//!
//! ```no_run
//! # async fn example(cluster: lanternpost_client::ClusterFile) -> Result<(), lanternpost_client::Error> {
//! use lanternpost_client::{ChatRef, Client, Content, Options, SignUp};
//!
//! let client = Client::open(Options::memory(cluster), |event| println!("{event:?}"))?;
//! client.sign_up(SignUp::new("weather", "server")).await?;
//! client.send(ChatRef::Name("alice".into()), Content::Text("Rain at noon".into())).await?;
//! # Ok(())
//! # }
//! ```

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
