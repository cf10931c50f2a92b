//! Keeps devices' lists of nodes current, so that none is stranded when the nodes it knew retire.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_replica::ClusterMap;
use lanternpost_wire::{FromNode, NodeAddress, NodeList, Notice, Retired, encode, to_bytes};

use crate::{
    ConnId,
    gateway::{Context, sessions::Sessions},
};

/// How many devices are told on one sweep.
const TOLD_PER_SWEEP: usize = 2_000;

#[derive(Debug, Default)]
pub(crate) struct Addresses {
    /// A digest of the list and never 0. Unlike a count, it means the same after a restore.
    pub version: u64,
    pub nodes: NodeList,
    notice: Bytes,
    untold: Vec<ConnId>,
}

impl Addresses {
    pub fn of(map: Option<&ClusterMap>, retired: Retired) -> Self {
        let members = map.into_iter().flat_map(|map| map.nodes.values());
        let (mut addresses, mut zones) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let members = members.filter(|node| !retired.nodes.contains(&node.info.id));
        for node in members.filter(|node| node.state.is_in_cluster()) {
            addresses.push(NodeAddress { id: node.info.id, addr: node.info.addr.clone() });
            zones.entry(&node.info.zone).or_default().push(node.info.id);
        }
        let nodes = NodeList { addresses, zones: zones.into_values().collect(), retired };
        let digest = Hash::of("lanternpost 2 node list", &[&to_bytes(&nodes)]);
        let version = u64::from_le_bytes(std::array::from_fn(|i| digest.0[i])) | 1;
        let notice = encode(&FromNode::Notice(Notice::Nodes { version, nodes: nodes.clone() }));
        Self { version, nodes, notice, untold: Vec::new() }
    }

    pub(super) fn update(&mut self, cx: &mut Context, sessions: &Sessions) {
        let addresses = Addresses::of(cx.cluster.map(), cx.cluster.retired());
        if addresses.version != self.version {
            let untold = sessions.matching(|session| session.user.is_some());
            *self = Addresses { untold, ..addresses };
            self.sweep(cx, sessions);
        }
    }

    pub(super) fn sweep(&mut self, cx: &mut Context, sessions: &Sessions) {
        let Addresses { notice, untold, .. } = self;
        for conn in untold.drain(untold.len().saturating_sub(TOLD_PER_SWEEP)..) {
            if sessions.get(conn).is_some() {
                cx.send(conn, notice.clone());
            }
        }
    }
}
