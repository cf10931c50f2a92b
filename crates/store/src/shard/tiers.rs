//! The order in which rows depend on each other across shards.
//!
//! A message rests on groups and accounts, a group on accounts, and an account on its claims. So shards
//! that are copied one by one fit together if every tier is taken after all of the tier before it.

use bytes::Bytes;
use lanternpost_replica::Kv;
use minicbor::{Decode, Encode};

use super::copying;
use crate::keys::{InLedger, Space};
use crate::ledger::record::{self, BadRecord, Part, Row};

/// A kind of row that the ledger holds. Each may rest on later ones, in any shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Tier {
    /// Groups' facts, and chain ends.
    #[n(0)]
    Groups,
    /// An account's facts, votes and restrictions.
    #[n(1)]
    Accounts,
    /// The claims of names, invitations and recovery keys.
    #[n(2)]
    Names,
}

impl Tier {
    fn of_row(key: &[u8]) -> Self {
        if key.first() == Some(&(Space::Claim as u8)) { Self::Names } else { Self::Accounts }
    }

    /// What a ledger's `record` has of this tier and the later ones.
    pub fn and_later(self, record: &[u8]) -> Result<Bytes, BadRecord> {
        let mut parts = record::decode_checked(record)?;
        parts.retain_mut(|part| match part {
            Part::Rows(rows) => {
                rows.retain(|row| Self::of_row(&row.key) >= self);
                !rows.is_empty()
            }
            Part::Restrictions(..) => self <= Self::Accounts,
            // A span deletes whatever its record does not then put back.
            Part::Group(_) | Part::Span(_) | Part::Withdrawal(_) => self == Self::Groups,
        });
        Ok(record::encode(&parts))
    }

    /// The record that has those of a shard's `writes` which are of this tier, if any are. `kv` has them all.
    pub fn record(self, writes: &[(Bytes, Option<Bytes>)], kv: &Kv) -> Option<Bytes> {
        let part = |(key, value): &(Bytes, Option<Bytes>)| match Space::find(key)? {
            (Space::Restricted, _) => Some(copying::restrictions(copying::account_in(key)?, kv)),
            (_, InLedger::Row) => {
                Some(Part::Rows(vec![Row { key: key.clone(), value: value.clone() }]))
            }
            _ => None,
        };
        let own = writes.iter().filter(|(key, _)| Self::of_row(key) == self);
        let parts = Vec::from_iter(own.filter_map(part));
        (!parts.is_empty()).then(|| record::encode(&parts))
    }
}
