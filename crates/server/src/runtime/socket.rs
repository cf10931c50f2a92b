//! A connection during its handshake, whether it has a socket of its own or a front carries it.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::RawFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use lanternpost_edge::Carried;
use lanternpost_edge::tls::Tracked;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// One that the node has accepted, after its handshake.
pub(super) type Accepted = tokio_rustls::server::TlsStream<Tracked<Socket>>;

pub(super) enum Socket {
    /// The runtime watches it only once it has to wait, which a device's seldom does.
    Unwatched(std::net::TcpStream),
    Own(TcpStream),
    Carried(Carried),
    /// The runtime could not watch it.
    Lost,
}

impl From<TcpStream> for Socket {
    fn from(socket: TcpStream) -> Self {
        Self::Own(socket)
    }
}

trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

impl Socket {
    pub fn own(&self) -> Option<SockRef<'_>> {
        match self {
            Self::Unwatched(socket) => Some(socket.into()),
            Self::Own(socket) => Some(socket.into()),
            Self::Carried(_) | Self::Lost => None,
        }
    }

    /// See [`lanternpost_edge::reopen`].
    pub fn reopen(&mut self, least: RawFd) -> io::Result<()> {
        self.watched()?;
        match self {
            Self::Own(socket) => lanternpost_edge::reopen(socket, least),
            _ => Ok(()),
        }
    }

    /// Its next byte, which stays to be read. `None` if it has ended.
    pub async fn peek(&mut self) -> Option<u8> {
        let mut first = [0];
        let length = match self.at_once(|it| it.peek(&mut first)) {
            Some(length) => length,
            None if self.watched().is_err() => return None,
            None => match self {
                Self::Own(socket) => socket.peek(&mut first).await,
                Self::Carried(stream) => return poll_fn(|cx| stream.poll_peek(cx)).await,
                _ => return None,
            },
        };
        length.is_ok_and(|it| it > 0).then_some(first[0])
    }

    /// Copies what has come, which stays to be read. Returns its length.
    pub fn peek_now(&self, buffer: &mut [u8]) -> usize {
        let peek = |socket| rustix::net::recv(socket, &mut *buffer, rustix::net::RecvFlags::PEEK);
        match self {
            Self::Carried(stream) => stream.peek(buffer),
            _ => self.own().as_deref().map(peek).and_then(Result::ok).map_or(0, |it| it.0),
        }
    }

    /// Whether it has ended, with nothing left to read.
    pub fn has_hung_up(&self) -> bool {
        match (self, self.own()) {
            (Self::Carried(stream), _) => stream.is_drained(),
            (_, None) => true,
            (_, Some(socket)) => match socket.peek(&mut [std::mem::MaybeUninit::uninit()]) {
                Ok(length) => length == 0,
                Err(error) => error.kind() != ErrorKind::WouldBlock,
            },
        }
    }

    /// `None` if it has to go through [`Self::watched`].
    fn at_once<T>(
        &self,
        act: impl FnOnce(&std::net::TcpStream) -> io::Result<T>,
    ) -> Option<io::Result<T>> {
        let Self::Unwatched(socket) = self else { return None };
        Some(act(socket))
            .filter(|it| !it.as_ref().is_err_and(|it| it.kind() == ErrorKind::WouldBlock))
    }

    fn watched(&mut self) -> io::Result<Pin<&mut dyn Duplex>> {
        *self = match std::mem::replace(self, Self::Lost) {
            Self::Unwatched(socket) => Self::Own(TcpStream::from_std(socket)?),
            other => other,
        };
        match self {
            Self::Own(socket) => Ok(Pin::new(socket)),
            Self::Carried(stream) => Ok(Pin::new(stream)),
            _ => Err(ErrorKind::NotConnected.into()),
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.at_once(|mut it| it.read(buffer.initialize_unfilled())) {
            Some(read) => Poll::Ready(read.map(|length| buffer.advance(length))),
            None => self.watched()?.poll_read(cx, buffer),
        }
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match self.at_once(|mut it| it.write(bytes)) {
            Some(written) => Poll::Ready(written),
            None => self.watched()?.poll_write(cx, bytes),
        }
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.watched()?.poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Neither kind holds anything back.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.watched()?.poll_shutdown(cx)
    }
}
