//! Epochs that a conversation's entries name, and that the store has not supplied when asked.
//!
//! A loss can take an account's latest facts and leave what was written under them. Those may never
//! return, so the conversation goes on without them, and is read again if they do.

use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::ChatId;

use super::facts::{self, Author, AuthorStatus};
use super::tables::Table;
use crate::Ctx;
use crate::storage::{Db, Key};

fn key(chat: ChatId, account: AccountId, epoch: EpochId) -> Key {
    Table::LostEpochs.key().bytes(&account.0).bytes(&epoch.0).bytes(&chat.0)
}

/// `hides_text` if a message shows as a placeholder for want of it.
pub fn note(db: &mut Db, chat: ChatId, (account, epoch): (AccountId, EpochId), hides_text: bool) {
    if hides_text || !contains(db, chat, account, epoch) {
        db.put(key(chat, account, epoch), &(epoch, chat, hides_text));
    }
}

pub fn contains(db: &Db, chat: ChatId, account: AccountId, epoch: EpochId) -> bool {
    db.get::<()>(&key(chat, account, epoch)).is_some()
}

/// As [`Author::status`]. A device that the facts do show is judged without its epoch, once the wait
/// for that `is_futile`.
pub fn status(cx: &mut Ctx, chat: ChatId, author: &Author, is_futile: bool) -> AuthorStatus {
    let &Author { account, device, epoch } = author;
    match author.status(cx) {
        AuthorStatus::Unknown if is_futile || contains(&cx.db, chat, account, epoch) => {
            let status = facts::device_status(cx, account, device);
            if status != AuthorStatus::Unknown {
                note(&mut cx.db, chat, (account, epoch), false);
            }
            status
        }
        status => status,
    }
}

/// Forgets the epochs of `account` that have come after all, and gives the conversations in which
/// messages can now be opened.
pub fn take_returned(cx: &mut Ctx, account: AccountId) -> Vec<ChatId> {
    let (prefix, mut chats) = (Table::LostEpochs.key().bytes(&account.0), Vec::new());
    for (_, (epoch, chat, hides_text)) in cx.db.scan::<(_, _, bool)>(&prefix, &[], usize::MAX) {
        if facts::journal(cx, account).is_some_and(|it| it.contains(epoch)) {
            cx.db.delete(key(chat, account, epoch));
            chats.extend(hides_text.then_some(chat));
        }
    }
    chats
}
