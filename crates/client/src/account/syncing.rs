//! The two commands that ask whether the device is current.

use lanternpost_wire::{Answer, Denial, Limit, Request};

use super::flow::{
    Env, Flow, after, done, sleep, synced, synced_if_possible, try_call, when, when_if_soon,
};
use super::own::Removals;
use super::{ballots, blocks, finishing, give_back, held_ballots, refetch, roll_call, submit};
use crate::signal::Signal;
use crate::{Error, Event, Reply, Status, Warning};

pub(super) fn sync(env: &mut Env<'_>) -> Flow {
    *env.at_deadline = Err(Error::NotCurrent);
    refresh_chats(env);
    env.cx.catch_up.question_suspension();
    synced(|env| {
        give_back::after_resubmitting(env, |env| {
            warn_of_lost_facts(env);
            refetch::after_refetching(env, |env| {
                review_ballots(env, |env| blocks::review(env, catch_up))
            })
        })
    })
}

fn catch_up(env: &mut Env<'_>) -> Flow {
    *env.at_deadline = Err(roll_call::obstacle(env).unwrap_or(Error::NotCurrent));
    let finish = |env: &mut Env<'_>| match env.cx.removed() {
        true => settle_and_end(),
        false => finish_changes(env),
    };
    when(has_caught_up, move |_| {
        when_if_soon(|env| !roll_call::is_under_way(env), move |_| when(has_caught_up, finish))
    })
}

/// A device that is out is refused once it has no vote, and then has nothing to review.
fn review_ballots(env: &mut Env<'_>, then: fn(&mut Env<'_>) -> Flow) -> Flow {
    match env.own.reviews_ballots {
        true => after(|_| ballots::fetch(|_, _| done(Reply::Done)), then),
        false => then(env),
    }
}

/// A device that is out may have a vote or a decline to give back. Only its sign-in tells it of a restore.
pub(super) fn sync_when_out(env: &mut Env<'_>) -> Flow {
    let ballot = held_ballots::own(env.cx);
    if ballot.against.is_empty() && ballot.spares.is_empty() {
        return settle_and_end();
    }
    *env.at_deadline = Err(env.denied(Denial::Removed));
    let is_signed_in = |env: &Env<'_>| env.own.can_ask(env.cx, &Request::Pending);
    when_if_soon(is_signed_in, move |env| match is_signed_in(env) {
        true => review_ballots(env, |_| settle_and_end()),
        false => settle_and_end(),
    })
}

/// The process of a device that is out may end with this sync, so it first asks how its sends ended.
fn settle_and_end() -> Flow {
    let removed = |env: &mut Env<'_>| Err(env.denied(Denial::Removed));
    // A device that has just been opened lists those sends at its first flush.
    sleep(1, move |env| {
        *env.at_deadline = Err(env.denied(Denial::Removed));
        when_if_soon(|env| env.cx.uncancelled.is_empty(), removed)
    })
}

fn warn_of_lost_facts(env: &mut Env<'_>) {
    if env.own.holds_lost_facts(env.cx) && !env.cx.session_state.out {
        let why = "the cluster lost a change to this account in a restore, and has not taken it back; if that was a removal, repeat it on another device, or recover with your shares; if grant has been raised since the restore, set it back until this device has synced";
        env.cx.emit(Event::Warning(Warning::Failed(Error::refused(why))));
    }
}

/// It does not wait for a long backlog, and then says that the device is not current.
pub(super) fn status(env: &mut Env<'_>) -> Flow {
    refresh_chats(env);
    synced_if_possible(|env| {
        let held = super::status::status(env)?;
        *env.at_deadline =
            Ok(Reply::Status(Status { current: false, account_current: false, ..held }));
        roll_call::mended(env, |_| {
            when_if_soon(|env| !env.own.is_current(env.cx) || has_caught_up(env), report_status)
        })
    })
}

/// A device that is current says that no removal is open only if the cluster has said so.
fn report_status(env: &mut Env<'_>) -> Flow {
    let status = super::status::status(env)?;
    if env.own.removals != Removals::Unknown || !env.own.is_current(env.cx) {
        return done(Reply::Status(status));
    }
    *env.at_deadline =
        Ok(Reply::Status(Status { current: false, account_current: false, ..status }));
    try_call(Request::Removal, |env, answer| {
        if matches!(answer, Ok(Answer::Removal(removal)) if !removal.is_confirmed()) {
            env.own.removals = Removals::Unconfirmed;
        }
        done(Reply::Status(super::status::status(env)?))
    })
}

fn refresh_chats(env: &mut Env<'_>) {
    env.cx.signals.push_back(Signal::Refresh);
}

fn has_caught_up(env: &Env<'_>) -> bool {
    env.cx.session_state.out
        || env.cx.shut_out().is_some()
        || env.cx.catch_up.is_suspended()
        || env.cx.online() && env.chats.caught_up
}

fn check_admitted(env: &Env<'_>) -> Result<(), Error> {
    match env.cx.session_state.out {
        true => return Err(env.denied(Denial::Removed)),
        false => env.cx.shut_out().map_or(Ok(()), Err)?,
    }
    match env.cx.catch_up.is_suspended() && !env.chats.caught_up {
        true => Err(Error::Restricted(Limit::Suspended)),
        false => Ok(()),
    }
}

/// A process may end with its sync, so it first finishes any removal that was left half done,
/// and any change that has waited long enough.
fn finish_changes(env: &mut Env<'_>) -> Flow {
    check_admitted(env)?;
    let was_current = env.cx.catch_up.has_shown_all();
    *env.at_deadline = verdict(env, was_current);
    finishing::finish_all(env, move |env| match env.own.removals != Removals::Confirmed {
        true => submit::confirm_removals(move |env, _| {
            if was_current {
                // The rotation that ends a removal may be confirmed before its secrets have come.
                let has_keys = |env: &Env<'_>| env.own.has_all_secrets(env.cx);
                return when_if_soon(has_keys, |env| done(verdict(env, true)?));
            }
            // What is held may have waited for just that removal.
            refresh_chats(env);
            when(has_caught_up, |env| {
                check_admitted(env)?;
                done(verdict(env, env.cx.catch_up.has_shown_all())?)
            })
        }),
        false => done(verdict(env, was_current)?),
    })
}

fn verdict(env: &Env<'_>, is_current: bool) -> Result<Reply, Error> {
    if env.own.holds_lost_facts(env.cx) {
        return Err(Error::NotCurrent);
    }
    if is_current { Ok(Reply::Done) } else { Err(Error::Held) }
}
