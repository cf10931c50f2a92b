//! Metrics, in Prometheus's text format.

use std::fmt::Write;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use lanternpost_replica::{Liveness, Role};

use super::{Shared, orders};

/// The upper bounds of a histogram's buckets.
const BOUNDS_US: [u64; 10] =
    [100, 250, 500, 1_000, 2_500, 10_000, 25_000, 100_000, 250_000, 1_000_000];

/// What the runtime's threads count.
#[derive(Default)]
pub(super) struct Counters {
    pub core_backlog_bytes: AtomicUsize,
    pub failed_handshakes: AtomicU64,
    pub turned_away: AtomicU64,
    pub malformed: AtomicU64,
    pub dropped: AtomicU64,
    pub shed: AtomicU64,
    pub core_rounds: Histogram,
    pub log_writes: Histogram,
}

/// Aligned so that the threads that write different ones share no cache line.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Histogram {
    buckets: [AtomicU64; BOUNDS_US.len() + 1],
    sum_ns: AtomicU64,
}

impl Histogram {
    pub fn record(&self, took: Duration) {
        let took_ns = took.as_nanos() as u64;
        self.buckets[BOUNDS_US.partition_point(|&bound| bound * 1000 < took_ns)]
            .fetch_add(1, Relaxed);
        self.sum_ns.fetch_add(took_ns, Relaxed);
    }

    fn render(&self, out: &mut String, name: &str, help: &str) -> std::fmt::Result {
        writeln!(out, "# HELP lanternpost_{name} {help}\n# TYPE lanternpost_{name} histogram")?;
        let mut count = 0;
        for (index, bucket) in self.buckets.iter().enumerate() {
            count += bucket.load(Relaxed);
            let bound =
                BOUNDS_US.get(index).map_or("+Inf".into(), |&us| (us as f64 / 1e6).to_string());
            writeln!(out, "lanternpost_{name}_bucket{{le=\"{bound}\"}} {count}")?;
        }
        writeln!(out, "lanternpost_{name}_sum {}", self.sum_ns.load(Relaxed) as f64 / 1e9)?;
        writeln!(out, "lanternpost_{name}_count {count}")
    }
}

pub(super) async fn render(shared: &Shared) -> Result<String> {
    let report = orders::report(shared).await?;
    let stats = orders::visit(shared, |node| node.stats()).await?;
    let (status, counters) = (&report.status, &shared.counters);
    let with_role = |role| status.shards.iter().filter(move |shard| shard.role == role);
    let peers = |liveness| status.peers.iter().filter(|peer| peer.1 == liveness).count() as u64;
    let degraded =
        with_role(Role::Leader).filter(|shard| shard.healthy_voters < shard.voters.len());
    #[rustfmt::skip]
    let figures = [
        ("ready", "Whether devices should come here.", report.unready.is_empty().into()),
        ("uptime_seconds", "How long the node has run.", report.uptime_s),
        ("connections", "Connected devices.", stats.connections),
        ("connections_free", "How many more devices may connect.", shared.seats.available_permits() as u64),
        ("accounts_online", "Accounts with a session here.", stats.accounts_online),
        ("open_calls", "Calls being worked on.", stats.open_calls),
        ("calls_total", "Calls taken from devices.", stats.calls),
        ("saved_total", "Entries answered as saved.", stats.saved),
        ("stale_total", "Entries sent back to be sealed again.", stats.stale),
        ("denied_total", "Calls denied.", stats.denied),
        ("refused_total", "Calls refused for load or for want of a majority.", stats.unavailable + counters.shed.load(Relaxed)),
        ("unconfirmed_total", "Calls whose outcome was unknown.", stats.unknown),
        ("pushes_total", "Entries pushed to devices.", stats.pushes),
        ("resyncs_total", "Times that a device was told it may have missed pushes.", stats.resyncs),
        ("failed_handshakes_total", "Handshakes that failed or timed out.", counters.failed_handshakes.load(Relaxed)),
        ("turned_away_total", "Devices refused for want of room.", counters.turned_away.load(Relaxed)),
        ("malformed_total", "Connections closed for a bad frame.", counters.malformed.load(Relaxed)),
        ("slow_devices_total", "Connections dropped for holding memory.", counters.dropped.load(Relaxed)),
        ("peers_up", "Peers that hear and are heard.", peers(Liveness::Up)),
        ("peers_unreachable", "Peers that are silent or have no link.", peers(Liveness::Silent) + peers(Liveness::Down)),
        ("replicas", "Replicas held here.", status.shards.len() as u64),
        ("replicas_leading", "Shards led here.", with_role(Role::Leader).count() as u64),
        ("replicas_learning", "Replicas that are catching up.", with_role(Role::Learner).count() as u64),
        ("replicas_waiting", "Replicas that can't yet rule out an old disk.", with_role(Role::Waiting).count() as u64),
        ("shards_degraded", "Shards led here that are short of a replica.", degraded.count() as u64),
        ("shards_leaderless", "Shards with no leader in reach.", status.leaderless as u64),
        ("elections_won_total", "Elections won, hand-overs included.", status.elections_won),
        ("log_bytes", "Commands in the write-ahead log.", status.log_bytes),
        ("copied_bytes_total", "Shard copies sent.", status.copied_bytes),
        ("stored_bytes", "Disk space that the data takes.", report.stored_bytes),
        ("disk_free_bytes", "Free space on the data's disk.", report.disk_free_bytes),
        ("disk_full", "Whether writes are refused for want of space.", status.disk_full.into()),
        ("peak_memory_bytes", "The most resident memory so far.", report.peak_memory_bytes),
    ];
    let process = [
        ("process_cpu_seconds_total".into(), "User and system time.", report.cpu_s),
        ("process_resident_memory_bytes".into(), "Resident memory.", report.memory_bytes as f64),
    ];
    let mut out = String::new();
    let own =
        figures.map(|(name, help, value)| (format!("lanternpost_{name}"), help, value as f64));
    for (name, help, value) in own.into_iter().chain(process) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        writeln!(out, "# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {value}")?;
    }
    counters.log_writes.render(
        &mut out,
        "log_write_seconds",
        "Writes to the log, with their fsync.",
    )?;
    counters.core_rounds.render(
        &mut out,
        "core_round_seconds",
        "Rounds of the core thread's work.",
    )?;
    Ok(out)
}
