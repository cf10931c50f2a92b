//! An aged store under live load, while its readers turn to pages that are only on the disk.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use lanternpost_client::{Failover, Secrets};
use lanternpost_wire::{Answer, ChatId, ClusterFile, End, Filter, Read, Request};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Aged, MB, files, forget, used};
use crate::Micros;
use crate::driver::{self, Crowd};
use crate::fleet::Fleet;
use crate::nodes::Local;
use crate::report::{Report, Spread};
use crate::scenario::{Findings, probe::Holder};
use crate::schedule::Schedule;
use crate::workload::Workload;

/// About a screenful.
const PAGE_ENTRIES: u64 = 50;
const PAGE_GAP: Duration = Duration::from_millis(25);

/// Plays `workload`, and times pages after its first phase.
pub(super) async fn measure(
    local: &mut Local,
    workload: &Workload,
    (aged, readers): (&Aged, Vec<Secrets>),
    found: &mut Findings,
) -> Result<()> {
    let (cluster, mut fleet) = (local.file.clone(), Fleet::solo());
    let options = |_| driver::device_options(&cluster, Failover::Standby);
    let schedule = Schedule::of(workload);
    let crowd = Crowd::new(schedule, driver::shaping(workload), &mut fleet, options).await?;
    crowd.set_up(&mut fleet).await?;

    let nodes = local.cluster.nodes().iter();
    let histories = nodes.map(|node| node.data.join("state/history")).collect();
    let pager = Pager { cluster, histories, readers, chats: aged.readers.clone() };
    let figures = |local: &Local| {
        let of = |threads, figure| used(&local.cluster, threads, figure);
        anyhow::Ok([
            of(&["core"], "read_bytes")?,
            of(&["bulk"], "rchar")?,
            of(&["bulk"], "wchar")?,
            of(&["state"], "wchar")?,
        ])
    };
    crowd.start(&mut fleet, None).await?;
    let (before, began) = (figures(local)?, Instant::now());
    let pages = tokio::spawn(pager.run(crowd.clone(), workload.seed.cast_unsigned()));
    let record = driver::conclude(&crowd, &mut fleet, local, crowd.play()).await?;
    let names = [
        "core_disk_mb_per_s",
        "scrub_and_compaction_read_mb_per_s",
        "compaction_write_mb_per_s",
        "flush_and_regroup_write_mb_per_s",
    ];
    for ((name, after), before) in names.into_iter().zip(figures(local)?).zip(before) {
        found.note(name, (after - before) / MB / began.elapsed().as_secs_f64());
    }

    let pages = Spread::of(pages.await??);
    found.note("cold_pages", pages.count as f64);
    found.note("cold_page_p50_ms", pages.p50_ms);
    found.note("cold_page_p99_ms", pages.p99_ms);
    found.note("cold_page_max_ms", pages.max_ms);
    let report = Report::of(&record);
    tracing::info!("{report}");
    found.check("the live load is all delivered, once and in order", report.is_clean());
    found.note("generator_lag_p99_ms", report.generator_lag.p99_ms);
    if let Some(phase) = report.phases.last() {
        found.note("live_p50_ms", phase.delivery.p50_ms);
        found.note("live_p99_ms", phase.delivery.p99_ms);
    }
    found.note("peak_memory_under_load_mb", local.cluster.usage(0).peak_memory_bytes as f64 / MB);
    Ok(())
}

pub(crate) struct Pager {
    pub cluster: ClusterFile,
    /// Each node's folder of history.
    pub histories: Arc<[PathBuf]>,
    pub readers: Vec<Secrets>,
    pub chats: Vec<Vec<(ChatId, u64)>>,
}

impl Pager {
    /// The time that each page took, refusals included. Each is of a random place in the year.
    pub async fn run(self, crowd: Arc<Crowd>, seed: u64) -> Result<Vec<Micros>> {
        let (clock, ends_us) = (&crowd.stage.clock, &crowd.stage.schedule.phase_ends_us);
        let (mut holders, mut chats) = (Vec::new(), Vec::new());
        for (nth, (reader, own)) in self.readers.iter().zip(&self.chats).enumerate() {
            let keys = reader.keyring.keys();
            holders.push(Holder::sign_in(&self.cluster, nth, reader.account, keys).await?);
            let long = own.iter().filter(|(_, messages)| *messages > PAGE_ENTRIES);
            chats.extend(long.map(|&(chat, messages)| (nth, chat, messages)));
        }
        let (mut rng, mut times_us) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        clock.sleep_until(ends_us.first().copied().unwrap_or(0)).await;
        while ends_us.last().is_some_and(|end_us| clock.now_us() < *end_us) {
            let &(reader, chat, messages) = chats.choose_weighted(&mut rng, |it| it.2)?;
            let until = rng.random_range(PAGE_ENTRIES..=messages);
            let histories = self.histories.clone();
            tokio::task::spawn_blocking(move || histories.iter().for_each(|it| uncache(it)))
                .await?;
            let (from, filter, limit) = (End::Newest, Filter::All, PAGE_ENTRIES as u32);
            let read = Read { chat, after: 0, until, from, filter, limit, bytes: None };
            let began_us = clock.now_us();
            let answer = holders[reader].ask(Request::Read(read)).await?;
            times_us.push(clock.now_us() - began_us);
            let places = until - PAGE_ENTRIES + 1..=until;
            match answer {
                Answer::Page(page) if page.entries.iter().map(|it| it.seq).eq(places) => {}
                _ => bail!("the page of {chat} up to {until} is not whole"),
            }
            tokio::time::sleep(PAGE_GAP).await;
        }
        Ok(times_us)
    }
}

/// History is synced as it is written, so this waits for no write.
fn uncache(history: &Path) {
    files(history).for_each(|file| forget(&file));
}
