//! What is asked of the store that holds a ledger.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_cbor as cbor;
use minicbor::{Decode, Encode};

/// One request. Names are paths of ASCII letters, digits and `-`, with `/` between their parts.
///
/// A request that has failed may still take effect, at any later time.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Op {
    /// Stores an object whole. Answered [`Reply::Stored`] once it is durable, and every later request sees it.
    #[n(0)]
    Put {
        /// It is never given another content.
        #[n(0)]
        name: String,
        /// The content.
        #[cbor(n(1), with = "cbor::bytes")]
        bytes: Bytes,
    },
    /// Answered [`Reply::Object`].
    #[n(1)]
    Get {
        /// The object.
        #[n(0)]
        name: String,
    },
    /// Answered [`Reply::Names`].
    #[n(2)]
    List {
        /// It ends in `/`, and has only objects below it.
        #[n(0)]
        folder: String,
        /// Only the names that sort after this, which does not repeat the folder. It may be empty.
        #[n(1)]
        after: String,
        /// A store may ignore this, as followers of 0.6.0 do.
        #[cbor(n(2), default)]
        extent: Extent,
    },
    /// Answered [`Reply::Object`], with those of its bytes that are in the range.
    #[n(3)]
    Read {
        /// The object.
        #[n(0)]
        name: String,
        /// The first byte.
        #[n(1)]
        start: u64,
        /// The byte after the last. It is above `start`.
        #[n(2)]
        end: u64,
    },
    /// Answered [`Reply::Names`], with only the name that sorts first.
    #[n(4)]
    First {
        /// It ends in `/`.
        #[n(0)]
        folder: String,
    },
    /// Answered [`Reply::Stored`], whether or not the object was there. No ledger is asked this.
    #[n(5)]
    Delete {
        /// It is never needed again, since the request may be repeated at any later time.
        #[n(0)]
        name: String,
    },
}

/// The fewest names in a listing that has stopped early.
pub(crate) const PAGE_NAMES: usize = 1_000;

/// What a listing may leave out, so that its time does not grow with its folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub enum Extent {
    /// Nothing.
    #[default]
    #[n(0)]
    All,
    /// The names after the first [few](Extent::enough). They are the numbers of records.
    #[n(1)]
    Page,
    /// The same, and the asker expects so many. The store may [confirm that by name](crate::Expectation).
    #[n(2)]
    Expected(#[n(0)] u64),
}

impl Extent {
    /// After how many names the listing may stop.
    pub fn enough(self) -> usize {
        match self {
            Self::All => usize::MAX,
            Self::Page => PAGE_NAMES,
            Self::Expected(count) => PAGE_NAMES.saturating_add(count as usize),
        }
    }
}

impl Op {
    /// Lists all the names in `folder` that sort `after` that one.
    pub fn list(folder: impl Into<String>, after: impl Into<String>) -> Self {
        Self::List { folder: folder.into(), after: after.into(), extent: Extent::All }
    }
}

/// The answer to an [`Op`].
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Reply {
    /// The object is durable, or its deletion.
    #[n(0)]
    Stored,
    /// The content, if there is such an object.
    #[n(1)]
    Object(#[cbor(n(0), with = "cbor::bytes")] Option<Bytes>),
    /// The names, without their folder, in any order. A folder that does not exist has none.
    #[n(2)]
    Names(#[n(0)] Vec<String>),
}

impl Reply {
    /// Those of a listing.
    pub fn names(&self) -> Option<impl Iterator<Item = &str>> {
        let Self::Names(names) = self else { return None };
        Some(names.iter().map(String::as_str))
    }
}

/// A store in memory, which shows what any other must do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStore(pub BTreeMap<String, Bytes>);

impl MemoryStore {
    /// Carries a request out.
    pub fn run(&mut self, op: &Op) -> Reply {
        match op {
            Op::Put { name, bytes } => {
                self.0.insert(name.clone(), bytes.clone());
                Reply::Stored
            }
            Op::Delete { name } => {
                self.0.remove(name);
                Reply::Stored
            }
            Op::Get { name } => Reply::Object(self.0.get(name).cloned()),
            Op::Read { name, start, end } => Reply::Object(self.0.get(name).map(|object| {
                let [start, end] = [start, end].map(|it| object.len().min(*it as usize));
                object.slice(start..end)
            })),
            Op::First { folder } => {
                let first = self.0.range(folder.clone()..).next();
                let first = first.and_then(|(name, _)| name.strip_prefix(folder.as_str()));
                Reply::Names(first.into_iter().map(Into::into).collect())
            }
            Op::List { folder, after, extent } => {
                let names = self.0.range(format!("{folder}{after}")..);
                let names = names.map_while(|(name, _)| name.strip_prefix(folder.as_str()));
                let names = names.filter(|name| name != after).take(extent.enough());
                Reply::Names(names.map(Into::into).collect())
            }
        }
    }
}
