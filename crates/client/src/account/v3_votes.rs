//! The votes and declines that version 0.3.0 noted in the vault, in case a restore lost them.

use std::collections::BTreeMap;

use lanternpost_identity::DeviceId;

use crate::Ctx;
use crate::storage::{Key, Table};

/// By target: the last era in which the cluster had it, and a field that no longer matters.
pub(super) type Notes<T> = BTreeMap<DeviceId, (u64, T)>;

/// Those of the votes, the declines, and the facts that carried the votes.
pub(super) fn keys() -> [Key; 3] {
    [&b""[..], b"withdrawals", b"requests"].map(|row| Table::Votes.key().bytes(row))
}

pub(super) fn are_kept(cx: &Ctx) -> bool {
    keys().iter().any(|key| cx.db.get::<()>(key).is_some())
}

/// The devices whose removal this one has declined. A restore may lose that, now or later.
pub(super) fn declines(cx: &Ctx, voted: &[DeviceId]) -> Vec<DeviceId> {
    let [_, declines, _] = keys();
    let mut declines: Notes<u64> = cx.db.get(&declines).unwrap_or_default();
    let is_member = |device| cx.journal(&cx.me().account).is_some_and(|it| it.is_member(device));
    declines.retain(|device, (era, _)| {
        // With no restore since the decline, an open vote is the later of the two.
        let is_outdated = *era == cx.session_state.cluster_era && voted.contains(device);
        is_member(*device) && !is_outdated
    });
    declines.into_keys().collect()
}
