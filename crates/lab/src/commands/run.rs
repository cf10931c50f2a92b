//! `run` and `check`.

use std::fs::File;
use std::io::{BufReader, BufWriter, ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use lanternpost_client::Failover;
use lanternpost_devcluster::Ports;
use lanternpost_wire::ClusterFile;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use super::{FailoverArg, Output, cpus, generate_on};
use crate::dormant::{Dormant, circles};
use crate::driver::{self, Crowd};
use crate::fleet::Fleet;
use crate::nodes::{Servers, read_cluster_file};
use crate::pace::Pace;
use crate::record::Record;
use crate::remote::Remote;
use crate::report::histograms::Histograms;
use crate::report::{Report, plot};
use crate::rig::{Generators, Layout, Network, Rig, Sockets};
use crate::schedule::Schedule;
use crate::wakeups::PushService;
use crate::workload::{Tier, Workload};

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct RunArgs {
    /// The workload file.
    workload: PathBuf,
    /// Multiplies the users, dormant users, groups, sleepers, missed messages and rates, in place of the file's own scale.
    #[arg(long)]
    scale: Option<f64>,
    /// Plays only so many of the file's phases. With 0, it only makes the circles, for --dir or --population to keep.
    #[arg(long, value_name = "N")]
    phases: Option<usize>,
    /// Starts this many nodes, and injects the file's faults into them.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=256), conflicts_with = "cluster")]
    nodes: u16,
    /// Starts this many fronts before those nodes. Every device then comes through them.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(0..=256), conflicts_with = "cluster")]
    fronts: u16,
    /// The `lanternpost` that those nodes and fronts run, such as an earlier release [default: the lab's own code]
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    program: Option<PathBuf>,
    /// Loads those nodes from a backup of the workload's circles in this folder. The first run makes it.
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    population: Option<PathBuf>,
    /// How many shards their cluster has.
    #[arg(long, default_value_t = 48, conflicts_with = "cluster")]
    shards: u16,
    /// Each node's memory for caches, buffers and queues [default: the node's own]
    #[arg(long, value_name = "MIB", conflicts_with = "cluster")]
    memory_mib: Option<u32>,
    /// Each node's number of lanes [default: the node's own choice]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=8), conflicts_with = "cluster")]
    lanes: Option<u8>,
    // It makes capacity and faults measurable on one machine, which has no figure of its own. It is
    // off because it needs more cores than the nodes are given. Turn it on for any run near a
    // cluster's limit. See journal/measurements/faults-at-capacity.md.
    /// Gives each of those nodes and fronts this many cores of its own, so that a dead one frees nothing. The generators get the rest.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..), conflicts_with = "cluster")]
    cores_each: Option<u16>,
    /// Deals the fronts onto this many cores in all, one each, in place of giving them their own.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..), requires = "cores_each")]
    front_cores: Option<u16>,
    /// Keeps those nodes' data and logs in this folder.
    #[arg(long, conflicts_with = "cluster")]
    dir: Option<PathBuf>,
    // It shows what following costs: on one machine, that could not be told from the noise. It is
    // off so that runs measure the nodes alone. Turn it on after a change to backups. See
    // journal/decisions/following-backup.md.
    /// Has a backup follow those nodes, in the folder `backup-0` beside theirs.
    #[arg(long, conflicts_with = "cluster")]
    follow: bool,
    /// Uses a running cluster that allows open sign-up. Faults are then left to be injected from outside.
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// That cluster's operator folder, to read the nodes' CPU time, memory and stored bytes.
    #[arg(long, value_name = "DIR", requires = "cluster")]
    operator: Option<PathBuf>,
    /// That cluster's fronts, through which every device then comes: `{"fronts": ["HOST:PORT", ...]}`.
    #[arg(long, value_name = "FILE", requires = "cluster")]
    network: Option<PathBuf>,
    /// How many generators share the users. With `--nodes` the lab starts them [default: as many as the sockets need]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    generators: Option<u16>,
    /// This generator's number, from 0. Generator 0 checks and reports for all.
    #[arg(long, requires_all = ["cluster", "generators", "meet"])]
    generator: Option<usize>,
    /// Where generator 0 listens for the others.
    #[arg(long, value_name = "HOST:PORT", requires = "generator")]
    meet: Option<String>,
    /// Cuts a workload of circles into so many parts, each of which a generator plays and checks alone.
    #[arg(long, value_name = "N", requires_all = ["cluster", "part"], conflicts_with = "generators", value_parser = clap::value_parser!(u32).range(1..))]
    parts: Option<u32>,
    /// This generator's part, from 0.
    #[arg(long, requires = "parts")]
    part: Option<u32>,
    /// Sets up and drains this many times as fast as suits the nodes of one machine.
    #[arg(long, value_name = "TIMES", default_value_t = 1.0, requires = "cluster")]
    pace: f64,
    /// How many devices all generators bring online in a second during setup [default: 3,000 times the pace]
    #[arg(long, value_name = "N", requires = "cluster", value_parser = clap::value_parser!(u32).range(1..))]
    arrivals_per_s: Option<u32>,
    /// Begins the phases at this Unix time, rather than as soon as setup ends.
    #[arg(long, value_name = "SECS")]
    start_at: Option<u32>,
    /// The same, with the time in a file. After setup, waits until the file is there.
    #[arg(long, value_name = "FILE", conflicts_with = "start_at")]
    start_file: Option<PathBuf>,
    // Light devices let one machine play the daily peak. They are off because only real ones test the
    // client. Lower it to measure nodes. See journal/decisions/light-devices.md.
    /// The share of users, from 0 to 1, that are sure to get real devices. Most others get light ones.
    #[arg(long, default_value_t = 1.0)]
    real_share: f64,
    // It shows what wake-ups cost, and how soon they come. It is off because only nodes that the lab
    // starts can reach its push service. Compare 1 with 0. See journal/decisions/wake-ups.md.
    /// The share of light users, from 0 to 1, whose first devices subscribe to wake-ups.
    #[arg(long, value_name = "SHARE", conflicts_with = "cluster")]
    wakeups: Option<f64>,
    // It shows what receipts and typing cost. It is off so that runs stay comparable with those of
    // earlier versions. Turn it on to size a cluster. See journal/decisions/receipts-and-typing.md.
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

/// The Unix time in a file, once that exists.
async fn await_start(path: &Path) -> Result<u32> {
    tracing::info!("waiting for a time in {}", path.display());
    loop {
        match std::fs::read_to_string(path) {
            Ok(text) if !text.is_empty() => {
                return text.trim().parse().with_context(|| format!("{text:?} is no Unix time"));
            }
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(error).with_context(|| format!("cannot read {}", path.display()));
            }
            _ => tokio::time::sleep(Duration::from_millis(250)).await,
        }
    }
}

fn conclude(record: &Record, plot_file: Option<File>, is_part: bool, out: Output) -> Result<bool> {
    let report = Report::of(record);
    if is_part {
        out.print(&Histograms::of(record, &report.deliveries))?;
    }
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
        ensure!((0.001..=1_000.0).contains(&self.pace), "--pace must be from 0.001 to 1000");
        let mut workload = Workload::load(&self.workload, self.scale)?;
        self.phases.inspect(|&count| workload.keep_phases(count));
        if let Some((index, count)) = self.part.zip(self.parts) {
            workload.keep_part(index, count)?;
        }
        let first = self.generator.unwrap_or(0) == 0;
        let record_file = create(self.record.as_deref().filter(|_| first))?;
        let plot_file = create(self.plot.as_deref().filter(|_| first))?;
        let schedule = Schedule::of(&workload);
        let generators = self.count_generators(&workload, &schedule)?;
        let cpus = self.set_cpus_aside()?;
        // Threads that mostly sleep cost more in waking than they do in work.
        let is_here = self.cluster.is_none() || self.network.is_some();
        let sharers = self.parts.map_or(if is_here { generators } else { 1 }, |it| it as usize);
        let threads = std::thread::available_parallelism()?.get().div_ceil(sharers).max(2);
        let run = Run { args: &self, workload: &workload, generators, out };
        let record = generate_on(threads, async {
            match &self.cluster {
                Some(cluster) => run.play_on(cluster, schedule).await,
                None => run.play_here(schedule, cpus).await,
            }
        })?;
        if let Some(file) = record_file {
            record.write_lines(BufWriter::new(file)).context("cannot write the record")?;
        }
        let has_report = first && !workload.phases.is_empty();
        if has_report { conclude(&record, plot_file, self.part.is_some(), out) } else { Ok(true) }
    }

    fn count_generators(&self, workload: &Workload, schedule: &Schedule) -> Result<usize> {
        let each = if Failover::from(self.failover) == Failover::Standby { 2 } else { 1 };
        let sockets = Sockets::of(workload, schedule, each);
        let files = usize::try_from(lanternpost_server::raise_open_file_limit())?;
        let may_start = self.cluster.is_none() && self.wakeups.is_none() && !self.signals;
        let usual = if may_start { sockets.generators(files) } else { 1 };
        let count = self.generators.map_or(usual, usize::from);
        ensure!(
            count == 1 || may_start || self.generator.is_some(),
            "the lab starts no generators with --cluster, --wakeups or --signals; start each \
             yourself, with --cluster, --generator and --meet"
        );
        ensure!(
            sockets.fit(count, files),
            "each generator would hold {} connections, but may open only {files} files; \
             add generators, lower --scale, or use --failover background",
            sockets.0 / count
        );
        Ok(count)
    }

    /// The CPUs of each node and front.
    fn set_cpus_aside(&self) -> Result<Vec<Vec<usize>>> {
        let Some(each) = self.cores_each.map(usize::from) else { return Ok(Vec::new()) };
        let (nodes, fronts) = (usize::from(self.nodes), usize::from(self.fronts));
        let (in_all, per_front) =
            self.front_cores.map_or((each * fronts, each), |it| (it.into(), 1));
        let cpus = cpus::set_aside(each * nodes + in_all)?;
        let (of_nodes, of_fronts) = cpus.split_at(each * nodes);
        let of_fronts = of_fronts.chunks(per_front).cycle().take(fronts);
        Ok(of_nodes.chunks(each).chain(of_fronts).map(Vec::from).collect())
    }

    fn layout(&self, zones: usize, cpus: Vec<Vec<usize>>, stub: SocketAddr) -> Result<Layout> {
        Ok(Layout {
            program: self
                .program
                .as_ref()
                .map_or_else(std::env::current_exe, std::path::absolute)?,
            nodes: self.nodes.into(),
            fronts: self.fronts.into(),
            shards: self.shards,
            zones,
            cpus,
            memory_mib: self.memory_mib,
            lanes: self.lanes,
            push_stub: self.wakeups.map(|_| stub),
            host: Ipv4Addr::LOCALHOST,
        })
    }

    /// What a further generator needs to play its part of this run.
    fn for_others(&self, rig: &Rig, meet: &str) -> Vec<String> {
        let failover = self.failover.to_possible_value();
        let mut args = vec![
            Path::new(".").join(&self.workload).display().to_string(),
            format!("--cluster={}", rig.nodes.cluster.cluster_file().display()),
            format!("--network={}", rig.network_file().display()),
            format!("--meet={meet}"),
            format!("--real-share={}", self.real_share),
        ];
        args.extend(failover.map(|it| format!("--failover={}", it.get_name())));
        args.extend(self.scale.map(|scale| format!("--scale={scale}")));
        args.extend(self.phases.map(|count| format!("--phases={count}")));
        args
    }
}

/// One generator's run.
struct Run<'a> {
    args: &'a RunArgs,
    workload: &'a Workload,
    generators: usize,
    out: Output,
}

/// What a generator plays against.
struct Target<'a> {
    cluster: ClusterFile,
    servers: &'a mut dyn Servers,
    /// With none, devices dial as they usually do.
    network: Option<Network>,
    push_listener: Option<TcpListener>,
}

impl Run<'_> {
    /// Starts the nodes, the fronts and the other generators, and is the first generator.
    async fn play_here(&self, schedule: Schedule, cpus: Vec<Vec<usize>>) -> Result<Record> {
        let args = self.args;
        ensure!(
            args.fronts > 0 || schedule.faults.iter().all(|fault| fault.on == Tier::Nodes),
            "the workload has faults of fronts, so it needs --fronts"
        );
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let layout = args.layout(schedule.zones, cpus, listener.local_addr()?)?;
        let population = args.population.as_deref().map(|store| (store, self.workload));
        let mut rig = Rig::start(&layout, args.dir.as_deref(), population).await?;
        if args.follow {
            rig.nodes.cluster.follow(Duration::from_secs(600))?;
        }
        let mut ports = Ports::default();
        let meet = ports.take()?;
        let mut others = Generators::start(self.generators, &args.for_others(&rig, &meet))?;
        rig.generators = others.ids();
        let (cluster, network) = (rig.nodes.file.clone(), Some(rig.network.clone()));
        let target = Target { cluster, servers: &mut rig, network, push_listener: Some(listener) };
        let playing = async {
            self.play(schedule, Fleet::meet(&meet, 0, self.generators).await?, target).await
        };
        Ok(tokio::try_join!(others.wait(), playing)?.1)
    }

    /// Is one generator for a cluster that something else runs.
    async fn play_on(&self, cluster: &Path, schedule: Schedule) -> Result<Record> {
        let (args, cluster) = (self.args, read_cluster_file(cluster)?);
        let mut fleet = match args.meet.as_ref().zip(args.generator) {
            Some((addr, index)) => Fleet::meet(addr, index, self.generators).await?,
            None => Fleet::solo(),
        };
        let generators = args.parts.map_or(self.generators, |it| it as usize);
        fleet.pace = Pace::of(generators, args.pace);
        if let Some(rate) = args.arrivals_per_s {
            fleet.pace.arrival_gap = Duration::from_secs(generators as u64) / rate;
        }
        let operator = args.operator.as_ref().filter(|_| fleet.is_first());
        let remote = operator.map(|dir| Remote::meter(&cluster, dir)).transpose()?;
        let servers = &mut remote.unwrap_or_default();
        let network = args.network.as_deref().map(Network::read).transpose()?;
        self.play(schedule, fleet, Target { cluster, servers, network, push_listener: None }).await
    }

    async fn play(
        &self,
        schedule: Schedule,
        mut fleet: Fleet,
        target: Target<'_>,
    ) -> Result<Record> {
        let Self { args, workload, out, .. } = self;
        let Target { cluster, servers, network, push_listener } = target;
        circles::complete(workload, &cluster, &fleet).await?;
        if workload.phases.is_empty() {
            return fleet.barrier().await.map(|()| Record::default());
        }
        let options = |_| driver::device_options(&cluster, args.failover.into());
        let shaping = driver::shaping(workload);
        let way = network.as_ref().map(Network::way).transpose()?;
        let way = |options| match &way {
            Some(way) => way(options),
            None => options,
        };
        let crowd =
            Crowd::mixed(schedule, args.real_share, shaping, &mut fleet, options, way).await?;
        crowd.make(&mut fleet).await?;
        // In between, so that the active accounts are the oldest in the store, and in no cache.
        let dormant = Dormant::preload(workload, &cluster, &fleet).await?;
        fleet.barrier().await?;
        let mut wakeups = None;
        if let Some((share, listener)) = args.wakeups.zip(push_listener) {
            let push_stub = listener.local_addr()?;
            let light = crowd.light.as_ref().context("--wakeups needs a --real-share below 1")?;
            let service = PushService::start(listener, crowd.stage.clone());
            wakeups = Some((service, light.subscribe(push_stub, share).await?));
        }
        crowd.connect().await?;
        let light = || crowd.light.as_ref().context("--signals needs a --real-share below 1");
        let signals = args.signals.then(light).transpose()?.map(|it| it.start_signals());
        let start = match args.start_file.as_ref().filter(|_| fleet.is_first()) {
            Some(path) => Some(await_start(path).await?),
            None => args.start_at,
        };
        let start = start.map(|secs| SystemTime::UNIX_EPOCH + Duration::from_secs(secs.into()));
        crowd.start(&mut fleet, start).await?;
        if self.generators == 1 {
            let (mut told, cut_short) =
                (signal(SignalKind::user_defined1())?, crowd.cut_short.clone());
            tokio::spawn(async move { told.recv().await.inspect(|()| cut_short.cancel()) });
        }
        let mut record = driver::conclude(&crowd, &mut fleet, servers, crowd.play()).await?;
        record.run.dormant = dormant.examine(&cluster, &mut fleet).await?;
        signals.map(|counts| out.print(counts)).transpose()?;
        if let Some((service, subscribed)) = wakeups {
            out.print(&service.summarise(&record, &crowd.stage, &subscribed))?;
        }
        Ok(record)
    }
}

impl CheckArgs {
    pub fn run(self, out: Output) -> Result<bool> {
        let read = || Record::read_lines(BufReader::new(File::open(&self.record)?));
        let record = read().with_context(|| format!("cannot read {}", self.record.display()))?;
        conclude(&record, create(self.plot.as_deref())?, false, out)
    }
}
