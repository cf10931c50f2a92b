//! A server's TLS connection after its handshake, in little memory.
//!
//! `rustls` keeps 7 KiB for an idle connection, most of it a buffer. For such cases it
//! hands the keys over, as it does for a kernel's TLS, and its own encrypters then go on protecting
//! each record. Only the cutting of records is done here, and only for TLS 1.3 with keys of
//! 256 bits. Any other connection stays whole.
//!
//! A key can't be renewed then. So a connection ends if its peer renews one, or after the 16 million
//! records that AES-GCM allows, and its device dials again.

mod boundary;
mod records;
mod stream;
#[cfg(test)]
mod tests;

use std::io::{self, BufRead, ErrorKind, Write};

use rustls::Connection;

use self::boundary::Boundary;
pub use self::boundary::Tracked;
use self::records::Records;
pub use self::stream::Secured;

/// It has no socket. Its configuration needs `enable_secret_extraction` if it is to shrink.
pub struct Tls(State);

enum State {
    /// The other end's last flight has yet to come, or the binding to be taken.
    Finishing(Box<Connection>, Boundary),
    /// With how far into a record it has been fed, if it is to shrink.
    Whole(Box<Connection>, Option<Boundary>),
    Keys(Records),
    Failed,
}

impl Tls {
    /// One that stays whole, and so can last for ever.
    pub fn lasting(mut connection: Connection) -> Self {
        connection.set_buffer_limit(None);
        Self(State::Whole(Box::new(connection), None))
    }

    /// One that keeps only its keys from the first moment at which it holds no part of a record.
    pub fn shrinking<S>(stream: tokio_rustls::server::TlsStream<Tracked<S>>) -> (S, Self) {
        let (Tracked { socket, boundary }, connection) = stream.into_inner();
        let mut connection = Connection::from(connection);
        connection.set_buffer_limit(None);
        let shrinks = records::fit_suite(&connection).is_some();
        (socket, Self(State::Whole(Box::new(connection), shrinks.then_some(boundary))))
    }

    /// The same, for one whose server has said all its part of the handshake. See [`Self::finish`].
    pub fn finishing<S>(mut connection: Connection, socket: Tracked<S>) -> (S, Self) {
        connection.set_buffer_limit(None);
        (socket.socket, Self(State::Finishing(Box::new(connection), socket.boundary)))
    }

    /// The exporter's value for `label`, once: when [`Self::open`] has met the end of the handshake.
    pub fn finish(&mut self, label: &[u8]) -> io::Result<Option<[u8; 32]>> {
        match std::mem::replace(&mut self.0, State::Failed) {
            State::Finishing(connection, boundary) if !connection.is_handshaking() => {
                let binding = connection.export_keying_material([0; 32], label, None);
                let shrinks = records::fit_suite(&connection).is_some();
                self.0 = State::Whole(connection, shrinks.then_some(boundary));
                self.shrink()?;
                binding.map(Some).map_err(io::Error::other)
            }
            state => {
                self.0 = state;
                Ok(None)
            }
        }
    }

    /// Appends what has come to `plaintext`. The end of the stream is [`ErrorKind::UnexpectedEof`].
    pub fn open(&mut self, ciphertext: &mut [u8], plaintext: &mut Vec<u8>) -> io::Result<()> {
        let (connection, boundary) = match &mut self.0 {
            State::Finishing(connection, boundary) => (connection, Some(boundary)),
            State::Whole(connection, boundary) => (connection, boundary.as_mut()),
            State::Keys(records) => return records.open(ciphertext, plaintext),
            State::Failed => return Err(ErrorKind::BrokenPipe.into()),
        };
        boundary.into_iter().for_each(|it| it.pass(ciphertext));
        let mut rest = &*ciphertext;
        decrypt(connection, plaintext)?;
        while !rest.is_empty() {
            if connection.read_tls(&mut rest)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            decrypt(connection, plaintext)?;
        }
        self.shrink()
    }

    fn shrink(&mut self) -> io::Result<()> {
        if let State::Whole(connection, Some(boundary)) = &self.0
            && boundary.is_reached()
            && !connection.wants_write()
            && let State::Whole(connection, _) = std::mem::replace(&mut self.0, State::Failed)
        {
            self.0 = State::Keys(Records::of(*connection)?);
        }
        Ok(())
    }

    /// Encrypts all of `plaintext`, for [`write_to`](Self::write_to).
    pub fn seal(&mut self, plaintext: &[u8]) -> io::Result<()> {
        match &mut self.0 {
            State::Finishing(connection, _) | State::Whole(connection, _) => {
                connection.writer().write_all(plaintext)
            }
            State::Keys(records) => records.seal(plaintext),
            State::Failed => Err(ErrorKind::BrokenPipe.into()),
        }
    }

    /// Whether it keeps only its keys.
    pub fn has_shrunk(&self) -> bool {
        matches!(self.0, State::Keys(_))
    }

    /// Whether it has records to write.
    pub fn wants_write(&self) -> bool {
        match &self.0 {
            State::Finishing(connection, _) | State::Whole(connection, _) => {
                connection.wants_write()
            }
            State::Keys(records) => records.wants_write(),
            State::Failed => false,
        }
    }

    /// Writes once, and returns how much.
    pub fn write_to(&mut self, socket: &mut impl Write) -> io::Result<usize> {
        match &mut self.0 {
            State::Finishing(connection, _) | State::Whole(connection, _) => {
                connection.write_tls(socket)
            }
            State::Keys(records) => records.write_to(socket),
            State::Failed => Err(ErrorKind::BrokenPipe.into()),
        }
    }

    fn seal_end(&mut self) -> io::Result<()> {
        match &mut self.0 {
            State::Finishing(connection, _) | State::Whole(connection, _) => {
                connection.send_close_notify()
            }
            State::Keys(records) => records.seal_end()?,
            State::Failed => {}
        }
        Ok(())
    }
}

fn decrypt(connection: &mut Connection, plaintext: &mut Vec<u8>) -> io::Result<()> {
    let state = connection.process_new_packets().map_err(io::Error::other)?;
    let mut left = state.plaintext_bytes_to_read();
    let mut reader = connection.reader();
    while left > 0 {
        let chunk = reader.fill_buf()?;
        plaintext.extend_from_slice(chunk);
        let length = chunk.len();
        reader.consume(length);
        left -= length;
    }
    if state.peer_has_closed() { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}
