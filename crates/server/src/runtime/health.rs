//! The health checks, which are open to anyone.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use lanternpost_files::LogEnds;
use lanternpost_node::{LedgerStatus, NodeLane, OldHistoryReport};
use lanternpost_replica::{NodeState, ShardStatus, Status};

use super::http::{OK, Response, UNAVAILABLE};
use super::input::{visit, visit_lanes};
use super::{Shared, input, stranded};
use crate::control::Report;

/// A thread that takes longer than this to answer is stuck.
const STUCK_TIMEOUT: Duration = Duration::from_secs(5);

/// A node with no more of other nodes' devices than this passes no crowd on if it stops.
pub const FEW_AWAY: u64 = 100;

pub(super) async fn answer(shared: &Shared, path: &str) -> Response {
    let check = path.strip_prefix("/health/").unwrap_or_default();
    let objections = async {
        Ok(match check {
            "alive" => Some(Vec::from_iter(input::visit(shared, stuck_thread).await?)),
            "ready" => Some(against_devices(shared).await?),
            "safe-to-stop" => {
                Some(Vec::from_iter(match against_stopping(&status(shared).await?) {
                    Some(reason) => Some(reason.into()),
                    None => match visit(shared, |node| node.stats().away_from_home).await? {
                        away if away > FEW_AWAY => Some(format!(
                            "{away} of its devices have yet to go back to a node that has returned"
                        )),
                        _ => files_against_stopping(shared).await?,
                    },
                }))
            }
            _ => None,
        })
    };
    match tokio::time::timeout(STUCK_TIMEOUT, objections)
        .await
        .map_err(anyhow::Error::from)
        .flatten()
    {
        Ok(Some(reasons)) if reasons.is_empty() => (OK, check.into()),
        Ok(Some(reasons)) => (UNAVAILABLE, reasons.join("\n")),
        Ok(None) => {
            let paths = "/health/alive, /health/ready or /health/safe-to-stop";
            ("404 Not Found", format!("nothing is here; try {paths}"))
        }
        Err(_) => (UNAVAILABLE, "the node's core does not answer".into()),
    }
}

pub(super) fn stuck_thread(node: &mut NodeLane) -> Option<String> {
    let is_stuck = Duration::from_millis(node.stuck_ms()) > STUCK_TIMEOUT;
    is_stuck.then(|| "one of the node's cores or lanes does not answer".into())
}

async fn status(shared: &Shared) -> Result<Status> {
    probe_disk(shared).await?;
    status_now(shared).await
}

async fn status_now(shared: &Shared) -> Result<Status> {
    let mut lanes = visit_lanes(shared, |node| node.host().status()).await?.into_iter();
    let mut status = lanes.next().unwrap_or_default();
    lanes.for_each(|lane| status.add_lane(lane));
    Ok(status)
}

async fn ledger_status(shared: &Shared) -> Result<LedgerStatus> {
    let mut lanes = visit_lanes(shared, NodeLane::ledger_status).await?.into_iter();
    let mut status = lanes.next().unwrap_or_default();
    for lane in lanes {
        status.cut = status.cut.or(lane.cut);
        status.shards.extend(lane.shards);
    }
    Ok(status)
}

/// Where the file logs of this node's shards end now. A replica that can't be read has no entry.
async fn file_log_ends(shared: &Shared) -> Result<LogEnds> {
    let (me, service) = (shared.settings.node.id, shared.files.wait().service.clone());
    let of_lanes = visit_lanes(shared, move |node| {
        let placement = node.host().map().into_iter().flat_map(|map| &map.placement);
        let own = (0..).zip(placement).filter(|(_, homes)| homes.contains(&me));
        let own = Vec::from_iter(own.map(|it| it.0));
        let end = |shard| Some((shard, node.host_mut().read(shard, |it, _| it.files().log_end)?));
        let ends = LogEnds::from_iter(own.into_iter().filter_map(end));
        ends.iter().for_each(|(shard, end)| service.set_log_end(*shard, *end));
        ends
    });
    let mut ends = Vec::from_iter(of_lanes.await?.into_iter().flatten());
    // While a replica changes lanes, the later end counts.
    ends.sort_unstable();
    Ok(ends.into_iter().collect())
}

/// Why some file may need this node. Each home of its shards must say that it has all their pieces.
async fn files_against_stopping(shared: &Shared) -> Result<Option<String>> {
    let service = &shared.files.wait().service;
    let in_doubt = service.homes_in_doubt(&file_log_ends(shared).await?).await;
    if service.status().handing_over > 0 {
        return Ok(Some("it is still handing over files".into()));
    }
    let doubt = |home| format!("node {home} lacks some files, or has not said that it has them");
    Ok(in_doubt.first().map(doubt))
}

/// Orchestrators stop the next node once a restarted one is ready, so that waits for its replicas.
/// Later moves don't count: they can involve every node at once.
async fn against_devices(shared: &Shared) -> Result<Vec<String>> {
    let status = status(shared).await?;
    let mut reasons = unready(shared).await?;
    if reasons.is_empty() && !status.catching_up && status.leaderless == 0 {
        shared.has_caught_up.store(true, Relaxed);
    }
    // While a shard has no leader, its replicas can't catch up, and the others' devices still need a node.
    if status.catching_up && status.leaderless == 0 && !shared.has_caught_up.load(Relaxed) {
        reasons.push(
            "it has just started, and some of its replicas don't vote yet, are far behind or are being repaired"
                .into(),
        );
    }
    Ok(reasons)
}

/// Why a node that says this of itself should not be stopped.
pub fn against_stopping(status: &Status) -> Option<&'static str> {
    let lone = |shard: &ShardStatus| shard.machines() < 3;
    match () {
        () if status.leaders.is_empty() => Some("it has not joined, so it knows of no shard"),
        () if status.leaderless > 0 => Some("some shards have no leader in reach"),
        () if status.shards.iter().any(lone) => Some("some shards have no majority without it"),
        () if status.any_degraded
            || status.shards.iter().any(|shard| shard.healthy_voters < shard.voters.len()) =>
        {
            Some("some shards are short of a replica")
        }
        () => None,
    }
}

const FOLLOWERS_WORD_LASTS: Duration = Duration::from_secs(8);

/// Returns once the disk has taken a write, or is known not to.
pub(super) async fn probe_disk(shared: &Shared) -> Result<()> {
    let probes = visit_lanes(shared, |node| node.host_mut().probe_disk()).await?;
    let has_probed =
        move |node: &mut NodeLane| node.host().has_probed(probes[usize::from(node.lane())]);
    wait_until(shared, has_probed).await
}

/// Returns once that holds in every lane.
pub(super) async fn wait_until(
    shared: &Shared,
    is_done: impl Fn(&mut NodeLane) -> bool + Clone + Send + 'static,
) -> Result<()> {
    let mut pause = Duration::from_millis(1);
    while visit_lanes(shared, is_done.clone()).await?.contains(&false) {
        tokio::time::sleep(pause).await;
        pause = (2 * pause).min(Duration::from_millis(50));
    }
    Ok(())
}

pub(super) async fn report(shared: &Shared) -> Result<Report> {
    // Before the probe, so that a write ends between this and the answer.
    let acting_on_trust = visit_lanes(shared, NodeLane::is_acting_on_trust).await?.contains(&true);
    probe_disk(shared).await?;
    let status = status_now(shared).await?;
    let (map, stats) = visit(shared, |node| (node.host().map().cloned(), node.stats())).await?;
    let files = shared.files.wait().service.checked_status(file_log_ends(shared).await?).await;
    let data = shared.settings.data.clone();
    let measure = move || {
        (
            crate::measure(std::process::id()).unwrap_or_default(),
            crate::files::bytes_under(&data),
            rustix::fs::statvfs(&data),
        )
    };
    let (usage, stored_bytes, disk) = tokio::task::spawn_blocking(measure).await?;
    let lacked_files = *shared.backup_lacked_files.lock().await;
    Ok(Report {
        release: env!("CARGO_PKG_VERSION").into(),
        uptime_s: shared.started.elapsed().as_secs(),
        unready: unready(shared).await?,
        stopping: shared.stopping.load(Relaxed),
        acting_on_trust,
        connections: stats.connections,
        away_from_home: stats.away_from_home,
        memory_bytes: usage.memory_bytes,
        peak_memory_bytes: usage.peak_memory_bytes,
        cpu_s: usage.cpu.as_secs_f64(),
        stored_bytes,
        disk_free_bytes: disk.map_or(0, |disk| disk.f_bavail * disk.f_frsize),
        backup: visit(shared, |node| node.backup_lag()).await?,
        bucket_backup: shared.files.wait().bucket.status(shared.time().steady_ms),
        old_history: {
            let lanes = visit_lanes(shared, NodeLane::old_history).await?;
            lanes.into_iter().reduce(OldHistoryReport::join).unwrap_or_default()
        },
        followers: visit(shared, |node| node.followers()).await?,
        backup_version: visit(shared, |node| node.backup_version()).await?,
        ledger: LedgerStatus { damaged: shared.ledger.damaged(), ..ledger_status(shared).await? },
        audit: Some(shared.audit.status()),
        awaits_backup: shared.settings.awaits_backup,
        ledger_routes: shared.ledger.places(),
        files,
        backup_lacks_files: lacked_files.is_some_and(|at| at.elapsed() < FOLLOWERS_WORD_LASTS),
        backups_skip_bucket: !shared.settings.files.are_backed_up(),
        account_file_bytes: shared.settings.files.account_bytes,
        status,
        cluster: visit(shared, |node| node.host().cluster_id()).await?,
        era: visit(shared, |node| node.host().era()).await?,
        founding_disk: visit(shared, |node| node.host().founding_disk()).await?,
        map,
    })
}

/// Why devices should go elsewhere.
///
/// A few shards without a leader are no reason: every node sees the same, and a load balancer
/// would take them all away.
pub(super) async fn unready(shared: &Shared) -> Result<Vec<String>> {
    let me = shared.settings.node.id;
    let led = ledger_status(shared).await?.shards;
    let is_lagging = visit_lanes(shared, |node| node.host().is_lagging()).await?.contains(&true);
    let leaderless: usize =
        visit_lanes(shared, |node| node.host().leaderless()).await?.iter().sum();
    let reason = visit(shared, move |node| {
        let Some(map) = node.host().map() else {
            let why = stranded::reason(node).map(|why| format!(": {why}"));
            return Some(format!("it has not joined a cluster yet{}", why.unwrap_or_default()));
        };
        let shards = map.placement.len();
        let state = map.nodes.get(&me).map(|member| member.state);
        match state {
            None | Some(NodeState::Reserved) => Some("it has not joined the cluster yet".into()),
            Some(NodeState::Removed) => Some("it has been removed from the cluster".into()),
            _ if node.host().is_disk_hung() => {
                Some("a write to its disk is overdue; check the disk".into())
            }
            _ if is_lagging => {
                Some("it is too busy for its replicas to keep up; give it more CPU".into())
            }
            _ if 2 * led.values().filter(|it| !it.serves).count() > led.len() => {
                Some("its shards wait for the ledger; see `cluster status`".into())
            }
            _ => (2 * leaderless >= shards)
                .then(|| format!("{leaderless} of {shards} shards have no majority in reach")),
        }
    });
    let stuck = visit(shared, super::health::stuck_thread).await?;
    let stopping = shared.stopping.load(Relaxed).then(|| "it is stopping".into());
    Ok(stopping.into_iter().chain(reason.await?).chain(stuck).collect())
}
