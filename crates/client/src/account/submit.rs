//! Gets a fact into the store, and a removal from there to its confirmation.

use lanternpost_identity::{Change, FullFact, Invalid, Keyring, Refusal};
use lanternpost_wire::{Answer, Denial, Pending, Request};

use super::acting::View;
use super::flow::{
    Env, Flow, call, done, sleep, synced, synced_facts, synced_if_possible, try_call, unexpected,
};
use super::give_back::after_resubmitting;
use super::losses::whole_key;
use super::own::Removals;
use crate::ctx::Kept;
use crate::signal::Signal;
use crate::{ChangeStatus, Error, Reply};

/// How often a submission may lose a race with other facts before it is given up.
const MAX_ATTEMPTS: u32 = 16;
pub(super) const FIRST_POLL_MS: u64 = 5;
pub(super) const LAST_POLL_MS: u64 = 1_000;

type Then = Box<dyn FnOnce(&mut Env<'_>, Verdict) -> Flow + Send>;

/// What the cluster made of a fact.
pub(super) enum Verdict {
    Admitted,
    /// This device may not make the change alone (S7).
    Pending(Pending),
    Denied(Denial),
}

impl From<Invalid> for Error {
    fn from(invalid: Invalid) -> Self {
        match invalid {
            Invalid::UnknownVersion => Self::Upgrade,
            Invalid::BadPolicy => Self::invalid(invalid),
            _ => Self::refused(invalid),
        }
    }
}

/// Submits `full`. `then` gets the verdict once the device has synced past it. If the deadline
/// passes in between, the flow answers `stored`.
pub(super) fn submit(
    env: &mut Env<'_>,
    full: FullFact,
    stored: Result<crate::Reply, Error>,
    then: impl FnOnce(&mut Env<'_>, Verdict) -> Flow + Send + 'static,
) -> Flow {
    submit_with(env, (full, None), stored, then)
}

/// As [`submit`], with a `sequel` that the store is to take together with `full`, or not at all.
pub(super) fn submit_with(
    env: &mut Env<'_>,
    (full, sequel): (FullFact, Option<FullFact>),
    stored: Result<crate::Reply, Error>,
    then: impl FnOnce(&mut Env<'_>, Verdict) -> Flow + Send + 'static,
) -> Flow {
    let submission = Submission { full, sequel, stored, then: Box::new(then), attempts: 0 };
    after_resubmitting(env, |env| attempt(env, submission))
}

struct Submission {
    full: FullFact,
    sequel: Option<FullFact>,
    stored: Result<crate::Reply, Error>,
    then: Then,
    attempts: u32,
}

fn attempt(env: &mut Env<'_>, mut submission: Submission) -> Flow {
    let full = &submission.full;
    let account = full.fact.account();
    let journal = env.cx.contacts.journal(&account).ok_or(Error::NotCurrent)?;
    // A replacement of the shares repeats the policy, and would undo a change that has crossed it.
    let replaces = full.fact.change().is_some_and(|change| change.recovery().is_some());
    if replaces && full.fact.change().and_then(Change::policy) != Some(journal.policy()) {
        let crossed = Denial::Fact("the account's policy keeps changing; try again".into());
        return (submission.then)(env, Verdict::Denied(crossed));
    }
    // The new key may have come and gone meanwhile. The store would refuse it, but would first have
    // seen a seal by which that key opens today's epoch.
    let new = full.fact.change().and_then(|change| change.device().or(change.recovery()));
    if new.is_some_and(|new| journal.is_out(new.id)) {
        let reused = Denial::Fact(Invalid::KeyReused.to_string());
        return (submission.then)(env, Verdict::Denied(reused));
    }
    let mut batch = Vec::from_iter([full].into_iter().chain(&submission.sequel).cloned());
    // S2: a fact that brings in a holder must leave one head, so that the holder can open it all.
    let must_merge =
        (new.is_some() || submission.attempts > 0) && full.fact.parents() != journal.heads();
    // The old recovery key knows the epoch that replaces it, so the next must come with that one.
    if must_merge || (replaces && env.cx.session_state.barred_by.is_none()) {
        let merger: Keyring = env.own.keyring(account);
        let view = View::new(&mut env.cx.db, &mut env.own.recovery);
        batch.push(merger.merge_after(&view, journal, full, &mut env.cx.rng)?);
    }
    batch.iter().for_each(|full| env.cx.db.put(whole_key(full.fact.id()), full));
    let batch = batch.into_iter().map(|full| (full.fact, full.secrets)).collect();
    submission.attempts += 1;
    try_call(Request::Submit(batch), |env, answer| {
        // A recovery is made afresh, once it has stopped the devices from writing.
        if submission.sequel.is_some() && matches!(answer, Ok(Answer::Missed(_))) {
            let behind = Verdict::Denied(Denial::Fact(Refusal::Behind.to_string()));
            return try_call(Request::HoldFacts, |_, _| {
                synced_facts(|env| (submission.then)(env, behind))
            });
        }
        if answer == Ok(Answer::Done) {
            *env.at_deadline = submission.stored.clone();
        }
        synced(move |env| match answer {
            _ if env.journal()?.contains(submission.full.fact.id()) => {
                *env.at_deadline = submission.stored;
                (submission.then)(env, Verdict::Admitted)
            }
            Ok(Answer::Missed(_)) if submission.attempts < MAX_ATTEMPTS => attempt(env, submission),
            Ok(Answer::Missed(_)) => Err(Error::refused(
                "another device keeps changing the account; remove that device, then try again",
            )),
            Ok(Answer::Pending(pending)) => (submission.then)(env, Verdict::Pending(pending)),
            Ok(_) if env.cx.session_state.out => Err(env.denied(Denial::Removed)),
            Ok(_) => Err(Error::Unconfirmed),
            Err(denial) => (submission.then)(env, Verdict::Denied(denial)),
        })
    })
}

/// S6: waits until every removal among the facts held is confirmed, writing the chain ends that are
/// missing. `then` gets `Removing` only if this device is itself out, and so can't find out.
pub(super) fn confirm_removals(
    then: impl FnOnce(&mut Env<'_>, ChangeStatus) -> Flow + Send + 'static,
) -> Flow {
    sleep(0, |env| poll_removal(env, FIRST_POLL_MS, Box::new(then)))
}

type Confirmed = Box<dyn FnOnce(&mut Env<'_>, ChangeStatus) -> Flow + Send>;

fn poll_removal(env: &mut Env<'_>, pause_ms: u64, then: Confirmed) -> Flow {
    if env.cx.session_state.out {
        return then(env, ChangeStatus::Removing);
    }
    call(Request::Removal, move |env, answer| {
        let Answer::Removal(mut removal) = answer else { return Err(unexpected()) };
        let journal = env.journal()?;
        // After a restore, the cluster can have more facts than this device, and yet lack a removal.
        let (held, is_same) = (journal.len() as u64, removal.out == journal.out_digest());
        if removal.is_confirmed() && is_same {
            env.own.removals = Removals::Confirmed;
            let status = ChangeStatus::from(removal.backed_up);
            // The rotation that has settled the account may be among the facts that are yet to come.
            return match removal.facts > held {
                true => synced_if_possible(move |env| then(env, status)),
                false => then(env, status),
            };
        }
        // Readers accept no chain end for a member, and would hold back all that follows it.
        let members =
            Vec::from_iter(removal.cuts.extract_if(.., |it| journal.is_member(it.device)));
        let next_ms = (pause_ms * 3 / 2).min(LAST_POLL_MS);
        // It warns once, when the answer can no longer be one that a removal has overtaken.
        let is_last_rise = pause_ms < LAST_POLL_MS && next_ms == LAST_POLL_MS;
        if let Some(cut) = members.first().filter(|_| is_same && is_last_rise) {
            env.cx.warn(Kept::Refused(format!(
                "the cluster treats device {:.8} as removed, although it is not; no removal is confirmed until you remove that device too",
                cut.device
            )));
        }
        env.own.removals = Removals::Unconfirmed;
        if removal.unsettled || !is_same || removal.facts > held {
            env.own.want_sync_pass();
        }
        // A chain end names an epoch that follows the removal, so it waits for the facts.
        if !removal.cuts.is_empty() && removal.facts <= held {
            env.cx.signals.push_back(Signal::ChainEnds(removal.cuts));
        }
        sleep(pause_ms, move |env| poll_removal(env, next_ms, then))
    })
}

/// Answers for a change that is in the journal.
pub(super) fn conclude(env: &mut Env<'_>, removes: bool) -> Flow {
    if !removes {
        return changed(ChangeStatus::Done);
    }
    *env.at_deadline = Ok(Reply::Change(ChangeStatus::Removing));
    confirm_removals(|_, status| changed(status))
}

pub(super) fn changed(status: ChangeStatus) -> Flow {
    done(Reply::Change(status))
}
