//! A node as the holder of shards' replicas.
//!
//! It does the work that gateways bring (`serve`, `throttle`), feeds them its changes (`feed`, `rounds`), sees
//! that accounts' device sets reach their conversations (`outbox`), mends what a trusted disk has lost
//! (`reconcile`), and hands its logs to backups (`backups`). It knows nothing of sessions.

mod backups;
mod cold_reads;
mod feed;
mod files;
mod held;
mod kept_runs;
mod ledger;
mod outbox;
mod presence;
mod reconcile;
mod rounds;
mod serve;
mod signals;
mod throttle;
mod wakeups;

use std::collections::VecDeque;
use std::sync::{Arc, atomic::AtomicBool};

use lanternpost_replica::{Event, Refusal, ShardId, Token};
use lanternpost_store::{Applied, Change, Command, Moment, Times};
use lanternpost_wire::NodeId;

pub(crate) use self::backups::Source as Backups;
pub(crate) use self::feed::Since;
pub(crate) use self::ledger::Naming;
pub use self::reconcile::Briefing;
pub(crate) use self::wakeups::SavedMessage;
use self::{feed::Feed, outbox::Outbox, presence::Presence, reconcile::Reconciling, serve::Server};
use crate::{
    Host, Limits, Output, ReadDone,
    ledger::{LedgerResult, ShardLedger},
    links::Links,
    message::{Ended, FollowId, HomeShards, KeptReceipt, Urgency, Work},
    shard_task::{ShardTask, ShardTaskId},
    time::RunningTime,
};

/// All that the shards have of the rest of their node.
pub(crate) struct Context<'a> {
    /// On the steady clock.
    pub now_ms: u64,
    /// The node's best guess at the date.
    pub unix_ms: u64,
    pub running: &'a RunningTime,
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

/// What the shards of all of a node's lanes share.
#[derive(Default)]
pub(crate) struct Common {
    lookout: Arc<ledger::Lookout>,
    /// Whether any device of the cluster is known to want wake-ups.
    has_subscribers: Arc<AtomicBool>,
}

pub(crate) struct Shards {
    limits: Limits,
    server: Server,
    feed: Feed,
    outbox: Outbox,
    pub wakeups: wakeups::Wakeups,
    reconciling: Reconciling,
    keepers: ledger::Keepers,
    pub presence: Arc<Presence>,
    rounds: rounds::Rounds,
    files: files::FileNews,
    shard_tasks: Vec<ShardTask>,
}

impl Shards {
    pub fn new(limits: Limits, common: &Common) -> Self {
        let presence = Arc::<Presence>::default();
        Self {
            limits,
            server: Server::new(&limits, presence.clone()),
            keepers: ledger::Keepers::new(common.lookout.clone()),
            feed: Feed::new(presence.clone()),
            presence,
            outbox: Outbox::default(),
            wakeups: wakeups::Wakeups::new(common.has_subscribers.clone()),
            reconciling: Reconciling::default(),
            rounds: Default::default(),
            files: Default::default(),
            shard_tasks: Vec::new(),
        }
    }

    pub fn ask(
        &mut self,
        cx: &mut Context,
        (from, ticket): (NodeId, u64),
        shard: ShardId,
        work: Work,
    ) {
        self.reconciling.jump_first(cx, shard, &self.keepers);
        let asker = cx.links.asker(from, ticket, &work);
        if matches!(work, Work::Dated(_, at) if cx.running.has_outlived(at, cx.host.map())) {
            return cx.links.answer(asker, Ended::Refused(Refusal::Busy));
        }
        let is_query = matches!(work, Work::Query(..) | Work::Page { .. });
        if is_query && self.reconciling.would_mislead(cx, shard) {
            return cx.links.answer(asker, Ended::Refused(Refusal::NotLeader(None)));
        }
        if self.keepers.is_closed(cx, shard) {
            return cx.links.answer(asker, Ended::Refused(Refusal::NotLeader(None)));
        }
        self.server.ask(asker, shard, work, cx);
    }

    pub fn follow(
        &mut self,
        cx: &mut Context,
        follower: (NodeId, FollowId),
        shard: ShardId,
        since: Option<Since>,
    ) {
        self.feed.follow(cx, follower, shard, since);
    }

    pub fn set_homes(&mut self, node: NodeId, homes: HomeShards) {
        self.feed.set_homes(node, homes);
    }

    pub fn throttle_changes(&mut self, cx: &Context, accounts: &[lanternpost_identity::AccountId]) {
        self.server.throttle.ask_for(accounts, cx.now_ms);
    }

    pub fn keep_receipt(&mut self, shard: ShardId, receipt: KeptReceipt) {
        self.server.signals.keep(shard, receipt);
    }

    pub fn unfollow(&mut self, from: NodeId, shard: ShardId) {
        self.feed.unfollow(from, shard);
    }

    pub fn read_done(&mut self, cx: &mut Context, done: ReadDone) {
        self.server.read_done(done, cx);
    }

    pub fn run_fetched(&mut self, cx: &mut Context, ticket: u64, result: LedgerResult) {
        let verdicts = self.server.cold.answered(ticket, result, cx);
        self.server.end_waits(verdicts, cx);
    }

    /// What reads have found, which leaves out the shards.
    pub fn old_history_reads(&self) -> crate::OldHistoryReport {
        let (trouble, damaged) = (self.server.cold.trouble.clone(), self.server.cold.damaged());
        crate::OldHistoryReport { trouble, damaged, ..Default::default() }
    }

    pub fn advance_host(&mut self, cx: &mut Context) {
        self.server.start_barriers();
        cx.host.advance(cx.now_ms);
    }

    pub fn hear_read_index_batch(&mut self, from: NodeId, number: u64, urgency: Urgency) {
        self.rounds.hear(from, number, urgency);
    }

    /// To be called once the host's events have been taken, so that it has applied what it can. Each
    /// answer leaves behind all that the feeds have to say.
    pub fn answer_read_index_batches(&mut self, cx: &mut Context) {
        self.rounds.answer(cx, &mut self.feed);
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.presence.forget(peer);
        self.rounds.link_down(peer);
        self.feed.link_down(peer);
        self.wakeups.link_down(peer);
        self.server.signals.link_down(peer);
    }

    /// Takes an event of one of the host's replicas.
    pub fn handle(&mut self, cx: &mut Context, event: Event<Applied>) {
        match event {
            Event::Applied { shard, index, output, token } => {
                self.applied(cx, (shard, index), *output, token);
                if self.keepers.settled(cx, shard, token, true) {
                    self.tend_ledger(cx, shard, false);
                }
            }
            Event::Readable { shard, token } => self.server.readable(shard, token, cx),
            Event::Failed { shard, token, fate } => {
                self.keepers.settled(cx, shard, Some(token), false);
                self.server.failed(token, fate, cx.links)
            }
            Event::Reset { shard } => self.reset(cx, shard),
            _ => unreachable!("the rest come from the host's control"),
        }
    }

    fn applied(
        &mut self,
        cx: &mut Context,
        at: (ShardId, u64),
        Applied { work, change, written, hash }: Applied,
        token: Option<Token>,
    ) {
        let is_of_account = change.as_ref().is_some_and(Change::is_of_account);
        let gateway =
            token.and_then(|token| self.server.applied((at.0, token), work, is_of_account, cx));
        written.into_iter().for_each(|it| self.server.held.release(at.0, it, cx.links));
        if is_of_account {
            self.outbox.may_owe(at.0);
        }
        change.iter().for_each(|change| self.wakeups.applied(cx, at.0, change));
        self.feed.applied(
            (at.0, Moment { commands: at.1, hash }),
            change,
            gateway,
            cx.now_ms,
            cx.links,
        );
    }

    pub fn leader_changed(&mut self, cx: &mut Context, shard: ShardId, leader: Option<NodeId>) {
        self.keepers.dismiss(shard);
        self.outbox.may_owe(shard);
        if let Some(peer) = leader.filter(|it| *it != cx.links.me) {
            self.server.signals.hand_to(shard, peer);
        }
        if leader == Some(cx.links.me) {
            self.reconciling.check_era_of(cx, shard, &self.keepers);
        }
    }

    /// Old disks may yet commit a record that differs from the one in the ledger, so nothing is written
    /// until the shard has taken the skip or the jump that closes it.
    fn tend_ledger(&mut self, cx: &mut Context, shard: ShardId, may_poll: bool) {
        if cx.leads(shard) && !self.reconciling.is_opening(cx, shard) {
            self.keepers.tend(cx, shard, may_poll);
        }
    }

    pub fn learn_ledger(&mut self, word: lanternpost_backup::Choice) {
        self.keepers.choice = Some(word);
    }

    pub fn has_ledger_outage(&self, now_ms: u64) -> bool {
        self.keepers.has_outage(now_ms)
    }

    pub fn ledger_done(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        ticket: u64,
        result: LedgerResult,
    ) {
        self.keepers.done(cx, shard, ticket, result);
        self.tend_ledger(cx, shard, false);
    }

    pub fn witness(&mut self, cx: &mut Context, shard: ShardId, round: u64) {
        self.keepers.witness(shard, round);
        self.tend_ledger(cx, shard, false);
    }

    /// How the shards that it leads stand with the ledger.
    pub fn ledger_status(&self, cx: &mut Context) -> Vec<(ShardId, ShardLedger)> {
        let own = self.own(cx);
        let status = |shard| {
            let is_due = cx.leads(shard).then(|| self.reconciling.is_opening(cx, shard))?;
            Some((shard, self.keepers.status(cx, shard, is_due)?))
        };
        own.filter_map(status).collect()
    }

    fn reset(&mut self, cx: &mut Context, shard: ShardId) {
        self.keepers.dismiss(shard);
        self.feed.reset(shard, cx.links);
        self.files.review(cx, shard, None);
    }

    /// Acts on an era that an operator has begun. Returns its word, once.
    pub fn follow_era(&mut self, cx: &mut Context) -> Option<u64> {
        self.reconciling.follow_era(cx)
    }

    pub fn reuse_places(&mut self) {
        self.reconciling.reuses_places = true;
    }

    fn own(&self, cx: &Context) -> impl Iterator<Item = ShardId> + use<> {
        0..cx.shards()
    }

    /// Whether a shard that this node leads has yet to jump into the present era.
    pub fn must_jump(&mut self, cx: &mut Context) -> bool {
        self.own(cx).any(|shard| self.reconciling.must_jump(cx, shard))
    }

    /// What reviews have found, the device sets that are due to be carried, and the shard tasks for wake-ups.
    pub fn take_shard_tasks(&mut self, cx: &mut Context) -> Vec<ShardTask> {
        let mut shard_tasks = std::mem::take(&mut self.shard_tasks);
        shard_tasks.extend(self.outbox.take(cx.links.me, cx.host));
        shard_tasks.append(&mut self.wakeups.shard_tasks);
        shard_tasks
    }

    pub fn shard_task_ended(&mut self, shard_task: ShardTaskId, has_succeeded: bool, now_ms: u64) {
        match shard_task {
            ShardTaskId::Wakeups => {}
            ShardTaskId::Carry(debt) => self.outbox.ended(debt, has_succeeded),
            _ => self.reconciling.ended(shard_task, now_ms),
        }
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        self.server.throttle.sweep(cx.now_ms);
        self.server.held.sweep(cx.now_ms, cx.links);
        let overdue = self.server.cold.sweep(cx);
        self.server.end_waits(overdue, cx);
        self.feed.sweep(cx, &self.limits);
        self.outbox.retry_failed();
        self.wakeups.sweep(cx);
        self.server.signals.sweep(cx, self.limits.receipt_bytes);
    }

    /// `date_ms` is the Unix time, if that is sure.
    pub fn review_all(&mut self, cx: &mut Context, date_ms: Option<u64>) {
        for shard in self.own(cx) {
            let due = self.review(cx, shard, date_ms);
            self.shard_tasks.extend(due);
        }
    }

    /// Logs the ticks of `ms` that a test skips, in the shards that it leads.
    pub fn skip(&mut self, cx: &mut Context, from: Times, ms: u64) {
        for shard in self.own(cx) {
            let Some(watch) = cx.host.read(shard, |machine, _| machine.watch()) else { continue };
            for times in watch.ticks(from, ms) {
                _ = cx.host.propose(shard, Command::Tick { shard, times }.encode());
            }
        }
    }

    /// Looks at how far one shard has come since its last jump, and says what is due.
    fn review(&mut self, cx: &mut Context, shard: ShardId, date_ms: Option<u64>) -> Vec<ShardTask> {
        self.reconciling.jump_first(cx, shard, &self.keepers);
        let state = cx.host.read(shard, |machine, _| (machine.index_jump(), machine.watch()));
        let Some((index_jump, watch)) = state else { return Vec::new() };
        // Reconciling can leave a debt without any change to tell of it.
        if index_jump.by > 0 {
            self.outbox.may_owe(shard);
        }
        self.feed.note_index_jump(shard, index_jump.by, cx.links);
        let expire = self.files.review(cx, shard, date_ms);
        self.keepers.show(cx, shard, |cx| {
            cx.host.leader(shard).is_some() && !self.reconciling.is_opening(cx, shard)
        });
        if !cx.leads(shard) {
            return Vec::new();
        }
        self.tend_ledger(cx, shard, true);
        if cx.host.read(shard, |machine, _| machine.has_subscribers()) == Some(true) {
            self.wakeups.lead(cx, shard);
        }
        let shards = cx.shards();
        let mend = match index_jump.is_unreconciled {
            true => Some(ShardTask::Check { shard, shards, index_jump }),
            false => {
                index_jump.is_in_doubt.then_some(ShardTask::Assure { shard, shards, index_jump })
            }
        };
        let is_owed = watch.may_miss_bars();
        let times = cx.running.times(cx.host.map()).ok().filter(|it| is_owed || watch.is_due(*it));
        let tick = times.map(|times| ShardTask::Tick { shard, times });
        let renew = reconcile::is_renewing(cx, shard).then_some(ShardTask::Renew { shard, shards });
        mend.into_iter()
            .chain(renew)
            .chain(tick)
            .chain(expire)
            .filter(|it| self.reconciling.begin(it, cx.now_ms))
            .collect()
    }
}
