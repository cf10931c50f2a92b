//! What the node's control and all its replicas may change: the disk, the log's next write, what is
//! to be sent, and the budgets.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand_chacha::ChaCha8Rng;

use crate::job::Work;
use crate::links::Outboxes;
use crate::log_writer::LogWriter;
use crate::stored::{MAP_GROUP, Position};
use crate::{
    BackupFolder, ClusterMap, Disk, DiskError, Event, Followers, Job, Machine, ReadCounts, ShardId,
    Token,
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
    /// This lane's part of a full disk's reserve.
    pub reserve_bytes: u64,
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
}

/// What backups have said since this process began.
#[derive(Default)]
pub(crate) struct Witness {
    /// The followers that are waited for without limit, and those that have spoken.
    pub followers: Followers,
    pub heard: BTreeSet<BackupFolder>,
    /// How long replicas wait for any other, and since when one has.
    pub patience_ms: u64,
    pub needed_since_ms: Option<u64>,
    /// The folders that have spoken. A first word covers all that this node can have forgotten.
    pub folders: BTreeSet<u64>,
    /// The last entry of each shard that any of them has.
    pub saved: BTreeMap<ShardId, Position>,
}

impl Witness {
    pub fn awaited(&self) -> impl Iterator<Item = &BackupFolder> {
        self.followers.listed().filter(|folder| !self.heard.contains(folder))
    }
}

impl<M: Machine> Shared<M> {
    pub fn new(
        machines: M::Config,
        disk: Disk,
        log: LogWriter,
        rng: ChaCha8Rng,
        reserve_bytes: u64,
    ) -> Self {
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
            reserve_bytes,
            reserve_used_bytes: 0,
            reserve_spent: false,
            news: true,
            elections_won: 0,
            reads: ReadCounts::default(),

            must_review: true,
            must_ask: false,
            failure: None,
            last_token: 0,
        }
    }

    pub fn token(&mut self) -> Token {
        self.last_token += 1;
        Token(self.last_token)
    }

    pub fn start(&mut self, work: Work) {
        self.events.push_back(Event::Job(Job::new(&self.disk, work)));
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
    pub fn has_used_reserve(&self) -> bool {
        self.reserve_used_bytes > self.reserve_bytes / 3
    }

    /// Tells the driver about a shard. The map group is not its concern.
    pub fn report(&mut self, shard: ShardId, event: Event<M::Output>) {
        if shard != MAP_GROUP {
            self.events.push_back(event);
        }
    }
}
