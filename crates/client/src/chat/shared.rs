//! What all of a device's conversations share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{ChatId, MessageId, Target};
use rand::RngExt;

use crate::Ctx;
use crate::calls::{ChainId, Reach};
use crate::chat::common::watchers::Watchers;
use crate::chat::history::History;
use crate::chat::history::last_sent::LastSent;
use crate::chat::listing::Listing;
use crate::chat::repair::keys::{KeyChore, KeyNews};

const MAX_VOID_HINTS: usize = 1024;

/// A word from one conversation to another, delivered once the first has finished its turn.
pub enum Mail {
    /// For the conversation of the key.
    KeyNews(KeyNews),
    /// For the one-to-one conversation with this account to write.
    KeyChore(AccountId, KeyChore),
    /// A call about the target of a hint, for which `waiter` is held, has ended.
    HintProbed { waiter: ChainId, answered: bool },
    /// The store has said how `other` stands, and was asked when `chat` had come to `reach`.
    Confirmed { chat: ChatId, other: ChatId, reach: Reach },
}

pub struct Shared {
    pub history: History,
    pub last_sent: LastSent,
    pub watchers: Watchers,
    pub mail: VecDeque<Mail>,
    pub listing: Listing,
    /// When catching up last got further.
    pub progress_ms: u64,
    /// The groups that have been asked for their titles since the last search or interruption,
    /// each with the serial of its latest question.
    pub titles_asked: BTreeMap<ChatId, u64>,
    /// Until when a send asks the store for the key first, unless the device has caught up by then.
    /// That is `None` unless it has lost a connection or waited in line since it last did.
    pub doubts_keys_until_ms: Option<u64>,
    /// Whether the device knows enough of its own earlier sends to seal a message (D5).
    pub may_send: bool,
    /// Whether no message may leave any more, because another process is to take the device over.
    pub is_handing_over: bool,
    /// Whether a conversation has been found to have forked, and the others have yet to be doubted.
    pub has_forked: bool,
    /// Those who are to get no signal or picture. The members may change while one waits, so these
    /// are looked for as it is sealed.
    pub blocked: Arc<[AccountId]>,
    /// The latest hints that were found not to be met, each with the head from which it may be.
    void_hints: VecDeque<(DeviceId, Target, u64)>,
    last_serial: u64,
    last_id: u128,
}

impl Shared {
    pub fn load(cx: &Ctx, rollbacks: u64) -> Self {
        Self {
            history: History::load(cx, rollbacks),
            last_sent: LastSent::default(),
            watchers: Watchers::default(),
            mail: VecDeque::new(),
            listing: Listing::default(),
            progress_ms: 0,
            titles_asked: BTreeMap::new(),
            doubts_keys_until_ms: None,
            may_send: false,
            is_handing_over: false,
            has_forked: false,
            blocked: Arc::default(),
            void_hints: VecDeque::new(),
            last_serial: 0,
            last_id: 0,
        }
    }

    pub fn on_interruption(&mut self) {
        let serial = self.next_serial();
        self.listing.on_interruption(serial);
        self.titles_asked.clear();
    }

    /// A fresh id, above this device's earlier ones.
    pub fn next_id(&mut self, cx: &mut Ctx) -> MessageId {
        // An app takes an id without that bit for one of 0.3.0, whose messages were read marks too.
        let drawn = u128::from(cx.now_ms) << 80 | 1 << 79 | cx.rng.random::<u128>() >> 50;
        let stepped = self.last_id + 1 + (drawn & u128::from(u32::MAX));
        self.last_id = drawn.max(stepped);
        MessageId(self.last_id.to_be_bytes())
    }

    /// A number that no other job has had since the device was opened.
    pub fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    pub fn is_void_hint(&self, device: DeviceId, target: Target, head: u64) -> bool {
        self.void_hints.iter().any(|it| (it.0, it.1) == (device, target) && head < it.2)
    }

    /// The hint is void while its conversation ends before `until`. What it stood for may be anywhere,
    /// and its push may still be on the way, so every head has to be heard again.
    pub fn void_hint(&mut self, device: DeviceId, target: Target, until: u64) {
        if self.void_hints.contains(&(device, target, until)) {
            return;
        }
        self.listing.renew();
        if self.void_hints.len() == MAX_VOID_HINTS {
            self.void_hints.pop_front();
        }
        self.void_hints.push_back((device, target, until));
    }

    /// Forgets every position in `chat`, which is being rewound.
    pub fn rewind(&mut self, cx: &mut Ctx, chat: ChatId) {
        self.last_sent.forget(&mut cx.db, chat, 0);
        self.void_hints.retain(|(_, target, _)| target.chat != chat);
        cx.sender_sessions.forget(&mut cx.db);
    }
}
