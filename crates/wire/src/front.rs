//! How devices reach nodes through a front, and how a front tells a node who is calling.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};
use std::str::FromStr;

use lanternpost_crypto::Hash;
use subtle::ConstantTimeEq;
use thiserror::Error;

use crate::{Binding, NodeAddress, NodeId};

/// A front's WebSocket to a node is here, followed by the node's number.
pub const TUNNEL_PATH: &str = "/tunnel/";
/// The longest message in a tunnel.
pub const MAX_TUNNEL_MESSAGE_BYTES: usize = 64 * 1024;
/// No node has this number, and a front takes a number that it doesn't know to any current node.
pub const ANY_NODE: NodeId = 0;
/// Where a node gives a front its [`NodeList`](crate::NodeList), as JSON.
pub const NODE_LIST_PATH: &str = "/nodes";

/// A front offers this in TLS (ALPN) for a link that carries many devices. A node of 0.5.0 passes over it.
pub const LINK_PROTOCOL: &[u8] = b"lanternpost-front/1";

/// An `https` or `http` address, perhaps with a path, and with no closing slash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WebAddress(String);

/// A text is no [`WebAddress`].
#[derive(Clone, Copy, Debug, Error)]
#[error("give an address such as https://chat.example.org")]
pub struct NotAWebAddress;

impl WebAddress {
    /// The address of the front's tunnel to `node`.
    pub fn tunnel_to(&self, node: NodeId) -> NodeAddress {
        NodeAddress {
            id: node,
            addr: format!("{}{TUNNEL_PATH}{node}", self.0.replacen("http", "ws", 1)),
        }
    }

    /// Whether it is below the root of its host.
    pub fn has_path(&self) -> bool {
        self.0.split('/').nth(3).is_some()
    }

    /// The scheme, host and port of its tunnels.
    pub fn tunnel_origin(&self) -> String {
        self.0.splitn(4, '/').take(3).collect::<Vec<_>>().join("/").replacen("http", "ws", 1)
    }
}

impl FromStr for WebAddress {
    type Err = NotAWebAddress;

    fn from_str(text: &str) -> Result<Self, NotAWebAddress> {
        // The address goes into a page and its content policy, where other signs have a meaning.
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._~%:/[]".contains(c);
        let uri = Some(text.trim()).filter(|it| it.chars().all(is_plain));
        let uri: http::Uri = uri.and_then(|it| it.parse().ok()).ok_or(NotAWebAddress)?;
        match (uri.scheme_str(), uri.authority()) {
            (Some(scheme @ ("https" | "http")), Some(host)) => {
                let (host, path) = (host.as_str().to_lowercase(), uri.path().trim_end_matches('/'));
                Ok(Self(format!("{scheme}://{host}{path}")))
            }
            _ => Err(NotAWebAddress),
        }
    }
}

impl fmt::Display for WebAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl NodeAddress {
    /// The front, if this is the address of a tunnel.
    pub fn front(&self) -> Option<WebAddress> {
        let (front, _) = self.addr.strip_prefix("ws")?.rsplit_once(TUNNEL_PATH)?;
        format!("http{front}").parse().ok()
    }
}

/// What keeps a device from opening a tunnel at a front that answers.
#[derive(Clone, Debug, Error)]
pub enum FrontFault {
    /// Its own certificate was refused.
    #[error(
        "this system does not trust the front's certificate ({0}); check the network and the clock, or name its authority in SSL_CERT_FILE"
    )]
    Untrusted(String),
    /// The request for a WebSocket got this HTTP status, which is no passing fault.
    #[error(
        "the front's address answers HTTP {0} in place of a WebSocket; check the link, and that any proxy or balancer passes WebSockets on"
    )]
    NoWebSocket(u16),
}

/// On whose behalf a front connects to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnBehalf {
    /// Its own, to ask for the list of nodes.
    OfItself,
    /// That of whoever calls from this address.
    Of(IpAddr),
}

/// What a front sends a node ahead of TLS: a mark, the caller's address and a MAC.
pub type Preamble = [u8; 52];
/// No TLS record starts as this does.
pub const PREAMBLE_MARK: [u8; 4] = *b"LPF1";

/// The secret by which nodes know a front's word. It gives no access to any data.
#[derive(Clone)]
pub struct FrontKey(pub [u8; 32]);

impl FrontKey {
    /// Derives it from the secret that the operator and the nodes share.
    pub fn of_cluster(secret: &[u8; 32]) -> Self {
        Self(Hash::of("lanternpost 1 front key", &[secret]).0)
    }

    /// The preamble that says `who`.
    pub fn vouch(&self, who: OnBehalf) -> Preamble {
        let address = match who {
            OnBehalf::OfItself => Ipv6Addr::UNSPECIFIED,
            OnBehalf::Of(IpAddr::V4(address)) => address.to_ipv6_mapped(),
            OnBehalf::Of(IpAddr::V6(address)) if address.is_unspecified() => Ipv6Addr::LOCALHOST,
            OnBehalf::Of(IpAddr::V6(address)) => address,
        };
        let mac = Hash::of("lanternpost 1 front preamble", &[&self.0, &address.octets()]);
        let bytes = [&PREAMBLE_MARK[..], &address.octets(), &mac.0].concat();
        std::array::from_fn(|i| bytes[i])
    }

    /// What a front sends first on the link with this `binding`. Unlike a preamble, it can't be replayed.
    pub fn prove(&self, binding: &Binding) -> [u8; 32] {
        Hash::of("lanternpost 1 front link", &[&self.0, binding]).0
    }

    /// Whether `proof` was made for that link, with this key.
    pub fn has_proved(&self, binding: &Binding, proof: &[u8; 32]) -> bool {
        self.prove(binding).ct_eq(proof).into()
    }

    /// What `preamble` says, if it was made with this key.
    pub fn check(&self, preamble: &Preamble) -> Option<OnBehalf> {
        let who = match Ipv6Addr::from(std::array::from_fn::<u8, 16, _>(|i| preamble[4 + i])) {
            Ipv6Addr::UNSPECIFIED => OnBehalf::OfItself,
            address => OnBehalf::Of(address.to_canonical()),
        };
        bool::from(self.vouch(who).ct_eq(preamble)).then_some(who)
    }
}

/// What counts as one caller. One IPv6 host has a whole /64 to choose from.
pub fn network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_preamble_holds_only_whole_and_under_its_own_key() {
        let key = FrontKey::of_cluster(&[1; 32]);
        let callers = ["192.0.2.7", "2001:db8::7"].map(|it| OnBehalf::Of(it.parse().unwrap()));
        for who in callers.into_iter().chain([OnBehalf::OfItself]) {
            let preamble = key.vouch(who);
            assert_eq!(key.check(&preamble), Some(who));
            assert_eq!(FrontKey::of_cluster(&[2; 32]).check(&preamble), None);
            for at in 0..preamble.len() {
                let mut changed = preamble;
                changed[at] ^= 1;
                assert_eq!(key.check(&changed), None);
            }
        }
        let nowhere = key.vouch(OnBehalf::Of(Ipv6Addr::UNSPECIFIED.into()));
        assert_ne!(key.check(&nowhere), Some(OnBehalf::OfItself));
    }

    #[test]
    fn a_tunnels_address_names_its_front() {
        for text in ["https://chat.example.org/tunnel/x", "http://[::1]:8080"] {
            let front: WebAddress = text.parse().unwrap();
            assert_eq!(front.tunnel_to(7).front(), Some(front));
        }
        assert_eq!(NodeAddress { id: 1, addr: "wss.example.org:7400".into() }.front(), None);
        for bad in
            ["chat.example.org", "ftp://a", "https://a;script-src", "https://u@a", "https://"]
        {
            assert!(bad.parse::<WebAddress>().is_err(), "{bad}");
        }
    }
}
