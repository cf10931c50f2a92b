//! Removals that wait for the cluster's ledger. Their targets are barred meanwhile, but a restore can
//! drop both the removal and the bar. So this device asks again until the cluster has answered, and
//! puts the removal on its ballot, which the account's other devices keep and can give back.

use std::collections::BTreeSet;

use lanternpost_identity::DeviceId;

use crate::storage::Table;
use crate::{Ctx, Error, Event, Warning};

pub(super) fn load(cx: &Ctx) -> BTreeSet<DeviceId> {
    cx.db.get(&Table::UnwrittenRemovals.key()).unwrap_or_default()
}

/// Takes the cluster's word that a call which removes `targets` waits, and that it has `barred` these
/// devices. If it only `signs`, a bar may take further signatures. Returns what the caller is told if the wait outlasts it.
///
/// `me` is the device that can ask again, and `told` the bars that its user has heard of.
pub(super) fn note(
    cx: &mut Ctx,
    (me, told): (Option<DeviceId>, &mut BTreeSet<DeviceId>),
    (mut targets, signs): (Vec<DeviceId>, bool),
    barred: &[DeviceId],
) -> Error {
    // A device that is leaving will not be there to ask again.
    targets.retain(|it| Some(*it) != me);
    let (before, has_barred) = (load(cx), targets.iter().all(|it| barred.contains(it)));
    if me.is_some() && targets.iter().any(|it| !before.contains(it)) {
        let all = BTreeSet::from_iter(before.iter().chain(&targets));
        cx.db.put(Table::UnwrittenRemovals.key(), &all);
    }
    if signs && !has_barred {
        return Error::UnwrittenSignature;
    }
    let error = Error::Unwritten { has_barred: has_barred && me.is_some() && !targets.is_empty() };
    if has_barred && me.is_some() && targets.iter().any(|it| !told.contains(it)) {
        told.extend(targets);
        cx.emit(Event::Warning(Warning::Failed(error.clone())));
    }
    error
}

/// The recovery key will not be there to ask again, so a device that has shown the shares asks with its own.
pub(super) fn note_recovery(cx: &mut Ctx, targets: Vec<DeviceId>) {
    if cx.member().is_some() && !targets.is_empty() {
        let all = BTreeSet::from_iter(load(cx).into_iter().chain(targets));
        cx.db.put(Table::UnwrittenRemovals.key(), &all);
        cx.db.put(Table::UnwrittenRecovery.key(), &true);
    }
}

/// Whether the recovery key has asked for these removals. This device alone may lack the votes for them.
pub(super) fn are_a_recovery(cx: &Ctx) -> bool {
    cx.db.get(&Table::UnwrittenRecovery.key()) == Some(true)
}

pub(super) fn forget(cx: &mut Ctx, devices: impl IntoIterator<Item = DeviceId>) {
    let before = load(cx);
    let after = &before - &BTreeSet::from_iter(devices);
    if after.is_empty() && !before.is_empty() {
        cx.db.delete(Table::UnwrittenRemovals.key());
        cx.db.delete(Table::UnwrittenRecovery.key());
    } else if after != before {
        cx.db.put(Table::UnwrittenRemovals.key(), &after);
    }
}
