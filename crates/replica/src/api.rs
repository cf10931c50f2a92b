//! What a host asks of its machines, and what it tells its driver.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{AdminError, DiskError, Job, Kv, NodeId, ShardId, Version};

/// Names one request to a host until the event that ends it. A shard's tokens grow within a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Token(pub u64);

/// One replica of one shard's state. Every replica must compute the same from the same commands.
pub trait Machine: Sized {
    /// What all the machines of a node are opened with.
    type Config: Clone;
    /// What applying a command yields.
    type Output;

    /// Opens the state that `kv` holds after `applied` commands. It must not read all of it.
    fn open(config: &Self::Config, shard: ShardId, applied: u64, kv: &Kv) -> Self;

    /// The version that must be [active](crate::Host::active_version) before `command` is proposed.
    fn version_of(_command: &[u8]) -> Version {
        0
    }

    /// Whether `command` may use the room that an overloaded leader keeps in reserve. It is asked only then.
    fn is_urgent(_command: &[u8]) -> bool {
        false
    }

    /// `command` as it is logged while the version `active` is. That version's rules then apply to it on
    /// every replica and in every replay.
    fn stamp(command: Bytes, _active: Version) -> Bytes {
        command
    }

    /// Applies a committed command. `index` counts the shard's commands from 1, without gaps.
    ///
    /// After a restart, the commands since the last durable flush are applied again. If
    /// [`Kv::may_undo`], a call of [`Machine::keep`] or [`Machine::undo`] follows some commands later.
    fn apply(&mut self, index: u64, command: &Bytes, kv: &mut Kv) -> Self::Output;

    /// Makes the commands that have been applied final. It must read nothing.
    fn keep(&mut self, _kv: &mut Kv) {}

    /// Takes back what the commands since the last [`Machine::keep`] have done to the machine's own
    /// memory, as one has [missed a read](Kv::has_missed) or was a dry run. The host does so for the `Kv`.
    fn undo(&mut self) {}

    /// Whether it is to serve no one for now. Its leader then confirms nothing by [`Terms`](crate::Terms).
    fn is_closed(&self) -> bool {
        false
    }

    /// Says how many machines the node now has, for them to share its memory.
    fn share(&mut self, _config: &Self::Config, _replicas: usize) {}

    /// Writes back all that is held only in memory, so that [`Machine::open`] would find it.
    ///
    /// Replicas flush at different moments, so a flush must not change any later result. It must
    /// write a key that has changed since the last flush, even if that has changed back.
    fn flush(&mut self, kv: &mut Kv);

    /// Writes back `rows` of those values ahead of a flush, if it holds more than that. Says whether it has.
    fn flush_part(&mut self, _rows: usize, _kv: &mut Kv) -> bool {
        false
    }
}

/// Why a request was turned away. Nothing was proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Encode, Decode)]
pub enum Refusal {
    /// This node doesn't lead the shard, or is handing it over. Names the leader if one is known.
    #[error("this node does not lead the shard")]
    #[n(0)]
    NotLeader(#[n(0)] Option<NodeId>),
    /// The leader can't hear a majority.
    #[error("a majority of the shard's replicas is out of reach")]
    #[n(1)]
    NoMajority,
    /// This node's disk is full, or too many of the other replicas' are.
    #[error("a storage node's disk is full")]
    #[n(2)]
    DiskFull,
    /// Too much is waiting for a disk or a majority, or the command's version is not yet active here.
    /// Try again shortly.
    #[error("the shard is overloaded")]
    #[n(3)]
    Busy,
    /// The command is longer than [`Tuning::max_command_bytes`](crate::Tuning::max_command_bytes).
    #[error("the command is too large")]
    #[n(4)]
    TooLarge,
}

/// How a request ended that did not succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Fate {
    /// It was not committed and never will be. Barriers only ever fail this way.
    #[n(0)]
    Never,
    /// It may have been committed, or may yet be.
    #[n(1)]
    Unknown,
}

/// What a node knows of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Liveness {
    /// Each hears the other.
    Up,
    /// The link is open, but at least one direction has gone quiet.
    Silent,
    /// There is no link.
    Down,
}

/// How soon a frame must reach a peer. No frame may arrive before an earlier one that is not bulk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Someone waits for it.
    Urgent,
    /// It may wait up to 20 ms, to share a packet with later ones.
    Lazy,
    /// It is large, so later frames that are not bulk should pass it.
    Bulk,
}

/// Something for the driver to do or to know. Events must be handled in order.
#[derive(Debug)]
pub enum Event<O> {
    /// Pass `frame` to [`Host::receive`](crate::Host::receive) on node `to`, or else close the link.
    Send {
        /// The peer.
        to: NodeId,
        /// Everything that all groups have for it.
        frame: Bytes,
        /// How soon.
        priority: Priority,
    },
    /// Run this on its queue, and pass the result to [`Host::job_done`](crate::Host::job_done).
    Job(Job),
    /// A command is on a majority's disks and was applied here. Every replica reports it.
    Applied {
        /// The shard.
        shard: ShardId,
        /// The command's index, as the machine saw it.
        index: u64,
        /// What the machine returned.
        output: Box<O>,
        /// Set on the node that proposed it, unless the token has already failed.
        token: Option<Token>,
    },
    /// The local replica has applied all that was committed before the barrier was asked for.
    Readable {
        /// The shard.
        shard: ShardId,
        /// The barrier.
        token: Token,
    },
    /// A proposal or barrier ended without success.
    Failed {
        /// The shard.
        shard: ShardId,
        /// The proposal or barrier.
        token: Token,
        /// Whether it can still take effect.
        fate: Fate,
    },
    /// The shard's leader changed. A node is named only once it has applied all earlier terms.
    Leader {
        /// The shard.
        shard: ShardId,
        /// Who leads it now, if anyone within reach does.
        leader: Option<NodeId>,
    },
    /// The local replica was created, replaced by a copy or dropped, with no `Applied` for the jump;
    /// or it began or ceased to answer [`Host::read`](crate::Host::read).
    Reset {
        /// The shard.
        shard: ShardId,
    },
    /// A peer's liveness changed.
    Peer {
        /// The peer.
        node: NodeId,
        /// Its new state.
        liveness: Liveness,
    },
    /// A node has become [slow](crate::Host::slow_nodes), or for another cause, or looks well again, or no longer is.
    Verdict,
    /// [`Host::map`](crate::Host::map) changed, and perhaps [`Host::peers`](crate::Host::peers).
    MapChanged,
    /// An operator's request ended.
    AdminDone {
        /// The request.
        token: Token,
        /// Whether the map now records it.
        result: Result<(), AdminError>,
    },
    /// The disk failed in a way that can't be trusted again. The process must exit.
    Fatal(DiskError),
}
