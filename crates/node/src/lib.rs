//! A storage node with no sockets, threads or clock. A runtime or a simulator feeds a [`Node`]
//! and carries out its [`Output`]s.
//!
//! A node plays two parts. As a device's *gateway* it checks calls (`gate`), keeps sessions
//! (`sessions`, `calls`), turns each call into work for shards (`plan`), decides when it may start
//! (`admission`), takes it to their leaders (`router`), and follows their changes (`follow`) to push
//! them (`deliver`). As a *holder of replicas* it does the work that gateways bring (`serve`), feeds them its changes (`feed`),
//! and carries accounts' standings to their conversations (`outbox`). It also takes part in
//! [`backup`]s.

mod addresses;
mod admission;
mod allowance;
mod api;
pub mod backup;
mod calls;
mod clocks;
mod deliver;
mod feed;
mod follow;
mod gate;
mod invitation;
mod links;
mod node;
mod operate;
mod outbox;
mod plan;
mod rate;
mod receipt;
mod reconcile;
mod rounds;
mod router;
mod running_time;
mod serve;
mod sessions;
mod shun;
mod summary;

pub use admission::{Door, Visit};
pub use api::*;
pub use gate::{Checked, Gate, Parsed};
pub use invitation::{Invitation, InvitationKeys};
pub use lanternpost_replica::Priority;
pub use lanternpost_store::AccountLimits;
pub use node::Node;
pub use operate::Inquiry;
pub use serve::{ReadDone, ReadJob};

/// The replication host that a node is built around.
pub type Host = lanternpost_replica::Host<lanternpost_store::Shard>;
