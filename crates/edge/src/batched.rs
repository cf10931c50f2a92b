//! A link's socket as `h2` sees it. The library flushes after each frame of a few hundred bytes, which
//! would be a system call for each message. So what it writes is gathered until the link's turn ends.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::rhythm::Traffic;

/// What one turn may read. Until it ends, `h2` holds each frame at many times a small one's size.
const TURN_BYTES: usize = 64 * 1024;
/// With this much unsent, streams keep their bytes.
const FULL_BYTES: usize = 64 * 1024;

pub(crate) struct Batched<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    socket: T,
    unsent: Vec<u8>,
    turn_bytes: usize,
    traffic: Traffic,
}

impl<T: AsyncRead + AsyncWrite + Unpin> Batched<T> {
    /// Two handles, of which only the link's task uses either.
    pub fn new(socket: T) -> [Self; 2] {
        let state =
            State { socket, unsent: Vec::new(), turn_bytes: 0, traffic: Traffic::default() };
        let state = Arc::new(Mutex::new(state));
        [Self(state.clone()), Self(state)]
    }

    /// How much more may be written in this turn.
    pub fn room(&self) -> usize {
        FULL_BYTES.saturating_sub(self.state().unsent.len())
    }

    /// Whether any byte has come or gone since the last call.
    pub fn take_traffic(&self) -> Traffic {
        std::mem::take(&mut self.state().traffic)
    }

    pub fn end_turn(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let State { socket, unsent, turn_bytes, .. } = &mut *self.state();
        *turn_bytes = 0;
        while !unsent.is_empty() {
            match ready!(Pin::new(&mut *socket).poll_write(cx, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => drop(unsent.drain(..written)),
            }
        }
        Pin::new(socket).poll_flush(cx)
    }

    fn state(&self) -> MutexGuard<'_, State<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> AsyncRead for Batched<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut state, before) = (self.state(), buffer.filled().len());
        if state.turn_bytes >= TURN_BYTES {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(Pin::new(&mut state.socket).poll_read(cx, buffer))?;
        state.turn_bytes += buffer.filled().len() - before;
        state.traffic.has_heard = true;
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Batched<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.state();
        // Only the library's own frames pass the limit, and only a peer that never reads has so many.
        if state.unsent.len() > 256 * FULL_BYTES {
            return Poll::Ready(Err(io::Error::other("the other end takes nothing")));
        }
        state.unsent.extend_from_slice(bytes);
        state.traffic.has_written = true;
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
