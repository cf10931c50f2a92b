//! How a runtime and an operator name the ledger, and answer for it.

use lanternpost_backup::{Choice, LedgerId};
use lanternpost_replica::node_of_host;
use lanternpost_wire::NodeId;

use super::NodeLane;
use crate::ledger::{Asker, LedgerResult, LedgerStatus, LedgerTicket};
use crate::shard::{self, Naming};
use crate::{OldHistoryReport, Output, ShardOldHistory, Time, gateway, message::PeerMessage};

impl NodeLane {
    /// Takes a word on the ledger, unless it has a later one. To be called before the first turn with
    /// the last [`crate::Output::NoteLedger`], and with the ledger that the settings name.
    pub fn learn_ledger(&mut self, word: Choice) {
        let word = word.merge(self.naming.choice.as_ref());
        if self.naming(|it, cx| it.learn(cx, word.clone())) {
            self.pass_to_lanes(|| PeerMessage::Ledger(word.clone()));
            self.backups(|it, _| {
                it.coverage.bucket = word.backup();
                it.coverage.has_been_whole = word.first_whole.is_some();
            });
            self.shards.learn_ledger(word);
        }
    }

    /// An operator's word that the ledger is to be at `place`. That retires one that is elsewhere.
    /// `None` if the cluster's version has no ledgers.
    pub fn name_ledger(&mut self, place: &str) -> Option<LedgerId> {
        let present = self.naming.choice.clone().filter(|it| !it.is_retired && it.place == place);
        let word = present.or_else(|| self.naming(|it, cx| it.name(cx, place)))?;
        let id = word.id;
        self.learn_ledger(word);
        Some(id)
    }

    /// Says that `place` answers, and may hold the ledger if the cluster has none. `found` is the
    /// [live one](lanternpost_backup::Survey::live) there. To be called on every node, again and again.
    pub fn offer_ledger(&mut self, place: &str, found: Option<LedgerId>) {
        if let Some(id) = found {
            self.learn_ledger(Choice::found(id, place.into()));
        }
        // One node decides, so that two places don't take turns.
        if self.naming.choice.as_ref().is_none_or(|it| it.is_retired)
            && self.host.leader(0) == Some(self.links.me)
        {
            self.name_ledger(place);
        }
    }

    /// An operator's word that this ledger will never be used again.
    pub fn retire_ledger(&mut self, ledger: LedgerId) {
        if let Some(word) = self.naming.choice.clone().filter(|it| it.id == ledger) {
            self.learn_ledger(Choice { is_retired: true, ..word });
        }
    }

    /// Takes the result of an [`crate::Output::Ledger`].
    pub fn ledger_done(&mut self, ticket: LedgerTicket, result: LedgerResult) {
        let LedgerTicket { asker, number } = ticket;
        match asker {
            Asker::Shard(shard) => self.shards(|it, cx| it.ledger_done(cx, shard, number, result)),
            Asker::OldHistory => self.shards(|it, cx| it.run_fetched(cx, number, result)),
            Asker::Naming => self.naming.done(number, &result),
            Asker::Reach => {
                let now_ms = self.now_ms();
                self.ledger_reach.done(number, result, (&mut self.links, now_ms));
            }
            Asker::Removals => {
                let era = self.host.map().map_or(0, |map| map.era);
                let nodes = self.removals.done(era, number, &result);
                self.learn_removals(&nodes);
            }
        }
    }

    /// Says that a shard which it leads, and whose gate is in this `round`, has all that the backup in the
    /// ledger's bucket has. To be repeated while the gate [waits for that](lanternpost_store::ledger::Gate::awaits_witness).
    pub fn witness(&mut self, shard: lanternpost_replica::ShardId, round: u64) {
        self.shards(|it, cx| it.witness(cx, shard, round));
    }

    /// The cluster's running time, unless this node may have missed some of it.
    pub fn running_times(&self) -> Option<lanternpost_store::Times> {
        self.time.running.times(self.host.map()).ok()
    }

    /// How far the shards that it leads have moved their history, and whether that can be read.
    pub fn old_history(&mut self) -> OldHistoryReport {
        let (times, count) = (self.running_times(), self.host.map().map(|it| it.placement.len()));
        let led = Vec::from_iter((0..count.unwrap_or(0) as u16).filter(|it| self.host.leads(*it)));
        let runs = self.follower_runs();
        let of = |_: &mut _, kv: &_| ShardOldHistory::of(kv, times, &runs);
        let read = |shard| Some((shard, self.host.read(shard, of)??));
        let shards = led.into_iter().filter_map(read).collect();
        OldHistoryReport { shards, ..self.shards.old_history_reads() }
    }

    /// The runs of the followers that it has heard of lately.
    pub fn follower_runs(&self) -> Vec<u64> {
        self.backups.coverage.running(self.now_ms())
    }

    /// The time of its last turn.
    pub fn time(&self) -> Time {
        Time { unix_ms: self.time.unix_ms(), ..self.time.now }
    }

    /// Its latest word on the ledger.
    pub fn ledger_choice(&self) -> Option<Choice> {
        self.naming.choice.clone()
    }

    /// The ledger, and how the shards that this node leads stand with it.
    pub fn ledger_status(&mut self) -> LedgerStatus {
        let shards = self.shards(|it, cx| it.ledger_status(cx)).into_iter().collect();
        LedgerStatus {
            choice: self.naming.choice.clone(),
            has_marked_retirement: self.naming.has_marked_retirement(),
            removed_nodes: (self.removals.marked(self.naming.choice.as_ref()).cloned())
                .unwrap_or_default(),
            cut: self.ledger_reach.cut().cloned(),
            damaged: None,
            shards,
        }
    }

    pub(super) fn weigh_ledger_reach(&mut self) {
        let (word, now_ms) = (self.naming.choice.as_ref(), self.now_ms());
        let is_doubted = self.shards.has_ledger_outage(now_ms);
        let probe = self.ledger_reach.sweep(word, is_doubted, (&self.links, now_ms));
        self.outputs.extend(probe.map(|it| Output::Ledger(it.into())));
        self.host.set_cut_off(self.ledger_reach.cut().is_some());
    }

    /// Refuses these nodes from now on, although the map may lack their removal.
    pub fn learn_removals(&mut self, nodes: &[NodeId]) {
        if self.removals.learn(node_of_host(self.links.me), self.host.map(), nodes) {
            tracing::warn!(nodes = ?self.removals.lost, "the map lacks removals, which still count");
            self.links.send_to_peers(&PeerMessage::Removed(nodes.into()));
            self.pass_to_lanes(|| PeerMessage::Removed(nodes.into()));
            self.is_snapshot_stale = true;
            self.tell_workers_once(|| gateway::Event::MapChanged);
            self.outputs.push_back(Output::MapChanged);
        }
    }

    /// Has the first lane tell devices and fronts to accept only this authority's nodes.
    pub fn set_authority(&mut self, authority: Option<lanternpost_wire::Successor>) {
        if std::mem::replace(&mut self.removals.authority, authority) != self.removals.authority {
            self.is_snapshot_stale = true;
            self.tell_workers_once(|| gateway::Event::MapChanged);
        }
    }

    pub(super) fn tell_removals(&mut self, peer: NodeId) {
        if !self.removals.lost.is_empty() {
            self.links
                .send(peer, PeerMessage::Removed(self.removals.lost.iter().copied().collect()));
        }
    }

    pub(super) fn mark_removals(&mut self) {
        if let Some((map, choice)) = self.host.map().zip(self.naming.choice.as_ref())
            && let Some(request) = self.removals.ask(map, choice, self.time.now.steady_ms)
        {
            self.outputs.push_back(Output::Ledger(request.into()));
        }
    }

    pub(super) fn naming<R>(
        &mut self,
        act: impl FnOnce(&mut Naming, &mut shard::Context) -> R,
    ) -> R {
        let mut naming = std::mem::take(&mut self.naming);
        let result = self.shards(|_, cx| act(&mut naming, cx));
        self.naming = naming;
        result
    }
}
