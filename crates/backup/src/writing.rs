//! Stores an object, and then looks for a higher claim. Either the writer sees that claim, or the
//! claimant sees the object.

use crate::{Chain, Claim, Halt, Op, Place, Reply, names};

/// One write under a claim.
#[derive(Clone, Debug)]
pub struct Writing {
    chain: Chain,
    claim: Claim,
    /// The number of a record that the ledger must first show.
    last: Option<u64>,
    put: Option<Op>,
}

impl Writing {
    /// Writes a record. Its content must be the same whoever writes it, and however often.
    pub fn record(chain: Chain, place: Place, content: &[u8]) -> Self {
        let put = names::put_checked(chain.record(place.claim, place.number), content);
        Self::of(chain, place.claim, put)
    }

    /// Makes any other PUT.
    pub fn of(chain: Chain, claim: Claim, put: Op) -> Self {
        Self { chain, claim, last: None, put: Some(put) }
    }

    /// Writes nothing, for a shard that is idle.
    pub fn poll(chain: Chain, claim: Claim) -> Self {
        Self { chain, claim, last: None, put: None }
    }

    /// Has it first make sure of the record before `next`, since a ledger that has gone back must not
    /// be filled again: it has forgotten claims too.
    pub fn after(self, next: Place) -> Self {
        Self { last: next.number.checked_sub(1), ..self }
    }

    /// What it waits for.
    pub fn op(&self) -> Op {
        if let Some(last) = self.last {
            return self.chain.list_records(self.claim, last);
        }
        self.put.clone().unwrap_or_else(|| self.chain.list_claims(Some(self.claim)))
    }

    /// Takes the answer to that, and says whether the write has ended, and counts.
    pub fn handle(&mut self, reply: &Reply) -> Result<bool, Halt> {
        if let Some(last) = self.last {
            let Some(mut names) = reply.names() else { return Ok(false) };
            self.last = None;
            let is_there = names.any(|it| names::parse_number(it) == Some(last));
            return is_there.then_some(false).ok_or(Halt::Damaged);
        } else if self.put.is_some() {
            self.put.take_if(|_| *reply == Reply::Stored);
            return Ok(false);
        }
        let Some(names) = reply.names() else { return Ok(false) };
        let claims = Vec::from_iter(names.filter_map(Claim::parse));
        // One with an equal count came too late, and has given up.
        if claims.iter().any(|it| it.count() > self.claim.count()) {
            return Err(Halt::Superseded);
        }
        claims.contains(&self.claim).then_some(true).ok_or(Halt::Damaged)
    }
}
