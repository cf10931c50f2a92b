//! A call's way through its gateway: admitted, checked against its session, started, answered.

mod catch_up;
mod costly;
mod finish;
mod journals;
mod limits;
mod meter;
mod plans;
mod renewals;
mod returns;
mod sign_in;
mod start;
#[cfg(test)]
mod tests;

use lanternpost_store::{Placed, Query};
use lanternpost_wire::{
    Answer, Checkpoint, Denial, Failure, FromNode, Outage, Request, Role, encode,
};

pub(crate) use self::{
    catch_up::CatchUp,
    costly::CostlyCalls,
    journals::Journals,
    meter::Meter,
    plans::{AfterReadIndexBatch, Plans},
    renewals::Renewals,
};
use crate::{
    ConnId,
    gateway::{
        Checked, Context, Gateway, Leaders,
        admission::Turn,
        plan::{is_cursor_in_inbox, is_in_inbox},
        sessions::{Check, ShardSet},
    },
    outage::unavailable,
    shard_task::ShardTaskId,
};

/// How much of one connection's calls may wait for a check on its session.
pub(crate) const WAITING_BYTES: u64 = 16 << 20;

/// A call that is owed an answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    conn: ConnId,
    id: u64,
    bill: Option<meter::Bill>,
    cost: Option<costly::Cost>,
    turn: Option<Turn>,
}

impl Caller {
    fn of(conn: ConnId, call: &Checked) -> Self {
        Self { conn, id: call.id, bill: None, cost: None, turn: None }
    }
}

/// Who waits for a shard's work.
#[derive(Debug)]
pub(crate) enum Waiter {
    /// The result is the call's answer.
    Call(Caller),
    Plan {
        plan: u64,
        step: usize,
    },
    SignIn {
        caller: Caller,
        nodes_version: u64,
        /// The ReadIndex batch that it has waited for, if its first question may share that.
        batch: Option<Box<Leaders>>,
    },
    /// Everyone who has asked for this page of an account's facts.
    Journal(journals::PageId),
    Check(Check),
    /// The meter.
    Report(meter::Report),
}

/// A sign-in whose role has yet to be asked for.
pub(crate) struct Arrival {
    caller: Caller,
    query: Query,
    nodes_version: u64,
    shards: u16,
    /// It is on a standby and ahead of its turn, so a message may be waiting for it.
    is_hurried: bool,
}

impl Arrival {
    fn into_question(self, batch: Option<Leaders>) -> (Query, Waiter) {
        let Self { caller, query, nodes_version, .. } = self;
        (query, Waiter::SignIn { caller, nodes_version, batch: batch.map(Box::new) })
    }
}

impl From<Check> for Waiter {
    fn from(check: Check) -> Self {
        Self::Check(check)
    }
}

/// What becomes of a call that takes turns with others.
#[expect(
    clippy::large_enum_variant,
    reason = "it is only returned, and a box would cost each call an allocation"
)]
enum Verdict {
    Start(Caller, Checked),
    Refuse(Caller, Outage),
    Wait,
}

/// Who waits for a plan.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Owner {
    Call(Caller),
    ShardTask(ShardTaskId),
    /// The plan passes its result on by itself.
    Nobody,
}

/// Calls of one kind start in the order that they came.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Needs nothing of the session.
    Open,
    /// Changes who the session is.
    Session,
    /// Adds to a conversation, which checks the device itself.
    Write,
    Other,
}

fn kind(call: &Checked) -> Kind {
    match &call.request {
        Err(_) | Ok(Request::Ping) => Kind::Open,
        Ok(Request::SignIn(_) | Request::SignInStandby(_)) => Kind::Session,
        Ok(Request::Append(_) | Request::ChangeGroup { .. } | Request::CancelAttempts { .. }) => {
            Kind::Write
        }
        Ok(_) => Kind::Other,
    }
}

impl Gateway {
    pub(crate) fn admit(&mut self, cx: &mut Context, conn: ConnId, mut call: Checked) {
        if let Ok(Request::Standby(watched)) = call.request {
            // It is never refused for load, which would only cost another handshake.
            return self.notices.stand_by(cx, &mut self.sessions, conn, call.id, watched);
        }
        if let Ok(Request::TakeOver) = call.request {
            // Nor is this, which spares a sign-in. The list says whether it would have come unasked.
            self.notices.advise(cx, &mut self.sessions, conn);
            self.pushes.takeovers.begin(cx, &mut self.sessions, &mut self.router, conn);
            cx.stats.calls += 1;
            return cx
                .send(conn, encode(&FromNode::Answer { id: call.id, result: Ok(Answer::Done) }));
        }
        let Some(session) = self.sessions.get_mut(conn) else { return };
        if let Ok(Request::Pulses(is_on)) = call.request {
            // A device takes their lack for a silent line, so this holds even if the call is refused.
            self.pulses.set(conn, is_on && session.user.is_some());
        }
        cx.stats.calls += 1;
        session.open_calls += 1;
        session.last_call_ms = cx.now_ms;
        session.received.note_call(&call, cx.now_ms);
        limits::judge_urgency(cx.now_ms, &mut self.reserve, session, &mut call);
        if !matches!(call.request, Ok(Request::Ping)) {
            self.notices.warn_caller(cx, &mut self.sessions, conn);
        }
        let open = (&self.router, self.unrouted());
        if let Err(why) = limits::within_limits(cx, &mut self.sessions, open, conn, &call) {
            let failure = match why {
                Outage::Overloaded => Failure::Unavailable {
                    why,
                    retry_ms: self.spacing.next_wait_ms(cx.now_ms) as u32,
                },
                _ => unavailable(why),
            };
            return self.answer(cx, Caller::of(conn, &call), Err(failure));
        }
        self.offer(cx, conn, call);
    }

    /// How many calls wait for a ReadIndex batch, or are about to.
    pub(super) fn unrouted(&self) -> usize {
        self.arrivals.len() + self.read_index_batches.waiting()
    }

    pub(crate) fn refuse_as_too_many(&mut self, cx: &mut Context, conn: ConnId, call: &Checked) {
        self.sessions.get_mut(conn).into_iter().for_each(|session| session.open_calls += 1);
        cx.stats.calls += 1;
        self.answer(cx, Caller::of(conn, call), Err(unavailable(Outage::RateLimited)));
    }

    /// Starts the call, unless it must wait for a check on its session, a report or an earlier call.
    fn offer(&mut self, cx: &mut Context, conn: ConnId, call: Checked) {
        let Some(session) = self.sessions.get(conn) else { return };
        let kind = kind(&call);
        let goes_first = |earlier: &Checked| {
            let earlier = self::kind(earlier);
            earlier == kind || earlier == Kind::Session || kind == Kind::Session
        };
        let is_behind = kind != Kind::Open && session.waiting.iter().any(goes_first);
        let Self { sessions, router, meter, .. } = self;
        let ready = kind == Kind::Open
            || (!is_behind
                && limits::session_allows(cx, sessions, router, conn, kind, &call)
                && !meter.outruns_reports(sessions, conn, &call));
        let others = router.scheduler.others;
        let verdict = if ready && let Ok(Request::ChangesSince { cursor, backlog }) = &call.request
        {
            self.renewals.note_question(cx.now_ms, sessions, conn);
            let batch = self.plans.shared_batch.as_ref().filter(|it| it.0 == conn);
            let may_pass = backlog.is_some()
                && self.catch_up.is_worth_passing()
                && sessions.would_be_pushed(conn)
                && sessions.user(conn).zip(cx.cluster.shards().ok()).is_some_and(
                    |(user, shards)| {
                        let follower = cx.common.follower();
                        match batch {
                            Some((_, leaders)) => {
                                is_in_inbox((&user.account, cursor), leaders, &follower)
                            }
                            None => {
                                user.shards != ShardSet::ALL
                                    && is_cursor_in_inbox(
                                        user.account.shard(shards),
                                        cursor,
                                        &follower,
                                    )
                            }
                        }
                    },
                );
            self.catch_up.enter(cx, sessions, (others, may_pass), conn, call)
        } else if ready {
            self.costly.enter(cx, (conn, sessions.user(conn).as_deref()), others.pieces, call)
        } else {
            if let Some(session) = sessions.get_mut(conn) {
                session.waiting.push_back(call);
            }
            Verdict::Wait
        };
        match verdict {
            Verdict::Start(caller, call) => self.start(cx, caller, call),
            Verdict::Refuse(caller, why) => self.answer(cx, caller, Err(unavailable(why))),
            Verdict::Wait => {}
        }
    }

    /// Offers a call that there is now room for, if there is one. Its session may have changed.
    fn offer_next(&mut self, cx: &mut Context) -> bool {
        while let Some((_, waiter)) = self.router.scheduler.next_abandoned() {
            if let Waiter::Call(Caller { cost: Some(cost), .. }) = waiter {
                self.costly.end(cost);
            }
        }
        match self.costly.next(cx.now_ms) {
            Some((conn, call, None)) => self.offer(cx, conn, call),
            Some((conn, call, Some(why))) => {
                self.answer(cx, Caller::of(conn, &call), Err(unavailable(why)))
            }
            None => {
                let Some((conn, call)) = self.catch_up.begin_offer(&mut self.sessions) else {
                    return false;
                };
                self.offer(cx, conn, call);
                self.catch_up.end_offer();
            }
        }
        true
    }

    /// Offers the calls that waited, now that a check or a report has ended.
    fn resume(&mut self, cx: &mut Context, conn: ConnId) {
        let waiting =
            self.sessions.get_mut(conn).map(|session| std::mem::take(&mut session.waiting));
        for call in waiting.into_iter().flatten() {
            self.offer(cx, conn, call);
        }
    }

    /// Answers the waiting calls that `hit` picks with `failure`.
    fn fail_waiting(
        &mut self,
        cx: &mut Context,
        conn: ConnId,
        failure: &Failure,
        hit: impl Fn(&Checked) -> bool,
    ) {
        let Some(session) = self.sessions.get_mut(conn) else { return };
        let (failed, kept): (Vec<_>, Vec<_>) = session.waiting.drain(..).partition(hit);
        session.waiting = kept.into();
        for call in failed {
            self.answer(cx, Caller::of(conn, &call), Err(failure.clone()));
        }
    }

    fn answer(&mut self, cx: &mut Context, caller: Caller, mut result: Result<Answer, Failure>) {
        if let Ok(Answer::Pending(pending)) = &mut result {
            for held in &mut pending.ballots {
                held.receipt = crate::gateway::receipt::for_ballot(&cx.config.receipt_key, held);
            }
        }
        if let Some(bill) = caller.bill {
            self.meter.settle_bill(cx, &mut self.sessions, &mut self.router, bill, &result);
        }
        match &result {
            Ok(Answer::Saved(saved)) => {
                cx.stats.saved += 1;
                self.pushes
                    .note_answer(Checkpoint { seq: saved.seq, hash: saved.hash }, caller.conn);
            }
            Ok(Answer::Stale(_)) => cx.stats.stale += 1,
            Ok(_) => {}
            Err(Failure::Denied(_)) => cx.stats.denied += 1,
            Err(Failure::Unavailable { why: Outage::AccountInQuarantine, .. }) => {
                self.sessions.check_quarantine(cx, &mut self.router, caller.conn)
            }
            Err(Failure::Unavailable { .. }) => cx.stats.unavailable += 1,
            Err(Failure::Unknown | Failure::Unwritten(_)) => cx.stats.unknown += 1,
        }
        self.answer_with_frame(cx, caller, encode(&FromNode::Answer { id: caller.id, result }));
    }

    fn answer_with_frame(&mut self, cx: &mut Context, caller: Caller, frame: bytes::Bytes) {
        if self.end_call(cx, caller) {
            cx.send(caller.conn, frame);
        }
    }

    /// Says whether its connection is still there to be answered.
    fn end_call(&mut self, cx: &Context, Caller { conn, cost, turn, .. }: Caller) -> bool {
        if let Some(cost) = cost {
            self.costly.end(cost);
        }
        if let Some(turn) = turn {
            self.catch_up.end(turn, cx.now_ms);
        }
        self.sessions.get_mut(conn).map(|session| session.open_calls -= 1).is_some()
    }
}

/// Why a key with this role may not make a call.
fn not_allowed(role: Option<Role>) -> Failure {
    Failure::Denied(match role {
        Some(Role::Out) => Denial::Removed,
        Some(Role::Barred { .. }) => Denial::Barred,
        _ => Denial::NotSignedIn,
    })
}
