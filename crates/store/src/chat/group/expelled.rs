//! Members that are barred while the change that puts them out waits for the ledger.
//!
//! What such a member may read ends at once. It stays seated, so that the key stays good for the others.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::ChatId;

use crate::chat::Chats;
use crate::chat::state::{Access, expelled};
use crate::keys::Space;

impl Chats {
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
