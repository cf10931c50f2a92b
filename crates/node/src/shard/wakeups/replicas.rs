//! Which accounts each of a shard's other replicas has yet to be sent.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_wire::NodeId;

use super::{now_ms, recipient::Recipient};
use crate::{
    message::PeerMessage,
    shard::Context,
    wakeup::{RecipientCopy, WakeupMessage},
};

const COPIES_IN_A_SWEEP: usize = 1024;

#[derive(Default)]
pub(super) struct Replicas(BTreeMap<NodeId, BTreeSet<AccountId>>);

/// The nodes that lead a shard, or may come to.
pub(super) fn of(cx: &Context, shard: ShardId) -> Vec<NodeId> {
    let placed = cx.host.map_of_hosts().and_then(|it| it.placement.get(usize::from(shard)));
    let mut all = placed.cloned().unwrap_or_default();
    all.extend(cx.host.leader(shard).filter(|it| !all.contains(it)));
    all
}

impl Replicas {
    pub fn note_change(&mut self, account: AccountId) {
        self.0.values_mut().for_each(|unsent| _ = unsent.insert(account));
    }

    /// That node may have restarted, so it is sent everything again.
    pub fn link_down(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }

    pub fn are_behind(&self) -> bool {
        self.0.values().any(|unsent| !unsent.is_empty())
    }

    pub fn flush(&mut self, cx: &mut Context, shard: ShardId, all: &HashMap<AccountId, Recipient>) {
        let mut others = of(cx, shard);
        others.retain(|it| *it != cx.links.me && cx.links.reaches(*it));
        self.0.retain(|node, _| others.contains(node));
        for node in others {
            let unsent = self.0.entry(node).or_insert_with(|| all.keys().copied().collect());
            let copy =
                |account| Some(RecipientCopy { account, state: all.get(&account)?.to_copy() });
            let next = std::iter::from_fn(|| unsent.pop_first()).take(COPIES_IN_A_SWEEP);
            let copies = Vec::from_iter(next.filter_map(copy));
            if !copies.is_empty() {
                let word = WakeupMessage::Copies(shard, now_ms(cx), copies);
                cx.links.send(node, PeerMessage::Wakeup(word));
            }
        }
    }
}
