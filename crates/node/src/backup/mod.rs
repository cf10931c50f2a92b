//! Backups: a copy of each shard, the shards' logs from there on, and a *cut* through those logs
//! that holds no effect without its cause.
//!
//! Cuts are found with markers, as in Chandy and Lamport's snapshots, so no node stands still. In
//! each round the [`Follower`] sends every node a [`Marker`]. A node that first sees it, from the
//! follower or from a peer, notes how far its replicas have committed, and passes it to all peers
//! ahead of anything else. So nothing that a node did after its note can be a cause of something
//! that another node noted. The follower then fetches each log up to its leader's note.

mod catalog;
mod cut;
mod follower;
mod source;
mod waiting;

use bytes::Bytes;
pub use catalog::{Catalog, Head, LogLimit};
pub use cut::{Cut, Point, Stretch};
pub use follower::{Action, Follower, Goal};
use lanternpost_cbor as cbor;
use lanternpost_replica::{NodeId, Position, ShardId};
use lanternpost_store::Moment;
use lanternpost_wire::{LogHash, Version};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
pub use source::Answering;
pub(crate) use source::{Source, Word};
pub(crate) use waiting::Waiting;
pub use waiting::{Lag, STOPPED_MS};

type Commit = lanternpost_replica::Commit<LogHash>;

/// The last entry that a copy of a shard reflects.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pin {
    at: Position,
    moment: Moment,
    /// Whether the shard has not been through the backup's last cut.
    is_forked: bool,
}

fn hash_commands(before: LogHash, commands: &[Bytes]) -> LogHash {
    commands.iter().fold(before, |hash, command| lanternpost_store::hash_command(hash, command))
}

/// What a follower asks of a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    /// Answered [`Answer::Marked`].
    Mark(Marker),
    /// Answered [`Answer::Fetched`].
    Fetch(Fetch),
}

/// Begins one round of one follower.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
pub struct Marker {
    /// Drawn when the follower started.
    #[n(0)]
    run: u64,
    #[n(1)]
    round: u64,
    /// Whether changes are to wait for this follower.
    #[n(2)]
    follows: bool,
    #[cbor(n(3), with = "cbor::option")]
    saved: Option<Saved>,
    /// What the last round found.
    #[n(4)]
    forks: Vec<Fork>,
    /// The newest version that the follower speaks.
    #[n(5)]
    version: Version,
    /// The era in which the backup's cluster was founded or restored.
    #[n(6)]
    era: u64,
}

/// A leader that lacks entries which the backup has, although no operator has given them up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Encode, Decode)]
struct Fork {
    #[n(0)]
    shard: ShardId,
    #[n(1)]
    leader: NodeId,
    #[n(2)]
    term: u64,
}

/// The latest round whose cut is on the follower's disk.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
struct Saved {
    #[n(0)]
    round: u64,
    /// The shards that were behind in it.
    #[n(1)]
    behind: Vec<ShardId>,
    /// The nodes whose notes came in time. Any other may have read the marker long after it was
    /// sent, and so can't tell how old the cut is.
    #[n(2)]
    punctual: Vec<NodeId>,
}

/// Names a backup's folder to the nodes, which keep their logs for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reader {
    folder: u64,
    goal: Goal,
}

/// Ends one round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    run: u64,
    round: u64,
    reader: Reader,
    /// For each shard, the last entry that the folder has on disk.
    has: Vec<Option<u64>>,
    /// Where its cut passes through each shard, if it has one.
    cut: Vec<Position>,
    wants: Vec<Want>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Encode, Decode)]
struct Want {
    #[n(0)]
    shard: ShardId,
    #[n(1)]
    copy: u64,
    #[n(2)]
    after: Position,
    #[n(3)]
    until: u64,
}

/// What a node answers a follower.
#[derive(Clone, Debug, Encode, Decode)]
pub enum Answer {
    /// What it noted.
    #[n(0)]
    Marked(#[n(0)] Note),
    /// Its logs.
    #[n(1)]
    Fetched(#[n(0)] Fetched),
}

/// Where a node stood when it first saw a marker.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Note {
    #[n(0)]
    node: NodeId,
    #[n(1)]
    round: u64,
    #[n(2)]
    commits: Vec<Commit>,
    /// `None` until the node has joined.
    #[cbor(n(3), with = "cbor::option")]
    cluster: Option<Cluster>,
}

#[derive(Clone, Debug, Encode, Decode)]
struct Cluster {
    #[n(0)]
    era: u64,
    #[n(1)]
    version: u64,
    #[n(2)]
    nodes: Vec<(NodeId, String)>,
    #[n(3)]
    active_version: Version,
    #[n(4)]
    present_era: u64,
}

/// Entries, as many of those that were wanted as fit in an answer.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Fetched {
    #[n(0)]
    round: u64,
    /// Whether the node has kept its note all this while. One that restarted has not.
    #[n(1)]
    kept_note: bool,
    #[n(2)]
    stretches: Vec<Stretch>,
    /// What its logs don't have.
    #[n(3)]
    lacks: Vec<Want>,
}
