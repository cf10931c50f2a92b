//! Passes signals on, and remembers each device's latest receipt for those who look later.
//!
//! Receipts are only in memory. Every replica has them. A new leader gets the others', and gives its
//! own to a replica that returns. So they outlast the loss of a node and a rolling restart.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Bound;

use lanternpost_identity::{AccountId, MAX_MEMBERS};
use lanternpost_replica::ShardId;
use lanternpost_store::Listeners;
use lanternpost_wire::{ChatId, MAX_SIGNAL_BYTES, NodeId, Signal};

use super::Context;
use super::presence::Online;
use crate::Host;
use crate::message::{KeptReceipt, PeerMessage, Relayed, Urgency};

/// At most what one receipt takes, with its share of the tables.
const RECEIPT_BYTES: usize = size_of::<KeptReceipt>() + MAX_SIGNAL_BYTES + 64;
/// How many of one shard's receipts go to one peer on each sweep, so that a failover stays quick.
const HANDED_PER_SWEEP: usize = 128;
/// After so many signals in one sweep, links are busy enough that the next ones can wait for other traffic.
const URGENT_PER_SWEEP: usize = 2;

/// In each conversation they are in the order of arrival.
type Table = BTreeMap<ChatId, Vec<KeptReceipt>>;

/// One shard's receipts. Once `recent` has half the room, it replaces `older`.
#[derive(Debug, Default)]
struct Receipts {
    recent: Table,
    recent_count: usize,
    older: Table,
}

impl Receipts {
    fn of(&self, chat: &ChatId) -> &[KeptReceipt] {
        self.recent.get(chat).or_else(|| self.older.get(chat)).map_or(&[], Vec::as_slice)
    }

    fn keep(&mut self, new: KeptReceipt) {
        let Signal { chat, account, device, .. } = new.signal;
        let all = self.recent.entry(chat).or_insert_with(|| {
            let all = self.older.remove(&chat).unwrap_or_default();
            self.recent_count += all.len();
            all
        });
        let own = || all.iter().enumerate().filter(|(_, it)| it.signal.account == account);
        let replaced = own()
            .find(|(_, it)| it.signal.device == device)
            .or_else(|| own().next().filter(|_| own().count() >= MAX_MEMBERS));
        match replaced {
            Some((_, old)) if old.at_ms > new.at_ms => return,
            Some((at, _)) => drop(all.remove(at)),
            None => self.recent_count += 1,
        }
        all.reserve_exact(1);
        all.push(new);
    }

    fn trim(&mut self, room: usize) {
        if self.recent_count > room / 2 {
            (self.older, self.recent_count) = (take(&mut self.recent), 0);
        }
    }

    /// The receipts of the next conversation `after` this one, which it then becomes.
    fn next(&self, after: &mut Bound<ChatId>) -> Option<&[KeptReceipt]> {
        let next = |table: &Table| table.range((*after, Bound::Unbounded)).next().map(|it| *it.0);
        let chat = next(&self.recent).into_iter().chain(next(&self.older)).min()?;
        *after = Bound::Excluded(chat);
        Some(self.of(&chat))
    }
}

#[derive(Debug, Default)]
pub(super) struct Signals {
    shards: BTreeMap<ShardId, Receipts>,
    /// The peers that may lack a shard's receipts, and how far each has been given them.
    handing: BTreeMap<(ShardId, NodeId), Bound<ChatId>>,
    /// How many came during the last sweep, and during this one.
    counts: [usize; 2],
}

impl Signals {
    /// Sends a signal to the nodes where its listeners may be online, and a receipt to every replica too.
    pub fn pass_on(
        &mut self,
        cx: &mut Context,
        (shard, at_ms): (ShardId, u64),
        signal: Signal,
        Listeners { accounts, bars, seq }: Listeners,
        online: &Online,
    ) {
        self.counts[1] += 1;
        let is_busy = self.counts.iter().any(|count| *count > URGENT_PER_SWEEP);
        let urgency = if is_busy { Urgency::Lazy } else { Urgency::Urgent };
        for (&node, there) in online {
            let readers = accounts.iter().filter(|it| there.urgency(it) == Some(Urgency::Urgent));
            let readers = Vec::from_iter(readers.copied());
            if !readers.is_empty() {
                let relayed = Relayed { signal: signal.clone(), readers, bars: bars.clone() };
                cx.links.send(node, PeerMessage::Signal(relayed.into(), urgency));
            }
        }
        if signal.is_receipt && !accounts.is_empty() {
            let (receipt, me) = (KeptReceipt { signal, at_ms, seq }, cx.links.me);
            for &node in replicas(cx.host, shard).iter().filter(|node| **node != me) {
                cx.links.send(node, PeerMessage::Receipt(shard, receipt.clone()));
            }
            self.keep(shard, receipt);
        }
    }

    pub fn keep(&mut self, shard: ShardId, receipt: KeptReceipt) {
        self.shards.entry(shard).or_default().keep(receipt);
    }

    /// The receipts that `authors` have sent since the log reached `seq`.
    pub fn list(
        &self,
        (shard, chat): (ShardId, ChatId),
        authors: &[AccountId],
        seq: u64,
    ) -> Vec<Signal> {
        let all = self.shards.get(&shard).into_iter().flat_map(|it| it.of(&chat));
        let heard = all.filter(|it| it.seq >= seq && authors.contains(&it.signal.account));
        heard.map(|it| it.signal.clone()).collect()
    }

    /// Another node has become the shard's leader.
    pub fn hand_to(&mut self, shard: ShardId, leader: NodeId) {
        if self.shards.contains_key(&shard) {
            self.handing.insert((shard, leader), Bound::Unbounded);
        }
    }

    /// The peer will miss receipts, or may be about to lose them all.
    pub fn link_down(&mut self, peer: NodeId) {
        self.handing.extend(self.shards.keys().map(|&shard| ((shard, peer), Bound::Unbounded)));
    }

    /// `most_bytes` is for all shards.
    pub fn sweep(&mut self, cx: &mut Context, most_bytes: usize) {
        self.counts = [self.counts[1], 0];
        let room = most_bytes / RECEIPT_BYTES / self.shards.len().max(1);
        self.shards.values_mut().for_each(|receipts| receipts.trim(room));
        self.handing.retain(|&(shard, peer), after| {
            if !cx.links.reaches(peer) {
                return true;
            }
            let is_due = cx.host.leader(shard) == Some(peer)
                || cx.leads(shard) && replicas(cx.host, shard).contains(&peer);
            let mut handed = 0;
            while is_due
                && handed < HANDED_PER_SWEEP
                && let Some(all) = self.shards.get(&shard).and_then(|it| it.next(after))
            {
                handed += all.len();
                for receipt in all {
                    cx.links.send(peer, PeerMessage::Receipt(shard, receipt.clone()));
                }
            }
            handed > 0
        });
    }
}

fn replicas(host: &Host, shard: ShardId) -> &[NodeId] {
    host.map_of_hosts()
        .and_then(|map| map.placement.get(usize::from(shard)))
        .map_or(&[], Vec::as_slice)
}

#[cfg(test)]
mod tests {
    use lanternpost_identity::DeviceId;

    use super::*;

    fn receipt(chat: u8, device: u8, at_ms: u64) -> KeptReceipt {
        let (chat, account, device) =
            (ChatId([chat; 16]), AccountId([1; 32]), DeviceId([device; 32]));
        let (generation, ciphertext) = Default::default();
        let signal = Signal { chat, account, device, generation, is_receipt: true, ciphertext };
        KeptReceipt { signal, at_ms, seq: 0 }
    }

    #[test]
    fn an_account_keeps_only_the_latest_receipts_of_its_latest_devices() {
        let mut all = Receipts::default();
        [5, 9, 7].into_iter().for_each(|at_ms| all.keep(receipt(1, 1, at_ms)));
        assert_eq!(Vec::from_iter(all.of(&ChatId([1; 16])).iter().map(|it| it.at_ms)), [9]);
        (0..200).for_each(|device| all.keep(receipt(1, device, 10)));
        assert_eq!((all.of(&ChatId([1; 16])).len(), all.recent_count), (MAX_MEMBERS, MAX_MEMBERS));
    }

    #[test]
    fn a_full_shard_forgets_its_idlest_conversations_and_hands_over_the_rest() {
        let mut all = Receipts::default();
        for chat in 1..=100 {
            all.keep(receipt(chat, 1, 0));
            all.keep(receipt(0, 1, 0));
            all.trim(10);
        }
        let mut after = Bound::Unbounded;
        let next = || all.next(&mut after).map(|it| it[0].signal.chat.0[0]);
        let chats = Vec::from_iter(std::iter::from_fn(next));
        assert!(chats.len() <= 12 && chats.starts_with(&[0]) && chats.ends_with(&[99, 100]));
    }
}
