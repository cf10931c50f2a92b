//! `lanternpost-lab chaos`: seeded faults on real node processes, under load and device churn.
//!
//! Faults come one at a time, in a shuffled order that repeats. After each heal the run measures how
//! long devices take to agree, and waits for every shard to be whole before the next.

mod disks;
mod faults;
mod files;
mod identity;
mod nemesis;
mod outcome;
mod restore;
mod slow;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use lanternpost_devcluster::{LocalCluster, LocalOptions};
use lanternpost_server::Tuning;
use rand::seq::SliceRandom;
use tempfile::TempDir;

pub use self::faults::Fault;
use self::nemesis::Nemesis;
use self::outcome::{AGREE_US, seconds};
pub use self::outcome::{Episode, Outcome};
use crate::driver::{Crowd, device_options, shaping};
use crate::fleet::Fleet;
use crate::nodes::read_cluster_file;
use crate::report::Report;
use crate::schedule::{self, Schedule};
use crate::workload::{EventKind, Workload};
use crate::{Micros, SECOND_US, User, micros};

/// A device that came online more recently than this is still catching up, and is not compared.
const SETTLE_US: Micros = 5 * SECOND_US;
/// The load before the first fault, and between a recovery and the next fault.
const CALM: Duration = Duration::from_secs(1);

/// Injects faults into a local cluster under load, and checks every promise.
#[derive(Debug, clap::Args)]
pub struct ChaosArgs {
    /// Decides the load and the faults [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// How long the load lasts
    #[arg(long, default_value_t = 300.0)]
    secs: f64,
    /// Only these faults, each at least once [default: all but full-disk]
    #[arg(long = "fault", value_delimiter = ',')]
    faults: Vec<Fault>,
    // It tests writes that really fail, which has no figure. It is off because most users may not
    // mount. Turn it on for a long run on Linux. See journal/bugs/chaos.md.
    /// Add full-disk, which needs the right to mount (run under `unshare -rm`)
    #[arg(long)]
    mounts: bool,
    /// The longest that a fault is held
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u64).range(1..=3600))]
    hold_secs: u64,
    /// The shortest [default: a quarter of the longest]
    #[arg(long)]
    min_hold_secs: Option<u64>,
    /// How many nodes to start
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(3..=64))]
    nodes: u16,
    /// How many lanes each has
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=8))]
    lanes: u8,
    /// How many zones to deal them into, or 0 for none
    #[arg(long, default_value_t = 0)]
    zones: u8,
    /// A workload whose last phase is the load [default: 150 users, 200 sends a second]
    #[arg(long)]
    workload: Option<PathBuf>,
    /// Multiplies the workload's users and rates
    #[arg(long)]
    scale: Option<f64>,
    /// Keep the nodes' folders and logs, and the record of a failed run, here
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl ChaosArgs {
    /// Plays rounds until every named fault has come. It prints each outcome, and fails at the first
    /// round that does. It needs Tokio's multi-threaded runtime.
    pub async fn run(self, json: bool) -> Result<ExitCode> {
        let (mut dir, mut missed) = (self.dir.clone(), Vec::new());
        loop {
            let outcome = self.play(dir.as_deref(), missed.clone()).await?;
            println!(
                "{}",
                if json { serde_json::to_string(&outcome)? } else { outcome.to_string() }
            );
            if !outcome.passed {
                return Ok(ExitCode::FAILURE);
            }
            let owed = if missed.is_empty() { self.faults.clone() } else { missed };
            let has_come = |fault: &Fault| outcome.episodes.iter().any(|it| it.fault == *fault);
            missed = owed.iter().copied().filter(|fault| !has_come(fault)).collect();
            if missed.is_empty() {
                return Ok(ExitCode::SUCCESS);
            }
            ensure!(missed != owed, "the load ended before {missed:?}: raise --secs");
            dir = dir.map(|dir| dir.join("next"));
        }
    }

    /// One round, whose first faults are those in `deck`.
    async fn play(&self, dir: Option<&Path>, deck: Vec<Fault>) -> Result<Outcome> {
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        tracing::info!("seed {seed}");
        let workload = self.load(seed)?;
        let mut schedule = Schedule::of(&workload);
        // To the crowd the run is one long fault, so it leaves comparing devices until the end.
        schedule.faults = vec![schedule::Fault::new(EventKind::Kill, 0, schedule.end_us())];

        let temporary = TempDir::with_prefix("lanternpost-chaos-")?;
        let dir = dir.unwrap_or(temporary.path());
        let options = LocalOptions::new(std::env::current_exe()?, dir, self.nodes.into());
        // So small that faults meet history being regrouped.
        let tuning = Tuning {
            flush_every_ms: 2_000,
            regroup_after_bytes: 4 << 10,
            regroup_growth: 3,
            ..options.tuning
        };
        let options =
            LocalOptions { zones: self.zones.into(), lanes: Some(self.lanes), tuning, ..options };
        let cluster = tokio::task::block_in_place(|| LocalCluster::start(options))?;
        let file = read_cluster_file(&cluster.cluster_file())?;
        let longest = Duration::from_secs(self.hold_secs);
        let shortest = self.min_hold_secs.map_or(longest / 4, Duration::from_secs).min(longest);
        let mut nemesis = Nemesis::new(cluster, seed, shortest..=longest);
        let fleet = &mut Fleet::solo();
        let crowd = Crowd::new(schedule, shaping(&workload), fleet, |_| {
            let mut options = device_options(&file, Default::default());
            // Only a device that keeps ids shows nothing twice after a restore.
            options.config.keep_messages = Some(1);
            options
        })
        .await?;
        crowd.set_up(fleet).await?;
        let files = files::FileLoad::start(&file).await?;
        crowd.start(fleet, None).await?;

        let (playing, mut episodes) = (crowd.play(), Vec::new());
        let tormented =
            tokio::task::block_in_place(|| self.torment(&mut nemesis, &crowd, deck, &mut episodes));
        let failure = tormented.err().map(|error| format!("{error:#}"));
        if let Some(failure) = &failure {
            tracing::error!("{failure}");
            nemesis.heal()?;
            nemesis.cluster.restart_all()?;
        }
        playing.await?;
        crowd.drain(fleet).await?;
        let mut record = crowd.finish(fleet).await?;
        let files = files.check(&nemesis.losses).await;
        let failure = failure.or(files.as_ref().err().map(|error| format!("{error:#}")));
        let ago_us = |at: &Instant| micros(at.elapsed().as_secs_f64());
        let clock = &crowd.stage.clock;
        record.run.losses_us =
            nemesis.losses.iter().map(|at| clock.now_us() - ago_us(at)).collect();

        let report = Report::of(&record);
        episodes.iter_mut().for_each(|episode| episode.complete(&report.deliveries, &record));
        let worst_us = episodes.iter().map(|episode| episode.agreed_after_us).max().unwrap_or(0);
        let passed = failure.is_none() && report.is_clean() && worst_us <= AGREE_US;
        if !passed && self.dir.is_some() {
            let file = std::fs::File::create(dir.join("record.jsonl"))?;
            record.write_lines(std::io::BufWriter::new(file))?;
        }
        let Nemesis { supervised_restarts, moves_disturbed, .. } = nemesis;
        let worst_agreement_s = seconds(worst_us);
        Ok(Outcome {
            seed,
            passed,
            failure,
            worst_agreement_s,
            supervised_restarts,
            moves_disturbed,
            files_whole: files.unwrap_or(0),
            episodes,
            report,
        })
    }

    fn load(&self, seed: u64) -> Result<Workload> {
        let mut workload = match &self.workload {
            Some(path) => Workload::load(path, self.scale)?,
            None => Workload::parse(include_str!("load.toml"), self.scale)?,
        };
        workload.seed = seed.cast_signed();
        workload.events.clear();
        workload.phases.drain(..workload.phases.len() - 1);
        workload.phases[0].secs = self.secs;
        Workload::parse(&toml::to_string(&workload)?, None)
    }

    /// Injects faults for as long as the load lasts.
    fn torment(
        &self,
        nemesis: &mut Nemesis,
        crowd: &Arc<Crowd>,
        mut deck: Vec<Fault>,
        episodes: &mut Vec<Episode>,
    ) -> Result<()> {
        let clock = &crowd.stage.clock;
        let wanted = |fault: &Fault| match fault {
            Fault::FullDisk if self.mounts => true,
            _ if self.faults.is_empty() => *fault != Fault::FullDisk,
            _ => self.faults.contains(fault),
        };
        let last_start_us = crowd.stage.schedule.end_us() - micros(self.hold_secs as f64);
        // Once a backup follows, it has to last through every other fault too.
        let is_followed = wanted(&Fault::Restore) || wanted(&Fault::StopBackup);
        if is_followed {
            nemesis.cluster.follow(nemesis::PATIENCE)?;
        }
        nemesis.wait(clock.until(0) + CALM)?;
        while clock.now_us() < last_start_us {
            if deck.is_empty() {
                deck.extend(Fault::value_variants().iter().copied().filter(wanted));
                deck.shuffle(&mut nemesis.rng);
            }
            let fault = deck.pop().context("no fault is chosen")?;
            tracing::info!("{fault:?} at {:.1} s", seconds(clock.now_us()));
            let episode = suffer(nemesis, crowd, fault);
            episodes.push(
                episode.with_context(|| format!("in fault {}, {fault:?}", episodes.len() + 1))?,
            );
            ensure!(nemesis.cluster.is_followed() == is_followed, "the backup stopped by itself");
            nemesis.wait(CALM)?;
        }
        Ok(())
    }
}

/// Inflicts one fault, and waits for both the cluster and the devices to recover.
fn suffer(nemesis: &mut Nemesis, crowd: &Arc<Crowd>, fault: Fault) -> Result<Episode> {
    let clock = &crowd.stage.clock;
    let from_us = clock.now_us();
    nemesis.inflict(fault)?;
    let healed_us = clock.now_us();
    let agreeing = tokio::spawn(agreement(crowd.clone(), healed_us + 2 * AGREE_US));
    nemesis.await_health()?;
    let whole_after_us = clock.now_us() - healed_us;
    while !agreeing.is_finished() {
        nemesis.wait(Duration::from_millis(50))?;
    }
    let agreed_after_us = tokio::runtime::Handle::current().block_on(agreeing)? - healed_us;
    nemesis.restore_disks()?;
    let nodes = Vec::from_iter(std::mem::take(&mut nemesis.hit));
    let (whole_s, agreed_s) = (seconds(whole_after_us), seconds(agreed_after_us));
    tracing::info!("  of {nodes:?}: whole after {whole_s:.1} s, agreed after {agreed_s:.1} s");
    Ok(Episode { fault, nodes, from_us, healed_us, whole_after_us, agreed_after_us, slowest_us: 0 })
}

/// When every send that is due by now has ended, and each user's online devices have been seen to
/// agree, unprompted. It gives up at `deadline_us`.
async fn agreement(crowd: Arc<Crowd>, deadline_us: Micros) -> Micros {
    let (schedule, clock) = (&crowd.stage.schedule, &crowd.stage.clock);
    let puppets = (0..schedule.devices.len() as u32).map(|device| crowd.puppet(device));
    let owed: Vec<_> = puppets.filter(|p| p.is_member()).map(|p| (p, p.handed())).collect();
    let mut differing: Vec<User> = (0..schedule.users).collect();
    let agreed = async {
        while !differing.is_empty() {
            let since_us = clock.now_us() - SETTLE_US;
            let settled =
                |device| crowd.puppet(device).online_since_us().is_some_and(|us| us <= since_us);
            let all = differing.iter().map(|user| crowd.compare(*user, settled));
            let all = futures_util::future::join_all(all).await;
            differing = all.iter().filter(|one| !one.agrees()).map(|one| one.user).collect();
            tokio::time::sleep(Duration::from_millis(if differing.is_empty() { 0 } else { 100 }))
                .await;
        }
        for (puppet, count) in &owed {
            puppet.finished(*count).await;
        }
    };
    if tokio::time::timeout(clock.until(deadline_us), agreed).await.is_err() {
        tracing::error!(
            "no agreement: sends are stuck, or the devices of users {differing:?} differ"
        );
    }
    clock.now_us()
}
