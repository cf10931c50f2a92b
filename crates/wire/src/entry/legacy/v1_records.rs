//! A key record in the postcard format, as 0.2.0 and 0.3.0 signed and stored it.

use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use serde::{Deserialize, Serialize};

use crate::{KeyRecord, Origin, RosterEntry};

/// A key record of version 1.
pub(crate) type RecordFields =
    (u64, Origin, Vec<RosterEntry>, Vec<AccountId>, Vec<AccountId>, Hash, Extras, Bytes);

/// A key record's optional fields. Version 0.2.0 stored the first two.
#[derive(Serialize, Deserialize)]
pub(crate) enum Extras {
    Neither,
    Previous(Bytes),
    Restated(Option<Bytes>, Vec<AccountId>),
}

impl From<RecordFields> for KeyRecord {
    fn from(fields: RecordFields) -> Self {
        let (generation, origin, roster, added, removed, commitment, extras, info) = fields;
        let (previous, restated) = match extras {
            Extras::Neither => (None, Vec::new()),
            Extras::Previous(previous) => (Some(previous), Vec::new()),
            Extras::Restated(previous, restated) => (previous, restated),
        };
        let heads = Vec::new();
        Self {
            generation,
            origin,
            roster,
            added,
            removed,
            restated,
            commitment,
            previous,
            info,
            heads,
        }
    }
}

impl From<KeyRecord> for RecordFields {
    fn from(it: KeyRecord) -> Self {
        let extras = match it.restated.is_empty() {
            true => it.previous.map_or(Extras::Neither, Extras::Previous),
            false => Extras::Restated(it.previous, it.restated),
        };
        (it.generation, it.origin, it.roster, it.added, it.removed, it.commitment, extras, it.info)
    }
}
