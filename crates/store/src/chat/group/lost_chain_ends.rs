//! Cuts that a loss has taken out of a group's log, and that members have given back (G8).
//!
//! Only its author can put a chain end into the log again. But its signature shows which fact it named, so
//! it is kept beside the log, for those who ask for a proof.

use lanternpost_identity::DeviceId;
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{Body, ChatId, Entry};

use crate::chat::device_set::{held, last_fact};
use crate::keys::{Key, Space};

/// Keeps `cut` if it ends a device that has acted as an admin of `chat`, and no better one is held.
pub(crate) fn keep_lost_chain_end(chat: &ChatId, cut: &Entry, kv: &mut Kv) {
    if is_worth_keeping(chat, cut, kv) {
        keep(cut, kv);
    }
}

pub(super) fn is_worth_keeping(chat: &ChatId, cut: &Entry, kv: &Kv) -> bool {
    let Body::ChainEnd { device, last_fact: Some(_), .. } = cut.body else { return false };
    cut.chat == *chat
        && last_fact(&cut.account, chat, &device, kv).is_some()
        && load(chat, &device, kv).is_none_or(|it| it != *cut && worth(&it, kv) <= worth(cut, kv))
}

pub(super) fn keep(cut: &Entry, kv: &mut Kv) {
    if let Body::ChainEnd { device, .. } = cut.body {
        key(&cut.chat, &device).put(kv, &Tagged(cut));
    }
}

/// The lost chain end of `device`. If that `has_cut` in the log, only one that can't prove less will do.
pub(in crate::chat) fn lost_chain_end(
    chat: &ChatId,
    device: &DeviceId,
    has_cut: bool,
    kv: &Kv,
) -> Option<Entry> {
    load(chat, device, kv).filter(|it| !has_cut || worth(it, kv) == (true, true))
}

/// Whether its author is known to be in, and whether it names the device's last fact.
fn worth(cut: &Entry, kv: &Kv) -> (bool, bool) {
    let names_last = matches!(cut.body, Body::ChainEnd { device, last_fact: named, .. }
        if named == last_fact(&cut.account, &cut.chat, &device, kv));
    (held(&cut.account, kv).is_some_and(|it| it.devices.contains(&cut.device)), names_last)
}

fn load(chat: &ChatId, device: &DeviceId, kv: &Kv) -> Option<Entry> {
    key(chat, device).get(kv).map(|Tagged(cut)| cut)
}

fn key(chat: &ChatId, device: &DeviceId) -> Key {
    Space::LostChainEnd.of(chat).and(device)
}
