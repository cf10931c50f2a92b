//! One shard's accounts that have news, and when to ask the shard about them.

use std::collections::BTreeSet;

use foldhash::HashMap;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::ShardId;
use lanternpost_store::{Caller, WakeupList, WakeupQuery};
use lanternpost_wire::{NodeId, Version};

use super::recipient::Recipient;
use crate::{
    Output,
    errand::Errand,
    message::PeerMessage,
    shard::Context,
    wakeup::{Saved, WakeupMessage},
};

/// The least time between two questions, each of which takes a read barrier. A new leader also gives
/// the gateways this long to say who is connected.
const QUESTION_GAP_MS: u64 = 400;
const ACCOUNTS_IN_A_QUESTION: usize = 1024;
/// How long a gateway may have pushed nothing before its link is given up.
const LOST_GATEWAY_MS: u64 = 10_000;
/// For this long a new leader may be told of messages from before a device left.
const TAKING_OVER_MS: u64 = 5_000;
const FORGET_EVERY_MS: u64 = 60_000;
/// Earlier nodes can't say who added an account to a group.
const TELLS_WHO_ADDED: Version = 5;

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
    /// The nodes that have been asked who is connected, on their present links.
    watched: BTreeSet<NodeId>,
    connected: Connected,
    /// Those that were connected to nodes which have just been lost.
    stranded: Connected,
    recipients: HashMap<AccountId, Recipient>,
    due: BTreeSet<(u64, AccountId)>,
    /// The accounts in the open question, after the time at which it was asked.
    asked: Option<(u64, Vec<AccountId>)>,
    has_read_alerts: bool,
    next_question_ms: u64,
    forget_at_ms: u64,
    began_ms: u64,
}

impl Waker {
    pub fn new(now_ms: u64) -> Self {
        Self { next_question_ms: now_ms + QUESTION_GAP_MS, began_ms: now_ms, ..Self::default() }
    }

    pub fn connected(&mut self, gateway: NodeId, devices: &[DeviceId]) {
        self.connected.0.extend(devices.iter().map(|it| (prefix(it), gateway)));
    }

    pub fn left(&mut self, gateway: NodeId, who: Caller, silent_ms: u64, now_ms: u64) {
        self.connected.0.remove(&(prefix(&who.device), gateway));
        if self.recipients.contains_key(&who.account) || now_ms < self.began_ms + TAKING_OVER_MS {
            self.edit(who.account, now_ms, |it| it.left(&who.device, silent_ms, now_ms));
        }
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.watched.remove(&peer);
        self.stranded.0.extend(self.connected.0.extract_if(.., |it| it.1 == peer));
    }

    pub fn note(&mut self, reader: AccountId, saved: &Saved, now_ms: u64) {
        self.edit(reader, now_ms, |it| it.note(saved, now_ms));
    }

    pub fn look_again(&mut self, account: AccountId, now_ms: u64) {
        self.edit(account, now_ms, Recipient::look_again);
    }

    pub fn failed(&mut self, who: Caller, now_ms: u64) {
        self.edit(who.account, now_ms, |it| it.failed(&who.device));
    }

    /// Gives up the messages that still owe a wake-up, of one account or of all.
    pub fn take_owed(&mut self, of: Option<AccountId>, now_ms: u64) -> Vec<(AccountId, Saved)> {
        let mut all = Vec::new();
        for id in
            of.map_or_else(|| self.recipients.keys().copied().collect(), |it| BTreeSet::from([it]))
        {
            let Some(recipient) = self.recipients.get(&id) else { continue };
            let owed = recipient.owed(now_ms, |it| self.connected.has(it));
            if !owed.is_empty() {
                self.recipients.remove(&id);
            }
            all.extend(owed.into_iter().map(|saved| (id, saved)));
        }
        all
    }

    pub fn watch(&mut self, cx: &mut Context, shard: ShardId) {
        for node in Vec::from_iter(cx.links.nodes().filter(|it| self.watched.insert(*it))) {
            cx.links.send(node, PeerMessage::Wakeup(WakeupMessage::Watch(shard, true)));
        }
    }

    pub fn sweep(&mut self, cx: &mut Context, shard: ShardId) -> Option<Errand> {
        let now_ms = cx.now_ms;
        self.release_stranded(now_ms);
        if now_ms >= self.forget_at_ms {
            self.forget_at_ms = now_ms + FORGET_EVERY_MS;
            self.recipients.retain(|_, it| it.is_worth_keeping(now_ms));
        }
        if now_ms < self.next_question_ms || self.asked.is_some() {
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
        let added_by = (cx.host.active_version() >= TELLS_WHO_ADDED).then(Default::default);
        Some(Errand::WhomToWake(WakeupQuery { shard, accounts, with_alerts, added_by }, now_ms))
    }

    /// `None` if the question got no answer.
    pub fn answered(&mut self, cx: &mut Context, number: u64, lists: Option<&[WakeupList]>) {
        let Some((_, asked)) = self.asked.take_if(|it| it.0 == number) else { return };
        let (now_ms, Some(lists)) = (cx.now_ms, lists) else {
            return asked.into_iter().for_each(|it| self.edit(it, cx.now_ms, Recipient::ask_again));
        };
        self.has_read_alerts = true;
        let (lists, only_owed) = lists.split_at(asked.len().min(lists.len()));
        for list in lists {
            let subscribers = list.subscribers.iter().map(|it| it.device);
            let connected = Vec::from_iter(subscribers.filter(|it| self.connected.has(it)));
            let jobs = self.edit(list.account, now_ms, |it| it.wake(list, &connected, now_ms));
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

    /// Changes a recipient, and keeps its place in `due` true.
    fn edit<R>(&mut self, id: AccountId, now_ms: u64, edit: impl FnOnce(&mut Recipient) -> R) -> R {
        let recipient = self.recipients.entry(id).or_default();
        let result = edit(recipient);
        let (before, after) = recipient.reschedule(now_ms, |it| self.connected.has(it));
        if before != after {
            before.into_iter().for_each(|at_ms| _ = self.due.remove(&(at_ms, id)));
            self.due.extend(after.map(|at_ms| (at_ms, id)));
        }
        result
    }
}
