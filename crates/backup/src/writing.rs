//! Stores an object, and then looks for a higher claim. Either the writer sees that claim, or the
//! claimant sees the object.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::{Chain, Claim, Halt, Op, Place, Reply, names};

/// One write under a claim.
#[derive(Clone, Debug)]
pub struct Writing {
    chain: Chain,
    claim: Claim,
    put: Option<Op>,
    /// Whether it fails in a ledger that someone else has retired.
    needs_live: bool,
    stage: Stage,
}

#[derive(Clone, Debug)]
enum Stage {
    /// The ledger must have these records, and no later one that the writer doesn't know.
    Audit(Range<u64>),
    /// It has one under the name that is to be written, which must be the same.
    Compare(String),
    Put,
    Claims,
}

impl Writing {
    /// Writes a record. Its content must be the same whoever writes it, and however often.
    pub fn record(chain: Chain, place: Place, content: &[u8]) -> Self {
        let put = names::put_checked(chain.record(place.claim, place.number), content);
        Self { needs_live: true, ..Self::of(chain, place.claim, put) }
    }

    /// Makes any other PUT.
    pub fn of(chain: Chain, claim: Claim, put: Op) -> Self {
        Self { chain, claim, put: Some(put), needs_live: false, stage: Stage::Put }
    }

    /// Writes nothing, for a shard that is idle.
    pub fn poll(chain: Chain, claim: Claim) -> Self {
        Self { chain, claim, put: None, needs_live: true, stage: Stage::Claims }
    }

    /// Has it first make sure that the ledger ends with these, the `latest` records that were applied.
    ///
    /// A ledger that has gone back must not be filled again, since it has forgotten claims too. And
    /// machines that go back with their memory make no claim, so nothing else would stop them.
    pub fn after(self, latest: Range<u64>) -> Self {
        Self { stage: Stage::Audit(latest), ..self }
    }

    /// What it waits for.
    pub fn op(&self) -> Op {
        match (&self.stage, &self.put) {
            (Stage::Audit(latest), _) => {
                self.chain.list_records(self.claim, latest.start, Some(latest.end))
            }
            (Stage::Compare(name), _) => Op::Get { name: name.clone() },
            (Stage::Put, Some(put)) => put.clone(),
            _ => self.chain.list_claims(Some(self.claim)),
        }
    }

    /// Takes the answer to that, and says whether the write has ended, and counts.
    pub fn handle(&mut self, reply: &Reply) -> Result<bool, Halt> {
        self.stage = match (&self.stage, reply) {
            (Stage::Audit(latest), Reply::Names(names)) => self.audit(latest.clone(), names)?,
            (Stage::Compare(_), Reply::Object(found)) => match &self.put {
                Some(Op::Put { bytes, .. }) if found.as_ref() == Some(bytes) => Stage::Put,
                _ => return Err(Halt::Forked),
            },
            (Stage::Put, Reply::Stored) => Stage::Claims,
            (Stage::Claims, Reply::Names(names)) => return self.check_claims(names).map(|()| true),
            _ => return Ok(false),
        };
        Ok(false)
    }

    fn audit(&self, mut latest: Range<u64>, names: &[String]) -> Result<Stage, Halt> {
        let found = BTreeSet::from_iter(names.iter().filter_map(|it| names::parse_number(it)));
        let last = found.last().filter(|last| **last >= latest.end);
        match (last.map(|last| self.chain.record(self.claim, *last)), &self.put) {
            _ if !latest.all(|number| found.contains(&number)) => Err(Halt::Damaged),
            (None, Some(_)) => Ok(Stage::Put),
            (None, None) => Ok(Stage::Claims),
            (Some(last), Some(Op::Put { name, .. })) if last == *name => Ok(Stage::Compare(last)),
            (Some(_), _) => Err(Halt::Forked),
        }
    }

    fn check_claims(&self, names: &[String]) -> Result<(), Halt> {
        let claims = Vec::from_iter(names.iter().filter_map(|it| Claim::parse(it)));
        // One with an equal count came too late, and has given up.
        if claims.iter().any(|it| it.count() > self.claim.count()) {
            return Err(Halt::Superseded);
        } else if self.needs_live && names.iter().any(|it| it == names::RETIRED_NOTICE) {
            return Err(Halt::Dead);
        }
        claims.contains(&self.claim).then_some(()).ok_or(Halt::Damaged)
    }
}
