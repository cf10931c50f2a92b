//! The steps of each shard task that a shard's leader has for other shards.

use std::ops::Range;

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{Claim, Command, IndexJump, Outcome, Query};
use lanternpost_wire::{Answer, Failure};

use super::renewal::{Pair, compare, renew};
use super::{Plan, Planned, Step, StepResult, all, each, unexpected};
use crate::{Invitation, shard_task::ShardTask};

pub(crate) fn shard_task(shard_task: ShardTask) -> Planned {
    match shard_task {
        ShardTask::Carry { tell, told, .. } => Step::Do(*tell).then(|_| Step::Do(*told).last()),
        ShardTask::WhomToWake(query, number) => super::wakeups::whom_to_wake(query, number),
        ShardTask::Woken(who, change) => Step::Do(Command::Wakeups(who, change)).last(),
        ShardTask::Check { shard, shards, index_jump } => {
            let pairs = (0..shards).map(|home| Pair { holder: shard, home });
            compare(pairs, shards, move |failed| {
                Check { shard, by: index_jump.by, has_failed: !failed.is_empty() }.claims(None)
            })
        }
        ShardTask::Renew { shard, shards } => renew(shard, shards),
        ShardTask::Assure { shard, shards, index_jump } => assure(shard, index_jump, 0..shards),
        ShardTask::Tick { shard, times } => Step::Do(Command::Tick { shard, times }).last(),
        ShardTask::Expire { shard, at_ms } => super::files::expire(shard, at_ms, None),
    }
}

/// Ends the doubt of `shard` once all `others` have been checked since its `index_jump`. One that has not
/// had the operator's word is given it, since the nodes that had it may have stopped.
fn assure(shard: ShardId, index_jump: IndexJump, mut others: Range<ShardId>) -> Planned {
    let Some(other) = others.next() else {
        return Step::Do(Command::Assured { shard, by: index_jump.by }).last();
    };
    Step::current(Query::IndexJump { shard: other }).then(move |outcome| match outcome {
        Outcome::IndexJump(its) if its.recovery_id < index_jump.recovery_id => {
            let recovery_id = index_jump.recovery_id;
            Step::Do(Command::IndexJump { shard: other, recovery_id, was_serving: None })
                .then(move |_| assure(shard, index_jump, other..others.end))
        }
        Outcome::IndexJump(its) if its.is_unreconciled => Err(Failure::Unknown),
        Outcome::IndexJump(_) => assure(shard, index_jump, others),
        _ => unexpected(),
    })
}

/// One pass over a shard's accounts. It goes on past a shard that is down, and is then repeated.
#[derive(Clone, Copy)]
struct Check {
    shard: ShardId,
    by: u64,
    has_failed: bool,
}

impl Check {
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
