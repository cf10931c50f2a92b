//! Which shard holds what. Changing any of this would lose every stored key.

use lanternpost_crypto::{Hash, PublicKey};
use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_wire::{ChatId, OfferId, spread};
use minicbor::{Decode, Encode};

/// Something that lives in one shard.
pub trait Placed {
    /// Its shard, in a cluster of `shards`.
    fn shard(&self, shards: u16) -> ShardId;
}

impl Placed for AccountId {
    fn shard(&self, shards: u16) -> ShardId {
        spread(&self.0, shards)
    }
}

impl Placed for ChatId {
    fn shard(&self, shards: u16) -> ShardId {
        spread(&self.0, shards)
    }
}

impl Placed for OfferId {
    fn shard(&self, shards: u16) -> ShardId {
        spread(&self.0, shards)
    }
}

impl Placed for Hash {
    fn shard(&self, shards: u16) -> ShardId {
        spread(&self.0, shards)
    }
}

/// Something that belongs to the first account to ask for it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, Encode, Decode)]
pub enum Claim {
    /// An account's name, in any letter case.
    #[n(0)]
    Name(#[n(0)] String),
    /// The signing key of a recovery key.
    #[n(1)]
    Recovery(#[n(0)] PublicKey),
    /// An invitation, by a digest that is the same however it was typed.
    #[n(2)]
    Invitation(#[n(0)] Hash),
}

impl Claim {
    /// The claim to the recovery key that a fact brings in, if it does.
    pub fn recovery_in(fact: &lanternpost_identity::Fact) -> Option<Self> {
        Some(Self::Recovery(fact.change()?.recovery()?.id.key()))
    }

    pub(crate) fn digest(&self) -> Hash {
        match self {
            Self::Name(name) => {
                Hash::of("lanternpost 1 name claim", &[name.trim().to_lowercase().as_bytes()])
            }
            Self::Recovery(key) => Hash::of("lanternpost 1 recovery claim", &[&key.0]),
            Self::Invitation(id) => Hash::of("lanternpost 1 invitation claim", &[&id.0]),
        }
    }
}

impl Placed for Claim {
    fn shard(&self, shards: u16) -> ShardId {
        self.digest().shard(shards)
    }
}
