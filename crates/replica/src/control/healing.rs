//! Replacing the nodes that stay away, unless that would do more harm than their absence.

use std::collections::BTreeSet;

use super::{Context, NodeControl};
use crate::frame::Heartbeat;
use crate::stored::MAP_GROUP;
use crate::{ClusterMap, Machine, Member, NodeId, NodeState};

/// How long a node that was given up for dead must stay up before it takes shards again.
const PROBATION_MS: u64 = 5_000;
/// A replacement that is held back is weighed again after so many ticks, since that places every shard.
const RETRY_TICKS: u64 = 40;

/// Why nodes that have been away for long enough are not replaced.
#[derive(PartialEq)]
pub(super) enum Hold {
    /// No node of this zone works.
    Zone(String),
    /// This node would be short of so many bytes.
    Room(NodeId, u64),
}

impl NodeControl {
    /// While this node hears no leader of the map, the fault may be its own or everyone's. That time
    /// counts against no peer.
    pub(super) fn time_absences(&mut self) {
        let (counts, me, now_ms) = (self.leader(MAP_GROUP).is_some(), self.me(), self.now_ms);
        let members = self.cluster.iter().flat_map(|(_, map)| &map.nodes);
        for (node, _) in members.filter(|(node, it)| **node != me && it.state.is_in_cluster()) {
            self.links.entry(*node, now_ms).time_absence(now_ms, counts);
        }
    }

    /// Whether the map's leader may come to replace some node, and so need to know this one's room.
    pub fn misses_a_node(&self) -> bool {
        let mut members = self.cluster_map().into_iter().flat_map(|map| map.nodes.values());
        let is_missed = |member: &Member| {
            let heard = self.heartbeat_of(member.info.id);
            member.state == NodeState::Active && heard.is_none_or(|it| !it.unreached.is_empty())
        };
        self.lane.index == 0 && members.any(is_missed)
    }

    /// Gives up nodes that stay out of reach or whose disks stay hung, and takes back those that return.
    pub(super) fn watch_nodes(&mut self, cx: &mut Context<impl Machine>) {
        let Some(map) = self.map_to_change(cx) else { return };
        if map.version < cx.replicas.map_group().least_version {
            return self.propose_map(cx, &map.clone());
        } else if let Some(next) = self.take_back(map) {
            return self.propose_map(cx, &next);
        } else if !self.holds.is_empty() && !self.ticks.is_multiple_of(RETRY_TICKS) {
            return;
        }
        let (next, holds) = self.give_up(map);
        if std::mem::replace(&mut self.holds, holds) != self.holds {
            self.held_replacements().for_each(|why| tracing::warn!("{why}"));
        }
        next.iter().for_each(|map| self.propose_map(cx, map));
    }

    /// What waits for an operator, and how to ask for it.
    pub fn held_replacements(&self) -> impl Iterator<Item = String> {
        let map = self.cluster_map().filter(|_| self.leader(MAP_GROUP) == Some(self.me()));
        self.holds.iter().filter_map(move |hold| {
            Some(match hold {
                Hold::Zone(zone) => map.map(|_| format!(
                    "it does not rebuild zone {zone} in the other zones, since all its nodes are away; bring them back, add nodes to that zone, or ask for the rebuild with `cluster drain` for each"
                ))?,
                Hold::Room(node, bytes) => format!(
                    "it does not rebuild the nodes that are away, since {} would need {} MiB more space; free that, add a node, or rebuild what fits with `cluster drain`",
                    map?.nodes.get(node)?.info.name,
                    bytes.div_ceil(1 << 20),
                ),
            })
        })
    }

    /// That of a node that works.
    fn heartbeat_of(&self, node: NodeId) -> Option<&Heartbeat> {
        let peer = self.links.peers.get(&node).filter(|it| it.is_working());
        if node == self.me() { Some(&self.heartbeat) } else { peer.map(|it| &it.heartbeat) }
    }

    fn take_back(&self, map: &ClusterMap) -> Option<ClusterMap> {
        let has_returned = |member: &&Member| {
            let id = member.info.id;
            let since_ms = self.links.peers.get(&id).map_or(self.map_changed_ms, |it| it.since_ms);
            member.state == NodeState::Dead
                && self.heartbeat_of(id).is_some()
                && self.now_ms >= since_ms + PROBATION_MS
        };
        let next = with_state(map, map.nodes.values().find(has_returned)?, NodeState::Active)?;
        Some(next.placed_as_before(self.earlier_maps.iter()))
    }

    /// The map without one node that is overdue, and why others stay in it.
    fn give_up(&self, map: &ClusterMap) -> (Option<ClusterMap>, Vec<Hold>) {
        let is_away =
            |it: &&Member| it.state == NodeState::Active && self.heartbeat_of(it.info.id).is_none();
        let is_overdue = |it: &&Member| {
            let peer = self.links.peers.get(&it.info.id);
            peer.is_some_and(|peer| peer.missed_ms >= self.config.tuning.replace_after_ms)
        };
        let (held, others): (Vec<_>, Vec<_>) = map
            .nodes
            .values()
            .filter(is_away)
            .partition(|it| self.is_lost_zone(map, &it.info.zone));
        let zones =
            BTreeSet::from_iter(held.into_iter().filter(is_overdue).map(|it| &it.info.zone));
        let mut holds = Vec::from_iter(zones.into_iter().cloned().map(Hold::Zone));
        let first = others.iter().copied().find(is_overdue);
        let Some(next) = first.and_then(|it| with_state(map, it, NodeState::Dead)) else {
            return (None, holds);
        };
        // The rest may follow, and what they are given meanwhile would then move on.
        let last = others.iter().fold(next.clone(), |map, member| {
            with_state(&map, member, NodeState::Dead).unwrap_or(map)
        });
        let shortage = self.shortage(map, &last);
        let next = shortage.is_none().then_some(next);
        holds.extend(shortage);
        (next, holds)
    }

    /// Whether no node of a zone works. A zone of one node counts only if no other can take its place.
    fn is_lost_zone(&self, map: &ClusterMap, zone: &str) -> bool {
        let members = map.nodes.values().filter(|it| it.state.is_in_cluster());
        let (within, others): (Vec<_>, Vec<_>) = members.partition(|it| it.info.zone == zone);
        let active = || others.iter().filter(|it| it.state == NodeState::Active);
        // A node with no zone is one of its own.
        let place =
            |it: &&Member| (it.info.zone.is_empty().then_some(it.info.id), it.info.zone.clone());
        let [places, nodes, replicas] =
            [BTreeSet::from_iter(active().map(place)).len(), active().count(), map.replicas.into()];
        !zone.is_empty()
            && nodes >= replicas
            && within.iter().all(|it| self.heartbeat_of(it.info.id).is_none())
            && (within.len() > 1 || places < replicas)
    }

    /// The node that would be furthest from holding what `next` gives it, with an eighth to spare for
    /// new messages. One of an older release does not say, and refuses each copy that would fill it.
    fn shortage(&self, map: &ClusterMap, next: &ClusterMap) -> Option<Hold> {
        let heard = || map.nodes.iter().filter_map(|(id, it)| Some((it, self.heartbeat_of(*id)?)));
        let replica_bytes = heard().filter_map(|it| Some(it.1.capacity?.replica_bytes)).max()?;
        let shortages = heard().filter_map(|(member, heartbeat)| {
            let node = member.info.id;
            let own = map.placement.iter().zip(&next.placement).filter(|it| it.1.contains(&node));
            let gained = own.clone().filter(|it| !it.0.contains(&node)).count();
            let awaited = heartbeat.lacking.len() * usize::from(member.lane_count());
            let needed_bytes = (gained + awaited) as u64 * replica_bytes
                + own.count() as u64 * replica_bytes / 8
                + 2 * self.config.tuning.reserve_bytes;
            let short_bytes = needed_bytes.saturating_sub(heartbeat.capacity?.free_bytes);
            (gained > 0 && short_bytes > 0).then_some((short_bytes, node))
        });
        shortages.max().map(|(bytes, node)| Hold::Room(node, bytes))
    }
}

fn with_state(map: &ClusterMap, member: &Member, state: NodeState) -> Option<ClusterMap> {
    map.with(Member { state, ..member.clone() }).ok().flatten()
}
