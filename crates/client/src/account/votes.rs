//! The pending removals that this device has asked for, or has taken back. A vote is no fact, so
//! nothing else would repeat what a restore has lost (S7).

use std::collections::BTreeMap;

use lanternpost_identity::{Change, DeviceId, Fact, FactId};
use lanternpost_wire::limits::MAX_WITHDRAWN_FACTS;
use lanternpost_wire::{self as wire, Answer, Pending, Request};
use serde::{Deserialize, Serialize};

use super::change::make;
use super::flow::{Env, Flow, after, synced_facts, try_call};
use super::pending::{fetch, has_voted};
use crate::storage::{Key, Table};
use crate::{Ctx, Error, Event, Warning};

/// By target.
type Votes = BTreeMap<DeviceId, Vote>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Vote {
    /// The last era in which the cluster is known to have had it.
    era: u64,
    /// This device was barred, so it barred no one. Asked for alone, it would.
    is_answer: bool,
}

/// By target, the last era in which the cluster is known to have had the withdrawal, and its turn.
type Withdrawals = BTreeMap<DeviceId, (u64, u64)>;
/// This device's latest removals, with their targets. Any of them may still be on its way.
type Requests = Vec<(FactId, Vec<DeviceId>)>;

fn withdrawals_key() -> Key {
    Table::Votes.key().bytes(b"withdrawals")
}

fn requests_key() -> Key {
    Table::Votes.key().bytes(b"requests")
}

fn withdrawals(cx: &Ctx) -> Withdrawals {
    cx.db.get(&withdrawals_key()).unwrap_or_default()
}

fn update_withdrawals(cx: &mut Ctx, change: impl FnOnce(&mut Withdrawals)) {
    let mut new = withdrawals(cx);
    change(&mut new);
    if new != withdrawals(cx) {
        cx.db.put(withdrawals_key(), &new);
    }
}

fn is_barred(pending: &Pending, device: DeviceId) -> bool {
    pending.removals.iter().any(|it| it.device == device && (it.is_barred || it.is_being_barred))
}

/// Whether `device` is barred, and `by` has voted for that.
fn has_barred(pending: &Pending, by: DeviceId, device: DeviceId) -> bool {
    is_barred(pending, device)
        && pending.removals.iter().any(|it| it.device == device && it.signed_by.contains(&by))
}

pub(super) fn has_withdrawn(cx: &Ctx) -> bool {
    !withdrawals(cx).is_empty()
}

/// Whether a restore may have lost a vote or a withdrawal.
pub(super) fn are_in_doubt(cx: &Ctx) -> bool {
    load(cx).values().any(|vote| vote.era != cx.standing.cluster_era)
        || withdrawals(cx).values().any(|(era, _)| *era != cx.standing.cluster_era)
}

/// The members whose bars a restore may have lost, and that are yet to be asked for again.
pub(super) fn bars_in_doubt(env: &Env<'_>) -> Vec<DeviceId> {
    let mut votes = load(env.cx);
    votes.retain(|device, vote| {
        !vote.is_answer
            && vote.era != env.cx.standing.cluster_era
            && env.journal().is_ok_and(|journal| journal.is_member(*device))
    });
    votes.into_keys().collect()
}

/// The members that this device has voted against, whether or not the cluster still has the vote.
pub(super) fn targets(env: &Env<'_>, pending: &Pending) -> Vec<DeviceId> {
    let mut votes = load(env.cx);
    votes.retain(|device, vote| {
        has_voted(env, pending, &[*device])
            || vote.era != env.cx.standing.cluster_era
                && env.journal().is_ok_and(|journal| journal.is_member(*device))
    });
    votes.into_keys().collect()
}

pub(super) fn load(cx: &Ctx) -> Votes {
    cx.db.get(&Table::Votes.key()).unwrap_or_default()
}

fn update(cx: &mut Ctx, change: impl FnOnce(&mut Votes)) {
    let old = load(cx);
    let mut new = old.clone();
    change(&mut new);
    if new != old {
        cx.db.put(Table::Votes.key(), &new);
    }
}

/// Notes this device's votes against `devices`. `pending` was asked for in `era`.
pub(super) fn note(env: &mut Env<'_>, pending: &Pending, devices: &[DeviceId], era: u64) {
    let me = env.cx.me().device;
    let voted = devices.iter().filter(|it| **it != me && has_voted(env, pending, &[**it]));
    let vote = Vote { era, is_answer: is_barred(pending, me) };
    let voted: Vec<_> = voted.map(|device| (*device, vote)).collect();
    update(env.cx, |votes| votes.extend(voted));
}

/// Notes the votes that the cluster has just listed as this device's, in case their answers were lost.
pub(super) fn note_listed(env: &mut Env<'_>, pending: &Pending) {
    let (me, era) = (env.cx.me().device, env.cx.standing.cluster_era);
    for device in pending.removals.iter().map(|it| it.device).filter(|it| *it != me) {
        let is_revived = withdrawals(env.cx).get(&device).is_some_and(|(then, _)| *then != era);
        if has_voted(env, pending, &[device]) && !is_revived {
            let is_answer = is_barred(pending, me) || !is_barred(pending, device);
            update(env.cx, |votes| _ = votes.entry(device).or_insert(Vote { era, is_answer }));
        }
    }
}

/// Notes a fact that is about to leave, if it is a removal.
pub(super) fn note_request(cx: &mut Ctx, fact: &Fact) {
    let devices = fact.change().map(Change::removed).unwrap_or_default();
    if !devices.is_empty() {
        let mut all: Requests = cx.db.get(&requests_key()).unwrap_or_default();
        all.push((fact.id(), devices.to_vec()));
        cx.db.put(requests_key(), &all[all.len().saturating_sub(MAX_WITHDRAWN_FACTS)..]);
        forget_withdrawals(cx, devices);
    }
}

/// This device's latest facts that remove any of `devices`.
pub(super) fn requests(cx: &Ctx, devices: &[DeviceId]) -> Vec<FactId> {
    let mut all: Requests = cx.db.get(&requests_key()).unwrap_or_default();
    all.retain(|(_, targets)| targets.iter().any(|it| devices.contains(it)));
    all.into_iter().map(|(fact, _)| fact).collect()
}

/// Notes that the cluster has just taken back the votes against `devices`, at `turn`.
pub(super) fn note_withdrawal(cx: &mut Ctx, devices: &[DeviceId], turn: u64) {
    let era = cx.standing.cluster_era;
    forget(cx, devices);
    update_withdrawals(cx, |all| all.extend(devices.iter().map(|it| (*it, (era, turn)))));
}

pub(super) fn forget_withdrawals(cx: &mut Ctx, devices: &[DeviceId]) {
    update_withdrawals(cx, |all| all.retain(|device, _| !devices.contains(device)));
}

pub(super) fn forget(cx: &mut Ctx, devices: &[DeviceId]) {
    update(cx, |votes| votes.retain(|device, _| !devices.contains(device)));
}

/// Forgets the votes that have ended, and repeats the withdrawals and votes that a restore has lost.
pub(super) fn review(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let (before, era) = (load(env.cx), env.cx.standing.cluster_era);
    if let Some((device, _)) = withdrawals(env.cx).into_iter().find(|(_, it)| it.0 != era) {
        return withdraw_again(device, era, then);
    }
    if before.is_empty() || env.cx.standing.out {
        return then(env);
    }
    fetch(move |_, pending| {
        synced_facts(move |env| {
            if env.cx.standing.cluster_era != era || load(env.cx) != before {
                return review(env, then);
            }
            let (journal, me) = (env.journal()?, env.cx.me().device);
            let is_outvoted = journal.is_out(me)
                || pending.removals.iter().any(|it| it.device == me && it.wait_ms == Some(0));
            let (mut kept, mut lost) = (Votes::new(), Vec::new());
            for (device, vote) in before.into_iter().filter(|(it, _)| journal.is_member(*it)) {
                if has_voted(env, &pending, &[device]) {
                    kept.insert(device, Vote { era, ..vote });
                } else if vote.era != era && !is_outvoted {
                    let is_due = !vote.is_answer || has_barred(&pending, device, me);
                    lost.extend(is_due.then_some(device));
                    // An answer ends with the dispute, as it would have at the store.
                    if is_due || !pending.voters.is_empty() {
                        kept.insert(device, vote);
                    }
                }
            }
            update(env.cx, |votes| *votes = kept);
            if lost.is_empty() { then(env) } else { ask_again(env, lost, then) }
        })
    })
}

/// Takes the vote against `device` back if a restore has revived it, and goes on with the review.
fn withdraw_again(
    device: DeviceId,
    era: u64,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    // The old turn keeps it from undoing a vote that the backup has. A restore takes the count back,
    // so only today's keeps a late copy from undoing one that is yet to be cast.
    let turn_to_name = move |env: &Env<'_>, answer| {
        let Ok(Answer::Pending(pending)) = answer else { return None };
        let (_, turn) = withdrawals(env.cx).remove(&device)?;
        has_voted(env, &pending, &[device]).then_some(turn.min(pending.turn))
    };
    let settle = move |env: &mut Env<'_>, then| {
        match env.journal()?.is_out(device) {
            true => forget_withdrawals(env.cx, &[device]),
            false => update_withdrawals(env.cx, |all| {
                all.entry(device).and_modify(|it| it.0 = era);
            }),
        }
        review(env, then)
    };
    try_call(Request::Pending, move |env, answer| {
        let Some(turn) = turn_to_name(env, answer) else { return settle(env, then) };
        let vote = wire::Vote::Withdraw { turn, facts: Vec::new() };
        try_call(Request::Vote { devices: vec![device], vote }, move |env, answer| {
            match turn_to_name(env, answer) {
                // A vote against another device came in between.
                Some(next) if next > turn => withdraw_again(device, era, then),
                _ => settle(env, then),
            }
        })
    })
}

/// If this fails, the notes keep their old era, and the next review tries again.
fn ask_again(
    env: &mut Env<'_>,
    lost: Vec<DeviceId>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let names: Vec<_> = lost.iter().map(|it| format!("{it:.8}")).collect();
    let why = format!(
        "a restore lost this device's pending removal of {}, so it is asking again; list the proposals to see that the bars are back",
        names.join(", ")
    );
    env.cx.emit(Event::Warning(Warning::Failed(Error::refused(why))));
    after(|env| make(env, Change::remove(lost), String::new(), 0), then)
}
