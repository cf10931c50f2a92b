//! Taking an account back with its recovery key (K6).
//!
//! The key lives only in these flows' memory, and is gone when they end.

use lanternpost_identity::{Change, HolderKeys, Keyring, Refusal};
use lanternpost_wire::{Answer, BARS_VERSION, Denial, Request};

use super::acting::{self, Acting, View};
use super::code::{Note, checked_label};
use super::enrol::{after_link, after_sign_up};
use super::flow::{Env, Flow, done, sleep, synced, try_call, unexpected, when, with_facts_of};
use super::give_back::resubmit;
use super::shares::{author, check_holder, recovery_keys};
use super::submit::{Verdict, confirm_removals, submit_with};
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
        Some(_) if env.cx.online() && !acting::is_unfinished(&env.cx.db) => {}
        // That recovery may have left epochs unlinked, or a restore may have lost it.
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

/// Writes what a recovery needs next. The removal comes first, so that no one else can write, and a new
/// device joins in the same batch, so that the account is never left with none.
fn take_over(env: &mut Env<'_>, keyring: Keyring, label: String, written: u32) -> Flow {
    check_holder(env, &keyring)?;
    let (journal, keys) = (env.journal()?, &env.own.profile.keys);
    if journal.is_out(keys.id()) {
        return Err(env.denied(Denial::Removed));
    }
    let others: Vec<_> =
        journal.members().into_iter().filter(|device| *device != keys.id()).collect();
    let joining =
        (!journal.is_member(keys.id())).then(|| Change::DeviceAdded(keys.enrol(keyring.account())));
    let (change, sequel) = match joining {
        joining if !others.is_empty() => {
            let is_atomic = env.cx.session.versions.agreed() >= BARS_VERSION;
            (Change::remove(others), joining.filter(|_| is_atomic))
        }
        _ if !env.own.has_all_secrets(env.cx) => {
            *env.at_deadline = Err(Error::Unconfirmed);
            return synced(move |env| take_over(env, keyring, label, written));
        }
        Some(joining) => (joining, None),
        None => match written < MAX_FACTS && has_more_to_link(env, &keyring) {
            true => (Change::EpochRotated, None),
            false => return finish(env, &keyring),
        },
    };
    let note = |change: &Change, now_ms| {
        let note = change.device().map(|_| Note { label: label.clone(), heads: None });
        note.unwrap_or_default().encode_at(now_ms)
    };
    let (now_ms, mut second) = (env.cx.now_ms, None);
    let full = author(env, &keyring, change.clone(), &note(&change, now_ms))?;
    if let Some(change) = sequel {
        let (cx, note) = (&mut *env.cx, note(&change, now_ms));
        let journal = cx.contacts.journal(&keyring.account()).ok_or(Error::NotCurrent)?;
        let view = View::new(&mut cx.db, &mut env.own.recovery);
        second = Some(keyring.author_behind(&view, journal, &full, change, &note, &mut cx.rng)?);
    }
    if env.cx.member().is_none() {
        env.own.is_taking_over |= takeover::begin(env.cx, keyring.account(), full.fact.id());
    }
    submit_with(env, (full, second), Err(Error::Unconfirmed), move |env, verdict| match verdict {
        Verdict::Denied(denial)
            if denial == Denial::Fact(Refusal::KeeperOut.to_string()) && !env.cx.removed() =>
        {
            Err(Error::refused(Refusal::KeeperOut))
        }
        _ if written < MAX_FACTS => take_over(env, keyring, label, written + 1),
        Verdict::Denied(denial) => Err(env.denied(denial)),
        _ => Err(Error::Unconfirmed),
    })
}

/// Whether the recovery key opens epochs that the new device can't. Its joining does not wait for a
/// backlog of secrets, and may have crossed a thief's last facts.
fn has_more_to_link(env: &mut Env<'_>, keyring: &Keyring) -> bool {
    let (cx, is_acting) = (&mut *env.cx, env.own.recovery.is_some());
    let view = View::new(&mut cx.db, &mut env.own.recovery);
    is_acting
        && cx.contacts.journal(&keyring.account()).is_some_and(|it| keyring.must_rotate(&view, it))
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
