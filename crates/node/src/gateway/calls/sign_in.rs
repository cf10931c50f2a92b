//! Learns from an account's shard what a session's key may do, and lets its calls go on.

use lanternpost_identity::{DeviceId, EpochId};
use lanternpost_store::{self as store, Outcome, Placed, Query};
use lanternpost_wire::{Answer, Denial, Failure, Notice, Outage, Request, Role, SignIn, Welcome};

use super::{AfterReadIndexBatch, Caller, Kind, Owner, Waiter, kind};
use crate::{
    ConnId,
    gateway::{
        Checked, Context, Gateway,
        notices::Addresses,
        plan::{Step, StepResult, unexpected},
        router::Freshness,
        sessions::{SignInStage, Trust, User, Whose},
    },
    outage::unavailable,
};

fn session(result: StepResult) -> Result<store::Session, Failure> {
    match result? {
        Outcome::Session(session) => Ok(session),
        _ => unexpected(),
    }
}

impl Gateway {
    pub(super) fn sign_in(&mut self, cx: &mut Context, caller: Caller, proof: SignIn, shards: u16) {
        let SignIn { account, key, nodes_version, background, .. } = proof;
        let user = User::new(account, key);
        let Self { sessions, watchers, .. } = self;
        self.notices.end_standby(cx, sessions, caller.conn);
        watchers.set_foreground(cx, sessions, caller.conn, false);
        // Presence goes first, so that a removal after the answer is pushed here.
        sessions.set_user(caller.conn, Some(user), cx.links);
        watchers.set_foreground(cx, sessions, caller.conn, background != Some(true));
        let query = Query::SignIn { account, key };
        let waiter = Waiter::SignIn { caller, nodes_version };
        // A barrier takes fewer packets than a ReadIndex batch, unless the ReadIndex batch is going anyway.
        if self.read_index_batches.is_busy {
            let question = AfterReadIndexBatch::Question(Box::new((query, waiter)));
            self.read_index_batches.join(question);
        } else {
            self.router.route(cx, Step::Ask(query, Freshness::BestEffort).task(shards), waiter);
        }
    }

    pub(super) fn signed_in(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        nodes_version: u64,
        result: StepResult,
        current: bool,
    ) {
        let conn = caller.conn;
        let is_overtaken =
            self.sessions.user(conn).is_some_and(|user| user.sign_in == SignInStage::Overtaken);
        let welcome = session(result)
            .and_then(|session| self.welcome(cx, conn, &session, nodes_version, current));
        let is_welcome = welcome.is_ok();
        match welcome {
            Ok(welcome) => {
                self.sessions.user(conn).into_iter().for_each(|user| user.home = welcome.home);
                self.answer(cx, caller, Ok(Answer::Welcome(welcome)));
                if let Some(user) =
                    self.sessions.user(conn).filter(|it| is_overtaken && it.is_holder())
                {
                    cx.notify(conn, Notice::Account { facts: user.facts });
                }
                let surplus = self.sessions.surplus(conn, cx.config.limits.connections_per_key);
                self.close(cx, surplus, Some(unavailable(Outage::TooManyConnections)));
            }
            Err(failure) => {
                self.watchers.set_foreground(cx, &mut self.sessions, conn, false);
                self.sessions.set_user(conn, None, cx.links);
                self.answer(cx, caller, Err(failure.clone()));
                if !matches!(failure, Failure::Denied(_)) {
                    self.fail_waiting(cx, conn, &failure, |call| kind(call) != Kind::Session);
                }
            }
        }
        let session = self.sessions.get_mut(conn);
        let refused = session.map(|it| it.charge_waiting_guest(cx.now_ms, cx.config.limits));
        for call in refused.into_iter().flatten() {
            self.answer(cx, Caller::of(conn, &call), Err(unavailable(Outage::RateLimited)));
        }
        if is_welcome {
            self.resume_as_checked(cx, conn, current);
        } else {
            self.resume(cx, conn);
        }
    }

    fn welcome(
        &mut self,
        cx: &mut Context,
        conn: ConnId,
        session: &store::Session,
        nodes_version: u64,
        current: bool,
    ) -> Result<Welcome, Failure> {
        let user = self.sessions.user(conn).ok_or(Denial::NotSignedIn)?;
        // A removal that was pushed meanwhile is newer than any answer.
        let role = *user.role.get_or_insert(session.role);
        (user.sign_in, user.voucher) = (SignInStage::Answered, session.index);
        user.facts = user.facts.max(session.facts);
        user.epochs.extend(session.epoch);
        user.quarantine = session.attendance.as_ref().and_then(|it| it.quarantine);
        user.owes_check_in = session.attendance.as_ref().is_some_and(|it| it.owes_account);
        let account = user.account;
        if session.is_first == Some(true) {
            let who = store::Caller { account, device: DeviceId(user.key.0) };
            self.run_plan(cx, Owner::Nobody, Step::Do(store::Command::Connected(who)).last());
        }
        self.sessions.announce(&account, cx.links);
        self.meter.learn_quota(cx, &mut self.sessions, &account, *session.quota);

        let map = cx.cluster.map().ok_or(unavailable(Outage::NoMajority))?;
        let Addresses { version, nodes, .. } = self.notices.addresses();
        Ok(Welcome {
            active: cx.cluster.active_version(),
            role,
            current,
            node: cx.config.me,
            home: cx.cluster.leading_node(account.shard(map.placement.len() as u16)),
            era: cx.cluster.era(),
            nodes_version: *version,
            nodes: if *version == nodes_version {
                Default::default()
            } else {
                nodes.clone().into()
            },
            facts: session.facts,
            root: session.root,
            proposals: session.proposals,
            ballots: session.ballots,
            attendance: session.attendance.clone(),
            bare: session.bare.clone(),
            removing: session.removing,
            run: session.run,
            now_ms: cx.cluster.date()?,
            uptime: cx.cluster.uptime(),
        })
    }

    /// Lets the waiting calls go on the answer just had, even if it does not last.
    fn resume_as_checked(&mut self, cx: &mut Context, conn: ConnId, current: bool) {
        let Some(lasts) = self.sessions.trust(cx, conn, current) else { return };
        self.resume(cx, conn);
        if let Some(user) =
            self.sessions.user(conn).filter(|user| !lasts && user.trust == Trust::Watched)
        {
            user.trust = Trust::Lapsed;
            self.sessions.ask_later(conn);
        }
    }

    pub(super) fn role_checked(
        &mut self,
        cx: &mut Context,
        conn: ConnId,
        whose: Whose,
        result: StepResult,
        current: bool,
    ) {
        let Some(user) = self
            .sessions
            .user(conn)
            .filter(|user| (user.account, user.key) == whose && !user.is_signing_in())
        else {
            return;
        };
        match session(result) {
            Ok(session) => {
                user.facts = session.facts;
                let quarantine = session.attendance.as_ref().and_then(|it| it.quarantine);
                let quarantine = quarantine.or(user.quarantine.filter(|_| !current));
                let was = std::mem::replace(&mut user.quarantine, quarantine);
                let owes = session.attendance.as_ref().is_some_and(|it| it.owes_account);
                let is_called = !std::mem::replace(&mut user.owes_check_in, owes) && owes;
                if session.role == Role::Out {
                    self.sessions.put_out(cx, conn);
                } else if user.role != Some(session.role) {
                    let by = if let Role::Barred { by } = session.role { Some(by) } else { None };
                    self.sessions.change_bar(cx, conn, by);
                } else if was != quarantine
                    || is_called
                    || session.removing && cx.common.follower().has_jumped()
                {
                    // Only a sign-in tells a device of those, or of a removal that has been opened again.
                    cx.notify(conn, Notice::Role);
                } else if !current || session.proposals > 0 {
                    // Their own notices may be among those that were missed, and a replica that
                    // may be behind can't say that there are none.
                    cx.notify(conn, Notice::Account { facts: session.facts });
                }
                self.meter.learn_quota(cx, &mut self.sessions, &whose.0, *session.quota);
                self.resume_as_checked(cx, conn, current);
            }
            Err(Failure::Denied(Denial::Closed)) => self.shut_out(cx, &whose.0),
            Err(failure) => {
                user.trust = Trust::Lapsed;
                if !matches!(failure, Failure::Denied(_)) {
                    self.sessions.ask_later(conn);
                }
                self.fail_waiting(cx, conn, &failure, |call| kind(call) == Kind::Other);
                self.resume(cx, conn);
            }
        }
    }

    pub(super) fn epoch_checked(
        &mut self,
        cx: &mut Context,
        conn: ConnId,
        whose: Whose,
        epoch: EpochId,
        result: StepResult,
    ) {
        let Some(user) = self.sessions.user(conn).filter(|user| (user.account, user.key) == whose)
        else {
            return;
        };
        user.end_epoch_check(result.is_ok().then_some(epoch));
        if let Err(failure) = result {
            let names_it = |call: &Checked| matches!(&call.request, Ok(Request::Append(append) | Request::ChangeGroup { append, .. }) if append.entry.epoch == epoch);
            self.fail_waiting(cx, conn, &failure, names_it);
        }
        self.resume(cx, conn);
    }
}
