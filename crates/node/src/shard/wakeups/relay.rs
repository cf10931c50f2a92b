//! Tells the leaders of accounts' shards of the messages that are saved here, a sweep at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Cause, Placed, SavedEntry};
use lanternpost_wire::{Body, Entry, MAX_CARRIED_BYTES, NodeId, cbor};

use crate::{
    message::PeerMessage,
    shard::Context,
    wakeup::{Saved, Word},
};

/// How long a message waits for a reader's shard to have a leader.
const PATIENCE_MS: u64 = 30_000;
const MAX_WAITING: usize = 50_000;

struct Waiting {
    at_ms: u64,
    cause: Cause,
    entry: Option<Arc<Entry>>,
    readers: Arc<[AccountId]>,
}

#[derive(Default)]
pub(super) struct Relay {
    /// The shards that are known to have subscribers, each with the nodes that are ready to wake those.
    wanted: BTreeMap<ShardId, BTreeSet<NodeId>>,
    waiting: Vec<Waiting>,
}

impl Relay {
    pub fn want(&mut self, shard: ShardId, node: NodeId, is_ready: bool) {
        let wakers = self.wanted.entry(shard).or_default();
        _ = if is_ready { wakers.insert(node) } else { wakers.remove(&node) };
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.wanted.values_mut().for_each(|wakers| _ = wakers.remove(&peer));
    }

    pub fn note(
        &mut self,
        cx: &Context,
        shard: ShardId,
        saved: &SavedEntry,
        readers: &Arc<[AccountId]>,
        cause: Cause,
    ) {
        if self.wanted.is_empty() || self.waiting.len() >= MAX_WAITING || !cx.leads(shard) {
            return;
        }
        let is_short = matches!(&saved.entry.body, Body::Message { ciphertext, .. } if ciphertext.len() < MAX_CARRIED_BYTES);
        let entry = is_short.then(|| saved.entry.clone());
        self.waiting.push(Waiting { at_ms: cx.now_ms, cause, entry, readers: readers.clone() });
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if self.waiting.is_empty() {
            return;
        }
        let shards = cx.shards();
        let route = |shard| {
            let leader = cx.host.leader(shard).filter(|it| cx.links.reaches(*it));
            self.wanted.get(&shard).map(|wakers| leader.filter(|it| wakers.contains(it)))
        };
        let routes = Vec::from_iter((0..shards).map(route));
        for Waiting { at_ms, cause, entry, readers } in std::mem::take(&mut self.waiting) {
            let mut by_node = BTreeMap::<Option<NodeId>, Vec<AccountId>>::new();
            for reader in readers.iter().filter(|it| **it != cause.author) {
                if let Some(Some(node)) = routes.get(usize::from(reader.shard(shards))) {
                    by_node.entry(*node).or_default().push(*reader);
                }
            }
            let entry = entry.filter(|_| !by_node.is_empty()).map(|it| cbor::to_vec(&*it));
            let entry = entry.filter(|it| it.len() <= MAX_CARRIED_BYTES).map(Into::into);
            let saved = Saved { cause, age_ms: cx.now_ms.saturating_sub(at_ms), entry };
            for (node, readers) in by_node {
                if let Some(node) = node {
                    cx.links.send(node, PeerMessage::Wakeup(Word::Saved(saved.clone(), readers)));
                } else if saved.age_ms < PATIENCE_MS {
                    let readers = readers.into();
                    self.waiting.push(Waiting { at_ms, cause, entry: None, readers });
                }
            }
        }
    }
}
