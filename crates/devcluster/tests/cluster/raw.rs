//! Connections that say just what a test wants them to.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;

use lanternpost_wire::{
    Answer, Call, Failure, FromNode, Request, SOCKET_PATH, TLS_SERVER_NAME, decode, encode,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tungstenite::{Message, WebSocket};

use crate::world::{Cluster, PATIENCE, read_cluster_file};

pub type Tls = StreamOwned<ClientConnection, TcpStream>;

pub fn tcp(addr: &str) -> TcpStream {
    patient(TcpStream::connect(addr).unwrap())
}

/// The same from a second loopback address.
pub fn tcp_from_elsewhere(addr: &str) -> TcpStream {
    use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, connect, socket_with};

    // The nodes that other tests start meanwhile must not inherit it.
    let socket =
        socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None).unwrap();
    bind(&socket, &SocketAddr::from(([127, 0, 0, 2], 0))).unwrap();
    connect(&socket, &addr.parse::<SocketAddr>().unwrap()).unwrap();
    patient(socket.into())
}

fn patient(socket: TcpStream) -> TcpStream {
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_write_timeout(Some(PATIENCE)).unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}

/// TLS to the first node, with the certificate in the folder `credentials`, if any.
/// Spaces in `protocol` separate several offers.
pub fn tls(cluster: &Cluster, protocol: &str, credentials: Option<&Path>) -> Tls {
    tls_over(tcp(&cluster.nodes()[0].addr), cluster, protocol, credentials)
}

fn tls_over(
    socket: TcpStream,
    cluster: &Cluster,
    protocol: &str,
    credentials: Option<&Path>,
) -> Tls {
    let mut roots = RootCertStore::empty();
    let authority = read_cluster_file(&cluster.cluster_file()).ca;
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
    #[allow(deprecated)]
    let builder = ClientConfig::builder().with_root_certificates(roots);
    let mut config = match credentials {
        None => builder.with_no_client_auth(),
        Some(dir) => {
            let cert = CertificateDer::from_pem_file(dir.join("tls.crt")).unwrap();
            builder
                .with_client_auth_cert(
                    vec![cert],
                    PrivateKeyDer::from_pem_file(dir.join("tls.key")).unwrap(),
                )
                .unwrap()
        }
    };
    config.alpn_protocols = protocol.split(' ').map(Vec::from).collect();
    let connection =
        ClientConnection::new(config.into(), TLS_SERVER_NAME.try_into().unwrap()).unwrap();
    StreamOwned::new(connection, socket)
}

/// Writes `request`, and returns all that comes back before the node hangs up.
pub fn exchange(mut stream: impl Read + Write, request: &[u8]) -> String {
    let mut answer = Vec::new();
    let ended = stream.write_all(request).and_then(|()| stream.read_to_end(&mut answer));
    assert!(
        !ended.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock),
        "the node never hung up"
    );
    String::from_utf8_lossy(&answer).into()
}

pub fn get(stream: impl Read + Write, path: &str) -> String {
    exchange(stream, format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes())
}

pub fn metric(cluster: &Cluster, name: &str) -> f64 {
    let page = get(tcp(&cluster.nodes()[0].http), "/metrics");
    page.lines()
        .find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))
        .unwrap()
        .parse()
        .unwrap()
}

/// A device's connection that has not signed in.
pub struct Guest {
    pub socket: WebSocket<Tls>,
    calls: u64,
}

impl Guest {
    pub fn try_connect(cluster: &Cluster) -> Result<Self, String> {
        Self::try_over(tcp(&cluster.nodes()[0].addr), cluster)
    }

    pub fn try_over(socket: TcpStream, cluster: &Cluster) -> Result<Self, String> {
        let config = tungstenite::protocol::WebSocketConfig::default().read_buffer_size(1024);
        let url = format!("wss://{TLS_SERVER_NAME}{SOCKET_PATH}");
        let opened = tungstenite::client::client_with_config(
            url,
            tls_over(socket, cluster, "http/1.1", None),
            Some(config),
        );
        opened.map(|(socket, _)| Self { socket, calls: 0 }).map_err(|error| error.to_string())
    }

    pub fn connect(cluster: &Cluster) -> Self {
        Self::try_connect(cluster).unwrap()
    }

    /// Returns the call's id, unless the node has hung up.
    pub fn send(&mut self, request: Request) -> Option<u64> {
        self.calls += 1;
        let sent = self.socket.send(Message::Binary(encode(&Call::new(self.calls, request))));
        sent.ok().map(|()| self.calls)
    }

    pub fn call(&mut self, request: Request) -> Result<Answer, Failure> {
        self.send(request).unwrap();
        match self.receive() {
            FromNode::Answer { id, result } if id == self.calls => result,
            other => panic!("not the answer: {other:?}"),
        }
    }

    pub fn receive(&mut self) -> FromNode {
        let mut messages = std::iter::repeat_with(|| self.socket.read().unwrap());
        decode(&messages.find(|it| !it.is_pong()).unwrap().into_data()).unwrap()
    }
}
