//! Hands changes to the devices that are connected here.

use bytes::Bytes;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::ShardId;
use lanternpost_store::{AccountChange, Bar, DeviceSet, Placed, SavedEntry};
use lanternpost_wire::{Checkpoint, FromNode, Notice, Role, Stored, cbor, encode};

use crate::{
    ConnId, Output,
    gateway::{
        Context, Gateway,
        rate::Bucket,
        sessions::{Trust, User},
    },
    message::Delivery,
};

/// How many devices are told to resync on one sweep, so that their questions are spread out.
const RESYNCS_PER_SWEEP: usize = 2_000;
/// An account's devices share a node, so that a message crosses to it once. Past this many further
/// copies a second, that costs the node's other devices more than it saves.
const COPIES_PER_S: u32 = 1_000;
/// How far ahead of that rate a burst may run.
const COPIES_SLACK_MS: u64 = 2_000;

impl User {
    /// A sign-in's answer may still be on its way: what comes before it is covered by `ChangesSince`.
    pub(crate) fn takes_pushes(&self) -> bool {
        self.role == Some(Role::Member)
    }
}

/// Frames one entry for its readers, encoding it once: a key record can have a thousand seats.
#[derive(Default)]
struct Pushes {
    last: Option<Bytes>,
    /// How much of a frame comes before the reader's own hints and seal, which end it.
    shared_bytes: usize,
}

impl Pushes {
    fn frame(&mut self, stored: Stored) -> Bytes {
        let last_fields = match stored.uptime {
            Some(uptime) => cbor::to_vec(&(&stored.seal, &stored.hints, uptime)),
            None => cbor::to_vec(&(&stored.seal, &stored.hints)),
        };
        let own = &last_fields[1..];
        let whole = || encode(&FromNode::Notice(Notice::Entry(stored.clone())));
        let frame = match self.last.take() {
            Some(last) if last[self.shared_bytes..] == *own => last,
            Some(last) => [&last[..self.shared_bytes], own].concat().into(),
            None => whole(),
        };
        debug_assert_eq!(frame, whole());
        self.shared_bytes = frame.len() - own.len();
        self.last.insert(frame).clone()
    }
}

impl Gateway {
    pub(crate) fn deliver(&mut self, cx: &mut Context, at: (ShardId, u64), delivery: &Delivery) {
        match delivery {
            Delivery::Entry { saved, readers, answered } => {
                self.lose_track();
                self.push_entry(cx, at, saved, readers, *answered)
            }
            Delivery::DeviceSets(all) => {
                all.iter().for_each(|(id, it)| self.heed_device_set(id, it))
            }
            Delivery::Closed(account) => self.shut_out(cx, account),
            Delivery::Several(all) => all.iter().for_each(|it| self.deliver(cx, at, it)),
            Delivery::Account(change) => self.push_account(cx, change),
            Delivery::Restricted(account, quota) => self.learn_quota(cx, account, **quota),
            Delivery::Registered(account) => {
                let told = self.sessions.of(account).filter(|(_, user)| user.expects_pushes);
                self.resyncs.extend(told.map(|(conn, _)| conn));
                // Reconciling may have opened a removal again.
                for conn in Vec::from_iter(self.sessions.of(account).map(|(conn, _)| conn)) {
                    if self.common.follower().has_jumped() {
                        self.check_role(cx, conn);
                    }
                    self.check_quarantine(cx, conn);
                }
            }
        }
    }

    fn push_entry(
        &mut self,
        cx: &mut Context,
        at: (ShardId, u64),
        saved: &SavedEntry,
        readers: &[AccountId],
        answered: bool,
    ) {
        // The answer has come before, unless it was lost with its link. Any other connection of the
        // author still needs the push.
        let place = Checkpoint { seq: saved.seq, hash: saved.hash };
        let told = answered.then(|| self.told.take(&place)).flatten();
        saved.bars.iter().for_each(|bar| self.heed(cx, bar));
        let (mut pushes, mut doubted) = (Pushes::default(), Vec::new());
        let mut to_confirm = Vec::new();
        for reader in readers {
            self.check_leases(cx, reader, saved.at_ms);
            let wanted = |(conn, user): &(ConnId, &User)| {
                user.takes_pushes() && !user.is_in_line && told != Some(*conn)
            };
            let mut conns = self.sessions.of(reader).filter(wanted).peekable();
            if conns.peek().is_none() || self.is_suspended(reader) {
                continue;
            }
            let frame = pushes.frame(saved.for_reader(reader));
            let mut pushed = 0;
            for (conn, user) in conns {
                pushed += 1;
                to_confirm.push((conn, *reader == saved.entry.account));
                if user.quarantine.is_some_and(|it| it.covers(saved.seq, &saved.entry)) {
                    self.resyncs.insert(conn);
                } else if user.trust == Trust::Watched {
                    cx.outputs.push_back(Output::ToDevice { conn, frame: frame.clone() });
                } else {
                    doubted.push((conn, frame.clone()));
                }
            }
            self.stats.pushes += pushed;
            if pushed > 1 {
                self.count_copies(cx, reader, pushed - 1, saved);
            }
        }
        for (conn, is_own) in to_confirm {
            self.sessions
                .by_conn
                .entry(conn)
                .and_modify(|it| it.received.note_push(saved.hash, is_own, cx.now_ms));
        }
        doubted.into_iter().for_each(|(conn, frame)| self.push_if_allowed(cx, conn, at, frame));
    }

    /// A conversation's shard may know of a removal that this node has not heard of from the account's.
    fn heed_device_set(&mut self, account: &AccountId, device_set: &DeviceSet) {
        let is_out = |(_, user): &(_, &User)| {
            !matches!(user.role, Some(Role::Out | Role::Recovery))
                && device_set.bars(&user.asker().device, user.voucher)
        };
        let conns: Vec<_> = self.sessions.of(account).filter(is_out).map(|it| it.0).collect();
        conns.into_iter().for_each(|conn| self.doubt(conn));
    }

    /// A conversation's shard may know of a bar that this node has not heard of from the account's.
    fn heed(&mut self, cx: &mut Context, bar: &Bar) {
        let is_covered = |(_, user): &(_, &User)| user.takes_pushes() && bar.covers(user.asker());
        let conns: Vec<_> =
            self.sessions.of(&bar.account).filter(is_covered).map(|it| it.0).collect();
        conns.into_iter().for_each(|conn| self.change_bar(cx, conn, Some(bar.by)));
    }

    /// Sends a busy account's devices to other nodes, but for one. Only the account's home does so,
    /// or they would never come to rest in a cluster with fewer nodes than it has devices.
    fn count_copies(
        &mut self,
        cx: &mut Context,
        account: &AccountId,
        copies: u64,
        saved: &SavedEntry,
    ) {
        let Some(local) = self.sessions.by_account.get_mut(account) else { return };
        if local.copies.charge(cx.now_ms, copies, COPIES_PER_S, COPIES_SLACK_MS) {
            return;
        }
        local.copies = Bucket::default();
        let shard = cx.cluster.map().map(|map| account.shard(map.placement.len() as u16));
        if shard.and_then(|shard| cx.cluster.leader(shard)) != Some(self.config.me) {
            return;
        }
        let mut devices: Vec<_> =
            self.sessions.of(account).filter(|(_, user)| user.takes_pushes()).collect();
        // One that is sending stays, since a move would leave its sends in doubt.
        devices.sort_by_key(|(_, user)| user.key != saved.entry.device.key());
        let leaving: Vec<_> = devices.into_iter().skip(1).map(|(conn, _)| conn).collect();
        leaving.into_iter().for_each(|conn| self.notify(cx, conn, Notice::GoAway));
    }

    fn push_account(&mut self, cx: &mut Context, change: &AccountChange) {
        if !change.out.is_empty() || !change.bars.is_empty() {
            self.doubt_quota(&change.account);
        }
        let conns: Vec<_> = self.sessions.of(&change.account).map(|(conn, _)| conn).collect();
        for conn in conns {
            let Some(user) = self.sessions.user(conn) else { continue };
            user.facts = change.facts;
            user.is_overtaken |= user.signing_in;
            if change.out.contains(&user.key) {
                self.put_out(cx, conn);
            } else if let Some((_, by)) = change.bars.iter().find(|(it, _)| it.key() == user.key) {
                self.change_bar(cx, conn, *by);
            } else if user.role.is_some_and(|role| role != Role::Out) {
                self.notify(cx, conn, Notice::Account { facts: change.facts });
                self.check_quarantine(cx, conn);
            }
        }
    }

    /// The session's key has gone out: from now on it may only read its account's facts.
    pub(crate) fn put_out(&mut self, cx: &mut Context, conn: ConnId) {
        let Some(user) = self.sessions.user(conn) else { return };
        let account = user.account;
        if user.role.replace(Role::Out).is_some_and(|role| role != Role::Out) {
            self.notify(cx, conn, Notice::Out);
        }
        self.sessions.announce(&account, cx.links);
    }

    /// A bar holds from now on. The end of one holds once the device has signed in again.
    pub(crate) fn change_bar(&mut self, cx: &mut Context, conn: ConnId, by: Option<DeviceId>) {
        if let Some(user) = self.sessions.user(conn).filter(|user| user.role != Some(Role::Out)) {
            user.role = by.map(|by| Role::Barred { by }).or(user.role);
            self.notify(cx, conn, Notice::Role);
        }
    }

    /// Acts on any gap: some shard's changes may have been missed, among them perhaps a removal.
    pub(crate) fn lose_track(&mut self) {
        if std::mem::take(&mut self.lost_track) {
            let conns = self.sessions.matching(|session| session.user.is_some());
            conns.into_iter().for_each(|conn| self.doubt(conn));
        }
    }

    /// Nothing that has been said of the session counts any more, and its device is to sync.
    fn doubt(&mut self, conn: ConnId) {
        let Some(user) = self.sessions.user(conn) else { return };
        if user.trust == Trust::Asking {
            user.has_missed = true;
        } else {
            user.trust = Trust::Lapsed;
        }
        self.withheld.forget(conn);
        self.resyncs.insert(conn);
    }

    pub(crate) fn send_resyncs(&mut self, cx: &mut Context) {
        for _ in 0..RESYNCS_PER_SWEEP {
            let Some(conn) = self.resyncs.pop_first() else { break };
            let Some(user) = self.sessions.user(conn) else { continue };
            let is_lapsed = user.trust == Trust::Lapsed;
            // A device counts on hearing of its account's changes from its sign-in on.
            if user.is_holder() && !user.signing_in {
                self.stats.resyncs += 1;
                self.notify(cx, conn, Notice::Resync);
            }
            // A device that only listens is told of a bar or a removal too.
            if is_lapsed {
                self.check_role(cx, conn);
            }
        }
    }

    pub(crate) fn send_all_away(&mut self, cx: &mut Context) {
        for conn in self.sessions.matching(|_| true) {
            self.notify(cx, conn, Notice::GoAway);
        }
    }

    pub(crate) fn notify(&mut self, cx: &mut Context, conn: ConnId, notice: Notice) {
        cx.outputs.push_back(Output::ToDevice { conn, frame: encode(&FromNode::Notice(notice)) });
    }
}
