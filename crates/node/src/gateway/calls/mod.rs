//! A call's way through its gateway: admitted, checked against its session, started, answered.

mod finish;
mod journals;
mod lanes;
mod meter;
mod returns;
mod sign_in;
mod signals;
mod start;
#[cfg(test)]
mod tests;
mod withhold;

pub(crate) use finish::{AfterReadIndexBatch, AwaitingBackup, Running};
pub(crate) use journals::Journals;
pub(crate) use lanes::Lanes;
use lanternpost_crypto::PublicKey;
use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::{
    Answer, Checkpoint, Denial, Failure, FromNode, Outage, Request, Role, encode,
    limits::MAX_CALLS_IN_FLIGHT,
};
pub(crate) use meter::Meter;
pub(crate) use returns::Returns;
pub(crate) use signals::SignalBatches;
pub(crate) use withhold::Withheld;

use crate::{
    ConnId, Output,
    errand::ErrandId,
    gateway::{
        Checked, Context, Gateway,
        admission::{Class, Turn},
        sessions::{Session, Trust},
    },
    outage::unavailable,
};

/// How much of one connection's calls may wait for a check on its session.
pub(crate) const WAITING_BYTES: u64 = 16 << 20;

/// A call that is owed an answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    conn: ConnId,
    id: u64,
    bill: Option<meter::Bill>,
    cost: Option<lanes::Cost>,
    turn: Option<Turn>,
}

impl Caller {
    fn of(conn: ConnId, call: &Checked) -> Self {
        Self { conn, id: call.id, bill: None, cost: None, turn: None }
    }
}

/// Whom a check is about. One key can be in two accounts, and a connection can sign in again.
type Whose = (AccountId, PublicKey);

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
    },
    /// Everyone who has asked for this account's first facts.
    Journal(AccountId),
    /// A lapsed session's role.
    Role {
        conn: ConnId,
        whose: Whose,
    },
    /// Whether a session's device is a member at an epoch.
    Epoch {
        conn: ConnId,
        whose: Whose,
        epoch: EpochId,
    },
    /// Pushes that are kept from a doubted session.
    MayRead(withhold::Question),
    /// The meter.
    Report(meter::Report),
}

/// Who waits for a plan.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Owner {
    Call(Caller),
    Errand(ErrandId),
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
        Ok(Request::SignIn(_)) => Kind::Session,
        Ok(Request::Append(_) | Request::ChangeGroup { .. } | Request::CancelAttempts { .. }) => {
            Kind::Write
        }
        Ok(_) => Kind::Other,
    }
}

impl Gateway {
    pub(crate) fn admit(&mut self, cx: &mut Context, conn: ConnId, call: Checked) {
        let Some(session) = self.sessions.by_conn.get_mut(&conn) else { return };
        self.stats.calls += 1;
        session.open_calls += 1;
        session.last_call_ms = cx.now_ms;
        session.received.note_call(&call, cx.now_ms);
        if let Err(why) = self.within_limits(cx, conn, &call) {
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

    pub(crate) fn refuse_as_too_many(&mut self, cx: &mut Context, conn: ConnId, call: &Checked) {
        self.sessions.by_conn.entry(conn).and_modify(|session| session.open_calls += 1);
        self.stats.calls += 1;
        self.answer(cx, Caller::of(conn, call), Err(unavailable(Outage::RateLimited)));
    }

    /// Starts the call, unless it must wait for a check on its session, a report or an earlier call.
    fn offer(&mut self, cx: &mut Context, conn: ConnId, call: Checked) {
        let Some(session) = self.sessions.by_conn.get(&conn) else { return };
        let kind = kind(&call);
        let goes_first = |earlier: &Checked| {
            let earlier = self::kind(earlier);
            earlier == kind || earlier == Kind::Session || kind == Kind::Session
        };
        let ready = kind == Kind::Open
            || (!session.waiting.iter().any(goes_first)
                && self.session_allows(cx, conn, kind, &call)
                && !self.outruns_reports(conn, &call));
        if ready && matches!(call.request, Ok(Request::ChangesSince { .. })) {
            self.start_return(cx, conn, call);
        } else if ready {
            self.start_in_turn(cx, conn, call);
        } else if let Some(session) = self.sessions.by_conn.get_mut(&conn) {
            session.waiting.push_back(call);
        }
    }

    /// If the session needs a check first, starts it.
    fn session_allows(
        &mut self,
        cx: &mut Context,
        conn: ConnId,
        kind: Kind,
        call: &Checked,
    ) -> bool {
        let Some(user) = self.sessions.user(conn) else { return true };
        match (user.role, &call.request) {
            _ if user.signing_in => false,
            (Some(Role::Out), _) => true,
            (
                Some(Role::Member),
                Ok(Request::Append(append) | Request::ChangeGroup { append, .. }),
            ) => {
                let epoch = append.entry.epoch;
                let known = user.epochs.contains(&epoch);
                if !known {
                    self.check_epoch(cx, conn, epoch);
                }
                known
            }
            _ if kind != Kind::Other || user.trust == Trust::Watched => true,
            _ => {
                self.check_role(cx, conn);
                false
            }
        }
    }

    /// Offers the calls that waited, now that a check or a report has ended.
    fn resume(&mut self, cx: &mut Context, conn: ConnId) {
        let waiting = self
            .sessions
            .by_conn
            .get_mut(&conn)
            .map(|session| std::mem::take(&mut session.waiting));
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
        let Some(session) = self.sessions.by_conn.get_mut(&conn) else { return };
        let (failed, kept): (Vec<_>, Vec<_>) = session.waiting.drain(..).partition(hit);
        session.waiting = kept.into();
        for call in failed {
            self.answer(cx, Caller::of(conn, &call), Err(failure.clone()));
        }
    }

    /// Holds the calls behind a sign-in to a guest's rate, if it has given the session no better one.
    fn charge_waiting_guest(&mut self, cx: &mut Context, conn: ConnId) {
        let (limits, now_ms) = (self.config.limits, cx.now_ms);
        let Some(Session { user, waiting, guest_rate, .. }) = self.sessions.by_conn.get_mut(&conn)
        else {
            return;
        };
        if user.as_ref().is_none_or(|user| user.is_shut_out()) {
            let fits = |_: &_| guest_rate.take(now_ms, limits.guest_calls_per_s, limits.burst_s);
            let taken = (0..waiting.len()).take_while(fits).count();
            for call in waiting.split_off(taken) {
                self.answer(cx, Caller::of(conn, &call), Err(unavailable(Outage::RateLimited)));
            }
        }
    }

    /// Whether a message would be refused for load, so that its signature need not be checked.
    pub fn is_full(&self) -> bool {
        self.router.scheduler.is_full()
    }

    fn within_limits(&mut self, cx: &Context, conn: ConnId, call: &Checked) -> Result<(), Outage> {
        let (limits, scheduler) = (self.config.limits, &self.router.scheduler);
        let Some(Session { user, open_calls, guest_rate, waiting, .. }) =
            self.sessions.by_conn.get_mut(&conn)
        else {
            return Ok(());
        };
        if *open_calls > MAX_CALLS_IN_FLIGHT {
            return Err(Outage::RateLimited);
        }
        let waiting_bytes = waiting.iter().map(|call| call.bytes).sum::<u64>();
        if waiting_bytes >= WAITING_BYTES && kind(call) != Kind::Open {
            return Err(Outage::RateLimited);
        }
        let now_ms = cx.now_ms;
        let signed_in = user.as_ref().filter(|user| !user.is_shut_out());
        let Some(user) = signed_in else {
            let fits = guest_rate.take(now_ms, limits.guest_calls_per_s, limits.burst_s);
            let room = scheduler.open() + scheduler.others.open < limits.open_calls
                && scheduler.admits(Class::SignIn);
            return if !fits {
                Err(Outage::RateLimited)
            } else if room {
                Ok(())
            } else {
                Err(Outage::Overloaded)
            };
        };
        let fits = match &call.request {
            // A thief who uses up the account's rate must not hold up its own removal. Calls that
            // can be large pass only at the connection's own rate, which no one else can use up.
            Ok(
                Request::Submit(_)
                | Request::Resubmit(_)
                | Request::Cast(_)
                | Request::GiveBack(_)
                | Request::ReturnBallots(_),
            ) if guest_rate.take(now_ms, limits.guest_calls_per_s, limits.burst_s) => {
                return Ok(());
            }
            Ok(request) if serves_removal(request, &user.account) => return Ok(()),
            // These wait for their turns.
            Ok(Request::Read(_) | Request::ChangesSince { .. }) => true,
            // These are shed sooner, and in a way that makes no device hold its messages back.
            Ok(Request::Signals(_) | Request::WatchSignals(_)) => true,
            Ok(Request::Append(_)) => scheduler.admits(Class::Write),
            _ => scheduler.admits(Class::Live),
        };
        if !fits
            || self.router.command_bytes() + scheduler.others.command_bytes >= limits.open_bytes
        {
            return Err(Outage::Overloaded);
        }
        // Only a key that the store has vouched for spends the account's rate.
        let local = self.sessions.by_account.get_mut(&user.account).filter(|_| user.role.is_some());
        let fits = local.is_none_or(|local| {
            local.rate.take(now_ms, limits.account_calls_per_s, limits.burst_s)
        });
        if fits { Ok(()) } else { Err(Outage::RateLimited) }
    }

    fn answer(&mut self, cx: &mut Context, caller: Caller, mut result: Result<Answer, Failure>) {
        if let Ok(Answer::Pending(pending)) = &mut result {
            for held in &mut pending.ballots {
                held.receipt = crate::gateway::receipt::for_ballot(&self.config.receipt_key, held);
            }
        }
        if let Some(bill) = caller.bill {
            self.settle_bill(cx, bill, &result);
        }
        match &result {
            Ok(Answer::Saved(saved)) => {
                self.stats.saved += 1;
                self.told.note(Checkpoint { seq: saved.seq, hash: saved.hash }, caller.conn);
            }
            Ok(Answer::Stale(_)) => self.stats.stale += 1,
            Ok(_) => {}
            Err(Failure::Denied(_)) => self.stats.denied += 1,
            Err(Failure::Unavailable { why: Outage::AccountInQuarantine, .. }) => {
                self.check_quarantine(cx, caller.conn)
            }
            Err(Failure::Unavailable { .. }) => self.stats.unavailable += 1,
            Err(Failure::Unknown | Failure::Unwritten(_)) => self.stats.unknown += 1,
        }
        self.answer_with_frame(cx, caller, encode(&FromNode::Answer { id: caller.id, result }));
    }

    fn answer_with_frame(
        &mut self,
        cx: &mut Context,
        Caller { conn, cost, turn, .. }: Caller,
        frame: bytes::Bytes,
    ) {
        if let Some(cost) = cost {
            self.lanes.end(cost);
        }
        if let Some(turn) = turn {
            self.returns.turns.end(turn, cx.now_ms);
        }
        if let Some(session) = self.sessions.by_conn.get_mut(&conn) {
            session.open_calls -= 1;
            cx.outputs.push_back(Output::ToDevice { conn, frame });
        }
    }
}

/// Whether this is one of the small calls that a removal in `own` needs.
fn serves_removal(request: &Request, own: &AccountId) -> bool {
    match request {
        Request::Append(append) => {
            matches!(append.entry.body, lanternpost_wire::Body::ChainEnd { .. })
                && append.hints.is_empty()
        }
        Request::Facts { account, .. } => account == own,
        Request::Ping
        | Request::SignIn(_)
        | Request::Secrets(_)
        | Request::Proposals
        | Request::Pending
        | Request::HoldFacts
        | Request::Removal => true,
        _ => false,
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
