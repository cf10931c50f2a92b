//! What each node's file service runs on: its tasks, its disk and its calls to peers.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use lanternpost_files::{
    Call, Config, FileService, FileStatus, PieceDisk, PieceName, Progress, Reply, Runtime, Task,
};
use lanternpost_node::Inquiry;
use lanternpost_replica::{DiskError, MemoryDisk, NodeInfo, ShardId};
use lanternpost_store::{FileLog, Outcome};
use lanternpost_wire::{Answer, Failure, NodeId, cbor};
use tokio::sync::oneshot::{self, Sender};

use super::World;
use super::nodes::TWIN;

/// Files whose presence stands for a fault that only pieces meet.
const AT_RESERVE: &str = "at-reserve";
const READ_ONLY: &str = "read-only";

type Effect = Box<dyn FnOnce(&mut World, NodeId) + Send>;

/// One run of a node's file service.
pub(super) struct Files {
    pub service: Arc<FileService>,
    pub bucket: Option<Arc<lanternpost_bucket::BucketService>>,
    tasks: FuturesUnordered<BoxFuture<'static, ()>>,
    pub effects: Arc<Effects>,
}

/// What the service's tasks want of the world.
#[derive(Default)]
pub(super) struct Effects {
    queue: Mutex<VecDeque<Effect>>,
    is_woken: AtomicBool,
}

impl Wake for Effects {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Relaxed);
    }
}

impl Effects {
    pub fn push(&self, effect: impl FnOnce(&mut World, NodeId) + Send + 'static) {
        self.queue.lock().expect("nothing has panicked").push_back(Box::new(effect));
    }

    fn pop(&self) -> Option<Effect> {
        self.queue.lock().expect("nothing has panicked").pop_front()
    }

    /// `None` if the effect drops its sender.
    pub fn ask<T: Send + 'static>(
        &self,
        effect: impl FnOnce(&mut World, NodeId, Sender<T>) + Send + 'static,
    ) -> BoxFuture<'static, Option<T>> {
        let (done, result) = oneshot::channel();
        self.push(|world, id| effect(world, id, done));
        result.map(Result::ok).boxed()
    }
}

impl Runtime for Effects {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.push(|world, id| world.spawn_file_task(id, task));
    }

    fn sleep(&self, ms: u64) -> BoxFuture<'static, ()> {
        let wait =
            move |world: &mut World, id, done| world.after(ms, move |it| it.tell(id, done, ()));
        self.ask(wait).map(drop).boxed()
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.push(|world, id| {
            let run = world.process(id).map(|process| process.run);
            world.work_on_pieces(id, run, work)
        });
    }

    fn call(&self, peer: NodeInfo, call: Call) -> BoxFuture<'_, Reply> {
        let send =
            move |world: &mut World, id, done| world.call_for_piece((id, peer.id), call, done);
        self.ask(send).map(|reply| reply.unwrap_or(Reply::Failed)).boxed()
    }

    fn is_cut_from(&self, peer: NodeId) -> BoxFuture<'_, bool> {
        let look = move |world: &mut World, id, done| {
            let is_cut = world.node(id).is_some_and(|it| it.host().is_cut_from(peer));
            world.after(0, move |it| it.tell(id, done, is_cut))
        };
        self.ask(look).map(Option::unwrap_or_default).boxed()
    }

    fn file_log(&self, shard: ShardId, after: u64) -> BoxFuture<'_, Option<FileLog>> {
        self.ask(move |world, id, done| {
            let reply = |result| {
                if let Ok(Outcome::FileLog(page)) = result {
                    done.send(page).ok();
                }
            };
            world.operate(id, move |node| node.inquire(Inquiry::AnyFileLog(shard, after), reply));
        })
    }
}

impl World {
    /// How a running node's pieces stand.
    pub fn file_status(&self, id: NodeId) -> Option<FileStatus> {
        Some(self.process(id)?.files.service.status())
    }

    /// The same, as an operator is told it.
    pub fn checked_file_status(&mut self, id: NodeId) -> Option<FileStatus> {
        let service = self.process(id)?.files.service.clone();
        let (done, mut result) = oneshot::channel();
        let ask = async move { drop(done.send(service.checked_status(Default::default()).await)) };
        self.spawn_file_task(id, ask.boxed());
        self.poll_files(id);
        self.run_until(10_000, |_| !result.is_empty());
        result.try_recv().ok()
    }

    /// The homes that don't vouch for the files of a running node's shards, when it asks them.
    pub fn homes_in_doubt(&mut self, id: NodeId) -> Option<Vec<NodeId>> {
        let process = self.slot(id).process.as_mut()?;
        let service = process.files.service.clone();
        let shards = 0..process.lanes[0].host().map()?.placement.len() as ShardId;
        let end = |shard| Some((shard, process.read(shard, |it, _| it.files().log_end)?));
        let (ends, (done, mut result)) = (shards.filter_map(end).collect(), oneshot::channel());
        let ask = async move { drop(done.send(service.homes_in_doubt(&ends).await)) };
        self.spawn_file_task(id, ask.boxed());
        self.poll_files(id);
        self.run_until(10_000, |_| !result.is_empty());
        result.try_recv().ok()
    }

    /// Has every node that starts from now on keep its pieces in the bucket.
    pub fn switch_to_bucket(&mut self, bucket: super::SharedBucket) {
        self.setup.bucket = Some(bucket);
    }

    /// Empties the place of a node's pieces, and leaves the rest of its disk.
    pub fn empty_pieces(&mut self, id: NodeId) {
        self.disk(id).change_files(|files| files.clear()).ok();
    }

    /// Has the place of a node's pieces take no more of them, or with `is_read_only` delete none either.
    pub fn block_pieces(&mut self, id: NodeId, is_read_only: bool) {
        let sign = if is_read_only { READ_ONLY } else { AT_RESERVE };
        self.disk(id).change_files(|files| drop(files.insert(sign.into(), Bytes::new()))).ok();
    }

    /// The pieces on a node's disk, each with whether it is sound.
    pub fn pieces_on(&mut self, id: NodeId) -> Vec<(PieceName, bool)> {
        let files = self.disk(id).files();
        let check =
            |(path, bytes): (String, Bytes)| PieceName::at(&path).map(|it| (it, it.fits(&bytes)));
        files.into_iter().filter_map(check).collect()
    }

    /// Flips a bit in each piece on a node's disk.
    pub fn damage_pieces(&mut self, id: NodeId) {
        let flipped = self.disk(id).change_files(|files| {
            for (_, bytes) in files.iter_mut().filter(|(path, _)| PieceName::at(path).is_some()) {
                *bytes = [&[bytes[0] ^ 1], &bytes[1..]].concat().into();
            }
        });
        flipped.ok();
    }

    pub(super) fn start_files(&mut self, id: NodeId) -> Files {
        let config = Config {
            me: id % TWIN,
            disk: Arc::new(Pieces(self.disk(id).clone())),
            bucket: self.setup.bucket.as_ref().map(|it| it.path_from(id)),
            copy_bytes_per_s: self.setup.tuning.copy_bytes_per_s,
        };
        let effects = Arc::new(Effects::default());
        let service = FileService::start(config, effects.clone());
        let mut files = Files { service, bucket: None, tasks: Default::default(), effects };
        self.bucket_pace.iter().for_each(|pace| files.back_up(*pace));
        files
    }

    pub(super) fn give_files_the_map(&mut self, id: NodeId) {
        if let Some(process) = self.process(id)
            && let Some(map) = process.lanes[0].host().map()
        {
            process.files.service.set_map(map);
        }
    }

    pub(super) fn set_file_log_end(&mut self, id: NodeId, shard: ShardId, end: u64) {
        self.process(id).into_iter().for_each(|it| it.files.service.set_log_end(shard, end));
    }

    /// `done` is dropped if the node stops first.
    pub(super) fn run_file_task(
        &mut self,
        id: NodeId,
        task: Task,
        done: impl FnOnce(&mut Self, Result<Answer, Failure>) + Send + 'static,
    ) {
        let Some(Files { service, effects, .. }) = self.process(id).map(|it| &it.files) else {
            return;
        };
        let (running, effects) = (service.clone().run(task), effects.clone());
        let finish = move |result| effects.push(|world, _| done(world, result));
        self.spawn_file_task(id, running.map(finish).boxed());
    }

    /// Runs the node's file service until it has to wait, unless the node is frozen.
    pub(super) fn poll_files(&mut self, id: NodeId) {
        while let Some(process) = self.slot(id).process.as_mut().filter(|it| it.frozen.is_none()) {
            let Files { tasks, effects, .. } = &mut process.files;
            if let Some(effect) = effects.pop() {
                effect(self, id);
            } else if effects.is_woken.swap(false, Relaxed) {
                let waker = Waker::from(effects.clone());
                while tasks.poll_next_unpin(&mut Context::from_waker(&waker))
                    == Poll::Ready(Some(()))
                {}
            } else {
                return;
            }
        }
    }

    pub(super) fn spawn_file_task(&mut self, id: NodeId, task: BoxFuture<'static, ()>) {
        if let Some(process) = self.process(id) {
            process.files.tasks.push(task);
            process.files.effects.is_woken.store(true, Relaxed);
        }
    }

    pub(super) fn tell<T>(&mut self, id: NodeId, done: Sender<T>, result: T) {
        done.send(result).ok();
        self.poll_files(id);
    }

    fn work_on_pieces(&mut self, id: NodeId, run: Option<u64>, work: Box<dyn FnOnce() + Send>) {
        let wait_ms = 1 + self.slot(id).dragging.drag.disk_ms;
        self.after(wait_ms, move |world| {
            if world.process(id).map(|process| process.run) != run {
                return;
            }
            if world.disk(id).is_hung() {
                return world.after(20, move |world| world.work_on_pieces(id, run, work));
            }
            work();
            world.poll_files(id);
        });
    }

    fn call_for_piece(&mut self, (from, to): (NodeId, NodeId), call: Call, done: Sender<Reply>) {
        let frame = cbor::to_vec(&call);
        self.witness(&frame);
        self.cross((from, to), done, move |world, done| {
            let Some(Files { service, effects, .. }) = world.process(to).map(|it| &it.files) else {
                return world.tell(from, done, Reply::Failed);
            };
            let (service, effects) = (service.clone(), effects.clone());
            let answer = async move {
                let reply = service.answer(cbor::from_slice(&frame).expect("a call parses")).await;
                let arrive = move |world: &mut Self, done| world.tell(from, done, reply);
                effects.push(move |world, _| world.cross((to, from), done, arrive));
            };
            world.spawn_file_task(to, answer.boxed());
            world.poll_files(to);
        });
    }

    /// A partition holds it back for as long as the caller waits.
    fn cross(
        &mut self,
        (from, to): (NodeId, NodeId),
        done: Sender<Reply>,
        arrive: impl FnOnce(&mut Self, Sender<Reply>) + 'static,
    ) {
        let wait_ms =
            self.latency_ms(self.weather.late_inside) + self.slot(from).dragging.drag.delay_ms;
        self.after(wait_ms, move |world| match world.is_blocked(from, to) {
            true if done.is_closed() => {}
            true => world.after(50, move |world| world.cross((from, to), done, arrive)),
            false => arrive(world, done),
        });
    }
}

/// The pieces on a disk, which is copied, wiped and filled with them.
pub(super) struct Pieces(pub MemoryDisk);

impl Pieces {
    fn check(&self, sign: &str, fault: io::ErrorKind) -> io::Result<()> {
        self.0.file(sign).map_or(Ok(()), |_| Err(fault.into()))
    }

    fn set(&self, path: String, bytes: Bytes) -> io::Result<()> {
        self.0.change_files(|files| drop(files.insert(path, bytes))).map_err(|error| match error {
            DiskError::Full => io::ErrorKind::StorageFull.into(),
            error => io::Error::other(error),
        })
    }
}

impl PieceDisk for Pieces {
    fn write(&self, name: &PieceName, bytes: &Bytes) -> io::Result<()> {
        self.check(AT_RESERVE, io::ErrorKind::StorageFull)?;
        self.check(READ_ONLY, io::ErrorKind::ReadOnlyFilesystem)?;
        self.set(name.path(), bytes.clone())
    }

    fn read(&self, name: &PieceName) -> io::Result<Option<Bytes>> {
        Ok(self.0.file(&name.path()))
    }

    fn has(&self, names: &[PieceName]) -> io::Result<Vec<bool>> {
        Ok(names.iter().map(|name| self.0.file(&name.path()).is_some()).collect())
    }

    fn delete(&self, name: &PieceName) -> io::Result<()> {
        self.check(READ_ONLY, io::ErrorKind::ReadOnlyFilesystem)?;
        self.0.change_files(|files| drop(files.remove(&name.path()))).map_err(io::Error::other)
    }

    fn oldest(&self, shard: ShardId) -> io::Result<Vec<PieceName>> {
        let names = self.0.files().into_keys().filter_map(|path| PieceName::at(&path));
        Ok(names.filter(|name| name.shard == shard).take(5).collect())
    }

    fn mark(&self, shard: ShardId) -> io::Result<u64> {
        // Marks are only compared, so their values can't change a run.
        static MARKS: AtomicU64 = AtomicU64::new(0);
        let path = format!("{shard}/mark");
        if let Some(mark) = self.0.file(&path).and_then(|it| it[..].try_into().ok()) {
            return Ok(u64::from_be_bytes(mark));
        }
        let mark = MARKS.fetch_add(1, Relaxed);
        self.set(path, mark.to_be_bytes().to_vec().into()).map(|()| mark)
    }

    fn progress(&self, shard: ShardId) -> Progress {
        let saved = self.0.file(&shard.to_string()).and_then(|it| cbor::from_slice(&it).ok());
        saved
            .map(|(held, scrubbed, bucket, lost)| Progress { held, scrubbed, bucket, lost })
            .unwrap_or_default()
    }

    fn save_progress(&self, shard: ShardId, progress: Progress) -> io::Result<()> {
        self.set(
            shard.to_string(),
            cbor::to_vec(&(progress.held, progress.scrubbed, progress.bucket, progress.lost))
                .into(),
        )
    }
}
