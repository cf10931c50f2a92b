//! Reads that may wait for the disk, and so run on another thread.

use std::panic::{AssertUnwindSafe, catch_unwind};

use lanternpost_replica::{Fate, Fetched, Load, Loaded, ShardId};
use lanternpost_store::{self as store, Outcome, Query, Reply};
use lanternpost_wire::{ChatId, FromNode, encode};

use crate::message::{Asker, Ended};

/// Reads the disk, away from the thread that drives the node.
#[derive(Debug)]
pub struct ReadJob {
    pub(crate) read: Box<Read>,
    pub(crate) recipient: Recipient,
    pub(crate) urgency: Urgency,
}

/// Who waits for a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A message may be.
    Live,
    /// A returning device. A crowd of those is let in until its reads queue.
    Return,
    /// A reader of history. It may be long, so others should not queue behind it.
    Bulk,
}

/// A [`ReadJob`]'s result.
#[derive(Debug)]
pub struct ReadDone {
    pub(crate) recipient: Recipient,
    pub(crate) result: Done,
}

#[derive(Debug)]
pub(crate) enum Read {
    History(Box<HistoryRead>),
    /// What a query has missed.
    State(Box<Waiting>, Load),
    /// What tells whether a conversation's queued entries are under a stale key.
    Keys((ShardId, ChatId), Load),
}

#[derive(Debug)]
pub(crate) enum Done {
    Ended(Ended),
    /// It wants runs from the bucket, and is then to be read again.
    Cold(Box<HistoryRead>),
    Loaded(Box<Waiting>, Loaded),
    Keys((ShardId, ChatId), Loaded),
}

#[derive(Debug)]
pub(crate) struct HistoryRead {
    pub shard: ShardId,
    pub job: store::ReadJob,
    pub urgency: Urgency,
    pub fetched: Fetched,
    /// When it first lacked old history, and how often it has.
    pub lacked: Option<(u64, u32)>,
}

/// A query that is to be tried again.
#[derive(Debug)]
pub(crate) struct Waiting {
    pub shard: ShardId,
    pub query: Query,
    /// How far the replica had applied. That covered the query's barrier, if it had one.
    pub applied: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Recipient {
    pub asker: Asker,
    /// For a page: the call whose answer is framed here, so that its gateway need only pass it on.
    pub call: Option<u64>,
    /// The work was a command, which has taken effect whatever becomes of its answer.
    pub committed: bool,
}

impl ReadJob {
    /// What it may queue behind.
    pub fn urgency(&self) -> Urgency {
        self.urgency
    }

    /// Does the reading.
    pub fn run(self) -> ReadDone {
        let result = match *self.read {
            Read::State(waiting, load) => Done::Loaded(waiting, load.run()),
            Read::Keys(queue, load) => Done::Keys(queue, load.run()),
            Read::History(mut read) => match read.fetched.lend(|| isolate(|| read.job.run())) {
                Err(panicked) => Done::Ended(panicked.into()),
                _ if !read.fetched.wanted.is_empty() => Done::Cold(read),
                Ok(Ok(reply)) => Done::Ended(self.recipient.ended(reply)),
                Ok(Err(error)) => {
                    tracing::warn!(%error, "history could not be read");
                    Done::Ended(self.recipient.failed())
                }
            },
        };
        ReadDone { recipient: self.recipient, result }
    }
}

/// A query has met a bug.
pub(crate) struct Panicked;

/// Runs a query, so that a panic fails it alone. Unlike a command, it leaves no state half changed.
pub(crate) fn isolate<T>(query: impl FnOnce() -> T) -> Result<T, Panicked> {
    catch_unwind(AssertUnwindSafe(query)).map_err(|_| Panicked)
}

impl From<Panicked> for Ended {
    /// A gateway takes this to no other replica, and no device takes it for a verdict.
    fn from(_: Panicked) -> Self {
        Self::Failed(Fate::Unknown)
    }
}

impl Recipient {
    pub fn ended(&self, reply: Reply) -> Ended {
        match (self.call, reply) {
            (Some(id), Ok(Outcome::Answer(answer))) => {
                Ended::Frame(encode(&FromNode::Answer { id, result: Ok(answer) }))
            }
            (_, reply) => Ended::Reply(reply),
        }
    }

    /// No one may take a command that has had its effect for refused.
    pub fn unless_committed(&self, refusal: Ended) -> Ended {
        if self.committed { self.failed() } else { refusal }
    }

    fn failed(&self) -> Ended {
        Ended::Failed(if self.committed { Fate::Unknown } else { Fate::Never })
    }
}
