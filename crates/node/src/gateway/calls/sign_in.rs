//! Learns from an account's shard what a session's key may do, and lets its calls go on.

use lanternpost_identity::{DeviceId, EpochId};
use lanternpost_replica::Liveness;
use lanternpost_store::{self as store, Outcome, Placed, Query};
use lanternpost_wire::{
    Answer, Denial, Failure, Notice, Outage, Request, Role, SignIn, TAKEOVER_VERSION, Welcome,
};

use super::{Arrival, Caller, Kind, Owner, kind, not_allowed};
use crate::{
    ConnId,
    gateway::{
        Checked, Context, Gateway, Leaders,
        notices::Addresses,
        plan::{Step, StepResult, unexpected},
        presence,
        sessions::{ShardSet, SignInStage, Trust, User, Whose},
    },
    outage::unavailable,
};

/// The devices that lose their standbys with this node dial others within so long for each of its connections.
const SPREAD_MS_EACH: usize = 1;
/// An account's further devices stand by anywhere, so that they can spread out if it gets busy.
const STANDBYS_AT_HOME: usize = 4;

fn session(result: StepResult) -> Result<store::Session, Failure> {
    match result? {
        Outcome::Session(session) => Ok(session),
        _ => unexpected(),
    }
}

impl Gateway {
    pub(super) fn sign_in(&mut self, cx: &mut Context, caller: Caller, proof: SignIn, shards: u16) {
        let SignIn { account, key, nodes_version, background, .. } = proof;
        let Self { sessions, watchers, router, .. } = self;
        let (mut user, mut is_hurried) = (User::new(account, key), false);
        if sessions.get(caller.conn).is_some_and(|it| it.watches.is_some())
            && let Some(standby) = sessions.user(caller.conn)
            && (standby.account, standby.key) == (account, key)
        {
            user = standby.signing_in_again();
            is_hurried = standby.turn_ms.is_none_or(|turn_ms| cx.now_ms < turn_ms);
            self.pushes.takeovers.begin(cx, sessions, router, caller.conn);
        }
        self.notices.end_standby(cx, sessions, caller.conn);
        watchers.set_foreground(cx, sessions, caller.conn, false);
        // Presence goes first, so that a removal after the answer is pushed here.
        sessions.set_user(caller.conn, Some(user), cx.links);
        watchers.set_foreground(cx, sessions, caller.conn, background != Some(true));
        let query = Query::SignIn { account, key, is_check: None };
        self.arrivals.push(Arrival { caller, query, nodes_version, shards, is_hurried });
    }

    pub(super) fn sign_standby_in(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        proof: SignIn,
        shards: u16,
    ) {
        let SignIn { account, key, .. } = proof;
        let mut user = User::new(account, key);
        user.is_standing_by = true;
        self.watchers.set_foreground(cx, &mut self.sessions, caller.conn, false);
        self.sessions.set_user(caller.conn, Some(user), cx.links);
        let (query, nodes_version) = (
            Query::SignIn { account, key, is_check: Some(true) },
            self.notices.addresses().version,
        );
        self.arrivals.push(Arrival { caller, query, nodes_version, shards, is_hurried: false });
    }

    pub(super) fn signed_in(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        (nodes_version, mut batch): (u64, Option<Box<Leaders>>),
        result: StepResult,
        current: bool,
    ) {
        let conn = caller.conn;
        let is_overtaken =
            self.sessions.user(conn).is_some_and(|user| user.sign_in == SignInStage::Overtaken);
        let welcome = session(result).and_then(|session| {
            let welcome = self.welcome(cx, conn, &session, nodes_version, current);
            if let (Some(batch), Some(true)) = (&mut batch, session.has_all_shards) {
                batch.callers_shards = Some(session.shards);
            }
            welcome
        });
        let is_welcome = welcome.is_ok();
        match welcome {
            Ok(welcome) => {
                if let Some(user) = self.sessions.user(conn) {
                    // Its home may have come back while it rested, and then it has yet to be invited.
                    let is_away = user.is_displaced && welcome.home != Some(cx.config.me);
                    user.home = welcome.home.filter(|_| !is_away);
                    if is_away {
                        self.notices.cluster_changed(cx.now_ms);
                    }
                }
                let answer = self.greeting(conn, welcome);
                self.answer(cx, caller, answer);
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
            let has_all =
                current && self.sessions.user(conn).is_some_and(|it| it.has_missed_nothing());
            self.plans.shared_batch = batch.filter(|_| has_all).map(|leaders| (conn, leaders));
            self.resume_as_checked(cx, conn, current);
            self.plans.shared_batch = None;
        } else {
            self.resume(cx, conn);
        }
    }

    /// A standby has no use for a welcome, which would be old by the time that it takes over.
    fn greeting(&mut self, conn: ConnId, welcome: Welcome) -> Result<Answer, Failure> {
        let spread_ms = (self.sessions.all().len() * self.place.1 * SPREAD_MS_EACH) as u32;
        match self.sessions.user(conn).is_some_and(|user| user.is_standing_by) {
            false => Ok(Answer::Welcome(welcome)),
            true if welcome.role == Role::Member => Ok(Answer::StandingBy { spread_ms }),
            true => Err(not_allowed(Some(welcome.role))),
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
        (user.sign_in, user.membership_index) = (SignInStage::Answered, session.index);
        user.facts = user.facts.max(session.facts);
        user.news_ms = cx.now_ms;
        user.epochs.extend(session.epoch);
        if current && session.has_all_shards == Some(true) && user.has_missed_nothing() {
            user.shards = ShardSet::of(session.shards.iter().copied());
        }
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
        let shard = account.shard(map.placement.len() as u16);
        let mut homes = map.placement[usize::from(shard)].iter().take(2).copied();
        let standby =
            homes.find(|it| *it != cx.config.me && cx.cluster.liveness(*it) == Liveness::Up);
        let is_among_few = self.sessions.of(&account).count() <= STANDBYS_AT_HOME;
        let Addresses { version, nodes, .. } = self.notices.addresses();
        Ok(Welcome {
            active: cx.cluster.active_version(),
            role,
            current,
            node: cx.config.me,
            home: presence::first_choice(shard, cx.cluster),
            standby: standby
                .filter(|_| is_among_few && cx.cluster.active_version() >= TAKEOVER_VERSION),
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
