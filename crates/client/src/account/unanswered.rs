//! Removals that ended as unconfirmed. No ballot lists their votes, so only this note outlasts a restore.

use lanternpost_identity::DeviceId;
use serde::{Deserialize, Serialize};

use super::held_ballots;
use crate::Ctx;
use crate::storage::Table;

#[derive(Serialize, Deserialize)]
pub(super) struct Unanswered {
    pub(super) device: DeviceId,
    pub(super) era: u64,
    /// The number of this device's ballot then. Any later one has the last word.
    pub(super) ballot: u64,
}

pub(super) fn load(cx: &Ctx) -> Vec<Unanswered> {
    cx.db.get(&Table::Unanswered.key()).unwrap_or_default()
}

pub(super) fn are_kept(cx: &Ctx) -> bool {
    !load(cx).is_empty()
}

/// The members against whom a restore may have lost this device's vote. The vote may also never have
/// arrived, but the user asked for it, and was told that it might take effect.
pub(super) fn lost(cx: &Ctx) -> Vec<DeviceId> {
    let is_member = |device| cx.journal(&cx.me().account).is_some_and(|it| it.is_member(device));
    let ballot = held_ballots::own(cx);
    let is_lost = |it: &Unanswered| {
        it.era != cx.session_state.cluster_era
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
