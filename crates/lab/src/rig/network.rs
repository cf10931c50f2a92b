//! What lies between devices and a cluster: their addresses, and the fronts' one name.
//!
//! Nodes and fronts give each address only a share of their room, so a crowd from 127.0.0.1 would
//! measure that share.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use lanternpost_client::{Asides, ByteStream, Opening, Options, Transport};
use lanternpost_dial::tunnel;
use lanternpost_wire::{TUNNEL_PATH, WebAddress};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{ClientConfig, client::Resumption};

/// The fronts' public name. It is never looked up.
pub(super) const FRONT_NAME: &str = "front.lanternpost.invalid";

/// The way to a cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Network {
    /// Where the fronts listen, as `HOST:PORT`. With none, devices dial the nodes.
    pub(super) fronts: Vec<String>,
}

#[derive(Clone, Debug)]
struct Sockets {
    fronts: Arc<[SocketAddr]>,
    tls: Arc<ClientConfig>,
}

pub(super) fn front_address() -> Result<WebAddress> {
    Ok(format!("https://{FRONT_NAME}").parse()?)
}

fn resolve(front: &str) -> Result<SocketAddr> {
    let mut found = front.to_socket_addrs().with_context(|| format!("can't look up {front}"))?;
    found.find(SocketAddr::is_ipv4).with_context(|| format!("{front} has no IPv4 address"))
}

impl Network {
    /// Reads what a [`Rig`](super::Rig) or a user has written.
    pub fn read(path: &Path) -> Result<Self> {
        lanternpost_server::files::read_json(path)
    }

    /// A function that puts a device on this network. One that joins through a front knows only tunnels.
    pub fn way(&self) -> Result<impl Fn(Options) -> Options + use<>> {
        let mut tls = ClientConfig::builder_with_provider(tunnel::provider())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(crate::credulous::verifier())
            .with_no_client_auth();
        // Devices would share their tickets.
        tls.resumption = Resumption::disabled();
        let front = (!self.fronts.is_empty()).then(front_address).transpose()?;
        let fronts = self.fronts.iter().map(|front| resolve(front)).collect::<Result<_>>()?;
        let transport = Arc::new(Sockets { fronts, tls: tls.into() });
        Ok(move |mut options: Options| {
            if let Some((cluster, front)) = options.cluster.as_mut().zip(front.as_ref()) {
                cluster.nodes.iter_mut().for_each(|node| *node = front.tunnel_to(node.id));
            }
            Options { transport: Some(transport.clone()), ..options }
        })
    }
}

impl Transport for Sockets {
    fn open(&self, addr: &str) -> Opening {
        self.open_with_asides(addr, Asides::default())
    }

    fn open_with_asides(&self, addr: &str, asides: Asides) -> Opening {
        if addr.contains(TUNNEL_PATH) {
            return Box::pin(self.clone().tunnel(addr.to_owned(), asides));
        }
        let addr = resolve(addr).map_err(io::Error::other);
        Box::pin(async move { Ok(Box::new(connect(addr?).await?) as _) })
    }
}

impl Sockets {
    async fn tunnel(self, url: String, asides: Asides) -> io::Result<Box<dyn ByteStream>> {
        let name = ServerName::try_from(FRONT_NAME).map_err(io::Error::other)?;
        let socket = self.any_front().await?;
        let secured = TlsConnector::from(self.tls).connect(name, socket).await?;
        Ok(Box::new(tunnel::upgrade(&url, secured, asides).await?))
    }

    /// As a balancer with no health check does, it passes over a dead front but not over a frozen one.
    async fn any_front(&self) -> io::Result<TcpStream> {
        let mut fronts = self.fronts.to_vec();
        fronts.shuffle(&mut rand::rng());
        let mut outcome = Err(io::Error::other("there is no front"));
        while let Some(front) = fronts.pop().filter(|_| outcome.is_err()) {
            outcome = connect(front).await;
        }
        outcome
    }
}

/// A loopback address that no one else is likely to use. Only Linux has more than one.
pub(super) fn any_loopback() -> Ipv4Addr {
    match cfg!(target_os = "linux") {
        true => Ipv4Addr::from_bits(rand::random_range(0x7f01_0000..0x7fff_0000)),
        false => Ipv4Addr::LOCALHOST,
    }
}

async fn connect(to: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    if to.ip().is_loopback() {
        use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
        // A port that `bind` picks would be lost to every `connect` on the machine.
        setsockopt(&socket, IpBindAddressNoPort, &true)?;
        socket.bind((any_loopback(), 0).into())?;
    }
    socket.connect(to).await
}
