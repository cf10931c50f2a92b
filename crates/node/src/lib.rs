//! A storage node with no sockets, threads or clock. A runtime or a simulator feeds a [`Node`]
//! and carries out its [`Output`]s.
//!
//! A node plays two parts. As a device's *gateway* it checks calls (`gate`), keeps sessions
//! (`sessions`, `calls`), turns each call into work for shards (`plan`), takes that work to their
//! leaders (`router`), and follows their changes (`follow`) to push them (`deliver`). As a *holder
//! of replicas* it does the work that gateways bring (`serve`), feeds them its changes (`feed`),
//! and carries accounts' standings to their conversations (`outbox`).

mod addresses;
mod allowance;
mod api;
mod calls;
mod clocks;
mod deliver;
mod feed;
mod follow;
mod gate;
mod headroom;
mod invitation;
mod links;
mod node;
mod outbox;
mod pages;
mod plan;
mod rate;
mod room;
mod router;
mod serve;
mod sessions;
mod turns;

pub use api::*;
pub use gate::{Checked, Gate, Parsed};
pub use invitation::mint_invitation;
pub use node::Node;
pub use serve::{ReadDone, ReadJob};

/// The replication host that a node is built around.
pub type Host = lanternpost_replica::Host<lanternpost_store::Shard>;
