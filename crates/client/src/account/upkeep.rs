//! What any member device does for its account unasked.

use lanternpost_identity::FullFact;
use lanternpost_wire::limits::MAX_SUBMITTED_FACTS;
use lanternpost_wire::{Answer, Facts, Request, SignUp};
use rand::RngExt;

use super::acting::View;
use super::change::live_proposals;
use super::describe;
use super::flow::{Env, Flow, done, sleep, synced, try_call};
use super::submit::{confirm_removals, submit, whole_key};
use crate::{Error, Event, Reply, Signer, Warning};

/// Devices that all see the same crossed changes wait up to this long, so that one usually
/// settles them for all.
const SETTLE_SPREAD_MS: u64 = 150;
/// How long the device that made a removal has to finish it before the others help.
const HELP_AFTER_MS: u64 = 1_000;
/// How many facts may have come after the ones that a restored cluster lost, and hide them.
const NEWER_FACTS: usize = 64;
/// How many facts a device offers when it does not know how many were lost.
const REJOIN_FACTS: usize = 256;
const RESUBMIT_PAUSE_MS: u64 = 2_000;

/// K2: rotates if the account is unsettled, or if an epoch in use does not open.
pub(super) fn settle(env: &mut Env<'_>) -> Flow {
    sleep(env.cx.rng.random_range(0..=SETTLE_SPREAD_MS), |_| {
        synced(|env| {
            let cx = &mut *env.cx;
            let me = cx.standing.me.as_ref().ok_or(Error::NoAccount)?;
            let journal = cx.contacts.journal(&me.account).ok_or(Error::NotCurrent)?;
            if !me.keyring.must_rotate(&cx.db, journal) {
                return done(Reply::Done);
            }
            let full = me.keyring.rotate(&cx.db, journal, &mut cx.rng)?;
            let spoiled = me
                .keyring
                .spoiled_epoch(&cx.db, journal)
                .and_then(|epoch| journal.fact(&cx.db, epoch));
            let authors: Option<Vec<Signer>> =
                spoiled.map(|fact| describe::signers(journal, &fact));
            if let Some(&[author, ..]) = authors.as_deref() {
                cx.emit(Event::Warning(Warning::SpoiledEpoch { author }));
            }
            submit(env, full, Ok(Reply::Done), |_, verdict| match verdict {
                Ok(()) => done(Reply::Done),
                Err(_) => sleep(RESUBMIT_PAUSE_MS, |_| done(Reply::Done)),
            })
        })
    })
}

/// S6: sees a removal through, in case the device that made it has gone.
pub(super) fn finish_removal(env: &mut Env<'_>) -> Flow {
    let pause_ms = env.cx.rng.random_range(HELP_AFTER_MS / 2..=HELP_AFTER_MS);
    sleep(pause_ms, |env| match env.own.removing {
        true => confirm_removals(|_, _| done(Reply::Done)),
        false => done(Reply::Done),
    })
}

/// Tells the user of proposals that this device could sign.
pub(super) fn announce_proposals(_: &mut Env<'_>) -> Flow {
    live_proposals(|env, proposals| {
        let (journal, me) = (env.journal()?, env.cx.me().device);
        let unsigned =
            proposals.iter().filter(|proposal| proposal.signers().all(|signer| signer != me));
        let news = unsigned.filter(|proposal| !env.own.announced.contains(&proposal.id()));
        let news: Vec<_> =
            news.filter_map(|proposal| describe::proposal(env.cx, journal, proposal)).collect();
        env.own.announced = proposals.iter().map(|proposal| proposal.id()).collect();
        news.into_iter().for_each(|proposal| env.cx.emit(Event::Proposal(proposal)));
        done(Reply::Done)
    })
}

/// Gives a cluster that was restored from a backup the facts that it lost, whoever wrote them. It
/// tries again until the facts before them are back too.
pub(super) fn restore(env: &mut Env<'_>) -> Flow {
    resubmit(env, |_| sleep(RESUBMIT_PAUSE_MS, |_| synced(|_| done(Reply::Done))))
}

/// As [`restore`], for a device that can't sign in because its own joining was lost. It can't ask
/// what else was, so it offers all the latest facts.
pub(super) fn rejoin(env: &mut Env<'_>) -> Flow {
    let latest = env.journal()?.ids().rev().take(REJOIN_FACTS);
    resubmit_each(latest.filter_map(|id| env.cx.db.get(&whole_key(id))).collect(), |env| {
        env.own.hurry();
        sleep(RESUBMIT_PAUSE_MS, |_| done(Reply::Done))
    })
}

/// Gives back any lost facts before `then`. A process that ends with its command would otherwise
/// never get through them in the background.
pub(super) fn after_resubmitting(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let journal = env.journal()?;
    if journal.len() as u64 <= env.cx.fact_cursor(journal.account()) || env.cx.standing.out {
        return then(env);
    }
    resubmit(env, |_| synced(then))
}

/// Submits again what this device holds whole of the facts that the cluster may lack.
pub(super) fn resubmit(
    env: &Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let journal = env.journal()?;
    let lost = journal.len().saturating_sub(env.cx.fact_cursor(journal.account()) as usize);
    let recent = journal.ids().rev().take(if lost == 0 { 0 } else { lost + NEWER_FACTS });
    let due = recent.filter(|id| !env.own.returned.contains(id) && id.0 != journal.account().0);
    resubmit_each(due.filter_map(|id| env.cx.db.get(&whole_key(id))).collect(), then)
}

/// `due` is newest first.
fn resubmit_each(
    mut due: Vec<FullFact>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let Some(full) = due.pop() else { return sleep(0, then) };
    let FullFact { fact, secrets } = full.clone();
    let request = match fact.parents() {
        [] => Request::SignUp(Box::new(SignUp { fact, secrets, invitation: None })),
        _ => Request::Submit(vec![(fact, secrets)]),
    };
    try_call(request, move |env, answer| match answer {
        Ok(Answer::Missed(facts)) => {
            // A device that can't sign in has no other way to learn of them.
            let missed = Facts { facts, next: 0, more: false, current: false };
            env.cx.take_facts(full.fact.account(), missed, None);
            resubmit_merged(env, full, due, then)
        }
        _ => {
            env.own.returned.extend(answer.is_ok().then_some(full.fact.id()));
            resubmit_each(due, then)
        }
    })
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
    try_call(Request::Submit(batch), move |_, answer| {
        if answer == Ok(Answer::Done) {
            due.truncate(due.len().saturating_sub(taken));
        }
        resubmit_each(due, then)
    })
}
