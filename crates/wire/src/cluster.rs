//! How a device finds and trusts a cluster.

use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::NodeId;

/// The name in every node's certificate. A device trusts the cluster's own authority, not DNS.
pub const TLS_SERVER_NAME: &str = "node.lanternpost.invalid";
/// The path of the devices' WebSocket.
pub const SOCKET_PATH: &str = "/device";
/// The version of [`ClusterFile`] that this build reads and writes.
pub const CLUSTER_FILE_VERSION: u32 = 1;

/// `cluster.json`. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// See [`CLUSTER_FILE_VERSION`].
    pub version: u32,
    /// The certificate of the cluster's authority, in PEM.
    pub ca: String,
    /// Nodes to try first. Any of them names the rest.
    pub nodes: Vec<NodeAddress>,
}

/// Where devices reach a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeAddress {
    /// The node.
    pub id: NodeId,
    /// `host:port`.
    pub addr: String,
}

/// Why a cluster file can't be used.
#[derive(Debug, Error)]
pub enum ClusterFileError {
    /// It is not the JSON of a cluster file.
    #[error("not a cluster file: {0}")]
    Json(#[from] serde_json::Error),
    /// A later release wrote it.
    #[error("the cluster file is of version {0}; upgrade Lanternpost to read it")]
    Version(u32),
    /// Its node list is empty.
    #[error("the cluster file lists no node")]
    NoNodes,
}

impl ClusterFile {
    /// Parses the file's text, with or without the byte-order mark that some editors add.
    pub fn parse(text: &str) -> Result<Self, ClusterFileError> {
        let file: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        if file.version != CLUSTER_FILE_VERSION {
            return Err(ClusterFileError::Version(file.version));
        }
        if file.nodes.is_empty() {
            return Err(ClusterFileError::NoNodes);
        }
        Ok(file)
    }

    /// The file's text.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a cluster file serialises to memory") + "\n"
    }
}
