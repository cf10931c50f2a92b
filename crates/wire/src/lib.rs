//! What devices and nodes say to each other.
//!
//! A device opens a WebSocket on TLS to any node. Each binary message is one frame: a [`Call`]
//! going up, or a [`FromNode`] coming down. See [`encode`] for the bytes.

mod address;
mod amends;
mod answer;
mod backlog;
mod ballot;
mod bulk;
mod busy;
mod closing;
mod cluster;
mod encoded_facts;
mod encoding;
mod entry;
mod entry_bytes;
mod failure;
mod files;
mod fork;
mod frame;
mod front;
mod group;
mod ids;
mod join;
pub mod legacy;
pub mod limits;
mod members;
pub mod next;
mod part;
mod pending;
mod quota;
mod request;
mod resignation;
mod roll_call;
mod shards;
mod signal;
#[cfg(test)]
mod tests;
mod tunnel;
mod uptime;
mod version;
mod wakeup;

pub use address::*;
pub use amends::*;
pub use answer::*;
pub use backlog::*;
pub use ballot::*;
pub use bulk::*;
pub use busy::{BUSY_PROTOCOL, Busy};
pub use closing::Closing;
pub use cluster::*;
pub use encoded_facts::*;
pub use encoding::*;
pub use entry::*;
pub use failure::*;
pub use files::*;
pub use fork::*;
pub use frame::*;
pub use front::*;
pub use group::*;
pub use ids::*;
pub use join::*;
pub use lanternpost_cbor as cbor;
pub use members::*;
pub use part::*;
pub use pending::*;
pub use quota::*;
pub use request::*;
pub use resignation::*;
pub use roll_call::{Attendance, CheckIn, Quarantine};
pub use shards::*;
pub use signal::*;
pub use tunnel::{Asides, FrontId, FrontNotice, LINK_ROUND_MS, LINK_SILENCE_MS, TunnelTerms};
pub use uptime::Uptime;
pub use version::*;
pub use wakeup::*;
