//! Loads three nodes with senders that cost next to nothing, to find what the nodes themselves cost.
//!
//! Whole devices encrypt, verify and store, so one machine can't run enough of them to saturate a
//! cluster. These only sign and count. The nodes do all that they always do.
#![allow(clippy::unwrap_used)]

mod member;
mod meter;

use std::path::PathBuf;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Barrier, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use hdrhistogram::Histogram;
use lanternpost_devcluster::{LocalCluster, LocalOptions};
use lanternpost_server::{Allocator, raise_open_file_limit};
use lanternpost_wire::ClusterFile;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// A sender and four receivers.
const GROUP: usize = 5;
const WARM_UP: Duration = Duration::from_secs(3);
/// Messages in flight are counted in a ring of this many places.
const RING: usize = 1 << 24;

#[derive(Parser)]
struct Args {
    /// Sends a second, as Poisson arrivals; 0 follows each saved send with another
    #[arg(long, default_value_t = 10_000)]
    rate: u32,
    /// Unsaved sends at any moment, at rate 0
    #[arg(long, default_value_t = 4096)]
    in_flight: usize,
    #[arg(long, default_value_t = 8000)]
    connections: usize,
    /// The length of each ciphertext
    #[arg(long, default_value_t = 392)]
    bytes: usize,
    #[arg(long, default_value_t = 10)]
    secs: u64,
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    #[arg(long, default_value_t = 48)]
    shards: u16,
    /// How many cores the nodes share. The senders get the rest
    #[arg(long, default_value_t = 10)]
    cores: usize,
    #[arg(long, default_value_t = 8)]
    sender_threads: usize,
    #[arg(long, default_value_t = 0)]
    socket_threads: usize,
    #[arg(long)]
    write_gap_ms: Option<u64>,
    /// The node program
    #[arg(long, default_value = env!("CARGO_BIN_EXE_lanternpost-node"))]
    program: PathBuf,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// What all the senders share.
struct Run {
    args: Args,
    started: Instant,
    /// Tells a member that a send has fallen due, and when.
    members: Vec<UnboundedSender<u64>>,
    sent: AtomicU64,
    saved: AtomicU64,
    refused: AtomicU64,
    delivered: AtomicU64,
    arrivals: Vec<AtomicU8>,
    /// Sends that fall due in this span of microseconds are timed, and none falls due after it.
    timed: [AtomicU64; 2],
    delivery_us: Vec<Mutex<Histogram<u64>>>,
}

impl Run {
    fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }

    /// Has a sender, drawn by Zipf with exponent 0.5, send a message. False once the run is over.
    fn fall_due(&self, due_us: u64) -> bool {
        let sender = (rand::random::<f64>().powi(2) * self.members.len() as f64) as usize;
        due_us < self.timed[1].load(Relaxed) && self.members[sender].send(due_us).is_ok()
    }

    fn arrive(&self, thread: usize, message: u64, due_us: u64) {
        let arrivals = &self.arrivals[message as usize % RING];
        if usize::from(arrivals.fetch_add(1, Relaxed)) == GROUP - 2 {
            arrivals.store(0, Relaxed);
            self.delivered.fetch_add(1, Relaxed);
            if due_us >= self.timed[0].load(Relaxed) {
                self.delivery_us[thread].lock().unwrap().record(self.now_us() - due_us).unwrap();
            }
        }
    }

    fn pace(&self) {
        if self.args.rate == 0 {
            return (0..self.args.in_flight).for_each(|_| _ = self.fall_due(self.now_us()));
        }
        let mut due_us = self.now_us() as f64;
        while self.fall_due(due_us as u64) {
            due_us -= (1.0 - rand::random::<f64>()).ln() * 1e6 / f64::from(self.args.rate);
            std::thread::sleep(Duration::from_micros(
                (due_us.ceil() as u64).saturating_sub(self.now_us()),
            ));
        }
    }
}

fn main() {
    let args = Args::parse();
    raise_open_file_limit();
    let dir = tempfile::tempdir().unwrap();
    let mut options = LocalOptions::new(&args.program, dir.path(), args.nodes);
    let mut own = sched_getaffinity(None).unwrap();
    options.cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| own.is_set(cpu)).take(args.cores).collect();
    options.shards = args.shards;
    options.replicas = args.nodes.min(3) as u8;
    options.tuning.write_gap_ms = args.write_gap_ms.unwrap_or(options.tuning.write_gap_ms);
    options.limits.socket_threads = args.socket_threads;
    options.cpus.iter().for_each(|&cpu| own.unset(cpu));
    let cluster = LocalCluster::start(options).unwrap();
    sched_setaffinity(None, &own).expect("a core is left for the senders");

    let (members, dues) =
        (0..args.connections / GROUP * GROUP).map(|_| unbounded_channel()).unzip();
    let run = Arc::new(Run {
        started: Instant::now(),
        members,
        sent: AtomicU64::new(0),
        saved: AtomicU64::new(0),
        refused: AtomicU64::new(0),
        delivered: AtomicU64::new(0),
        arrivals: (0..RING).map(|_| AtomicU8::new(0)).collect(),
        timed: Default::default(),
        delivery_us: (0..args.sender_threads)
            .map(|_| Mutex::new(Histogram::new(3).unwrap()))
            .collect(),
        args,
    });
    connect(&run, &cluster, dues);

    let (from, length) = (run.started.elapsed() + WARM_UP, Duration::from_secs(run.args.secs));
    run.timed[0].store(from.as_micros() as u64, Relaxed);
    run.timed[1].store((from + length).as_micros() as u64, Relaxed);
    let pacer = run.clone();
    std::thread::spawn(move || pacer.pace());
    std::thread::sleep(WARM_UP);
    eprintln!(
        "timing processes {:?}",
        cluster.nodes().iter().map(|node| node.pid).collect::<Vec<_>>()
    );
    let (before, used_before) = (run.delivered.load(Relaxed), meter::read(&cluster));
    std::thread::sleep(length);
    let (messages, used) = (run.delivered.load(Relaxed) - before, meter::read(&cluster));
    report(&run, messages, meter::since(used, &used_before));
}

/// Returns once every member has signed up and every group has its key.
fn connect(run: &Arc<Run>, cluster: &LocalCluster, dues: Vec<member::Dues>) {
    let file =
        ClusterFile::parse(&std::fs::read_to_string(cluster.cluster_file()).unwrap()).unwrap();
    let threads = run.args.sender_threads;
    let mut shares: Vec<Vec<_>> = (0..threads).map(|_| Vec::new()).collect();
    let mut dues = dues.into_iter();
    for group in 0..run.members.len() / GROUP {
        shares[group % threads].push((group, dues.by_ref().take(GROUP).collect()));
    }
    let ready = Arc::new(Barrier::new(threads + 1));
    for (thread, groups) in shares.into_iter().enumerate() {
        let (run, ready, dialler) = (run.clone(), ready.clone(), member::Dialler::new(&file));
        std::thread::spawn(move || {
            tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(
                async {
                    let mut founding = groups
                        .into_iter()
                        .map(|(group, dues)| member::found(&dialler, group, dues))
                        .peekable();
                    while founding.peek().is_some() {
                        for member in futures_util::future::join_all(founding.by_ref().take(16))
                            .await
                            .into_iter()
                            .flatten()
                        {
                            tokio::spawn(member.serve(run.clone(), thread));
                        }
                    }
                    ready.wait();
                    std::future::pending::<()>().await
                },
            )
        });
    }
    ready.wait();
}

fn report(run: &Run, messages: u64, used: meter::Used) {
    let deadline = Instant::now() + Duration::from_secs(20);
    let counts = || [&run.sent, &run.saved, &run.delivered].map(|count| count.load(Relaxed));
    while counts() != [counts()[0]; 3] {
        assert!(Instant::now() < deadline, "sent, saved and delivered differ: {:?}", counts());
        std::thread::sleep(Duration::from_millis(50));
    }
    let mut all = Histogram::<u64>::new(3).unwrap();
    run.delivery_us.iter().for_each(|part| all.add(&*part.lock().unwrap()).unwrap());
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|share| all.value_at_quantile(share) as f64 / 1e3);
    let each = |total: u64| total as f64 / messages as f64;
    let busy = used.iter().filter(|(_, thread)| each(thread.cpu_ns) >= 500.0);
    let busy: Vec<_> = busy
        .map(|(name, thread)| {
            format!("{name} {:.1} ({:.2})", each(thread.cpu_ns) / 1e3, each(thread.runs))
        })
        .collect();
    println!("µs (and wake-ups) a message: {}", busy.join(", "));
    let cpu_us = each(used.values().map(|thread| thread.cpu_ns).sum()) / 1e3;
    println!(
        "{} messages/s, {} refused; until the last receiver: p50 {p50:.2} p99 {p99:.2} p99.9 {p999:.1} max {max:.1} ms; \
         {cpu_us:.1} µs a message, {:.0} a core-second",
        messages / run.args.secs,
        run.refused.load(Relaxed),
        1e6 / cpu_us,
    );
}
