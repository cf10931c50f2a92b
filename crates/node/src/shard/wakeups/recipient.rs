//! One account's messages, coalesced into wake-ups for each of its devices.
//!
//! The first goes at once, and the gap then doubles until the device connects. Messages are judged
//! only when a wake-up is due, so a mute, a block or a removal holds for those that were waiting too.

use bytes::Bytes;
use lanternpost_identity::DeviceId;
use lanternpost_store::{Caller, Cause, Subscriber, WakeupList};
use lanternpost_wire::Wakeup;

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

struct Message {
    number: u64,
    at_ms: u64,
    cause: Cause,
    entry: Option<Bytes>,
}

#[derive(Clone, Copy, Default)]
struct Backoff {
    next_ms: u64,
    gap_ms: u64,
}

impl Backoff {
    /// Takes a turn, if one is due. A long lull starts the doubling over.
    fn take(&mut self, now_ms: u64) -> bool {
        let Some(lull_ms) = now_ms.checked_sub(self.next_ms) else { return false };
        let gap_ms = if lull_ms < MAX_GAP_MS { 2 * self.gap_ms } else { 0 };
        self.gap_ms = gap_ms.clamp(FIRST_GAP_MS, MAX_GAP_MS);
        self.next_ms = now_ms + self.gap_ms;
        true
    }
}

#[derive(Clone, Copy, Default)]
struct Sleeper {
    device: DeviceId,
    /// The number of the last message that it has been woken for.
    covered: u64,
    /// It has had the messages up to this time on a connection.
    alive_ms: u64,
    backoff: Backoff,
    /// The alert that it is owed, which is repeated until the shard says that it has been taken.
    alert: Option<(u64, Backoff)>,
}

impl Sleeper {
    fn lacks(&self, message: &Message) -> bool {
        message.number > self.covered && message.at_ms > self.alive_ms
    }
}

#[derive(Default)]
pub(super) struct Recipient {
    /// Oldest first.
    messages: Vec<Message>,
    last_number: u64,
    /// Its subscribers, as of the last answer.
    sleepers: Vec<Sleeper>,
    /// Whether they are unchanged since the last question.
    is_known: bool,
    /// How many of the messages are in the question that is open.
    asked: Option<usize>,
    due_ms: Option<u64>,
    used_ms: u64,
}

impl Recipient {
    pub fn devices(&self) -> impl Iterator<Item = DeviceId> {
        self.sleepers.iter().map(|it| it.device)
    }

    pub fn note(&mut self, Saved { cause, age_ms, entry }: &Saved, now_ms: u64) {
        if self.is_known && self.asked.is_none() && self.sleepers.is_empty() {
            return;
        }
        let unasked = self.asked.unwrap_or(0)..;
        self.messages.extract_if(unasked, |it| it.cause == *cause).for_each(drop);
        if self.messages.len() < MOST {
            self.last_number += 1;
            let (number, at_ms) = (self.last_number, now_ms.saturating_sub(*age_ms));
            self.messages.push(Message { number, at_ms, cause: *cause, entry: entry.clone() });
        }
    }

    pub fn look_again(&mut self) {
        self.is_known = false;
    }

    /// A phone can fall asleep without closing its connection. So of the latest messages, only those
    /// from before its last call count as received.
    pub fn left(&mut self, device: &DeviceId, silent_ms: u64, now_ms: u64) {
        let alive_ms = now_ms.saturating_sub(silent_ms.min(DEAD_CONNECTION_MS));
        if (!self.is_known || self.asked.is_some())
            && self.devices().all(|it| it != *device)
            && self.sleepers.len() < MANY
        {
            self.sleepers.push(Sleeper { device: *device, ..Sleeper::default() });
        }
        if let Some(sleeper) = self.sleepers.iter_mut().find(|it| it.device == *device) {
            sleeper.alive_ms = sleeper.alive_ms.max(alive_ms);
            sleeper.backoff = Backoff { next_ms: now_ms + RETURN_MS, gap_ms: 0 };
        }
    }

    pub fn failed(&mut self, device: &DeviceId) {
        self.sleepers.iter_mut().filter(|it| it.device == *device).for_each(|it| it.covered = 0);
    }

    pub fn ask(&mut self) -> Vec<Cause> {
        (self.asked, self.is_known) = (Some(self.messages.len()), true);
        self.messages.iter().map(|it| it.cause).collect()
    }

    pub fn ask_again(&mut self) {
        (self.asked, self.is_known) = (None, false);
    }

    /// Takes the shard's answer.
    pub fn wake(
        &mut self,
        list: &WakeupList,
        connected: &[DeviceId],
        now_ms: u64,
    ) -> Vec<WakeupJob> {
        let asked = ..self.asked.take().unwrap_or(0);
        let latest = self.messages.drain(asked).nth(list.latest.unwrap_or(usize::MAX));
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
                sleeper.covered = self.last_number;
            } else if let Some(message) = latest.as_ref().filter(|it| sleeper.lacks(it))
                && !connected.contains(&device)
                && sleeper.backoff.take(now_ms)
            {
                sleeper.covered = message.number;
                let entry = message.entry.clone().filter(|_| now_ms < message.at_ms + FRESH_MS);
                send(Wakeup::Messages { chat: message.cause.chat, entry }, None);
            }
            self.sleepers.push(sleeper);
        }
        self.messages.splice(..0, latest);
        self.messages.shrink_to_fit();
        jobs
    }

    /// Returns when it was due to be asked about, and when it is now.
    pub fn reschedule(
        &mut self,
        now_ms: u64,
        is_connected: impl Fn(&DeviceId) -> bool,
    ) -> (Option<u64>, Option<u64>) {
        let lacks = |it: &Sleeper| self.messages.iter().any(|message| it.lacks(message));
        let owed = self.sleepers.iter().filter(|it| lacks(it) && !is_connected(&it.device));
        let alerts = self.sleepers.iter().filter_map(|it| Some(it.alert?.1));
        let due_ms = match () {
            () if self.asked.is_some() => None,
            () if !self.is_known || self.messages.len() >= MANY => Some(now_ms),
            () => owed.map(|it| it.backoff).chain(alerts).map(|it| it.next_ms.max(now_ms)).min(),
        };
        // One that is overdue keeps its place in line.
        let due_ms =
            due_ms.map(|ms| self.due_ms.filter(|it| *it < ms && ms == now_ms).unwrap_or(ms));
        if self.asked.is_none() && due_ms.is_none_or(|ms| ms >= now_ms + FRESH_MS) {
            self.messages.iter_mut().for_each(|it| it.entry = None);
        }
        self.used_ms = now_ms;
        (std::mem::replace(&mut self.due_ms, due_ms), due_ms)
    }

    pub fn is_worth_keeping(&self, now_ms: u64) -> bool {
        self.due_ms.is_some() || self.asked.is_some() || now_ms < self.used_ms + 2 * MAX_GAP_MS
    }
}
