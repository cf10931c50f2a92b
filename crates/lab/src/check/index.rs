//! Works out from a record which messages each user is owed.

use std::collections::{BTreeMap, HashMap};

use crate::record::{Device, Membership, Record, Send, Span};
use crate::{ChatNo, DeviceNo, MessageNo, Micros, NEVER, User};

/// Whether a user was in a conversation when a message was saved there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// Certainly not.
    None,
    /// The message crossed a join or a leaving.
    Either,
    /// Certainly.
    Owed,
}

/// A record, arranged for look-up.
pub struct Index<'a> {
    /// Each user's devices.
    pub users: Vec<(User, Vec<&'a Device>)>,
    /// The record's sends.
    pub sends: &'a [Send],
    /// How far two generators' clocks may differ.
    pub clock_error_us: Micros,
    positions: HashMap<MessageNo, usize>,
    removals: HashMap<DeviceNo, Micros>,
    by_chat: HashMap<ChatNo, Vec<usize>>,
    /// Each user's joins and leavings, by conversation and in order.
    changes: HashMap<User, BTreeMap<ChatNo, Vec<&'a Membership>>>,
}

/// One user's part of a record.
pub struct Owed {
    /// The saved messages that each of its member devices must hold, as rising positions in the record's sends.
    pub sends: Vec<usize>,
    /// For each of its devices, when that first showed each message that it did, by rising position.
    pub shown: Vec<Vec<(usize, Micros)>>,
}

impl Owed {
    /// When the user's `nth` device first showed a message.
    pub fn shown_at(&self, nth: usize, position: usize) -> Option<Micros> {
        let shown = &self.shown[nth];
        shown
            .binary_search_by_key(&position, |&(position, _)| position)
            .ok()
            .map(|found| shown[found].1)
    }
}

impl<'a> Index<'a> {
    /// Arranges a record.
    pub fn new(record: &'a Record) -> Self {
        let mut users = BTreeMap::<_, Vec<_>>::new();
        record.devices.iter().for_each(|device| users.entry(device.user).or_default().push(device));
        let mut by_chat = HashMap::<_, Vec<_>>::new();
        for (position, send) in record.sends.iter().enumerate() {
            by_chat.entry(send.chat).or_default().push(position);
        }
        let mut memberships: Vec<_> = record.memberships.iter().collect();
        memberships.sort_by_key(|change| change.due_us);
        let mut changes = HashMap::<_, BTreeMap<_, Vec<_>>>::new();
        for change in memberships {
            changes.entry(change.user).or_default().entry(change.chat).or_default().push(change);
        }
        let removed = |device: &Device| Some((device.device, device.removal?.confirmed_us?));
        Self {
            users: users.into_iter().collect(),
            sends: &record.sends,
            clock_error_us: record.run.clock_error_us,
            positions: record
                .sends
                .iter()
                .enumerate()
                .map(|(position, send)| (send.message, position))
                .collect(),
            removals: record.devices.iter().filter_map(removed).collect(),
            by_chat,
            changes,
        }
    }

    /// Where a message stands in the record's sends.
    pub fn position(&self, message: MessageNo) -> Option<usize> {
        self.positions.get(&message).copied()
    }

    /// Whether a send began after its device's removal was confirmed.
    pub fn is_forbidden(&self, send: &Send) -> bool {
        self.removals.get(&send.device).is_some_and(|&confirmed_us| send.begun_us > confirmed_us)
    }

    /// Whether a user was in a message's conversation when it was saved.
    pub fn claim(&self, user: User, send: &Send) -> Claim {
        let changes = self.changes.get(&user).and_then(|chats| chats.get(&send.chat));
        changes.map_or(Claim::None, |changes| self.claim_by(changes, send))
    }

    fn claim_by(&self, changes: &[&Membership], send: &Send) -> Claim {
        let begun_us = send.begun_us.saturating_sub(self.clock_error_us);
        let saved_us = send.saved_us.unwrap_or(NEVER).saturating_add(self.clock_error_us);
        let before = |span: Span| saved_us < span.begun_us;
        let after =
            |span: Span| span.confirmed_us.is_some_and(|confirmed_us| confirmed_us < begun_us);
        let joins = changes.iter().enumerate().filter(|(_, change)| change.joins);
        let claims = joins.map(|(nth, join)| {
            let leaving = changes.get(nth + 1).map(|change| change.span);
            if before(join.span) || leaving.is_some_and(after) {
                Claim::None
            } else if after(join.span) && leaving.is_none_or(before) {
                Claim::Owed
            } else {
                Claim::Either
            }
        });
        claims.max().unwrap_or(Claim::None)
    }

    /// What a user is owed, and what its devices showed. A message that crossed a join or a leaving is owed to
    /// all of them if any has it.
    pub fn owed(&self, user: User, devices: &[&Device]) -> Owed {
        let shown = devices.iter().map(|device| {
            let known = device
                .shows
                .iter()
                .filter_map(|show| Some((self.position(show.message)?, show.at_us)));
            let mut shown: Vec<_> = known.collect();
            shown.sort_unstable();
            shown.dedup_by_key(|&mut (position, _)| position);
            shown
        });
        let mut owed = Owed { sends: Vec::new(), shown: shown.collect() };
        for (chat, changes) in self.changes.get(&user).into_iter().flatten() {
            for &position in self.by_chat.get(chat).into_iter().flatten() {
                let send = &self.sends[position];
                let held = |(nth, device): (usize, &&Device)| {
                    device.device == send.device || owed.shown_at(nth, position).is_some()
                };
                let is_owed = match self.claim_by(changes, send) {
                    Claim::None => false,
                    Claim::Either => devices.iter().enumerate().any(held),
                    Claim::Owed => true,
                };
                if is_owed && send.saved_us.is_some() && !self.is_forbidden(send) {
                    owed.sends.push(position);
                }
            }
        }
        owed.sends.sort_unstable();
        owed
    }
}
