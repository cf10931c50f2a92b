//! Removals that wait because one device has asked for them alone (S7): showing them, answering
//! them, and finishing them and the links that they held up.
//!
//! The user sees those that were asked for together as one proposal.

use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, Change, DeviceId, MAX_MEMBERS, Proposal, ProposalId};
use lanternpost_wire::{Answer, Pending, PendingRemoval, Request, Vote};

use super::backup::report_pending;
use super::change::{all_waiting, changed, conclude, make};
use super::code::Note;
use super::flow::{Env, Flow, after, call, sleep, synced, try_call, unexpected};
use super::give_back::resubmit_latest;
use super::submit::{FIRST_POLL_MS, LAST_POLL_MS};
use super::{approvals, votes};
use crate::{ChangeInfo, ChangeStatus, Error, ProposalInfo};

/// A device that waits asks again this often, since its own clock may stop or jump.
const RECHECK_MS: u64 = 3_600_000;

pub(super) fn fetch(then: impl FnOnce(&mut Env<'_>, Pending) -> Flow + Send + 'static) -> Flow {
    call(Request::Pending, |env, answer| then(env, take(answer)?))
}

fn take(answer: Answer) -> Result<Pending, Error> {
    let Answer::Pending(pending) = answer else { return Err(unexpected()) };
    Ok(pending)
}

/// The id of the proposal to remove just `devices`, which are ascending.
pub(super) fn id_of(account: AccountId, devices: &[DeviceId]) -> ProposalId {
    let devices: Vec<u8> = devices.iter().flat_map(|device| device.0).collect();
    ProposalId(Hash::of("lanternpost 1 pending removal", &[&account.0, &devices]).0)
}

pub(super) fn describe(account: AccountId, pending: &Pending) -> Vec<ProposalInfo> {
    let state = |it: &PendingRemoval| (it.signed_by.clone(), it.is_barred, it.wait_ms);
    let mut removals = pending.removals.clone();
    removals.sort_by_key(state);
    let describe = |alike: &[PendingRemoval]| {
        let devices: Vec<_> = alike.iter().map(|removal| removal.device).collect();
        let (signed_by, bars, wait_ms) = state(&alike[0]);
        ProposalInfo {
            proposal: id_of(account, &devices),
            change: ChangeInfo::Remove(devices),
            signed_by,
            needs: u8::from(wait_ms != Some(0)),
            voids: Vec::new(),
            bars,
            wait_ms,
            non_voters: Vec::new(),
        }
    };
    removals.chunk_by(|a, b| state(a) == state(b)).map(describe).collect()
}

/// Names the `members` whose signatures the cluster would not count for `info`.
pub(super) fn note_non_voters(info: &mut ProposalInfo, pending: &Pending, members: &[DeviceId]) {
    let takes_voters = match info.change {
        ChangeInfo::Remove(_) => !pending.voters.is_empty(),
        _ => pending.grants_wait_ms.is_some(),
    };
    if takes_voters {
        info.non_voters.extend(members.iter().filter(|it| !pending.voters.contains(it)));
    }
}

/// The devices that the proposal `id` would remove, if it is one of these.
pub(super) fn targets(env: &Env<'_>, pending: &Pending, id: ProposalId) -> Option<Vec<DeviceId>> {
    describe(env.cx.me().account, pending).into_iter().find_map(|info| match info.change {
        ChangeInfo::Remove(devices) if info.proposal == id => Some(devices),
        _ => None,
    })
}

/// The devices that `id` stands for if it is not listed, because votes have grouped them otherwise.
/// Each of them is pending, or has lately been removed.
pub(super) fn regrouped(env: &Env<'_>, pending: &Pending, id: ProposalId) -> Option<Vec<DeviceId>> {
    let journal = env.journal().ok()?;
    let latest = journal.ids().rev().take(256).filter_map(|fact| journal.fact(&env.cx.db, fact));
    let removed =
        latest.flat_map(|fact| fact.change().map(Change::removed).unwrap_or_default().to_vec());
    let waiting = pending.removals.iter().map(|removal| removal.device);
    let all = waiting.chain(removed.filter(|device| journal.is_out(*device)));
    find_among(journal.account(), all, id)
}

/// Those of `all` whose removal `id` stands for.
pub(super) fn find_among(
    account: AccountId,
    all: impl IntoIterator<Item = DeviceId>,
    id: ProposalId,
) -> Option<Vec<DeviceId>> {
    let all: BTreeSet<_> = all.into_iter().take(MAX_MEMBERS).collect();
    let subset = |bits: u32| {
        let chosen = all.iter().enumerate().filter(|(at, _)| bits >> at & 1 == 1);
        chosen.map(|(_, device)| *device).collect::<Vec<_>>()
    };
    (1..1 << all.len()).map(subset).find(|devices| id_of(account, devices) == id)
}

/// Answers for a removal of `devices` that the cluster has recorded as pending. The id covers all of
/// them that wait, since whoever signs it takes "confirmed" to mean them all.
pub(super) fn report(env: &mut Env<'_>, pending: &Pending, devices: &[DeviceId]) -> Flow {
    report_once_barred(env, pending, devices.to_vec(), FIRST_POLL_MS)
}

/// "Pending" says that the targets are shut out, so it waits until every shard has their bars.
fn report_once_barred(
    env: &mut Env<'_>,
    pending: &Pending,
    devices: Vec<DeviceId>,
    pause_ms: u64,
) -> Flow {
    if pending.removals.iter().any(|it| it.is_being_barred && devices.contains(&it.device)) {
        *env.at_deadline = Err(Error::Unconfirmed);
        let next_ms = (pause_ms * 3 / 2).min(LAST_POLL_MS);
        return sleep(pause_ms, move |_| {
            fetch(move |env, pending| report_once_barred(env, &pending, devices, next_ms))
        });
    }
    let journal = env.journal()?;
    if !env.cx.standing.out && devices.iter().all(|device| journal.is_out(*device)) {
        return conclude(env, true);
    }
    let is_asked = |info: &ProposalInfo| matches!(&info.change, ChangeInfo::Remove(its) if its.iter().any(|it| devices.contains(it)));
    let account = env.cx.me().account;
    let waiting: Vec<_> = describe(account, pending).into_iter().filter(is_asked).collect();
    match waiting.iter().max_by_key(|info| info.needs) {
        Some(info) if info.needs == 0 => changed(ChangeStatus::Removing),
        Some(_) if waiting.len() > 1 => {
            let all = pending.removals.iter().map(|removal| removal.device);
            let asked = Change::remove(all.filter(|device| devices.contains(device)));
            report_pending(env, id_of(account, asked.removed()))
        }
        Some(info) => report_pending(env, info.proposal),
        None if env.cx.standing.out => Err(env.denied(lanternpost_wire::Denial::Removed)),
        None => {
            Err(Error::refused("the account changed meanwhile; list its devices, and try again"))
        }
    }
}

/// A device that one other has just removed can write no fact, but it still has a vote.
pub(super) fn answer(devices: Vec<DeviceId>) -> Flow {
    let vote = Request::Vote { devices: devices.clone(), vote: Vote::Sign };
    let finish = move |env: &mut Env<'_>, answer| report(env, &take(answer)?, &devices);
    try_call(vote.clone(), |env, answer| match answer {
        Ok(answer) => finish(env, answer),
        // A restore has lost this device's own removal, so the cluster expects a fact of it.
        Err(_) if env.own.is_out_only_here(env.cx) => resubmit_latest(env, |_| call(vote, finish)),
        Err(denial) => Err(env.denied(denial)),
    })
}

pub(super) fn has_voted(env: &Env<'_>, pending: &Pending, devices: &[DeviceId]) -> bool {
    let me = env.cx.me().device;
    pending.removals.iter().any(|it| devices.contains(&it.device) && it.signed_by.contains(&me))
}

pub(super) fn check_own_vote(
    env: &Env<'_>,
    pending: &Pending,
    devices: &[DeviceId],
) -> Result<(), Error> {
    let why = "only a device that asked for this removal can take it back; if you did not ask for it, remove that device";
    has_voted(env, pending, devices).then_some(()).ok_or_else(|| Error::refused(why))
}

/// A device's votes go with it, and so do its bars. So if this one is among `removed`, it goes on
/// only if no other removal rests on its vote.
pub(super) fn check_leaving(
    env: &mut Env<'_>,
    removed: &[DeviceId],
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let me = env.cx.me().device;
    if !removed.contains(&me) {
        return then(env);
    }
    fetch(move |env, pending| {
        let others = pending.removals.iter().map(|it| it.device).filter(|it| *it != me);
        let voted = others.filter(|it| has_voted(env, &pending, &[*it]));
        let listed: BTreeSet<_> = voted.collect();
        let (voted, state) = match listed.is_empty() {
            true => {
                (votes::bars_in_doubt(env), "was lost in a restore, and a sync asks for it again")
            }
            false => (Vec::from_iter(listed), "is still pending"),
        };
        let voted: Vec<_> = voted.iter().map(|it| format!("{it:.8}")).collect();
        if voted.is_empty() {
            return then(env);
        }
        Err(Error::refused(format!(
            "this device's removal of {} {state}; leaving would drop it and lift its bars, so first see it confirmed, by another device's signature, by your shares or by a sync when its wait is over, or else decline it",
            voted.join(", ")
        )))
    })
}

/// Takes back this device's vote against `devices`. The cluster has last named `turn`.
pub(super) fn withdraw(
    env: &Env<'_>,
    devices: Vec<DeviceId>,
    turn: u64,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let vote = Vote::Withdraw { turn, facts: votes::requests(env.cx, &devices) };
    call(Request::Vote { devices: devices.clone(), vote }, move |env, answer| {
        let pending = take(answer)?;
        match has_voted(env, &pending, &devices) {
            true if pending.turn > turn => withdraw(env, devices, pending.turn, then),
            true => Err(Error::refused("enough devices have signed this removal, so it is final")),
            false => {
                votes::note_withdrawal(env.cx, &devices, pending.turn);
                then(env)
            }
        }
    })
}

/// Makes the changes that this device has signed and that need wait no longer, and notes when to
/// look again.
pub(super) fn finish_all(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    finish_untried(env, Vec::new(), Box::new(then))
}

type Then = Box<dyn FnOnce(&mut Env<'_>) -> Flow + Send>;

fn finish_untried(env: &mut Env<'_>, mut tried: Vec<Change>, then: Then) -> Flow {
    if !env.own.waiting || env.cx.standing.out {
        return then(env);
    }
    let approved = approvals::load(env.cx);
    all_waiting(|_, mut links, pending| {
        synced(move |env| {
            let me = env.cx.me().device;
            links.retain(|it| {
                it.change.device().is_some() && it.signers().any(|signer| signer == me)
            });
            approvals::review(env, approved, &links)?;
            let mut signed = pending.removals;
            signed.retain(|removal| removal.signed_by.contains(&me) && removal.device != me);

            let due = signed.iter().filter(|removal| removal.wait_ms == Some(0));
            let removal = Change::remove(due.map(|removal| removal.device));
            let removal = (!removal.removed().is_empty()).then_some((removal, String::new()));
            let may_link = pending.grants_wait_ms.is_none();
            let alone = links.iter().filter(|link| may_link && can_sign_alone(env, link));
            let (alone, in_doubt): (Vec<_>, Vec<_>) =
                alone.partition(|link| approvals::stands(env.cx, link));
            let label = |link| Note::decode(env.cx.keyring().proposal_note(&env.cx.db, link)).label;
            let mut changes = removal
                .into_iter()
                .chain(alone.into_iter().map(|link| (link.change.clone(), label(link))));
            if let Some((change, label)) = changes.find(|(change, _)| !tried.contains(change)) {
                tried.push(change.clone());
                let first = move |env: &mut Env<'_>| make(env, change, label, 0);
                return after(first, |env| finish_untried(env, tried, then));
            }
            in_doubt.into_iter().for_each(|link| approvals::warn_of_doubt(env.cx, link));
            let waits = signed.iter().filter_map(|removal| removal.wait_ms);
            let waits = waits.chain(pending.grants_wait_ms.filter(|_| !links.is_empty()));
            let wait_ms = waits.filter(|wait_ms| *wait_ms > 0).fold(RECHECK_MS, u64::min);
            env.own.waiting = !signed.is_empty() || !links.is_empty();
            // News of another vote may have come since the cluster answered, and asked for a look now.
            let next_ms = env.own.waiting.then_some(env.cx.now_ms + wait_ms);
            env.own.due.waiting_ms = env.own.due.waiting_ms.into_iter().chain(next_ms).min();
            then(env)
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
