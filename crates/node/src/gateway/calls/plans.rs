//! Runs plans, and holds each while it waits for its steps or for a backup.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lanternpost_backup::LEDGER_VERSION;
use lanternpost_wire::{Answer, BackedUp, Failure, Outage};

use super::{Arrival, Caller, Owner, Waiter};
use crate::{
    ConnId,
    backup::Wait,
    gateway::{
        Context, Leaders,
        batch_waiters::Waiters,
        plan::{
            Plan, Planned, StepResult, Then, ThenBackedUp, ThenConfirmed, ask_ledger, unexpected,
        },
        router::Router,
    },
    outage::unavailable,
    shard_task::ShardTaskId,
};

/// A plan whose steps are being taken.
struct Running {
    owner: Owner,
    results: Vec<Option<StepResult>>,
    missing: usize,
    then: Then,
}

/// A plan that waits for a backup.
struct Paused {
    owner: Owner,
    then: ThenBackedUp,
    wait: Wait,
}

#[derive(Default)]
struct AwaitingBackup {
    paused: Vec<Paused>,
    /// Whether to look at them although no chain end has been saved since the last look.
    is_due: bool,
    saves_seen: u64,
}

impl AwaitingBackup {
    fn take_ended(&mut self, cx: &Context) -> Vec<(Paused, BackedUp)> {
        let (backups, mut ended) = (cx.cluster.backups, Vec::new());
        let has_saved = std::mem::replace(&mut self.saves_seen, backups.saves) != backups.saves;
        if std::mem::take(&mut self.is_due) || has_saved {
            for paused in std::mem::take(&mut self.paused) {
                match backups.verdict(&paused.wait, cx.now_ms) {
                    Some(verdict) => ended.push((paused, verdict)),
                    None => self.paused.push(paused),
                }
            }
        }
        ended
    }
}

/// What waits for a ReadIndex batch.
pub(crate) enum AfterReadIndexBatch {
    Plan(Owner, ThenConfirmed),
    /// It makes do with a stale answer, if it must.
    SignIn {
        arrival: Box<Arrival>,
        is_return: bool,
    },
}

/// How a call's plan has ended.
pub(super) enum Reply {
    Result(Result<Answer, Failure>),
    Frame(Bytes),
}

#[derive(Default)]
pub(crate) struct Plans {
    running: BTreeMap<u64, Running>,
    last_plan: u64,
    /// Set while the calls behind a sign-in start, for the first of them that needs a ReadIndex batch.
    pub(super) shared_batch: Option<(ConnId, Box<Leaders>)>,
    awaiting_backup: AwaitingBackup,
    /// With whether each succeeded.
    ended_shard_tasks: VecDeque<(ShardTaskId, bool)>,
}

impl Plans {
    /// Takes a plan as far as it can go. Returns the reply, if that ends a call.
    pub(super) fn run(
        &mut self,
        cx: &mut Context,
        router: &mut Router<Waiter>,
        batches: &mut Waiters<AfterReadIndexBatch>,
        owner: Owner,
        planned: Planned,
    ) -> Option<(Caller, Reply)> {
        let result = match (planned, cx.cluster.shards()) {
            (Ok(Plan::Steps(steps, then)), Ok(shards)) => {
                self.last_plan += 1;
                let plan = self.last_plan;
                let results = vec![None; steps.len()];
                self.running.insert(plan, Running { owner, results, missing: steps.len(), then });
                for (step, work) in steps.into_iter().enumerate() {
                    router.route(cx, work.task(shards), Waiter::Plan { plan, step });
                }
                return None;
            }
            (Ok(Plan::File(task, then)), _) => {
                self.last_plan += 1;
                let running = Running { owner, results: vec![None], missing: 1, then };
                self.running.insert(self.last_plan, running);
                cx.outputs.push_back(crate::Output::File(self.last_plan, task));
                return None;
            }
            (Ok(Plan::AskLedger([changed, touched], then)), _) => {
                let planned = match cx.cluster.active_version() >= LEDGER_VERSION {
                    true => ask_ledger(changed, cx.cluster.backups.is_followed, then),
                    false => Ok(Plan::AwaitBackup(touched, then)),
                };
                return self.run(cx, router, batches, owner, planned);
            }
            (Ok(Plan::AwaitBackup(shards, then)), _) if cx.cluster.backups.is_backed_up() => {
                let wait =
                    Wait { shards, markers: cx.cluster.backups.markers, since_ms: cx.now_ms };
                self.awaiting_backup.is_due = true;
                self.awaiting_backup.paused.push(Paused { owner, then, wait });
                return None;
            }
            (Ok(Plan::AwaitBackup(_, then)), _) => {
                return self.run(cx, router, batches, owner, then(BackedUp::Unfollowed));
            }
            (Ok(Plan::Followers(then)), _) => {
                let planned = then(cx.cluster.backups.running(cx.now_ms), cx.now_ms);
                return self.run(cx, router, batches, owner, planned);
            }
            (Ok(Plan::AwaitReadIndexBatch(shards, urgency, then)), _) => {
                let waiter = AfterReadIndexBatch::Plan(owner, then);
                batches.join(waiter, shards, urgency);
                return None;
            }
            (Ok(Plan::Consult(_)), _) => unreachable!("the gateway has taken it further"),
            (Ok(Plan::Charge(payer, change, then)), _) => {
                let per_s = cx.config.limits.account_signatures_per_s;
                if cx.common.allowances().charge(payer, change, cx.now_ms, per_s) {
                    return self.run(cx, router, batches, owner, then());
                }
                Err(unavailable(Outage::RateLimited))
            }
            (Ok(Plan::Answer(answer)), _) => Ok(answer),
            (Ok(Plan::Wakeup(shard, word)), _) => {
                // Its leader asked, which during a change of lanes may be in another.
                let (links, leader) = (cx.links.of(shard), cx.cluster.leader(shard));
                links.send(leader.unwrap_or(links.me), crate::message::PeerMessage::Wakeup(word));
                return None;
            }
            (Ok(Plan::Frame(frame)), _) => match owner {
                Owner::Call(caller) => return Some((caller, Reply::Frame(frame(caller.id)))),
                _ => unexpected(),
            },
            (Err(failure), _) | (_, Err(failure)) => Err(failure),
        };
        match owner {
            Owner::Call(caller) => return Some((caller, Reply::Result(result))),
            Owner::Nobody => {}
            Owner::ShardTask(shard_task) => {
                self.ended_shard_tasks.push_back((shard_task, result.is_ok()))
            }
        }
        None
    }

    /// Returns what follows, if this was the last of the plan's steps.
    pub(super) fn step_done(
        &mut self,
        plan: u64,
        step: usize,
        result: StepResult,
    ) -> Option<(Owner, Planned)> {
        let running = self.running.get_mut(&plan)?;
        running.results[step] = Some(result);
        running.missing -= 1;
        if running.missing > 0 {
            return None;
        }
        let Running { owner, results, then, .. } = self.running.remove(&plan)?;
        Some((owner, then(results.into_iter().flatten().collect())))
    }

    /// What follows each plan whose wait for a backup has ended.
    pub fn take_backed_up(
        &mut self,
        cx: &Context,
    ) -> impl Iterator<Item = (Owner, Planned)> + use<> {
        let ended = self.awaiting_backup.take_ended(cx).into_iter();
        ended.map(|(Paused { owner, then, .. }, verdict)| (owner, then(verdict)))
    }

    /// Time alone can end a wait for a backup.
    pub fn sweep(&mut self) {
        self.awaiting_backup.is_due = true;
    }

    /// A shard task that has ended, and whether it succeeded.
    pub fn next_ended_shard_task(&mut self) -> Option<(ShardTaskId, bool)> {
        self.ended_shard_tasks.pop_front()
    }
}
