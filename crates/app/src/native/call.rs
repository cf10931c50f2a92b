//! A command on its way to the device, and what may be said of it when no owner answers.

use std::time::Duration;

use lanternpost_client::{Abandoned, ChatCommand, Command, Error, MessageId, Reply};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::overdue::Overdue;
use super::protocol::Repeat;

/// How long past its deadline a command waits for an owner that may be frozen.
const OVERTIME: Duration = Duration::from_millis(700);
/// How often a process that is not the owner looks for such commands.
pub(super) const OVERDUE_CHECK: Duration = Duration::from_millis(50);

pub(super) struct Call {
    pub command: Command,
    pub deadline: Instant,
    pub caller: Caller,
    /// The message's id, if it is a send.
    send: Option<MessageId>,
    /// Whether some owner may have read it.
    has_left: bool,
    give_up_at: Option<Instant>,
}

pub(super) struct Caller {
    answer: oneshot::Sender<Result<Reply, Error>>,
    /// It is a change that a former owner may have made, so no later one can say that it failed.
    is_in_doubt: bool,
}

impl Call {
    pub(super) fn new(
        command: Command,
        send: Option<MessageId>,
        deadline: Instant,
    ) -> (Self, oneshot::Receiver<Result<Reply, Error>>) {
        let (answer, reply) = oneshot::channel();
        let caller = Caller { answer, is_in_doubt: false };
        (Self { command, deadline, caller, send, has_left: false, give_up_at: None }, reply)
    }

    /// Overtime starts when the deadline is seen to have passed, since it may be this process that
    /// was suspended.
    pub(super) fn is_overdue(&mut self, now: Instant) -> bool {
        self.deadline <= now && *self.give_up_at.get_or_insert(now + OVERTIME) <= now
    }

    /// The device has put its deadlines off.
    pub(super) fn extend(&mut self, by: Duration) {
        (self.deadline, self.give_up_at) = (self.deadline + by, None);
    }

    /// Notes that an owner may have read it.
    pub(super) fn left(self) -> Self {
        Self { has_left: true, ..self }
    }

    /// The call to submit in place of this one, which an owner may have begun and has not answered.
    pub(super) fn resumed(mut self) -> Self {
        self.command = match self.command {
            Command::Chat(ChatCommand::Submit(send)) => Command::Chat(send.resumed().into()),
            command => command,
        };
        // The device itself knows which sends are in doubt.
        self.caller.is_in_doubt =
            self.send.is_none() && Repeat::of(&self.command) != Repeat::Freely;
        self
    }

    /// `None` unless it is a send that may be saved.
    fn abandoned(&self) -> Option<Abandoned> {
        let Command::Chat(ChatCommand::Submit(send)) = &self.command else { return None };
        self.send.filter(|_| self.has_left || !send.is_first()).map(|id| send.abandoned(id))
    }
}

impl Caller {
    pub(super) fn has_gone(&self) -> bool {
        self.answer.is_closed()
    }

    pub(super) fn answer(self, reply: Result<Reply, Error>) {
        let reply = reply.map_err(|why| if self.is_in_doubt { Error::Unconfirmed } else { why });
        self.answer.send(reply).ok();
    }
}

/// Ends calls that no owner has answered. Those that have changed nothing fail with `why`.
pub(super) fn give_up(calls: Vec<Call>, why: &Error, overdue: &Overdue) {
    let (mut sends, mut senders) = (Vec::new(), Vec::new());
    for call in calls.into_iter().filter(|call| !call.caller.has_gone()) {
        if let Some(send) = call.abandoned() {
            sends.push(send);
            senders.push(call.caller);
        } else if call.has_left && Repeat::of(&call.command) != Repeat::Freely {
            call.caller.answer(Err(Error::Unconfirmed));
        } else {
            call.caller.answer(Err(why.clone()));
        }
    }
    if !sends.is_empty() {
        let why = overdue.add(&sends).err().unwrap_or(Error::Unconfirmed);
        senders.into_iter().for_each(|caller| caller.answer(Err(why.clone())));
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_client::{ChatId, ChatRef, Outgoing, Person, SendId};
    use lanternpost_crypto::Secret;

    use super::*;

    #[test]
    fn a_change_that_a_former_owner_may_have_made_is_never_called_refused() {
        let leave = Command::Chat(ChatCommand::LeaveGroup(ChatId::default().into()));
        let policy = Command::SetPolicy { grant: Some(1), revoke: None };
        let refusal = Error::Refused("no".into());
        for (command, expected) in [
            (leave, &Error::Unconfirmed),
            (policy, &Error::Unconfirmed),
            (Command::Rotate, &Error::Unconfirmed),
            (Command::Status, &refusal),
        ] {
            let (call, mut reply) = Call::new(command, None, Instant::now());
            call.left().resumed().caller.answer(Err(refusal.clone()));
            assert_eq!(reply.try_recv().unwrap().err().as_ref(), Some(expected));
        }
    }

    #[test]
    fn no_change_of_a_group_that_an_owner_may_have_read_is_called_failed() {
        let (chat, bob) = (|| ChatRef::from(ChatId::default()), || Person::Name("bob".into()));
        let (home, busy) = (tempfile::tempdir().unwrap(), Error::HomeInUse("it".into()));
        let overdue = Overdue::new(home.path(), &Secret::from_bytes([1; 32]));
        for change in [
            ChatCommand::AppointAdmins { chat: chat(), people: vec![bob()] },
            ChatCommand::DemoteAdmins { chat: chat(), people: vec![bob()] },
            ChatCommand::Vouch { chat: chat(), people: vec![bob()] },
            ChatCommand::HandOver { chat: chat(), to: bob() },
            ChatCommand::RenameGroup { chat: chat(), title: "club".into() },
        ] {
            let call = || Call::new(Command::Chat(change.clone()), None, Instant::now());
            let ((resumed, first), (unanswered, second)) = (call(), call());
            resumed.left().resumed().caller.answer(Err(Error::Refused("no admin".into())));
            give_up(vec![unanswered.left()], &busy, &overdue);
            for mut reply in [first, second] {
                assert_eq!(reply.try_recv().unwrap().err(), Some(Error::Unconfirmed));
            }
        }
    }

    #[test]
    fn a_send_is_called_unconfirmed_only_if_it_has_left_and_is_written_down() {
        let (home, busy) = (tempfile::tempdir().unwrap(), Error::HomeInUse("it".into()));
        let key = Secret::from_bytes([1; 32]);
        let [(left, mut doubtful), (stayed, mut refused)] = [1, 2].map(|byte| {
            let (chat, id) = (ChatRef::Name("bob".into()), MessageId([byte; 16]));
            let send = ChatCommand::Submit(Outgoing::new(chat, SendId::Fresh(id), "hi".into()));
            Call::new(Command::Chat(send), Some(id), Instant::now())
        });
        give_up(vec![left.left(), stayed], &busy, &Overdue::new(home.path(), &key));
        assert_eq!(doubtful.try_recv().unwrap().err(), Some(Error::Unconfirmed));
        assert_eq!(refused.try_recv().unwrap().err(), Some(busy));
        assert_eq!(Overdue::new(home.path(), &key).ids().unwrap(), [MessageId([1; 16])]);
    }
}
