//! Answers to `ChangesSince` in which some shards spoke much later than others. Real nodes give them, but
//! too rarely for a story to meet one at a moment when it matters.

use std::collections::BTreeMap;

use lanternpost_wire::{Answer, Body, ChatId, Checkpoint, FromNode, Origin, Request};
use rand::RngExt;

use super::World;

/// The last place that each one-to-one conversation is known to have reached. A group's is not
/// kept, since it is not for every reader to know.
#[derive(Default)]
pub(super) struct Tears(BTreeMap<ChatId, Checkpoint>);

impl Tears {
    /// Learns from a node's answer to `request`.
    pub fn watch(&mut self, frame: &FromNode, request: Option<&Request>) {
        if let FromNode::Answer { result: Ok(Answer::Saved(saved)), .. } = frame
            && let Some(Request::Append(append)) = request
        {
            if matches!(&append.entry.body, Body::Key(record) if record.origin == Origin::Direct) {
                self.0.entry(append.entry.chat).or_default();
            }
            let end = Checkpoint { seq: saved.seq, hash: saved.hash };
            self.0.entry(append.entry.chat).and_modify(|head| *head = end.max(*head));
        }
    }
}

impl World {
    /// How long the slowest shard keeps `frame` waiting, if it is an answer that is to be torn.
    pub(super) fn tear_ms(&mut self, frame: &FromNode) -> Option<u64> {
        let is_moved =
            matches!(frame, FromNode::Answer { result: Ok(Answer::ChangesSince(_)), .. });
        (is_moved && self.chance(self.weather.torn)).then(|| self.rng.random_range(20..100))
    }

    /// Brings some of an old answer's heads up to date.
    pub(super) fn tear(&mut self, frame: &mut FromNode) {
        let FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. } = frame else {
            return;
        };
        for head in &mut moved.heads {
            if let Some(&end) = self.tears.0.get(&head.chat).filter(|_| self.rng.random()) {
                Checkpoint { seq: head.seq, hash: head.hash } = end.max(head.end());
            }
        }
    }
}
