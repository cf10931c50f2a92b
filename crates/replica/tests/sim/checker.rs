//! What every host has said, checked against what all the others said.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_replica::{Fate, NodeId, ShardId, Token};

#[derive(Default)]
pub struct Checker {
    /// Each shard's outputs by index, from whichever replica applied them first.
    pub outputs: BTreeMap<ShardId, Vec<(u64, u64)>>,
    applied: BTreeSet<u64>,
    never: BTreeSet<u64>,
    /// Commands that an operator has given up.
    given_up: BTreeSet<u64>,
    /// Open tokens: a proposal's command, or the least index that a barrier must show.
    pub open: BTreeMap<(NodeId, Token), Open>,
    /// The last command that each node saw applied under its own token, per shard.
    last_saved: BTreeMap<(NodeId, ShardId), u64>,
    pub saved: u64,
    pub reads: u64,
}

pub enum Open {
    Proposal(u64),
    Barrier(u64),
}

impl Checker {
    pub fn length(&self, shard: ShardId) -> u64 {
        self.outputs.get(&shard).map_or(0, |outputs| outputs.len() as u64)
    }

    /// Takes a shard's history back. A node that returns may replay the rest before it hears of that.
    pub fn give_up(&mut self, shard: ShardId, kept: usize) {
        let lost = self.outputs.entry(shard).or_default().drain(kept..);
        self.given_up.extend(lost.map(|(id, _)| id));
    }

    pub fn applied(
        &mut self,
        node: NodeId,
        shard: ShardId,
        index: u64,
        output: (u64, u64),
        token: Option<Token>,
    ) {
        let (outputs, id) = (self.outputs.entry(shard).or_default(), output.0);
        assert!(!self.never.contains(&id), "a command that could never commit did");
        if self.given_up.contains(&id) {
            return;
        }
        if let Some(first) = outputs.get(index as usize - 1) {
            assert_eq!(
                *first, output,
                "lost commands: replicas differ at node {node}, shard {shard}, index {index}"
            );
        } else {
            assert_eq!(outputs.len() as u64 + 1, index, "a gap");
            assert!(self.applied.insert(id), "a command was applied twice");
            outputs.push(output);
        }
        if let Some(token) = token {
            assert!(
                matches!(self.open.remove(&(node, token)), Some(Open::Proposal(own)) if own == id),
                "a wrong token"
            );
            assert!(
                self.last_saved.insert((node, shard), id) < Some(id),
                "proposals changed their order"
            );
            self.saved += 1;
        }
    }

    pub fn failed(&mut self, node: NodeId, token: Token, fate: Fate) {
        if let (Open::Proposal(id), Fate::Never) =
            (self.open.remove(&(node, token)).expect("a token ends once"), fate)
        {
            assert!(!self.applied.contains(&id), "a committed command was called lost");
            self.never.insert(id);
        }
    }

    pub fn readable(&mut self, node: NodeId, token: Token, applied: Option<u64>) {
        let Some(Open::Barrier(least)) = self.open.remove(&(node, token)) else {
            panic!("a wrong token")
        };
        assert!(applied.is_none_or(|applied| applied >= least), "lost commands: a stale read");
        self.reads += 1;
    }
}
