//! One node's file service: what it knows of each shard, and its answers about its own pieces.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use futures_util::future::{Either, select, try_join_all};
use lanternpost_replica::{ClusterMap, NodeId, ShardId};
use tokio::sync::{Notify, Semaphore, oneshot};

use crate::{Bucket, Call, PieceDisk, PieceName, Progress, Reply, Runtime};

/// How many pieces are with the disk at once. More would lengthen its queue for the Raft log.
const DISK_JOBS: usize = 8;
/// How long a peer, the disk or the bucket may take.
const PATIENCE_MS: u64 = 10_000;
/// How long a home is given for files that a peer knows of, and that its own replica may not yet.
const PEER_SETTLE_MS: u64 = 500;
/// How soon upkeep that has failed is tried again.
pub(crate) const RETRY_MS: u64 = 500;
/// How many pieces a repair or a hand-over moves at once.
pub(crate) const COPIES: usize = 4;

/// What a file service is started with.
pub struct Config {
    /// This node.
    pub me: NodeId,
    /// Its own pieces.
    pub disk: Arc<dyn PieceDisk>,
    /// If there is one, pieces are kept there, and those on the disk are moved there.
    pub bucket: Option<Arc<dyn Bucket>>,
    /// The pace of repairs, and that of hand-overs.
    pub copy_bytes_per_s: u64,
}

/// What shows that the bucket has a piece.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Proof {
    Name,
    Contents,
}

/// Stores, fetches and looks after pieces, for one node.
pub struct FileService {
    pub(crate) config: Config,
    pub(crate) runtime: Arc<dyn Runtime>,
    state: Mutex<State>,
    disk_turns: Arc<Semaphore>,
    /// A look at the disk's marks waits for no piece.
    pub(crate) mark_turn: Arc<Semaphore>,
    /// Room for writes that go on after a majority has answered.
    pub(crate) stragglers: Arc<Semaphore>,
    /// Held while progress is written, so that none is saved after a hand-over has cleared it.
    pub(crate) saving: tokio::sync::Mutex<()>,
    /// Wakes all upkeep.
    changed: Notify,
}

#[derive(Default)]
pub(crate) struct State {
    pub map: Option<Arc<ClusterMap>>,
    /// Where each shard's file log ends, by the local replica.
    pub log_ends: BTreeMap<ShardId, u64>,
    /// The shards that this node is a home of.
    pub homes: BTreeMap<ShardId, Home>,
    /// How many times it has begun as some shard's home.
    stays: u64,
    /// The shards whose pieces don't belong on this disk, and may be there. Each has a count of
    /// the reasons to look.
    pub strays: BTreeMap<ShardId, u64>,
    /// The home that took each piece which has yet to be deleted here.
    pub given_to: BTreeMap<PieceName, NodeId>,
    /// How the disk failed at the last try to hand each shard over.
    pub hand_over_errors: BTreeMap<ShardId, String>,
    /// The shard whose pieces a hand-over is deleting.
    pub deleting: Option<ShardId>,
    /// Whether the disk refused the last piece, to keep its reserve.
    pub is_full: bool,
    /// Whether a request to the bucket has been late since the path there was last tested.
    pub doubts_bucket_path: bool,
    /// Whether it has answered one since that test began.
    pub has_bucket_answered: bool,
    /// What that test found.
    pub bucket_path_hangs: bool,
    pub bucket_health: BucketHealth,
    /// The peers that have yet to answer their last call.
    pub laggards: BTreeSet<NodeId>,
    /// How many glances at the lost pieces have been asked for, and how many of those have been had.
    pub glances: (u64, u64),
}

#[derive(Default)]
pub(crate) struct Home {
    /// Tells this stay from the node's others.
    pub since: u64,
    /// The disk's mark when the progress was read.
    pub mark: Option<u64>,
    /// `None` until it has been read from the disk.
    pub progress: Option<Progress>,
    pub saved: Progress,
    /// Where the present scrub ends, or 0 once it has. `None` in its first minute.
    pub scrub_end: Option<u64>,
    /// Pieces to fetch, with how often that has been tried.
    pub wanted: BTreeMap<PieceName, u64>,
    /// Pieces that no node can give.
    pub lost: BTreeMap<PieceName, Loss>,
}

/// How the bucket fails, as far as this node has seen.
#[derive(Default)]
pub(crate) struct BucketHealth {
    /// How the last probes failed, if two in a row did. A busy store refuses one now and then.
    pub unreached: Option<String>,
    /// The size of a piece that it has refused, and how. A store may take small objects and no others.
    pub refused: Option<(usize, String)>,
}

impl BucketHealth {
    pub fn error(&self) -> Option<String> {
        self.unreached.clone().or_else(|| Some(self.refused.as_ref()?.1.clone()))
    }
}

/// Why no node can give a piece.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Loss {
    /// Every node has said that it lacks it.
    Missing,
    /// The bucket lists it and fails to read it, which may be damage or an outage.
    Unreadable,
}

impl State {
    /// Makes the node a home of the shard that knows nothing of its pieces.
    pub fn begin_stay(&mut self, shard: ShardId) {
        self.stays += 1;
        self.homes.insert(shard, Home { since: self.stays, ..Home::default() });
    }

    pub fn log_end(&self, shard: ShardId) -> u64 {
        self.log_ends.get(&shard).copied().unwrap_or(0)
    }
}

impl FileService {
    /// Starts its upkeep. It does nothing until it has a [map](Self::set_map).
    pub fn start(config: Config, runtime: Arc<dyn Runtime>) -> Arc<Self> {
        let service = Arc::new(Self {
            config,
            runtime,
            state: Mutex::default(),
            disk_turns: Arc::new(Semaphore::new(DISK_JOBS)),
            mark_turn: Arc::new(Semaphore::new(1)),
            stragglers: Arc::new(Semaphore::new(2 * DISK_JOBS)),
            saving: Default::default(),
            changed: Notify::new(),
        });
        service.runtime.spawn(Box::pin(service.clone().follow_logs()));
        service.runtime.spawn(Box::pin(service.clone().fetch_wanted()));
        service.runtime.spawn(Box::pin(service.clone().glance_at_losses()));
        service.runtime.spawn(Box::pin(service.clone().scrub()));
        service.runtime.spawn(Box::pin(service.clone().renew_upkeep()));
        service.runtime.spawn(Box::pin(service.clone().hand_over()));
        service.runtime.spawn(Box::pin(service.clone().test_bucket_path()));
        service.runtime.spawn(Box::pin(service.clone().probe_bucket()));
        service
    }

    /// Takes the newest map that the node has.
    pub fn set_map(&self, map: &ClusterMap) {
        self.change(|state| {
            for (shard, homes) in (0..).zip(&map.placement) {
                let is_home = homes.contains(&self.config.me);
                let has_left = !is_home && state.homes.remove(&shard).is_some();
                if is_home && !state.homes.contains_key(&shard) {
                    state.begin_stay(shard);
                }
                if self.belongs_here(shard, state) {
                    state.strays.remove(&shard);
                } else if has_left || state.map.is_none() {
                    *state.strays.entry(shard).or_default() += 1;
                }
            }
            state.map = Some(Arc::new(map.clone()));
        });
    }

    /// Takes the position at which the local replica's file log now ends.
    pub fn set_log_end(&self, shard: ShardId, end: u64) {
        if self.state().log_end(shard) == end {
            return;
        }
        self.change(|state| {
            state.log_ends.insert(shard, end);
            // The replica may have gone back to another history than the one that was followed.
            let progress = state.homes.get_mut(&shard).and_then(|home| home.progress.as_mut());
            progress.into_iter().for_each(|progress| progress.held = progress.held.min(end));
        });
    }

    /// Returns once the local replica's file log ends past `position`.
    pub async fn await_log_past(&self, shard: ShardId, position: u64) {
        self.until(|state| (state.log_end(shard) > position).then_some(())).await;
    }

    /// Answers a peer, or this node itself.
    pub async fn answer(&self, call: Call) -> Reply {
        match self.in_time(self.try_answer(call)).await {
            Ok(reply) => reply,
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Reply::Full,
            Err(error) => {
                tracing::warn!(%error, "a piece could not be stored or read");
                Reply::Failed
            }
        }
    }

    async fn try_answer(&self, call: Call) -> io::Result<Reply> {
        Ok(match call {
            Call::Put(name, bytes) => {
                let written = self.on_disk(move |disk| disk.write(&name, &bytes)).await;
                let mut state = self.state();
                state.is_full =
                    written.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::StorageFull);
                written?;
                state.homes.entry(name.shard).and_modify(|home| _ = home.lost.remove(&name));
                if !self.belongs_here(name.shard, &state) {
                    *state.strays.entry(name.shard).or_default() += 1;
                    self.changed.notify_waiters();
                }
                Reply::Done
            }
            Call::Get(name) => match self.in_bucket(name).await {
                Ok(Some(bytes)) => Reply::Piece(bytes),
                not_there => match self.on_own_disk(name).await? {
                    Some(bytes) => Reply::Piece(bytes),
                    None => not_there.map(|_| Reply::Missing)?,
                },
            },
            Call::Has(names) => {
                let on_disk = self.has_sound(&names).await?;
                Reply::Held(self.or_in_bucket(names, on_disk, Proof::Contents).await?)
            }
            Call::Holds(ends) => match self.lacks(&ends, PEER_SETTLE_MS).await[..] {
                [] => Reply::Done,
                _ => Reply::Missing,
            },
            Call::Keeps(name, version) if self.keeps(name.shard, version) => {
                let on_disk = self.has_sound(&[name]).await?;
                let has = self.or_in_bucket(vec![name], on_disk, Proof::Contents).await?;
                if has == [true] { Reply::Done } else { Reply::Missing }
            }
            Call::Keeps(..) => Reply::Failed,
            Call::Seek(name) => {
                let want = |home: &mut Home| _ = home.wanted.entry(name).or_default();
                self.change(|state| _ = state.homes.entry(name.shard).and_modify(want));
                Reply::Done
            }
        })
    }

    /// Reads each piece, because a damaged copy must not count towards a majority.
    async fn has_sound(&self, names: &[PieceName]) -> io::Result<Vec<bool>> {
        let shares = names.chunks(names.len().div_ceil(COPIES).max(1)).map(<[_]>::to_vec);
        let check = |share: Vec<PieceName>| {
            self.on_disk(move |disk| {
                let is_sound = |(name, has)| has && matches!(read_sound(disk, name), Ok(Some(_)));
                Ok(Vec::from_iter(share.iter().zip(disk.has(&share)?).map(is_sound)))
            })
        };
        Ok(try_join_all(shares.map(check)).await?.concat())
    }

    /// Two nodes with different maps could otherwise each delete a piece on the other's word.
    fn keeps(&self, shard: ShardId, map_version: u64) -> bool {
        let state = self.state();
        state.map.as_ref().is_some_and(|map| map.version == map_version)
            && state.homes.contains_key(&shard)
            && state.deleting != Some(shard)
    }

    pub(crate) fn belongs_here(&self, shard: ShardId, state: &State) -> bool {
        self.config.bucket.is_none() && state.homes.contains_key(&shard)
    }

    /// The disk's copy, if it is sound.
    pub(crate) async fn on_own_disk(&self, name: PieceName) -> io::Result<Option<Bytes>> {
        self.on_disk(move |disk| read_sound(disk, &name)).await
    }

    async fn in_bucket(&self, name: PieceName) -> io::Result<Option<Bytes>> {
        let Some(bucket) = &self.config.bucket else { return Ok(None) };
        Ok(bucket.get(name).await?.filter(|bytes| name.fits(bytes)))
    }

    /// Asks a node, which may be this one.
    pub(crate) async fn ask(&self, node: NodeId, call: Call) -> Reply {
        let peer = self.map().and_then(|map| Some(map.nodes.get(&node)?.info.clone()));
        self.state().laggards.insert(node);
        let reply = match peer {
            _ if node == self.config.me => self.answer(call).await,
            Some(peer) => {
                let reply = self.within(PATIENCE_MS, self.runtime.call(peer, call)).await;
                reply.unwrap_or(Reply::Failed)
            }
            None => Reply::Failed,
        };
        if reply != Reply::Failed {
            self.state().laggards.remove(&node);
        }
        reply
    }

    /// The work keeps its turn until it ends, so a disk that hangs holds only a few pieces.
    pub(crate) async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn PieceDisk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.in_turn_on_disk(&self.disk_turns, work).await
    }

    pub(crate) async fn in_turn_on_disk<T: Send + 'static>(
        &self,
        turns: &Arc<Semaphore>,
        work: impl FnOnce(&dyn PieceDisk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let turn = turns.clone().acquire_owned().await.map_err(io::Error::other)?;
        let (disk, (done, result)) = (self.config.disk.clone(), oneshot::channel());
        self.runtime.offload(Box::new(move || {
            done.send(work(&*disk)).ok();
            drop(turn);
        }));
        result.await.map_err(io::Error::other)?
    }

    pub(crate) async fn within<T>(&self, ms: u64, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), self.runtime.sleep(ms)).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        }
    }

    pub(crate) async fn in_time<T>(
        &self,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        self.within(PATIENCE_MS, work).await.ok_or(io::ErrorKind::TimedOut)?
    }

    /// Waits for as long as one of [`COPIES`] should take over a piece of `bytes`.
    pub(crate) async fn pace_copy(&self, bytes: usize) {
        let ms = 1000 * (COPIES * bytes) as u64 / self.config.copy_bytes_per_s.max(1);
        self.runtime.sleep(ms).await;
    }

    /// Waits until `find` finds something.
    pub(crate) async fn until<T>(&self, mut find: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = find(&mut self.state()) {
                return found;
            }
            changed.await;
        }
    }

    pub(crate) fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let result = change(&mut self.state());
        self.changed.notify_waiters();
        result
    }

    pub(crate) fn map(&self) -> Option<Arc<ClusterMap>> {
        self.state().map.clone()
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn read_sound(disk: &dyn PieceDisk, name: &PieceName) -> io::Result<Option<Bytes>> {
    let mut copy = disk.read(name)?;
    if copy.take_if(|bytes| !name.fits(bytes)).is_some() {
        tracing::warn!("the piece {} is damaged", name.path());
    }
    Ok(copy)
}

/// The entries of `all`, beginning after `last`, so that shards take turns.
pub(crate) fn in_turn<T>(
    all: &BTreeMap<ShardId, T>,
    last: ShardId,
) -> impl Iterator<Item = (ShardId, &T)> {
    all.range(last + 1..).chain(all.range(..=last)).map(|(shard, it)| (*shard, it))
}
