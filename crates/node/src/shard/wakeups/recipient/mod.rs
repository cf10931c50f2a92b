//! One account's messages, coalesced into wake-ups for each of its devices.
//!
//! The first goes at once, and the gap then doubles until the device connects. Messages are judged
//! only when a wake-up is due, so a mute, a block or a removal holds for those that were waiting too.
//!
//! A mention in a muted group is mostly of someone else, so it can't stand for another message. Each
//! has a wake-up of its own, at a pace that leaves the gap alone.

mod copy;

use bytes::Bytes;
use lanternpost_identity::DeviceId;
use lanternpost_store::{Caller, Cause, Subscriber, WakeupList};
use lanternpost_wire::{Wakeup, cbor};
use minicbor::{Decode, Encode};

use crate::wakeup::{Addressee, Saved, WakeupJob};

const FIRST_GAP_MS: u64 = 5_000;
const MAX_GAP_MS: u64 = 15 * 60_000;
/// A message that has waited longer is not carried, since it may have been edited or deleted.
const FRESH_MS: u64 = 3_000;
/// A device that has left gets this long to connect again.
const RETURN_MS: u64 = 1_000;
/// How long a gateway can take a dead connection for a live one.
const DEAD_CONNECTION_MS: u64 = 300_000;
/// This many messages are judged even if no wake-up is due, which leaves one of them.
const MANY: usize = 16;
const MOST: usize = 256;
/// A device is woken for this many mentions in a row, and as many more can wait.
const MENTIONS: usize = 8;
const MENTION_GAP_MS: u64 = 2 * 60_000;

#[derive(Clone, Encode, Decode)]
struct Message {
    #[n(0)]
    id: u64,
    #[n(1)]
    number: u64,
    #[n(2)]
    saved_ms: u64,
    /// No earlier than that of any message before it, for which it may come to stand.
    #[n(3)]
    at_ms: u64,
    #[n(4)]
    cause: Cause,
    #[cbor(n(5), with = "cbor::bytes")]
    entry: Option<Bytes>,
    /// Known once it has been judged.
    #[n(6)]
    is_muted: Option<bool>,
}

#[derive(Clone, Copy, Default, Encode, Decode)]
struct Backoff {
    #[n(0)]
    next_ms: u64,
    #[n(1)]
    gap_ms: u64,
}

impl Backoff {
    /// Takes a turn, if one is due. A long lull starts the doubling over.
    fn take(&mut self, now_ms: u64) -> bool {
        let Some(pause_ms) = now_ms.checked_sub(self.next_ms) else { return false };
        let gap_ms = if pause_ms < MAX_GAP_MS { 2 * self.gap_ms } else { 0 };
        self.gap_ms = gap_ms.clamp(FIRST_GAP_MS, MAX_GAP_MS);
        self.next_ms = now_ms + self.gap_ms;
        true
    }
}

#[derive(Clone, Copy, Default, Encode, Decode)]
struct Sleeper {
    #[n(0)]
    device: DeviceId,
    /// The number of the last message that it has been woken for.
    #[n(1)]
    covered: u64,
    /// The same among mentions in muted groups.
    #[n(2)]
    covered_mention: u64,
    /// When it may be woken for a whole row of those again.
    #[n(3)]
    rested_ms: u64,
    /// It has left, and has until then to connect again.
    #[n(4)]
    return_ms: u64,
    /// It has had the messages up to this time on a connection.
    #[cbor(skip)]
    alive_ms: u64,
    #[n(5)]
    backoff: Backoff,
    #[n(6)]
    was_connected: bool,
    /// The alert that it is owed, which is repeated until the shard says that it has been taken.
    #[cbor(skip)]
    alert: Option<(u64, Backoff)>,
}

impl Sleeper {
    fn lacks(&self, message: &Message) -> bool {
        let covered =
            if message.is_muted == Some(true) { self.covered_mention } else { self.covered };
        message.number > covered && message.at_ms > self.alive_ms
    }

    fn next_mention_ms(&self) -> u64 {
        self.rested_ms.saturating_sub((MENTIONS as u64 - 1) * MENTION_GAP_MS).max(self.return_ms)
    }

    fn due_ms(&self, message: &Message) -> u64 {
        match (message.is_muted, message.cause.mention) {
            (Some(true), _) => self.next_mention_ms(),
            (None, Some(_)) => self.next_mention_ms().min(self.backoff.next_ms),
            _ => self.backoff.next_ms,
        }
    }
}

#[derive(Clone, Default, Encode, Decode)]
pub(super) struct Recipient {
    /// The round in which it was last judged, and how often it has changed since.
    #[n(0)]
    revision: (u64, u64),
    /// The ids of the last messages, which may be told again.
    #[n(1)]
    heard: Vec<u64>,
    /// Oldest first.
    #[n(2)]
    messages: Vec<Message>,
    #[n(3)]
    last_number: u64,
    /// Its subscribers, as of the last answer.
    #[n(4)]
    sleepers: Vec<Sleeper>,
    /// Whether they are unchanged since the last question.
    #[n(5)]
    is_known: bool,
    /// Changes to them may have been missed, under another leader.
    #[cbor(skip)]
    is_copy: bool,
    /// How many of the messages are in the question that is open.
    #[cbor(skip)]
    asked: Option<usize>,
    #[cbor(skip)]
    due_ms: Option<u64>,
    #[n(6)]
    used_ms: u64,
}

impl Recipient {
    pub fn devices(&self) -> impl Iterator<Item = DeviceId> {
        self.sleepers.iter().map(|it| it.device)
    }

    pub fn revision(&self) -> (u64, u64) {
        self.revision
    }

    /// Those of its devices that were connected when a leader last looked.
    pub fn were_connected(&self) -> impl Iterator<Item = DeviceId> {
        self.sleepers.iter().filter(|it| it.was_connected).map(|it| it.device)
    }

    fn is_settled(&self) -> bool {
        self.is_known && self.asked.is_none()
    }

    pub fn has_no_subscriber(&self) -> bool {
        self.is_settled() && self.sleepers.is_empty()
    }

    pub fn note(&mut self, Saved { cause, age_ms, entry, id }: &Saved, now_ms: u64) {
        let id = id.unwrap_or(now_ms.wrapping_shl(16) ^ self.last_number);
        let is_same = |it: &Message| it.id == id || cause.mention.is_some() && it.cause == *cause;
        if self.heard.contains(&id) || self.messages.iter().any(is_same) {
            return;
        }
        self.is_known &= !std::mem::take(&mut self.is_copy);
        if self.has_no_subscriber() {
            return;
        }
        self.heard.drain(..self.heard.len().saturating_sub(MANY - 1));
        self.heard.push(id);
        self.revision.1 += 1;
        let saved_ms = now_ms.saturating_sub(*age_ms);
        let at_ms = self.messages.last().map_or(0, |it| it.at_ms).max(saved_ms);
        let unasked = self.asked.unwrap_or(0)..;
        self.messages.extract_if(unasked, |it| it.cause == *cause).for_each(drop);
        if self.messages.len() < MOST {
            self.last_number += 1;
            self.messages.push(Message {
                id,
                number: self.last_number,
                saved_ms,
                at_ms,
                cause: *cause,
                entry: entry.clone(),
                is_muted: None,
            });
        }
    }

    pub fn look_again(&mut self) {
        self.is_known = false;
    }

    /// A phone can fall asleep without closing its connection. So of the latest messages, only those
    /// from before its last call count as received.
    pub fn left(&mut self, device: &DeviceId, silent_ms: u64, now_ms: u64) {
        let alive_ms = now_ms.saturating_sub(silent_ms.min(DEAD_CONNECTION_MS));
        if !self.is_settled()
            && self.devices().all(|it| it != *device)
            && self.sleepers.len() < MANY
        {
            self.sleepers.push(Sleeper { device: *device, ..Sleeper::default() });
        }
        if let Some(sleeper) = self.sleepers.iter_mut().find(|it| it.device == *device) {
            sleeper.alive_ms = sleeper.alive_ms.max(alive_ms);
            sleeper.backoff = Backoff { next_ms: now_ms + RETURN_MS, gap_ms: 0 };
            (sleeper.return_ms, sleeper.rested_ms) = (now_ms + RETURN_MS, 0);
            sleeper.was_connected = false;
            self.revision.1 += 1;
        }
    }

    pub fn failed(&mut self, device: &DeviceId) {
        for sleeper in self.sleepers.iter_mut().filter(|it| it.device == *device) {
            (sleeper.covered, sleeper.covered_mention) = (0, 0);
            self.revision.1 += 1;
        }
    }

    pub fn ask(&mut self) -> Vec<Cause> {
        (self.asked, self.is_known) = (Some(self.messages.len()), true);
        self.messages.iter().map(|it| it.cause).collect()
    }

    pub fn ask_again(&mut self) {
        (self.asked, self.is_known) = (None, false);
    }

    pub fn stand_by(&mut self) {
        self.is_known = self.is_settled();
        (self.asked, self.due_ms, self.is_copy) = (None, None, true);
    }

    /// Takes the shard's answer.
    pub fn wake(
        &mut self,
        list: &WakeupList,
        connected: &[DeviceId],
        round: u64,
        now_ms: u64,
    ) -> Vec<WakeupJob> {
        let Some(asked) = self.asked.take() else { return Vec::new() };
        self.revision = (round, 0);
        let (mut latest, mut mentions) = (None, Vec::new());
        for (at, message) in self.messages.drain(..asked).enumerate() {
            if list.latest == Some(at) {
                latest = Some(Message { is_muted: Some(false), ..message });
            } else if list.mentions.contains(&at) {
                mentions.push(Message { is_muted: Some(true), ..message });
            }
        }
        let (before, mut jobs) = (std::mem::take(&mut self.sleepers), Vec::new());
        self.sleepers.reserve_exact(list.subscribers.len());
        for &Subscriber { device, ref subscription, alert, .. } in &list.subscribers {
            let known = before.iter().find(|it| it.device == device);
            let mut sleeper = known.copied().unwrap_or(Sleeper { device, ..Sleeper::default() });
            let mut send = |wakeup, alert| {
                let who = Caller { account: list.account, device };
                let to = Addressee { subscription: subscription.clone(), who, alert };
                jobs.push(WakeupJob { wakeup, to });
            };
            let earlier = sleeper.alert.filter(|it| Some(it.0) == alert);
            sleeper.alert = earlier.or(alert.map(|index| (index, Backoff::default())));
            if sleeper.alert.as_mut().is_some_and(|it| it.1.take(now_ms)) {
                send(Wakeup::Alert, alert);
            }
            if list.barred.contains(&device) {
                (sleeper.covered, sleeper.covered_mention) = (self.last_number, self.last_number);
            } else if let Some(message) = latest.as_ref().filter(|it| sleeper.lacks(it))
                && !connected.contains(&device)
                && sleeper.backoff.take(now_ms)
            {
                sleeper.covered = message.number;
                let entry = message.entry.clone().filter(|_| now_ms < message.saved_ms + FRESH_MS);
                send(Wakeup::Messages { chat: message.cause.chat, entry }, None);
            }
            for message in mentions.iter().filter(|_| !connected.contains(&device)) {
                if sleeper.lacks(message) && sleeper.next_mention_ms() <= now_ms {
                    sleeper.covered_mention = message.number;
                    sleeper.rested_ms = sleeper.rested_ms.max(now_ms) + MENTION_GAP_MS;
                    let (chat, entry) = (message.cause.chat, message.entry.clone());
                    let is_late = now_ms >= message.saved_ms + FRESH_MS;
                    send(Wakeup::Mention { chat, entry, is_late }, None);
                }
            }
            self.sleepers.push(sleeper);
        }
        if mentions.drain(..mentions.len().saturating_sub(MENTIONS)).count() > 0 {
            // It now stands for those before it too.
            mentions[0].entry = None;
        }
        self.messages.extend(latest.into_iter().chain(mentions));
        self.messages.sort_unstable_by_key(|it| it.number);
        self.messages.shrink_to_fit();
        jobs
    }

    /// Returns when it was due to be asked about, and when it is now.
    pub fn reschedule(
        &mut self,
        now_ms: u64,
        is_connected: impl Fn(&DeviceId) -> bool,
    ) -> (Option<u64>, Option<u64>) {
        self.sleepers.iter_mut().for_each(|it| it.was_connected = is_connected(&it.device));
        let owed = self.sleepers.iter().filter_map(|it| {
            let lacked = self.messages.iter().filter(|message| it.lacks(message));
            lacked.map(|message| it.due_ms(message)).min().filter(|_| !it.was_connected)
        });
        let alerts = self.sleepers.iter().filter_map(|it| Some(it.alert?.1.next_ms));
        let due_ms = match () {
            () if self.asked.is_some() => None,
            () if !self.is_known || self.messages.len() >= MANY => Some(now_ms),
            () => owed.chain(alerts).map(|ms| ms.max(now_ms)).min(),
        };
        // One that is overdue keeps its place in line.
        let due_ms =
            due_ms.map(|ms| self.due_ms.filter(|it| *it < ms && ms == now_ms).unwrap_or(ms));
        if self.asked.is_none() && due_ms.is_none_or(|ms| ms >= now_ms + FRESH_MS) {
            let plain = self.messages.iter_mut().filter(|it| it.cause.mention.is_none());
            plain.for_each(|it| it.entry = None);
        }
        (std::mem::replace(&mut self.due_ms, due_ms), due_ms)
    }

    pub fn touch(&mut self, now_ms: u64) {
        self.used_ms = now_ms;
    }

    pub fn is_worth_keeping(&self, now_ms: u64) -> bool {
        self.due_ms.is_some() || self.asked.is_some() || now_ms < self.used_ms + 2 * MAX_GAP_MS
    }
}
