//! The hub's part: it keeps the latest word on which ledger the cluster has, and passes that on.
//!
//! The word is not in the map, since it is needed, and must be changed, while no group has a leader.

use lanternpost_backup::{Choice, LEDGER_VERSION, LedgerId, Mark, Reply};
use lanternpost_wire::NodeId;

use crate::ledger::{Asker, LedgerRequest, LedgerResult, LedgerTicket};
use crate::shard::Context;
use crate::{Output, message::PeerMessage};

/// The pause between tries at marking a retired ledger.
const MARK_PAUSE_MS: u64 = 2_000;

#[derive(Debug, Default)]
pub(crate) struct Naming {
    pub choice: Option<Choice>,
    /// The retired ledger that is known to say so.
    marked: Option<LedgerId>,
    /// The ledger that its predecessor is known to lead to.
    signposted: Option<LedgerId>,
    mark_at_ms: u64,
}

impl Naming {
    /// Returns whether `word` is news.
    pub fn learn(&mut self, cx: &mut Context, word: Choice) -> bool {
        if self.choice.as_ref() >= Some(&word) {
            return false;
        }
        if cx.host.lane().index == 0 {
            tracing::info!(word.place, word.is_retired, "the cluster's ledger has changed");
            cx.outputs.push_back(Output::NoteLedger(word.clone()));
        }
        // An earlier release skips it.
        cx.links.send_to_peers(&PeerMessage::Ledger(word.clone()));
        (self.choice, self.mark_at_ms) = (Some(word), 0);
        true
    }

    /// The word that names a new ledger at `place`, if the cluster can have one.
    pub fn name(&self, cx: &Context, place: &str) -> Option<Choice> {
        let name = || Choice::after(self.choice.as_ref(), place.into(), cx.unix_ms);
        (cx.host.active_version() >= LEDGER_VERSION).then(name)
    }

    pub fn link_up(&self, cx: &mut Context, peer: NodeId) {
        self.choice.iter().for_each(|it| cx.links.send(peer, PeerMessage::Ledger(it.clone())));
    }

    pub fn has_marked_retirement(&self) -> bool {
        self.choice.as_ref().and_then(Choice::retired).map(|it| it.0) == self.marked
    }

    /// A retired ledger may come back, and a recovery from it must then know what it is, and where the
    /// cluster has gone on.
    pub fn sweep(&mut self, cx: &mut Context) {
        let Some(word) = self.choice.as_ref().filter(|_| cx.now_ms >= self.mark_at_ms) else {
            return;
        };
        let Some((ledger, place)) = word.retired() else { return };
        let (about, op) = match word.live() {
            Some(next) if self.signposted != Some(next) => {
                (next, Mark::Next(next).put_with(ledger, word.place.as_bytes()))
            }
            _ if self.marked != Some(ledger) => (ledger, Mark::Retired.put(ledger)),
            _ => return,
        };
        self.mark_at_ms = cx.now_ms + MARK_PAUSE_MS;
        // The lowest bit tells a successor from a retired ledger.
        let number = about << 1 | u64::from(about != ledger);
        let ticket = LedgerTicket { asker: Asker::Naming, number };
        let request = LedgerRequest { ticket, ledger, place: place.into(), op };
        cx.outputs.push_back(Output::Ledger(request.into()));
    }

    pub fn done(&mut self, number: u64, result: &LedgerResult) {
        if *result == Ok(Reply::Stored) {
            let known = if number & 1 == 1 { &mut self.signposted } else { &mut self.marked };
            (*known, self.mark_at_ms) = ((*known).max(Some(number >> 1)), 0);
        }
    }
}
