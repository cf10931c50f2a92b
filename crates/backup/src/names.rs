//! Where each object is, and how its content is checked. A name has only one possible content.
//!
//! | Name | Content |
//! |---|---|
//! | `LEDGER/SHARD/claims/CLAIM` | Nothing |
//! | `LEDGER/SHARD/bases/CLAIM` | The history that the claimant took over |
//! | `LEDGER/SHARD/records/CLAIM/NUMBER` | Rows, which only the store can read |
//! | `LEDGER/SHARD/claims/retired` | Nothing |
//! | `marks/LEDGER-MARK` | Nothing, or the place of the ledger that has taken over |
//!
//! A base or a record begins with a hash of its name and the rest.

use bytes::Bytes;
use lanternpost_crypto::Hash;

use crate::{Claim, Extent, Halt, LedgerId, Op};

const MARKS: &str = "marks/";
/// It sorts after every claim, so each listing of those has it.
pub(crate) const RETIRED_NOTICE: &str = "retired";

/// One shard's part of a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chain {
    /// The ledger.
    pub ledger: LedgerId,
    /// The shard.
    pub shard: u16,
}

impl Chain {
    /// The folder of the whole ledger.
    pub fn top(self) -> String {
        format!("{:016x}", self.ledger)
    }

    fn folder(self, kind: &str) -> String {
        format!("{}/{:05}/{kind}/", self.top(), self.shard)
    }

    pub(crate) fn put_claim(self, claim: Claim) -> Op {
        Op::Put { name: format!("{}{claim}", self.folder("claims")), bytes: Bytes::new() }
    }

    /// Tells a shard which still writes here that the ledger is about to be [retired](Mark::Retired).
    pub fn put_notice(self) -> Op {
        Op::Put { name: format!("{}{RETIRED_NOTICE}", self.folder("claims")), bytes: Bytes::new() }
    }

    /// Those whose count is at least that of `from`.
    pub fn list_claims(self, from: Option<Claim>) -> Op {
        let after = from.map(Claim::count_name).unwrap_or_default();
        Op::list(self.folder("claims"), after)
    }

    pub(crate) fn base(self, claim: Claim) -> String {
        format!("{}{claim}", self.folder("bases"))
    }

    pub(crate) fn list_bases(self) -> Op {
        Op::list(self.folder("bases"), "")
    }

    pub(crate) fn record(self, claim: Claim, number: u64) -> String {
        format!("{}{claim}/{}", self.folder("records"), number_name(number))
    }

    /// A page of those from the number `from` on, which the asker may expect to stop before an `end`.
    pub(crate) fn list_records(self, claim: Claim, from: u64, end: Option<u64>) -> Op {
        let after = from.checked_sub(1).map(number_name).unwrap_or_default();
        let extent = end.map_or(Extent::Page, |end| Extent::Expected(end.saturating_sub(from)));
        Op::List { folder: format!("{}{claim}/", self.folder("records")), after, extent }
    }
}

/// Stores an empty object, which shows that a store takes the writes of `node`. Each has its own, since
/// some stores limit how often one object is written.
pub fn probe(node: u16) -> Op {
    Op::Put { name: format!("probe-{node}"), bytes: Bytes::new() }
}

pub(crate) fn number_name(number: u64) -> String {
    format!("{number:016x}")
}

pub(crate) fn parse_number(name: &str) -> Option<u64> {
    u64::from_str_radix(name, 16).ok().filter(|_| name.len() == 16)
}

fn checksum(name: &str, content: &[u8]) -> Hash {
    Hash::of("lanternpost 6 ledger object", &[name.as_bytes(), content])
}

/// What is stored under `name`, for [`check`] to read.
pub fn with_checksum(name: &str, content: &[u8]) -> Bytes {
    [&checksum(name, content).0, content].concat().into()
}

pub(crate) fn put_checked(name: String, content: &[u8]) -> Op {
    Op::Put { bytes: with_checksum(&name, content), name }
}

/// The content of an object that must exist.
pub fn check(name: &str, object: Option<Bytes>) -> Result<Bytes, Halt> {
    let object = object.ok_or(Halt::Damaged)?;
    let (hash, content) = object.split_first_chunk().ok_or(Halt::Damaged)?;
    (checksum(name, content) == Hash(*hash)).then(|| object.slice_ref(content)).ok_or(Halt::Damaged)
}

/// Whether a stored object is as it was written. Claims and marks have no content to check.
pub fn is_sound(name: &str, object: Bytes) -> bool {
    let has_hash = matches!(name.split('/').nth(2), Some("bases" | "records"));
    !has_hash || check(name, Some(object)).is_ok()
}

/// The name of the record that is stored before this one, if it is a record and not the first.
pub fn record_before(name: &str) -> Option<String> {
    let (folder, number) = name.rsplit_once('/').filter(|it| it.0.contains("/records/"))?;
    Some(format!("{folder}/{}", number_name(parse_number(number)?.checked_sub(1)?)))
}

/// Something that is said of a whole ledger, and never taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// A shard has opened it.
    Begun,
    /// It has all of this shard's rows, and the shard was in no quarantine.
    Whole(u16),
    /// The restore that begins this era has been founded, and goes on without it.
    Ended(u64),
    /// The operator has given it up, or these objects are a copy, in which a claim stops no one.
    Retired,
    /// This ledger has taken over from it. The object says where that is.
    Next(LedgerId),
    /// A shard has begun a backup beside it.
    BackedUp {
        /// That in which the shard serves.
        era: u64,
        /// The shard.
        shard: u16,
    },
    /// A node has been removed from the cluster.
    Removed {
        /// That of the cluster's founding. A restored cluster may give the number out again.
        era: u64,
        /// Its number.
        node: u16,
    },
}

impl Mark {
    /// Stores the mark.
    pub fn put(self, ledger: LedgerId) -> Op {
        Op::Put { name: self.name(ledger), bytes: Bytes::new() }
    }

    /// Stores it with a content, which [`check`] reads back.
    pub fn put_with(self, ledger: LedgerId, content: &[u8]) -> Op {
        put_checked(self.name(ledger), content)
    }

    /// Its object.
    pub fn name(self, ledger: LedgerId) -> String {
        let mark = match self {
            Self::Begun => "begun".into(),
            Self::Whole(shard) => format!("whole-{shard}"),
            Self::Ended(era) => format!("ended-{era}"),
            Self::Retired => "retired".into(),
            Self::Next(next) => format!("next-{next:016x}"),
            Self::BackedUp { era, shard } => format!("backup-{era}-{shard}"),
            Self::Removed { era, node } => format!("removed-{era}-{node}"),
        };
        format!("{MARKS}{ledger:016x}-{mark}")
    }

    /// Lists those of every ledger in the store.
    pub fn list() -> Op {
        Op::list(MARKS, "")
    }

    pub(crate) fn parse(name: &str) -> Option<(LedgerId, Self)> {
        let (ledger, mark) = name.split_once('-')?;
        let mark = match mark.split_once('-').unwrap_or((mark, "")) {
            ("begun", "") => Self::Begun,
            ("whole", shard) => Self::Whole(shard.parse().ok()?),
            ("ended", era) => Self::Ended(era.parse().ok()?),
            ("retired", "") => Self::Retired,
            ("next", next) => Self::Next(parse_number(next)?),
            ("backup", rest) => {
                let (era, shard) = rest.split_once('-')?;
                Self::BackedUp { era: era.parse().ok()?, shard: shard.parse().ok()? }
            }
            ("removed", rest) => {
                let (era, node) = rest.split_once('-')?;
                Self::Removed { era: era.parse().ok()?, node: node.parse().ok()? }
            }
            _ => return None,
        };
        Some((parse_number(ledger)?, mark))
    }
}
