//! The ReadIndex batches that a node has yet to answer. An answer leaves once every share has given its part,
//! and so behind all that their feeds had to say by then.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternpost_replica::Terms;
use lanternpost_wire::NodeId;

use crate::{
    links::Links,
    message::{Haste, PeerMessage},
};

pub(super) struct ReadIndexBatches {
    shares: usize,
    open: BTreeMap<NodeId, Asked>,
}

/// One node's open ReadIndex batches. Answering one answers all earlier ones.
struct Asked {
    read_index_batches: BTreeMap<u64, Haste>,
    /// Each share's latest part, and the last ReadIndex batch that it had heard of.
    parts: BTreeMap<usize, (u64, Arc<Terms>)>,
}

impl ReadIndexBatches {
    pub fn new(shares: usize) -> Self {
        Self { shares, open: BTreeMap::new() }
    }

    pub fn hear(&mut self, from: NodeId, read_index_batch: u64, haste: Haste) {
        let new = || Asked { read_index_batches: BTreeMap::new(), parts: BTreeMap::new() };
        self.open
            .entry(from)
            .or_insert_with(new)
            .read_index_batches
            .insert(read_index_batch, haste);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.open.remove(&node);
    }

    pub fn askers(&self) -> Vec<NodeId> {
        self.open.keys().copied().collect()
    }

    /// Answers all of a node's ReadIndex batches.
    pub fn answer(&mut self, node: NodeId, terms: Terms, links: &mut Links) {
        self.answer_up_to(node, u64::MAX, |_| terms, links);
    }

    pub fn take_part(
        &mut self,
        share: usize,
        read_index_batches: BTreeMap<NodeId, u64>,
        terms: Terms,
        links: &mut Links,
    ) {
        let terms = Arc::new(terms);
        for (node, read_index_batch) in read_index_batches {
            let Some(Asked { parts, .. }) = self.open.get_mut(&node) else { continue };
            parts.insert(share, (read_index_batch, terms.clone()));
            let heard_by_all = parts.values().map(|(read_index_batch, _)| *read_index_batch).min();
            if let Some(read_index_batch) = heard_by_all.filter(|_| parts.len() == self.shares) {
                let joined = |it: &Asked| Terms::join(it.parts.values().map(|(_, part)| &**part));
                self.answer_up_to(node, read_index_batch, joined, links);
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
        let answered = asked.read_index_batches.extract_if(..=last, |_, _| true);
        if let Some((read_index_batch, haste)) = answered.reduce(|a, b| (b.0, b.1.max(a.1))) {
            links.send(node, PeerMessage::Terms { read_index_batch, haste, terms: terms(asked) });
        }
        if asked.read_index_batches.is_empty() {
            self.forget(node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_is_answered_only_once_every_share_has_heard_of_it() {
        let (mut read_index_batches, mut links) = (ReadIndexBatches::new(2), Links::new(1));
        (4..=6)
            .for_each(|read_index_batch| read_index_batches.hear(1, read_index_batch, Haste::Lazy));
        let answer_after = |(share, read_index_batch)| {
            read_index_batches.take_part(
                share,
                [(1, read_index_batch)].into(),
                Terms::default(),
                &mut links,
            );
            match links.next_own()? {
                PeerMessage::Terms { read_index_batch, .. } => Some(read_index_batch),
                other => panic!("{other:?}"),
            }
        };
        let answers = [(0, 5), (1, 4), (0, 6), (1, 6)].map(answer_after);
        assert_eq!(answers, [None, Some(4), None, Some(6)]);
        assert!(read_index_batches.askers().is_empty());
    }
}
