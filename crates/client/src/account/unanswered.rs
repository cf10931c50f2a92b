//! Removals that ended as unconfirmed. No ballot lists their votes, so only this note outlasts a restore.

use std::collections::BTreeSet;

use lanternpost_identity::DeviceId;
use serde::{Deserialize, Serialize};

use super::ballots;
use super::own::Own;
use crate::Ctx;
use crate::storage::Table;

#[derive(Serialize, Deserialize)]
struct Unanswered {
    device: DeviceId,
    era: u64,
    /// The number of this device's ballot then. Any later one has the last word.
    ballot: u64,
}

fn load(cx: &Ctx) -> Vec<Unanswered> {
    cx.db.get(&Table::Unanswered.key()).unwrap_or_default()
}

/// Keeps `devices` until the cluster next lists this device's votes, and has it asked for that.
pub(super) fn note(cx: &mut Ctx, own: &mut Own, devices: &BTreeSet<DeviceId>) {
    let Some(me) = cx.standing.me.as_ref().map(|me| me.device) else { return };
    let (mut all, era, ballot) = (load(cx), cx.standing.cluster_era, ballots::own(cx).number);
    all.retain(|it| !devices.contains(&it.device));
    let others = devices.iter().filter(|device| **device != me);
    all.extend(others.map(|&device| Unanswered { device, era, ballot }));
    cx.db.put(Table::Unanswered.key(), &all);
    (own.reviews_ballots, own.due.proposals) = (true, true);
}

pub(super) fn are_kept(cx: &Ctx) -> bool {
    !load(cx).is_empty()
}

/// The members against whom a restore may have lost this device's vote. The vote may also never have
/// arrived, but the user asked for it, and was told that it might take effect.
pub(super) fn lost(cx: &Ctx) -> Vec<DeviceId> {
    let is_member = |device| cx.journal(&cx.me().account).is_some_and(|it| it.is_member(device));
    let ballot = ballots::own(cx);
    let is_lost = |it: &Unanswered| {
        it.era != cx.standing.cluster_era
            && it.ballot == ballot.number
            && !ballot.against.iter().chain(&ballot.spares).any(|device| *device == it.device)
            && is_member(it.device)
    };
    load(cx).into_iter().filter(is_lost).map(|it| it.device).collect()
}

pub(super) fn forget(cx: &mut Ctx) {
    if are_kept(cx) {
        cx.db.delete(Table::Unanswered.key());
    }
}
