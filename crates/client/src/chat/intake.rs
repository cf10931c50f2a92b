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
    /// Checks together the signatures of pushes that are about to be taken in one by one. If any is
    /// bad, each is checked again in its turn.
    pub(crate) fn foresee(cx: &mut Ctx, pushes: &[&Stored]) {
        if pushes.len() < 2 {
            return;
        }
        let placed = pushes.iter().filter(|stored| is_placed(stored));
        let mut entries: Vec<_> = placed.map(|&stored| hashed(stored.clone())).collect();
        let mut ends = Vec::new();
        retain_vouched(&mut entries, |it| {
            ends.push((it.stored.entry.clone(), it.hash));
            true
        });
        if cx.signers.all_signed(&ends) {
            cx.signers.foreseen =
                entries.into_iter().map(|it| (it.stored.entry, it.hash)).collect();
        }
    }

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

fn is_placed(stored: &Stored) -> bool {
    stored.entry.n > 0 && stored.seq > 0
}

fn hashed(stored: Stored) -> Signed {
    Signed { hash: stored.entry.hash(), stored }
}

/// Those of `entries` that belong to `chat` and that their devices signed. One signature vouches
/// for the whole unbroken chain before it.
pub(super) fn vouched(cx: &mut Ctx, chat: ChatId, mut entries: Vec<Stored>) -> Vec<Signed> {
    entries.retain(|it| it.entry.chat == chat && is_placed(it));
    if let [push] = &entries[..]
        && let Some(hash) = cx.signers.take_foreseen(&push.entry)
    {
        return entries.into_iter().map(|stored| Signed { stored, hash }).collect();
    }
    let mut entries: Vec<_> = entries.into_iter().map(hashed).collect();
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
    retain_vouched(&mut entries, |it| cx.signers.all_signed(&[(it.stored.entry.clone(), it.hash)]));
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lanternpost_crypto::{Secret, Signature, SigningKey};
    use lanternpost_identity::{AccountId, FactId};
    use lanternpost_wire::{Entry, MessageId};

    use super::*;
    use crate::{Config, MemoryStorage};

    const CHAT: ChatId = ChatId([1; 16]);

    fn chain(length: u64) -> Vec<Stored> {
        let key = SigningKey::from_seed(&Secret::generate(&mut rand::rng()));
        let mut tip = Tip::default();
        let next = |seq| {
            let mut entry = Entry {
                version: ENTRY_VERSION,
                chat: CHAT,
                account: AccountId([2; 32]),
                device: DeviceId(key.public().0),
                epoch: FactId([3; 32]),
                n: tip.n + 1,
                prev: tip.hash,
                id: MessageId([4; 16]),
                body: Body::Leave,
                signature: Signature([0; 64]),
            };
            tip = entry.sign(&key);
            Stored { seq, prev_seq: 0, at_ms: 0, entry: entry.into(), hints: vec![], seal: None }
        };
        (1..=length).map(next).collect()
    }

    #[test]
    fn foreseeing_pushes_lets_no_altered_one_in() {
        let cx = &mut Ctx::new(Box::new(MemoryStorage::default()), Config::default(), [0; 32], 0);
        let honest: Vec<_> = (1..=12).flat_map(|author| chain(author % 3 + 1)).collect();
        for altered in 0..=honest.len() {
            let mut pushes = honest.clone();
            if let Some(push) = pushes.get_mut(altered) {
                Arc::make_mut(&mut push.entry).id.0[0] ^= 1;
            }
            Chats::foresee(cx, &pushes.iter().collect::<Vec<_>>());
            let all_hold = altered == honest.len();
            assert_eq!(cx.signers.foreseen.len(), if all_hold { honest.len() } else { 0 });
            for (at, push) in pushes.into_iter().enumerate() {
                let hash = (at != altered).then(|| push.entry.hash());
                assert_eq!(vouched(cx, CHAT, vec![push]).pop().map(|it| it.hash), hash);
            }
        }
    }
}
