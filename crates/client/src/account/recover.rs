//! What the recovery key does (K6): take the account back, or hand over to a new recovery key.
//!
//! The key lives only in these flows' memory, and is gone when they end.

use lanternpost_crypto::RecoverySecret;
use lanternpost_identity::{Change, FullFact, HolderKeys, Keyring};
use lanternpost_wire::{Answer, Denial, Request};

use super::acting::{Acting, View};
use super::code::{Note, checked_label};
use super::flow::{Env, Flow, done, synced, try_call, unexpected, when};
use super::submit::{confirm_removals, submit};
use super::upkeep::resubmit;
use crate::storage::Table;
use crate::{ChangeStatus, Error, Quorum, Recovered, Reply};

/// A removal is never refused and ends the thief's writing, so two or three facts are enough. This
/// only bounds a cluster that misbehaves.
const MAX_FACTS: u32 = 8;

pub(super) fn recovery_keys(shares: &[String]) -> Result<HolderKeys, Error> {
    let secret = RecoverySecret::from_shares(&shares.join("\n")).map_err(Error::invalid)?;
    Ok(HolderKeys::recovery(&secret))
}

pub(super) fn recover(env: &mut Env<'_>, shares: &[String], label: &str) -> Flow {
    let (keys, label) = (recovery_keys(shares)?, checked_label(label)?);
    if env.cx.standing.out {
        return Err(env.denied(Denial::Removed));
    }
    try_call(Request::FindRecovery(keys.id().key()), move |env, answer| {
        let account = match answer {
            Ok(Answer::Account(account)) => account,
            Ok(_) => return Err(unexpected()),
            Err(Denial::NoSuchAccount) => {
                return Err(Error::NotFound(
                    "no account of this cluster has these shares; check the cluster file, and that the shares are the latest".to_owned(),
                ));
            }
            Err(denial) => return Err(env.denied(denial)),
        };
        let keyring = Keyring::new(account, keys);
        match env.cx.member() {
            Some(me) if me.account != account => return Err(Error::HasAccount),
            Some(_) if env.cx.online() => {}
            // A cluster restored from a backup may have lost this device's own recovery.
            Some(_) => {
                env.own.sign_out(env.cx);
                env.own.recovery = Some(Acting::new(keyring.clone()));
            }
            None => {
                env.own.begin_joining(env.cx, account, None);
                env.own.recovery = Some(Acting::new(keyring.clone()));
            }
        }
        synced(|env| resubmit(env, |_| synced(|env| take_over(env, keyring, label, 0))))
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
        true if !journal.is_member(keys.id()) => Change::DeviceAdded(keys.enrol(keyring.account())),
        true => return finish(env, &keyring),
    };
    let note = change.device().map(|_| Note { label: label.clone(), heads: None }.encode());
    let full = author(env, &keyring, change, &note.unwrap_or_default())?;
    submit(env, full, Err(Error::Unconfirmed), move |env, verdict| match verdict {
        _ if written < MAX_FACTS => take_over(env, keyring, label, written + 1),
        Ok(()) => Err(Error::Unconfirmed),
        Err(denial) => Err(env.denied(denial)),
    })
}

fn finish(env: &mut Env<'_>, keyring: &Keyring) -> Flow {
    let (account, device) = (keyring.account(), env.own.profile.keys.id());
    let recovered = move |status| Reply::Recovered(Recovered { account, device, status });
    *env.at_deadline = Ok(recovered(ChangeStatus::Removing));
    env.own.end_recovery(env.cx);
    when(
        |env| env.cx.online() && env.chats.bounded,
        move |_| confirm_removals(move |_, status| done(recovered(status))),
    )
}

/// The new shares stay in the vault from before they can be in force until they have been handed
/// out. Otherwise a lost answer could leave the account with shares that no one has seen.
pub(super) fn replace_shares(shares: &[String], quorum: Quorum) -> Flow {
    let old = recovery_keys(shares)?;
    synced(move |env| {
        let account = env.cx.me().account;
        let unshown: Option<Vec<String>> = env.cx.db.get(&Table::Unshown.key());
        let secret = match unshown {
            Some(shares) => {
                RecoverySecret::from_shares(&shares.join("\n")).map_err(Error::invalid)?
            }
            None => RecoverySecret::generate(&mut env.cx.rng),
        };
        let (journal, reused) = (env.journal()?, HolderKeys::recovery(&secret).id());
        let in_force = journal.recovery_key() == Some(reused) && journal.is_out(old.id());
        let spent = !in_force && (journal.is_holder(reused) || journal.is_out(reused));
        let secret = if spent { RecoverySecret::generate(&mut env.cx.rng) } else { secret };
        let shares =
            secret.split(quorum.need, quorum.of, &mut env.cx.rng).map_err(Error::invalid)?;
        if in_force {
            return done(Reply::Shares(shares));
        }
        let keyring = Keyring::new(account, old);
        check_holder(env, &keyring)?;
        let new = HolderKeys::recovery(&secret);
        let recovery = Some(new.enrol(account));
        let full = author(
            env,
            &keyring,
            Change::PolicyChanged { policy: env.journal()?.policy(), recovery },
            &Note::default().encode_with_set(&secret),
        )?;
        env.cx.db.put(Table::Unshown.key(), &shares);
        submit(env, full, Ok(Reply::Shares(shares.clone())), move |env, verdict| match verdict {
            // The fact of an earlier attempt may have arrived first, with the same new key.
            Err(denial) if env.journal()?.recovery_key() != Some(new.id()) => {
                Err(env.denied(denial))
            }
            _ => done(Reply::Shares(shares)),
        })
    })
}

/// Erases the vault's shares if they are these, and not those of a replacement begun since.
pub(super) fn forget_shares(env: &mut Env<'_>, shown: &[String]) -> Flow {
    if let Some(held) = env.cx.db.get::<Vec<String>>(&Table::Unshown.key())
        && recovery_keys(&held)?.id() == recovery_keys(shown)?.id()
    {
        env.cx.db.erase(Table::Unshown.key());
    }
    done(Reply::Done)
}

/// One share can't give the recovery key, so it is compared with the digest noted beside that key.
pub(super) fn check_share(share: &str) -> Flow {
    let set = RecoverySecret::set_of(share).map_err(Error::invalid)?;
    synced(move |env| {
        let grant = env.journal()?.recovery_grant();
        let note = grant.and_then(|grant| env.cx.keyring().note(&env.cx.db, grant));
        match Note::decode_with_set(note).1 {
            Some(in_force) if in_force != set => Err(Error::refused(
                "that share is another account's, or has been replaced; use one of this account's newest shares",
            )),
            noted => done(Reply::ShareChecked(noted.is_some())),
        }
    })
}

fn check_holder(env: &Env<'_>, keyring: &Keyring) -> Result<(), Error> {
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

fn author(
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
