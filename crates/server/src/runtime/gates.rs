//! Which connections may be in their handshakes, and which wait.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lanternpost_wire::OnBehalf;
use tokio::net::TcpListener;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::socket::Socket;
use super::sources::{Share, Source, Sources};

/// How long a connection may stay silent while others wait for its place.
const SILENT_IN_A_CROWD: Duration = Duration::from_secs(1);
/// The most connections of one address that wait for a place: as many as the kernel would hold.
const WAITING_PER_ADDRESS: usize = 16_384;

/// What lets connections in.
pub(super) struct Gates {
    handshakes: Arc<Semaphore>,
    /// How many of those may go to addresses that have used their reserved places. Since it is only
    /// half, it takes thousands of addresses to leave none for a newcomer.
    common: Arc<Semaphore>,
    sockets: Arc<Semaphore>,
    sources: Arc<Sources>,
    /// When a connection last had to wait for a permit.
    crowded_at: Mutex<Option<Instant>>,
}

impl Gates {
    pub fn new(handshakes: usize, sockets: Arc<Semaphore>, sources: Arc<Sources>) -> Arc<Self> {
        Arc::new(Self {
            handshakes: Arc::new(Semaphore::new(handshakes)),
            common: Arc::new(Semaphore::new((handshakes / 2).max(sources.places_each))),
            sockets,
            sources,
            crowded_at: Mutex::default(),
        })
    }

    fn line_up(&self, address: IpAddr) -> Option<Source> {
        Some(self.sources.enter(address)).filter(|it| !it.is_surplus() || self.has_room_in_line(it))
    }

    /// Whether `source` may wait for a place. All lines together leave as many descriptors as they hold,
    /// but may always hold one share, so that a node with few descriptors does not refuse a small crowd.
    fn has_room_in_line(&self, source: &Source) -> bool {
        source.ahead <= WAITING_PER_ADDRESS
            && self.sources.surplus()
                <= self.sockets.available_permits().max(self.sources.places_each)
    }

    /// Whether connections have had to wait for a permit lately, all or those of this `share`.
    fn is_crowded(&self, share: &Share) -> bool {
        let mut crowded_at = self.crowded_at.lock().unwrap_or_else(PoisonError::into_inner);
        let is_taken = |places: &Semaphore| places.available_permits() == 0;
        if [&*self.handshakes, &self.sockets, &share.places].into_iter().any(is_taken)
            || [&*self.common, &share.reserved].into_iter().all(is_taken)
        {
            *crowded_at = Some(Instant::now());
        }
        crowded_at.is_some_and(|at| at.elapsed() < SILENT_IN_A_CROWD)
    }
}

/// A connection that has yet to begin its handshake.
pub(super) struct Arrival {
    pub socket: Socket,
    /// The permit for its descriptor, or for its stream on a front's link.
    pub file: OwnedSemaphorePermit,
    /// What a front has said of it.
    pub vouched: Option<OnBehalf>,
}

/// A connection's places among the handshakes. Whoever ends its handshake drops this.
pub(super) struct Pass {
    _permits: [Result<OwnedSemaphorePermit, AcquireError>; 3],
    source: Source,
}

impl Pass {
    pub fn share(&self) -> Arc<Share> {
        self.source.share.clone()
    }
}

/// Accepts a connection once there is a permit from each gate; until then it waits in the kernel.
///
/// If `serve` gives the connection back, a front has named its caller, and it lines up again as theirs.
pub(super) async fn accept<F>(
    listener: TcpListener,
    gates: Arc<Gates>,
    serve: impl Fn(Arrival, Pass) -> F + Clone + Send + 'static,
) where
    F: Future<Output = Option<(Arrival, IpAddr)>> + Send + 'static,
{
    while let Ok(permit) = gates.handshakes.clone().acquire_owned().await
        && let Ok(file) = gates.sockets.clone().acquire_owned().await
    {
        match listener.accept().await.and_then(|(socket, from)| Ok((socket.into_std()?, from))) {
            Ok((socket, from)) => {
                let Some(mut source) = gates.line_up(from.ip()) else { continue };
                let mut permit = (!source.is_surplus()).then_some(permit);
                let socket = Socket::Unwatched(socket);
                let mut arrival = Arrival { socket, file, vouched: None };
                let (gates, serve) = (gates.clone(), serve.clone());
                tokio::spawn(async move {
                    loop {
                        let pass = in_turn(&gates, source, permit.take()).await;
                        let Some((vouched, caller)) = serve(arrival, pass).await else { return };
                        let Some(callers) = gates.line_up(caller) else { return };
                        (arrival, source) = (vouched, callers);
                    }
                });
            }
            Err(error) => {
                tracing::warn!("can't accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// As [`accept`], for the devices that fronts carry. Each lines up under its own address.
pub(super) async fn accept_carried<F>(
    mut arrivals: UnboundedReceiver<(Arrival, IpAddr)>,
    gates: Arc<Gates>,
    serve: impl Fn(Arrival, Pass) -> F + Clone + Send + 'static,
) where
    F: Future<Output: Send> + Send + 'static,
{
    while let Some((arrival, caller)) = arrivals.recv().await {
        if let Some(source) = gates.line_up(caller) {
            let (gates, serve) = (gates.clone(), serve.clone());
            tokio::spawn(async move {
                let pass = in_turn(&gates, source, None).await;
                serve(arrival, pass).await
            });
        }
    }
}

/// Waits until its address has a place free. Without a `permit`, it holds none meanwhile.
async fn in_turn(gates: &Gates, source: Source, permit: Option<OwnedSemaphorePermit>) -> Pass {
    let place = source.share.places.clone().acquire_owned().await;
    let part = tokio::select! {
        biased;
        reserved = source.share.reserved.clone().acquire_owned() => reserved,
        common = gates.common.clone().acquire_owned() => common,
    };
    let permit = match permit {
        Some(permit) => Ok(permit),
        None => gates.handshakes.clone().acquire_owned().await,
    };
    Pass { _permits: [permit, part, place], source }
}

/// Waits for a connection to speak, and gives its first byte. A balancer's check just hangs up.
pub(super) async fn first_byte(
    socket: &mut Socket,
    gates: &Gates,
    share: &Share,
) -> Result<Option<u8>> {
    loop {
        match timeout(SILENT_IN_A_CROWD, socket.peek()).await {
            Ok(first) => return Ok(first),
            Err(_) => ensure!(!gates.is_crowded(share), "it is silent, and others wait"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn a_few_addresses_that_stall_their_handshakes_hold_up_no_other() {
        let (limits, mut cx) = (crate::Limits::default(), Context::from_waker(Waker::noop()));
        let sources = Sources::new(limits.handshakes_per_address, 1);
        let gates = Gates::new(limits.handshakes, Arc::new(Semaphore::new(1)), sources);
        let from = |host| gates.sources.enter([127, 0, 0, host].into());
        let mut stalled = Vec::new();
        for host in 1..=64 {
            for _ in 0..2 * limits.handshakes_per_address {
                let turn = in_turn(&gates, from(host), None);
                let mut handshake = Box::pin(async move {
                    let _pass = turn.await;
                    std::future::pending::<()>().await
                });
                assert!(handshake.as_mut().poll(&mut cx).is_pending());
                stalled.push(handshake);
            }
            let other = std::pin::pin!(in_turn(&gates, from(99), None));
            assert!(other.poll(&mut cx).is_ready(), "{host} addresses hold up all others");
        }
    }

    #[test]
    fn the_lines_of_many_addresses_leave_descriptors_for_others() {
        let gates = Gates::new(8192, Arc::new(Semaphore::new(10_000)), Sources::new(1024, 1));
        let mut waiting = Vec::new();
        for host in (1..=100).flat_map(|host| [host; 2_000]) {
            let file = gates.sockets.try_acquire().expect("a descriptor is left");
            let source = gates.sources.enter([127, 0, 0, host].into());
            if !source.is_surplus() || gates.has_room_in_line(&source) {
                waiting.push((file, source));
            }
        }
        assert!(gates.sockets.available_permits() > 4_000);
    }
}
