//! Commands: those that wait for a name keep their order here, and the rest are `run` at once.

mod describe;
mod groups;
mod keys;
mod names;
pub mod preview;
pub mod received;
mod run;
mod search;

pub use self::names::NameState;
use self::names::{Halt, Names};
pub use self::run::OpenCommand;
use self::run::Runner;
use self::search::Search;
use crate::api::chat::{ChatCommand, ChatRef, Outgoing};
use crate::chat::schedule::Scheduler;
use crate::{Ctx, Reply};

#[derive(Default)]
pub struct Commands {
    /// Those that wait for a name to be looked up, or for a group to be found.
    waiting: Vec<OpenCommand>,
    /// The conversations that they name, without repeats.
    awaited: Vec<ChatRef>,
    searches: Vec<Search>,
}

impl Commands {
    /// Answers a command, queues it in its conversation, or keeps it until its name is known.
    pub fn attempt(
        &mut self,
        cx: &mut Ctx,
        scheduler: &mut Scheduler,
        state: NameState<'_>,
        open: OpenCommand,
    ) {
        if matches!(open.command, ChatCommand::FindGroups) {
            let search = Search::begin(open.id, open.deadline_ms, &mut scheduler.shared);
            return self.searches.push(search);
        }
        let given = given_title(&open.command);
        let named = || chat_of(&open.command).into_iter().chain(&given);
        let mut runner = Runner {
            names: Names { scheduler, state, serial: open.serial, is_over: !open.may_wait(cx) },
        };
        // One that may not wait begins nothing, and only its conversation knows how it stands.
        let is_behind = open.may_wait(cx)
            && named().any(|chat| {
                self.awaited.iter().any(|it| it == chat || runner.names.may_be_same(cx, it, chat))
            });
        let reply = match if is_behind { Err(Halt::Lookup) } else { runner.run(cx, &open) } {
            Ok(reply) => Ok(reply),
            Err(Halt::Queued) => return,
            Err(Halt::Lookup) if open.may_wait(cx) => {
                let new = Vec::from_iter(named().filter(|it| !self.awaited.contains(it)).cloned());
                self.awaited.extend(new);
                return self.waiting.push(open);
            }
            Err(Halt::Lookup) => runner.refuse(cx, &open.command),
            Err(Halt::Failed(error)) => Err(error),
        };
        cx.reply(open.id, reply.map(Reply::Chat));
    }

    /// Tries the waiting commands again, in their order.
    pub fn retry(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, state: NameState<'_>) {
        self.awaited.clear();
        for open in std::mem::take(&mut self.waiting) {
            self.attempt(cx, scheduler, state, open);
        }
        self.searches.retain_mut(|search| search.waits(cx, scheduler));
    }

    /// Whether a command waits for something other than a name's lookup, whose end is announced.
    pub fn are_due(&self, cx: &Ctx) -> bool {
        !self.searches.is_empty()
            || self.waiting.iter().any(|open| {
                !open.may_wait(cx)
                    || title_of(&open.command).is_some()
                    || matches!(open.command, ChatCommand::HoldSends | ChatCommand::ConfirmTitle(_))
            })
    }

    /// A process that is handing its device over does not stay for a transfer.
    pub fn extend(&mut self, by_ms: u64) {
        for open in
            self.waiting.iter_mut().filter(|it| !matches!(it.command, ChatCommand::HoldSends))
        {
            open.deadline_ms = open.deadline_ms.saturating_add(by_ms);
        }
        self.searches.iter_mut().for_each(|search| search.extend(by_ms));
    }

    pub fn next_deadline_ms(&self) -> Option<u64> {
        let searches = self.searches.iter().map(|search| search.due_ms);
        self.waiting.iter().map(|open| open.deadline_ms).chain(searches).min()
    }
}

impl OpenCommand {
    pub fn new(id: crate::CommandId, serial: u64, deadline_ms: u64, command: ChatCommand) -> Self {
        let (command, cause) = match command {
            ChatCommand::Automatic { change, cause } if chat_of(&change).is_some() => {
                (*change, Some(cause))
            }
            command => (command, None),
        };
        Self { id, serial, deadline_ms, command, cause }
    }

    /// A device that is removed or shut out can look nothing up.
    fn may_wait(&self, cx: &Ctx) -> bool {
        self.deadline_ms > cx.now_ms && !cx.removed() && cx.shut_out().is_none()
    }
}

/// The title by which a command names the group that it writes in.
pub fn title_of(command: &ChatCommand) -> Option<&str> {
    match chat_of(command)? {
        ChatRef::Title(title) => Some(title),
        _ => None,
    }
}

/// The title that a command gives to a group.
fn given_title(command: &ChatCommand) -> Option<ChatRef> {
    match command {
        ChatCommand::CreateGroup { title, .. }
        | ChatCommand::CreateGroupOnce { title, .. }
        | ChatCommand::RenameGroup { title, .. } => Some(ChatRef::Title(title.trim().into())),
        _ => None,
    }
}

fn chat_of(command: &ChatCommand) -> Option<&ChatRef> {
    match command {
        ChatCommand::Send { chat, .. }
        | ChatCommand::Submit(Outgoing { chat, .. })
        | ChatCommand::AddToGroup { chat, .. }
        | ChatCommand::RemoveFromGroup { chat, .. }
        | ChatCommand::AppointAdmins { chat, .. }
        | ChatCommand::DemoteAdmins { chat, .. }
        | ChatCommand::HandOver { chat, .. }
        | ChatCommand::RenameGroup { chat, .. }
        | ChatCommand::Vouch { chat, .. }
        | ChatCommand::LeaveGroup(chat)
        | ChatCommand::SendKeys(chat)
        | ChatCommand::Open(chat) => Some(chat),
        _ => None,
    }
}
