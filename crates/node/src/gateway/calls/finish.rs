//! Takes the results of shards' work to whoever waits for them.

use lanternpost_store::Outcome;
use lanternpost_wire::{Answer, Denial, EncodedFacts, Failure};

use super::{AfterReadIndexBatch, Caller, Owner, Waiter, plans::Reply};
use crate::gateway::{
    Context, Gateway, Leaders,
    plan::{Plan, Planned, StepResult, unexpected},
    router::{Freshness, Got},
    sessions::Check,
};

impl Gateway {
    /// Passes on all results that have come, and starts the calls that they make room for.
    pub(crate) fn finish_done(&mut self, cx: &mut Context) {
        loop {
            let Some((waiter, got)) = self.router.next_done() else {
                if self.offer_next(cx) || self.ask_roles(cx) {
                    continue;
                }
                return;
            };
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
                Waiter::Journal(page) => self.journal_fetched(cx, page, result, current),
                Waiter::Check(Check::MayRead(question)) => {
                    self.sessions.reader_judged(cx, question, result)
                }
                Waiter::Report(report) => {
                    let Self { meter, sessions, router, .. } = self;
                    for account in meter.reported(cx, sessions, router, report, result) {
                        self.sessions
                            .conns_of(&account)
                            .into_iter()
                            .for_each(|conn| self.resume(cx, conn));
                    }
                }
                Waiter::Plan { plan, step } => self.step_done(cx, plan, step, result),
                Waiter::SignIn { caller, nodes_version, batch } => {
                    self.signed_in(cx, caller, (nodes_version, batch), result, current)
                }
                Waiter::Check(Check::Role { conn, whose }) => {
                    self.role_checked(cx, conn, whose, result, current)
                }
                Waiter::Check(Check::Epoch { conn, whose, epoch }) => {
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
            self.sessions.check_role(cx, &mut self.router, caller.conn);
        }
    }

    fn answer_with_facts(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        page: &EncodedFacts,
        current: bool,
    ) {
        let own = self.sessions.user(caller.conn).map(|user| user.account);
        let receipts = crate::gateway::receipt::for_page(&cx.config.receipt_key, page, own);
        self.answer_with_frame(cx, caller, page.frame(caller.id, receipts, current));
    }

    pub(crate) fn run_plan(&mut self, cx: &mut Context, owner: Owner, planned: Planned) {
        // A plan that only reads stops once its device has gone.
        let is_abandoned = matches!(owner, Owner::Call(Caller { conn, turn: Some(_), .. })
            if self.sessions.get(conn).is_none());
        let planned = match planned {
            _ if is_abandoned => Ok(Plan::Answer(Answer::Done)),
            Ok(Plan::AwaitReadIndexBatch(.., then))
                if let Owner::Call(Caller { conn, .. }) = owner
                    && let Some((_, leaders)) =
                        self.plans.shared_batch.take_if(|it| it.0 == conn) =>
            {
                return self.run_plan(cx, owner, then(*leaders));
            }
            Ok(Plan::Consult(then)) => {
                let is_pushed = matches!(owner, Owner::Call(Caller { conn, .. }) if self.sessions.would_be_pushed(conn));
                let inbox = is_pushed.then_some(&mut self.inbox);
                then(crate::gateway::plan::Records {
                    follower: &cx.common.follower(),
                    inbox,
                    stats: cx.stats,
                })
            }
            planned => planned,
        };
        match self.plans.run(cx, &mut self.router, &mut self.read_index_batches, owner, planned) {
            Some((caller, Reply::Result(result))) => self.answer(cx, caller, result),
            Some((caller, Reply::Frame(frame))) => self.answer_with_frame(cx, caller, frame),
            None => {}
        }
    }

    pub(crate) fn step_done(
        &mut self,
        cx: &mut Context,
        plan: u64,
        step: usize,
        result: StepResult,
    ) {
        if let Some((owner, planned)) = self.plans.step_done(plan, step, result) {
            self.run_plan(cx, owner, planned);
        }
    }

    /// Takes what one lane has found for a `group` of calls.
    pub(crate) fn read_index_batch_ended(&mut self, cx: &mut Context, group: u64, part: &Leaders) {
        let Some((waiters, leaders)) = self.read_index_batches.hear(group, part) else { return };
        for waiter in waiters {
            match waiter {
                AfterReadIndexBatch::Plan(owner, then) => {
                    self.run_plan(cx, owner, then(leaders.clone()))
                }
                AfterReadIndexBatch::SignIn { arrival, is_return } => {
                    let (query, waiter) = arrival.into_question(is_return.then(|| leaders.clone()));
                    let step = leaders.ask(query, Freshness::BestEffort);
                    self.router.route(cx, step.task(leaders.shards()), waiter);
                }
            }
        }
    }
}
