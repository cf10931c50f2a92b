//! Members that are barred while the change that puts them out waits for the ledger.
//!
//! What such a member may read ends at once. It stays seated, so that the key stays good for the others.

use std::sync::Arc;

use lanternpost_group::{Fact, FactId};
use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::ChatId;

use crate::chat::Chats;
use crate::chat::state::{Access, expelled};
use crate::keys::Space;

/// Those of `readers` to whom a new entry is pushed. Every entry's audience comes from here.
pub(in crate::chat) fn audience(
    readers: Arc<[AccountId]>,
    barred: &[AccountId],
) -> Arc<[AccountId]> {
    match barred {
        [] => readers,
        _ => readers.iter().filter(|it| !barred.contains(it)).copied().collect(),
    }
}

impl Chats {
    /// The members whom the `facts` of a bar would put out today. There are none if the request has
    /// ended: one of its targets has another seat than those that it was meant for, or its author has
    /// lost the right.
    pub(crate) fn still_due(
        &self,
        chat: &ChatId,
        facts: &[Fact],
        seats: &[FactId],
        kv: &Kv,
    ) -> Vec<AccountId> {
        let (state, mut going) = (super::group_state(chat, kv), self.member_accounts(chat, kv));
        going.retain(|account| facts.iter().any(|it| it.losers().contains(account)));
        let is_allowed = |fact: &Fact| {
            fact.author().is_none_or(|by| {
                state.heads().is_empty() || state.check(&by, fact.change()).is_ok()
            })
        };
        let is_meant = |it| state.seated_by(it).is_none_or(|seat| seats.contains(&seat));
        if facts.iter().all(is_allowed) && going.iter().all(is_meant) { going } else { Vec::new() }
    }

    /// Makes `barred` the group's barred members. One of the others that is still seated reads on as if
    /// it had never been barred. One that has gone is shown the last entry, which says so.
    pub(crate) fn set_expelled(&mut self, chat: &ChatId, barred: &[AccountId], kv: &mut Kv) {
        let (before, members) = (expelled(chat, kv), self.member_accounts(chat, kv));
        let Some(log) = self.logs.load(chat, kv).map(|log| **log) else { return };
        for account in barred.iter().filter(|it| !before.contains(it)) {
            Access::edit(account, chat, kv, |access, _| access.leave(&log));
        }
        for account in before.iter().filter(|it| !barred.contains(it)) {
            Access::edit(account, chat, kv, |access, _| {
                if members.contains(account) || access.left_at() >= Some(log.seq - 1) {
                    access.resume();
                } else {
                    access.join(&log);
                }
                if !members.contains(account) {
                    access.leave(&log);
                }
            });
        }
        match barred {
            [] => Space::Expelled.of(chat).delete(kv),
            _ => Space::Expelled.of(chat).put(kv, &barred),
        }
    }
}
