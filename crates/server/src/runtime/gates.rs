//! Which connections may be in their handshakes, and which wait.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_wire::OnBehalf;
use tokio::net::TcpListener;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::socket::Socket;
use super::sources::{Share, Source, Sources};
use super::waiting_room::{Hello, Reach, Ticket, WaitingRoom};

/// How long a connection may stay silent while others wait for its place.
const SILENT_IN_A_CROWD: Duration = Duration::from_secs(1);
/// The same for one that takes no place meanwhile. A crowd on a slow line can take this long to say hello.
const SILENT_OUTSIDE: Duration = Duration::from_secs(6);
/// The most connections of one address that wait for a place: as many as the kernel would hold.
const WAITING_PER_ADDRESS: usize = 16_384;
/// How many sockets that have no room in line are kept until they have said hello.
const DOORSTEP: usize = 64;

/// What lets connections in.
pub(super) struct Gates {
    handshakes: Arc<Semaphore>,
    /// How many of those may go to addresses that have used their reserved places. Since it is only
    /// half, it takes thousands of addresses to leave none for a newcomer.
    common: Arc<Semaphore>,
    sockets: Arc<Semaphore>,
    sources: Arc<Sources>,
    room: Arc<WaitingRoom>,
    doorstep: Semaphore,
    /// When a connection last had to wait for a permit.
    crowded_at: Mutex<Option<Instant>>,
}

impl Gates {
    pub fn new(
        handshakes: usize,
        sockets: Arc<Semaphore>,
        sources: Arc<Sources>,
        room: Arc<WaitingRoom>,
    ) -> Arc<Self> {
        Arc::new(Self {
            handshakes: Arc::new(Semaphore::new(handshakes)),
            common: Arc::new(Semaphore::new((handshakes / 2).max(sources.places_each))),
            sockets,
            sources,
            room,
            doorstep: Semaphore::new(DOORSTEP),
            crowded_at: Mutex::default(),
        })
    }

    /// Waits for a pass. Whoever has to wait is heard first, so that an urgent device need not, and any
    /// other knows that it does.
    async fn admit(
        &self,
        socket: &mut Socket,
        source: Source,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Result<Pass> {
        let share = source.share.clone();
        if source.is_surplus() && !self.has_room_in_line(&source) {
            let _step = socket.own().map(|_| self.doorstep.try_acquire()).transpose()?;
            let hello = timeout(SILENT_IN_A_CROWD, Hello::peek(socket)).await?;
            let hello = hello.context("too many are connecting")?;
            let ticket = self.room.enter(socket, (hello, &share), Reach::Nowhere).await?;
            ensure!(ticket.is_urgent(), "too many are connecting");
            return Ok(Pass { _permits: None, source, ticket: Some(ticket) });
        }
        let is_carried = socket.own().is_none();
        let reach = if is_carried { Reach::Outside } else { Reach::Inside };
        let is_outside = is_carried && self.room.is_full_inside();
        let hello = tokio::select! {
            biased;
            permits = in_turn(self, &share, permit), if !is_outside => {
                return Ok(Pass { _permits: Some(permits), source, ticket: None });
            }
            hello = Hello::peek(socket) => hello,
            () = tokio::time::sleep(SILENT_OUTSIDE), if is_outside => bail!("it is silent, and others wait"),
        };
        let permits = in_turn(self, &share, None);
        let mut ticket = match hello {
            Some(hello) => Some(self.room.enter(socket, (hello, &share), reach).await?),
            None => None,
        };
        let permits = match &mut ticket {
            Some(Ticket::Urgent { .. }) => None,
            Some(Ticket::Place(place)) => {
                place.go_inside(socket).await?;
                Some(place.hold(socket, permits).await?)
            }
            Some(Ticket::Plain) | None => Some(permits.await),
        };
        Ok(Pass { _permits: permits, source, ticket })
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
    /// An urgent one may have none.
    _permits: Option<Permits>,
    source: Source,
    pub ticket: Option<Ticket>,
}

type Permits = [Result<OwnedSemaphorePermit, AcquireError>; 3];

impl Pass {
    pub fn share(&self) -> Arc<Share> {
        self.source.share.clone()
    }

    pub fn is_urgent(&self) -> bool {
        self.ticket.as_ref().is_some_and(Ticket::is_urgent)
    }
}

/// Accepts a connection once there is a permit from each gate; until then it waits in the kernel.
///
/// If `serve` gives the connection back, a front has named its caller, and it lines up again as theirs.
pub(super) async fn accept<F>(
    listener: TcpListener,
    gates: Arc<Gates>,
    serve: impl Fn(Arrival, Result<Pass>) -> F + Clone + Send + 'static,
) where
    F: Future<Output = Option<(Arrival, IpAddr)>> + Send + 'static,
{
    while let Ok(permit) = gates.handshakes.clone().acquire_owned().await
        && let Ok(file) = gates.sockets.clone().acquire_owned().await
    {
        match listener.accept().await.and_then(|(socket, from)| Ok((socket.into_std()?, from))) {
            Ok((socket, from)) => {
                let mut source = gates.sources.enter(from.ip());
                let mut permit = (!source.is_surplus()).then_some(permit);
                let socket = Socket::Unwatched(socket);
                let mut arrival = Arrival { socket, file, vouched: None };
                let (gates, serve) = (gates.clone(), serve.clone());
                tokio::spawn(async move {
                    loop {
                        let pass = gates.admit(&mut arrival.socket, source, permit.take()).await;
                        // Boxed, so that it takes little memory while it waits.
                        let served = Box::pin(serve(arrival, pass)).await;
                        let Some((vouched, caller)) = served else { return };
                        (arrival, source) = (vouched, gates.sources.enter(caller));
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
    serve: impl Fn(Arrival, Result<Pass>) -> F + Clone + Send + 'static,
) where
    F: Future<Output: Send> + Send + 'static,
{
    while let Some((mut arrival, caller)) = arrivals.recv().await {
        let (source, gates, serve) = (gates.sources.enter(caller), gates.clone(), serve.clone());
        tokio::spawn(async move {
            let pass = gates.admit(&mut arrival.socket, source, None).await;
            Box::pin(serve(arrival, pass)).await
        });
    }
}

/// Waits until its address has a place free. Without a `permit`, it holds none meanwhile.
async fn in_turn(gates: &Gates, share: &Share, permit: Option<OwnedSemaphorePermit>) -> Permits {
    let place = share.places.clone().acquire_owned().await;
    let part = tokio::select! {
        biased;
        reserved = share.reserved.clone().acquire_owned() => reserved,
        common = gates.common.clone().acquire_owned() => common,
    };
    let permit = match permit {
        Some(permit) => Ok(permit),
        None => gates.handshakes.clone().acquire_owned().await,
    };
    [permit, part, place]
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

    use lanternpost_wire::{AuthorityKey, BUSY_PROTOCOL, Busy, DEVICE_PROTOCOL, Purpose};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;
    use crate::runtime::sources::URGENT_EACH;

    #[test]
    fn a_few_addresses_that_stall_their_handshakes_hold_up_no_other() {
        let (limits, mut cx) = (crate::Limits::default(), Context::from_waker(Waker::noop()));
        let sources = Sources::new(limits.handshakes_per_address, 1);
        let gates = Gates::new(
            limits.handshakes,
            Arc::new(Semaphore::new(1)),
            sources,
            WaitingRoom::new(1, 0),
        );
        let from = |host| gates.sources.enter([127, 0, 0, host].into());
        let mut stalled = Vec::new();
        for host in 1..=64 {
            for _ in 0..2 * limits.handshakes_per_address {
                let (gates, source) = (&gates, from(host));
                let mut handshake = Box::pin(async move {
                    let _permits = in_turn(gates, &source.share, None).await;
                    std::future::pending::<()>().await
                });
                assert!(handshake.as_mut().poll(&mut cx).is_pending());
                stalled.push(handshake);
            }
            let source = from(99);
            let other = std::pin::pin!(in_turn(&gates, &source.share, None));
            assert!(other.poll(&mut cx).is_ready(), "{host} addresses hold up all others");
        }
    }

    /// A device that has said hello, and the node's end of its connection.
    async fn caller(purpose: Purpose) -> (TcpStream, Socket) {
        let names = [DEVICE_PROTOCOL, BUSY_PROTOCOL].into_iter().chain(purpose.protocol());
        let config = lanternpost_pin::trust(AuthorityKey([0; _]), &Vec::from_iter(names));
        let (name, mut hello) = (crate::pki::node_name(), Vec::new());
        rustls::ClientConnection::new(config.into(), name).unwrap().write_tls(&mut hello).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut device = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        device.write_all(&hello).await.unwrap();
        (device, listener.accept().await.unwrap().0.into())
    }

    #[tokio::test]
    async fn behind_a_crowd_from_its_own_address_a_few_urgent_devices_pass_and_the_rest_hear_that_they_wait()
     {
        for files in [0, 100] {
            let (files, room) = (Arc::new(Semaphore::new(files)), WaitingRoom::new(100, 0));
            let gates = Gates::new(100, files.clone(), Sources::new(1, 1), room);
            let admit = async |mut socket: Socket| {
                gates.admit(&mut socket, gates.sources.enter([127, 0, 0, 1].into()), None).await
            };
            let mut passes = vec![admit(caller(Purpose::Usual).await.1).await.unwrap()];
            let _waiting = gates.sources.enter([127, 0, 0, 1].into());
            for _ in 0..URGENT_EACH {
                passes.push(admit(caller(Purpose::Urgent).await.1).await.unwrap());
            }
            for purpose in [Purpose::Usual, Purpose::Urgent] {
                let ((mut device, socket), mut word) = (caller(purpose).await, [0; 3]);
                tokio::select! {
                    admitted = admit(socket) => {
                        assert!(files.available_permits() == 0 && admitted.is_err());
                        device.read_exact(&mut word).await.unwrap()
                    }
                    read = device.read_exact(&mut word) => read.unwrap(),
                };
                assert_eq!(word[0], Busy::MARK);
            }
        }
    }

    #[test]
    fn the_lines_of_many_addresses_leave_descriptors_for_others() {
        let gates = Gates::new(
            8192,
            Arc::new(Semaphore::new(10_000)),
            Sources::new(1024, 1),
            WaitingRoom::new(1, 0),
        );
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
