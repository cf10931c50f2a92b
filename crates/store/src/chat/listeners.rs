//! Who may hear an account's signals in a conversation.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::{ChatId, MAX_SIGNAL_MEMBERS};

use super::state::Access;
use super::{Chats, expelled};
use crate::Listeners;

impl Chats {
    pub(crate) fn member_accounts(&self, chat: &ChatId, kv: &Kv) -> Vec<AccountId> {
        self.circles
            .peek(chat, kv)
            .map(|member_list| member_list.sorted.to_vec())
            .unwrap_or_default()
    }

    pub(crate) fn listeners(&self, author: &AccountId, chat: &ChatId, kv: &Kv) -> Listeners {
        let accounts = self.others(author, chat, kv);
        let (seq, index) = self.logs.peek(chat, kv).map_or((0, 0), |log| (log.seq, log.index));
        Listeners { bars: self.bars.among(&accounts, index), accounts, seq }
    }

    pub(crate) fn heard_by(&self, reader: &AccountId, chat: &ChatId, kv: &Kv) -> Listeners {
        let accounts = self.others(reader, chat, kv);
        let seq = match accounts[..] {
            [other] if *chat == ChatId::direct(reader, &other) => Some(0),
            _ => Access::key(reader, chat).get::<Access>(kv).and_then(|it| it.joined_at()),
        };
        Listeners { accounts, bars: Vec::new(), seq: seq.unwrap_or(u64::MAX) }
    }

    fn others(&self, me: &AccountId, chat: &ChatId, kv: &Kv) -> Vec<AccountId> {
        let Some(member_list) = self.circles.peek(chat, kv) else { return Vec::new() };
        let muted = [member_list.screen.muted(), &expelled(chat, kv)].concat();
        if member_list.sorted.len() > MAX_SIGNAL_MEMBERS
            || !member_list.holds(me)
            || muted.contains(me)
        {
            return Vec::new();
        }
        member_list.sorted.iter().filter(|it| *it != me && !muted.contains(it)).copied().collect()
    }
}
