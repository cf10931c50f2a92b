//! The record of a story: what users did, and what they were told.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::{
    ChangeInfo, ChangeStatus, ChatReply, Command, Error, Event, MemoryStorage, Reply, SendStatus,
};
use lanternpost_identity::{AccountId, DeviceId, FullFact, HolderKeys};
use lanternpost_store::SavedEntry;
use lanternpost_wire::{Append, ChatId, MessageId, Request};

use super::Run;
use super::bars::Bars;
use super::liar::Liar;
use super::signals::Signals;
use crate::{Frame, Verdict, Who};

pub(super) struct Person {
    pub name: String,
    pub account: AccountId,
    pub shares: Vec<String>,
    pub recovery: HolderKeys,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Hands {
    #[default]
    Owner,
    Thief,
    /// Switched off for good.
    Lost,
}

/// A device.
#[derive(Default)]
pub(super) struct Actor {
    pub person: usize,
    pub hands: Hands,
    /// Known once it has asked to be linked, or has joined.
    pub id: Option<DeviceId>,
    /// Known once it has joined.
    pub keys: Option<HolderKeys>,
    /// From this moment on it must show every message as new. `None` while it is being linked,
    /// recovered or rebuilt, when messages load as history.
    pub live_since: Option<u64>,
    /// How often it has lost its cache or been rewound.
    pub life: u32,
    /// Where in its events the present life began.
    pub life_began: usize,
    /// Where in its events it forgot what it had shown, as when it was rewound.
    pub rewinds: Vec<usize>,
    pub backup: Option<MemoryStorage>,
    pub removed: bool,
    /// The proposals that it has made, or has been asked to sign.
    pub signed: BTreeSet<lanternpost_identity::ProposalId>,
    /// How many more messages it sends, each anywhere, as soon as the one before has ended.
    pub tour: u32,
}

/// Send number `n` has the text `mn`.
pub(super) struct Send {
    pub who: Who,
    pub chat: ChatId,
    pub begun: u64,
    /// When it was answered, and how. `None` for good if the device died first.
    pub answer: Option<(u64, SendStatus)>,
    pub id: Option<MessageId>,
    /// The devices whose removal was confirmed by then.
    pub confirmed_out: BTreeSet<DeviceId>,
    /// The devices whose removal the sender had reported by then.
    pub known_out: BTreeSet<DeviceId>,
}

impl Send {
    pub fn saved_before(&self, moment: u64) -> bool {
        matches!(self.answer, Some((at, SendStatus::Saved)) if at < moment)
    }
}

/// Why a command was started.
pub(super) enum Intent {
    Send(usize),
    Remove(Vec<DeviceId>),
    /// A sync in this life of the device.
    Sync(u32),
    /// A look at this conversation's receipts.
    Activity(ChatId),
    Other,
}

/// What devices handed to the store, admitted or not.
#[derive(Default)]
pub(super) struct Wire {
    pub facts: Vec<FullFact>,
    pub entries: Vec<SavedEntry>,
    /// Each stolen device, and how many of `entries` there were when it was stolen.
    pub thefts: BTreeMap<DeviceId, usize>,
    pub liar: Option<Liar>,
    pub signals: Signals,
    pub bars: Bars,
}

impl Run {
    pub(super) fn watch_wire(&mut self) {
        let wire = self.wire.clone();
        self.world.filter(move |who, frame| {
            let mut wire = wire.borrow_mut();
            wire.signals.watch(who, &frame);
            wire.bars.watch(who, &frame);
            match frame {
                Frame::Up(call) => match &call.request {
                    Request::SignUp(new) => wire
                        .facts
                        .push(FullFact { fact: new.fact.clone(), secrets: new.secrets.clone() }),
                    Request::Submit(batch) | Request::Resubmit(batch) => wire.facts.extend(
                        batch.iter().cloned().map(|(fact, secrets)| FullFact { fact, secrets }),
                    ),
                    Request::Append(append) | Request::ChangeGroup { append, .. } => {
                        let Append { entry, seals, hints, .. } = append.clone();
                        wire.entries.push(SavedEntry {
                            bars: Vec::new(),
                            seq: 0,
                            prev_seq: 0,
                            at_ms: 0,
                            hash: Default::default(),
                            entry,
                            hints,
                            seals,
                            uptime: None,
                        });
                    }
                    _ => {}
                },
                Frame::Down(frame, request) => {
                    if let Some(liar) = &mut wire.liar {
                        liar.tamper(frame, request);
                    }
                }
            }
            Verdict::Pass
        });
    }

    pub(super) fn begin(&mut self, who: Who, command: Command, intent: Intent) {
        let ticket = self.world.start(who, command);
        self.pending.push((ticket, who, intent));
    }

    /// The removals that `who` has reported in its present life.
    pub(super) fn removals_known_to(&self, who: Who) -> impl Iterator<Item = DeviceId> {
        let events = self.world.events(who)[self.actors[&who].life_began..].iter();
        let removed = events.filter_map(|event| match event {
            Event::Notice(lanternpost_client::Notice {
                change: ChangeInfo::Remove(devices),
                ..
            }) => Some(devices),
            _ => None,
        });
        removed.flatten().copied()
    }

    pub(super) fn collect_replies(&mut self) {
        for (ticket, who, intent) in std::mem::take(&mut self.pending) {
            match self.world.reply(ticket) {
                Some(reply) => self.react(who, intent, reply),
                None => self.pending.push((ticket, who, intent)),
            }
        }
        let unjoined = self.actors.iter().filter(|(_, actor)| actor.keys.is_none());
        for who in unjoined.map(|(who, _)| *who).collect::<Vec<_>>() {
            if self.world.events(who).iter().any(|event| matches!(event, Event::Joined(_)))
                && self.learn_keys(who)
            {
                self.mark("a device joined");
                self.begin(who, Command::Sync, Intent::Sync(0));
            }
        }
    }

    /// Notes the keys of a device, if it is running and has an account.
    pub(super) fn learn_keys(&mut self, who: Who) -> bool {
        let Some(Ok(secrets)) = self.world.with_device(who, |device, _| device.secrets()) else {
            return false;
        };
        self.world
            .note(format_args!("d{} is {:?} of {:?}", who.0, secrets.device, secrets.account));
        let actor = self.actor(who);
        (actor.id, actor.keys) = (Some(secrets.device), Some(secrets.keyring.keys().clone()));
        true
    }

    fn react(&mut self, who: Who, intent: Intent, reply: Result<Reply, Error>) {
        let (moment, person) = (self.next_moment(), self.actors[&who].person);
        match &reply {
            Ok(Reply::Change(status)) => {
                self.world.note(format_args!("d{} is told {status:?}", who.0))
            }
            Ok(Reply::Chat(reply)) => self.world.note(format_args!("d{} is told {reply:?}", who.0)),
            Err(error) => self.world.note(format_args!("d{} is told {error:?}", who.0)),
            Ok(_) => {}
        }
        self.actor(who).removed |= matches!(reply, Err(Error::Removed { .. }));
        match (intent, reply) {
            (Intent::Send(n), Ok(Reply::Chat(ChatReply::Sent(sent)))) => {
                self.mark(match sent.status {
                    SendStatus::Saved => "a send was saved",
                    SendStatus::Refused(_) => "a send was refused",
                    SendStatus::Unconfirmed => "a send was unconfirmed",
                });
                (self.sends[n].id, self.sends[n].answer) =
                    (Some(sent.id), Some((moment, sent.status)));
                if self.actors[&who].tour > 0 && self.actors[&who].is_active() {
                    self.actor(who).tour -= 1;
                    self.send_burst(who, 1);
                }
            }
            (Intent::Send(_), Err(Error::Closed)) => self.mark("a device died mid-send"),
            (Intent::Send(n), Err(error)) => {
                self.sends[n].answer = Some((moment, SendStatus::Refused(error.to_string())))
            }
            (Intent::Sync(life), Ok(_)) if life == self.actors[&who].life => {
                _ = self.actor(who).live_since.get_or_insert(moment)
            }
            (Intent::Activity(chat), Ok(Reply::Chat(ChatReply::Activity(it)))) => {
                self.wire
                    .borrow_mut()
                    .signals
                    .shown
                    .extend(it.receipts.iter().map(|it| (who, chat, *it)));
            }
            (Intent::Remove(devices), Ok(Reply::Change(ChangeStatus::Confirmed))) => {
                self.mark("a removal was confirmed");
                if self.wire.borrow().liar.is_none() {
                    self.confirmed.extend(devices);
                }
            }
            (intent, Ok(Reply::Change(ChangeStatus::Pending(proposal)))) => {
                self.mark("a proposal waited");
                self.actor(who).signed.insert(proposal);
                if let Some(signer) = self.pick_actor(|other| {
                    other.person == person && other.is_active() && !other.signed.contains(&proposal)
                }) {
                    // The answer may name another id for the same change, so this one is noted now.
                    self.actor(signer).signed.insert(proposal);
                    self.begin(signer, Command::Sign(proposal), intent);
                }
            }
            (_, Ok(Reply::Linking(linking))) => {
                self.actor(who).id = Some(linking.device);
                self.begin(who, Command::Joined, Intent::Other);
                if let Some(approver) =
                    self.pick_actor(|other| other.person == person && other.is_active())
                {
                    self.begin(approver, Command::Approve { code: linking.code }, Intent::Other);
                }
            }
            (_, Ok(Reply::Chat(ChatReply::Chat(chat)))) if !self.groups.contains(&chat) => {
                self.groups.push(chat)
            }
            _ => {}
        }
    }
}

impl Actor {
    /// Whether someone would still use it.
    pub fn is_active(&self) -> bool {
        self.keys.is_some()
            && self.hands != Hands::Lost
            && (!self.removed || self.hands == Hands::Thief)
    }
}
