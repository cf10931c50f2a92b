//! Knowing whether `rustls` holds part of a record, which it does not tell.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A record's kind, version and length.
pub(super) const HEADER_BYTES: usize = 5;

/// How far a stream of records is into one.
#[derive(Default)]
pub(super) struct Boundary {
    header_bytes: u8,
    /// While the header is incomplete, its last two bytes so far.
    body_left: u16,
}

impl Boundary {
    pub fn pass(&mut self, mut bytes: &[u8]) {
        while let [first, rest @ ..] = bytes {
            if usize::from(self.header_bytes) < HEADER_BYTES {
                self.header_bytes += 1;
                (self.body_left, bytes) = (self.body_left << 8 | u16::from(*first), rest);
            } else {
                let length = bytes.len().min(self.body_left.into());
                (self.body_left, bytes) = (self.body_left - length as u16, &bytes[length..]);
            }
            if (self.header_bytes.into(), self.body_left) == (HEADER_BYTES, 0) {
                self.header_bytes = 0;
            }
        }
    }

    pub fn is_reached(&self) -> bool {
        self.header_bytes == 0
    }
}

/// A socket for the handshake of a connection that is to [shrink](super::Tls::shrinking).
pub struct Tracked<S> {
    /// All reading must go through the wrapper.
    pub socket: S,
    pub(super) boundary: Boundary,
}

impl<S> Tracked<S> {
    /// Nothing of TLS may have been read yet.
    pub fn new(socket: S) -> Self {
        Self { socket, boundary: Boundary::default() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Tracked<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.boundary.pass(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Tracked<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
