//! Receipts and typing amid a story's faults. No removed device can read them, and no receipt claims too much.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lanternpost_client::statement::Statement;
use lanternpost_client::{ChatCommand, ChatEvent, Command, Event, Message, MessageReceipt};
use lanternpost_crypto::Secret;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{Call, ChatId, MessageId, Request, Signal};

use super::record::{Actor, Hands, Intent};
use super::{Checked, Run};
use crate::{Frame, Who};

#[derive(Default)]
pub(super) struct Signals {
    /// The removals that each device had reported when it last opened a conversation.
    known_out: BTreeMap<Who, BTreeSet<DeviceId>>,
    /// By ciphertext, each with the removals that its author knew of.
    sent: BTreeMap<Bytes, (Signal, BTreeSet<DeviceId>)>,
    handed: BTreeSet<(Who, (ChatId, MessageId))>,
    /// How far each account's user has read.
    read: BTreeMap<(AccountId, ChatId), u64>,
    pub shown: Vec<(Who, ChatId, MessageReceipt)>,
}

impl Signals {
    pub fn watch(&mut self, who: Who, frame: &Frame<'_>) {
        match frame {
            Frame::Up(Call { request: Request::Signals(all), .. }) => {
                let out = self.known_out.entry(who).or_default();
                for it in all.iter() {
                    self.sent.entry(it.ciphertext.clone()).or_insert((it.clone(), out.clone()));
                }
            }
            Frame::Down(frame, _) => {
                self.handed.extend(crate::world::messages(frame).map(|it| (who, it)));
            }
            Frame::Up(_) => {}
        }
    }
}

/// Less what a device adds for each rollback that a lying store has claimed.
fn place(seq: u64) -> u64 {
    seq % (1 << Message::RELAPSE_SHIFT)
}

impl Run {
    /// Someone looks at a conversation that has been written in, reads some of it, and types.
    pub(super) fn open_a_chat(&mut self) {
        let chats = Vec::from_iter(self.sends.iter().rev().take(8).map(|it| it.chat));
        let Some((who, chat)) = self.pick_actor(Actor::is_active).zip(self.pick(&chats)) else {
            return;
        };
        // A device that has lost its cache no longer counts the rollbacks that a lying store had claimed.
        let seqs =
            Vec::from_iter(self.shown_in(who, chat, self.actors[&who].life_began).map(|it| it.seq));
        let (read, is_typing) = (self.pick(&seqs).unwrap_or(0), self.world.chance(0.7));
        self.world.note(format_args!("d{} reads {chat:?} up to {read}", who.0));
        let Actor { person, hands, .. } = self.actors[&who];
        {
            let signals = &mut self.wire.borrow_mut().signals;
            let known_out = self.removals_known_to(who).filter(|_| hands == Hands::Owner);
            signals.known_out.insert(who, known_out.collect());
            let most = signals.read.entry((self.people[person].account, chat)).or_default();
            *most = place(read).max(*most);
        }
        for (command, intent) in [
            (ChatCommand::Activity { chat, anew: true }, Intent::Activity(chat)),
            (ChatCommand::SendReceipts(vec![(chat, read)]), Intent::Other),
            (ChatCommand::SendTyping { chat, is_typing }, Intent::Other),
        ] {
            self.begin(who, Command::Chat(command), intent);
        }
    }

    fn shown_in(&self, who: Who, chat: ChatId, since: usize) -> impl Iterator<Item = &Message> {
        self.world.events(who)[since..].iter().filter_map(move |event| match event {
            Event::Chat(ChatEvent::Message(message)) if message.chat == chat => Some(message),
            _ => None,
        })
    }

    /// Whatever a receipt covers was handed to a device of that account, and its user has read as far as it says.
    pub(super) fn check_receipts(&mut self) -> Checked {
        let signals = std::mem::take(&mut self.wire.borrow_mut().signals);
        let is_honest = self.wire.borrow().liar.is_none();
        for &(who, chat, receipt) in &signals.shown {
            let MessageReceipt { account, first, delivered, read } = receipt;
            if place(read) > signals.read.get(&(account, chat)).copied().unwrap_or(0) {
                return Err(format!("a receipt says \"read\" falsely: {receipt:?} (d{})", who.0));
            }
            let was_handed = |it: &Message| {
                self.actors.iter().any(|(reader, actor)| {
                    self.people[actor.person].account == account
                        && signals.handed.contains(&(*reader, (chat, it.id)))
                })
            };
            let is_covered =
                |it: &&Message| (first..=delivered).contains(&it.seq) && it.account != account;
            let lacked = self.shown_in(who, chat, 0).filter(is_covered).find(|it| !was_handed(it));
            if let Some(Message { seq, .. }) = lacked.filter(|_| is_honest) {
                return Err(format!(
                    "a receipt says \"delivered\" falsely of {seq}: {receipt:?} (d{})",
                    who.0
                ));
            }
            self.mark("a receipt was shown");
        }
        Ok(())
    }

    /// P6: none of the `keys` that a removed device can reach opens a signal whose author knew of the removal.
    pub(super) fn check_signals_closed_to(
        &mut self,
        thief: Who,
        device: DeviceId,
        keys: &[Secret],
    ) -> Checked {
        let wire = self.wire.clone();
        for (signal, _) in wire.borrow().signals.sent.values().filter(|it| it.1.contains(&device)) {
            // A stolen device signs under whatever key it has, even for a command that its owner began.
            if wire.borrow().thefts.contains_key(&signal.device) {
                continue;
            }
            if let Some(said) = keys.iter().find_map(|key| Statement::open(signal, key)) {
                return Err(format!(
                    "P6: a device reads a signal after its removal: {said:?} of {:?} (d{})",
                    signal.device, thief.0
                ));
            }
            self.mark("a removed device failed to read a later signal");
        }
        Ok(())
    }
}
