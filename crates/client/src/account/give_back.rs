//! Giving a restored cluster the facts that it has lost (S8).

use lanternpost_identity::{Fact, FactId, FactSecrets, FullFact};
use lanternpost_wire::limits::{MAX_SECRETS_ASKED, MAX_SUBMITTED_FACTS};
use lanternpost_wire::{Answer, Denial, Facts, LostFact, Request, SignUp};

use super::acting::View;
use super::flow::{Env, Flow, call, done, sleep, synced, try_call, unexpected, when};
use super::losses::{first_fact, lost_replacement, must_refill, whole_key};
use crate::storage::Table;
use crate::{Error, Event, Reply, Warning};

/// How many of the latest facts are offered again even though the cluster seems to have them.
const NEWER_FACTS: usize = 64;
/// How many facts a device offers at first when it does not know how many were lost.
const REJOIN_FACTS: usize = 256;

/// Gives a cluster that was restored from a backup the facts that it lost, whoever wrote them. It
/// tries again until the facts before them are back too.
pub(super) fn restore(env: &mut Env<'_>) -> Flow {
    resubmit(env, |_| sleep(RESUBMIT_PAUSE_MS, |_| take_stock(|_| done(Reply::Done))))
}

/// Syncs after a pass of giving back, and gives up what need not return.
fn take_stock(then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static) -> Flow {
    synced(|env| {
        super::forget::needless_facts(env);
        then(env)
    })
}

/// As [`restore`], for a device that can't sign in because its own joining was lost. It can't ask
/// what else was, so it offers all the latest facts, and twice as many each time.
pub(super) fn rejoin(env: &mut Env<'_>) -> Flow {
    resubmit_latest(env, |env| {
        env.own.rejoins += 1;
        env.own.hurry();
        sleep(RESUBMIT_PAUSE_MS, |_| done(Reply::Done))
    })
}

pub(super) fn resubmit_latest(
    env: &Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let journal = env.journal()?;
    let count = REJOIN_FACTS << env.own.rejoins.min(16);
    let latest = journal.ids().skip(1).rev().take(count).filter_map(|id| held(env, id));
    resubmit_each(env, latest.chain(first_fact(env.cx, journal)).collect(), then)
}

/// Spends `invitation` on this home's account, if that is lost and can't return by itself.
/// `then` learns whether it was, once the device has synced.
pub(super) fn with_invitation(
    env: &mut Env<'_>,
    invitation: Option<String>,
    then: impl FnOnce(&mut Env<'_>, bool) -> Flow + Send + 'static,
) -> Flow {
    let first = FactId(env.cx.me().account.0);
    let whole = invitation.as_ref().and_then(|_| first_fact(env.cx, env.journal().ok()?));
    let Some(FullFact { fact, secrets }) = whole else { return synced(|env| then(env, false)) };
    let round = env.own.want_sync_pass();
    let has_synced = move |env: &Env<'_>| env.own.has_synced(round) || env.cx.session_state.out;
    let give_back = move |env: &mut Env<'_>| {
        if env.cx.session_state.lost.is_none() {
            return synced(|env| then(env, false));
        }
        let request = Request::SignUp(Box::new(SignUp { fact, secrets, invitation }));
        try_call(request, move |env, answer| {
            let Answer::Receipt(receipt) = answer.map_err(loss)? else { return Err(unexpected()) };
            env.cx.keep_receipt(first, receipt);
            env.own.hurry();
            // The sign-in ends the loss, once the facts that added this device are back too.
            let is_back = |env: &Env<'_>| env.cx.session_state.lost.is_none();
            when(is_back, |_| synced(|env| then(env, true)))
        })
    };
    when(move |env| has_synced(env) || env.cx.session_state.lost.is_some(), give_back)
}

/// A fact with as much as this device has of its secrets.
fn held(env: &Env<'_>, id: FactId) -> Option<FullFact> {
    env.cx.db.get(&whole_key(id)).or_else(|| env.cx.bare_fact(env.own.profile.account()?, id))
}

/// Supplies the secrets of facts that others gave back without them. The last look must begin when
/// the cluster has every fact, since a contact may yet be the one to bring any that it lacks.
fn refill(env: &mut Env<'_>, then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static) -> Flow {
    if !must_refill(env.cx) {
        return then(env);
    }
    let (era, is_last) = (env.cx.era(), !env.own.holds_lost_facts(env.cx));
    let finish = move |env: &mut Env<'_>| {
        if is_last && env.cx.era() == era {
            env.cx.db.delete(Table::Refill.key());
        }
        then(env)
    };
    let count = if is_last { usize::MAX } else { NEWER_FACTS };
    refill_each(env, env.journal()?.ids().rev().take(count).collect(), Box::new(finish))
}

fn refill_each(env: &mut Env<'_>, mut facts: Vec<FactId>, then: Then) -> Flow {
    if facts.is_empty() {
        return then(env);
    }
    let asked: Vec<_> = facts.iter().take(MAX_SECRETS_ASKED).copied().collect();
    call(Request::Secrets(asked.clone()), move |env, answer| {
        let Answer::Secrets(mut stored) = answer else { return Err(unexpected()) };
        // A long answer is cut short.
        let last = stored.last().and_then(|(last, _)| asked.iter().position(|id| id == last));
        facts.drain(..last.map_or(asked.len(), |at| at + 1));
        stored.retain(|(_, own)| super::losses::is_bare(own));
        let due = stored.iter().filter_map(|(id, _)| env.cx.db.get(&whole_key(*id))).collect();
        resubmit_each(env, due, |env| refill_each(env, facts, then))
    })
}

/// Gives back any lost facts before `then`. A process that ends with its command would otherwise
/// never get through them in the background.
pub(super) fn after_resubmitting(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    if env.cx.session_state.out {
        return resubmit_replacement(env, then);
    }
    if !env.own.holds_lost_facts(env.cx) && !must_refill(env.cx) {
        return then(env);
    }
    resubmit(env, |_| take_stock(then))
}

/// All that a device gives back once it is out. Retired shares, which the restore revived, may have
/// put it out. Their replacement voids the devices that they let in, and makes the new shares work.
pub(super) fn resubmit_replacement(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let journal = env.journal()?;
    let Some(replacement) = lost_replacement(env.cx, journal) else { return then(env) };
    let past = journal.ids().skip(1).rev().skip_while(|id| *id != replacement).enumerate();
    let likely = past.filter(|(age, id)| *age < NEWER_FACTS || !env.cx.is_seen_in_era(*id));
    let due = likely.map(|(_, id)| id).filter(|id| !env.own.returned.contains(id));
    resubmit_in_passes(env, due.filter_map(|id| held(env, id)).collect(), true, Box::new(then))
}

type Then = Box<dyn FnOnce(&mut Env<'_>) -> Flow + Send>;

/// After the three days, the cluster takes the facts before a replacement only once it has seen
/// that. So a pass that brings nothing back is followed by one more, if that `is_worth_it`.
fn resubmit_in_passes(
    env: &Env<'_>,
    mut due: Vec<FullFact>,
    is_worth_it: bool,
    then: Then,
) -> Flow {
    resubmit_each(env, due.clone(), move |env| {
        let offered = due.len();
        due.retain(|full| !env.own.returned.contains(&full.fact.id()));
        let has_gained = due.len() < offered;
        if !due.is_empty() && (has_gained || is_worth_it) {
            return resubmit_in_passes(env, due, has_gained, then);
        }
        env.cx.db.delete(Table::Refill.key());
        then(env)
    })
}

/// Submits again what this device holds of the facts that the cluster may lack.
pub(super) fn resubmit(
    env: &Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let journal = env.journal()?;
    let lost = journal.len().saturating_sub(env.cx.fact_cursor(journal.account()) as usize);
    // Any number of newer facts may have come after the lost ones, which their receipts give away.
    let all = journal.ids().rev().take_while(|_| lost > 0).enumerate();
    let likely = all.filter(|(age, id)| *age < lost + NEWER_FACTS || !env.cx.is_seen_in_era(*id));
    let due = likely
        .map(|(_, id)| id)
        .filter(|id| !env.own.returned.contains(id) && id.0 != journal.account().0);
    resubmit_each(env, due.filter_map(|id| held(env, id)).collect(), |env| refill(env, then))
}

/// `due` is newest first.
fn resubmit_each(
    env: &Env<'_>,
    mut due: Vec<FullFact>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let Some(full) = due.pop() else { return sleep(0, then) };
    let FullFact { fact, secrets } = full.clone();
    let is_first = fact.parents().is_empty();
    // Facts that were fetched from version 0.2.0 have no receipt, and are judged as new ones.
    let request = match env.cx.receipt(fact.id()) {
        Some(receipt) => Request::GiveBack(Box::new(LostFact { fact, secrets, receipt })),
        None if is_first => Request::SignUp(Box::new(SignUp { fact, secrets, invitation: None })),
        None => without_receipts(env, vec![(fact, secrets)]),
    };
    try_call(request, move |env, answer| match answer {
        Ok(Answer::Missed(facts)) => {
            // A device that can't sign in has no other way to learn of them.
            let missed = Facts { facts, ..Facts::default() };
            env.cx.take_facts(full.fact.account(), missed, None);
            resubmit_merged(env, full, due, then)
        }
        Err(denial) if is_first => {
            report_loss(env, loss(denial));
            sleep(0, then)
        }
        _ => {
            let is_back = matches!(answer, Ok(Answer::Done | Answer::Receipt(_)));
            env.own.returned.extend(is_back.then_some(full.fact.id()));
            resubmit_each(env, due, then)
        }
    })
}

/// Only a device that is signed in can tell the cluster that these are not new. That is also its vote
/// for their removals, which one with a receipt must not get: its target may still have an answer.
fn without_receipts(env: &Env<'_>, facts: Vec<(Fact, FactSecrets)>) -> Request {
    let removes = |fact: &Fact| fact.change().is_some_and(|change| !change.removed().is_empty());
    let is_open = |(fact, _): &(Fact, _)| removes(fact) && env.cx.receipt(fact.id()).is_some();
    match env.own.can_ask(env.cx, &Request::Pending) && !facts.iter().any(is_open) {
        true => Request::Resubmit(facts),
        false => Request::Submit(facts),
    }
}

/// What it means that the account's first fact was refused.
fn loss(denial: Denial) -> Error {
    Error::AccountLost(match denial {
        Denial::NameTaken => "another account has taken its name since; this device keeps its messages, so sign up under another name in a new home, and tell your contacts".into(),
        Denial::Invitation => "it needs a valid invitation; ask the cluster's operator for one, and repeat the sign-up in this home with --invitation".into(),
        denial => denial.to_string(),
    })
}

/// Nothing else can come back without the first fact. The device keeps trying, and a sign-in ends it.
fn report_loss(env: &mut Env<'_>, lost: Error) {
    if env.own.is_signed_in() {
        return;
    }
    if env.cx.session_state.lost.replace(lost.clone()).is_none() {
        env.cx.emit(Event::Warning(Warning::Failed(lost)));
    }
}

/// S2: a grant must leave one head. So `grant` goes back with the facts after it, which merged it
/// before, and with a new rotation if the cluster has gained other heads since.
fn resubmit_merged(
    env: &mut Env<'_>,
    grant: FullFact,
    mut due: Vec<FullFact>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let journal = env.cx.contacts.journal(&grant.fact.account()).ok_or(Error::NotCurrent)?;
    let mut batch = vec![grant];
    batch.extend(due.iter().rev().take(MAX_SUBMITTED_FACTS - 2).cloned());
    if batch.len() > due.len() && journal.heads().len() > 1 {
        let merger = env.own.keyring(journal.account());
        let view = View::new(&mut env.cx.db, &mut env.own.recovery);
        batch.push(merger.rotate(&view, journal, &mut env.cx.rng)?);
    }
    let taken = batch.len() - 1;
    let batch = batch.into_iter().map(|full| (full.fact, full.secrets)).collect();
    try_call(without_receipts(env, batch), move |env, answer| {
        if answer == Ok(Answer::Done) {
            due.truncate(due.len().saturating_sub(taken));
        }
        resubmit_each(env, due, then)
    })
}

pub(super) const RESUBMIT_PAUSE_MS: u64 = 2_000;
