//! TLS handshakes that stay useful in a storm.
//!
//! Served all at once, thousands of handshakes each get a little CPU, and all time out after their
//! work is spent. So devices take turns at the costly step. One whose turn is late, or who has gone,
//! costs nothing. Peers and operators don't queue.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::ServerConfig;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::pki::{CONTROL_PROTOCOL, PEER_PROTOCOL};

/// Well within the time that a device gives a node.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

pub(super) struct Acceptor {
    config: Arc<ServerConfig>,
    turns: Semaphore,
}

impl Acceptor {
    pub fn new(config: Arc<ServerConfig>, threads: usize) -> Self {
        Self { config, turns: Semaphore::new(threads) }
    }

    pub async fn accept(&self, socket: TcpStream) -> Result<TlsStream<TcpStream>> {
        let start = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), socket).await?;
        let is_ours = |protocol| [PEER_PROTOCOL, CONTROL_PROTOCOL].contains(&protocol);
        let mut turn = None;
        if !start.client_hello().alpn().is_some_and(|mut offered| offered.any(is_ours)) {
            turn = Some(
                timeout(LONGEST_WAIT, self.turns.acquire())
                    .await
                    .context("too many are connecting")??,
            );
            // Handshakes that are further on go first, and the socket's state is brought up to date.
            tokio::task::yield_now().await;
            let ready =
                timeout(Duration::ZERO, start.io.ready(Interest::READABLE | Interest::WRITABLE))
                    .await;
            ensure!(!ready??.is_read_closed(), "it hung up before its turn");
        }
        // The key exchange and the signature happen here, before anything is awaited.
        let finishing = start.into_stream(self.config.clone());
        drop(turn);
        Ok(finishing.await?)
    }
}
