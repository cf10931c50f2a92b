//! Learns from an account's shard what a session's key may do, and keeps that true.

use lanternpost_identity::{AccountId, DeviceId, EpochId};
use lanternpost_replica::Liveness;
use lanternpost_store::{self as store, Outcome, Placed, Query};
use lanternpost_wire::{Answer, Denial, Failure, Notice, Outage, Request, Role, SignIn, Welcome};

use super::{AfterRound, Caller, Kind, Waiter, Whose, kind};
use crate::{
    Checked, ConnId, Node, Output,
    addresses::Addresses,
    plan::{Step, StepResult, unexpected},
    router::{Freshness, unavailable},
    sessions::{Trust, User},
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

impl Node {
    pub(super) fn sign_in(&mut self, caller: Caller, proof: SignIn, shards: u16) {
        let SignIn { account, key, nodes_version, .. } = proof;
        let user = User {
            account,
            key,
            signing_in: true,
            role: None,
            voucher: 0,
            facts: 0,
            trust: Trust::Asking,
            is_overtaken: false,
            has_missed: false,
            epochs: Vec::new(),
            checking_epoch: false,
            expects_pushes: false,
        };
        self.sessions.by_conn.entry(caller.conn).and_modify(|session| session.watches = None);
        self.advise(caller.conn);
        self.withheld.forget(caller.conn);
        // Presence goes first, so that a removal after the answer is pushed here.
        self.sessions.set_user(caller.conn, Some(user), &mut self.links);
        let query = Query::SignIn { account, key };
        let waiter = Waiter::SignIn { caller, nodes_version };
        // A barrier takes fewer packets than a round, unless the round is going anyway.
        if self.rounds.is_busy(self.now.steady_ms) {
            let question = AfterRound::Question(Box::new((query, waiter)));
            self.rounds.join(question, self.now.steady_ms, &self.links);
        } else {
            self.route(Step::Ask(query, Freshness::BestEffort).task(shards), waiter);
        }
    }

    pub(super) fn signed_in(
        &mut self,
        caller: Caller,
        nodes_version: u64,
        result: StepResult,
        current: bool,
    ) {
        let conn = caller.conn;
        match session(result)
            .and_then(|session| self.welcome(conn, &session, nodes_version, current))
        {
            Ok(welcome) => {
                self.answer(caller, Ok(Answer::Welcome(welcome)));
                self.tell_if_overtaken(conn);
                self.close_surplus(conn);
                self.charge_waiting_guest(conn);
                self.resume_as_checked(conn, current);
            }
            Err(failure) => {
                self.sessions.set_user(conn, None, &mut self.links);
                self.answer(caller, Err(failure.clone()));
                if !matches!(failure, Failure::Denied(_)) {
                    self.fail_waiting(conn, &failure, |call| kind(call) != Kind::Session);
                }
                self.charge_waiting_guest(conn);
                self.resume(conn);
            }
        }
    }

    fn welcome(
        &mut self,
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
        let account = user.account;
        self.sessions.announce(&account, &mut self.links);
        self.learn_quota(&account, *session.quota);

        let map = self.host.map().ok_or(unavailable(Outage::NoMajority))?;
        let Addresses { version, nodes, .. } = &self.addresses;
        Ok(Welcome {
            active: self.host.active_version(),
            role,
            current,
            node: self.config.me,
            home: self.host.leader(account.shard(map.placement.len() as u16)),
            era: self.host.era(),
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
            removing: session.removing,
            run: session.run,
            now_ms: self.clocks.date(self.now)?,
        })
    }

    fn tell_if_overtaken(&mut self, conn: ConnId) {
        if let Some(&mut User { facts, .. }) =
            self.sessions.user(conn).filter(|user| user.is_overtaken && user.is_holder())
        {
            self.notify(conn, Notice::Account { facts });
        }
    }

    /// Closes the oldest connections of this one's key. Refusing the newest instead would let dead
    /// connections lock a device out.
    fn close_surplus(&mut self, conn: ConnId) {
        let Some(&mut User { account, key, .. }) = self.sessions.user(conn) else { return };
        let same_key: Vec<_> = self
            .sessions
            .of(&account)
            .filter(|(_, user)| user.key == key)
            .map(|(conn, _)| conn)
            .collect();
        let surplus = same_key.len().saturating_sub(self.config.limits.connections_per_key);
        for old in same_key.into_iter().filter(|&old| old != conn).take(surplus) {
            self.notify(old, Notice::Closing(unavailable(Outage::TooManyConnections)));
            self.outputs.push_back(Output::Close(old));
            self.disconnected(old);
        }
    }

    /// Ends the connections of an account that has been closed. Its devices hear why when they sign in.
    pub(crate) fn shut_out(&mut self, account: &AccountId) {
        for conn in Vec::from_iter(self.sessions.of(account).map(|(conn, _)| conn)) {
            self.notify(conn, Notice::Closing(Denial::Closed.into()));
            self.outputs.push_back(Output::Close(conn));
            self.disconnected(conn);
        }
    }

    /// Lets the waiting calls go on the answer just had, which lasts only if it was current, and
    /// nothing has been missed since it was asked for.
    fn resume_as_checked(&mut self, conn: ConnId, current: bool) {
        let Some(user) = self.sessions.user(conn) else { return };
        user.trust = Trust::Watched;
        let has_missed = std::mem::take(&mut user.has_missed);
        if has_missed {
            self.resyncs.insert(conn);
        }
        let lasts = current && !has_missed;
        if lasts {
            self.release_withheld(conn);
        }
        self.resume(conn);
        if let Some(user) =
            self.sessions.user(conn).filter(|user| !lasts && user.trust == Trust::Watched)
        {
            user.trust = Trust::Lapsed;
            self.doubted.insert(conn);
        }
    }

    /// Asks again for the roles that no current answer has vouched for, once their shards have
    /// leaders. A removed device that makes no calls would otherwise keep its pushes.
    pub(crate) fn check_doubted(&mut self) {
        let Ok(shards) = self.shards() else { return };
        let (host, sessions) = (&self.host, &mut self.sessions);
        let is_due = |conn: &ConnId| {
            sessions.user(*conn).is_none_or(|user| {
                let leader = host.leader(user.account.shard(shards));
                leader.is_some_and(|it| it == self.config.me || host.liveness(it) == Liveness::Up)
            })
        };
        let due: Vec<_> = self.doubted.extract_if(.., is_due).take(CHECKS_PER_SWEEP).collect();
        for conn in due {
            if self.sessions.user(conn).is_some_and(|user| user.trust == Trust::Lapsed) {
                self.check_role(conn);
            }
        }
    }

    pub(crate) fn check_role(&mut self, conn: ConnId) {
        let Ok(shards) = self.shards() else { return };
        let Some(user) = self.sessions.user(conn) else { return };
        if user.role != Some(Role::Out)
            && std::mem::replace(&mut user.trust, Trust::Asking) != Trust::Asking
        {
            let (account, key) = (user.account, user.key);
            let step = Step::Ask(Query::SignIn { account, key }, Freshness::BestEffort);
            self.route(step.task(shards), Waiter::Role { conn, whose: (account, key) });
        }
    }

    pub(super) fn role_checked(
        &mut self,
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
                if session.role == Role::Out {
                    self.put_out(conn);
                } else if user.role != Some(session.role) {
                    let by = if let Role::Barred { by } = session.role { Some(by) } else { None };
                    self.change_bar(conn, by);
                } else if session.removing && self.follower.has_leapt() {
                    // Only a sign-in tells a device of a removal that has been opened again.
                    self.notify(conn, Notice::Role);
                } else if !current || session.proposals > 0 {
                    // Their own notices may be among those that were missed, and a replica that
                    // may be behind can't say that there are none.
                    self.notify(conn, Notice::Account { facts: session.facts });
                }
                self.learn_quota(&whose.0, *session.quota);
                self.resume_as_checked(conn, current);
            }
            Err(Failure::Denied(Denial::Closed)) => self.shut_out(&whose.0),
            Err(failure) => {
                user.trust = Trust::Lapsed;
                if !matches!(failure, Failure::Denied(_)) {
                    self.doubted.insert(conn);
                }
                self.fail_waiting(conn, &failure, |call| kind(call) == Kind::Other);
                self.resume(conn);
            }
        }
    }

    pub(super) fn check_epoch(&mut self, conn: ConnId, epoch: EpochId) {
        let Ok(shards) = self.shards() else { return };
        let Some(user) = self.sessions.user(conn) else { return };
        if !std::mem::replace(&mut user.checking_epoch, true) {
            let (account, key) = (user.account, user.key);
            let step = Step::Ask(
                Query::MemberAt { account, device: DeviceId(key.0), epoch },
                Freshness::Any,
            );
            self.route(step.task(shards), Waiter::Epoch { conn, whose: (account, key), epoch });
        }
    }

    pub(super) fn epoch_checked(
        &mut self,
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
                self.fail_waiting(conn, &failure, names_it);
            }
        }
        self.resume(conn);
    }
}
