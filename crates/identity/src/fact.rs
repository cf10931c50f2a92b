//! The public part of a fact, and its one encoding.

use std::sync::{Arc, OnceLock};

use lanternpost_cbor as cbor;
use lanternpost_crypto::{BatchVerifier, CryptoRng, Hash, KemPublic, Signature};
use minicbor::bytes::ByteSlice;
use minicbor::{Decode, Decoder, Encode, Encoder};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::{ByteBuf, Bytes};

use crate::ids::{AccountId, FactId};
use crate::{Attestation, Change, DeviceId, HolderKeys, Invalid, ProposalId, proposal};

/// The version of the facts that this build writes and understands.
pub const FACT_VERSION: u8 = 1;
const AUTHORSHIP: &str = "lanternpost fact author";

/// The start of a fact, which is the same in every version. So a device can tell that a fact it
/// can't read really came from one of the account's holders.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub version: u8,
    /// Zeros in the first fact.
    pub account: AccountId,
    pub parents: Vec<FactId>,
    pub author: DeviceId,
}

/// The rest of a fact of [`FACT_VERSION`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Body {
    pub change: Change,
    /// The signers other than the author.
    pub attestations: Vec<Attestation>,
    pub epoch_key: KemPublic,
    pub secrets: Hash,
}

/// When devices set a policy. It orders two that know nothing of each other, since the cluster lost one (J5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PolicyDate {
    /// When the cluster had last been restored.
    pub restored_ms: u64,
    /// The author's clock. Facts from before 0.4.0 have 0.
    pub set_ms: u64,
}

/// The bytes of a fact. Its date follows a policy that devices set, less any zeros at the end.
pub(crate) fn encode(header: &Header, body: &Body, date: PolicyDate) -> Vec<u8> {
    let is_dated = matches!(body.change, Change::PolicyChanged { recovery: None, .. });
    let mut bytes = crate::encode(&(header, body));
    if is_dated && date.set_ms > 0 {
        bytes.extend(crate::encode(&date));
    } else if is_dated && date.restored_ms > 0 {
        bytes.extend(crate::encode(&date.restored_ms));
    }
    bytes
}

/// A signed change to an account, without the seals, links and note. Clones share their bytes.
///
/// Decoding accepts only the canonical encoding, and checks no signature: a
/// [`Journal`](crate::Journal) does that.
#[derive(Clone)]
pub struct Fact(Arc<Parsed>);

struct Parsed {
    bytes: Vec<u8>,
    signature: Signature,
    id: FactId,
    header: Header,
    body: Option<Body>,
    date: PolicyDate,
    verdict: OnceLock<Result<(), Invalid>>,
}

impl Fact {
    /// Its id, which is also the id of the epoch that it opens.
    pub fn id(&self) -> FactId {
        self.0.id
    }

    /// The account that it belongs to.
    pub fn account(&self) -> AccountId {
        if self.parents().is_empty() { AccountId(self.id().0) } else { self.0.header.account }
    }

    /// The heads that its proposer held.
    pub fn parents(&self) -> &[FactId] {
        &self.0.header.parents
    }

    /// The signer who completed it and drew its epoch secret.
    pub fn author(&self) -> DeviceId {
        self.0.header.author
    }

    /// Its format version.
    pub fn version(&self) -> u8 {
        self.0.header.version
    }

    /// What it says. `None` for a fact of an unknown version.
    pub fn change(&self) -> Option<&Change> {
        self.body().map(|body| &body.change)
    }

    /// When the cluster had last been restored as devices set this policy (J5). It is 0 for any
    /// other change.
    pub fn restored_ms(&self) -> u64 {
        self.0.date.restored_ms
    }

    /// The whole date of such a policy.
    pub fn date(&self) -> PolicyDate {
        self.0.date
    }

    /// The account's name, if this is its first fact.
    pub fn name(&self) -> Option<&str> {
        match self.change()? {
            Change::Created { name, .. } => Some(name),
            _ => None,
        }
    }

    /// The proposal that it completes.
    pub fn proposal_id(&self) -> Option<ProposalId> {
        Some(ProposalId::of(self.0.header.account, self.parents(), self.change()?))
    }

    /// The public key of its epoch.
    pub fn epoch_key(&self) -> Option<&KemPublic> {
        self.body().map(|body| &body.epoch_key)
    }

    /// The author, then the other signers.
    pub fn signers(&self) -> impl Iterator<Item = DeviceId> {
        let others = self.body().into_iter().flat_map(|body| &body.attestations);
        [self.author()].into_iter().chain(others.map(|attestation| attestation.signer))
    }

    /// The bytes that its id covers.
    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// Checks its form and every signature. The verdict is remembered, so calling this on another
    /// thread first takes the work off the journal's.
    pub fn check(&self) -> Result<(), Invalid> {
        self.check_given(|| self.author().key().verify(AUTHORSHIP, &self.id().0, &self.0.signature))
    }

    /// Does [`check`](Self::check) for each of `facts`, at a third of the cost if few keys wrote them.
    pub fn check_together(facts: &[&Self], rng: &mut (impl CryptoRng + ?Sized)) {
        let mut batch = BatchVerifier::new();
        for fact in facts {
            batch.push(&fact.author().key(), AUTHORSHIP, &fact.id().0, &fact.0.signature);
        }
        for (fact, is_signed) in facts.iter().zip(batch.verdicts(rng)) {
            fact.check_given(|| is_signed).ok();
        }
    }

    fn check_given(&self, is_signed_by_author: impl FnOnce() -> bool) -> Result<(), Invalid> {
        *self.0.verdict.get_or_init(|| {
            let header = &self.0.header;
            if !is_signed_by_author() {
                return Err(Invalid::BadSignature);
            }
            let Body { change, attestations, .. } = self.body().ok_or(Invalid::UnknownVersion)?;
            let well_formed = match change {
                Change::Created { device, .. } => {
                    header.account == AccountId::default()
                        && header.author == device.id
                        && attestations.is_empty()
                }
                _ => attestations.iter().all(|attestation| attestation.signer != header.author),
            };
            if !well_formed {
                return Err(Invalid::Malformed);
            }
            proposal::check(header.account, &header.parents, change, attestations)
        })
    }

    /// Signs `bytes` as they are, valid or not. It is for tests and other implementations' vectors;
    /// devices use [`Keyring::author`](crate::Keyring::author).
    pub fn sign_bytes(bytes: Vec<u8>, keys: &HolderKeys) -> Result<Self, Invalid> {
        let signature = keys.signing().sign(AUTHORSHIP, &id_of(&bytes).0);
        Self::parse(bytes, signature)
    }

    pub(crate) fn body(&self) -> Option<&Body> {
        self.0.body.as_ref()
    }

    fn parse(bytes: Vec<u8>, signature: Signature) -> Result<Self, Invalid> {
        let (header, rest) =
            postcard::take_from_bytes::<Header>(&bytes).map_err(|_| Invalid::Malformed)?;
        let (body, date) = match header.version {
            0 => return Err(Invalid::Malformed),
            FACT_VERSION => {
                let (body, rest) =
                    postcard::take_from_bytes(rest).map_err(|_| Invalid::Malformed)?;
                let (restored_ms, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
                let set_ms = postcard::from_bytes(rest).unwrap_or(0);
                (Some(body), PolicyDate { restored_ms, set_ms })
            }
            _ => (None, PolicyDate::default()),
        };
        if body.as_ref().is_some_and(|body| encode(&header, body, date) != bytes) {
            return Err(Invalid::Malformed);
        }
        let (id, verdict) = (id_of(&bytes), OnceLock::new());
        Ok(Self(Arc::new(Parsed { bytes, signature, id, header, body, date, verdict })))
    }
}

fn id_of(bytes: &[u8]) -> FactId {
    FactId(Hash::of("lanternpost fact", &[bytes]).0)
}

impl Serialize for Fact {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (Bytes::new(&self.0.bytes), self.0.signature).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Fact {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bytes, signature) = <(ByteBuf, Signature)>::deserialize(deserializer)?;
        Self::parse(bytes.into_vec(), signature).map_err(serde::de::Error::custom)
    }
}

impl<C> Encode<C> for Fact {
    fn encode<W: minicbor::encode::Write>(
        &self,
        to: &mut Encoder<W>,
        _: &mut C,
    ) -> cbor::Written<W> {
        to.array(2)?.bytes(&self.0.bytes)?.encode(self.0.signature)?.ok()
    }
}

impl<C> Decode<'_, C> for Fact {
    fn decode(from: &mut Decoder<'_>, _: &mut C) -> Result<Self, cbor::Error> {
        let (bytes, signature): (&ByteSlice, _) = from.decode()?;
        Self::parse(bytes.to_vec(), signature).map_err(cbor::Error::message)
    }
}

impl PartialEq for Fact {
    fn eq(&self, other: &Self) -> bool {
        (self.0.id, self.0.signature) == (other.0.id, other.0.signature)
    }
}

impl Eq for Fact {}

impl std::fmt::Debug for Fact {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Fact").field(&self.0.id).field(&self.0.header).field(&self.change()).finish()
    }
}
