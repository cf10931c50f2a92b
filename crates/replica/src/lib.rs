//! Many Raft groups on one node, sharing one write-ahead log and one link to each peer.
//!
//! [`Host`] does no writing, opens no socket and reads no clock. Its driver feeds it frames, finished
//! [`Job`]s and the time, calls [`Host::advance`], and carries out the [`Event`]s that result. What
//! the shards hold is up to a [`Machine`].

mod api;
mod backup;
mod config;
mod context;
mod disk;
mod frame;
mod group;
mod host;
mod job;
mod kv;
mod links;
mod map;
mod patience;
mod placement;
mod status;
mod stored;

pub use api::{Event, Fate, Liveness, Machine, NodeId, Refusal, ShardId, Token};
pub use backup::{Chunks, Export, INDEX_ERA_SHIFT};
pub use config::{Config, Tuning};
pub use disk::{Disk, DiskError, MemoryDisk};
pub use host::Host;
pub use job::{Done, Job, Lane};
pub use kv::{History, HistoryError, Kv};
pub use map::{Admin, AdminError, ClusterMap, Member, NodeInfo, NodeState};
pub use status::{Role, ShardStatus, Status};
