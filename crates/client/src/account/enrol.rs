//! How a device comes to have an account: by making one, or by being linked to one.

use lanternpost_crypto::RecoverySecret;
use lanternpost_identity::{FullFact, HolderKeys, Policy, create_account};
use lanternpost_wire::{self as wire, Answer, Denial, Facts, Request};

use super::code::{LinkCode, Note, Offer, checked_label};
use super::declined;
use super::flow::{Env, Flow, call, done, sleep, synced, try_call, unexpected};
use super::profile::Stage;
use super::submit::whole_key;
use crate::contacts::canonical_name;
use crate::storage::Table;
use crate::{Error, Linking, Quorum, Reply, SignUp, SignedUp};

/// How often a waiting device looks whether the cluster still has its offer.
const OFFER_CHECK_MS: u64 = 1_000;

/// The shares stay in the vault from before the account can exist until they have been handed
/// out, so an interrupted sign-up that is repeated ends with the same account and its shares.
pub(super) fn sign_up(env: &mut Env<'_>, request: SignUp) -> Flow {
    let name = canonical_name(&request.name)?;
    let quorum = request.recovery;
    let full = match &env.own.profile.stage {
        Stage::Member { name: own, .. } if *own == name => {
            return synced(move |env| hand_out_shares(env, quorum));
        }
        Stage::Member { .. } => return Err(Error::HasAccount),
        Stage::SigningUp(full) if full.fact.name() == Some(&name) => (**full).clone(),
        _ => first_fact(env, &name, &request)?,
    };
    let sign_up = wire::SignUp {
        fact: full.fact.clone(),
        secrets: full.secrets.clone(),
        invitation: request.invitation,
    };
    try_call(Request::SignUp(Box::new(sign_up)), move |env, answer| {
        if !matches!(&env.own.profile.stage, Stage::SigningUp(pending) if **pending == full) {
            return Err(Error::HasAccount);
        }
        match answer {
            Ok(Answer::Receipt(receipt)) => env.cx.keep_receipt(full.fact.id(), receipt),
            Ok(_) => return Err(unexpected()),
            Err(Denial::NameTaken) => return Err(Error::NameTaken(name)),
            Err(denial) => return Err(env.denied(denial)),
        }
        let (account, keyring) = (full.fact.account(), env.own.keyring(full.fact.account()));
        env.cx.db.put(whole_key(full.fact.id()), &full);
        let own_secrets = (full.fact.id(), full.secrets.for_holder(keyring.id()));
        env.cx.take_facts(
            account,
            Facts { facts: vec![full.fact], next: 1, current: true, ..Facts::default() },
            None,
        );
        let journal = env.cx.contacts.journal(&account).ok_or(Error::NotCurrent)?;
        keyring.learn(&mut env.cx.db, journal, [own_secrets]);
        env.own.join(env.cx, account, Some(Vec::new()));
        env.own.sign_out(env.cx);
        hand_out_shares(env, quorum)
    })
}

fn first_fact(env: &mut Env<'_>, name: &str, request: &SignUp) -> Result<FullFact, Error> {
    let note = Note { label: checked_label(&request.label)?, heads: None };
    let rng = &mut env.cx.rng;
    let secret = RecoverySecret::generate(rng);
    let note = note.encode_with_shares(env.cx.now_ms, &secret, request.recovery);
    let shares =
        secret.split(request.recovery.need, request.recovery.of, rng).map_err(Error::invalid)?;
    let (device, recovery) = (&env.own.profile.keys, HolderKeys::recovery(&secret));
    let full = create_account(name, Policy::default(), device, &recovery, &note, rng)?;
    env.cx.db.put(Table::Unshown.key(), &shares);
    env.own.profile.set_stage(env.cx, Stage::SigningUp(Box::new(full.clone())));
    Ok(full)
}

fn hand_out_shares(env: &mut Env<'_>, quorum: Quorum) -> Flow {
    let mut shares: Vec<String> = env.cx.db.get(&Table::Unshown.key()).ok_or(Error::HasAccount)?;
    if Some(super::recover::recovery_keys(&shares)?.id()) != env.journal()?.recovery_key() {
        return Err(Error::HasAccount);
    }
    // An earlier attempt may have asked for another quorum than the one that the user will rely on.
    if super::shares::quorum_of(&shares)? != quorum {
        let split = |secret: RecoverySecret| secret.split(quorum.need, quorum.of, &mut env.cx.rng);
        let secret = RecoverySecret::from_shares(&shares.join("\n"));
        shares = secret.and_then(split).map_err(Error::invalid)?;
        env.cx.db.put(Table::Unshown.key(), &shares);
    }
    done(Reply::SignedUp(SignedUp {
        account: env.cx.me().account,
        device: env.cx.me().device,
        shares,
    }))
}

pub(super) fn link(env: &mut Env<'_>, name: &str, label: &str) -> Flow {
    let (name, label) = (canonical_name(name)?, checked_label(label)?);
    if env.cx.member().is_some() {
        return Err(Error::HasAccount);
    }
    try_call(Request::FindName(name.clone()), move |env, answer| {
        let account = match answer {
            Ok(Answer::Account(account)) => account,
            Ok(_) => return Err(unexpected()),
            Err(Denial::NoSuchAccount) => return Err(Error::NoSuchName(name)),
            Err(denial) => return Err(env.denied(denial)),
        };
        let code = match env.own.profile.stage {
            Stage::Member { .. } => return Err(Error::HasAccount),
            Stage::Joining { account: same, code: Some(code) } if same == account => code,
            _ => LinkCode::generate(&mut env.cx.rng),
        };
        env.own.begin_joining(env.cx, account, Some(code));
        let keys = &env.own.profile.keys;
        let linking = Linking { device: keys.id(), code: code.spell() };
        let ciphertext =
            code.seal(&Offer { account, enrolment: keys.enrol(account), label }, &mut env.cx.rng);
        env.cx.db.put(Table::Offer.key(), &ciphertext);
        call(Request::PutOffer { id: code.offer_id(), ciphertext }, move |env, _| {
            declined::forget_earlier(env, account, |_| done(Reply::Linking(linking)))
        })
    })
}

/// Posts the offer again if the cluster has lost it, to a flood of others or to a restore.
pub(super) fn keep_offer(_: &mut Env<'_>) -> Flow {
    sleep(OFFER_CHECK_MS, |env| {
        let (&Stage::Joining { code: Some(code), account }, Some(ciphertext)) =
            (&env.own.profile.stage, env.cx.db.get(&Table::Offer.key()))
        else {
            return done(Reply::Done);
        };
        let id = code.offer_id();
        try_call(Request::GetOffer(id), move |env, found| match found {
            Ok(_) => declined::check(env, account),
            Err(_) => call(Request::PutOffer { id, ciphertext }, |_, _| done(Reply::Done)),
        })
    })
}
