//! The part of a fact that only holders can use. The fact covers it by hash, and it travels apart.

use lanternpost_cbor as cbor;
use lanternpost_crypto::{Hash, Seal};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_NOTE_BYTES;
use crate::{DeviceId, EpochId, Fact};

/// The most links in one fact. One or two is usual.
pub const MAX_LINKS: usize = 4096;

/// An older epoch's secret, encrypted under a newer one (K1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Link {
    /// The older epoch.
    #[n(0)]
    pub epoch: EpochId,
    /// Its secret.
    #[serde(with = "serde_bytes")]
    #[cbor(n(1), with = "cbor::bytes")]
    pub wrapped: Vec<u8>,
}

/// A fact's seals, links and note.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct FactSecrets {
    /// The epoch secret for each holder after the change, in ascending order of holder.
    #[n(0)]
    pub seals: Vec<(DeviceId, Seal)>,
    /// The way to older epochs.
    #[n(1)]
    pub links: Vec<Link>,
    /// Bytes for the account's own devices, encrypted under the epoch secret; or empty.
    #[serde(with = "serde_bytes")]
    #[cbor(n(2), with = "cbor::bytes")]
    pub note: Vec<u8>,
}

/// One holder's share of a [`FactSecrets`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct OwnSecrets {
    /// Its seal, if it was a holder then.
    #[n(0)]
    pub seal: Option<Seal>,
    /// The hash of all the seals, with which the rest can be checked against the fact.
    #[n(1)]
    pub seals_hash: Hash,
    /// As [`FactSecrets::links`].
    #[n(2)]
    pub links: Vec<Link>,
    /// As [`FactSecrets::note`].
    #[serde(with = "serde_bytes")]
    #[cbor(n(3), with = "cbor::bytes")]
    pub note: Vec<u8>,
    /// The other holders' seals, with which this one could submit the fact again; or empty.
    #[n(4)]
    pub other_seals: Vec<(DeviceId, Seal)>,
}

/// Both parts of a fact, as its author submits them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct FullFact {
    /// The public part.
    #[n(0)]
    pub fact: Fact,
    /// The rest.
    #[n(1)]
    pub secrets: FactSecrets,
}

impl FactSecrets {
    /// These as `holder` is given them.
    pub fn for_holder(&self, holder: DeviceId) -> OwnSecrets {
        OwnSecrets {
            seal: self.seals.iter().find(|(id, _)| *id == holder).map(|(_, seal)| seal.clone()),
            seals_hash: self.seals_hash(),
            links: self.links.clone(),
            note: self.note.clone(),
            other_seals: self.seals.iter().filter(|(id, _)| *id != holder).cloned().collect(),
        }
    }

    /// The hash by which a fact covers these.
    pub fn hash(&self) -> Hash {
        hash(self.seals_hash(), &self.links, &self.note)
    }

    pub(crate) fn within_limits(&self) -> bool {
        let link_bytes = 32 + lanternpost_crypto::Secret::OVERHEAD_BYTES;
        self.note.len() <= MAX_NOTE_BYTES
            && self.links.len() <= MAX_LINKS
            && self.links.iter().all(|link| link.wrapped.len() == link_bytes)
    }

    /// Whether these stand in for secrets that whoever gave a lost fact back did not have (S8).
    pub fn are_missing(&self) -> bool {
        *self == Self::default()
    }

    /// The hash of all the seals.
    pub fn seals_hash(&self) -> Hash {
        Hash::of("lanternpost seals", &[&crate::encode(&self.seals)])
    }
}

impl OwnSecrets {
    /// `fact` as its author submitted it, if these are `holder`'s share of it with every seal.
    pub fn whole(&self, holder: DeviceId, fact: Fact) -> Option<FullFact> {
        let mut seals = self.other_seals.clone();
        seals.extend(self.seal.clone().map(|seal| (holder, seal)));
        seals.sort_by_key(|(id, _)| *id);
        let secrets = FactSecrets { seals, links: self.links.clone(), note: self.note.clone() };
        (fact.body()?.secrets == secrets.hash()).then_some(FullFact { fact, secrets })
    }

    pub(crate) fn belong_to(&self, fact: &Fact) -> bool {
        fact.body()
            .is_some_and(|body| body.secrets == hash(self.seals_hash, &self.links, &self.note))
    }
}

fn hash(seals: Hash, links: &[Link], note: &[u8]) -> Hash {
    Hash::of("lanternpost fact secrets", &[&seals.0, &crate::encode(&links), note])
}
