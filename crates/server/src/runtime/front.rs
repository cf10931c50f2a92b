//! The node's one port: handshakes, and sorting what connects into devices, peers and operators.
//!
//! Handshakes have threads of their own, so that a storm of them doesn't hold up messages.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternpost_node::Gate;
use lanternpost_replica::NodeId;
use lanternpost_wire::{BINDING_LABEL, SOCKET_PATH};
use rustix::net::sockopt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::server::TlsStream;

use super::acceptor::Acceptor;
use super::devices::{self, Device};
use super::stream::Stream;
use super::{Input, Shared, http, orders};
use crate::pki::{CONTROL_PROTOCOL, Credentials, Holder, PEER_PROTOCOL};

const BACKLOG: u32 = 16_384;
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel probes a connection that has been idle for this long, to find devices that vanished.
const KEEP_ALIVE: Duration = Duration::from_secs(300);
/// How long a connection may stay silent while others wait for its place.
const SILENT_IN_A_CROWD: Duration = Duration::from_secs(1);
const HTTP_CONNECTIONS: usize = 64;

/// What lets connections in.
struct Gates {
    handshakes: Arc<Semaphore>,
    sockets: Arc<Semaphore>,
    /// When either last had no permit.
    crowded_at: Mutex<Option<Instant>>,
}

impl Gates {
    fn new(handshakes: usize, sockets: Arc<Semaphore>) -> Arc<Self> {
        Arc::new(Self {
            handshakes: Arc::new(Semaphore::new(handshakes)),
            sockets,
            crowded_at: Mutex::default(),
        })
    }

    /// Whether connections have had to wait for a permit lately.
    fn is_crowded(&self) -> bool {
        let mut crowded_at = self.crowded_at.lock().unwrap_or_else(PoisonError::into_inner);
        if self.handshakes.available_permits().min(self.sockets.available_permits()) == 0 {
            *crowded_at = Some(Instant::now());
        }
        crowded_at.is_some_and(|at| at.elapsed() < SILENT_IN_A_CROWD)
    }
}

/// Starts listening. Needs a runtime.
pub(super) fn start(
    shared: &Arc<Shared>,
    credentials: &Credentials,
    threads: usize,
) -> Result<Dialler> {
    let limits = &shared.settings.limits;
    let patience = Duration::from_millis(limits.handshake_timeout_ms);
    let acceptor = Arc::new(Acceptor::new(credentials.server_config()?, threads));
    let for_tls = shared.clone();
    let gates = Gates::new(limits.handshakes, shared.sockets.clone());
    tokio::spawn(accept(listen(shared.settings.listen)?, gates.clone(), move |socket, file| {
        let (shared, acceptor, gates) = (for_tls.clone(), acceptor.clone(), gates.clone());
        async move {
            let greeting = async {
                first_bytes(&socket, &gates).await?;
                greet(&shared, &acceptor, socket, file).await
            };
            let greeted = timeout(patience, greeting).await;
            match greeted.map_err(anyhow::Error::from).flatten() {
                Ok(Some(operator)) => drop(tokio::spawn(orders::serve(shared, operator))),
                Ok(None) => {}
                Err(error) => {
                    shared.counters.failed_handshakes.fetch_add(1, Relaxed);
                    tracing::debug!("a handshake failed: {error:#}");
                }
            }
        }
    }));
    if let Some(addr) = shared.settings.http {
        let shared = shared.clone();
        let gates = Gates::new(HTTP_CONNECTIONS, Arc::new(Semaphore::new(HTTP_CONNECTIONS)));
        tokio::spawn(accept(listen(addr)?, gates, move |socket, _| {
            let shared = shared.clone();
            async move { drop(timeout(patience, http::serve_plain(&shared, socket)).await) }
        }));
    }
    Ok(Dialler {
        shared: shared.clone(),
        connector: credentials.client_config(PEER_PROTOCOL)?.into(),
        front: tokio::runtime::Handle::current(),
    })
}

fn listen(addr: SocketAddr) -> Result<TcpListener> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket
        .bind(addr)
        .and_then(|()| socket.listen(BACKLOG))
        .with_context(|| format!("can't listen on {addr}, which node.toml names"))
}

/// Accepts a connection once there is a permit from each gate; until then it waits in the kernel.
/// The first permit lasts as long as `serve`, which is given the second.
async fn accept<F>(
    listener: TcpListener,
    gates: Arc<Gates>,
    serve: impl Fn(TcpStream, OwnedSemaphorePermit) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    while let Ok(permit) = gates.handshakes.clone().acquire_owned().await
        && let Ok(file) = gates.sockets.clone().acquire_owned().await
    {
        match listener.accept().await {
            Ok((socket, _)) => {
                let served = serve(socket, file);
                tokio::spawn(async move {
                    served.await;
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!("can't accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Waits for a connection to speak.
async fn first_bytes(socket: &TcpStream, gates: &Gates) -> Result<()> {
    while timeout(SILENT_IN_A_CROWD, socket.peek(&mut [0])).await.is_err() {
        ensure!(!gates.is_crowded(), "it is silent, and others wait");
    }
    Ok(())
}

/// Takes a connection through its handshakes and passes it on. Returns it if it is an operator's.
async fn greet(
    shared: &Shared,
    acceptor: &Acceptor,
    socket: TcpStream,
    file: OwnedSemaphorePermit,
) -> Result<Option<TlsStream<TcpStream>>> {
    socket.set_nodelay(true)?;
    let mut tls = acceptor.accept(socket).await?;
    match tls.get_ref().1.alpn_protocol() {
        Some(CONTROL_PROTOCOL) => {
            if Holder::Operator.is_behind(tls.get_ref().1) {
                return Ok(Some(tls));
            }
            orders::refuse(&mut tls).await?;
        }
        Some(PEER_PROTOCOL) => {
            let peer = tls.read_u16().await?;
            ensure!(
                Holder::Node(peer).is_behind(tls.get_ref().1),
                "it has no certificate for node {peer}"
            );
            ensure!(peer != shared.settings.node.id, "it claims to be this node");
            shared.faults.subscribe().wait_for(|faults| !faults.deaf_to.contains(&peer)).await?;
            tls.write_u16(shared.settings.node.id).await?;
            tls.flush().await?;
            let (socket, tls) = tls.into_inner();
            let stream = Stream::new(socket, tls, Vec::new())?.closing_first(shared.peers_fd);
            shared.core.send(Input::Link(peer, Box::new(stream)));
        }
        _ => greet_device(shared, tls, file).await?,
    }
    Ok(None)
}

async fn greet_device(
    shared: &Shared,
    mut tls: TlsStream<TcpStream>,
    file: OwnedSemaphorePermit,
) -> Result<()> {
    static NEXT_THREAD: AtomicUsize = AtomicUsize::new(0);
    shared.faults.subscribe().wait_for(|faults| !faults.no_devices).await?;
    let request = http::read_request(&mut tls).await?;
    if request.path != SOCKET_PATH {
        return Ok(http::respond(&mut tls, http::health(shared, &request.path).await).await?);
    }
    let Some(key) = &request.websocket_key else {
        return Ok(http::respond(
            &mut tls,
            (http::UPGRADE_REQUIRED, "open a WebSocket (version 13) here".into()),
        )
        .await?);
    };
    let seat = match shared.seats.clone().try_acquire_owned() {
        _ if shared.stopping.load(Relaxed) => Err("this node is stopping; use another"),
        seat => seat.map_err(|_| "this node has as many connections as it takes; use another"),
    };
    let seat = match seat {
        Ok(seat) => seat,
        Err(why) => {
            shared.counters.turned_away.fetch_add(1, Relaxed);
            return Ok(http::respond(&mut tls, (http::UNAVAILABLE, why.into())).await?);
        }
    };
    http::upgrade(&mut tls, key).await?;
    let (socket, tls) = tls.into_inner();
    keep_alive(&socket)?;
    let gate = Gate::new(tls.export_keying_material([0; 32], BINDING_LABEL, None)?);
    let device = Device::new(Stream::new(socket, tls, request.rest)?, gate, [seat, file]);
    let thread = NEXT_THREAD.fetch_add(1, Relaxed) % shared.devices.len();
    shared.devices[thread].send(devices::Input::Adopt(device));
    Ok(())
}

fn keep_alive(socket: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(socket, true)?;
    Ok(sockopt::set_tcp_keepidle(socket, KEEP_ALIVE)?)
}

/// Opens links to peers.
#[derive(Clone)]
pub(super) struct Dialler {
    shared: Arc<Shared>,
    connector: TlsConnector,
    front: tokio::runtime::Handle,
}

impl Dialler {
    /// Returns at once. The core gets the link, if one opens, and then [`Input::DialEnded`].
    pub fn dial(&self, peer: NodeId, addr: String) {
        let dialler = self.clone();
        self.front.spawn(async move {
            let core = &dialler.shared.core;
            match timeout(DIAL_TIMEOUT, dialler.open(peer, &addr))
                .await
                .map_err(io::Error::from)
                .flatten()
            {
                Ok(stream) => core.send(Input::Link(peer, Box::new(stream))),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!(
                        "what answers at {addr} is not node {peer} of this cluster: {error}"
                    );
                    tokio::time::sleep(DIAL_TIMEOUT).await;
                }
                Err(error) => tracing::debug!("can't reach node {peer} at {addr}: {error}"),
            }
            core.send(Input::DialEnded(peer));
        });
    }

    async fn open(&self, peer: NodeId, addr: &str) -> io::Result<Stream> {
        let socket = TcpStream::connect(addr).await?;
        socket.set_nodelay(true)?;
        let mut tls = self.connector.connect(Holder::Node(peer).name(), socket).await?;
        tls.write_u16(self.shared.settings.node.id).await?;
        tls.flush().await?;
        // The certificate has already proved who answers. This says that it takes the link.
        tls.read_u16().await?;
        let (socket, tls) = tls.into_inner();
        Ok(Stream::new(socket, tls, Vec::new())?.closing_first(self.shared.peers_fd))
    }
}
