//! TLS 1.3's records (RFC 8446, section 5), protected by `rustls` under the keys of a finished handshake.

use std::io::{self, ErrorKind, Write};

use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, Iv, MessageDecrypter, MessageEncrypter, OutboundPlainMessage,
};
use rustls::{Connection, ConnectionTrafficSecrets, ContentType, ProtocolVersion};

use super::boundary::HEADER_BYTES;

const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
const MAX_BODY_BYTES: usize = MAX_PLAINTEXT_BYTES + 256;
/// What every protected record claims.
const VERSION: ProtocolVersion = ProtocolVersion::TLSv1_2;
const CLOSE_NOTIFY: [u8; 2] = [1, 0];

pub(super) struct Records {
    encrypter: Box<dyn MessageEncrypter>,
    decrypter: Box<dyn MessageDecrypter>,
    /// The numbers of the next records.
    sent: u64,
    received: u64,
    /// How many one key may protect.
    most_sent: u64,
    /// The start of a record.
    partial: Vec<u8>,
    unsent: Vec<u8>,
    written_bytes: usize,
}

impl Records {
    pub fn of(connection: Connection) -> io::Result<Self> {
        let suite = connection.negotiated_cipher_suite().and_then(|it| it.tls13());
        let suite = suite.ok_or(ErrorKind::Unsupported)?;
        let secrets = connection.dangerous_extract_secrets().map_err(io::Error::other)?;
        let (sending, receiving) = (key_of(secrets.tx.1)?, key_of(secrets.rx.1)?);
        Ok(Self {
            encrypter: suite.aead_alg.encrypter(sending.0, sending.1),
            decrypter: suite.aead_alg.decrypter(receiving.0, receiving.1),
            sent: secrets.tx.0,
            received: secrets.rx.0,
            most_sent: suite.common.confidentiality_limit,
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
            let record = self.decrypter.decrypt(sealed, self.received).map_err(io::Error::other)?;
            self.received += 1;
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
        if self.sent >= self.most_sent {
            return Err(io::Error::other("the connection's key is used up"));
        }
        let record = OutboundPlainMessage { typ, version: VERSION, payload: payload.into() };
        // No number is ever used twice, even after a failure.
        self.sent += 1;
        let sealed = self.encrypter.encrypt(record, self.sent - 1).map_err(io::Error::other)?;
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

fn key_of(secrets: ConnectionTrafficSecrets) -> io::Result<(AeadKey, Iv)> {
    use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
    match secrets {
        Aes128Gcm { key, iv } | Aes256Gcm { key, iv } | Chacha20Poly1305 { key, iv } => {
            Ok((key, iv))
        }
        _ => Err(ErrorKind::Unsupported.into()),
    }
}
