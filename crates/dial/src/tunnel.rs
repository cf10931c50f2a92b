//! A stream of bytes inside a WebSocket, as it runs between a device and a front.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, ready};

use futures_util::{SinkExt, StreamExt};
use lanternpost_wire::{Asides, FrontFault, MAX_TUNNEL_MESSAGE_BYTES, Purpose, TunnelTerms};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, NamedGroup, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Bytes, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};
use tokio_util::either::Either;

use crate::{Proxies, connect};

/// Small, because a load generator holds tens of thousands of tunnels.
const READ_BUFFER_BYTES: usize = 2048;
/// What an empty message takes. It waits for the next, to share its packet.
const WRITE_BUFFER_BYTES: usize = 6;

/// The device's end. The front's notices and pings are heard while it is being read.
pub struct Tunnel<S> {
    socket: WebSocketStream<S>,
    unread: Bytes,
    asides: Asides,
}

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

/// Opens the tunnel at a `wss` or `ws` address.
pub async fn open(
    proxies: &Proxies,
    url: &str,
    purpose: Purpose,
    asides: Asides,
) -> io::Result<Tunnel<Either<TcpStream, Box<TlsStream<TcpStream>>>>> {
    let uri: http::Uri = url.parse().map_err(io::Error::other)?;
    let is_plain = uri.scheme_str() == Some("ws");
    let host = uri.host().unwrap_or_default();
    let addr = format!("{host}:{}", uri.port_u16().unwrap_or(if is_plain { 80 } else { 443 }));
    let upgrade = |stream| upgrade(url, stream, asides.clone());
    if is_plain {
        return connect(proxies, &addr, |tcp| upgrade(Either::Left(tcp))).await;
    }
    let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
    let mut config = WEB.clone();
    // Others see this hello, so it says nothing unless it must.
    if let (Purpose::Urgent, Some(word)) = (purpose, purpose.protocol()) {
        Arc::make_mut(&mut config).alpn_protocols = vec![b"http/1.1".into(), word.into()];
    }
    let (name, tls) = (name.map_err(io::Error::other)?, TlsConnector::from(config));
    connect(proxies, &addr, |tcp| async {
        let secured = tls.connect(name.clone(), tcp).await.map_err(blame_front)?;
        upgrade(Either::Right(Box::new(secured))).await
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

/// Asks for the tunnel at `url`, on a stream that leads to its front.
pub async fn upgrade<S: AsyncRead + AsyncWrite + Unpin>(
    url: &str,
    stream: S,
    asides: Asides,
) -> io::Result<Tunnel<S>> {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(WRITE_BUFFER_BYTES)
        .max_frame_size(Some(MAX_TUNNEL_MESSAGE_BYTES))
        .max_message_size(Some(MAX_TUNNEL_MESSAGE_BYTES));
    let opened = client_async_with_config(TunnelTerms::NOTICES.added_to(url), stream, Some(config));
    Ok(Tunnel { socket: opened.await.map_err(name_refusal)?.0, unread: Bytes::new(), asides })
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Tunnel<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread.is_empty() {
            match ready!(self.socket.poll_next_unpin(cx)).transpose().map_err(io::Error::other)? {
                Some(Message::Binary(bytes)) => self.unread = bytes,
                Some(Message::Text(text)) => self.asides.hear(&text),
                Some(Message::Close(_)) | None => break,
                Some(_) => {}
            }
        }
        // What is left of it must not keep the socket's buffer from being used again.
        let mut unread = std::mem::take(&mut self.unread);
        buffer.put_slice(&unread.split_to(buffer.remaining().min(unread.len())));
        if !unread.is_empty() {
            self.unread = unread;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Tunnel<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.socket.poll_ready_unpin(cx)).map_err(io::Error::other)?;
        if self.asides.is_unhurried() {
            self.socket
                .start_send_unpin(Message::Binary(Bytes::new()))
                .map_err(io::Error::other)?;
        }
        let bytes = &bytes[..bytes.len().min(MAX_TUNNEL_MESSAGE_BYTES)];
        let message = Message::Binary(Bytes::copy_from_slice(bytes));
        Poll::Ready(
            self.socket.start_send_unpin(message).map(|()| bytes.len()).map_err(io::Error::other),
        )
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_flush_unpin(cx).map_err(io::Error::other)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_close_unpin(cx).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn a_refused_websocket_is_named_unless_waiting_cures_it() {
        for (status, is_named) in [(426, true), (200, true), (429, false), (502, false)] {
            let (near, mut far) = duplex(1024);
            far.write_all(format!("HTTP/1.1 {status} No\r\n\r\n").as_bytes()).await.unwrap();
            let error = upgrade("ws://front/", near, Asides::default()).await.err().unwrap();
            assert_eq!(error.get_ref().unwrap().is::<FrontFault>(), is_named, "{error}");
        }
    }
}
