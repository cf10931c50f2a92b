//! A node as the holder of shards' replicas.
//!
//! It does the work that gateways bring (`serve`, `lulls`), feeds them its changes (`feed`, `periods`), sees
//! that accounts' standings reach their conversations (`outbox`), mends what a trusted disk has lost
//! (`reconcile`), and hands its logs to backups (`backups`). It knows nothing of sessions.

mod backups;
mod feed;
mod files;
mod lulls;
mod outbox;
mod periods;
mod reconcile;
mod serve;
mod wakeups;

use std::collections::{BTreeMap, VecDeque};

use lanternpost_replica::{Fate, Refusal, ShardId, Token};
use lanternpost_store::{Applied, Change, Commit};
use lanternpost_wire::NodeId;

pub(crate) use self::backups::Source as Backups;
use self::{feed::Feed, outbox::Outbox, reconcile::Reconciling, serve::Server};
use crate::{
    Host, Limits, Output, ReadDone,
    errand::{Errand, ErrandId},
    links::Links,
    message::{Ended, FollowId, Haste, PeerMessage, Work},
    time::Timekeeper,
};

/// All that the shards have of the rest of their node.
pub(crate) struct Context<'a> {
    /// On the steady clock.
    pub now_ms: u64,
    pub time: &'a Timekeeper,
    pub host: &'a mut Host,
    pub links: &'a mut Links,
    pub outputs: &'a mut VecDeque<Output>,
}

impl Context<'_> {
    /// How many shards the cluster has, or 0 without a map.
    pub fn shards(&self) -> u16 {
        self.host.map().map_or(0, |map| map.placement.len() as u16)
    }

    fn leads(&self, shard: ShardId) -> bool {
        self.host.leader(shard) == Some(self.links.me)
    }
}

pub(crate) struct Shards {
    limits: Limits,
    server: Server,
    feed: Feed,
    outbox: Outbox,
    pub wakeups: wakeups::Wakeups,
    reconciling: Reconciling,
    /// Each gateway's latest round that has yet to be answered.
    rounds: BTreeMap<NodeId, (u64, Haste)>,
    files: files::FileNews,
}

impl Shards {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            server: Server::new(limits.open_reads),
            feed: Feed::default(),
            outbox: Outbox::default(),
            wakeups: Default::default(),
            reconciling: Reconciling::default(),
            rounds: BTreeMap::new(),
            files: Default::default(),
        }
    }

    pub fn ask(
        &mut self,
        cx: &mut Context,
        (from, ticket): (NodeId, u64),
        shard: ShardId,
        work: Work,
    ) {
        self.reconciling.leap_first(cx, shard);
        let asker = cx.links.asker(from, ticket, &work);
        if matches!(work, Work::Dated(_, at) if cx.time.running.has_outlived(at, cx.host.map())) {
            return cx.links.answer(asker, Ended::Refused(Refusal::Busy));
        }
        self.server.ask(asker, shard, work, cx);
    }

    pub fn presence(&mut self, from: NodeId, prefix: [u8; 8], online: bool) {
        self.feed.presence(from, prefix, online);
    }

    /// `since` is the follower's cursor, with how far the shard had leapt by then.
    pub fn follow(
        &mut self,
        cx: &mut Context,
        follower: (NodeId, FollowId),
        shard: ShardId,
        since: Option<(u64, u64)>,
        heard: Option<Commit>,
    ) {
        let since = since.filter(|it| self.feed.knows(shard, *it, cx.host, cx.links.me));
        self.feed.follow(follower, shard, (since.map(|it| it.1), heard), cx.host, cx.links);
    }

    pub fn unfollow(&mut self, from: NodeId, shard: ShardId) {
        self.feed.unfollow(from, shard);
    }

    pub fn hear_round(&mut self, from: NodeId, round: u64, haste: Haste) {
        let earlier = self.rounds.get(&from).map_or(haste, |(_, haste)| *haste);
        self.rounds.insert(from, (round, haste.max(earlier)));
    }

    /// To be called once the host's events have been taken, so that it has applied what it can.
    pub fn answer_rounds(&mut self, cx: &mut Context) {
        for (node, (round, haste)) in std::mem::take(&mut self.rounds) {
            self.feed.summarise_for(node, cx.host, cx.links);
            cx.links.send(node, PeerMessage::Terms { round, haste, terms: cx.host.terms() });
        }
    }

    /// A question on a link that has gone may be from a process that has gone too.
    pub fn link_down(&mut self, peer: NodeId) {
        self.feed.link_down(peer);
        self.wakeups.link_down(peer);
        self.rounds.remove(&peer);
    }

    pub fn read_done(&mut self, cx: &mut Context, done: ReadDone) {
        self.server.read_done(done, cx);
    }

    pub fn advance_host(&mut self, cx: &mut Context) {
        self.server.start_barriers();
        cx.host.advance(cx.now_ms);
    }

    pub fn applied(
        &mut self,
        cx: &mut Context,
        at: (ShardId, u64),
        Applied { work, change }: Applied,
        token: Option<Token>,
    ) {
        let gateway = token.and_then(|token| self.server.applied(token, work, cx));
        if matches!(change, Some(Change::Account(_))) {
            self.outbox.may_owe(at.0);
        }
        change.iter().for_each(|change| self.wakeups.applied(cx, at.0, change));
        self.feed.applied(at, change, gateway, cx.now_ms, cx.links);
    }

    pub fn readable(&mut self, cx: &mut Context, shard: ShardId, token: Token) {
        self.server.readable(shard, token, cx);
    }

    pub fn failed(&mut self, cx: &mut Context, token: Token, fate: Fate) {
        self.server.failed(token, fate, cx.links);
    }

    pub fn leader_changed(&mut self, cx: &mut Context, shard: ShardId, leader: Option<NodeId>) {
        self.outbox.may_owe(shard);
        if leader == Some(cx.links.me) {
            self.reconciling.check_era_of(cx, shard);
        }
    }

    pub fn reset(&mut self, cx: &mut Context, shard: ShardId) {
        self.feed.reset(shard, cx.links);
        self.files.review(cx, shard);
    }

    /// Acts on an era that an operator has begun. Returns its word, once.
    pub fn follow_era(&mut self, cx: &mut Context) -> Option<u64> {
        self.reconciling.follow_era(cx)
    }

    /// Whether a shard that this node leads has yet to leap into the present era.
    pub fn must_leap(&mut self, cx: &mut Context) -> bool {
        (0..cx.shards()).any(|shard| self.reconciling.must_leap(cx, shard))
    }

    /// The standings that are due to be carried, and the errands for wake-ups.
    pub fn take_debts(&mut self, cx: &mut Context) -> Vec<Errand> {
        let mut errands = self.outbox.take(cx.links.me, cx.host);
        errands.append(&mut self.wakeups.errands);
        errands
    }

    pub fn errand_ended(&mut self, errand: ErrandId, has_succeeded: bool, now_ms: u64) {
        match errand {
            ErrandId::Wakeups => {}
            ErrandId::Carry(debt) => self.outbox.ended(debt, has_succeeded),
            _ => self.reconciling.ended(errand, now_ms),
        }
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        self.feed.sweep(cx.now_ms, self.limits.ring_bytes, cx.links);
        self.feed.summarise(cx.now_ms, self.limits.summary_period_ms, cx.host, cx.links);
        self.outbox.retry_failed();
        self.wakeups.sweep(cx);
    }

    /// Looks at how far one shard has come since its last leap, and says what is due.
    pub fn review(&mut self, cx: &mut Context, shard: ShardId) -> Vec<Errand> {
        self.reconciling.leap_first(cx, shard);
        let state = cx.host.read(shard, |machine, _| (machine.leap(), machine.watch()));
        let Some((leap, watch)) = state else { return Vec::new() };
        // Reconciling can leave a debt without any change to tell of it.
        if leap.by > 0 {
            self.outbox.may_owe(shard);
        }
        self.feed.note_leap(shard, leap.by, cx.links);
        let expire = self.files.review(cx, shard);
        if !cx.leads(shard) {
            return Vec::new();
        }
        if cx.host.read(shard, |machine, _| machine.has_subscribers()) == Some(true) {
            self.wakeups.lead(cx, shard);
        }
        let shards = cx.shards();
        let mend = match leap.is_unreconciled {
            true => Some(Errand::Check { shard, shards, leap }),
            false => leap.is_in_doubt.then_some(Errand::Assure { shard, shards, leap }),
        };
        let times = cx.time.running.times(cx.host.map()).ok().filter(|it| watch.is_due(*it));
        let tick = times.map(|times| Errand::Tick { shard, times });
        mend.into_iter()
            .chain(tick)
            .chain(expire)
            .filter(|it| self.reconciling.begin(it, cx.now_ms))
            .collect()
    }
}
