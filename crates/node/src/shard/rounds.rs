//! The rounds that a node has yet to answer. An answer leaves once every share has given its part,
//! and so behind all that their feeds had to say by then.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternpost_replica::Terms;
use lanternpost_wire::NodeId;

use crate::{
    links::Links,
    message::{Haste, PeerMessage},
};

pub(super) struct Rounds {
    shares: usize,
    open: BTreeMap<NodeId, Asked>,
}

/// One node's open rounds. Answering one answers all earlier ones.
struct Asked {
    rounds: BTreeMap<u64, Haste>,
    /// Each share's latest part, and the last round that it had heard of.
    parts: BTreeMap<usize, (u64, Arc<Terms>)>,
}

impl Rounds {
    pub fn new(shares: usize) -> Self {
        Self { shares, open: BTreeMap::new() }
    }

    pub fn hear(&mut self, from: NodeId, round: u64, haste: Haste) {
        let new = || Asked { rounds: BTreeMap::new(), parts: BTreeMap::new() };
        self.open.entry(from).or_insert_with(new).rounds.insert(round, haste);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.open.remove(&node);
    }

    pub fn askers(&self) -> Vec<NodeId> {
        self.open.keys().copied().collect()
    }

    /// Answers all of a node's rounds.
    pub fn answer(&mut self, node: NodeId, terms: Terms, links: &mut Links) {
        self.answer_up_to(node, u64::MAX, |_| terms, links);
    }

    pub fn take_part(
        &mut self,
        share: usize,
        rounds: BTreeMap<NodeId, u64>,
        terms: Terms,
        links: &mut Links,
    ) {
        let terms = Arc::new(terms);
        for (node, round) in rounds {
            let Some(Asked { parts, .. }) = self.open.get_mut(&node) else { continue };
            parts.insert(share, (round, terms.clone()));
            let heard_by_all = parts.values().map(|(round, _)| *round).min();
            if let Some(round) = heard_by_all.filter(|_| parts.len() == self.shares) {
                let joined = |it: &Asked| Terms::join(it.parts.values().map(|(_, part)| &**part));
                self.answer_up_to(node, round, joined, links);
            }
        }
    }

    fn answer_up_to(
        &mut self,
        node: NodeId,
        last: u64,
        terms: impl FnOnce(&Asked) -> Terms,
        links: &mut Links,
    ) {
        let Some(asked) = self.open.get_mut(&node) else { return };
        let answered = asked.rounds.extract_if(..=last, |_, _| true);
        if let Some((round, haste)) = answered.reduce(|a, b| (b.0, b.1.max(a.1))) {
            links.send(node, PeerMessage::Terms { round, haste, terms: terms(asked) });
        }
        if asked.rounds.is_empty() {
            self.forget(node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_is_answered_only_once_every_share_has_heard_of_it() {
        let (mut rounds, mut links) = (Rounds::new(2), Links::new(1));
        (4..=6).for_each(|round| rounds.hear(1, round, Haste::Lazy));
        let answer_after = |(share, round)| {
            rounds.take_part(share, [(1, round)].into(), Terms::default(), &mut links);
            match links.next_own()? {
                PeerMessage::Terms { round, .. } => Some(round),
                other => panic!("{other:?}"),
            }
        };
        let answers = [(0, 5), (1, 4), (0, 6), (1, 6)].map(answer_after);
        assert_eq!(answers, [None, Some(4), None, Some(6)]);
        assert!(rounds.askers().is_empty());
    }
}
