//! Shares the handshakes among the addresses that connect.
//!
//! No rate tells a flood from a crowd behind one address, so none is set. An address only can't take
//! every place: past its share its connections wait in a line of their own, and others pass them.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanternpost_wire::network;
use tokio::sync::Semaphore;

/// How many handshakes an address may have whatever busier ones do. A peer's link takes two.
const RESERVED: usize = 4;
/// How many urgent ones it may have besides.
pub(super) const URGENT_EACH: usize = 4;

/// The lines in which addresses take turns: for those who read no word of waiting, the usual one, and the hurried.
pub(super) const LINES: usize = 3;

pub(super) struct Sources {
    pub places_each: usize,
    surplus: AtomicUsize,
    turns_each: usize,
    by_address: Mutex<HashMap<IpAddr, (usize, Arc<Share>)>>,
}

/// What one address may hold at once.
pub(super) struct Share {
    pub address: IpAddr,
    /// Places for handshakes.
    pub places: Arc<Semaphore>,
    /// Those of them for which it does not compete with other addresses.
    pub reserved: Arc<Semaphore>,
    /// Its part of the reserve for urgent handshakes.
    pub urgent: Arc<Semaphore>,
    /// Places in each line for the costly step of a handshake.
    pub turns: [Semaphore; LINES],
}

/// One connection's claim on its address's [`Share`], which is forgotten with the last of them.
pub(super) struct Source {
    pub share: Arc<Share>,
    /// How many connections from the address had not yet finished their handshakes when it came.
    pub ahead: usize,
    sources: Arc<Sources>,
}

impl Sources {
    pub fn new(places_each: usize, turns_each: usize) -> Arc<Self> {
        Arc::new(Self {
            places_each: places_each.max(1),
            surplus: AtomicUsize::new(0),
            turns_each,
            by_address: Mutex::default(),
        })
    }

    pub fn enter(self: &Arc<Self>, address: IpAddr) -> Source {
        let address = network(address);
        let mut all = self.all();
        let (count, share) = all.entry(address).or_insert_with(|| {
            let [places, reserved, urgent] =
                [self.places_each, RESERVED, URGENT_EACH].map(Semaphore::new).map(Arc::new);
            let turns = [self.turns_each; LINES].map(Semaphore::new);
            (0, Arc::new(Share { address, places, reserved, urgent, turns }))
        });
        *count += 1;
        let source = Source { share: share.clone(), ahead: *count - 1, sources: self.clone() };
        self.surplus.fetch_add(source.is_surplus().into(), Relaxed);
        source
    }

    /// How many connections, of all addresses, are [surplus](Source::is_surplus).
    pub fn surplus(&self) -> usize {
        self.surplus.load(Relaxed)
    }

    fn all(&self) -> MutexGuard<'_, HashMap<IpAddr, (usize, Arc<Share>)>> {
        self.by_address.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Source {
    /// Whether its address had used its reserved places when it came.
    pub fn is_surplus(&self) -> bool {
        self.ahead >= RESERVED.min(self.sources.places_each)
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        self.sources.surplus.fetch_sub(self.is_surplus().into(), Relaxed);
        let mut all = self.sources.all();
        if let Some((count, _)) = all.get_mut(&self.share.address) {
            *count -= 1;
            if *count == 0 {
                all.remove(&self.share.address);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_host_is_one_source_until_its_last_connection_goes() {
        let sources = Sources::new(1, 1);
        let addresses = [
            "fd00::1",
            "fd00::2:1",
            "fd00:0:0:1::1",
            "10.0.0.1",
            "::ffff:10.0.0.1",
            "::ffff:10.0.0.2",
        ];
        let entered = addresses.map(|address| sources.enter(address.parse().unwrap()));
        assert_eq!(entered.each_ref().map(|source| source.ahead), [0, 1, 0, 0, 1, 0]);
        drop(entered);
        assert!(sources.all().is_empty());
    }
}
