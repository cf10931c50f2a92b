//! What light devices have signalled, and have yet to.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::sync::atomic::AtomicU64;

use lanternpost_wire::MAX_WATCHED_CHATS;
use parking_lot::Mutex;
use serde::Serialize;

use crate::{ChatNo, Micros, User};

/// What all of a generator's devices have signalled.
#[derive(Default, Serialize)]
pub struct SignalCounts {
    pub(super) receipts: AtomicU64,
    pub(super) typing: AtomicU64,
    pub(super) watches: AtomicU64,
    pub(super) heard: AtomicU64,
    pub(super) shed: AtomicU64,
    /// How far each user has read each conversation, in parts that have a lock each.
    #[serde(skip)]
    pub(super) read: [Mutex<HashMap<(User, ChatNo), u64>>; 32],
}

impl fmt::Display for SignalCounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { receipts, typing, watches, heard, shed, .. } = self;
        write!(
            f,
            "signals: {receipts:?} receipts, {typing:?} of typing, {watches:?} chats opened, {heard:?} heard, {shed:?} shed"
        )
    }
}

/// What one device has yet to signal.
#[derive(Default)]
pub(super) struct Owed {
    /// When each conversation's receipt is ready, and whether it tells of reading.
    pub(super) receipts: BTreeMap<(ChatNo, bool), Micros>,
    pub(super) receipts_sent_us: Option<Micros>,
    pub(super) typing: Vec<ChatNo>,
    pub(super) typing_us: Micros,
    pub(super) unwatched: Vec<ChatNo>,
    pub(super) watched: Vec<ChatNo>,
}

impl Owed {
    pub fn open(&mut self, chat: ChatNo) {
        if !self.watched.contains(&chat) {
            self.watched.truncate(MAX_WATCHED_CHATS - 1);
            self.watched.insert(0, chat);
            self.unwatched.push(chat);
        }
    }

    /// The connection has ended. Receipts stay owed.
    pub fn hang_up(&mut self) {
        (self.watched, self.unwatched) = Default::default();
    }
}
