//! What an aged store costs to start, to read and to copy.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternpost_client::{ChatEvent, ChatRef, Client, Content, Event, SendStatus};
use lanternpost_devcluster::LocalCluster;
use lanternpost_server::{Tuning, bytes_under};
use lanternpost_wire::ChatId;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::{Aged, MB, PATIENCE, files, forget, io_figure, load, used};
use crate::nodes::Local;
use crate::scenario::Findings;
use crate::workload::Workload;

/// What a node misses while it is away: this many messages of this size.
const MISSED: (usize, usize) = (400, 50_000);

#[derive(clap::Args)]
pub(super) struct MeasureArgs {
    /// The folder that `aged make` filled.
    dir: PathBuf,
    /// Before reading, lets the nodes work until they have written nothing for two seconds. A store
    /// that an older version made is migrated in that time.
    #[arg(long)]
    rest: bool,
    /// Also plays this workload, and meanwhile times pages of history that are only on the disk.
    #[arg(long, value_name = "WORKLOAD")]
    load: Option<PathBuf>,
    /// Sets each node's memory budget, for this and later runs.
    #[arg(long, value_parser = clap::value_parser!(u64).range(64..))]
    memory_mib: Option<u64>,
    /// Moves the nodes to this control group once they have started. Its limit on memory then covers
    /// the system's cache of their files too.
    #[arg(long, value_name = "DIR", conflicts_with = "copies")]
    cgroup: Option<PathBuf>,
    /// On three nodes: also keeps one away for longer than the log lasts, and then wipes it.
    #[arg(long)]
    copies: bool,
    /// How fast each node may send those copies.
    #[arg(long, default_value_t = Tuning::default().copy_bytes_per_s >> 20)]
    copy_mib_per_s: u64,
}

impl MeasureArgs {
    pub async fn run(self) -> Result<Findings> {
        let (aged, mut found) = (Aged::load(&self.dir)?, Findings::default());
        ensure!(!self.copies || aged.nodes == 3, "--copies needs a store of three nodes");
        let workload = self.load.as_deref().map(|path| Workload::load(path, None)).transpose()?;
        let start = || Local::start(&std::env::current_exe()?, Some(&self.dir), 0, |_| ());
        if let Some(memory_mib) = self.memory_mib {
            let cluster = &mut start()?.cluster;
            cluster.stop_all()?;
            for node in 0..aged.nodes {
                cluster.configure(node, |settings| settings.limits.memory_mib = memory_mib)?;
            }
        }
        evict(&self.dir);
        let began = Instant::now();
        let mut local = start()?;
        let cluster = &mut local.cluster;
        found.note("start_ms", began.elapsed().as_secs_f64() * 1e3);
        let process = PathBuf::from(format!("/proc/{}", cluster.nodes()[0].pid));
        found.note("start_read_mb", io_figure(&process, "rchar")? as f64 / MB);
        found.note("start_memory_mb", cluster.usage(0).memory_bytes as f64 / MB);
        if let Some(members) = self.cgroup.as_ref().map(|dir| dir.join("cgroup.procs")) {
            let mut pids = cluster.nodes().iter().map(|node| node.pid.to_string());
            ensure!(members.exists(), "there is no {}", members.display());
            pids.try_for_each(|pid| fs::write(&members, pid))
                .with_context(|| format!("cannot write {}", members.display()))?;
        }
        if self.rest {
            rest(cluster, &mut found).await?;
        }
        found.note("stored_mb", bytes_under(&cluster.nodes()[0].data.join("state")) as f64 / MB);

        let figures = |cluster: &LocalCluster| {
            let of = |figure| used(cluster, &["page", "read"], figure);
            anyhow::Ok([of("syscr")?, of("rchar")?, of("read_bytes")?])
        };
        evict(&self.dir);
        let (before, began) = (figures(cluster)?, Instant::now());
        let mut readers = Vec::new();
        for (reader, chats) in aged.readers.iter().enumerate() {
            readers.push(catch_up(&self.dir, reader, chats, &mut found).await?);
        }
        let messages = aged.readers.iter().flatten().map(|(_, count)| *count as f64).sum::<f64>();
        found.note("messages_read", messages);
        found.note("read_in_s", began.elapsed().as_secs_f64());
        let names = ["reads_per_message", "read_bytes_per_message", "disk_bytes_per_message"];
        for ((name, after), before) in names.into_iter().zip(figures(cluster)?).zip(before) {
            found.note(name, (after - before) / messages);
        }
        found.note("peak_memory_mb", cluster.usage(0).peak_memory_bytes as f64 / MB);
        if let Some(workload) = &workload {
            let mut secrets = Vec::new();
            for (reader, _home) in &readers {
                secrets.push(reader.secrets().await?);
            }
            load::measure(&mut local, workload, (&aged, secrets), &mut found).await?;
        }
        let cluster = &mut local.cluster;
        if self.copies
            && let Some((reader, _home)) = readers.first()
        {
            retune(cluster, self.copy_mib_per_s.saturating_mul(1 << 20))?;
            absence(cluster, reader, &mut found).await?;
            rebuild(cluster, &mut found)?;
        }
        cluster.stop_all()?;
        Ok(found)
    }
}

/// Wakes a reader, and checks every message that it shows.
pub(crate) async fn catch_up(
    dir: &Path,
    reader: usize,
    chats: &[(ChatId, u64)],
    found: &mut Findings,
) -> Result<(Client, TempDir)> {
    let home = TempDir::with_prefix_in("reader-", dir)?;
    let mut options = Aged::reader(dir, reader, home.path())?;
    options.config.keep_messages = Some(0);
    // For each conversation, how many messages were right, and how many were not.
    let shown = Arc::new(Mutex::new(BTreeMap::from_iter(chats.iter().map(|it| (it.0, (0, 0))))));
    let counts = shown.clone();
    let client = Client::open(options, move |event| {
        if let Event::Chat(ChatEvent::Message(message)) = event
            && let Some((right, wrong)) = counts.lock().get_mut(&message.chat)
        {
            let is_right = message.content.text() == Some(&Aged::text(message.chat, *right));
            *if is_right { right } else { wrong } += 1;
        }
    })?;
    let client = client.with_timeout(PATIENCE);
    client.sync().await?;
    let is_whole = chats.iter().all(|(chat, count)| shown.lock()[chat] == (*count, 0));
    found.check("real devices show every message of their year, in order", is_whole);
    Ok((client, home))
}

async fn rest(cluster: &LocalCluster, found: &mut Findings) -> Result<()> {
    const QUIET: Duration = Duration::from_secs(2);
    let (began, mut written) = (Instant::now(), 0.0);
    loop {
        let rested = began.elapsed();
        tokio::time::sleep(QUIET).await;
        let before = std::mem::replace(&mut written, used(cluster, &["state", "bulk"], "wchar")?);
        // Waking another thread counts as a write too.
        if written - before < 0.01 * MB {
            found.note("at_rest_after_s", rested.as_secs_f64());
            found.note("written_until_rest_mb", written / MB);
            return Ok(());
        }
    }
}

/// Starts the nodes again, with so short a log that a brief absence needs a copy.
fn retune(cluster: &mut LocalCluster, copy_bytes_per_s: u64) -> Result<()> {
    cluster.stop_all()?;
    let (retain_log_bytes, flush_every_ms) = (1 << 20, 500);
    let tuning = Tuning { retain_log_bytes, flush_every_ms, copy_bytes_per_s, ..Tuning::default() };
    for node in 0..3 {
        cluster.configure(node, |settings| settings.tuning = tuning.clone())?;
    }
    cluster.restart_all()?;
    cluster.wait_ready(PATIENCE)?;
    cluster.wait_settled(PATIENCE)
}

/// Keeps the last node away while more is written than the others keep in their logs.
async fn absence(cluster: &mut LocalCluster, writer: &Client, found: &mut Findings) -> Result<()> {
    cluster.stop(2)?;
    let own = ChatRef::Account(writer.secrets().await?.account);
    for _ in 0..MISSED.0 {
        let sent = writer.send(own.clone(), Content::Bytes(vec![0; MISSED.1])).await?;
        ensure!(sent.status == SendStatus::Saved, "a send ended as {:?}", sent.status);
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    let (copied, _) = return_of_last_node(cluster)?;
    found.note("copied_for_each_byte_missed", copied / (MISSED.0 * MISSED.1) as f64);
    Ok(())
}

fn rebuild(cluster: &mut LocalCluster, found: &mut Findings) -> Result<()> {
    cluster.wipe(2)?;
    evict(cluster.dir());
    let (copied, took) = return_of_last_node(cluster)?;
    found.note("rebuild_mb_per_s", copied / MB / took.as_secs_f64());
    Ok(())
}

/// Starts it, and gives the bytes that the others copied and the time until the cluster was whole.
pub(crate) fn return_of_last_node(cluster: &mut LocalCluster) -> Result<(f64, Duration)> {
    let copied = |cluster: &LocalCluster| {
        let reports = cluster.status()?.nodes.into_iter().filter_map(|node| node.report);
        anyhow::Ok(reports.map(|report| report.status.copied_bytes as f64).sum::<f64>())
    };
    let (before, began) = (copied(cluster)?, Instant::now());
    cluster.restart(cluster.nodes().len() - 1)?;
    cluster.wait_ready(PATIENCE)?;
    cluster.wait_settled(PATIENCE)?;
    Ok((copied(cluster)? - before, began.elapsed()))
}

/// Drops a folder's files from the system's cache.
fn evict(dir: &Path) {
    for file in files(dir) {
        file.sync_data().ok();
        forget(&file);
    }
}
