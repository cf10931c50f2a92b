//! Holds back the reply to a change until the backup that follows the cluster has that change.
//!
//! [`Wait::of`] names the commands that wait. Their own code knows nothing of it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use crate::signal::Signal;
use crate::{ChangeStatus, ChatCommand, ChatReply, Command, CommandId, Error, Reply};

/// The result of a change, with what the backup made of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WithBackup<T> {
    /// The result.
    pub value: T,
    /// False if a restore could undo the change although a backup is meant to follow the cluster:
    /// that backup has stopped, or gave no word within the command's time.
    pub backed_up: bool,
}

impl From<Reply> for WithBackup<Reply> {
    fn from(reply: Reply) -> Self {
        match reply {
            Reply::WithoutBackup(value) => Self { value: *value, backed_up: false },
            value => Self { value, backed_up: true },
        }
    }
}

impl From<WithBackup<Self>> for Reply {
    fn from(WithBackup { value, backed_up }: WithBackup<Self>) -> Self {
        if backed_up { value } else { Self::WithoutBackup(value.into()) }
    }
}

/// The open commands that make changes.
#[derive(Default)]
pub(crate) struct Confirmations(BTreeMap<CommandId, Open>);

struct Open {
    wait: Wait,
    deadline_ms: u64,
    /// Its reply, once the change is saved.
    held: Option<Reply>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    Backup,
    /// First for any of the group's changes that a restore has lost to be saved again.
    Group,
}

impl Wait {
    fn of(command: &Command) -> Option<Self> {
        match command {
            Command::Confirmed(_) => Some(Self::Group),
            Command::Chat(ChatCommand::Automatic { change, .. }) => {
                Self::of(&Command::Chat(ChatCommand::clone(change)))
            }
            Command::Approve { .. }
            | Command::ConfirmRemovals
            | Command::Decline(_)
            | Command::InstallShares { .. }
            | Command::Recover { .. }
            | Command::Remove(_)
            | Command::SetPolicy { .. }
            | Command::Sign(_)
            // One with a turn repeats an application's own setting, and the application waits for that.
            | Command::SetStance { turn: u64::MAX, .. }
            | Command::Chat(
                ChatCommand::AddToGroup { .. }
                | ChatCommand::AppointAdmins { .. }
                | ChatCommand::CreateGroup { .. }
                | ChatCommand::CreateGroupOnce { .. }
                | ChatCommand::DemoteAdmins { .. }
                | ChatCommand::HandOver { .. }
                | ChatCommand::LeaveGroup(_)
                | ChatCommand::RemoveFromGroup { .. },
            ) => Some(Self::Backup),
            _ => None,
        }
    }
}

impl Confirmations {
    /// Takes note of a command that is starting, or of a step of it.
    pub fn begin(&mut self, id: CommandId, deadline_ms: u64, command: &Command) {
        if let Some(wait) = Wait::of(command) {
            self.0.entry(id).or_insert(Open { wait, deadline_ms, held: None });
        }
    }

    pub fn extend_deadlines(&mut self, by_ms: u64) {
        self.0.values_mut().for_each(|it| it.deadline_ms = it.deadline_ms.saturating_add(by_ms));
    }

    /// Takes a command's reply. It gives the caller's, or the step that comes first.
    pub fn on_reply(
        &mut self,
        id: CommandId,
        reply: Result<Reply, Error>,
    ) -> ControlFlow<Result<Reply, Error>, Signal> {
        let Some(Open { wait, deadline_ms, held }) = self.0.remove(&id) else {
            return ControlFlow::Break(reply);
        };
        let verdict = reply.as_ref().ok().and_then(verdict_in);
        let backed_up = verdict == Some(ChangeStatus::Confirmed);
        let is_confirmed = verdict.is_some_and(ChangeStatus::is_confirmed);
        ControlFlow::Break(match (held, reply) {
            (Some(_), _) if wait == Wait::Group && !is_confirmed => Err(Error::Unconfirmed),
            (None, Err(error)) | (_, Err(error @ Error::Unconfirmed)) => Err(error),
            (None, Ok(reply)) if verdict.is_none() => {
                let step = match (&reply, wait) {
                    (Reply::Chat(ChatReply::Chat(chat)), Wait::Group) => {
                        Command::ConfirmGroup(*chat)
                    }
                    (Reply::Chat(ChatReply::Chat(chat)), _) => Command::AwaitBackup(Some(*chat)),
                    _ => Command::AwaitBackup(None),
                };
                self.0.insert(id, Open { wait, deadline_ms, held: Some(reply) });
                return ControlFlow::Continue(Signal::Resume(id, deadline_ms, step.into()));
            }
            (Some(value), _) | (None, Ok(value)) => Ok(WithBackup { value, backed_up }.into()),
        })
    }
}

/// How a wait for the backup has ended, if `reply` comes from one. A removal has a wait of its own,
/// for every shard that it touches.
fn verdict_in(reply: &Reply) -> Option<ChangeStatus> {
    let status = match reply {
        Reply::Change(status) => *status,
        Reply::Recovered(recovered) => recovered.status,
        _ => return None,
    };
    Some(status).filter(|it| !matches!(it, ChangeStatus::Done | ChangeStatus::Pending(_)))
}
