//! Backups: a copy of each shard, the shards' logs from there on, and a *cut* through those logs
//! from which a restore makes a state that holds no effect without its cause.
//!
//! In each round the [`Follower`] sends every node a [`Marker`], is told how far each shard has
//! committed, and fetches the logs up to there. No shard waits for another, and nothing has to reach
//! two shards in any order. A cut is three rounds: it takes messages from the first, accounts from the
//! second and names from the third ([`Tiers`]). With a whole ledger, a restore takes all of the third.
//!
//! Before [`TIERS_VERSION`] a cut is one round, as in Chandy and Lamport's snapshots. A node that first
//! sees the marker, from the follower or from a peer, makes its note at once, and passes the marker to
//! all peers ahead of anything else. Nodes still do that for a single backup, so that its messages end at
//! one point of each sender's series. Between lanes, or a device's two nodes, no order ensures that.

mod answering;
mod catalog;
mod coverage;
mod cut;
mod follower;
mod later;
mod ledger_replay;

pub use answering::Answering;
use bytes::Bytes;
pub use catalog::{Catalog, Head, LogLimit};
pub(crate) use coverage::{Coverage, Wait};
pub use coverage::{Lag, STOPPED_MS};
pub use cut::{ConsistentCut, Point, Stretch, Tiers};
pub use follower::{Action, Follower, Goal, answer_limit_ms};
use lanternpost_cbor as cbor;
use lanternpost_replica::{BackupFolder, Followers, NodeId, Position, ShardId};
use lanternpost_store::Moment;
use lanternpost_wire::{LogHash, Version};
pub use later::Later;
pub use ledger_replay::LedgerReplay;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The first version in which cuts need no order between shards.
pub const TIERS_VERSION: Version = 6;

pub(crate) type Commit = lanternpost_replica::Commit<LogHash>;

/// The last entry that a copy of a shard reflects.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pin {
    pub(crate) at: Position,
    pub(crate) moment: Moment,
    /// Whether the shard has not been through the backup's last cut.
    pub(crate) is_forked: bool,
}

pub(crate) fn hash_commands(before: LogHash, commands: &[Bytes]) -> LogHash {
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

impl Ask {
    /// The era in which the asker's cluster was founded or restored, if it says.
    pub fn era(&self) -> Option<u64> {
        match self {
            Self::Mark(marker) => Some(marker.era),
            Self::Fetch(_) => None,
        }
    }
}

/// Begins one round of one follower.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
pub struct Marker {
    /// Drawn when the follower started.
    #[n(0)]
    pub(crate) run: u64,
    #[n(1)]
    pub(crate) round: u64,
    /// Whether changes are to wait for this follower.
    #[n(2)]
    pub(crate) follows: bool,
    #[cbor(n(3), with = "cbor::option")]
    pub(crate) saved: Option<Saved>,
    /// What the last round found.
    #[n(4)]
    pub(crate) forks: Vec<Fork>,
    /// The newest version that the follower speaks.
    #[n(5)]
    pub(crate) version: Version,
    /// The era in which the backup's cluster was founded or restored.
    #[n(6)]
    pub(crate) era: u64,
}

/// What nodes tell each other of backups. Before [`TIERS_VERSION`], it must be acted on ahead of whatever
/// follows it on the link.
#[derive(Debug, Encode, Decode)]
pub(crate) enum BackupMessage {
    #[n(0)]
    Marker(#[n(0)] Marker),
    /// A backup follows this cluster, or once did. Without a cut, it has stopped after so long.
    #[n(1)]
    Followed {
        #[n(0)]
        stops_in_ms: u64,
        #[n(1)]
        followers: Option<Followers>,
    },
    /// A run's last marker, repeated on a new link, and how long removals still wait for that run.
    #[n(2)]
    Repeat {
        #[n(0)]
        marker: Marker,
        #[n(1)]
        lasts_ms: u64,
        #[n(2)]
        folder: Option<u64>,
    },
}

/// A leader that lacks entries which the backup has, although no operator has given them up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Fork {
    #[n(0)]
    pub(crate) shard: ShardId,
    #[n(1)]
    pub(crate) leader: NodeId,
    #[n(2)]
    pub(crate) term: u64,
}

/// The latest round whose cut is on the follower's disk.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Saved {
    #[n(0)]
    pub(crate) round: u64,
    /// The shards that were behind in it.
    #[n(1)]
    pub(crate) behind: Vec<ShardId>,
    /// The nodes whose notes came in time. Any other may have read the marker long after it was
    /// sent, and so can't tell how old the cut is.
    #[n(2)]
    pub(crate) punctual: Vec<NodeId>,
    /// `None` for a cut by markers, which has all that a node knew of when it saw the round.
    #[n(3)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) age: Option<CutAge>,
}

/// How old a cut was when the last punctual note came in.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct CutAge {
    #[n(0)]
    pub(crate) with_ledger_ms: u64,
    /// How much older its messages are without one.
    #[n(1)]
    pub(crate) tiers_ms: u64,
}

/// Names a backup's folder to the nodes, which keep their logs for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reader {
    pub(crate) folder: u64,
    pub(crate) goal: Goal,
}

/// Ends one round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub(crate) run: u64,
    pub(crate) round: u64,
    pub(crate) reader: Reader,
    /// The name under which nodes wait for this follower after a reboot.
    #[serde(default)]
    pub(crate) name: Option<BackupFolder>,
    /// For each shard, the last entry that the folder has on disk.
    pub(crate) has: Vec<Option<u64>>,
    /// Where its cut passes through each shard, if it has one.
    pub(crate) cut: Vec<Position>,
    pub(crate) wants: Vec<Want>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Want {
    #[n(0)]
    pub(crate) shard: ShardId,
    #[n(1)]
    pub(crate) copy: u64,
    #[n(2)]
    pub(crate) after: Position,
    #[n(3)]
    pub(crate) until: u64,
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
    pub(crate) node: NodeId,
    #[n(1)]
    pub(crate) round: u64,
    #[n(2)]
    pub(crate) commits: Vec<Commit>,
    /// `None` until the node has joined.
    #[cbor(n(3), with = "cbor::option")]
    pub(crate) cluster: Option<Cluster>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Cluster {
    #[n(0)]
    pub(crate) era: u64,
    #[n(1)]
    pub(crate) version: u64,
    #[n(2)]
    pub(crate) nodes: Vec<(NodeId, String)>,
    #[n(3)]
    pub(crate) active_version: Version,
    #[n(4)]
    pub(crate) present_era: u64,
}

/// Entries, as many of those that were wanted as fit in an answer.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Fetched {
    #[n(0)]
    pub(crate) round: u64,
    /// Whether the node has kept its note all this while. One that restarted has not.
    #[n(1)]
    pub(crate) kept_note: bool,
    #[n(2)]
    pub(crate) stretches: Vec<Stretch>,
    /// What its logs don't have.
    #[n(3)]
    pub(crate) lacks: Vec<Want>,
}
