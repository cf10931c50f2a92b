//! Keeps what is known of each session's role true, by asking again whenever a change may have been missed.

use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use lanternpost_replica::{Liveness, ShardId};
use lanternpost_store::{Placed, Query};
use lanternpost_wire::{Notice, Role};

use super::{Check, Sessions, ShardSet, Trust, User};
use crate::{
    ConnId,
    gateway::{
        Context,
        admission::Class,
        plan::Step,
        router::{Freshness, Router},
    },
};

/// How many epochs a session remembers being a member at.
const EPOCHS_KEPT: usize = 4;
/// How many devices are told to resync on one sweep, so that their questions are spread out.
const RESYNCS_PER_SWEEP: usize = 2_000;

impl User {
    /// Whether it has been pushed all that has come since it began to sign in.
    pub fn has_missed_nothing(&self) -> bool {
        !(self.has_missed || self.has_missed_news)
    }

    fn distrust(&mut self) {
        if self.trust == Trust::Asking {
            self.has_missed = true;
        } else {
            self.trust = Trust::Lapsed;
        }
    }

    fn heeds_changes(&self) -> bool {
        !(broken(Rule::T1) && self.is_standing_by)
    }

    /// Ends the check of an epoch, with the epoch if the device is a member at it.
    pub fn end_epoch_check(&mut self, confirmed: Option<EpochId>) {
        self.checking_epoch = false;
        if let Some(epoch) = confirmed {
            if self.epochs.len() == EPOCHS_KEPT {
                self.epochs.remove(0);
            }
            self.epochs.push(epoch);
        }
    }
}

impl Sessions {
    /// Changes of `shard` may have been missed.
    pub fn hear_gap(&mut self, cx: &Context, shard: ShardId) {
        let known = cx.cluster.shards().ok();
        self.last_gap_ms = cx.now_ms;
        let new = known.map_or(ShardSet::ALL, |_| ShardSet::of([shard]));
        self.gaps = Some((self.gaps.map_or(new, |(old, _)| old.with(new)), known.unwrap_or(1)));
    }

    /// Whether any entry for its account could be pushed to the connection now, with no question to anyone.
    pub fn would_be_pushed(&mut self, conn: ConnId) -> bool {
        self.lose_track();
        self.get(conn).and_then(|it| it.user.as_ref()).is_some_and(|user| {
            let is_trusted = user.trust == Trust::Watched && user.quarantine.is_none();
            user.takes_pushes() && is_trusted && !self.is_suspended(&user.account)
        })
    }

    /// The account has news that its sessions are not told of while they sign in.
    pub fn note_missed_news(&mut self, account: &AccountId) {
        for conn in self.conns_of(account) {
            self.user(conn).into_iter().for_each(|it| it.has_missed_news |= it.is_signing_in());
        }
    }

    /// The account has news that its standbys pass over.
    pub fn note_news(&mut self, now_ms: u64, account: &AccountId) {
        for conn in self.by_account.get(account).into_iter().flat_map(|local| &local.conns) {
            let user = self.by_conn.get_mut(conn).and_then(|it| it.user.as_mut());
            user.into_iter().for_each(|it| it.news_ms = now_ms);
        }
    }

    /// Has the connection's device told to sync, on one of the next sweeps.
    pub fn resync(&mut self, conn: ConnId) {
        self.resyncs.insert(conn);
    }

    pub fn owes_resync(&self, conn: ConnId) -> bool {
        self.resyncs.contains(&conn)
    }

    /// Takes an answer about the role. Returns whether it lasts, which it does only if it was
    /// current, and nothing has been missed since it was asked for.
    pub fn trust(&mut self, cx: &mut Context, conn: ConnId, current: bool) -> Option<bool> {
        let user = self.user(conn)?;
        user.trust = Trust::Watched;
        let has_missed = std::mem::take(&mut user.has_missed);
        if has_missed {
            self.resyncs.insert(conn);
        }
        let lasts = current && !has_missed;
        if lasts {
            self.release_withheld(cx, conn);
        }
        Some(lasts)
    }

    /// Has the role asked for again once its shard has a leader, since no lasting answer has come.
    pub fn ask_later(&mut self, conn: ConnId) {
        self.doubted.insert(conn);
    }

    /// The session's key has gone out: from now on it may only read its account's facts.
    pub fn put_out(&mut self, cx: &mut Context, conn: ConnId) {
        let Some(user) = self.user(conn).filter(|it| it.heeds_changes()) else { return };
        let account = user.account;
        if user.role.replace(Role::Out).is_some_and(|role| role != Role::Out) {
            cx.notify(conn, Notice::Out);
        }
        self.announce(&account, cx.links);
    }

    /// A bar holds from now on. The end of one holds once the device has signed in again.
    pub fn change_bar(&mut self, cx: &mut Context, conn: ConnId, by: Option<DeviceId>) {
        if let Some(user) =
            self.user(conn).filter(|it| it.role != Some(Role::Out) && it.heeds_changes())
        {
            user.role = by.map(|by| Role::Barred { by }).or(user.role);
            cx.notify(conn, Notice::Role);
        }
    }

    /// Acts on any gap. A shard passes on every account's device set, so no session is trusted any more.
    ///
    /// Most need nothing else until their next push or call, which waits for the role. Only one whose account is
    /// on that shard may have missed word of its own removal, and only one with a conversation there an entry.
    pub fn lose_track(&mut self) {
        let Some((gaps, shards)) = self.gaps.take() else { return };
        self.resyncs.extend(self.withheld.forget_all());
        for (&conn, session) in &mut self.by_conn {
            let Some(user) = &mut session.user else { continue };
            user.distrust();
            let is_own = gaps.meets(ShardSet::of([user.account.shard(shards)]));
            if is_own {
                // Word that the account uses a further shard comes in this feed too.
                user.shards = ShardSet::ALL;
            }
            let is_concerned = gaps.meets(user.shards);
            if is_concerned {
                user.news_ms = self.last_gap_ms;
            }
            if is_own || is_concerned && user.takes_pushes() {
                self.resyncs.insert(conn);
            } else if !user.watched_chats.is_empty() {
                // Signals wait for no one.
                self.doubted.insert(conn);
            }
        }
    }

    /// Nothing that has been said of the session counts any more, and its device is to sync.
    pub fn doubt(&mut self, conn: ConnId) {
        let Some(user) = self.user(conn) else { return };
        user.distrust();
        self.withheld.forget(conn);
        self.resyncs.insert(conn);
    }

    pub fn send_resyncs(&mut self, cx: &mut Context, router: &mut Router<impl From<Check>>) {
        for _ in 0..RESYNCS_PER_SWEEP {
            let Some(conn) = self.resyncs.pop_first() else { break };
            let Some(user) = self.user(conn) else { continue };
            let is_lapsed = user.trust == Trust::Lapsed;
            user.news_ms = cx.now_ms;
            // A device counts on hearing of its account's changes from its sign-in on.
            if user.is_holder() && !user.is_signing_in() && !user.is_standing_by {
                cx.stats.resyncs += 1;
                cx.notify(conn, Notice::Resync);
                self.get_mut(conn)
                    .into_iter()
                    .for_each(|it| it.keeps_place |= it.calls_in_line > 0);
            }
            // A device that only listens is told of a bar or a removal too.
            if is_lapsed && router.scheduler.room_for_rechecks() > 0 {
                self.check_role(cx, router, conn);
            } else if is_lapsed {
                self.ask_later(conn);
            }
        }
    }

    /// A quarantine may have ended, since time alone can end it.
    pub fn check_quarantine(
        &mut self,
        cx: &mut Context,
        router: &mut Router<impl From<Check>>,
        conn: ConnId,
    ) {
        if self.user(conn).is_some_and(|user| user.quarantine.is_some()) {
            self.check_role(cx, router, conn);
        }
    }

    /// Asks again for the roles that no current answer has vouched for, once their shards have
    /// leaders. A removed device that makes no calls would otherwise keep its pushes.
    pub fn check_doubted(&mut self, cx: &mut Context, router: &mut Router<impl From<Check>>) {
        let Ok(shards) = cx.cluster.shards() else { return };
        let (cluster, sessions) = (cx.cluster, &self.by_conn);
        let is_due = |conn: &ConnId| {
            sessions.get(conn).and_then(|it| it.user.as_ref()).is_none_or(|user| {
                let shard = user.account.shard(shards);
                cluster
                    .leader(shard)
                    .is_some_and(|it| cluster.of(shard).liveness(it) == Liveness::Up)
            })
        };
        let room = router.scheduler.room_for_rechecks();
        let due: Vec<_> = self.doubted.extract_if(.., is_due).take(room).collect();
        for conn in due {
            if self.user(conn).is_some_and(|user| user.trust == Trust::Lapsed) {
                self.check_role(cx, router, conn);
            } else {
                self.check_quarantine(cx, router, conn);
            }
        }
    }

    pub fn check_role(
        &mut self,
        cx: &mut Context,
        router: &mut Router<impl From<Check>>,
        conn: ConnId,
    ) {
        let Ok(shards) = cx.cluster.shards() else { return };
        let is_urgent = self.get(conn).is_some_and(|it| cx.now_ms < it.urgent_until_ms);
        let Some(user) = self.user(conn) else { return };
        if user.role != Some(Role::Out)
            && std::mem::replace(&mut user.trust, Trust::Asking) != Trust::Asking
        {
            let (account, key) = (user.account, user.key);
            let step = Step::Ask(
                Query::SignIn { account, key, is_check: Some(true) },
                Freshness::BestEffort,
            );
            let check = Check::Role { conn, whose: (account, key) };
            let class = if is_urgent { Class::Live } else { Class::Recheck };
            router.route_as(cx, class, step.task(shards), check);
        }
    }

    pub fn check_epoch(
        &mut self,
        cx: &mut Context,
        router: &mut Router<impl From<Check>>,
        conn: ConnId,
        epoch: EpochId,
    ) {
        let Ok(shards) = cx.cluster.shards() else { return };
        let Some(user) = self.user(conn) else { return };
        if !std::mem::replace(&mut user.checking_epoch, true) {
            let (account, key) = (user.account, user.key);
            let step = Step::Ask(
                Query::MemberAt { account, device: DeviceId(key.0), epoch },
                Freshness::Any,
            );
            router.route(
                cx,
                step.task(shards),
                Check::Epoch { conn, whose: (account, key), epoch },
            );
        }
    }
}
