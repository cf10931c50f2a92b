//! The first look at entries, from any source and in any order: signatures, then whatever takes
//! effect apart from its author's chain.

use std::collections::BTreeMap;

use lanternpost_crypto::BatchVerifier;
use lanternpost_identity::DeviceId;
use lanternpost_wire::{Body, ChatId, ENTRY_CONTEXT, ENTRY_VERSION, Stored, Tip};

use super::Chats;
use super::chain::{ChainId, Signed};
use super::cipher::Channel;
use super::facts::Author;
use super::generation::Generation;
use super::ledger;
use super::log::Lane;
use super::roster::Leaving;
use crate::Ctx;

/// Fewer signatures are checked faster one by one.
const MIN_BATCH: usize = 4;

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
        let entries = vouched(cx, chat, entries);
        self.take_signed(cx, chat, entries);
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
        let entries = vouched(cx, chat, entries);
        self.note_all(cx, chat, &entries);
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
        ledger::note_repeat(&mut cx.db, chat, entry.id, hash, stored.seq);
        let roster = self.rosters.get(&cx.db, chat);
        match &entry.body {
            Body::Key(record) if record.generation > roster.generation => {
                let channel = Channel { chat, generation: record.generation };
                if Generation::load(&cx.db, channel).is_none_or(|row| row.hash != *hash) {
                    Generation::new(cx, stored, record, *hash).save(&mut cx.db, channel);
                    self.unverified.insert(channel, entry.clone());
                    self.keys.clear();
                    if record.removed.contains(&cx.me().account) {
                        self.note_going(cx, chat, hash);
                    }
                }
            }
            Body::Leave
                if stored.seq > roster.seq && !roster.leavings.contains_key(&stored.seq) =>
            {
                // One that its chain has passed is an old one, offered at a new place.
                let id = ChainId::live(chat, entry.device);
                if [Lane::Live, Lane::Backfill].iter().all(|&lane| {
                    let chain = self.chains.get(&cx.db, id.in_lane(lane));
                    entry.n > chain.tip.n || chain.anchor.is_some_and(|anchor| entry.n <= anchor.n)
                }) {
                    let (author, n, hash) = (Author::of(entry), entry.n, *hash);
                    let leaving = Leaving { author, n, hash, chained: false, checked: false };
                    self.rosters.edit(&cx.db, chat).leavings.insert(stored.seq, leaving);
                    if entry.account == cx.me().account {
                        self.note_going(cx, chat, &hash);
                    }
                }
            }
            Body::Cut { .. } => self.note_cut(cx, signed, false),
            &Body::KeyRequest { generation, epoch } => {
                self.note_request(cx, Channel { chat, generation }, entry.account, epoch);
            }
            &Body::GroupKeyRequest { group, generation, epoch } => {
                self.note_request(cx, Channel { chat: group, generation }, entry.account, epoch);
            }
            &Body::KeyRepair { generation, account, epoch } => {
                self.note_repair(cx, stored, Channel { chat, generation }, account, epoch);
            }
            &Body::GroupKeyRepair { group, generation, account, epoch }
                if [account, entry.account].contains(&cx.me().account) =>
            {
                self.note_repair(cx, stored, Channel { chat: group, generation }, account, epoch);
            }
            Body::Key(_) | Body::Leave | Body::Message { .. } | Body::GroupKeyRepair { .. } => {}
        }
    }
}

fn is_control(stored: &Stored) -> bool {
    stored.entry.version == ENTRY_VERSION && !matches!(stored.entry.body, Body::Message { .. })
}

/// Those of `entries` that belong to `chat` and that their devices signed. One signature vouches
/// for the whole unbroken chain before it.
pub(super) fn vouched(cx: &mut Ctx, chat: ChatId, entries: Vec<Stored>) -> Vec<Signed> {
    let fits = |it: &Stored| it.entry.chat == chat && it.entry.n > 0 && it.seq > 0;
    let hashed = |stored: Stored| Signed { hash: stored.entry.hash(), stored };
    let mut entries: Vec<_> = entries.into_iter().filter(fits).map(hashed).collect();
    if entries.len() >= MIN_BATCH {
        let mut batch = BatchVerifier::new();
        retain_vouched(&mut entries, |Signed { stored, hash }| {
            batch.push(&stored.entry.device.key(), ENTRY_CONTEXT, &hash.0, &stored.entry.signature);
            true
        });
        if !batch.verdicts(&mut cx.rng).contains(&false) {
            return entries;
        }
    }
    retain_vouched(&mut entries, |it| it.stored.entry.is_signed(&it.hash));
    entries
}

/// Keeps the entries that a later one that was kept names, and those others that pass `is_signed`.
fn retain_vouched(entries: &mut Vec<Signed>, mut is_signed: impl FnMut(&Signed) -> bool) {
    let mut named: BTreeMap<DeviceId, Tip> = BTreeMap::new();
    entries.reverse();
    entries.retain(|signed| {
        let entry = &signed.stored.entry;
        let counts = named.get(&entry.device) == Some(&signed.tip()) || is_signed(signed);
        if counts {
            named.insert(entry.device, Tip { n: entry.n - 1, hash: entry.prev });
        }
        counts
    });
    entries.reverse();
}
