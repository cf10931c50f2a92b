//! A cluster's one public address.
//!
//! A front takes each device's own TLS connection out of a WebSocket, and carries it on its one link to
//! that node, so it can read and change nothing. It keeps no state, and any number may run side by side.

mod callers;
mod certificate;
mod command;
mod heard;
mod hearsay;
mod links;
mod liveness;
mod metrics;
mod nodes;
mod routes;
mod site;
mod tunnel;
mod tunnels;
mod turns;

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::OptionFuture;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use ipnet::IpNet;
use lanternpost_edge::tls::{Secured, Tracked};
use lanternpost_wire::{AuthorityKey, FrontKey};
use prometheus_client::metrics::counter::Counter;
use rustls::server::{Acceptor, ServerConfig};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::{sleep, timeout};
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};

use crate::callers::{Callers, Place};
use crate::certificate::Certificate;
pub use crate::command::FrontArgs;
use crate::links::Links;
use crate::nodes::Nodes;
pub use crate::site::Site;
use crate::tunnels::Tunnels;
use crate::turns::Turns;

const BACKLOG: u32 = 16_384;
/// How long a caller has for its TLS handshake, and for each request's head.
const PATIENCE: Duration = Duration::from_secs(10);
/// Callers that wait for their turns take one part in so many of its connections, at most. One that is
/// put out dials again, which costs far more than its waiting.
const WAITING_SHARE: usize = 2;
const MAX_HEAD_BYTES: usize = 16 * 1024;
/// Finds callers that have vanished. An awake device speaks sooner, and so is never probed.
const KEEP_ALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(90))
    .with_interval(Duration::from_secs(10))
    .with_retries(3);
/// A caller that takes nothing for this long is gone. Probes don't find one that only stops reading.
const STALL: Duration = Duration::from_secs(120);

/// How long a stopping front waits for its devices to leave. Nodes ask the last one sooner.
const LONGEST_STOP: Duration = Duration::from_secs(25);
/// Once none has left for this long, the rest will not.
const LONGEST_LULL: Duration = Duration::from_secs(3);
const STOP_POLL: Duration = Duration::from_millis(50);

/// Makes the web app's files for a front of the cluster with this key.
pub type MakeSite = fn(AuthorityKey) -> Site;

/// How to run a [`Front`].
pub struct Options {
    /// The cluster file. It is read again whenever no known node answers.
    pub cluster: PathBuf,
    /// The file with the [`FrontKey`].
    pub key: PathBuf,
    /// Where to listen.
    pub listen: SocketAddr,
    /// Where to give its metrics, if anywhere.
    pub metrics: Option<SocketAddr>,
    /// The files with the certificate chain and its key. Without them, it speaks plain HTTP.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// The load balancers, whose word on a caller's address counts.
    pub balancers: Vec<IpNet>,
    /// The web app, if it is to serve that too.
    pub site: Option<MakeSite>,
}

/// A front that is listening, but not yet answering.
pub struct Front {
    listener: TcpListener,
    metrics: Option<TcpListener>,
    handshakes: Handshakes,
    shared: Arc<Shared>,
}

/// Threads for callers until they have a tunnel, so that a storm of them holds up no message or link.
struct Handshakes(Option<Runtime>);

impl Drop for Handshakes {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

struct Shared {
    nodes: Nodes,
    links: Arc<Links>,
    /// Where tunnels run.
    carrying: Handle,
    callers: Arc<Callers>,
    certificate: Option<Certificate>,
    turns: Arc<Turns>,
    site: Option<Site>,
    tunnels: Arc<Tunnels>,
    /// Tunnels whose node did not answer.
    refused: Counter,
    failed_handshakes: Counter,
}

impl Shared {
    fn is_ready(&self) -> bool {
        self.nodes.any_answers() && !self.links.is_stopping()
    }
}

impl Front {
    /// Reads its files and listens. Needs a runtime.
    pub fn bind(options: Options) -> Result<Self> {
        let Options { cluster, key, listen, metrics, tls, mut balancers, site } = options;
        if tls.is_none() {
            balancers.extend(callers::local_balancers(listen.ip()));
        }
        ensure!(
            tls.is_some() || !balancers.is_empty(),
            "browsers need HTTPS; give --tls-cert and --tls-key, or name with --balancer what ends TLS"
        );
        let (tunnels, capacity) = (Arc::<Tunnels>::default(), callers::capacity());
        let links = Links::new(tunnels.clone(), capacity.try_into()?);
        let nodes = Nodes::new(cluster, read_key(&key)?, links.clone())?;
        let threads = Builder::new_multi_thread().thread_name("handshakes").enable_all().build()?;
        let (workers, handshakes) = (threads.metrics().num_workers(), Handshakes(Some(threads)));
        let shared = Shared {
            turns: Turns::new(workers, capacity.div_ceil(WAITING_SHARE)),
            site: site.map(|make| make(nodes.authority)),
            nodes,
            links,
            carrying: Handle::current(),
            callers: Callers::new(capacity, balancers),
            certificate: tls.map(|(chain, key)| Certificate::load(chain, key)).transpose()?,
            tunnels,
            refused: Counter::default(),
            failed_handshakes: Counter::default(),
        };
        let open = |addr| open(addr).with_context(|| format!("can't listen on {addr}"));
        let (listener, metrics) = (open(listen)?, metrics.map(open).transpose()?);
        Ok(Self { listener, metrics, handshakes, shared: Arc::new(shared) })
    }

    /// Where it listens.
    pub fn address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Calls `ready` once a node has given it the list of nodes. Once `stop` ends, it takes no more
    /// callers, and returns when its devices have moved to other fronts, or at once if there are none.
    pub async fn serve(self, ready: impl FnOnce(), stop: impl Future<Output = ()>) {
        let Self { listener, metrics, handshakes, shared } = self;
        let Shared { nodes, links, certificate, tunnels, .. } = &*shared;
        let renew = OptionFuture::from(certificate.as_ref().map(Certificate::follow));
        let metrics = OptionFuture::from(metrics.as_ref().map(|it| metrics::serve(&shared, it)));
        let serving = async {
            tokio::select! {
                never = accept(&shared, listener, &handshakes) => match never {},
                () = stop => links.stop(tunnels.carried()),
            }
            let moving = async {
                let (mut left, mut moved_at) = (tunnels.carried(), Instant::now());
                while left > 0 && links.fronts() > 0 && moved_at.elapsed() < LONGEST_LULL {
                    sleep(STOP_POLL).await;
                    if std::mem::replace(&mut left, tunnels.carried()) > left {
                        moved_at = Instant::now();
                        links.stop(left);
                    }
                }
            };
            timeout(LONGEST_STOP, moving).await.ok();
        };
        let never = tokio::select! {
            () = serving => return,
            never = tunnels.keep_time() => never,
            never = tunnels.rouse_in_turn() => never,
            never = nodes.follow(ready) => never,
            Some(never) = metrics => never,
            Some(never) = renew => never,
        };
        match never {}
    }
}

async fn accept(shared: &Arc<Shared>, listener: TcpListener, threads: &Handshakes) -> Infallible {
    loop {
        let (socket, from) = next_caller(&listener).await;
        if let (Some(place), Some(threads)) = (shared.callers.admit(from), &threads.0) {
            threads.spawn(greet(shared.clone(), socket, from, place));
        }
    }
}

async fn next_caller(listener: &TcpListener) -> (TcpStream, IpAddr) {
    loop {
        match listener.accept().await {
            Ok((socket, from)) => return (socket, from.ip().to_canonical()),
            Err(error) => {
                tracing::warn!("can't accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

fn open(addr: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(addr)?;
    socket.listen(BACKLOG)
}

/// Some editors save a byte order mark.
fn read_text(path: &Path) -> std::io::Result<String> {
    Ok(String::from_utf8_lossy(&std::fs::read(path)?).replace('\u{feff}', ""))
}

fn read_key(path: &Path) -> Result<FrontKey> {
    let read = || anyhow::Ok(hex::FromHex::from_hex(read_text(path)?.trim())?);
    read().map(FrontKey).with_context(|| {
        format!("can't use {}; `lanternpost cluster front` writes the key", path.display())
    })
}

fn tune(socket: &TcpStream, stall: Duration) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    // What a slow line can't take should wait at the node, where answers can pass it.
    SockRef::from(socket).set_tcp_notsent_lowat(16 * 1024)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEP_ALIVE)?;
    SockRef::from(socket).set_tcp_user_timeout(Some(stall))
}

async fn greet(shared: Arc<Shared>, socket: TcpStream, from: IpAddr, place: Place) -> Result<()> {
    tune(&socket, STALL)?;
    match shared.certificate.as_ref().map(Certificate::config) {
        Some(config) => {
            // Boxed, so that the handshake's state is freed once it is over.
            let secured =
                Box::pin(timeout(PATIENCE, secure(&shared.turns, (socket, from), config))).await;
            let secured = secured.map_err(anyhow::Error::from).flatten();
            let secured = secured.inspect_err(|_| _ = shared.failed_handshakes.inc())?;
            converse(shared, Secured::new(secured), from, place).await
        }
        None => converse(shared, socket, from, place).await,
    }
}

async fn secure(
    turns: &Arc<Turns>,
    (socket, from): (TcpStream, IpAddr),
    config: Arc<ServerConfig>,
) -> Result<TlsStream<Tracked<TcpStream>>> {
    let start = LazyConfigAcceptor::new(Acceptor::default(), Tracked::new(socket)).await?;
    let purpose = lanternpost_wire::Purpose::of(start.client_hello().alpn().into_iter().flatten());
    let is_urgent = purpose == lanternpost_wire::Purpose::Urgent;
    let turn = tokio::select! {
        biased;
        () = hang_up(&start.io.socket) => None,
        turn = turns.take(is_urgent.then(|| lanternpost_wire::network(from))) => turn,
    };
    let turn = turn.context("it has gone, or too many are connecting")?;
    // Those who are further on go first, and those who have come meanwhile join the line.
    tokio::task::yield_now().await;
    // The key exchange and the signature happen here, before anything is awaited.
    let finishing = start.into_stream(config);
    drop(turn);
    Ok(finishing.await?)
}

/// Ends if the caller hangs up with nothing more said.
async fn hang_up(socket: &TcpStream) {
    if socket.peek(&mut [0]).await.is_ok_and(|length| length > 0) {
        std::future::pending().await
    }
}

/// Answers one connection's requests. A tunnel that it becomes keeps its place.
async fn converse(
    shared: Arc<Shared>,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    from: IpAddr,
    place: Place,
) -> Result<()> {
    let place = Arc::new(place);
    let service = service_fn(|request| {
        let answer = routes::answer(&shared, request, from, place.clone());
        async { Ok::<_, Infallible>(answer.await) }
    });
    Ok(http().serve_connection(TokioIo::new(stream), service).with_upgrades().await?)
}

fn http() -> http1::Builder {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(MAX_HEAD_BYTES);
    http
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_caller_that_stops_reading_is_given_up() -> Result<()> {
        let listener = open(([127, 0, 0, 1], 0).into())?;
        let _caller = TcpStream::connect(listener.local_addr()?).await?;
        let (mut socket, _) = listener.accept().await?;
        tune(&socket, Duration::from_millis(500))?;
        let mut endless = tokio::io::repeat(0);
        let ended = timeout(STALL, tokio::io::copy(&mut endless, &mut socket)).await?;
        assert_eq!(ended.unwrap_err().kind(), std::io::ErrorKind::TimedOut);
        Ok(())
    }
}
