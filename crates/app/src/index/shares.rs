//! The recovery shares that the account keeps for others, and those that it has given away.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_client::Message;
use lanternpost_identity::AccountId;
use serde::{Deserialize, Serialize};

use crate::note::{Kept, Origin, place};

/// The latest share between this account and each other one. Version 0.2 stated no origin.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shares {
    pub held: BTreeMap<AccountId, (HeldShare, Option<Origin>)>,
    pub given: BTreeMap<AccountId, GivenShare>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HeldShare {
    pub from: String,
    pub at_ms: u64,
    pub sealed: Bytes,
    seq: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GivenShare {
    pub at_ms: u64,
    pub origin: Option<Origin>,
    seq: u64,
}

impl Shares {
    pub(super) fn receive(&mut self, message: &Message, sealed: Bytes, origin: Option<Origin>) {
        let (from, at_ms, seq) = (message.from.clone(), message.at_ms, message.seq);
        self.hold(message.account, HeldShare { from, at_ms, sealed, seq }, origin);
    }

    pub(super) fn hold(&mut self, owner: AccountId, share: HeldShare, origin: Option<Origin>) {
        if self.held.get(&owner).is_none_or(|(held, _)| held.seq < share.seq) {
            self.held.insert(owner, (share, origin));
        }
    }

    pub(super) fn give(&mut self, message: &Message, keeper: AccountId, origin: Option<Origin>) {
        if self.given.get(&keeper).is_none_or(|given| given.seq < message.seq) {
            self.given
                .insert(keeper, GivenShare { at_ms: message.at_ms, origin, seq: message.seq });
        }
    }

    pub(super) fn kept(&self) -> impl Iterator<Item = Kept> {
        self.held.iter().map(|(&owner, (held, origin))| {
            let share = HeldShare { seq: place(held.seq), ..held.clone() };
            match *origin {
                Some(origin) => Kept::Entrusted { owner, share, origin },
                None => Kept::Share { owner, share },
            }
        })
    }
}
