//! TLS 1.3's records (RFC 8446, section 5), protected by `rustls` under the keys of a finished handshake.

use std::io::{self, ErrorKind, Write};

use rustls::crypto::cipher::{InboundOpaqueMessage, NONCE_LEN, OutboundPlainMessage};
use rustls::{
    Connection, ConnectionTrafficSecrets, ContentType, ProtocolVersion, Tls13CipherSuite,
};
use zeroize::Zeroizing;

use super::boundary::HEADER_BYTES;

const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
const MAX_BODY_BYTES: usize = MAX_PLAINTEXT_BYTES + 256;
/// What every protected record claims.
const VERSION: ProtocolVersion = ProtocolVersion::TLSv1_2;
const CLOSE_NOTIFY: [u8; 2] = [1, 0];

/// `rustls` takes no other length of key back.
const KEY_BYTES: usize = 32;

pub(super) struct Records {
    suite: &'static Tls13CipherSuite,
    sending: Direction,
    receiving: Direction,
    /// The start of a record.
    partial: Vec<u8>,
    unsent: Vec<u8>,
    written_bytes: usize,
}

/// A key is expanded anew for each use. That is quick, and the result takes twelve times the room.
struct Direction {
    key: Zeroizing<[u8; KEY_BYTES]>,
    iv: [u8; NONCE_LEN],
    /// The number of the next record.
    next: u64,
}

impl Direction {
    fn of((next, secrets): (u64, ConnectionTrafficSecrets)) -> Option<Self> {
        use ConnectionTrafficSecrets::{Aes256Gcm, Chacha20Poly1305};
        let (Aes256Gcm { key, iv } | Chacha20Poly1305 { key, iv }) = secrets else { return None };
        let key = Zeroizing::new(key.as_ref().try_into().ok()?);
        Some(Self { key, iv: iv.as_ref().try_into().ok()?, next })
    }

    /// No number is ever used twice, even after a failure.
    fn take_number(&mut self) -> u64 {
        self.next += 1;
        self.next - 1
    }
}

/// The connection's suite, if [`Records`] can take over.
pub(super) fn fit_suite(connection: &Connection) -> Option<&'static Tls13CipherSuite> {
    connection.negotiated_cipher_suite()?.tls13().filter(|it| it.aead_alg.key_len() == KEY_BYTES)
}

impl Records {
    pub fn of(connection: Connection) -> io::Result<Self> {
        let suite = fit_suite(&connection).ok_or(ErrorKind::Unsupported)?;
        let secrets = connection.dangerous_extract_secrets().map_err(io::Error::other)?;
        Ok(Self {
            suite,
            sending: Direction::of(secrets.tx).ok_or(ErrorKind::Unsupported)?,
            receiving: Direction::of(secrets.rx).ok_or(ErrorKind::Unsupported)?,
            partial: Vec::new(),
            unsent: Vec::new(),
            written_bytes: 0,
        })
    }

    pub fn open(&mut self, ciphertext: &mut [u8], plaintext: &mut Vec<u8>) -> io::Result<()> {
        let mut joined = std::mem::take(&mut self.partial);
        let joined_bytes = if joined.is_empty() { 0 } else { joined.len() + ciphertext.len() };
        let mut rest = if joined.is_empty() {
            ciphertext
        } else {
            joined.extend_from_slice(ciphertext);
            &mut joined[..]
        };
        while let Some(&[kind, _, _, high, low]) = rest.first_chunk() {
            let length = usize::from(u16::from_be_bytes([high, low]));
            if ContentType::from(kind) != ContentType::ApplicationData || length > MAX_BODY_BYTES {
                return Err(ErrorKind::InvalidData.into());
            } else if rest.len() < HEADER_BYTES + length {
                break;
            }
            let body;
            (body, rest) = rest[HEADER_BYTES..].split_at_mut(length);
            let sealed = InboundOpaqueMessage::new(ContentType::ApplicationData, VERSION, body);
            let (number, Direction { key, iv, .. }) =
                (self.receiving.take_number(), &self.receiving);
            let mut decrypter = self.suite.aead_alg.decrypter((**key).into(), (*iv).into());
            let record = decrypter.decrypt(sealed, number).map_err(io::Error::other)?;
            match record.typ {
                ContentType::ApplicationData => plaintext.extend_from_slice(record.payload),
                ContentType::Alert => return Err(ErrorKind::UnexpectedEof.into()),
                _ => return Err(io::Error::other("the peer has renewed its key")),
            }
        }
        // A record that trickles in is not copied again for each byte.
        let is_untouched = joined_bytes > 0 && rest.len() == joined_bytes;
        self.partial = if is_untouched { joined } else { rest.to_vec() };
        Ok(())
    }

    pub fn seal(&mut self, plaintext: &[u8]) -> io::Result<()> {
        (plaintext.chunks(MAX_PLAINTEXT_BYTES))
            .try_for_each(|chunk| self.seal_record(ContentType::ApplicationData, chunk))
    }

    pub fn seal_end(&mut self) -> io::Result<()> {
        self.seal_record(ContentType::Alert, &CLOSE_NOTIFY)
    }

    fn seal_record(&mut self, typ: ContentType, payload: &[u8]) -> io::Result<()> {
        if self.sending.next >= self.suite.common.confidentiality_limit {
            return Err(io::Error::other("the connection's key is used up"));
        }
        let record = OutboundPlainMessage { typ, version: VERSION, payload: payload.into() };
        let (number, Direction { key, iv, .. }) = (self.sending.take_number(), &self.sending);
        let mut encrypter = self.suite.aead_alg.encrypter((**key).into(), (*iv).into());
        let sealed = encrypter.encrypt(record, number).map_err(io::Error::other)?;
        match self.unsent.is_empty() {
            true => self.unsent = sealed.encode(),
            false => self.unsent.extend(sealed.encode()),
        }
        Ok(())
    }

    pub fn wants_write(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn write_to(&mut self, socket: &mut impl Write) -> io::Result<usize> {
        let written = socket.write(&self.unsent[self.written_bytes..])?;
        self.written_bytes += written;
        if self.written_bytes == self.unsent.len() {
            (self.unsent, self.written_bytes) = (Vec::new(), 0);
        }
        Ok(written)
    }
}
