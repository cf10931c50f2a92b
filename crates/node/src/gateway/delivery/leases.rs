//! A worker's part of the [leases on shards' feeds](crate::gateway::feed_lease).

use std::sync::atomic::Ordering::Relaxed;

use lanternpost_identity::AccountId;
use lanternpost_store::Placed;
use lanternpost_wire::{ChatId, Notice, PUSH_LEASE_VERSION};

use crate::{
    ConnId,
    gateway::{
        Context,
        feed_lease::FeedLeases,
        sessions::{Sessions, Trust, User},
    },
};

/// How long leases are renewed after the last use of one, so that an idle cluster stays quiet.
const WANTED_FOR_MS: u64 = 300_000;

#[derive(Default)]
pub(crate) struct Leasing {
    leases: FeedLeases,
    /// Whether a session has counted on one since the last sweep.
    is_wanted: bool,
}

impl Leasing {
    /// They come in line with the changes, so this worker has passed on all that they speak of.
    pub fn renew(&mut self, leases: FeedLeases) {
        self.leases.renew(&leases);
    }

    /// The session asks how `chat` stands. If that is its own, it counts on the lease from now on.
    pub fn note_open(
        &mut self,
        cx: &Context,
        sessions: &mut Sessions,
        conn: ConnId,
        chat: ChatId,
        shards: u16,
    ) {
        let is_own = |account: &AccountId| chat == ChatId::direct(account, account);
        if cx.cluster.active_version() >= PUSH_LEASE_VERSION
            && let Some(user) = sessions.user(conn).filter(|it| is_own(&it.account))
        {
            (user.leased_shard, self.is_wanted) = (Some(chat.shard(shards)), true);
        }
    }

    /// Comes before a push, to `reader`, of an entry that is dated `at_ms`.
    pub(super) fn check(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        reader: &AccountId,
        at_ms: u64,
    ) {
        let Leasing { leases, is_wanted } = self;
        let mut has_lapsed = |conn: &ConnId, user: &User| {
            user.leased_shard.is_some_and(|shard| {
                *is_wanted = true;
                let may_have_missed = user.trust != Trust::Watched || sessions.owes_resync(*conn);
                may_have_missed || !leases.cover(shard, cx.now_ms, at_ms)
            })
        };
        let lapsed = sessions.of(reader).filter(|(conn, user)| has_lapsed(conn, user));
        for conn in Vec::from_iter(lapsed.map(|(conn, _)| conn)) {
            sessions.user(conn).into_iter().for_each(|user| user.leased_shard = None);
            cx.notify(conn, Notice::LeaseLapsed);
        }
    }

    pub(super) fn sweep(&mut self, cx: &Context) {
        if std::mem::take(&mut self.is_wanted) {
            cx.common.leases_wanted_ms.fetch_max(cx.now_ms + WANTED_FOR_MS, Relaxed);
        }
    }
}
