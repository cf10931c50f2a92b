//! The commands that change a group.

use lanternpost_group::Title;
use lanternpost_identity::AccountId;
use lanternpost_wire::limits::{MAX_GROUP_ACCOUNTS, MAX_NEW_GROUP_FACTS};
use lanternpost_wire::{ChatId, Denial};
use rand::RngExt;

use super::names::{Halt, Intent, Names, Target};
use crate::api::chat::{ChatCommand, ChatRef, Person};
use crate::chat::sending::GroupRequest;
use crate::{Ctx, Error};

const MAX_TITLE_BYTES: usize = 256;
/// An old group's first fact may have to go with them.
const MAX_ADMINS_AT_ONCE: usize = MAX_NEW_GROUP_FACTS - 1;

impl Names<'_> {
    /// The group that `command` changes, and how.
    pub fn group_request(
        &mut self,
        cx: &mut Ctx,
        command: &ChatCommand,
    ) -> Result<(Target, GroupRequest), Halt> {
        let me = cx.me().account;
        let target = match command {
            ChatCommand::CreateGroup { title, people } => {
                return self.new_group(cx, title, people, None);
            }
            ChatCommand::CreateGroupOnce { title, people, nonce } => {
                return self.new_group(cx, title, people, Some(*nonce));
            }
            ChatCommand::LeaveGroup(chat) => self.group(cx, chat, Intent::Leave)?,
            _ => {
                self.group(cx, super::chat_of(command).expect("it names a group"), Intent::Write)?
            }
        };
        let group_request = match command {
            ChatCommand::AddToGroup { people, .. } => GroupRequest::Add(self.accounts(cx, people)?),
            ChatCommand::RemoveFromGroup { people, .. } => {
                GroupRequest::Remove(self.accounts(cx, people)?)
            }
            ChatCommand::LeaveGroup(_) => GroupRequest::Leave,
            ChatCommand::AppointAdmins { people, .. } => {
                GroupRequest::Appoint(self.admins(cx, people)?)
            }
            ChatCommand::DemoteAdmins { people, .. } => {
                GroupRequest::Demote(self.admins(cx, people)?)
            }
            ChatCommand::HandOver { to, .. } => {
                GroupRequest::HandOver(self.accounts(cx, std::slice::from_ref(to))?[0])
            }
            ChatCommand::RenameGroup { title, .. } => GroupRequest::Rename(new_title(cx, title)?),
            _ => unreachable!("it changes no group"),
        };
        match group_request {
            GroupRequest::Remove(accounts) if accounts.contains(&me) => {
                Err(Error::invalid("you can't remove yourself from a group; leave it instead")
                    .into())
            }
            GroupRequest::HandOver(heir) if heir == me => {
                Err(Error::invalid("you can't hand a group over to yourself").into())
            }
            group_request => Ok((target, group_request)),
        }
    }

    fn new_group(
        &self,
        cx: &mut Ctx,
        title: &str,
        people: &[Person],
        nonce: Option<[u8; 16]>,
    ) -> Result<(Target, GroupRequest), Halt> {
        let (title, creator) = (new_title(cx, title)?, cx.me().account);
        let mut others = self.accounts(cx, people)?;
        others.retain(|&account| account != creator);
        if others.len() >= MAX_GROUP_ACCOUNTS {
            return Err(Error::refused(Denial::GroupFull).into());
        }
        let nonce = nonce.unwrap_or_else(|| cx.rng.random());
        let target = Target { chat: ChatId::group(&creator, &nonce), peer: None };
        Ok((target, GroupRequest::Create { nonce, title, others }))
    }

    fn admins(&self, cx: &mut Ctx, people: &[Person]) -> Result<Vec<AccountId>, Halt> {
        if !(1..=MAX_ADMINS_AT_ONCE).contains(&people.len()) {
            return Err(
                Error::invalid(format!("name 1 to {MAX_ADMINS_AT_ONCE} admins at a time")).into()
            );
        }
        self.accounts(cx, people)
    }
}

fn new_title(cx: &mut Ctx, typed: &str) -> Result<Title, Error> {
    let text = typed.trim();
    if text.len() > MAX_TITLE_BYTES
        || text.is_empty()
        || text.parse() != Ok(ChatRef::Title(text.into()))
    {
        return Err(Error::invalid(format!(
            "a group's name has 1 to {MAX_TITLE_BYTES} bytes, does not start with @, and is not an id"
        )));
    }
    Ok(Title::new(text, &mut cx.rng))
}
