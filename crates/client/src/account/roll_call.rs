//! Telling a restored cluster that this device has given back all that it holds (S10).

use lanternpost_wire::{Attendance, CheckIn, Request};

use super::flow::{Env, Flow, call, done, synced, synced_if_possible, when, when_if_soon};
use super::losses::must_refill;
use super::{ballots, give_back};
use crate::{Error, Reply};

/// Checks in for the account, once its facts and ballots are back.
pub(super) fn for_account(_: &mut Env<'_>) -> Flow {
    synced(|env| {
        give_back::after_resubmitting(env, |_| {
            ballots::fetch(|env, _| match env.own.holds_lost_facts(env.cx) {
                true => Err(Error::NotCurrent),
                false => call(Request::CheckIn(CheckIn::Account), |env, _| {
                    env.own.attendance.owes_account = false;
                    // Only a sign-in tells whether that has ended the quarantine.
                    if env.own.attendance.quarantine.is_some() {
                        env.own.sign_out(env.cx);
                    }
                    done(Reply::Done)
                }),
            })
        })
    })
}

/// Checks in for the account's groups, once their facts are back.
pub(super) fn for_groups(_: &mut Env<'_>) -> Flow {
    let is_ready = |env: &Env<'_>| env.cx.online() && env.chats.has_given_back;
    when(
        move |env| is_ready(env) || !env.own.attendance.owes_groups,
        |env| match env.own.attendance.owes_groups {
            true => call(Request::CheckIn(CheckIn::Groups), |env, _| {
                env.own.attendance.owes_groups = false;
                done(Reply::Done)
            }),
            false => done(Reply::Done),
        },
    )
}

/// A process may end with its command, and others may be waiting for its check-in.
pub(super) fn is_under_way(env: &Env<'_>) -> bool {
    let Attendance { owes_account, owes_groups, quarantine, .. } = env.own.attendance;
    let is_signing_in = quarantine.is_some() && !env.cx.online();
    (owes_account || owes_groups || is_signing_in)
        && !env.cx.session_state.out
        && env.cx.shut_out().is_none()
        && !env.cx.catch_up.is_suspended()
        && !env.own.holds_lost_facts(env.cx)
}

/// Gives back what the cluster has lost of the account, and checks in, if the cluster is in reach. Until
/// then this device's own facts say nothing of what holds there.
pub(super) fn mended(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let is_due = |env: &Env<'_>| {
        (must_refill(env.cx) || env.own.holds_lost_facts(env.cx) || is_under_way(env))
            && !env.own.looks_unreachable(env.cx)
    };
    if !is_due(env) {
        return then(env);
    }
    synced_if_possible(move |env| match is_due(env) {
        true => {
            give_back::after_resubmitting(env, |_| when_if_soon(|env| !is_under_way(env), then))
        }
        false => then(env),
    })
}

/// Ends a command that only reads, once the cluster is [`mended`].
pub(super) fn reply(env: &mut Env<'_>, reply: Reply) -> Flow {
    *env.at_deadline = Ok(reply.clone());
    mended(env, |_| done(reply))
}

/// Why the account gets no new messages, if it is in quarantine.
pub(super) fn obstacle(env: &Env<'_>) -> Option<Error> {
    env.own.attendance.quarantine.map(|_| Error::Quarantined)
}
