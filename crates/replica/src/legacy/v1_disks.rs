//! What the disks of 0.2.0 lack.

use crate::disk::LogStore;
use crate::stored::{self, REPLICA_KEY, ReplicaRecord, node_of};
use crate::{DiskError, NodeId};

/// The node whose disk this is. No owner was stored, but each replica's id names its node.
pub(crate) fn owner(log: &dyn LogStore) -> Result<Option<NodeId>, DiskError> {
    let record = log.slots().into_iter().find_map(|slot| log.get(slot, REPLICA_KEY));
    record.map(|bytes| Ok(node_of(stored::decode::<ReplicaRecord>(&bytes)?.id))).transpose()
}
