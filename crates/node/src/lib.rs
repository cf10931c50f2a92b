//! A storage node with no sockets, threads or clock. A runtime or a simulator feeds a [`NodeLane`]
//! and its [`Worker`]s, and carries out their [`Output`]s.
//!
//! A node is the gateway of some devices, and holds replicas of some shards. The two parts share no
//! state, and neither names the other. Each module uses only those in the rows above its own.
//!
//! | Module | Job |
//! |---|---|
//! | `wakeup`, `outage`, `invitation`, `summary`, `shard_task`, `ledger`, `old_history`, `locks`, `shared_frame` | Values that the rest pass around |
//! | `backup` | What a [`backup`] and the nodes say to each other, and the program that takes one |
//! | `message` | What gateways and shards say to each other |
//! | `removals` | The removed nodes, whatever the map says |
//! | `handshakes` | Whether a device waits for its handshake, or comes back later |
//! | `influx` | Whether a crowd is moving to the node |
//! | `read` | Reads that run on other threads |
//! | `api` | Settings and outputs |
//! | `links`, `relayed_link` | One ordered link to each node, through a third if need be |
//! | `ledger_reach` | Whether this node alone can't reach the ledger |
//! | `time` | The date and the running time, as nodes agree on them |
//! | `view` | What is known of the cluster without asking |
//! | `gateway`, `shard` | Sessions, calls and pushes; the work that they bring to replicas |
//! | `channels` | What the lanes and the workers say to each other |
//! | `workers` | Several gateways, each with a turn of its own |
//! | `node` | A lane, whose turn passes each input to its part |

mod api;
pub mod backup;
#[doc(hidden)]
pub mod fuzzing;
mod gateway;
mod handshakes;
mod influx;
mod invitation;
mod ledger;
mod ledger_reach;
mod links;
mod locks;
mod message;
mod node;
mod old_history;
mod outage;
mod relayed_link;
mod shard_task;
mod workers;
pub use old_history::{OldHistoryReport, ShardOldHistory};
mod channels;
mod read;
mod removals;
mod shard;
mod shared_frame;
mod summary;
mod time;
mod view;
mod wakeup;

pub use api::{Channel, Config, ConnId, Host, InboxAnswer, InboxFile, Limits, Output, Stats, Time};
pub use gateway::{Checked, Gate, Inquiry, LoadShedder, Parsed, Seniority, Visit};
pub use handshakes::HandshakeQueue;
pub use invitation::{Invitation, InvitationKeys};
pub use lanternpost_replica::Priority;
pub use lanternpost_store::AccountLimits;
pub use ledger::{
    LedgerRequest, LedgerResult, LedgerStage, LedgerStatus, LedgerTicket, ShardLedger,
};
pub use node::NodeLane;
pub use read::{ReadDone, ReadJob, Urgency};
pub use shard::Briefing;
pub use shared_frame::{SharedFrame, SharedMemory, Template};
pub use wakeup::{Addressee, PushServices, WakeupConfig, WakeupFate, WakeupJob, is_public};
pub use workers::{Departure, Worker};
