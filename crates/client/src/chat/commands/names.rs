//! Finding the accounts and conversations that a command names.

use std::collections::BTreeSet;

use lanternpost_identity::AccountId;
use lanternpost_wire::limits::MAX_GROUP_ACCOUNTS;
use lanternpost_wire::{ChatId, Denial, Origin};

use super::describe::creator;
use super::describe::group_log;
use crate::api::chat::{ChatRef, GroupEvent, Person};
use crate::chat::conversation::Conversation;
use crate::chat::schedule::{Scheduler, titles};
use crate::contacts::canonical_name;
use crate::storage::Table;
use crate::{Ctx, Error};

/// Why a command has no answer yet.
pub enum Halt {
    /// It is to be tried again once more is known.
    Lookup,
    /// A job will answer it.
    Queued,
    Failed(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// A conversation, and the other account if it was named by one.
pub struct Target {
    pub chat: ChatId,
    pub peer: Option<AccountId>,
}

/// What a conversation is named for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Intent {
    /// This is answered at once, from what the device holds.
    Read,
    Leave,
    /// Anything else, since it gives something to the members.
    Write,
}

/// What is known of names when commands are tried.
#[derive(Clone, Copy)]
pub struct NameState<'a> {
    /// A name whose lookup has just failed, and why.
    pub failed: Option<(&'a str, &'a Error)>,
    /// Whether the device has read all that it can, so that a title that it lacks does not exist.
    pub is_complete: bool,
}

pub struct Names<'a> {
    pub scheduler: &'a mut Scheduler,
    pub state: NameState<'a>,
    /// The command's.
    pub serial: u64,
    /// Whether the command can begin nothing any more, and only asks how it stands.
    pub is_over: bool,
}

impl Names<'_> {
    fn account(&self, cx: &mut Ctx, name: &str) -> Result<AccountId, Halt> {
        match self.state.failed {
            Some((failed, error)) if failed == name => Err(error.clone().into()),
            _ => cx.resolve(name).ok_or(Halt::Lookup),
        }
    }

    /// The accounts of `people`, in order and without repeats. All names are looked up at once.
    pub fn accounts(&self, cx: &mut Ctx, people: &[Person]) -> Result<Vec<AccountId>, Halt> {
        if people.len() > MAX_GROUP_ACCOUNTS {
            return Err(Error::refused(Denial::GroupFull).into());
        }
        let (mut accounts, mut seen, mut is_waiting) = (Vec::new(), BTreeSet::new(), false);
        for person in people {
            let found = match person {
                Person::Account(account) => Ok(*account),
                Person::Name(name) => self.account(cx, name),
            };
            match found {
                Ok(account) => accounts.extend(seen.insert(account).then_some(account)),
                Err(Halt::Lookup) => is_waiting = true,
                Err(failed) => return Err(failed),
            }
        }
        if is_waiting { Err(Halt::Lookup) } else { Ok(accounts) }
    }

    pub fn target(&mut self, cx: &mut Ctx, chat: &ChatRef, intent: Intent) -> Result<Target, Halt> {
        let peer = match chat {
            ChatRef::Id(chat) => return Ok(Target { chat: *chat, peer: None }),
            ChatRef::Title(title) => {
                return Ok(Target { chat: self.titled(cx, title, intent)?, peer: None });
            }
            ChatRef::Account(account) => *account,
            ChatRef::Name(name) => self.account(cx, name)?,
        };
        Ok(Target { chat: ChatId::direct(&cx.me().account, &peer), peer: Some(peer) })
    }

    pub fn known(&mut self, cx: &mut Ctx, chat: &ChatRef) -> Result<ChatId, Halt> {
        let Target { chat, peer } = self.target(cx, chat, Intent::Read)?;
        if peer.is_some() || self.scheduler.get(&cx.db, chat).log.exists() {
            Ok(chat)
        } else {
            Err(unknown(chat).into())
        }
    }

    pub fn group(&mut self, cx: &mut Ctx, chat: &ChatRef, intent: Intent) -> Result<Target, Halt> {
        let target = self.target(cx, chat, intent)?;
        if target.peer.is_some()
            || self.scheduler.get(&cx.db, target.chat).members.roster.origin == Some(Origin::Direct)
        {
            return Err(Error::invalid("that conversation is not a group").into());
        }
        Ok(target)
    }

    /// Whether two commands may turn out to name one conversation.
    pub fn may_be_same(&mut self, cx: &mut Ctx, one: &ChatRef, other: &ChatRef) -> bool {
        use ChatRef::{Account, Id, Name, Title};
        let me = cx.me().account;
        match (one, other) {
            (Id(_), Id(_)) | (Account(_), Account(_)) => one == other,
            (Title(one), Title(other)) | (Name(one), Name(other)) => is_same_name(one, other),
            (Title(_), Name(_) | Account(_)) | (Name(_) | Account(_), Title(_)) => false,
            (Id(chat), Account(peer)) | (Account(peer), Id(chat)) => {
                *chat == ChatId::direct(&me, peer)
            }
            (Name(name), Account(peer)) | (Account(peer), Name(name)) => {
                may_be_named(cx, *peer, name)
            }
            (Name(name), Id(chat)) | (Id(chat), Name(name)) => {
                let roster = &self.scheduler.get(&cx.db, *chat).members.roster;
                let mut seated = roster.seats.iter().map(|seat| seat.account);
                let peer = seated.find(|it| !roster.is_group() && ChatId::direct(&me, it) == *chat);
                !roster.is_group() && peer.is_none_or(|peer| may_be_named(cx, peer, name))
            }
            (Title(title), Id(chat)) | (Id(chat), Title(title)) => {
                let has_heard = self.scheduler.shared.listing.has_heard();
                let group = self.scheduler.get(&cx.db, *chat);
                let held = group.members.roster.title.as_ref();
                group.may_be_retitled()
|| group.coming_titles().any(|it| is_same_name(it, title))
                    || held.is_some_and(|it| !has_heard || is_same_name(it, title))
                    // The push that gives it a title which no group has may be on its way.
                    || held.is_some()
                        && self.scheduler.shared.listing.is_awaited()
                        && self.scheduler.titled(cx, title).is_empty()
            }
        }
    }

    /// Whether others' renaming has taken `title` from an accepted group to this `chat`.
    fn has_passed_on(&mut self, cx: &mut Ctx, title: &str, chat: ChatId) -> bool {
        let (ever, now) = (self.scheduler.ever_titled(cx, title), self.scheduler.titled(cx, title));
        let mut others = ever.into_iter().filter(|other| *other != chat);
        let has_rival = others.any(|other| {
            let is_renamed =
                !self.scheduler.get(&cx.db, chat).members.former_titles(&cx.db).is_empty();
            (is_renamed || !now.contains(&other))
                && is_accepted(cx, self.scheduler.get(&cx.db, other))
        });
        has_rival
            && GroupEvent::last_to_name(&group_log(cx, self.scheduler, chat))
                != Some(cx.me().account)
    }

    /// Whether a change that this device has queued gives `title` to a group, or takes it from one.
    fn is_moving(&self, title: &str) -> bool {
        self.scheduler.active().any(|(group, _)| {
            let has_it = || group.members.roster.title.iter().any(|it| is_same_name(it, title));
            group.coming_titles().any(|it| is_same_name(it, title) || has_it())
        })
    }

    fn titled(&mut self, cx: &mut Ctx, title: &str, intent: Intent) -> Result<ChatId, Halt> {
        // Another group may have the title by now.
        if intent != Intent::Read
            && (titles::seek_renamings(cx, self.scheduler)
                || titles::may_lack_groups(self.scheduler)
                || !self.is_over && self.scheduler.shared.listing.has_slept_before(self.serial)
                || self.is_moving(title))
        {
            return Err(Halt::Lookup);
        }
        let me = cx.me().account;
        let (mut found, mut is_unread) = (Vec::new(), false);
        for chat in self.scheduler.titled(cx, title) {
            let conversation = self.scheduler.get(&cx.db, chat);
            let is_member = conversation.members.roster.is_member(&me);
            let is_accepted = is_accepted(cx, conversation);
            is_unread |= !is_accepted && !conversation.log.is_caught_up();
            found.push(((is_accepted, is_member), chat));
        }
        let best = found.iter().map(|(fit, _)| *fit).max();
        found.retain(|(fit, _)| Some(*fit) == best);
        let ids = || found.iter().map(|(_, chat)| chat.to_string()).collect::<Vec<_>>().join(", ");
        let is_accepted = best.is_some_and(|(is_accepted, _)| is_accepted);
        match found[..] {
            // The one that is meant, or the message that shows it to be, may have yet to be read.
            _ if (!is_accepted || is_unread) && intent != Intent::Read && !self.state.is_complete => {
                Err(Halt::Lookup)
            }
            [_, ..] if !is_accepted && intent == Intent::Write => Err(Error::NotFound(format!(
                "no group named {title:?} has been accepted; check who is in it, then accept it or use its id: {}",
                ids()
            ))
            .into()),
            [(_, chat)] if intent != Intent::Read && !self.is_over && !titles::confirm(cx, self.scheduler, chat, self.serial) => {
                Err(Halt::Lookup)
            }
            [(_, chat)] if intent != Intent::Read && self.has_passed_on(cx, title, chat) => {
                Err(Error::invalid(format!("another group has had the name {title:?}; if you mean the one that has it now, use its id: {chat}")).into())
            }
            [(_, chat)] => Ok(chat),
            [] => {
                let mut why = format!("no group is named {title:?}; write @name for a person");
                if self.scheduler.load().holding > 0 {
                    why += ", or run sync to see whether the group is held back";
                }
                Err(Error::NotFound(why).into())
            }
            _ => Err(Error::invalid(format!(
                "several groups are named {title:?}; use one of their ids: {}",
                ids()
            ))
            .into()),
        }
    }
}

fn is_same_name(one: &str, other: &str) -> bool {
    one.to_lowercase() == other.to_lowercase()
}

fn may_be_named(cx: &mut Ctx, account: AccountId, name: &str) -> bool {
    cx.load_journal(&account);
    cx.name_of(&account).is_none_or(|it| canonical_name(name).is_ok_and(|name| name == it))
}

/// Being a group's admin is no sign of it: whoever adds this account can hand it the post by leaving.
fn is_accepted(cx: &Ctx, Conversation { chat, log, members, .. }: &Conversation) -> bool {
    let known = || members.roster.members().or_else(|| members.last_members(&cx.db));
    let origin = members.roster.origin.or_else(|| Some(known()?.origin));
    log.answered
        || origin.and_then(creator) == Some(cx.me().account)
        || cx.db.get::<()>(&Table::Accepted.key().bytes(&chat.0)).is_some()
}

pub fn unknown(chat: ChatId) -> Error {
    Error::NotFound(format!("this device knows no conversation {chat}; sync, or check the id"))
}
