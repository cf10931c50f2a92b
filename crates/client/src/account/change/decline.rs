//! Turning a proposal down, in a way that can be repeated until it has been answered.

use lanternpost_identity::{Change, Fact, Journal, Proposal, ProposalId};
use lanternpost_wire::{Ballot, Pending, Round};
use serde::{Deserialize, Serialize};

use super::{all_waiting, not_waiting};
use crate::account::flow::{Env, Flow, synced_facts};
use crate::account::submit::changed;
use crate::account::{ballots, declined, held_ballots, pending, unwritten};
use crate::storage::{Key, Table};
use crate::{ChangeStatus, Ctx, Error};

/// A decline that has had no answer. If it has arrived, its proposal is no longer listed.
#[derive(Clone, Serialize, Deserialize)]
struct Declining {
    /// How many facts the device held when it began.
    facts: usize,
    /// What it turns down. Another proposal may make the same change.
    change: Change,
    /// Whether it takes back a vote.
    is_vote: bool,
}

pub(in crate::account) fn decline(id: ProposalId) -> Flow {
    all_waiting(move |env, proposals, pending| {
        let (facts, end) = (env.journal()?.len(), |_: &mut Env<'_>| changed(ChangeStatus::Done));
        let listed = proposals.iter().find(|it| it.id() == id);
        let voted = pending::targets(env, &pending, id);
        let targets = voted.clone().or_else(|| pending::only_signed(&proposals, id));
        let change = listed.map(|it| it.change.clone()).or(targets.map(Change::remove));
        let (journal, me) = (env.journal()?, env.cx.me().device);
        // A change that was asked for afresh has several ids. This one goes last, so that a decline
        // that is cut short can be repeated.
        let mut twins = proposals.clone();
        twins.retain(|it| {
            change.as_ref().is_some_and(|change| is_same(journal, change, &it.change))
        });
        twins.retain(|it| listed.is_some() || it.signers().any(|it| it == me));
        twins.sort_by_key(|it| it.id() != id);
        let has_voted = voted.as_ref().is_some_and(|it| ballots::has_voted(env, &pending, it));
        if !twins.is_empty() && !has_voted {
            return each(env, pending, twins);
        }
        voted.iter().try_for_each(|devices| pending::check_own_vote(env, &pending, devices))?;
        if let Some(devices) = voted.or_else(|| pending::among_own_votes(env, &pending, id)) {
            let vote = Declining { facts, change: Change::remove(devices), is_vote: true };
            return cast(env, &pending, id, vote, |_| rest(twins));
        }
        let earlier = env.cx.db.get(&key(id)).ok_or_else(|| not_waiting(env, id))?;
        synced_facts(move |env| {
            check_not_made(env, id, &earlier)?;
            cast(env, &pending, id, earlier, end)
        })
    })
}

/// Whether two changes would do the same today.
fn is_same(journal: &Journal, one: &Change, other: &Change) -> bool {
    let targets = |it: &Change| {
        Vec::from_iter(it.removed().iter().copied().filter(|it| !journal.is_out(*it)))
    };
    one == other || !targets(one).is_empty() && targets(one) == targets(other)
}

/// Declines `proposals`, from the last to the first.
fn each(env: &mut Env<'_>, pending: Pending, mut proposals: Vec<Proposal>) -> Flow {
    let Some(next) = proposals.pop() else { return changed(ChangeStatus::Done) };
    proposal(env, &pending, next, |_| rest(proposals))
}

fn rest(proposals: Vec<Proposal>) -> Flow {
    match proposals.is_empty() {
        true => changed(ChangeStatus::Done),
        false => ballots::fetch(|env, pending| each(env, pending, proposals)),
    }
}

pub(super) fn proposal(
    env: &mut Env<'_>,
    pending: &Pending,
    listed: Proposal,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let (id, facts) = (listed.id(), env.journal()?.len());
    cast(env, pending, id, Declining { facts, change: listed.change, is_vote: false }, then)
}

/// Whether this device has begun to decline the proposal, and has had no answer.
pub(in crate::account) fn is_declining(cx: &Ctx, id: ProposalId) -> bool {
    cx.db.get::<Declining>(&key(id)).is_some()
}

pub(super) fn forget(cx: &mut Ctx, id: ProposalId) {
    cx.db.delete(key(id));
}

fn key(id: ProposalId) -> Key {
    Table::Declining.key().bytes(&id.0)
}

fn check_not_made(env: &mut Env<'_>, id: ProposalId, earlier: &Declining) -> Result<(), Error> {
    let (journal, Declining { facts, change, .. }) = (env.journal()?, earlier);
    let makes_it = |fact: Fact| {
        let removed = fact.change().map(Change::removed).unwrap_or_default();
        fact.change() == Some(change) || removed.iter().any(|it| change.removed().contains(it))
    };
    if journal.ids().skip(*facts).filter_map(|it| journal.fact(&env.cx.db, it)).any(makes_it) {
        forget(env.cx, id);
        return Err(Error::refused("the last signature came first, so that change has been made"));
    }
    Ok(())
}

fn cast(
    env: &mut Env<'_>,
    pending: &Pending,
    id: ProposalId,
    declining: Declining,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    env.cx.db.put(key(id), &declining);
    let Declining { change, is_vote, .. } = declining;
    let spared = if is_vote { change.removed().to_vec() } else { Vec::new() };
    env.own.spared.extend(&spared);
    unwritten::forget(env.cx, change.removed().iter().copied());
    let seen = held_ballots::all(env.cx);
    let number = seen.signed_round(id).max(seen.open_round(id, &change).saturating_sub(1));
    let edit = move |_: &Env<'_>, ballot: &mut Ballot| match is_vote {
        true => Ok(ballot.spare(&spared)),
        false => Ok(ballot.decline(Round { proposal: id, number })),
    };
    let end = move |env: &mut Env<'_>| {
        forget(env.cx, id);
        then(env)
    };
    ballots::cast(env, pending, edit, move |env, cast| {
        let pending = cast.map_err(|denial| env.denied(denial))?;
        if is_vote && ballots::has_voted(env, &pending, change.removed()) {
            return Err(Error::refused("enough devices have signed this removal, so it is final"));
        }
        match change.device() {
            Some(new) => declined::tell(env, new.id, end),
            None => end(env),
        }
    })
}
