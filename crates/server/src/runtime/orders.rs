//! Carrying out an operator's orders.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, anyhow};
use lanternpost_node::Node;
use lanternpost_replica::NodeState;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;

use super::backup::Backup;
use super::{Input, Shared};
use crate::control::{MAX_LINE_BYTES, Order, Reply, Report};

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
            Err(_) => Err(anyhow!("the node doesn't know that order; upgrade it")),
        };
        send(&mut tls, &reply.unwrap_or_else(|error| Reply::Failed(format!("{error:#}")))).await?;
        backup.stream(&shared, &mut tls, PATIENCE).await?;
    }
}

pub(super) async fn refuse(tls: &mut TlsStream<TcpStream>) -> io::Result<()> {
    // Closing with the order unread would reset the connection, and lose the answer.
    BufReader::new(&mut *tls).take(4096).read_line(&mut String::new()).await?;
    send(tls, &Reply::Failed("this needs the operator's credentials".into())).await
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), reply: &Reply) -> io::Result<()> {
    stream.write_all((serde_json::to_string(reply)? + "\n").as_bytes()).await?;
    stream.flush().await
}

async fn obey(shared: &Shared, order: Order, backup: &mut Backup) -> Result<Reply> {
    match order {
        Order::Report => return Ok(Reply::Report(Box::new(report(shared).await?))),
        Order::Change(change) => {
            let (answer, answered) = oneshot::channel();
            shared.core.send(Input::Change(change, answer));
            answered.await??;
        }
        Order::Freeze => backup.freeze(shared).await?,
        Order::Pin => return Ok(Reply::Pinned(backup.pin().await?)),
        Order::Export(shard) => backup.choose(shard)?,
        Order::TrustDisk => {
            tracing::warn!("an operator vouches for this node's disk");
            visit(shared, |node| node.host_mut().trust_disk()).await?;
        }
    }
    Ok(Reply::Done)
}

/// Runs `look` on the core thread.
pub(super) async fn visit<R: Send + 'static>(
    shared: &Shared,
    look: impl FnOnce(&mut Node) -> R + Send + 'static,
) -> Result<R> {
    let (answer, answered) = oneshot::channel();
    shared.core.send(Input::Visit(Box::new(|node| drop(answer.send(look(node))))));
    Ok(answered.await?)
}

pub(super) async fn report(shared: &Shared) -> Result<Report> {
    let (status, map, stats) =
        visit(shared, |node| (node.host().status(), node.host().map().cloned(), node.stats()))
            .await?;
    let data = shared.settings.data.clone();
    let measure = move || {
        (
            crate::local::measure(std::process::id()).unwrap_or_default(),
            crate::files::bytes_under(&data),
            rustix::fs::statvfs(&data),
        )
    };
    let (usage, stored_bytes, disk) = tokio::task::spawn_blocking(measure).await?;
    Ok(Report {
        release: env!("CARGO_PKG_VERSION").into(),
        uptime_s: shared.started.elapsed().as_secs(),
        unready: unready(shared).await?,
        connections: stats.connections,
        memory_bytes: usage.memory_bytes,
        peak_memory_bytes: usage.peak_memory_bytes,
        cpu_s: usage.cpu.as_secs_f64(),
        stored_bytes,
        disk_free_bytes: disk.map_or(0, |disk| disk.f_bavail * disk.f_frsize),
        status,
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
            return Some("it has not joined a cluster yet".into());
        };
        let shards = map.placement.len();
        let leaderless =
            (0..shards).filter(|&shard| node.host().leader(shard as u16).is_none()).count();
        match map.nodes.get(&me).map(|member| member.state) {
            None => Some("it has not joined the cluster yet".into()),
            Some(NodeState::Removed) => Some("it has been removed from the cluster".into()),
            _ => (2 * leaderless >= shards)
                .then(|| format!("{leaderless} of {shards} shards have no majority in reach")),
        }
    });
    let stopping = shared.stopping.load(Relaxed).then(|| "it is stopping".into());
    Ok(stopping.into_iter().chain(reason.await?).collect())
}
