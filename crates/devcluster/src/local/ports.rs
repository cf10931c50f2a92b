//! Loopback ports that stay a cluster's own while its nodes are down.
//!
//! They lie below the range that systems give to outgoing connections. Local clusters keep out of
//! each other's way by holding the UDP port of the same number.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result};
use socket2::{Domain, SockRef, Socket, Type};

const RANGE: std::ops::Range<u16> = 10_000..16_000;
const TRIES: usize = 1_000;

/// Claims on loopback ports. No local cluster picks a port while a claim on it is held.
#[derive(Default)]
pub struct Ports(Vec<UdpSocket>);

impl Ports {
    /// Claims the addresses of these nodes, beside whoever still holds them for the same cluster.
    pub fn of(nodes: &[super::LocalNode]) -> Self {
        Self(nodes.iter().flat_map(|node| [&node.addr, &node.http]).flat_map(|a| join(a)).collect())
    }

    /// Claims an address that the cluster has had before.
    pub(crate) fn hold(&mut self, addr: SocketAddr) {
        self.0.extend(join(&addr.to_string()));
    }

    /// Claims a free address.
    pub fn take(&mut self) -> Result<String> {
        self.take_row(1)
    }

    /// Claims a free address and the next port, where `node join` puts a node's metrics.
    pub fn take_pair(&mut self) -> Result<String> {
        self.take_row(2)
    }

    fn take_row(&mut self, count: u16) -> Result<String> {
        let row = |_| {
            let first = rand::random_range(RANGE);
            (first..first + count).map(claim).collect::<Result<Vec<_>>>().ok()
        };
        let claims = (0..TRIES).find_map(row).context("no loopback port is free")?;
        let addr = claims[0].local_addr()?.to_string();
        self.0.extend(claims);
        Ok(addr)
    }
}

/// Fails if anyone has the port. Only once it is bound does the claim let others [`join`] it.
fn claim(port: u16) -> Result<UdpSocket> {
    let claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
    SockRef::from(&claim).set_reuse_address(true)?;
    Ok(claim)
}

fn join(addr: &str) -> Result<UdpSocket> {
    let claim = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    claim.set_reuse_address(true)?;
    claim.bind(&addr.parse::<SocketAddr>()?.into())?;
    Ok(claim.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_passes_to_its_next_holder_with_no_gap() -> Result<()> {
        let mut first = Ports::default();
        let addr = first.take()?;
        let port = addr.parse::<SocketAddr>()?.port();
        assert!(claim(port).is_err());
        let _second = join(&addr)?;
        drop(first);
        assert!(claim(port).is_err());
        Ok(())
    }
}
