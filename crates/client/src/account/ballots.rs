//! Casts this device's ballots, keeps its account's, and gives back those that the cluster loses (S9).

use std::collections::BTreeSet;

use lanternpost_identity::DeviceId;
use lanternpost_wire::limits::MAX_BALLOTS;
use lanternpost_wire::{Act, Answer, Ballot, Ballots, Cast, Denial, HeldBallot, Pending, Request};

use super::flow::{Env, Flow, after, call, done, sleep, synced_facts, try_call, unexpected};
use super::give_back::after_resubmitting;
use super::given_up::next_lost;
use super::held_ballots::{load, own, save};
use super::own::OwnAccount;
use super::unanswered::Unanswered;
use super::v3_votes::{Notes, are_kept, keys};
use super::{given_up, held_ballots, unanswered, v3_votes};
use crate::ctx::Kept;
use crate::storage::Table;
use crate::{Ctx, Error, Reply};

/// How often a ballot may be overtaken by another of this device's before it is given up.
const MAX_ATTEMPTS: u32 = 16;
/// How often a device that is out asks whether its vote is still open.
const VOTE_CHECK_MS: u64 = 60_000;

type Then<T> = Box<dyn FnOnce(&mut Env<'_>, T) -> Flow + Send>;
type Edit = Box<dyn Fn(&Env<'_>, &mut Ballot) -> Result<Act, Error> + Send>;

/// Goes on with what waits at the account, once the cluster has every ballot that this device has,
/// and has this device's word for its open votes.
pub(super) fn fetch(then: impl FnOnce(&mut Env<'_>, Pending) -> Flow + Send + 'static) -> Flow {
    let then: Then<Pending> = Box::new(then);
    let ask =
        |_: &mut Env<'_>| call(Request::Pending, |env, answer| heed(env, take(answer)?, then));
    sleep(0, |env| after_returning(env, ask))
}

/// As [`fetch`], for a device that is about to cast a ballot. That is its word for its open votes, so it
/// casts none beforehand, which the cluster would refuse while its ledger is down.
pub(super) fn fetch_to_cast(
    then: impl FnOnce(&mut Env<'_>, Pending) -> Flow + Send + 'static,
) -> Flow {
    let ask = |_: &mut Env<'_>| {
        call(Request::Pending, |env, answer| match unanswered::lost(env.cx).is_empty() {
            true => exchange(env, take(answer)?, then),
            false => heed(env, take(answer)?, Box::new(then)),
        })
    };
    sleep(0, |env| after_returning(env, ask))
}

/// The rest of [`fetch`], once the cluster has answered.
pub(super) fn heed(env: &mut Env<'_>, pending: Pending, then: Then<Pending>) -> Flow {
    exchange(env, pending, |env, pending| renew(env, pending, then))
}

/// A device that is out stays connected while it has an open vote, since a restore may lose that.
pub(super) fn keep_vote(env: &mut Env<'_>) -> Flow {
    env.own.due.vote_ms = Some(env.cx.now_ms + VOTE_CHECK_MS);
    try_call(Request::Pending, |env, answer| {
        let Ok(answer) = answer else {
            env.own.due.vote_ms = None;
            return done(Reply::Done);
        };
        let end = Box::new(|_: &mut Env<'_>, _| done(Reply::Done));
        exchange(env, take(answer)?, |env, pending| renew(env, pending, end))
    })
}

/// Keeps the ballots in `pending`, and gives back any that it lacks.
pub(super) fn exchange(
    env: &mut Env<'_>,
    pending: Pending,
    then: impl FnOnce(&mut Env<'_>, Pending) -> Flow + Send + 'static,
) -> Flow {
    let then = |env: &mut Env<'_>, pending: Pending| {
        let me = env.cx.me().device;
        let has_voted = pending.removals.iter().any(|it| it.signed_by.contains(&me));
        env.own.due.vote_ms = has_voted.then_some(env.own.due.vote_ms.unwrap_or(0));
        then(env, pending)
    };
    given_up::keep(env.cx, &pending.given_up);
    match keep(env.cx, &pending) {
        lost if lost.is_empty() => then(env, pending),
        lost => give_back(lost, Box::new(then)),
    }
}

/// Casts this device's latest ballot as `edit` leaves it. `pending` is the cluster's last answer.
pub(super) fn cast(
    env: &mut Env<'_>,
    pending: &Pending,
    edit: impl Fn(&Env<'_>, &mut Ballot) -> Result<Act, Error> + Send + 'static,
    then: impl FnOnce(&mut Env<'_>, Result<Pending, Denial>) -> Flow + Send + 'static,
) -> Flow {
    attempt(env, pending, Box::new(edit), Box::new(then), 1)
}

fn take(answer: Answer) -> Result<Pending, Error> {
    let Answer::Pending(pending) = answer else { return Err(unexpected()) };
    Ok(pending)
}

/// Returns the ballots that are later here than in `pending`.
fn keep(cx: &mut Ctx, pending: &Pending) -> Vec<HeldBallot> {
    let (mut held, account) = (load(cx), cx.me().account);
    for new in &pending.ballots {
        let Ballot { device, number, .. } = new.signed.ballot;
        let old = held.iter().find(|it| it.signed.ballot.device == device);
        let is_later = old.is_none_or(|old| old != new && old.signed.ballot.number <= number);
        if is_later && new.signed.check(account).is_ok() {
            held.retain(|it| it.signed.ballot.device != device);
            held.push(new.clone());
        }
    }
    save(cx, held.clone());
    let stored = Ballots::from(&pending.ballots[..]);
    held.retain(|it| it.signed.ballot.number > stored.number(it.signed.ballot.device));
    held.split_off(held.len().saturating_sub(MAX_BALLOTS))
}

/// Facts go first, since they say whose votes count.
fn give_back(lost: Vec<HeldBallot>, then: Then<Pending>) -> Flow {
    let request = Request::ReturnBallots(lost.clone());
    let finish = move |env: &mut Env<'_>, answer| {
        let pending = take(answer)?;
        let refused = keep(env.cx, &pending);
        // With every fact back, the cluster leaves out only former devices' for which it has no room.
        if !env.own.holds_lost_facts(env.cx) {
            let mut held = load(env.cx);
            held.retain(|it| !(lost.contains(it) && refused.contains(it)));
            save(env.cx, held);
        }
        then(env, pending)
    };
    synced_facts(|env| after_resubmitting(env, |_| call(request, finish)))
}

/// Casts a ballot if a vote of this device's is in doubt, or came with a fact and is on none yet,
/// or may have been lost before it was.
fn renew(env: &mut Env<'_>, pending: Pending, then: Then<Pending>) -> Flow {
    let ballot = own(env.cx);
    let voted = pending.removals.iter().filter(|it| it.signed_by.contains(&ballot.device));
    let voted: Vec<_> = voted.map(|removal| removal.device).collect();
    let declined = v3_votes::declines(env.cx, &voted);
    let unlisted = move |ballot: &Ballot| -> Vec<DeviceId> {
        let is_listed = |it: &DeviceId| ballot.against.contains(it) || ballot.spares.contains(it);
        voted.iter().copied().filter(|it| !is_listed(it)).collect()
    };
    if env.own.recovery.is_some() {
        return then(env, pending);
    }
    let lost = unanswered::lost(env.cx);
    if unlisted(&ballot).is_empty()
        && lost.is_empty()
        && declined.is_empty()
        && !pending.in_doubt.contains(&ballot.device)
    {
        unanswered::forget(env.cx);
        forget_old_votes(env, &pending);
        return then(env, pending);
    }
    let edit = move |_: &Env<'_>, ballot: &mut Ballot| {
        ballot.spare(&declined);
        ballot.ask(&unlisted(ballot));
        Ok(if lost.is_empty() { Act::Renew } else { ballot.ask(&lost) })
    };
    cast(env, &pending, edit, |env, renewed| {
        unanswered::forget(env.cx);
        let pending = renewed.map_err(|denial| env.denied(denial))?;
        forget_old_votes(env, &pending);
        then(env, pending)
    })
}

/// This device's next ballot, before any edit.
fn draft(env: &Env<'_>) -> Result<Ballot, Error> {
    let (mut ballot, journal) = (own(env.cx), env.journal()?);
    // The time puts it above a ballot that both the cluster and this home have lost.
    ballot.number = ballot.number.saturating_add(1).max(env.cx.session_state.signed_in.date_ms);
    ballot.forget(|device| journal.is_out(*device));
    Ok(ballot)
}

fn attempt(
    env: &mut Env<'_>,
    pending: &Pending,
    edit: Edit,
    then: Then<Result<Pending, Denial>>,
    attempts: u32,
) -> Flow {
    let mut ballot = draft(env)?;
    let after = Ballots::from(&pending.ballots[..]).number(ballot.device);
    let act = edit(env, &mut ballot)?;
    let signed = ballot.sign(&env.cx.me().signing);
    let request = Request::Cast(Box::new(Cast { signed: signed.clone(), after, act }));
    try_call(request, move |env, answer| {
        let pending = match answer {
            Ok(answer) => take(answer)?,
            Err(denial) => return then(env, Err(denial)),
        };
        let is_taken = pending.ballots.iter().any(|it| it.signed == signed);
        exchange(env, pending, move |env, pending| match is_taken {
            true => then(env, Ok(pending)),
            false if attempts < MAX_ATTEMPTS => attempt(env, &pending, edit, then, attempts + 1),
            false => Err(Error::refused("another copy of this home keeps voting; stop that one")),
        })
    })
}

pub(super) fn after_returning(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let Some(withdrawal) = next_lost(env.cx) else { return then(env) };
    try_call(Request::GiveUpLink(withdrawal.clone()), move |env, _| {
        given_up::keep(env.cx, &[withdrawal]);
        after_returning(env, then)
    })
}

/// Fails if the user has taken back a vote against any of `targets`, other than the first `declines`.
pub(super) fn check_not_declined(
    env: &Env<'_>,
    declines: usize,
    targets: &[DeviceId],
) -> Result<(), Error> {
    match env.own.spared[declines..].iter().any(|it| targets.contains(it)) {
        true => Err(Error::refused("another command has declined this removal meanwhile")),
        false => Ok(()),
    }
}

pub(super) fn has_voted(env: &Env<'_>, pending: &Pending, devices: &[DeviceId]) -> bool {
    let me = env.cx.me().device;
    pending.removals.iter().any(|it| devices.contains(&it.device) && it.signed_by.contains(&me))
}

/// Deletes the notes, and warns of lost votes. With no receipt, those can't come back as they were.
pub(super) fn forget_old_votes(env: &mut Env<'_>, pending: &Pending) {
    if !are_kept(env.cx) {
        return;
    }
    let [votes, ..] = keys();
    for (device, (era, _)) in env.cx.db.get::<Notes<bool>>(&votes).unwrap_or_default() {
        if era != env.cx.session_state.cluster_era
            && env.journal().is_ok_and(|journal| journal.is_member(device))
            && !has_voted(env, pending, &[device])
        {
            let why = format!(
                "a restore lost this device's pending removal of {device:.8}, which may read and send again; repeat the removal"
            );
            env.cx.warn(Kept::Refused(why));
        }
    }
    keys().into_iter().for_each(|key| env.cx.db.delete(key));
}

/// Keeps `devices` until the cluster next lists this device's votes, and has it asked for that.
pub(super) fn note_unanswered(cx: &mut Ctx, own: &mut OwnAccount, devices: &BTreeSet<DeviceId>) {
    let Some(me) = cx.session_state.me.as_ref().map(|me| me.device) else { return };
    let (mut all, era, ballot) =
        (unanswered::load(cx), cx.session_state.cluster_era, held_ballots::own(cx).number);
    all.retain(|it| !devices.contains(&it.device));
    let others = devices.iter().filter(|device| **device != me);
    all.extend(others.map(|&device| Unanswered { device, era, ballot }));
    cx.db.put(Table::Unanswered.key(), &all);
    (own.reviews_ballots, own.due.proposals) = (true, true);
}

/// A ballot counts where a fact can't: its device may be barred, or be out by a change that it can't see.
pub(super) fn vote_meanwhile(env: &mut Env<'_>) -> Flow {
    let mut targets = Vec::from_iter(std::mem::take(&mut env.own.due.unwritten_votes));
    let (me, declines) = (env.cx.me().device, env.own.spared.len());
    let cast = move |_: &mut Env<'_>| {
        fetch_to_cast(move |env, pending| {
            let own = pending.ballots.iter().filter(|it| it.signed.ballot.device == me);
            let listed = Vec::from_iter(own.flat_map(|it| &it.votes).map(|(target, _)| *target));
            targets.retain(|it| !listed.contains(it));
            if targets.is_empty() {
                return done(Reply::Done);
            }
            let edit = move |env: &Env<'_>, ballot: &mut Ballot| {
                check_not_declined(env, declines, &targets)?;
                Ok(ballot.ask(&targets))
            };
            cast(env, &pending, edit, |_, _| done(Reply::Done))
        })
    };
    after(cast, |_| done(Reply::Done))
}
