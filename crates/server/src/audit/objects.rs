//! The audit log in a ledger's store. Each line is an object, whose name is its hash.

use std::collections::BTreeSet;

use lanternpost_backup::{Op, Reply};
use lanternpost_crypto::Hash;

use super::{AuditLog, STANDING_PART};

/// A folder of such objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Folder {
    /// Every line.
    Log,
    /// Those that decide who counts, again. It is quick to list, however long the log is.
    Standing,
}

impl Folder {
    fn path(self) -> &'static str {
        match self {
            Self::Log => "audit/",
            Self::Standing => "standing/",
        }
    }

    /// The name of a line's object.
    pub fn name(self, id: Hash) -> String {
        format!("{}{}", self.path(), hex::encode(id.0))
    }

    /// Lists the lines.
    pub fn list(self) -> Op {
        Op::list(self.path(), "")
    }

    /// Fetches a line.
    pub fn get(self, id: Hash) -> Op {
        Op::Get { name: self.name(id) }
    }
}

/// Reads a listing.
pub fn ids_in(reply: &Reply) -> BTreeSet<Hash> {
    reply.names().into_iter().flatten().flat_map(hex::FromHex::from_hex).map(Hash).collect()
}

/// Reads what was fetched. `None` if the object is gone or damaged.
pub fn line_in(id: Hash, reply: Reply) -> Option<String> {
    let Reply::Object(bytes) = reply else { return None };
    String::from_utf8(bytes?.into()).ok().filter(|line| AuditLog::id(line) == id)
}

/// Stores a line in each folder that it belongs in, first in the log.
pub fn puts(line: &str) -> Vec<Op> {
    let standing = (AuditLog::part_of(line) == STANDING_PART).then_some(Folder::Standing);
    let put = |folder: Folder| Op::Put {
        name: folder.name(AuditLog::id(line)),
        bytes: line.to_owned().into(),
    };
    [Folder::Log].into_iter().chain(standing).map(put).collect()
}
