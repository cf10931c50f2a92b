//! Whether the account that added this one to a group was its admin (D1).
//!
//! A group's id names its creator, who is its admin until it leaves. So anyone else must show, for
//! each admin before it, a roster that this admin signed, its leaving, and the leaving of everyone
//! who stood before the next admin in that roster.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::AccountId;
use lanternpost_wire::{Body, ChatId, End, Entry, Filter, Members, Origin, Page, Read, Seat};

use super::Chats;
use super::facts::{Author, Standing};
use super::generation::Generation;
use super::held::Wait;
use super::intake::vouched;
use crate::Ctx;

/// A longer line is not followed.
const MAX_WITNESSES: usize = 1 << 16;

/// A line of admins, as far as it has been read. It holds if its witnesses are who they say.
#[derive(Default)]
pub(super) struct Succession {
    /// As the last admin stated them.
    members: Option<Members>,
    generation: u64,
    /// Those of them who have left since.
    left: BTreeMap<AccountId, Author>,
    /// The authors of the entries that the line rests on.
    witnesses: BTreeSet<Author>,
}

impl Succession {
    /// Takes the next entry, if it continues the line.
    fn push(&mut self, entry: &Entry) {
        match &entry.body {
            Body::Key(record) if record.generation > self.generation => {
                if self.witnesses.len() < MAX_WITNESSES
                    && let Ok(stated) = Members::stated(&entry.chat, record)
                    && let Some(leavers) = self.leavers_before(record.origin, entry.account)
                {
                    self.witnesses.extend(leavers.into_iter().chain([Author::of(entry)]));
                    (self.members, self.generation) = (Some(stated), record.generation);
                    self.left.clear();
                }
            }
            Body::Leave if self.members.iter().any(|it| it.get(&entry.account).is_some()) => {
                self.left.insert(entry.account, Author::of(entry));
            }
            _ => {}
        }
    }

    /// The leavings that make `heir` the admin, if they have all come.
    fn leavers_before(&self, origin: Origin, heir: AccountId) -> Option<Vec<Author>> {
        let Some(Members { list, .. }) = &self.members else {
            return is_creator(origin, heir).then(Vec::new);
        };
        let place = list.iter().position(|member| member.account == heir)?;
        if list[place].admin {
            return Some(Vec::new());
        }
        let ahead = list.iter().enumerate().filter(|(at, member)| *at < place || member.admin);
        ahead.map(|(_, member)| self.left.get(&member.account).copied()).collect()
    }
}

fn is_creator(origin: Origin, account: AccountId) -> bool {
    matches!(origin, Origin::Group { creator, .. } if creator == account)
}

impl Chats {
    /// Stops unless `author` was the admin of the group before `generation`.
    pub(super) fn check_succession(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        (origin, generation): (Origin, u64),
        author: AccountId,
    ) -> Result<(), Wait> {
        // An admin of the verified roster has been traced back to the creator already.
        let is_its_seat = |seat: &Seat| seat.admin && seat.account == author;
        if is_creator(origin, author)
            || self.rosters.get(&cx.db, chat).seats.iter().any(is_its_seat)
        {
            return Ok(());
        }
        let line = self.successions.get(&chat).filter(|line| line.generation <= generation);
        let line = line.ok_or(Wait::Succession)?;
        let leavers = line.leavers_before(origin, author).ok_or(Wait::Succession)?;
        let mut unknown = None;
        for witness in line.witnesses.iter().chain(&leavers) {
            match witness.standing(cx) {
                Standing::Stranger => return Err(Wait::Succession),
                Standing::Unknown => cx.want_facts(*unknown.insert(witness.account)),
                // Waiting for its cut would let anyone who has left stop all later joiners.
                Standing::Member | Standing::Out => {}
            }
        }
        unknown.map_or(Ok(()), |account| Err(Wait::Facts(account)))?;
        self.successions.remove(&chat);
        Ok(())
    }

    /// Starts the line afresh, and returns its first read, which ends at the record that waits.
    pub(super) fn begin_succession(&mut self, cx: &Ctx, chat: ChatId) -> Read {
        self.successions.remove(&chat);
        let waiting = Generation::after(&cx.db, chat, self.rosters.get(&cx.db, chat).generation);
        let (until, filter) = (waiting.map_or(0, |(_, row)| row.seq), Filter::Succession);
        Read { chat, after: 0, until, from: End::Oldest, filter, limit: u32::MAX }
    }

    /// Takes the answer to `asked`, and returns the next read if there is more.
    pub(super) fn take_succession(
        &mut self,
        cx: &mut Ctx,
        asked: Read,
        page: Page,
    ) -> Option<Read> {
        let line = self.successions.entry(asked.chat).or_default();
        vouched(cx, asked.chat, page.entries).iter().for_each(|it| line.push(&it.stored.entry));
        let has_more = asked.after < page.until && page.until < asked.until.min(page.head);
        has_more.then_some(Read { after: page.until, ..asked })
    }
}
