//! The ballots that this device holds.

use lanternpost_identity::{DeviceId, MAX_MEMBERS};
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{Ballot, Ballots, HeldBallot};

use crate::Ctx;
use crate::storage::Table;

/// This device's latest ballot, which is blank if it has cast none.
pub(super) fn own(cx: &Ctx) -> Ballot {
    let blank = || Ballot { account: cx.me().account, device: cx.me().device, ..Ballot::default() };
    all(cx).of(cx.me().device).cloned().unwrap_or_else(blank)
}

/// The latest ballots that this device has seen.
pub(super) fn all(cx: &Ctx) -> Ballots {
    load(cx)[..].into()
}

pub(super) fn load(cx: &Ctx) -> Vec<HeldBallot> {
    cx.db.get::<Tagged<_>>(&Table::Ballots.key()).unwrap_or_default().0
}

pub(super) fn save(cx: &mut Ctx, held: Vec<HeldBallot>) {
    if held != load(cx) {
        cx.db.put(Table::Ballots.key(), &Tagged(held));
    }
}

/// The devices that this one has approved, and for which the account has no place left.
pub(super) fn crowded_out(cx: &Ctx) -> Vec<DeviceId> {
    let journal = cx.member().and_then(|me| cx.journal(&me.account));
    let Some(journal) = journal.filter(|it| it.members().len() >= MAX_MEMBERS) else {
        return Vec::new();
    };
    let (all, mut approvals) = (all(cx), own(cx).approvals);
    approvals.retain(|it| !all.0.iter().any(|other| other.ballot.declines.contains(&it.round)));
    approvals.iter().filter_map(|it| it.adds).filter(|it| journal.device(*it).is_none()).collect()
}
