//! Handing the account over to a new recovery key (K6), and shares that are still to be shown.

use lanternpost_crypto::RecoverySecret;
use lanternpost_identity::{Change, FullFact, HolderKeys, Keyring};
use lanternpost_wire::{Denial, Version};

use super::acting::View;
use super::change::MAX_REMAKES;
use super::code::{Details, Note};
use super::flow::{Env, Flow, done, synced, when};
use super::reopen;
use super::roll_call::mended;
use super::submit::{Verdict, confirm_removals, submit};
use crate::signal::Signal;
use crate::storage::Table;
use crate::{Error, Quorum, Reply, SharesInfo};

/// Puts in force a whole set of shares that the user already has.
pub(super) fn install(old: &[String], new: &[String]) -> Flow {
    let (old, secret, quorum) = (recovery_keys(old)?, secret_of(new)?, quorum_of(new)?);
    reopen::synced_with(old.clone(), move |env| {
        mended(env, move |env| {
            let (journal, new) = (env.journal()?, HolderKeys::recovery(&secret).id());
            if journal.recovery_key() == Some(new) && journal.is_out(old.id()) {
                return confirm(env);
            }
            let old = Keyring::new(env.cx.me().account, old);
            check_holder(env, &old)?;
            hand_over(env, old, secret, quorum, 0)
        })
    })
}

/// Lets the cluster see that the shares are on this device, by a rotation that their key signs (G9).
pub(super) fn show(shares: &[String]) -> Flow {
    let keys = recovery_keys(shares)?;
    synced(move |env| {
        mended(env, move |env| {
            let keyring = Keyring::new(env.cx.me().account, keys);
            check_holder(env, &keyring)?;
            let full = author(env, &keyring, Change::EpochRotated, &[])?;
            submit(env, full, Ok(Reply::Done), |env, verdict| match verdict {
                Verdict::Denied(denial) => Err(env.denied(denial)),
                _ => done(Reply::Done),
            })
        })
    })
}

fn hand_over(
    env: &mut Env<'_>,
    old: Keyring,
    secret: RecoverySecret,
    quorum: Quorum,
    remakes: u32,
) -> Flow {
    let new = HolderKeys::recovery(&secret);
    let (policy, recovery) = (env.journal()?.policy(), Some(new.enrol(old.account())));
    let note = Note::default().encode_with_shares(env.cx.now_ms, &secret, quorum);
    let full = author(env, &old, Change::PolicyChanged { policy, recovery }, &note)?;
    submit(env, full, Ok(Reply::Done), move |env, verdict| match verdict {
        // The fact of an earlier attempt may have arrived first, with the same new key.
        Verdict::Denied(denial) if env.journal()?.recovery_key() != Some(new.id()) => {
            if env.journal()?.policy() == policy || remakes >= MAX_REMAKES {
                return Err(env.denied(denial));
            }
            check_holder(env, &old)?;
            hand_over(env, old, secret, quorum, remakes + 1)
        }
        // Contacts hear of the new key only once the account is settled.
        _ => {
            *env.at_deadline = Ok(Reply::Done);
            let is_settled = |env: &Env<'_>| {
                env.cx.session_state.out
                    || env.journal().is_ok_and(|it| it.sending_epoch().is_some())
            };
            when(is_settled, confirm)
        }
    })
}

/// Waits until no restore can bring the old shares back. The new ones are in force in any case.
fn confirm(env: &mut Env<'_>) -> Flow {
    if unshown(env).is_some_and(|held| !is_in_force(env, &held)) {
        env.cx.db.erase(Table::Unshown.key());
    }
    *env.at_deadline = Ok(Reply::Done);
    confirm_removals(|_, _| renew_keys())
}

/// A contact that finds a new key offers the store nothing under the one that the old shares open.
/// The renewal that follows any rotation may have been another process's, or too early for a shard.
fn renew_keys() -> Flow {
    let is_idle =
        |env: &Env<'_>| env.chats.renewed && env.cx.signals.is_empty() || env.cx.session_state.out;
    when(is_idle, move |env| {
        env.cx.signals.push_back(Signal::SharesReplaced);
        when(is_idle, |_| done(Reply::Done))
    })
}

pub(super) fn describe(env: &Env<'_>) -> Flow {
    let unshown = unshown(env).filter(|it| !env.cx.session_state.out && is_in_force(env, it));
    let unshown = unshown.unwrap_or_default();
    let (quorum, key) = (noted(env)?.quorum, env.journal()?.recovery_key());
    done(Reply::SharesInfo(SharesInfo { quorum, key, unshown, may_reword: may_reword(env) }))
}

/// Until then the user may have to go back to a program that can't read such shares.
pub(super) fn may_reword(env: &Env<'_>) -> bool {
    const REWORDED_SHARES: Version = 6;
    env.cx.session.versions.agreed() >= REWORDED_SHARES
}

/// Erases the vault's shares if they are these.
pub(super) fn forget(env: &mut Env<'_>, shown: &[String]) -> Flow {
    if let Some(held) = unshown(env)
        && recovery_keys(&held)?.id() == recovery_keys(shown)?.id()
    {
        env.cx.db.erase(Table::Unshown.key());
    }
    done(Reply::Done)
}

/// A device that is out hands out no shares, since it may be a thief's.
pub(super) fn check_not_out(env: &Env<'_>) -> Result<(), Error> {
    if env.cx.session_state.out { Err(env.denied(Denial::Removed)) } else { Ok(()) }
}

/// One share can't give the recovery key, so it is compared with the digest noted beside that key.
pub(super) fn check(share: &str) -> Flow {
    if let Ok(keys) = recovery_keys(&[share.to_owned()]) {
        return synced(|env| {
            mended(env, |env| {
                check_not_out(env)?;
                check_holder(env, &Keyring::new(env.cx.me().account, keys))?;
                done(Reply::ShareChecked(true))
            })
        });
    }
    let set = RecoverySecret::header_of(share).map_err(Error::invalid)?.set;
    synced(move |env| {
        mended(env, move |env| match noted(env)?.set {
            Some(in_force) if in_force != set => Err(Error::refused(
                "that share is another account's, or has been replaced; use one of this account's newest shares",
            )),
            noted => done(Reply::ShareChecked(noted.is_some())),
        })
    })
}

/// That of a whole set.
pub(super) fn quorum_of(shares: &[String]) -> Result<Quorum, Error> {
    let need = RecoverySecret::header_of(&shares.join("\n")).map_err(Error::invalid)?.need;
    Ok(Quorum { need, of: shares.len().try_into().map_err(Error::invalid)? })
}

fn secret_of(shares: &[String]) -> Result<RecoverySecret, Error> {
    RecoverySecret::from_shares(&shares.join("\n")).map_err(Error::invalid)
}

fn is_in_force(env: &Env<'_>, shares: &[String]) -> bool {
    let in_force = env.journal().ok().and_then(|journal| journal.recovery_key());
    recovery_keys(shares).is_ok_and(|keys| Some(keys.id()) == in_force)
}

fn unshown(env: &Env<'_>) -> Option<Vec<String>> {
    env.cx.db.get(&Table::Unshown.key())
}

/// What was noted beside the recovery key in force.
fn noted(env: &Env<'_>) -> Result<Details, Error> {
    let grant = env.journal()?.recovery_grant();
    let note = grant.and_then(|grant| env.cx.keyring().note(&env.cx.db, grant));
    Ok(Note::decode_with_details(note).1)
}

pub(super) fn recovery_keys(shares: &[String]) -> Result<HolderKeys, Error> {
    let secret = RecoverySecret::from_shares(&shares.join("\n")).map_err(Error::invalid)?;
    Ok(HolderKeys::recovery(&secret))
}

pub(super) fn check_holder(env: &Env<'_>, keyring: &Keyring) -> Result<(), Error> {
    match env.journal()? {
        journal if journal.needs_upgrade() => Err(Error::Upgrade),
        journal if journal.recovery_key() == Some(keyring.id()) => Ok(()),
        journal if journal.is_out(keyring.id()) => {
            Err(Error::refused("these shares have been replaced; use the newer ones"))
        }
        _ => Err(Error::refused(
            "these shares are not this account's; check which account they were made for",
        )),
    }
}

pub(super) fn author(
    env: &mut Env<'_>,
    keyring: &Keyring,
    change: Change,
    note: &[u8],
) -> Result<FullFact, Error> {
    let cx = &mut *env.cx;
    let journal = cx.contacts.journal(&keyring.account()).ok_or(Error::NotCurrent)?;
    Ok(keyring.author_alone(
        &View::new(&mut cx.db, &mut env.own.recovery),
        journal,
        change,
        note,
        &mut cx.rng,
    )?)
}
