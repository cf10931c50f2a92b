//! What an entry is checked against, and what comes of that.

use lanternpost_replica::Kv;
use lanternpost_wire::{Denial, Members, StaleReason};

use super::{NewFacts, Step};
use crate::chat::state::{Log, MemberList, Writer};

/// The conversation as an entry finds it.
pub(in crate::chat) struct AdmissionContext<'a> {
    /// All zeros before the first entry.
    pub log: &'a Log,
    pub member_list: Option<&'a MemberList>,
    pub writer: &'a Writer,
    /// The chain that a chain end names.
    pub target: Option<&'a Writer>,
    /// The facts that come with the entry.
    pub new: &'a NewFacts,
    pub kv: &'a Kv,
}

/// What an entry changes besides its log.
#[derive(Default)]
pub(in crate::chat) struct Effect {
    /// The members after it, unless it can't change them.
    pub members: Option<Members>,
    /// If it names a group's facts.
    pub step: Option<Box<Step>>,
}

pub(in crate::chat) enum Objection {
    Denied(Denial),
    Stale(StaleReason),
    /// A message that is under the latest key, which no longer fits the members.
    NeedsKey,
}

impl From<Denial> for Objection {
    fn from(denial: Denial) -> Self {
        Self::Denied(denial)
    }
}

impl From<StaleReason> for Objection {
    fn from(reason: StaleReason) -> Self {
        Self::Stale(reason)
    }
}

pub(in crate::chat) fn require(
    holds: bool,
    otherwise: impl Into<Objection>,
) -> Result<(), Objection> {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}
