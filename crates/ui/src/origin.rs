//! The page's address, which no other user of the machine can have served before.
//!
//! Whoever has served an origin can leave a service worker there, to catch a later link's token.
//! A port that the user chooses is known to others, so it gets a new name at each start.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};

use tokio::net::{TcpListener, TcpSocket};

pub(crate) struct Origin {
    /// As a `Host` header has it.
    pub(crate) host: String,
    /// Browsers try IPv6 first for a name under `localhost`, so no one else may listen there.
    _reserved: Option<TcpSocket>,
}

impl Origin {
    /// Listens on loopback. Port 0 picks a free one.
    pub(crate) async fn bind(port: u16) -> io::Result<(Self, TcpListener)> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?;
        let (host, _reserved) = match port {
            0 => (listener.local_addr()?.to_string(), None),
            _ => (format!("{:016x}.localhost:{port}", rand::random::<u64>()), reserve(port)?),
        };
        Ok((Self { host, _reserved }, listener))
    }
}

/// `None` on a machine without IPv6.
fn reserve(port: u16) -> io::Result<Option<TcpSocket>> {
    let Ok(socket) = TcpSocket::new_v6() else { return Ok(None) };
    match socket.bind((Ipv6Addr::LOCALHOST, port).into()) {
        Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => Ok(None),
        bound => bound.map(|()| Some(socket)),
    }
}
