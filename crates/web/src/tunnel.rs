//! A WebSocket to a front, in place of TCP. The device's own TLS runs inside it.

use std::io::{self, ErrorKind};
use std::time::Duration;

use js_sys::{Function, Uint8Array};
use lanternpost_client::{Asides, ByteStream, Opening, Transport};
use lanternpost_platform::{sleep, spawn};
use lanternpost_wire::TunnelTerms;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::{mpsc, oneshot};
use wasm_bindgen::prelude::*;
use web_sys::{BinaryType, MessageEvent, WebSocket};

/// The largest message that a front takes.
const MESSAGE_BYTES: usize = 64 * 1024;
/// Writers wait while the browser holds this much that it has not sent. No more than this goes in
/// each [`ROOM_POLL`].
const MAX_UNSENT_BYTES: u32 = 1024 * 1024;
/// A browser has no event for room in that buffer.
const ROOM_POLL: Duration = Duration::from_millis(10);
/// A WebSocket can't be told to stop reading. The device takes each message before the browser gives
/// it the next, so a queue grows only while the device is stuck. At this length the tunnel ends.
const MAX_UNREAD_MESSAGES: usize = 1024;

#[derive(Debug)]
pub(crate) struct Tunnels;

impl Transport for Tunnels {
    fn open(&self, addr: &str) -> Opening {
        self.open_with_asides(addr, Asides::default())
    }

    fn open_with_asides(&self, addr: &str, asides: Asides) -> Opening {
        let socket = Socket::open(&TunnelTerms::NOTICES.added_to(addr), asides);
        let (mut opened, opening) = oneshot::channel();
        spawn(async move {
            let Some(mut socket) = socket else { return };
            let is_open = tokio::select! {
                first = socket.received.recv() => first.is_some(),
                () = opened.closed() => false,
            };
            let (near, far) = tokio::io::duplex(MESSAGE_BYTES);
            if is_open && opened.send(near).is_ok() {
                socket.carry(far).await;
            }
        });
        Box::pin(async {
            let stream =
                opening.await.map_err(|_| io::Error::from(ErrorKind::ConnectionRefused))?;
            Ok(Box::new(stream) as Box<dyn ByteStream>)
        })
    }
}

/// Closes when it is dropped.
struct Socket {
    socket: WebSocket,
    /// An empty message once it is open, and then what arrives. It ends with the connection.
    received: mpsc::Receiver<Vec<u8>>,
    asides: Asides,
    _handler: Closure<dyn FnMut(MessageEvent)>,
}

impl Socket {
    /// `None` unless `url` is a tunnel's. A browser would take a node's `host:port` for a relative one.
    fn open(url: &str, asides: Asides) -> Option<Self> {
        url.split_once("://").filter(|(scheme, _)| ["ws", "wss"].contains(scheme))?;
        let socket = WebSocket::new(url).ok()?;
        socket.set_binary_type(BinaryType::Arraybuffer);
        let (sender, received) = mpsc::channel(MAX_UNREAD_MESSAGES);
        let (mut sender, notices) = (Some(sender), asides.clone());
        let handler = Closure::<dyn FnMut(_)>::new(move |event: MessageEvent| {
            let bytes = match &*event.type_() {
                "open" => Some(Vec::new()),
                "message" if let Some(text) = event.data().as_string() => {
                    return notices.hear(&text);
                }
                "message" => event
                    .data()
                    .dyn_into::<js_sys::ArrayBuffer>()
                    .ok()
                    .map(|it| Uint8Array::new(&it).to_vec()),
                _ => None,
            };
            sender.take_if(|sender| bytes.is_none_or(|bytes| sender.try_send(bytes).is_err()));
        });
        listen(&socket, Some(handler.as_ref().unchecked_ref()));
        Some(Self { socket, received, asides, _handler: handler })
    }

    /// Passes bytes both ways until either end closes.
    async fn carry(&mut self, device: DuplexStream) {
        let (mut reader, mut writer) = tokio::io::split(device);
        let receive = async {
            while let Some(bytes) = self.received.recv().await
                && writer.write_all(&bytes).await.is_ok()
            {}
        };
        let send = async {
            let mut buffer = vec![0; MESSAGE_BYTES];
            while let Ok(length @ 1..) = reader.read(&mut buffer).await
                && (!self.asides.is_unhurried() || self.socket.send_with_u8_array(&[]).is_ok())
                && self.socket.send_with_u8_array(&buffer[..length]).is_ok()
            {
                while self.socket.buffered_amount() > MAX_UNSENT_BYTES {
                    sleep(ROOM_POLL).await;
                }
            }
        };
        tokio::select! {
            () = receive => {}
            () = send => {}
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        listen(&self.socket, None);
        self.socket.close().ok();
    }
}

fn listen(socket: &WebSocket, handler: Option<&Function>) {
    socket.set_onopen(handler);
    socket.set_onmessage(handler);
    socket.set_onclose(handler);
}
