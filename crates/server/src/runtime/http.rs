//! Just enough HTTP/1.1 for a WebSocket's upgrade, health checks and metrics: one request a connection.

use std::io;

use anyhow::{Result, bail};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAX_HEAD_BYTES: usize = 8192;
pub(super) const TEXT: &str = "text/plain; charset=utf-8";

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

    pub(super) async fn answer_as(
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
