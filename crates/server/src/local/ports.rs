//! Loopback ports that stay a cluster's own while its nodes are down.
//!
//! They lie below the range that systems give to outgoing connections. Local clusters keep out of
//! each other's way by holding the UDP port of the same number.

use std::net::{TcpListener, UdpSocket};

use anyhow::{Context, Result};

const RANGE: std::ops::Range<u16> = 10_000..16_000;
const TRIES: usize = 1_000;

#[derive(Default)]
pub(super) struct Ports(Vec<UdpSocket>);

impl Ports {
    /// Claims again the addresses of a cluster that resumes.
    pub fn held<'a>(addrs: impl Iterator<Item = &'a String>) -> Self {
        Self(addrs.flat_map(UdpSocket::bind).collect())
    }

    /// Claims a free address.
    pub fn take(&mut self) -> Result<String> {
        let claim = |_| {
            let addr = format!("127.0.0.1:{}", rand::random_range(RANGE));
            let claim = UdpSocket::bind(&addr).ok()?;
            TcpListener::bind(&addr).is_ok().then_some((addr, claim))
        };
        let (addr, claim) = (0..TRIES).find_map(claim).context("no loopback port is free")?;
        self.0.push(claim);
        Ok(addr)
    }
}
