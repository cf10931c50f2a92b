//! Plays a schedule on real devices, over real sockets.
//!
//! [`run`] does it all. For other uses, a [`Crowd`] goes through [`Crowd::set_up`], [`Crowd::start`],
//! [`Crowd::play`], [`Crowd::drain`] and [`Crowd::finish`], and its [`Puppet`]s can be driven by hand in between.

mod last_look;
mod operate;
mod outbox;
mod play;
mod puppet;
mod setup;
mod stage;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use lanternpost_client::{Config, Failover, JournalPool, Options, Shaping};
use lanternpost_wire::ClusterFile;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use self::operate::{catch_up, persist};
pub use self::puppet::{Hold, Puppet};
pub(crate) use self::setup::in_time;
pub use self::stage::{Stage, plaintext};
use crate::fleet::{Fleet, Offset};
use crate::light::{self, LightCrowd};
use crate::nodes::Servers;
use crate::record::{self, Record};
use crate::report::Spread;
use crate::schedule::Schedule;
use crate::watch::{Watched, watch};
use crate::workload::Workload;
use crate::{DeviceNo, Micros, SECOND_US, User};

/// The pause between the end of setup and the first phase, unless a start time is given.
const LEAD_US: Micros = SECOND_US;

/// Contacts' journals, which each device fetches for itself, are verified and held once for the whole process.
static JOURNALS: LazyLock<JournalPool> = LazyLock::new(JournalPool::default);

/// One generator's users and devices.
pub struct Crowd {
    /// The schedule, the clock and the ids.
    pub stage: Arc<Stage>,
    /// Ends the phases and the drain at once. What had yet to arrive then counts as missing.
    pub cut_short: CancellationToken,
    puppets: BTreeMap<DeviceNo, Arc<Puppet>>,
    people: BTreeMap<User, Person>,
    pub(crate) light: Option<LightCrowd>,
    shaping: Shaping,
    /// All but what the puppets log themselves.
    record: Mutex<Record>,
    /// Operations, comparisons and removed devices' sends that are under way.
    chores: TaskTracker,
    offset: OnceLock<Offset>,
    own_steps: OnceLock<Vec<usize>>,
}

#[derive(Default)]
struct Person {
    /// All that the schedule ever gives it.
    devices: Vec<DeviceNo>,
    shares: OnceLock<Vec<String>>,
}

/// A device as the lab usually wants it: in memory, keeping no bodies, and carrying on like a thief if removed.
pub fn device_options(cluster: &ClusterFile, failover: Failover) -> Options {
    let mut config = Config { failover, ..Config::default() };
    (config.keep_messages, config.report_history, config.ignore_removal) = (Some(0), true, true);
    config.journal_pool = Some(JOURNALS.clone());
    Options { config, ..Options::memory(cluster.clone()) }
}

/// The duplication and reordering that a workload asks for. Each device's delay is in the schedule.
pub fn shaping(workload: &Workload) -> Shaping {
    let Workload { duplicate_share, reorder_share, reorder_ms, .. } = *workload;
    Shaping {
        duplicate_share,
        reorder_share,
        reorder: Duration::from_secs_f64(reorder_ms / 1e3),
        ..Shaping::default()
    }
}

/// Sets up, plays the schedule while `nodes` suffer its faults, and drains. The first generator gets all records.
pub async fn run(
    crowd: &Arc<Crowd>,
    fleet: &mut Fleet,
    nodes: &mut dyn Servers,
    at: Option<SystemTime>,
) -> Result<Record> {
    crowd.set_up(fleet).await?;
    crowd.start(fleet, at).await?;
    conclude(crowd, fleet, nodes, crowd.play()).await
}

/// The part of [`run`] that follows [`Crowd::play`].
pub async fn conclude(
    crowd: &Arc<Crowd>,
    fleet: &mut Fleet,
    nodes: &mut dyn Servers,
    playing: JoinHandle<()>,
) -> Result<Record> {
    let mut watched = Watched::default();
    let whole = async {
        watched = watch(nodes, &crowd.stage.schedule, &crowd.stage.clock).await?;
        playing.await?;
        crowd.drain(fleet).await
    };
    match crowd.cut_short.run_until_cancelled(whole).await {
        Some(outcome) => outcome?,
        None => tracing::warn!("the run was cut short, so what was on its way counts as missing"),
    }
    let mut record = crowd.finish(fleet).await?;
    if fleet.is_first() {
        watched.add_to(&mut record, nodes);
    }
    Ok(record)
}

/// The report has only all generators' lag together, which does not show whose machine is to blame.
fn log_lag(sends: &[record::Send], phase_ends_us: &[Micros]) {
    let p99_ms = |(&from_us, &until_us)| {
        let due = sends.iter().filter(|send| (from_us..until_us).contains(&send.due_us));
        Spread::of(due.map(|send| send.handed_us - send.due_us)).p99_ms
    };
    let phases = std::iter::once(&0).chain(phase_ends_us).zip(phase_ends_us);
    tracing::info!(
        "this generator's p99 lag by phase: {:.1?} ms",
        Vec::from_iter(phases.map(p99_ms))
    );
}

impl Crowd {
    /// Opens this generator's devices, each with its `options`. Their traffic gets `shaping` once setup is over.
    pub async fn new(
        schedule: Schedule,
        shaping: Shaping,
        fleet: &mut Fleet,
        options: impl Fn(DeviceNo) -> Options,
    ) -> Result<Arc<Self>> {
        Self::mixed(schedule, 1.0, shaping, fleet, options, |it| it).await
    }

    /// As [`Self::new`], but with real devices for only `real_share` of the users. See [`light::choose`].
    /// `way` puts each device on its network, while the calls of setup and of checks go straight to the nodes.
    pub async fn mixed(
        schedule: Schedule,
        real_share: f64,
        shaping: Shaping,
        fleet: &mut Fleet,
        options: impl Fn(DeviceNo) -> Options,
        way: impl Fn(Options) -> Options,
    ) -> Result<Arc<Self>> {
        let cluster = Arc::new(options(0).cluster.context("a device needs a cluster")?);
        let outline = (
            schedule.devices.len(),
            schedule.messages.len(),
            schedule.steps.last().map(|step| step.at_us),
        );
        let all = fleet.share((outline, rand::random::<u32>())).await?;
        ensure!(
            all.iter().all(|theirs| theirs.0 == outline),
            "the generators have different workloads or scales"
        );
        let stage = Arc::new(Stage::new(schedule, all[0].1));
        let is_light = light::choose(&stage.schedule, real_share);
        let plays = |user: User, light| {
            fleet.owns(stage.schedule.lot(user)) && is_light[user as usize] == light
        };
        let light = is_light.contains(&true).then(|| {
            let (cluster, options) = (cluster.clone(), way(options(0)));
            let plays = |user| plays(user, true);
            LightCrowd::new(stage.clone(), cluster, options, shaping, fleet.pace, plays)
        });
        let (mut puppets, mut people) = (BTreeMap::new(), BTreeMap::<_, Person>::new());
        for (device, planned) in
            (0..).zip(&stage.schedule.devices).filter(|(_, planned)| plays(planned.user, false))
        {
            puppets.insert(
                device,
                Puppet::open(&stage, device, cluster.clone(), way(options(device)))?,
            );
            people.entry(planned.user).or_default().devices.push(device);
        }
        let (cut_short, record, chores, offset, own_steps) = Default::default();
        Ok(Arc::new(Self {
            stage,
            cut_short,
            puppets,
            people,
            light,
            shaping,
            record,
            chores,
            offset,
            own_steps,
        }))
    }

    /// One of this generator's devices. Panics for another's.
    pub fn puppet(&self, device: DeviceNo) -> &Arc<Puppet> {
        &self.puppets[&device]
    }

    fn person(&self, user: User) -> &Person {
        &self.people[&user]
    }

    /// Agrees with the other generators on when the first phase begins: `at`, by the first one's clock, or in a second.
    pub async fn start(&self, fleet: &mut Fleet, at: Option<SystemTime>) -> Result<()> {
        let clock = &self.stage.clock;
        self.own_steps();
        let offset = fleet.compare_clocks(clock).await?;
        fleet.barrier().await?;
        self.record.lock().run.setup_us = clock.age_us();
        let lead_us = match at.filter(|_| fleet.is_first()) {
            Some(at) => at
                .duration_since(SystemTime::now())
                .context("setup ran past the start time")?
                .as_micros() as _,
            None => LEAD_US,
        };
        clock.start_at_age(fleet.share(clock.age_us() + lead_us).await?[0] - offset.offset_us);
        self.offset.get_or_init(|| offset);
        let start = SystemTime::now() + clock.until(0);
        tracing::info!(
            "the phases start at Unix time {:.3}",
            start.duration_since(SystemTime::UNIX_EPOCH)?.as_secs_f64()
        );
        Ok(())
    }

    /// Stops the devices and brings all generators' records to the first. The others get an empty one.
    pub async fn finish(&self, fleet: &mut Fleet) -> Result<Record> {
        let Stage { schedule, clock, .. } = &*self.stage;
        // No device stops until all have caught up, since one may need another's help.
        fleet.barrier().await?;
        // An operation that has outlasted the drain still writes there.
        let mut record = self.record.lock().clone();
        // Before the real devices, whose open sends then fail, and may yet be saved.
        if let Some(light) = &self.light {
            light.finish(&mut record).await;
        }
        futures_util::future::join_all(self.puppets.values().map(|puppet| puppet.close())).await;
        for puppet in self.puppets.values().filter(|puppet| puppet.progress.borrow().member) {
            record.devices.push(puppet.take_log());
        }
        self.puppets.values().for_each(|puppet| record.sends.append(&mut puppet.sends.lock()));
        for reason in self.puppets.values().flat_map(|it| std::mem::take(&mut *it.refusals.lock()))
        {
            *record.run.refusals.entry(reason).or_default() += 1;
        }
        log_lag(&record.sends, &schedule.phase_ends_us);
        record.run.answers = self.stage.tally.totals();

        let (before, after) =
            (self.offset.get().copied().unwrap_or_default(), fleet.compare_clocks(clock).await?);
        let drift = (after.offset_us - before.offset_us) as f64 / clock.now_us() as f64;
        record.retime(|at_us| at_us + (at_us.max(0) as f64 * drift) as Micros);
        record.run.clock_error_us = 2 * before.error_us.max(after.error_us);
        record.run.phase_ends_us.clone_from(&schedule.phase_ends_us);
        record.run.skipped = schedule.skipped;
        if fleet.is_first() {
            self.stage.add_ids(&mut record);
        }
        let merged = fleet.gather(record).await?.into_iter().reduce(|mut all, record| {
            all.merge(record);
            all
        });
        Ok(merged.unwrap_or_default())
    }
}
