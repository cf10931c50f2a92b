//! What any caller can send to a front or a node: TLS records that `rustls` no longer cuts, and the
//! WebSocket frames in them.

use std::error::Error;
use std::io::Write;
use std::sync::{Arc, LazyLock};

use lanternpost_edge::tls::{Tls, Tracked};
use lanternpost_edge::websocket::{Decoder, Message};
use rustls::pki_types::PrivateKeyDer;
use rustls::version::TLS13;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};

const MAX_MESSAGE_BYTES: usize = 300;

static CONFIGS: LazyLock<(Arc<ClientConfig>, Arc<ServerConfig>)> = LazyLock::new(|| {
    let issued = rcgen::generate_simple_self_signed(["front".into()]).expect("the name is valid");
    let (mut roots, certificate) = (RootCertStore::empty(), issued.cert.der().clone());
    roots.add(certificate.clone()).expect("it has just been made");
    let key = PrivateKeyDer::Pkcs8(issued.signing_key.serialize_der().into());
    #[allow(deprecated, reason = "the other provider needs more than a C compiler to build")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let server = ServerConfig::builder_with_provider(provider.clone());
    let server = server.with_protocol_versions(&[&TLS13]).expect("it has that version");
    let server = server.with_no_client_auth();
    let mut server = server.with_single_cert(vec![certificate], key).expect("the key fits");
    (server.enable_secret_extraction, server.send_tls13_tickets) = (true, 0);
    let client = ClientConfig::builder_with_provider(provider);
    let client = client.with_protocol_versions(&[&TLS13]).expect("it has that version");
    let client = client.with_root_certificates(roots).with_no_client_auth();
    (client.into(), server.into())
});

/// Five bytes say how long records and reads are, and which byte is spoiled on the way, and how. The
/// rest is the plaintext. No other may come out, and its messages must not depend on the reads.
pub fn check(input: &[u8]) -> bool {
    let Some((&[record, read, high, low, spoiler], sent)) = input.split_first_chunk() else {
        return false;
    };
    let (mut tls, mut records) = call(sent, usize::from(record) + 1).expect("both ends are sound");
    let at = usize::from(u16::from_be_bytes([high, low])) % records.len();
    records[at] ^= spoiler;
    let mut opened = Vec::new();
    let outcome = records.chunks_mut(usize::from(read) + 1).try_for_each(|read| {
        tls.open(read, &mut opened)?;
        tls.finish(b"label").map(drop)
    });
    assert!(sent.starts_with(&opened), "it has opened what was not sent");
    assert!(spoiler != 0 || outcome.is_ok() && opened == sent && tls.has_shrunk());
    let (messages, is_sound) = decode(&opened, usize::from(read) + 1);
    assert_eq!((messages.clone(), is_sound), decode(&opened, usize::MAX));
    outcome.is_ok() && is_sound && !messages.is_empty()
}

/// Returns the server's end, and the client's records from its last flight on.
fn call(plaintext: &[u8], record_bytes: usize) -> Result<(Tls, Vec<u8>), Box<dyn Error>> {
    let mut client = ClientConnection::new(CONFIGS.0.clone(), "front".try_into()?)?;
    let mut server = ServerConnection::new(CONFIGS.1.clone())?;
    let (mut hello, mut flight, mut records) = (Vec::new(), Vec::new(), Vec::new());
    client.set_buffer_limit(None);
    client.write_tls(&mut hello)?;
    server.read_tls(&mut &*hello)?;
    server.process_new_packets()?;
    server.write_tls(&mut flight)?;
    client.read_tls(&mut &*flight)?;
    client.process_new_packets()?;
    plaintext.chunks(record_bytes).try_for_each(|it| client.writer().write_all(it))?;
    while client.wants_write() {
        client.write_tls(&mut records)?;
    }
    Ok((Tls::finishing(server.into(), Tracked::new(())).1, records))
}

/// The messages and pings, and whether no frame was refused.
fn decode(frames: &[u8], read_bytes: usize) -> (Vec<Vec<u8>>, bool) {
    let mut decoder = Decoder::<MAX_MESSAGE_BYTES>::default();
    let (mut unread, mut messages) = (Vec::new(), Vec::new());
    for read in frames.chunks(read_bytes) {
        unread.extend_from_slice(read);
        while let Some(next) = decoder.next(&mut unread).transpose() {
            let Ok((message, length)) = next else { return (messages, false) };
            match message {
                Message::Binary(bytes) => messages.push(bytes.into_owned()),
                Message::Ping(bytes) => messages.push(bytes.to_vec()),
                Message::Close | Message::Pong | Message::Nothing => {}
            }
            unread.drain(..length);
        }
        assert!(decoder.held_bytes() <= MAX_MESSAGE_BYTES);
    }
    assert!(messages.iter().all(|it| it.len() <= MAX_MESSAGE_BYTES));
    (messages, true)
}

/// A message in two parts around a ping, and a long one.
pub fn seeds() -> Vec<Vec<u8>> {
    let frame = |first, text: &[u8]| [&[first, 0x80 | text.len() as u8, 1, 2, 3, 4], text].concat();
    let parts = [frame(0x02, b"lan"), frame(0x89, b"?"), frame(0x80, b"tern")].concat();
    let long = [&[0x82, 0xfe, 0, 200, 1, 2, 3, 4][..], &[7; 200]].concat();
    vec![[&[9, 6, 0, 70, 0], &*parts].concat(), [&[99, 255, 0, 9, 0], &*long].concat()]
}
