//! The first look at entries, from any source and in any order: signatures, then whatever takes
//! effect apart from its author's chain.

use std::collections::BTreeMap;

use lanternpost_identity::DeviceId;
use lanternpost_wire::{Body, ChatId, ENTRY_VERSION, Stored, Tip};

use super::Chats;
use super::chain::{ChainId, Signed};
use super::cipher::Channel;
use super::facts::Author;
use super::generation::{self, Generation};
use super::roster::Leaving;
use crate::Ctx;

impl Chats {
    /// Takes entries of `chat` that came in rising order.
    pub(super) fn take_in(&mut self, cx: &mut Ctx, chat: ChatId, mut entries: Vec<Stored>) {
        let log = self.logs.edit(chat);
        if log.boundary.is_some() {
            entries.retain(|stored| {
                let id =
                    ChainId { chat, device: stored.entry.device, lane: log.lane_of(stored.seq) };
                stored.entry.n > self.chains.get(&cx.db, id).tip.n || is_control(stored)
            });
        }
        self.take_signed(cx, chat, vouched(chat, entries));
    }

    pub(super) fn take_signed(&mut self, cx: &mut Ctx, chat: ChatId, entries: Vec<Signed>) {
        self.note_all(cx, chat, &entries);
        for signed in entries {
            let log = self.logs.edit(chat);
            if log.boundary.is_some() {
                let lane = log.lane_of(signed.stored.seq);
                self.offer(cx, ChainId { chat, device: signed.stored.entry.device, lane }, &signed);
            }
        }
    }

    /// Takes key records and the like ahead of the messages around them. Their authors' chains
    /// meet them again later.
    pub(super) fn take_control(&mut self, cx: &mut Ctx, chat: ChatId, entries: Vec<Stored>) {
        self.note_all(cx, chat, &vouched(chat, entries));
    }

    fn note_all(&mut self, cx: &mut Ctx, chat: ChatId, entries: &[Signed]) {
        let mut noted = false;
        for signed in entries.iter().filter(|signed| is_control(&signed.stored)) {
            self.note(cx, chat, signed);
            noted = true;
        }
        if noted {
            self.verify(cx, chat);
            self.repairs.may_open = true;
            self.held.wake_chains(chat);
        }
    }

    fn note(&mut self, cx: &mut Ctx, chat: ChatId, signed: &Signed) {
        let Signed { stored, hash } = signed;
        let entry = &stored.entry;
        let roster = self.rosters.get(&cx.db, chat);
        match &entry.body {
            Body::Key(record) if record.generation > roster.generation => {
                let channel = Channel { chat, generation: record.generation };
                if Generation::load(&cx.db, channel).is_none_or(|row| row.hash != *hash) {
                    Generation::new(cx, stored, record, *hash).save(&mut cx.db, channel);
                    self.keys.clear();
                }
            }
            Body::Leave
                if stored.seq > roster.seq && !roster.leavings.contains_key(&stored.seq) =>
            {
                let leaving = Leaving { author: Author::of(entry), n: entry.n, checked: false };
                self.rosters.edit(&cx.db, chat).leavings.insert(stored.seq, leaving);
            }
            Body::Cut { .. } => self.note_cut(cx, signed, false),
            &Body::KeyRequest { generation, epoch } => {
                self.note_request(cx, Channel { chat, generation }, entry.account, epoch);
            }
            &Body::KeyRepair { generation, account, epoch } => {
                let channel = Channel { chat, generation };
                self.repairs.answered(&mut cx.db, channel, account);
                if let Some(seal) = stored.seal.as_ref().filter(|_| account == cx.me().account) {
                    generation::keep_repair(&mut cx.db, channel, stored.seq, epoch, seal);
                }
            }
            Body::Key(_) | Body::Leave | Body::Message { .. } => {}
        }
    }
}

fn is_control(stored: &Stored) -> bool {
    stored.entry.version == ENTRY_VERSION && !matches!(stored.entry.body, Body::Message { .. })
}

/// Those of `entries` that belong to `chat` and that their devices signed. One signature vouches
/// for the whole unbroken chain before it.
pub(super) fn vouched(chat: ChatId, entries: Vec<Stored>) -> Vec<Signed> {
    let mut wanted: BTreeMap<DeviceId, Tip> = BTreeMap::new();
    let mut signed = Vec::with_capacity(entries.len());
    for stored in entries.into_iter().rev() {
        let entry = &stored.entry;
        if entry.chat != chat || entry.n == 0 || stored.seq == 0 {
            continue;
        }
        let hash = entry.hash();
        if wanted.get(&entry.device) == Some(&Tip { n: entry.n, hash }) || entry.is_signed(&hash) {
            wanted.insert(entry.device, Tip { n: entry.n - 1, hash: entry.prev });
            signed.push(Signed { stored, hash });
        }
    }
    signed.reverse();
    signed
}
