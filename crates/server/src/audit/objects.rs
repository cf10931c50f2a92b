//! The audit log in a ledger's store. Each line is an object, whose name is its hash.

use std::collections::BTreeSet;

use lanternpost_backup::{Op, Reply};
use lanternpost_crypto::Hash;

use super::AuditLog;

const FOLDER: &str = "audit/";

fn name(id: Hash) -> String {
    format!("{FOLDER}{}", hex::encode(id.0))
}

/// Lists the lines.
pub fn list() -> Op {
    Op::List { folder: FOLDER.into(), after: String::new() }
}

/// Reads the answer to that.
pub fn ids_in(reply: &Reply) -> BTreeSet<Hash> {
    reply.names().into_iter().flatten().flat_map(hex::FromHex::from_hex).map(Hash).collect()
}

/// Fetches a line.
pub fn get(id: Hash) -> Op {
    Op::Get { name: name(id) }
}

/// Reads the answer to that. `None` if the object is gone or damaged.
pub fn line_in(id: Hash, reply: Reply) -> Option<String> {
    let Reply::Object(bytes) = reply else { return None };
    String::from_utf8(bytes?.into()).ok().filter(|line| AuditLog::id(line) == id)
}

/// Stores a line.
pub fn put(line: &str) -> Op {
    Op::Put { name: name(AuditLog::id(line)), bytes: line.to_owned().into() }
}
