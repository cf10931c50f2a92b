//! Learns from an account's shard what a session's key may do, and keeps that true.

use lanternpost_identity::{AccountId, DeviceId, EpochId};
use lanternpost_replica::Liveness;
use lanternpost_store::{self as store, Outcome, Placed, Query};
use lanternpost_wire::{Answer, Denial, Failure, Notice, Outage, Request, Role, SignIn, Welcome};

use super::{AfterReadIndexBatch, Caller, Kind, Owner, Waiter, Whose, kind};
use crate::{
    ConnId, Output,
    gateway::{
        Checked, Context, Gateway,
        addresses::Addresses,
        plan::{Step, StepResult, unexpected},
        router::Freshness,
        sessions::{Trust, User},
    },
    outage::unavailable,
};

/// How many epochs a session remembers being a member at.
const EPOCHS_KEPT: usize = 4;
/// How many doubted roles are asked for on one sweep, so that the questions are spread out.
const CHECKS_PER_SWEEP: usize = 500;

fn session(result: StepResult) -> Result<store::Session, Failure> {
    match result? {
        Outcome::Session(session) => Ok(session),
        _ => unexpected(),
    }
}

impl Gateway {
    pub(super) fn sign_in(&mut self, cx: &mut Context, caller: Caller, proof: SignIn, shards: u16) {
        let SignIn { account, key, nodes_version, background, .. } = proof;
        let user = User {
            account,
            key,
            signing_in: true,
            role: None,
            voucher: 0,
            facts: 0,
            trust: Trust::Asking,
            quarantine: None,
            owes_check_in: false,
            is_overtaken: false,
            has_missed: false,
            epochs: Vec::new(),
            checking_epoch: false,
            expects_pushes: false,
            is_in_line: false,
            is_foreground: false,
            watched_chats: Vec::new(),
            leased_shard: None,
            home: None,
        };
        self.sessions.by_conn.entry(caller.conn).and_modify(|session| session.watches = None);
        self.advise(cx, caller.conn);
        self.withheld.forget(caller.conn);
        self.set_foreground(cx, caller.conn, false);
        // Presence goes first, so that a removal after the answer is pushed here.
        self.sessions.set_user(caller.conn, Some(user), cx.links);
        self.set_foreground(cx, caller.conn, background != Some(true));
        let query = Query::SignIn { account, key };
        let waiter = Waiter::SignIn { caller, nodes_version };
        // A barrier takes fewer packets than a ReadIndex batch, unless the ReadIndex batch is going anyway.
        if self.read_index_batches.is_busy {
            let question = AfterReadIndexBatch::Question(Box::new((query, waiter)));
            self.read_index_batches.join(question);
        } else {
            self.route(cx, Step::Ask(query, Freshness::BestEffort).task(shards), waiter);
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
        match session(result)
            .and_then(|session| self.welcome(cx, conn, &session, nodes_version, current))
        {
            Ok(welcome) => {
                self.sessions.user(conn).into_iter().for_each(|user| user.home = welcome.home);
                self.answer(cx, caller, Ok(Answer::Welcome(welcome)));
                self.tell_if_overtaken(cx, conn);
                self.close_surplus(cx, conn);
                self.charge_waiting_guest(cx, conn);
                self.resume_as_checked(cx, conn, current);
            }
            Err(failure) => {
                self.set_foreground(cx, conn, false);
                self.sessions.set_user(conn, None, cx.links);
                self.answer(cx, caller, Err(failure.clone()));
                if !matches!(failure, Failure::Denied(_)) {
                    self.fail_waiting(cx, conn, &failure, |call| kind(call) != Kind::Session);
                }
                self.charge_waiting_guest(cx, conn);
                self.resume(cx, conn);
            }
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
        (user.signing_in, user.voucher) = (false, session.index);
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
        self.learn_quota(cx, &account, *session.quota);

        let map = cx.cluster.map().ok_or(unavailable(Outage::NoMajority))?;
        let Addresses { version, nodes, .. } = &self.addresses;
        Ok(Welcome {
            active: cx.cluster.active_version(),
            role,
            current,
            node: self.config.me,
            home: cx.cluster.leader(account.shard(map.placement.len() as u16)),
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

    /// A quarantine may have ended, since time alone can end it.
    pub(crate) fn check_quarantine(&mut self, cx: &mut Context, conn: ConnId) {
        if self.sessions.user(conn).is_some_and(|user| user.quarantine.is_some()) {
            self.check_role(cx, conn);
        }
    }

    fn tell_if_overtaken(&mut self, cx: &mut Context, conn: ConnId) {
        if let Some(&mut User { facts, .. }) =
            self.sessions.user(conn).filter(|user| user.is_overtaken && user.is_holder())
        {
            self.notify(cx, conn, Notice::Account { facts });
        }
    }

    /// Closes the oldest connections of this one's key. Refusing the newest instead would let dead
    /// connections lock a device out.
    fn close_surplus(&mut self, cx: &mut Context, conn: ConnId) {
        let Some(&mut User { account, key, .. }) = self.sessions.user(conn) else { return };
        let same_key: Vec<_> = self
            .sessions
            .of(&account)
            .filter(|(_, user)| user.key == key)
            .map(|(conn, _)| conn)
            .collect();
        let surplus = same_key.len().saturating_sub(self.config.limits.connections_per_key);
        for old in same_key.into_iter().filter(|&old| old != conn).take(surplus) {
            self.notify(cx, old, Notice::Closing(unavailable(Outage::TooManyConnections)));
            cx.outputs.push_back(Output::Close(old));
            self.disconnected(cx, old);
        }
    }

    /// Ends the connections of an account that has been closed. Its devices hear why when they sign in.
    pub(crate) fn shut_out(&mut self, cx: &mut Context, account: &AccountId) {
        for conn in Vec::from_iter(self.sessions.of(account).map(|(conn, _)| conn)) {
            self.notify(cx, conn, Notice::Closing(Denial::Closed.into()));
            cx.outputs.push_back(Output::Close(conn));
            self.disconnected(cx, conn);
        }
    }

    /// Lets the waiting calls go on the answer just had, which lasts only if it was current, and
    /// nothing has been missed since it was asked for.
    fn resume_as_checked(&mut self, cx: &mut Context, conn: ConnId, current: bool) {
        let Some(user) = self.sessions.user(conn) else { return };
        user.trust = Trust::Watched;
        let has_missed = std::mem::take(&mut user.has_missed);
        if has_missed {
            self.resyncs.insert(conn);
        }
        let lasts = current && !has_missed;
        if lasts {
            self.release_withheld(cx, conn);
        }
        self.resume(cx, conn);
        if let Some(user) =
            self.sessions.user(conn).filter(|user| !lasts && user.trust == Trust::Watched)
        {
            user.trust = Trust::Lapsed;
            self.doubted.insert(conn);
        }
    }

    /// Asks again for the roles that no current answer has vouched for, once their shards have
    /// leaders. A removed device that makes no calls would otherwise keep its pushes.
    pub(crate) fn check_doubted(&mut self, cx: &mut Context) {
        let Ok(shards) = cx.cluster.shards() else { return };
        let (cluster, sessions) = (cx.cluster, &mut self.sessions);
        let is_due = |conn: &ConnId| {
            sessions.user(*conn).is_none_or(|user| {
                let leader = cluster.leader(user.account.shard(shards));
                leader
                    .is_some_and(|it| it == self.config.me || cluster.liveness(it) == Liveness::Up)
            })
        };
        let due: Vec<_> = self.doubted.extract_if(.., is_due).take(CHECKS_PER_SWEEP).collect();
        for conn in due {
            if self.sessions.user(conn).is_some_and(|user| user.trust == Trust::Lapsed) {
                self.check_role(cx, conn);
            } else {
                self.check_quarantine(cx, conn);
            }
        }
    }

    pub(crate) fn check_role(&mut self, cx: &mut Context, conn: ConnId) {
        let Ok(shards) = cx.cluster.shards() else { return };
        let Some(user) = self.sessions.user(conn) else { return };
        if user.role != Some(Role::Out)
            && std::mem::replace(&mut user.trust, Trust::Asking) != Trust::Asking
        {
            let (account, key) = (user.account, user.key);
            let step = Step::Ask(Query::SignIn { account, key }, Freshness::BestEffort);
            self.route(cx, step.task(shards), Waiter::Role { conn, whose: (account, key) });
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
            .filter(|user| (user.account, user.key) == whose && !user.signing_in)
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
                    self.put_out(cx, conn);
                } else if user.role != Some(session.role) {
                    let by = if let Role::Barred { by } = session.role { Some(by) } else { None };
                    self.change_bar(cx, conn, by);
                } else if was != quarantine
                    || is_called
                    || session.removing && self.common.follower().has_jumped()
                {
                    // Only a sign-in tells a device of those, or of a removal that has been opened again.
                    self.notify(cx, conn, Notice::Role);
                } else if !current || session.proposals > 0 {
                    // Their own notices may be among those that were missed, and a replica that
                    // may be behind can't say that there are none.
                    self.notify(cx, conn, Notice::Account { facts: session.facts });
                }
                self.learn_quota(cx, &whose.0, *session.quota);
                self.resume_as_checked(cx, conn, current);
            }
            Err(Failure::Denied(Denial::Closed)) => self.shut_out(cx, &whose.0),
            Err(failure) => {
                user.trust = Trust::Lapsed;
                if !matches!(failure, Failure::Denied(_)) {
                    self.doubted.insert(conn);
                }
                self.fail_waiting(cx, conn, &failure, |call| kind(call) == Kind::Other);
                self.resume(cx, conn);
            }
        }
    }

    pub(super) fn check_epoch(&mut self, cx: &mut Context, conn: ConnId, epoch: EpochId) {
        let Ok(shards) = cx.cluster.shards() else { return };
        let Some(user) = self.sessions.user(conn) else { return };
        if !std::mem::replace(&mut user.checking_epoch, true) {
            let (account, key) = (user.account, user.key);
            let step = Step::Ask(
                Query::MemberAt { account, device: DeviceId(key.0), epoch },
                Freshness::Any,
            );
            self.route(cx, step.task(shards), Waiter::Epoch { conn, whose: (account, key), epoch });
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
        user.checking_epoch = false;
        match result {
            Ok(_) => {
                if user.epochs.len() == EPOCHS_KEPT {
                    user.epochs.remove(0);
                }
                user.epochs.push(epoch);
            }
            Err(failure) => {
                let names_it = |call: &Checked| matches!(&call.request, Ok(Request::Append(append) | Request::ChangeGroup { append, .. }) if append.entry.epoch == epoch);
                self.fail_waiting(cx, conn, &failure, names_it);
            }
        }
        self.resume(cx, conn);
    }
}
