//! The threads of a node's [`FileService`] and [`BucketService`]. A lane only passes pieces on, by reference.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::BoxFuture;
use lanternpost_backup::Op;
use lanternpost_bucket::{BucketService, Site};
use lanternpost_files::{Call, Config, FileService, Reply, Runtime, Task};
use lanternpost_node::{Inquiry, LedgerResult, NodeLane};
use lanternpost_replica::{NodeId, NodeInfo, ShardId};
use lanternpost_store::{FileLog, Outcome};
use lanternpost_wire::{Answer, Failure};
use tokio::runtime::Handle;

use super::piece_links::{self, PieceLinks};
use super::socket::Accepted;
use super::{Shared, disk_threads, input, inquiries, process};
use crate::control;
use crate::pieces::S3Bucket;
use crate::pki::Keys;

/// A running file service.
pub(super) struct Files {
    pub service: Arc<FileService>,
    pub bucket: Arc<BucketService>,
    threads: tokio::runtime::Runtime,
    /// Only its blocking threads are used, for the bucket's passes over whole shards.
    _upkeep: tokio::runtime::Runtime,
}

impl Files {
    pub fn start(
        shared: &Arc<Shared>,
        keys: &Arc<Keys>,
        cluster_key: &[u8],
        cpus: usize,
    ) -> Result<Self> {
        let threads = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(cpus.div_ceil(4).min(4))
            .thread_name("files")
            .on_thread_start(|| process::yield_cpu(process::FEEDER_NICENESS))
            .enable_all()
            .build()?;
        // Those threads start these, which inherit their niceness. Packs stay there, since a backup must keep up.
        let upkeep = tokio::runtime::Builder::new_current_thread()
            .thread_name("bucket")
            .on_thread_start(|| {
                process::yield_cpu(process::UPKEEP_NICENESS - process::FEEDER_NICENESS);
            })
            .build()?;
        let settings = &shared.settings;
        let disk = settings.files.folder(&settings.data);
        disk.tidy()
            .with_context(|| format!("can't use the files in {}", settings.data.display()))?;
        let bucket =
            settings.files.s3.as_ref().map(|s3| S3Bucket::open(s3, cluster_key)).transpose()?;
        let config = Config {
            me: settings.node.id,
            disk: Arc::new(disk),
            bucket: bucket.map(|bucket| Arc::new(bucket) as _),
            copy_bytes_per_s: settings.tuning.copy_bytes_per_s,
        };
        let links = Arc::new(PieceLinks::new(keys)?);
        let offloading_to = |pool: &tokio::runtime::Runtime| {
            let (handle, pool) = (threads.handle().clone(), pool.handle().clone());
            Arc::new(Threads { shared: shared.clone(), handle, pool, links: links.clone() })
        };
        let service = FileService::start(config, offloading_to(&threads));
        let runtime = offloading_to(&upkeep);
        let mut pace = settings.limits.bucket_pace();
        if shared.faults.borrow().hurries_bucket {
            (pace.pack_ms, pace.fold_ms, pace.folds_per_copy) = (200, 1_000, 2);
            (pace.settle_ms, pace.trim_ms) = (500, 500);
        }
        let bucket = BucketService::new(lanternpost_bucket::Config {
            site: runtime.clone(),
            runtime,
            files: settings.files.are_backed_up().then(|| service.clone()),
            copy_bytes_per_s: settings.tuning.copy_bytes_per_s,
            pace,
        });
        threads.spawn(bucket.clone().run());
        Ok(Self { service, bucket, threads, _upkeep: upkeep })
    }

    /// Does a gateway's task.
    pub fn run(&self, task: Task, done: impl FnOnce(Result<Answer, Failure>) + Send + 'static) {
        let running = self.service.clone().run(task);
        self.threads.spawn(async { done(running.await) });
    }

    /// Takes over a peer's connection.
    pub fn serve(&self, shared: Arc<Shared>, peer: NodeId, tls: Accepted) {
        self.threads.spawn(piece_links::serve(shared, self.service.clone(), peer, tls));
    }
}

struct Threads {
    shared: Arc<Shared>,
    handle: Handle,
    /// Where work goes that waits for the disk.
    pool: Handle,
    links: Arc<PieceLinks>,
}

impl Site for Threads {
    fn visit(&self, act: Arc<dyn Fn(&mut NodeLane) + Send + Sync>) {
        for lane in &self.shared.lanes {
            let act = act.clone();
            lane.mailbox.send(input::Input::Visit(Box::new(move |node| act(node))));
        }
    }

    fn ask(&self, place: &str, op: Op, patience_ms: u64) -> BoxFuture<'_, LedgerResult> {
        let store = self.shared.ledger.store(place);
        Box::pin(async move { store?.run_within(op, Duration::from_millis(patience_ms)).await })
    }
}

impl Runtime for Threads {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.handle.spawn(task);
    }

    fn sleep(&self, ms: u64) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(Duration::from_millis(ms)))
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        let shared = self.shared.clone();
        self.pool.spawn_blocking(move || {
            disk_threads::act_out_disk_delay(&shared);
            work();
        });
    }

    fn call(&self, peer: NodeInfo, call: Call) -> BoxFuture<'_, Reply> {
        Box::pin(async move {
            let reply = self.links.call(&self.shared, &peer, &call).await;
            let note =
                |error: &_| tracing::debug!("no piece from or to node {}: {error:#}", peer.id);
            reply.inspect_err(note).unwrap_or(Reply::Failed)
        })
    }

    fn is_cut_from(&self, peer: NodeId) -> BoxFuture<'_, bool> {
        let look = input::visit(&self.shared, move |node| node.host().is_cut_from(peer));
        Box::pin(async { look.await.unwrap_or(false) })
    }

    fn file_log(&self, shard: ShardId, after: u64) -> BoxFuture<'_, Option<FileLog>> {
        Box::pin(async move {
            let reply =
                inquiries::inquire(&self.shared, vec![Inquiry::AnyFileLog(shard, after)]).await;
            let Ok(control::Reply::Outcomes(mut outcomes, ..)) = reply else { return None };
            let Some(Ok(Outcome::FileLog(page))) = outcomes.pop() else { return None };
            Some(page)
        })
    }
}
