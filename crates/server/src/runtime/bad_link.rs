//! Acts out a slow, lossy or narrow network on what a node of a local cluster sends.
//!
//! Connections are TCP, so nothing is really dropped: a lost packet comes late, and holds up all
//! that follows it on its connection.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use lanternpost_node::{ConnId, Output, Priority};
use lanternpost_replica::NodeId;

use crate::faults::LinkFaults;

/// How soon a sender probes for a packet that it has lost once.
const PROBE: Duration = Duration::from_millis(10);
/// Linux's least retransmission timeout, which doubles at each further loss.
const TIMEOUT: Duration = Duration::from_millis(200);
const MAX_LOSSES: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Connection {
    Device(ConnId),
    Peer(NodeId),
    Bulk(NodeId),
}

/// When the link has sent all that it was given but for bulk frames, and when those too.
#[derive(Clone, Default)]
pub(super) struct Wire(Arc<Mutex<[Option<Instant>; 2]>>);

/// The frames of the hub, or of one worker, that are on their way.
#[derive(Default)]
pub(super) struct BadLink {
    pub faults: LinkFaults,
    /// By time of arrival, then in the order sent.
    frames: BTreeMap<(Instant, u64), (Connection, Output)>,
    serial: u64,
    /// When each connection's latest frame was sent, and when it arrives.
    latest: BTreeMap<Connection, (Instant, Instant)>,
    wire: Wire,
}

impl BadLink {
    pub fn on(wire: &Wire) -> Self {
        Self { wire: wire.clone(), ..Self::default() }
    }

    /// Gives `output` back, unless the network holds it up.
    pub fn pass(&mut self, output: Output, now: Instant) -> Option<Output> {
        if self.faults == LinkFaults::default() && self.frames.is_empty() {
            return Some(output);
        }
        let (connection, bytes) = match &output {
            Output::ToDevice { conn, frame } => (Connection::Device(*conn), frame.len()),
            Output::ToCrowd { conn, frame } => (Connection::Device(*conn), frame.bytes()),
            Output::Close(conn) => (Connection::Device(*conn), 0),
            Output::ToPeer { to, frame, priority: Priority::Bulk, .. } => {
                (Connection::Bulk(*to), frame.len())
            }
            Output::ToPeer { to, frame, .. } => (Connection::Peer(*to), frame.len()),
            _ => return Some(output),
        };
        let mut at =
            self.sent_at(connection, bytes, now) + Duration::from_millis(self.faults.delay_ms);
        let latest = self.latest.get(&connection);
        // The frames of one round share a packet.
        if latest.is_none_or(|(sent, _)| *sent != now) {
            at += self.retransmissions();
        }
        let live = match connection {
            Connection::Bulk(peer) => self.latest.get(&Connection::Peer(peer)),
            _ => None,
        };
        let at = latest.into_iter().chain(live).fold(at, |at, (_, before)| at.max(*before));
        self.latest.insert(connection, (now, at));
        self.serial += 1;
        self.frames.insert((at, self.serial), (connection, output));
        None
    }

    /// A bulk frame waits for all before it. Others pass bulk frames, which take half of the link.
    fn sent_at(&mut self, connection: Connection, bytes: usize, now: Instant) -> Instant {
        let Some(mbit_s) = self.faults.mbit_s else { return now };
        let sending = Duration::from_secs_f64(bytes as f64 * 8e-6 / mbit_s);
        let [free_at, bulk_free_at] =
            &mut *self.wire.0.lock().unwrap_or_else(PoisonError::into_inner);
        let [start, bulk_start] = [*free_at, *bulk_free_at].map(|at| at.unwrap_or(now).max(now));
        *bulk_free_at = Some(bulk_start + sending);
        match connection {
            Connection::Bulk(_) => bulk_start + sending,
            _ => *free_at.insert(start + sending * if bulk_start > start { 2 } else { 1 }),
        }
    }

    fn retransmissions(&self) -> Duration {
        let losses = (0..MAX_LOSSES).take_while(|_| rand::random::<f64>() < self.faults.loss_share);
        losses.map(|nth| nth.checked_sub(1).map_or(PROBE, |nth| TIMEOUT * (1 << nth))).sum()
    }

    /// When the next frame arrives.
    pub fn due_at(&self) -> Option<Instant> {
        self.frames.first_key_value().map(|((at, _), _)| *at)
    }

    /// The next frame that has arrived.
    pub fn pop(&mut self, now: Instant) -> Option<Output> {
        let (_, output) = self.frames.first_entry().filter(|first| first.key().0 <= now)?.remove();
        if self.frames.is_empty() {
            self.latest.clear();
        }
        Some(output)
    }

    /// Lets a device's frames arrive now, since it is moving to another worker.
    pub fn release(&mut self, conn: ConnId) -> Vec<Output> {
        let frames = self.frames.extract_if(.., |_, (to, _)| *to == Connection::Device(conn));
        frames.map(|(_, (_, output))| output).collect()
    }

    /// Drops what was sent on a peer's earlier connection.
    pub fn forget(&mut self, peer: NodeId) {
        let old = [Connection::Peer(peer), Connection::Bulk(peer)];
        self.frames.retain(|_, (connection, _)| !old.contains(connection));
        self.latest.retain(|connection, _| !old.contains(connection));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a frame of 1,250 bytes each millisecond. Returns when each arrived, in the order sent.
    fn arrivals_ms(faults: LinkFaults, count: u64) -> Vec<u128> {
        let (mut link, start) = (BadLink { faults, ..Default::default() }, Instant::now());
        for nth in 0..count {
            let output = Output::ToDevice { conn: 1, frame: vec![nth as u8; 1250].into() };
            assert!(link.pass(output, start + Duration::from_millis(nth)).is_none());
        }
        let arrive = |nth| {
            let at = link.due_at().unwrap();
            assert!(link.pop(at - Duration::from_nanos(1)).is_none());
            assert!(
                matches!(link.pop(at), Some(Output::ToDevice { frame, .. }) if frame[0] == nth as u8)
            );
            (at - start + Duration::from_micros(500)).as_millis()
        };
        (0..count).map(arrive).collect()
    }

    #[test]
    fn frames_come_late_and_in_order() {
        assert_eq!(arrivals_ms(LinkFaults { delay_ms: 150, ..Default::default() }, 2), [150, 151]);
        let narrow = LinkFaults { mbit_s: Some(1.0), ..Default::default() };
        assert_eq!(arrivals_ms(narrow, 3), [10, 20, 30]);
        let lossy = arrivals_ms(LinkFaults { loss_share: 0.5, ..Default::default() }, 200);
        assert!(lossy[199] >= 210 + 100, "{lossy:?}");
    }
}
