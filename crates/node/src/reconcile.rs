//! What follows an operator's word that the disks will do: devices sign in again, to hear of the new
//! era. Every shard leaps into that era, and then its leader has
//! the standings that it holds, and its accounts' claims, checked, and waits for the other shards to do
//! the same. See [`lanternpost_store::Leap`]. A leader also tells its shard the time, if that asks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Claim, Command, Leap, Outcome, Placed, Query};
use lanternpost_wire::{Answer, Failure, NodeId};

use crate::calls::Owner;
use crate::plan::{Plan, Planned, Step, StepResult, all, each, unexpected};
use crate::{Invitation, Node, Output};

/// How long after an attempt at a shard the next may begin.
const PAUSE_MS: u64 = 500;

#[derive(Debug, Default)]
pub(crate) struct Reconciling {
    /// The shards that this node may have yet to make leap, if it leads them.
    to_leap: BTreeSet<ShardId>,
    /// As in [`Command::Leap`], for the latest era that the node has acted on.
    word: u64,
    /// When the next attempt may begin, which is never while one is under way.
    due_ms: BTreeMap<Errand, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Errand {
    Check(ShardId),
    Assure(ShardId),
    Tick(ShardId),
}

impl Reconciling {
    pub fn ended(&mut self, errand: Errand, now_ms: u64) {
        self.due_ms.insert(errand, now_ms + PAUSE_MS);
    }
}

impl Node {
    /// As [`Host::trust_disk`](lanternpost_replica::Host::trust_disk), and mends what that can break.
    pub fn trust_disk(&mut self, gone: &[NodeId], era: u64) {
        self.host.trust_disk(gone, era);
        self.follow_era();
    }

    /// As [`Host::is_acting_on_trust`](lanternpost_replica::Host::is_acting_on_trust), or a shard
    /// that this node leads has yet to leap.
    pub fn is_acting_on_trust(&mut self) -> bool {
        self.host.is_acting_on_trust() || (0..self.shard_count()).any(|it| self.must_leap(it))
    }

    /// Acts on an era that an operator has begun, at this node or another.
    pub(crate) fn follow_era(&mut self) {
        let (era, word) = (self.host.era(), Leap::word_of(self.host.era()));
        if self.reconciling.word == word || self.host.map().is_none_or(|map| map.era == era) {
            return;
        }
        self.reconciling.word = word;
        self.reconciling.to_leap.extend(0..self.shard_count());
        self.running_time.begin_generation(word);
        for conn in self.sessions.matching(|session| session.user.is_some()) {
            self.outputs.push_back(Output::Close(conn));
            self.disconnected(conn);
        }
    }

    fn shard_count(&self) -> u16 {
        self.host.map().map_or(0, |map| map.placement.len() as u16)
    }

    /// This node has just come to lead `shard`.
    pub(crate) fn check_era_of(&mut self, shard: ShardId) {
        self.reconciling.to_leap.insert(shard);
        self.leap_first(shard);
    }

    /// A shard that this node leads leaps before it takes any other command.
    pub(crate) fn leap_first(&mut self, shard: ShardId) {
        if self.reconciling.to_leap.remove(&shard) && self.must_leap(shard) {
            let leap = Command::Leap { shard, word: self.reconciling.word };
            // It can be lost only with the leadership, and the next leader looks again.
            if self.host.propose(shard, leap.encode()).is_err() {
                self.reconciling.to_leap.insert(shard);
            }
        }
    }

    fn must_leap(&mut self, shard: ShardId) -> bool {
        let word = self.reconciling.word;
        self.host.leader(shard) == Some(self.config.me)
            && self.host.read(shard, |machine, _| machine.leap().word).unwrap_or(0) < word
    }

    pub(crate) fn sweep_reconciling(&mut self) {
        let (shards, times) = (self.shard_count(), self.times().ok());
        for shard in 0..shards {
            let leader = self.host.leader(shard);
            self.leap_first(shard);
            let state = self.host.read(shard, |machine, _| (machine.leap(), machine.watch()));
            let Some((leap, watch)) = state else { continue };
            // Reconciling can leave a debt without any change to tell of it.
            if leap.by > 0 {
                self.outbox.may_owe(shard);
            }
            self.feed.note_leap(shard, leap.by, &mut self.links);
            if leader != Some(self.config.me) {
                continue;
            }
            if leap.is_unreconciled {
                let check = Check { shard, shards, by: leap.by, has_failed: false };
                self.run_errand(Errand::Check(shard), || check.page(None));
            } else if leap.is_in_doubt {
                self.run_errand(Errand::Assure(shard), || assure(shard, leap, 0..shards));
            }
            if let Some(times) = times.filter(|times| watch.is_due(*times)) {
                let tick = Command::Tick { shard, times };
                self.run_errand(Errand::Tick(shard), || Step::Do(tick).last());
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

/// Ends the doubt of `shard` once all `others` have been checked since its `leap`. One that has not
/// had the operator's word is given it, since the nodes that had it may have stopped.
fn assure(shard: ShardId, leap: Leap, mut others: Range<ShardId>) -> Planned {
    let Some(other) = others.next() else {
        return Step::Do(Command::Assured { shard, by: leap.by }).last();
    };
    Step::current(Query::Leap { shard: other }).then(move |outcome| match outcome {
        Outcome::Leap(its) if its.word < leap.word => {
            Step::Do(Command::Leap { shard: other, word: leap.word })
                .then(move |_| assure(shard, leap, other..others.end))
        }
        Outcome::Leap(its) if its.is_unreconciled => Err(Failure::Unknown),
        Outcome::Leap(_) => assure(shard, leap, others),
        _ => unexpected(),
    })
}

/// One pass over a shard's standings and accounts. It goes on past a shard that is down, and is then repeated.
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
            let Some(&(last, _)) = held.last() else { return self.claims(None) };
            let home = |(account, _): &(AccountId, _)| account.shard(self.shards);
            let asks = held.chunk_by(|a, b| home(a) == home(b)).map(|held| {
                Step::current(Query::Astray { shard: home(&held[0]), at, held: held.into() })
            });
            each(asks.collect(), move |results| {
                let (check, mut steps) = (self.after(&results), Vec::new());
                for outcome in results.into_iter().flatten() {
                    let Outcome::Standings(astray) = outcome else { return unexpected() };
                    let mend = |(account, held)| Step::Do(Command::Reconcile { account, at, held });
                    steps.extend(astray.into_iter().map(mend));
                }
                each(steps, move |results| check.after(&results).page(Some(last)))
            })
        })
    }

    /// Another shard may have lost the claims of this one's accounts to their names, recovery keys
    /// and invitations.
    fn claims(self, after: Option<AccountId>) -> Planned {
        Step::current(Query::Quotas { shard: self.shard, after }).then(move |outcome| {
            let Outcome::Quotas(page) = outcome else { return unexpected() };
            let Some(&(last, _)) = page.last() else { return self.end() };
            let asks = page.iter().map(|&(account, _)| Step::current(Query::Profile { account }));
            all(asks.collect(), move |profiles| {
                let mut claims = Vec::new();
                for ((account, _), profile) in page.into_iter().zip(profiles) {
                    let Outcome::Profile { name, recovery, invitation, .. } = profile else {
                        return unexpected();
                    };
                    let own = recovery.map(Claim::Recovery).into_iter().chain([Claim::Name(name)]);
                    let used = Invitation::id_of(&invitation).map(Claim::Invitation);
                    claims.extend(own.chain(used).map(|claim| (claim, account)));
                }
                let finds = claims.iter().map(|(it, _)| Step::current(Query::Find(it.clone())));
                each(finds.collect(), move |owners| {
                    let is_free = |(_, owner): &(_, StepResult)| owner.is_err();
                    let free = claims.into_iter().zip(owners).filter(is_free);
                    let steps = free
                        .map(|((claim, account), _)| Step::Do(Command::Reclaim { claim, account }));
                    each(steps.collect(), move |results| self.after(&results).claims(Some(last)))
                })
            })
        })
    }

    /// Notes any step that got no answer.
    fn after(self, results: &[StepResult]) -> Self {
        let is_answer = |result: &_| matches!(result, Ok(_) | Err(Failure::Denied(_)));
        Self { has_failed: self.has_failed || !results.iter().all(is_answer), ..self }
    }

    fn end(self) -> Planned {
        let Self { shard, by, has_failed, .. } = self;
        if has_failed {
            return Err(Failure::Unknown);
        }
        Step::Do(Command::Reconciled { shard, by }).then(|_| Ok(Plan::Answer(Answer::Done)))
    }
}
