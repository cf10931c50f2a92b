//! Gives each device that waits for its handshake a class, by what its hello says.
//!
//! An urgent one passes the crowd, as long as its address has a part of the reserve left. Any other that
//! reads [`Busy`] is told that it keeps its place, or when to come back, and so dials no other node meanwhile.
//!
//! Only so many have their hellos taken in, which costs memory. Through a front, a device that is put off
//! has to make that front's handshake again. So further ones wait outside, with their hellos unread.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Result;
use lanternpost_node::HandshakeQueue;
use lanternpost_wire::{BUSY_PROTOCOL, Busy, DEVICE_PROTOCOL, LINK_PROTOCOL, Purpose};
use rustls::server::ClientHello;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use super::socket::Socket;
use super::sources::{Share, URGENT_EACH};
use crate::pki::{CONTROL_PROTOCOL, FILES_PROTOCOL, PEER_PROTOCOL};

/// The reserve is the number of places divided by this, and at least one address's part.
const RESERVE_SHARE: usize = 8;
/// A device's hello has a third of this.
const HELLO_BYTES: usize = 1024;

/// What a caller says of itself.
#[derive(Clone, Copy)]
pub(super) struct Hello {
    /// It claims to be a peer, an operator or a front.
    pub is_ours: bool,
    /// It is a device that needs no upgrade by HTTP.
    pub skips_upgrade: bool,
    reads_busy: bool,
    pub purpose: Purpose,
}

impl Hello {
    pub fn of(hello: &ClientHello) -> Self {
        let offered = || hello.alpn().into_iter().flatten();
        let offers = |wanted| offered().any(|it| it == wanted);
        let is_ours = [PEER_PROTOCOL, FILES_PROTOCOL, CONTROL_PROTOCOL, LINK_PROTOCOL]
            .into_iter()
            .any(offers);
        let skips_upgrade = !is_ours && offers(DEVICE_PROTOCOL);
        let reads_busy = skips_upgrade && offers(BUSY_PROTOCOL);
        Self { is_ours, skips_upgrade, reads_busy, purpose: Purpose::of(offered()) }
    }

    /// Awaits the caller's first bytes, which stay to be read. `None` unless they are a whole hello.
    pub async fn peek(socket: &mut Socket) -> Option<Self> {
        socket.peek().await?;
        let (mut bytes, mut acceptor) = ([0; HELLO_BYTES], rustls::server::Acceptor::default());
        let length = socket.peek_now(&mut bytes);
        acceptor.read_tls(&mut &bytes[..length]).ok()?;
        Some(Self::of(&acceptor.accept().ok()??.client_hello()))
    }
}

pub(super) struct WaitingRoom {
    queue: Mutex<HandshakeQueue>,
    reserve: Arc<Semaphore>,
    /// The places inside, and further ones that only the hurried wait for.
    inside: Arc<Semaphore>,
    inside_for_hurried: Arc<Semaphore>,
    started: Instant,
}

/// Where a caller can wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    Nowhere,
    Inside,
    /// There too. It takes no descriptor, and its hello is unread.
    Outside,
}

/// How one connection waits.
pub(super) enum Ticket {
    /// It reads no word of waiting, and so waits only briefly.
    Plain,
    Place(Place),
    /// With its part of the reserve, and of its address's.
    Urgent {
        _permits: [OwnedSemaphorePermit; 2],
    },
}

/// A device's place in the queue.
pub(super) struct Place {
    room: Arc<WaitingRoom>,
    from: IpAddr,
    is_standby: bool,
    /// How often it has been told that it waits, and when it is next.
    words: usize,
    word_at: Instant,
    inside: Option<OwnedSemaphorePermit>,
    is_hurried: bool,
}

/// A device has been told when to come back.
#[derive(Debug)]
pub(super) struct PutOff;

impl std::fmt::Display for PutOff {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("it was told to come back later")
    }
}

impl WaitingRoom {
    /// With so many `places` inside, and so many `outside`.
    pub fn new(places: usize, outside: usize) -> Arc<Self> {
        Arc::new(Self {
            queue: HandshakeQueue::new(places + outside).into(),
            reserve: Arc::new(Semaphore::new((places / RESERVE_SHARE).max(URGENT_EACH))),
            inside: Arc::new(Semaphore::new(places)),
            inside_for_hurried: Arc::new(Semaphore::new(places.div_ceil(RESERVE_SHARE))),
            started: Instant::now(),
        })
    }

    pub fn is_full_inside(&self) -> bool {
        self.inside.available_permits() == 0
    }

    /// Only an urgent caller may wait further than `reach`.
    pub async fn enter(
        self: &Arc<Self>,
        socket: &mut (impl AsyncWrite + Unpin),
        (hello, share): (Hello, &Share),
        reach: Reach,
    ) -> Result<Ticket> {
        if !hello.reads_busy {
            return Ok(Ticket::Plain);
        }
        if hello.purpose == Purpose::Urgent
            && let Ok(own) = share.urgent.clone().try_acquire_owned()
            && let Ok(common) = self.reserve.clone().try_acquire_owned()
        {
            return Ok(Ticket::Urgent { _permits: [own, common] });
        }
        let (from, is_standby) = (share.address, hello.purpose == Purpose::Standby);
        let is_hurried = hello.purpose > Purpose::Usual;
        let take = |places: &Arc<Semaphore>| places.clone().try_acquire_owned().ok();
        let inside =
            take(&self.inside).or_else(|| take(is_hurried.then_some(&self.inside_for_hurried)?));
        let has_room = reach == Reach::Outside || reach == Reach::Inside && inside.is_some();
        let entered = match has_room {
            true => self.queue().enter(self.now_ms(), from, is_standby),
            false => Err(self.queue().put_off(self.now_ms(), is_standby)),
        };
        if let Err(wait_ms) = entered {
            return put_off(socket, wait_ms).await;
        }
        let word_at = Instant::now() + Duration::from_millis(HandshakeQueue::FIRST_WORD_MS);
        let room = self.clone();
        Ok(Ticket::Place(Place { room, from, is_standby, words: 0, word_at, inside, is_hurried }))
    }

    fn queue(&self) -> MutexGuard<'_, HandshakeQueue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }
}

impl Ticket {
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Urgent { .. })
    }

    /// Its handshake begins, so it leaves any place. Returns what it is to be told of those behind it.
    pub fn begin_turn(&mut self) -> Option<Busy> {
        let Self::Place(Place { room, .. }) = self else { return None };
        let room = room.clone();
        *self = Self::Plain;
        room.queue().note_turn(room.now_ms()).map(|wait_ms| Busy { wait_ms })
    }
}

impl Place {
    /// Waits until it may have its hello taken in.
    pub async fn go_inside(&mut self, socket: &mut (impl AsyncWrite + Unpin)) -> Result<()> {
        if self.inside.is_none() {
            let line =
                if self.is_hurried { &self.room.inside_for_hurried } else { &self.room.inside };
            self.inside = Some(self.hold(socket, line.clone().acquire_owned()).await??);
        }
        Ok(())
    }

    /// Awaits `turn`, and tells the device meanwhile that it keeps its place.
    pub async fn hold<T>(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        turn: impl Future<Output = T>,
    ) -> Result<T> {
        let mut turn = std::pin::pin!(turn);
        loop {
            if let Ok(turn) = timeout_at(self.word_at, &mut turn).await {
                return Ok(turn);
            } else if self.words == HandshakeQueue::MOST_WORDS {
                let wait_ms = self.room.queue().put_off(self.room.now_ms(), self.is_standby);
                return put_off(socket, wait_ms).await;
            }
            say_busy(socket, HandshakeQueue::WORD_MS).await?;
            self.words += 1;
            self.word_at = Instant::now() + Duration::from_millis(HandshakeQueue::WORD_GAP_MS);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.room.queue().leave(self.from);
    }
}

async fn say_busy(socket: &mut (impl AsyncWrite + Unpin), wait_ms: u64) -> std::io::Result<()> {
    socket.write_all(&Busy { wait_ms }.to_bytes()).await?;
    socket.flush().await
}

async fn put_off<T>(socket: &mut (impl AsyncWrite + Unpin), wait_ms: u64) -> Result<T> {
    say_busy(socket, wait_ms).await?;
    Err(anyhow::Error::msg(PutOff))
}
