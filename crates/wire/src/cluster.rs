//! How a device finds and trusts a cluster.

use std::io::Read;

use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::NodeId;

/// The name in every node's certificate. A device trusts the cluster's own authority, not DNS.
pub const TLS_SERVER_NAME: &str = "node.lanternpost.invalid";
/// The path of the devices' WebSocket.
pub const SOCKET_PATH: &str = "/device";
/// A device that offers this in TLS (ALPN) sends WebSocket frames at once, with no upgrade by HTTP.
pub const DEVICE_PROTOCOL: &[u8] = b"lanternpost-device/2";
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

/// The nodes of a cluster, as it tells devices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeList {
    /// Every node.
    pub addresses: Vec<NodeAddress>,
    /// The nodes of each zone. Those with no zone count as one.
    pub zones: Vec<Vec<NodeId>>,
}

/// Why a cluster file can't be used.
#[derive(Debug, Error)]
pub enum ClusterFileError {
    /// It is not the JSON of a cluster file.
    #[error("that is not a cluster file, or not a whole one; it is usually called cluster.json")]
    Json(#[from] serde_json::Error),
    /// A later release wrote it.
    #[error("the cluster file is of version {0}; upgrade Lanternpost to read it")]
    Version(u32),
    /// It is longer than [`ClusterFile::MAX_BYTES`].
    #[error("not a cluster file: it is over {} MiB long", ClusterFile::MAX_BYTES >> 20)]
    TooLong,
    /// It can't be read.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// Its node list is empty.
    #[error("the cluster file lists no node")]
    NoNodes,
}

impl ClusterFile {
    /// The longest file: room for thousands of nodes.
    pub const MAX_BYTES: usize = 1 << 20;

    /// Reads and parses a file. Of one that is too long, no more is read than shows that.
    pub fn read(file: impl Read) -> Result<Self, ClusterFileError> {
        let mut bytes = Vec::new();
        file.take(Self::MAX_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        Self::parse(&String::from_utf8_lossy(&bytes))
    }

    /// Parses the file's text, with or without the byte-order mark that some editors add.
    pub fn parse(text: &str) -> Result<Self, ClusterFileError> {
        if text.len() > Self::MAX_BYTES {
            return Err(ClusterFileError::TooLong);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_too_long_is_refused_without_being_read_whole() {
        let mut file = std::io::repeat(b' ').take(64 << 20);
        assert!(matches!(ClusterFile::read(&mut file), Err(ClusterFileError::TooLong)));
        assert!(file.limit() > 62 << 20);
    }
}
