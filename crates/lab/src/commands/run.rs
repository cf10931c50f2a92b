//! `run` and `check`.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use lanternpost_client::Failover;
use lanternpost_wire::ClusterFile;

use super::{FailoverArg, Output, cpus, generate};
use crate::dormant::{Dormant, circles};
use crate::driver::{self, Crowd};
use crate::fleet::Fleet;
use crate::nodes::{Local, Servers, read_cluster_file};
use crate::record::Record;
use crate::remote::Remote;
use crate::report::{Report, plot};
use crate::schedule::{Schedule, Start};
use crate::wakeups::PushService;
use crate::workload::Workload;

/// Open files that a generator needs besides those of its online devices.
const SPARE_FILES: usize = 700;

#[derive(clap::Args)]
pub struct RunArgs {
    /// The workload file.
    workload: PathBuf,
    /// Multiplies the users, dormant users, groups, sleepers and rates, in place of the file's own scale.
    #[arg(long)]
    scale: Option<f64>,
    /// Starts this many nodes, and injects the file's faults into them.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=256), conflicts_with = "cluster")]
    nodes: u16,
    // It makes capacity and faults measurable on one machine, which has no figure of its own. It is
    // off because it needs more cores than the nodes are given. Turn it on for any run near a
    // cluster's limit. See journal/faults-at-capacity.md.
    /// Gives each of those nodes this many cores of its own, so that a dead one frees nothing. The generator gets the rest.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..), conflicts_with = "cluster")]
    cores_each: Option<u16>,
    /// Keeps those nodes' data and logs in this folder.
    #[arg(long, conflicts_with = "cluster")]
    dir: Option<PathBuf>,
    // It shows what following costs: on one machine, that could not be told from the noise. It is
    // off so that runs measure the nodes alone. Turn it on after a change to backups. See
    // journal/following-backup.md.
    /// Has a backup follow those nodes, in the folder `backup-0` beside theirs.
    #[arg(long, conflicts_with = "cluster")]
    follow: bool,
    /// Uses a running cluster that allows open sign-up. Faults are then left to be injected from outside.
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// That cluster's operator folder, to read the nodes' CPU time, memory and stored bytes.
    #[arg(long, value_name = "DIR", requires = "cluster")]
    operator: Option<PathBuf>,
    /// How many generators share the users.
    #[arg(long, requires_all = ["cluster", "generator", "meet"])]
    generators: Option<usize>,
    /// This generator's number, from 0. Generator 0 checks and reports for all.
    #[arg(long, requires = "generators")]
    generator: Option<usize>,
    /// Where generator 0 listens for the others.
    #[arg(long, value_name = "HOST:PORT", requires = "generators")]
    meet: Option<String>,
    /// Begins the phases at this Unix time, rather than as soon as setup ends.
    #[arg(long, value_name = "SECS")]
    start_at: Option<u32>,
    // Light devices let one machine play the daily peak. They are off because only real ones test the
    // client. Lower it to measure nodes. See journal/light-devices.md.
    /// The share of users, from 0 to 1, that are sure to get real devices. Most others get light ones.
    #[arg(long, default_value_t = 1.0)]
    real_share: f64,
    // It shows what wake-ups cost, and how soon they come. It is off because only nodes that the lab
    // starts can reach its push service. Compare 1 with 0. See journal/wake-ups.md.
    /// The share of light users, from 0 to 1, whose first devices subscribe to wake-ups.
    #[arg(long, value_name = "SHARE", conflicts_with = "cluster")]
    wakeups: Option<f64>,
    // It shows what receipts and typing cost. It is off so that runs stay comparable with those of
    // earlier versions. Turn it on to size a cluster. See journal/receipts-and-typing.md.
    /// Has light devices send receipts and typing, and look at each other's.
    #[arg(long)]
    signals: bool,
    /// How devices notice a silent node.
    #[arg(long, value_enum, default_value = "standby")]
    failover: FailoverArg,
    /// Writes what each device sent, was told and showed, as JSON lines.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Writes an SVG plot of delivery time.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct CheckArgs {
    /// The record.
    record: PathBuf,
    /// Writes an SVG plot of delivery time.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

/// Creates an output file now, so that a bad path costs no run.
pub(super) fn create(path: Option<&Path>) -> Result<Option<File>> {
    path.map(|path| File::create(path).with_context(|| format!("cannot write {}", path.display())))
        .transpose()
}

fn conclude(record: &Record, plot_file: Option<File>, out: Output) -> Result<bool> {
    let report = Report::of(record);
    out.print(&report)?;
    if let Some(mut file) = plot_file {
        let until_us = record.run.phase_ends_us.last().copied().unwrap_or(0);
        let series = [("from due until the last device shows it", &report.deliveries[..])];
        file.write_all(plot::svg(&series, &record.faults, until_us).as_bytes())?;
    }
    Ok(report.is_clean())
}

impl RunArgs {
    pub fn run(self, out: Output) -> Result<bool> {
        ensure!((0.0..=1.0).contains(&self.real_share), "--real-share must be from 0 to 1");
        ensure!(
            self.wakeups.is_none_or(|it| (0.0..=1.0).contains(&it)),
            "--wakeups must be from 0 to 1"
        );
        let workload = Workload::load(&self.workload, self.scale)?;
        let first = self.generator.unwrap_or(0) == 0;
        let record_file = create(self.record.as_deref().filter(|_| first))?;
        let plot_file = create(self.plot.as_deref().filter(|_| first))?;
        let cpus = self.cores_each.map(|each| usize::from(each) * usize::from(self.nodes));
        let cpus = cpus.map(cpus::set_aside).transpose()?.unwrap_or_default();
        let record = generate(self.play(&workload, cpus, out))?;
        if let Some(file) = record_file {
            record.write_lines(BufWriter::new(file)).context("cannot write the record")?;
        }
        if first { conclude(&record, plot_file, out) } else { Ok(true) }
    }

    async fn play(&self, workload: &Workload, cpus: Vec<usize>, out: Output) -> Result<Record> {
        let schedule = Schedule::of(workload);
        let failover = self.failover.into();
        let online = schedule.devices.iter().filter(|device| device.start == Start::Online).count();
        let visitors = workload.circles.map_or(0.0, |circles| {
            workload.reconnects_per_s * (1.0 - workload.online_share) * circles.visit_s
        });
        let sockets = (online + visitors as usize)
            * if failover == Failover::Standby { 2 } else { 1 }
            / self.generators.unwrap_or(1).max(1);
        let limit = lanternpost_server::raise_open_file_limit();
        ensure!(
            (sockets + SPARE_FILES) as u64 <= limit,
            "this generator would hold {sockets} connections, but may open only {limit} files; \
             raise `ulimit -n`, lower --scale, add generators, or use --failover background"
        );
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let push_stub = listener.local_addr()?;
        let (cluster, mut nodes) = self.nodes(schedule.zones, cpus, push_stub)?;
        let mut fleet = match (&self.meet, self.generator, self.generators) {
            (Some(addr), Some(index), Some(count)) => Fleet::meet(addr, index, count).await?,
            _ => Fleet::solo(),
        };
        circles::complete(workload, &cluster, &fleet).await?;
        let options = |_| driver::device_options(&cluster, failover);
        let shaping = driver::shaping(workload);
        let crowd = Crowd::mixed(schedule, self.real_share, shaping, &mut fleet, options).await?;
        let start =
            self.start_at.map(|secs| SystemTime::UNIX_EPOCH + Duration::from_secs(secs.into()));
        crowd.make(&mut fleet).await?;
        // In between, so that the active accounts are the oldest in the store, and in no cache.
        let dormant = Dormant::preload(workload, &cluster, &fleet).await?;
        fleet.barrier().await?;
        let mut wakeups = None;
        if let Some(share) = self.wakeups {
            let light = crowd.light.as_ref().context("--wakeups needs a --real-share below 1")?;
            let service = PushService::start(listener, crowd.stage.clone());
            wakeups = Some((service, light.subscribe(push_stub, share).await?));
        }
        crowd.connect().await?;
        let light = || crowd.light.as_ref().context("--signals needs a --real-share below 1");
        let signals = self.signals.then(light).transpose()?.map(|it| it.start_signals());
        crowd.start(&mut fleet, start).await?;
        let mut record = driver::conclude(&crowd, &mut fleet, &mut *nodes, crowd.play()).await?;
        record.run.dormant = dormant.examine(&cluster, &mut fleet).await?;
        signals.map(|counts| out.print(counts)).transpose()?;
        if let Some((service, subscribed)) = wakeups {
            out.print(&service.summarise(&record, &crowd.stage, &subscribed))?;
        }
        Ok(record)
    }

    fn nodes(
        &self,
        zones: usize,
        cpus: Vec<usize>,
        push_stub: SocketAddr,
    ) -> Result<(ClusterFile, Box<dyn Servers>)> {
        let Some(path) = &self.cluster else {
            let mut local = Local::start(
                &std::env::current_exe()?,
                self.dir.as_deref(),
                self.nodes.into(),
                |options| {
                    options.zones = zones;
                    options.cpus = cpus;
                    options.push_stub = self.wakeups.map(|_| push_stub);
                    options.cpus_each = self.cores_each.unwrap_or(0).into();
                },
            )?;
            if self.follow {
                local.cluster.follow(Duration::from_secs(600))?;
            }
            return Ok((local.file.clone(), Box::new(local)));
        };
        let cluster = read_cluster_file(path)?;
        let operator = self.operator.as_ref().filter(|_| self.generator.unwrap_or(0) == 0);
        let remote = operator.map(|dir| Remote::meter(&cluster, dir)).transpose()?;
        Ok((cluster, Box::new(remote.unwrap_or_default())))
    }
}

impl CheckArgs {
    pub fn run(self, out: Output) -> Result<bool> {
        let read = || Record::read_lines(BufReader::new(File::open(&self.record)?));
        let record = read().with_context(|| format!("cannot read {}", self.record.display()))?;
        conclude(&record, create(self.plot.as_deref())?, out)
    }
}
