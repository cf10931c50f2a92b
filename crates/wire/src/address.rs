//! Where a node can be reached.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Where devices reach a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct NodeAddress {
    /// The node.
    #[n(0)]
    pub id: NodeId,
    /// `host:port`, or the `wss` or `ws` address of a front's tunnel to it.
    #[n(1)]
    pub addr: String,
}
