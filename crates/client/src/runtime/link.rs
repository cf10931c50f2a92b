//! One connection to a node: WebSocket frames on TLS.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use lanternpost_crypto::OperatorKey;
use lanternpost_pin::current_node;
use lanternpost_platform::Instant;
use lanternpost_wire::limits::MAX_FRAME_BYTES;
use lanternpost_wire::{
    Asides, BINDING_LABEL, BUSY_PROTOCOL, ClusterFile, DEVICE_PROTOCOL, Denial, FrontFault,
    Retired, TLS_SERVER_NAME,
};
use rustls::pki_types::ServerName;
use rustls::{CertificateError, ClientConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc::{Sender, UnboundedReceiver};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
use tokio_util::io::InspectReader;

use super::busy::HeedBusy;
use super::transport::{ByteStream, Route};
use crate::{ChatReply, Error, Input, LinkId, Reply, Sent};

type Failure = Box<dyn std::error::Error + Send + Sync>;
type Socket = WebSocketStream<Tls>;
type Tls = TlsStream<InspectReader<HeedBusy<Box<dyn ByteStream>>, OnRead>>;
type OnRead = Box<dyn FnMut(&[u8]) + Send + Sync>;

/// Small, because a load generator holds tens of thousands of connections.
const READ_BUFFER_BYTES: usize = 4096;
/// Frames that are waiting together leave in one write, up to about this size.
const WRITE_BUFFER_BYTES: usize = 16 * 1024;
/// Arriving bytes are reported once there have been this many, and at most this often.
const PROGRESS_BYTES: usize = 4096;
const PROGRESS_EVERY: Duration = Duration::from_millis(250);

/// A frame on its way to a link's task.
pub(super) struct Outbound {
    pub frame: Bytes,
    /// Whether a front may hold it back.
    pub is_unhurried: bool,
}

/// A reason for failed connections that waiting will not cure, if there is one.
#[derive(Clone, Default)]
pub(super) struct Obstacle(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    /// Every address that was dialled, and what was wrong with its certificate the last time.
    certificates: BTreeMap<String, Option<CertificateError>>,
    /// Whether a node has spoken another version since the last handshake.
    other_version: bool,
    /// What was wrong with the front, the last time.
    front: Option<FrontFault>,
}

impl Obstacle {
    /// Puts the real cause in place of an error that only says that the cluster was out of reach.
    pub(super) fn explain(
        &self,
        reply: Result<Reply, Error>,
        is_too_old: bool,
    ) -> Result<Reply, Error> {
        let cause = || if is_too_old { Some(Error::TooOld) } else { self.findings().cause() };
        match reply {
            Err(error @ (Error::Unreachable | Error::NotCurrent)) => Err(cause().unwrap_or(error)),
            Ok(Reply::Chat(ChatReply::Sent(sent))) if sent.cause == Some(Error::Unreachable) => {
                // It stays worth repeating, since the nodes may be in the middle of an upgrade.
                let why = cause().map(|why| Error::Unavailable(why.to_string()));
                let why = why.unwrap_or(Error::Unreachable);
                Ok(Reply::Chat(ChatReply::Sent(Sent::refused(sent.id, sent.chat, why))))
            }
            reply => reply,
        }
    }

    fn dialling(&self, addr: &str) {
        self.findings().certificates.entry(addr.to_owned()).or_default();
    }

    fn passed(&self, addr: &str) {
        let mut findings = self.findings();
        findings.certificates.insert(addr.to_owned(), None);
        (findings.other_version, findings.front) = (false, None);
    }

    fn note(&self, addr: &str, failure: &Failure) {
        let inner = failure.downcast_ref::<io::Error>().and_then(io::Error::get_ref);
        let fault = match inner.and_then(|it| it.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(why)) => Some(why.clone()),
            _ => None,
        };
        let mut findings = self.findings();
        findings.certificates.insert(addr.to_owned(), fault);
        findings.front = inner.and_then(|it| it.downcast_ref()).cloned();
        findings.other_version |= matches!(failure.downcast_ref(), Some(Denial::Version(_)));
    }

    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Findings {
    /// A stranger may have taken over some addresses. While any other might yet answer, waiting helps.
    fn cause(&self) -> Option<Error> {
        if self.other_version {
            return Some(Error::Upgrade);
        }
        // The network may be to blame, as behind a hotel's sign-in page, so it is worth repeating.
        if let Some(why) = &self.front {
            return Some(Error::Unavailable(why.to_string()));
        }
        #[cfg(not(target_family = "wasm"))]
        if let Some(why) = lanternpost_dial::Proxies::from_env().failure() {
            return Some(Error::Unavailable(why));
        }
        let faults: Option<Vec<_>> = self.certificates.values().map(Option::as_ref).collect();
        let why = faults?.pop()?;
        if *why == CertificateError::Revoked {
            return Some(Error::refused(
                "the nodes that answer were removed, or are from before a restore or a new authority; ask the operator for a new cluster.json, and run `device use-cluster` with it",
            ));
        }
        Some(Error::refused(format!(
            "no node's certificate fits the cluster file or link ({why}); check that it is this cluster's, and this device's clock"
        )))
    }
}

/// TLS settings that trust the cluster's own authority and no other.
pub(super) fn trust(cluster: &ClusterFile) -> Result<Arc<ClientConfig>, Error> {
    let key = cluster.authority().ok_or_else(|| {
        Error::invalid("the cluster file's certificate is unusable; get a fresh copy")
    })?;
    // With the second, a node of another version gets as far as showing that it is the cluster's.
    Ok(Arc::new(lanternpost_pin::trust(key, &[DEVICE_PROTOCOL, b"http/1.1", BUSY_PROTOCOL])))
}

pub(super) fn operator_key(cluster: &ClusterFile) -> Option<OperatorKey> {
    cluster.authority().map(|key| OperatorKey::P256(key.0))
}

/// Connects, then carries frames both ways until either side fails.
pub(super) async fn run(
    link: LinkId,
    route: Route,
    tls: Option<Arc<ClientConfig>>,
    retired: Retired,
    outbound: UnboundedReceiver<Outbound>,
    inbound: Sender<Box<Input>>,
    obstacle: Obstacle,
) {
    // A tunnel's terms differ from one dial to the next.
    let addr = route.addr.split('?').next().unwrap_or_default().to_owned();
    obstacle.dialling(&addr);
    let (asides, purpose) = (route.asides.clone(), route.purpose);
    let carry = async {
        let mut tls = tls.ok_or("no certificate to trust")?;
        if let Some(name) = purpose.protocol() {
            Arc::make_mut(&mut tls).alpn_protocols.push(name.into());
        }
        let greet = |tcp| async {
            inbound.send(Box::new(Input::Progress(link))).await.map_err(io::Error::other)?;
            let tcp = HeedBusy::new(tcp, link, inbound.clone());
            let tcp = InspectReader::new(tcp, report_progress(link, inbound.clone()));
            let name = ServerName::try_from(TLS_SERVER_NAME).map_err(io::Error::other)?;
            let stream = TlsConnector::from(tls.clone()).connect(name, tcp).await?;
            let node = current_node(stream.get_ref().1, &retired)?;
            inbound.send(Box::new(Input::Certified(link, node))).await.map_err(io::Error::other)?;
            Ok(stream)
        };
        // Boxed, so that the handshake's state is freed once it is over.
        let opening = async { frame(route.connect(greet).await?).await };
        let socket = Box::pin(opening).await?;
        obstacle.passed(&addr);
        let binding =
            socket.get_ref().get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None)?;
        inbound.send(Box::new(Input::Connected(link, binding))).await?;
        exchange(link, (socket, &asides), outbound, &inbound).await
    };
    if let Err(cause) = carry.await {
        obstacle.note(&addr, &cause);
        tracing::debug!(addr, %cause, "connection ended");
    }
    inbound.send(Box::new(Input::Closed(link))).await.ok();
}

/// A frame is heard only once it is whole, so without this a slow link would look dead.
fn report_progress(link: LinkId, inbound: Sender<Box<Input>>) -> OnRead {
    let (mut bytes, mut reported) = (0, Instant::now());
    Box::new(move |read| {
        bytes += read.len();
        if bytes >= PROGRESS_BYTES && reported.elapsed() >= PROGRESS_EVERY {
            (bytes, reported) = (0, Instant::now());
            // A full queue has other news of this link.
            inbound.try_send(Box::new(Input::Progress(link))).ok();
        }
    })
}

async fn frame(stream: Tls) -> Result<Socket, Failure> {
    if stream.get_ref().1.alpn_protocol() != Some(DEVICE_PROTOCOL) {
        return Err(Denial::Version(0).into());
    }
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(WRITE_BUFFER_BYTES)
        .max_frame_size(Some(MAX_FRAME_BYTES))
        .max_message_size(Some(MAX_FRAME_BYTES));
    Ok(WebSocketStream::from_raw_socket(stream, Role::Client, Some(config)).await)
}

async fn exchange(
    link: LinkId,
    (socket, asides): (WebSocketStream<impl AsyncRead + AsyncWrite + Unpin>, &Asides),
    mut outbound: UnboundedReceiver<Outbound>,
    inbound: &Sender<Box<Input>>,
) -> Result<(), Failure> {
    let (mut sink, mut stream) = socket.split();
    let write = async {
        let mut is_flushed = true;
        while let Some(Outbound { frame, is_unhurried }) = outbound.recv().await {
            asides.set_unhurried(is_unhurried && is_flushed);
            sink.feed(Message::Binary(frame)).await?;
            is_flushed = outbound.is_empty();
            if is_flushed {
                sink.flush().await?;
            }
        }
        Ok(())
    };
    let read = async {
        while let Some(message) = stream.next().await {
            let input = match message? {
                Message::Binary(frame) => Input::Frame(link, lanternpost_wire::decode(&frame)?),
                // The node says that a long frame is reaching it.
                Message::Pong(_) => Input::Progress(link),
                _ => continue,
            };
            inbound.send(Box::new(input)).await?;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        ended = write => ended,
        ended = read => ended,
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_wire::{ChatId, MessageId};

    use super::*;

    #[tokio::test]
    async fn a_pong_is_reported_as_progress() {
        let (near, far) = tokio::io::duplex(1024);
        let socket = WebSocketStream::from_raw_socket(near, Role::Client, None).await;
        let mut node = WebSocketStream::from_raw_socket(far, Role::Server, None).await;
        node.send(Message::Pong(Bytes::new())).await.unwrap();
        drop(node);
        let (_open, outbound) = tokio::sync::mpsc::unbounded_channel();
        let (inbound, mut heard) = tokio::sync::mpsc::channel(8);
        exchange(LinkId(7), (socket, &Asides::default()), outbound, &inbound).await.ok();
        assert!(matches!(heard.try_recv().as_deref(), Ok(Input::Progress(LinkId(7)))));
    }

    #[test]
    fn a_refused_send_says_why_no_node_would_do() {
        let retired = io::Error::other(rustls::Error::from(CertificateError::Revoked));
        let failures: [(Failure, _); 2] =
            [(Denial::Version(1).into(), "upgrade"), (retired.into(), "before a restore")];
        for (failure, advice) in failures {
            let obstacle = Obstacle::default();
            obstacle.note("node", &failure);
            let sent = Sent::refused(MessageId([1; 16]), ChatId::default(), Error::Unreachable);
            let reply = obstacle.explain(Ok(Reply::Chat(ChatReply::Sent(sent))), false);
            let Ok(Reply::Chat(ChatReply::Sent(sent))) = reply else { panic!("it is no send") };
            assert!(sent.is_worth_repeating());
            assert!(sent.cause.unwrap().to_string().contains(advice), "{advice}");
        }
    }
}
