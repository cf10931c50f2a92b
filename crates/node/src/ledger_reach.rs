//! Finds out that this node can't reach the ledger while another can. It then hands over what it leads,
//! since each shard's changes and its backup go through its leader.
//!
//! Nothing is asked or sent while all is well. A ledger that is down for every node moves no leader.

use lanternpost_backup::Choice;
use lanternpost_replica::node_of_host;

use crate::ledger::{Asker, LedgerRequest, LedgerResult, LedgerTicket};
use crate::links::Links;
use crate::message::PeerMessage;

/// The pause between probes.
const PROBE_MS: u64 = 2_000;
/// A probe that has had no answer for this long is forgotten. A runtime answers sooner.
const GIVE_UP_MS: u64 = 40_000;
/// A peer's word that it has reached the ledger holds for this long.
const FRESH_MS: u64 = 15_000;
/// Peers must have reached it for this long before a failure counts, since it returns for each node at
/// a different moment.
const CUT_MS: u64 = 5_000;

#[derive(Debug, Default)]
pub(crate) struct LedgerReach {
    /// Why its last probe has failed, if it has.
    failure: Option<String>,
    /// The ticket of the probe that is under way, which is the time at which it began.
    ticket: Option<u64>,
    probe_at_ms: u64,
    /// Whether a peer that can't reach the ledger waits to hear how this node does.
    is_asked: bool,
    /// When a peer first and last said that it has reached the ledger, with no long gap between.
    peers_reach: Option<(u64, u64)>,
    is_cut: bool,
}

impl LedgerReach {
    /// The probe that is due, if any. `is_doubted` says that some shard's requests go unanswered.
    pub fn sweep(
        &mut self,
        word: Option<&Choice>,
        is_doubted: bool,
        (links, now_ms): (&Links, u64),
    ) -> Option<LedgerRequest> {
        let Some(word) = word.filter(|it| !it.is_retired) else {
            *self = Self::default();
            return None;
        };
        if self.peers_reach.take_if(|(_, last_ms)| now_ms >= *last_ms + FRESH_MS).is_some() {
            self.is_cut = false;
        }
        if now_ms < self.probe_at_ms || !(is_doubted || self.is_asked || self.failure.is_some()) {
            return None;
        }
        (self.ticket, self.probe_at_ms) = (Some(now_ms), now_ms + GIVE_UP_MS);
        let ticket = LedgerTicket { asker: Asker::Reach, number: now_ms };
        let op = lanternpost_backup::probe(node_of_host(links.me));
        Some(LedgerRequest { ticket, ledger: word.id, place: word.place.clone(), op })
    }

    pub fn done(
        &mut self,
        began_ms: u64,
        result: LedgerResult,
        (links, now_ms): (&mut Links, u64),
    ) {
        if self.ticket.take_if(|it| *it == began_ms).is_none() {
            return;
        }
        (self.failure, self.probe_at_ms) = (result.err(), now_ms + PROBE_MS);
        let is_reached = self.failure.is_none();
        // An earlier release skips it.
        if std::mem::take(&mut self.is_asked) || !is_reached {
            links.send_to_peers(&PeerMessage::LedgerReach(is_reached));
        }
        self.peers_reach.take_if(|_| is_reached);
        self.is_cut = self.peers_reach.is_some_and(|(first_ms, _)| began_ms >= first_ms + CUT_MS);
    }

    /// Takes a peer's word on whether it `is_reached` from there.
    pub fn hear(&mut self, is_reached: bool, now_ms: u64) {
        self.is_asked |= !is_reached;
        if is_reached && self.failure.is_some() {
            self.peers_reach.get_or_insert((now_ms, now_ms)).1 = now_ms;
        }
    }

    /// Why this node can't reach the ledger, if others can.
    pub fn cut(&self) -> Option<&String> {
        self.failure.as_ref().filter(|_| self.is_cut)
    }
}
