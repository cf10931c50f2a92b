//! An admin's leaving or stepping down, which one device can't do at once (G9).
//!
//! The cluster only notes the request. This home keeps it, and repeats it when its wait is over.

use std::collections::BTreeMap;

use lanternpost_client::{
    ChatCommand, ChatId, Command as Ask, Error, GroupAct, GroupEvent, Person,
};
use lanternpost_platform::unix_time;
use serde::{Deserialize, Serialize};

use crate::device::ask_chat;
use crate::held::despite_held;
use crate::index::Row;
use crate::pending::in_hours;
use crate::people::after_acting;
use crate::{App, Event, Line, Out, Outcome, Progress, Resigning};

const ROW: &[u8] = b"vault/resignations";

#[derive(Clone, Copy)]
pub(crate) struct Resignations<'a> {
    pub app: &'a App,
    pub out: &'a Out,
}

type Waiting = BTreeMap<ChatId, Resignation>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Resignation {
    leaves: bool,
    due_ms: u64,
    /// How often the account had gone that way before. Once it has again, a later return stands.
    goings: usize,
}

impl Resigning {
    fn new(chat: ChatId, leaves: bool, wait_ms: u64) -> Self {
        let advice = format!(
            "You are still {}, since one device can't give up your post at once: it might be a thief's. This device finishes that when it syncs, {} from now. To finish it now, repeat the command on another of your devices, if both were linked over three days ago. Or use your recovery shares here (`lanternpost shares use`), which removes all your other devices, and then repeat it here. You can also call it off on any device (`lanternpost group stay`).",
            if leaves { "in the group" } else { "an admin" },
            in_hours(wait_ms.max(1)),
        );
        Self { chat, leaves, wait_ms, advice }
    }
}

impl App {
    /// The resignations that this home is still to finish.
    pub(crate) async fn resignations(&self) -> Result<Vec<Resigning>, Error> {
        let mut all = Vec::new();
        for (chat, it) in Row::read::<Waiting>(&self.device, ROW).await?.1 {
            // A device that is being rebuilt may not have the group yet, and will still finish this.
            if self.goings(chat, it.leaves).await.unwrap_or(0) <= it.goings {
                all.push(Resigning::new(chat, it.leaves, it.due_ms.saturating_sub(now_ms())));
            }
        }
        Ok(all)
    }

    async fn goings(&self, chat: ChatId, leaves: bool) -> Result<usize, Error> {
        let me = self.me().await?.account;
        let log = ask_chat!(self.device, ChatCommand::GroupLog(chat.into()) => GroupLog).await?;
        let is_going = |it: &&GroupEvent| match &it.act {
            GroupAct::Left => it.by.as_ref().is_some_and(|by| by.account == me),
            GroupAct::Removed(who) => who.account == me,
            GroupAct::Demoted(who) => !leaves && who.account == me,
            _ => false,
        };
        Ok(log.iter().filter(is_going).count())
    }
}

impl Resignations<'_> {
    /// Does the part of a refused `command` that need not wait, and keeps the rest.
    pub(crate) async fn defer(self, command: ChatCommand, wait_ms: u64) -> Result<Outcome, Error> {
        let (device, me) = (&self.app.device, self.app.me().await?);
        let (chat, leaves, at_once) = match command {
            ChatCommand::LeaveGroup(chat) => (chat, true, None),
            ChatCommand::HandOver { chat, to } => {
                (chat.clone(), false, Some(ChatCommand::AppointAdmins { chat, people: vec![to] }))
            }
            ChatCommand::DemoteAdmins { chat, mut people } => {
                people.retain(
                    |it| !matches!(it, Person::Name(it) if it.eq_ignore_ascii_case(&me.name)),
                );
                let has_others = !people.is_empty();
                (
                    chat.clone(),
                    false,
                    has_others.then_some(ChatCommand::DemoteAdmins { chat, people }),
                )
            }
            _ => return Err(Error::ResignsLater { wait_ms }),
        };
        if let Some(command) = at_once {
            device.call(Ask::Chat(command)).await?;
        }
        let chat = ask_chat!(device, ChatCommand::Info(chat) => Info).await?.chat;
        let goings = self.app.goings(chat, leaves).await?;
        self.set(chat, Some(Resignation { leaves, due_ms: now_ms() + wait_ms, goings })).await?;
        let advice = Resigning::new(chat, leaves, wait_ms).advice;
        self.out.emit(Line::Resigning { chat, status: Progress::Pending, wait_ms, advice }).await?;
        Ok(Outcome::Pending)
    }

    /// `group stay`, on any device.
    pub(crate) async fn call_off(self, chat: ChatId) -> Result<Outcome, Error> {
        let device = &self.app.device;
        let own = Row::read::<Waiting>(device, ROW).await?.1.remove(&chat);
        self.set(chat, None).await?;
        device.call(Ask::WithdrawResignation(chat)).await.map_err(after_acting)?;
        despite_held(device.call(Ask::Sync).await.map(drop)).map_err(after_acting)?;
        let has_gone = match own {
            Some(it) => self.app.goings(chat, it.leaves).await? > it.goings,
            None => ask_chat!(device, ChatCommand::Info(chat.into()) => Info).await?.left,
        };
        if has_gone {
            return Err(Error::Refused(
                "it is too late, since you are already out of that group or post; ask an admin to bring you back".into(),
            ));
        }
        self.out.finish([Line::Group { chat, status: None }]).await
    }

    /// Follows `shares use`. It finishes nothing, since a thief may just have chosen the heir.
    pub(crate) async fn back_with(self, shares: String) -> Result<(), Error> {
        if !Row::read::<Waiting>(&self.app.device, ROW).await?.1.is_empty() {
            self.app.device.call(Ask::ShowShares(vec![shares])).await?;
        }
        Ok(())
    }

    /// To be called on a device that has caught up. It fails only if another try may do better.
    pub(crate) async fn finish_due(self) -> Result<(), Error> {
        let (_, all) = Row::read::<Waiting>(&self.app.device, ROW).await?;
        for (chat, it) in all.into_iter().filter(|(_, it)| it.due_ms <= now_ms()) {
            if self.app.goings(chat, it.leaves).await? > it.goings {
                self.set(chat, None).await?;
                continue;
            }
            let people = vec![Person::Account(self.app.me().await?.account)];
            let (command, act) = match it.leaves {
                true => (ChatCommand::LeaveGroup(chat.into()), "leaving"),
                false => (ChatCommand::DemoteAdmins { chat: chat.into(), people }, "stepping down"),
            };
            let (next, fate) = match self.app.device.call(Ask::Chat(command)).await {
                Ok(_) => (None, "has now taken effect".into()),
                Err(Error::ResignsLater { wait_ms }) => (
                    Some(Resignation { due_ms: now_ms() + wait_ms, ..it }),
                    format!("waits for {} more", in_hours(wait_ms)),
                ),
                Err(error) if error.may_end() => return Err(error),
                Err(error) => (None, format!("is called off: {error}")),
            };
            self.set(chat, next).await?;
            let message = format!("your {act} in group {chat} {fate}");
            self.out.emit(Event::Warning { message }).await?;
        }
        Ok(())
    }

    /// Returns whether there was one before.
    async fn set(self, chat: ChatId, next: Option<Resignation>) -> Result<bool, Error> {
        let set = |all: &mut Waiting| {
            let before = all.remove(&chat);
            all.extend(next.map(|it| (chat, it)));
            Ok(before.is_some())
        };
        Row::update(&self.app.device, ROW, set).await
    }
}

fn now_ms() -> u64 {
    unix_time().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use lanternpost_client::{AccountId, ChatReply, GroupEventStatus, Named, Reply};

    use super::*;

    /// How often two syncs ask to leave, and whether the request is then kept.
    async fn two_syncs(due_ms: u64, has_left: bool, answer: Result<(), Error>) -> (usize, bool) {
        let (chat, asked) = (ChatId::default(), Arc::new(AtomicUsize::new(0)));
        let count = asked.clone();
        let app = crate::model::app("unused".as_ref(), move |command| match command {
            Ask::Chat(ChatCommand::GroupLog(_)) => {
                let by = Some(Named { account: AccountId([1; 32]), name: "ada".into() });
                let (act, standing) = (GroupAct::Left, GroupEventStatus::Counts);
                let left = GroupEvent { seq: 1, at_ms: 1, by, act, standing };
                Ok(Reply::Chat(ChatReply::GroupLog(Vec::from_iter(has_left.then_some(left)))))
            }
            Ask::Chat(ChatCommand::LeaveGroup(_)) => {
                count.fetch_add(1, Relaxed);
                answer.clone().map(|()| Reply::Chat(ChatReply::Chat(chat)))
            }
            _ => Err(Error::Closed),
        });
        let (out, mut lines) = Out::channel();
        let waiting = Resignations { app: &app, out: &out };
        let syncs = async {
            waiting.set(chat, Some(Resignation { leaves: true, due_ms, goings: 0 })).await?;
            for _ in 0..2 {
                waiting.finish_due().await.ok();
            }
            waiting.set(chat, None).await
        };
        tokio::select! {
            is_kept = syncs => (asked.load(Relaxed), is_kept == Ok(true)),
            () = async { while lines.recv().await.is_some() {} } => panic!("the lines have ended"),
        }
    }

    #[tokio::test]
    async fn a_resignation_is_repeated_once_it_is_due_and_until_it_has_an_answer() {
        assert_eq!(two_syncs(u64::MAX, false, Ok(())).await, (0, true));
        assert_eq!(two_syncs(0, false, Ok(())).await, (1, false));
        assert_eq!(two_syncs(0, false, Err(Error::Unreachable)).await, (2, true));
        let later = Err(Error::ResignsLater { wait_ms: 3_600_000 });
        assert_eq!(two_syncs(0, false, later).await, (1, true));
    }

    #[tokio::test]
    async fn an_account_that_has_left_and_returned_meanwhile_stays() {
        assert_eq!(two_syncs(0, true, Ok(())).await, (0, false));
    }
}
