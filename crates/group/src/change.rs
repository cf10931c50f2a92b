//! What a fact says.

use std::slice;

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_wire::{Closing, cbor};
use minicbor::{Decode, Encode};

/// One change to a group.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Change {
    /// A group's first fact. No one signs it, since the group's id proves it.
    #[n(0)]
    Create {
        /// The only member, and the admin.
        #[n(0)]
        creator: AccountId,
        /// Chosen by the creator.
        #[cbor(n(1), with = "cbor::bytes")]
        nonce: [u8; 16],
    },
    /// The first fact of a group that version 0.2.0 or 0.3.0 wrote. No one signs it, since the
    /// group's old key records prove it.
    #[n(1)]
    Import {
        /// The account that the group's id names.
        #[n(0)]
        creator: AccountId,
        /// Chosen by the creator.
        #[cbor(n(1), with = "cbor::bytes")]
        nonce: [u8; 16],
        /// Longest-standing first.
        #[n(2)]
        members: Vec<AccountId>,
        /// One of them.
        #[n(3)]
        admin: AccountId,
    },
    /// Makes accounts members. Naming a member overrides a lost removal.
    #[n(2)]
    Add(#[n(0)] Vec<AccountId>),
    /// Puts accounts out. Naming an account that is out overrides a lost addition.
    #[n(3)]
    Remove(#[n(0)] Vec<AccountId>),
    /// Takes the signer's account out.
    #[n(4)]
    Leave,
    /// Makes a member an admin.
    #[n(5)]
    Appoint(#[n(0)] AccountId),
    /// Makes an admin an ordinary member.
    #[n(6)]
    Demote(#[n(0)] AccountId),
    /// Gives the group the title with this [commitment](crate::Title::commitment).
    #[n(7)]
    Rename(#[n(0)] Hash),
    /// Takes out an account that the operator has closed. No device signs it.
    #[n(8)]
    Close(#[n(0)] Closing),
}

impl Change {
    /// The accounts that it names.
    pub fn targets(&self) -> &[AccountId] {
        match self {
            Self::Import { members: all, .. } | Self::Add(all) | Self::Remove(all) => all,
            Self::Create { creator: one, .. }
            | Self::Appoint(one)
            | Self::Demote(one)
            | Self::Close(Closing { account: one, .. }) => slice::from_ref(one),
            Self::Leave | Self::Rename(_) => &[],
        }
    }

    /// The accounts that it would make members.
    pub fn joiners(&self) -> &[AccountId] {
        if self.is_root() || matches!(self, Self::Add(_)) { self.targets() } else { &[] }
    }

    /// Whether it takes accounts out.
    pub fn is_departure(&self) -> bool {
        matches!(self, Self::Remove(_) | Self::Leave | Self::Close(_))
    }

    /// Whether it begins a group.
    pub fn is_root(&self) -> bool {
        matches!(self, Self::Create { .. } | Self::Import { .. })
    }
}
