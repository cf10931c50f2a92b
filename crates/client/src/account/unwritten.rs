//! Removals that wait for the cluster's ledger. Their targets are barred meanwhile, but a recovery can
//! drop both the removal and the bar, so this device asks again until the cluster shows either.

use std::collections::BTreeSet;

use lanternpost_identity::DeviceId;

use super::flow::Env;
use crate::storage::Table;
use crate::{Ctx, Error, Event, Warning};

pub(super) fn load(cx: &Ctx) -> BTreeSet<DeviceId> {
    cx.db.get(&Table::UnwrittenRemovals.key()).unwrap_or_default()
}

/// Takes the cluster's word that a call which removes `targets` waits, and that it has `barred` these
/// devices. Returns what the caller is told if the wait outlasts it.
pub(super) fn note(env: &mut Env<'_>, mut targets: Vec<DeviceId>, barred: &[DeviceId]) -> Error {
    // Neither the recovery key nor a device that is leaving will be there to ask again.
    let me = env.cx.member().map(|me| me.device).filter(|_| env.own.recovery.is_none());
    targets.retain(|it| Some(*it) != me);
    let (before, has_barred) = (load(env.cx), targets.iter().all(|it| barred.contains(it)));
    if me.is_some() && targets.iter().any(|it| !before.contains(it)) {
        let all = BTreeSet::from_iter(before.iter().chain(&targets));
        env.cx.db.put(Table::UnwrittenRemovals.key(), &all);
    }
    let error = Error::Unwritten { has_barred: has_barred && me.is_some() && !targets.is_empty() };
    if has_barred && me.is_some() && targets.iter().any(|it| !env.own.barred_early.contains(it)) {
        env.own.barred_early.extend(targets);
        env.cx.emit(Event::Warning(Warning::Failed(error.clone())));
    }
    error
}

pub(super) fn forget(cx: &mut Ctx, devices: impl IntoIterator<Item = DeviceId>) {
    let before = load(cx);
    let after = &before - &BTreeSet::from_iter(devices);
    if after.is_empty() && !before.is_empty() {
        cx.db.delete(Table::UnwrittenRemovals.key());
    } else if after != before {
        cx.db.put(Table::UnwrittenRemovals.key(), &after);
    }
}
