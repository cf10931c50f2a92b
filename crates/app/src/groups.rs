//! Changes to a group's members, admins and title, and its log of them.

use std::time::Duration;

use lanternpost_client::{
    ChatCommand, ChatReply, Command as Ask, Error, GroupAct, GroupEvent, Person, Reply,
};
use tokio::time::{Instant, sleep};

use crate::account::{bare, progress};
use crate::device::{ask, ask_chat};
use crate::names::Purpose;
use crate::{AdminCommand, App, GroupChange, GroupCommand, Line, MemberOrEvent, Out, Outcome};

const NAMES_PATIENCE: Duration = Duration::from_secs(3);
const NAMES_POLL: Duration = Duration::from_millis(50);

impl App {
    pub(crate) async fn manage_group(
        &self,
        command: GroupCommand,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let command = match command {
            GroupCommand::Create { name, people } => {
                ChatCommand::CreateGroup { title: name, people: self.checked(&people).await? }
            }
            GroupCommand::Add(it) => {
                let people = self.checked(&it.people).await?;
                ChatCommand::AddToGroup { chat: self.destination(&it.chat).await?, people }
            }
            GroupCommand::Remove(it) => {
                let chat = self.destination(&it.chat).await?;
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
            GroupCommand::Rename { chat, name } => {
                ChatCommand::RenameGroup { chat: self.destination(&chat).await?, title: name }
            }
            GroupCommand::Log { chat, all, after } => {
                return self.group_log(&chat, (!all).then_some(after), out).await;
            }
            GroupCommand::Leave { chat } => {
                ChatCommand::LeaveGroup(self.reach(&chat, Purpose::Read).await?)
            }
        };
        let takes_away =
            matches!(command, ChatCommand::RemoveFromGroup { .. } | ChatCommand::LeaveGroup(_));
        let reply = self.device.change(Ask::Chat(command)).await?;
        let Reply::Chat(ChatReply::Chat(chat)) = reply.value else {
            unreachable!("a change of members is answered with its group")
        };
        if !takes_away {
            let line = Line::Group { chat, status: None };
            return out.finish([line.backed_up(reply.backed_up)]).await;
        }
        let status = ask!(self.device, Ask::ConfirmGroup(chat), Reply::Change(status) => status);
        let (status, _, outcome) = progress(status.await?);
        out.emit(Line::Group { chat, status: Some(status) }).await?;
        Ok(outcome)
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
            let may_come = Instant::now() < due && self.device.pulse().borrow().has_synced;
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

fn named(names: &[String]) -> Vec<Person> {
    names.iter().map(|name| Person::Name(bare(name))).collect()
}
