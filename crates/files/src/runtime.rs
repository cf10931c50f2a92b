//! What the file service runs on: a server, or the simulator.

use std::io;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use lanternpost_crypto::Hash;
use lanternpost_replica::{NodeId, NodeInfo, ShardId};
use lanternpost_store::FileLog;
use serde::{Deserialize, Serialize};

use crate::{Call, PieceName, Reply};

/// Tasks, timers, threads and the network.
pub trait Runtime: Send + Sync {
    /// Runs a task beside the others.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Ends after `ms`.
    fn sleep(&self, ms: u64) -> BoxFuture<'static, ()>;

    /// Runs work that may wait for the disk.
    fn offload(&self, work: Box<dyn FnOnce() + Send>);

    /// Has a peer [answer](crate::FileService::answer). It may take for ever.
    fn call(&self, peer: NodeInfo, call: Call) -> BoxFuture<'_, Reply>;

    /// Whether the link to a peer is cut, which other nodes reach.
    fn is_cut_from(&self, peer: NodeId) -> BoxFuture<'_, bool>;

    /// Asks any replica for the page of a shard's file log that follows `after`.
    fn file_log(&self, shard: ShardId, after: u64) -> BoxFuture<'_, Option<FileLog>>;
}

/// A node's own pieces. Every method may wait for the disk.
pub trait PieceDisk: Send + Sync {
    /// Stores and syncs a piece, in place of any other copy. At the disk's reserve, the error is
    /// [`StorageFull`](io::ErrorKind::StorageFull).
    fn write(&self, name: &PieceName, bytes: &Bytes) -> io::Result<()>;

    /// What is stored under that name, sound or not.
    fn read(&self, name: &PieceName) -> io::Result<Option<Bytes>>;

    /// For each piece, whether it is there and synced.
    fn has(&self, names: &[PieceName]) -> io::Result<Vec<bool>>;

    /// Deletes a piece, if it is there.
    fn delete(&self, name: &PieceName) -> io::Result<()>;

    /// Some of the shard's oldest pieces, or none if it has none.
    fn oldest(&self, shard: ShardId) -> io::Result<Vec<PieceName>>;

    /// A number that changes when the place of the shard's pieces is emptied or replaced, as a disk
    /// can be under a running node.
    fn mark(&self, shard: ShardId) -> io::Result<u64>;

    /// What was last saved for the shard, or the default.
    fn progress(&self, shard: ShardId) -> Progress;

    /// Saves and syncs that.
    fn save_progress(&self, shard: ShardId, progress: Progress) -> io::Result<()>;
}

/// Two positions in a shard's file log. They are kept with the pieces, so an old disk has old ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The disk has been given every piece up to here.
    pub held: u64,
    /// The scrub that is under way has come this far.
    pub scrubbed: u64,
    /// The [address](Bucket::address) of the bucket that was looked in. They say nothing of another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bucket: Option<Hash>,
    /// The first piece that was lost. Its name may still be there, so it is read again after a restart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost: Option<PieceName>,
}

/// An object store that all nodes share, and that keeps what it has acknowledged.
pub trait Bucket: Send + Sync {
    /// A digest of where this node finds it. One bucket may have several.
    fn address(&self) -> Hash;

    /// Stores a piece.
    fn put(&self, name: PieceName, bytes: Bytes) -> BoxFuture<'_, io::Result<()>>;

    /// What is stored under that name.
    fn get(&self, name: PieceName) -> BoxFuture<'_, io::Result<Option<Bytes>>>;

    /// Whether anything is.
    fn has(&self, name: PieceName) -> BoxFuture<'_, io::Result<bool>>;

    /// Deletes a piece, if it is there.
    fn delete(&self, name: PieceName) -> BoxFuture<'_, io::Result<()>>;
}
