//! What a device has to know of shards.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The shard of an id. Ids are digests already, so their first bytes spread evenly. Changing this
/// would lose every stored key.
pub fn spread(id: &[u8], shards: u16) -> u16 {
    let lead = u32::from_be_bytes(std::array::from_fn(|i| id[i]));
    ((u64::from(lead) * u64::from(shards)) >> 32) as u16
}

/// Some of a cluster's shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SomeShards {
    /// How many the cluster has.
    #[n(0)]
    pub of: u16,
    /// Their numbers, in order.
    #[n(1)]
    pub list: Vec<u16>,
}

impl SomeShards {
    /// Whether one of them holds the account or the conversation with this id.
    pub fn hold(&self, id: &[u8]) -> bool {
        self.list.binary_search(&spread(id, self.of)).is_ok()
    }
}
