//! Checks that "current" is true whenever a device says it, from the frames and the disks alone.
//!
//! A device says so by an event, by ending a sync, or in its status. Its disk must then hold:
//!
//! - for an event, every message that it has been handed since it started, and
//! - every message for its account that was saved before the command began, or, if there was no
//!   command, before it asked to sign in.
//!
//! A message is known to be for an account once the store has given it to any of that account's
//! devices. That may be long after the claim, so claims are kept.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::{
    ChatCommand, ChatReply, Command, CommandId, Config, Device, Error, Event, MemoryStorage,
    Output, Reply,
};
use lanternpost_identity::AccountId;
use lanternpost_wire::{Answer, Body, ChatId, Entry, FromNode, MessageId, Notice, Request};

use super::{Ticket, Who, World};

type Message = (ChatId, MessageId);

/// The links from this number on carry only files.
const FILE_LINKS: u64 = 1 << 63;

#[derive(Default)]
pub(super) struct Currency {
    is_checked: bool,
    devices: BTreeMap<Who, Reader>,
    /// When each open sync or status began.
    asked_ms: BTreeMap<Ticket, u64>,
    /// When a node first showed that it had each message.
    saved_ms: BTreeMap<Message, u64>,
    accounts: BTreeMap<AccountId, Account>,
    claims: u64,
}

#[derive(Default)]
struct Reader {
    account: Option<AccountId>,
    /// When it made its latest sign-in, and the one with which it last came online.
    signing_in_ms: u64,
    signed_in_ms: u64,
    handed: BTreeSet<Message>,
}

#[derive(Default)]
struct Account {
    messages: BTreeSet<Message>,
    claims: Vec<Claim>,
}

struct Claim {
    who: Who,
    at_ms: u64,
    /// It speaks for all that was saved before this.
    since_ms: u64,
    held: BTreeSet<Message>,
}

impl Claim {
    fn check(&self, message: &Message, is_due: bool) {
        let Self { who: Who(who), at_ms, .. } = self;
        assert!(
            !is_due || self.held.contains(message),
            "\"current\" was false: d{who} said so at {at_ms} ms, and lacked {message:?}"
        );
    }
}

impl Currency {
    /// The store has lost data, so what it showed before binds no one any more.
    pub(super) fn forget_store(&mut self) {
        self.saved_ms.clear();
        self.accounts.clear();
        self.devices.values_mut().for_each(|reader| reader.handed.clear());
    }

    pub(super) fn on_start(&mut self, who: Who) {
        self.devices.entry(who).or_default().handed.clear();
    }

    pub(super) fn on_command(&mut self, now_ms: u64, ticket: Ticket, command: &Command) {
        if matches!(command, Command::Sync | Command::Status) {
            self.asked_ms.insert(ticket, now_ms);
        }
    }

    /// A node has sent `frame` to a device, in answer to `request` if any.
    pub(super) fn on_sent(
        &mut self,
        now_ms: u64,
        who: Who,
        frame: &FromNode,
        request: Option<&Request>,
    ) {
        let reader = self.devices.entry(who).or_default();
        match (frame, request) {
            (_, Some(Request::SignIn(sign_in))) => reader.account = Some(sign_in.account),
            (
                FromNode::Answer { result: Ok(Answer::Saved(_)), .. },
                Some(Request::Append(append)),
            ) => {
                if let Some(message) = message(&append.entry) {
                    self.saved_ms.entry(message).or_insert(now_ms);
                }
            }
            _ => {}
        }
        let Some(account) = reader.account.filter(|_| self.is_checked) else { return };
        let account = self.accounts.entry(account).or_default();
        for message in messages(frame) {
            let saved_ms = *self.saved_ms.entry(message).or_insert(now_ms);
            if account.messages.insert(message) {
                account.claims.iter().for_each(|it| it.check(&message, saved_ms < it.since_ms));
            }
        }
    }

    pub(super) fn on_handed(&mut self, who: Who, frame: &FromNode) {
        if self.is_checked {
            let saved = messages(frame).filter(|message| self.saved_ms.contains_key(message));
            self.devices.entry(who).or_default().handed.extend(saved);
        }
    }

    /// From when `output` says that the device has everything, if it does.
    fn claim_in(&mut self, now_ms: u64, who: Who, output: &Output) -> Option<u64> {
        let reader = self.devices.entry(who).or_default();
        let (reply, asked): (&Result<Reply, Error>, _) = match output {
            Output::Send { link, frame }
                if matches!(frame.request, Request::SignIn(_)) && link.0 < FILE_LINKS =>
            {
                reader.signing_in_ms = now_ms;
                return None;
            }
            Output::Event(Event::Online { .. }) => {
                reader.signed_in_ms = reader.signing_in_ms;
                return None;
            }
            Output::Event(Event::Current) => return Some(reader.signed_in_ms),
            Output::Reply(id, reply) => (reply, self.asked_ms.remove(&Ticket(id.0))),
            _ => return None,
        };
        match (reply, asked) {
            (Ok(Reply::Status(status)), _) if !status.current || status.removed => None,
            (Ok(Reply::Status(_)), None) => Some(reader.signed_in_ms),
            (Ok(_), Some(began_ms)) => Some(began_ms),
            _ => None,
        }
    }
}

impl World {
    /// Sets whether to panic when a device says "current" and is not. That needs an honest store.
    pub fn check_current(&mut self, is_checked: bool) {
        self.currency.is_checked = is_checked;
    }

    /// How often a device has said so while that was checked.
    pub fn current_claims(&self) -> u64 {
        self.currency.claims
    }

    pub(super) fn check_output(&mut self, who: Who, output: &Output) {
        let (now_ms, config) = (self.now_ms, self.config(who));
        let is_ordinary = !config.ignore_removal && config.keep_messages.is_none();
        let since_ms = self.currency.claim_in(now_ms, who, output);
        let Some(since_ms) = since_ms.filter(|_| self.currency.is_checked && is_ordinary) else {
            return;
        };
        let claim = Claim { who, at_ms: now_ms, since_ms, held: held(self.storage(who)) };
        let Currency { devices, saved_ms, accounts, claims, .. } = &mut self.currency;
        let Reader { account: Some(account), handed, .. } = &devices[&who] else { return };
        // A reply may have been decided before the latest frames came.
        let (account, is_event) =
            (accounts.entry(*account).or_default(), matches!(output, Output::Event(_)));
        for message in &account.messages {
            claim.check(
                message,
                saved_ms[message] < since_ms || is_event && handed.contains(message),
            );
        }
        account.claims.push(claim);
        *claims += 1;
    }
}

/// The messages on a disk, read by a second device on a copy, so that the story is not disturbed.
fn held(storage: &MemoryStorage) -> BTreeSet<Message> {
    let mut device =
        Device::open(Box::new(storage.snapshot()), Config::default(), None, [0; 32], 0)
            .expect("the disk of a running device opens");
    device.set_online(0, false);
    let all = ChatCommand::Recorded { after: 0, limit: usize::MAX, only: None };
    device.command(0, CommandId(0), Command::Chat(all), 0);
    let recorded = std::iter::from_fn(|| device.poll()).find_map(|output| match output {
        Output::Reply(_, Ok(Reply::Chat(ChatReply::Recorded(all)))) => Some(all),
        _ => None,
    });
    let recorded = recorded.expect("a device that is current has an account");
    recorded.into_iter().map(|(_, message)| (message.chat, message.id)).collect()
}

/// The messages that `frame` hands to a device.
pub(crate) fn messages(frame: &FromNode) -> impl Iterator<Item = Message> {
    let entries = match frame {
        FromNode::Notice(Notice::Entry(stored)) => std::slice::from_ref(stored),
        FromNode::Answer { result: Ok(Answer::Page(page)), .. } => &page.entries,
        FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. } => &moved.backlog,
        _ => &[],
    };
    entries.iter().filter_map(|stored| message(&stored.entry))
}

/// An empty one is a bid for the next key record.
fn message(entry: &Entry) -> Option<Message> {
    let is_message =
        matches!(&entry.body, Body::Message { ciphertext, .. } if !ciphertext.is_empty());
    is_message.then_some((entry.chat, entry.id))
}
