//! An established TLS connection on a non-blocking socket. An idle one holds no buffer of its own.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::os::fd::RawFd;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

/// How much plaintext is gathered for one write.
const WRITE_BYTES: usize = 256 * 1024;
/// The least that a paced stream gathers, and the most that its socket holds unsent.
const PACED_BYTES: usize = 16 * 1024;
/// A paced stream gathers twice as much after a write that has left within this time.
const QUICK: Duration = Duration::from_millis(100);

/// Appends the bytes that go before a frame of this kind and length.
pub(super) type Header = fn(kind: u8, length: usize, out: &mut Vec<u8>);

/// The buffers that all the streams of one thread share.
pub(super) struct Scratch {
    read: Vec<u8>,
    write: Vec<u8>,
}

impl Scratch {
    /// For streams that each read at most `read_bytes` in a turn.
    pub fn new(read_bytes: usize) -> Self {
        Self { read: vec![0; read_bytes], write: Vec::new() }
    }
}

pub(super) struct Stream {
    socket: TcpStream,
    tls: rustls::Connection,
    /// Plaintext that has yet to be consumed.
    pub inbound: Vec<u8>,
    queue: VecDeque<(u8, Bytes)>,
    queued_bytes: usize,
    /// The plaintext that was last handed to TLS, until all of it has been written.
    sealed_bytes: usize,
    /// How much is gathered for the next write.
    write_bytes: usize,
    /// When that was last done, if the stream is paced.
    sealed_at: Option<Instant>,
    readable: bool,
    writable: bool,
    /// The other end has closed, so reading must go on until it shows.
    closing: bool,
}

impl Stream {
    /// Takes over from the handshake, with any plaintext that it read too far.
    pub fn new(
        socket: tokio::net::TcpStream,
        tls: impl Into<rustls::Connection>,
        inbound: Vec<u8>,
    ) -> io::Result<Self> {
        let mut tls = tls.into();
        tls.set_buffer_limit(None);
        let socket = TcpStream::from_std(socket.into_std()?);
        let queue = VecDeque::new();
        Ok(Self {
            socket,
            tls,
            inbound,
            queue,
            queued_bytes: 0,
            sealed_bytes: 0,
            write_bytes: WRITE_BYTES,
            sealed_at: None,
            readable: true,
            writable: true,
            closing: false,
        })
    }

    /// Keeps what the line can't take soon in the queue, where it can still be rearranged.
    pub fn paced(mut self) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.socket).set_tcp_notsent_lowat(PACED_BYTES as u32)?;
        (self.write_bytes, self.sealed_at) = (PACED_BYTES, Some(Instant::now()));
        Ok(self)
    }

    /// Renumbers its descriptor to `least` or above, if one is free. Call it before registering.
    ///
    /// Linux closes a dead process's sockets from the highest down, about 80 a millisecond. So this
    /// is how a peer hears of a crash, and starts elections, before thousands of devices have.
    pub fn closing_first(mut self, least: RawFd) -> Self {
        if let Ok(copy) = rustix::io::fcntl_dupfd_cloexec(&self.socket, least) {
            self.socket = TcpStream::from_std(copy.into());
        }
        self
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    pub fn note(&mut self, event: &Event) {
        self.closing |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.closing;
        self.writable |= event.is_writable();
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    /// What waits to be written.
    pub fn unsent_bytes(&self) -> usize {
        self.queued_bytes + self.sealed_bytes
    }

    /// Reads once, onto [`Stream::inbound`], and returns how many bytes came. The end of the
    /// stream is an error.
    pub fn read(&mut self, scratch: &mut Scratch) -> io::Result<usize> {
        self.decrypt()?;
        let length = match self.socket.read(&mut scratch.read) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            other => other?,
        };
        // A short read has emptied the socket, which saves asking again.
        self.readable = length == scratch.read.len() || (self.closing && length > 0);
        let mut ciphertext = &scratch.read[..length];
        self.inbound.reserve(length);
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            self.decrypt()?;
        }
        Ok(length)
    }

    fn decrypt(&mut self) -> io::Result<()> {
        let state = self.tls.process_new_packets().map_err(io::Error::other)?;
        let mut left = state.plaintext_bytes_to_read();
        let mut reader = self.tls.reader();
        while left > 0 {
            let chunk = reader.fill_buf()?;
            self.inbound.extend_from_slice(chunk);
            let length = chunk.len();
            reader.consume(length);
            left -= length;
        }
        if state.peer_has_closed() { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    /// Forgets the first `length` bytes of [`Stream::inbound`].
    pub fn consume(&mut self, length: usize) {
        if length > 0 || self.inbound.is_empty() {
            self.inbound = self.inbound[length..].to_vec();
        }
    }

    pub fn push(&mut self, kind: u8, frame: Bytes) {
        self.queued_bytes += cost(&frame);
        self.queue.push_back((kind, frame));
    }

    /// Lets `edit` change the frames that have yet to be encrypted.
    pub fn rearrange(&mut self, edit: impl FnOnce(&mut VecDeque<(u8, Bytes)>)) {
        edit(&mut self.queue);
        self.queued_bytes = self.queue.iter().map(|(_, frame)| cost(frame)).sum();
    }

    /// Writes as much as the socket takes, in as few calls as it can. Says whether it took any.
    pub fn flush(&mut self, scratch: &mut Scratch, header: Header) -> io::Result<bool> {
        let mut progress = false;
        while self.writable {
            if !self.tls.wants_write() {
                self.note_written();
                if self.queue.is_empty() {
                    self.queue.shrink_to(4);
                    break;
                }
                self.seal(&mut scratch.write, header)?;
            }
            match self.tls.write_tls(&mut Sender(&self.socket)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                other => progress |= other? > 0,
            }
        }
        Ok(progress)
    }

    /// Ends what is written. Closing at once would reset a sender, which then never reads why.
    pub fn finish(&mut self) {
        self.socket.shutdown(std::net::Shutdown::Write).ok();
    }

    fn note_written(&mut self) {
        let bytes = std::mem::take(&mut self.sealed_bytes);
        if let Some(sealed_at) = self.sealed_at {
            let is_quick = bytes >= PACED_BYTES && sealed_at.elapsed() < QUICK;
            self.write_bytes =
                if is_quick { WRITE_BYTES.min(2 * self.write_bytes) } else { PACED_BYTES };
        }
    }

    fn seal(&mut self, plaintext: &mut Vec<u8>, header: Header) -> io::Result<()> {
        plaintext.clear();
        plaintext.shrink_to(2 * WRITE_BYTES);
        while plaintext.len() < self.write_bytes
            && let Some((kind, frame)) = self.queue.pop_front()
        {
            self.queued_bytes -= cost(&frame);
            header(kind, frame.len(), plaintext);
            plaintext.extend_from_slice(&frame);
        }
        self.sealed_bytes = plaintext.len();
        if self.sealed_bytes >= PACED_BYTES {
            self.sealed_at = self.sealed_at.map(|_| Instant::now());
        }
        self.tls.writer().write_all(plaintext)
    }
}

/// Writes a lone record with `send`, which skips the file layer that `writev` goes through.
struct Sender<'a>(&'a TcpStream);

impl Write for Sender<'_> {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        self.0.write(record)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        match records {
            [record] => self.0.write(record),
            _ => self.0.write_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The memory that a queued frame holds, counting its place in the queue.
fn cost(frame: &Bytes) -> usize {
    frame.len() + size_of::<(u8, Bytes)>()
}
