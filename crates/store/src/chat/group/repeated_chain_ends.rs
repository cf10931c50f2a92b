//! Cuts that name a fact, and are signed again when their author is removed (G8).
//!
//! An out device's chain end counts only on its author's chain, which a restore can lose. One by a present
//! device stands by itself, so any member can give it back.

use lanternpost_identity::DeviceId;
use lanternpost_replica::Kv;
use lanternpost_wire::{Body, ChatId, Entry, GroupFactId};
use serde::{Deserialize, Serialize};

use crate::Caller;
use crate::chat::device_set::writer_key;
use crate::keys::{Key, Space};

/// So an account that keeps replacing its devices writes no more than this many cuts for each.
const MAX_REPEATS: u8 = 16;

/// The latest chain end of a device in a group's log.
#[derive(Serialize, Deserialize)]
struct NamingCut {
    author: DeviceId,
    fact: GroupFactId,
    repeats: u8,
}

/// Notes a chain end that has entered the log.
pub(in crate::chat) fn note_chain_end(cut: &Entry, kv: &mut Kv) {
    let Body::ChainEnd { device, last_fact: Some(fact), .. } = cut.body else { return };
    let key = key(&cut.chat, &Caller { account: cut.account, device });
    match key.get(kv).map_or(0, |earlier: NamingCut| earlier.repeats + 1) {
        MAX_REPEATS.. => key.delete(kv),
        repeats => key.put(kv, &NamingCut { author: cut.device, fact, repeats }),
    }
}

/// The fact that a new chain end of `out` is to name, if the author of its last one awaits a cut itself.
pub(in crate::chat) fn fact_to_repeat(chat: &ChatId, out: &Caller, kv: &Kv) -> Option<GroupFactId> {
    let NamingCut { author, fact, .. } = key(chat, out).get(kv)?;
    writer_key(Space::Uncut, &Caller { device: author, ..*out }, chat).get(kv).map(|()| fact)
}

/// The chain ends in `chat` that the account of `who` has to sign again.
pub(in crate::chat) fn cuts_to_repeat(
    chat: &ChatId,
    who: &Caller,
    kv: &Kv,
) -> impl Iterator<Item = (DeviceId, GroupFactId)> {
    Space::NamingCut.of(chat).and(who.account).all(kv).filter_map(|(mut rest, _)| {
        let device = DeviceId(rest.take());
        Some((device, fact_to_repeat(chat, &Caller { device, ..*who }, kv)?))
    })
}

fn key(chat: &ChatId, out: &Caller) -> Key {
    Space::NamingCut.of(chat).and(out.account).and(out.device)
}
