//! Removals that wait because one device has asked for them alone (S7): showing and answering them.
//!
//! The user sees those that were asked for together as one proposal.

use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_identity::{
    AccountId, Change, DeviceId, Journal, MAX_MEMBERS, Proposal, ProposalId,
};
use lanternpost_wire::{Ballot, Denial, Pending, PendingRemoval};

use super::backup::report_pending;
use super::ballots::{self, fetch, has_voted};
use super::flow::{Env, Flow, sleep, when};
use super::give_back::resubmit_latest;
use super::submit::{FIRST_POLL_MS, LAST_POLL_MS, changed, conclude};
use crate::{ChangeInfo, ChangeStatus, Error, ProposalInfo};

/// The id of the proposal to remove just `devices`, which are ascending.
pub(super) fn id_of(account: AccountId, devices: &[DeviceId]) -> ProposalId {
    let devices: Vec<u8> = devices.iter().flat_map(|device| device.0).collect();
    ProposalId(Hash::of("lanternpost 1 pending removal", &[&account.0, &devices]).0)
}

/// The id under which a signed removal is listed while it also has votes.
pub(super) fn votes_id(removal: &Proposal) -> ProposalId {
    id_of(removal.account, removal.change.removed())
}

/// The devices that `id` stands for once its votes have gone, and only signatures are left.
pub(super) fn only_signed(proposals: &[Proposal], id: ProposalId) -> Option<Vec<DeviceId>> {
    let mut removals = proposals.iter().filter(|it| !it.change.removed().is_empty());
    Some(removals.find(|it| votes_id(it) == id)?.change.removed().to_vec())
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
            must_connect: signed_by
                .iter()
                .copied()
                .filter(|it| pending.in_doubt.contains(it))
                .collect(),
            signed_by,
            needs: u8::from(wait_ms != Some(0)),
            voids: Vec::new(),
            bars,
            wait_ms,
            non_voters: Vec::new(),
            non_voters_wait_ms: None,
            may_sign: Vec::new(),
            removed_signers: Vec::new(),
            barred_signers: Vec::new(),
        }
    };
    removals.chunk_by(|a, b| state(a) == state(b)).map(describe).collect()
}

/// Names the signers of `info` that are shut out, and the members whose signatures would count or not.
pub(super) fn note_standings(info: &mut ProposalInfo, pending: &Pending, journal: &Journal) {
    for &signer in &info.signed_by {
        if journal.is_out(signer) {
            info.removed_signers.push(signer);
        } else if pending.removals.iter().any(|it| it.device == signer && it.is_barred) {
            info.barred_signers.push(signer);
        }
    }
    let (takes_voters, targets) = match &info.change {
        ChangeInfo::Remove(targets) => (!pending.voters.is_empty(), &targets[..]),
        _ => (pending.grants_wait_ms.is_some(), &[][..]),
    };
    // A device counts against the one that let it in alone, but only beside one that has a vote.
    let has_ally = pending
        .voters
        .iter()
        .any(|it| !targets.contains(it) && (journal.is_member(*it) || info.signed_by.contains(it)));
    let breaks_ties = |it| {
        has_ally && targets.len() == 1 && journal.approvers(it).is_some_and(|by| by == targets)
    };
    let counts = |it: &DeviceId| !takes_voters || pending.voters.contains(it) || breaks_ties(*it);
    (info.may_sign, info.non_voters) = journal.members().into_iter().partition(counts);
    info.may_sign.retain(|it| !targets.contains(it) && !info.signed_by.contains(it));
    info.non_voters_wait_ms = pending.grants_wait_ms.filter(|_| !info.non_voters.is_empty());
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

/// As [`regrouped`], among this device's open votes. One that waits for a lost bar is not listed.
pub(super) fn among_own_votes(
    env: &Env<'_>,
    pending: &Pending,
    id: ProposalId,
) -> Option<Vec<DeviceId>> {
    let me = env.cx.me();
    let own = pending.ballots.iter().find(|it| it.signed.ballot.device == me.device)?;
    find_among(me.account, own.votes.iter().map(|(target, _)| *target), id)
}

/// Those of `all` whose removal `id` stands for.
fn find_among(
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
    if !env.cx.session_state.out && devices.iter().all(|device| journal.is_out(*device)) {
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
        None if env.cx.session_state.out => Err(env.denied(Denial::Removed)),
        None => {
            Err(Error::refused("the account changed meanwhile; list its devices, and try again"))
        }
    }
}

/// A device that one other has just removed can write no fact, but it still has a vote.
pub(super) fn answer(devices: Vec<DeviceId>) -> Flow {
    let vote = |_: &mut Env<'_>| vote(devices.clone(), move |env, it| report(env, &it, &devices));
    when(
        |env| env.own.is_signed_in(),
        // If a restore has lost this device's own removal, its vote would bar.
        |env| if env.own.is_out_only_here(env.cx) { resubmit_latest(env, vote) } else { vote(env) },
    )
}

/// Votes against `devices` without a fact.
pub(super) fn vote(
    devices: Vec<DeviceId>,
    then: impl FnOnce(&mut Env<'_>, Pending) -> Flow + Send + 'static,
) -> Flow {
    let edit = move |_: &Env<'_>, ballot: &mut Ballot| Ok(ballot.ask(&devices));
    ballots::fetch_to_cast(|env, pending| {
        ballots::cast(env, &pending, edit, |env, cast| {
            let pending = cast.map_err(|denial| env.denied(denial))?;
            then(env, pending)
        })
    })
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
        let voted: Vec<_> = voted.map(|it| format!("{it:.8}")).collect();
        if voted.is_empty() {
            return then(env);
        }
        Err(Error::refused(format!(
            "this device's removal of {} is still pending; leaving would drop it and lift its bars, so first see it confirmed, by another device's signature, by your shares or by a sync when its wait is over, or else decline it",
            voted.join(", ")
        )))
    })
}
