//! Just enough HTTP/1.1 for a WebSocket's upgrade, health checks and metrics: one request a connection.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use super::{Shared, health, metrics};

const MAX_HEAD_BYTES: usize = 8192;
/// The most connections to the plain port, and how many of them may still owe their request.
const PLAIN_CONNECTIONS: usize = 64;
const UNHEARD_CONNECTIONS: usize = 48;
const TEXT: &str = "text/plain; charset=utf-8";

pub(super) const OK: &str = "200 OK";
pub(super) const UPGRADE_REQUIRED: &str = "426 Upgrade Required";
pub(super) const UNAVAILABLE: &str = "503 Service Unavailable";

/// A status and a text.
pub(super) type Response = (&'static str, String);

#[derive(Default)]
pub(super) struct Request {
    pub path: String,
    is_head: bool,
    /// The device can't export from TLS, and asks for a challenge to sign in with.
    pub wants_challenge: bool,
    pub websocket_key: Option<Vec<u8>>,
    /// What came after its head.
    pub rest: Vec<u8>,
}

/// Reads a request's head. A bad one is answered here.
pub(super) async fn read_request(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<Request> {
    let mut head = Vec::with_capacity(512);
    let fault = loop {
        if stream.read_buf(&mut head).await? == 0 {
            bail!("the connection closed before its request");
        }
        match parse(&head) {
            Ok(Some(request)) => return Ok(request),
            Ok(None) if head.len() < MAX_HEAD_BYTES => {}
            Ok(None) => break format!("a request's head may have {MAX_HEAD_BYTES} bytes"),
            Err(error) => break format!("not an HTTP request: {error}"),
        }
    };
    Request::default().answer(stream, ("400 Bad Request", fault.clone())).await?;
    bail!(fault)
}

fn parse(head: &[u8]) -> Result<Option<Request>, httparse::Error> {
    let mut headers = [httparse::EMPTY_HEADER; 64];
    let mut request = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(length) = request.parse(head)? else { return Ok(None) };
    let header = |name: &str| {
        request
            .headers
            .iter()
            .find(|header| header.name.eq_ignore_ascii_case(name))
            .map(|header| header.value)
    };
    let upgrades = request.method == Some("GET")
        && header("upgrade").is_some_and(|value| value.eq_ignore_ascii_case(b"websocket"))
        && header("sec-websocket-version") == Some(b"13");
    let target = request.path.unwrap_or_default();
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    Ok(Some(Request {
        path: path.into(),
        is_head: request.method == Some("HEAD"),
        wants_challenge: query.split('&').any(|pair| pair == "binding=challenge"),
        websocket_key: header("sec-websocket-key").filter(|_| upgrades).map(Vec::from),
        rest: head[length..].into(),
    }))
}

impl Request {
    pub async fn answer(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        response: Response,
    ) -> io::Result<()> {
        self.answer_as(stream, response, TEXT).await
    }

    async fn answer_as(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        (status, text): Response,
        content_type: &str,
    ) -> io::Result<()> {
        let headers = match status {
            UNAVAILABLE => "Retry-After: 1\r\nConnection: close",
            UPGRADE_REQUIRED => {
                "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nConnection: upgrade, close"
            }
            _ => "Connection: close",
        };
        let body = format!("{}\n", text.trim_end());
        let response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
             {headers}\r\n\r\n{}",
            body.len(),
            if self.is_head { "" } else { &body }
        );
        stream.write_all(response.as_bytes()).await?;
        stream.shutdown().await
    }
}

pub(super) async fn upgrade(
    stream: &mut (impl AsyncWrite + Unpin),
    key: &[u8],
    challenge: Option<[u8; 32]>,
) -> io::Result<()> {
    let challenge =
        challenge.map(|bytes| format!("Lanternpost-Challenge: {}\r\n", hex::encode(bytes)));
    let response = format!(
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Accept: {}\r\n{}\r\n",
        tungstenite::handshake::derive_accept_key(key),
        challenge.unwrap_or_default()
    );
    stream.write_all(response.as_bytes()).await?;
    stream.flush().await
}

/// Serves the plain port. A new connection takes the place of the one that has owed its request the
/// longest, so no number of those keeps a health check waiting.
pub(super) async fn serve_plain(shared: Arc<Shared>, listener: TcpListener, patience: Duration) {
    let sockets = Arc::new(Semaphore::new(PLAIN_CONNECTIONS));
    let mut unheard = VecDeque::<oneshot::Sender<()>>::new();
    while let Ok(permit) = sockets.clone().acquire_owned().await {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!("can't accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        unheard.retain(|place| !place.is_closed());
        if unheard.len() == UNHEARD_CONNECTIONS {
            unheard.pop_front();
        }
        let ((place, displaced), shared) = (oneshot::channel(), shared.clone());
        unheard.push_back(place);
        tokio::spawn(async move {
            timeout(patience, answer_plain(&shared, socket, displaced)).await.ok();
            drop(permit);
        });
        // A request that has already come is read before the next connection can displace it.
        tokio::task::yield_now().await;
    }
}

/// Serves one connection to the plain port, which has metrics too.
async fn answer_plain(
    shared: &Shared,
    mut socket: TcpStream,
    displaced: oneshot::Receiver<()>,
) -> Result<()> {
    let request = tokio::select! {
        biased;
        request = read_request(&mut socket) => request?,
        _ = displaced => return Ok(()),
    };
    let (response, content_type) = match request.path.as_str() {
        "/metrics" => ((OK, metrics::render(shared).await?), metrics::CONTENT_TYPE),
        path => (health::answer(shared, path).await, TEXT),
    };
    Ok(request.answer_as(&mut socket, response, content_type).await?)
}
