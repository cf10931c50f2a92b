//! The times that nodes agree on: the date that labels entries, the running time that measures
//! waits, and the uptime that tells news from history.

mod clocks;
mod moment;
mod running;
mod uptime;

use lanternpost_wire::NodeId;

use self::clocks::Clocks;
pub(crate) use self::moment::Moment;
pub(crate) use self::running::RunningTime;
use self::uptime::UptimeClock;
use crate::{
    Host, Time,
    links::Links,
    message::{PeerMessage, Reading},
};

pub(crate) struct Timekeeper {
    /// When the present turn began.
    pub now: Time,
    pub clocks: Clocks,
    pub running: RunningTime,
    uptime: UptimeClock,
    /// How many nodes the cluster has.
    nodes: usize,
}

impl Timekeeper {
    pub fn open(host: &Host) -> Self {
        let running = RunningTime::from_saved(host.saved_running_time());
        let nodes = node_count(host);
        Self {
            now: Time::default(),
            clocks: Clocks::new(nodes),
            running,
            uptime: UptimeClock::default(),
            nodes,
        }
    }

    /// To be called at the start of each turn.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.clocks.advance(now);
        self.running.advance(now.steady_ms);
    }

    pub fn moment(&self, host: &Host) -> Moment {
        Moment {
            at: self.now,
            unix_ms: self.clocks.unix_ms(self.now),
            is_sure: self.clocks.date(self.now).is_ok(),
            times: self.running.times(host.map()).ok(),
            uptime: self.uptime.read(self.now),
            holds_calls: self.clocks.are_in_doubt(),
        }
    }

    pub fn map_changed(&mut self, host: &Host) {
        self.nodes = node_count(host);
    }

    pub fn link_up(&mut self, peer: NodeId, links: &mut Links) {
        links.send(peer, PeerMessage::RunningTime(self.running.count));
        self.clocks.forget_link(peer);
        links.send(peer, self.clock_for(peer));
    }

    fn clock_for(&self, peer: NodeId) -> PeerMessage {
        let uptime = self.uptime.read(self.now);
        PeerMessage::Clock(Reading { uptime, ..self.clocks.reading_for(peer, self.now) })
    }

    pub fn hear_clock(&mut self, from: NodeId, reading: Reading, links: &mut Links) {
        self.clocks.hear(from, reading, self.now);
        if let Some(heard) = reading.uptime {
            self.uptime.hear(heard, self.now);
        }
        if reading.is_first() {
            links.send(from, self.clock_for(from));
        }
    }

    pub fn sweep_running(&mut self, host: &mut Host, links: &mut Links) {
        let Some(shards) = host.map().map(|map| map.placement.len() as u16) else { return };
        let leaders = (0..shards).filter_map(|shard| host.leader(shard));
        if let Some(is_this_node) = leaders.map(|leader| leader == links.me).max() {
            self.running.note_leader(is_this_node);
        }
        if host.leader(0) == Some(links.me) {
            self.uptime.begin(links.me, self.now);
        }
        if self.running.sweep() {
            links.send_to_peers(&PeerMessage::RunningTime(self.running.count));
        }
        if let Some(counted) = self.running.take_unsaved() {
            host.save_running_time(counted);
        }
    }

    pub fn sweep_clocks(&mut self, links: &mut Links) {
        self.clocks.sweep(self.now, self.nodes);
        links.send_to_each(|peer| self.clock_for(peer));
    }
}

fn node_count(host: &Host) -> usize {
    let members = host.map().into_iter().flat_map(|map| map.nodes.values());
    members.filter(|node| node.state.is_in_cluster()).count()
}
