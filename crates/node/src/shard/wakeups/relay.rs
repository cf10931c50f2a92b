//! Tells the leaders of accounts' shards of the messages that are saved here, a sweep at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Cause, Placed, SavedEntry};
use lanternpost_wire::{Body, Entry, MAX_CARRIED_BYTES, NodeId, cbor};

use crate::{
    message::PeerMessage,
    shard::Context,
    wakeup::{Saved, WakeupMessage},
};

/// How long a message is kept for a reader's shard that has no leader.
const KEPT_MS: u64 = 30_000;
const MAX_KEPT: usize = 50_000;
/// A leader may have been lost for this long before that was known, so the next is told again.
const REPEATED_MS: u64 = 1_500;

#[derive(Clone)]
pub(crate) struct Message {
    at_ms: u64,
    id: Option<u64>,
    cause: Cause,
    entry: Option<Arc<Entry>>,
    readers: Arc<[AccountId]>,
}

/// The way to a shard that has subscribers.
#[derive(Default)]
struct Route {
    /// The nodes that are ready to wake them.
    wakers: BTreeSet<NodeId>,
    /// The leader that was told at the last sweep.
    told: Option<NodeId>,
    /// When any was last told.
    told_ms: u64,
}

#[derive(Default)]
pub(super) struct Relay {
    routes: BTreeMap<ShardId, Route>,
    messages: VecDeque<Message>,
    /// How many of them are from before the last sweep.
    swept: usize,
    /// Whether any of the node's lanes has a route.
    has_subscribers: Arc<AtomicBool>,
    pub for_other_lanes: Vec<Message>,
}

impl Relay {
    pub fn new(has_subscribers: Arc<AtomicBool>) -> Self {
        Self { has_subscribers, ..Self::default() }
    }

    pub fn want(&mut self, shard: ShardId, node: NodeId, is_ready: bool, now_ms: u64) {
        self.has_subscribers.store(true, Relaxed);
        let first = Route { told_ms: now_ms + REPEATED_MS, ..Route::default() };
        let route = self.routes.entry(shard).or_insert(first);
        _ = if is_ready { route.wakers.insert(node) } else { route.wakers.remove(&node) };
        route.told.take_if(|it| *it == node);
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.routes.values_mut().for_each(|route| _ = route.wakers.remove(&peer));
    }

    pub fn note(
        &mut self,
        cx: &Context,
        shard: ShardId,
        saved: &SavedEntry,
        readers: &Arc<[AccountId]>,
        cause: Cause,
    ) {
        if !self.has_subscribers.load(Relaxed) || !cx.leads(shard) {
            return;
        }
        let is_short = match &saved.entry.body {
            Body::Message { ciphertext, .. } => ciphertext.len() < MAX_CARRIED_BYTES,
            _ => false,
        };
        let (entry, readers) = (is_short.then(|| saved.entry.clone()), readers.clone());
        let id = Some(u64::from_le_bytes(saved.hash.0));
        let message = Message { at_ms: cx.now_ms, id, cause, entry, readers };
        if cx.host.lane().running > 1 {
            self.for_other_lanes.push(message.clone());
        }
        self.keep(message, cx.now_ms);
    }

    pub fn keep(&mut self, message: Message, now_ms: u64) {
        if !self.routes.is_empty() {
            self.messages.push_back(Message { at_ms: now_ms, ..message });
        }
    }

    /// Whether some shard's leader has yet to be told of the last message.
    pub fn holds_any(&self) -> bool {
        let Some(last) = self.messages.back() else { return false };
        self.swept < self.messages.len() || self.routes.values().any(|it| it.told_ms < last.at_ms)
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if self.routes.is_empty() {
            return;
        }
        let (shards, now_ms) = (cx.shards(), cx.now_ms);
        // For each shard, its leader and the time from which that needs earlier messages too.
        let targets = Vec::from_iter((0..shards).map(|shard| {
            let route = self.routes.get_mut(&shard)?;
            let leader = cx.host.leader(shard).filter(|it| route.wakers.contains(it));
            let is_same = std::mem::replace(&mut route.told, leader) == leader;
            let (leader, told_ms) = (leader?, std::mem::replace(&mut route.told_ms, now_ms));
            Some((leader, if is_same { u64::MAX } else { told_ms.saturating_sub(REPEATED_MS) }))
        }));
        let since_ms = targets.iter().flatten().map(|it| it.1).min().unwrap_or(u64::MAX);
        let first = self.messages.partition_point(|it| it.at_ms < since_ms).min(self.swept);
        for (place, message) in (first..).zip(self.messages.range_mut(first..)) {
            let mut by_node = BTreeMap::<NodeId, Vec<AccountId>>::new();
            for reader in message.readers.iter().filter(|it| **it != message.cause.author) {
                if let Some(&Some((node, since_ms))) =
                    targets.get(usize::from(reader.shard(shards)))
                    && (place >= self.swept || message.at_ms >= since_ms)
                {
                    by_node.entry(node).or_default().push(*reader);
                }
            }
            // Without its entry, a mention of someone else would disturb every reader.
            let is_mention = message.cause.mention.is_some();
            let entry = if is_mention { message.entry.clone() } else { message.entry.take() };
            let entry = entry.filter(|_| !by_node.is_empty()).map(|it| cbor::to_vec(&*it));
            let entry = entry.filter(|it| it.len() <= MAX_CARRIED_BYTES).map(Into::into);
            let age_ms = now_ms.saturating_sub(message.at_ms);
            let saved = Saved { cause: message.cause, age_ms, entry, id: message.id };
            for (node, readers) in by_node {
                cx.links
                    .send(node, PeerMessage::Wakeup(WakeupMessage::Saved(saved.clone(), readers)));
            }
        }
        let old = self.messages.partition_point(|it| it.at_ms + KEPT_MS < now_ms);
        self.messages.drain(..old.max(self.messages.len().saturating_sub(MAX_KEPT)));
        self.swept = self.messages.len();
    }
}
