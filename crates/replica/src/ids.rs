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

/// Which of `count` shares has a shard. Multiples of the golden ratio divide evenly even the shards
/// that one node leads, which come at regular steps.
pub fn share_of(shard: ShardId, count: usize) -> usize {
    (usize::from(shard.wrapping_mul(40_503)) * count) >> ShardId::BITS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shards_that_one_node_leads_are_divided_about_evenly() {
        for (count, step) in (2..=8).flat_map(|count| (1..=6).map(move |step| (count, step))) {
            let led = (0..256).step_by(step);
            let sizes =
                (0..count).map(|at| led.clone().filter(|it| share_of(*it, count) == at).count());
            assert!(
                sizes.max() <= Some(led.len().div_ceil(count) + 2),
                "{count} shares, step {step}"
            );
        }
    }
}
