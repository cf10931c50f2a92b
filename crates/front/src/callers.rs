//! Who is calling, and how many connections each may hold.
//!
//! No fixed number tells a flood from a crowd behind one address. So an address may take a place only
//! while it holds fewer than are free. One address gets half at most, and `n` leave one part in `n + 1`.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hyper::HeaderMap;
use ipnet::IpNet;
use lanternpost_wire::network;
use prometheus_client::metrics::counter::Counter;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Open files that callers can't take.
const RESERVED_FILES: u64 = 256;
const MOST_CONNECTIONS: u64 = 100_000;

pub(crate) struct Callers {
    balancers: Vec<IpNet>,
    held: Mutex<Held>,
    pub turned_away: Counter,
}

struct Held {
    free: usize,
    by_network: HashMap<IpAddr, usize>,
}

/// What a connection holds until it closes.
pub(crate) struct Place {
    callers: Arc<Callers>,
    /// Whose share it counts against. A balancer's connection has no one's until it is a tunnel.
    network: Option<IpAddr>,
    is_connection: bool,
}

/// How many connections this process has files for, once it has raised its limit.
pub(crate) fn capacity() -> usize {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).ok();
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    files.saturating_sub(RESERVED_FILES).max(files / 2).min(MOST_CONNECTIONS) as usize
}

impl Callers {
    pub fn new(capacity: usize, balancers: Vec<IpNet>) -> Arc<Self> {
        let held = Held { free: capacity, by_network: HashMap::new() };
        Arc::new(Self { balancers, held: Mutex::new(held), turned_away: Counter::default() })
    }

    pub fn free(&self) -> usize {
        self.held().free
    }

    /// A place for a new connection, if there is one for that address.
    pub fn admit(self: &Arc<Self>, from: IpAddr) -> Option<Place> {
        self.take((!self.is_balancer(from)).then_some(from), true)
    }

    /// A place for a tunnel's own socket to a node that takes no link.
    pub fn take_file(self: &Arc<Self>) -> Option<Place> {
        self.take(None, true)
    }

    /// Counts a balancer's connection against the share of the `caller` whose tunnel it becomes.
    pub fn charge(self: &Arc<Self>, connection: &Place, caller: IpAddr) -> Option<Place> {
        self.take(connection.network.is_none().then_some(caller), false)
    }

    fn take(self: &Arc<Self>, address: Option<IpAddr>, is_connection: bool) -> Option<Place> {
        let (mut held, network) = (self.held(), address.map(network));
        let has = network.and_then(|it| held.by_network.get(&it)).copied().unwrap_or(0);
        if has >= held.free + usize::from(!is_connection) {
            self.turned_away.inc();
            return None;
        }
        held.free -= usize::from(is_connection);
        held.by_network.extend(network.map(|it| (it, has + 1)));
        Some(Place { callers: self.clone(), network, is_connection })
    }

    /// Each balancer appends the address that it saw. All before the last stranger is a caller's claim.
    pub fn behind(&self, from: IpAddr, headers: &HeaderMap) -> IpAddr {
        let lines = headers.get_all("x-forwarded-for").into_iter();
        let mut hops = lines.flat_map(|line| line.as_bytes().split(|&it| it == b',')).rev();
        let mut caller = from;
        while self.is_balancer(caller)
            && let Some(hop) = hops.next().and_then(address_in)
        {
            caller = hop;
        }
        caller
    }

    fn is_balancer(&self, address: IpAddr) -> bool {
        self.balancers.iter().any(|it| it.contains(&address))
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Some balancers give the port too.
fn address_in(hop: &[u8]) -> Option<IpAddr> {
    let hop = str::from_utf8(hop).ok()?.trim();
    let address = hop.parse().or_else(|_| hop.parse().map(|it: SocketAddr| it.ip()));
    Some(address.ok()?.to_canonical())
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut held = self.callers.held();
        held.free += usize::from(self.is_connection);
        if let Some(network) = self.network
            && let Some(count @ 2..) = held.by_network.remove(&network)
        {
            held.by_network.insert(network, count - 1);
        }
    }
}

/// Only a proxy on this machine can bring callers from elsewhere to a front on loopback, and it may
/// call from any loopback address.
pub(crate) fn local_balancers(listen: IpAddr) -> impl Iterator<Item = IpNet> {
    let v4 = IpNet::new_assert([127, 0, 0, 0].into(), 8);
    let v6 = IpNet::new_assert(std::net::Ipv6Addr::LOCALHOST.into(), 128);
    [v4, v6].into_iter().filter(move |_| listen.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_front_on_loopback_believes_a_proxy_at_any_loopback_address() {
        let [proxy, caller] = [[127, 0, 0, 1], [192, 0, 2, 7]].map(IpAddr::from);
        let mut headers = HeaderMap::new();
        headers.insert("x-forwarded-for", "192.0.2.7".parse().unwrap());
        for (listen, seen) in [([127, 0, 0, 2], caller), ([0; 4], proxy)] {
            let callers = Callers::new(8, local_balancers(listen.into()).collect());
            assert_eq!(callers.behind(proxy, &headers), seen);
        }
    }

    fn ip(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    #[test]
    fn greedy_callers_leave_room_whether_or_not_they_come_through_a_balancer() {
        let callers = Callers::new(1000, vec!["10.0.0.0/8".parse().unwrap()]);
        let direct: Vec<_> =
            (0..1000).map_while(|host| callers.admit(ip(&format!("2001:db8::{host}")))).collect();
        let tunnel = |caller| {
            let connection = callers.admit(ip("10.0.0.1"))?;
            Some((callers.charge(&connection, ip(caller))?, connection))
        };
        let balanced: Vec<_> = std::iter::from_fn(|| tunnel("192.0.2.1")).collect();
        assert_eq!((direct.len(), balanced.len()), (500, 250));
        assert!(tunnel("192.0.2.2").is_some() && callers.admit(ip("192.0.2.3")).is_some());
        drop((direct, balanced));
        let held = callers.held();
        assert_eq!((held.free, held.by_network.len()), (1000, 0));
    }

    #[test]
    fn only_a_balancer_is_believed_about_a_callers_address() {
        let callers = Callers::new(1, vec!["10.0.0.0/8".parse().unwrap()]);
        for (from, lines, caller) in [
            ("192.0.2.1", &["198.51.100.1"][..], "192.0.2.1"),
            ("10.0.0.1", &["198.51.100.1, 192.0.2.1"], "192.0.2.1"),
            ("10.0.0.1", &["10.0.0.3", "192.0.2.1:5000,10.0.0.2"], "192.0.2.1"),
            ("10.0.0.1", &["198.51.100.1, unknown"], "10.0.0.1"),
            ("10.0.0.1", &[], "10.0.0.1"),
        ] {
            let header = |line: &&str| ("x-forwarded-for".parse().unwrap(), line.parse().unwrap());
            assert_eq!(callers.behind(ip(from), &lines.iter().map(header).collect()), ip(caller));
        }
    }
}
