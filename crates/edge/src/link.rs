//! The task that runs one link, at either end.

mod entry;
#[cfg(test)]
mod idle_tests;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, Wake};
use std::time::Duration;

use bytes::Bytes;
use h2::{client, server};
use serde::Serialize;
use serde::de::DeserializeOwned;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use self::entry::{Entry, Inbound, Served};
use crate::batched::Batched;
use crate::beats::Beats;
use crate::carried::{Budget, Carried, Desk, Opener, Pipe};
use crate::rhythm::{Attention, Rhythm, Traffic};
use crate::silence::TICK_MS;

/// What a stream may have on its way and unread. At a round trip of 80 ms, that is 3 MB a second.
const WINDOW_BYTES: u32 = 256 * 1024;
/// The most that HTTP/2 allows, so that stalled streams pass the [`Budget`] before they hold up others.
const LINK_WINDOW_BYTES: u32 = i32::MAX as u32;
/// A stream that holds less than this is not worth ending for its memory.
const STALLED_BYTES: usize = 8 * 1024;
/// It has stalled once it has not moved for so many looks, which are a tick apart.
const STALLED_LOOKS: u8 = (700 / TICK_MS) as u8;
const CALLER: &str = "caller";

/// Where the clock of all links begins.
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

fn now_ms() -> u64 {
    ORIGIN.elapsed().as_millis() as u64
}

/// A beat from the other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heard<B> {
    /// What it says.
    pub beat: B,
    /// How many devices' streams the link has.
    pub streams: usize,
    /// Whether the node [watches over](Attention::Mutual) the front.
    pub is_watched: bool,
}

/// One end of a link. Dropping it ends its streams.
pub struct Link<T> {
    side: Side<T>,
    socket: Batched<T>,
    desk: Arc<Desk>,
    entries: Slab<Entry>,
    /// The streams that have bytes for which the socket had no room.
    deferred: VecDeque<Arc<Pipe>>,
    beats: Option<Beats>,
    rhythm: Rhythm,
    /// Whether a device's bytes have left in this turn.
    has_carried: bool,
    /// When it last looked for stalled streams.
    looked_ms: u64,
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
        static LINKS: AtomicU64 = AtomicU64::new(0);
        let (desk, entries, deferred) = (Desk::new(budget), Slab::new(), VecDeque::new());
        let rhythm = match side {
            Side::Front(..) => Rhythm::of_front(now_ms(), LINKS.fetch_add(1, Relaxed)),
            Side::Node(_) => Rhythm::of_node(now_ms()),
        };
        let (beats, has_carried, looked_ms) = Default::default();
        Self { side, socket, desk, entries, deferred, beats, rhythm, has_carried, looked_ms }
    }

    /// What names it. Only the front's end can open streams.
    pub fn opener(&self) -> Opener {
        Opener(self.desk.clone())
    }

    /// Carries streams until the link fails, and gives those that the other end opens to `accept`.
    ///
    /// It repeats what `own` holds as its beat, and tells a change at once. `hear` gets the other end's
    /// beats, and `None` when that falls silent.
    pub async fn run<B: DeserializeOwned>(
        mut self,
        own: watch::Receiver<impl Serialize>,
        mut hear: impl FnMut(Option<Heard<B>>),
        mut accept: impl FnMut(IpAddr, Carried),
    ) -> io::Error {
        let (mut changes, mut clock) = (own.clone(), pin!(sleep_until(Instant::now())));
        loop {
            let turns = poll_fn(|cx| {
                if let Err(error) = self.turn(cx, &own, &mut hear, &mut accept) {
                    return Poll::Ready(error);
                }
                let due = *ORIGIN + Duration::from_millis(self.due_ms());
                if due != clock.deadline() {
                    clock.as_mut().reset(due);
                }
                if clock.as_mut().poll(cx).is_ready() {
                    cx.waker().wake_by_ref();
                }
                Poll::Pending
            });
            // A turn can use up the task's share of the runtime, so it comes last.
            tokio::select! {
                biased;
                Ok(()) = changes.changed() => self.beats.iter_mut().for_each(|it| it.is_told = false),
                error = turns => return error,
            }
        }
    }

    fn due_ms(&self) -> u64 {
        let look_ms = self.desk.budget.is_passed().then_some(self.looked_ms + TICK_MS);
        look_ms.into_iter().fold(self.rhythm.due_ms(), u64::min)
    }

    /// Does what the time calls for. Returns the streams that were held until now.
    fn keep_time(
        &mut self,
        now_ms: u64,
        own: &watch::Receiver<impl Serialize>,
        on_silence: impl FnOnce(),
    ) -> io::Result<Vec<Arc<Pipe>>> {
        let due = self.rhythm.take_due(now_ms);
        if due.is_dead {
            return Err(io::ErrorKind::TimedOut.into());
        } else if due.has_fallen_silent {
            on_silence();
        }
        if let Some(beats) = self.beats.as_mut().filter(|it| due.beats || !it.is_told) {
            beats.say(&(self.rhythm.attention() == Attention::Mutual, &*own.borrow()))?;
        }
        if self.desk.budget.is_passed() && now_ms >= self.looked_ms + TICK_MS {
            self.looked_ms = now_ms;
            self.keep_within_budget();
        }
        Ok(if due.is_round { self.desk.release(self.rhythm.is_gathering()) } else { Vec::new() })
    }

    fn turn<B: DeserializeOwned>(
        &mut self,
        cx: &mut Context<'_>,
        own: &watch::Receiver<impl Serialize>,
        hear: &mut impl FnMut(Option<Heard<B>>),
        accept: &mut impl FnMut(IpAddr, Carried),
    ) -> io::Result<()> {
        let now_ms = now_ms();
        self.desk.wake_up();
        let held = self.keep_time(now_ms, own, || hear(None))?;
        // A core may answer a ping before the beat that came with it has been read.
        self.desk.start_holding();
        // Streams get what came before a failure.
        let read =
            self.drive(cx, accept).inspect_err(|_| self.desk.has_failed.store(true, Relaxed));
        let requests = self.desk.take(false);
        if let Some(attention) = requests.attention {
            self.rhythm.attend(now_ms, attention);
            self.beats.iter_mut().for_each(|it| it.is_told = false);
        }
        if requests.is_round_full {
            self.rhythm.hasten(now_ms);
        }
        let opened = requests.opening.into_iter().map(|(caller, pipe)| self.open(caller, pipe));
        let opened = opened.fold(Ok(()), Result::and);
        let mut room_bytes = self.socket.room();
        // Those that have little to say go before those that have filled the socket.
        for pipe in requests.ready {
            pipe.is_ready.store(false, SeqCst);
            self.serve(pipe, &mut room_bytes, false);
        }
        held.into_iter().for_each(|pipe| self.serve(pipe, &mut room_bytes, false));
        while room_bytes > 0
            && let Some(pipe) = self.deferred.pop_front()
        {
            self.serve(pipe, &mut room_bytes, true);
        }
        self.desk.deferred.store(self.deferred.len(), Relaxed);
        read.and(opened)?;
        self.drive(cx, accept)?;
        let mut has_heard_beat = false;
        while let Some(Poll::Ready(line)) = self.beats.as_mut().map(|it| it.poll_next(cx)) {
            let (is_watched, beat) = line?;
            if let Side::Node(_) = self.side {
                let attention = if is_watched { Attention::Mutual } else { Attention::Slight };
                self.rhythm.attend(now_ms, attention);
            }
            hear(Some(Heard { beat, streams: self.entries.len() - 1, is_watched }));
            has_heard_beat = true;
        }
        let has_carried = std::mem::take(&mut self.has_carried);
        let traffic = Traffic { has_heard_beat, has_carried, ..self.socket.take_traffic() };
        self.rhythm.note(now_ms, traffic);
        if !self.rhythm.is_gathering() {
            self.desk.release(false).iter().for_each(Pipe::wake_by_ref);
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

    /// For as long as too much is held, ends the streams that hold much and have stalled. One that
    /// waits for the link itself has not.
    fn keep_within_budget(&mut self) {
        let budget = &self.desk.budget;
        self.entries.retain(|_, entry| {
            let has_stalled = entry.pipe.change(|ends| {
                let blamed_bytes =
                    if entry.is_deferred { ends.inbox.len() } else { ends.held_bytes() };
                let patience = if budget.is_far_passed() { 1 } else { STALLED_LOOKS };
                ends.still_looks = if blamed_bytes < STALLED_BYTES {
                    0
                } else {
                    ends.still_looks.saturating_add(1)
                };
                ends.still_looks > patience
            });
            let goes = has_stalled && budget.is_passed();
            if goes {
                entry.pipe.change(|ends| ends.inbox = VecDeque::new());
            }
            !goes
        });
    }
}

impl<T> Drop for Link<T> {
    fn drop(&mut self) {
        self.desk.has_failed.store(true, Relaxed);
        self.desk.release(false);
        self.desk.take(true).opening.into_iter().for_each(|(_, pipe)| pipe.cut());
    }
}
