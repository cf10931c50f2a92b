//! Carrying out an operator's orders.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use lanternpost_node::{Inquiry, Node};
use lanternpost_replica::NodeState;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;

use super::backup::Backup;
use super::{Input, Shared, stranded};
use crate::control::{MAX_LINE_BYTES, Order, Reply, Report};
use crate::pki::node_behind;

const FOLLOWERS_WORD_LASTS: Duration = Duration::from_secs(8);
/// An operator who says nothing for this long is gone, and what is pinned for them is let go.
const PATIENCE: Duration = Duration::from_secs(600);

/// Serves a connection that has proved to be an operator's.
pub(super) async fn serve(shared: Arc<Shared>, tls: TlsStream<TcpStream>) -> Result<()> {
    let mut tls = BufReader::new(tls);
    let mut backup = Backup::default();
    loop {
        let mut line = String::new();
        if timeout(PATIENCE, (&mut tls).take(MAX_LINE_BYTES).read_line(&mut line)).await?? == 0 {
            return Ok(());
        }
        let reply = match serde_json::from_str(&line) {
            Ok(order) => obey(&shared, order, &mut backup).await,
            Err(_) => Err(anyhow!(
                "the node doesn't know that order; upgrade it, or this program if that is older"
            )),
        };
        send(&mut tls, &reply.unwrap_or_else(|error| Reply::Failed(format!("{error:#}")))).await?;
        backup.stream(&shared, &mut tls, PATIENCE).await?;
    }
}

/// Answers a caller that is no operator. A node's empty line is a look, and all else is refused.
pub(super) async fn answer_other(
    shared: &Shared,
    tls: &mut TlsStream<TcpStream>,
) -> io::Result<()> {
    // Closing with the order unread would reset the connection, and lose the answer.
    let mut line = String::new();
    BufReader::new(&mut *tls).take(4096).read_line(&mut line).await?;
    if line == "\n" && node_behind(tls.get_ref().1).is_some() {
        tls.write_all(&shared.standing.fences()).await?;
        return tls.shutdown().await;
    }
    send(tls, &Reply::Failed("this needs the operator's credentials".into())).await
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), reply: &Reply) -> io::Result<()> {
    stream.write_all((serde_json::to_string(reply)? + "\n").as_bytes()).await?;
    stream.flush().await
}

async fn obey(shared: &Arc<Shared>, order: Order, backup: &mut Backup) -> Result<Reply> {
    match order {
        Order::Report => return Ok(Reply::Report(Box::new(report(shared).await?))),
        Order::Inquire(inquiries) => return inquire(shared, inquiries).await,
        Order::ReportUsage => {
            let mark = visit(shared, Node::report_usage).await?;
            wait_until(shared, move |node| node.has_reported(mark)).await?;
        }
        Order::Change(change) => {
            let (answer, answered) = oneshot::channel();
            shared.hub.send(Input::Change(change, answer));
            answered.await??;
        }
        Order::Backup(ask) => backup.ask(shared, ask).await?,
        Order::Export(shard, reader, cut) => {
            return Ok(Reply::Pinned(backup.pin(shared, shard, reader, cut).await?));
        }
        Order::Piece(name) => return backup.piece(shared, name).await,
        Order::FilesBehind(yes) => {
            *shared.backup_lacked_files.lock().await = yes.then(Instant::now)
        }
        Order::Activate(version) => {
            let raised = visit(shared, move |node| node.host_mut().activate(version)).await?;
            raised
                .map_err(|node| anyhow!("node {node} is out of reach, or runs an older release"))?;
        }
        Order::Found(disk) => {
            visit(shared, move |node| node.host_mut().found(disk)).await?;
            probe_disk(shared).await?;
        }
        Order::TrustDisk(gone, era) => {
            tracing::warn!(?gone, "an operator vouches for this node's disk");
            let own = shared.clone();
            let trust = move |node: &mut Node| {
                node.trust_disk(&gone, era);
                // One of them may start, and look, as soon as the operator has the reply.
                own.standing.note_fences(node);
            };
            visit(shared, trust).await?;
        }
    }
    Ok(Reply::Done)
}

pub(super) async fn inquire(shared: &Shared, inquiries: Vec<Inquiry>) -> Result<Reply> {
    let start = |node: &mut Node, inquiry| {
        if matches!(inquiry, Inquiry::Restrict(..) | Inquiry::Revoke(_)) {
            tracing::info!("an operator asks: {inquiry:?}");
        }
        let (answer, answered) = oneshot::channel();
        node.inquire(inquiry, |result| drop(answer.send(result)));
        answered
    };
    let start_all =
        move |node: &mut Node| Vec::from_iter(inquiries.into_iter().map(|it| start(node, it)));
    let mut results = Vec::new();
    for answered in visit(shared, start_all).await? {
        results
            .push(answered.await.map_err(|_| anyhow!("the node has not joined the cluster yet"))?);
    }
    Ok(Reply::Outcomes(results, shared.settings.accounts))
}

/// Runs `look` on the core thread.
pub(super) async fn visit<R: Send + 'static>(
    shared: &Shared,
    look: impl FnOnce(&mut Node) -> R + Send + 'static,
) -> Result<R> {
    let (answer, answered) = oneshot::channel();
    shared.hub.send(Input::Visit(Box::new(|node| drop(answer.send(look(node))))));
    Ok(answered.await?)
}

/// Returns once the disk has taken a write, or is known not to.
pub(super) async fn probe_disk(shared: &Shared) -> Result<()> {
    let probe = visit(shared, |node| node.host_mut().probe_disk()).await?;
    wait_until(shared, move |node| node.host().has_probed(probe)).await
}

async fn wait_until(
    shared: &Shared,
    is_done: impl Fn(&mut Node) -> bool + Copy + Send + 'static,
) -> Result<()> {
    let mut pause = Duration::from_millis(1);
    while !visit(shared, is_done).await? {
        tokio::time::sleep(pause).await;
        pause = (2 * pause).min(Duration::from_millis(50));
    }
    Ok(())
}

pub(super) async fn report(shared: &Shared) -> Result<Report> {
    // Before the probe, so that a write ends between this and the answer.
    let acting_on_trust = visit(shared, |node| node.is_acting_on_trust()).await?;
    probe_disk(shared).await?;
    let (status, map, stats) =
        visit(shared, |node| (node.host().status(), node.host().map().cloned(), node.stats()))
            .await?;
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
        memory_bytes: usage.memory_bytes,
        peak_memory_bytes: usage.peak_memory_bytes,
        cpu_s: usage.cpu.as_secs_f64(),
        stored_bytes,
        disk_free_bytes: disk.map_or(0, |disk| disk.f_bavail * disk.f_frsize),
        backup: visit(shared, |node| node.backup_lag()).await?,
        backup_version: visit(shared, |node| node.backup_version()).await?,
        files: shared.files.wait().service.settled_status().await,
        backup_lacks_files: lacked_files.is_some_and(|at| at.elapsed() < FOLLOWERS_WORD_LASTS),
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
    let reason = visit(shared, move |node| {
        let Some(map) = node.host().map() else {
            let why = stranded::reason(node).map(|why| format!(": {why}"));
            return Some(format!("it has not joined a cluster yet{}", why.unwrap_or_default()));
        };
        let shards = map.placement.len();
        let leaderless =
            (0..shards).filter(|&shard| node.host().leader(shard as u16).is_none()).count();
        match map.nodes.get(&me).map(|member| member.state) {
            None | Some(NodeState::Reserved) => Some("it has not joined the cluster yet".into()),
            Some(NodeState::Removed) => Some("it has been removed from the cluster".into()),
            _ if node.host().is_disk_hung() => {
                Some("a write to its disk is overdue; check the disk".into())
            }
            _ => (2 * leaderless >= shards)
                .then(|| format!("{leaderless} of {shards} shards have no majority in reach")),
        }
    });
    let stuck = visit(shared, super::health::stuck_core).await?;
    let stopping = shared.stopping.load(Relaxed).then(|| "it is stopping".into());
    Ok(stopping.into_iter().chain(reason.await?).chain(stuck).collect())
}
