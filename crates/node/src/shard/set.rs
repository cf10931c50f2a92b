//! All of a node's [`Shards`], one for each share of its host.
//!
//! A quiet hub runs them itself. A busy one spreads the host, and then gives them their work by mail.
//! It still runs them itself for the host's own events, which it has only while it has gathered.

use std::mem::take;
use std::sync::{Arc, Mutex};

use lanternpost_replica::{SHARE_PATIENCE_MS, ShardId, share_of};
use lanternpost_store::Placed;
use lanternpost_wire::NodeId;

use super::read_index_batches::ReadIndexBatches;
use super::share::{Desk, Mail, Report, ShardShare};
use super::{Common, Context, Shards};
use crate::{
    Host, Limits, Output, ReadDone,
    errand::Errand,
    locks::lock,
    message::{Haste, Work},
    wakeup::WakeupMessage,
};

pub(crate) struct ShardSet {
    desks: Vec<Arc<Desk>>,
    common: Arc<Common>,
    /// Until the runtime takes them.
    pub shares: Vec<ShardShare>,
    pub should_spread: bool,
    /// Work goes by mail, from a spreading until the hub has read all that is left.
    is_out: bool,
    must_recall: bool,
    /// The host has been spread since the hub last saw it gathered.
    was_spread: bool,
    unposted: Vec<Vec<Mail>>,
    reports: Arc<Mutex<Vec<Report>>>,
    errands: Vec<Errand>,
    read_index_batches: ReadIndexBatches,
}

impl ShardSet {
    pub fn new(me: NodeId, limits: Limits, host: &mut Host, count: usize) -> Self {
        let (common, reports) = <(Arc<Common>, Arc<Mutex<_>>)>::default();
        let desk = |index| Desk::new(me, Shards::new(limits, (index, count), common.clone()));
        let desks = Vec::from_iter((0..count).map(desk).map(Arc::new));
        let shares = host.make_shares(count).into_iter().zip(&desks);
        let shares = shares.map(|(it, desk)| ShardShare::new(it, desk.clone(), reports.clone()));
        Self {
            shares: shares.collect(),
            should_spread: false,
            is_out: false,
            must_recall: false,
            was_spread: false,
            unposted: desks.iter().map(|_| Vec::new()).collect(),
            errands: Vec::new(),
            read_index_batches: ReadIndexBatches::new(count),
            desks,
            common,
            reports,
        }
    }

    pub fn ask(&mut self, cx: &mut Context, asker: (NodeId, u64), shard: ShardId, work: Work) {
        self.send(cx, share_of(shard, self.desks.len()), Mail::Ask(asker, shard, work));
    }

    pub fn read_done(&mut self, cx: &mut Context, done: ReadDone) {
        self.send(cx, done.share, Mail::ReadDone(done));
    }

    /// Has the share of `shard` do something, behind what it has been asked so far.
    pub fn tell(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        act: impl FnOnce(&mut Shards, &mut Context) + Send + 'static,
    ) {
        self.send(cx, share_of(shard, self.desks.len()), Mail::Act(Box::new(act)));
    }

    pub fn tell_all(
        &mut self,
        cx: &mut Context,
        act: impl FnOnce(&mut Shards, &mut Context) + Clone + Send + 'static,
    ) {
        (0..self.desks.len()).for_each(|at| self.send(cx, at, Mail::Act(Box::new(act.clone()))));
    }

    pub fn hear_wakeup(&mut self, cx: &mut Context, from: NodeId, word: WakeupMessage) {
        let shard = match &word {
            WakeupMessage::Watch(..) | WakeupMessage::Saved(..) => None,
            WakeupMessage::Connected(shard, _)
            | WakeupMessage::Lists(shard, ..)
            | WakeupMessage::Copies(shard, ..) => Some(*shard),
            WakeupMessage::Left(who, _) => Some(who.account.shard(cx.shards().max(1))),
            WakeupMessage::Ended(to, _) => Some(to.who.account.shard(cx.shards().max(1))),
        };
        let word = Arc::new(word);
        let hear = move |it: &mut Shards, cx: &mut Context| it.wakeups.hear(cx, from, &word);
        match shard {
            Some(shard) => self.tell(cx, shard, hear),
            None => self.tell_all(cx, hear),
        }
    }

    fn send(&mut self, cx: &mut Context, share: usize, mail: Mail) {
        match self.is_out {
            true => self.unposted[share].push(mail),
            false => self.run(cx, share, |shards, cx| mail.give(shards, cx)),
        }
    }

    /// It holds for all shares at once, and so before any of them hears of a later ReadIndex batch.
    pub fn presence(&mut self, from: NodeId, prefix: [u8; 8], online: bool) {
        self.common.presence.set(from, prefix, online);
    }

    pub fn hear_read_index_batch(&mut self, from: NodeId, read_index_batch: u64, haste: Haste) {
        self.read_index_batches.hear(from, read_index_batch, haste);
        if self.is_out {
            self.unposted
                .iter_mut()
                .for_each(|mail| mail.push(Mail::ReadIndexBatch(from, read_index_batch)));
        }
    }

    /// Runs the share of `shard` here and now, ahead of its mail.
    pub fn at_once(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        act: impl FnOnce(&mut Shards, &mut Context),
    ) {
        self.run(cx, share_of(shard, self.desks.len()), act);
    }

    /// The same for every share.
    pub fn each(&mut self, cx: &mut Context, mut act: impl FnMut(&mut Shards, &mut Context)) {
        (0..self.desks.len()).for_each(|share| self.run(cx, share, &mut act));
    }

    fn run(&mut self, cx: &mut Context, share: usize, act: impl FnOnce(&mut Shards, &mut Context)) {
        cx.host.gather();
        // What the share has said so far must leave first.
        self.take_reports(cx);
        act(&mut self.desks[share].state().shards, cx);
    }

    /// Sends on what the shares have said.
    pub fn take_reports(&mut self, cx: &mut Context) {
        if !self.was_spread {
            return;
        }
        self.was_spread = cx.host.is_spread();
        let reports = take(&mut *lock(&self.reports));
        for report in reports {
            match report {
                Report::Message(message) => cx.links.send(cx.links.me, message),
                Report::Frames(frames) => cx.links.absorb(frames),
                Report::Output(output) => cx.outputs.push_back(output),
                Report::Errand(errand) => self.errands.push(errand),
                Report::Terms { share, read_index_batches, terms } => {
                    self.read_index_batches.take_part(share, read_index_batches, terms, cx.links)
                }
            }
        }
    }

    pub fn take_errands(&mut self, cx: &mut Context) -> Vec<Errand> {
        let mut errands = Vec::new();
        if !cx.host.is_spread() {
            self.each(cx, |shards, cx| errands.extend(shards.take_errands(cx)));
        }
        self.errands.append(&mut errands);
        take(&mut self.errands)
    }

    /// Acts on an era that an operator has begun. Returns its word, once. A host hears of one only
    /// while it has gathered, so this must be called before it is spread again.
    pub fn follow_era(&mut self, cx: &mut Context) -> Option<u64> {
        let mut word = None;
        if !cx.host.is_spread() {
            self.each(cx, |shards, cx| word = shards.follow_era(cx));
        }
        word
    }

    pub fn advance_host(&mut self, cx: &mut Context) {
        if !cx.host.is_spread() {
            self.each(cx, |shards, _| shards.server.start_barriers());
        }
        cx.host.advance(cx.now_ms);
        self.take_reports(cx);
    }

    /// To be called once the host's events have been taken, so that it has applied what it can.
    pub fn answer_read_index_batches(&mut self, cx: &mut Context) {
        if self.is_out {
            return;
        }
        for node in self.read_index_batches.askers() {
            self.each(cx, |shards, cx| shards.feed.summarise_for(node, cx.host, cx.links));
            self.read_index_batches.answer(node, cx.host.terms(), cx.links);
        }
    }

    /// Whether the shares may have mail. That names nodes and not links, so it has to be
    /// [read](Self::read_mail) before a link changes.
    pub fn is_out(&self) -> bool {
        self.is_out
    }

    /// Whether that mail waits for the hub.
    pub fn must_recall(&self) -> bool {
        self.must_recall
    }

    /// Does all that the shares have yet to. The host must have gathered, and its events be taken.
    pub fn read_mail(&mut self, cx: &mut Context) {
        (self.is_out, self.must_recall) = (false, false);
        for share in 0..self.desks.len() {
            let posted = take(&mut lock(&self.desks[share].inbox).mail);
            let mail = posted.into_iter().chain(take(&mut self.unposted[share]));
            self.run(cx, share, |shards, cx| {
                mail.for_each(|mail| mail.give(shards, cx));
                shards.read_index_batches.clear();
            });
        }
    }

    pub fn link_up(&mut self, peer: NodeId) {
        self.desks.iter().for_each(|desk| desk.state().links.up(peer));
    }

    /// A question on a link that has gone may be from a process that has gone too.
    pub fn link_down(&mut self, peer: NodeId) {
        self.common.presence.forget(peer);
        self.read_index_batches.forget(peer);
        for desk in &self.desks {
            let mut state = desk.state();
            state.links.down(peer);
            state.shards.link_down(peer);
        }
    }

    /// Ends the hub's turn. The host's events must have been taken.
    pub fn end_turn(&mut self, cx: &mut Context) {
        if !self.should_spread {
            self.must_recall = self.is_out;
            return;
        }
        // The time goes ahead of the groups, so that no share judges a date by that of an old era.
        let (is_fresh, mut to_wake) = (!cx.host.is_spread(), Vec::new());
        for (share, (desk, mail)) in self.desks.iter().zip(&mut self.unposted).enumerate() {
            let mut inbox = lock(&desk.inbox);
            let had_mail = !inbox.mail.is_empty();
            to_wake.extend((!mail.is_empty() || had_mail && is_fresh).then_some(share));
            if !had_mail {
                inbox.since_ms = cx.host.share_clock_ms();
            }
            self.must_recall |= cx.host.share_clock_ms() >= inbox.since_ms + SHARE_PATIENCE_MS;
            (inbox.now_ms, inbox.unix_ms, inbox.running) = (cx.now_ms, cx.unix_ms, *cx.running);
            inbox.mail.append(mail);
        }
        cx.host.spread();
        if cx.host.is_spread() {
            (self.is_out, self.was_spread) = (true, true);
            let mut shares = cx.host.shares_to_wake();
            shares.extend(to_wake);
            cx.outputs.extend(shares.into_iter().map(Output::WakeShare));
        } else {
            self.must_recall = self.is_out;
        }
    }
}
