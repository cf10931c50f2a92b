//! An admin's leaving or stepping down, which one device can't do at once (G9).
//!
//! The cluster notes the request, and lists it to all the account's devices. The home that asked keeps
//! a note too, and repeats the request when its wait is over. That repeat can only finish it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanternpost_client::{
    AccountId, ChatCommand, ChatId, ChatInfo, Command as Ask, DeviceId, Error, GroupAct,
    GroupEvent, Person, Reply,
};
use lanternpost_platform::{timeout, unix_time};
use lanternpost_wire::{Cause, MAX_RESIGNATION_GROUPS, WaitingResignation};
use serde::{Deserialize, Serialize};

use crate::device::{ask, ask_chat};
use crate::held::despite_held;
use crate::index::Row;
use crate::pending::in_hours;
use crate::people::after_acting;
use crate::{App, Event, Line, Out, Outcome, Progress, Resigning};

const ROW: &[u8] = b"vault/resignations";
/// What the cluster has last listed. A page hears when a row of the vault changes.
const LISTED_ROW: &[u8] = b"vault/listed resignations";
/// A list of chats waits no longer for the cluster's list, and then shows the last one.
const LIST_WAIT: Duration = Duration::from_secs(1);
/// A due time that has moved by less has only met another delay, and is not saved again.
const DRIFT_MS: u64 = 600_000;

#[derive(Clone, Copy)]
pub(crate) struct Resignations<'a> {
    pub app: &'a App,
    pub out: &'a Out,
}

/// The groups and devices whose requests a command has warned of.
pub(crate) type Told = BTreeSet<(ChatId, DeviceId)>;

type Waiting = BTreeMap<ChatId, Resignation>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Resignation {
    leaves: bool,
    due_ms: u64,
    /// How often the account had gone that way before. Once it has again, a later return stands.
    goings: usize,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Listed {
    all: BTreeMap<ChatId, Request>,
    /// This home's notes that the cluster has not listed. Each is repeated at once, to learn why.
    ended: Waiting,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Request {
    device: DeviceId,
    leaves: bool,
    due_ms: u64,
}

impl Resigning {
    fn own(chat: ChatId, device: DeviceId, leaves: bool, wait_ms: u64) -> Self {
        let advice = format!(
            "You are still {}, since one device can't give up your post at once: it might be a thief's. This device finishes that when it syncs, {} from now. To finish it now, repeat the command on another of your devices, if both were linked over three days ago. Or use your recovery shares here (`lanternpost shares use`), which removes all your other devices, and then repeat it here. You can also call it off on any device (`lanternpost group stay`).",
            if leaves { "in the group" } else { "an admin" },
            in_hours(wait_ms.max(1)),
        );
        Self { chat, device, finishes_here: true, leaves, wait_ms, advice }
    }

    fn listed(chat: ChatId, Request { device, leaves, due_ms }: Request) -> Self {
        let wait_ms = due_ms.saturating_sub(now_ms());
        let advice = format!(
            "Your device {device:.8} has asked to {}, which it can finish {}. If you don't want that, call it off (`lanternpost group stay`). If you did not ask for it, a thief may have that device, so remove it.",
            if leaves { "leave this group" } else { "step down as an admin" },
            if wait_ms == 0 { "now".into() } else { format!("in {}", in_hours(wait_ms)) },
        );
        Self { chat, device, finishes_here: false, leaves, wait_ms, advice }
    }
}

impl App {
    /// The account's waiting resignations, as last heard.
    pub(crate) async fn resignations(&self) -> Result<Vec<Resigning>, Error> {
        let listed = Row::read::<Listed>(&self.device, LISTED_ROW).await?.1;
        let others = listed.all.iter().map(|(chat, it)| (*chat, Resigning::listed(*chat, *it)));
        let mut all = BTreeMap::from_iter(others);
        for (chat, it) in Row::read::<Waiting>(&self.device, ROW).await?.1 {
            // A device that is being rebuilt may not have the group yet, and will still finish this.
            if listed.ended.get(&chat) != Some(&it)
                && !self.is_fulfilled(chat, it, &listed).await.unwrap_or(false)
            {
                let wait_ms = it.due_ms.saturating_sub(now_ms());
                all.insert(chat, Resigning::own(chat, self.me().await?.device, it.leaves, wait_ms));
            }
        }
        Ok(all.into_values().collect())
    }

    /// Asks the cluster which resignations stand, if it answers soon.
    pub(crate) async fn look_for_resignations(&self) {
        if self.device.device_status().borrow().state.has_synced() {
            timeout(LIST_WAIT, Box::pin(self.list_resignations())).await.ok();
        }
    }

    async fn list_resignations(&self) -> Result<(), Error> {
        let (me, mut notes) = (self.me().await?, Row::read::<Waiting>(&self.device, ROW).await?.1);
        let (mut row, before) = Row::read::<Listed>(&self.device, LISTED_ROW).await?;
        let groups = self.chat_infos().await?.into_iter().filter(|it| it.group && !it.left);
        // A request to leave outlasts the post.
        let led = groups.filter(|it| it.was_demoted || is_admin(it, me.account));
        let known = notes.keys().chain(before.all.keys()).copied();
        let chats = Vec::from_iter(BTreeSet::from_iter(led.map(|it| it.chat).chain(known)));
        let Some(mut standing) = self.standing_resignations(&chats).await? else { return Ok(()) };
        notes.retain(|chat, _| {
            !standing.iter().any(|it| (it.chat, it.device) == (*chat, me.device))
        });
        // Of a group's requests, the one that is due first is shown.
        standing.sort_by_key(|it| std::cmp::Reverse(it.wait_ms));
        let request = |WaitingResignation { chat, device, leaves, wait_ms }| {
            let (due_ms, old_ms) = (now_ms() + wait_ms, before.all.get(&chat).map(|it| it.due_ms));
            let due_ms = old_ms.filter(|it| it.abs_diff(due_ms) < DRIFT_MS).unwrap_or(due_ms);
            (chat, Request { device, leaves: leaves != Some(false), due_ms })
        };
        let after = Listed { all: standing.into_iter().map(request).collect(), ended: notes };
        if after != before {
            row.replace(&self.device, &after, Vec::new()).await?;
        }
        Ok(())
    }

    /// `None` from a cluster that is too old to list them.
    async fn standing_resignations(
        &self,
        chats: &[ChatId],
    ) -> Result<Option<Vec<WaitingResignation>>, Error> {
        let mut all = Vec::new();
        for some in chats.chunks(MAX_RESIGNATION_GROUPS) {
            let list = Ask::Resignations(some.into());
            let Some(more) = ask!(self.device, list, Reply::Resignations(it) => it).await? else {
                return Ok(None);
            };
            all.extend(more);
        }
        Ok(Some(all))
    }

    /// The cluster's list decides where it has the request, since an undoing's demotion fulfils none.
    async fn is_fulfilled(
        &self,
        chat: ChatId,
        it: Resignation,
        listed: &Listed,
    ) -> Result<bool, Error> {
        let stands = listed.all.contains_key(&chat) && !listed.ended.contains_key(&chat);
        Ok(!stands && self.goings(chat, it.leaves).await? > it.goings)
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
        let advice = Resigning::own(chat, me.device, leaves, wait_ms).advice;
        self.out.emit(Line::Resigning { chat, status: Progress::Pending, wait_ms, advice }).await?;
        Ok(Outcome::Pending)
    }

    /// `group stay`, on any device.
    pub(crate) async fn call_off(self, chat: ChatId) -> Result<Outcome, Error> {
        let device = &self.app.device;
        let own = Row::read::<Waiting>(device, ROW).await?.1.remove(&chat);
        // Until the cluster has withdrawn it, it is shown, though this home no longer finishes it.
        let me = self.app.me().await?.device;
        if let Some(Resignation { leaves, due_ms, .. }) = own {
            self.list(chat, Some(Request { device: me, leaves, due_ms })).await?;
        }
        self.set(chat, None).await?;
        let standing = timeout(LIST_WAIT, self.app.standing_resignations(&[chat])).await;
        device.call(Ask::WithdrawResignation(chat)).await.map_err(after_acting)?;
        self.list(chat, None).await?;
        despite_held(device.call(Ask::Sync).await.map(drop)).map_err(after_acting)?;
        let info = ask_chat!(device, ChatCommand::Info(chat.into()) => Info).await?;
        let account = self.app.me().await?.account;
        if info.left || own.is_some_and(|it| !it.leaves && !is_admin(&info, account)) {
            return Err(Error::Refused(
                "it is too late, since you are already out of that group or post; ask an admin to bring you back".into(),
            ));
        }
        if matches!(standing, Ok(Ok(Some(all))) if all.is_empty()) {
            let message = "no leaving or stepping down was waiting in that group".into();
            self.out.emit(Event::Warning { message }).await?;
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
        if all.is_empty() {
            return Ok(());
        }
        self.app.look_for_resignations().await;
        let listed = Row::read::<Listed>(&self.app.device, LISTED_ROW).await?.1;
        for (chat, it) in all {
            if it.due_ms <= now_ms() || listed.ended.get(&chat) == Some(&it) {
                match self.app.is_fulfilled(chat, it, &listed).await? {
                    true => self.advance(chat, it, None).await?,
                    false => self.repeat(chat, it).await?,
                }
            }
        }
        Ok(())
    }

    /// Warns of the requests of the account's other devices, but for those that have been `told`.
    pub(crate) async fn tell_of_others(self, told: &mut Told) -> Result<(), Error> {
        self.app.look_for_resignations().await;
        let mut all = self.app.resignations().await?;
        all.retain(|it| !it.finishes_here);
        told.retain(|told| all.iter().any(|it| (it.chat, it.device) == *told));
        for it in all.into_iter().filter(|it| told.insert((it.chat, it.device))) {
            let message = format!("in {}: {}", self.title(it.chat).await, it.advice);
            self.out.emit(Event::Warning { message }).await?;
        }
        Ok(())
    }

    async fn title(self, chat: ChatId) -> String {
        match ask_chat!(self.app.device, ChatCommand::Info(chat.into()) => Info).await {
            Ok(info) => GroupEvent::quote(&info.title),
            Err(_) => format!("group {chat}"),
        }
    }

    async fn repeat(self, chat: ChatId, it: Resignation) -> Result<(), Error> {
        let people = vec![Person::Account(self.app.me().await?.account)];
        let (change, act) = match it.leaves {
            true => (ChatCommand::LeaveGroup(chat.into()), "leaving"),
            false => (ChatCommand::DemoteAdmins { chat: chat.into(), people }, "stepping down"),
        };
        let command = ChatCommand::Automatic { change: Box::new(change), cause: Cause::Repeat };
        let (next, fate) = match self.app.device.call(Ask::Chat(command)).await {
            Ok(_) => (None, "has now taken effect".into()),
            Err(Error::ResignsLater { wait_ms }) => (
                Some(Resignation { due_ms: now_ms() + wait_ms, ..it }),
                format!("waits for {} more", in_hours(wait_ms)),
            ),
            Err(error) if error.may_end() => return Err(error),
            Err(error) => (None, format!("is called off: {error}")),
        };
        let message = format!("your {act} in {} {fate}", self.title(chat).await);
        self.out.deliver(vec![(Event::Warning { message }.into(), None)]).await?;
        if next.is_none() {
            self.list(chat, None).await?;
        }
        self.advance(chat, it, next).await
    }

    async fn list(self, chat: ChatId, next: Option<Request>) -> Result<(), Error> {
        let list = |listed: &mut Listed| {
            listed.all.remove(&chat);
            listed.all.extend(next.map(|it| (chat, it)));
            Ok(())
        };
        Row::update(&self.app.device, LISTED_ROW, list).await
    }

    /// Replaces or deletes a note, unless a command has changed it since it was `seen`.
    async fn advance(
        self,
        chat: ChatId,
        seen: Resignation,
        next: Option<Resignation>,
    ) -> Result<(), Error> {
        let advance = |all: &mut Waiting| {
            if all.get(&chat) == Some(&seen) {
                all.remove(&chat);
                all.extend(next.map(|it| (chat, it)));
            }
            Ok(())
        };
        Row::update(&self.app.device, ROW, advance).await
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

fn is_admin(group: &ChatInfo, account: AccountId) -> bool {
    group.members.iter().any(|it| it.admin && it.account == account)
}

fn now_ms() -> u64 {
    unix_time().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use lanternpost_client::{ChatReply, GroupEventStatus, Named, Reply};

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
            Ask::Chat(ChatCommand::Automatic { change, cause: Cause::Repeat })
                if matches!(*change, ChatCommand::LeaveGroup(_)) =>
            {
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
