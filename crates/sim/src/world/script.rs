//! What people do, a step at a time, for scripted tests. Each runs the world until the step has
//! ended, and panics if it failed.

use lanternpost_client::{ChangeStatus, Command, Error, Event, Quorum, Reply, SignUp, Status};
use lanternpost_client::{
    ChatCommand, ChatEvent, ChatId, ChatRef, ChatReply, Message, Person, SendStatus, Sent,
};
use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, HolderKeys};
use lanternpost_wire::{Act, Answer, Ballot, Cast, Failure, Request};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Ticket, Who, World};

/// Runs a command that must succeed, and takes its reply apart.
macro_rules! expect {
    ($outcome:expr, $reply:pat => $value:expr) => {
        match $outcome {
            Ok($reply) => $value,
            other => panic!("expected {}, got {other:?}", stringify!($reply)),
        }
    };
}

fn chat_ref(chat: &str) -> ChatRef {
    let Ok(chat) = chat.parse();
    chat
}

impl World {
    /// Creates an account on a new device, and returns that and the recovery shares.
    pub fn sign_up(&mut self, name: &str) -> (Who, Vec<String>) {
        let who = self.add_device();
        expect!(self.call(who, Command::SignUp(SignUp::new(name, "first"))), Reply::SignedUp(new) => (who, new.shares))
    }

    /// Starts a new device that asks to join `name`, and returns it and its code.
    pub fn offer(&mut self, name: &str) -> (Who, String) {
        let who = self.add_device();
        let link = Command::Link { name: name.to_owned(), label: format!("d{}", who.0) };
        expect!(self.call(who, link), Reply::Linking(linking) => (who, linking.code))
    }

    /// Links a new device, approved by as many of `approvers` as it takes, and syncs it.
    pub fn link(&mut self, approvers: &[Who]) -> Who {
        let name = self.status(approvers[0]).name;
        let (who, code) = self.offer(&name);
        assert_eq!(self.change(approvers, Command::Approve { code }), ChangeStatus::Done);
        expect!(self.call(who, Command::Joined), Reply::Joined(_) => self.sync(who));
        who
    }

    /// Starts a change to an account on the first of `signers`, and has the others sign while it
    /// is pending.
    pub fn change(&mut self, signers: &[Who], mut command: Command) -> ChangeStatus {
        let mut status = ChangeStatus::Done;
        for who in signers {
            status = expect!(self.call(*who, command), Reply::Change(status) => status);
            let ChangeStatus::Pending(proposal) = status else { break };
            command = Command::Sign(proposal);
        }
        status
    }

    /// Has `signers` remove `target`, until that is confirmed.
    pub fn remove(&mut self, signers: &[Who], target: Who) {
        let device = self.keys(target).1.id();
        assert_eq!(self.change(signers, Command::Remove(vec![device])), ChangeStatus::Confirmed);
    }

    /// Recovers an account on a new device, and syncs it.
    pub fn recover(&mut self, shares: &[String]) -> Who {
        let who = self.add_device();
        let recover = Command::Recover { shares: shares.to_vec(), label: format!("d{}", who.0) };
        let status =
            expect!(self.call(who, recover), Reply::Recovered(recovered) => recovered.status);
        assert_eq!(status, ChangeStatus::Confirmed);
        self.sync(who);
        who
    }

    /// The command that replaces the `old` shares, and the set that it puts in force.
    pub fn replacement(&self, old: &[String], quorum: Quorum) -> (Command, Vec<String>) {
        let seed = Hash::of("new shares", &[old.concat().as_bytes(), &self.now_ms().to_le_bytes()]);
        let new = expect!(quorum.draw_shares(&mut ChaCha8Rng::from_seed(seed.0)), new => new);
        (Command::InstallShares { old: old.to_vec(), new: new.clone() }, new)
    }

    /// Replaces the `old` shares, and returns the new ones.
    pub fn replace_shares(&mut self, who: Who, old: &[String]) -> Result<Vec<String>, Error> {
        let (replace, new) = self.replacement(old, Quorum::default());
        self.call(who, replace).map(|_| new)
    }

    /// Deletes a device's cache and starts it again.
    pub fn rebuild(&mut self, who: Who) {
        self.crash(who);
        self.storage(who).clear_cache();
        self.restart(who);
    }

    /// Waits until a device is current.
    pub fn sync(&mut self, who: Who) {
        expect!(self.call(who, Command::Sync), _ => ());
    }

    /// The account as a device sees it, once it has synced its facts if it can.
    pub fn status(&mut self, who: Who) -> Status {
        expect!(self.call(who, Command::Status), Reply::Status(status) => status)
    }

    /// A running device's account and private keys.
    pub fn keys(&mut self, who: Who) -> (AccountId, HolderKeys) {
        let secrets =
            self.with_device(who, |device, _| device.secrets()).unwrap_or(Err(Error::Closed));
        expect!(secrets, secrets => (secrets.account, secrets.keyring.keys().clone()))
    }

    /// Casts the next ballot of `keys` as `edit` leaves it, without their device.
    pub fn cast(
        &mut self,
        account: AccountId,
        keys: &HolderKeys,
        edit: impl FnOnce(&mut Ballot) -> Act,
    ) -> Result<Answer, Failure> {
        let Answer::Pending(pending) = self.ask(1, account, keys, Request::Pending)? else {
            return Err(Failure::Unknown);
        };
        let cast = Cast::next(account, keys.signing(), &pending.ballots, edit);
        self.ask(1, account, keys, Request::Cast(Box::new(cast)))
    }

    /// Runs a command about conversations.
    pub fn chat(&mut self, who: Who, command: ChatCommand) -> ChatReply {
        expect!(self.call(who, Command::Chat(command)), Reply::Chat(reply) => reply)
    }

    /// Starts a group with the accounts of these names.
    pub fn create_group(&mut self, who: Who, title: &str, names: &[&str]) -> ChatId {
        let people = names.iter().map(|name| Person::Name((*name).to_owned())).collect();
        let command = Command::Chat(ChatCommand::CreateGroup { title: title.to_owned(), people });
        let chat = expect!(self.call(who, command), Reply::Chat(ChatReply::Chat(chat)) => chat);
        self.titles.entry(title.to_owned()).or_insert(chat);
        chat
    }

    /// Starts a send to `chat` (`@name`, a title or an id), and lets no time pass. The title of
    /// a group that the script made stands for its id, so that the sender need not accept it first.
    pub fn start_send(&mut self, who: Who, chat: &str, text: &str) -> Ticket {
        self.start_send_under(who, chat, text, None)
    }

    /// As [`start_send`](Self::start_send). With a key, it is saved again if a restore loses it on its way.
    pub fn start_send_under(
        &mut self,
        who: Who,
        chat: &str,
        text: &str,
        key: Option<&str>,
    ) -> Ticket {
        let chat = self.titles.get(chat).map_or_else(|| chat_ref(chat), |id| ChatRef::Id(*id));
        let (content, key) = (text.into(), key.map(str::to_owned));
        self.start(who, Command::Chat(ChatCommand::Send { chat, content, key }))
    }

    /// Runs until a send ends.
    pub fn finish_send(&mut self, ticket: Ticket) -> Sent {
        expect!(self.finish(ticket), Reply::Chat(ChatReply::Sent(sent)) => sent)
    }

    /// Sends a text, and says how that ended.
    pub fn send(&mut self, who: Who, chat: &str, text: &str) -> Sent {
        let ticket = self.start_send(who, chat, text);
        self.finish_send(ticket)
    }

    /// Sends a text, which must be saved.
    pub fn say(&mut self, who: Who, chat: &str, text: &str) -> Sent {
        let sent = self.send(who, chat, text);
        assert_eq!(sent.status, SendStatus::Saved);
        sent
    }

    /// A conversation as a device holds it now.
    pub fn history(&mut self, who: Who, chat: &str) -> Vec<Message> {
        let command = Command::Chat(ChatCommand::History {
            chat: chat_ref(chat),
            after: 0,
            limit: usize::MAX,
        });
        expect!(self.call(who, command), Reply::Chat(ChatReply::Messages(messages)) => messages)
    }

    /// The texts of a conversation once the device has synced, with `?` for anything else.
    pub fn texts(&mut self, who: Who, chat: &str) -> Vec<String> {
        self.sync(who);
        self.history(who, chat).iter().map(text_of).collect()
    }

    /// As [`texts`](Self::texts), for a device whose sync must end with something held back.
    pub fn texts_while_holding(&mut self, who: Who, chat: &str) -> Vec<String> {
        assert_eq!(self.call(who, Command::Sync).err(), Some(Error::Held));
        self.history(who, chat).iter().map(text_of).collect()
    }

    /// The texts that a device has reported as new, in order, with `?` for anything else.
    pub fn shown(&self, who: Who) -> Vec<String> {
        let shown = |event: &Event| match event {
            Event::Chat(ChatEvent::Message(message)) => Some(text_of(message)),
            _ => None,
        };
        self.events(who).iter().filter_map(shown).collect()
    }
}

fn text_of(message: &Message) -> String {
    message.content.text().unwrap_or("?").to_owned()
}
