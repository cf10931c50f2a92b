//! What all of a generator's devices share: the schedule, the clock, and the product's ids for its numbers.

use std::collections::HashSet;
use std::sync::OnceLock;

use lanternpost_client::{ChatId, ChatRef, Content, Message, MessageId};
use lanternpost_identity::AccountId;
use lanternpost_wire::FromNode;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::clock::Clock;
use crate::record::{Record, Show};
use crate::schedule::{Action, ChatKind, Operation, Schedule, Start};
use crate::tally::Tally;
use crate::{ChatNo, MessageNo, User};

/// The setting of a run.
pub struct Stage {
    /// What is to happen.
    pub schedule: Schedule,
    /// When things do.
    pub clock: Clock,
    /// Sets this run's names and message ids apart from those of others on the same cluster.
    nonce: u32,
    pub(crate) accounts: OnceLock<Vec<AccountId>>,
    pub(crate) chats: OnceLock<Vec<ChatId>>,
    pub(crate) invited: HashSet<(User, ChatNo)>,
    pub(super) tally: Tally,
}

/// A message's plaintext, which any generator can work out from its number.
pub fn plaintext(message: MessageNo, bytes: u32) -> Vec<u8> {
    let mut plaintext = vec![0; bytes as usize];
    SmallRng::seed_from_u64(message.into()).fill_bytes(&mut plaintext);
    plaintext
}

impl Stage {
    pub(crate) fn new(schedule: Schedule, nonce: u32) -> Self {
        let invited = schedule.steps.iter().filter_map(|step| match &step.action {
            Action::Operate(_, operation) => match **operation {
                Operation::Invite { chat, joiner, .. } => Some((joiner, chat)),
                _ => None,
            },
            _ => None,
        });
        let invited = invited.collect();
        Self {
            schedule,
            clock: Clock::default(),
            nonce,
            accounts: OnceLock::new(),
            chats: OnceLock::new(),
            invited,
            tally: Tally::default(),
        }
    }

    /// A user's account name.
    pub fn name(&self, user: User) -> String {
        format!("lab{:08x}u{user}", self.nonce)
    }

    /// A user's account. Panics until setup has made the accounts.
    pub fn account(&self, user: User) -> AccountId {
        self.accounts.get().expect("accounts come first in setup")[user as usize]
    }

    /// A conversation's id. Panics until setup has made the conversations.
    pub fn chat(&self, chat: ChatNo) -> ChatId {
        self.chats.get().expect("conversations are made before any send")[chat as usize]
    }

    /// Notes how the product names what a record knows by number.
    pub(super) fn add_ids(&self, record: &mut Record) {
        record.run.nonce = self.nonce;
        record.chats = self.chats.get().into_iter().flatten().map(ChatId::to_string).collect();
    }

    /// Where a message's sender addresses it.
    pub(super) fn address(&self, message: MessageNo) -> ChatRef {
        let planned = self.schedule.messages[message as usize];
        let chat = &self.schedule.chats[planned.chat as usize];
        if matches!(chat.kind, ChatKind::Group | ChatKind::HotGroup) {
            return self.chat(planned.chat).into();
        }
        let opener_sends = chat.users[0] == self.schedule.devices[planned.device as usize].user;
        self.account(chat.users[usize::from(opener_sends)]).into()
    }

    /// The group of a message, if its sender may not have heard of that group yet.
    pub(super) fn unfamiliar_group(&self, message: MessageNo) -> Option<ChatId> {
        let planned = self.schedule.messages[message as usize];
        let device = self.schedule.devices[planned.device as usize];
        let group = matches!(
            self.schedule.chats[planned.chat as usize].kind,
            ChatKind::Group | ChatKind::HotGroup
        );
        let new =
            device.start == Start::Later || self.invited.contains(&(device.user, planned.chat));
        (group && new).then(|| self.chat(planned.chat))
    }

    /// The id of one offer of a message.
    pub fn message_id(&self, message: MessageNo, offer: u16) -> MessageId {
        MessageId(
            (u128::from(self.nonce) << 96 | u128::from(message) << 64 | u128::from(offer))
                .to_be_bytes(),
        )
    }

    /// The message and offer that an id stands for, if it is one of this run's.
    pub fn identify(&self, id: MessageId) -> Option<(MessageNo, u16)> {
        let bits = u128::from_be_bytes(id.0);
        let (message, offer) = ((bits >> 64) as MessageNo, bits as u16);
        (self.message_id(message, offer) == id && (message as usize) < self.schedule.messages.len())
            .then_some((message, offer))
    }

    /// Compares what a device shows with what was sent.
    pub fn witness(&self, shown: &Message, history: bool) -> Show {
        let has_bytes = |message: MessageNo| {
            let bytes = self.schedule.messages[message as usize].bytes;
            shown.content == Content::Bytes(plaintext(message, bytes))
        };
        Show {
            history,
            seq: shown.seq,
            ..self.compare(shown.id, shown.chat, shown.account, has_bytes)
        }
    }

    /// Compares a new message's conversation and sender with the schedule. `has_bytes` judges the rest.
    pub(crate) fn compare(
        &self,
        id: MessageId,
        chat: ChatId,
        account: AccountId,
        has_bytes: impl FnOnce(MessageNo) -> bool,
    ) -> Show {
        let (at_us, history, seq) = (self.clock.now_us(), false, 0);
        let Some((message, offer)) = self.identify(id) else {
            return Show { message: MessageNo::MAX, offer: 0, history, intact: false, seq, at_us };
        };
        let planned = self.schedule.messages[message as usize];
        let intact = chat == self.chat(planned.chat)
            && account == self.account(self.schedule.devices[planned.device as usize].user)
            && has_bytes(message);
        Show { message, offer, history, intact, seq, at_us }
    }

    /// Counts a frame that comes during the phases. As a device's filter, it lets every frame pass.
    pub(crate) fn count(&self, frame: &FromNode) -> bool {
        if (0..self.schedule.end_us()).contains(&self.clock.now_us()) {
            self.tally.count(frame);
        }
        true
    }
}
