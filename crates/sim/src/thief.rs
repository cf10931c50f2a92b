//! All that a thief can read, given a device's secrets and every byte that the store holds.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::Secrets;
use lanternpost_client::cipher::{Channel, Ratchet, commitment, roster_digest};
use lanternpost_crypto::{Hash, KemSecret, Secret};
use lanternpost_identity::{AccountId, EpochId, FullFact, Journal, MemoryKv, epoch_kem};
use lanternpost_store::SavedEntry;
use lanternpost_wire::{Body, Entry, MessageId};

/// The messages among `entries` that really decrypt with what follows from `secrets`: its seals
/// and the links of `facts`, then every way to a channel key (derived, sealed, repaired or linked).
///
/// `facts` must cover the senders' accounts too, whose root commitments go into ratchet keys.
pub fn opens(secrets: &Secrets, facts: &[FullFact], entries: &[SavedEntry]) -> BTreeSet<MessageId> {
    opens_with_keys(secrets, facts, entries).0
}

/// The same, and every channel key that it found on the way.
pub(crate) fn opens_with_keys(
    secrets: &Secrets,
    facts: &[FullFact],
    entries: &[SavedEntry],
) -> (BTreeSet<MessageId>, Vec<Secret>) {
    let (mut journals, mut kv) = (BTreeMap::<AccountId, Journal>::new(), MemoryKv::new());
    for FullFact { fact, .. } in facts {
        let journal =
            journals.entry(fact.account()).or_insert_with(|| Journal::new(fact.account()));
        journal.insert(&mut kv, [fact.clone()]);
    }
    let mut epochs: BTreeMap<_, _> = secrets.epochs.iter().cloned().collect();
    if let Some(journal) = journals.get(&secrets.account) {
        let own =
            facts.iter().map(|full| (full.fact.id(), full.secrets.for_holder(secrets.device)));
        let opened = secrets.keyring.learn(&mut kv, journal, own);
        epochs.extend(
            opened.into_iter().filter_map(|id| Some((id, secrets.keyring.secret(&kv, id)?))),
        );
    }
    let root = |account, epoch| journals.get(&account)?.root_at(epoch);
    let keys = channel_keys(secrets, &epochs, entries, root);

    let mut by_channel = BTreeMap::<Channel, Vec<&Secret>>::new();
    for saved in entries {
        if let Body::Key(record) = &saved.entry.body {
            let channel = Channel { chat: saved.entry.chat, generation: record.generation };
            by_channel.entry(channel).or_default().extend(keys.get(&record.commitment));
        }
    }
    let decrypts = |entry: &Entry| {
        let Body::Message { generation, ciphertext } = &entry.body else { return None };
        let channel = Channel { chat: entry.chat, generation: *generation };
        let at = Ratchet {
            root: root(entry.account, entry.epoch)?,
            device: entry.device,
            n: entry.n,
            id: entry.id,
        };
        by_channel
            .get(&channel)?
            .iter()
            .find_map(|key| channel.decrypt(key, &at, ciphertext))
            .map(|_| entry.id)
    };
    let read = entries.iter().filter_map(|saved| decrypts(&saved.entry)).collect();
    (read, keys.into_values().collect())
}

/// Every channel key within reach, by its commitment.
fn channel_keys(
    secrets: &Secrets,
    epochs: &BTreeMap<EpochId, Secret>,
    entries: &[SavedEntry],
    root: impl Fn(AccountId, EpochId) -> Option<Hash>,
) -> BTreeMap<Hash, Secret> {
    let kems: BTreeMap<_, KemSecret> =
        epochs.iter().map(|(id, secret)| (*id, epoch_kem(secret))).collect();
    let (mut found, mut links) = (secrets.channel_keys.clone(), BTreeMap::new());
    let mut rosters = BTreeSet::new();
    for SavedEntry { entry, seals, .. } in entries {
        let (chat, generation, epoch) = match &entry.body {
            Body::KeyRepair { generation, epoch, .. } => (entry.chat, *generation, Some(*epoch)),
            Body::GroupKeyRepair { group, generation, epoch, .. } => {
                (*group, *generation, Some(*epoch))
            }
            Body::Key(record) => {
                let seat = record.roster.iter().find(|seat| seat.account == secrets.account);
                (entry.chat, record.generation, seat.map(|seat| seat.epoch))
            }
            _ => continue,
        };
        let channel = Channel { chat, generation };
        if let Some(kem) = epoch.and_then(|epoch| kems.get(&epoch)) {
            let own = seals.iter().filter(|(account, _)| *account == secrets.account);
            found.extend(own.filter_map(|(_, seal)| channel.unseal(seal, kem)));
        }
        if let Body::Key(record) = &entry.body {
            let roster = roster_digest(&record.roster);
            rosters.insert(roster);
            let derive = |epoch| {
                Some(channel.derive(epochs.get(&epoch)?, &root(secrets.account, epoch)?, &roster))
            };
            found.extend(epoch.and_then(derive));
            links
                .entry(record.commitment)
                .or_insert_with(Vec::new)
                .extend(record.previous.iter().map(|link| (channel, link)));
        }
    }
    let mut keys = BTreeMap::new();
    while let Some(key) = found.pop() {
        for commitment in rosters.iter().map(|roster| commitment(&key, roster)) {
            let Some(links) = links.remove(&commitment) else { continue };
            found
                .extend(links.into_iter().filter_map(|(channel, link)| channel.follow(&key, link)));
            keys.insert(commitment, key.clone());
        }
    }
    keys
}
