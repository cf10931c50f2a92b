//! One shard's accounts that have news, and when to ask the shard about them.
//! Every replica keeps the accounts, and only the leader asks and wakes.

use std::collections::BTreeSet;

use foldhash::HashMap;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::ShardId;
use lanternpost_store::{Caller, WakeupList, WakeupQuery};
use lanternpost_wire::NodeId;

use super::{
    now_ms,
    recipient::Recipient,
    replicas::{self, Replicas},
};
use crate::{
    Output,
    message::PeerMessage,
    shard::Context,
    shard_task::ShardTask,
    wakeup::{RecipientCopy, Saved, WakeupMessage},
};

/// The least time between two questions, each of which takes a read barrier. A new leader also gives
/// the gateways this long to say who is connected.
const QUESTION_GAP_MS: u64 = 400;
const ACCOUNTS_IN_A_QUESTION: usize = 1024;
/// How long a gateway may have pushed nothing before its link is given up.
const LOST_GATEWAY_MS: u64 = 10_000;
/// For this long a new leader may be told of messages from before a device left.
const TAKING_OVER_MS: u64 = 5_000;
/// Stands for the gateways of devices that an earlier leader took for connected.
const UNHEARD: NodeId = NodeId::MAX;
/// If none of them speaks up within this time, it has been lost.
const UNHEARD_MS: u64 = 2_000;
/// How long a node keeps the accounts once it is no replica. A request to a push service takes less.
const RETIRED_MS: u64 = 15_000;
const FORGET_EVERY_MS: u64 = 60_000;

/// The start of each connected device's id, with its gateway.
#[derive(Default)]
struct Connected(BTreeSet<([u8; 8], NodeId)>);

fn prefix(device: &DeviceId) -> [u8; 8] {
    std::array::from_fn(|at| device.0[at])
}

impl Connected {
    fn has(&self, device: &DeviceId) -> bool {
        let prefix = prefix(device);
        self.0.range((prefix, 0)..=(prefix, NodeId::MAX)).next().is_some()
    }
}

#[derive(Default)]
pub(super) struct Waker {
    recipients: HashMap<AccountId, Recipient>,
    replicas: Replicas,
    /// Counts the answers of this leader and of all before it.
    round: u64,
    forget_at_ms: u64,
    /// Since when this node has been no replica.
    retired_ms: Option<u64>,
    /// Since when this node has led the shard. The rest is empty unless it does.
    began_ms: Option<u64>,
    /// The nodes that have been asked who is connected, on their present links.
    watched: BTreeSet<NodeId>,
    connected: Connected,
    /// Those that were connected to nodes which have just been lost.
    stranded: Connected,
    unheard_until_ms: Option<u64>,
    due: BTreeSet<(u64, AccountId)>,
    /// The accounts in the open question, after the time at which it was asked.
    asked: Option<(u64, Vec<AccountId>)>,
    has_read_alerts: bool,
    next_question_ms: u64,
}

impl Waker {
    pub fn leads(&self) -> bool {
        self.began_ms.is_some()
    }

    /// Whether it knows something that the other replicas do not, or may come to.
    pub fn holds_any(&self) -> bool {
        self.leads() || self.replicas.are_behind()
    }

    pub fn is_worth_keeping(&self, now_ms: u64) -> bool {
        self.retired_ms.is_none_or(|ms| now_ms < ms + RETIRED_MS)
    }

    pub fn connected(&mut self, gateway: NodeId, devices: &[DeviceId]) {
        for device in devices.iter().filter(|_| self.began_ms.is_some()) {
            self.connected.0.remove(&(prefix(device), UNHEARD));
            self.connected.0.insert((prefix(device), gateway));
        }
    }

    pub fn left(&mut self, gateway: NodeId, who: Caller, silent_ms: u64, now_ms: u64) {
        for gateway in [gateway, UNHEARD] {
            self.connected.0.remove(&(prefix(&who.device), gateway));
        }
        let is_new = self.began_ms.is_some_and(|ms| now_ms < ms + TAKING_OVER_MS);
        if is_new || self.recipients.contains_key(&who.account) {
            self.edit(who.account, now_ms, |it| it.left(&who.device, silent_ms, now_ms));
        }
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.replicas.link_down(peer);
        self.watched.remove(&peer);
        self.stranded.0.extend(self.connected.0.extract_if(.., |it| it.1 == peer));
    }

    pub fn note(&mut self, reader: AccountId, saved: &Saved, now_ms: u64) {
        self.edit(reader, now_ms, |it| it.note(saved, now_ms));
    }

    pub fn look_again(&mut self, account: AccountId, now_ms: u64) {
        if self.leads() {
            self.edit(account, now_ms, Recipient::look_again);
        }
    }

    pub fn failed(&mut self, who: Caller, now_ms: u64) {
        self.edit(who.account, now_ms, |it| it.failed(&who.device));
    }

    pub fn take_copy(&mut self, copy: &RecipientCopy, sent_ms: u64, now_ms: u64) {
        let Some(theirs) = Recipient::from_copy(&copy.state, sent_ms, now_ms) else { return };
        self.round = self.round.max(theirs.revision().0);
        let ours = self.recipients.entry(copy.account).or_default();
        let before = ours.revision();
        ours.merge(theirs, now_ms);
        if self.began_ms.is_some() && ours.revision() != before {
            ours.look_again();
            self.replicas.note_change(copy.account);
            self.take_over(copy.account, now_ms);
        } else if self.began_ms.is_none() && ours.has_no_subscriber() {
            self.recipients.remove(&copy.account);
        }
    }

    pub fn lead(&mut self, cx: &mut Context, shard: ShardId) {
        let now_ms = now_ms(cx);
        if !self.leads() {
            (self.began_ms, self.next_question_ms) = (Some(now_ms), now_ms + QUESTION_GAP_MS);
            for account in Vec::from_iter(self.recipients.keys().copied()) {
                self.take_over(account, now_ms);
            }
        }
        for node in Vec::from_iter(cx.links.nodes().filter(|it| self.watched.insert(*it))) {
            cx.links.send(node, PeerMessage::Wakeup(WakeupMessage::Watch(shard, true)));
        }
    }

    fn take_over(&mut self, account: AccountId, now_ms: u64) {
        for device in self.recipients[&account].were_connected() {
            if !self.connected.has(&device) {
                self.connected.0.insert((prefix(&device), UNHEARD));
                self.unheard_until_ms.get_or_insert(now_ms + UNHEARD_MS);
            }
        }
        self.reschedule(account, now_ms);
    }

    fn stand_by(&mut self) {
        let Self { mut recipients, replicas, round, .. } = std::mem::take(self);
        recipients.values_mut().for_each(Recipient::stand_by);
        *self = Self { recipients, replicas, round, ..Self::default() };
    }

    pub fn sweep(&mut self, cx: &mut Context, shard: ShardId) -> Option<ShardTask> {
        let now_ms = now_ms(cx);
        if self.unheard_until_ms.take_if(|ms| now_ms >= *ms).is_some() {
            self.link_down(UNHEARD);
        }
        self.release_stranded(now_ms);
        if self.leads() && !cx.leads(shard) {
            cx.links.broadcast(PeerMessage::Wakeup(WakeupMessage::Watch(shard, false)));
            self.stand_by();
        }
        if now_ms >= self.forget_at_ms {
            self.forget_at_ms = now_ms + FORGET_EVERY_MS;
            self.recipients.retain(|_, it| it.is_worth_keeping(now_ms));
        }
        self.replicas.flush(cx, shard, &self.recipients);
        let is_retired = !replicas::of(cx, shard).contains(&cx.links.me);
        self.retired_ms = is_retired.then(|| self.retired_ms.unwrap_or(now_ms));
        self.question(shard, now_ms)
    }

    fn question(&mut self, shard: ShardId, now_ms: u64) -> Option<ShardTask> {
        if !self.leads() || now_ms < self.next_question_ms || self.asked.is_some() {
            return None;
        }
        let mut accounts = Vec::new();
        let is_due = |it: &&(u64, AccountId)| it.0 <= now_ms;
        while accounts.len() < ACCOUNTS_IN_A_QUESTION
            && let Some(&(_, account)) = self.due.first().filter(is_due)
        {
            accounts.push((account, self.edit(account, now_ms, Recipient::ask)));
        }
        if accounts.is_empty() && self.has_read_alerts {
            return None;
        }
        if accounts.len() < ACCOUNTS_IN_A_QUESTION {
            self.next_question_ms = now_ms + QUESTION_GAP_MS;
        }
        self.asked = Some((now_ms, accounts.iter().map(|it| it.0).collect()));
        let with_alerts = !self.has_read_alerts;
        let added_by = Some(Default::default());
        Some(ShardTask::WhomToWake(WakeupQuery { shard, accounts, with_alerts, added_by }, now_ms))
    }

    /// `None` if the question got no answer.
    pub fn answered(&mut self, cx: &mut Context, number: u64, lists: Option<&[WakeupList]>) {
        let Some((_, asked)) = self.asked.take_if(|it| it.0 == number) else { return };
        let now_ms = now_ms(cx);
        let Some(lists) = lists else {
            return asked.into_iter().for_each(|it| self.edit(it, now_ms, Recipient::ask_again));
        };
        let round = self.round + 1;
        (self.round, self.has_read_alerts) = (round, true);
        let (lists, only_owed) = lists.split_at(asked.len().min(lists.len()));
        for list in lists {
            let subscribers = list.subscribers.iter().map(|it| it.device);
            let connected = Vec::from_iter(subscribers.filter(|it| self.connected.has(it)));
            let jobs =
                self.edit(list.account, now_ms, |it| it.wake(list, &connected, round, now_ms));
            cx.outputs.extend(jobs.into_iter().map(|job| Output::Wakeup(job.into())));
        }
        only_owed.iter().for_each(|it| self.look_again(it.account, now_ms));
    }

    fn release_stranded(&mut self, now_ms: u64) {
        let stranded = std::mem::take(&mut self.stranded);
        if stranded.0.is_empty() {
            return;
        }
        let all = self.recipients.iter().flat_map(|(id, it)| it.devices().map(|it| (*id, it)));
        for (account, device) in Vec::from_iter(all.filter(|it| stranded.has(&it.1))) {
            self.edit(account, now_ms, |it| it.left(&device, LOST_GATEWAY_MS, now_ms));
        }
    }

    /// Changes a recipient, and keeps its copies and its place in `due` true.
    fn edit<R>(&mut self, id: AccountId, now_ms: u64, edit: impl FnOnce(&mut Recipient) -> R) -> R {
        let recipient = self.recipients.entry(id).or_default();
        let before = recipient.revision();
        let result = edit(recipient);
        recipient.touch(now_ms);
        if recipient.revision() != before {
            self.replicas.note_change(id);
        }
        self.reschedule(id, now_ms);
        result
    }

    fn reschedule(&mut self, id: AccountId, now_ms: u64) {
        let (true, Some(recipient)) = (self.leads(), self.recipients.get_mut(&id)) else { return };
        let (before, after) = recipient.reschedule(now_ms, |it| self.connected.has(it));
        if before != after {
            before.into_iter().for_each(|at_ms| _ = self.due.remove(&(at_ms, id)));
            self.due.extend(after.map(|at_ms| (at_ms, id)));
        }
    }
}
