//! Telling a restored cluster that this device has given back all that it holds (S10).

use lanternpost_wire::{CheckIn, Outage, Request};

use super::flow::{Env, Flow, call, done, synced, when};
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

/// Why the account gets no new messages, if it is in quarantine.
pub(super) fn obstacle(env: &Env<'_>) -> Option<Error> {
    let why = |_| Error::Unavailable(Outage::AccountInQuarantine.to_string());
    env.own.attendance.quarantine.map(why)
}
