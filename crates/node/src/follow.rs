//! Follows every shard's changes by cursor, so that a failover or a broken link loses no push.
//!
//! The source is the shard's leader. A question reaches it on the same link as the follow and the
//! presence that came before, so whatever it saves after answering is pushed.

use lanternpost_replica::ShardId;
use lanternpost_wire::NodeId;

use crate::{
    Host,
    feed::Delivery,
    links::{FollowId, Links, News, PeerMessage},
};

#[derive(Clone, Copy, Debug, Default)]
struct Following {
    source: Option<NodeId>,
    id: FollowId,
    /// Every change up to here has been passed on.
    cursor: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct Follower {
    shards: Vec<Following>,
}

/// What news means for this node's devices.
pub(crate) enum Heard {
    Delivery(Delivery),
    /// Pushes may have been missed.
    Gap,
    Nothing,
}

impl Follower {
    /// Follows each shard's leader, where that is not yet so.
    pub fn align_all(&mut self, host: &Host, links: &mut Links) {
        for shard in 0..host.map().map_or(0, |map| map.placement.len()) {
            self.align(shard as ShardId, host, links);
        }
    }

    pub fn align(&mut self, shard: ShardId, host: &Host, links: &mut Links) {
        let Some(leader) = host.leader(shard).filter(|&leader| links.reaches(leader)) else {
            return;
        };
        if self.shards.len() <= usize::from(shard) {
            self.shards.resize(usize::from(shard) + 1, Following::default());
        }
        let following = &mut self.shards[usize::from(shard)];
        match following.source.replace(leader) {
            Some(source) if source == leader => return,
            Some(source) => links.send(source, PeerMessage::Unfollow { shard }),
            None => {}
        }
        following.id = following.id.wrapping_add(1);
        links
            .send(leader, PeerMessage::Follow { shard, id: following.id, since: following.cursor });
    }

    pub fn link_down(&mut self, peer: NodeId) {
        for following in &mut self.shards {
            following.source.take_if(|source| *source == peer);
        }
    }

    pub fn hear(&mut self, from: NodeId, shard: ShardId, id: FollowId, news: News) -> Heard {
        let following = self.shards.get_mut(usize::from(shard));
        let Some(following) = following.filter(|f| f.source == Some(from) && f.id == id) else {
            return Heard::Nothing;
        };
        let (index, heard) = match news {
            News::Change { index, .. } if Some(index) <= following.cursor => return Heard::Nothing,
            News::Change { index, delivery } => (index, Heard::Delivery(delivery)),
            News::Progress(index) => (index, Heard::Nothing),
            News::Gap(index) => (index, Heard::Gap),
            News::Ended => {
                following.source = None;
                return Heard::Nothing;
            }
        };
        following.cursor = following.cursor.max(Some(index));
        heard
    }
}
