//! The node's one port: handshakes, and sorting what connects into devices, peers and operators.
//!
//! Handshakes have threads of their own, so that a storm of them doesn't hold up messages.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_edge::tls::Tls;
use lanternpost_node::{Gate, HandshakeQueue};
use lanternpost_replica::{MAX_LANES, NodeId, host_id, lane_of_host, node_of_host};
use lanternpost_wire::{
    BINDING_LABEL, LINK_PROTOCOL, NODE_LIST_PATH, OnBehalf, PREAMBLE_MARK, Preamble, Purpose,
    SOCKET_PATH,
};
use rustix::net::sockopt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::acceptor::{Acceptor, Shaken};
use super::devices::{self, Device, Finishing, Stage};
use super::edges::{self, Arrivals};
use super::gates::{Arrival, Gates, Pass, accept, accept_carried, first_byte};
use super::link::Link;
use super::peer_check::{Own, Verdict};
use super::permission::Caller;
use super::room::Place;
use super::socket::{Accepted, Socket};
use super::sources::{Share, Sources};
use super::stream::Stream;
use super::waiting_room::{PutOff, WaitingRoom};
use super::{Input, Shared, health, http, listen, orders};
use super::{input, monitoring};
use crate::pki::{CONTROL_PROTOCOL, FILES_PROTOCOL, Keys, PEER_PROTOCOL, node_behind, node_name};

const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// A device's wait for its turn does not count against its handshake's time.
const LONGEST_HOLD: Duration = Duration::from_millis(HandshakeQueue::LONGEST_HOLD_MS);
/// The memory budget that it takes to have one more handshake in progress.
const BYTES_PER_HANDSHAKE: usize = 32 << 10;
/// The kernel probes a connection that has been idle for this long, to find devices that vanished.
/// Even a standby pings sooner, so a device that is awake is never probed.
const KEEP_ALIVE: Duration = Duration::from_secs(90);
const PROBE_EVERY: Duration = Duration::from_secs(10);
const PROBES: u32 = 3;
/// What a node says to a removed one, in place of its own number. No node has this one.
const REMOVED: NodeId = 0;
/// What a node says in place of its cluster's number, until it has one.
const NO_CLUSTER: u64 = u64::MAX;
/// Enough for every number that a node can have.
const MAX_INCARNATION_TABLE_BYTES: u64 = 2 << 20;

/// For each peer, a connection that waits for the other of its link, with the number that it gave.
///
/// A dial's two numbers are random, and differ only in their last bit, which the bulk one has set.
#[derive(Default)]
pub(super) struct Halves(Mutex<BTreeMap<(u8, NodeId), (u64, Stream)>>);

impl Halves {
    fn join(&self, peer: (u8, NodeId), number: u64, stream: Stream) -> Option<Link> {
        let mut halves = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        match halves.remove(&peer).filter(|(other, _)| other ^ number == 1) {
            Some((_, live)) if number & 1 == 1 => Some(Link::new(live, stream)),
            Some((_, bulk)) => Some(Link::new(stream, bulk)),
            None => {
                halves.insert(peer, (number, stream));
                None
            }
        }
    }
}

/// What the caller of a link says after its number. Without lanes, that is just its cluster.
#[derive(Debug, PartialEq, Eq)]
struct Call {
    cluster: Option<u32>,
    from_lane: u8,
    to_lane: u8,
}

impl Call {
    fn parse(word: u64) -> Self {
        match word {
            NO_CLUSTER => Self { cluster: None, from_lane: 0, to_lane: 0 },
            _ => Self {
                cluster: Some(word as u32),
                from_lane: (word >> 32) as u8,
                to_lane: (word >> 40) as u8,
            },
        }
    }

    /// Only a node that is in a cluster knows of any lane but the first.
    fn word(self) -> u64 {
        let lanes = u64::from(self.from_lane) << 32 | u64::from(self.to_lane) << 40;
        self.cluster.map_or(NO_CLUSTER, |cluster| lanes | u64::from(cluster))
    }
}

enum Greeted {
    Done,
    Control(Box<(Caller, Accepted)>),
    /// A front has named the caller, whose share of the handshakes it must wait for.
    Vouched(Arrival, IpAddr),
}

/// Starts listening. Needs a runtime.
pub(super) fn start(
    shared: &Arc<Shared>,
    keys: &Arc<Keys>,
    threads: usize,
    arrivals: Arrivals,
) -> Result<Dialler> {
    let limits = &shared.settings.limits;
    let patience = Duration::from_millis(limits.handshake_timeout_ms);
    let handshakes = limits.handshakes.min(limits.memory_share(BYTES_PER_HANDSHAKE)).max(1);
    // Those who wait outside take less memory than the connections that they are about to be.
    let outside = limits.connections.min(2 * handshakes);
    let room = WaitingRoom::new(handshakes.div_ceil(2), outside);
    let acceptor = Arc::new(Acceptor::new(keys, threads, room.clone())?);
    let for_tls = shared.clone();
    let sources = Sources::new(limits.handshakes_per_address, threads);
    let gates = Gates::new(handshakes, shared.sockets.clone(), sources, room);
    let admitted = gates.clone();
    let serve = move |mut arrival: Arrival, pass: Result<Pass>| {
        let (shared, acceptor, gates) = (for_tls.clone(), acceptor.clone(), admitted.clone());
        async move {
            let is_in_line = AtomicBool::new(false);
            let greeting = async {
                let pass = pass?;
                match first_byte(&mut arrival.socket, &gates, &pass.share()).await? {
                    None => return Ok(Greeted::Done),
                    Some(byte) if byte == PREAMBLE_MARK[0] && arrival.vouched.is_none() => {
                        let mut preamble: Preamble = [0; _];
                        arrival.socket.read_exact(&mut preamble).await?;
                        let key = shared.audit.front_key().borrow().clone();
                        let who = key
                            .and_then(|it| it.check(&preamble))
                            .context("a front has a wrong key")?;
                        arrival.vouched = Some(who);
                        if let OnBehalf::Of(caller) = who {
                            return Ok(Greeted::Vouched(arrival, caller));
                        }
                    }
                    Some(_) => {}
                }
                let control = greet(&shared, &acceptor, arrival, (pass, &is_in_line)).await?;
                Ok(control.map_or(Greeted::Done, |it| Greeted::Control(Box::new(it))))
            };
            let mut greeting = std::pin::pin!(greeting);
            let greeted = match timeout(patience, &mut greeting).await {
                Err(_) if is_in_line.load(Relaxed) => timeout(LONGEST_HOLD, greeting).await,
                greeted => greeted,
            };
            match greeted.map_err(anyhow::Error::from).flatten() {
                Ok(Greeted::Control(control)) => {
                    drop(tokio::spawn(orders::serve(shared.clone(), *control)))
                }
                Ok(Greeted::Vouched(arrival, caller)) => return Some((arrival, caller)),
                Ok(Greeted::Done) => {}
                Err(error) if error.is::<PutOff>() => {
                    _ = shared.counters.put_off.fetch_add(1, Relaxed)
                }
                Err(error) => {
                    shared.counters.failed_handshakes.fetch_add(1, Relaxed);
                    tracing::debug!("a handshake failed: {error:#}");
                }
            }
            None
        }
    };
    tokio::spawn(accept_carried(arrivals, gates.clone(), serve.clone()));
    listen::start(&shared.settings, shared.port_fd, move |listener| {
        tokio::spawn(accept(listener, gates.clone(), serve.clone()));
    })?;
    if let Some(addr) = shared.settings.http {
        tokio::spawn(monitoring::serve_plain(shared.clone(), listen::bind(addr)?, patience));
    }
    Ok(Dialler {
        lane: 0,
        shared: shared.clone(),
        connector: keys.client_config(PEER_PROTOCOL)?.into(),
        looker: keys.client_config(CONTROL_PROTOCOL)?.into(),
        front: tokio::runtime::Handle::current(),
    })
}

/// Takes a connection through its handshakes and passes it on. Returns it if it is to give orders.
async fn greet(
    shared: &Arc<Shared>,
    acceptor: &Acceptor,
    Arrival { socket, file, vouched }: Arrival,
    (mut pass, is_in_line): (Pass, &AtomicBool),
) -> Result<Option<(Caller, Accepted)>> {
    let share = &*pass.share();
    let has_socket = socket.own().map(|it| it.set_tcp_nodelay(true)).transpose()?.is_some();
    let admit = |purpose| async move {
        shared.faults.subscribe().wait_for(|faults| !faults.no_devices).await?;
        is_in_line.store(true, Relaxed);
        take_seat(shared, share, (purpose == Purpose::Standby, has_socket))
            .map_err(anyhow::Error::msg)
    };
    match acceptor.accept(socket, (share, &mut pass.ticket), admit).await? {
        Shaken::Device(line, seat) => {
            let patience = Duration::from_millis(shared.settings.limits.handshake_timeout_ms);
            let until = Instant::now() + patience;
            let stage = Stage::Finishing(Box::new(Finishing { pass, until }));
            adopt(shared, (line, Vec::new()), stage, seat, file).map(|()| None)
        }
        // Boxed, since its state is far larger than a device's.
        Shaken::Other(tls) => {
            Box::pin(greet_other(shared, acceptor, (*tls, file, vouched), share)).await
        }
    }
}

async fn greet_other(
    shared: &Arc<Shared>,
    acceptor: &Acceptor,
    (mut tls, file, vouched): (Accepted, OwnedSemaphorePermit, Option<OnBehalf>),
    share: &Share,
) -> Result<Option<(Caller, Accepted)>> {
    match tls.get_ref().1.alpn_protocol() {
        Some(LINK_PROTOCOL) if vouched == Some(OnBehalf::OfItself) => {
            let binding = tls.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None)?;
            let mut proof = [0; 32];
            tls.read_exact(&mut proof).await?;
            let key = shared.audit.front_key();
            let has_proved =
                key.borrow().as_ref().is_some_and(|it| it.has_proved(&binding, &proof));
            ensure!(has_proved, "a front has a wrong key");
            edges::adopt(shared, (tls, key), file);
        }
        _ if vouched == Some(OnBehalf::OfItself) => list_nodes(shared, &mut tls).await?,
        // A front is on the open internet, and must not put the rest of this port there.
        _ if vouched.is_some() => bail!("only devices may come through a front"),
        Some(CONTROL_PROTOCOL) => match Caller::behind(shared, tls.get_ref().1) {
            Caller::Refused(why) => orders::refuse(&mut tls, why).await?,
            caller => return Ok(Some((caller, tls))),
        },
        Some(PEER_PROTOCOL) => {
            let number = tls.read_u64().await?;
            let Call { cluster, from_lane, to_lane } = Call::parse(tls.read_u64().await?);
            let caller = Caller::node_behind(shared, tls.get_ref().1)?;
            let peer = caller.id;
            ensure!(
                (peer, from_lane) != (shared.settings.node.id, to_lane),
                "it claims to be this node"
            );
            let has_lanes = from_lane < MAX_LANES && usize::from(to_lane) < shared.lanes.len();
            ensure!(has_lanes, "it calls a lane that this node does not have");
            shared.faults.subscribe().wait_for(|faults| !faults.deaf_to.contains(&peer)).await?;
            match Verdict::on_caller(shared, caller, cluster).await? {
                Verdict::Welcome => {}
                Verdict::Removed => {
                    tls.write_u16(REMOVED).await?;
                    return Ok(tls.shutdown().await.map(|()| None)?);
                }
                Verdict::Stranger => bail!("node {peer} is not of this cluster"),
            }
            tls.write_u16(shared.settings.node.id).await?;
            tls.flush().await?;
            let (socket, tls) = tls.into_inner();
            let stream =
                Stream::new(socket.socket, tls, Vec::new())?.closing_first(shared.peers_fd);
            let peer = host_id(peer, from_lane);
            if let Some(link) = shared.halves.join((to_lane, peer), number, stream) {
                shared.lane(to_lane).send(Input::Link(peer, Box::new(link)));
            }
        }
        Some(FILES_PROTOCOL) => {
            let caller = Caller::node_behind(shared, tls.get_ref().1)?;
            let verdict = Verdict::on_caller(shared, caller, None).await?;
            ensure!(
                matches!(verdict, Verdict::Welcome),
                "node {} is not of this cluster",
                caller.id
            );
            shared.files.wait().serve(shared.clone(), caller.id, tls);
        }
        _ => greet_device(shared, acceptor, tls, share, file).await?,
    }
    Ok(None)
}

async fn list_nodes(shared: &Shared, tls: &mut Accepted) -> Result<()> {
    let request = http::read_request(tls).await?;
    ensure!(request.path == NODE_LIST_PATH, "a front asks for something unknown");
    let list = input::visit(shared, |node| node.node_list()).await?;
    let response = match list.addresses.is_empty() {
        true => (http::UNAVAILABLE, "this node has not joined".into()),
        false => (http::OK, serde_json::to_string(&list)?),
    };
    Ok(request.answer(tls, response).await?)
}

async fn greet_device(
    shared: &Shared,
    acceptor: &Acceptor,
    mut tls: Accepted,
    share: &Share,
    file: OwnedSemaphorePermit,
) -> Result<()> {
    shared.faults.subscribe().wait_for(|faults| !faults.no_devices).await?;
    let request = http::read_request(&mut tls).await?;
    if request.path != SOCKET_PATH {
        return Ok(request.answer(&mut tls, health::answer(shared, &request.path).await).await?);
    }
    let Some(key) = &request.websocket_key else {
        let how = "open a WebSocket (version 13) here".into();
        return Ok(request.answer(&mut tls, (http::UPGRADE_REQUIRED, how)).await?);
    };
    let seat = match take_seat(shared, share, (false, true)) {
        Ok(seat) => seat,
        Err(why) => return Ok(request.answer(&mut tls, (http::UNAVAILABLE, why.into())).await?),
    };
    let challenge = request.wants_challenge.then(rand::random::<[u8; 32]>);
    http::upgrade(&mut tls, key, challenge).await?;
    let gate = Gate::new(match challenge {
        Some(challenge) => acceptor.binding(&challenge),
        None => tls.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None)?,
    });
    adopt(shared, (Tls::shrinking(tls), request.rest), Stage::Open(gate), seat, file)
}

/// `kind` says whether it is a standby, and whether it has a socket of its own.
fn take_seat(shared: &Shared, share: &Share, kind: (bool, bool)) -> Result<Place, &'static str> {
    let evict = |conn| shared.tell_worker(devices::worker_of(conn), devices::Input::Evict(conn));
    let take = || shared.room.take(share.address, kind, evict);
    let seat = match shared.stopping.load(Relaxed) {
        true => Err("this node is stopping; use another"),
        false => take().ok_or("this node has as many connections as it takes; use another"),
    };
    seat.inspect_err(|_| _ = shared.counters.turned_away.fetch_add(1, Relaxed))
}

/// Passes a device to any worker, with what has been read past its handshakes.
fn adopt(
    shared: &Shared,
    (line, inbound): ((Socket, Tls), Vec<u8>),
    stage: Stage,
    seat: Place,
    file: OwnedSemaphorePermit,
) -> Result<()> {
    static NEXT_WORKER: AtomicUsize = AtomicUsize::new(0);
    line.0.own().map(|it| keep_alive(&it)).transpose()?;
    let device = Device::new(Stream::of_device(line, inbound)?, stage, seat, file);
    let worker = NEXT_WORKER.fetch_add(1, Relaxed) % shared.pool.workers();
    shared.tell_worker(worker, devices::Input::Adopt(device, None));
    Ok(())
}

fn keep_alive(socket: &socket2::Socket) -> io::Result<()> {
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepintvl(socket, PROBE_EVERY)?;
    sockopt::set_tcp_keepcnt(socket, PROBES)?;
    // No probe is sent while a push waits to be acknowledged.
    #[cfg(target_os = "linux")]
    sockopt::set_tcp_user_timeout(socket, (KEEP_ALIVE + PROBES * PROBE_EVERY).as_millis() as u32)?;
    Ok(sockopt::set_tcp_keepidle(socket, KEEP_ALIVE)?)
}

/// A look at what the node has missed. Dropping it gives up the addresses that have yet to answer.
pub(super) struct Look {
    _tasks: JoinSet<io::Result<()>>,
    /// Each task holds a sender.
    ended: mpsc::Receiver<()>,
}

impl Look {
    pub fn ends_within(&self, wait: Duration) -> bool {
        self.ended.recv_timeout(wait) == Err(RecvTimeoutError::Disconnected)
    }
}

/// Where a node reaches its own other lanes. Its public address may not lead back to it.
fn own_address(mut listen: SocketAddr) -> String {
    match listen.ip() {
        IpAddr::V4(ip) if ip.is_unspecified() => listen.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(ip) if ip.is_unspecified() => listen.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    listen.to_string()
}

/// Opens links to peers.
#[derive(Clone)]
pub(super) struct Dialler {
    shared: Arc<Shared>,
    /// The lane that dials.
    pub lane: u8,
    connector: TlsConnector,
    /// Its protocol neither queues behind devices nor opens a link.
    looker: TlsConnector,
    front: tokio::runtime::Handle,
}

impl Dialler {
    /// Returns at once. The lane gets the link, if one opens, and then [`Input::DialEnded`].
    pub fn dial(&self, peer: NodeId, addr: String) {
        let (dialler, settings) = (self.clone(), &self.shared.settings);
        let addr = if node_of_host(peer) == settings.node.id {
            own_address(settings.listen)
        } else {
            addr
        };
        self.front.spawn(async move {
            let (lane, node) = (dialler.shared.lane(dialler.lane), node_of_host(peer));
            match timeout(DIAL_TIMEOUT, dialler.open(peer, &addr))
                .await
                .map_err(io::Error::from)
                .flatten()
            {
                Ok(Some(link)) => lane.send(Input::Link(peer, Box::new(link))),
                // No more dials to this peer: the stop is under way.
                Ok(None) => {
                    tracing::error!(
                        "node {node} says that this node has been removed from the cluster, so it stops; \
                         to use this machine again, give it a new token and an empty folder"
                    );
                    return dialler.shared.lane(0).send(Input::Stop);
                }
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    let other_version =
                        rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol);
                    match error.get_ref().and_then(|error| error.downcast_ref()) == Some(&other_version) {
                        true => tracing::error!("node {node} runs another version; upgrade the older node"),
                        false => tracing::warn!(
                            "what answers at {addr} is not node {node} of this cluster: {error}"
                        ),
                    }
                    tokio::time::sleep(DIAL_TIMEOUT).await;
                }
                Err(error) => tracing::debug!("can't reach node {node} at {addr}: {error}"),
            }
            lane.send(Input::DialEnded(peer));
        });
    }

    /// Looks at the certificate at each of these addresses, in case a restore has put a new node there.
    /// Each peer's fences go to `heard`. It needs no lane meanwhile.
    pub fn look_at(
        &self,
        own: Own,
        peers: impl Iterator<Item = (NodeId, String)>,
        heard: &mpsc::Sender<Vec<u8>>,
    ) -> Look {
        let (mut tasks, (under_way, ended)) = (JoinSet::new(), mpsc::channel());
        for (peer, addr) in peers {
            let (Self { shared, looker, .. }, under_way) = (self.clone(), under_way.clone());
            let heard = heard.clone();
            let look = async move {
                let _under_way = under_way;
                let greet = |socket| looker.connect(node_name(), socket);
                let mut tls = lanternpost_dial::direct(&addr, greet).await?;
                own.check_callee(&shared, peer, &addr, node_behind(tls.get_ref().1))?;
                let lane = Some(lane_of_host(peer)).filter(|lane| *lane > 0);
                tls.write_all(
                    format!("{}\n", lane.map(|it| it.to_string()).unwrap_or_default()).as_bytes(),
                )
                .await?;
                tls.flush().await?;
                let mut incarnation_table = Vec::new();
                tls.take(MAX_INCARNATION_TABLE_BYTES).read_to_end(&mut incarnation_table).await?;
                heard.send(incarnation_table).map_err(io::Error::other)
            };
            tasks.spawn_on(look, &self.front);
        }
        Look { _tasks: tasks, ended }
    }

    /// `None` if the peer says that this node has been removed.
    async fn open(&self, peer: NodeId, addr: &str) -> io::Result<Option<Link>> {
        let number = rand::random::<u64>() << 1;
        let own = Own::of(&self.shared).await.map_err(io::Error::other)?;
        if own.cluster.is_none() && (self.lane, lane_of_host(peer)) != (0, 0) {
            return Err(io::Error::other("the first lane has yet to hear of the cluster"));
        }
        let (live, bulk) = tokio::try_join!(
            self.connect(own, peer, addr, number),
            self.connect(own, peer, addr, number | 1)
        )?;
        Ok(live.zip(bulk).map(|(live, bulk)| Link::new(live, bulk)))
    }

    async fn connect(
        &self,
        own: Own,
        peer: NodeId,
        addr: &str,
        number: u64,
    ) -> io::Result<Option<Stream>> {
        let greet = |socket| async move {
            let tls = self.connector.connect(node_name(), socket).await?;
            own.check_callee(&self.shared, peer, addr, node_behind(tls.get_ref().1))?;
            Ok(tls)
        };
        let mut tls = lanternpost_dial::direct(addr, greet).await?;
        let call = Call { cluster: own.cluster, from_lane: self.lane, to_lane: lane_of_host(peer) };
        tls.write_all(&[number.to_be_bytes(), call.word().to_be_bytes()].concat()).await?;
        tls.flush().await?;
        // The certificate has already proved who answers. This says whether it takes the link.
        if tls.read_u16().await? == REMOVED {
            return Ok(None);
        }
        let (socket, tls) = tls.into_inner();
        Ok(Some(Stream::new(socket, tls, Vec::new())?.closing_first(self.shared.peers_fd)))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_gives_a_vanished_device_up_in_two_minutes_with_or_without_a_push() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        keep_alive(&socket2::SockRef::from(&socket)).unwrap();
        let probing =
            sockopt::tcp_keepcnt(&socket).unwrap() * sockopt::tcp_keepintvl(&socket).unwrap();
        assert_eq!((sockopt::tcp_keepidle(&socket).unwrap() + probing).as_secs(), 120);
        assert_eq!(sockopt::tcp_user_timeout(&socket).unwrap(), 120_000);
    }
}
