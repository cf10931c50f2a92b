//! The connections on which nodes pass pieces. Each carries one call at a time, and nothing else.
//!
//! A call and its reply are each four big-endian bytes of length, and a CBOR value.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Result, ensure};
use lanternpost_files::{Call, FileService, MAX_CALL_BYTES, Reply};
use lanternpost_replica::{NodeId, NodeInfo};
use lanternpost_wire::cbor;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tokio_rustls::{TlsConnector, client};

use super::Shared;
use super::peer_check::Own;
use crate::pki::{FILES_PROTOCOL, Keys, node_behind, node_name};

const CONNECTIONS_PER_PEER: usize = 8;
/// How many of all peers' calls are held at once.
static OPEN_CALLS: Semaphore = Semaphore::const_new(32);
/// A connection is closed after this long without a call. Its caller drops it sooner.
const IDLE: Duration = Duration::from_secs(60);
/// How long a caller may take over its call and the reply.
const PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct PieceLinks {
    connector: TlsConnector,
    peers: Mutex<BTreeMap<NodeId, Arc<Peer>>>,
}

struct Peer {
    turns: Semaphore,
    /// Each with when it was last used.
    idle: Mutex<Vec<(client::TlsStream<TcpStream>, Instant)>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl PieceLinks {
    pub fn new(keys: &Arc<Keys>) -> Result<Self> {
        Ok(Self { connector: keys.client_config(FILES_PROTOCOL)?.into(), peers: Mutex::default() })
    }

    /// Every call is safe to repeat, so one that fails on an old connection gets a new one.
    pub async fn call(&self, shared: &Shared, to: &NodeInfo, call: &Call) -> Result<Reply> {
        let new = || {
            Arc::new(Peer { turns: Semaphore::new(CONNECTIONS_PER_PEER), idle: Mutex::default() })
        };
        let peer = lock(&self.peers).entry(to.id).or_insert_with(new).clone();
        let _turn = peer.turns.acquire().await?;
        loop {
            lock(&peer.idle).retain(|(_, since)| since.elapsed() < IDLE / 2);
            let kept = lock(&peer.idle).pop();
            let is_new = kept.is_none();
            let mut tls = match kept {
                Some((tls, _)) => tls,
                None => self.connect(shared, to).await?,
            };
            let exchange = async {
                send(&mut tls, cbor::to_vec(call)).await?;
                let length = tls.read_u32().await?;
                until_heard(shared, to.id).await?;
                anyhow::Ok(cbor::from_slice(&receive(&mut tls, length).await?)?)
            };
            match exchange.await {
                Ok(reply) => {
                    lock(&peer.idle).push((tls, Instant::now()));
                    return Ok(reply);
                }
                Err(error) if is_new => return Err(error),
                Err(_) => lock(&peer.idle).clear(),
            }
        }
    }

    async fn connect(
        &self,
        shared: &Shared,
        to: &NodeInfo,
    ) -> Result<client::TlsStream<TcpStream>> {
        let own = Own::of(shared).await?;
        let greet = |socket: TcpStream| async move {
            let tls = self.connector.connect(node_name(), socket).await?;
            own.check_callee(shared, to.id, &to.addr, node_behind(tls.get_ref().1))?;
            tls.get_ref().0.set_nodelay(true)?;
            Ok(tls)
        };
        Ok(lanternpost_dial::direct(&to.addr, greet).await?)
    }
}

/// Answers a peer's calls until it hangs up or leaves the cluster.
pub(super) async fn serve(
    shared: Arc<Shared>,
    service: Arc<FileService>,
    peer: NodeId,
    mut tls: super::socket::Accepted,
) -> Result<()> {
    // Otherwise the threads that shook hands would go on waking for it.
    tls.get_mut().0.socket.reopen(0)?;
    let authorities = shared.audit.dropped_authorities();
    loop {
        let length = timeout(IDLE, tls.read_u32()).await??;
        let exchange = async {
            until_heard(&shared, peer).await?;
            ensure!(!shared.peer_check.has_removed(peer), "node {peer} has been removed");
            ensure!(shared.audit.dropped_authorities() == authorities, "it has to call again");
            let _room = OPEN_CALLS.acquire().await?;
            let call = cbor::from_slice(&receive(&mut tls, length).await?)?;
            let reply = cbor::to_vec(&service.answer(call).await);
            send(&mut tls, reply).await
        };
        timeout(PATIENCE, exchange).await??;
    }
}

async fn until_heard(shared: &Shared, peer: NodeId) -> Result<()> {
    Ok(shared
        .faults
        .subscribe()
        .wait_for(|faults| !faults.deaf_to.contains(&peer))
        .await
        .map(drop)?)
}

async fn send(to: &mut (impl AsyncWrite + Unpin), frame: Vec<u8>) -> Result<()> {
    let length = (frame.len() as u32).to_be_bytes();
    to.write_all_buf(&mut bytes::Buf::chain(&length[..], &frame[..])).await?;
    Ok(to.flush().await?)
}

async fn receive(from: &mut (impl AsyncRead + Unpin), length: u32) -> Result<Vec<u8>> {
    ensure!(length as usize <= MAX_CALL_BYTES, "it sent a frame that is too long");
    let mut frame = vec![0; length as usize];
    from.read_exact(&mut frame).await?;
    Ok(frame)
}
