//! The recovery shares that the account keeps for others, and those that it has given away.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_client::{AppRow, Error, Message};
use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use serde::{Deserialize, Serialize};

use super::{Index, PREFIX, table};
use crate::note::{HeldShare, Kept, Origin, place};

/// A real share takes under half of this.
const MAX_SEALED_BYTES: usize = 4096;
const READ_AT_ONCE: usize = 256;

/// No share that is held ever takes another's place, since a thief with a device of either account
/// can send one. Each has a row of its own, so that many of them burden nothing else.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shares {
    /// The latest that each keeper was given.
    pub given: BTreeMap<AccountId, GivenShare>,
    #[serde(skip)]
    unsaved: BTreeMap<Bytes, Held>,
}

/// A share that this account keeps for `owner`. Version 0.2 stated no origin.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Held {
    owner: AccountId,
    pub share: HeldShare,
    pub origin: Option<Origin>,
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
        if share.sealed.len() + share.from.len() <= MAX_SEALED_BYTES {
            let said = table::encode(&(owner, &share.from, share.at_ms, &share.sealed, origin));
            let key = key(&Hash::of("lanternpost 1 held share", &[&said]).0);
            self.unsaved.insert(key, Held { owner, share, origin });
        }
    }

    pub(super) fn give(&mut self, message: &Message, keeper: AccountId, origin: Option<Origin>) {
        if self.given.get(&keeper).is_none_or(|given| given.seq < message.seq) {
            self.given
                .insert(keeper, GivenShare { at_ms: message.at_ms, origin, seq: message.seq });
        }
    }

    pub(super) fn take_rows(&mut self) -> impl Iterator<Item = AppRow> + use<> {
        let unsaved = std::mem::take(&mut self.unsaved).into_iter();
        unsaved.map(|(key, held)| (key, Some(table::encode(&held))))
    }
}

impl Index {
    /// Every share that the account was ever given, oldest first.
    pub(crate) async fn held_shares(&self) -> Result<Vec<Held>, Error> {
        let (mut all, mut from) = (self.shares().unsaved.clone(), key(&[]));
        loop {
            let end = key(&[u8::MAX; 33]);
            let rows = table::scan(&self.device, from, end, false, READ_AT_ONCE).await?;
            let Some((last, _)) = rows.last() else { break };
            from = [last, &[0][..]].concat().into();
            for (key, value) in rows {
                all.insert(key, table::decode(&value)?);
            }
        }
        let mut all: Vec<_> = all.into_values().collect();
        all.sort_by_key(|held| (held.share.at_ms, held.share.seq));
        Ok(all)
    }
}

impl From<Held> for Kept {
    fn from(Held { owner, share, origin }: Held) -> Self {
        let share = HeldShare { seq: place(share.seq), ..share };
        match origin {
            Some(origin) => Self::Entrusted { owner, share, origin },
            None => Self::Share { owner, share },
        }
    }
}

fn key(rest: &[u8]) -> Bytes {
    [PREFIX, b" share/", rest].concat().into()
}
