//! TLS handshakes that stay useful in a storm.
//!
//! Served all at once, thousands of handshakes each get a little CPU, and all time out after their
//! work is spent. So devices take turns at the costly step. One whose turn is late, or who has gone,
//! costs nothing. Peers and operators have a line of their own, since anyone can claim to be one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost_crypto::Hash;
use lanternpost_edge::tls::Tracked;
use lanternpost_wire::{Binding, DEVICE_PROTOCOL, LINK_PROTOCOL, STANDBY_PROTOCOL};
use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;

use super::socket::{Accepted, Socket};
use crate::pki::{CONTROL_PROTOCOL, Credentials, FILES_PROTOCOL, PEER_PROTOCOL};

/// Well within the time that a device gives a node.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

pub(super) struct Acceptor {
    config: Arc<ServerConfig>,
    certificate: CertificateDer<'static>,
    turns: Semaphore,
    /// The one turn of those who say that they are peers or operators.
    peer_turn: Semaphore,
}

impl Acceptor {
    pub fn new(credentials: &Credentials, threads: usize) -> Result<Self> {
        let (config, certificate) = (credentials.server_config()?, credentials.certificate()?);
        Ok(Self {
            config,
            certificate,
            turns: Semaphore::new(threads),
            peer_turn: Semaphore::new(1),
        })
    }

    /// The binding for a device whose TLS library has no exporter. The challenge ties it to one
    /// connection, and the certificate to one node, so no other node can pass a sign-in on.
    pub fn binding(&self, challenge: &[u8]) -> Binding {
        Hash::of("lanternpost 1 challenge binding", &[&self.certificate, challenge]).0
    }

    /// A device first waits for one of its address's `own_turns`, so that addresses take turns too.
    /// Before that, one that will skip the upgrade by HTTP awaits `admit`, its last chance of a refusal.
    /// That is told whether the connection says that it is only a standby.
    pub async fn accept<T, F: Future<Output = Result<T>>>(
        &self,
        socket: Socket,
        own_turns: &Semaphore,
        admit: impl FnOnce(bool) -> F,
    ) -> Result<(Accepted, Option<T>)> {
        let socket = Tracked::new(socket);
        let start = LazyConfigAcceptor::new(rustls::server::Acceptor::default(), socket).await?;
        let offers = |wanted| {
            start.client_hello().alpn().is_some_and(|mut offered| offered.any(|it| it == wanted))
        };
        let is_ours = [PEER_PROTOCOL, FILES_PROTOCOL, CONTROL_PROTOCOL, LINK_PROTOCOL]
            .into_iter()
            .any(offers);
        let skips_upgrade = !is_ours && offers(DEVICE_PROTOCOL);
        let is_standby = offers(STANDBY_PROTOCOL);
        let admitted = if skips_upgrade { Some(admit(is_standby).await?) } else { None };
        let turn = if is_ours {
            (None, self.peer_turn.acquire().await)
        } else {
            let both = async { (Some(own_turns.acquire().await), self.turns.acquire().await) };
            timeout(LONGEST_WAIT, both).await.context("too many are connecting")?
        };
        // Handshakes that are further on go first, and the socket's state is brought up to date.
        tokio::task::yield_now().await;
        ensure!(!start.io.socket.has_hung_up().await?, "it hung up before its turn");
        // The key exchange and the signature happen here, before anything is awaited.
        let finishing = start.into_stream(self.config.clone());
        drop(turn);
        Ok((finishing.await?, admitted))
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_wire::Certified;
    use tokio::net::{TcpListener, TcpStream};
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::pki::{Authority, Holder};

    #[tokio::test]
    async fn those_who_claim_to_be_peers_or_operators_take_turns_apart_from_devices() {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(dir.path()).unwrap();
        let credentials = authority.issue_node(Certified { id: 1, era: Some(0) }).unwrap();
        let acceptor = Acceptor::new(&credentials, 1).unwrap();
        let shake = async |protocol| {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let connector = TlsConnector::from(credentials.client_config(protocol).unwrap());
            let (own_turns, accepted) = (Semaphore::new(1), listener.accept().await.unwrap().0);
            let (served, _client) = tokio::join!(
                acceptor.accept(accepted.into(), &own_turns, |_| async { Ok(()) }),
                connector.connect(Holder::AnyNode.name(), socket)
            );
            served.unwrap();
        };
        for protocol in [PEER_PROTOCOL, CONTROL_PROTOCOL] {
            let taken = acceptor.peer_turn.acquire().await;
            let mut waiting = std::pin::pin!(shake(protocol));
            tokio::select! {
                () = &mut waiting => panic!("it did not wait for its turn"),
                () = async { for _ in 0..5 { shake(DEVICE_PROTOCOL).await } } => drop(taken),
            }
            waiting.await;
        }
    }
}
