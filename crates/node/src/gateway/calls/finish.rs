//! Takes the results of shards' work to whoever waits for them.

use lanternpost_backup::LEDGER_VERSION;
use lanternpost_store::{Outcome, Query};
use lanternpost_wire::{Answer, BackedUp, Denial, EncodedFacts, Failure, Outage};

use super::{Caller, Owner, Waiter};
use crate::{
    backup::Wait,
    gateway::{
        Context, Gateway, Leaders,
        plan::{
            Plan, Planned, StepResult, Then, ThenBackedUp, ThenConfirmed, ask_ledger, unexpected,
        },
        router::{Freshness, Got},
    },
    outage::unavailable,
};

/// A plan whose steps are being taken.
pub(crate) struct Running {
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
pub(crate) struct AwaitingBackup {
    paused: Vec<Paused>,
    /// Whether to look at them although no chain end has been saved since the last look.
    pub is_due: bool,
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
    /// A question that will make do with a stale answer, if it must.
    Question(Box<(Query, Waiter)>),
}

impl Gateway {
    pub(crate) fn finish_done(&mut self, cx: &mut Context) {
        self.finish_routed(cx);
        while self.give_turn(cx) || self.call_next_return(cx) {
            self.finish_routed(cx);
        }
    }

    fn finish_routed(&mut self, cx: &mut Context) {
        while let Some((waiter, got)) = self.router.next_done() {
            let (result, current) = match (got, &waiter) {
                (Ok(Got::Frame(frame)), Waiter::Call(caller)) => {
                    self.answer_with_frame(cx, *caller, frame);
                    continue;
                }
                (Ok(Got::Frame(_)), _) => (unexpected(), false),
                (Ok(Got::Outcome { outcome, current }), _) => (Ok(outcome), current),
                (Err(failure), _) => (Err(failure), false),
            };
            match waiter {
                Waiter::Call(caller) => self.call_done(cx, caller, result, current),
                Waiter::Journal(account) => self.journal_fetched(cx, account, result, current),
                Waiter::MayRead(question) => self.reader_judged(cx, question, result),
                Waiter::Report(report) => self.reported(cx, report, result),
                Waiter::Plan { plan, step } => self.step_done(cx, plan, step, result),
                Waiter::SignIn { caller, nodes_version } => {
                    self.signed_in(cx, caller, nodes_version, result, current)
                }
                Waiter::Role { conn, whose } => self.role_checked(cx, conn, whose, result, current),
                Waiter::Epoch { conn, whose, epoch } => {
                    self.epoch_checked(cx, conn, whose, epoch, result)
                }
            }
        }
    }

    pub(super) fn call_done(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        result: StepResult,
        current: bool,
    ) {
        if let Ok(Outcome::Facts(page)) = &result {
            return self.answer_with_facts(cx, caller, page, current);
        }
        let result = result.and_then(|outcome| match outcome {
            Outcome::Answer(answer) => Ok(answer),
            _ => unexpected(),
        });
        let removed = matches!(result, Err(Failure::Denied(Denial::Removed | Denial::Barred)));
        self.answer(cx, caller, result);
        if removed {
            self.check_role(cx, caller.conn);
        }
    }

    pub(super) fn answer_with_facts(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        page: &EncodedFacts,
        current: bool,
    ) {
        let own = self.sessions.user(caller.conn).map(|user| user.account);
        let receipts = crate::gateway::receipt::for_page(&self.config.receipt_key, page, own);
        self.answer_with_frame(cx, caller, page.frame(caller.id, receipts, current));
    }

    pub(crate) fn run_plan(&mut self, cx: &mut Context, owner: Owner, planned: Planned) {
        let result = match (planned, cx.cluster.shards()) {
            _ if self.is_abandoned(owner) => Ok(Answer::Done),
            (Ok(Plan::Steps(steps, then)), Ok(shards)) => {
                self.last_plan += 1;
                let plan = self.last_plan;
                let results = vec![None; steps.len()];
                self.plans.insert(plan, Running { owner, results, missing: steps.len(), then });
                for (step, work) in steps.into_iter().enumerate() {
                    self.route(cx, work.task(shards), Waiter::Plan { plan, step });
                }
                return;
            }
            (Ok(Plan::File(task, then)), _) => {
                self.last_plan += 1;
                let running = Running { owner, results: vec![None], missing: 1, then };
                self.plans.insert(self.last_plan, running);
                return cx.outputs.push_back(crate::Output::File(self.last_plan, task));
            }
            (Ok(Plan::AskLedger([changed, touched], then)), _) => {
                let planned = match cx.cluster.active_version() >= LEDGER_VERSION {
                    true => ask_ledger(changed, cx.cluster.backups.is_followed, then),
                    false => Ok(Plan::AwaitBackup(touched, then)),
                };
                return self.run_plan(cx, owner, planned);
            }
            (Ok(Plan::AwaitBackup(shards, then)), _) if cx.cluster.backups.is_followed => {
                let wait =
                    Wait { shards, markers: cx.cluster.backups.markers, since_ms: cx.now_ms };
                self.awaiting_backup.is_due = true;
                return self.awaiting_backup.paused.push(Paused { owner, then, wait });
            }
            (Ok(Plan::AwaitBackup(_, then)), _) => {
                return self.run_plan(cx, owner, then(BackedUp::Unfollowed));
            }
            (Ok(Plan::Followers(then)), _) => {
                let planned = then(cx.cluster.backups.running(cx.now_ms), cx.now_ms);
                return self.run_plan(cx, owner, planned);
            }
            (Ok(Plan::AwaitReadIndexBatch(then)), _) => {
                let waiter = AfterReadIndexBatch::Plan(owner, then);
                return self.read_index_batches.join(waiter);
            }
            (Ok(Plan::Consult(then)), _) => {
                let planned = then(&self.common.follower(), &mut self.stats);
                return self.run_plan(cx, owner, planned);
            }
            (Ok(Plan::Charge(payer, change, then)), _) => {
                let per_s = self.config.limits.account_signatures_per_s;
                if self.common.allowances().charge(payer, change, cx.now_ms, per_s) {
                    return self.run_plan(cx, owner, then());
                }
                Err(unavailable(Outage::RateLimited))
            }
            (Ok(Plan::Answer(answer)), _) => Ok(answer),
            (Ok(Plan::Wakeup(word)), _) => {
                return cx.links.send(cx.links.me, crate::message::PeerMessage::Wakeup(word));
            }
            (Ok(Plan::Frame(frame)), _) => match owner {
                Owner::Call(caller) => return self.answer_with_frame(cx, caller, frame(caller.id)),
                _ => unexpected(),
            },
            (Err(failure), _) | (_, Err(failure)) => Err(failure),
        };
        match owner {
            Owner::Call(caller) => self.answer(cx, caller, result),
            Owner::Nobody => {}
            Owner::Errand(errand) => self.ended_errands.push_back((errand, result.is_ok())),
        }
    }

    /// Whether the plan only reads, for a device that has gone.
    fn is_abandoned(&self, owner: Owner) -> bool {
        matches!(owner, Owner::Call(Caller { conn, turn: Some(_), .. })
            if !self.sessions.by_conn.contains_key(&conn))
    }

    pub(crate) fn resume_backed_up(&mut self, cx: &mut Context) {
        for (Paused { owner, then, .. }, verdict) in self.awaiting_backup.take_ended(cx) {
            self.run_plan(cx, owner, then(verdict));
        }
    }

    pub(crate) fn read_index_batch_ended(&mut self, cx: &mut Context, leaders: &Leaders) {
        for waiter in self.read_index_batches.end_oldest() {
            match waiter {
                AfterReadIndexBatch::Plan(owner, then) => {
                    self.run_plan(cx, owner, then(leaders.clone()))
                }
                AfterReadIndexBatch::Question(question) => {
                    let (query, waiter) = *question;
                    let step = leaders.ask(query, Freshness::BestEffort);
                    self.route(cx, step.task(leaders.shards()), waiter);
                }
            }
        }
    }

    pub(crate) fn run_unowned(&mut self, cx: &mut Context, planned: Planned) {
        self.run_plan(cx, Owner::Nobody, planned);
    }

    pub(crate) fn step_done(
        &mut self,
        cx: &mut Context,
        plan: u64,
        step: usize,
        result: StepResult,
    ) {
        let Some(running) = self.plans.get_mut(&plan) else { return };
        running.results[step] = Some(result);
        running.missing -= 1;
        if running.missing == 0
            && let Some(Running { owner, results, then, .. }) = self.plans.remove(&plan)
        {
            self.run_plan(cx, owner, then(results.into_iter().flatten().collect()));
        }
    }
}
