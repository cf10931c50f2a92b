//! Keeps a node's removal in force when disks are put back to a map from before it.
//!
//! Each removal is marked in the ledger, and every node reads those marks when it starts. An operator
//! who trusts old disks names the removed nodes too, and nodes pass on those that their map lacks.

use std::collections::BTreeSet;

use lanternpost_backup::{Choice, LedgerId, Mark, Reply, Survey};
use lanternpost_replica::{ClusterMap, NodeState};
use lanternpost_wire::{NodeId, Retired, Successor};

use crate::ledger::{Asker, LedgerRequest, LedgerResult, LedgerTicket};

/// The pause after a request that has had no useful answer.
const PAUSE_MS: u64 = 1_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct Removals {
    /// Those that the map lacked when they were heard of.
    pub lost: BTreeSet<NodeId>,
    /// The authority that has replaced the first, once this node trusts no other.
    pub authority: Option<Successor>,
    /// Those that this ledger has been seen to hold.
    marked: Option<(LedgerId, BTreeSet<NodeId>)>,
    /// A mark has been written since.
    must_list: bool,
    ask_at_ms: u64,
}

impl Removals {
    /// The nodes whose certificates no longer count.
    pub fn retired(&self, map: &ClusterMap) -> Retired {
        let removed = map.nodes.iter().filter(|(_, member)| member.state == NodeState::Removed);
        Retired {
            era: map.era,
            below: map.nodes.keys().next().copied().unwrap_or(0),
            nodes: removed.map(|(id, _)| id).chain(&self.lost).copied().collect(),
            authority: self.authority.clone(),
        }
    }

    /// Returns whether any of `nodes` is news. A node never takes word of its own removal.
    pub fn learn(&mut self, me: NodeId, map: Option<&ClusterMap>, nodes: &[NodeId]) -> bool {
        let state = |id| Some(map?.nodes.get(id)?.state);
        let before = self.lost.len();
        self.lost
            .extend(nodes.iter().filter(|id| **id != me && state(id) != Some(NodeState::Removed)));
        self.lost.len() > before
    }

    /// The removals that the present ledger is known to hold.
    pub fn marked(&self, choice: Option<&Choice>) -> Option<&BTreeSet<NodeId>> {
        let (ledger, nodes) = self.marked.as_ref()?;
        (choice?.live() == Some(*ledger)).then_some(nodes)
    }

    /// The next request to the ledger, if one is due.
    pub fn ask(&mut self, map: &ClusterMap, choice: &Choice, now_ms: u64) -> Option<LedgerRequest> {
        let ledger = choice.live().filter(|_| now_ms >= self.ask_at_ms)?;
        let op = match self.marked(Some(choice)).filter(|_| !self.must_list) {
            None => Mark::list(),
            Some(marked) => {
                let node = *self.retired(map).nodes.difference(marked).next()?;
                Mark::Removed { era: map.era, node }.put(ledger)
            }
        };
        self.ask_at_ms = now_ms + PAUSE_MS;
        let ticket = LedgerTicket { asker: Asker::Removals, number: ledger };
        Some(LedgerRequest { ticket, ledger, place: choice.place.clone(), op })
    }

    /// Takes an answer, and returns the removals that it shows.
    pub fn done(&mut self, era: u64, ledger: LedgerId, result: &LedgerResult) -> Vec<NodeId> {
        let Ok(reply) = result else { return Vec::new() };
        if *reply == Reply::Stored {
            (self.must_list, self.ask_at_ms) = (true, 0);
        }
        let Some(nodes) = Survey::of(reply).removals(ledger, era) else { return Vec::new() };
        self.marked = Some((ledger, nodes.iter().copied().collect()));
        (self.must_list, self.ask_at_ms) = (false, 0);
        nodes
    }
}
