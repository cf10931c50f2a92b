//! What an account's devices have told each other. Like a page, it is the same in any order.

use std::cmp::max_by_key;
use std::collections::BTreeMap;

use lanternpost_client::{ChatId, ChatInfo};
use lanternpost_identity::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use crate::Standing;
use crate::note::{Kept, Setting, place};

/// No true label or name is longer, and all of them are kept in one row.
const MAX_TEXT_BYTES: usize = 256;
/// Nor does anyone but a thief make more settings of one kind. Only the latest are kept.
const MAX_OF_A_KIND: usize = 100_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Settings {
    /// The highest mark and the latest. The latest matters if a thief has set the other.
    read: BTreeMap<ChatId, [ReadMark; 2]>,
    /// With the place of the setting.
    pub accepted: BTreeMap<ChatId, u64>,
    pub people: BTreeMap<AccountId, Person>,
    labels: BTreeMap<DeviceId, (u64, String)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Person {
    pub name: String,
    pub standing: Standing,
    pub seq: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ReadMark {
    up_to: u64,
    /// The setting's own place and date.
    seq: u64,
    at_ms: u64,
}

impl Settings {
    /// `seq` is the setting's place in the account's conversation with itself. The later one wins.
    pub(crate) fn apply(&mut self, (seq, at_ms): (u64, u64), setting: Setting) {
        match setting {
            Setting::Read { chat, seq: up_to } => {
                let mark = ReadMark { up_to: place(up_to), seq, at_ms };
                let [highest, latest] = self.read.entry(chat).or_default();
                *highest = max_by_key(*highest, mark, |it| (it.up_to, it.at_ms));
                *latest = max_by_key(*latest, mark, |it| (it.seq, it.up_to, it.at_ms));
            }
            Setting::Entrusting { .. } => {}
            Setting::Accept(chat) => {
                let latest = self.accepted.entry(chat).or_default();
                *latest = seq.max(*latest);
            }
            Setting::Label { label: text, .. } | Setting::Person { name: text, .. }
                if text.len() > MAX_TEXT_BYTES => {}
            Setting::Label { device, label } => {
                if self.labels.get(&device).is_none_or(|(before, _)| *before < seq) {
                    self.labels.insert(device, (seq, label));
                }
            }
            Setting::Person { account, name, standing } => {
                if self.people.get(&account).is_none_or(|person| person.seq < seq) {
                    self.people.insert(account, Person { name, standing, seq });
                }
            }
        }
    }

    /// The place of the standing or label in force, for the account or device that `setting` is about.
    pub(crate) fn place_of(&self, setting: &Setting) -> Option<u64> {
        match setting {
            Setting::Person { account, .. } => Some(self.people.get(account)?.seq),
            Setting::Label { device, .. } => Some(self.labels.get(device)?.0),
            Setting::Read { .. } | Setting::Accept(_) | Setting::Entrusting { .. } => None,
        }
    }

    /// Drops the oldest settings of any kind that has too many, so that they always fit their row.
    pub(crate) fn trim(&mut self) {
        keep_latest(&mut self.read, |[_, latest]| latest.seq);
        keep_latest(&mut self.accepted, |seq| *seq);
        keep_latest(&mut self.people, |person| person.seq);
        keep_latest(&mut self.labels, |(seq, _)| *seq);
    }

    /// Everything, in a form that [`Settings::apply`] takes again.
    pub(crate) fn kept(&self) -> impl Iterator<Item = Kept> {
        let people = self.people.iter().map(|(&account, Person { name, standing, seq })| {
            (place(*seq), Setting::Person { account, name: name.clone(), standing: *standing })
        });
        let accepted =
            self.accepted.iter().map(|(&chat, seq)| (place(*seq), Setting::Accept(chat)));
        let read = self.read.iter().flat_map(|(&chat, [highest, latest])| {
            let marks = [Some(highest), Some(latest).filter(|it| it.up_to != highest.up_to)];
            let kept = move |it: &ReadMark| (place(it.seq), Setting::Read { chat, seq: it.up_to });
            marks.into_iter().flatten().map(kept)
        });
        let labels = self.labels.iter().map(|(&device, (seq, label))| {
            (place(*seq), Setting::Label { device, label: label.clone() })
        });
        people
            .chain(accepted)
            .chain(read)
            .chain(labels)
            .map(|(seq, setting)| Kept::Setting { seq, setting })
    }

    /// Whether a read mark covers the message of this place and date. A mark beyond the chat's end
    /// covers only what is older than itself, so that none makes a chat read for good.
    pub(crate) fn has_read(&self, chat: &ChatInfo, (seq, at_ms): (u64, u64)) -> bool {
        self.read.get(&chat.chat).into_iter().flatten().any(|mark| {
            place(seq) <= mark.up_to && (mark.up_to <= place(chat.last_seq) || at_ms <= mark.at_ms)
        })
    }

    /// What a device has called itself since it was linked.
    pub(crate) fn label(&self, device: &DeviceId) -> Option<&String> {
        self.labels.get(device).map(|(_, label)| label)
    }

    pub(crate) fn standing(&self, account: &AccountId) -> Standing {
        self.people.get(account).map(|person| person.standing).unwrap_or_default()
    }

    /// The contacts and blocked accounts that are saved under `name`.
    pub(crate) fn named(&self, name: &str) -> impl Iterator<Item = AccountId> {
        let saved = self.people.iter().filter(|(_, it)| it.standing != Standing::Stranger);
        saved.filter(move |(_, it)| it.name == name).map(|(account, _)| *account)
    }

    pub(crate) fn blocks_name(&self, name: &str) -> bool {
        let mut blocked = self.people.values().filter(|it| it.standing == Standing::Blocked);
        blocked.any(|person| person.name.eq_ignore_ascii_case(name))
    }

    pub(crate) fn blocks(&self, account: &AccountId) -> bool {
        self.standing(account) == Standing::Blocked
    }
}

fn keep_latest<K: Copy + Ord, V>(settings: &mut BTreeMap<K, V>, seq: impl Fn(&V) -> u64) {
    let surplus = settings.len().saturating_sub(MAX_OF_A_KIND);
    if surplus > 0 {
        let mut ages: Vec<_> = settings.iter().map(|(key, it)| (seq(it), *key)).collect();
        ages.select_nth_unstable(surplus).0.iter().for_each(|(_, key)| drop(settings.remove(key)));
    }
}
