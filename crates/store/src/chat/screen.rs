//! Which members of a conversation have answered it, or want none of it.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::{ChatId, Stance, account_prefix};
use serde::{Deserialize, Serialize};

use crate::debt::Debt;
use crate::keys::{Key, Space};

/// The latest stance of `account` on `other` that the conversation has been told of.
pub(super) fn stance_key(account: &AccountId, chat: &ChatId, other: &AccountId) -> Key {
    Space::Stance.of(account).and(chat).and(other)
}

pub(super) fn blocks(account: &AccountId, chat: &ChatId, other: &AccountId, kv: &Kv) -> bool {
    matches!(stance_key(account, chat, other).get::<(Stance, u64)>(kv), Some((Stance::Blocked, _)))
}

/// The part of an [`Access`] that its account decides.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Preferences {
    pub(super) is_accepted: bool,
    /// Who last added it. Anyone can ask its leave to do so, but only the conversation knows who did.
    pub(super) added_by: Option<[u8; 8]>,
    /// While it is muted, the shard's index up to which the account's devices still hear of it.
    /// That keeps the account's own messages on all of them.
    pub muted_at: Option<u64>,
}

impl Preferences {
    /// A group starts anew each time, since whoever adds the account now may be welcome.
    pub fn join_group(
        &mut self,
        (account, chat): (&AccountId, &ChatId),
        by: &AccountId,
        screen: &Screen,
        kv: &Kv,
    ) {
        let is_muted = !self.is_accepted && screen.is_alone(by) && blocks(account, chat, by, kv);
        (self.added_by, self.muted_at) = (Some(account_prefix(by)), is_muted.then_some(0));
    }
}

/// What the members' wishes mean for each new entry.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Screen {
    pub(super) muted: Vec<AccountId>,
    /// The founder and what it has written, until another member accepts or writes a message.
    pub(super) unanswered: Option<(AccountId, Debt)>,
}

impl Screen {
    pub fn muted(&self) -> &[AccountId] {
        &self.muted
    }

    pub fn founded_by(founder: AccountId) -> Self {
        Self { muted: Vec::new(), unanswered: Some((founder, Debt::default())) }
    }

    /// Whether `account` founded the conversation, and no one has answered.
    pub(super) fn is_alone(&self, account: &AccountId) -> bool {
        self.unanswered.is_some_and(|(founder, _)| founder == *account)
    }

    /// Takes the wishes of an account that joins, or that has changed them.
    pub fn heed(&mut self, account: &AccountId, preferences: Preferences) {
        self.muted.retain(|other| other != account);
        self.muted.extend(preferences.muted_at.map(|_| *account));
        self.unanswered.take_if(|(founder, _)| preferences.is_accepted && founder != account);
    }
}
