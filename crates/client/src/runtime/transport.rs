//! How bytes reach a node. TLS always runs on top, so a transport needs no trust.

use std::fmt::Debug;
use std::io;

use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

/// An ordered stream of bytes, in both directions.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// A stream that is being opened.
pub type Opening = BoxFuture<'static, io::Result<Box<dyn ByteStream>>>;

/// A way to the nodes in place of TCP, such as a browser's WebSocket.
pub trait Transport: Debug + Send + Sync {
    /// Begins to connect to the node at `addr`. Dropping the result gives that up.
    fn open(&self, addr: &str) -> Opening;
}

/// The way to one node.
pub(super) struct Route {
    pub addr: String,
    /// What replaces TCP.
    pub opening: Option<Opening>,
}

impl From<String> for Route {
    fn from(addr: String) -> Self {
        Self { addr, opening: None }
    }
}

impl Route {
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
                    let tunnel = lanternpost_dial::tunnel::open(proxies, &self.addr).await?;
                    return handshake(Box::new(tunnel)).await;
                }
                lanternpost_dial::connect(proxies, &self.addr, |tcp| handshake(Box::new(tcp))).await
            }
            #[cfg(target_family = "wasm")]
            None => Err(io::ErrorKind::Unsupported.into()),
        }
    }
}
