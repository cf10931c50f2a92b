//! How a device finds and trusts a cluster.

use std::collections::BTreeSet;
use std::io::Read;

use minicbor::{Decode, Encode};
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::address::NodeAddress;
use crate::{NodeId, WebAddress};

/// The name in every node's certificate. A device trusts the cluster's own authority, not DNS.
pub const TLS_SERVER_NAME: &str = "node.lanternpost.invalid";
/// The path of the devices' WebSocket.
pub const SOCKET_PATH: &str = "/device";
/// A device that offers this in TLS (ALPN) sends WebSocket frames at once, with no upgrade by HTTP.
/// It names the envelope, and stays when the protocol gains a version.
pub const DEVICE_PROTOCOL: &[u8] = b"lanternpost-device/3";
/// The version of [`ClusterFile`] that this build reads and writes.
pub const CLUSTER_FILE_VERSION: u32 = 1;

/// `cluster.json`. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// See [`CLUSTER_FILE_VERSION`].
    pub version: u32,
    /// The certificate of the cluster's authority in PEM, or only its [`AuthorityKey`] as a link gives it.
    pub ca: String,
    /// Nodes to try first. Any of them names the rest.
    pub nodes: Vec<NodeAddress>,
}

/// The public key of a cluster's authority, as an uncompressed P-256 point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuthorityKey(pub [u8; 65]);

/// The nodes of a cluster, as it tells devices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct NodeList {
    /// Every node.
    #[n(0)]
    pub addresses: Vec<NodeAddress>,
    /// The nodes of each zone. Those with no zone count as one.
    #[n(1)]
    pub zones: Vec<Vec<NodeId>>,
    /// The nodes that devices must no longer accept.
    #[n(2)]
    pub retired: Retired,
}

/// Sorts eras from the earliest to the latest.
///
/// Their time decides, and their count only within a second. A restore from an old backup, with an
/// old copy of the operator's folder, counts from those.
pub fn era_rank(era: u64) -> u64 {
    era.rotate_right(crate::ERA_SHIFT)
}

/// The time of the restore that began `era`, or 0 if none did. It sorts as [`era_rank`] does, because
/// the count stands in for the milliseconds.
pub fn restored_ms(era: u64) -> u64 {
    u64::from(era as u32) * 1000 + (era >> crate::ERA_SHIFT)
}

/// The node that a certificate is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Certified {
    /// Its number.
    pub id: NodeId,
    /// The era of its cluster. The certificates of 0.2.0 name none.
    pub era: Option<u64>,
}

impl Certified {
    /// The DNS names that say so.
    pub fn names(self) -> impl Iterator<Item = String> {
        let era = self.era.map(|era| format!("era{era}.{TLS_SERVER_NAME}"));
        [format!("n{}.{TLS_SERVER_NAME}", self.id)].into_iter().chain(era)
    }

    /// Reads a certificate's DNS names. `None` if it is no node's.
    pub fn from_names<'a>(names: impl Iterator<Item = &'a str>) -> Option<Self> {
        let labels: Vec<_> = names
            .filter_map(|name| name.strip_suffix(TLS_SERVER_NAME)?.strip_suffix('.'))
            .collect();
        let id = labels.iter().find_map(|label| label.strip_prefix('n')?.parse().ok())?;
        let era = labels.iter().find_map(|label| label.strip_prefix("era")?.parse().ok());
        Some(Self { id, era })
    }
}

/// The nodes whose certificates no longer count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Retired {
    /// The cluster's era. A restore retires every node of an earlier one.
    #[n(0)]
    pub era: u64,
    /// The number of its first founder. Lower numbers are from before a restore.
    #[n(1)]
    pub below: NodeId,
    /// The nodes of this era that have been removed.
    #[n(2)]
    pub nodes: BTreeSet<NodeId>,
    /// If the first authority has been replaced, only this one's certificates count.
    #[n(3)]
    #[serde(default)]
    pub authority: Option<Successor>,
}

/// An authority that has replaced the one in the cluster's file. The later of two is the greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct Successor {
    /// How many came before it.
    #[n(0)]
    pub generation: u8,
    /// Its [`AuthorityKey`], as a link writes one.
    #[n(1)]
    pub key: String,
}

impl Retired {
    /// Adds what a node says. One that is behind, or from before a restore, takes nothing back.
    pub fn add(&mut self, mut heard: Self) {
        let authority = self.authority.take().max(heard.authority.take());
        if era_rank(heard.era) > era_rank(self.era) {
            *self = heard;
        } else if heard.era == self.era {
            self.below = self.below.max(heard.below);
            self.nodes.extend(heard.nodes);
        }
        self.authority = authority;
    }

    /// Whether `node` is among them. One of a later era is not, whatever its number.
    pub fn contains(&self, node: Certified) -> bool {
        match node.era {
            Some(era) if era != self.era => era_rank(era) < era_rank(self.era),
            _ => node.id < self.below || self.nodes.contains(&node.id),
        }
    }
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

    /// The key of its authority, unless that is damaged. The point ends a certificate's description of it.
    pub fn authority(&self) -> Option<AuthorityKey> {
        self.ca.parse().ok().or_else(|| {
            let cert = CertificateDer::from_pem_slice(self.ca.as_bytes()).ok()?;
            let anchor = webpki::anchor_from_trusted_cert(&cert).ok()?;
            anchor.subject_public_key_info.last_chunk().copied().map(AuthorityKey)
        })
    }

    /// Whether both are of one cluster.
    pub fn is_same_cluster(&self, other: &Self) -> bool {
        self.ca == other.ca || self.authority().is_some_and(|key| Some(key) == other.authority())
    }

    /// The front through which it reaches its nodes, if any.
    pub fn front(&self) -> Option<WebAddress> {
        self.nodes.first()?.front()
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
    fn a_node_is_retired_by_its_removal_or_by_a_restore() {
        let retired = Retired { era: 7, below: 4, nodes: [5].into(), authority: None };
        for (id, era, is_retired) in [
            (4, Some(7), false),
            (5, Some(7), true),
            (9, Some(0), true),
            (5, Some(8), false),
            (3, None, true),
            (4, None, false),
            (5, None, true),
        ] {
            let names: Vec<_> = Certified { id, era }.names().collect();
            let names = [TLS_SERVER_NAME].into_iter().chain(names.iter().map(String::as_str));
            let read = Certified::from_names(names).unwrap();
            assert_eq!((read, retired.contains(read)), (Certified { id, era }, is_retired));
        }
    }

    #[test]
    fn a_later_restore_retires_an_earlier_one_that_counted_more() {
        let (earlier, later) = (2 << crate::ERA_SHIFT | 100, 1 << crate::ERA_SHIFT | 200);
        let node = |era| Certified { id: 4, era: Some(era) };
        let mut retired = Retired { era: earlier, below: 7, ..Retired::default() };
        assert!(!retired.contains(node(later)));
        retired.add(Retired { era: later, below: 4, ..Retired::default() });
        assert!(retired.contains(node(earlier)) && !retired.contains(node(later)));
    }

    #[test]
    fn no_list_brings_a_replaced_authority_back() {
        let second = Some(Successor { generation: 2, key: "a".into() });
        let mut retired = Retired { authority: second.clone(), ..Retired::default() };
        for (era, authority) in [(0, None), (9, Some(Successor { generation: 1, key: "b".into() }))]
        {
            retired.add(Retired { era, authority, ..Retired::default() });
            assert_eq!((retired.era, &retired.authority), (era, &second));
        }
    }

    #[test]
    fn a_file_that_is_too_long_is_refused_without_being_read_whole() {
        let mut file = std::io::repeat(b' ').take(64 << 20);
        assert!(matches!(ClusterFile::read(&mut file), Err(ClusterFileError::TooLong)));
        assert!(file.limit() > 62 << 20);
    }
}
