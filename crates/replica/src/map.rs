//! The list of nodes, and where each shard belongs.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::ids::{HostId, MAP_GROUP, MAX_LANES, host_id, lane_of};
use crate::{NodeId, ShardId, placement};

/// How to reach a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct NodeInfo {
    /// Its number.
    #[n(0)]
    pub id: NodeId,
    /// Its name, for people.
    #[n(1)]
    pub name: String,
    /// Its address. The host only passes it on.
    #[n(2)]
    pub addr: String,
    /// Its failure domain, or empty.
    #[n(3)]
    pub zone: String,
}

/// Whether a node should hold replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum NodeState {
    /// It takes its share.
    #[n(0)]
    Active,
    /// An operator is emptying it.
    #[n(1)]
    Draining,
    /// It stayed out of reach, so others take its share until it returns.
    #[n(2)]
    Dead,
    /// It has left for good.
    #[n(3)]
    Removed,
    /// An operator has taken its number for it, and it has yet to join.
    #[n(4)]
    Reserved,
}

impl NodeState {
    /// Whether it has joined, and has not been removed.
    pub fn is_in_cluster(self) -> bool {
        !matches!(self, Self::Removed | Self::Reserved)
    }
}

/// A node as the map records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Member {
    /// How to reach it.
    #[n(0)]
    pub info: NodeInfo,
    /// Whether it should hold replicas.
    #[n(1)]
    pub state: NodeState,
    /// Its lanes, unless it has just one.
    #[n(2)]
    #[serde(skip)]
    pub lanes: Option<Lanes>,
}

/// How a node divides its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Lanes {
    /// Among how many lanes they belong.
    #[n(0)]
    pub count: u8,
    /// While some are yet to move to their lanes: how many lanes run, which may be more.
    #[n(1)]
    pub moving: Option<u8>,
}

impl Lanes {
    /// As [`Member::lanes`] has it.
    pub(crate) fn of(count: u8, moving: Option<u8>) -> Option<Self> {
        (count > 1 || moving.is_some()).then_some(Self { count, moving })
    }
}

impl Member {
    /// A node with one lane.
    pub fn new(info: NodeInfo, state: NodeState) -> Self {
        Self { info, state, lanes: None }
    }

    /// Among how many lanes its replicas belong.
    pub fn lane_count(&self) -> u8 {
        self.lanes.map_or(1, |it| it.count.clamp(1, MAX_LANES))
    }

    /// Whether some of its replicas are yet to move to their lanes.
    pub fn is_changing_lanes(&self) -> bool {
        self.lanes.is_some_and(|it| it.moving.is_some())
    }

    pub(crate) fn running_lanes(&self) -> u8 {
        self.lanes.and_then(|it| it.moving).unwrap_or(0).clamp(self.lane_count(), MAX_LANES)
    }
}

/// The state of the map group. Every node keeps the newest version that it has heard of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ClusterMap {
    /// Grows with every change.
    #[n(0)]
    pub version: u64,
    /// The era in which the cluster was founded. It grows with every restore from a backup.
    #[n(1)]
    pub era: u64,
    /// How many replicas each shard should have.
    #[n(2)]
    pub replicas: u8,
    /// Every node that ever joined, or had its number reserved.
    #[n(3)]
    pub nodes: BTreeMap<NodeId, Member>,
    /// For each shard, the nodes that should hold it, with the one that should lead it first.
    #[n(4)]
    pub placement: Vec<Vec<NodeId>>,
    /// The nodes that should hold the map group itself.
    #[n(5)]
    pub keepers: Vec<NodeId>,
}

impl ClusterMap {
    /// The first map. It depends on nothing but the arguments, and not on the founders' order.
    pub(crate) fn found(founders: &[NodeInfo], shards: u16, replicas: u8, era: u64) -> Self {
        let member = |info: &NodeInfo| (info.id, Member::new(info.clone(), NodeState::Active));
        let nodes = founders.iter().map(member).collect();
        let placement = vec![Vec::new(); shards.into()];
        Self { version: 0, era, replicas, nodes, placement, keepers: Vec::new() }.rebalanced()
    }

    pub(crate) fn homes(&self, shard: ShardId) -> &[NodeId] {
        if shard == MAP_GROUP {
            &self.keepers
        } else {
            self.placement.get(usize::from(shard)).map_or(&[], Vec::as_slice)
        }
    }

    /// The lane of `node` in which its replica of a group belongs.
    pub fn host_for(&self, node: NodeId, shard: ShardId) -> HostId {
        host_id(node, lane_of(shard, self.nodes.get(&node).map_or(1, Member::lane_count)))
    }

    /// Whether some group may have its replicas in unlike lanes, so that every lane needs links to
    /// all others. Otherwise each needs only the same lane of each peer.
    pub fn has_mixed_lanes(&self) -> bool {
        let members = || self.nodes.values().filter(|it| it.state.is_in_cluster());
        let first = members().next().map(Member::lane_count);
        members().any(|it| it.is_changing_lanes() || Some(it.lane_count()) != first)
    }

    /// The same map with hosts in place of nodes. It lists those in the lanes that are `shown`.
    pub(crate) fn of_hosts(&self, shown: impl Fn(u8) -> bool) -> Self {
        let hosts = self.nodes.values().flat_map(|member| {
            (0..member.running_lanes()).filter(|lane| shown(*lane)).map(|lane| {
                let info = NodeInfo { id: host_id(member.info.id, lane), ..member.info.clone() };
                (info.id, Member::new(info, member.state))
            })
        });
        let homes = |(shard, nodes): (ShardId, &Vec<NodeId>)| {
            nodes.iter().map(|node| self.host_for(*node, shard)).collect()
        };
        let placement = (0..).zip(&self.placement).map(homes).collect();
        Self { nodes: hosts.collect(), placement, keepers: self.keepers.clone(), ..*self }
    }

    /// The next map, or `None` if this one already records the request.
    pub(crate) fn after(&self, request: &Admin) -> Result<Option<Self>, AdminError> {
        let (id, state) = match request {
            Admin::Join(info) => return self.joined(info, None),
            Admin::JoinWithLanes(info, lanes) => return self.joined(info, Some(*lanes)),
            Admin::Reserve(info) => {
                return match self.nodes.get(&info.id) {
                    None => self.with(Member::new(info.clone(), NodeState::Reserved)),
                    Some(member) if member.info == *info => Ok(None),
                    Some(_) => Err(AdminError::NumberTaken),
                };
            }
            Admin::Set { node, state, seen } => {
                let member = self.nodes.get(node).ok_or(AdminError::NoSuchNode)?;
                // A dead node is not drained, and becomes active by itself when it is back.
                let is_resumed = (member.state, *state) == (NodeState::Dead, NodeState::Active);
                let state = if is_resumed { member.state } else { *state };
                let next = self.with(Member { state, ..member.clone() })?;
                return match self.version.cmp(seen) {
                    // Even if nothing else changes, since an earlier request may be on its way.
                    Ordering::Equal => Ok(next.or_else(|| Some(self.at(seen + 1)))),
                    Ordering::Greater if next.is_none() => Ok(None),
                    _ => Err(AdminError::Overtaken),
                };
            }
            Admin::Drain(id) => (id, NodeState::Draining),
            Admin::Resume(id) => (id, NodeState::Active),
            Admin::Remove(id) => (id, NodeState::Removed),
        };
        self.with(Member { state, ..self.nodes.get(id).ok_or(AdminError::NoSuchNode)?.clone() })
    }

    fn joined(&self, info: &NodeInfo, lanes: Option<Lanes>) -> Result<Option<Self>, AdminError> {
        let state = self.nodes.get(&info.id).map(|member| member.state);
        let state = state.filter(|it| *it != NodeState::Reserved).unwrap_or(NodeState::Active);
        self.with(Member { info: info.clone(), state, lanes })
    }

    fn at(&self, version: u64) -> Self {
        Self { version, ..self.clone() }
    }

    /// The next map, with this member in it, or `None` if it is already there.
    pub(crate) fn with(&self, member: Member) -> Result<Option<Self>, AdminError> {
        let before = self.nodes.get(&member.info.id);
        if before == Some(&member) {
            return Ok(None);
        }
        let active = self.nodes.values().filter(|member| member.state == NodeState::Active).count();
        match before.map(|before| before.state) {
            Some(NodeState::Removed) => return Err(AdminError::NoSuchNode),
            Some(NodeState::Active)
                if member.state != NodeState::Active && active <= self.replicas.into() =>
            {
                return Err(AdminError::TooFewNodes);
            }
            _ => {}
        }
        let mut next = self.clone();
        next.nodes.insert(member.info.id, member);
        Ok(Some(next.rebalanced()))
    }

    /// Puts every shard back where the latest of `earlier` maps with the same active nodes had it.
    pub(crate) fn placed_as_before<'a>(
        mut self,
        earlier: impl DoubleEndedIterator<Item = &'a Self>,
    ) -> Self {
        if let Some(same) = earlier.rev().find(|map| zones(&map.nodes) == zones(&self.nodes)) {
            self.placement.clone_from(&same.placement);
        }
        self
    }

    fn rebalanced(mut self) -> Self {
        let zones = zones(&self.nodes);
        placement::rebalance(&mut self.placement, &zones, self.replicas.into());
        placement::rebalance(std::slice::from_mut(&mut self.keepers), &zones, self.replicas.into());
        self.version += 1;
        self
    }
}

/// The active nodes, with their zones.
fn zones(nodes: &BTreeMap<NodeId, Member>) -> BTreeMap<NodeId, &str> {
    let active = nodes.values().filter(|member| member.state == NodeState::Active);
    active.map(|member| (member.info.id, member.info.zone.as_str())).collect()
}

/// A change to the list of nodes. Asking twice does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Admin {
    /// Adds a node, or updates its address. A node asks this for itself when it starts.
    #[n(0)]
    Join(#[n(0)] NodeInfo),
    /// Moves all replicas off a node.
    #[n(1)]
    Drain(#[n(0)] NodeId),
    /// Ends a drain.
    #[n(2)]
    Resume(#[n(0)] NodeId),
    /// Moves all replicas off a node, and retires its number.
    #[n(3)]
    Remove(#[n(0)] NodeId),
    /// Takes a number for a node that is to join later.
    #[n(4)]
    Reserve(#[n(0)] NodeInfo),
    /// Drains, resumes or removes a node, unless the map has changed since the asker saw it. So
    /// a request that is held up can't undo a later one.
    #[n(5)]
    Set {
        /// The node.
        #[n(0)]
        node: NodeId,
        /// What it is to be.
        #[n(1)]
        state: NodeState,
        /// The map's version.
        #[n(2)]
        seen: u64,
    },
    /// As [`Admin::Join`], for a node that has or has had several lanes.
    #[n(6)]
    JoinWithLanes(#[n(0)] NodeInfo, #[n(1)] Lanes),
}

impl Admin {
    /// What an operator signs, for the cluster that was founded in `era`.
    pub fn signed_bytes(&self, era: u64) -> Vec<u8> {
        lanternpost_cbor::to_vec(&(era, self))
    }
}

/// Whether the second is an operator's signature on the first.
pub type SignatureCheck = Box<dyn Fn(&[u8], &[u8]) -> bool + Send + Sync>;

/// Why an [`Admin`] request failed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, Encode, Decode,
)]
pub enum AdminError {
    /// The node never joined, or was removed.
    #[error("the cluster has no such node")]
    #[n(0)]
    NoSuchNode,
    /// The remaining nodes could not hold every replica.
    #[error("too few nodes would be left to hold every replica; add one first")]
    #[n(1)]
    TooFewNodes,
    /// The map group did not answer in time.
    #[error("the nodes that keep the map did not answer; the change may still happen")]
    #[n(2)]
    TimedOut,
    /// Another node has that number.
    #[error("another node has just been given that number; repeat the command")]
    #[n(3)]
    NumberTaken,
    /// The map is no longer the one that was seen.
    #[error("the list of nodes has just changed; repeat the command")]
    #[n(4)]
    Overtaken,
    /// No operator has signed the request.
    #[error(
        "the change lacks a current operator's signature; upgrade this program if it is older than the nodes"
    )]
    #[n(5)]
    Unsigned,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resume_has_succeeded_although_its_node_has_since_been_found_dead() {
        let info =
            |id| NodeInfo { id, name: format!("n{id}"), addr: String::new(), zone: String::new() };
        let map = ClusterMap::found(&[1, 2, 3, 4].map(info), 4, 3, 0);
        let resume = Admin::Set { node: 4, state: NodeState::Active, seen: map.version };
        let after = |state| map.with(Member::new(info(4), state)).unwrap().unwrap().after(&resume);
        assert_eq!(after(NodeState::Dead), Ok(None));
        assert_eq!(after(NodeState::Draining), Err(AdminError::Overtaken));
    }
}
