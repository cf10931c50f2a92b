//! Opening, with the recovery key, the epochs that this device's own keys don't open.
//!
//! New shares reach only what the fact that brings them in links to. A device that was out of the
//! account for a time, or was given junk links, would otherwise leave those epochs behind.

use lanternpost_identity::{EpochId, HolderKeys, Keyring};
use lanternpost_wire::limits::MAX_SECRETS_ASKED;
use lanternpost_wire::{Answer, Denial, Request};

use super::flow::{Env, Flow, synced, try_call, unexpected, when};
use crate::Error;
use crate::signal::Signal;

type Then = Box<dyn FnOnce(&mut Env<'_>) -> Flow + Send>;

/// Syncs, and goes on once the device has opened all that `recovery` opens, if that key is in force.
pub(super) fn synced_with(
    recovery: HolderKeys,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    synced(move |env| {
        let journal = env.journal()?;
        if env.cx.session_state.out || journal.recovery_key() != Some(recovery.id()) {
            return then(env);
        }
        let (keyring, epochs) =
            (Keyring::new(journal.account(), recovery), journal.ids().collect());
        open(env, keyring, epochs, Box::new(then))
    })
}

/// Newest first, since one seal usually leads to all that lies behind it.
fn open(env: &mut Env<'_>, keyring: Keyring, mut epochs: Vec<EpochId>, then: Then) -> Flow {
    epochs.retain(|epoch| keyring.secret(&env.cx.db, *epoch).is_none());
    if epochs.is_empty() {
        return when(|env| env.own.has_all_secrets(env.cx), then);
    }
    let asked = epochs.iter().rev().take(MAX_SECRETS_ASKED).copied().collect();
    try_call(Request::SecretsFor { holder: keyring.id(), epochs: asked }, move |env, answer| {
        let secrets = match answer {
            Ok(Answer::Secrets(secrets)) => secrets,
            Ok(_) => return Err(unexpected()),
            // One of the two keys has gone out meanwhile, and what follows says which.
            Err(Denial::Removed) => return synced(then),
            Err(denial) => return Err(env.denied(denial)),
        };
        let before = epochs.len();
        epochs.retain(|epoch| secrets.iter().all(|(came, _)| came != epoch));
        let journal = env.cx.contacts.journal(&keyring.account());
        let journal = journal.filter(|_| epochs.len() < before).ok_or(Error::NotCurrent)?;
        keyring.learn(&mut env.cx.db, journal, secrets);
        env.cx.signals.push_back(Signal::Journal(keyring.account()));
        open(env, keyring, epochs, then)
    })
}
