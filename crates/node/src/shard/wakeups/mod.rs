//! Decides which devices to wake: the shards' side of [`crate::wakeup`].
//!
//! All of it is in memory, so a leader that dies loses the wake-ups for messages that it was holding.
//! One that only loses the lead hands them over.
//! Alerts are in the shard until a push service has them. A shard with no subscriber costs nothing.

mod recipient;
mod relay;
mod waker;

use std::collections::BTreeMap;

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{AccountChange, Change, Placed, WakeupChange};
use lanternpost_wire::NodeId;

use self::{relay::Relay, waker::Waker};
use super::Context;
use crate::{
    errand::Errand,
    message::PeerMessage,
    wakeup::{Addressee, WakeupFate, WakeupMessage},
};

/// Longer than a request to a push service can take.
const RETIRED_MS: u64 = 15_000;

#[derive(Default)]
pub(crate) struct Wakeups {
    relay: Relay,
    /// For each shard that is led here and has subscribers.
    wakers: BTreeMap<ShardId, Waker>,
    /// Those whose lead ended at that time, and whose last requests may yet fail.
    retired: BTreeMap<ShardId, (u64, Waker)>,
    pub errands: Vec<Errand>,
}

impl Wakeups {
    pub fn applied(&mut self, cx: &mut Context, shard: ShardId, change: &Change) {
        match change {
            Change::Entry { saved, audience, cause: Some(cause) } => {
                self.relay.note(cx, shard, saved, audience, *cause);
            }
            Change::Subscribers(account) if cx.leads(shard) => {
                self.lead(cx, shard);
                self.wakers.entry(shard).and_modify(|it| it.look_again(*account, cx.now_ms));
            }
            Change::Account(AccountChange { account, .. }) | Change::Subscribers(account) => {
                if let Some(waker) = self.wakers.get_mut(&shard) {
                    waker.look_again(*account, cx.now_ms);
                }
            }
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
                    waker.left(from, *who, *silent_ms, cx.now_ms);
                }
            }
            WakeupMessage::Saved(saved, readers) => {
                for reader in readers {
                    if let Some(waker) = self.waker_of(cx, reader) {
                        waker.note(*reader, saved, cx.now_ms);
                    }
                }
            }
            WakeupMessage::Lists(shard, number, lists) => {
                if let Some(waker) = self.wakers.get_mut(shard).filter(|_| from == cx.links.me) {
                    waker.answered(cx, *number, lists.as_deref());
                }
            }
            WakeupMessage::Ended(to, fate) => self.ended(cx, to, *fate),
        }
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.relay.link_down(peer);
        self.wakers.values_mut().for_each(|waker| waker.link_down(peer));
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        let now_ms = cx.now_ms;
        self.retired.retain(|_, (at_ms, _)| now_ms < *at_ms + RETIRED_MS);
        for (shard, mut waker) in Vec::from_iter(self.wakers.extract_if(.., |it, _| !cx.leads(*it)))
        {
            cx.links.broadcast(PeerMessage::Wakeup(WakeupMessage::Watch(shard, false)));
            self.relay.hand_over(waker.take_owed(None, now_ms), now_ms);
            self.retired.insert(shard, (now_ms, waker));
        }
        self.relay.flush(cx);
        for (&shard, waker) in &mut self.wakers {
            self.errands.extend(waker.sweep(cx, shard));
        }
    }

    pub fn holds_any(&self) -> bool {
        let is_untold =
            |(shard, (at_ms, _)): (&ShardId, &(u64, _))| !self.relay.has_told(*shard, *at_ms);
        !self.wakers.is_empty() || self.retired.iter().any(is_untold)
    }

    /// This node leads the shard, which has subscribers.
    pub fn lead(&mut self, cx: &mut Context, shard: ShardId) {
        self.wakers.entry(shard).or_insert_with(|| Waker::new(cx.now_ms)).watch(cx, shard);
    }

    fn ended(&mut self, cx: &Context, to: &Addressee, fate: WakeupFate) {
        let account = to.who.account;
        if (fate, to.alert) == (WakeupFate::Failed, None)
            && let Some((_, waker)) = self.retired.get_mut(&account.shard(cx.shards()))
        {
            waker.failed(to.who, cx.now_ms);
            self.relay.hand_over(waker.take_owed(Some(account), cx.now_ms), cx.now_ms);
        }
        let Some(waker) = self.waker_of(cx, &account) else { return };
        let change = match (fate, to.alert) {
            (WakeupFate::Gone, _) => WakeupChange::Gone(to.subscription.clone()),
            (WakeupFate::Taken, Some(index)) => WakeupChange::Alerted(index),
            (WakeupFate::Failed, None) => {
                return waker.failed(to.who, cx.now_ms);
            }
            _ => return,
        };
        self.errands.push(Errand::Woken(to.who, change));
    }

    fn waker_of(&mut self, cx: &Context, account: &AccountId) -> Option<&mut Waker> {
        self.wakers.get_mut(&account.shard(cx.shards()))
    }
}
