//! Who is in a conversation after each signed change. The store and devices share this rule.

use std::collections::BTreeSet;

use lanternpost_identity::AccountId;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{ChatId, Denial, KeyRecord, Origin, RosterEntry, limits::MAX_GROUP_ACCOUNTS};

/// An account in a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Member {
    /// The account.
    #[n(0)]
    pub account: AccountId,
    /// Whether it may add and remove members.
    #[n(1)]
    pub admin: bool,
}

/// A conversation's members, longest-standing first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Members {
    /// The kind of conversation.
    #[n(0)]
    pub origin: Origin,
    /// The accounts.
    #[n(1)]
    pub list: Vec<Member>,
}

impl Members {
    /// The members that `record` states, once its origin is seen to match `chat`. A joiner starts
    /// from this; everyone else uses [`Members::after_key`].
    pub fn stated(chat: &ChatId, record: &KeyRecord) -> Result<Self, Denial> {
        if record.roster.len() > MAX_GROUP_ACCOUNTS {
            return Err(Denial::GroupFull);
        }
        let id = match (&record.origin, record.roster.as_slice()) {
            (Origin::Direct, [only]) => ChatId::direct(&only.account, &only.account),
            (Origin::Direct, [a, b]) => ChatId::direct(&a.account, &b.account),
            (Origin::Direct, _) => return Err(Denial::BadRoster),
            (Origin::Group { creator, nonce }, _) => ChatId::group(creator, nonce),
        };
        let distinct: BTreeSet<_> = record.roster.iter().map(|seat| seat.account).collect();
        if id != *chat || distinct.len() != record.roster.len() {
            return Err(Denial::BadRoster);
        }
        let member = |seat: &RosterEntry| Member { account: seat.account, admin: seat.admin };
        Ok(Self { origin: record.origin, list: record.roster.iter().map(member).collect() })
    }

    /// The members after `author` writes `record`, if it may. `before` is `None` for generation 1.
    pub fn after_key(
        before: Option<&Self>,
        chat: &ChatId,
        author: &AccountId,
        record: &KeyRecord,
    ) -> Result<Self, Denial> {
        let stated = Self::stated(chat, record)?;
        let expected = match before {
            None if record.removed.is_empty() => {
                Self::founded(record.origin, author, &record.added)?
            }
            None => return Err(Denial::BadRoster),
            Some(before) => before.changed(author, &record.added, &record.removed)?,
        };
        if stated == expected { Ok(stated) } else { Err(Denial::BadRoster) }
    }

    /// The members of a new conversation: `accounts`, in that order, which include `author`.
    pub fn founded(
        origin: Origin,
        author: &AccountId,
        accounts: &[AccountId],
    ) -> Result<Self, Denial> {
        let admin = match &origin {
            Origin::Direct => None,
            Origin::Group { creator, .. } => Some(creator),
        };
        if !accounts.contains(author) || admin.is_some_and(|creator| creator != author) {
            return Err(Denial::NotInChat);
        }
        let member =
            |account: &AccountId| Member { account: *account, admin: admin == Some(account) };
        Ok(Self { origin, list: accounts.iter().map(member).collect() })
    }

    /// The members after `author` adds and removes these. With neither, any member may.
    pub fn changed(
        &self,
        author: &AccountId,
        added: &[AccountId],
        removed: &[AccountId],
    ) -> Result<Self, Denial> {
        let by = self.get(author).ok_or(Denial::NotInChat)?;
        if added.is_empty() && removed.is_empty() {
            return Ok(self.clone());
        }
        if !by.admin || self.origin == Origin::Direct {
            return Err(Denial::NotAdmin);
        }
        let present: BTreeSet<_> = self.list.iter().map(|member| &member.account).collect();
        let removed: BTreeSet<_> = removed.iter().collect();
        if removed.contains(author)
            || !removed.is_subset(&present)
            || added.iter().any(|account| present.contains(account))
        {
            return Err(Denial::BadRoster);
        }
        let stay = self.list.iter().filter(|member| !removed.contains(&member.account)).copied();
        let join = added.iter().map(|&account| Member { account, admin: false });
        let list: Vec<_> = stay.chain(join).collect();
        if list.len() > MAX_GROUP_ACCOUNTS {
            return Err(Denial::GroupFull);
        }
        Ok(Self { origin: self.origin, list })
    }

    /// The members after `author` leaves. If no admin is left, the longest-standing becomes one.
    pub fn after_leave(&self, author: &AccountId) -> Result<Self, Denial> {
        if self.origin == Origin::Direct {
            return Err(Denial::NotAGroup);
        }
        self.get(author).ok_or(Denial::NotInChat)?;
        let mut after = self.clone();
        after.list.retain(|member| member.account != *author);
        if !after.list.iter().any(|member| member.admin)
            && let Some(senior) = after.list.first_mut()
        {
            senior.admin = true;
        }
        Ok(after)
    }

    /// The member with this account.
    pub fn get(&self, account: &AccountId) -> Option<&Member> {
        self.list.iter().find(|member| member.account == *account)
    }
}
