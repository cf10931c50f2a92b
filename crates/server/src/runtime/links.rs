//! A lane's links to its peers: one to each, which it dials, judges and closes.
//!
//! The lane reads and writes them itself, so a message between nodes passes through no other thread.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanternpost_node::{Channel, NodeLane, Priority};
use lanternpost_replica::{NodeId, NodeInfo, NodeState, node_of_host};
use mio::Registry;
use mio::event::Event;

use super::front::{Dialler, Look};
use super::link::{Link, name};
use super::peer_check::Own;
use super::rivals::Rivals;
use super::stream::Scratch;

/// What one link may read before the node acts on it.
const TURN_BYTES: usize = 256 * 1024;
/// Failover doesn't wait for this. It only rids the link of TCP's long waits between retries.
/// It is long, since closing a link to a peer that is merely starved would start elections.
const SILENCE: Duration = Duration::from_secs(15);
/// The same, for a peer that another node still hears. No relayed link opens while the link is there.
const CUT_SILENCE: Duration = Duration::from_secs(5);
/// How long the node with the higher number waits between dials.
const REDIAL: Duration = Duration::from_millis(100);
/// The other node dials too, in case it is unknown to the first, but late, so that they seldom cross.
const LATE_REDIAL: Duration = Duration::from_secs(2);
/// How long a removed node keeps its links, to finish its devices' calls.
const FAREWELL: Duration = Duration::from_secs(10);
/// A link that has been quiet for this long gives way to a new one.
const GIVE_WAY: Duration = Duration::from_millis(500);

/// A peer that should have a link.
struct Wanted {
    /// They are dialled in turn.
    addrs: Vec<String>,
    /// `None` while a dial is under way.
    dial_at: Option<Instant>,
}

impl Wanted {
    /// A new address is dialled at `first`, however long a dial of an old one takes to end.
    fn at(addrs: Vec<String>, before: Option<Self>, first: Instant) -> Self {
        let before = before.filter(|it| addrs.iter().all(|addr| it.addrs.contains(addr)));
        Self { addrs, dial_at: before.map_or(Some(first), |it| it.dial_at) }
    }
}

pub(super) struct Links {
    me: NodeId,
    links: BTreeMap<NodeId, Link>,
    /// The links that may have something to read, and to write. A turn looks at no other, or it would
    /// cost more the more peers there are.
    to_read: BTreeSet<NodeId>,
    to_write: BTreeSet<NodeId>,
    /// Those whose lazy frames wait, by [`Link::write_at`].
    waiting: BTreeSet<(Instant, NodeId)>,
    rivals: Rivals,
    /// The peers that hear another process under this node's name.
    refusers: BTreeSet<NodeId>,
    wanted: BTreeMap<NodeId, Wanted>,
    /// The peers whose links have been closed or reset since the last look.
    broken: BTreeSet<NodeId>,
    /// Nodes that have left for good, whose certificates no longer count, and since when.
    banned: BTreeMap<NodeId, Instant>,
    pub deaf_to: BTreeSet<NodeId>,
    tended_at: Instant,
    max_unsent_bytes: usize,
    dialler: Dialler,
    scratch: Scratch,
}

impl Links {
    pub fn new(me: NodeId, dialler: Dialler, max_unsent_bytes: usize) -> Self {
        Self {
            me,
            links: BTreeMap::new(),
            to_read: BTreeSet::new(),
            to_write: BTreeSet::new(),
            waiting: BTreeSet::new(),
            rivals: Rivals::default(),
            refusers: BTreeSet::new(),
            wanted: BTreeMap::new(),
            broken: BTreeSet::new(),
            banned: BTreeMap::new(),
            deaf_to: BTreeSet::new(),
            tended_at: Instant::now(),
            max_unsent_bytes,
            dialler,
            scratch: Scratch::new(TURN_BYTES),
        }
    }

    /// Follows the node's list of peers.
    pub fn refresh(&mut self, node: &mut NodeLane) {
        let mut before = std::mem::take(&mut self.wanted);
        for NodeInfo { id, addr, .. } in
            node.host().peers().into_iter().filter(|peer| peer.id != self.me)
        {
            let first = Instant::now() + if id < self.me { Duration::ZERO } else { LATE_REDIAL };
            let addrs = [addr].into_iter().chain(node.host().other_address(id).map(String::from));
            self.wanted.insert(id, Wanted::at(addrs.collect(), before.remove(&id), first));
        }
        for id in node.retired().unwrap_or_default().nodes {
            let state = node.host().map().and_then(|map| Some(map.nodes.get(&id)?.state));
            self.banned.entry(id).or_insert_with(Instant::now);
            self.wanted.retain(|peer, _| node_of_host(*peer) != id);
            // It left before this map was put back, so it has no calls to finish.
            if state != Some(NodeState::Removed) {
                for peer in
                    Vec::from_iter(self.links.keys().copied().filter(|it| node_of_host(*it) == id))
                {
                    self.drop_link(node, peer, "it has left the cluster");
                }
            }
        }
    }

    /// Begins to find out whether a restore has replaced the node's cluster, and what its peers have fenced.
    pub fn look_around(&self, node: &NodeLane, heard: &Sender<Vec<u8>>) -> Look {
        self.look_at(|_| true, node, heard)
    }

    /// The same, for the peers whose links have broken. If this machine was paused with all its
    /// clocks, that is the only sign of it.
    pub fn look_at_broken(&mut self, node: &NodeLane, heard: &Sender<Vec<u8>>) -> Option<Look> {
        let broken = std::mem::take(&mut self.broken);
        (!broken.is_empty()).then(|| self.look_at(|peer| broken.contains(peer), node, heard))
    }

    fn look_at(
        &self,
        is_meant: impl Fn(&NodeId) -> bool,
        node: &NodeLane,
        heard: &Sender<Vec<u8>>,
    ) -> Look {
        let own = Own::by_map(node);
        let is_meant =
            |peer: &NodeId| is_meant(peer) && node_of_host(*peer) != node_of_host(self.me);
        let peers = self
            .wanted
            .iter()
            .filter(|(peer, _)| is_meant(peer) && !self.deaf_to.contains(&node_of_host(**peer)));
        let addrs = peers.flat_map(|(peer, it)| it.addrs.iter().map(|addr| (*peer, addr.clone())));
        self.dialler.look_at(own, addrs.filter(|_| own.cluster.is_some()), heard)
    }

    /// Takes on a new connection, in place of any older one that has gone quiet.
    pub fn adopt(
        &mut self,
        node: &mut NodeLane,
        registry: &Registry,
        peer: NodeId,
        mut link: Link,
    ) {
        if is_heard(&self.links, peer, Instant::now()) {
            return self.rivals.hold(peer, link);
        }
        if self.banned.contains_key(&node_of_host(peer)) || link.register(registry, peer).is_err() {
            return;
        }
        self.drop_link(node, peer, "it was replaced");
        self.links.insert(peer, link);
        self.to_read.insert(peer);
        tracing::info!("linked to {}", name(peer));
        node.link_up(peer);
    }

    /// Lets rivals replace links that have failed, and refuses those whose links go on working.
    pub fn judge_rivals(&mut self, node: &mut NodeLane, registry: &Registry, now: Instant) {
        let is_heard = |peer| is_heard(&self.links, peer, now);
        for (peer, link) in self.rivals.judge(is_heard, &mut self.scratch) {
            self.adopt(node, registry, peer, link);
        }
    }

    /// Whether this process is the twin that should go.
    ///
    /// A peer writes only to the process that it hears. The host's idea of who is up won't do: it
    /// starts over each time that it learns of its twin's incarnation.
    pub fn is_refused(&mut self, now: Instant) -> bool {
        if self.refusers.is_empty() {
            return false;
        }
        let hearers = self.links.iter().filter(|(_, link)| link.has_spoken());
        let hearers: BTreeSet<_> = hearers
            .map(|(peer, _)| *peer)
            .filter(|peer| is_heard(&self.links, *peer, now))
            .collect();
        self.refusers.retain(|peer| !hearers.contains(peer));
        !self.refusers.is_empty() && loses(&hearers, &self.refusers)
    }

    /// Sets the time of the next dial, should one be needed.
    pub fn dial_later(&mut self, peer: NodeId) {
        let wait = if peer < self.me { REDIAL } else { LATE_REDIAL };
        self.wanted.entry(peer).and_modify(|wanted| wanted.dial_at = Some(Instant::now() + wait));
    }

    fn drop_link(&mut self, node: &mut NodeLane, peer: NodeId, why: impl std::fmt::Display) {
        if self.links.remove(&peer).is_some() {
            tracing::info!("lost the link to {}: {why}", name(peer));
            if peer > self.me {
                self.dial_later(peer);
            }
            node.link_down(peer);
        }
    }

    /// Has every peer prove itself again.
    pub fn close_all(&mut self, node: &mut NodeLane) {
        self.rivals = Rivals::default();
        for peer in Vec::from_iter(self.links.keys().copied()) {
            self.drop_link(node, peer, "the authority has been replaced");
        }
    }

    pub fn note(&mut self, event: &Event) {
        let peer = event.token().0 as NodeId;
        if let Some(link) = self.links.get_mut(&peer) {
            link.note(event);
            self.to_read.insert(peer);
            self.to_write.extend((link.unsent_bytes() > 0).then_some(peer));
        }
    }

    pub fn has_unread(&self) -> bool {
        self.to_read.iter().any(|peer| !self.deaf_to.contains(&node_of_host(*peer)))
    }

    /// Gives the node what has arrived on each link.
    pub fn read(&mut self, node: &mut NodeLane, now: Instant) {
        let mut failed = Vec::new();
        self.to_read.retain(|&peer| {
            let Some(link) = self.links.get_mut(&peer) else { return false };
            if self.deaf_to.contains(&node_of_host(peer)) {
                return true;
            }
            let take = |channel, frame| node.peer_frame(peer, channel, frame);
            if let Err(error) = link.read(&mut self.scratch, now, take) {
                self.refusers.extend(link.is_refused.then_some(peer));
                failed.push((peer, error));
            }
            link.has_unread()
        });
        self.broken.extend(failed.iter().map(|(peer, _)| peer));
        failed.into_iter().for_each(|(peer, error)| self.drop_link(node, peer, error));
    }

    /// Queues a frame. With no link it is lost, as the node has been told.
    pub fn send(&mut self, peer: NodeId, channel: Channel, frame: Bytes, priority: Priority) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.send(channel, frame, priority);
            self.to_write.insert(peer);
        }
    }

    /// When [`Links::flush`] has something to write that has waited long enough.
    pub fn write_at(&self) -> Option<Instant> {
        self.waiting.first().map(|(at, _)| *at)
    }

    /// Writes what is due. Returns whether a link was lost, which the node has to act on.
    pub fn flush(&mut self, node: &mut NodeLane, now: Instant) -> bool {
        let mut failed = Vec::new();
        let has_waited = self.waiting.extract_if(..=(now, NodeId::MAX), |_| true);
        self.to_write.extend(has_waited.map(|(_, peer)| peer));
        for &peer in &self.to_write {
            let Some(link) = self.links.get_mut(&peer) else { continue };
            let before = link.write_at;
            failed.extend(link.flush_live(&mut self.scratch, now).err().map(|error| (peer, error)));
            if link.write_at != before {
                before.into_iter().for_each(|at| _ = self.waiting.remove(&(at, peer)));
                self.waiting.extend(link.write_at.map(|at| (at, peer)));
            }
        }
        while let Some(peer) = self.to_write.pop_first() {
            let Some(link) = self.links.get_mut(&peer) else { continue };
            match link.flush_bulk(&mut self.scratch) {
                Err(error) => failed.push((peer, error)),
                Ok(()) if link.unsent_bytes() > self.max_unsent_bytes => {
                    failed.push((peer, io::Error::other("too much was waiting for it")));
                }
                Ok(()) => {}
            }
        }
        let lost = !failed.is_empty();
        let reset = failed.iter().filter(|(_, error)| error.kind() != io::ErrorKind::Other);
        self.broken.extend(reset.map(|(peer, _)| peer));
        failed.into_iter().for_each(|(peer, error)| self.drop_link(node, peer, error));
        lost
    }

    /// Closes links that have gone silent or whose node has left, and dials where a link is missing.
    pub fn tend(&mut self, node: &mut NodeLane, now: Instant) {
        // Every link has been polled since then. After a freeze, one may hold unread frames, or the
        // close that is the only sign of a restore.
        let polled = std::mem::replace(&mut self.tended_at, now);
        let ended: Vec<(NodeId, &str)> = (self.links.iter())
            .filter_map(|(peer, link)| {
                match self
                    .banned
                    .get(&node_of_host(*peer))
                    .is_some_and(|&since| now - since > FAREWELL)
                {
                    true => Some((*peer, "it has left the cluster")),
                    false if node.host().is_needless(*peer) => {
                        Some((*peer, "the lanes are alike again"))
                    }
                    false => {
                        let is_cut = polled - link.heard > CUT_SILENCE
                            && node.host().way_to(*peer).is_some();
                        (is_cut || polled - link.silent_since() > SILENCE)
                            .then_some((*peer, "it went silent"))
                    }
                }
            })
            .collect();
        ended.into_iter().for_each(|(peer, why)| self.drop_link(node, peer, why));
        self.links.values_mut().for_each(|link| link.keep_alive(now));
        self.to_write.extend(self.links.keys());
        for (&peer, wanted) in &mut self.wanted {
            let missing =
                !self.links.contains_key(&peer) && !self.deaf_to.contains(&node_of_host(peer));
            if missing && wanted.dial_at.take_if(|at| *at <= now).is_some() {
                self.dialler.dial(peer, wanted.addrs[0].clone());
                wanted.addrs.rotate_left(1);
            }
        }
    }
}

fn is_heard(links: &BTreeMap<NodeId, Link>, peer: NodeId, now: Instant) -> bool {
    links.get(&peer).is_some_and(|link| now - link.heard < GIVE_WAY)
}

/// Whether a twin has fewer peers than its rival. In a tie, the peer with the lowest number decides.
fn loses(hearers: &BTreeSet<NodeId>, refusers: &BTreeSet<NodeId>) -> bool {
    (hearers.len(), refusers.first()) < (refusers.len(), hearers.first())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_address_is_dialled_while_a_dial_of_the_old_one_is_under_way() {
        let now = Instant::now();
        let dialling = || Some(Wanted { addrs: vec!["old".into()], dial_at: None });
        assert_eq!(Wanted::at(vec!["new".into()], dialling(), now).dial_at, Some(now));
        assert_eq!(Wanted::at(vec!["old".into()], dialling(), now).dial_at, None);
    }

    #[test]
    fn however_the_peers_divide_just_one_twin_stops() {
        for split in 0..16 {
            let (these, those) =
                (0..4).partition::<BTreeSet<NodeId>, _>(|peer| split >> peer & 1 == 1);
            assert_ne!(loses(&these, &those), loses(&those, &these), "{these:?}");
            assert!(these.len() >= those.len() || loses(&these, &those));
        }
    }
}
