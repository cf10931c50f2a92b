//! A node's part: it backs up the shards that it leads, while the cluster's ledger is in a bucket that
//! is to have the backup too.
//!
//! | Module | Job |
//! |---|---|
//! | `site` | What it asks of its node and its runtime |
//! | `notes` | What it notes for its scrub and its trimming |
//! | `backlog` | Each replica's latest writes, and how far the bucket has them |
//! | `kept` | The writes of one replica |
//! | `stalls` | Why each job is held up |
//! | `turns` | Jobs that take turns |
//! | `line` | Requests that are repeated until they are answered |
//! | `packing` | One pack a second, with the latest writes of all those shards |
//! | `leading` | Taking a shard over, folding its layers, and copying it |
//! | `moving` | Moving its old history off the disks |
//! | `witness` | Stopping a shard that lacks what the bucket has |
//! | `scrub` | Reading all of a shard back, and mending it |
//! | `upkeep` | Noticing what a power cut of the store has taken, and trimming |
//! | `files` | Copying the pieces of its files |

mod backlog;
mod files;
mod kept;
mod leading;
mod line;
mod moving;
mod notes;
mod packing;
mod scrub;
mod site;
mod stalls;
mod turns;
mod upkeep;
mod witness;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures_util::future::{Either, join, join_all, join3, join4, select};
use lanternpost_files::{FileService, Runtime};
use lanternpost_replica::{DiskError, ShardId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore, oneshot};

use self::backlog::State;
pub use self::notes::Upkeep;
pub use self::site::Site;
use self::site::Target;
use self::stalls::Stalls;
use self::turns::Turns;
use crate::bases::{OBJECT_BYTES, PART_BYTES};
use crate::objects::AT_ONCE;

/// How many shards a node folds at once.
const FOLDS_AT_ONCE: usize = 2;

/// What a node's service is started with.
pub struct Config {
    /// Its node, and the way to buckets.
    pub site: Arc<dyn Site>,
    /// Timers and threads.
    pub runtime: Arc<dyn Runtime>,
    /// Where it gets pieces, unless backups leave those out.
    pub files: Option<Arc<FileService>>,
    /// How fast it copies whole shards.
    pub copy_bytes_per_s: u64,
    /// When it writes.
    pub pace: Pace,
}

/// When a node writes. `journal/decisions/backups-in-a-bucket.md` has the reasons.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The time between two packs.
    pub pack_ms: u64,
    /// How long a shard's layers go unfolded, at most.
    pub fold_ms: u64,
    /// How many folds may follow a copy.
    pub folds_per_copy: u32,
    /// How much of a copy is read at once, and about the most that is packed at once.
    pub part_bytes: usize,
    /// How much memory may hold writes that the bucket lacks. Past that, a shard's rows are copied again.
    pub backlog_bytes: usize,
    /// How much may hold the latest packs, which spares the folds their reads.
    pub cache_bytes: usize,
    /// By when a store has synced an object, or lost it. It is looked at again then.
    pub settle_ms: u64,
    /// The least time from the start of one scrub of a shard to the next.
    pub scrub_ms: u64,
    /// The pause after each of the scrub's reads, to which one at `scrub_bytes_per_s` is added.
    pub scrub_gap_ms: u64,
    /// How fast a node's scrub reads, at most.
    pub scrub_bytes_per_s: u64,
    /// For how long an object is not needed before it is deleted, and so the time between two trimmings.
    pub trim_ms: u64,
    /// How much of a conversation must be able to move off the disks before any does.
    pub least_log_bytes: usize,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            pack_ms: 1_000,
            fold_ms: 600_000,
            folds_per_copy: 1_024,
            part_bytes: PART_BYTES,
            backlog_bytes: 128 << 20,
            cache_bytes: 64 << 20,
            settle_ms: 60_000,
            scrub_ms: 7 * 24 * 3_600_000,
            scrub_gap_ms: 250,
            scrub_bytes_per_s: 8 << 20,
            trim_ms: 3_600_000,
            least_log_bytes: 8 << 10,
        }
    }
}

impl Pace {
    /// The usual one, for a node that may take so much memory in all.
    pub fn within(memory_bytes: usize) -> Self {
        let usual = Self::default();
        Self {
            part_bytes: (memory_bytes / 128).clamp(1 << 20, usual.part_bytes),
            backlog_bytes: (memory_bytes / 16).min(usual.backlog_bytes),
            cache_bytes: (memory_bytes / 32).min(usual.cache_bytes),
            ..usual
        }
    }

    /// The most writes in one object.
    fn object_bytes(&self) -> usize {
        (self.part_bytes / 2).min(OBJECT_BYTES)
    }
}

/// How the shards that a node leads stand with the bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketStatus {
    /// For each that the bucket has whole: how much a restore would lose, at most.
    pub ages_ms: BTreeMap<ShardId, u64>,
    /// The others, whose rows or files it has yet to find there or to copy.
    pub uncopied: Vec<ShardId>,
    /// Why the job that has been held up longest is.
    pub trouble: Option<String>,
    /// For how long it has been.
    #[serde(default)]
    pub stalled_ms: u64,
    /// What its scrub and its trimming have done.
    pub upkeep: Upkeep,
}

/// Backs one node's shards up.
pub struct BucketService {
    config: Config,
    state: Mutex<State>,
    changed: Notify,
    stalls: Stalls,
    /// One shard is copied at a time.
    copy_turn: Turns,
    fold_turns: Turns,
    piece_turns: Semaphore,
    /// The scrubs of all shards make one request at a time.
    scrub_turn: Turns,
    segment_turns: Semaphore,
}

impl BucketService {
    /// It does nothing until it is [run](Self::run).
    pub fn new(config: Config) -> Arc<Self> {
        let (state, changed, copy_turn) = (Mutex::default(), Notify::new(), Turns::new(1));
        let [piece_turns, segment_turns] = [AT_ONCE, moving::SEGMENTS_AT_ONCE].map(Semaphore::new);
        Arc::new(Self {
            config,
            state,
            changed,
            copy_turn,
            stalls: Stalls::default(),
            fold_turns: Turns::new(FOLDS_AT_ONCE),
            scrub_turn: Turns::new(1),
            piece_turns,
            segment_turns,
        })
    }

    /// Writes to whichever bucket the cluster names, for good.
    pub async fn run(self: Arc<Self>) {
        loop {
            if let Some(target) = self.target().await {
                let tend = |shard| join(self.keep(&target, shard), self.witness(&target, shard));
                let shards = join_all((0..target.shards).map(tend));
                let upkeep = join3(
                    self.look_again(&target),
                    self.trim(&target),
                    self.look_for_rivals(&target),
                );
                let work = join4(self.pack(&target), shards, upkeep, self.note_addresses(&target));
                select(pin!(self.gather(&target)), pin!(work)).await;
                *self.state() = State::default();
                self.end_taps().await;
            }
            self.sleep(self.config.pace.pack_ms).await;
        }
    }

    /// How it stands at this time of the node's steady clock.
    pub fn status(&self, now_ms: u64) -> BucketStatus {
        let (trouble, since_ms) = self.stalls.oldest().unzip();
        let stalled_ms = since_ms.map_or(0, |it| now_ms.saturating_sub(it));
        BucketStatus { trouble, stalled_ms, ..self.state().status(now_ms) }
    }

    /// Backs a shard up whenever this node leads it. The next leader needs nothing from here.
    async fn keep(&self, target: &Target, shard: ShardId) {
        loop {
            let lead = self.until(|state| state.shard(shard).lead()).await;
            let work = join(self.lead(target, shard, lead), self.copy_files(target, shard));
            let work = join(work, self.move_history(target, shard));
            let work = join(work, self.scrub(target, shard, lead.term));
            let end = self.until(|state| (state.shard(shard).lead() != Some(lead)).then_some(()));
            select(pin!(end), pin!(work)).await;
            self.hand_over(target, shard).await;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let result = change(&mut self.state());
        self.changed.notify_waiters();
        result
    }

    async fn until<T>(&self, mut find: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = find(&mut self.state()) {
                return found;
            }
            changed.await;
        }
    }

    async fn sleep(&self, ms: u64) {
        self.config.runtime.sleep(ms).await;
    }

    /// Repeats a question to the node until it can answer, so that no check is skipped for want of one.
    async fn patiently<T, F: Future<Output = Option<T>>>(&self, ask: impl Fn() -> F) -> T {
        loop {
            match ask().await {
                Some(answer) => return answer,
                None => self.sleep(self.config.pace.pack_ms).await,
            }
        }
    }

    async fn within<T>(&self, ms: u64, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), self.config.runtime.sleep(ms)).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        }
    }

    /// Runs `work` on a thread that may wait for the disk.
    async fn offload<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, DiskError> + Send + 'static,
    ) -> Result<T, DiskError> {
        let (done, result) = oneshot::channel();
        self.config.runtime.offload(Box::new(move || drop(done.send(work()))));
        result.await.map_err(|it| DiskError::Failed(it.to_string()))?
    }
}
