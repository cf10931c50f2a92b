//! A connection that shrinks, against `rustls` as its client.

use std::sync::Arc;

use rustls::pki_types::PrivateKeyDer;
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedCipherSuite};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio_rustls::client::TlsStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;

/// The client has sent "early" behind its handshake. Bytes pass in pieces of `piece_bytes`.
async fn pair(
    suite: SupportedCipherSuite,
    piece_bytes: usize,
) -> (TlsStream<DuplexStream>, Secured<DuplexStream>) {
    let issued = rcgen::generate_simple_self_signed(["front".to_owned()]).unwrap();
    let (mut roots, certificate) = (RootCertStore::empty(), issued.cert.der().clone());
    roots.add(certificate.clone()).unwrap();
    let provider =
        Arc::new(rustls::crypto::CryptoProvider { cipher_suites: vec![suite], ..provider() });
    let key = PrivateKeyDer::Pkcs8(issued.signing_key.serialize_der().into());
    let server = ServerConfig::builder_with_provider(provider.clone());
    let server = server.with_protocol_versions(&[&TLS13, &TLS12]).unwrap().with_no_client_auth();
    let mut server = server.with_single_cert(vec![certificate], key).unwrap();
    (server.enable_secret_extraction, server.send_tls13_tickets) = (true, 0);
    let client = ClientConfig::builder_with_provider(provider);
    let client = client.with_protocol_versions(&[&TLS13, &TLS12]).unwrap();
    let client = client.with_root_certificates(roots).with_no_client_auth();
    let (near, far) = duplex(piece_bytes);
    let calling = async {
        let connector = TlsConnector::from(Arc::new(client));
        let mut client = connector.connect("front".try_into().unwrap(), near).await.unwrap();
        client.write_all(b"early").await.unwrap();
        client.flush().await.map(|()| client).unwrap()
    };
    let answering = async {
        let accepted = TlsAcceptor::from(Arc::new(server)).accept(Tracked::new(far)).await;
        let (mut server, mut early) = (Secured::new(accepted.unwrap()), [0; 5]);
        server.read_exact(&mut early).await.unwrap();
        assert_eq!(&early, b"early");
        server
    };
    tokio::join!(calling, answering)
}

fn provider() -> rustls::crypto::CryptoProvider {
    #[allow(deprecated, reason = "the other provider needs more than a C compiler to build")]
    rustls::crypto::ring::default_provider()
}

#[tokio::test]
async fn every_suite_carries_all_bytes_however_they_are_cut() {
    let sent = Vec::from_iter((0..100_000).map(|at| (at % 251) as u8));
    let suites = provider().cipher_suites.into_iter();
    let suites = suites.filter(|it| !format!("{it:?}").contains("RSA"));
    for (suite, piece_bytes) in suites.flat_map(|it| [7, 61, 4099, 1 << 20].map(|cut| (it, cut))) {
        let (mut client, mut server) = pair(suite, piece_bytes).await;
        let shrinks = suite.tls13().is_some() && !format!("{suite:?}").contains("128");
        assert_eq!(matches!(server.tls.0, State::Keys(_)), shrinks);
        let (mut up, mut down) = (Vec::new(), Vec::new());
        let asking = async {
            client.write_all(&sent).await?;
            client.shutdown().await?;
            client.read_to_end(&mut down).await
        };
        let answering = async {
            server.read_to_end(&mut up).await?;
            server.write_all(&sent).await?;
            server.shutdown().await
        };
        tokio::try_join!(asking, answering).unwrap();
        assert!(up == sent && down == sent, "{suite:?} {piece_bytes}");
    }
}

#[tokio::test]
async fn a_record_that_is_changed_repeated_or_left_out_ends_the_connection() {
    type Spoiler = fn(Vec<u8>, Vec<u8>) -> Vec<u8>;
    let spoilers: [Spoiler; 5] = [
        |first, _| [&first[..7], &[first[7] ^ 1], &first[8..]].concat(),
        |first, _| [&[21], &first[1..]].concat(),
        |first, _| first.repeat(2),
        |_, second| second,
        |_, _| vec![23, 3, 3, 0xff, 0xff],
    ];
    for (nth, spoil) in spoilers.into_iter().enumerate() {
        let (client, mut server) = pair(provider().cipher_suites[0], 1 << 20).await;
        let (mut socket, mut client) = client.into_inner();
        let [first, second] = [b"1", b"2"].map(|text| {
            let mut record = Vec::new();
            client.writer().write_all(text).unwrap();
            client.write_tls(&mut record).map(|_| record).unwrap()
        });
        socket.write_all(&spoil(first, second)).await.unwrap();
        let mut read = Vec::new();
        assert!(server.read_to_end(&mut read).await.is_err());
        assert_eq!(read, if nth == 2 { &b"1"[..] } else { b"" });
    }
}
