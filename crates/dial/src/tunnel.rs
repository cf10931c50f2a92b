//! A stream of bytes inside a WebSocket, as it runs between a device and a front.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use lanternpost_wire::{FrontFault, MAX_TUNNEL_MESSAGE_BYTES};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, NamedGroup, RootCertStore};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};
use tokio_util::io::ReaderStream;

use crate::{Proxies, connect};

/// Small, because a front holds a buffer of this size in each direction of every tunnel.
const BUFFER_BYTES: usize = 4096;
/// A tunnel that has carried this much, as for a file, sends larger messages. Each costs a browser a task.
const BULK_AFTER_BYTES: u64 = 1 << 20;
const BULK_BUFFER_BYTES: usize = MAX_TUNNEL_MESSAGE_BYTES / 2;
/// An end that takes nothing for this long is gone.
const STALL: Duration = Duration::from_secs(120);

/// The system's authorities, or those that `SSL_CERT_FILE` names.
pub static WEB: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .expect("the provider has the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth()
        .into()
});

/// TLS that trusts the authorities of the web.
pub fn web_tls() -> ClientConfig {
    ClientConfig::clone(&WEB)
}

/// The cryptography of the outer TLS, at both ends.
pub fn provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "the other provider needs more than a C compiler to build")]
    let mut provider = rustls::crypto::ring::default_provider();
    // A device would choose it first, and it costs far more than the others.
    provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    provider.into()
}

/// The WebSocket's settings, at both ends.
pub fn config() -> WebSocketConfig {
    WebSocketConfig::default()
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(0)
        .max_write_buffer_size(MAX_TUNNEL_MESSAGE_BYTES)
        .max_frame_size(Some(MAX_TUNNEL_MESSAGE_BYTES))
        .max_message_size(Some(MAX_TUNNEL_MESSAGE_BYTES))
}

/// Opens the tunnel at a `wss` or `ws` address. It closes when the stream is dropped.
pub async fn open(proxies: &Proxies, url: &str) -> io::Result<DuplexStream> {
    let uri: http::Uri = url.parse().map_err(io::Error::other)?;
    let is_plain = uri.scheme_str() == Some("ws");
    let host = uri.host().unwrap_or_default();
    let addr = format!("{host}:{}", uri.port_u16().unwrap_or(if is_plain { 80 } else { 443 }));
    if is_plain {
        return connect(proxies, &addr, |tcp| upgrade(&uri, tcp)).await;
    }
    let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
    let (name, tls) = (name.map_err(io::Error::other)?, TlsConnector::from(WEB.clone()));
    connect(proxies, &addr, |tcp| async {
        let secured = tls.connect(name.clone(), tcp).await.map_err(blame_front)?;
        upgrade(&uri, secured).await
    })
    .await
}

/// Keeps a fault in the front's certificate from being taken for one in a node's.
fn blame_front(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(why)) => {
            io::Error::other(FrontFault::Untrusted(why.to_string()))
        }
        _ => error,
    }
}

/// A front that is busy, or reaches no node, answers 429 or 5xx, and waiting cures those.
fn name_refusal(error: tungstenite::Error) -> io::Error {
    match &error {
        tungstenite::Error::Http(it) if it.status() != 429 && !it.status().is_server_error() => {
            io::Error::other(FrontFault::NoWebSocket(it.status().as_u16()))
        }
        _ => io::Error::other(error),
    }
}

async fn upgrade(
    uri: &http::Uri,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> io::Result<DuplexStream> {
    let opened = client_async_with_config(uri, stream, Some(config())).await;
    let (near, far) = tokio::io::duplex(MAX_TUNNEL_MESSAGE_BYTES);
    tokio::spawn(carry(opened.map_err(name_refusal)?.0, far));
    Ok(near)
}

/// Copies both ways until either side ends. Neither is read faster than the other takes.
pub async fn carry(
    socket: WebSocketStream<impl AsyncRead + AsyncWrite + Unpin>,
    bytes: impl AsyncRead + AsyncWrite,
) -> io::Result<()> {
    let ((mut sink, mut messages), (mut reader, mut writer)) =
        (socket.split(), tokio::io::split(bytes));
    let wrap = async {
        for (most, buffer_bytes) in
            [(BULK_AFTER_BYTES, BUFFER_BYTES), (u64::MAX, BULK_BUFFER_BYTES)]
        {
            let mut chunks = ReaderStream::with_capacity((&mut reader).take(most), buffer_bytes);
            while let Some(chunk) = chunks.next().await {
                let sent = timeout(STALL, sink.send(Message::Binary(chunk?))).await?;
                sent.map_err(io::Error::other)?;
            }
        }
        timeout(STALL, sink.close()).await?.map_err(io::Error::other)
    };
    let unwrap = async {
        while let Some(message) = messages.next().await {
            match message.map_err(io::Error::other)? {
                Message::Binary(chunk) => timeout(STALL, writer.write_all(&chunk)).await??,
                Message::Text(_) => return Err(io::ErrorKind::InvalidData.into()),
                _ => {}
            }
        }
        Ok(())
    };
    tokio::select! {
        ended = wrap => ended,
        ended = unwrap => ended,
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;
    use tokio_tungstenite::tungstenite::protocol::Role;

    use super::*;

    #[tokio::test]
    async fn a_refused_websocket_is_named_unless_waiting_cures_it() {
        for (status, is_named) in [(426, true), (200, true), (429, false), (502, false)] {
            let ((near, mut far), uri) = (duplex(1024), "ws://front/".parse().unwrap());
            far.write_all(format!("HTTP/1.1 {status} No\r\n\r\n").as_bytes()).await.unwrap();
            let error = upgrade(&uri, near).await.unwrap_err();
            assert_eq!(error.get_ref().unwrap().is::<FrontFault>(), is_named, "{error}");
        }
    }

    #[tokio::test]
    async fn a_long_stream_arrives_whole_in_messages_that_grow() {
        let ((near, far), (mut node, outer)) = (duplex(1024), duplex(4 << 20));
        let sent = Vec::from_iter((0..2 * BULK_AFTER_BYTES).map(|at| (at % 251) as u8));
        node.write_all(&sent).await.unwrap();
        drop(node);
        let open = |socket, role| WebSocketStream::from_raw_socket(socket, role, Some(config()));
        tokio::spawn(carry(open(far, Role::Server).await, outer));
        let (mut device, mut chunks) = (open(near, Role::Client).await, Vec::new());
        while let Some(Ok(Message::Binary(chunk))) = device.next().await {
            chunks.push(chunk);
        }
        assert!(chunks.concat() == sent && chunks[0].len() == BUFFER_BYTES);
        assert!(chunks.iter().any(|it| it.len() == BULK_BUFFER_BYTES));
    }

    #[tokio::test(start_paused = true)]
    async fn an_end_that_does_not_read_holds_up_the_other_and_is_given_up_in_the_end() {
        let ((near, far), (mut device, inner), (mut node, outer)) =
            (duplex(1024), duplex(1024), duplex(1024));
        for (socket, role, bytes) in [(near, Role::Client, inner), (far, Role::Server, outer)] {
            let socket = WebSocketStream::from_raw_socket(socket, role, Some(config())).await;
            tokio::spawn(carry(socket, bytes));
        }
        let fill = async |end: &mut DuplexStream| {
            let mut taken = 0;
            while let Ok(bytes) = timeout(Duration::from_secs(1), end.write(&[7; 100])).await {
                taken += bytes.unwrap();
                assert!(taken < 8 * BUFFER_BYTES, "it takes more than it passes on");
            }
            taken
        };
        let (up, down) = (fill(&mut device).await, fill(&mut node).await);
        node.read_exact(&mut vec![0; up]).await.unwrap();
        device.read_exact(&mut vec![0; down]).await.unwrap();
        fill(&mut node).await;
        assert_eq!(timeout(2 * STALL, node.read(&mut [0])).await.unwrap().unwrap(), 0);
    }
}
