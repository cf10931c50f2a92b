//! How bytes reach a node. TLS always runs on top, so a transport needs no trust.

use std::fmt::Debug;
use std::io;

use futures_util::future::BoxFuture;
use lanternpost_wire::{Asides, Purpose};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc::Sender;

use crate::{Input, LinkId};

/// An ordered stream of bytes, in both directions.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// A stream that is being opened.
pub type Opening = BoxFuture<'static, io::Result<Box<dyn ByteStream>>>;

/// A way to the nodes in place of TCP, such as a browser's WebSocket.
pub trait Transport: Debug + Send + Sync {
    /// Begins to connect to the node at `addr`. Dropping the result gives that up.
    fn open(&self, addr: &str) -> Opening;

    /// As [`open`](Self::open), for a transport that asks fronts for their notices, and passes on the
    /// `asides`. Without them, a device takes seconds to notice that a front has frozen.
    fn open_with_asides(&self, addr: &str, _asides: Asides) -> Opening {
        self.open(addr)
    }
}

/// The way to one node.
pub(super) struct Route {
    pub addr: String,
    /// What replaces TCP.
    opening: Option<Opening>,
    pub asides: Asides,
    pub purpose: Purpose,
}

impl From<String> for Route {
    fn from(addr: String) -> Self {
        Self { addr, opening: None, asides: Asides::default(), purpose: Purpose::Usual }
    }
}

impl Route {
    /// That of `link`, which a `transport` begins to open.
    pub(super) fn new(
        link: LinkId,
        (addr, purpose): (String, Purpose),
        transport: Option<&dyn Transport>,
        inbound: Sender<Box<Input>>,
    ) -> Self {
        // A device whose queue is full is hearing from a node.
        let asides =
            Asides::new(move |notice| drop(inbound.try_send(Box::new(Input::Front(link, notice)))));
        let opening = transport.map(|it| it.open_with_asides(&addr, asides.clone()));
        Self { addr, opening, asides, purpose }
    }

    /// Connects, and returns what `handshake` makes of the first stream on which it succeeds.
    pub(super) async fn connect<T, F: Future<Output = io::Result<T>>>(
        self,
        handshake: impl Fn(Box<dyn ByteStream>) -> F,
    ) -> io::Result<T> {
        match self.opening {
            Some(opening) => handshake(opening.await?).await,
            #[cfg(not(target_family = "wasm"))]
            None => {
                let proxies = lanternpost_dial::Proxies::from_env();
                if self.addr.contains(lanternpost_wire::TUNNEL_PATH) {
                    let tunnel = lanternpost_dial::tunnel::open(
                        proxies,
                        &self.addr,
                        self.purpose,
                        self.asides,
                    );
                    return handshake(Box::new(tunnel.await?)).await;
                }
                lanternpost_dial::connect(proxies, &self.addr, |tcp| handshake(Box::new(tcp))).await
            }
            #[cfg(target_family = "wasm")]
            None => Err(io::ErrorKind::Unsupported.into()),
        }
    }
}
