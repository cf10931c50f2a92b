//! Who added an account to a group, which decides whether that is a request.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::ChatId;

use super::Chats;
use super::state::Access;
use crate::keys::Space;

impl Chats {
    /// Who added `account`, unless it has accepted the group or written there.
    pub(crate) fn added_by(
        &self,
        chat: &ChatId,
        account: &AccountId,
        kv: &Kv,
    ) -> Option<AccountId> {
        let prefix = Access::key(account, chat).get::<Access>(kv)?.later.preferences.added_by?;
        if self.is_answered(chat, account, kv) {
            return None;
        }
        // Only the start of that id is kept, but even a past member has a row.
        let (mut rest, _) = Space::Access.of(prefix).page(kv, None, 1).pop()?;
        let id = AccountId([&prefix[..], &rest.take::<24>()].concat().try_into().ok()?);
        (id != *account).then_some(id)
    }
}
