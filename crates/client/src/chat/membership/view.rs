//! What follows from a group's facts. It is stored, so that a send need not load them.

use lanternpost_crypto::Hash;
use lanternpost_group::{FactId, Signer, State};
use lanternpost_identity::AccountId;
use lanternpost_wire::{FactCursor, Member, Members};
use minicbor::{Decode, Encode};

#[derive(Default, Encode, Decode)]
pub struct GroupView {
    /// The first fact, once any is held.
    #[n(0)]
    pub root: Option<FactId>,
    /// What all the facts held reduce to, including those that the store has lost.
    #[n(1)]
    pub state: State,
    #[n(2)]
    pub listing: Listing,
    /// Whether the device and the store have yet to exchange facts. Nothing is sent until then.
    #[n(3)]
    pub is_behind: bool,
    /// Who last added this account, and whether it has left since by its own act.
    #[n(4)]
    pub added_by: Option<AccountId>,
    #[n(5)]
    pub has_quit: bool,
    /// The devices whose additions and appointments would be in doubt if they were out.
    #[n(6)]
    pub granters: Vec<Signer>,
    /// The latest authors of key records, each with the heads that it built on.
    #[n(7)]
    pub witnesses: Vec<(Signer, Vec<FactId>)>,
    /// The commitment to the title that is shown.
    #[n(8)]
    pub title: Option<Hash>,
    /// The user has asked to leave while the account was out, with the log read up to this `seq`.
    #[n(9)]
    pub stays_out_since: Option<u64>,
    /// The key records up to this `seq` are left to the backfill.
    #[n(10)]
    pub deferred_to: u64,
    /// Whether this account has been demoted since it was last added.
    #[n(11)]
    pub was_demoted: Option<bool>,
}

/// What the store's list of the facts says of its present log.
#[derive(Default, Encode, Decode)]
pub struct Listing {
    /// Changes each time that the list is read from its start.
    #[n(0)]
    pub number: u64,
    #[n(1)]
    pub cursor: FactCursor,
    #[n(2)]
    pub heads: Vec<FactId>,
    /// The `seq`s of the first fact, of the last, and of the last that calls for a new key.
    #[n(3)]
    pub first_seq: u64,
    #[n(4)]
    pub last_seq: u64,
    #[n(5)]
    pub changed_seq: u64,
    /// The `seq`s at which this account joined and left. A stay that an import continues begins at
    /// 0, and one that has not ended ends at `u64::MAX`.
    #[n(6)]
    pub stays: Vec<(u64, u64)>,
    /// Who has gone since the latest verified key record, by `seq`.
    #[n(7)]
    pub departures: Vec<(u64, AccountId)>,
}

impl GroupView {
    /// `None` until a fact is held.
    pub fn members(&self) -> Option<Members> {
        let admins = self.state.admins();
        let member = |account| Member { account, admin: admins.contains(&account) };
        Some(Members {
            origin: self.state.origin()?,
            list: self.state.members().map(member).collect(),
        })
    }

    /// Whether the store lists every fact that is held.
    pub fn is_listed(&self) -> bool {
        self.listing.heads == self.state.heads()
    }
}

impl Listing {
    pub fn restart(&mut self) {
        *self = Self { number: self.number + 1, ..Self::default() };
    }

    /// Whether the store counts this account as a member.
    pub fn is_in(&self) -> bool {
        self.stays.last().is_some_and(|stay| stay.1 == u64::MAX)
    }

    /// Whether an entry at `seq` that names `heads` tells of no further fact.
    pub fn covers(&self, seq: u64, heads: &[FactId]) -> bool {
        seq <= self.last_seq || heads == self.heads
    }
}
