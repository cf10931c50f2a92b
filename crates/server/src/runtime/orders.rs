//! Carrying out an operator's orders.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use lanternpost_node::NodeLane;
use lanternpost_replica::Admin;
use lanternpost_store::Closure;
use rcgen::KeyPair;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::backup::Backup;
use super::health::{probe_disk, report, wait_until};
use super::input::{visit, visit_lanes};
use super::inquiries::inquire;
use super::permission::Caller;
use super::socket::Accepted;
use super::{Input, Shared, audit, ledger};
use crate::control::{MAX_LINE_BYTES, Order, Reply};
use crate::pki::connection_name;

/// A caller who says nothing for this long is gone, and what is pinned for them is let go.
const PATIENCE: Duration = Duration::from_secs(600);
/// The time and the bytes that a node gets before it is known to be in the cluster.
const FIRST_LINE: (Duration, u64) = (Duration::from_secs(10), 4096);

/// The last version whose programs don't say which they speak.
const UNSPOKEN_VERSION: lanternpost_wire::Version = 6;

/// What one connection's orders have left for its next.
#[derive(Default)]
struct Kept {
    backup: Backup,
    closures: Vec<Closure>,
    key: Option<KeyPair>,
}

/// Serves an operator or a node, until it hangs up or no longer counts.
pub(super) async fn serve(shared: Arc<Shared>, (caller, tls): (Caller, Accepted)) -> Result<()> {
    tokio::select! {
        biased;
        () = caller.lapse(&shared) => Ok(()),
        ended = take_orders(&shared, &caller, BufReader::new(tls)) => ended,
    }
}

async fn take_orders(
    shared: &Arc<Shared>,
    caller: &Caller,
    mut tls: BufReader<Accepted>,
) -> Result<()> {
    let (mut kept, mut is_vouched) = (Kept::default(), false);
    let mut speaks = UNSPOKEN_VERSION;
    let mut is_member = !matches!(caller, Caller::Node(_));
    loop {
        let mut line = String::new();
        let (patience, most) = if is_member { (PATIENCE, MAX_LINE_BYTES) } else { FIRST_LINE };
        if timeout(patience, (&mut tls).take(most).read_line(&mut line)).await?? == 0 {
            return Ok(());
        }
        // A node's line is a look if it is empty or names a lane.
        let lane = if line == "\n" { Some(0) } else { line.trim_end().parse().ok() };
        if let (Some(lane), Caller::Node(_)) = (lane, caller) {
            tls.write_all(&shared.peer_check.incarnation_table(lane)).await?;
            return Ok(tls.shutdown().await?);
        }
        let order = serde_json::from_str(&line).ok();
        let reply = match caller.permit(shared, order, (is_vouched, speaks)).await {
            Ok(Order::Speaks(version)) => {
                speaks = version;
                Ok(Reply::Done)
            }
            Ok(Order::Vouch(proof)) => {
                let name = connection_name(tls.get_ref().get_ref().1)?;
                let checked = shared.audit.keys.check_vouching(&name, &proof);
                is_vouched = checked.is_ok();
                checked.map(|()| Reply::Done)
            }
            Ok(Order::HoldLedger(holder)) if ledger::admits(shared, &holder).await? => {
                send(&mut tls, &Reply::Done).await?;
                let _listed = caller.name().map(|it| shared.audit.list_follower(it));
                return ledger::attach(shared, holder, tls).await;
            }
            Ok(order) => obey(shared, order, &mut kept).await,
            Err(refusal) if matches!(caller, Caller::Node(_)) => {
                return Ok(send(&mut tls, &Reply::Failed(refusal.to_string())).await?);
            }
            Err(refusal) => Err(refusal),
        };
        send(&mut tls, &reply.unwrap_or_else(|error| Reply::Failed(format!("{error:#}")))).await?;
        kept.backup.stream(shared, &mut tls, PATIENCE).await?;
        is_member = true;
    }
}

/// Answers a caller that may ask nothing.
pub(super) async fn refuse(tls: &mut Accepted, why: String) -> io::Result<()> {
    // Closing with the order unread would reset the connection, and lose the answer.
    BufReader::new(&mut *tls).take(64 << 10).read_line(&mut String::new()).await?;
    send(tls, &Reply::Failed(why)).await
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), reply: &Reply) -> io::Result<()> {
    stream.write_all((serde_json::to_string(reply)? + "\n").as_bytes()).await?;
    stream.flush().await
}

async fn obey(shared: &Arc<Shared>, order: Order, kept: &mut Kept) -> Result<Reply> {
    let Kept { backup, closures, key } = kept;
    match order {
        Order::Report => return Ok(Reply::Report(Box::new(report(shared).await?))),
        Order::Inquire(inquiries) => return inquire(shared, inquiries).await,
        Order::ReportUsage => {
            let mark = visit(shared, NodeLane::report_usage).await?;
            wait_until(shared, move |node| node.has_reported(mark)).await?;
        }
        Order::Change(request) => change(shared, request, None).await?,
        Order::SignedChange(request, signature) => change(shared, request, Some(signature)).await?,
        Order::AuditDigests => return Ok(Reply::Digests(shared.audit.digests())),
        Order::SwapAudit(parts, lines) => {
            return Ok(Reply::Lines(audit::swap(shared, &parts, lines).await));
        }
        Order::Note(..) | Order::Speaks(_) | Order::Vouch(_) => {}
        Order::GiveKeys(keys) => shared.audit.take_keys(keys).await?,
        Order::FetchKeys => {
            let has_map = visit(shared, |node| node.host().map().is_some()).await?;
            ensure!(has_map, "with no map, it can't tell whether the caller has been removed");
            return Ok(Reply::Keys(shared.audit.present_keys()));
        }
        Order::DrawKey => {
            return Ok(Reply::PublicKey(key.insert(crate::pki::new_key()?).public_key_pem()));
        }
        Order::UseKey(chain) => {
            let (key, audit) = (key.take().context("it has drawn no key")?, shared.audit.clone());
            spawn_blocking(move || audit.use_key(&key, chain)).await??;
        }
        Order::DropOutgoingAuthority => {
            let audit = shared.audit.clone();
            if spawn_blocking(move || audit.drop_outgoing_authority()).await?? {
                shared.tell_lanes(|| Input::Relink);
                let authority = shared.audit.keys.successor();
                visit(shared, |node| node.set_authority(authority)).await?;
            }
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
            visit_lanes(shared, move |node| node.retire_follower(&folder)).await?;
            probe_disk(shared).await?;
        }
        Order::Ledger(order) => ledger::obey(shared, order).await?,
        Order::SurveyLedger(shards, seen) => return ledger::survey(shared, shards, seen).await,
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
            let own = shared.clone();
            let trust = move |node: &mut NodeLane| {
                node.trust_disk(&gone, era);
                // One of them may start, and look, as soon as the operator has the reply.
                own.peer_check.note_incarnation_table(node);
            };
            visit_lanes(shared, trust).await?;
        }
    }
    Ok(Reply::Done)
}

async fn change(shared: &Shared, request: Admin, signature: Option<Vec<u8>>) -> Result<()> {
    let (answer, answered) = oneshot::channel();
    shared.lane(0).send(Input::Change(request, signature, answer));
    Ok(answered.await??)
}
