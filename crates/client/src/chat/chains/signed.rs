//! Checking entries' signatures, as few of them as possible.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternpost_crypto::{BatchVerifier, Hash, Seal};
use lanternpost_identity::DeviceId;
use lanternpost_wire::{ChatId, ENTRY_CONTEXT, Entry, LogHash, Position, Stored, Target, Tip};
use serde::{Deserialize, Serialize};

use crate::Ctx;

/// Fewer signatures are checked faster one by one.
const MIN_BATCH: usize = 4;

/// An entry that its device is known to have signed, itself or through a later entry's hash.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Parked", into = "Parked")]
pub struct Signed {
    pub stored: Stored,
    pub hash: Hash,
}

/// What is stored of an entry that waits. The log's hash has been looked at by then.
#[derive(Serialize, Deserialize)]
struct Parked {
    seq: u64,
    prev_seq: u64,
    at_ms: u64,
    entry: Arc<Entry>,
    hints: Vec<Position>,
    seal: Option<Seal>,
    hash: Hash,
    /// One for each hint, unless version 0.2.0 stored it.
    hinted: Vec<(LogHash, u64)>,
    uptime: Option<lanternpost_wire::Uptime>,
}

impl From<Signed> for Parked {
    fn from(Signed { stored, hash }: Signed) -> Self {
        let Stored { seq, prev_seq, at_ms, entry, hints, seal, uptime, .. } = stored;
        let split = |Target { chat, seq, entry, rank }| (Position { chat, seq }, (entry, rank));
        let (hints, hinted) = hints.into_iter().map(split).unzip();
        Self { seq, prev_seq, at_ms, entry, hints, seal, hash, hinted, uptime }
    }
}

impl From<Parked> for Signed {
    fn from(
        Parked { seq, prev_seq, at_ms, entry, hints, seal, hash, hinted, uptime }: Parked,
    ) -> Self {
        let hinted = hinted.into_iter().chain(std::iter::repeat(Default::default()));
        let join = |(Position { chat, seq }, (entry, rank))| Target { chat, seq, entry, rank };
        let hints = hints.into_iter().zip(hinted).map(join).collect();
        let stored =
            Stored { seq, prev_seq, at_ms, hash: LogHash::default(), entry, hints, seal, uptime };
        Self { stored, hash }
    }
}

impl Signed {
    pub fn tip(&self) -> Tip {
        Tip { n: self.stored.entry.n, hash: self.hash }
    }

    pub fn follows(&self, tip: &Tip) -> bool {
        let entry = &self.stored.entry;
        entry.n.checked_sub(1) == Some(tip.n) && entry.prev == tip.hash
    }
}

/// Checks together the signatures of pushes that are about to be taken in one by one. If any is
/// bad, each is checked again in its turn.
pub fn preverify(cx: &mut Ctx, pushes: &[&Stored]) {
    if pushes.len() < 2 {
        return;
    }
    let numbered = pushes.iter().filter(|stored| is_numbered(stored));
    let mut entries: Vec<_> = numbered.map(|&stored| hashed(stored.clone())).collect();
    let mut ends = Vec::new();
    retain_vouched(&mut entries, |it| {
        ends.push((it.stored.entry.clone(), it.hash));
        true
    });
    if cx.signers.all_signed(&ends) {
        cx.signers.foreseen = entries.into_iter().map(|it| (it.stored.entry, it.hash)).collect();
    }
}

fn is_numbered(stored: &Stored) -> bool {
    stored.entry.n > 0 && stored.seq > 0
}

fn hashed(stored: Stored) -> Signed {
    Signed { hash: stored.entry.hash(), stored }
}

/// Those of `entries` that belong to `chat` and that their devices signed. One signature vouches
/// for the whole unbroken chain before it.
pub fn vouched(cx: &mut Ctx, chat: ChatId, mut entries: Vec<Stored>) -> Vec<Signed> {
    entries.retain(|it| it.entry.chat == chat && is_numbered(it));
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
    use lanternpost_crypto::{Secret, Signature, SigningKey};
    use lanternpost_identity::{AccountId, FactId};
    use lanternpost_wire::{Body, ENTRY_VERSION, MessageId};

    use super::*;
    use crate::{Config, MemoryStorage};

    const CHAT: ChatId = ChatId([1; 16]);

    fn chain(length: u64) -> Vec<Stored> {
        let key = SigningKey::from_seed(&Secret::generate(&mut rand::rng()));
        let mut tip = Tip::default();
        let next = |seq| {
            let mut entry = Entry {
                version: ENTRY_VERSION,
                original: None,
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
            Stored {
                seq,
                prev_seq: 0,
                at_ms: 0,
                hash: LogHash::default(),
                entry: entry.into(),
                hints: vec![],
                seal: None,
                uptime: None,
            }
        };
        (1..=length).map(next).collect()
    }

    #[test]
    fn preverifying_pushes_lets_no_altered_one_in() {
        let cx = &mut Ctx::new(Box::new(MemoryStorage::default()), Config::default(), [0; 32], 0);
        let honest: Vec<_> = (1..=12).flat_map(|author| chain(author % 3 + 1)).collect();
        for altered in 0..=honest.len() {
            let mut pushes = honest.clone();
            if let Some(push) = pushes.get_mut(altered) {
                Arc::make_mut(&mut push.entry).id.0[0] ^= 1;
            }
            preverify(cx, &pushes.iter().collect::<Vec<_>>());
            let all_hold = altered == honest.len();
            assert_eq!(cx.signers.foreseen.len(), if all_hold { honest.len() } else { 0 });
            for (at, push) in pushes.into_iter().enumerate() {
                let hash = (at != altered).then(|| push.entry.hash());
                assert_eq!(vouched(cx, CHAT, vec![push]).pop().map(|it| it.hash), hash);
            }
        }
    }

    #[test]
    fn rows_of_0_2_0_open() {
        use crate::legacy::v1_rows::assert_opens;
        let entry = (
            1u8,
            CHAT,
            [Hash([2; 32]); 3],
            1u64,
            Hash([3; 32]),
            [4u8; 16],
            Body::Leave,
            Signature::default(),
        );
        let row = (
            [1u64, 2, 3],
            entry,
            vec![Position { chat: CHAT, seq: 4 }],
            None::<Seal>,
            Hash([5; 32]),
        );
        assert_opens::<Signed>(crate::chat::common::tables::Table::Parked as u8, row);
    }
}
