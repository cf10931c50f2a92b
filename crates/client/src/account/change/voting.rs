//! Putting this device's votes and signatures on its ballot (S9).

use lanternpost_identity::{Change, DeviceId, Proposal};
use lanternpost_wire::{Ballot, Denial, Pending};

use super::{check_targets, complete, decline};
use crate::Error;
use crate::account::flow::{Env, Flow, sleep, synced_facts, when, when_if_soon, with_facts_of};
use crate::account::{ballots, held_ballots, pending};

/// As [`synced_facts`]. A thief can write facts faster than this device fetches them, so if many are
/// still to come after a while, it first bars `devices`, which takes none.
pub(super) fn with_facts_or_bars(
    devices: Vec<DeviceId>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    sleep(0, |env| {
        let (round, me) = (env.own.want_urgent_sync_pass(), env.cx.me().device);
        let has_facts =
            move |env: &Env<'_>| env.has_facts_of(round) || env.cx.session_state.lost.is_some();
        let go_on = move |env: &mut Env<'_>| match has_facts(env)
            || devices.contains(&me)
            || check_targets(env, &devices).is_err()
        {
            true => with_facts_of(round, then),
            false => bar(env, devices, |_, _| synced_facts(then)),
        };
        when_if_soon(has_facts, move |_| {
            when(move |it| has_facts(it) || it.own.is_far_behind, go_on)
        })
    })
}

/// Some of `devices` are not among this device's facts. If their links wait for the ledger, it bars them,
/// and goes on once those are written.
pub(super) fn bar_joiners(
    devices: Vec<DeviceId>,
    then: fn(&mut Env<'_>, Vec<DeviceId>) -> Flow,
) -> Flow {
    ballots::fetch_to_cast(move |env, pending| {
        let (journal, joiners) = (env.journal()?, pending.joiners.unwrap_or_default());
        let are_known =
            devices.iter().all(|it| journal.device(*it).is_some() || joiners.contains(it));
        let (targets, go_on) =
            (devices.clone(), move || synced_facts(move |env| then(env, devices)));
        if are_known { pending::vote(targets, |_, _| go_on()) } else { go_on() }
    })
}

/// Votes against `devices`. Where removals take several, it first signs one on the heads that it holds.
fn bar(
    env: &mut Env<'_>,
    devices: Vec<DeviceId>,
    then: impl FnOnce(&mut Env<'_>, Pending) -> Flow + Send + 'static,
) -> Flow {
    let cx = &mut *env.cx;
    let me = cx.session_state.me.as_ref().ok_or(Error::NoAccount)?;
    let journal = cx.contacts.journal(&me.account).ok_or(Error::NotCurrent)?;
    let change = Change::remove(devices.iter().copied().filter(|it| journal.is_member(*it)));
    let own = me.keyring.propose(&cx.db, journal, change, &[], &mut cx.rng);
    match journal.signatures_missing(&own, None)? {
        0 => pending::vote(devices, then),
        _ => cast_approval(own, |_, _| pending::vote(devices, then)),
    }
}

pub(super) fn cast_approval(
    proposal: Proposal,
    then: impl FnOnce(&mut Env<'_>, Result<Pending, Denial>) -> Flow + Send + 'static,
) -> Flow {
    ballots::fetch_to_cast(move |env, pending| {
        let (id, seen) = (proposal.id(), held_ballots::all(env.cx));
        let round = seen.signed_round(id).max(seen.open_round(id, &proposal.change));
        let edit = move |env: &Env<'_>, ballot: &mut Ballot| {
            let journal = env.journal()?;
            ballot.approvals.retain(|it| it.adds.is_none_or(|new| journal.device(new).is_none()));
            Ok(ballot.approve(&proposal, round, env.cx.session_state.cluster_era))
        };
        decline::forget(env.cx, id);
        ballots::cast(env, &pending, edit, then)
    })
}

/// Lists the votes of a removal that has to wait. If the device's ballot spares a target, the fact
/// has counted for nothing, so its vote lifts that, and it begins again. It does neither over a later decline
/// than the first `declines`.
pub(super) fn put_on_ballot(
    env: &mut Env<'_>,
    pending: &Pending,
    proposal: Proposal,
    remakes: Option<u32>,
    declines: usize,
) -> Flow {
    let targets = proposal.change.removed().to_vec();
    let was_spared = held_ballots::own(env.cx).spares.iter().any(|it| targets.contains(it));
    let edit = move |env: &Env<'_>, ballot: &mut Ballot| {
        ballots::check_not_declined(env, declines, &targets)?;
        Ok(ballot.ask(&targets))
    };
    ballots::cast(env, pending, edit, move |env, cast| match cast {
        Ok(_) if was_spared => complete(env, proposal, remakes),
        Ok(pending) => {
            synced_facts(move |env| pending::report(env, &pending, proposal.change.removed()))
        }
        Err(denial) => Err(env.denied(denial)),
    })
}
