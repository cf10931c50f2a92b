//! The health checks, which are open to anyone.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use lanternpost_node::Node;
use lanternpost_replica::{ShardStatus, Status};

use super::http::{OK, Response, UNAVAILABLE};
use super::{Shared, orders};

/// A core thread that takes longer than this to answer is stuck.
const CORE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn answer(shared: &Shared, path: &str) -> Response {
    let check = path.strip_prefix("/health/").unwrap_or_default();
    let objections = async {
        Ok(match check {
            "alive" => Some(Vec::from_iter(orders::visit(shared, stuck_core).await?)),
            "ready" => Some(against_devices(shared).await?),
            "safe-to-stop" => {
                Some(Vec::from_iter(against_stopping(&status(shared).await?).map(String::from)))
            }
            _ => None,
        })
    };
    match tokio::time::timeout(CORE_TIMEOUT, objections)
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

pub(super) fn stuck_core(node: &mut Node) -> Option<String> {
    let is_stuck = Duration::from_millis(node.stuck_ms()) > CORE_TIMEOUT;
    is_stuck.then(|| "one of the node's cores does not answer".into())
}

async fn status(shared: &Shared) -> Result<Status> {
    orders::probe_disk(shared).await?;
    let mut status = orders::visit(shared, |node| node.host().status()).await?;
    status.any_degraded |= !shared.files.wait().service.settled_status().await.short.is_empty();
    Ok(status)
}

/// Orchestrators stop the next node once a restarted one is ready, so that waits for its replicas.
/// Later moves don't count: they can involve every node at once.
async fn against_devices(shared: &Shared) -> Result<Vec<String>> {
    let status = status(shared).await?;
    let mut reasons = orders::unready(shared).await?;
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
    let lone = |shard: &ShardStatus| shard.voters.len() < 3;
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
