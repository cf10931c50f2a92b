//! [`Tls`] on an asynchronous socket.

use std::io::{self, ErrorKind, Write};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

use super::{Tls, Tracked};

const READ_BYTES: usize = 17 * 1024;
const WRITE_BYTES: usize = 64 * 1024;

/// A server's end of a TLS connection, which [shrinks](Tls::shrinking).
pub struct Secured<S> {
    socket: S,
    pub(super) tls: Tls,
    unread: Vec<u8>,
    /// How reading ends, once `unread` is taken.
    end: Option<ErrorKind>,
    is_shut: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Secured<S> {
    /// Takes over from the handshake.
    pub fn new(stream: TlsStream<Tracked<S>>) -> Self {
        let (socket, tls) = Tls::shrinking(stream);
        let mut secured = Self { socket, tls, unread: Vec::new(), end: None, is_shut: false };
        secured.open(&mut []);
        secured
    }

    fn open(&mut self, ciphertext: &mut [u8]) {
        self.end = self.tls.open(ciphertext, &mut self.unread).err().map(|it| it.kind());
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.tls.wants_write() {
            match self.tls.write_to(&mut Polled(&mut self.socket, cx)) {
                Ok(0) => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Poll::Pending,
                written => _ = written?,
            }
        }
        Poll::Ready(Ok(()))
    }
}

struct Polled<'a, 'b, S>(&'a mut S, &'a mut Context<'b>);

impl<S: AsyncWrite + Unpin> Write for Polled<'_, '_, S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match Pin::new(&mut *self.0).poll_write(self.1, bytes) {
            Poll::Ready(written) => written,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Secured<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread.is_empty() {
            match self.end {
                Some(ErrorKind::UnexpectedEof) => return Poll::Ready(Ok(())),
                Some(kind) => return Poll::Ready(Err(kind.into())),
                None => {}
            }
            let mut read = [MaybeUninit::uninit(); READ_BYTES];
            let mut read = ReadBuf::uninit(&mut read);
            ready!(Pin::new(&mut self.socket).poll_read(cx, &mut read))?;
            match read.filled_mut() {
                [] => self.end = Some(ErrorKind::ConnectionAborted),
                ciphertext => self.open(ciphertext),
            }
        }
        let length = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread[..length]);
        self.unread = self.unread[length..].to_vec();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Secured<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(cx))?;
        let bytes = &bytes[..bytes.len().min(WRITE_BYTES)];
        Poll::Ready(self.tls.seal(bytes).map(|()| bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.is_shut, true) {
            self.tls.seal_end()?;
        }
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
