//! What replicating and storing a record costs, and reading it back, on real disks in one thread.
//!
//! `NODES`, `RECORDS`, `LOGS` and `BATCH` (records per round of the hosts) change the run.

use std::collections::BTreeMap;
use std::error::Error;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

use bytes::Bytes;
use lanternpost_replica::{
    Config, Disk, Event, Host, JobQueue, Kv, Machine, NodeId, NodeInfo, ShardId, Tuning,
};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

const SHARDS: u64 = 48;
const RECORD_BYTES: usize = 400;

/// Appends each command to the log that it names, at the position that it names.
struct Appender;

fn field(command: &[u8], at: usize) -> u64 {
    command[at * 8..].first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}

impl Machine for Appender {
    type Config = ();
    type Output = ();

    fn open((): &(), _: ShardId, _: u64, _: &Kv) -> Self {
        Self
    }

    fn apply(&mut self, _: u64, command: &Bytes, kv: &mut Kv) {
        kv.append(field(command, 0) / SHARDS, field(command, 1), command.clone());
    }

    fn flush(&mut self, _: &mut Kv) {}
}

struct Cluster {
    hosts: Vec<Host<Appender>>,
    now_ms: u64,
    lane_us: BTreeMap<JobQueue, f64>,
}

impl Cluster {
    /// Lets a millisecond pass, with every job and frame handled at once.
    fn round(&mut self) {
        self.now_ms += 1;
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            for at in 0..self.hosts.len() {
                self.hosts[at].advance(self.now_ms);
                while let Some(event) = self.hosts[at].next_event() {
                    is_busy = true;
                    match event {
                        Event::Send { to, frame, .. } => {
                            self.hosts[usize::from(to) - 1].receive(at as NodeId + 1, frame)
                        }
                        Event::Job(job) => {
                            let (lane, start_us) = (job.queue(), cpu_us(ClockId::ThreadCPUTime));
                            self.hosts[at].job_done(job.run());
                            *self.lane_us.entry(lane).or_default() +=
                                cpu_us(ClockId::ThreadCPUTime) - start_us;
                        }
                        Event::Failed { .. } | Event::Fatal(_) => panic!("{event:?}"),
                        _ => {}
                    }
                }
            }
        }
    }
}

fn cpu_us(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).ok().and_then(|value| value.parse().ok()).unwrap_or(default)
}

fn size_bytes(path: &Path) -> u64 {
    let within =
        path.read_dir().into_iter().flatten().flatten().map(|entry| size_bytes(&entry.path()));
    path.metadata().map_or(0, |meta| meta.blocks() * 512) + within.sum::<u64>()
}

fn open(root: &Path, nodes: NodeId) -> Result<Cluster, Box<dyn Error>> {
    let info = |id| NodeInfo { id, name: String::new(), addr: String::new(), zone: String::new() };
    let mut cluster = Cluster { hosts: Vec::new(), now_ms: 0, lane_us: BTreeMap::new() };
    for id in 1..=nodes {
        let (founders, tuning) = ((1..=nodes).map(info).collect(), Tuning::default());
        let config = Config {
            version: 4,
            me: info(id),
            founders,
            shards: SHARDS as u16,
            replicas: 3,
            seed: rand::random(),
            tuning,
        };
        let mut host = Host::open(config, (), Disk::open(&root.join(id.to_string()))?, 0)?;
        (1..=nodes).filter(|peer| *peer != id).for_each(|peer| host.link_up(peer));
        cluster.hosts.push(host);
    }
    Ok(cluster)
}

fn main() -> Result<(), Box<dyn Error>> {
    let (nodes, records) = (setting("NODES", 1) as NodeId, setting("RECORDS", 3_000_000));
    let root = tempfile::tempdir()?;
    let mut cluster = open(root.path(), nodes)?;
    (0..3_000).for_each(|_| cluster.round());
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut lengths = vec![0_u64; setting("LOGS", 200_000) as usize];
    let (batch, mut body) = (setting("BATCH", 50), [0; RECORD_BYTES]);
    rng.fill_bytes(&mut body);
    cluster.lane_us.clear();
    let start_us = cpu_us(ClockId::ProcessCPUTime);
    for sent in 1..=records {
        // Log-uniform, which is Zipf with an exponent of 1.
        let log = (lengths.len() as f64).powf(rng.random()) as usize - 1;
        let command =
            [&(log as u64).to_be_bytes(), &lengths[log].to_be_bytes(), &body[16..]].concat();
        lengths[log] += 1;
        let shard = (log as u64 % SHARDS) as ShardId;
        let leader = cluster.hosts[0].leader(shard).ok_or("no leader")?;
        cluster.hosts[usize::from(leader) - 1].propose(shard, command.into())?;
        if sent % batch == 0 {
            cluster.round();
        }
    }
    (0..Tuning::default().flush_every_ms + 1_000).for_each(|_| cluster.round());
    let each = (records * u64::from(nodes)) as f64;
    println!(
        "CPU per record and replica: {:.2} us",
        (cpu_us(ClockId::ProcessCPUTime) - start_us) / each
    );
    cluster
        .lane_us
        .iter()
        .for_each(|(lane, us)| println!("  in {lane:?} jobs: {:.2} us", us / each));
    let extra_bytes =
        size_bytes(&root.path().join("1/state")) as f64 / records as f64 - RECORD_BYTES as f64;
    println!(
        "state beyond the record: {extra_bytes:.1} B; log: {} MB",
        size_bytes(&root.path().join("1/log")) >> 20
    );

    drop(cluster);
    let start = Instant::now();
    let mut cluster = open(root.path(), nodes)?;
    println!("start: {:.0?}", start.elapsed() / u32::from(nodes));
    (0..1_000).for_each(|_| cluster.round());
    for (name, logs, last) in [
        ("the busiest log", 0..1, u64::MAX),
        ("middling logs", 500..1_500, u64::MAX),
        ("last records", 2_000..12_000, 1),
    ] {
        let (start, mut count) = (Instant::now(), 0);
        for (log, length) in logs.map(|log: u64| (log, lengths[log as usize])) {
            let wanted = length.saturating_sub(last)..length;
            let read = cluster.hosts[0].read((log % SHARDS) as ShardId, |_, kv| {
                kv.records(log / SHARDS, wanted.clone(), usize::MAX)
            });
            let read = read.ok_or("no replica")?;
            assert!(
                read.iter()
                    .map(|(_, record)| (field(record, 0), field(record, 1)))
                    .eq(wanted.map(|pos| (log, pos)))
            );
            count += read.len() as u32;
        }
        println!("reading {name}: {:.2?} a record, of {count}", start.elapsed() / count.max(1));
    }
    Ok(())
}
