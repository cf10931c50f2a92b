//! The opening of every shard at once, by a restore.

use std::collections::BTreeMap;

use lanternpost_wire::era_rank;
use serde::{Deserialize, Serialize};

use crate::{Chain, Halt, History, Intent, LedgerId, Mark, Op, Opening, Progress, Reply};

/// What a folder or a bucket holds, from the answer to [`Mark::list`].
#[derive(Clone, Debug, Default)]
pub struct Survey(BTreeMap<LedgerId, Vec<Mark>>);

impl Survey {
    /// Reads that answer.
    pub fn of(reply: &Reply) -> Self {
        let mut survey = Self::default();
        for (ledger, mark) in reply.names().into_iter().flatten().filter_map(Mark::parse) {
            survey.0.entry(ledger).or_default().push(mark);
        }
        survey
    }

    /// The latest ledger there, unless that is retired or a copy.
    pub fn live(&self) -> Option<LedgerId> {
        self.ledgers().max().filter(|it| !self.is_retired(*it))
    }

    /// Whether `ledger` says that it has been given up, or has moved.
    pub fn is_retired(&self, ledger: LedgerId) -> bool {
        self.0
            .get(&ledger)
            .into_iter()
            .flatten()
            .any(|it| matches!(it, Mark::Retired | Mark::Next(_)))
    }

    /// Whether a restored cluster has gone on without `ledger`, and no later recovery has claimed that.
    pub fn has_ended(&self, ledger: LedgerId, claimed_era: u64) -> bool {
        let ends =
            |it: &Mark| matches!(*it, Mark::Ended(era) if era_rank(era) >= era_rank(claimed_era));
        self.0.get(&ledger).into_iter().flatten().any(ends)
    }

    /// The latest ledger that has taken over from `ledger`, if it knows of one.
    pub fn next(&self, ledger: LedgerId) -> Option<LedgerId> {
        let next = |mark: &Mark| if let Mark::Next(next) = mark { Some(*next) } else { None };
        self.0.get(&ledger)?.iter().filter_map(next).filter(|it| *it > ledger).max()
    }

    /// The nodes that were removed from the cluster founded in `era`. `None` until a shard has opened
    /// that ledger.
    pub fn removals(&self, ledger: LedgerId, era: u64) -> Option<Vec<u16>> {
        let marks = self.0.get(&ledger).filter(|marks| marks.contains(&Mark::Begun))?;
        let node = |mark: &Mark| match *mark {
            Mark::Removed { era: of, node } if of == era => Some(node),
            _ => None,
        };
        Some(marks.iter().filter_map(node).collect())
    }

    /// Every ledger there.
    pub fn ledgers(&self) -> impl Iterator<Item = LedgerId> {
        self.0.keys().copied()
    }
}

/// What a restore has sealed. Its nodes replay exactly this, whichever copies of the objects they read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    /// The ledger.
    pub ledger: LedgerId,
    /// One for each shard.
    pub histories: Vec<History>,
    /// Whether they hold every change that anyone has seen, so that the restore needs no quarantine.
    pub is_whole: bool,
}

/// It works in rounds: run all of [`Recovery::ops`], in any order or at once, and give it each answer.
#[derive(Clone, Debug)]
pub struct Recovery {
    ledger: LedgerId,
    openings: Vec<Opening>,
}

impl Recovery {
    /// Begins one. Of `intent` it uses the shards, the era, the time and the nonce.
    pub fn new(ledger: LedgerId, intent: &Intent) -> Self {
        let intent =
            Intent { last_claim: None, holding: None, is_recovery: true, ..intent.clone() };
        let open = |shard| Opening::new(Chain { ledger, shard }, intent.clone());
        Self { ledger, openings: (0..intent.shards).map(open).collect() }
    }

    /// Has it write nothing, and end with what it would seal.
    pub fn only_reading(mut self) -> Self {
        self.openings.iter_mut().for_each(Opening::only_read);
        self
    }

    /// Has it take a retired ledger, whose successor is to be replayed after it.
    pub fn of_predecessor(mut self) -> Self {
        self.openings.iter_mut().for_each(Opening::take_for_predecessor);
        self
    }

    /// The next round, with the shard that each answer is for. It is empty once there is an outcome.
    pub fn ops(&mut self) -> Vec<(u16, Op)> {
        if self.outcome().is_some() {
            return Vec::new();
        }
        // None claims until all have found the ledger alive, and none reads until all have won.
        if !self.openings.iter().any(|it| matches!(it.progress(), Progress::Asks(_))) {
            self.openings.iter_mut().for_each(Opening::proceed);
        }
        let op = |(shard, opening): (u16, &Opening)| match opening.progress() {
            Progress::Asks(op) => Some((shard, op)),
            _ => None,
        };
        (0..).zip(&self.openings).filter_map(op).collect()
    }

    /// Takes one answer. An operation that gets none is in the next round again.
    pub fn handle(&mut self, shard: u16, reply: Reply) {
        if let Some(opening) = self.openings.get_mut(usize::from(shard)) {
            opening.handle(reply);
        }
    }

    /// How it has ended, if it has.
    pub fn outcome(&self) -> Option<Result<Sealed, Halt>> {
        let mut sealed = Sealed { ledger: self.ledger, histories: Vec::new(), is_whole: true };
        for opening in &self.openings {
            match opening.progress() {
                Progress::Halted(halt) => return Some(Err(halt)),
                Progress::Outbid => return Some(Err(Halt::Superseded)),
                Progress::Opened(opened) => {
                    sealed.is_whole &= opened.is_whole;
                    sealed.histories.push(opened.history);
                }
                _ => {}
            }
        }
        (sealed.histories.len() == self.openings.len()).then_some(Ok(sealed))
    }
}
