//! Storing, finding and fetching pieces for devices, whom their gateway has already checked.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use lanternpost_replica::{NodeId, ShardId};
use lanternpost_store::FileStage;
use lanternpost_wire::{Answer, Denial, Failure, Outage, Piece};

use crate::service::{Loss, Proof};
use crate::{Bucket, Call, FileService, PieceName, Reply};

/// How long one node is waited for when others could answer.
const HEDGE_MS: u64 = 250;
/// How many questions about one file are with the bucket at once.
const BUCKET_QUESTIONS: usize = 16;

/// How often a listed object must fail to be read before it counts as unreadable, and within what time.
const FAILED_READS: usize = 3;
const FAILED_READS_MS: u64 = 5_000;
/// What is stored and read back to see whether a bucket serves reads. A store may keep smaller objects
/// with its metadata.
static PROBE: [u8; 8 << 10] = [0; 8 << 10];

/// What a gateway asks for.
#[derive(Clone, Debug)]
pub enum Task {
    /// Answered `Done` once a majority of the shard's homes has synced the piece.
    Put(PieceName, Bytes),
    /// Answered `Piece`.
    Get(PieceName),
    /// The same, for a backup. That asks again later, so it need not wait for a silent node's word on a
    /// piece that most homes lack. Answered `MissingPieces` if the bucket lists the piece, and fails to read
    /// it while it reads others.
    BackUp(PieceName),
    /// Answered `MissingPieces`, with those of a file's pieces that no majority has.
    Check(ShardId, Vec<PieceName>, FileStage),
}

/// A search that found no piece.
pub(crate) struct Miss {
    failure: Failure,
    /// The nodes that said that they have none.
    lacking: Vec<NodeId>,
    /// `None` if an outage explains it.
    pub loss: Option<Loss>,
}

impl From<Miss> for Failure {
    fn from(miss: Miss) -> Self {
        miss.failure
    }
}

fn unavailable(why: Outage) -> Failure {
    Failure::Unavailable { why, retry_ms: if why == Outage::DiskFull { 1000 } else { 250 } }
}

fn bucket_failed(error: io::Error) -> Failure {
    tracing::warn!(%error, "the bucket failed");
    let is_too_large = error.kind() == io::ErrorKind::FileTooLarge;
    unavailable(if is_too_large { Outage::BucketSizeLimit } else { Outage::Bucket })
}

fn missing(held: impl IntoIterator<Item = bool>) -> Answer {
    Answer::MissingPieces((0..).zip(held).filter(|(_, is_held)| !is_held).map(|it| it.0).collect())
}

impl FileService {
    /// Does a task. It ends, whatever happens to the disk and the peers.
    pub async fn run(self: Arc<Self>, task: Task) -> Result<Answer, Failure> {
        match (task, &self.config.bucket) {
            (Task::Put(name, bytes), _) if !name.fits(&bytes) => {
                Err(Denial::Malformed("the piece does not have its hash".into()).into())
            }
            (Task::Put(name, bytes), Some(bucket)) => {
                self.put_in_bucket(&**bucket, name, bytes).await.map_err(bucket_failed)?;
                Ok(Answer::Done)
            }
            (Task::Put(name, bytes), None) => self.put(name, bytes).await,
            (Task::Check(_, names, stage), Some(_)) => {
                // A new upload's objects have just been acknowledged. A whole file is sent again to mend it.
                let proof =
                    if stage == FileStage::Reserved { Proof::Name } else { Proof::Contents };
                let none = vec![false; names.len()];
                self.or_in_bucket(names, none, proof).await.map(missing).map_err(bucket_failed)
            }
            (Task::Check(shard, names, _), None) => self.check(shard, names).await,
            (Task::Get(name), _) => Ok(Answer::Piece(self.get(name).await?)),
            (Task::BackUp(name), _) => self.get(name).await.map(Answer::Piece).or_else(|miss| {
                if miss.loss == Some(Loss::Unreadable) {
                    return Ok(missing([false]));
                }
                let homes = self.homes(name.shard);
                let lacking = homes.iter().filter(|home| miss.lacking.contains(home)).count();
                let is_lost = miss.loss.is_some() || lacking * 2 > homes.len();
                Err(if is_lost { Denial::FileLost.into() } else { miss.failure })
            }),
        }
    }

    /// For each piece, whether it was `found` already or is in the bucket, if there is one.
    /// A busy store refuses some requests, so those are repeated for as long as it serves others.
    pub(crate) async fn or_in_bucket(
        &self,
        names: Vec<PieceName>,
        mut found: Vec<bool>,
        proof: Proof,
    ) -> io::Result<Vec<bool>> {
        let Some(bucket) = &self.config.bucket else { return Ok(found) };
        let ask = |(at, name): (usize, PieceName)| async move {
            (at, name, self.with_bucket(is_in_bucket(&**bucket, name, proof)).await)
        };
        let mut open = VecDeque::from_iter(names.into_iter().enumerate().filter(|it| !found[it.0]));
        let (mut asked, mut failures_in_a_row) = (FuturesUnordered::new(), 0);
        let at_once = open.len().min(BUCKET_QUESTIONS);
        loop {
            asked.extend(open.drain(..open.len().min(at_once - asked.len())).map(ask));
            match asked.next().await {
                Some((at, _, Ok(has))) => (found[at], failures_in_a_row) = (has, 0),
                Some((.., Err(error))) if failures_in_a_row + 1 == at_once => return Err(error),
                Some((at, name, Err(_))) => {
                    failures_in_a_row += 1;
                    open.push_back((at, name));
                }
                None => return Ok(found),
            }
        }
    }

    pub(crate) fn homes(&self, shard: ShardId) -> Vec<NodeId> {
        self.map()
            .and_then(|map| map.placement.get(usize::from(shard)).cloned())
            .unwrap_or_default()
    }

    async fn put(self: &Arc<Self>, name: PieceName, bytes: Bytes) -> Result<Answer, Failure> {
        let write = |node| {
            let (service, call) = (self.clone(), Call::Put(name, bytes.clone()));
            async move { service.ask_home(node, call).await }
        };
        let mut writes = FuturesUnordered::from_iter(self.homes(name.shard).into_iter().map(write));
        let (mut needed, mut why) = (writes.len() / 2 + 1, Outage::NoMajority);
        while (1..=writes.len()).contains(&needed) {
            match writes.next().await {
                Some(Reply::Done) => needed -= 1,
                Some(Reply::Full) => why = Outage::DiskFull,
                _ => {}
            }
        }
        if needed > 0 {
            return Err(unavailable(why));
        }
        // Without room, the slowest home is left to fetch the piece later.
        if let Ok(room) = self.stragglers.clone().try_acquire_owned() {
            self.runtime.spawn(Box::pin(async move {
                writes.count().await;
                drop(room);
            }));
        }
        Ok(Answer::Done)
    }

    async fn check(&self, shard: ShardId, names: Vec<PieceName>) -> Result<Answer, Failure> {
        let ask = |node| self.ask_home(node, Call::Has(names.clone()));
        let mut asked = FuturesUnordered::from_iter(self.homes(shard).into_iter().map(ask));
        let (majority, mut answers, mut copies) = (asked.len() / 2 + 1, 0, vec![0; names.len()]);
        while copies.iter().any(|count| *count < majority) {
            let reply = match answers < majority {
                true => asked.next().await,
                false => self.within(HEDGE_MS, asked.next()).await.flatten(),
            };
            match reply {
                Some(Reply::Held(held)) => {
                    answers += 1;
                    copies.iter_mut().zip(held).for_each(|(sum, has)| *sum += usize::from(has));
                }
                Some(_) => {}
                None if answers < majority => return Err(unavailable(Outage::NoMajority)),
                None => break,
            }
        }
        Ok(missing(copies.into_iter().map(|count| count >= majority)))
    }

    async fn get(&self, name: PieceName) -> Result<Bytes, Miss> {
        let (found, homes) = (self.find(name).await, self.homes(name.shard));
        if matches!(found, Err(Miss { loss: Some(_), .. })) {
            let told = join_all(homes.iter().map(|node| self.ask(*node, Call::Seek(name))));
            self.within(HEDGE_MS, told).await;
        }
        let (bytes, lacking) = found?;
        if let Some(node) = lacking.into_iter().find(|node| homes.contains(node)) {
            self.within(HEDGE_MS, self.ask(node, Call::Put(name, bytes.clone()))).await;
        }
        Ok(bytes)
    }

    /// What operators are to be told, after a search has failed so. A store that finds damage for itself
    /// goes on listing the object, and fails each read while it serves others. So may one that is partly down.
    async fn judge_loss(&self, name: PieceName, failure: &Failure) -> Option<Loss> {
        if *failure == Denial::FileLost.into() {
            return Some(Loss::Missing);
        }
        let is_unreadable = async {
            let bucket = self.config.bucket.as_ref()?;
            for _ in 0..FAILED_READS {
                (bucket.has(name).await.ok()? && bucket.get(name).await.is_err()).then_some(())?;
                serves_reads(&**bucket).await.then_some(())?;
            }
            Some(Loss::Unreadable)
        };
        self.within(FAILED_READS_MS, is_unreadable).await.flatten()
    }

    /// A sound copy from any node, and the nodes that were found to lack one. A former home has
    /// its pieces until it has handed them over, so the search goes on past the homes.
    pub(crate) async fn find(&self, name: PieceName) -> Result<(Bytes, Vec<NodeId>), Miss> {
        let sources = self.sources(name.shard);
        let (mut unasked, mut asked) = (sources.iter().copied(), FuturesUnordered::new());
        let mut lacking = Vec::new();
        loop {
            let ask = |node| async move { (node, self.ask(node, Call::Get(name)).await) };
            asked.extend(unasked.next().map(ask));
            match self.within(HEDGE_MS, asked.next()).await {
                Some(Some((_, Reply::Piece(bytes)))) => return Ok((bytes, lacking)),
                Some(Some((node, Reply::Missing))) => lacking.push(node),
                Some(None) => break,
                _ => {}
            }
        }
        let failure = match (lacking.len() == sources.len().max(1), &self.config.bucket) {
            (true, _) => Denial::FileLost.into(),
            (false, Some(_)) => unavailable(Outage::Bucket),
            (false, None) => unavailable(Outage::NoMajority),
        };
        Err(Miss { loss: self.judge_loss(name, &failure).await, failure, lacking })
    }

    /// The homes, the other nodes, and the homes again, since a piece may be on its way to them.
    fn sources(&self, shard: ShardId) -> Vec<NodeId> {
        let (me, Some(map)) = (self.config.me, self.map()) else { return Vec::new() };
        let mut homes = if self.config.bucket.is_some() { vec![me] } else { self.homes(shard) };
        let members = map.nodes.iter().filter(|(_, member)| member.state.is_in_cluster());
        let others = Vec::from_iter(members.map(|it| *it.0).filter(|id| !homes.contains(id)));
        let state = self.state();
        homes.sort_by_key(|node| (*node != me, state.laggards.contains(node)));
        if others.is_empty() { homes } else { [&homes[..], &others, &homes].concat() }
    }
}

async fn is_in_bucket(bucket: &dyn Bucket, name: PieceName, proof: Proof) -> io::Result<bool> {
    // A store that finds damage for itself fails the read.
    let is_sound = async { matches!(bucket.get(name).await, Ok(Some(bytes)) if name.fits(&bytes)) };
    Ok(bucket.has(name).await? && (proof == Proof::Name || is_sound.await))
}

async fn serves_reads(bucket: &dyn Bucket) -> bool {
    let name = PieceName { shard: 0, upload: 0, hash: Piece::of(&PROBE).hash };
    // A store that is full may have it from an earlier time.
    bucket.put(name, Bytes::from_static(&PROBE)).await.ok();
    matches!(bucket.get(name).await, Ok(Some(_)))
}
