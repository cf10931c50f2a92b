//! Comparing the node's audit log with its peers', on connections that are opened for that.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use lanternpost_replica::NodeInfo;
use rand::seq::IndexedRandom;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::audit::Keyring;
use crate::control::{MAX_LINE_BYTES, Order, Reply};
use crate::pki::{CONTROL_PROTOCOL, node_behind, node_name};
use crate::runtime::Shared;
use crate::runtime::input::visit;
use crate::runtime::peer_check::Own;

/// What a comparison has fetched by then is kept, and the next goes on from there.
const PATIENCE: Duration = Duration::from_secs(10);

/// How much of the log is compared.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Extent {
    Whole,
    Standing,
}

/// Compares with all. Returns true once this node and those that have answered are a majority.
pub(super) async fn compare_with_most(shared: &Arc<Shared>, extent: Extent) -> bool {
    let (peers, mut comparisons) = (peers(shared).await, JoinSet::new());
    let mut wanted = peers.len().div_ceil(2);
    for peer in peers {
        // The rest go on when this returns or is dropped.
        comparisons.spawn(tokio::spawn(compare(shared.clone(), peer, extent)));
    }
    while wanted > 0
        && let Some(ended) = comparisons.join_next().await
    {
        wanted -= usize::from(matches!(ended, Ok(Ok(true))));
    }
    wanted == 0
}

/// Compares with one. Returns false if that has failed.
pub(super) async fn compare_with_any(shared: &Arc<Shared>) -> bool {
    let Some(peer) = peers(shared).await.choose(&mut rand::rng()).cloned() else { return true };
    compare(shared.clone(), peer, Extent::Whole).await
}

async fn peers(shared: &Shared) -> Vec<NodeInfo> {
    let members = visit(shared, |node| {
        let (map, retired) = node.host().map().zip(node.retired())?;
        let members = map.nodes.values().filter(|it| it.state.is_in_cluster());
        let members = members.filter(|it| !retired.nodes.contains(&it.info.id));
        Some(Vec::from_iter(members.map(|it| it.info.clone())))
    });
    let mut peers = members.await.ok().flatten().unwrap_or_else(|| shared.settings.seeds.clone());
    peers.retain(|it| it.id != shared.settings.node.id);
    peers
}

/// Returns whether each now has what the other had.
async fn compare(shared: Arc<Shared>, peer: NodeInfo, extent: Extent) -> bool {
    let ended = timeout(PATIENCE, try_to_compare(&shared, &peer, extent)).await;
    let ended = ended.map_err(anyhow::Error::from).flatten();
    ended.inspect_err(|error| tracing::debug!("{} has no audit log: {error:#}", peer.name)).is_ok()
}

/// Asks one for the keys of the secret settings.
pub(super) async fn fetch_keys(shared: &Shared) -> Result<Keyring> {
    let peer = peers(shared).await.choose(&mut rand::rng()).cloned().context("it has no peer")?;
    let asking = async { ask(&mut call(shared, &peer).await?, Order::FetchKeys).await };
    match timeout(PATIENCE, asking).await?? {
        Reply::Keys(keys) => Ok(keys),
        _ => bail!("it gave no keys"),
    }
}

async fn call(shared: &Shared, peer: &NodeInfo) -> Result<BufReader<TlsStream<TcpStream>>> {
    shared.faults.subscribe().wait_for(|it| !it.deaf_to.contains(&peer.id)).await?;
    let (audit, own) = (&shared.audit, Own::of(shared).await?);
    let connector = &TlsConnector::from(audit.keys.client_config(CONTROL_PROTOCOL)?);
    let greet = |socket: TcpStream| async move {
        socket.set_nodelay(true)?;
        let tls = connector.connect(node_name(), socket).await?;
        own.check_callee(shared, peer.id, &peer.addr, node_behind(tls.get_ref().1))?;
        Ok(tls)
    };
    Ok(BufReader::new(lanternpost_dial::direct(&peer.addr, greet).await?))
}

async fn try_to_compare(shared: &Shared, peer: &NodeInfo, extent: Extent) -> Result<()> {
    let (audit, mut tls) = (&shared.audit, call(shared, peer).await?);
    let Reply::Digests(digests) = ask(&mut tls, Order::AuditDigests).await? else {
        bail!("it gave no digests");
    };
    let compared = if extent == Extent::Whole { digests.len() } else { 1 };
    let differences = audit.state().log.differences(digests.get(..compared).unwrap_or_default());
    for parts in differences {
        let ours = audit.state().log.lines_in(&parts);
        let Reply::Lines(theirs) = ask(&mut tls, Order::SwapAudit(parts, ours)).await? else {
            bail!("it gave no lines");
        };
        audit.add(theirs);
    }
    Ok(tls.shutdown().await?)
}

async fn ask(tls: &mut BufReader<TlsStream<TcpStream>>, order: Order) -> Result<Reply> {
    tls.write_all((serde_json::to_string(&order)? + "\n").as_bytes()).await?;
    tls.flush().await?;
    let mut line = String::new();
    tls.take(MAX_LINE_BYTES).read_line(&mut line).await?;
    Ok(serde_json::from_str(&line)?)
}
