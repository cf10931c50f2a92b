//! The links that fronts keep to this node, each of which carries many devices.
//!
//! They have threads of their own, which neither a storm of handshakes nor a busy worker holds up. A
//! device's stream passes the same gates as a socket would, and then goes to a worker as one does.

mod fronts;

use std::io;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use lanternpost_edge::{Budget, FrontBeat, Heard, Link, NodeBeat, OfFronts};
use lanternpost_node::NodeLane;
use lanternpost_replica::Liveness;
use lanternpost_wire::{FrontKey, OnBehalf};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use self::fronts::{Fronts, Standing};
use super::gates::Arrival;
use super::socket::{Accepted, Socket};
use super::{Shared, devices};
use crate::settings::Settings;

/// How many streams may wait for a handshake or a seat, as sockets would in the kernel.
const BACKLOG: usize = 16_384;
/// Devices that were still in their handshakes are asked to leave a stopping front this much later.
const ASK_AGAIN: Duration = Duration::from_secs(1);

pub(super) type Arrivals = mpsc::UnboundedReceiver<(Arrival, IpAddr)>;

type Proved = (Accepted, watch::Receiver<Option<FrontKey>>);

pub(super) struct Edges {
    /// Each has a runtime of its own. A shared one wakes a second thread for most pushes, to look for work.
    threads: Vec<Handle>,
    /// How many links have been dealt to them.
    dealt: AtomicUsize,
    pub budget: Arc<Budget>,
    /// A permit for each stream that may yet be taken.
    streams: Arc<Semaphore>,
    arrivals: mpsc::UnboundedSender<(Arrival, IpAddr)>,
    fronts: Mutex<Fronts>,
    pub beat: watch::Sender<NodeBeat>,
}

impl Edges {
    /// Also gives the links' threads, and the devices that come by them.
    pub fn new(settings: &Settings, threads: usize) -> io::Result<(Self, Vec<Runtime>, Arrivals)> {
        let Settings { limits, node, .. } = settings;
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("edge").enable_all();
        let runtimes = (0..threads).map(|_| builder.build()).collect::<io::Result<Vec<_>>>()?;
        let streams = limits.connections.saturating_add(limits.handshakes).saturating_add(BACKLOG);
        let (arrivals, arrived) = mpsc::unbounded_channel();
        let edges = Self {
            threads: runtimes.iter().map(|it| it.handle().clone()).collect(),
            dealt: AtomicUsize::new(0),
            budget: Budget::new(limits.stream_bytes()),
            streams: Arc::new(Semaphore::new(streams.min(Semaphore::MAX_PERMITS))),
            arrivals,
            fronts: Mutex::default(),
            beat: watch::Sender::new(NodeBeat {
                node: node.id,
                zone: node.zone.clone(),
                ..NodeBeat::default()
            }),
        };
        Ok((edges, runtimes, arrived))
    }

    /// Tells the fronts which peers have fallen silent, so that they need not keep asking every node.
    pub fn tell_of_peers(&self, node: &NodeLane) {
        let host = node.host();
        let nodes = host.map().into_iter().flat_map(|map| map.nodes.keys().copied());
        let silent = Vec::from_iter(nodes.filter(|it| host.liveness(*it) == Liveness::Silent));
        self.beat.send_if_modified(|it| {
            std::mem::replace(&mut it.silent_nodes, silent) != it.silent_nodes
        });
    }

    fn change(&self, change: impl FnOnce(&mut Fronts) -> Option<OfFronts>) {
        let mut fronts = self.fronts.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(said) = change(&mut fronts) {
            self.beat.send_if_modified(|it| std::mem::replace(&mut it.fronts, said) != it.fronts);
        }
    }
}

/// Takes over a link whose front has proved that it has the key. It ends when that is replaced.
pub(super) fn adopt(shared: &Arc<Shared>, link: Proved, file: OwnedSemaphorePermit) {
    let (own, Edges { threads, dealt, .. }) = (shared.clone(), &shared.edges);
    threads[dealt.fetch_add(1, Relaxed) % threads.len()].spawn(async move {
        let (_file, Ok(why) | Err(why)) = (file, carry(&own, link).await);
        tracing::debug!("a front's link has ended: {why}");
    });
}

async fn carry(shared: &Shared, (mut tls, mut key): Proved) -> io::Result<io::Error> {
    let Shared { edges, settings, .. } = shared;
    tls.get_mut().0.socket.reopen(shared.peers_fd)?;
    let opening = Link::to_front(tls, edges.budget.clone());
    let patience = Duration::from_millis(settings.limits.handshake_timeout_ms);
    let link = tokio::time::timeout(patience, opening).await??;
    let (opener, number, mut ask_at) = (link.opener(), rand::random(), Instant::now());
    let mut when_silent = Standing::Silent;
    let hear = |heard: Option<Heard<FrontBeat>>| {
        let now = Instant::now();
        let Some(Heard { beat: FrontBeat { front, leaving }, streams, is_watched }) = heard else {
            return edges.change(|fronts| fronts.mark(number, when_silent, now));
        };
        when_silent = if is_watched { Standing::Missed } else { Standing::Silent };
        let standing = if leaving.is_some() { Standing::Stopping } else { Standing::Serving };
        edges.change(|fronts| fronts.hear(number, front, standing, now));
        if let Some(tunnels) = leaving.filter(|_| now >= ask_at) {
            // All nodes ask at once, and their devices go to the same few fronts.
            let span_ms = settings.load.leaving_ms(tunnels.max(streams as u64));
            ask_at = now + Duration::from_millis(span_ms) + ASK_AGAIN;
            for worker in 0..shared.pool.workers() {
                shared.tell_worker(worker, devices::Input::FrontStops(opener.clone(), span_ms));
            }
        }
    };
    let accept = |caller, stream| {
        if let Ok(file) = edges.streams.clone().try_acquire_owned() {
            let (socket, vouched) = (Socket::Carried(stream), Some(OnBehalf::Of(caller)));
            edges.arrivals.send((Arrival { socket, file, vouched }, caller)).ok();
        }
    };
    let why = tokio::select! {
        why = link.run(edges.beat.subscribe(), hear, accept) => why,
        _ = key.changed() => io::Error::other("the fronts' key has been replaced"),
    };
    edges.change(|fronts| fronts.mark(number, Standing::Gone, Instant::now()));
    Ok(why)
}
