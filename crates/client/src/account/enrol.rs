//! How a device comes to have an account: by making one, or by being linked to one.

use bytes::Bytes;
use lanternpost_crypto::RecoverySecret;
use lanternpost_identity::{AccountId, FullFact, HolderKeys, Policy, create_account};
use lanternpost_wire::{self as wire, Answer, Denial, Facts, GiveUpLink, Request};
use rand::RngExt;

use super::code::{LinkCode, Note, Offer, checked_label};
use super::flow::{Env, Flow, call, done, sleep, try_call, unexpected, when, when_if_soon};
use super::losses::whole_key;
use super::profile::Stage;
use super::{declined, give_back, given_up};
use crate::contacts::canonical_name;
use crate::signal::Boundary;
use crate::storage::{Key, Table};
use crate::{CommandId, Error, Linking, Quorum, Reply, SignUp, SignedUp};

/// How often a waiting device looks whether the cluster still has its offer.
const OFFER_CHECK_MS: u64 = 1_000;
/// Sign-ups that have pushed each other aside wait up to this long, so that one gets through.
const RIVAL_PAUSE_MS: u64 = 300;

/// Goes on with command `id` once no other is sending this home's first fact.
pub(super) fn in_turn(
    id: CommandId,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let is_free = |env: &Env<'_>| {
        let profile = &env.own.profile;
        !matches!(profile.stage, Stage::SigningUp(_))
            || profile.enrolling.is_none_or(|other| !env.cx.open_commands.contains(&other))
    };
    when(is_free, move |env| {
        env.own.profile.enrolling = Some(id);
        then(env)
    })
}

/// The shares stay in the vault from before the account can exist until they have been handed
/// out, so an interrupted sign-up that is repeated ends with the same account and its shares.
pub(super) fn sign_up(env: &mut Env<'_>, request: SignUp) -> Flow {
    let (name, quorum) = (canonical_name(&request.name)?, request.recovery);
    let full = match &env.own.profile.stage {
        Stage::Member { name: own, .. } if *own == name => {
            return give_back::with_invitation(
                env,
                request.invitation,
                move |env, has_returned| match hand_out_shares(env, quorum) {
                    Err(Error::HasAccount) if has_returned => signed_up(env, Vec::new()),
                    handed_out => handed_out,
                },
            );
        }
        Stage::Member { .. } => return Err(Error::HasAccount),
        Stage::SigningUp(full) if full.fact.name() == Some(&name) => (**full).clone(),
        Stage::SigningUp(_) => return after_sign_up(env, |env| sign_up(env, request)),
        _ => {
            let (mut full, mut shares) = draw_first_fact(env, &name, &request)?;
            // With the cluster out of reach, the home stays free for another name or cluster.
            let begin = move |env: &mut Env<'_>| {
                // A home that has given up a link has new keys.
                if full.fact.author() != env.own.profile.keys.id() {
                    (full, shares) = draw_first_fact(env, &name, &request)?;
                }
                if matches!(env.own.profile.stage, Stage::Fresh | Stage::Joining { .. }) {
                    env.cx.db.put(Table::Unshown.key(), &shares);
                    env.own.profile.set_stage(env.cx, Stage::SigningUp(Box::new(full)));
                }
                sign_up(env, request)
            };
            return when(|env| env.cx.session.link().is_some(), |env| after_link(env, None, begin));
        }
    };
    request.invitation.iter().for_each(|typed| env.cx.db.put(invitation_key(), typed));
    *env.at_deadline = Err(Error::Unconfirmed);
    send_first_fact(env, full, move |env, created| match created {
        // The sign-in tells the cluster's version, and with it how a person's shares may be worded.
        Ok(()) if env.cx.config.hold_shares => {
            when_if_soon(|env| env.own.is_signed_in(), move |env| hand_out_shares(env, quorum))
        }
        Ok(()) => hand_out_shares(env, quorum),
        Err(Denial::NameTaken) => Err(Error::NameTaken(name)),
        // The sign-up that took this one's place may have stopped too, so the name may be free.
        Err(Denial::Abandoned) => {
            *env.at_deadline = Err(Error::Unreachable);
            sleep(env.cx.rng.random_range(0..=RIVAL_PAUSE_MS), |env| sign_up(env, request))
        }
        Err(denial) => Err(env.denied(denial)),
    })
}

/// Settles any unfinished sign-up, and goes on only if that has made no account.
pub(super) fn after_sign_up(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let Stage::SigningUp(full) = &env.own.profile.stage else { return then(env) };
    let full = (**full).clone();
    let name = full.fact.name().unwrap_or_default().to_owned();
    *env.at_deadline = Err(Error::Unconfirmed);
    send_first_fact(env, full, move |env, created| {
        if created.is_ok() {
            return Err(Error::refused(format!(
                "an earlier sign-up in this home has made the account {name}; repeat that sign-up to see its recovery shares"
            )));
        }
        env.own.profile.check_not_signing_up()?;
        *env.at_deadline = Err(Error::Unreachable);
        then(env)
    })
}

/// If this home has asked to join an account other than `next`, or has begun to give a link up, goes
/// on only once that account can't add it. It would otherwise keep a member that can never act.
pub(super) fn after_link(
    env: &mut Env<'_>,
    next: Option<AccountId>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let Stage::Joining { account, .. } = env.own.profile.stage else { return then(env) };
    if Some(account) == next && !is_giving_up(env) {
        return then(env);
    }
    let why = "this home has asked to join an account, and that cluster does not say whether it was approved; try again, or use another home folder";
    let before = std::mem::replace(env.at_deadline, Err(Error::Unavailable(why.into())));
    let word = GiveUpLink::new(account, env.own.profile.keys.signing());
    let (device, kept) = (word.device, word.clone());
    env.cx.db.put(giving_up_key(), &device);
    let finish = move |env: &mut Env<'_>, answer| match answer {
        _ if env.cx.member().is_some() => Err(Error::HasAccount),
        Ok(Answer::Done) | Err(Denial::NoSuchAccount) => {
            given_up::keep(env.cx, &[kept]);
            if env.own.profile.keys.id() == device {
                start_afresh(env);
            }
            *env.at_deadline = before;
            after_link(env, next, then)
        }
        Ok(Answer::Account(_)) => {
            env.cx.db.delete(giving_up_key());
            env.own.hurry();
            when(|env| env.cx.member().is_some(), |_| Err(Error::HasAccount))
        }
        Ok(_) => Err(unexpected()),
        Err(denial) => Err(env.denied(denial)),
    };
    withdraw_code(env, |_| try_call(Request::GiveUpLink(word), finish))
}

/// Where a home notes the key that it has begun to give up, which the cluster may refuse by now.
fn giving_up_key() -> Key {
    Table::Offer.key().bytes(b"giving up")
}

fn is_giving_up(env: &Env<'_>) -> bool {
    env.cx.db.get(&giving_up_key()) == Some(env.own.profile.keys.id())
}

/// With new keys, no approval of the old ones can put one device in two accounts.
fn start_afresh(env: &mut Env<'_>) {
    env.cx.db.delete(giving_up_key());
    env.cx.db.delete(Table::Offer.key());
    env.own.profile.keys = HolderKeys::generate(&mut env.cx.rng);
    env.own.profile.set_stage(env.cx, Stage::Fresh);
    env.own.sign_out(env.cx);
}

/// Tells whoever is yet to approve this home's code that it has been given up.
fn withdraw_code(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let Stage::Joining { code: Some(code), .. } = env.own.profile.stage else { return then(env) };
    let id = code.offer_id().withdrawal();
    try_call(Request::PutOffer { id, ciphertext: Bytes::new() }, |env, _| then(env))
}

/// Where the invitation of an unfinished sign-up is kept.
fn invitation_key() -> Key {
    Table::Unshown.key().bytes(b"invitation")
}

/// Joins the account if the cluster takes `full`. A denial gives the sign-up and its shares up,
/// unless an earlier attempt may have made the account.
fn send_first_fact(
    env: &Env<'_>,
    full: FullFact,
    then: impl FnOnce(&mut Env<'_>, Result<(), Denial>) -> Flow + Send + 'static,
) -> Flow {
    let (FullFact { fact, secrets }, invitation) = (full.clone(), env.cx.db.get(&invitation_key()));
    let sign_up = wire::SignUp { fact, secrets, invitation };
    try_call(Request::SignUp(Box::new(sign_up)), move |env, answer| {
        check_pending(env, &full)?;
        match answer {
            Ok(Answer::Receipt(receipt)) => {
                env.cx.keep_receipt(full.fact.id(), receipt);
                enter(env, full)?;
                then(env, Ok(()))
            }
            Ok(_) => Err(unexpected()),
            Err(denial @ (Denial::NameTaken | Denial::Abandoned)) => {
                give_up(env);
                then(env, Err(denial))
            }
            Err(denial) => {
                let name = full.fact.name().unwrap_or_default().to_owned();
                try_call(Request::FindName(name), move |env, owner| {
                    check_pending(env, &full)?;
                    match owner {
                        Ok(Answer::Account(owner)) if owner != full.fact.account() => give_up(env),
                        Err(Denial::NoSuchAccount) => give_up(env),
                        _ => {}
                    }
                    then(env, Err(denial))
                })
            }
        }
    })
}

fn check_pending(env: &Env<'_>, full: &FullFact) -> Result<(), Error> {
    match &env.own.profile.stage {
        Stage::SigningUp(pending) if **pending == *full => Ok(()),
        _ => Err(Error::HasAccount),
    }
}

fn give_up(env: &mut Env<'_>) {
    env.cx.db.delete(Table::Unshown.key());
    env.cx.db.delete(invitation_key());
    env.own.profile.set_stage(env.cx, Stage::Fresh);
}

/// Becomes the first member of the account that `full` has made.
fn enter(env: &mut Env<'_>, full: FullFact) -> Result<(), Error> {
    let (account, keyring) = (full.fact.account(), env.own.keyring(full.fact.account()));
    env.cx.db.delete(invitation_key());
    env.cx.db.put(whole_key(full.fact.id()), &full);
    let own_secrets = (full.fact.id(), full.secrets.for_holder(keyring.id()));
    env.cx.take_facts(
        account,
        Facts { facts: vec![full.fact], next: 1, current: true, ..Facts::default() },
        None,
    );
    let journal = env.cx.contacts.journal(&account).ok_or(Error::NotCurrent)?;
    keyring.learn(&mut env.cx.db, journal, [own_secrets]);
    env.own.join(env.cx, account, Some(Boundary::Heads(Vec::new())));
    env.own.sign_out(env.cx);
    Ok(())
}

/// A new first fact, and its shares.
fn draw_first_fact(
    env: &mut Env<'_>,
    name: &str,
    request: &SignUp,
) -> Result<(FullFact, Vec<String>), Error> {
    let note = Note { label: checked_label(&request.label)?, heads: None };
    let rng = &mut env.cx.rng;
    let secret = RecoverySecret::generate(rng);
    let note = note.encode_with_shares(env.cx.now_ms, &secret, request.recovery);
    let shares =
        secret.split(request.recovery.need, request.recovery.of, rng).map_err(Error::invalid)?;
    let (device, recovery) = (&env.own.profile.keys, HolderKeys::recovery(&secret));
    Ok((create_account(name, Policy::default(), device, &recovery, &note, rng)?, shares))
}

fn hand_out_shares(env: &mut Env<'_>, quorum: Quorum) -> Flow {
    super::shares::check_not_out(env)?;
    let mut shares: Vec<String> = env.cx.db.get(&Table::Unshown.key()).ok_or(Error::HasAccount)?;
    if Some(super::shares::recovery_keys(&shares)?.id()) != env.journal()?.recovery_key() {
        return Err(Error::HasAccount);
    }
    // An earlier attempt may have asked for another quorum than the one that the user will rely on.
    if super::shares::quorum_of(&shares)? != quorum {
        let split = |secret: RecoverySecret| secret.split(quorum.need, quorum.of, &mut env.cx.rng);
        let secret = RecoverySecret::from_shares(&shares.join("\n"));
        shares = secret.and_then(split).map_err(Error::invalid)?;
    }
    if super::shares::may_reword(env) {
        shares = lanternpost_crypto::reworded(&shares);
    }
    env.cx.db.put(Table::Unshown.key(), &shares);
    signed_up(env, shares)
}

fn signed_up(env: &Env<'_>, shares: Vec<String>) -> Flow {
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
    after_sign_up(env, |_| offer(name, label))
}

fn offer(name: String, label: String) -> Flow {
    try_call(Request::FindName(name.clone()), move |env, answer| {
        let account = match answer {
            Ok(Answer::Account(account)) => account,
            Ok(_) => return Err(unexpected()),
            Err(Denial::NoSuchAccount) => return Err(Error::NoSuchName(name)),
            Err(denial) => return Err(env.denied(denial)),
        };
        after_link(env, Some(account), move |env| leave_offer(env, account, label, true))
    })
}

/// A repeat keeps the earlier code if it `may_reuse` it, unless that has another label, has been
/// withdrawn, or someone has taken its offer's place.
fn leave_offer(env: &mut Env<'_>, account: AccountId, label: String, may_reuse: bool) -> Flow {
    env.own.profile.check_not_signing_up()?;
    let earlier = match env.own.profile.stage {
        Stage::Member { .. } => return Err(Error::HasAccount),
        Stage::Joining { account: same, code } if same == account && may_reuse => code,
        _ => None,
    };
    let earlier = earlier.zip(env.cx.db.get::<Bytes>(&Table::Offer.key()));
    let earlier = earlier
        .filter(|(code, ciphertext)| code.open(ciphertext).is_some_and(|it| it.label == label));
    let (is_reused, keys) = (earlier.is_some(), &env.own.profile.keys);
    let offer = Offer { account, enrolment: keys.enrol(account), label };
    let (code, ciphertext) = earlier.unwrap_or_else(|| LinkCode::seal(&offer, &mut env.cx.rng));
    let (id, linking) = (code.offer_id(), Linking { device: keys.id(), code: code.spell() });
    env.own.begin_joining(env.cx, account, Some(code));
    env.cx.db.put(Table::Offer.key(), &ciphertext);
    let finish = move |env: &mut Env<'_>| {
        declined::forget_earlier(env, account, |_| done(Reply::Linking(linking)))
    };
    call(Request::PutOffer { id, ciphertext }, move |env, _| match is_reused {
        false => finish(env),
        true => try_call(Request::GetOffer(id), move |env, stored| match stored {
            Ok(Answer::Offer(stored)) if code.open(&stored).is_none() => {
                leave_offer(env, account, offer.label, false)
            }
            Err(Denial::Fact(_)) => leave_offer(env, account, offer.label, false),
            _ => finish(env),
        }),
    })
}

/// Posts the offer again if the cluster has lost it, to a flood of others or to a restore.
pub(super) fn keep_offer(_: &mut Env<'_>) -> Flow {
    sleep(OFFER_CHECK_MS, |env| {
        if is_giving_up(env) {
            return after_link(env, None, |_| done(Reply::Done));
        }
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
