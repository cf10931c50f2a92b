//! A stream on a link, as its user sees it from any thread.
//!
//! Only the link's task calls `h2`. It moves each stream's bytes to and from two plain buffers here, so
//! a stream costs its bytes, however small its frames are and however late it is read.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::rhythm::Attention;

/// What a writer may be ahead of its link.
const OUTBOX_BYTES: usize = 64 * 1024;
/// A reader that has taken this much has its link tell the other end.
const RELEASE_BYTES: usize = 32 * 1024;
/// With so many streams held, a round is worth its packets, and a longer one would keep messages waiting.
const MOST_HELD: usize = 64;
/// With so many streams waiting for it, a link has enough to carry.
const CROWDED: usize = 128;

/// What all of a process's streams may hold. Past it, those that have stalled are ended.
pub struct Budget {
    most_bytes: usize,
    held_bytes: AtomicUsize,
}

impl Budget {
    /// One with nothing held.
    pub fn new(most_bytes: usize) -> Arc<Self> {
        Arc::new(Self { most_bytes, held_bytes: AtomicUsize::new(0) })
    }

    /// What waits for readers and for links.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    /// Whether it can't wait to see which readers are only slow.
    pub(crate) fn is_far_passed(&self) -> bool {
        self.held_bytes() / 2 > self.most_bytes
    }

    pub(crate) fn is_passed(&self) -> bool {
        self.held_bytes() > self.most_bytes
    }
}

/// One end of a stream. One task at a time may wait on it. Dropping it ends the stream.
pub struct Carried(pub(crate) Arc<Pipe>);

/// Opens streams on a link, and names it.
#[derive(Clone)]
pub struct Opener(pub(crate) Arc<Desk>);

/// Where streams ask for their link's attention.
pub(crate) struct Desk {
    pub budget: Arc<Budget>,
    requests: Mutex<Requests>,
    /// It is set before any stream is cut for that.
    pub has_failed: AtomicBool,
    /// How many streams the socket had no room for in the last turn.
    pub deferred: AtomicUsize,
    /// The streams whose bytes wait for the link's next round. `None` while none is coming.
    held: Mutex<Option<Vec<Arc<Pipe>>>>,
}

#[derive(Default)]
pub(crate) struct Requests {
    /// Each with its caller. The stream of beats has none.
    pub opening: Vec<(Option<IpAddr>, Arc<Pipe>)>,
    pub ready: Vec<Arc<Pipe>>,
    pub attention: Option<Attention>,
    pub is_round_full: bool,
    task: Option<Waker>,
    has_ended: bool,
}

pub(crate) struct Pipe {
    desk: Arc<Desk>,
    /// Its place in the link's table.
    pub key: AtomicUsize,
    pub is_ready: AtomicBool,
    ends: Mutex<Ends>,
}

#[derive(Default)]
pub(crate) struct Ends {
    pub inbox: VecDeque<u8>,
    pub outbox: BytesMut,
    /// What has been read, and not yet made room for.
    pub taken_bytes: usize,
    /// The user's.
    pub waker: Option<Waker>,
    /// The user waits for room in the outbox.
    pub wants_room: bool,
    /// How often the link has looked for stalls since bytes last left either buffer.
    pub still_looks: u8,
    /// Nothing more comes in.
    pub is_drained: bool,
    /// Nothing more goes out.
    pub is_broken: bool,
    /// The user writes no more.
    pub is_shut: bool,
    pub is_dropped: bool,
    /// No one waits for what the user writes.
    is_unhurried: bool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Desk {
    pub fn new(budget: Arc<Budget>) -> Arc<Self> {
        let (requests, has_failed, deferred, held) = Default::default();
        Arc::new(Self { budget, requests, has_failed, deferred, held })
    }

    pub fn pipe(self: &Arc<Self>) -> (Carried, Arc<Pipe>) {
        let (key, is_ready, ends) = Default::default();
        let pipe = Arc::new(Pipe { desk: self.clone(), key, is_ready, ends });
        (Carried(pipe.clone()), pipe)
    }

    /// `None` once the link has ended.
    pub fn open(self: &Arc<Self>, caller: Option<IpAddr>) -> Option<Carried> {
        let (stream, pipe) = self.pipe();
        self.ask(|requests| requests.opening.push((caller, pipe))).then_some(stream)
    }

    fn ask(&self, add: impl FnOnce(&mut Requests)) -> bool {
        let mut requests = lock(&self.requests);
        if requests.has_ended {
            return false;
        }
        add(&mut requests);
        let task = requests.task.take();
        drop(requests);
        task.into_iter().for_each(Waker::wake);
        true
    }

    /// Whether `pipe` will be served in the next round.
    fn hold(&self, pipe: &Arc<Pipe>) -> bool {
        let count = lock(&self.held).as_mut().map(|held| {
            held.push(pipe.clone());
            held.len()
        });
        if count == Some(MOST_HELD) {
            self.ask(|requests| requests.is_round_full = true);
        }
        count.is_some()
    }

    pub fn start_holding(&self) {
        lock(&self.held).get_or_insert_default();
    }

    /// Gives up the streams that were held, and holds no more unless it `goes_on`.
    pub fn release(&self, goes_on: bool) -> Vec<Arc<Pipe>> {
        std::mem::replace(&mut *lock(&self.held), goes_on.then(Vec::new)).unwrap_or_default()
    }

    /// Until [`Self::rest`], a request wakes no one.
    pub fn wake_up(&self) {
        lock(&self.requests).task = None;
    }

    pub fn take(&self, is_last: bool) -> Requests {
        let next = Requests { has_ended: is_last, ..Requests::default() };
        std::mem::replace(&mut lock(&self.requests), next)
    }

    pub fn rest(&self, task: &Waker) {
        let mut requests = lock(&self.requests);
        let Requests { opening, ready, attention, is_round_full, .. } = &*requests;
        match opening.is_empty() && ready.is_empty() && attention.is_none() && !is_round_full {
            true => requests.task = Some(task.clone()),
            false => task.wake_by_ref(),
        }
    }
}

impl Ends {
    pub fn held_bytes(&self) -> usize {
        self.inbox.len() + self.outbox.len()
    }

    /// What has come can still be read.
    pub fn cut(&mut self) {
        (self.is_drained, self.is_broken, self.outbox) = (true, true, BytesMut::new());
    }

    fn wait<T>(&mut self, cx: &Context<'_>) -> Poll<T> {
        if !self.waker.as_ref().is_some_and(|it| it.will_wake(cx.waker())) {
            self.waker = Some(cx.waker().clone());
        }
        Poll::Pending
    }
}

impl Pipe {
    /// Changes its buffers, and counts that against the budget.
    pub fn change<T>(&self, change: impl FnOnce(&mut Ends) -> T) -> T {
        let mut ends = lock(&self.ends);
        let (before, result) = (ends.held_bytes(), change(&mut ends));
        if ends.held_bytes() != before {
            self.desk.budget.held_bytes.fetch_add(ends.held_bytes().wrapping_sub(before), Relaxed);
        }
        result
    }

    pub fn cut(&self) {
        self.change(|ends| {
            ends.cut();
            ends.waker.take()
        })
        .into_iter()
        .for_each(Waker::wake);
    }
}

/// Asks for the link's attention.
impl Wake for Pipe {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_ready.swap(true, AcqRel) {
            self.desk.ask(|requests| requests.ready.push(self.clone()));
        }
    }
}

impl Opener {
    /// A stream for the device that calls from this address, unless the link has ended.
    pub fn open(&self, caller: IpAddr) -> Option<Carried> {
        self.0.open(Some(caller))
    }

    /// Only the front's end may choose.
    pub fn attend(&self, attention: Attention) {
        self.0.ask(|requests| requests.attention = Some(attention));
    }

    /// Whether the whole link has ended, and not just some stream.
    pub fn has_failed(&self) -> bool {
        self.0.has_failed.load(Relaxed)
    }

    /// Whether `stream` is on its link.
    pub fn carries(&self, stream: &Carried) -> bool {
        Arc::ptr_eq(&self.0, &stream.0.desk)
    }
}

impl PartialEq for Opener {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Carried {
    /// The next byte, which stays to be read. `None` at the end.
    pub fn poll_peek(&self, cx: &Context<'_>) -> Poll<Option<u8>> {
        self.0.change(|ends| match ends.inbox.front().copied() {
            None if !ends.is_drained => ends.wait(cx),
            first => Poll::Ready(first),
        })
    }

    /// Copies as much as has come and fits, which stays to be read. Returns its length.
    pub fn peek(&self, buffer: &mut [u8]) -> usize {
        self.0.change(|ends| buffer.iter_mut().zip(&ends.inbox).map(|(to, it)| *to = *it).count())
    }

    /// Whether so many streams wait for its link that what can wait had better not be written yet.
    pub fn is_link_crowded(&self) -> bool {
        let desk = &self.0.desk;
        lock(&desk.requests).ready.len() + desk.deferred.load(Relaxed) >= CROWDED
    }

    /// Whether nothing more will come than has come.
    pub fn is_drained(&self) -> bool {
        self.0.change(|ends| ends.is_drained)
    }

    /// Says whether what is written from now on may wait for the link's next round, which is at most
    /// [a second](lanternpost_wire::LINK_ROUND_MS) away. It leaves sooner with any later bytes that may not.
    pub fn set_unhurried(&self, is_unhurried: bool) {
        self.0.change(|ends| ends.is_unhurried = is_unhurried);
    }

    /// Ends what is written.
    pub fn finish(&self) {
        self.0.change(|ends| ends.is_shut = true);
        self.0.wake_by_ref();
    }

    /// Writes all of `bytes` if nothing waits, and otherwise none. Says whether it has.
    pub(crate) fn offer(&self, bytes: &[u8]) -> bool {
        let is_taken = self.0.change(|ends| {
            let is_free = ends.outbox.is_empty() && !ends.is_broken;
            ends.outbox.extend_from_slice(if is_free { bytes } else { &[] });
            is_free
        });
        self.0.wake_by_ref();
        is_taken
    }
}

/// As with a socket that is watched for edges, a read that leaves room in the buffer has taken all, and
/// its task is woken for whatever comes next.
impl AsyncRead for Carried {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (length, is_drained, releases) = self.0.change(|ends| {
            let length = ends.inbox.len().min(buffer.remaining());
            let (first, second) = ends.inbox.as_slices();
            buffer.put_slice(&first[..length.min(first.len())]);
            buffer.put_slice(&second[..length.saturating_sub(first.len())]);
            ends.inbox.drain(..length);
            if ends.inbox.is_empty() {
                ends.inbox = VecDeque::new();
                _ = ends.wait::<()>(cx);
            }
            ends.taken_bytes += length;
            if length > 0 {
                ends.still_looks = 0;
            }
            (length, ends.is_drained, ends.taken_bytes >= RELEASE_BYTES)
        });
        if releases {
            self.0.wake_by_ref();
        }
        if length > 0 && is_drained {
            cx.waker().wake_by_ref();
        }
        if length > 0 || is_drained { Poll::Ready(Ok(())) } else { Poll::Pending }
    }
}

impl AsyncWrite for Carried {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut may_wait = false;
        let written = self.0.change(|ends| {
            let before = ends.outbox.len();
            may_wait = ends.is_unhurried && before == 0;
            if ends.is_broken || ends.is_shut {
                return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
            } else if before >= OUTBOX_BYTES {
                ends.wants_room = true;
                return ends.wait(cx);
            }
            for part in parts {
                let length = part.len().min(OUTBOX_BYTES - ends.outbox.len());
                ends.outbox.extend_from_slice(&part[..length]);
            }
            Poll::Ready(Ok(ends.outbox.len() - before))
        });
        if written.is_ready() && !(may_wait && self.0.desk.hold(&self.0)) {
            self.0.wake_by_ref();
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.finish();
        Poll::Ready(Ok(()))
    }
}

impl Drop for Carried {
    fn drop(&mut self) {
        self.0.change(|ends| {
            ends.taken_bytes += std::mem::take(&mut ends.inbox).len();
            (ends.is_dropped, ends.waker) = (true, None);
        });
        self.finish();
    }
}
