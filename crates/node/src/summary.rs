//! What nodes tell each other in place of [progress](crate::message::Progress) until version 6 is active.
//!
//! A gateway of 0.5.0 keeps a summary of which accounts each shard has had news for, and asks only those
//! shards. It also needs that summary for its leases. Later sources name no accounts, and have it start
//! again whenever the shard has moved, so it passes over only the shards that have stood still.

use lanternpost_store::{Commit, Moment};
use minicbor::{Decode, Encode, bytes::ByteArray};

/// What a shard's source tells a gateway.
#[derive(Debug, Encode, Decode)]
pub(crate) enum Update {
    /// The summary starts again here.
    #[n(0)]
    Restart(#[n(0)] Commit),
    /// The gateway has heard all up to the command at `index`.
    #[n(1)]
    Touched {
        #[n(0)]
        accounts: Vec<ByteArray<4>>,
        #[n(1)]
        index: u64,
        #[n(2)]
        last: Commit,
        #[n(3)]
        ends_period: bool,
    },
}

impl Update {
    pub fn restart_at(Moment { commands: index, hash }: Moment) -> [Self; 2] {
        let last = Commit { index, hash };
        [
            Self::Restart(last),
            Self::Touched { accounts: Vec::new(), index, last, ends_period: false },
        ]
    }
}
