//! Makes the removals and links that this device has signed, once they need wait no longer (S7).

use std::sync::Arc;

use lanternpost_identity::{Change, Invalid, Proposal};
use lanternpost_wire::{Act, Ballot, Pending};

use super::change::{all_waiting, is_declining, make, remove};
use super::code::Note;
use super::flow::{Env, Flow, after, after_trying, done, synced, synced_facts, when_if_soon};
use super::held_ballots::crowded_out;
use super::{ballots, held_ballots, unwritten};
use crate::ctx::Kept;
use crate::{Ctx, Error, Reply};

/// A device that waits asks again this often, since its own clock may stop or jump.
const RECHECK_MS: u64 = 3_600_000;
/// How often a removal that waits for the ledger is asked for again.
const REPEAT_MS: u64 = 2_000;

const LOST_RECOVERY: &str = "the cluster has lost the removal that your recovery shares made while its ledger was down, and your other devices are still in; run `lanternpost shares use` again";

type Then = Box<dyn FnOnce(&mut Env<'_>) -> Flow + Send>;

/// Makes the changes that are due, and notes when to look again.
pub(super) fn finish_all(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    repeat_unwritten(env, Box::new(|env| finish_untried(env, Vec::new(), Box::new(then))))
}

/// Asks again for the removals that were waiting for the ledger, which a recovery may have dropped.
fn repeat_unwritten(env: &mut Env<'_>, then: Then) -> Flow {
    if unwritten::load(env.cx).is_empty() || env.cx.session_state.out {
        return then(env);
    }
    let is_free = |env: &Env<'_>| Arc::strong_count(&env.own.finishing) == 1;
    if !is_free(env) {
        return when_if_soon(is_free, move |env| match is_free(env) {
            true => repeat_unwritten(env, then),
            false => then(env),
        });
    }
    let (turn, asked) = (env.own.finishing.clone(), unwritten::load(env.cx));
    let repeat = |_: &mut Env<'_>| {
        ballots::fetch(|_, pending| {
            synced_facts(move |env| {
                let (journal, mut left) = (env.journal()?, Vec::from_iter(unwritten::load(env.cx)));
                let joiners = pending.joiners.unwrap_or_default();
                left.retain(|it| journal.is_member(*it) || joiners.contains(it));
                if left.is_empty() { done(Reply::Done) } else { remove(left) }
            })
        })
    };
    after_trying(repeat, move |env, error| {
        drop(turn);
        if error.as_ref().is_some_and(Error::may_end) {
            env.own.due.waiting_ms = Some(env.cx.now_ms + REPEAT_MS);
            return then(env);
        }
        if let Some(why) = error {
            warn(
                env.cx,
                format!("a removal that waited for the cluster's ledger has failed: {why}"),
            );
        }
        let is_in = |it: &_| env.journal().is_ok_and(|journal| journal.is_member(*it));
        if unwritten::are_a_recovery(env.cx) && asked.iter().any(is_in) {
            warn(env.cx, LOST_RECOVERY.into());
        }
        unwritten::forget(env.cx, asked);
        then(env)
    })
}

fn finish_untried(env: &mut Env<'_>, mut tried: Vec<Change>, then: Then) -> Flow {
    if !env.own.waiting || env.cx.session_state.out {
        return then(env);
    }
    let declines = env.own.spared.len();
    all_waiting(move |_, mut links, pending| {
        synced(move |env| {
            let me = env.cx.me().device;
            links.retain(|it| {
                it.change.device().is_some() && it.signers().any(|signer| signer == me)
            });
            let mut signed = pending.removals.clone();
            signed.retain(|removal| removal.signed_by.contains(&me) && removal.device != me);

            let due = signed.iter().filter(|it| it.wait_ms == Some(0)).map(|it| it.device);
            let removal = Change::remove(due.filter(|it| !env.own.spared[declines..].contains(it)));
            let removal = (!removal.removed().is_empty()).then_some((removal, String::new()));
            let may_link = pending.grants_wait_ms.is_none();
            let alone = links.iter().filter(|link| may_link && can_sign_alone(env, link));
            let (alone, in_doubt): (Vec<_>, Vec<_>) = alone.partition(|link| stands(env.cx, link));
            let label = |link| Note::decode(env.cx.keyring().proposal_note(&env.cx.db, link)).label;
            let mut changes = removal
                .into_iter()
                .chain(alone.into_iter().map(|link| (link.change.clone(), label(link))));
            if let Some((change, label)) = changes.find(|(change, _)| !tried.contains(change)) {
                // A sync and the background would each write a fact of their own.
                let is_free = |env: &Env<'_>| Arc::strong_count(&env.own.finishing) == 1;
                if !is_free(env) {
                    return when_if_soon(is_free, |env| finish_untried(env, tried, then));
                }
                let turn = env.own.finishing.clone();
                tried.push(change.clone());
                let first = move |env: &mut Env<'_>| make(env, change, label, 0);
                return after(first, |env| {
                    drop(turn);
                    finish_untried(env, tried, then)
                });
            }
            in_doubt.into_iter().for_each(|link| warn_of_doubt(env.cx, link));
            let waits = signed.iter().filter_map(|removal| removal.wait_ms);
            let waits = waits.chain(pending.grants_wait_ms.filter(|_| !links.is_empty()));
            let wait_ms = waits.filter(|wait_ms| *wait_ms > 0).fold(RECHECK_MS, u64::min);
            env.own.waiting = !signed.is_empty() || !links.is_empty();
            // News of another vote may have come since the cluster answered, and asked for a look now.
            let next_ms = env.own.waiting.then_some(env.cx.now_ms + wait_ms);
            env.own.due.waiting_ms = env.own.due.waiting_ms.into_iter().chain(next_ms).min();
            warn_of_crowding(env, &pending, then)
        })
    })
}

/// A proposal stays on the heads that it was made on, where more devices may have had to sign.
fn can_sign_alone(env: &Env<'_>, link: &Proposal) -> bool {
    env.journal().is_ok_and(|journal| {
        let afresh =
            Proposal { parents: journal.heads(), attestations: Vec::new(), ..link.clone() };
        journal.signatures_missing(&afresh, Some(env.cx.me().device)) == Ok(0)
    })
}

/// Whether this device approved `link` after its last decline. A restore since may have lost a
/// decline that only a device which is away holds.
fn stands(cx: &Ctx, link: &Proposal) -> bool {
    let open_round = held_ballots::all(cx).open_round(link.id(), &link.change);
    let approval = held_ballots::own(cx).approval(link.id()).copied();
    approval
        .is_some_and(|it| it.round.number >= open_round && it.era == cx.session_state.cluster_era)
        && !is_declining(cx, link.id())
}

fn warn_of_doubt(cx: &mut Ctx, link: &Proposal) {
    let why = format!(
        "proposal {:.8} to add a device may have been declined, so this device does not complete it by itself; decline it, or else approve its code again, or sign it again and sync",
        link.id()
    );
    warn(cx, why);
}

/// Takes back the approvals that lost the last free place, so that it warns of each once.
fn warn_of_crowding(env: &mut Env<'_>, pending: &Pending, then: Then) -> Flow {
    let mut devices = crowded_out(env.cx);
    devices.retain(|device| env.own.crowded_out.insert(*device));
    if devices.is_empty() {
        return then(env);
    }
    for device in &devices {
        warn(env.cx, format!("device {device:.8} was not added: {}", Invalid::Full));
    }
    let edit = move |_: &Env<'_>, ballot: &mut Ballot| {
        ballot.approvals.retain(|it| it.adds.is_none_or(|new| !devices.contains(&new)));
        Ok(Act::Renew)
    };
    ballots::cast(env, pending, edit, |env, _| then(env))
}

fn warn(cx: &mut Ctx, why: String) {
    cx.warn(Kept::Refused(why));
}
