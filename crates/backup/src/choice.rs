//! How a cluster names its one ledger.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// Tells a ledger from all others, also in the same folder or bucket. A later one has a higher
/// number, which is about the Unix time of its naming, in milliseconds.
pub type LedgerId = u64;

/// The latest word on a cluster's ledger. Nodes pass it on, and the greater of two words counts. So
/// naming a ledger retires every earlier one, and a retired one is never used again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub struct Choice {
    /// The ledger.
    #[n(0)]
    pub id: LedgerId,
    /// Whether the operator has given it up, so that the cluster has none.
    #[n(1)]
    pub is_retired: bool,
    /// Whether the nodes back up their shards there too.
    #[cbor(n(4), default)]
    #[serde(default)]
    pub has_backup: bool,
    /// Where it is. Only the runtime reads this.
    #[n(2)]
    pub place: String,
    /// The ledger that it has taken over from, and where that is.
    #[n(3)]
    pub previous: Option<(LedgerId, String)>,
    /// The ledger with which a new cluster first had a whole backup, and began to take sign-ups.
    #[n(5)]
    #[serde(default)]
    pub first_whole: Option<LedgerId>,
}

impl Choice {
    /// Names a new ledger at `place`, at the Unix time `now_ms`.
    pub fn after(last: Option<&Self>, place: String, now_ms: u64) -> Self {
        let id = last.map_or(0, |it| it.id.saturating_add(1)).max(now_ms);
        let previous = last.map(|it| (it.id, it.place.clone()));
        Self { previous, first_whole: last.and_then(|it| it.first_whole), ..Self::found(id, place) }
    }

    /// The greater of two words. It keeps what either says of sign-ups, since those never end again.
    pub fn merge(self, other: Option<&Self>) -> Self {
        let first_whole = self.first_whole.max(other.and_then(|it| it.first_whole));
        Self { first_whole, ..other.cloned().into_iter().fold(self, Ord::max) }
    }

    /// The least word on a ledger that was found live at `place`.
    pub fn found(id: LedgerId, place: String) -> Self {
        Self { id, is_retired: false, has_backup: false, place, previous: None, first_whole: None }
    }

    /// The ledger, if the nodes are to back up beside it.
    pub fn backup(&self) -> Option<LedgerId> {
        self.live().filter(|_| self.has_backup)
    }

    /// The ledger, unless it is retired.
    pub fn live(&self) -> Option<LedgerId> {
        (!self.is_retired).then_some(self.id)
    }

    /// The latest ledger that has been given up, and where it is.
    pub fn retired(&self) -> Option<(LedgerId, &str)> {
        let previous = self.previous.as_ref().map(|(id, place)| (*id, place.as_str()));
        self.is_retired.then_some((self.id, self.place.as_str())).or(previous)
    }
}
