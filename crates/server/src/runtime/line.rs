//! What an established connection's bytes go through. It never blocks.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use lanternpost_edge::Carried;
use mio::net::TcpStream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::socket::Socket;

pub(super) enum Line {
    Own(TcpStream),
    /// With what stands in for a socket's events.
    Carried(Carried, Waker),
}

impl Line {
    pub fn new(socket: Socket) -> io::Result<Self> {
        Ok(match socket {
            Socket::Unwatched(socket) => Self::Own(TcpStream::from_std(socket)),
            Socket::Own(socket) => Self::Own(TcpStream::from_std(socket.into_std()?)),
            Socket::Lost => return Err(ErrorKind::NotConnected.into()),
            Socket::Carried(stream) => Self::Carried(stream, Waker::noop().clone()),
        })
    }

    pub fn own(&mut self) -> Option<&mut TcpStream> {
        match self {
            Self::Own(socket) => Some(socket),
            Self::Carried(..) => None,
        }
    }

    /// See [`Carried::set_unhurried`].
    pub fn set_unhurried(&self, is_unhurried: bool) {
        if let Self::Carried(stream, _) = self {
            stream.set_unhurried(is_unhurried);
        }
    }

    /// Ends what is written.
    pub fn finish(&self) {
        match self {
            Self::Own(socket) => drop(socket.shutdown(std::net::Shutdown::Write)),
            Self::Carried(stream, _) => stream.finish(),
        }
    }
}

fn now<T>(polled: Poll<io::Result<T>>) -> io::Result<T> {
    match polled {
        Poll::Ready(result) => result,
        Poll::Pending => Err(ErrorKind::WouldBlock.into()),
    }
}

impl Read for Line {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Own(socket) => socket.read(buffer),
            Self::Carried(stream, waker) => {
                let mut buffer = ReadBuf::new(buffer);
                now(Pin::new(stream).poll_read(&mut Context::from_waker(waker), &mut buffer))?;
                Ok(buffer.filled().len())
            }
        }
    }
}

impl Write for Line {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(record)])
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        match (self, records) {
            // `send` skips the file layer that `writev` goes through.
            (Self::Own(socket), [record]) => socket.write(record),
            (Self::Own(socket), _) => socket.write_vectored(records),
            (Self::Carried(stream, waker), _) => {
                now(Pin::new(stream).poll_write_vectored(&mut Context::from_waker(waker), records))
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
