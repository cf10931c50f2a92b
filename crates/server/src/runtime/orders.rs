//! Carrying out an operator's orders.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use lanternpost_node::{Inquiry, Node};
use lanternpost_store::{Closure, HistoryStep};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::backup::Backup;
use super::health::{probe_disk, report, wait_until};
use super::input::{visit, visit_lanes};
use super::socket::Accepted;
use super::{Input, Shared, ledger};
use crate::control::{MAX_LINE_BYTES, Order, Reply};
use crate::pki::node_behind;

/// An operator who says nothing for this long is gone, and what is pinned for them is let go.
const PATIENCE: Duration = Duration::from_secs(600);

/// Serves a connection that has proved to be an operator's.
pub(super) async fn serve(shared: Arc<Shared>, tls: Accepted) -> Result<()> {
    let mut tls = BufReader::new(tls);
    let (mut backup, mut closures) = (Backup::default(), Vec::new());
    loop {
        let mut line = String::new();
        if timeout(PATIENCE, (&mut tls).take(MAX_LINE_BYTES).read_line(&mut line)).await?? == 0 {
            return Ok(());
        }
        let reply = match serde_json::from_str(&line) {
            Ok(Order::HoldLedger(holder)) if ledger::admits(&shared, &holder).await? => {
                send(&mut tls, &Reply::Done).await?;
                return ledger::attach(&shared, holder, tls).await;
            }
            Ok(order) => obey(&shared, order, &mut backup, &mut closures).await,
            Err(_) => Err(anyhow!(
                "the node doesn't know that order; upgrade it, or this program if that is older"
            )),
        };
        send(&mut tls, &reply.unwrap_or_else(|error| Reply::Failed(format!("{error:#}")))).await?;
        backup.stream(&shared, &mut tls, PATIENCE).await?;
    }
}

/// Answers a caller that is no operator. A node's line is a look if it is empty or names a lane, and
/// all else is refused.
pub(super) async fn answer_other(shared: &Shared, tls: &mut Accepted) -> io::Result<()> {
    // Closing with the order unread would reset the connection, and lose the answer.
    let mut line = String::new();
    BufReader::new(&mut *tls).take(4096).read_line(&mut line).await?;
    let lane = if line == "\n" { Some(0) } else { line.trim_end().parse().ok() };
    if let Some(lane) = lane.filter(|_| node_behind(tls.get_ref().1).is_some()) {
        tls.write_all(&shared.peer_check.incarnation_table(lane)).await?;
        return tls.shutdown().await;
    }
    send(tls, &Reply::Failed("this needs the operator's credentials".into())).await
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), reply: &Reply) -> io::Result<()> {
    stream.write_all((serde_json::to_string(reply)? + "\n").as_bytes()).await?;
    stream.flush().await
}

async fn obey(
    shared: &Arc<Shared>,
    order: Order,
    backup: &mut Backup,
    closures: &mut Vec<Closure>,
) -> Result<Reply> {
    match order {
        Order::Report => return Ok(Reply::Report(Box::new(report(shared).await?))),
        Order::Inquire(inquiries) => return inquire(shared, inquiries).await,
        Order::ReportUsage => {
            let mark = visit(shared, Node::report_usage).await?;
            wait_until(shared, move |node| node.has_reported(mark)).await?;
        }
        Order::Change(change) => {
            let (answer, answered) = oneshot::channel();
            shared.lane(0).send(Input::Change(change, answer));
            answered.await??;
        }
        Order::Backup(ask) => backup.ask(shared, ask).await?,
        Order::Export(shard, reader, cut) => {
            return Ok(Reply::Pinned(backup.pin(shared, shard, reader, cut).await?));
        }
        Order::OldSegments(shard, first) => {
            return super::backup::old_segments(shared, shard, first).await;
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
        Order::RetireBackup(folder) => {
            tracing::warn!(?folder, "an operator retires a backup");
            visit_lanes(shared, move |node| node.retire_follower(&folder)).await?;
            probe_disk(shared).await?;
        }
        Order::Ledger(order) => ledger::obey(shared, order).await?,
        Order::HoldLedger(_) => bail!("this node is not in that backup's cluster"),
        Order::Found(disk) => {
            visit(shared, move |node| node.host_mut().found(disk)).await?;
            probe_disk(shared).await?;
        }
        Order::Brief(mut briefing) => {
            closures.append(&mut briefing.closures);
            briefing.closures.clone_from(closures);
            visit_lanes(shared, move |node| node.brief(&briefing)).await?;
        }
        Order::TrustDisk(gone, era) => {
            tracing::warn!(?gone, "an operator vouches for this node's disk");
            let own = shared.clone();
            let trust = move |node: &mut Node| {
                node.trust_disk(&gone, era);
                // One of them may start, and look, as soon as the operator has the reply.
                own.peer_check.note_incarnation_table(node);
            };
            visit_lanes(shared, trust).await?;
        }
    }
    Ok(Reply::Done)
}

pub(super) async fn inquire(shared: &Shared, inquiries: Vec<Inquiry>) -> Result<Reply> {
    let start = |node: &mut Node, inquiry| {
        log_if_change(&inquiry);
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

fn log_if_change(inquiry: &Inquiry) {
    match inquiry {
        Inquiry::Restrict(..)
        | Inquiry::Revoke(_)
        | Inquiry::OldHistory(0, HistoryStep::Policy(_)) => {
            tracing::info!("an operator asks: {inquiry:?}")
        }
        Inquiry::Close(closures) => {
            for Closure { account, signature, .. } in closures {
                let change = if signature.is_some() { "Close" } else { "Reopen" };
                tracing::info!("an operator asks: {change}({account:?})");
            }
        }
        _ => {}
    }
}
