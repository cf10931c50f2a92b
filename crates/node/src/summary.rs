//! Which accounts each shard has had news for, and when. Every gateway follows it for every shard, so
//! that a returning device's question goes only to the shards that have something to say.
//!
//! A shard's history is cut into periods of a few seconds. Each is named by its last entry, which no
//! other history has. The source says which accounts were touched in the open period, each once. A
//! device's cursor names a period, and a gateway passes the shard over only if it has followed the
//! history on from that very period, and the account has not been touched since.
//!
//! None of this is stored, and every doubt ends in asking the shard.

use lanternpost_cbor as cbor;
use lanternpost_identity::AccountId;
use lanternpost_store::Commit;
use lanternpost_wire::account_prefix;
use minicbor::{Decode, Encode};

/// Stands for an account. Two that share one only cause needless questions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Tag(#[cbor(n(0), with = "cbor::bytes")] pub [u8; 4]);

impl Tag {
    pub fn of(account: &AccountId) -> Self {
        let [a, b, c, d, ..] = account_prefix(account);
        Self([a, b, c, d])
    }
}

/// What a shard's source tells a gateway.
#[derive(Debug, Encode, Decode)]
pub(crate) enum Update {
    /// What the gateway has heard can't be joined to this history. It starts again after this entry.
    #[n(0)]
    Restart(#[n(0)] Commit),
    /// With these, it has heard of every account that was touched up to the command at `index`.
    #[n(1)]
    Touched {
        #[n(0)]
        accounts: Vec<Tag>,
        #[n(1)]
        index: u64,
        #[n(2)]
        last: Commit,
        #[n(3)]
        ends_period: bool,
    },
}
