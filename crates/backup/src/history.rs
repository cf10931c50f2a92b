//! Which of a shard's records count, and which of those a replica lacks.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Chain, Claim, Halt, Op, Reply, names};

/// The place of a record. Places sort in the order in which their records are applied.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
pub struct Place {
    /// Its writer's claim.
    #[n(0)]
    pub claim: Claim,
    /// From 0 under each claim.
    #[n(1)]
    pub number: u64,
}

impl Place {
    /// The record's name.
    pub fn name(self, chain: Chain) -> String {
        chain.record(self.claim, self.number)
    }

    /// Asks for the record.
    pub fn get(self, chain: Chain) -> Op {
        Op::Get { name: self.name(chain) }
    }

    /// The record's content, from the answer to [`Place::get`].
    pub fn content(self, chain: Chain, reply: Reply) -> Result<Bytes, Halt> {
        let Reply::Object(object) = reply else { return Err(Halt::Damaged) };
        names::check(&self.name(chain), object)
    }
}

/// How much of a ledger a shard's replicas have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Holding {
    /// They have applied every record before this one.
    #[n(0)]
    pub next: Place,
    /// Whether they have fixed that one's content, so that it may have been stored.
    #[n(1)]
    pub has_prepared_next: bool,
}

/// For each claim under which any records count, from the lowest: the place after the last of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct History(#[n(0)] Vec<Place>);

impl History {
    pub(crate) fn extend(&mut self, end: Place) {
        self.0.extend((end.number > 0).then_some(end));
    }

    /// Its records from `first` on, in order.
    pub fn places(&self, first: Option<Place>) -> impl Iterator<Item = Place> + Send + use<> {
        let first = first.unwrap_or_default();
        let ends = Vec::from_iter(self.0.iter().copied().filter(|end| *end > first));
        ends.into_iter().flat_map(move |Place { claim, number: end }| {
            let start = if claim == first.claim { first.number } else { 0 };
            (start..end).map(move |number| Place { claim, number })
        })
    }

    /// Whether it has all that was applied under the claim of `next`.
    pub fn reaches(&self, next: Place) -> bool {
        next.number == 0 || self.0.iter().any(|end| end.claim == next.claim && *end >= next)
    }

    /// Whether it has a record that replicas with this `holding` know nothing of.
    pub(crate) fn is_ahead_of(&self, holding: Option<Holding>) -> bool {
        let known = holding.filter(|it| it.has_prepared_next).map(|it| it.next);
        self.places(holding.map(|it| it.next)).any(|place| Some(place) != known)
    }
}
