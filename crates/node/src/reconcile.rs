//! What follows an operator's word that the disks will do: every shard leaps, and then its leader has
//! the standings that it holds checked. See [`lanternpost_store::Leap`].

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Command, Outcome, Placed, Query};
use lanternpost_wire::{Answer, Failure, NodeId};

use crate::Node;
use crate::calls::Owner;
use crate::plan::{Plan, Planned, Step, each, unexpected};

/// How long after an attempt at a shard the next may begin.
const PAUSE_MS: u64 = 500;

#[derive(Debug, Default)]
pub(crate) struct Reconciling {
    /// The shards that this node has yet to make leap.
    to_leap: BTreeSet<ShardId>,
    /// When the next attempt may begin, which is never while one is under way.
    due_ms: BTreeMap<Errand, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Errand {
    Leap(ShardId),
    Check(ShardId),
}

impl Reconciling {
    pub fn ended(&mut self, errand: Errand, is_done: bool, now_ms: u64) {
        self.due_ms.insert(errand, now_ms + PAUSE_MS);
        if let Errand::Leap(shard) = errand
            && is_done
        {
            self.to_leap.remove(&shard);
        }
    }
}

impl Node {
    /// As [`Host::trust_disk`](lanternpost_replica::Host::trust_disk), and mends what that can break.
    pub fn trust_disk(&mut self, gone: &[NodeId]) {
        self.host.trust_disk(gone);
        self.reconciling.to_leap.extend(0..self.shard_count());
    }

    fn shard_count(&self) -> u16 {
        self.host.map().map_or(0, |map| map.placement.len() as u16)
    }

    /// A shard that this node has just come to lead leaps before it takes any device's command.
    pub(crate) fn leap_first(&mut self, shard: ShardId) {
        if self.reconciling.to_leap.contains(&shard) {
            // If it is refused or lost, the errand makes up for it.
            self.host.propose(shard, Command::Leap { shard }.encode()).ok();
        }
    }

    pub(crate) fn sweep_reconciling(&mut self) {
        let shards = self.shard_count();
        for shard in 0..shards {
            let leader = self.host.leader(shard);
            if leader.is_some() && self.reconciling.to_leap.contains(&shard) {
                self.run_errand(Errand::Leap(shard), || Step::Do(Command::Leap { shard }).last());
            }
            let Some(leap) = self.host.read(shard, |machine, _| machine.leap()) else { continue };
            // Reconciling can leave a debt without any change to tell of it.
            if leap.by > 0 {
                self.outbox.may_owe(shard);
            }
            self.feed.note_leap(shard, leap.by, &mut self.links);
            if leap.is_unreconciled && leader == Some(self.config.me) {
                let check = Check { shard, shards, by: leap.by, has_failed: false };
                self.run_errand(Errand::Check(shard), || check.page(None));
            }
        }
    }

    fn run_errand(&mut self, errand: Errand, plan: impl FnOnce() -> Planned) {
        let due_ms = self.reconciling.due_ms.entry(errand).or_default();
        if self.now.steady_ms >= *due_ms {
            *due_ms = u64::MAX;
            self.run_plan(Owner::Reconciling(errand), plan());
        }
    }
}

/// One pass over a shard's standings. It goes on past a shard that is down, and is then repeated.
#[derive(Clone, Copy)]
struct Check {
    shard: ShardId,
    shards: u16,
    by: u64,
    has_failed: bool,
}

impl Check {
    fn page(self, after: Option<AccountId>) -> Planned {
        let at = self.shard;
        Step::current(Query::Standings { shard: at, after }).then(move |outcome| {
            let Outcome::Standings(held) = outcome else { return unexpected() };
            let Some(&(last, _)) = held.last() else { return self.end() };
            let home = |(account, _): &(AccountId, u64)| account.shard(self.shards);
            let asks = held.chunk_by(|a, b| home(a) == home(b)).map(|held| {
                Step::current(Query::Astray { shard: home(&held[0]), at, held: held.into() })
            });
            each(asks.collect(), move |results| {
                let mut has_failed = self.has_failed;
                let mut steps = Vec::new();
                for result in results {
                    let Ok(Outcome::Standings(astray)) = result else {
                        has_failed = true;
                        continue;
                    };
                    let mend = |(account, held)| Step::Do(Command::Reconcile { account, at, held });
                    steps.extend(astray.into_iter().map(mend));
                }
                each(steps, move |results| {
                    let has_failed = has_failed || results.iter().any(Result::is_err);
                    Self { has_failed, ..self }.page(Some(last))
                })
            })
        })
    }

    fn end(self) -> Planned {
        let Self { shard, by, has_failed, .. } = self;
        if has_failed {
            return Err(Failure::Unknown);
        }
        Step::Do(Command::Reconciled { shard, by }).then(|_| Ok(Plan::Answer(Answer::Done)))
    }
}
