//! Keeps the words with which links were given up, and repeats them to a cluster that has lost data.
//!
//! The home that gave a link up has its word, and so has every device that saw the proposal end.

use lanternpost_wire::GiveUpLink;

use crate::Ctx;
use crate::storage::Table;

/// Only the latest can be lost to any but a very old backup.
const MOST: usize = 32;

/// Oldest first, each with the era in which the cluster last had it.
fn load(cx: &Ctx) -> Vec<(GiveUpLink, u64)> {
    cx.db.get(&Table::GivenUp.key()).unwrap_or_default()
}

/// Notes that the cluster has these, or has no more use for them.
pub(super) fn keep(cx: &mut Ctx, withdrawals: &[GiveUpLink]) {
    let (mut all, era) = (load(cx), cx.era());
    for withdrawal in withdrawals {
        if !all.contains(&(withdrawal.clone(), era)) && withdrawal.is_signed() {
            all.retain(|(it, _)| it != withdrawal);
            all.push((withdrawal.clone(), era));
            cx.db.put(Table::GivenUp.key(), &&all[all.len().saturating_sub(MOST)..]);
        }
    }
}

/// One that the cluster may have lost.
pub(super) fn next_lost(cx: &Ctx) -> Option<GiveUpLink> {
    load(cx).into_iter().find(|(_, era)| *era != cx.era()).map(|(withdrawal, _)| withdrawal)
}
