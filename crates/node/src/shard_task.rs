//! Work that a shard's leader has for other shards. The gateway takes it there, as it does a call.

use lanternpost_replica::ShardId;
use lanternpost_store::{Caller, Command, IndexJump, Times, WakeupChange, WakeupQuery};

/// A shard, and one that it owes.
pub(crate) type Debt = (ShardId, ShardId);

pub(crate) enum ShardTask {
    /// Has the shard that is owed do `tell`, and then gives the debtor its receipt, `told`.
    Carry { debt: Debt, tell: Box<Command>, told: Box<Command> },
    /// Asks a shard, and brings the answer back under this number.
    WhomToWake(WakeupQuery, u64),
    /// Records what a push service has answered.
    Woken(Caller, WakeupChange),
    /// Checks a shard's device sets and claims with the other shards, after a jump.
    Check { shard: ShardId, shards: u16, index_jump: IndexJump },
    /// Renews a shard's device sets and registrations, after an opening.
    Renew { shard: ShardId, shards: u16 },
    /// Ends a shard's doubt, once all others have been checked.
    Assure { shard: ShardId, shards: u16, index_jump: IndexJump },
    /// Tells a shard the time.
    Tick { shard: ShardId, times: Times },
    /// Ends a shard's uploads that are overdue, and refunds them.
    Expire { shard: ShardId, at_ms: u64 },
}

/// Only one shard task with each id is under way at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ShardTaskId {
    Carry(Debt),
    /// Any number of these are, and nothing waits for their ends.
    Wakeups,
    Check(ShardId),
    Renew(ShardId),
    Assure(ShardId),
    Tick(ShardId),
    Expire(ShardId),
}

impl ShardTask {
    pub fn id(&self) -> ShardTaskId {
        match *self {
            Self::Carry { debt, .. } => ShardTaskId::Carry(debt),
            Self::WhomToWake(..) | Self::Woken(..) => ShardTaskId::Wakeups,
            Self::Check { shard, .. } => ShardTaskId::Check(shard),
            Self::Renew { shard, .. } => ShardTaskId::Renew(shard),
            Self::Assure { shard, .. } => ShardTaskId::Assure(shard),
            Self::Tick { shard, .. } => ShardTaskId::Tick(shard),
            Self::Expire { shard, .. } => ShardTaskId::Expire(shard),
        }
    }
}
