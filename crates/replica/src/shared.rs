//! What the node's control and all its replicas may change: the disk, the log's next write, what is
//! to be sent, and the budgets.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::job::Work;
use crate::links::Outboxes;
use crate::log_writer::LogWriter;
use crate::stored::{MAP_GROUP, Position};
use crate::{
    BackupFolder, ClusterMap, Config, Disk, DiskError, Event, Followers, Job, Machine, ReadCounts,
    ShardId, Token,
};

pub(crate) struct Shared<M: Machine> {
    pub log: LogWriter,
    pub outboxes: Outboxes,
    pub machines: M::Config,
    pub disk: Disk,
    pub rng: ChaCha8Rng,
    pub events: VecDeque<Event<M::Output>>,
    pub witness: Witness,
    /// A map that the map group has just applied.
    pub applied_map: Option<ClusterMap>,
    pub unflushed_bytes: u64,
    /// Bytes that were proposed here and are not yet applied.
    pub proposed_bytes: u64,
    /// The entries that were taken since the disk became full.
    pub reserve_used_bytes: u64,
    /// The disk is too full to take any entry.
    pub reserve_spent: bool,
    /// A group's claim or doubt has changed, so peers must be told.
    pub news: bool,
    pub elections_won: u64,
    pub reads: ReadCounts,
    /// Liveness or a claim has changed, so every group must look again.
    pub must_review: bool,
    pub must_ask: bool,
    pub failure: Option<DiskError>,
    last_token: u64,
    /// Shares take turns at the numbers.
    token_step: u64,
    /// In a share: the node's unflushed and proposed bytes when it was spread. It counts on from those.
    spread_at_bytes: (u64, u64),
}

/// What backups have said since this process began.
#[derive(Clone, Default)]
pub(crate) struct Witness {
    /// The followers that are waited for without limit, and those that have spoken.
    pub followers: Arc<Followers>,
    pub heard: Arc<BTreeSet<BackupFolder>>,
    /// How long replicas wait for any other, and since when one has.
    pub patience_ms: u64,
    pub needed_since_ms: Option<u64>,
    /// The folders that have spoken. A first word covers all that this node can have forgotten.
    pub folders: BTreeSet<u64>,
    /// The last entry of each shard that any of them has.
    pub saved: Arc<BTreeMap<ShardId, Position>>,
}

impl Witness {
    pub fn awaited(&self) -> impl Iterator<Item = &BackupFolder> {
        self.followers.listed().filter(|folder| !self.heard.contains(folder))
    }
}

impl<M: Machine> Shared<M> {
    pub fn new(machines: M::Config, disk: Disk, log: LogWriter, rng: ChaCha8Rng) -> Self {
        Self {
            log,
            outboxes: Outboxes::default(),
            machines,
            disk,
            rng,
            events: VecDeque::new(),
            witness: Witness::default(),
            applied_map: None,
            unflushed_bytes: 0,
            proposed_bytes: 0,
            reserve_used_bytes: 0,
            reserve_spent: false,
            news: true,
            elections_won: 0,
            reads: ReadCounts::default(),

            must_review: true,
            must_ask: false,
            failure: None,
            last_token: 0,
            token_step: 1,
            spread_at_bytes: (0, 0),
        }
    }

    /// What share `index` of `count` begins with.
    pub fn for_share(&mut self, index: usize, count: usize) -> Self {
        let rng = ChaCha8Rng::from_rng(&mut self.rng);
        Self {
            witness: self.witness.clone(),
            unflushed_bytes: self.unflushed_bytes,
            proposed_bytes: self.proposed_bytes,
            spread_at_bytes: (self.unflushed_bytes, self.proposed_bytes),
            reserve_spent: self.reserve_spent,
            last_token: self.last_token + index as u64,
            token_step: count as u64,
            news: false,
            must_review: false,
            ..Self::new(self.machines.clone(), self.disk.clone(), self.log.for_share(), rng)
        }
    }

    /// Takes in what a share has counted. Its operations and messages have come with each round.
    pub fn absorb(&mut self, share: Self) {
        let (unflushed, proposed) = share.spread_at_bytes;
        self.unflushed_bytes += share.unflushed_bytes - unflushed;
        self.proposed_bytes = self.proposed_bytes + share.proposed_bytes - proposed;
        self.last_token = self.last_token.max(share.last_token);
        self.events.extend(share.events);
        let since_ms = &mut self.witness.needed_since_ms;
        *since_ms = since_ms.or(share.witness.needed_since_ms);
        self.news |= share.news;
        self.must_review |= share.must_review;
        self.must_ask |= share.must_ask;
        self.elections_won += share.elections_won;
        self.reads.add(share.reads);
        self.failure = self.failure.take().or(share.failure);
    }

    pub fn token(&mut self) -> Token {
        self.last_token += self.token_step;
        Token(self.last_token)
    }

    pub fn start(&mut self, work: Work) {
        self.events.push_back(Event::Job(Job { disk: self.disk.clone(), work }));
    }

    /// Stops the node, and writes nothing more.
    pub fn fail(&mut self, error: DiskError) {
        self.failure = Some(error.clone());
        self.events.push_back(Event::Fatal(error));
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// Entries may take a third of a full disk's reserve. The rest is for votes and restarts.
    pub fn has_used_reserve(&self, config: &Config) -> bool {
        self.reserve_used_bytes > config.tuning.reserve_bytes / 3
    }

    /// Tells the driver about a shard. The map group is not its concern.
    pub fn report(&mut self, shard: ShardId, event: Event<M::Output>) {
        if shard != MAP_GROUP {
            self.events.push_back(event);
        }
    }
}
