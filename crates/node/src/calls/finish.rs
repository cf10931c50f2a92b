//! Takes the results of shards' work to whoever waits for them.

use lanternpost_store::{Outcome, Query};
use lanternpost_wire::{BackedUp, Denial, EncodedFacts, Failure, Outage};

use super::{Caller, Owner, Waiter};
use crate::{
    Node,
    plan::{Plan, Planned, Step, StepResult, Then, ThenBackedUp, ThenConfirmed, unexpected},
    router::{Freshness, Got, unavailable},
};

/// A plan whose steps are being taken.
pub(crate) struct Running {
    owner: Owner,
    results: Vec<Option<StepResult>>,
    missing: usize,
    then: Then,
}

/// A plan that waits for a backup.
pub(crate) struct Paused {
    owner: Owner,
    then: ThenBackedUp,
}

/// What waits for a round.
pub(crate) enum AfterRound {
    Plan(Owner, ThenConfirmed),
    /// A question that will make do with a stale answer, if it must.
    Question(Box<(Query, Waiter)>),
}

impl Node {
    pub(crate) fn finish_done(&mut self) {
        self.finish_routed();
        while self.give_turn() {
            self.finish_routed();
        }
    }

    fn finish_routed(&mut self) {
        while let Some((waiter, got)) = self.router.next_done() {
            let (result, current) = match (got, &waiter) {
                (Ok(Got::Frame(frame)), Waiter::Call(caller)) => {
                    self.answer_with_frame(*caller, frame);
                    continue;
                }
                (Ok(Got::Frame(_)), _) => (unexpected(), false),
                (Ok(Got::Outcome { outcome, current }), _) => (Ok(outcome), current),
                (Err(failure), _) => (Err(failure), false),
            };
            match waiter {
                Waiter::Call(caller) => self.call_done(caller, result, current),
                Waiter::Journal(account) => self.journal_fetched(account, result, current),
                Waiter::MayRead(question) => self.reader_judged(question, result),
                Waiter::Report(report) => self.reported(report, result),
                Waiter::Plan { plan, step } => self.step_done(plan, step, result),
                Waiter::SignIn { caller, nodes_version } => {
                    self.signed_in(caller, nodes_version, result, current)
                }
                Waiter::Role { conn, whose } => self.role_checked(conn, whose, result, current),
                Waiter::Epoch { conn, whose, epoch } => {
                    self.epoch_checked(conn, whose, epoch, result)
                }
            }
        }
    }

    pub(super) fn call_done(&mut self, caller: Caller, result: StepResult, current: bool) {
        if let Ok(Outcome::Facts(page)) = &result {
            return self.answer_with_facts(caller, page, current);
        }
        let result = result.and_then(|outcome| match outcome {
            Outcome::Answer(answer) => Ok(answer),
            _ => unexpected(),
        });
        let removed = matches!(result, Err(Failure::Denied(Denial::Removed | Denial::Barred)));
        self.answer(caller, result);
        if removed {
            self.check_role(caller.conn);
        }
    }

    pub(super) fn answer_with_facts(&mut self, caller: Caller, page: &EncodedFacts, current: bool) {
        let own = self.sessions.user(caller.conn).map(|user| user.account);
        let receipts = crate::receipt::for_page(&self.config.receipt_key, page, own);
        self.answer_with_frame(caller, page.frame(caller.id, receipts, current));
    }

    pub(crate) fn run_plan(&mut self, owner: Owner, planned: Planned) {
        let result = match (planned, self.shards()) {
            (Ok(Plan::Steps(steps, then)), Ok(shards)) => {
                self.last_plan += 1;
                let plan = self.last_plan;
                let results = vec![None; steps.len()];
                self.plans.insert(plan, Running { owner, results, missing: steps.len(), then });
                for (step, work) in steps.into_iter().enumerate() {
                    self.route(work.task(shards), Waiter::Plan { plan, step });
                }
                return;
            }
            (Ok(Plan::AwaitBackup(shards, then)), _) if self.backups.is_followed => {
                let (markers, now_ms) = (self.backups.markers, self.now.steady_ms);
                return self.awaiting_backup.wait(Paused { owner, then }, shards, markers, now_ms);
            }
            (Ok(Plan::AwaitBackup(_, then)), _) => {
                return self.run_plan(owner, then(BackedUp::Unfollowed));
            }
            (Ok(Plan::AwaitRound(then)), _) => {
                let waiter = AfterRound::Plan(owner, then);
                return self.rounds.join(waiter, self.now.steady_ms, &self.links);
            }
            (Ok(Plan::Consult(then)), _) => {
                let planned = then(&self.follower, &mut self.stats);
                return self.run_plan(owner, planned);
            }
            (Ok(Plan::Charge(payer, change, then)), _) => {
                let per_s = self.config.limits.account_signatures_per_s;
                if self.allowances.charge(payer, change, self.now.steady_ms, per_s) {
                    return self.run_plan(owner, then());
                }
                Err(unavailable(Outage::RateLimited))
            }
            (Ok(Plan::Answer(answer)), _) => Ok(answer),
            (Err(failure), _) | (_, Err(failure)) => Err(failure),
        };
        match owner {
            Owner::Call(caller) => self.answer(caller, result),
            Owner::Nobody => {}
            Owner::Reconciling(errand) => {
                self.reconciling.ended(errand, self.now.steady_ms);
            }
            Owner::Outbox(debt) => self.outbox.ended(debt, result.is_ok()),
        }
    }

    pub(crate) fn resume_backed_up(&mut self) {
        for (Paused { owner, then }, verdict) in self.awaiting_backup.take_ended(self.now.steady_ms)
        {
            self.run_plan(owner, then(verdict));
        }
    }

    pub(crate) fn resume_confirmed(&mut self) {
        while let Some((waiters, leaders)) =
            self.rounds.next_ended(self.now.steady_ms, &self.host, &self.links)
        {
            for waiter in waiters {
                match waiter {
                    AfterRound::Plan(owner, then) => self.run_plan(owner, then(leaders.clone())),
                    AfterRound::Question(question) => {
                        let (query, waiter) = *question;
                        let step = leaders.ask(query, Freshness::BestEffort);
                        self.route(step.task(leaders.shards()), waiter);
                    }
                }
            }
        }
    }

    pub(crate) fn run_unowned(&mut self, planned: Planned) {
        self.run_plan(Owner::Nobody, planned);
    }

    fn step_done(&mut self, plan: u64, step: usize, result: StepResult) {
        let Some(running) = self.plans.get_mut(&plan) else { return };
        running.results[step] = Some(result);
        running.missing -= 1;
        if running.missing == 0
            && let Some(Running { owner, results, then, .. }) = self.plans.remove(&plan)
        {
            self.run_plan(owner, then(results.into_iter().flatten().collect()));
        }
    }

    pub(crate) fn carry_standings(&mut self) {
        for (debt, tell, told) in self.outbox.take(self.config.me, &mut self.host) {
            self.run_plan(Owner::Outbox(debt), Step::Do(tell).then(|_| Step::Do(told).last()));
        }
    }
}
