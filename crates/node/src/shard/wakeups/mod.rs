//! Decides which devices to wake: the shards' side of [`crate::wakeup`].
//!
//! Every replica of a shard keeps in memory what its devices are owed, and whichever leads acts on that.
//! So a change of leader, planned or not, takes no step of its own.
//! Alerts are in the shard until a push service has them. A shard with no subscriber costs nothing.

mod recipient;
mod relay;
mod replicas;
mod waker;

use std::collections::BTreeMap;
use std::sync::{Arc, atomic::AtomicBool};

use lanternpost_identity::AccountId;
use lanternpost_replica::{ShardId, node_of_host};
use lanternpost_store::{AccountChange, Change, Placed, WakeupChange};
use lanternpost_wire::NodeId;

pub(crate) use self::relay::Message as SavedMessage;
use self::{relay::Relay, waker::Waker};
use super::Context;
use crate::{
    message::PeerMessage,
    shard_task::ShardTask,
    wakeup::{Addressee, WakeupFate, WakeupMessage},
};

/// The steady clock starts at 0, but a node hears of messages from before its start.
fn now_ms(cx: &Context) -> u64 {
    cx.now_ms + 24 * 60 * 60_000
}

pub(crate) struct Wakeups {
    relay: Relay,
    /// For each shard that is kept here and has subscribers.
    wakers: BTreeMap<ShardId, Waker>,
    pub shard_tasks: Vec<ShardTask>,
}

impl Wakeups {
    pub fn new(has_subscribers: Arc<AtomicBool>) -> Self {
        Self {
            relay: Relay::new(has_subscribers),
            wakers: BTreeMap::new(),
            shard_tasks: Vec::new(),
        }
    }

    /// The messages that were saved here, whose readers' shards may be in other lanes.
    pub fn take_saved(&mut self) -> Vec<SavedMessage> {
        std::mem::take(&mut self.relay.for_other_lanes)
    }

    /// Takes those of another lane.
    pub fn hear_saved(&mut self, saved: &[SavedMessage], now_ms: u64) {
        saved.iter().for_each(|it| self.relay.keep(it.clone(), now_ms));
    }

    pub fn applied(&mut self, cx: &mut Context, shard: ShardId, change: &Change) {
        match change {
            Change::Entry { saved, audience, cause: Some(cause) } => {
                self.relay.note(cx, shard, saved, audience, *cause);
            }
            Change::Subscribers(account) if cx.leads(shard) => {
                self.lead(cx, shard);
                self.wakers.entry(shard).and_modify(|it| it.look_again(*account, now_ms(cx)));
            }
            Change::Account(AccountChange { account, .. }) | Change::Subscribers(account) => {
                if let Some(waker) = self.wakers.get_mut(&shard) {
                    waker.look_again(*account, now_ms(cx));
                }
            }
            Change::Several(all) => all.iter().for_each(|it| self.applied(cx, shard, it)),
            _ => {}
        }
    }

    pub fn hear(&mut self, cx: &mut Context, from: NodeId, word: &WakeupMessage) {
        match word {
            WakeupMessage::Watch(shard, is_on) => self.relay.want(*shard, from, *is_on, cx.now_ms),
            WakeupMessage::Connected(shard, devices) => {
                if let Some(waker) = self.wakers.get_mut(shard) {
                    waker.connected(from, devices);
                }
            }
            WakeupMessage::Left(who, silent_ms) => {
                if let Some(waker) = self.waker_of(cx, &who.account) {
                    waker.left(from, *who, *silent_ms, now_ms(cx));
                }
            }
            WakeupMessage::Saved(saved, readers) => {
                for reader in readers {
                    if let Some(waker) = self.waker_of(cx, reader) {
                        waker.note(*reader, saved, now_ms(cx));
                    }
                }
            }
            WakeupMessage::Lists(shard, number, lists) => {
                if let Some(waker) = self
                    .wakers
                    .get_mut(shard)
                    .filter(|_| node_of_host(from) == node_of_host(cx.links.me))
                {
                    waker.answered(cx, *number, lists.as_deref());
                }
            }
            WakeupMessage::Ended(to, fate) => self.ended(cx, from, to, *fate),
            WakeupMessage::Copies(shard, sent_ms, copies) => {
                let waker = self.wakers.entry(*shard).or_default();
                copies.iter().for_each(|it| waker.take_copy(it, *sent_ms, now_ms(cx)));
            }
        }
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.relay.link_down(peer);
        self.wakers.values_mut().for_each(|waker| waker.link_down(peer));
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        self.relay.flush(cx);
        for (&shard, waker) in &mut self.wakers {
            self.shard_tasks.extend(waker.sweep(cx, shard));
        }
        self.wakers.retain(|_, it| it.is_worth_keeping(now_ms(cx)));
    }

    pub fn holds_any(&self) -> bool {
        self.relay.holds_any() || self.wakers.values().any(Waker::holds_any)
    }

    /// This node leads the shard, which has subscribers.
    pub fn lead(&mut self, cx: &mut Context, shard: ShardId) {
        self.wakers.entry(shard).or_default().lead(cx, shard);
    }

    fn ended(&mut self, cx: &mut Context, from: NodeId, to: &Addressee, fate: WakeupFate) {
        let Some(waker) = self.waker_of(cx, &to.who.account) else { return };
        let change = match (fate, to.alert) {
            (WakeupFate::Gone, _) => WakeupChange::Gone(to.subscription.clone()),
            (WakeupFate::Taken, Some(index)) => WakeupChange::Alerted(index),
            (WakeupFate::Failed, None) => {
                waker.failed(to.who, now_ms(cx));
                // The next leader may have judged since, and would then take no copy from this node.
                if from == cx.links.me && !waker.leads() {
                    let word =
                        || PeerMessage::Wakeup(WakeupMessage::Ended(to.clone().into(), fate));
                    let all = replicas::of(cx, to.who.account.shard(cx.shards())).into_iter();
                    all.filter(|it| *it != from).for_each(|it| cx.links.send(it, word()));
                }
                return;
            }
            _ => return,
        };
        self.shard_tasks.push(ShardTask::Woken(to.who, change));
    }

    fn waker_of(&mut self, cx: &Context, account: &AccountId) -> Option<&mut Waker> {
        self.wakers.get_mut(&account.shard(cx.shards()))
    }
}
