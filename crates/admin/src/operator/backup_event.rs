//! What a backup reports while it runs.

use std::path::PathBuf;

use lanternpost_replica::ShardId;

/// What a backup tells its caller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BackupEvent {
    /// One more shard has a whole copy.
    Copied {
        /// How many have.
        shards: usize,
        /// How many there are.
        of: usize,
    },
    /// The folder holds all that was saved, and the ledger is as whole as it can get.
    Ready,
    /// What keeps the ledger from being whole. It comes just before [`BackupEvent::Ready`].
    Ledger(String),
    /// The backup has had no cut for a while, or its cuts leave shards behind. It says why.
    Behind(String),
    /// That is over.
    CaughtUp,
    /// A shard has lost entries that the backup has, and is copied again.
    Forked {
        /// The shard.
        shard: ShardId,
        /// A backup of its own, which holds the last cut from before.
        kept: PathBuf,
    },
}
