//! A cluster's history moves to a bucket. The bucket then falls silent, a node is rebuilt, and all nodes are
//! lost and restored. That is played on half a year, and on a whole year of the same conversations.

mod load;
mod s3;

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternpost_client::{ChatRef, Client, Options, Secrets, SendStatus, SignUp};
use lanternpost_devcluster::LocalCluster;
use lanternpost_server::{Tuning, bytes_under};
use lanternpost_wire::Body;
use tempfile::TempDir;
use tokio::task::block_in_place;

use self::load::{Cost, Load};
use self::s3::S3Server;
use super::probe::Holder;
use super::{Findings, NODES, Scale};
use crate::aged::{self, Aged, MB, MakeArgs, Pager};
use crate::nodes::Local;
use crate::report::Spread;

/// The year, which is about 10 GB.
const RECORDS: usize = 32_000_000;
const SHARDS: u16 = 24;
const BUCKET_DELAY: Duration = Duration::from_millis(30);
const PATIENCE: Duration = Duration::from_secs(900);
/// While the year moves, the disks keep it this long, and copies go this fast.
const HURRY: (u64, u64) = (1_000, 4 << 30);
/// For how long a rebuild of all history is watched.
const SAMPLE: Duration = Duration::from_secs(8);
const DAY_MS: u64 = 24 * 3_600_000;
/// What a node holds at the target: a year of history, and besides that its accounts, their year of facts and
/// secrets, and two days' messages.
const TARGET_BYTES: (f64, f64) = (5.5e12, 17e9 + 200e9 + 30e9);
const FIFTH_MORE: f64 = 1.2;

/// What one node has read before it served, and how long that took.
#[derive(Clone, Copy)]
struct Return {
    bytes: f64,
    secs: f64,
}

struct Story {
    local: Local,
    s3: S3Server,
    aged: Aged,
    history_bytes: f64,
    scale: Scale,
    found: Findings,
    dir: TempDir,
}

pub(super) async fn run(scale: Scale) -> Result<Findings> {
    let records = scale.of(RECORDS) as u64;
    let make = |share| async move {
        let dir = TempDir::with_prefix("lanternpost-lab-")?;
        let args = MakeArgs::part_of_year(dir.path().into(), records, share, SHARDS);
        let runtime = tokio::runtime::Handle::current();
        tokio::task::spawn_blocking(move || runtime.block_on(args.run())).await??;
        anyhow::Ok(dir)
    };
    let began = Instant::now();
    let (half, whole) = tokio::try_join!(make(0.5), make(1.0))?;
    let mut found = Findings::default();
    found.note("made_in_s", began.elapsed().as_secs_f64());

    let mut story = Story::begin(half, scale).await?;
    let rates = block_in_place(|| story.bulk_rates()).context("before any history had moved")?;
    let small = story.move_and_return().await?;
    found.add("half", story.end()?);

    let mut story = Story::begin(whole, scale).await?;
    let (large, history_bytes) = (story.move_and_return().await?, story.history_bytes);
    story.read_cold_pages().await.context("while reading old pages")?;
    story.lose_bucket().await.context("while the bucket was silent")?;
    let (dir, chats) = (story.dir.path(), &story.aged.readers[0]);
    aged::catch_up(dir, 0, chats, &mut story.found).await?.0.close().await;
    found.add("whole", story.end()?);

    for (nth, (what, goal_minutes)) in
        [("rebuild", 10.0), ("restore", 30.0)].into_iter().enumerate()
    {
        let (share, bytes_per_s) = (large[nth].bytes / history_bytes, rates[nth]);
        let minutes =
            (large[nth].secs + (share * TARGET_BYTES.0 + TARGET_BYTES.1) / bytes_per_s) / 60.0;
        found.note(format!("{what}_mb_per_s"), bytes_per_s / MB);
        found.note(format!("{what}_at_target_minutes"), minutes);
        found
            .check(format!("a {what} reads a tenth of the history before it serves"), share <= 0.1);
        found.check(
            format!("a {what} reads at most a fifth more for twice the history"),
            large[nth].bytes <= FIFTH_MORE * small[nth].bytes,
        );
        found.check(
            format!("a {what} at the target takes {goal_minutes} minutes at this rate"),
            minutes <= goal_minutes,
        );
    }
    Ok(found)
}

impl Story {
    /// Starts the nodes and the bucket, and the first backup.
    async fn begin(dir: TempDir, scale: Scale) -> Result<Self> {
        let local = Local::start(&std::env::current_exe()?, Some(dir.path()), 0, |_| ())?;
        let history_bytes =
            bytes_under(&local.cluster.nodes()[0].data.join("state/history")) as f64;
        let (s3, aged) = (S3Server::start(dir.path(), BUCKET_DELAY)?, Aged::load(dir.path())?);
        let mut story =
            Self { local, s3, aged, history_bytes, scale, found: Findings::default(), dir };
        story.found.note("history_mb", history_bytes / MB);
        story.back_up().await.context("in the first backup")?;
        Ok(story)
    }

    /// How fast a rebuild and a restore go. Once history has moved, they are too short to tell.
    fn bulk_rates(&mut self) -> Result<[f64; 2]> {
        tracing::info!("next: a restore and a rebuild of all history");
        restart_with(&mut self.local.cluster, HURRY.1)?;
        self.local.cluster.operator().back_up_continuously(&self.s3.access, &mut |_| Ok(()))?;
        let all = self.lose_all("unmoved_restore")?;

        let (last, cluster) = (live(&self.local.cluster).end - 1, &mut self.local.cluster);
        cluster.wait_settled(PATIENCE)?;
        cluster.wipe(last)?;
        cluster.restart(last)?;
        let (began, mut latest) = (Instant::now(), (Instant::now(), 0));
        let mut first = began;
        while first.elapsed() < SAMPLE && (latest.1 as f64) < 0.9 * self.history_bytes {
            let reports = cluster.status()?.nodes.into_iter().filter_map(|node| node.report);
            latest = (Instant::now(), reports.map(|it| it.status.copied_bytes).sum());
            first = if latest.1 == 0 { latest.0 } else { first };
            ensure!(began.elapsed() < PATIENCE, "the rebuild does not begin");
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok([latest.1 as f64 / (latest.0 - first).as_secs_f64(), all.bytes / all.secs])
    }

    /// A rebuild and a restore, once history has moved.
    async fn move_and_return(&mut self) -> Result<[Return; 2]> {
        block_in_place(|| self.move_history()).context("while history moved")?;
        let rebuild = self.rebuild().await.context("in the rebuild")?;
        Ok([rebuild, self.restore().await.context("in the restore")?])
    }

    fn end(mut self) -> Result<Findings> {
        let (cluster, mut budget_mib) = (&mut self.local.cluster, 0);
        cluster
            .configure(live(cluster).start, |settings| budget_mib = settings.limits.memory_mib)?;
        let peaks = (0..live(cluster).end).map(|it| cluster.usage(it).peak_memory_bytes);
        let peak_bytes = peaks.max().unwrap_or(0);
        self.found.note("peak_memory_mb", peak_bytes as f64 / MB);
        self.found
            .check("each node's memory stays within its budget", peak_bytes <= budget_mib << 20);
        cluster.stop_all()?;
        Ok(self.found)
    }

    async fn load(&self, what: &str) -> Result<Load> {
        tracing::info!("next: {what}");
        Load::set_up(&self.local.file, self.scale).await
    }

    fn note_cost(&mut self, what: &str, Cost { calm, during }: Cost) {
        self.found.note(format!("{what}_calm_p99_ms"), calm.p99_ms);
        self.found.note(format!("{what}_p99_ms"), during.p99_ms);
        let claim = format!("messages' p99 is at most a fifth more during the {what}");
        self.found.check(claim, during.p99_ms <= FIFTH_MORE * calm.p99_ms);
    }

    /// The first backup begins, at its usual pace.
    async fn back_up(&mut self) -> Result<()> {
        block_in_place(|| self.local.cluster.operator().keep_ledger_in(&self.s3.access))?;
        let playing = self.load("a backup").await?.play_calm().await?;
        block_in_place(|| self.local.cluster.operator().name_ledger_in(&self.s3.access, true))?;
        playing.last_phase_ends().await;
        let cost = playing.end(&mut self.found).await?;
        self.note_cost("backup", cost);
        Ok(())
    }

    fn move_history(&mut self) -> Result<()> {
        tracing::info!("next: history moves");
        let (cluster, began) = (&mut self.local.cluster, Instant::now());
        let keep = |cluster: &LocalCluster, wait_ms| {
            cluster.operator().keep_history_in(&self.s3.access, (true, wait_ms), &mut |_| Ok(()))
        };
        restart_with(cluster, HURRY.1)?;
        keep(cluster, HURRY.0)?;
        let mut moved_bytes = 0;
        loop {
            std::thread::sleep(Duration::from_millis(3 * HURRY.0));
            let old = cluster.status()?.old_history.context("no shard has a leader")?;
            let has_rested = std::mem::replace(&mut moved_bytes, old.moved_bytes) == moved_bytes;
            if has_rested && moved_bytes > 0 && old.waiting_bytes + old.unknown_shards as u64 == 0 {
                break;
            }
            ensure!(began.elapsed() < PATIENCE, "it has not ended: {old}");
        }
        keep(cluster, DAY_MS)?;
        self.found.note("moved_mb", moved_bytes as f64 / MB);
        self.found.note("moved_in_s", began.elapsed().as_secs_f64());
        restart_with(cluster, Tuning::default().copy_bytes_per_s)
    }

    async fn pager(&self) -> Result<Pager> {
        let mut readers = Vec::new();
        for nth in 0..self.aged.readers.len() {
            let home = TempDir::with_prefix("lanternpost-lab-device-")?;
            let options = Aged::reader(self.local.cluster.dir(), nth, home.path())?;
            let reader = Client::open(Options { online: false, ..options }, drop)?;
            readers.push(reader.secrets().await?);
            reader.close().await;
        }
        let (cluster, chats) = (self.local.file.clone(), self.aged.readers.clone());
        Ok(Pager { cluster, histories: [].into(), readers, chats })
    }

    /// Meanwhile a device asks for all of its longest conversation.
    async fn lose_bucket(&mut self) -> Result<()> {
        let Pager { readers, chats, .. } = self.pager().await?;
        let &(chat, messages) = chats[0].iter().max_by_key(|it| it.1).context("no conversation")?;
        let mut holder = self.sign_in(&readers[0]).await?;
        let playing = self.load("the bucket's outage").await?.play_calm().await?;
        self.s3.bucket.is_silent.store(true, Relaxed);
        let reading = tokio::spawn(async move { holder.entries(chat).await });
        playing.last_phase_ends().await;
        let has_waited = !reading.is_finished();
        self.s3.bucket.is_silent.store(false, Relaxed);
        let cost = playing.end(&mut self.found).await?;
        self.note_cost("outage", cost);
        let entries = reading.await??.len() as u64;
        self.found.check("old history waits for the bucket", has_waited);
        self.found.check("old history is whole once the bucket is back", entries >= messages);
        Ok(())
    }

    async fn sign_in(&self, secrets: &Secrets) -> Result<Holder> {
        Holder::sign_in(&self.local.file, 0, secrets.account, secrets.keyring.keys()).await
    }

    async fn read_cold_pages(&mut self) -> Result<()> {
        let pager = self.pager().await?;
        let load = self.load("cold pages").await?;
        let crowd = load.crowd.clone();
        let playing = load.play_calm().await?;
        let pages = Spread::of(pager.run(crowd, 1).await?);
        playing.end(&mut self.found).await?;
        self.found.note("cold_pages", pages.count as f64);
        self.found.note("cold_page_p50_ms", pages.p50_ms);
        self.found.note("cold_page_p99_ms", pages.p99_ms);
        let goal_ms = 2.0 * BUCKET_DELAY.as_millis() as f64 + 20.0;
        self.found.check("a cold page's p99 is two round trips and 20 ms", pages.p99_ms <= goal_ms);
        Ok(())
    }

    async fn rebuild(&mut self) -> Result<Return> {
        let load = self.load("a rebuild").await?;
        let last = live(&self.local.cluster).end - 1;
        self.local.cluster.stop(last)?;
        self.local.cluster.wipe(last)?;
        let playing = load.play_calm().await?;
        let (bytes, took) = block_in_place(|| aged::return_of_last_node(&mut self.local.cluster))?;
        let cost = playing.end(&mut self.found).await?;
        self.note_cost("rebuild", cost);
        Ok(self.note_return("rebuild", Return { bytes, secs: took.as_secs_f64() }))
    }

    fn note_return(&mut self, what: &str, it: Return) -> Return {
        self.found.note(format!("{what}_read_mb"), it.bytes / MB);
        self.found.note(format!("{what}_s"), it.secs);
        it
    }

    /// All nodes die while a device sends one message after another.
    async fn restore(&mut self) -> Result<Return> {
        tracing::info!("next: a restore");
        let sender = Client::open(Options::memory(self.local.file.clone()), drop)?;
        let own = ChatRef::Account(sender.sign_up(SignUp::new("last", "lab")).await?.account);
        let (secrets, began, mut saved) = (sender.secrets().await?, Instant::now(), Vec::new());
        while began.elapsed() < Duration::from_millis(3_500) {
            let sent = sender.send(own.clone(), "still here".into()).await?;
            ensure!(sent.status == SendStatus::Saved, "a send ended as {:?}", sent.status);
            saved.push((sent, Instant::now()));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let lost = Instant::now();
        sender.set_online(false);
        let back = block_in_place(|| self.lose_all("restore"))?;
        sender.close().await;
        let entries = self.sign_in(&secrets).await?.entries(saved[0].0.chat).await?;
        let first_lost = saved
            .get(entries.iter().filter(|it| matches!(it.entry.body, Body::Message { .. })).count());
        let lost_s = first_lost.map_or(0.0, |it| (lost - it.1).as_secs_f64());
        self.found.note("messages_lost_s", lost_s);
        self.found.check("a loss of all nodes costs at most 2 s of messages", lost_s <= 2.0);
        Ok(back)
    }

    /// Kills every node, and restores the cluster from the bucket.
    fn lose_all(&mut self, what: &str) -> Result<Return> {
        let (cluster, bucket) = (&mut self.local.cluster, &self.s3.bucket);
        cluster.kill_together(&Vec::from_iter(live(cluster)))?;
        let counts = || [&bucket.given_bytes, &bucket.requests].map(|it| it.load(Relaxed) as f64);
        let (lost, before) = (Instant::now(), counts());
        cluster.restore_from(Path::new(&self.s3.access.place().text()))?;
        self.found.note(format!("{what}_loading_s"), lost.elapsed().as_secs_f64());
        cluster.wait_ready(PATIENCE)?;
        let (secs, [bytes, requests]) = (lost.elapsed().as_secs_f64(), counts());
        self.found.note(format!("{what}_requests"), requests - before[1]);
        Ok(self.note_return(what, Return { bytes: (bytes - before[0]) / NODES as f64, secs }))
    }
}

/// Each restore replaces all nodes.
fn live(cluster: &LocalCluster) -> std::ops::Range<usize> {
    cluster.nodes().len() - NODES..cluster.nodes().len()
}

fn restart_with(cluster: &mut LocalCluster, copy_bytes_per_s: u64) -> Result<()> {
    cluster.stop_all()?;
    for node in live(cluster) {
        cluster.configure(node, |settings| settings.tuning.copy_bytes_per_s = copy_bytes_per_s)?;
    }
    cluster.restart_all()?;
    cluster.wait_ready(PATIENCE)?;
    cluster.wait_settled(PATIENCE)
}
