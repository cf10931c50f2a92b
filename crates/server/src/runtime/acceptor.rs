//! TLS handshakes that stay useful in a storm.
//!
//! Served all at once, thousands of handshakes each get a little CPU, and all time out after their
//! work is spent. So devices take turns at the costly step. One whose turn is late, or who has gone,
//! costs nothing. Peers and operators have a line of their own, since anyone can claim to be one.
//!
//! Each kind of [`Ticket`] has a line, and the lines take turns. So an urgent device waits for a few
//! handshakes of the crowd's, and one that reads no word of waiting is not behind all that do.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost_crypto::Hash;
use lanternpost_edge::tls::{Tls, Tracked};
use lanternpost_wire::{Binding, Busy, Purpose};
use rustls::{Connection, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;

use super::socket::{Accepted, Socket};
use super::sources::{LINES, Share};
use super::waiting_room::{Hello, Reach, Ticket, WaitingRoom};
use crate::pki::Keys;

/// Well within the time that a device gives a node that says nothing.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const FLIGHT_BYTES: usize = 1024;

pub(super) struct Acceptor {
    config: Arc<ServerConfig>,
    for_devices: Arc<ServerConfig>,
    keys: Arc<Keys>,
    turns: Semaphore,
    /// The one turn of those who say that they are peers or operators.
    peer_turn: Semaphore,
    /// The front of each line.
    lines: [Semaphore; LINES],
    urgent_line: Semaphore,
    room: Arc<WaitingRoom>,
}

/// How far the acceptor has taken a connection.
#[expect(clippy::large_enum_variant, reason = "it is only returned")]
pub(super) enum Shaken<T> {
    /// A device that needs no upgrade by HTTP, with what admitted it. Its last flight brings its first
    /// calls, so it is left to a worker, and this thread is woken only once.
    Device((Socket, Tls), T),
    Other(Box<Accepted>),
}

impl Acceptor {
    pub fn new(keys: &Arc<Keys>, threads: usize, room: Arc<WaitingRoom>) -> Result<Self> {
        Ok(Self {
            config: keys.server_config()?,
            for_devices: keys.config_for_devices()?,
            keys: keys.clone(),
            turns: Semaphore::new(threads),
            peer_turn: Semaphore::new(1),
            lines: [threads; LINES].map(Semaphore::new),
            urgent_line: Semaphore::new(threads),
            room,
        })
    }

    /// The binding for a device whose TLS library has no exporter. The challenge ties it to one
    /// connection, and the certificate to one node, so no other node can pass a sign-in on.
    pub fn binding(&self, challenge: &[u8]) -> Binding {
        Hash::of("lanternpost 1 challenge binding", &[&self.keys.certificate(), challenge]).0
    }

    /// A device first waits for a turn of its address's `share`, so that addresses take turns too.
    /// Before that, one that will skip the upgrade by HTTP awaits `admit`, its last chance of a refusal.
    /// It gets a `ticket` here, unless it has had to wait already.
    pub async fn accept<T, F: Future<Output = Result<T>>>(
        &self,
        socket: Socket,
        (share, ticket): (&Share, &mut Option<Ticket>),
        admit: impl FnOnce(Purpose) -> F,
    ) -> Result<Shaken<T>> {
        let socket = Tracked::new(socket);
        let mut start =
            LazyConfigAcceptor::new(rustls::server::Acceptor::default(), socket).await?;
        let hello = Hello::of(&start.client_hello());
        let ticket = match ticket {
            Some(ticket) => ticket,
            None => {
                ticket.insert(self.room.enter(&mut start.io, (hello, share), Reach::Inside).await?)
            }
        };
        let purpose = match hello.purpose {
            Purpose::Urgent if !ticket.is_urgent() => Purpose::Usual,
            purpose => purpose,
        };
        let admitted = if hello.skips_upgrade { Some(admit(purpose).await?) } else { None };
        let in_line = async |line: usize| {
            let front = (share.turns[line].acquire().await, self.lines[line].acquire().await);
            (Some(front), self.turns.acquire().await)
        };
        let turn = match ticket {
            _ if hello.is_ours => (None, self.peer_turn.acquire().await),
            Ticket::Urgent { .. } => {
                let _front = self.urgent_line.acquire().await;
                (None, self.turns.acquire().await)
            }
            Ticket::Place(place) => {
                let line = if hello.purpose > Purpose::Usual { 2 } else { 1 };
                place.hold(&mut start.io, in_line(line)).await?
            }
            Ticket::Plain => {
                timeout(LONGEST_WAIT, in_line(0)).await.context("too many are connecting")?
            }
        };
        let last_word = ticket.begin_turn();
        // Those who have come meanwhile join the line.
        tokio::task::yield_now().await;
        ensure!(!start.io.socket.has_hung_up(), "it hung up before its turn");
        // The key exchange and the signature happen here, before anything is awaited.
        let Some(admitted) = admitted else {
            let finishing = Box::pin(start.into_stream(self.config.clone()));
            drop(turn);
            return Ok(Shaken::Other(Box::new(finishing.await?)));
        };
        let (begun, mut socket) =
            (start.accepted.into_connection(self.for_devices.clone()), start.io);
        drop(turn);
        let connection = match begun {
            Ok(connection) => answer_hello(connection.into(), last_word, &mut socket).await?,
            Err((error, mut alert)) => {
                let mut bytes = Vec::new();
                alert.write_all(&mut bytes)?;
                socket.write_all(&bytes).await?;
                return Err(error.into());
            }
        };
        Ok(Shaken::Device(Tls::finishing(connection, socket), admitted))
    }
}

/// Sends the server's flight. A client that has offered no fit key has to say hello again first.
async fn answer_hello(
    mut connection: Connection,
    mut word: Option<Busy>,
    socket: &mut Tracked<Socket>,
) -> Result<Connection> {
    loop {
        let mut bytes = Vec::with_capacity(FLIGHT_BYTES);
        bytes.extend(word.take().into_iter().flat_map(Busy::to_bytes));
        while connection.wants_write() {
            connection.write_tls(&mut bytes)?;
        }
        socket.write_all(&bytes).await?;
        if connection.negotiated_key_exchange_group().is_some() {
            return Ok(connection);
        }
        bytes.clear();
        ensure!(socket.read_buf(&mut bytes).await? > 0, "it hung up before its second hello");
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            ensure!(connection.read_tls(&mut rest)? > 0, "it has ended its handshake");
            connection.process_new_packets()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_node::HandshakeQueue;
    use lanternpost_wire::{AuthorityKey, BUSY_PROTOCOL, Certified, DEVICE_PROTOCOL};
    use rustls::NamedGroup;
    use rustls::crypto::{ActiveKeyExchange, SharedSecret, SupportedKxGroup};
    use tokio::net::{TcpListener, TcpStream};
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::pki::{Authority, CONTROL_PROTOCOL, PEER_PROTOCOL, node_name};
    use crate::runtime::sources::Sources;
    use crate::runtime::waiting_room::PutOff;

    fn acceptor(places: usize) -> (Acceptor, Arc<Keys>) {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(dir.path()).unwrap();
        let credentials =
            authority.issue_node(Certified { id: 1, era: Some(0) }).and_then(Keys::new).unwrap();
        (Acceptor::new(&credentials, 1, WaitingRoom::new(places, 0)).unwrap(), credentials)
    }

    /// A client's socket, and the serving of its other end.
    async fn connect(acceptor: &Acceptor) -> (TcpStream, impl Future<Output = Result<()>>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (accepted, from) = listener.accept().await.unwrap();
        let serving = async move {
            let source = Sources::new(1, 1).enter(from.ip());
            acceptor
                .accept(accepted.into(), (&source.share, &mut None), |_| async { Ok(()) })
                .await
                .map(drop)
        };
        (socket, serving)
    }

    async fn shake(acceptor: &Acceptor, credentials: &Arc<Keys>, protocol: &[u8]) {
        let (socket, serving) = connect(acceptor).await;
        let connector = TlsConnector::from(credentials.client_config(protocol).unwrap());
        tokio::join!(serving, connector.connect(node_name(), socket)).0.unwrap();
    }

    #[tokio::test]
    async fn those_who_claim_to_be_peers_or_operators_take_turns_apart_from_devices() {
        let (acceptor, credentials) = acceptor(1);
        let shake = |protocol| shake(&acceptor, &credentials, protocol);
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

    #[tokio::test]
    async fn a_worker_can_end_a_devices_handshake_whichever_key_it_offers_first_and_it_then_shrinks()
     {
        let (acceptor, credentials) = acceptor(1);
        let key = credentials.credentials().operator_key().unwrap();
        let lanternpost_crypto::OperatorKey::P256(key) = key else { panic!("it is P-256") };
        for is_asked_again in [false, true] {
            let mut config = lanternpost_pin::trust(AuthorityKey(key), &[DEVICE_PROTOCOL]);
            if is_asked_again {
                let mut provider = Arc::unwrap_or_clone(config.crypto_provider().clone());
                provider.kx_groups.insert(0, &Unknown);
                let roots = crate::pki::roots(&credentials.credentials().authority).unwrap();
                let other = rustls::ClientConfig::builder_with_provider(provider.into());
                let other = other.with_safe_default_protocol_versions().unwrap();
                config = other.with_root_certificates(roots).with_no_client_auth();
                config.alpn_protocols = vec![DEVICE_PROTOCOL.into()];
            }
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (accepted, from) = listener.accept().await.unwrap();
            let share = Sources::new(1, 1).enter(from.ip()).share.clone();
            let accepted = Socket::Unwatched(accepted.into_std().unwrap());
            let mut ticket = None;
            let (shaken, device) = tokio::join!(
                acceptor.accept(accepted, (&share, &mut ticket), |_| async { Ok(()) }),
                TlsConnector::from(Arc::new(config)).connect(node_name(), socket)
            );
            let Ok(Shaken::Device((mut socket, mut tls), ())) = shaken else { panic!("no device") };
            assert_eq!(tls.finish(b"label").unwrap(), None);
            let (mut device, mut plaintext, mut binding) = (device.unwrap(), Vec::new(), None);
            device.write_all(b"a call").await.unwrap();
            while plaintext.is_empty() {
                let mut read = Vec::new();
                socket.read_buf(&mut read).await.unwrap();
                tls.open(&mut read, &mut plaintext).unwrap();
                binding = binding.or(tls.finish(b"label").unwrap());
            }
            let own = device.get_ref().1.export_keying_material([0; 32], b"label", None);
            assert_eq!((binding, &plaintext[..]), (own.ok(), &b"a call"[..]));
            assert!(tls.has_shrunk());
        }
    }

    /// A key exchange that no node has.
    #[derive(Debug)]
    struct Unknown;

    impl SupportedKxGroup for Unknown {
        fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, rustls::Error> {
            Ok(Box::new(Self))
        }

        fn name(&self) -> NamedGroup {
            NamedGroup::X448
        }
    }

    impl ActiveKeyExchange for Unknown {
        fn complete(self: Box<Self>, _: &[u8]) -> Result<SharedSecret, rustls::Error> {
            Err(rustls::Error::DecryptError)
        }

        fn pub_key(&self) -> &[u8] {
            &[1; 56]
        }

        fn group(&self) -> NamedGroup {
            NamedGroup::X448
        }
    }

    #[tokio::test]
    async fn a_device_keeps_its_place_the_next_is_put_off_and_one_of_an_earlier_release_gets_in() {
        let (acceptor, credentials) = acceptor(1);
        let mut config = credentials.client_config(DEVICE_PROTOCOL).unwrap();
        Arc::make_mut(&mut config).alpn_protocols.push(BUSY_PROTOCOL.into());
        let hello = async |socket: &mut TcpStream| {
            let (name, mut bytes) = (node_name(), Vec::new());
            rustls::ClientConnection::new(config.clone(), name)
                .unwrap()
                .write_tls(&mut bytes)
                .unwrap();
            socket.write_all(&bytes).await.unwrap();
        };
        let stalled = acceptor.lines[1].acquire().await;
        let (mut first, serving) = connect(&acceptor).await;
        let others = async {
            let mut word = [0; 3];
            hello(&mut first).await;
            first.read_exact(&mut word).await.unwrap();
            assert_eq!(word, Busy { wait_ms: HandshakeQueue::WORD_MS }.to_bytes());

            let ((mut second, serving), mut said) = (connect(&acceptor).await, Vec::new());
            hello(&mut second).await;
            assert!(serving.await.unwrap_err().is::<PutOff>());
            second.read_to_end(&mut said).await.unwrap();
            assert!(Busy::from_bytes(said.try_into().unwrap()).wait_ms >= 1_000);

            shake(&acceptor, &credentials, DEVICE_PROTOCOL).await;
            drop(stalled);
            while word[0] == Busy::MARK {
                first.read_exact(&mut word).await.unwrap();
            }
            assert_eq!(word[0], u8::from(rustls::ContentType::Handshake));
        };
        tokio::select! {
            Err(why) = serving => panic!("it has lost its place: {why:?}"),
            () = others => {}
        }
    }
}
