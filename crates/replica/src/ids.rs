//! The numbers that name things.

/// A node's number: from 1, and never reused within a cluster.
pub type NodeId = u16;

/// A shard's number: from 0, below [`Config::shards`](crate::Config::shards).
pub type ShardId = u16;

/// A version of the protocol, which covers frames and commands alike.
pub type Version = u16;

/// Names one replica's data on one disk. A copy of a shard is received into a new slot, so that
/// switching to it is one write to the log.
pub(crate) type Slot = u32;

/// The group that keeps the map.
pub(crate) const MAP_GROUP: ShardId = ShardId::MAX;

/// One lane of one node, which is what Raft takes for a node. Lane 0 has its node's number.
pub type HostId = NodeId;

/// The most lanes that a node can have.
pub const MAX_LANES: u8 = 8;
/// The highest number that a node can have. The bits above it name a lane.
pub const MAX_NODE_ID: NodeId = NodeId::MAX / MAX_LANES as NodeId;

/// The host that is this lane of `node`.
pub fn host_id(node: NodeId, lane: u8) -> HostId {
    node | (NodeId::from(lane) * (MAX_NODE_ID + 1))
}

/// The node of which `host` is a lane.
pub fn node_of_host(host: HostId) -> NodeId {
    host & MAX_NODE_ID
}

/// Which of its node's lanes `host` is.
pub fn lane_of_host(host: HostId) -> u8 {
    (host / (MAX_NODE_ID + 1)) as u8
}

/// Which of `count` lanes has a shard. Multiples of the golden ratio divide evenly even the shards
/// that one node leads, which come at regular steps. Lane 0 has shard 0 and the map.
pub fn lane_of(shard: ShardId, count: u8) -> u8 {
    match shard {
        MAP_GROUP => 0,
        _ => ((u32::from(shard.wrapping_mul(40_503)) * u32::from(count)) >> ShardId::BITS) as u8,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shards_that_one_node_leads_are_divided_about_evenly() {
        for (count, step) in
            (2..=MAX_LANES).flat_map(|count| (1..=6).map(move |step| (count, step)))
        {
            let led = (0..256).step_by(step);
            let sizes =
                (0..count).map(|at| led.clone().filter(|it| lane_of(*it, count) == at).count());
            let most = led.len().div_ceil(count.into()) + 2;
            assert!(sizes.max() <= Some(most), "{count} lanes, step {step}");
        }
    }

    #[test]
    fn a_host_names_its_node_and_its_lane() {
        for (node, lane) in [(1, 0), (7, 3), (MAX_NODE_ID, MAX_LANES - 1)] {
            let host = host_id(node, lane);
            assert_eq!((node_of_host(host), lane_of_host(host)), (node, lane));
            assert_eq!(host == node, lane == 0);
        }
    }
}
