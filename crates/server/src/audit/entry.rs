//! One line of the audit log, which is JSON.

use anyhow::Result;
use lanternpost_crypto::{Hash, OperatorKey};
use lanternpost_replica::NodeId;
use lanternpost_wire::AuthorityKey;
use serde::{Deserialize, Serialize};

use super::Setting;
use crate::pki::Credentials;

/// What a line says. Only an act rests on a node's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// An operator has asked something of a node.
    Act(Act),
    /// An operator's certificates, her own first, each in hexadecimal DER.
    Operator(Vec<String>),
    /// A key no longer counts.
    Revocation(Revocation),
    /// A setting has a new value. From version 7.
    Setting(Setting),
}

/// What a node writes before it obeys. The order may still have failed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Act {
    /// The node's Unix time.
    pub at_ms: u64,
    /// The name in the caller's certificate.
    pub operator: String,
    /// The order, in words.
    pub act: String,
    /// The node's name.
    pub node: String,
}

/// Whose key is revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Revoked {
    /// The operator with this public key.
    Operator(String),
    /// A node, with the era of its cluster's founding, since a restore may give its number out again.
    Node(u64, NodeId),
}

/// An operator's signed word, which no node can forge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// Whose key is revoked.
    pub revoked: Revoked,
    /// The signer's public key.
    pub by: String,
    signature: String,
}

impl Entry {
    /// `None` if the line is damaged, or a later release wrote it.
    pub fn parse(line: &str) -> Option<Self> {
        serde_json::from_str(line).ok()
    }

    /// Its line, with no line break.
    pub fn line(&self) -> String {
        serde_json::to_string(self).expect("an entry serialises to memory")
    }

    /// Lists the holder of these certificates.
    pub fn operator(chain: &[impl AsRef<[u8]>]) -> Self {
        Self::Operator(chain.iter().map(hex::encode).collect())
    }
}

impl Revocation {
    /// Signs one.
    pub fn new(revoked: Revoked, signer: &Credentials) -> Result<Self> {
        let signature = hex::encode(signer.sign(&digest(&revoked))?);
        Ok(Self { revoked, by: signer.public_key()?.to_string(), signature })
    }

    pub(super) fn is_signed_by(&self, key: AuthorityKey) -> bool {
        hex::decode(&self.signature)
            .is_ok_and(|it| OperatorKey::P256(key.0).verify(&digest(&self.revoked), &it))
    }
}

fn digest(revoked: &Revoked) -> Hash {
    Hash::of("lanternpost 6 revocation", &[&lanternpost_wire::to_bytes(revoked)])
}

/// What an operator signs for these [bytes](lanternpost_replica::Admin::signed_bytes).
pub fn change_digest(bytes: &[u8]) -> Hash {
    Hash::of("lanternpost 6 change of nodes", &[bytes])
}

/// Enough of a public key to tell it from others by eye.
pub fn fingerprint(key: &str) -> String {
    hex::encode(&Hash::of("lanternpost 6 key's fingerprint", &[key.as_bytes()]).0[..6])
}

/// Escapes whatever would move a terminal's cursor, or hide or reorder text.
pub fn printable(text: &str) -> String {
    let escape = |c: char| match c {
        '"' | '\'' | '\\' => c.to_string(),
        _ => c.escape_debug().to_string(),
    };
    text.chars().map(escape).collect()
}
