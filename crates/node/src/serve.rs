//! Does the work that gateways bring to this node's replicas.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lanternpost_replica::{Fate, Load, Loaded, Refusal, ShardId, Token};
use lanternpost_store::{self as store, Offered, Outcome, Query, Reply};
use lanternpost_wire::{ChatId, FromNode, NodeId, encode};

use crate::{
    Host, Output,
    links::{Asker, Barrier, Ended, Links, Work},
};

/// How many entries may wait for the disk before they are proposed.
const MAX_QUEUED: usize = 8_192;

/// Reads the disk, away from the thread that drives the node.
#[derive(Debug)]
pub struct ReadJob {
    read: Read,
    recipient: Recipient,
    is_bulk: bool,
}

/// A [`ReadJob`]'s result.
#[derive(Debug)]
pub struct ReadDone {
    recipient: Recipient,
    result: Done,
}

#[derive(Debug)]
enum Read {
    History(store::ReadJob),
    /// What a query has missed.
    State(Box<Waiting>, Load),
    /// What tells whether a conversation's queued entries are under a stale key.
    Keys((ShardId, ChatId), Load),
}

#[derive(Debug)]
enum Done {
    Ended(Ended),
    Loaded(Box<Waiting>, Loaded),
    Keys((ShardId, ChatId), Loaded),
}

/// A query that is to be tried again.
#[derive(Debug)]
struct Waiting {
    shard: ShardId,
    query: Query,
    /// How far the replica had applied. That covered the query's barrier, if it had one.
    applied: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Recipient {
    asker: Asker,
    /// For a page: the call whose answer is framed here, so that its gateway need only pass it on.
    call: Option<u64>,
    /// The work was a command, which has taken effect whatever becomes of its answer.
    committed: bool,
}

impl ReadJob {
    /// Whether it may be long, so that others should not queue behind it.
    pub fn is_bulk(&self) -> bool {
        self.is_bulk
    }

    /// Does the reading.
    pub fn run(self) -> ReadDone {
        let result = match self.read {
            Read::State(waiting, load) => Done::Loaded(waiting, load.run()),
            Read::Keys(queue, load) => Done::Keys(queue, load.run()),
            Read::History(read) => Done::Ended(match read.run() {
                Ok(reply) => self.recipient.ended(reply),
                Err(error) => {
                    tracing::warn!(%error, "history could not be read");
                    self.recipient.failed()
                }
            }),
        };
        ReadDone { recipient: self.recipient, result }
    }
}

impl Recipient {
    fn ended(&self, reply: Reply) -> Ended {
        match (self.call, reply) {
            (Some(id), Ok(Outcome::Answer(answer))) => {
                Ended::Frame(encode(&FromNode::Answer { id, result: Ok(answer) }))
            }
            (_, reply) => Ended::Reply(reply),
        }
    }

    fn failed(&self) -> Ended {
        Ended::Failed(if self.committed { Fate::Unknown } else { Fate::Never })
    }
}

/// What serving needs of the rest of the node.
pub(crate) struct Means<'a> {
    pub host: &'a mut Host,
    pub links: &'a mut Links,
    pub outputs: &'a mut VecDeque<Output>,
}

#[derive(Debug, Default)]
pub(crate) struct Server {
    proposed: BTreeMap<Token, Asker>,
    /// Entries that wait for a read before they are proposed, in order.
    queues: BTreeMap<(ShardId, ChatId), Vec<(Asker, Offered)>>,
    queued: usize,
    barriers: BTreeMap<Token, Vec<(Asker, Work)>>,
    /// Barriers that have been asked for but not yet started, which later queries may share.
    unstarted: BTreeMap<ShardId, Token>,
    open_reads: usize,
    most_reads: usize,
}

impl Server {
    pub fn new(most_reads: usize) -> Self {
        Self { most_reads, ..Self::default() }
    }

    pub fn ask(&mut self, asker: Asker, shard: ShardId, work: Work, means: &mut Means) {
        let refusal = match work {
            Work::Command(command) | Work::Dated(command, _) => {
                return match Offered::parse(&command) {
                    Some(offered) => self.offer(asker, shard, offered, means),
                    None => self.propose(asker, shard, command, means),
                };
            }
            Work::Query(_, Barrier::With) | Work::Page { barrier: Barrier::With, .. } => {
                let shared = self.unstarted.get(&shard).copied();
                shared.map_or_else(|| means.host.read_barrier(shard), Ok).map(|token| {
                    self.unstarted.insert(shard, token);
                    self.barriers.entry(token).or_default().push((asker, work));
                })
            }
            Work::Query(_, Barrier::Passed(index, _))
                if means.host.applied(shard) < Some(index) =>
            {
                Err(Refusal::NotLeader(None))
            }
            work => return self.query(asker, shard, work, means),
        };
        if let Err(refusal) = refusal {
            means.links.answer(asker, Ended::Refused(refusal));
        }
    }

    fn offer(&mut self, asker: Asker, shard: ShardId, offered: Offered, means: &mut Means) {
        let at = (shard, offered.chat);
        match self.queues.get_mut(&at) {
            Some(_) if self.queued >= MAX_QUEUED => {
                means.links.answer(asker, Ended::Refused(Refusal::Busy))
            }
            Some(queue) => {
                queue.push((asker, offered));
                self.queued += 1;
            }
            None => self.propose_redacted(at, vec![(asker, offered)], Loaded::default(), means),
        }
    }

    fn propose_redacted(
        &mut self,
        at @ (shard, _): (ShardId, ChatId),
        queue: Vec<(Asker, Offered)>,
        loaded: Loaded,
        means: &mut Means,
    ) {
        let redacted = means.host.try_read(shard, loaded, |machine, kv| {
            Vec::from_iter(queue.iter().map(|(asker, it)| (*asker, machine.redact(it, kv))))
        });
        let refusal = match redacted {
            Some(Ok(commands)) => {
                for (asker, command) in commands {
                    self.propose(asker, shard, command, means);
                }
                return;
            }
            Some(Err(load)) if self.queued < MAX_QUEUED => {
                let recipient = Recipient { asker: queue[0].0, call: None, committed: false };
                self.queued += queue.len();
                self.queues.insert(at, queue);
                return self.start(Read::Keys(at, load), recipient, false, means);
            }
            Some(Err(_)) => Refusal::Busy,
            None => means.host.why_not(shard),
        };
        for (asker, _) in queue {
            means.links.answer(asker, Ended::Refused(refusal));
        }
    }

    fn propose(&mut self, asker: Asker, shard: ShardId, command: Bytes, means: &mut Means) {
        match means.host.propose(shard, command) {
            Ok(token) => drop(self.proposed.insert(token, asker)),
            Err(refusal) => means.links.answer(asker, Ended::Refused(refusal)),
        }
    }

    /// To be called just before the host advances.
    pub fn start_barriers(&mut self) {
        self.unstarted.clear();
    }

    /// Answers a command, and says which node brought it.
    pub fn applied(
        &mut self,
        token: Token,
        work: store::Work,
        means: &mut Means,
    ) -> Option<NodeId> {
        let asker = self.proposed.remove(&token)?;
        self.answer(Recipient { asker, call: None, committed: true }, work, false, means);
        Some(asker.node)
    }

    pub fn readable(&mut self, shard: ShardId, token: Token, means: &mut Means) {
        for (asker, work) in self.barriers.remove(&token).unwrap_or_default() {
            self.query(asker, shard, work, means);
        }
    }

    pub fn failed(&mut self, token: Token, fate: Fate, links: &mut Links) {
        let queries = self.barriers.remove(&token).unwrap_or_default();
        for asker in queries.into_iter().map(|(asker, _)| asker).chain(self.proposed.remove(&token))
        {
            links.answer(asker, Ended::Failed(fate));
        }
    }

    pub fn read_done(&mut self, done: ReadDone, means: &mut Means) {
        self.open_reads = self.open_reads.saturating_sub(1);
        match done.result {
            Done::Ended(ended) => means.links.answer(done.recipient.asker, ended),
            Done::Keys(at, loaded) => {
                let queue = self.queues.remove(&at).unwrap_or_default();
                self.queued -= queue.len();
                self.propose_redacted(at, queue, loaded, means);
            }
            // A replica that has been opened anew may be further back.
            Done::Loaded(waiting, _) if means.host.applied(waiting.shard) < waiting.applied => {
                means.links.answer(done.recipient.asker, Ended::Refused(Refusal::NotLeader(None)))
            }
            Done::Loaded(waiting, loaded) => {
                self.attempt(done.recipient, waiting.shard, waiting.query, loaded, means)
            }
        }
    }

    fn query(&mut self, asker: Asker, shard: ShardId, work: Work, means: &mut Means) {
        let (query, call) = match work {
            Work::Page { .. } if self.open_reads >= self.most_reads => {
                return means.links.answer(asker, Ended::Refused(Refusal::Busy));
            }
            Work::Page { query, call, .. } => (query, Some(call)),
            Work::Query(query, _) => (query, None),
            Work::Command(_) | Work::Dated(..) => unreachable!("commands are proposed"),
        };
        let recipient = Recipient { asker, call, committed: false };
        self.attempt(recipient, shard, query, Loaded::default(), means);
    }

    fn attempt(
        &mut self,
        recipient: Recipient,
        shard: ShardId,
        query: Query,
        loaded: Loaded,
        means: &mut Means,
    ) {
        let is_bulk = matches!(query, Query::Read { read, .. } if !read.is_short());
        match means.host.try_read(shard, loaded, |machine, kv| machine.query(&query, kv)) {
            Some(Ok(work)) => self.answer(recipient, work, is_bulk, means),
            Some(Err(load)) => {
                let waiting = Waiting { shard, query, applied: means.host.applied(shard) };
                self.start(Read::State(Box::new(waiting), load), recipient, false, means)
            }
            None => means.links.answer(recipient.asker, Ended::Refused(Refusal::NotLeader(None))),
        }
    }

    fn start(&mut self, read: Read, recipient: Recipient, is_bulk: bool, means: &mut Means) {
        self.open_reads += 1;
        means.outputs.push_back(Output::Read(ReadJob { read, recipient, is_bulk }));
    }

    fn answer(
        &mut self,
        recipient: Recipient,
        work: store::Work,
        is_bulk: bool,
        means: &mut Means,
    ) {
        match work {
            store::Work::Ready(reply) => {
                means.links.answer(recipient.asker, recipient.ended(reply))
            }
            store::Work::Job(read) => self.start(Read::History(read), recipient, is_bulk, means),
        }
    }
}
