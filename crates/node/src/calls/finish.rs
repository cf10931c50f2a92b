//! Takes the results of shards' work to whoever waits for them.

use lanternpost_store::Outcome;
use lanternpost_wire::{Answer, Denial, Failure};

use super::{Caller, Owner, Waiter};
use crate::{
    Node,
    plan::{Plan, Planned, Step, StepResult, Then, unexpected},
    router::Got,
};

/// A plan whose steps are being taken.
pub(crate) struct Running {
    owner: Owner,
    results: Vec<Option<StepResult>>,
    missing: usize,
    then: Then,
}

impl Node {
    pub(crate) fn finish_done(&mut self) {
        self.hand_out();
        while self.start_page() {
            self.hand_out();
        }
    }

    fn hand_out(&mut self) {
        while let Some((waiter, got)) = self.router.next_done() {
            if let Waiter::Page(_, turn) = waiter {
                let bytes = if let Ok(Got::Frame(frame)) = &got { frame.len() } else { 0 };
                self.pages.ended(self.now.steady_ms, turn, bytes);
            }
            let (result, current) = match (got, &waiter) {
                (Ok(Got::Frame(frame)), Waiter::Page(caller, _)) => {
                    self.answer_with_frame(*caller, frame);
                    continue;
                }
                (Ok(Got::Frame(_)), _) => (unexpected(), false),
                (Ok(Got::Outcome { outcome, current }), _) => (Ok(outcome), current),
                (Err(failure), _) => (Err(failure), false),
            };
            match waiter {
                Waiter::Call(caller) | Waiter::Page(caller, _) => {
                    self.call_done(caller, result, current)
                }
                Waiter::Journal(account) => self.journal_fetched(account, result, current),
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
        let result = result.and_then(|outcome| match outcome {
            Outcome::Answer(Answer::Facts(facts)) => {
                Ok(Answer::Facts(lanternpost_wire::Facts { current, ..facts }))
            }
            Outcome::Answer(answer) => Ok(answer),
            _ => unexpected(),
        });
        let removed = result == Err(Failure::Denied(Denial::Removed));
        self.answer(caller, result);
        if removed {
            self.check_role(caller.conn);
        }
    }

    pub(super) fn run_plan(&mut self, owner: Owner, planned: Planned) {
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
            (Ok(Plan::Answer(answer)), _) => Ok(answer),
            (Err(failure), _) | (_, Err(failure)) => Err(failure),
        };
        match owner {
            Owner::Call(caller) => self.answer(caller, result),
            Owner::Outbox(debt) => self.outbox.ended(debt, result.is_ok()),
        }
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
