//! An established TLS connection on a non-blocking socket. An idle one holds no buffer of its own.

use std::io::{self, ErrorKind, Read};
use std::os::fd::RawFd;
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanternpost_edge::Opener;
use lanternpost_edge::tls::Tls;
use lanternpost_node::SharedFrame;
use lanternpost_wire::{BINDING_LABEL, Binding};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::line::Line;
use super::send_queue::{Frame, Header, SendQueue};
use super::socket::Socket;

/// How much plaintext is gathered for one write.
const WRITE_BYTES: usize = 256 * 1024;
/// The least that a paced stream gathers, and the most that its socket holds unsent.
const PACED_BYTES: usize = 16 * 1024;
/// A paced stream gathers twice as much after a write that has left within this time.
const QUICK: Duration = Duration::from_millis(100);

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
    line: Line,
    tls: Tls,
    /// Plaintext that has yet to be consumed.
    pub inbound: Vec<u8>,
    queue: SendQueue,
    /// The plaintext that was last handed to TLS, until all of it has been written.
    sealed_bytes: usize,
    /// Whether any of that is not a crowd's.
    has_sealed_own: bool,
    /// How much is gathered for the next write.
    write_bytes: usize,
    /// When that was last done, if the stream is paced.
    sealed_at: Option<Instant>,
    readable: bool,
    writable: bool,
    /// The other end has closed, so reading must go on until it shows.
    closing: bool,
    /// No one waits for what was last queued, or for anything before it.
    is_unhurried: bool,
}

impl Stream {
    /// Takes over from a peer's handshake, with any plaintext that it read too far.
    pub fn new(
        socket: impl Into<Socket>,
        tls: impl Into<rustls::Connection>,
        inbound: Vec<u8>,
    ) -> io::Result<Self> {
        Self::over(socket.into(), Tls::lasting(tls.into()), inbound)
    }

    /// The same for a device. What its line can't take soon stays in the queue, where it can still be
    /// rearranged.
    pub fn of_device((socket, tls): (Socket, Tls), inbound: Vec<u8>) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        if let Some(socket) = socket.own() {
            socket.set_tcp_notsent_lowat(PACED_BYTES as u32)?;
        }
        let mut stream = Self::over(socket, tls, inbound)?;
        stream.queue.window = stream.line.own().is_none().then(Default::default);
        Ok(Self { write_bytes: PACED_BYTES, sealed_at: Some(Instant::now()), ..stream })
    }

    fn over(socket: Socket, tls: Tls, inbound: Vec<u8>) -> io::Result<Self> {
        Ok(Self {
            line: Line::new(socket)?,
            tls,
            inbound,
            queue: SendQueue::default(),
            sealed_bytes: 0,
            has_sealed_own: false,
            write_bytes: WRITE_BYTES,
            sealed_at: None,
            readable: true,
            writable: true,
            closing: false,
            is_unhurried: false,
        })
    }

    /// Renumbers its descriptor to `least` or above, if one is free. Call it before registering.
    ///
    /// Linux closes a dead process's sockets from the highest down, about 80 a millisecond. So this
    /// is how a peer hears of a crash, and starts elections, before thousands of devices have.
    pub fn closing_first(mut self, least: RawFd) -> Self {
        if let Some(socket) = self.line.own()
            && let Ok(copy) = rustix::io::fcntl_dupfd_cloexec(&socket, least)
        {
            *socket = TcpStream::from_std(copy.into());
        }
        self
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let both = Interest::READABLE | Interest::WRITABLE;
        self.line.own().map_or(Ok(()), |socket| registry.register(socket, token, both))
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.line.own().map_or(Ok(()), |socket| registry.deregister(socket))
    }

    /// One that a front carries has no events. It wakes this in their place, for [`Stream::note_news`].
    pub fn wake_with(&mut self, new: impl FnOnce() -> Waker) {
        if let Line::Carried(_, waker) = &mut self.line {
            *waker = new();
            self.note_news();
        }
    }

    pub fn note_news(&mut self) {
        (self.readable, self.writable) = (true, true);
    }

    pub fn is_on(&self, link: &Opener) -> bool {
        matches!(&self.line, Line::Carried(stream, _) if link.carries(stream))
    }

    pub fn is_on_crowded_link(&self) -> bool {
        matches!(&self.line, Line::Carried(stream, _) if stream.is_link_crowded())
    }

    pub fn note(&mut self, event: &Event) {
        self.closing |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.closing;
        self.writable |= event.is_writable();
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    /// What a new frame would wait behind.
    pub fn unsent_bytes(&self) -> usize {
        self.queue.bytes() + self.sealed_bytes
    }

    /// The memory that those frames take for it alone. Like the socket's own buffer, the least write is not counted.
    pub fn own_bytes(&self) -> usize {
        self.queue.own_bytes() + self.sealed_bytes.saturating_sub(PACED_BYTES)
    }

    pub fn has_unsent(&self) -> bool {
        self.sealed_bytes > 0 || !self.queue.is_empty()
    }

    /// Whether a frame waits that is not a crowd's.
    pub fn has_own_unsent(&self) -> bool {
        self.has_sealed_own || self.queue.own_bytes() > 0
    }

    /// Whether it waits for the other end, and not for its turn.
    pub fn is_blocked(&self) -> bool {
        !self.writable && self.has_unsent() || self.queue.is_held()
    }

    /// Reads once, onto [`Stream::inbound`], and returns how many bytes came. The end of the
    /// stream is an error.
    pub fn read(&mut self, scratch: &mut Scratch) -> io::Result<usize> {
        // The handshake may have read ahead.
        self.tls.open(&mut [], &mut self.inbound)?;
        let length = match self.line.read(&mut scratch.read) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            other => other?,
        };
        // A short read has emptied the socket, which saves asking again.
        self.readable = length == scratch.read.len() || (self.closing && length > 0);
        self.inbound.reserve(length);
        self.tls.open(&mut scratch.read[..length], &mut self.inbound).map(|()| length)
    }

    /// The connection's binding, if the last read has ended its handshake.
    pub fn finish_handshake(&mut self) -> io::Result<Option<Binding>> {
        self.tls.finish(BINDING_LABEL)
    }

    /// Forgets the first `length` bytes of [`Stream::inbound`].
    pub fn consume(&mut self, length: usize) {
        if length > 0 || self.inbound.is_empty() {
            self.inbound = self.inbound[length..].to_vec();
        }
    }

    pub fn push(&mut self, kind: u8, frame: Bytes) {
        self.enqueue(Frame::Own(kind, frame));
    }

    pub fn push_shared(&mut self, frame: SharedFrame) {
        self.enqueue(Frame::Shared(frame));
    }

    fn enqueue(&mut self, frame: Frame) {
        self.queue.push(frame);
        if std::mem::take(&mut self.is_unhurried) {
            self.line.set_unhurried(false);
        }
    }

    /// The same for a frame that may wait some milliseconds, to share a packet with other devices'.
    pub fn push_unhurried(&mut self, kind: u8, frame: Bytes) {
        let is_alone = !self.has_unsent();
        self.push(kind, frame);
        self.is_unhurried = is_alone;
        self.line.set_unhurried(is_alone);
    }

    /// The frames that have yet to be encrypted.
    pub fn queue(&mut self) -> &mut SendQueue {
        &mut self.queue
    }

    /// Writes as much as the socket takes, in as few calls as it can. Says whether it took any.
    pub fn flush(&mut self, scratch: &mut Scratch, header: Header) -> io::Result<bool> {
        self.flush_with(scratch, header, 0)
    }

    /// The same, with about `crowd_bytes` of the shared frames that follow its own.
    pub fn flush_with(
        &mut self,
        scratch: &mut Scratch,
        header: Header,
        mut crowd_bytes: usize,
    ) -> io::Result<bool> {
        let mut progress = false;
        while self.writable {
            if !self.tls.wants_write() {
                self.note_written();
                if self.queue.is_empty()
                    || self.queue.is_held()
                    || crowd_bytes == 0 && !self.has_own_unsent()
                {
                    break;
                }
                self.seal(&mut scratch.write, header, crowd_bytes > 0)?;
                crowd_bytes = crowd_bytes.saturating_sub(self.sealed_bytes);
            }
            match self.tls.write_to(&mut self.line) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                other => progress |= other? > 0,
            }
        }
        Ok(progress)
    }

    /// Ends what is written. Closing at once would reset a sender, which then never reads why.
    pub fn finish(&mut self) {
        self.line.finish();
    }

    fn note_written(&mut self) {
        let bytes = std::mem::take(&mut self.sealed_bytes);
        self.has_sealed_own = false;
        if let Some(sealed_at) = self.sealed_at {
            let is_quick = bytes >= PACED_BYTES && sealed_at.elapsed() < QUICK;
            self.write_bytes =
                if is_quick { WRITE_BYTES.min(2 * self.write_bytes) } else { PACED_BYTES };
        }
    }

    fn seal(
        &mut self,
        plaintext: &mut Vec<u8>,
        header: Header,
        crowds_turn: bool,
    ) -> io::Result<()> {
        plaintext.clear();
        self.has_sealed_own = self.queue.own_bytes() > 0;
        self.queue.gather(plaintext, self.write_bytes, header, crowds_turn);
        self.sealed_bytes = plaintext.len();
        if self.sealed_bytes >= PACED_BYTES {
            self.sealed_at = self.sealed_at.map(|_| Instant::now());
        }
        self.tls.seal(plaintext)
    }
}
