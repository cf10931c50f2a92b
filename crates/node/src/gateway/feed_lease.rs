//! Lets a device act on a push without first asking for its account's settings.
//!
//! Those are in the account's chat with itself, and their pushes come from another shard, so they can
//! be overtaken. The hub therefore keeps finding out up to which moment it has passed on all of each
//! shard's changes. A session that has opened its own chat is told before any push for which that
//! moment is over [`PUSH_LEASE_MS`] old. See `journal/pushes-need-no-call.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::Placed;
use lanternpost_wire::{ChatId, Notice, PUSH_LEASE_MS, PUSH_LEASE_VERSION};

use super::sessions::{Trust, User};
use super::{Context, Gateway, Leaders, follow::Follower};
use crate::ConnId;

/// A lease outlasts a renewal that waits in vain for a node that has just died.
const RENEW_EVERY_MS: u64 = 300;
/// How long leases are renewed after the last use of one, so that an idle cluster stays quiet.
const WANTED_FOR_MS: u64 = 300_000;

/// When a ReadIndex batch began, by both clocks. The steady one stands still while a machine is
/// suspended, and the date may be set back, so a lease must hold by each.
#[derive(Clone, Copy)]
pub(crate) struct Began {
    pub steady_ms: u64,
    pub unix_ms: u64,
}

/// For each shard, a moment. All that it had saved by then has been handed to the cores.
#[derive(Clone, Default)]
pub(crate) struct FeedLeases(Arc<[Option<Began>]>);

impl FeedLeases {
    /// Whether `shard` has a lease for a push, `now_ms`, of an entry that is dated `at_ms`.
    fn cover(&self, shard: ShardId, now_ms: u64, at_ms: u64) -> bool {
        self.0.get(usize::from(shard)).copied().flatten().is_some_and(|it| {
            now_ms < it.steady_ms + PUSH_LEASE_MS && at_ms < it.unix_ms + PUSH_LEASE_MS
        })
    }
}

/// The hub's part.
#[derive(Default)]
pub(crate) struct Renewal {
    leases: FeedLeases,
    due_ms: u64,
}

impl Renewal {
    /// Whether a ReadIndex batch is to begin for the leases, which some core wants until `wanted_ms`.
    pub fn begins(&mut self, now_ms: u64, wanted_ms: u64) -> bool {
        let is_due = (self.due_ms..wanted_ms).contains(&now_ms);
        if is_due {
            self.due_ms = now_ms + RENEW_EVERY_MS;
        }
        is_due
    }

    /// A leader's summary follows its changes on their link, so a current one shows that all have come.
    pub fn end(&mut self, began: Began, leaders: &Leaders, follower: &Follower) -> FeedLeases {
        let renewed = (0..leaders.shards()).map(|shard| {
            let is_fed = leaders.at(shard).and_then(|it| follower.summary(shard, it)).is_some();
            if is_fed { Some(began) } else { *self.leases.0.get(usize::from(shard))? }
        });
        self.leases = FeedLeases(renewed.collect());
        self.leases.clone()
    }
}

/// A core's part.
#[derive(Default)]
pub(super) struct Leasing {
    leases: FeedLeases,
    /// Whether a session has counted on one since the last sweep.
    is_wanted: bool,
}

impl Gateway {
    /// They come in line with the changes, so this core has passed on all that they speak of.
    pub(crate) fn take_leases(&mut self, leases: FeedLeases) {
        self.leasing.leases = leases;
    }

    /// The session asks how `chat` stands. If that is its own, it counts on the lease from now on.
    pub(super) fn note_open(&mut self, cx: &Context, conn: ConnId, chat: ChatId, shards: u16) {
        let is_own = |account: &AccountId| chat == ChatId::direct(account, account);
        if cx.cluster.active_version() >= PUSH_LEASE_VERSION
            && let Some(user) = self.sessions.user(conn).filter(|it| is_own(&it.account))
        {
            (user.leased_shard, self.leasing.is_wanted) = (Some(chat.shard(shards)), true);
        }
    }

    /// Comes before a push, to `reader`, of an entry that is dated `at_ms`.
    pub(super) fn check_leases(&mut self, cx: &mut Context, reader: &AccountId, at_ms: u64) {
        let Leasing { leases, is_wanted } = &mut self.leasing;
        let mut has_lapsed = |conn: &ConnId, user: &User| {
            user.leased_shard.is_some_and(|shard| {
                *is_wanted = true;
                let may_have_missed = user.trust != Trust::Watched || self.resyncs.contains(conn);
                may_have_missed || !leases.cover(shard, cx.now_ms, at_ms)
            })
        };
        let lapsed = self.sessions.of(reader).filter(|(conn, user)| has_lapsed(conn, user));
        for conn in Vec::from_iter(lapsed.map(|(conn, _)| conn)) {
            self.sessions.user(conn).into_iter().for_each(|user| user.leased_shard = None);
            self.notify(cx, conn, Notice::LeaseLapsed);
        }
    }

    pub(super) fn sweep_leases(&mut self, cx: &Context) {
        if std::mem::take(&mut self.leasing.is_wanted) {
            self.common.leases_wanted_ms.fetch_max(cx.now_ms + WANTED_FOR_MS, Relaxed);
        }
    }
}
