//! Facts: their bytes, and the checks that need no other fact.

use std::collections::BTreeSet;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_crypto::{BatchVerifier, CryptoRng, Hash, OperatorKey, Signature, SigningKey};
use lanternpost_identity::{AccountId, DeviceId, EpochId, Fact as AccountFact};
use lanternpost_wire::limits::{MAX_GROUP_ACCOUNTS, MAX_GROUP_FACT_BYTES};
use lanternpost_wire::{Cause, ChatId, Closing, Members, Origin, cbor};
use minicbor::{Decode, Encode};

use crate::{Change, FactId, Invalid};

const ID_CONTEXT: &str = "lanternpost 1 group fact";
const SIGNING_CONTEXT: &str = "lanternpost 1 group fact signature";

/// A well-formed fact whose signature has been checked. It is cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fact(Arc<Parsed>);

/// Who signed a fact, by its own word. The account's journal shows whether that is true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Signer {
    /// The author.
    #[n(0)]
    pub account: AccountId,
    /// The device whose key signed.
    #[n(1)]
    pub device: DeviceId,
    /// An epoch of the account at which the device is a member.
    #[n(2)]
    pub epoch: EpochId,
}

impl Signer {
    /// The grants that lead from its account's first fact to its device, out of that account's
    /// `facts`, which come latest first. Each brings in the key that signs the next.
    pub fn credentials(&self, facts: impl Iterator<Item = AccountFact>) -> Vec<AccountFact> {
        let mut wanted = self.device;
        let mut line = Vec::from_iter(facts.filter(|fact| {
            let is_next = grants(fact, wanted);
            wanted = if is_next { fact.author() } else { wanted };
            is_next
        }));
        line.reverse();
        line
    }

    /// Whether these are such [`credentials`](Self::credentials). They can't show that the device is
    /// still in, or that enough devices agreed to it. But only someone who has had one of the
    /// account's keys can make them, and could sign the group's fact with that.
    pub fn is_shown_by(&self, credentials: &[AccountFact]) -> bool {
        credentials.first().is_some_and(|first| first.parents().is_empty())
            && credentials.windows(2).all(|pair| grants(&pair[0], pair[1].author()))
            && credentials.last().and_then(|it| it.change()?.device()).map(|it| it.id)
                == Some(self.device)
            && credentials.iter().all(|it| it.account() == self.account && it.check().is_ok())
    }
}

/// Whether `fact` brings in `key`, as a device or as the recovery key.
fn grants(fact: &AccountFact, key: DeviceId) -> bool {
    let brought = fact.change().into_iter().flat_map(|it| [it.device(), it.recovery()]);
    brought.flatten().any(|it| it.id == key)
}

/// A fact that is yet to be signed.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The group.
    pub chat: ChatId,
    /// The [heads](crate::State::heads) of the facts that the signer holds.
    pub parents: Vec<FactId>,
    /// The cluster's era.
    pub era: u64,
    /// The signer's Unix time, for display only.
    pub at_ms: u64,
    /// Who signs.
    pub signer: Signer,
    /// What changes.
    pub change: Change,
}

#[derive(Debug, PartialEq, Eq)]
struct Parsed {
    id: FactId,
    bytes: Bytes,
    body: Body,
    signature: Option<Signature>,
}

/// The body stays bytes, so that a signature covers fields which this version does not know.
#[derive(Encode, Decode)]
struct Envelope {
    #[cbor(n(0), with = "cbor::bytes")]
    body: Vec<u8>,
    #[n(1)]
    signature: Option<Signature>,
}

#[derive(Debug, PartialEq, Eq, Encode, Decode)]
struct Body {
    #[n(0)]
    chat: ChatId,
    #[n(1)]
    parents: Vec<FactId>,
    #[n(2)]
    era: u64,
    #[n(3)]
    at_ms: u64,
    #[n(4)]
    change: Change,
    #[n(5)]
    signer: Option<Signer>,
    #[n(6)]
    cause: Option<Cause>,
}

impl Fact {
    /// The first fact of a new group.
    pub fn create(creator: AccountId, nonce: [u8; 16]) -> Self {
        Self::root(ChatId::group(&creator, &nonce), Change::Create { creator, nonce })
    }

    /// The first fact of a group whose old records give these members. `None` if it is no group, or
    /// everyone has left.
    pub fn import(old: &Members) -> Option<Self> {
        let Origin::Group { creator, nonce } = old.origin else { return None };
        let admin = old.list.iter().find(|member| member.admin)?.account;
        let members = old.list.iter().map(|member| member.account).collect();
        let change = Change::Import { creator, nonce, members, admin };
        Some(Self::root(ChatId::group(&creator, &nonce), change))
    }

    /// The fact that takes a closed account out of a group, which the store makes.
    pub fn close(chat: ChatId, parents: Vec<FactId>, era: u64, at_ms: u64, by: Closing) -> Self {
        let change = Change::Close(by);
        Self::new(Body { chat, parents, era, at_ms, change, signer: None, cause: None }, None)
    }

    /// Signs `draft` with its device's key.
    pub fn sign(draft: Draft, key: &SigningKey) -> Self {
        Self::sign_for(None, draft, key)
    }

    /// The same, for a change that the device may be making by itself.
    pub fn sign_for(cause: Option<Cause>, draft: Draft, key: &SigningKey) -> Self {
        let Draft { chat, parents, era, at_ms, signer, change } = draft;
        Self::new(
            Body { chat, parents, era, at_ms, change, signer: Some(signer), cause },
            Some(key),
        )
    }

    /// Parses facts from anyone, and checks their signatures in one batch.
    pub fn verify_all(
        encoded: Vec<Bytes>,
        operator: &OperatorKey,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Vec<Self>, Invalid> {
        let facts = encoded.into_iter().map(Self::from_trusted).collect::<Result<Vec<_>, _>>()?;
        let mut batch = BatchVerifier::new();
        for Parsed { id, body, signature, .. } in facts.iter().map(|fact| &*fact.0) {
            if let Some((signer, signature)) = body.signer.zip(*signature) {
                batch.push(&signer.device.key(), SIGNING_CONTEXT, &id.0, &signature);
            } else if matches!(&body.change, Change::Close(it) if !it.is_signed(operator)) {
                return Err(Invalid::BadSignature);
            }
        }
        if batch.verdicts(rng).contains(&false) { Err(Invalid::BadSignature) } else { Ok(facts) }
    }

    /// Parses a fact whose signature was checked before it was stored.
    pub fn from_trusted(bytes: Bytes) -> Result<Self, Invalid> {
        if bytes.len() > MAX_GROUP_FACT_BYTES {
            return Err(Invalid::Malformed);
        }
        let Envelope { body, signature } = decode(&bytes)?;
        let fact =
            Self(Arc::new(Parsed { id: id_of(&body), body: decode(&body)?, bytes, signature }));
        if fact.is_well_formed() { Ok(fact) } else { Err(Invalid::Malformed) }
    }

    /// Whether it names a device that has not signed it.
    pub fn is_forged(&self) -> bool {
        self.signer().zip(self.0.signature).is_some_and(|(signer, signature)| {
            !signer.device.key().verify(SIGNING_CONTEXT, &self.id().0, &signature)
        })
    }

    /// The hash of its body, which covers all its past.
    pub fn id(&self) -> FactId {
        self.0.id
    }

    /// Whether this version would have encoded it so. One that it would not may have newer fields.
    pub fn is_canonical(&self) -> bool {
        let Parsed { body, signature, bytes, .. } = &*self.0;
        cbor::to_vec(&Envelope { body: cbor::to_vec(body), signature: *signature }) == *bytes
    }

    /// The bytes that its author made.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// The group.
    pub fn chat(&self) -> ChatId {
        self.0.body.chat
    }

    /// The facts that it builds on, in rising order.
    pub fn parents(&self) -> &[FactId] {
        &self.0.body.parents
    }

    /// `None` for a first fact or a closing.
    pub fn signer(&self) -> Option<Signer> {
        self.0.body.signer
    }

    /// The signer's account.
    pub fn author(&self) -> Option<AccountId> {
        self.signer().map(|signer| signer.account)
    }

    /// What it says.
    pub fn change(&self) -> &Change {
        &self.0.body.change
    }

    /// Why its device made it by itself, by that device's word.
    pub fn cause(&self) -> Option<Cause> {
        self.0.body.cause
    }

    /// The era that it names.
    pub fn era(&self) -> u64 {
        self.0.body.era
    }

    /// Its author's Unix time, or 0 for a first fact.
    pub fn at_ms(&self) -> u64 {
        self.0.body.at_ms
    }

    /// Its author, if it uses an admin's right over others. Leaving and stepping down don't.
    pub fn acting_admin(&self) -> Option<AccountId> {
        self.author().filter(|author| self.losers() != [*author])
    }

    /// The accounts that are no admins after it.
    pub fn losers(&self) -> &[AccountId] {
        match (self.change(), &self.0.body.signer) {
            (Change::Leave, Some(signer)) => slice::from_ref(&signer.account),
            (change @ (Change::Remove(_) | Change::Demote(_) | Change::Close(_)), _) => {
                change.targets()
            }
            _ => &[],
        }
    }

    fn root(chat: ChatId, change: Change) -> Self {
        Self::new(
            Body { chat, parents: Vec::new(), era: 0, at_ms: 0, change, signer: None, cause: None },
            None,
        )
    }

    fn new(body: Body, key: Option<&SigningKey>) -> Self {
        let encoded = cbor::to_vec(&body);
        let id = id_of(&encoded);
        let signature = key.map(|key| key.sign(SIGNING_CONTEXT, &id.0));
        let bytes = cbor::to_vec(&Envelope { body: encoded, signature }).into();
        Self(Arc::new(Parsed { id, bytes, body, signature }))
    }

    fn is_well_formed(&self) -> bool {
        let Parsed { body: Body { parents, change, signer, .. }, signature, .. } = &*self.0;
        let targets = change.targets();
        let fits_its_kind = match change {
            Change::Import { admin, .. } if !targets.contains(admin) => false,
            // A first fact has one encoding, so whoever makes it gets the same id.
            Change::Create { creator, nonce } | Change::Import { creator, nonce, .. } => {
                *self == Self::root(ChatId::group(creator, nonce), change.clone())
                    && BTreeSet::from_iter(targets).len() == targets.len()
            }
            Change::Close(closing) => signer.is_none() && closing.is_for(&self.chat()),
            _ => signer.is_some(),
        };
        fits_its_kind
            && signer.is_some() == signature.is_some()
            && parents.is_empty() == change.is_root()
            && parents.is_sorted_by(|a, b| a < b)
            && targets.len() <= MAX_GROUP_ACCOUNTS
    }
}

fn id_of(body: &[u8]) -> FactId {
    FactId(Hash::of(ID_CONTEXT, &[body]).0)
}

fn decode<T: for<'a> Decode<'a, ()>>(bytes: &[u8]) -> Result<T, Invalid> {
    cbor::from_slice(bytes).map_err(|error| match cbor::is_unknown(&error) {
        true => Invalid::Unsupported,
        false => Invalid::Malformed,
    })
}
