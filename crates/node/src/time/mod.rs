//! The times that nodes agree on: the date that labels entries, the running time that measures
//! waits, and the uptime that tells news from history.
//!
//! Only a node's first lane compares clocks, and the others go by what it has found. All of them count
//! one running time, since whichever leads a shard has heard the counts that matter.

mod clocks;
mod moment;
mod running;
mod uptime;

use std::sync::{Arc, Mutex};

use lanternpost_wire::NodeId;

use self::clocks::Clocks;
pub(crate) use self::moment::{Moment, QUIET_MS};
pub(crate) use self::running::RunningTime;
use self::uptime::UptimeClock;
use crate::{
    Host, Time,
    links::Links,
    locks::lock,
    message::{PeerMessage, Reading},
};

pub(crate) struct Timekeeper {
    /// When the present turn began.
    pub now: Time,
    clocks: Clocks,
    is_first: bool,
    /// In a later lane: what the first has found, once it has.
    found: Option<Moment>,
    /// A copy of the next, as of this lane's last use of it.
    pub running: RunningTime,
    common: Arc<Mutex<RunningTime>>,
    uptime: UptimeClock,
    /// How many nodes the cluster has.
    nodes: usize,
}

impl Timekeeper {
    /// `first` is that of the node's first lane.
    pub fn open(host: &Host, first: Option<&Self>) -> Self {
        let running =
            first.map_or(RunningTime::from_saved(host.saved_running_time()), |it| it.running);
        let nodes = node_count(host);
        Self {
            now: Time::default(),
            clocks: Clocks::new(nodes),
            is_first: first.is_none(),
            found: None,
            running,
            common: first.map_or_else(|| Arc::new(running.into()), |it| it.common.clone()),
            uptime: UptimeClock::default(),
            nodes,
        }
    }

    /// To be called at the start of each turn, with the first lane's latest [`Self::moment`].
    pub fn advance(&mut self, now: Time, found: Option<Moment>) {
        self.now = now;
        match self.is_first {
            true => self.clocks.advance(now),
            false => self.found = found.map(|it| it.run_on(now)),
        }
        self.change_running(|it| it.advance(now.steady_ms));
    }

    pub fn change_running<R>(&mut self, change: impl FnOnce(&mut RunningTime) -> R) -> R {
        let mut common = lock(&self.common);
        let result = change(&mut common);
        self.running = *common;
        result
    }

    /// The best guess at the date.
    pub fn unix_ms(&self) -> u64 {
        match self.is_first {
            true => self.clocks.unix_ms(self.now),
            false => self.found.map_or(self.now.unix_ms, |it| it.unix_ms),
        }
    }

    /// The date, if it is sure.
    pub fn date_ms(&self) -> Option<u64> {
        match self.is_first {
            true => self.clocks.date(self.now).ok(),
            false => self.found.filter(|it| it.is_sure).map(|it| it.unix_ms),
        }
    }

    /// For tests of waits that are too long to play.
    pub fn skip(&mut self, ms: u64) {
        if self.is_first {
            self.change_running(|it| it.count.ms += ms);
            self.clocks.skip(ms);
        }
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
        if self.is_first {
            self.clocks.forget_link(peer);
            links.send(peer, self.clock_for(peer));
        }
    }

    fn clock_for(&self, peer: NodeId) -> PeerMessage {
        let uptime = self.uptime.read(self.now);
        PeerMessage::Clock(Reading { uptime, ..self.clocks.reading_for(peer, self.now) })
    }

    pub fn hear_clock(&mut self, from: NodeId, reading: Reading, links: &mut Links) {
        if !self.is_first {
            return;
        }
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
            self.change_running(|it| it.note_leader(is_this_node));
        }
        if !self.is_first {
            return;
        }
        if host.leader(0) == Some(links.me) {
            self.uptime.begin(links.me, self.now);
        }
        if self.change_running(RunningTime::sweep) {
            links.send_to_peers(&PeerMessage::RunningTime(self.running.count));
        }
        if let Some(counted) = self.change_running(RunningTime::take_unsaved) {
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
