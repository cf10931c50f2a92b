//! Works out from a record which messages each user is owed.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::record::{Device, Membership, Record, Send, Show, Span};
use crate::{ChatNo, DeviceNo, MessageNo, Micros, NEVER, SECOND_US, User};

/// The most that a restore may lose.
const LOSS_US: Micros = 2 * SECOND_US;
/// How long the last answers of a lost cluster may take to reach their devices.
const IN_FLIGHT_US: Micros = SECOND_US / 4;
/// How long a device may take to show them, unless it holds one back.
const SHOWN_US: Micros = 2 * SECOND_US;

/// Whether `device` can have had what it showed only from the cluster that followed the loss. One that
/// was connected at the loss may have held a message of the old cluster's back until then.
fn is_from_new_cluster(device: &Device, show: &Show, loss_us: Micros) -> bool {
    let was_connected = device.stays.iter().any(|stay| {
        stay.from_us < loss_us + IN_FLIGHT_US
            && stay.until_us.is_none_or(|until_us| until_us > loss_us - LOSS_US)
    });
    show.at_us >= loss_us + SHOWN_US && !was_connected
}

/// The messages that were saved just before a restore, and that no device had from the new cluster.
fn maybe_lost(record: &Record) -> HashSet<MessageNo> {
    let mut doubtful = HashMap::new();
    for &loss_us in &record.run.losses_us {
        let last_moments = loss_us - LOSS_US..loss_us + IN_FLIGHT_US;
        let is_late = |send: &&Send| send.saved_us.is_some_and(|us| last_moments.contains(&us));
        doubtful.extend(record.sends.iter().filter(is_late).map(|send| (send.message, loss_us)));
    }
    for device in record.devices.iter().filter(|_| !record.run.losses_us.is_empty()) {
        for show in &device.shows {
            if doubtful.get(&show.message).is_some_and(|us| is_from_new_cluster(device, show, *us))
            {
                doubtful.remove(&show.message);
            }
        }
    }
    doubtful.into_keys().collect()
}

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
    losses_us: &'a [Micros],
    maybe_lost: HashSet<MessageNo>,
    positions: HashMap<MessageNo, usize>,
    removals: HashMap<DeviceNo, Micros>,
    by_chat: HashMap<ChatNo, Vec<usize>>,
    /// Each user's joins and leavings, by conversation.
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
        let mut changes = HashMap::<_, BTreeMap<_, Vec<_>>>::new();
        for change in &record.memberships {
            changes.entry(change.user).or_default().entry(change.chat).or_default().push(change);
        }
        let removed = |device: &Device| Some((device.device, device.removal?.confirmed_us?));
        Self {
            users: users.into_iter().collect(),
            sends: &record.sends,
            clock_error_us: record.run.clock_error_us,
            losses_us: &record.run.losses_us,
            maybe_lost: maybe_lost(record),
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

    /// Whether this shows an offer that a restore then lost before its sender had heard that it was
    /// saved. The sender is told that it was refused, and offers the message again.
    pub fn is_of_lost_offer(&self, device: &Device, send: &Send, show: &Show) -> bool {
        let spans = |loss_us: &Micros| {
            (send.handed_us..send.begun_us).contains(loss_us)
                && show.at_us >= loss_us - LOSS_US
                && !is_from_new_cluster(device, show, *loss_us)
        };
        show.offer < send.refusals && self.losses_us.iter().any(spans)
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
        // A change decides if it was over in time, and each opposite one came before it or too late.
        let decides = |change: &&&Membership| {
            let mut opposites = changes.iter().filter(|other| other.joins != change.joins);
            after(change.span)
                && opposites.all(|other| before(other.span) || self.precedes(other, change))
        };
        match changes.iter().find(decides) {
            Some(change) if change.joins => Claim::Owed,
            None if changes.iter().any(|change| change.joins && !before(change.span)) => {
                Claim::Either
            }
            _ => Claim::None,
        }
    }

    /// Whether `first` is certain to have had all its effect before `second` had any.
    fn precedes(&self, first: &Membership, second: &Membership) -> bool {
        let ends_before = |one: &Membership, other: &Membership| {
            let begun_us = other.span.begun_us.saturating_sub(self.clock_error_us);
            one.span.confirmed_us.is_some_and(|confirmed_us| confirmed_us < begun_us)
        };
        let is_in_turn = first.due_us < second.due_us && !first.is_retried && !second.is_retried;
        ends_before(first, second) || is_in_turn && !ends_before(second, first)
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
                if is_owed
                    && send.saved_us.is_some()
                    && !self.maybe_lost.contains(&send.message)
                    && !self.is_forbidden(send)
                {
                    owed.sends.push(position);
                }
            }
        }
        owed.sends.sort_unstable();
        owed
    }
}
