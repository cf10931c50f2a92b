//! Writing facts (K1).
//!
//! A device adds its own fact to its journal only once the store has admitted it, in the same way
//! as anyone else's.

use lanternpost_crypto::{CryptoRng, KemPublic, Secret};

use crate::fact::{self, Body, Header};
use crate::keyring::{SEAL, epoch_kem, link_key, note_key};
use crate::kv::Overlay;
use crate::sabotage::{Rule, broken};
use crate::{
    AccountId, Change, DeviceId, EpochId, FACT_VERSION, Fact, FactSecrets, FullFact, HolderKeys,
    Invalid, Journal, Keyring, Kv, Link, MAX_LINKS, MemoryKv, Policy, PolicyDate, Proposal,
};

/// Writes an account's first fact. Its [`account`](Fact::account) is the new account's id.
pub fn create_account(
    name: &str,
    policy: Policy,
    device: &HolderKeys,
    recovery: &HolderKeys,
    note: &[u8],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<FullFact, Invalid> {
    let scope = AccountId(device.id().0);
    let change = Change::Created {
        name: name.to_owned(),
        device: device.enrol(scope),
        policy,
        recovery: recovery.enrol(scope),
    };
    change.check(scope)?;
    let mut holders: Vec<_> =
        change.enrolments().map(|holder| (holder.id, holder.kem.clone())).collect();
    holders.sort_by_key(|(id, _)| *id);
    let proposal = Proposal {
        account: AccountId::default(),
        parents: Vec::new(),
        change,
        attestations: Vec::new(),
        note: Vec::new(),
    };
    complete(device, proposal, &holders, &[], note, PolicyDate::default(), rng)
}

impl Keyring {
    /// Proposes `change` on today's heads, attested by this holder. The other signers can read
    /// `note`. If [`Journal::signatures_missing`] is zero, go straight on to
    /// [`author`](Self::author).
    pub fn propose(
        &self,
        kv: &(impl Kv + ?Sized),
        journal: &Journal,
        change: Change,
        note: &[u8],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Proposal {
        let mut proposal = Proposal {
            account: journal.account(),
            parents: journal.heads(),
            change,
            attestations: Vec::new(),
            note: Vec::new(),
        };
        let secret = journal.sending_epoch().and_then(|epoch| self.secret(kv, epoch));
        let secret =
            secret.or_else(|| proposal.parents.iter().find_map(|parent| self.secret(kv, *parent)));
        if let Some(secret) = secret.filter(|_| !note.is_empty()) {
            proposal.note = note_key(&secret).encrypt(&proposal.id().0, note, rng);
        }
        proposal.attest(self.keys());
        proposal
    }

    /// The note that the proposer left with `proposal`.
    pub fn proposal_note(&self, kv: &(impl Kv + ?Sized), proposal: &Proposal) -> Option<Vec<u8>> {
        let id = proposal.id();
        proposal
            .parents
            .iter()
            .find_map(|parent| note_key(&self.secret(kv, *parent)?).decrypt(&id.0, &proposal.note))
    }

    /// Completes `proposal` as its last signer: draws a new epoch, seals it to each holder after
    /// the change, links it to the past, and encrypts `note` under it.
    pub fn author(
        &self,
        kv: &(impl Kv + ?Sized),
        journal: &Journal,
        proposal: &Proposal,
        note: &[u8],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<FullFact, Invalid> {
        self.author_after(PolicyDate::default(), kv, journal, proposal, note, rng)
    }

    /// As [`author`](Self::author), with a date. A policy then outranks any earlier one that the
    /// cluster has lost (J5).
    pub fn author_after(
        &self,
        date: PolicyDate,
        kv: &(impl Kv + ?Sized),
        journal: &Journal,
        proposal: &Proposal,
        note: &[u8],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<FullFact, Invalid> {
        if proposal.account != journal.account() {
            return Err(Invalid::WrongAccount);
        }
        let mut proposal = proposal.clone();
        proposal.attestations.retain(|attestation| attestation.signer != self.id());
        proposal.check()?;
        let signers: Vec<_> = [self.id()].into_iter().chain(proposal.signers()).collect();
        let kem_key = |(id, granted_in): (DeviceId, Option<EpochId>)| {
            let grant = granted_in.and_then(|fact| journal.fact(kv, fact));
            let change = grant.as_ref().and_then(Fact::change).unwrap_or(&proposal.change);
            let holder = change.enrolments().find(|holder| holder.id == id);
            holder.map(|holder| (id, holder.kem.clone())).ok_or(Invalid::MissingParent)
        };
        let holders = journal.holders_after(&proposal.parents, &proposal.change, &signers)?;
        let holders: Vec<_> = holders.into_iter().map(kem_key).collect::<Result<_, _>>()?;
        let mut older =
            self.unreached(kv, journal, &journal.positions_of(&proposal.parents)?, &[]).to_link;
        // Only a flood of junk links gets here. The oldest matter most; the next fact links the rest.
        older.drain(..older.len().saturating_sub(if broken(Rule::K1) { 0 } else { MAX_LINKS }));
        complete(self.keys(), proposal, &holders, &older, note, date, rng)
    }

    /// Proposes and completes, on today's heads, a change that this holder can sign alone.
    pub fn author_alone(
        &self,
        kv: &(impl Kv + ?Sized),
        journal: &Journal,
        change: Change,
        note: &[u8],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<FullFact, Invalid> {
        let proposal = Proposal {
            account: journal.account(),
            parents: journal.heads(),
            change,
            attestations: Vec::new(),
            note: Vec::new(),
        };
        self.author(kv, journal, &proposal, note, rng)
    }

    /// An `EpochRotated` over all of today's heads.
    pub fn rotate(
        &self,
        kv: &(impl Kv + ?Sized),
        journal: &Journal,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<FullFact, Invalid> {
        self.author_alone(kv, journal, Change::EpochRotated, &[], rng)
    }

    /// S2: an `EpochRotated` over today's heads and `pending`, which the store has not admitted.
    /// Submit the two together.
    pub fn merge_after(
        &self,
        kv: &(impl Kv + ?Sized),
        journal: &Journal,
        pending: &FullFact,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<FullFact, Invalid> {
        self.author_behind(kv, journal, pending, Change::EpochRotated, &[], rng)
    }

    /// As [`author_alone`](Self::author_alone), on `pending` too, which the store has not admitted.
    pub fn author_behind(
        &self,
        kv: &(impl Kv + ?Sized),
        journal: &Journal,
        pending: &FullFact,
        change: Change,
        note: &[u8],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<FullFact, Invalid> {
        let (mut kv, mut journal) = (Overlay(kv, MemoryKv::new()), journal.clone());
        self.accept(&mut kv, &mut journal, pending);
        self.author_alone(&kv, &journal, change, note, rng)
    }

    /// Inserts a whole fact into `journal` and learns its secrets.
    pub fn accept(
        &self,
        kv: &mut (impl Kv + ?Sized),
        journal: &mut Journal,
        full: &FullFact,
    ) -> crate::Inserted {
        let inserted = journal.insert(kv, [full.fact.clone()]);
        self.learn(kv, journal, [(full.fact.id(), full.secrets.for_holder(self.id()))]);
        inserted
    }
}

fn complete(
    author: &HolderKeys,
    proposal: Proposal,
    holders: &[(DeviceId, KemPublic)],
    older: &[(EpochId, Secret)],
    note: &[u8],
    date: PolicyDate,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<FullFact, Invalid> {
    let secret = Secret::generate(rng);
    let epoch_key = epoch_kem(&secret).public().clone();
    let secrets = FactSecrets {
        seals: holders
            .iter()
            .map(|(id, key)| (*id, key.seal(SEAL, epoch_key.as_bytes(), &secret, rng)))
            .collect(),
        links: older
            .iter()
            .map(|(epoch, old)| Link {
                epoch: *epoch,
                wrapped: link_key(&secret).wrap(&epoch.0, old, rng),
            })
            .collect(),
        note: if note.is_empty() { Vec::new() } else { note_key(&secret).encrypt(&[], note, rng) },
    };
    if !secrets.within_limits() {
        return Err(Invalid::BadSecrets);
    }
    let Proposal { account, parents, change, attestations, .. } = proposal;
    let header = Header { version: FACT_VERSION, account, parents, author: author.id() };
    let body = Body { change, attestations, epoch_key, secrets: secrets.hash() };
    Ok(FullFact { fact: Fact::sign_bytes(fact::encode(&header, &body, date), author)?, secrets })
}
