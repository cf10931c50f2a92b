//! Stores an object, and then looks for a higher claim. Either the writer sees that claim, or the
//! claimant sees the object.

use std::ops::Range;

use crate::{Chain, Claim, Halt, Op, Place, Reply, names};

/// One write under a claim.
#[derive(Clone, Debug)]
pub struct Writing {
    chain: Chain,
    claim: Claim,
    /// The numbers of the records that the ledger must first show.
    earlier: Range<u64>,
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
        Self { chain, claim, earlier: 0..0, put: Some(put) }
    }

    /// Writes nothing, for a shard that is idle.
    pub fn poll(chain: Chain, claim: Claim) -> Self {
        Self { chain, claim, earlier: 0..0, put: None }
    }

    /// Has it first make sure of these `earlier` records, since a ledger that has gone back must not
    /// be filled again: it has forgotten claims too.
    pub fn after(self, earlier: Range<u64>) -> Self {
        Self { earlier, ..self }
    }

    /// What it waits for.
    pub fn op(&self) -> Op {
        if !self.earlier.is_empty() {
            return self.chain.list_records(self.claim, self.earlier.start);
        }
        self.put.clone().unwrap_or_else(|| self.chain.list_claims(Some(self.claim)))
    }

    /// Takes the answer to that, and says whether the write has ended, and counts.
    pub fn handle(&mut self, reply: &Reply) -> Result<bool, Halt> {
        if !self.earlier.is_empty() {
            let Some(names) = reply.names() else { return Ok(false) };
            let earlier = std::mem::take(&mut self.earlier);
            let found = names.filter_map(names::parse_number).filter(|it| earlier.contains(it));
            return (found.count() == earlier.count()).then_some(false).ok_or(Halt::Damaged);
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
