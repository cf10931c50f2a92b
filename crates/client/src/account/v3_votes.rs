//! The votes and declines that version 0.3.0 noted in the vault, in case a restore lost them.

use std::collections::BTreeMap;

use lanternpost_identity::DeviceId;
use lanternpost_wire::Pending;

use super::flow::Env;
use super::pending::has_voted;
use crate::storage::{Key, Table};
use crate::{Ctx, Error, Event, Warning};

/// By target: the last era in which the cluster had it, and a field that no longer matters.
type Notes<T> = BTreeMap<DeviceId, (u64, T)>;

/// Those of the votes, the declines, and the facts that carried the votes.
fn keys() -> [Key; 3] {
    [&b""[..], b"withdrawals", b"requests"].map(|row| Table::Votes.key().bytes(row))
}

pub(super) fn are_kept(cx: &Ctx) -> bool {
    keys().iter().any(|key| cx.db.get::<()>(key).is_some())
}

/// The devices whose removal this one declined before the last restore.
pub(super) fn lost_declines(cx: &Ctx) -> Vec<DeviceId> {
    let [_, declines, _] = keys();
    let mut declines: Notes<u64> = cx.db.get(&declines).unwrap_or_default();
    let is_member = |device| cx.journal(&cx.me().account).is_some_and(|it| it.is_member(device));
    declines.retain(|device, (era, _)| *era != cx.standing.cluster_era && is_member(*device));
    declines.into_keys().collect()
}

/// Deletes the notes, and warns of lost votes. With no receipt, those can't come back as they were.
pub(super) fn forget(env: &mut Env<'_>, pending: &Pending) {
    if !are_kept(env.cx) {
        return;
    }
    let [votes, ..] = keys();
    for (device, (era, _)) in env.cx.db.get::<Notes<bool>>(&votes).unwrap_or_default() {
        if era != env.cx.standing.cluster_era
            && env.journal().is_ok_and(|journal| journal.is_member(device))
            && !has_voted(env, pending, &[device])
        {
            let why = format!(
                "a restore lost this device's pending removal of {device:.8}, which may read and send again; repeat the removal"
            );
            env.cx.emit(Event::Warning(Warning::Failed(Error::refused(why))));
        }
    }
    keys().into_iter().for_each(|key| env.cx.db.delete(key));
}
