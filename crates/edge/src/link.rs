//! The task that runs one link, at either end.

mod entry;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::{Context, Poll, Wake};
use std::time::Duration;

use bytes::Bytes;
use h2::{client, server};
use serde::Serialize;
use serde::de::DeserializeOwned;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use self::entry::{Entry, Inbound, Served};
use crate::batched::Batched;
use crate::beats::Beats;
use crate::carried::{Budget, Carried, Desk, Opener, Pipe};
use crate::silence::Silence;

const BEAT_MS: u64 = 100;
/// Any bytes show life, so a link that carries others leaves out all but one beat in so many.
const BUSY_TICKS_PER_BEAT: u64 = 10;
/// A link that has been silent for this long is given up, with its streams.
const DEAD_MS: u64 = 10_000;
/// What a stream may have on its way and unread. At a round trip of 80 ms, that is 3 MB a second.
const WINDOW_BYTES: u32 = 256 * 1024;
/// The most that HTTP/2 allows, so that stalled streams pass the [`Budget`] before they hold up others.
const LINK_WINDOW_BYTES: u32 = i32::MAX as u32;
/// A stream that holds less than this is not worth ending for its memory.
const STALLED_BYTES: usize = 8 * 1024;
const CALLER: &str = "caller";

/// One end of a link. Dropping it ends its streams.
pub struct Link<T> {
    side: Side<T>,
    socket: Batched<T>,
    desk: Arc<Desk>,
    entries: Slab<Entry>,
    /// The streams that have bytes for which the socket had no room.
    deferred: VecDeque<Arc<Pipe>>,
    beats: Option<Beats>,
    /// Whether a device's bytes have left since the last tick.
    has_carried: bool,
}

enum Side<T> {
    Front(client::SendRequest<Bytes>, Box<client::Connection<Batched<T>>>),
    Node(Box<server::Connection<Batched<T>, Bytes>>),
}

impl<T: AsyncRead + AsyncWrite + Unpin> Link<T> {
    /// The front's end.
    pub async fn to_node(socket: T, budget: Arc<Budget>) -> io::Result<Self> {
        let [socket, lent] = Batched::new(socket);
        let mut terms = client::Builder::new();
        terms.initial_window_size(WINDOW_BYTES).initial_connection_window_size(LINK_WINDOW_BYTES);
        // The library's guards against hostile peers would let one device end the link for all.
        terms.max_local_error_reset_streams(None).enable_push(false);
        let (sender, connection) = terms.handshake(lent).await.map_err(io::Error::other)?;
        let mut link = Self::new(Side::Front(sender, Box::new(connection)), socket, budget);
        link.beats = link.desk.open(None).map(Beats::new);
        Ok(link)
    }

    /// The node's end.
    pub async fn to_front(socket: T, budget: Arc<Budget>) -> io::Result<Self> {
        let [socket, lent] = Batched::new(socket);
        let mut terms = server::Builder::new();
        terms.initial_window_size(WINDOW_BYTES).initial_connection_window_size(LINK_WINDOW_BYTES);
        terms.max_local_error_reset_streams(None).max_pending_accept_reset_streams(usize::MAX);
        let connection = terms.handshake(lent).await.map_err(io::Error::other)?;
        Ok(Self::new(Side::Node(Box::new(connection)), socket, budget))
    }

    fn new(side: Side<T>, socket: Batched<T>, budget: Arc<Budget>) -> Self {
        let (desk, entries, deferred) = (Desk::new(budget), Slab::new(), VecDeque::new());
        Self { side, socket, desk, entries, deferred, beats: None, has_carried: false }
    }

    /// What names it. Only the front's end can open streams.
    pub fn opener(&self) -> Opener {
        Opener(self.desk.clone())
    }

    /// Carries streams until the link fails, and gives those that the other end opens to `accept`.
    ///
    /// It repeats what `own` holds as its beat. `hear` gets the other end's beats with the number of
    /// streams, and `None` when that falls silent. Silence is counted in this end's own beats, so its
    /// own pause accuses no one.
    pub async fn run<B: DeserializeOwned>(
        mut self,
        mut own: watch::Receiver<impl Serialize>,
        mut hear: impl FnMut(Option<(B, usize)>),
        mut accept: impl FnMut(IpAddr, Carried),
    ) -> io::Error {
        let (mut clock, mut silence) =
            (interval(Duration::from_millis(BEAT_MS)), Silence::default());
        clock.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut ticks = 0u64;
        loop {
            let turns = poll_fn(|cx| match self.turn(cx, &mut hear, &mut accept) {
                Ok(()) => Poll::Pending,
                Err(error) => Poll::Ready(error),
            });
            // A turn can use up the task's share of the runtime, so it comes last.
            let is_tick = tokio::select! {
                biased;
                _ = clock.tick() => true,
                Ok(()) = own.changed() => false,
                error = turns => return error,
            };
            ticks += u64::from(is_tick);
            let is_needless = is_tick
                && std::mem::take(&mut self.has_carried)
                && !ticks.is_multiple_of(BUSY_TICKS_PER_BEAT);
            self.beats.iter_mut().for_each(|it| it.is_told &= is_tick);
            let beats = self.beats.as_mut().filter(|it| !(is_needless && it.is_told));
            if let Some(Err(error)) = beats.map(|it| it.say(&*own.borrow())) {
                return error;
            }
            if is_tick {
                if silence.tick(BEAT_MS, self.socket.take_heard()) == Some(true) {
                    hear(None);
                } else if silence.lasted_ms >= DEAD_MS {
                    return io::ErrorKind::TimedOut.into();
                }
                self.keep_within_budget();
            }
        }
    }

    fn turn<B: DeserializeOwned>(
        &mut self,
        cx: &mut Context<'_>,
        hear: &mut impl FnMut(Option<(B, usize)>),
        accept: &mut impl FnMut(IpAddr, Carried),
    ) -> io::Result<()> {
        // Streams get what came before a failure.
        let read =
            self.drive(cx, accept).inspect_err(|_| self.desk.has_failed.store(true, Relaxed));
        let requests = self.desk.take(false);
        let opened = requests.opening.into_iter().map(|(caller, pipe)| self.open(caller, pipe));
        let opened = opened.fold(Ok(()), Result::and);
        let mut room_bytes = self.socket.room();
        // Those that have little to say go before those that have filled the socket.
        for pipe in requests.ready {
            pipe.is_ready.store(false, SeqCst);
            self.serve(pipe, &mut room_bytes, false);
        }
        while room_bytes > 0
            && let Some(pipe) = self.deferred.pop_front()
        {
            self.serve(pipe, &mut room_bytes, true);
        }
        read.and(opened)?;
        self.drive(cx, accept)?;
        while let Some(Poll::Ready(beat)) = self.beats.as_mut().map(|it| it.poll_next(cx)) {
            hear(Some((beat?, self.entries.len() - 1)));
        }
        if self.socket.end_turn(cx)?.is_ready() && !self.deferred.is_empty() {
            cx.waker().wake_by_ref();
        }
        self.desk.rest(cx.waker());
        Ok(())
    }

    /// Lets `h2` read and write.
    fn drive(
        &mut self,
        cx: &mut Context<'_>,
        accept: &mut impl FnMut(IpAddr, Carried),
    ) -> io::Result<()> {
        let ended = |why: Option<h2::Error>| {
            why.map_or(io::ErrorKind::UnexpectedEof.into(), io::Error::other)
        };
        loop {
            let (request, mut response) = match &mut self.side {
                Side::Front(_, connection) => match Pin::new(&mut **connection).poll(cx) {
                    Poll::Ready(result) => return Err(ended(result.err())),
                    Poll::Pending => return Ok(()),
                },
                Side::Node(connection) => match connection.poll_accept(cx) {
                    Poll::Ready(Some(Ok(opened))) => opened,
                    Poll::Ready(result) => return Err(ended(result.and_then(Result::err))),
                    Poll::Pending => return Ok(()),
                },
            };
            // It fails if the device has already gone.
            let Ok(outbound) = response.send_response(http::Response::new(()), false) else {
                continue;
            };
            let caller = request.headers().get(CALLER);
            let caller = caller.and_then(|it| it.to_str().ok()?.parse().ok());
            let (stream, pipe) = self.desk.pipe();
            self.enter(Entry::new(pipe, Inbound::Open(request.into_body()), outbound));
            match caller {
                Some(caller) => accept(caller, stream),
                None => _ = self.beats.get_or_insert(Beats::new(stream)),
            }
        }
    }

    fn open(&mut self, caller: Option<IpAddr>, pipe: Arc<Pipe>) -> io::Result<()> {
        let mut request = http::Request::post("https://node/");
        if let Some(caller) = caller {
            request = request.header(CALLER, caller.to_string());
        }
        let sent = match &mut self.side {
            Side::Front(sender, _) => (request.body(()).map_err(io::Error::other))
                .and_then(|request| sender.send_request(request, false).map_err(io::Error::other)),
            Side::Node(_) => Err(io::ErrorKind::Unsupported.into()),
        };
        let (response, outbound) = sent.inspect_err(|_| pipe.cut())?;
        self.enter(Entry::new(pipe, Inbound::Awaited(response), outbound));
        Ok(())
    }

    fn enter(&mut self, entry: Entry) {
        entry.pipe.key.store(self.entries.vacant_key(), Relaxed);
        entry.pipe.wake_by_ref();
        self.entries.insert(entry);
    }

    fn serve(&mut self, pipe: Arc<Pipe>, room_bytes: &mut usize, was_deferred: bool) {
        let key = pipe.key.load(Relaxed);
        let Some(entry) = self.entries.get_mut(key).filter(|it| Arc::ptr_eq(&it.pipe, &pipe))
        else {
            return;
        };
        entry.is_deferred &= !was_deferred;
        let (before_bytes, served) = (*room_bytes, entry.serve(room_bytes));
        self.has_carried |=
            *room_bytes < before_bytes && self.beats.as_ref().is_some_and(|it| !it.is_on(&pipe));
        match served {
            Served::Over => drop(self.entries.remove(key)),
            Served::Deferred if !std::mem::replace(&mut entry.is_deferred, true) => {
                self.deferred.push_back(pipe);
            }
            Served::Deferred | Served::Waiting => {}
        }
    }

    /// While too much is held, ends the streams that hold much and have not moved since the last look.
    fn keep_within_budget(&mut self) {
        let budget = &self.desk.budget;
        if budget.is_passed() {
            self.entries.retain(|_, entry| {
                let has_stalled = entry.pipe.change(|ends| {
                    !std::mem::take(&mut ends.has_moved) && ends.held_bytes() >= STALLED_BYTES
                });
                let goes = has_stalled && budget.is_passed();
                if goes {
                    entry.pipe.change(|ends| ends.inbox = VecDeque::new());
                }
                !goes
            });
        }
    }
}

impl<T> Drop for Link<T> {
    fn drop(&mut self) {
        self.desk.has_failed.store(true, Relaxed);
        self.desk.take(true).opening.into_iter().for_each(|(_, pipe)| pipe.cut());
    }
}
