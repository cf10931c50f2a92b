//! Renews device sets after an *opening*: a restore, a `trust-disk`, or a start from disks that no one
//! can vouch for.
//!
//! Even a second's loss can take a notice from a conversation's shard, or a registration from an
//! account's. A confirmed removal would then leave that conversation on the removed device's key. So an
//! opened shard compares notes with every shard, in both directions. Until it has done so with one, it
//! takes no entry of a conversation that has a member there, and counts that shard as registered with all
//! its accounts. See `journal/decisions/renewing-device-sets.md`.

use std::collections::BTreeSet;

use lanternpost_identity::AccountId;
use lanternpost_replica::{Kv, ShardId};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Placed;
use crate::keys::Space;

/// What a shard has yet to compare since its last opening.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Renewal {
    /// Names the opening by how far the shard's index had [jumped](crate::IndexJump::by) then.
    #[n(0)]
    pub opening: u64,
    /// The restores that the shard had been through by then.
    #[n(1)]
    pub restores: u64,
    /// The shards of the accounts whose device sets here may be old.
    #[n(2)]
    pub homes: Unchecked,
    /// The shards whose registrations with the accounts here may be lost.
    #[n(3)]
    pub holders: Unchecked,
}

/// Some of a cluster's shards. A shard does not know how many there are until it is told.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Unchecked {
    /// No shard.
    #[default]
    #[n(0)]
    None,
    /// Every shard.
    #[n(1)]
    All,
    /// Those that gave no answer.
    #[n(2)]
    Some {
        /// How many the cluster has.
        #[n(0)]
        of: u16,
        /// It is never empty.
        #[n(1)]
        list: BTreeSet<ShardId>,
    },
}

impl Unchecked {
    /// All of `list`, in a cluster with so many `shards`.
    pub fn of(shards: u16, list: BTreeSet<ShardId>) -> Self {
        if list.is_empty() { Self::None } else { Self::Some { of: shards, list } }
    }

    /// Its shards, in a cluster with so many.
    pub fn list(&self, shards: u16) -> BTreeSet<ShardId> {
        match self {
            Self::None => BTreeSet::new(),
            Self::All => (0..shards).collect(),
            Self::Some { list, .. } => list.clone(),
        }
    }

    pub(crate) fn has_home_of(&self, account: &AccountId) -> bool {
        match self {
            Self::None => false,
            Self::All => true,
            Self::Some { of, list } => list.contains(&account.shard(*of)),
        }
    }

    fn narrow_to(&mut self, left: Self) {
        match left {
            Self::None => *self = Self::None,
            Self::All => {}
            Self::Some { of, list } => *self = Self::of(of, &self.list(of) & &list),
        }
    }
}

/// What a shard keeps in memory of its [`Renewal`], so that an entry costs no further read.
#[derive(Clone, Copy)]
pub(crate) struct Opened {
    pub opening: u64,
    pub restores: u64,
    pub is_renewing: bool,
}

impl Renewal {
    pub(crate) fn load(kv: &Kv) -> Self {
        Space::Renewal.key().get(kv).unwrap_or_default()
    }

    pub(crate) fn begin(opening: u64, restores: u64, kv: &mut Kv) -> Opened {
        Self { opening, restores, homes: Unchecked::All, holders: Unchecked::All }.save(kv)
    }

    /// Drops the shards that are not in `left`, unless that is of an earlier opening.
    pub(crate) fn narrow_to(&mut self, left: Self, kv: &mut Kv) -> Opened {
        if left.opening == self.opening {
            self.homes.narrow_to(left.homes);
            self.holders.narrow_to(left.holders);
        }
        self.save(kv)
    }

    fn save(&self, kv: &mut Kv) -> Opened {
        Space::Renewal.key().put(kv, self);
        self.opened()
    }

    pub(crate) fn opened(&self) -> Opened {
        let is_renewing = self.homes != Unchecked::None || self.holders != Unchecked::None;
        Opened { opening: self.opening, restores: self.restores, is_renewing }
    }

    /// `registered`, with every shard that may have been. `None` before a first try at all of them.
    pub(crate) fn with_holders(self, registered: Vec<ShardId>) -> Option<Vec<ShardId>> {
        match self.holders {
            Unchecked::None => Some(registered),
            Unchecked::All => None,
            Unchecked::Some { mut list, .. } => {
                list.extend(registered);
                Some(list.into_iter().collect())
            }
        }
    }
}

/// Whether a shard of an account's conversations may not be among those that are told of its changes.
pub(crate) fn may_lack_registrations(kv: &Kv) -> bool {
    crate::IndexJump::load(kv).is_in_doubt || Renewal::load(kv).holders != Unchecked::None
}
