//! Commands: finding what they name, then queueing a job or answering from what is held.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_wire::limits::{MAX_CIPHERTEXT_BYTES, MAX_GROUP_ACCOUNTS, MAX_TEXT_BYTES};
use lanternpost_wire::{Body, ChatId, Denial, Member, Members, MessageId, Origin};
use rand::RngExt;

use super::cipher::Channel;
use super::generation::Generation;
use super::job::Task;
use super::outbox::Founding;
use super::put_back::last_members;
use super::{
    ChatCommand, ChatInfo, ChatMember, ChatRef, ChatReply, Chats, Content, Person, SendStatus,
    Sent, facts, history,
};
use crate::{CommandId, Ctx, Error, Reply};

const MAX_TITLE_BYTES: usize = 256;

/// A command that waits for a name to be looked up, or for a group to be found.
pub(super) struct Call {
    id: CommandId,
    deadline_ms: u64,
    command: ChatCommand,
}

/// Why a command has no answer yet.
enum Halt {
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
struct Target {
    chat: ChatId,
    peer: Option<AccountId>,
}

impl Chats {
    pub(crate) fn on_command(
        &mut self,
        cx: &mut Ctx,
        id: CommandId,
        deadline_ms: u64,
        command: ChatCommand,
    ) {
        // Earlier commands go first, if what they waited for has come.
        self.retry_calls(cx);
        // The push that brings the group may still be on its way.
        if let Some(ChatRef::Title(title)) = chat_of(&command)
            && let Err(Halt::Failed(Error::NotFound(_))) = self.titled(cx, title, false)
        {
            self.sync.begin_round();
        }
        self.attempt(cx, Call { id, deadline_ms, command });
    }

    pub(crate) fn on_name(&mut self, cx: &mut Ctx, name: &str, found: Result<AccountId, Error>) {
        self.failed_name = found.err().map(|error| (name.to_owned(), error));
        self.calls_due = true;
        self.retry_calls(cx);
        self.failed_name = None;
    }

    pub(super) fn retry_calls(&mut self, cx: &mut Ctx) {
        if std::mem::take(&mut self.calls_due) {
            for call in std::mem::take(&mut self.calls) {
                self.attempt(cx, call);
            }
        }
    }

    /// Tries the waiting commands again, and sets the alarm for their deadlines.
    pub(super) fn watch_calls(&mut self, cx: &mut Ctx) {
        let by_title = |call: &Call| matches!(chat_of(&call.command), Some(ChatRef::Title(_)));
        self.calls_due |= self.holds_sends
            || self.calls.iter().any(|call| call.deadline_ms <= cx.now_ms || by_title(call));
        self.retry_calls(cx);
        self.calls.iter().for_each(|call| self.alarm.set(call.deadline_ms));
    }

    fn attempt(&mut self, cx: &mut Ctx, call: Call) {
        let chat = chat_of(&call.command);
        let is_behind = chat.is_some()
            && self.calls.iter().rev().any(|earlier| chat_of(&earlier.command) == chat);
        let result = if is_behind { Err(Halt::Lookup) } else { self.run(cx, &call) };
        let reply = match result {
            Ok(reply) => Ok(reply),
            Err(Halt::Queued) => return,
            Err(Halt::Lookup) if call.deadline_ms > cx.now_ms && !cx.removed() => {
                return self.calls.push(call);
            }
            Err(Halt::Lookup) => self.refuse(cx, &call.command),
            Err(Halt::Failed(error)) => Err(error),
        };
        cx.reply(call.id, reply.map(Reply::Chat));
    }

    /// The answer to a command whose conversation could not be found in time.
    fn refuse(&mut self, cx: &mut Ctx, command: &ChatCommand) -> Result<ChatReply, Error> {
        let why = if cx.removed() { Error::Removed { by: Vec::new() } } else { Error::Unreachable };
        let id = match command {
            ChatCommand::SendWithId { id, .. }
            | ChatCommand::SendNew { id, .. }
            | ChatCommand::SendAgain { id, .. } => *id,
            ChatCommand::Send { key: Some(key), .. } => keyed_id(cx, key),
            ChatCommand::Send { .. } => self.next_id(cx),
            _ => return Err(why),
        };
        Ok(ChatReply::Sent(Sent {
            id,
            chat: ChatId::default(),
            status: SendStatus::Refused(why.to_string()),
        }))
    }

    fn run(&mut self, cx: &mut Ctx, call: &Call) -> Result<ChatReply, Halt> {
        let messages = |list: Vec<_>| {
            ChatReply::Messages(list.into_iter().map(|(_, message)| message).collect())
        };
        Ok(match &call.command {
            ChatCommand::Send { chat, content, key } => {
                let id = key.as_ref().map(|key| keyed_id(cx, key));
                return self.send(cx, call, chat, id, content);
            }
            ChatCommand::SendWithId { chat, id, content }
            | ChatCommand::SendNew { chat, id, content } => {
                return self.send(cx, call, chat, Some(*id), content);
            }
            ChatCommand::SendAgain { was_killed, chat, id, content } => {
                if let Some(sent) = self.told_refused.iter().find(|sent| sent.id == *id) {
                    return Ok(ChatReply::Sent(sent.clone()));
                }
                let sent = self.send(cx, call, chat, Some(*id), content);
                if *was_killed && matches!(sent, Err(Halt::Queued)) {
                    let chat = self.target(cx, chat, true)?.chat;
                    self.doubt_if_forgotten(cx, chat, *id);
                }
                return sent;
            }
            ChatCommand::Open(chat) => {
                let target = self.target(cx, chat, true)?;
                if self.rosters.get(&cx.db, target.chat).generation == 0 {
                    return self.queue(cx, call, &target, None, Task::Rekey { over: 0 });
                }
                ChatReply::Chat(target.chat)
            }
            ChatCommand::CreateGroup { title, people } => {
                return self.create_group(cx, call, title, people);
            }
            ChatCommand::AddToGroup { chat, people } => {
                let (target, added) = (self.group(cx, chat)?, self.accounts(cx, people)?);
                return self.queue(
                    cx,
                    call,
                    &target,
                    None,
                    Task::Change { added, removed: Vec::new() },
                );
            }
            ChatCommand::RemoveFromGroup { chat, people } => {
                let (target, removed) = (self.group(cx, chat)?, self.accounts(cx, people)?);
                if removed.contains(&cx.me().account) {
                    return Err(Error::invalid(
                        "you can't remove yourself from a group; leave it instead",
                    )
                    .into());
                }
                return self.queue(
                    cx,
                    call,
                    &target,
                    None,
                    Task::Change { added: Vec::new(), removed },
                );
            }
            ChatCommand::LeaveGroup(chat) => {
                let target = self.group(cx, chat)?;
                return self.queue(cx, call, &target, None, Task::Leave);
            }
            ChatCommand::List => {
                let chats = self.logs.chats().into_iter();
                let mut all: Vec<_> =
                    chats.filter_map(|chat| self.info(cx, &Target { chat, peer: None })).collect();
                all.sort_by_key(|info| Reverse(info.last_at_ms));
                ChatReply::Chats(all)
            }
            ChatCommand::Info(chat) => {
                let target = self.target(cx, chat, false)?;
                ChatReply::Info(self.info(cx, &target).ok_or_else(|| unknown(target.chat))?)
            }
            ChatCommand::History { chat, after, limit } => {
                let chat = self.known(cx, chat)?;
                ChatReply::Messages(history::after(cx, chat, *after, *limit))
            }
            ChatCommand::HistoryBefore { chat, before, limit } => {
                let chat = self.known(cx, chat)?;
                ChatReply::Messages(history::before(cx, chat, *before, *limit))
            }
            ChatCommand::Inbox { after, limit } => {
                messages(self.history.inbox.read(cx, *after, *limit))
            }
            ChatCommand::Unread { reader, limit, take } => {
                let unread =
                    self.history.inbox.read(cx, history::reader_position(&cx.db, reader), *limit);
                if let Some((last, _)) = unread.last().filter(|_| *take) {
                    history::mark_read(&mut cx.db, reader, *last);
                }
                messages(unread)
            }
            ChatCommand::MarkRead { reader, position } => {
                history::mark_read(&mut cx.db, reader, *position);
                ChatReply::Done
            }
            ChatCommand::Recorded { after, limit } => {
                ChatReply::Recorded(self.history.recorded.read(cx, *after, *limit))
            }
            ChatCommand::Era => ChatReply::Era(cx.era()),
            ChatCommand::Unsettled => ChatReply::Unsettled(self.unsettled()),
            ChatCommand::TakeSettled => ChatReply::Unsettled(self.take_settled(&mut cx.db)),
            ChatCommand::Settled => ChatReply::Unsettled(self.tell_settled(&cx.db)),
            ChatCommand::ForgetSettled(told) => {
                super::settle::forget(&mut cx.db, told);
                ChatReply::Done
            }
            ChatCommand::HoldSends => {
                self.holds_sends = true;
                if self.has_messages_flying() {
                    return Err(Halt::Lookup);
                }
                self.clear_doubts(cx);
                ChatReply::Done
            }
        })
    }

    fn send(
        &mut self,
        cx: &mut Ctx,
        call: &Call,
        chat: &ChatRef,
        id: Option<MessageId>,
        content: &Content,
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
        let target = self.target(cx, chat, true)?;
        if let Some(id) =
            id.filter(|&id| self.history.ids.contains(&cx.db, target.chat, cx.me().device, id))
        {
            return Ok(ChatReply::Sent(Sent { id, chat: target.chat, status: SendStatus::Saved }));
        }
        let keyed = id.is_some() && !matches!(call.command, ChatCommand::SendNew { .. });
        self.queue(cx, call, &target, id, Task::Message { envelope: envelope.into(), keyed })
    }

    fn queue(
        &mut self,
        cx: &mut Ctx,
        call: &Call,
        target: &Target,
        id: Option<MessageId>,
        task: Task,
    ) -> Result<ChatReply, Halt> {
        if let Some(peer) = target.peer {
            self.outbox(target.chat).founding = Some(Founding::direct([cx.me().account, peer]));
        } else if self.rosters.get(&cx.db, target.chat).generation == 0
            && let Some(Members { origin: Origin::Direct, list }) =
                last_members(&cx.db, target.chat)
            && let Some((first, last)) = list.first().zip(list.last())
        {
            self.outbox(target.chat).founding =
                Some(Founding::direct([first.account, last.account]));
        }
        let id = id.unwrap_or_else(|| self.next_id(cx));
        self.enqueue(cx, target.chat, id, task, Some(call.id), call.deadline_ms);
        Err(Halt::Queued)
    }

    fn create_group(
        &mut self,
        cx: &mut Ctx,
        call: &Call,
        title: &str,
        people: &[Person],
    ) -> Result<ChatReply, Halt> {
        let title = title.trim().to_owned();
        if title.len() > MAX_TITLE_BYTES
            || title.is_empty()
            || title.parse() != Ok(ChatRef::Title(title.clone()))
        {
            let rule = format!(
                "a group's name has 1 to {MAX_TITLE_BYTES} bytes, does not start with @, and is not an id"
            );
            return Err(Error::invalid(rule).into());
        }
        let creator = cx.me().account;
        let mut accounts = self.accounts(cx, people)?;
        accounts.retain(|&account| account != creator);
        accounts.insert(0, creator);
        if accounts.len() > MAX_GROUP_ACCOUNTS {
            return Err(Error::refused(Denial::GroupFull).into());
        }
        let nonce = cx.rng.random();
        let chat = ChatId::group(&creator, &nonce);
        self.outbox(chat).founding =
            Some(Founding { origin: Origin::Group { creator, nonce }, accounts, title });
        self.queue(cx, call, &Target { chat, peer: None }, None, Task::Rekey { over: 0 })
    }

    fn account(&self, cx: &mut Ctx, name: &str) -> Result<AccountId, Halt> {
        match &self.failed_name {
            Some((failed, error)) if failed == name => Err(error.clone().into()),
            _ => cx.resolve(name).ok_or(Halt::Lookup),
        }
    }

    /// The accounts of `people`, in order and without repeats. All names are looked up at once.
    fn accounts(&self, cx: &mut Ctx, people: &[Person]) -> Result<Vec<AccountId>, Halt> {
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

    /// With `patient`, a title that is not known yet waits for the device to catch up.
    fn target(&mut self, cx: &mut Ctx, chat: &ChatRef, patient: bool) -> Result<Target, Halt> {
        let peer = match chat {
            ChatRef::Id(chat) => return Ok(Target { chat: *chat, peer: None }),
            ChatRef::Title(title) => {
                return Ok(Target { chat: self.titled(cx, title, patient)?, peer: None });
            }
            ChatRef::Account(account) => *account,
            ChatRef::Name(name) => self.account(cx, name)?,
        };
        Ok(Target { chat: ChatId::direct(&cx.me().account, &peer), peer: Some(peer) })
    }

    fn known(&mut self, cx: &mut Ctx, chat: &ChatRef) -> Result<ChatId, Halt> {
        let Target { chat, peer } = self.target(cx, chat, false)?;
        if peer.is_some() || self.logs.get(chat).is_some() {
            Ok(chat)
        } else {
            Err(unknown(chat).into())
        }
    }

    fn group(&mut self, cx: &mut Ctx, chat: &ChatRef) -> Result<Target, Halt> {
        let target = self.target(cx, chat, true)?;
        if target.peer.is_some()
            || self.rosters.get(&cx.db, target.chat).origin == Some(Origin::Direct)
        {
            return Err(Error::invalid("that conversation is not a group").into());
        }
        Ok(target)
    }

    fn titled(&mut self, cx: &mut Ctx, title: &str, patient: bool) -> Result<ChatId, Halt> {
        let me = cx.me().account;
        let mut found = Vec::new();
        for chat in self.logs.chats() {
            self.read_title(cx, chat);
            let roster = self.rosters.get(&cx.db, chat);
            if roster
                .title
                .as_ref()
                .is_some_and(|known| known.to_lowercase() == title.to_lowercase())
            {
                found.push((roster.is_member(&me), chat));
            }
        }
        let best = found.iter().map(|(fit, _)| *fit).max();
        found.retain(|(fit, _)| Some(*fit) == best);
        match found[..] {
            [(_, chat)] => Ok(chat),
            [] if patient && !self.is_current() => Err(Halt::Lookup),
            [] => Err(Error::NotFound(format!(
                "no group is named {title:?}; write @name for a person"
            ))
            .into()),
            _ => {
                let ids: Vec<_> = found.iter().map(|(_, chat)| chat.to_string()).collect();
                Err(Error::invalid(format!(
                    "several groups are named {title:?}; use one of their ids: {}",
                    ids.join(", ")
                ))
                .into())
            }
        }
    }

    fn info(&mut self, cx: &mut Ctx, &Target { chat, peer }: &Target) -> Option<ChatInfo> {
        let me = cx.me().account;
        self.read_title(cx, chat);
        let roster = self.rosters.get(&cx.db, chat);
        let members = roster.members(u64::MAX).or_else(|| {
            // Messages can show while the first record waits for a fact.
            if let Some((generation, _)) = Generation::after(&cx.db, chat, 0)
                && let Some(entry) = self.unverified.get(&cx.db, Channel { chat, generation })
                && let Body::Key(record) = &entry.body
                // Only a one-to-one conversation's id vouches for its members.
                && record.origin == Origin::Direct
            {
                return Members::stated(&chat, record).ok();
            }
            if let Some(lost) = last_members(&cx.db, chat) {
                return Some(lost);
            }
            let peer = peer.or((chat == ChatId::direct(&me, &me)).then_some(me))?;
            let accounts: Vec<_> = BTreeSet::from([me, peer]).into_iter().collect();
            Members::founded(Origin::Direct, &me, &accounts).ok()
        })?;
        let (left, group) = (members.get(&me).is_none(), members.origin != Origin::Direct);
        let named = |member: Member| {
            let name = facts::name(cx, member.account);
            if name.is_empty() {
                cx.want_facts(member.account);
            }
            ChatMember { account: member.account, name, admin: member.admin }
        };
        let members: Vec<_> = members.list.into_iter().map(named).collect();

        let title = match members.iter().find(|member| member.account != me).or(members.first()) {
            Some(other) if !group => format!("@{}", other.name),
            _ => roster.title.clone().unwrap_or_default(),
        };
        let log = self.logs.get(chat);
        let (answered, last_seq, last_at_ms) =
            log.map_or((false, 0, 0), |log| (log.answered, log.last_message, log.at_ms));
        Some(ChatInfo { chat, title, group, members, left, answered, last_seq, last_at_ms })
    }
}

fn chat_of(command: &ChatCommand) -> Option<&ChatRef> {
    match command {
        ChatCommand::Send { chat, .. }
        | ChatCommand::SendWithId { chat, .. }
        | ChatCommand::SendNew { chat, .. }
        | ChatCommand::SendAgain { chat, .. }
        | ChatCommand::AddToGroup { chat, .. }
        | ChatCommand::RemoveFromGroup { chat, .. }
        | ChatCommand::LeaveGroup(chat)
        | ChatCommand::Open(chat) => Some(chat),
        _ => None,
    }
}

/// Only this device can compute it, so the store can't test guesses at a caller's key.
fn keyed_id(cx: &Ctx, key: &str) -> MessageId {
    let signature = cx.me().signing.sign("lanternpost 1 send key", key.as_bytes());
    let hash = Hash::of("lanternpost 1 keyed message id", &[&signature.0]);
    MessageId(std::array::from_fn(|at| hash.0[at]))
}

fn unknown(chat: ChatId) -> Error {
    Error::NotFound(format!("this device knows no conversation {chat}; sync, or check the id"))
}
