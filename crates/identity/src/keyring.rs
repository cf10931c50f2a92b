//! Opening an account's epochs through seals and links (K1).

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use lanternpost_crypto::{Hash, KemPublic, KemSecret, Secret};
use serde::{Deserialize, Serialize};

use crate::journal::Position;
use crate::kv::Table;
use crate::sabotage::{Rule, broken};
use crate::{AccountId, DeviceId, EpochId, HolderKeys, Journal, Kv, Link, OwnSecrets};

pub(crate) const SEAL: &str = "lanternpost epoch seal";
/// A longer run of epochs is checked against its public keys on several threads.
const EPOCHS_PER_THREAD: usize = 64;
const MAX_THREADS: usize = 8;

/// One holder's way into one account's epochs. What it opens is cached in the [`Kv`], and can be
/// rebuilt from the stored facts (K5).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keyring {
    account: AccountId,
    keys: HolderKeys,
}

/// What is known of one epoch.
#[derive(Default, Serialize, Deserialize)]
struct Epoch {
    secret: Option<Secret>,
    /// Whether its links and note have come.
    received: bool,
    /// Links that have not been tried yet.
    links: Vec<Link>,
    #[serde(with = "serde_bytes")]
    note: Vec<u8>,
    /// The epochs whose links from this one proved good.
    reaches: Vec<EpochId>,
    /// Whether good links lead from here to all of its past.
    complete: bool,
}

/// What a walk over an epoch's past found out of reach.
#[derive(Default)]
pub(crate) struct Unreached {
    /// Epochs that this holder can open. Linking to these brings all such within reach.
    pub to_link: Vec<(EpochId, Secret)>,
    /// Whether there are others.
    closed: bool,
}

impl Keyring {
    /// The keyring of the holder with `keys` in `account`.
    pub fn new(account: AccountId, keys: HolderKeys) -> Self {
        Self { account, keys }
    }

    /// The account.
    pub fn account(&self) -> AccountId {
        self.account
    }

    /// The holder's id.
    pub fn id(&self) -> DeviceId {
        self.keys.id()
    }

    /// The holder's own keys.
    pub fn keys(&self) -> &HolderKeys {
        &self.keys
    }

    /// Takes in the seals, links and notes of facts that `journal` already holds, in any order, and
    /// returns the epochs that are newly open. Secrets that don't match their fact are ignored.
    pub fn learn(
        &self,
        kv: &mut (impl Kv + ?Sized),
        journal: &Journal,
        secrets: impl IntoIterator<Item = (EpochId, OwnSecrets)>,
    ) -> Vec<EpochId> {
        let mut due: BTreeMap<Position, Option<OwnSecrets>> = secrets
            .into_iter()
            .filter_map(|(id, own)| Some((journal.position(id)?, Some(own))))
            .collect();
        let proved = self.prove_ahead(kv, journal, &due);
        let (mut opened, mut followed) = (Vec::new(), Vec::new());
        // Newest first, because following a link is far cheaper than opening a seal.
        while let Some((at, own)) = due.pop_last() {
            let id = journal.id_at(at);
            let mut epoch = self.epoch(kv, id);
            if let Some(own) = own
                && !epoch.complete
                && let Some(fact) = journal.fact(kv, id)
                && own.belong_to(&fact)
            {
                if epoch.secret.is_none()
                    && let Some(key) = fact.epoch_key()
                {
                    epoch.secret = self.unseal(&own, key).filter(|secret| fits(secret, key));
                    opened.extend(epoch.secret.as_ref().map(|_| id));
                }
                (epoch.received, epoch.links, epoch.note) = (true, own.links, own.note);
            }
            if let Some(secret) = &epoch.secret
                && !epoch.complete
            {
                for link in std::mem::take(&mut epoch.links) {
                    let Some(target) = journal.position(link.epoch).filter(|target| *target < at)
                    else {
                        continue;
                    };
                    let Some(found) = follow(secret, &link) else {
                        continue;
                    };
                    let mut older = self.epoch(kv, link.epoch);
                    if older.secret.is_none()
                        && (proved.get(&link.epoch) == Some(&found)
                            || journal
                                .epoch_key(kv, link.epoch)
                                .is_some_and(|key| fits(&found, &key)))
                    {
                        older.secret = Some(found.clone());
                        self.put(kv, link.epoch, &older);
                        opened.push(link.epoch);
                        due.entry(target).or_default();
                    }
                    if older.secret == Some(found) && !epoch.reaches.contains(&link.epoch) {
                        epoch.reaches.push(link.epoch);
                    }
                }
                followed.push(at);
            }
            self.put(kv, id, &epoch);
        }
        followed.into_iter().rev().for_each(|at| self.mark_if_complete(kv, journal, at));
        opened.reverse();
        opened
    }

    fn unseal(&self, own: &OwnSecrets, key: &KemPublic) -> Option<Secret> {
        self.keys.kem().open(SEAL, key.as_bytes(), own.seal.as_ref()?)
    }

    /// Follows the links of a long run from its newest epoch, and returns the secrets that fit their
    /// public keys. Finding that out is nearly all the work of [`learn`](Self::learn), and unlike the
    /// rest it can be shared among threads.
    fn prove_ahead(
        &self,
        kv: &(impl Kv + ?Sized),
        journal: &Journal,
        due: &BTreeMap<Position, Option<OwnSecrets>>,
    ) -> BTreeMap<EpochId, Secret> {
        if cfg!(target_family = "wasm") || due.len() <= EPOCHS_PER_THREAD {
            return BTreeMap::new();
        }
        let (mut offered, mut claims) = (BTreeMap::new(), Vec::new());
        for (&at, own) in due.iter().rev() {
            let id = journal.id_at(at);
            let Some((own, key)) = own.as_ref().zip(journal.epoch_key(kv, id)) else { continue };
            let unsealed = || claims.is_empty().then(|| self.unseal(own, &key)).flatten();
            let Some(secret) = offered.remove(&id).or_else(unsealed) else { continue };
            offered.extend(
                own.links.iter().filter_map(|link| Some((link.epoch, follow(&secret, link)?))),
            );
            claims.push((id, secret, key));
        }
        let prove = |share: &[(EpochId, Secret, KemPublic)]| -> Vec<_> {
            let good = share.iter().filter(|(_, secret, key)| fits(secret, key));
            good.map(|(id, secret, _)| (*id, secret.clone())).collect()
        };
        let shares = claims.chunks(EPOCHS_PER_THREAD.max(claims.len().div_ceil(MAX_THREADS)));
        #[expect(clippy::disallowed_methods, reason = "a browser has returned")]
        thread::scope(|scope| {
            // What a thread does not prove, `learn` checks for itself.
            let start =
                |share| thread::Builder::new().spawn_scoped(scope, move || prove(share)).ok();
            let threads: Vec<_> = shares.filter_map(start).collect();
            threads.into_iter().flat_map(|thread| thread.join().unwrap_or_default()).collect()
        })
    }

    /// The secret of `epoch`, if it is open.
    pub fn secret(&self, kv: &(impl Kv + ?Sized), epoch: EpochId) -> Option<Secret> {
        self.epoch(kv, epoch).secret
    }

    /// Whether the seals and links that `epoch` was written with have come, be they good or junk.
    pub fn has_received(&self, kv: &(impl Kv + ?Sized), epoch: EpochId) -> bool {
        self.epoch(kv, epoch).received
    }

    /// The private half of `epoch`'s public key, which opens channel keys sealed to it (K3).
    pub fn kem(&self, kv: &(impl Kv + ?Sized), epoch: EpochId) -> Option<KemSecret> {
        self.secret(kv, epoch).as_ref().map(epoch_kem)
    }

    /// The note that the author of `epoch` left for the account's devices.
    pub fn note(&self, kv: &(impl Kv + ?Sized), epoch: EpochId) -> Option<Vec<u8>> {
        let Epoch { secret, note, .. } = self.epoch(kv, epoch);
        note_key(&secret?).decrypt(&[], &note)
    }

    /// A one-way digest of the sending epoch's secret, by which devices can be compared. `None`
    /// while the account is unsettled, or if this holder can't open that epoch.
    pub fn key_check(&self, kv: &(impl Kv + ?Sized), journal: &Journal) -> Option<Hash> {
        Some(self.secret(kv, journal.sending_epoch()?)?.commitment("lanternpost key check"))
    }

    /// K2: whether this holder should rotate now, since the account is unsettled, has a
    /// [`spoiled_epoch`](Self::spoiled_epoch), or has an epoch that a rotation would bring within
    /// every holder's reach.
    pub fn must_rotate(&self, kv: &(impl Kv + ?Sized), journal: &Journal) -> bool {
        journal.is_holder(self.id())
            && !journal.needs_upgrade()
            && (journal.sending_epoch().is_none()
                || self.spoiled_epoch(kv, journal).is_some()
                || has_head_apart(journal)
                || self.can_mend_links(kv, journal))
    }

    /// Whether this holder opens an epoch that no links lead to from the sending epoch. That is so
    /// if the sending epoch's author was no holder when that one was made.
    fn can_mend_links(&self, kv: &(impl Kv + ?Sized), journal: &Journal) -> bool {
        let sending = journal.sending_epoch().filter(|_| !broken(Rule::K1));
        sending
            .and_then(|id| Some((id, journal.position(id)?)))
            .is_some_and(|(id, at)| !self.unreached(kv, journal, &[at], &[id]).to_link.is_empty())
    }

    /// An epoch that this holder can't open and that conversations may be sealing to: the sending
    /// epoch, or a safe one that no good rotation has followed. An add or a policy change publishes
    /// nothing, so a good one can hide a spoiled epoch that is still in use.
    pub fn spoiled_epoch(&self, kv: &(impl Kv + ?Sized), journal: &Journal) -> Option<EpochId> {
        let mut frontier: BTreeSet<_> = journal.heads_known_to(self.id()).collect();
        while let Some(at) = frontier.pop_last() {
            let id = journal.id_at(at);
            let epoch = self.epoch(kv, id);
            if epoch.complete || !journal.is_safe_epoch(id) {
                continue;
            }
            if epoch.secret.is_none() {
                return Some(id);
            }
            if !journal.is_rotation_at(at) {
                frontier.extend(journal.parents_at(at));
            }
        }
        None
    }

    /// Walks `parents` and their past, newest first, for what `reached` does not lead to.
    pub(crate) fn unreached(
        &self,
        kv: &(impl Kv + ?Sized),
        journal: &Journal,
        parents: &[Position],
        reached: &[EpochId],
    ) -> Unreached {
        let mut reached: BTreeSet<_> = reached.iter().copied().collect();
        let mut frontier: BTreeSet<_> = parents.iter().copied().collect();
        let mut found = Unreached::default();
        while let Some(at) = frontier.pop_last() {
            let id = journal.id_at(at);
            let epoch = self.epoch(kv, id);
            match epoch.secret {
                None => found.closed = true,
                Some(secret) if !reached.contains(&id) => found.to_link.push((id, secret)),
                Some(_) => {}
            }
            if !epoch.complete {
                reached.extend(epoch.reaches);
                frontier.extend(journal.parents_at(at));
            }
        }
        found
    }

    fn mark_if_complete(&self, kv: &mut (impl Kv + ?Sized), journal: &Journal, at: Position) {
        let (id, parents) = (journal.id_at(at), journal.parents_at(at));
        let mut epoch = self.epoch(kv, id);
        let parent_ids: Vec<_> = parents.iter().map(|parent| journal.id_at(*parent)).collect();
        // Only a fact that links past its parents can have mended a gap, so only it is worth a walk.
        epoch.complete = if epoch.reaches.iter().all(|target| parent_ids.contains(target)) {
            // The first fact is complete with no links, but only once its note has come too.
            epoch.received
                && parent_ids.iter().all(|parent| {
                    epoch.reaches.contains(parent) && self.epoch(kv, *parent).complete
                })
        } else {
            let unreached = self.unreached(kv, journal, parents, &epoch.reaches);
            unreached.to_link.is_empty() && !unreached.closed
        };
        if epoch.complete {
            self.put(kv, id, &epoch);
        }
    }

    fn epoch(&self, kv: &(impl Kv + ?Sized), id: EpochId) -> Epoch {
        Table::Epoch.get(kv, self.account, &id.0).unwrap_or_default()
    }

    fn put(&self, kv: &mut (impl Kv + ?Sized), id: EpochId, epoch: &Epoch) {
        Table::Epoch.put(kv, self.account, &id.0, epoch);
    }
}

/// Whether some head was not sealed to every holder. It may be the published epoch, if a restore
/// lost that holder's joining.
fn has_head_apart(journal: &Journal) -> bool {
    let heads = journal.heads().len();
    heads > 1
        && !broken(Rule::S2)
        && journal.holders().into_iter().any(|id| journal.heads_known_to(id).count() < heads)
}

/// The secret that `link` offers for its epoch.
fn follow(secret: &Secret, link: &Link) -> Option<Secret> {
    link_key(secret).open_wrapped(&link.epoch.0, &link.wrapped)
}

fn fits(secret: &Secret, key: &KemPublic) -> bool {
    epoch_kem(secret).public() == key
}

/// The KEM key that an epoch's secret determines.
pub fn epoch_kem(secret: &Secret) -> KemSecret {
    KemSecret::from_seed(&secret.derive("lanternpost epoch kem key", &[]))
}

pub(crate) fn link_key(secret: &Secret) -> Secret {
    secret.derive("lanternpost epoch link key", &[])
}

pub(crate) fn note_key(secret: &Secret) -> Secret {
    secret.derive("lanternpost epoch note key", &[])
}
