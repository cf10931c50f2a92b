//! A connection during its handshake, whether it has a socket of its own or a front carries it.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use lanternpost_edge::Carried;
use lanternpost_edge::tls::Tracked;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// One that the node has accepted, after its handshake.
pub(super) type Accepted = tokio_rustls::server::TlsStream<Tracked<Socket>>;

pub(super) enum Socket {
    Own(TcpStream),
    Carried(Carried),
}

impl From<TcpStream> for Socket {
    fn from(socket: TcpStream) -> Self {
        Self::Own(socket)
    }
}

impl Socket {
    pub fn own(&self) -> Option<&TcpStream> {
        match self {
            Self::Own(socket) => Some(socket),
            Self::Carried(_) => None,
        }
    }

    /// See [`lanternpost_edge::reopen`].
    pub fn reopen(&mut self, least: RawFd) -> io::Result<()> {
        match self {
            Self::Own(socket) => lanternpost_edge::reopen(socket, least),
            Self::Carried(_) => Ok(()),
        }
    }

    /// Its next byte, which stays to be read. `None` if it has ended.
    pub async fn peek(&self) -> Option<u8> {
        let mut first = [0];
        match self {
            Self::Own(socket) => {
                socket.peek(&mut first).await.is_ok_and(|it| it > 0).then_some(first[0])
            }
            Self::Carried(stream) => poll_fn(|cx| stream.poll_peek(cx)).await,
        }
    }

    pub async fn has_hung_up(&self) -> io::Result<bool> {
        match self {
            Self::Own(socket) => {
                let ready = socket.ready(Interest::READABLE | Interest::WRITABLE);
                Ok(timeout(Duration::ZERO, ready).await??.is_read_closed())
            }
            Self::Carried(stream) => Ok(stream.is_drained()),
        }
    }

    fn writer(self: Pin<&mut Self>) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        Pin::new(match self.get_mut() {
            Self::Own(socket) => socket,
            Self::Carried(stream) => stream,
        })
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Own(socket) => Pin::new(socket).poll_read(cx, buffer),
            Self::Carried(stream) => Pin::new(stream).poll_read(cx, buffer),
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.writer().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.writer().poll_shutdown(cx)
    }
}
