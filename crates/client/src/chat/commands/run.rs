//! What each command does: it queues a job, or is answered from what the device holds.

use std::cmp::Reverse;

use lanternpost_wire::limits::{MAX_CIPHERTEXT_BYTES, MAX_TEXT_BYTES};
use lanternpost_wire::{Cause, ChatId, Members, MessageId, Origin};

use super::describe::{group_log, info, member_changes};
use super::keys::former_id;
use super::names::{Halt, Intent, Names, Target, unknown};
use crate::api::chat::{
    Abandoned, ChatCommand, ChatRef, ChatReply, Content, Outgoing, SendId, SendKeys, SendStatus,
    Sent,
};
use crate::chat::common::tables::Table;
use crate::chat::history;
use crate::chat::schedule::{namesakes, titles};
use crate::chat::sending::job::{IdUse, Task};
use crate::chat::sending::outbox::Founding;
use crate::chat::sending::settle;
use crate::{CommandId, Ctx, Error};

/// A command that has no answer yet.
pub struct OpenCommand {
    pub id: CommandId,
    pub serial: u64,
    pub deadline_ms: u64,
    pub command: ChatCommand,
    pub cause: Option<Cause>,
}

/// What a command works on.
pub struct Runner<'a> {
    pub names: Names<'a>,
}

impl Runner<'_> {
    /// The answer to a command whose conversation could not be found in time.
    pub fn refuse(&mut self, cx: &mut Ctx, command: &ChatCommand) -> Result<ChatReply, Error> {
        let why = if cx.removed() {
            Error::Removed { by: Vec::new() }
        } else {
            cx.shut_out().unwrap_or_else(|| cx.why_unanswered())
        };
        let id = match command {
            // Without its conversation, the device can't tell whether an earlier call has saved it.
            ChatCommand::Send { key: Some(_), .. }
            | ChatCommand::Submit(
                Outgoing { id: SendId::Key(_) | SendId::Callers(_), .. }
                | Outgoing { id: SendId::InHome(_), chat: ChatRef::Title(_), .. },
            ) => return Err(if why.is_passing() { Error::Unconfirmed } else { why }),
            ChatCommand::Submit(Outgoing {
                id: SendId::Fresh(id) | SendId::InHome(id), ..
            }) => *id,
            ChatCommand::Send { .. } => self.names.scheduler.shared.next_id(cx),
            _ => return Err(why),
        };
        Ok(ChatReply::Sent(Sent::refused(id, ChatId::default(), why)))
    }

    pub fn run(&mut self, cx: &mut Ctx, open: &OpenCommand) -> Result<ChatReply, Halt> {
        let title = super::title_of(&open.command);
        if title.is_some_and(|it| namesakes::may_lack(cx, self.names.scheduler, it)) {
            return Err(Halt::Lookup);
        }
        let messages = |list: Vec<_>| {
            ChatReply::Messages(list.into_iter().map(|(_, message)| message).collect())
        };
        Ok(match &open.command {
            ChatCommand::Send { chat, content, key } => {
                let id = key.clone().map(SendId::Key);
                return self.send(cx, open, (chat, content), id.as_ref(), false);
            }
            ChatCommand::Submit(send @ Outgoing { chat, content, id, resumes }) => {
                match self.told_refused(cx, send)? {
                    Some(sent) => ChatReply::Sent(sent),
                    None => return self.send(cx, open, (chat, content), Some(id), *resumes),
                }
            }
            ChatCommand::SendKeys(chat) => {
                let chat = self.names.target(cx, chat, Intent::Write)?.chat;
                ChatReply::SendKeys(SendKeys::of(cx, chat))
            }
            ChatCommand::Abandon(send) => {
                self.abandon(cx, send);
                ChatReply::Done
            }
            ChatCommand::Open(chat) => {
                let target = self.names.target(cx, chat, Intent::Write)?;
                if self.names.scheduler.get(&cx.db, target.chat).members.roster.generation == 0 {
                    return self.queue(cx, open, &target, None, Task::Rekey { over: 0 });
                }
                ChatReply::Chat(target.chat)
            }
            ChatCommand::CreateGroup { .. }
            | ChatCommand::CreateGroupOnce { .. }
            | ChatCommand::AddToGroup { .. }
            | ChatCommand::RemoveFromGroup { .. }
            | ChatCommand::LeaveGroup(_)
            | ChatCommand::AppointAdmins { .. }
            | ChatCommand::DemoteAdmins { .. }
            | ChatCommand::HandOver { .. }
            | ChatCommand::RenameGroup { .. } => {
                let (target, group_request) = self.names.group_request(cx, &open.command)?;
                return self.queue(cx, open, &target, None, Task::Change(group_request));
            }
            ChatCommand::Automatic { .. } => {
                return Err(Error::invalid("that changes no group").into());
            }
            ChatCommand::Vouch { chat, people } => {
                let target = self.names.group(cx, chat, Intent::Write)?;
                let task = Task::Vouch(self.names.accounts(cx, people)?);
                return self.queue(cx, open, &target, None, task);
            }
            ChatCommand::GroupLog(chat) => {
                let chat = self.names.known(cx, chat)?;
                ChatReply::GroupLog(group_log(cx, self.names.scheduler, chat))
            }
            ChatCommand::GroupUndoing { chat, stolen } => {
                let chat = self.names.known(cx, &ChatRef::Id(*chat))?;
                let scheduler = &mut *self.names.scheduler;
                ChatReply::GroupUndoing(
                    scheduler.update(cx, chat, |cx, it, _| it.members.undoing(cx, stolen)),
                )
            }
            ChatCommand::List => {
                let chats = self.names.scheduler.all(&cx.db).into_iter();
                let mut all: Vec<_> =
                    chats.filter_map(|chat| info(cx, self.names.scheduler, chat, None)).collect();
                all.sort_by_key(|info| Reverse(info.last_at_ms));
                ChatReply::Chats(all)
            }
            ChatCommand::Info(chat) => {
                let Target { chat, peer } = self.names.target(cx, chat, Intent::Read)?;
                ChatReply::Info(
                    info(cx, self.names.scheduler, chat, peer).ok_or_else(|| unknown(chat))?,
                )
            }
            ChatCommand::History { chat, after, limit } => {
                let chat = self.names.known(cx, chat)?;
                ChatReply::Messages(history::after(cx, chat, *after, *limit))
            }
            ChatCommand::HistoryBefore { chat, before, limit } => {
                let chat = self.names.known(cx, chat)?;
                ChatReply::Messages(history::before(cx, chat, *before, *limit))
            }
            ChatCommand::Inbox { after, limit } => {
                messages(self.names.scheduler.shared.history.inbox.read(cx, *after, *limit))
            }
            ChatCommand::Unread { reader, limit, take } => {
                let unread = self.names.scheduler.shared.history.inbox.read(
                    cx,
                    history::reader_position(&cx.db, reader),
                    *limit,
                );
                if let Some((last, _)) = unread.last().filter(|_| *take) {
                    history::mark_read(&mut cx.db, reader, *last);
                }
                messages(unread)
            }
            ChatCommand::MarkRead { reader, position } => {
                history::mark_read(&mut cx.db, reader, *position);
                ChatReply::Done
            }
            ChatCommand::Recorded { after, limit, only } => ChatReply::Recorded(
                self.names.scheduler.shared.history.recorded.read_of(cx, *only, *after, *limit),
            ),
            ChatCommand::MemberChanges(chat) => {
                let chat = self.names.known(cx, chat)?;
                ChatReply::MemberChanges(member_changes(group_log(cx, self.names.scheduler, chat)))
            }
            ChatCommand::InboxChats { after } => ChatReply::InboxChats(
                self.names.scheduler.shared.history.inbox.chats_after(&mut cx.db, *after),
            ),
            ChatCommand::ReadOwnChat { .. }
            | ChatCommand::ReadOwnChatForInbox
            | ChatCommand::ReadChat(_)
            | ChatCommand::FindGroups
            | ChatCommand::KeepSignalsFrom(_)
            | ChatCommand::SendReceipts(_)
            | ChatCommand::SendTyping { .. }
            | ChatCommand::Activity { .. } => {
                unreachable!("it waits elsewhere")
            }
            // A device that may read nothing learns the cause from its next command.
            ChatCommand::ConfirmTitle(_) if cx.removed() || cx.shut_out().is_some() => {
                ChatReply::Done
            }
            ChatCommand::ConfirmTitle(chat) => {
                match titles::confirm(cx, self.names.scheduler, *chat, 0) {
                    true => ChatReply::Done,
                    false => return Err(Halt::Lookup),
                }
            }
            ChatCommand::Namesakes(chat) => ChatReply::Namesakes(namesakes::told(cx, *chat)),
            ChatCommand::Backlogs => ChatReply::Backlogs(self.names.scheduler.backlogs().collect()),
            ChatCommand::InSight { for_ms } => {
                cx.session.note_sight(cx.now_ms, *for_ms);
                ChatReply::Done
            }
            ChatCommand::Trickle => ChatReply::Trickle(
                cx.session.trickled_ms().map(|at_ms| cx.now_ms.saturating_sub(at_ms)),
            ),
            ChatCommand::ReadMuted(chat) => {
                let log = &self.names.scheduler.get(&cx.db, *chat).log;
                let end = log.listed.max(log.muted_head);
                let is_unread = end > log.head;
                if is_unread {
                    self.names.scheduler.update(cx, *chat, |_, it, _| it.log.reach(end, 0));
                }
                ChatReply::Unread(is_unread)
            }
            ChatCommand::PreviewKeys(chats) => ChatReply::PreviewKeys(
                super::preview::preview_keys(cx, self.names.scheduler, chats),
            ),
            ChatCommand::Received(chat) => {
                ChatReply::Received(super::received::received(cx, self.names.scheduler, *chat))
            }
            ChatCommand::Held => {
                let active = self.names.scheduler.active();
                ChatReply::Held(active.flat_map(|(it, _)| it.reported.iter().cloned()).collect())
            }
            ChatCommand::Era => {
                let (me, scheduler) = (cx.me().account, &mut *self.names.scheduler);
                ChatReply::Era(
                    cx.era() + scheduler.get(&cx.db, ChatId::direct(&me, &me)).log.rewinds,
                )
            }
            ChatCommand::Unsettled => ChatReply::Unsettled(self.unsettled()),
            ChatCommand::TakeSettled => {
                let settled = settle::tell_settled(&mut cx.db);
                Table::Settled.clear(&mut cx.db);
                ChatReply::Unsettled(settled)
            }
            ChatCommand::Settled => ChatReply::Unsettled(settle::tell_settled(&mut cx.db)),
            ChatCommand::ForgetSettled(told) => {
                settle::forget(&mut cx.db, told);
                ChatReply::Done
            }
            ChatCommand::HoldSends => return self.hand_over(cx),
        })
    }

    fn unsettled(&self) -> Vec<Sent> {
        let of_chat = self.names.scheduler.active().flat_map(|(conversation, _)| {
            let sent = |id| Sent::new(id, conversation.chat, SendStatus::Unconfirmed);
            conversation.unsettled.ids().map(sent)
        });
        of_chat.collect()
    }

    /// Lets no message leave any more, and answers once none is on its way.
    fn hand_over(&mut self, cx: &mut Ctx) -> Result<ChatReply, Halt> {
        let scheduler = &mut *self.names.scheduler;
        scheduler.shared.is_handing_over = true;
        let outboxes =
            scheduler.active().filter_map(|(conversation, _)| conversation.outbox.as_ref());
        if outboxes.flat_map(|outbox| &outbox.jobs).any(|job| job.is_message() && job.flying > 0) {
            return Err(Halt::Lookup);
        }
        scheduler.update_active(cx, |cx, it, around| it.sender(around).drop_needless_notes(cx));
        let jobs = scheduler.active().flat_map(|(it, _)| &it.outbox).flat_map(|it| &it.jobs);
        let new = jobs.filter(|job| matches!(job.task, Task::Message { id: IdUse::None, .. }));
        let unsent =
            new.filter(|job| !job.is_in_doubt() && job.noted.is_none() && job.landed.is_none());
        Ok(ChatReply::Unsent(unsent.map(|job| job.id).collect()))
    }

    /// The refusal that has been told of the try which `send` carries on.
    fn told_refused(&mut self, cx: &mut Ctx, send: &Outgoing) -> Result<Option<Sent>, Halt> {
        Ok(match &send.id {
            SendId::Fresh(id) if send.resumes => settle::told_refused(&cx.db, *id),
            SendId::Key(key) if send.resumes => {
                let here = self.names.target(cx, &send.chat, Intent::Write)?.chat;
                let ids = [SendKeys::of(cx, here).id(key), former_id(cx, key)].into_iter();
                ids.filter_map(|id| settle::told_refused(&cx.db, id)).find(|it| it.chat == here)
            }
            _ => None,
        })
    }

    fn send(
        &mut self,
        cx: &mut Ctx,
        open: &OpenCommand,
        (chat, content): (&ChatRef, &Content),
        id: Option<&SendId>,
        resumes: bool,
    ) -> Result<ChatReply, Halt> {
        let envelope =
            content.encode().ok_or_else(|| Error::invalid("that kind of content can't be sent"))?;
        // An app's own framing gets the slack that the store leaves.
        let limit = match content {
            Content::App { .. } => {
                MAX_CIPHERTEXT_BYTES
                    - lanternpost_crypto::Secret::OVERHEAD_BYTES
                    - Content::OVERHEAD_BYTES
            }
            _ => MAX_TEXT_BYTES,
        };
        let size = envelope.len() - Content::OVERHEAD_BYTES;
        if size > limit {
            let cause = format!(
                "a message holds at most {MAX_TEXT_BYTES} bytes, and this one has {size}; split it"
            );
            return Err(Error::invalid(cause).into());
        }
        let target = self.names.target(cx, chat, Intent::Write)?;
        let (id, used) = match id {
            None => (None, IdUse::None),
            Some(SendId::Fresh(id)) => (Some(*id), if resumes { IdUse::Try } else { IdUse::None }),
            Some(SendId::InHome(id)) => (Some(*id), IdUse::Home),
            Some(SendId::Callers(id)) => (Some(*id), IdUse::Caller { former: None }),
            Some(SendId::Key(key)) => {
                let former = Some(former_id(cx, key));
                (Some(SendKeys::of(cx, target.chat).id(key)), IdUse::Caller { former })
            }
        };
        self.queue(cx, open, &target, id, Task::Message { envelope: envelope.into(), id: used })
    }

    fn abandon(&mut self, cx: &mut Ctx, Abandoned { chat, id, keyed }: &Abandoned) {
        // A name is pinned before anything is sent to it.
        let Ok(Target { chat, .. }) = self.names.target(cx, chat, Intent::Write) else {
            return settle::never_left(cx, *id);
        };
        let envelope = keyed.as_ref().and_then(|(_, content)| content.encode()).unwrap_or_default();
        let former = keyed.as_ref().map(|(key, _)| former_id(cx, key));
        let used = if keyed.is_some() { IdUse::Caller { former } } else { IdUse::None };
        let task = Task::Message { envelope: envelope.into(), id: used };
        self.names
            .scheduler
            .update(cx, chat, |cx, it, around| it.sender(around).doubt(cx, *id, &task));
    }

    fn queue(
        &mut self,
        cx: &mut Ctx,
        open: &OpenCommand,
        target: &Target,
        id: Option<MessageId>,
        task: Task,
    ) -> Result<ChatReply, Halt> {
        let known = self.names.scheduler.get(&cx.db, target.chat);
        let taken_up = match &open.command {
            ChatCommand::CreateGroup { title, .. }
            | ChatCommand::CreateGroupOnce { title, .. }
            | ChatCommand::RenameGroup { title, .. } => Some(title),
            _ => known.members.roster.title.as_ref().filter(|_| {
                !known.log.answered
                    && known.outbox.is_none()
                    && matches!(task, Task::Message { .. })
            }),
        };
        let namesake = taken_up.cloned().and_then(|title| {
            let taken = (target.chat, title.trim());
            namesakes::tell(cx, self.names.scheduler, taken, &task, open.deadline_ms)
        });
        self.names.scheduler.update(cx, target.chat, |cx, conversation, around| {
            let mut sender = conversation.sender(around);
            sender.outbox.namesakes.extend(namesake.map(|it| (open.id, it)));
            if let Some(peer) = target.peer {
                sender.outbox.founding = Some(Founding::direct([cx.me().account, peer]));
            } else if sender.members.roster.generation == 0
                // A restore may have lost the whole conversation.
                && let Some(Members { origin: Origin::Direct, list }) = sender.members.last_members(&cx.db)
                && let Some((first, last)) = list.first().zip(list.last())
            {
                sender.outbox.founding = Some(Founding::direct([first.account, last.account]));
            }
            let id = id.unwrap_or_else(|| sender.shared.next_id(cx));
            sender.enqueue(cx, id, task, Some(open.id), open.deadline_ms);
            if let Some(job) = sender.outbox.jobs.back_mut().filter(|it| it.id == id) {
                job.cause = open.cause;
            }
        });
        Err(Halt::Queued)
    }
}
