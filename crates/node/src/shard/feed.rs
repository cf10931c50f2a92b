//! Sends each change once to every node that is a home of one of its readers, or that one of them visits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use lanternpost_identity::AccountId;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_replica::ShardId;
use lanternpost_store::{AccountChange, Change, Moment, SavedEntry};
use lanternpost_wire::{Audience, Body, LogHash, NodeId};

use super::Context;
use super::presence::{Online, Presence, Readers};
use crate::{
    Limits,
    links::Links,
    message::{
        Delivery, FollowId, HomeShards, News, PeerMessage, Progress, ShardProgress, Urgency,
    },
    summary::Update,
};

/// How long a change is kept for followers that come from another source.
/// It is stretched by the host's patience, since busy nodes fail over later and can least afford a gap.
const RING_MS: u64 = 3_500;
/// Followers' cursors are moved on about this often, and more often if changes are not kept for long.
const PROGRESS_MS: u64 = 500;

/// How far a follower has come.
#[derive(Clone, Copy)]
pub(crate) struct Since {
    pub index: u64,
    /// How far the shard had jumped by then.
    pub index_jump: u64,
    /// The log's running hash then. A node of 0.5.0 knows none.
    pub hash: Option<LogHash>,
}

#[derive(Debug)]
struct Subscriber {
    id: FollowId,
    /// `None` until it is told that its cursor is of this history.
    told_index: Option<u64>,
    /// Its cursor, while this replica has yet to come that far.
    ahead: Option<Moment>,
    /// Where its summary last began, if it has no homes.
    summary: Option<Moment>,
}

#[derive(Debug)]
struct Kept {
    at: Moment,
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
    at: Moment,
    /// The index and the time at which the last period ended. `None` if a follower needs an end now.
    period: Option<(u64, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Feed {
    presence: Arc<Presence>,
    shards: BTreeMap<ShardId, ShardFeed>,
    /// How far each local replica was last seen to have jumped.
    index_jumps: BTreeMap<ShardId, u64>,
    ring_bytes: usize,
    progressed_ms: u64,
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

    /// The node can answer for new accounts from the next end of a period on.
    pub fn set_homes(&mut self, node: NodeId, homes: HomeShards) {
        self.presence.set_homes(node, homes);
        self.shards.values_mut().for_each(|feed| feed.period = None);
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

    /// Whether the followers have been sent all up to the index `applied`.
    pub fn has_passed_on(&self, shard: ShardId, applied: u64) -> bool {
        self.shards.get(&shard).is_none_or(|feed| feed.at.commands >= applied)
    }

    pub fn follow(
        &mut self,
        cx: &mut Context,
        (node, id): (NodeId, FollowId),
        shard: ShardId,
        since: Option<Since>,
    ) {
        let (index_jump, leads) = (self.index_jump(shard), cx.leads(shard));
        let cursor = since.and_then(|it| Some(Moment { commands: it.index, hash: it.hash? }));
        let state = cx.host.read(shard, |machine, kv| {
            let (now, is_past) = (machine.moment(), |it: &Moment| machine.has_passed(*it, kv));
            (now, cursor.filter(|it| !is_past(it)))
        });
        let mut say = |news| cx.links.send(node, PeerMessage::Feed { shard, id, news });
        let Some((now, ahead)) = state else { return say(News::Ended) };
        let feed = self.shards.entry(shard).or_insert_with(|| ShardFeed::after(now));
        // A leader may apply later than another replica, but it knows of all that is saved.
        let is_known = |it: &Since| match it.index > now.commands {
            _ if it.index_jump != index_jump => false,
            true => !leads || it.index <= now.commands + cx.host.unapplied(shard),
            false => ahead.is_none() && (it.index >= feed.floor || broken(Rule::D11)),
        };
        if let Some(Since { index: cursor, .. }) = since.filter(|it| !is_known(it)) {
            let (kept_from, applied) = (feed.floor, now.commands);
            tracing::info!(node, shard, cursor, kept_from, applied, leads, "a feed has a gap");
        }
        let (since, online) = (since.filter(is_known), self.presence.read());
        match since {
            Some(since) => {
                let first = feed.ring.partition_point(|kept| kept.at.commands <= since.index);
                let missed = feed.ring.range(first..).filter(|_| !broken(Rule::D11));
                missed
                    .filter_map(|it| news(online.get(&node), it.at, &it.change, false))
                    .for_each(say);
            }
            None => say(gap(feed.at, index_jump)),
        }
        let ahead = since.and(ahead);
        feed.subscribers.insert(node, Subscriber { id, told_index: None, ahead, summary: None });
        feed.period = None;
        let mut report = Report::new(&online);
        feed.report_to(node, shard, &mut report, cx.links);
        report.send(cx.links);
    }

    pub fn unfollow(&mut self, node: NodeId, shard: ShardId) {
        if let Some(feed) = self.shards.get_mut(&shard) {
            feed.subscribers.remove(&node);
        }
    }

    /// Takes each command that a local replica applies. `gateway` is the node that brought it.
    pub fn applied(
        &mut self,
        (shard, at): (ShardId, Moment),
        change: Option<Change>,
        gateway: Option<NodeId>,
        now_ms: u64,
        links: &mut Links,
    ) {
        let before = Moment { commands: at.commands - 1, ..Moment::default() };
        let feed = self.shards.entry(shard).or_insert_with(|| ShardFeed::after(before));
        if at.commands <= feed.at.commands {
            return;
        }
        feed.at = at;
        for (&node, subscriber) in &mut feed.subscribers {
            let news = match subscriber.ahead {
                Some(cursor) if cursor.commands > at.commands => None,
                Some(cursor) => {
                    (subscriber.ahead, feed.period) = (None, None);
                    (cursor != at)
                        .then(|| gap(at, self.index_jumps.get(&shard).copied().unwrap_or(0)))
                }
                None => change.as_ref().and_then(|change| {
                    news(self.presence.read().get(&node), at, change, gateway == Some(node))
                }),
            };
            if let Some(news) = news {
                subscriber.told_index = subscriber.told_index.and(Some(at.commands));
                links.send(node, PeerMessage::Feed { shard, id: subscriber.id, news });
            }
        }
        if let Some(change) = change {
            self.ring_bytes += weight(&change);
            feed.ring.push_back(Kept { at, at_ms: now_ms, change });
        }
    }

    /// The local replica jumped or went, so its followers must ask again.
    pub fn reset(&mut self, shard: ShardId, links: &mut Links) {
        let Some(feed) = self.shards.remove(&shard) else { return };
        self.ring_bytes -= feed.ring.iter().map(|kept| weight(&kept.change)).sum::<usize>();
        for (node, Subscriber { id, .. }) in feed.subscribers {
            links.send(node, PeerMessage::Feed { shard, id, news: News::Ended });
        }
    }

    /// If `node` has no homes, this says so, and brings its summaries up to date.
    pub fn summarise_for(&mut self, node: NodeId, links: &mut Links) -> bool {
        let online = self.presence.read();
        let has_summaries = online.get(&node).is_none_or(|it| it.homes.is_none());
        for (&shard, feed) in self.shards.iter_mut().take_while(|_| has_summaries) {
            feed.report_to(node, shard, &mut Report::new(&online), links);
        }
        has_summaries
    }

    /// Moves followers' cursors on, ends the periods that are due, and forgets the oldest changes.
    pub fn sweep(&mut self, cx: &mut Context, limits: &Limits) {
        let (now_ms, most_bytes) = (cx.now_ms, limits.ring_bytes);
        let keep_ms = if self.ring_bytes <= most_bytes {
            RING_MS * cx.host.patience()
        } else {
            let fronts = self.shards.values().filter_map(|feed| feed.ring.front());
            let span_ms = fronts.map(|kept| now_ms - kept.at_ms).max().unwrap_or(0);
            span_ms * most_bytes as u64 / self.ring_bytes as u64
        };
        let gap_ms = PROGRESS_MS.min(keep_ms * PROGRESS_MS / RING_MS).min(limits.period_ms);
        let is_due = now_ms >= self.progressed_ms + gap_ms;
        if is_due {
            self.progressed_ms = now_ms;
        }
        let online = self.presence.read();
        let mut report = Report::new(&online);
        for (&shard, feed) in &mut self.shards {
            let ends_period = feed.period.is_none_or(|(index, ended_ms)| {
                is_due && index < feed.at.commands && now_ms >= ended_ms + limits.period_ms
            });
            if ends_period {
                feed.period = Some((feed.at.commands, now_ms));
            }
            for (&node, subscriber) in feed.subscribers.iter_mut().filter(|_| is_due || ends_period)
            {
                report.add((node, subscriber), (shard, feed.at), ends_period, cx.links);
            }
            while let Some(old) = feed.ring.pop_front_if(|kept| kept.at_ms + keep_ms < now_ms) {
                feed.floor = old.at.commands;
                self.ring_bytes -= weight(&old.change);
            }
        }
        report.send(cx.links);
    }
}

impl ShardFeed {
    fn after(at: Moment) -> Self {
        Self { floor: at.commands, at, ..Self::default() }
    }

    fn report_to(&mut self, node: NodeId, shard: ShardId, report: &mut Report, links: &mut Links) {
        if let Some(subscriber) = self.subscribers.get_mut(&node) {
            report.add((node, subscriber), (shard, self.at), false, links);
        }
    }
}

/// Gathers the progress of many shards in one message for each node.
struct Report<'a> {
    online: &'a Online,
    progress: BTreeMap<NodeId, Progress>,
}

impl<'a> Report<'a> {
    fn new(online: &'a Online) -> Self {
        Self { online, progress: BTreeMap::new() }
    }

    fn add(
        &mut self,
        (node, subscriber): (NodeId, &mut Subscriber),
        (shard, at): (ShardId, Moment),
        ends_period: bool,
        links: &mut Links,
    ) {
        let &mut Subscriber { id, ahead: None, .. } = subscriber else { return };
        let is_behind = subscriber.told_index.replace(at.commands) != Some(at.commands);
        match self.online.get(&node).and_then(|it| it.homes.as_ref()) {
            Some(homes) if is_behind || ends_period => {
                let new = || Progress { homes: homes.version, shards: Vec::new() };
                let progress = self.progress.entry(node).or_insert_with(new);
                progress.shards.push(ShardProgress { shard, id, at, ends_period });
            }
            None if subscriber.summary.replace(at) != Some(at) => {
                let summary = Update::restart_at(at).map(News::Summary);
                let all = [News::Progress(at.commands)].into_iter().chain(summary);
                all.for_each(|news| links.send(node, PeerMessage::Feed { shard, id, news }));
            }
            _ => {}
        }
    }

    fn send(self, links: &mut Links) {
        self.progress
            .into_iter()
            .for_each(|(node, it)| links.send(node, PeerMessage::Progress(it)));
    }
}

fn gap(at: Moment, index_jump: u64) -> News {
    News::Gap { index: at.commands, index_jump, hash: Some(at.hash) }
}

/// What a node with these `readers` is to hear of a change, if anything.
fn news(readers: Option<&Readers>, at: Moment, change: &Change, answered: bool) -> Option<News> {
    let mut urgency = Urgency::Lazy;
    let readers = audience_among(readers, change, &mut urgency)?;
    let is_lazy = urgency == Urgency::Lazy && matches!(change, Change::Entry { .. });
    let delivery = deliver(change, readers, answered);
    Some(News::Change { index: at.commands, delivery, hash: Some(at.hash), is_lazy })
}

/// Who of its audience is among `readers`, if anyone. `urgency` is raised to theirs.
fn audience_among(
    readers: Option<&Readers>,
    change: &Change,
    urgency: &mut Urgency,
) -> Option<Vec<AccountId>> {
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
            let parts =
                Vec::from_iter(all.iter().filter_map(|it| audience_among(readers, it, urgency)));
            let is_told = !parts.is_empty();
            return is_told.then(|| BTreeSet::from_iter(parts.concat()).into_iter().collect());
        }
    };
    let readers = readers?;
    let is_there = |account: &&AccountId| {
        readers.urgency(account).map(|it| *urgency = it.max(*urgency)).is_some()
    };
    Some(Vec::from_iter(audience.iter().filter(is_there).copied())).filter(|it| !it.is_empty())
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
