//! What a stolen device has done to a group, and the commands that reverse it.

use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_group::{Change, Fact, Kind, Title};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::Cause;

use super::MemberState;
use crate::chat::common::tables::Table;
use crate::storage::Db;
use crate::{ChatCommand, Ctx, GroupUndoing, Person};

impl MemberState {
    /// Each of `stolen` is a device of this account, with the time from which a thief had it.
    pub fn undoing(&mut self, cx: &mut Ctx, stolen: &[(DeviceId, u64)]) -> GroupUndoing {
        let me = cx.me().account;
        let Some((held, _)) = self.held(&cx.db) else { return GroupUndoing::default() };
        let is_stolen = |fact: &Fact| {
            let by = fact.signer().filter(|by| by.account == me).map(|by| by.device);
            let at_ms = || held.date_ms(&fact.id());
            stolen.iter().any(|&(device, since_ms)| by == Some(device) && at_ms() >= since_ms)
        };
        let is_undoing = |it: &Fact| it.cause() == Some(Cause::Undoing) && it.author() == Some(me);
        if !held.group.facts().any(|it| is_stolen(it) || is_undoing(it)) {
            return GroupUndoing::default();
        }
        let mut undoing = held.group.undoing(me, is_stolen);
        undoing.acts.iter_mut().for_each(|(it, _)| it.at_ms = held.date_ms(&it.fact));
        let present = held.group.state().title();
        // A title that has been put back has a new salt, and so another commitment.
        let text = |it: &Hash| Some(self.earlier_title(&cx.db, it)?.text);
        let present = present.and_then(|it| text(&it));
        let is_back = |it: &mut Change| matches!(it, Change::Rename(it) if present.is_some() && text(it) == present);
        if undoing.changes.pop_if(is_back).is_some() {
            undoing.acts.iter_mut().for_each(|(it, stands)| *stands &= it.kind != Kind::Renamed);
        }
        let acts = undoing.acts.into_iter();
        let acts = acts.filter_map(|(it, stands)| Some((self.describe(cx, it)?, stands)));
        let acts = acts.collect();
        let steps = undoing.changes.into_iter().filter_map(|it| self.step(&cx.db, it, me));
        let marked = |it| ChatCommand::Automatic { change: Box::new(it), cause: Cause::Undoing };
        GroupUndoing { acts, steps: steps.map(marked).collect() }
    }

    /// `None` for a change to the account's own place, which is not its to mend, and for an unknown title.
    fn step(&self, db: &Db, change: Change, me: AccountId) -> Option<ChatCommand> {
        let others = change.targets().iter().filter(|it| **it != me);
        let (chat, people) =
            (self.chat.into(), Vec::from_iter(others.map(|it| Person::Account(*it))));
        Some(match change {
            Change::Rename(title) => {
                ChatCommand::RenameGroup { chat, title: self.earlier_title(db, &title)?.text }
            }
            _ if people.is_empty() => return None,
            Change::Remove(_) => ChatCommand::RemoveFromGroup { chat, people },
            Change::Add(_) => ChatCommand::AddToGroup { chat, people },
            Change::Demote(_) => ChatCommand::DemoteAdmins { chat, people },
            Change::Appoint(_) => ChatCommand::AppointAdmins { chat, people },
            _ => return None,
        })
    }

    /// With no commitment it is the title that the group was imported with, which has no salt.
    fn earlier_title(&self, db: &Db, commitment: &Hash) -> Option<Title> {
        if *commitment != Hash::default() {
            return self.known_title(db, commitment);
        }
        let all = Table::Titles.all_of::<Bytes>(db, self.chat).into_iter();
        all.filter_map(|row| Title::from_bytes(&row)).find(|it| it.salt.iter().all(|it| *it == 0))
    }
}
