//! A change that is still gathering signatures.

use lanternpost_cbor as cbor;
use lanternpost_crypto::{Hash, Signature};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Change, DeviceId, FactId, HolderKeys, Invalid, MAX_NOTE_BYTES};

const ATTESTATION: &str = "lanternpost attestation";
/// Far above any threshold. It bounds the signature checks that one fact can cause.
const MAX_ATTESTATIONS: usize = 32;

lanternpost_crypto::id_type! {
    /// The hash of (account, parents, change), which is what signers attest.
    pub struct ProposalId([u8; 32]);
}

/// One member's signature on a [`ProposalId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Attestation {
    /// Who signed.
    #[n(0)]
    pub signer: DeviceId,
    /// The signature.
    #[n(1)]
    pub signature: Signature,
}

/// A change on given parents, with the attestations gathered so far. It holds no epoch secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Proposal {
    /// The account to change.
    #[n(0)]
    pub account: AccountId,
    /// The heads that the proposer held, in ascending order.
    #[n(1)]
    pub parents: Vec<FactId>,
    /// The change.
    #[n(2)]
    pub change: Change,
    /// In ascending order of signer.
    #[n(3)]
    pub attestations: Vec<Attestation>,
    /// The proposer's encrypted note for the other signers: see
    /// [`Keyring::proposal_note`](crate::Keyring::proposal_note).
    #[serde(with = "serde_bytes")]
    #[cbor(n(4), with = "cbor::bytes")]
    pub note: Vec<u8>,
}

impl Proposal {
    /// The same for every copy, whoever has signed it.
    pub fn id(&self) -> ProposalId {
        ProposalId::of(self.account, &self.parents, &self.change)
    }

    /// Tells it from another with the same id. Signers pass the note on as it is, and a proposal
    /// that is made again has it encrypted afresh.
    pub fn mark(&self) -> Hash {
        Hash::of("lanternpost 1 declined proposal", &[&self.note])
    }

    /// Who has signed.
    pub fn signers(&self) -> impl Iterator<Item = DeviceId> {
        self.attestations.iter().map(|attestation| attestation.signer)
    }

    /// Adds the attestation of `keys`.
    pub fn attest(&mut self, keys: &HolderKeys) {
        self.add(Attestation {
            signer: keys.id(),
            signature: keys.signing().sign(ATTESTATION, &self.id().0),
        });
    }

    /// Adds the attestations of another, already checked, copy of this proposal.
    pub fn merge(&mut self, other: &Proposal) {
        if self.id() == other.id() {
            other.attestations.iter().for_each(|attestation| self.add(*attestation));
        }
    }

    /// Checks its form and signatures. Whether the signers are members is for
    /// [`Journal::signatures_missing`](crate::Journal::signatures_missing).
    pub fn check(&self) -> Result<(), Invalid> {
        if self.parents.is_empty() || self.note.len() > MAX_NOTE_BYTES {
            return Err(Invalid::Malformed);
        }
        check(self.account, &self.parents, &self.change, &self.attestations)
    }

    fn add(&mut self, attestation: Attestation) {
        if let Err(at) = self.attestations.binary_search_by_key(&attestation.signer, |a| a.signer) {
            self.attestations.insert(at, attestation);
        }
    }
}

impl ProposalId {
    pub(crate) fn of(account: AccountId, parents: &[FactId], change: &Change) -> Self {
        Self(Hash::of("lanternpost proposal", &[&crate::encode(&(account, parents, change))]).0)
    }
}

/// The checks that proposals and facts share.
pub(crate) fn check(
    account: AccountId,
    parents: &[FactId],
    change: &Change,
    attestations: &[Attestation],
) -> Result<(), Invalid> {
    if parents.is_empty() != matches!(change, Change::Created { .. })
        || attestations.len() > MAX_ATTESTATIONS
        || !crate::ascending(parents, |id| *id)
        || !crate::ascending(attestations, |attestation| attestation.signer)
    {
        return Err(Invalid::Malformed);
    }
    change.check(account)?;
    let id = ProposalId::of(account, parents, change);
    let signed = |a: &Attestation| a.signer.key().verify(ATTESTATION, &id.0, &a.signature);
    attestations.iter().all(signed).then_some(()).ok_or(Invalid::BadSignature)
}
