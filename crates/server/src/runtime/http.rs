//! Just enough HTTP/1.1 for a WebSocket's upgrade, health checks and metrics: one request a connection.

use std::io;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Shared, metrics, orders};

const MAX_HEAD_BYTES: usize = 8192;
/// A core thread that takes longer than this to answer is stuck.
const CORE_TIMEOUT: Duration = Duration::from_secs(5);

const OK: &str = "200 OK";
pub(super) const UPGRADE_REQUIRED: &str = "426 Upgrade Required";
pub(super) const UNAVAILABLE: &str = "503 Service Unavailable";

/// A status and a text.
pub(super) type Response = (&'static str, String);

pub(super) struct Request {
    pub path: String,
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
    respond(stream, ("400 Bad Request", fault.clone())).await?;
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
    Ok(Some(Request {
        path: request.path.and_then(|path| path.split('?').next()).unwrap_or_default().into(),
        websocket_key: header("sec-websocket-key").filter(|_| upgrades).map(Vec::from),
        rest: head[length..].into(),
    }))
}

pub(super) async fn respond(
    stream: &mut (impl AsyncWrite + Unpin),
    (status, text): Response,
) -> io::Result<()> {
    let text = text.trim_end();
    let retry = if status == UNAVAILABLE { "Retry-After: 1\r\n" } else { "" };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n\
         Content-Length: {}\r\n{retry}Connection: close\r\n\r\n{text}\n",
        text.len() + 1
    );
    stream.write_all(response.as_bytes()).await?;
    stream.shutdown().await
}

pub(super) async fn upgrade(stream: &mut (impl AsyncWrite + Unpin), key: &[u8]) -> io::Result<()> {
    let response = format!(
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Accept: {}\r\n\r\n",
        tungstenite::handshake::derive_accept_key(key)
    );
    stream.write_all(response.as_bytes()).await?;
    stream.flush().await
}

/// Answers the paths that are open to anyone.
pub(super) async fn health(shared: &Shared, path: &str) -> Response {
    let ready = match path {
        "/health/alive" => false,
        "/health/ready" => true,
        _ => {
            return ("404 Not Found", "nothing is here; try /health/alive or /health/ready".into());
        }
    };
    match tokio::time::timeout(CORE_TIMEOUT, orders::unready(shared)).await {
        Ok(Ok(_)) if !ready => (OK, "alive".into()),
        Ok(Ok(reasons)) if reasons.is_empty() => (OK, "ready".into()),
        Ok(Ok(reasons)) => (UNAVAILABLE, reasons.join("\n")),
        _ => (UNAVAILABLE, "the node's core does not answer".into()),
    }
}

/// Serves one connection to the plain port, which has metrics too.
pub(super) async fn serve_plain(shared: &Shared, mut socket: TcpStream) -> Result<()> {
    let response = match read_request(&mut socket).await?.path.as_str() {
        "/metrics" => (OK, metrics::render(shared).await?),
        path => health(shared, path).await,
    };
    Ok(respond(&mut socket, response).await?)
}
