//! Metrics, in Prometheus's text format.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use lanternpost_node::{LedgerStage, ShardLedger};
use lanternpost_replica::{Cause, Liveness, Role};
pub(super) use prometheus_client::encoding::prometheus_text::CONTENT_TYPE;
use prometheus_client::encoding::prometheus_text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use super::{Shared, health, input};

/// The upper bounds of a histogram's buckets.
const BOUNDS_S: [f64; 10] = [0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.01, 0.025, 0.1, 0.25, 1.0];

/// What the runtime's threads count.
#[derive(Default)]
pub(super) struct Counters {
    pub failed_handshakes: AtomicU64,
    pub put_off: AtomicU64,
    pub turned_away: AtomicU64,
    pub malformed: AtomicU64,
    pub dropped: AtomicU64,
    pub shed: AtomicU64,
    pub wakeups: AtomicU64,
    pub failed_wakeups: AtomicU64,
    pub worker_rounds: Timings,
    pub log_writes: Timings,
}

/// How long something took, each time.
pub(super) struct Timings(Histogram);

impl Default for Timings {
    fn default() -> Self {
        Self(Histogram::new(BOUNDS_S))
    }
}

impl Timings {
    pub fn record(&self, took: Duration) {
        self.0.observe(took.as_secs_f64());
    }
}

pub(super) async fn render(shared: &Shared) -> Result<String> {
    let report = health::report(shared).await?;
    let stats = input::visit(shared, |node| node.stats()).await?;
    let upkeep = &report.bucket_backup.upkeep;
    let is_in_bucket = report.ledger.choice.iter().any(|it| it.backup().is_some());
    let slowest_follower_ms = input::visit(shared, |node| node.slowest_follower_ms()).await?;
    let (status, counters) = (&report.status, &shared.counters);
    let with_role = |role| status.shards.iter().filter(move |shard| shard.role == role);
    let peers = |liveness| status.peers.iter().filter(|peer| peer.1 == liveness).count() as u64;
    let is_slow = |cause| status.slow.iter().any(|it| it.node == status.node && it.cause == cause);
    let of_ledger = |counts: fn(&ShardLedger) -> bool| {
        report.ledger.shards.values().filter(|it| counts(it)).count() as u64
    };
    #[rustfmt::skip]
    let figures = [
        ("ready", "Whether devices should come here.", report.unready.is_empty().into()),
        ("uptime_seconds", "How long the node has run.", report.uptime_s),
        ("lanes", "Lanes among which it divides its shards.", status.lanes.into()),
        ("core_threads", "Threads that serve devices, besides the hub's.", shared.pool.hands() as u64),
        ("core_threads_free", "How many more may.", (shared.pool.workers() - shared.pool.hands()) as u64),
        ("connections", "Connected devices.", stats.connections),
        ("connections_free", "How many more devices may connect.", shared.room.free(true) as u64),
        ("connections_free_through_fronts", "How many more may through fronts, which takes no file.", shared.room.free(false) as u64),
        ("fronts", "Fronts that are heard, and not stopping.", shared.edges.beat.borrow().fronts.serving.into()),
        ("accounts_online", "Accounts with a session here.", stats.accounts_online),
        ("open_calls", "Calls being worked on.", stats.open_calls),
        ("devices_in_line", "Returning devices that wait for their turn to catch up.", stats.in_line),
        ("devices_away_from_home", "Devices that are soon to move to a node that has returned.", stats.away_from_home),
        ("calls_total", "Calls taken from devices.", stats.calls),
        ("saved_total", "Entries answered as saved.", stats.saved),
        ("stale_total", "Entries sent back to be sealed again.", stats.stale),
        ("denied_total", "Calls denied.", stats.denied),
        ("refused_total", "Calls refused for load or for want of a majority.", stats.unavailable + counters.shed.load(Relaxed)),
        ("limited_total", "Calls refused because their account is past a limit or suspended.", stats.limited),
        ("unconfirmed_total", "Calls whose outcome was unknown.", stats.unknown),
        ("pushes_total", "Entries pushed to devices.", stats.pushes),
        ("wakeups_total", "Wake-ups that push services have taken.", counters.wakeups.load(Relaxed)),
        ("failed_wakeups_total", "Wake-ups that they have not.", counters.failed_wakeups.load(Relaxed)),
        ("signals_total", "Receipts and words of typing that were passed on.", stats.signals),
        ("signals_shed_total", "Receipts and words of typing that were shed.", stats.signals_shed),
        ("resyncs_total", "Times that a device was told it may have missed pushes.", stats.resyncs),
        ("shards_asked_total", "Shards asked what had moved for a returning device.", stats.shards_asked),
        ("shards_passed_over_total", "Shards not asked, since the inbox had all their news.", stats.shards_passed_over),
        ("failed_handshakes_total", "Handshakes that failed or timed out.", counters.failed_handshakes.load(Relaxed)),
        ("put_off_total", "Devices that were told, before their handshakes, when to come back.", counters.put_off.load(Relaxed)),
        ("turned_away_total", "Devices refused for want of room.", counters.turned_away.load(Relaxed)),
        ("malformed_total", "Connections closed for a bad frame.", counters.malformed.load(Relaxed)),
        ("slow_devices_total", "Connections dropped for holding memory.", counters.dropped.load(Relaxed)),
        ("peers_up", "Peers that hear and are heard.", peers(Liveness::Up)),
        ("peers_unreachable", "Peers that are silent or have no link.", peers(Liveness::Silent) + peers(Liveness::Down)),
        ("replicas", "Replicas held here.", status.shards.len() as u64),
        ("replicas_leading", "Shards led here.", with_role(Role::Leader).count() as u64),
        ("replicas_learning", "Replicas that are catching up.", with_role(Role::Learner).count() as u64),
        ("replicas_waiting", "Replicas that can't yet rule out an old disk.", with_role(Role::Waiting).count() as u64),
        ("shards_degraded", "Shards led here that are short of a replica.", status.degraded as u64),
        ("shards_leaderless", "Shards with no leader in reach.", status.leaderless as u64),
        ("elections_won_total", "Elections won, hand-overs included.", status.elections_won),
        ("log_bytes", "Commands in the write-ahead log.", status.log_bytes),
        ("copied_bytes_total", "Shard copies sent.", status.copied_bytes),
        ("differences_total", "Comparisons in which a replica differed.", status.differences),
        ("repairs_total", "Damaged runs of history replaced.", status.repairs),
        ("repairs_waiting", "Replicas with a damaged run of history.", status.awaits_repair as u64),
        ("files_short_shards", "Shards of whose files this node lacks some pieces.", report.files.short.len() as u64),
        ("files_lost_pieces", "Pieces of files that no node has.", report.files.lost as u64),
        ("files_bucket_failing", "1 if the bucket of files does not answer, or refuses pieces for their size.", report.files.bucket_error.is_some() as u64),
        ("files_unreadable_pieces", "Pieces of files that the bucket lists and fails to read.", report.files.unreadable as u64),
        ("files_refused", "Whether the last piece was refused, to keep the disk's reserve.", report.files.is_full.into()),
        ("cache_misses_total", "Reads of state that were left to a reader thread.", status.reads.misses),
        ("cache_waits_total", "Times that a committed entry or a query waited for such reads.", status.reads.waits),
        ("core_reads_total", "Reads of the disk that the core thread waited for.", status.reads.blocking),
        ("stored_bytes", "Disk space that the data takes, but for files' pieces.", report.stored_bytes),
        ("disk_free_bytes", "Free space on the data's disk.", report.disk_free_bytes),
        ("disk_full", "Whether writes are refused for want of space.", status.disk_full.into()),
        ("disk_hung", "Whether a write to the disk is overdue.", status.disk_hung.into()),
        ("slow_disk", "Whether this node is demoted for its disk.", is_slow(Cause::Disk).into()),
        ("slow_link", "Whether this node is demoted for its network.", is_slow(Cause::Link).into()),
        ("slow_process", "Whether this node is demoted for its pauses.", is_slow(Cause::Pauses).into()),
        ("slow_replicas", "Whether this node is demoted since its replicas fall behind.", is_slow(Cause::Lag).into()),
        ("slow_nodes", "Nodes of the cluster that are demoted.", status.slow.len() as u64),
        ("backup_followed", "Whether a follower or a bucket backs this cluster up, or once did.", (report.backup.is_some() || is_in_bucket).into()),
        ("backup_has_follower", "Whether a follower does, or once did.", report.backup.is_some().into()),
        ("backup_age_seconds", "How much a restore from that follower would lose.", report.backup.map_or(0, |lag| lag.age_ms.map_or(report.uptime_s, |ms| ms / 1000))),
        ("backup_stopped_shards", "Shards for which that backup has stopped.", report.backup.map_or(0, |lag| lag.stopped_shards as u64)),
        ("backup_slowest_seconds", "The age of the last whole cut of the slowest follower that runs.", slowest_follower_ms / 1000),
        ("backup_silent_followers", "Followers that have stopped, and have not been retired.", report.followers.iter().filter(|it| !it.1).count() as u64),
        ("backup_bucket_age_seconds", "How much a restore from the bucket would lose of the shards that it leads.", report.bucket_backup.ages_ms.values().max().map_or(0, |ms| ms / 1000)),
        ("backup_bucket_uncopied_shards", "Shards that it leads, and has yet to back up to the bucket.", report.bucket_backup.uncopied.len() as u64),
        ("bucket_stalled_seconds", "For how long the oldest of its jobs in the bucket has been held up.", report.bucket_backup.stalled_ms / 1000),
        ("bucket_restore_refuses", "Whether a backup that was copied to the bucket would make a restore refuse.", upkeep.rival.is_some().into()),
        ("bucket_scrubbed_bytes", "What its scrub has read from the bucket since it started.", upkeep.checked_bytes),
        ("bucket_damaged_objects", "Objects that it has found lost or damaged there since it started.", upkeep.damaged),
        ("bucket_mending_shards", "Shards that it copies to the bucket again for that reason.", upkeep.mending.len() as u64),
        ("bucket_lost_objects", "Objects of old history that are lost there, and have yet to be put back.", upkeep.lost as u64),
        ("bucket_deleted_objects", "Objects that it has trimmed from the bucket since it started.", upkeep.deleted),
        ("bucket_trimming_fails", "Whether its last trimming has failed.", upkeep.untrimmed.is_some().into()),
        ("backup_files_behind", "Whether a follower lacks files that it should have by now.", report.backup_lacks_files.into()),
        ("ledger_named", "Whether the cluster has a ledger.", report.ledger.choice.iter().any(|it| !it.is_retired).into()),
        ("ledger_incomplete_shards", "Shards led here whose changes are not all in a ledger.", of_ledger(|it| it.stage != LedgerStage::Whole)),
        ("ledger_down_shards", "Shards led here that can't use the ledger, and so take no changes.", of_ledger(|it| it.outage.is_some() || matches!(it.stage, LedgerStage::Halted(_)))),
        ("ledger_waiting_shards", "Shards led here that take no messages until they have opened the ledger.", of_ledger(|it| !it.serves)),
        ("peak_memory_bytes", "The most resident memory so far.", report.peak_memory_bytes),
    ];
    let mut registry = Registry::default();
    let cpu = ConstCounter::new(report.cpu_s);
    registry.register("process_cpu_seconds", "User and system time", cpu);
    let memory = ConstGauge::new(report.memory_bytes);
    registry.register("process_resident_memory_bytes", "Resident memory", memory);
    let own = registry.sub_registry_with_prefix("lanternpost");
    for (name, help, value) in figures {
        // The library adds both endings itself.
        let help = help.trim_end_matches('.');
        match name.strip_suffix("_total") {
            Some(name) => own.register(name, help, ConstCounter::new(value)),
            None => own.register(name, help, ConstGauge::new(value)),
        }
    }
    own.register(
        "build",
        "The release that the node runs",
        Info::new([("version", report.release)]),
    );
    own.register(
        "log_write_seconds",
        "Writes to the log, with their fsync",
        counters.log_writes.0.clone(),
    );
    own.register(
        "core_round_seconds",
        "Rounds of the hub's work, without devices' sockets",
        counters.worker_rounds.0.clone(),
    );
    let mut out = String::new();
    encode(&mut out, &registry)?;
    Ok(out)
}
