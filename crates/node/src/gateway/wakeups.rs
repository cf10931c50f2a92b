//! Tells the leaders of accounts' shards which devices are connected, so that those are not woken.
//! Only a connection in the foreground counts, which is one whose messages are shown.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternpost_identity::DeviceId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Caller, Placed};
use lanternpost_wire::NodeId;

use super::{Context, sessions::Sessions};
use crate::{ConnId, message::PeerMessage, wakeup::WakeupMessage};

/// A new leader is told of the last messages again, so it must hear who has had them and left.
const LEFT_KEPT_MS: u64 = 10_000;

/// The nodes that have asked, and for which shards.
#[derive(Default)]
pub(crate) struct Watchers {
    all: BTreeSet<(ShardId, NodeId)>,
    /// Those that have yet to be told who was connected before.
    new: BTreeSet<(ShardId, NodeId)>,
    /// Who has left lately, with when that was, and up to when it had had its messages.
    left: VecDeque<(Caller, u64, u64)>,
}

impl Watchers {
    pub fn link_down(&mut self, lane: u8, peer: NodeId, cx: &Context) {
        self.all.retain(|it| it.1 != peer || cx.cluster.of(it.0).lane().index != lane);
    }

    fn tell(&self, cx: &mut Context, who: Caller, word: impl Fn(ShardId) -> WakeupMessage) {
        let Ok(shard) = cx.cluster.shards().map(|all| who.account.shard(all)) else { return };
        for (_, node) in self.all.range((shard, 0)..=(shard, NodeId::MAX)) {
            cx.links.of(shard).send(*node, PeerMessage::Wakeup(word(shard)));
        }
    }

    pub fn watch_devices(&mut self, shard: ShardId, node: NodeId, is_on: bool) {
        for set in [&mut self.all, &mut self.new] {
            _ = if is_on { set.insert((shard, node)) } else { set.remove(&(shard, node)) };
        }
    }

    /// A connection must leave the foreground before it loses its user.
    pub fn set_foreground(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        conn: ConnId,
        is_on: bool,
    ) {
        let Some(session) = sessions.get_mut(conn) else { return };
        let Some(user) = session.user.as_mut().filter(|it| it.is_foreground != is_on) else {
            return;
        };
        user.is_foreground = is_on;
        let (who, key) = (Caller { account: user.account, device: DeviceId(user.key.0) }, user.key);
        let alive_ms = session.received.until_ms();
        let silent_ms = cx.now_ms.saturating_sub(alive_ms);
        if is_on {
            self.tell(cx, who, |shard| WakeupMessage::Connected(shard, vec![who.device]));
        } else if !sessions.of(&who.account).any(|(_, it)| it.key == key && it.is_foreground) {
            self.tell(cx, who, |_| WakeupMessage::Left(who, silent_ms));
            self.left.push_back((who, cx.now_ms, alive_ms));
        }
    }

    pub fn tell_new_watchers(&mut self, cx: &mut Context, sessions: &Sessions) {
        let left = &mut self.left;
        left.drain(..left.partition_point(|(_, at_ms, _)| at_ms + LEFT_KEPT_MS < cx.now_ms));
        let (Ok(shards), false) = (cx.cluster.shards(), self.new.is_empty()) else {
            return;
        };
        let new = &std::mem::take(&mut self.new) & &self.all;
        let mut devices = BTreeMap::from_iter(new.iter().map(|it| (it.0, Vec::new())));
        let users = sessions.all().filter_map(|it| it.user.as_ref());
        for user in users.filter(|it| it.is_foreground) {
            if let Some(list) = devices.get_mut(&user.account.shard(shards)) {
                list.push(DeviceId(user.key.0));
            }
        }
        devices.values_mut().for_each(|list| list.sort_unstable());
        // These go first, since some have connected again.
        for &(who, _, alive_ms) in &self.left {
            let (shard, silent_ms) =
                (who.account.shard(shards), cx.now_ms.saturating_sub(alive_ms));
            for (_, node) in new.range((shard, 0)..=(shard, NodeId::MAX)) {
                cx.links
                    .of(shard)
                    .send(*node, PeerMessage::Wakeup(WakeupMessage::Left(who, silent_ms)));
            }
        }
        for (shard, node) in new {
            cx.links.of(shard).send(
                node,
                PeerMessage::Wakeup(WakeupMessage::Connected(shard, devices[&shard].clone())),
            );
        }
    }
}
