//! Removals that wait for the cluster's ledger. Their targets are barred meanwhile, but a restore can
//! drop both the removal and the bar. So this device asks again until the cluster has answered, and
//! puts the removal on its ballot, which the account's other devices keep and can give back.

use std::collections::BTreeSet;

use lanternpost_identity::DeviceId;
use lanternpost_wire::{BARS_VERSION, Ballot};

use super::ballots;
use super::flow::{Env, Flow, after, done};
use crate::storage::Table;
use crate::{Ctx, Error, Event, Reply, Warning};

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

/// Has this device [`vote`] against `targets`, and says whether it will.
pub(super) fn plan_vote(env: &mut Env<'_>, targets: Vec<DeviceId>) -> bool {
    let Some(me) = env.cx.member().map(|me| me.device) else { return false };
    let votes = env.cx.session.versions.agreed() >= BARS_VERSION
        && matches!(&targets[..], all @ [_, ..] if !all.contains(&me));
    env.own.due.unwritten_votes.extend(targets.into_iter().filter(|_| votes));
    votes
}

/// A ballot counts where a fact can't: its device may be barred, or be out by a change that it can't see.
pub(super) fn vote(env: &mut Env<'_>) -> Flow {
    let mut targets = Vec::from_iter(std::mem::take(&mut env.own.due.unwritten_votes));
    let (me, declines) = (env.cx.me().device, env.own.spared.len());
    let cast = move |_: &mut Env<'_>| {
        ballots::fetch_to_cast(move |env, pending| {
            let own = pending.ballots.iter().filter(|it| it.signed.ballot.device == me);
            let listed = Vec::from_iter(own.flat_map(|it| &it.votes).map(|(target, _)| *target));
            targets.retain(|it| !listed.contains(it));
            if targets.is_empty() {
                return done(Reply::Done);
            }
            let edit = move |env: &Env<'_>, ballot: &mut Ballot| {
                ballots::check_not_declined(env, declines, &targets)?;
                Ok(ballot.ask(&targets))
            };
            ballots::cast(env, &pending, edit, |_, _| done(Reply::Done))
        })
    };
    after(cast, |_| done(Reply::Done))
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
