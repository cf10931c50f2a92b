//! What an account's devices have told each other. Like a page, it is the same in any order.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::ChatId;
use lanternpost_identity::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use crate::Standing;
use crate::note::{Kept, Setting, place};

/// No true label or name is longer, and all of them are kept in one row.
const MAX_TEXT_BYTES: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Settings {
    read: BTreeMap<ChatId, u64>,
    pub accepted: BTreeSet<ChatId>,
    pub people: BTreeMap<AccountId, Person>,
    labels: BTreeMap<DeviceId, (u64, String)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Person {
    pub name: String,
    pub standing: Standing,
    pub seq: u64,
}

impl Settings {
    /// `seq` is the setting's place in the account's conversation with itself. The later one wins.
    pub(crate) fn apply(&mut self, seq: u64, setting: Setting) {
        match setting {
            Setting::Read { chat, seq } => {
                let read = self.read.entry(chat).or_default();
                *read = place(seq).max(place(*read));
            }
            Setting::Accept(chat) => drop(self.accepted.insert(chat)),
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

    /// Everything, in a form that [`Settings::apply`] takes again.
    pub(crate) fn kept(&self) -> impl Iterator<Item = Kept> {
        let people = self.people.iter().map(|(&account, Person { name, standing, seq })| {
            (place(*seq), Setting::Person { account, name: name.clone(), standing: *standing })
        });
        let accepted = self.accepted.iter().map(|&chat| (0, Setting::Accept(chat)));
        let read = self.read.iter().map(|(&chat, &seq)| (0, Setting::Read { chat, seq }));
        let labels = self.labels.iter().map(|(&device, (seq, label))| {
            (place(*seq), Setting::Label { device, label: label.clone() })
        });
        people
            .chain(accepted)
            .chain(read)
            .chain(labels)
            .map(|(seq, setting)| Kept::Setting { seq, setting })
    }

    /// Whether the message at `seq` is at or before the read mark of `chat`.
    pub(crate) fn has_read(&self, chat: ChatId, seq: u64) -> bool {
        self.read.get(&chat).is_some_and(|read| place(seq) <= place(*read))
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
