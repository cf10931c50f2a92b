//! Hands changes to the devices that are connected here.

mod framer;
mod leases;
mod resting;
mod signals;
mod takeover;
mod told;

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::{AccountChange, Bar, DeviceSet, Placed, SavedEntry};
use lanternpost_wire::{Checkpoint, Notice, Role};

pub(crate) use self::signals::{take_signals, watch_signals};
use self::{
    framer::Framer, leases::Leasing, signals::SignalBatches, takeover::Takeovers, told::Told,
};
use crate::{
    ConnId, SharedMemory,
    gateway::{
        Context,
        rate::Bucket,
        router::Router,
        sessions::{Check, Sessions, ShardSet, SignInStage, Trust, User},
    },
};

/// An account's devices share a node, so that a message crosses to it once. Past this many further
/// copies a second, that costs the node's other devices more than it saves.
const COPIES_PER_S: u32 = 1_000;
/// How far ahead of that rate a burst may run.
const COPIES_SLACK_MS: u64 = 2_000;

/// What pushes need besides the sessions.
pub(crate) struct Pushes {
    memory: SharedMemory,
    told: Told,
    pub leasing: Leasing,
    pub signals: SignalBatches,
    pub takeovers: Takeovers,
}

impl Pushes {
    pub fn new(memory: SharedMemory, moment_bytes: usize) -> Self {
        let (told, leasing, signals) = Default::default();
        Self { memory, told, leasing, signals, takeovers: Takeovers::within(moment_bytes) }
    }

    /// `conn` has been answered that the entry at `place` is saved, and needs no push of it.
    pub fn note_answer(&mut self, place: Checkpoint, conn: ConnId) {
        self.told.note(place, conn);
    }

    pub fn forget_old_answers(&mut self) {
        self.told.sweep();
    }

    pub fn sweep(&mut self, cx: &mut Context, sessions: &Sessions) {
        self.leasing.sweep(cx);
        self.signals.sweep(cx, sessions);
        self.takeovers.sweep(cx.now_ms);
    }

    pub fn push_entry(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        router: &mut Router<impl From<Check>>,
        at: (ShardId, u64),
        (saved, readers): (&SavedEntry, &[AccountId]),
        answered: bool,
    ) {
        // The answer has come before, unless it was lost with its link. Any other connection of the
        // author still needs the push.
        let place = Checkpoint { seq: saved.seq, hash: saved.hash };
        let told = answered.then(|| self.told.take(&place)).flatten();
        saved.bars.iter().for_each(|bar| heed_bar(cx, sessions, bar));
        let (mut framer, mut doubted) = (Framer::new(&self.memory, readers.len()), Vec::new());
        let (mut to_confirm, mut to_resync) = (Vec::new(), Vec::new());
        for reader in readers {
            self.leasing.check(cx, sessions, reader, saved.at_ms);
            let (mut has_standby, mut has_newcomer) = (false, false);
            for (_, user) in sessions.of(reader) {
                has_standby |= user.is_standing_by;
                has_newcomer |= user.is_signing_in();
            }
            if has_standby {
                self.takeovers.keep(cx, sessions, router, (*reader, at), saved.for_reader(reader));
            }
            if has_newcomer {
                sessions.note_missed_news(reader);
            }
            let wanted = |(conn, user): &(ConnId, &User)| {
                user.takes_pushes() && !user.is_in_line && told != Some(*conn)
            };
            let mut conns = sessions.of(reader).filter(wanted).peekable();
            if conns.peek().is_none() || sessions.is_suspended(reader) {
                continue;
            }
            framer.turn_to(saved.for_reader(reader));
            let mut pushed = 0;
            for (conn, user) in conns {
                pushed += 1;
                to_confirm.push((conn, *reader == saved.entry.account));
                if user.quarantine.is_some_and(|it| it.covers(saved.seq, &saved.entry)) {
                    to_resync.push(conn);
                } else if user.trust == Trust::Watched {
                    cx.outputs.push_back(framer.output(conn));
                } else {
                    doubted.push((conn, framer.output(conn)));
                }
            }
            to_resync.drain(..).for_each(|conn| sessions.resync(conn));
            cx.stats.pushes += pushed;
            if pushed > 1 {
                count_copies(cx, sessions, reader, pushed - 1, saved);
            }
        }
        for (conn, is_own) in to_confirm {
            if let Some(session) = sessions.get_mut(conn) {
                session.received.note_push(saved.hash, is_own, cx.now_ms);
            }
        }
        for (conn, push) in doubted {
            sessions.push_if_allowed(cx, router, conn, at, push);
        }
    }
}

/// A conversation's shard may know of a removal that this node has not heard of from the account's.
pub(super) fn heed_device_set(
    sessions: &mut Sessions,
    account: &AccountId,
    device_set: &DeviceSet,
) {
    let is_out = |(_, user): &(_, &User)| {
        !matches!(user.role, Some(Role::Out | Role::Recovery))
            && device_set.bars(&user.asker().device, user.membership_index)
    };
    let conns: Vec<_> = sessions.of(account).filter(is_out).map(|it| it.0).collect();
    conns.into_iter().for_each(|conn| sessions.doubt(conn));
}

/// A conversation's shard may know of a bar that this node has not heard of from the account's.
fn heed_bar(cx: &mut Context, sessions: &mut Sessions, bar: &Bar) {
    let is_covered = |(_, user): &(_, &User)| user.is_member() && bar.covers(user.asker());
    let conns: Vec<_> = sessions.of(&bar.account).filter(is_covered).map(|it| it.0).collect();
    conns.into_iter().for_each(|conn| sessions.change_bar(cx, conn, Some(bar.by)));
}

/// Sends a busy account's devices to other nodes, but for one. Only the account's home does so,
/// or they would never come to rest in a cluster with fewer nodes than it has devices.
fn count_copies(
    cx: &mut Context,
    sessions: &mut Sessions,
    account: &AccountId,
    copies: u64,
    saved: &SavedEntry,
) {
    let Some(local) = sessions.local_mut(account) else { return };
    if local.copies.charge(cx.now_ms, copies, COPIES_PER_S, COPIES_SLACK_MS) {
        return;
    }
    local.copies = Bucket::default();
    let shard = cx.cluster.map().map(|map| account.shard(map.placement.len() as u16));
    if shard.and_then(|shard| cx.cluster.leading_node(shard)) != Some(cx.config.me) {
        return;
    }
    let mut devices: Vec<_> =
        sessions.of(account).filter(|(_, user)| user.takes_pushes()).collect();
    // One that is sending stays, since a move would leave its sends in doubt.
    devices.sort_by_key(|(_, user)| user.key != saved.entry.device.key());
    let leaving: Vec<_> = devices.into_iter().skip(1).map(|(conn, _)| conn).collect();
    leaving.into_iter().for_each(|conn| cx.notify(conn, Notice::GoAway));
}

pub(super) fn push_account(
    cx: &mut Context,
    sessions: &mut Sessions,
    router: &mut Router<impl From<Check>>,
    change: &AccountChange,
) {
    if !change.out.is_empty() || !change.bars.is_empty() {
        doubt_quota(sessions, &change.account);
    }
    sessions.note_news(cx.now_ms, &change.account);
    for conn in sessions.conns_of(&change.account) {
        let Some(user) = sessions.user(conn) else { continue };
        user.facts = change.facts;
        if user.is_signing_in() {
            user.sign_in = SignInStage::Overtaken;
        }
        if change.out.contains(&user.key) {
            sessions.put_out(cx, conn);
        } else if let Some((_, by)) = change.bars.iter().find(|(it, _)| it.key() == user.key) {
            sessions.change_bar(cx, conn, *by);
        } else if user.role.is_some_and(|role| role != Role::Out) {
            cx.notify(conn, Notice::Account { facts: change.facts });
            sessions.check_quarantine(cx, router, conn);
        }
    }
}

/// A removal has made room, so the copy here must not decide a refusal.
fn doubt_quota(sessions: &mut Sessions, account: &AccountId) {
    let known = sessions.local_mut(account).and_then(|it| it.quota.as_mut());
    known.into_iter().for_each(|known| known.fresh_at_ms = None);
}

/// The account has been registered at another shard, whose entries its devices may have missed.
pub(super) fn heed_registration(
    cx: &mut Context,
    sessions: &mut Sessions,
    router: &mut Router<impl From<Check>>,
    account: &AccountId,
) {
    sessions.note_missed_news(account);
    sessions.note_news(cx.now_ms, account);
    for conn in sessions.conns_of(account) {
        sessions.user(conn).into_iter().for_each(|user| user.shards = ShardSet::ALL);
        if sessions.user(conn).is_some_and(|user| user.expects_pushes || user.turn_ms.is_some()) {
            sessions.resync(conn);
        }
        // Reconciling may have opened a removal again.
        if cx.common.follower().has_jumped() {
            sessions.check_role(cx, router, conn);
        }
        sessions.check_quarantine(cx, router, conn);
    }
}
