//! Taking an account back with its recovery key (K6).
//!
//! The key lives only in these flows' memory, and is gone when they end.

use lanternpost_identity::{Change, HolderKeys, Keyring};
use lanternpost_wire::{Answer, Denial, Request};

use super::acting::{self, Acting};
use super::code::{Note, checked_label};
use super::enrol::{after_link, after_sign_up};
use super::flow::{Env, Flow, done, sleep, synced, try_call, unexpected, when, with_facts_of};
use super::give_back::resubmit;
use super::shares::{author, check_holder, recovery_keys};
use super::submit::{Verdict, confirm_removals, submit};
use super::{finishing, takeover};
use crate::{ChangeStatus, Error, Recovered, Reply};

/// A removal is never refused and ends the thief's writing, so two or three facts are enough. This
/// only bounds a cluster that misbehaves.
const MAX_FACTS: u32 = 8;

pub(super) fn recover(env: &mut Env<'_>, shares: &[String], label: &str) -> Flow {
    let (keys, label) = (recovery_keys(shares)?, checked_label(label)?);
    if env.cx.session_state.out {
        return Err(env.denied(Denial::Removed));
    }
    after_sign_up(env, |_| find_account(keys, label))
}

fn find_account(keys: HolderKeys, label: String) -> Flow {
    try_call(Request::FindRecovery(keys.id().key()), move |env, answer| {
        let account = match answer {
            Ok(Answer::Account(account)) => account,
            Ok(_) => return Err(unexpected()),
            Err(Denial::NoSuchAccount) => return Err(unknown_shares()),
            Err(denial) => return Err(env.denied(denial)),
        };
        after_link(env, Some(account), move |env| begin(env, Keyring::new(account, keys), label))
    })
}

fn begin(env: &mut Env<'_>, keyring: Keyring, label: String) -> Flow {
    env.own.profile.check_not_signing_up()?;
    let account = keyring.account();
    match env.cx.member() {
        Some(me) if me.account != account => return Err(Error::HasAccount),
        Some(_) if env.cx.online() => {}
        // A cluster restored from a backup may have lost this device's own recovery.
        Some(_) => {
            env.own.sign_out(env.cx);
            env.own.recovery = Some(Acting::new(env.cx, keyring.clone()));
        }
        None => {
            env.own.begin_joining(env.cx, account, None);
            env.own.recovery = Some(Acting::new(env.cx, keyring.clone()));
        }
    }
    give_back_and_take_over(env, keyring, label)
}

/// A recovery builds on all the facts that are held. The cluster takes some lost ones only from the
/// recovery key (S8).
fn give_back_and_take_over(env: &mut Env<'_>, keyring: Keyring, label: String) -> Flow {
    let go_on = |env: &mut Env<'_>| {
        if env.own.recovery.is_some()
            || env.cx.session_state.out
            || !env.own.holds_lost_facts(env.cx)
        {
            return take_over(env, keyring, label, 0);
        }
        check_holder(env, &keyring)?;
        env.own.sign_out(env.cx);
        env.own.recovery = Some(Acting::new(env.cx, keyring.clone()));
        give_back_and_take_over(env, keyring, label)
    };
    signed_in(env, |env| resubmit(env, |_| with_facts_held(go_on)))
}

fn unknown_shares() -> Error {
    Error::NotFound(
        "no account of this cluster has these shares; check the cluster file, and that the shares are the latest whose replacement ended well. If the cluster was restored since they were made, first run `sync` on any of the account's devices, even a removed one".to_owned(),
    )
}

/// A replacement claims its key before it is admitted, so the account may not have a key that leads
/// to it. A replica that is behind says the same, so the sign-in is repeated until the deadline.
fn signed_in(env: &mut Env<'_>, then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static) -> Flow {
    let (denied, is_member) = (env.own.unapproved_round, env.cx.member().is_some());
    let is_in = move |env: &Env<'_>| is_member || env.own.can_ask(env.cx, &Request::Pending);
    when(
        move |env| is_in(env) || env.own.unapproved_round > denied,
        move |env| {
            if is_in(env) {
                return with_facts_held(then);
            }
            let before = std::mem::replace(env.at_deadline, Err(unknown_shares()));
            when(is_in, |env| {
                *env.at_deadline = before;
                with_facts_held(then)
            })
        },
    )
}

/// Fetches the facts. A thief can add them faster than they come, so if they take more than a page,
/// the recovery key stops that first.
fn with_facts_held(then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static) -> Flow {
    sleep(0, |env| {
        let round = env.own.want_urgent_sync_pass();
        let must_hold = |env: &Env<'_>| env.own.is_far_behind && env.own.recovery.is_some();
        when(
            move |env| {
                env.has_facts_of(round) || env.cx.session_state.lost.is_some() || must_hold(env)
            },
            move |env| match must_hold(env) {
                true => try_call(Request::HoldFacts, move |_, _| with_facts_of(round, then)),
                false => with_facts_of(round, then),
            },
        )
    })
}

/// Writes the next fact that a recovery needs: first the removal, so that no one else can write.
fn take_over(env: &mut Env<'_>, keyring: Keyring, label: String, written: u32) -> Flow {
    check_holder(env, &keyring)?;
    let (journal, keys) = (env.journal()?, &env.own.profile.keys);
    if journal.is_out(keys.id()) {
        return Err(env.denied(Denial::Removed));
    }
    let others: Vec<_> =
        journal.members().into_iter().filter(|device| *device != keys.id()).collect();
    let change = match others.is_empty() {
        false => Change::remove(others),
        true if !env.own.has_all_secrets(env.cx) => {
            *env.at_deadline = Err(Error::Unconfirmed);
            return synced(move |env| take_over(env, keyring, label, written));
        }
        true if !journal.is_member(keys.id()) => Change::DeviceAdded(keys.enrol(keyring.account())),
        true => return finish(env, &keyring),
    };
    let note = change.device().map(|_| Note { label: label.clone(), heads: None });
    let note = note.unwrap_or_default().encode_at(env.cx.now_ms);
    let full = author(env, &keyring, change, &note)?;
    if env.cx.member().is_none() {
        env.own.is_taking_over |= takeover::begin(env.cx, keyring.account(), full.fact.id());
    }
    submit(env, full, Err(Error::Unconfirmed), move |env, verdict| match verdict {
        _ if written < MAX_FACTS => take_over(env, keyring, label, written + 1),
        Verdict::Denied(denial) => Err(env.denied(denial)),
        _ => Err(Error::Unconfirmed),
    })
}

fn finish(env: &mut Env<'_>, keyring: &Keyring) -> Flow {
    let (account, device) = (keyring.account(), env.own.profile.keys.id());
    let recovered = move |status| Reply::Recovered(Recovered { account, device, status });
    *env.at_deadline = Ok(recovered(ChangeStatus::Removing));
    env.own.end_recovery(env.cx);
    acting::forget(&mut env.cx.db);
    when(
        |env| env.cx.online() && env.chats.bounded,
        move |_| {
            confirm_removals(move |env, status| {
                *env.at_deadline = Ok(recovered(status));
                finishing::finish_all(env, move |_| done(recovered(status)))
            })
        },
    )
}
