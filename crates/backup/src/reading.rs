//! Finds a shard's history: the highest base, and the unbroken records under that base's claim.

use lanternpost_cbor as cbor;

use crate::op::PAGE_NAMES;
use crate::{Chain, Claim, Halt, History, Op, Place, Reply, names};

/// Reads one shard's history, and writes nothing.
#[derive(Clone, Debug)]
pub struct Reading {
    chain: Chain,
    /// The first record that the reader has not applied.
    next: Option<Place>,
    stage: Stage,
}

#[derive(Clone, Debug)]
enum Stage {
    Bases,
    /// Those above the highest base, if there is one.
    Claims(Option<Claim>),
    /// With that base, the later claims that are yet to be shown to have no records. The last is next.
    Unsealed(Option<Claim>, Vec<Claim>),
    Base(Claim),
    /// With the first number of the page.
    Records(Claim, History, u64),
}

/// What a [`Reading`] has found.
#[derive(Clone, Debug, Default)]
pub struct Found {
    /// The claim of the highest base.
    pub sealed_by: Option<Claim>,
    /// All the records that count so far.
    pub history: History,
}

impl Reading {
    /// For a reader that has applied the records before `next`.
    pub fn new(chain: Chain, next: Option<Place>) -> Self {
        Self { chain, next, stage: Stage::Bases }
    }

    /// What it waits for.
    pub fn op(&self) -> Op {
        match self.stage {
            Stage::Bases => self.chain.list_bases(),
            Stage::Claims(base) => self.chain.list_claims(base),
            Stage::Unsealed(_, ref later) => {
                self.chain.list_records(later[later.len() - 1], 0, None)
            }
            Stage::Base(claim) => Op::Get { name: self.chain.base(claim) },
            Stage::Records(claim, _, first) => {
                let end = self.next_under(claim).filter(|end| *end >= first);
                self.chain.list_records(claim, first, end)
            }
        }
    }

    fn next_under(&self, claim: Claim) -> Option<u64> {
        self.next.filter(|it| it.claim == claim).map(|it| it.number)
    }

    /// Takes the answer to that.
    pub fn handle(&mut self, reply: Reply) -> Result<Option<Found>, Halt> {
        match (&self.stage, reply) {
            (Stage::Bases, Reply::Names(names)) => {
                self.stage = Stage::Claims(names.iter().filter_map(|it| Claim::parse(it)).max());
            }
            (&Stage::Claims(base), Reply::Names(names)) => {
                let claims = names.iter().filter_map(|it| Claim::parse(it));
                let mut later = Vec::from_iter(claims.filter(|it| Some(*it) > base));
                later.sort_unstable();
                return self.go_on(base, later);
            }
            (Stage::Unsealed(base, later), Reply::Names(names)) => {
                let mut later = later.clone();
                // Records follow their base. So that has either landed since it was listed, or been lost.
                return match later.pop() {
                    claim if !names.is_empty() => self.go_on(claim, Vec::new()),
                    _ => self.go_on(*base, later),
                };
            }
            (&Stage::Base(claim), Reply::Object(object)) => {
                let base = names::check(&self.chain.base(claim), object)?;
                let history = cbor::from_slice(&base).map_err(|_| Halt::Damaged)?;
                // The last one that the reader has applied is listed too, to show that the ledger still has it.
                let first = self.next_under(claim).map_or(0, |it| it.saturating_sub(1));
                self.stage = Stage::Records(claim, history, first);
            }
            (&Stage::Records(claim, ref history, first), Reply::Names(names)) => {
                let mut history = history.clone();
                let mut numbers =
                    Vec::from_iter(names.iter().filter_map(|it| names::parse_number(it)));
                numbers.sort_unstable();
                // A record is written only once the one before it is stored.
                let end = first + numbers.len() as u64;
                if !numbers.into_iter().eq(first..end) {
                    return Err(Halt::Damaged);
                } else if names.len() >= PAGE_NAMES && end > first {
                    self.stage = Stage::Records(claim, history, end);
                    return Ok(None);
                }
                history.extend(Place { claim, number: end });
                return self.end(Found { sealed_by: Some(claim), history });
            }
            _ => {}
        }
        Ok(None)
    }

    fn go_on(&mut self, base: Option<Claim>, later: Vec<Claim>) -> Result<Option<Found>, Halt> {
        self.stage = match base {
            _ if !later.is_empty() => Stage::Unsealed(base, later),
            Some(claim) => Stage::Base(claim),
            None => return self.end(Found::default()),
        };
        Ok(None)
    }

    fn end(&self, found: Found) -> Result<Option<Found>, Halt> {
        let has = |next: Place| found.sealed_by >= Some(next.claim) && found.history.reaches(next);
        if self.next.is_none_or(has) { Ok(Some(found)) } else { Err(Halt::Damaged) }
    }
}
