//! Sends each change once to every node where someone who may read it is online.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeBounds;
use std::sync::Arc;

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{AccountChange, Change, Commit, SavedEntry, Shard};
use lanternpost_wire::{Audience, Body, NodeId, account_prefix};

use super::periods::{Periods, Told};
use super::presence::Online;
use super::presence::Presence;
use crate::{
    Host,
    links::Links,
    message::{Delivery, FollowId, News, PeerMessage},
};

/// How long a change is kept for followers that come from another source.
/// It is stretched by the host's patience, since busy nodes fail over later and can least afford a gap.
const RING_MS: u64 = 3_000;

#[derive(Debug)]
struct Subscriber {
    id: FollowId,
    told_index: u64,
    summary: Told,
}

#[derive(Debug)]
struct Kept {
    index: u64,
    at_ms: u64,
    change: Change,
}

#[derive(Debug, Default)]
struct ShardFeed {
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// Every change after `floor`.
    ring: VecDeque<Kept>,
    floor: u64,
    /// The last command seen. The host may have applied more, whose events are still to come.
    index: u64,
    periods: Periods,
}

#[derive(Debug, Default)]
pub(super) struct Feed {
    presence: Arc<Presence>,
    shards: BTreeMap<ShardId, ShardFeed>,
    /// How far each local replica was last seen to have jumped.
    index_jumps: BTreeMap<ShardId, u64>,
    ring_bytes: usize,
}

impl Feed {
    pub fn new(presence: Arc<Presence>) -> Self {
        Self { presence, ..Self::default() }
    }

    pub fn link_down(&mut self, peer: NodeId) {
        for feed in self.shards.values_mut() {
            feed.subscribers.remove(&peer);
        }
    }

    fn index_jump(&self, shard: ShardId) -> u64 {
        self.index_jumps.get(&shard).copied().unwrap_or(0)
    }

    /// After a jump, no follower's cursor can be trusted.
    pub fn note_index_jump(&mut self, shard: ShardId, index_jump: u64, links: &mut Links) {
        if self.index_jumps.insert(shard, index_jump).unwrap_or(0) != index_jump {
            self.reset(shard, links);
        }
    }

    /// Whether a cursor may be from this replica's history. Only one that follows can be behind it.
    pub fn knows(
        &self,
        shard: ShardId,
        (index_jump, index): (u64, u64),
        host: &Host,
        me: NodeId,
    ) -> bool {
        index_jump == self.index_jump(shard)
            && (host.leader(shard) != Some(me) || Some(index) <= host.applied(shard))
    }

    pub fn follow(
        &mut self,
        (node, id): (NodeId, FollowId),
        shard: ShardId,
        (since, heard): (Option<u64>, Option<Commit>),
        host: &Host,
        links: &mut Links,
    ) {
        let index_jump = self.index_jump(shard);
        let mut say = |news| links.send(node, PeerMessage::Feed { shard, id, news });
        let Some(applied) = host.applied(shard) else { return say(News::Ended) };
        let feed = self.shards.entry(shard).or_insert_with(|| ShardFeed::after(applied));
        match since.filter(|&since| since >= feed.floor) {
            Some(since) => {
                let missed =
                    feed.ring.range(feed.ring.partition_point(|kept| kept.index <= since)..);
                for Kept { index, change, .. } in missed {
                    let readers = readers_at(&self.presence.read(), node, change);
                    if let Some(readers) = readers {
                        say(News::Change {
                            index: *index,
                            delivery: deliver(change, readers, false),
                        });
                    }
                }
                say(News::Progress(feed.index));
            }
            None => say(News::Gap { index: feed.index, index_jump }),
        }
        let summary = Told::Elsewhere(heard);
        feed.subscribers.insert(node, Subscriber { id, told_index: feed.index, summary });
    }

    pub fn unfollow(&mut self, node: NodeId, shard: ShardId) {
        if let Some(feed) = self.shards.get_mut(&shard) {
            feed.subscribers.remove(&node);
        }
    }

    /// Takes each command that a local replica applies. `gateway` is the node that brought it.
    pub fn applied(
        &mut self,
        (shard, index): (ShardId, u64),
        change: Option<Change>,
        gateway: Option<NodeId>,
        now_ms: u64,
        links: &mut Links,
    ) {
        let feed = self.shards.entry(shard).or_insert_with(|| ShardFeed::after(index - 1));
        feed.index = index;
        let Some(change) = change else { return };
        feed.periods.note(&change);
        for (&node, subscriber) in &mut feed.subscribers {
            let readers = readers_at(&self.presence.read(), node, &change);
            if let Some(readers) = readers {
                subscriber.told_index = index;
                let delivery = deliver(&change, readers, gateway == Some(node));
                let news = News::Change { index, delivery };
                links.send(node, PeerMessage::Feed { shard, id: subscriber.id, news });
            }
        }
        self.ring_bytes += weight(&change);
        feed.ring.push_back(Kept { index, at_ms: now_ms, change });
    }

    /// The local replica jumped or went, so its followers must ask again.
    pub fn reset(&mut self, shard: ShardId, links: &mut Links) {
        let Some(feed) = self.shards.remove(&shard) else { return };
        self.ring_bytes -= feed.ring.iter().map(|kept| weight(&kept.change)).sum::<usize>();
        for (node, Subscriber { id, .. }) in feed.subscribers {
            links.send(node, PeerMessage::Feed { shard, id, news: News::Ended });
        }
    }

    /// Brings `node`'s summaries up to date, ahead of the answer to its ReadIndex batch.
    pub fn summarise_for(&mut self, node: NodeId, host: &mut Host, links: &mut Links) {
        for (&shard, feed) in &mut self.shards {
            feed.summarise(shard, node..=node, false, host, links);
        }
    }

    /// Brings every node's summaries up to date, and ends the periods that have lasted `period_ms`.
    pub fn summarise(&mut self, now_ms: u64, period_ms: u64, host: &mut Host, links: &mut Links) {
        for (&shard, feed) in &mut self.shards {
            let ends_period = feed.periods.is_due(now_ms, period_ms);
            if feed.summarise(shard, .., ends_period, host, links) && ends_period {
                feed.periods.turn(feed.index, now_ms);
            }
        }
    }

    /// Moves followers' cursors on, and forgets the oldest changes.
    pub fn sweep(&mut self, now_ms: u64, patience: u64, most_bytes: usize, links: &mut Links) {
        let keep_ms = if self.ring_bytes <= most_bytes {
            RING_MS * patience
        } else {
            let fronts = self.shards.values().filter_map(|feed| feed.ring.front());
            let span_ms = fronts.map(|kept| now_ms - kept.at_ms).max().unwrap_or(0);
            span_ms * most_bytes as u64 / self.ring_bytes as u64
        };
        for (&shard, feed) in &mut self.shards {
            for (&node, subscriber) in &mut feed.subscribers {
                if std::mem::replace(&mut subscriber.told_index, feed.index) < feed.index {
                    let news = News::Progress(feed.index);
                    links.send(node, PeerMessage::Feed { shard, id: subscriber.id, news });
                }
            }
            while let Some(old) = feed.ring.pop_front_if(|kept| kept.at_ms + keep_ms < now_ms) {
                feed.floor = old.index;
                self.ring_bytes -= weight(&old.change);
            }
        }
    }
}

impl ShardFeed {
    fn after(index: u64) -> Self {
        Self { floor: index, index, periods: Periods::after(index), ..Self::default() }
    }

    /// False if the replica can't be read just now, or is ahead of its events.
    fn summarise(
        &mut self,
        shard: ShardId,
        nodes: impl RangeBounds<NodeId>,
        ends_period: bool,
        host: &mut Host,
        links: &mut Links,
    ) -> bool {
        let Self { subscribers, periods, index, .. } = self;
        let is_behind = |(_, it): &(_, &mut Subscriber)| ends_period || !it.summary.is_at(*index);
        let mut subscribers = subscribers.range_mut(nodes).filter(is_behind).peekable();
        if subscribers.peek().is_none() {
            return true;
        }
        let is_in_step = host.applied(shard) == Some(*index);
        let tell = |machine: &mut Shard, _: &_| {
            for (&node, Subscriber { id, summary, .. }) in subscribers {
                let say = |update| {
                    let news = News::Summary(update);
                    links.send(node, PeerMessage::Feed { shard, id: *id, news });
                };
                let (at, has) = ((*index, machine.last_entry()), |entry| machine.has_entry(entry));
                periods.tell(summary, at, ends_period, has, say);
            }
        };
        is_in_step && host.read(shard, tell).is_some()
    }
}

/// Who of its audience is online at `node`, if anyone.
fn readers_at(presence: &Online, node: NodeId, change: &Change) -> Option<Vec<AccountId>> {
    let audience = match change {
        Change::Entry { audience, .. } => audience,
        Change::Account(AccountChange { account, .. })
        | Change::Registered(account)
        | Change::Closed(account)
        | Change::Restricted(account, _) => std::slice::from_ref(account),
        Change::Subscribers(_) => return None,
        // Every node is told, since word of a sign-in there may still be on its way.
        Change::DeviceSets(_) => return Some(Vec::new()),
        Change::Several(all) => {
            let readers = all.iter().filter_map(|it| readers_at(presence, node, it)).flatten();
            return Some(Vec::from_iter(BTreeSet::from_iter(readers))).filter(|it| !it.is_empty());
        }
    };
    let online = presence.get(&node)?;
    let readers = audience.iter().filter(|account| online.contains(&account_prefix(account)));
    Some(readers.copied().collect::<Vec<_>>()).filter(|readers| !readers.is_empty())
}

/// `readers` are in rising order.
fn deliver(change: &Change, readers: Vec<AccountId>, answered: bool) -> Delivery {
    match change {
        Change::Entry { saved, .. } => {
            let theirs =
                saved.seals.iter().filter(|(account, _)| readers.binary_search(account).is_ok());
            let saved = SavedEntry {
                entry: saved.entry.clone(),
                hints: saved.hints.clone(),
                seals: theirs.cloned().collect(),
                bars: saved.bars.clone(),
                ..*saved
            };
            Delivery::Entry { saved, readers, answered }
        }
        Change::Account(change) => Delivery::Account(change.clone()),
        Change::Registered(account) => Delivery::Registered(*account),
        Change::Restricted(account, quota) => Delivery::Restricted(*account, quota.clone()),
        Change::DeviceSets(all) => Delivery::DeviceSets(all.clone()),
        Change::Subscribers(_) => Delivery::Several(Vec::new()),
        Change::Closed(account) => Delivery::Closed(*account),
        Change::Several(all) => {
            let part = |change: &Change| {
                let mut readers = readers.clone();
                if let Change::Entry { audience, .. } = change {
                    readers.retain(|it| audience.binary_search(it).is_ok());
                }
                deliver(change, readers, false)
            };
            Delivery::Several(all.iter().map(part).collect())
        }
    }
}

/// About how much memory a kept change holds.
fn weight(change: &Change) -> usize {
    let saved = match change {
        Change::Entry { saved, .. } => saved,
        Change::DeviceSets(all) => return 300 * all.len(),
        Change::Several(all) => return 200 + all.iter().map(weight).sum::<usize>(),
        _ => return 200,
    };
    let body = match &saved.entry.body {
        Body::Message { ciphertext, .. } => ciphertext.len(),
        _ => saved.seals.len() * 1300,
    };
    let hints = saved.hints.iter().map(|hint| match &hint.audience {
        Audience::Everyone => size_of_val(hint),
        Audience::Only(prefixes) => size_of_val(hint) + size_of_val(&prefixes[..]),
    });
    500 + body + hints.sum::<usize>()
}
