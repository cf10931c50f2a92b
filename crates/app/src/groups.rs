//! Changes to a group's members, admins and title, and its log of them.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternpost_client::{
    ChatCommand, ChatId, ChatMember, ChatRef, ChatReply, Command as Ask, Error, GroupAct,
    GroupEvent, Person, Reply,
};
use lanternpost_crypto::Hash;
use lanternpost_platform::{Instant, sleep};

use crate::account::{bare, progress};
use crate::device::{ask, ask_chat};
use crate::held::despite_held;
use crate::names::{Purpose, plain};
use crate::resignations::Resignations;
use crate::unicode::fold;
use crate::{
    AdminCommand, App, Event, GroupChange, GroupCommand, Line, MemberOrEvent, Out, Outcome,
};

const NAMES_PATIENCE: Duration = Duration::from_secs(3);
const NAMES_POLL: Duration = Duration::from_millis(50);

impl App {
    pub(crate) async fn manage_group(
        &self,
        command: GroupCommand,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let mut members = None;
        let command = match command {
            GroupCommand::Create { name, people, key } => {
                return self.create_group(visible(name)?, &people, key, out).await;
            }
            GroupCommand::Add(it) => {
                let people = self.checked(&it.people).await?;
                ChatCommand::AddToGroup { chat: self.destination(&it.chat).await?, people }
            }
            GroupCommand::Remove(it) => {
                let chat = self.destination(&it.chat).await?;
                members = ask_chat!(self.device, ChatCommand::Info(chat.clone()) => Info)
                    .await
                    .ok()
                    .map(|info| (info.members, it.people.clone()));
                ChatCommand::RemoveFromGroup { chat, people: named(&it.people) }
            }
            GroupCommand::Admin(AdminCommand::Add(it)) => {
                let people = self.checked(&it.people).await?;
                ChatCommand::AppointAdmins { chat: self.destination(&it.chat).await?, people }
            }
            GroupCommand::Admin(AdminCommand::Remove(it)) => {
                let chat = self.destination(&it.chat).await?;
                ChatCommand::DemoteAdmins { chat, people: named(&it.people) }
            }
            GroupCommand::HandOver { chat, name } => {
                let to = self.checked(&[name]).await?.remove(0);
                ChatCommand::HandOver { chat: self.destination(&chat).await?, to }
            }
            GroupCommand::Vouch(it) => {
                let people = self.checked(&it.people).await?;
                ChatCommand::Vouch { chat: self.destination(&it.chat).await?, people }
            }
            GroupCommand::Rename { chat, name } => ChatCommand::RenameGroup {
                chat: self.destination(&chat).await?,
                title: visible(name)?,
            },
            GroupCommand::Log { chat, all, after } => {
                return self.group_log(&chat, (!all).then_some(after), out).await;
            }
            GroupCommand::Stay { chat } => {
                let chat = match self.reach(&chat, Purpose::Read).await? {
                    ChatRef::Id(chat) => chat,
                    _ => return Err(Error::Invalid("that is a person, and no group".into())),
                };
                return Resignations { app: self, out }.call_off(chat).await;
            }
            GroupCommand::Leave { chat } => {
                ChatCommand::LeaveGroup(self.reach(&chat, Purpose::Leave).await?)
            }
        };
        let takes_away =
            matches!(command, ChatCommand::RemoveFromGroup { .. } | ChatCommand::LeaveGroup(_));
        let reply = match self.device.change(Ask::Chat(command.clone())).await {
            Err(Error::ResignsLater { wait_ms }) => {
                return Box::pin(Resignations { app: self, out }.defer(command, wait_ms)).await;
            }
            reply => reply?,
        };
        let Reply::Chat(ChatReply::Chat(chat)) = reply.value else {
            unreachable!("a change of members is answered with its group")
        };
        if !takes_away {
            let line = Line::Group { chat, status: None };
            return out.finish([line.backed_up(reply.backed_up)]).await;
        }
        if let Some((before, removed)) = members {
            self.warn_of_strangers(&before, &removed, out).await?;
        }
        let status = ask!(self.device, Ask::ConfirmGroup(chat), Reply::Change(status) => status);
        let (status, _, outcome) = match status.await {
            // The change is saved, so an owner that stalls now does not make it fail.
            Err(Error::HomeInUse(_)) => return Err(Error::Unconfirmed),
            status => progress(status?),
        };
        out.emit(Line::Group { chat, status: Some(status) }).await?;
        Ok(outcome)
    }

    /// Repeating a creation whose fate is unknown finishes it, and makes no second group.
    async fn create_group(
        &self,
        title: String,
        names: &[String],
        key: Option<String>,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let (people, me) = (self.checked(names).await?, self.me().await?.account);
        let invited = BTreeSet::from_iter(names.iter().map(|it| plain(it)));
        let terms = serde_json::json!({"group": title.trim(), "people": invited}).to_string();
        let nonce_of = |key: &str| {
            let hash = Hash::of("lanternpost group nonce", &[key.as_bytes(), terms.as_bytes()]);
            std::array::from_fn(|at| hash.0[at])
        };
        let fresh = key.unwrap_or_else(|| rand::random::<u128>().to_string());
        let kept = self.keep_retry_key(&terms, Some(fresh.clone())).await?;
        let mut nonce = nonce_of(kept.as_ref().unwrap_or(&fresh));
        // Once that group has changed, it is no longer the one that is asked for.
        if kept.as_ref() != Some(&fresh) && self.has_changed(ChatId::group(&me, &nonce)).await? {
            self.keep_retry_key(&terms, None).await?;
            self.keep_retry_key(&terms, Some(fresh.clone())).await?;
            nonce = nonce_of(&fresh);
        }
        let create = ChatCommand::CreateGroupOnce { title, people, nonce };
        let made = self.device.change(Ask::Chat(create)).await?;
        let line = Line::Group { chat: ChatId::group(&me, &nonce), status: None };
        out.deliver(vec![(line.backed_up(made.backed_up), None)]).await?;
        self.keep_retry_key(&terms, None).await.ok();
        Ok(Outcome::Done)
    }

    /// Whether a group has been left or renamed, or has other members than it began with.
    async fn has_changed(&self, chat: ChatId) -> Result<bool, Error> {
        despite_held(self.device.call(Ask::Sync).await.map(drop))?;
        let Ok(info) = ask_chat!(self.device, ChatCommand::Info(chat.into()) => Info).await else {
            return Ok(false);
        };
        let log = ask_chat!(self.device, ChatCommand::GroupLog(chat.into()) => GroupLog).await?;
        let is_later = |it: &GroupEvent| log.first().is_some_and(|first| it.seq > first.seq);
        Ok(info.left
            || !info.former_titles.is_empty()
            || log.iter().any(|it| is_later(it) && it.member_change().is_some()))
    }

    /// Removing someone who is out succeeds, so that it can be repeated. But it may be a slip that
    /// leaves another person in.
    async fn warn_of_strangers(
        &self,
        members: &[ChatMember],
        removed: &[String],
        out: &Out,
    ) -> Result<(), Error> {
        let me = self.me().await?.account;
        let known = BTreeSet::from_iter(members.iter().map(|it| ChatId::direct(&me, &it.account)));
        for name in removed.iter().map(|name| plain(name)) {
            let info = ChatCommand::Info(ChatRef::Name(name.clone()));
            if ask_chat!(self.device, info => Info).await.is_ok_and(|it| !known.contains(&it.chat))
            {
                let message = format!("@{name} was not a member, as far as this device knew");
                out.emit(Event::Warning { message }).await?;
            }
        }
        Ok(())
    }

    /// People who are to get a seat or a post, so their names must lead to the saved contacts.
    async fn checked(&self, names: &[String]) -> Result<Vec<Person>, Error> {
        self.await_settings(self.deadline()).await?;
        self.check_names(names).await?;
        Ok(named(names))
    }

    /// The events after a place, or all of them, those of this account's absences too.
    async fn group_log(&self, chat: &str, after: Option<u64>, out: &Out) -> Result<Outcome, Error> {
        self.current_index(out).await?;
        let (chat, due) = (self.chat_info(chat).await?.chat, Instant::now() + NAMES_PATIENCE);
        loop {
            let read = ChatCommand::GroupLog(chat.into());
            let mut log = ask_chat!(self.device, read => GroupLog).await?;
            log.retain(|it| after.is_none_or(|seq| it.seq > seq && it.act != GroupAct::Created));
            // Asking has the device fetch the names that it lacks.
            let may_come =
                Instant::now() < due && self.device.device_status().borrow().state.has_synced();
            if !may_come || log.iter().all(GroupEvent::has_names) {
                return out.finish(log.into_iter().map(|it| Line::GroupChange(it.into()))).await;
            }
            sleep(NAMES_POLL).await;
        }
    }
}

impl From<GroupEvent> for GroupChange {
    fn from(event: GroupEvent) -> Self {
        let member = match event.member_change() {
            Some(it) => MemberOrEvent::Member { name: it.name, added_by: it.added_by },
            None => MemberOrEvent::Event { event: "group" },
        };
        let (change, remedy) = (event.to_string(), event.remedy());
        let GroupEvent { seq, at_ms, by, act, standing } = event;
        Self { seq, member, change, by: by.map(|by| by.name), act, at_ms, standing, remedy }
    }
}

/// Titles are compared without their invisible characters, so what is left must still be one.
fn visible(title: String) -> Result<String, Error> {
    match fold(&title).trim().chars().next() {
        None | Some('@') => Err(Error::Invalid(
            "a group's name needs a visible character, and does not start with @".into(),
        )),
        Some(_) => Ok(title),
    }
}

fn named(names: &[String]) -> Vec<Person> {
    names.iter().map(|name| Person::Name(bare(name))).collect()
}
