//! Changes that a member device makes: proposing, signing and completing them.

mod decline;
mod voting;

use lanternpost_identity::{
    Change, DeviceId, FullFact, Invalid, Journal, MAX_MEMBERS, Policy, PolicyDate, Proposal,
    ProposalId,
};
use lanternpost_wire::{Answer, Denial, Pending, Request, restored_ms};

pub(super) use self::decline::{decline, is_declining};
use self::voting::{bar_joiners, cast_approval, put_on_ballot, with_facts_or_bars};
use super::code::{Ends, LinkCode, Note};
use super::flow::{
    Env, Flow, call, call_each, done, foresee, sleep, synced, synced_by, synced_facts, try_call,
    unexpected, when, with_facts_of,
};
use super::submit::{Verdict, changed, conclude, submit};
use super::{ballots, describe, link_note, pending, roll_call};
use crate::storage::Table;
use crate::{ChangeStatus, Error, ProposalInfo, RemovalPreview, Reply};

/// How often a change is made afresh because the account moved under it.
pub(super) const MAX_REMAKES: u32 = 3;
/// A missing offer is asked for this often and this far apart, so that its device can post it again.
const OFFER_RETRIES: u32 = 6;
const OFFER_PAUSE_MS: u64 = 500;

pub(super) fn approve(env: &mut Env<'_>, code: &str) -> Flow {
    let code = LinkCode::parse(code)?;
    let offer = Some(Request::GetOffer(code.offer_id()));
    foresee(env.own.want_sync_pass(), offer, move |_| fetch_offer(code, OFFER_RETRIES))
}

fn fetch_offer(code: LinkCode, retries: u32) -> Flow {
    try_call(Request::GetOffer(code.offer_id()), move |env, answer| {
        let ciphertext = match answer.map_err(|denial| env.denied(denial)) {
            Ok(Answer::Offer(ciphertext)) => ciphertext,
            Ok(_) => return Err(unexpected()),
            Err(missing @ Error::NotFound(_)) if retries > 0 => {
                *env.at_deadline = Err(missing);
                return sleep(OFFER_PAUSE_MS, move |_| fetch_offer(code, retries - 1));
            }
            Err(error) => return Err(error),
        };
        *env.at_deadline = Err(Error::Unreachable);
        let offer = code.open(&ciphertext).ok_or_else(|| env.denied(Denial::NoSuchOffer))?;
        if offer.account != env.cx.me().account {
            return Err(Error::refused(
                "that device asked to join another account; link it again with this account's name",
            ));
        }
        synced_by(env.foreseen.round.take(), move |env| {
            let (journal, new) = (env.journal()?, offer.enrolment.id);
            let is_full = journal.members().len() >= MAX_MEMBERS && !journal.is_member(new);
            let add =
                |env: &mut Env<'_>| make(env, Change::DeviceAdded(offer.enrolment), offer.label, 0);
            if is_full { super::declined::tell_full(env, new, add) } else { add(env) }
        })
    })
}

pub(super) fn remove(devices: Vec<DeviceId>) -> Flow {
    with_facts_or_bars(devices.clone(), move |env| {
        let me = env.cx.me().device;
        if devices.contains(&me) && devices.iter().any(|it| *it != me) {
            return Err(Error::refused(
                "a device that is out can't see a removal through; remove the others first, and this one once that is confirmed",
            ));
        }
        match check_targets(env, &devices) {
            Err(Error::NotFound(_)) => bar_joiners(devices, remove_known),
            _ => remove_known(env, devices),
        }
    })
}

fn remove_known(env: &mut Env<'_>, devices: Vec<DeviceId>) -> Flow {
    check_targets(env, &devices)?;
    remove_now(env, devices)
}

fn remove_now(env: &mut Env<'_>, devices: Vec<DeviceId>) -> Flow {
    match env.cx.session_state.out {
        false => make(env, Change::remove(devices), String::new(), 0),
        true if devices == [env.cx.me().device] => changed(ChangeStatus::Done),
        true => pending::answer(devices),
    }
}

pub(super) fn rotate() -> Flow {
    synced(|env| make(env, Change::EpochRotated, String::new(), 0))
}

/// First takes back this device's waiting requests for another value of a number that is given.
pub(super) fn set_policy(grant: Option<u8>, revoke: Option<u8>) -> Flow {
    let amend = move |old: Policy| Policy {
        grant: grant.unwrap_or(old.grant),
        revoke: revoke.unwrap_or(old.revoke),
    };
    all_waiting(move |env, proposals, pending| {
        let (old, me) = (env.journal()?.policy(), env.cx.me().device);
        let contradicts = |asked: Policy| {
            grant.is_some_and(|it| ![it, old.grant].contains(&asked.grant))
                || revoke.is_some_and(|it| ![it, old.revoke].contains(&asked.revoke))
        };
        let mut signed = proposals.into_iter().filter(|it| it.signers().any(|by| by == me));
        let Some(regretted) = signed.find(|it| it.change.policy().is_some_and(contradicts)) else {
            return roll_call::mended(env, move |_| amend_policy(amend));
        };
        amend(old).check()?;
        decline::proposal(env, &pending, regretted, move |_| set_policy(grant, revoke))
    })
}

fn amend_policy(amend: impl FnOnce(Policy) -> Policy + Send + 'static) -> Flow {
    synced(move |env| {
        let old = env.journal()?.policy();
        let policy = amend(old);
        policy.check()?;
        let change = Change::PolicyChanged { policy, recovery: None };
        if policy != old {
            return make(env, change, String::new(), 0);
        }
        // An earlier change may yet arrive: one that was given up, or one that a restore or a rollback has lost. So the
        // policy is written again. Other devices are asked to sign that only if there is cause to fear one.
        ballots::fetch(move |env, pending| {
            let cx = &mut *env.cx;
            let me = cx.session_state.me.as_ref().ok_or(Error::NoAccount)?;
            let journal = cx.contacts.journal(&me.account).ok_or(Error::NotCurrent)?;
            let own = me.keyring.propose(&cx.db, journal, change.clone(), &[], &mut cx.rng);
            let is_guarded = pending.grants_wait_ms.is_some();
            let is_alone =
                !is_guarded && journal.signatures_missing(&own, Some(me.device)) == Ok(0);
            let may_arrive = |(_, FullFact { fact, .. }): &(_, FullFact)| {
                fact.change().and_then(Change::policy).is_some_and(|it| it != policy)
                    && !journal.contains(fact.id())
                    && !journal.has_policy_beside(fact.parents())
            };
            let is_written = is_alone
                || pending.may_lack_facts == Some(true)
                || journal.restored_ms() < restored_ms(cx.session_state.cluster_era)
                || cx.db.scan(&Table::WholeFacts.key(), &[], usize::MAX).iter().any(may_arrive);
            match is_written {
                true => make(env, change, String::new(), 0),
                false => conclude_held(env, false),
            }
        })
    })
}

pub(super) fn sign(env: &mut Env<'_>, id: ProposalId) -> Flow {
    foresee(env.own.want_urgent_sync_pass(), None, move |_| sign_waiting(id))
}

fn sign_waiting(id: ProposalId) -> Flow {
    all_waiting(move |env, proposals, pending| {
        let voted = pending::targets(env, &pending, id);
        if let Some(devices) = voted.or_else(|| pending::only_signed(&proposals, id)) {
            // A target may be newer than this device's facts, and must not pass for one that is out.
            return synced_facts(move |env| remove_known(env, devices));
        }
        match proposals.into_iter().find(|proposal| proposal.id() == id) {
            Some(stale) if oversteps(env.journal()?, &stale) || is_spent(env, &stale) => {
                remove_known(env, stale.change.removed().to_vec())
            }
            Some(link) if is_link_on_no_ballot(&link, &pending) => Err(Error::refused(
                "this link is so old that its device may have given it up unnoticed; approve that device's code here instead",
            )),
            Some(stale) if is_crossed(env.journal()?, &stale) => {
                synced(|env| make(env, stale.change, String::new(), 0))
            }
            Some(proposal) => advance(env, proposal, None),
            None => synced(move |env| match completion(env, id)? {
                Some(removes) => conclude_held(env, removes),
                None => {
                    let devices = pending::regrouped(env, &pending, id);
                    remove_known(env, devices.ok_or_else(|| not_waiting(env, id))?)
                }
            }),
        }
    })
}

/// Answers for a change that was in the journal already, and that the cluster may have lost since.
fn conclude_held(env: &mut Env<'_>, removes: bool) -> Flow {
    if removes {
        return conclude(env, true);
    }
    roll_call::mended(env, |env| match env.own.holds_lost_facts(env.cx) {
        true => Err(Error::NotCurrent),
        false => conclude(env, false),
    })
}

/// Whether `removal` would undo a link or a policy that a target has signed since (J4).
fn oversteps(journal: &Journal, removal: &Proposal) -> bool {
    !journal.would_void(removal).is_empty() || journal.would_change_policy(removal)
}

/// Releases without ballots left word of a link that was given up only under its code.
fn is_link_on_no_ballot(proposal: &Proposal, pending: &Pending) -> bool {
    let mut ballots = pending.ballots.iter().map(|it| &it.signed.ballot);
    matches!(proposal.change, Change::DeviceAdded(_))
        && ballots.all(|it| it.approval(proposal.id()).is_none())
}

/// Whether `proposal` sets a policy, and another has been written since, as new shares do too.
fn is_crossed(journal: &Journal, proposal: &Proposal) -> bool {
    proposal.change.policy().is_some() && journal.has_policy_beside(&proposal.parents)
}

/// If a recent fact has completed the proposal `id`, whether that is a removal.
fn completion(env: &Env<'_>, id: ProposalId) -> Result<Option<bool>, Error> {
    let journal = env.journal()?;
    let mut latest = journal.ids().rev().take(256).filter_map(|it| journal.fact(&env.cx.db, it));
    Ok(latest.find_map(|fact| {
        let removed = fact.change().map(Change::removed).unwrap_or_default();
        let is_it = fact.proposal_id() == Some(id) || pending::id_of(fact.account(), removed) == id;
        is_it.then_some(!removed.is_empty())
    }))
}

fn not_waiting(env: &Env<'_>, id: ProposalId) -> Error {
    if env.journal().is_ok_and(|journal| journal.members().len() >= MAX_MEMBERS) {
        return Error::refused(format!(
            "no proposal {id:.8} is waiting. If it was to add a device: {}",
            Invalid::Full
        ));
    }
    Error::NotFound(format!("no proposal {id} is waiting; list the proposals to see which are"))
}

/// Whether all that it would remove are out. A late signature can list such a removal again.
fn is_spent(env: &Env<'_>, proposal: &Proposal) -> bool {
    let targets = proposal.change.removed();
    let are_out = |journal: &Journal| targets.iter().all(|device| journal.is_out(*device));
    !targets.is_empty() && env.journal().is_ok_and(are_out)
}

pub(super) fn list_proposals(env: &mut Env<'_>) -> Flow {
    let reply = |env: &mut Env<'_>, waiting| roll_call::reply(env, Reply::Proposals(waiting));
    let both = vec![Request::Pending, Request::Proposals];
    let can_ask = !env.cx.session_state.out && both.iter().all(|it| env.own.can_ask(env.cx, it));
    if !can_ask || super::given_up::next_lost(env.cx).is_some() {
        return list_waiting(reply);
    }
    // A ballot that is given back may end a proposal. But there is seldom one, and then the order is free.
    call_each(both, move |env, answers| match &answers[..] {
        [Ok(Answer::Pending(pending)), Ok(Answer::Proposals(proposals))]
        | [Ok(Answer::Proposals(proposals)), Ok(Answer::Pending(pending))]
            if proposals.is_empty() =>
        {
            let then = move |env: &mut Env<'_>, it| describe_waiting(env, &[], &it, reply);
            ballots::heed(env, pending.clone(), Box::new(then))
        }
        _ => list_waiting(reply),
    })
}

pub(super) fn list_waiting(
    then: impl FnOnce(&mut Env<'_>, Vec<ProposalInfo>) -> Flow + Send + 'static,
) -> Flow {
    all_waiting(|env, proposals, pending| {
        // A new device's label is among the secrets.
        if !proposals.is_empty() && !env.own.has_all_secrets(env.cx) {
            return synced(|_| list_waiting(then));
        }
        describe_waiting(env, &proposals, &pending, then)
    })
}

fn describe_waiting(
    env: &mut Env<'_>,
    proposals: &[Proposal],
    pending: &Pending,
    then: impl FnOnce(&mut Env<'_>, Vec<ProposalInfo>) -> Flow,
) -> Flow {
    let journal = env.journal()?;
    let mut all = pending::describe(journal.account(), pending);
    let voted = all.len();
    // Where the policy takes several signatures, a member's vote does not stand in for one.
    let is_short = |it: &&Proposal| journal.signatures_missing(it, None).is_ok_and(|it| it > 0);
    for info in &mut all {
        if proposals.iter().filter(is_short).any(|it| pending::votes_id(it) == info.proposal) {
            info.signed_by.retain(|it| !journal.is_member(*it) || info.must_connect.contains(it));
        }
    }
    for proposal in proposals.iter().filter(|it| !is_spent(env, it)) {
        let Some(info) = describe::proposal(env.cx, journal, proposal) else { continue };
        let id = pending::votes_id(proposal);
        if let Some(same) = all[..voted].iter_mut().find(|it| it.proposal == id) {
            same.signed_by.extend(info.signed_by);
            same.signed_by.sort();
            same.signed_by.dedup();
        } else {
            all.push(info);
        }
    }
    all.iter_mut().for_each(|info| pending::note_standings(info, pending, journal));
    then(env, all)
}

/// Fetches the pending removals, and the proposals unless this device is out.
pub(super) fn all_waiting(
    then: impl FnOnce(&mut Env<'_>, Vec<Proposal>, Pending) -> Flow + Send + 'static,
) -> Flow {
    ballots::fetch(|env, pending| match env.cx.session_state.out {
        true => then(env, Vec::new(), pending),
        false => live_proposals(|env, proposals| then(env, proposals, pending)),
    })
}

pub(super) fn preview_removal(devices: Vec<DeviceId>) -> Flow {
    // A device that is out only votes, and is given no proposals.
    synced_facts(|env| match env.cx.session_state.out {
        true => done(Reply::RemovalPreview(RemovalPreview::default())),
        false => pending::check_leaving(env, &devices.clone(), move |env| preview(env, &devices)),
    })
}

fn preview(env: &Env<'_>, devices: &[DeviceId]) -> Flow {
    check_targets(env, devices)?;
    let journal = env.journal()?;
    let by_target = |approvers: &[DeviceId]| approvers.iter().any(|by| devices.contains(by));
    let others = journal.devices().into_iter().filter(|device| !devices.contains(&device.id));
    let approved = others.filter(|it| journal.is_member(it.id) && by_target(&it.approved_by));
    let approved = approved.map(|device| device.id).collect();
    done(Reply::RemovalPreview(RemovalPreview { approved, voided: Vec::new() }))
}

/// Fetches the proposals that can still succeed, with the facts that they build on.
fn live_proposals(then: impl FnOnce(&mut Env<'_>, Vec<Proposal>) -> Flow + Send + 'static) -> Flow {
    call(Request::Proposals, |env, answer| {
        let Answer::Proposals(mut proposals) = answer else { return Err(unexpected()) };
        if proposals.is_empty() {
            return then(env, proposals);
        }
        // A round that began with the question has the facts of any proposal that is older than the command.
        let round = env.foreseen.round.take().unwrap_or_else(|| env.own.want_urgent_sync_pass());
        with_facts_of(round, move |env| {
            let journal = env.journal()?;
            proposals.retain(|proposal| {
                let is_overruled = proposal.change.policy().is_some()
                    && journal.has_chosen_policy_beside(&proposal.parents);
                !is_overruled && journal.signatures_missing(proposal, None).is_ok()
            });
            then(env, proposals)
        })
    })
}

fn check_targets(env: &Env<'_>, devices: &[DeviceId]) -> Result<(), Error> {
    let journal = env.journal()?;
    match devices.iter().find(|device| !journal.is_member(**device) && !journal.is_out(**device)) {
        Some(stranger) => Err(Error::NotFound(format!(
            "{stranger} is not a device of this account; list the devices to see which are"
        ))),
        None if devices.is_empty() => Err(Error::invalid("name at least one device to remove")),
        None => Ok(()),
    }
}

/// Makes `change` on today's heads: alone if the policy allows, or else by signing the waiting
/// proposal for it, or by leaving one. What has already happened is not done again.
pub(super) fn make(env: &mut Env<'_>, mut change: Change, label: String, remakes: u32) -> Flow {
    if env.cx.session_state.out {
        return Err(env.denied(Denial::Removed));
    }
    let cx = &mut *env.cx;
    let me = cx.session_state.me.as_ref().ok_or(Error::NoAccount)?;
    let journal = cx.contacts.journal(&me.account).ok_or(Error::NotCurrent)?;
    if journal.needs_upgrade() {
        return Err(Error::Upgrade);
    }
    match &mut change {
        Change::DeviceAdded(new) if journal.is_member(new.id) => return conclude_held(env, false),
        Change::DevicesRemoved(devices) => {
            devices.retain(|device| journal.is_member(*device));
            if devices.is_empty() {
                return conclude(env, true);
            }
        }
        _ => {}
    }
    let note = Note { label, heads: None }.encode();
    let fresh = me.keyring.propose(&cx.db, journal, change, &note, &mut cx.rng);
    if journal.signatures_missing(&fresh, Some(me.device))? == 0 {
        return advance(env, fresh, Some(remakes));
    }
    join_waiting(fresh, |env, proposal| advance(env, proposal, None))
}

/// Goes on with the proposal that waits for the same change as `fresh`, or else with `fresh`.
fn join_waiting(
    fresh: Proposal,
    then: impl FnOnce(&mut Env<'_>, Proposal) -> Flow + Send + 'static,
) -> Flow {
    live_proposals(|env, proposals| {
        // A thief can leave a proposal for the same change on an old view, which this device could
        // not sign, or which would void a policy or other devices.
        let (journal, me) = (env.journal()?, env.cx.me().device);
        let waiting = proposals.into_iter().filter(|proposal| {
            proposal.change == fresh.change
                && journal.signatures_missing(proposal, Some(me)).is_ok()
                && !oversteps(journal, proposal)
                && !is_crossed(journal, proposal)
        });
        let best = waiting.max_by_key(|proposal| proposal.signers().filter(|it| *it != me).count());
        then(env, best.unwrap_or(fresh))
    })
}

/// Adds this device's signature, and completes the proposal if that is the last one needed.
/// `remakes` is set if no one else has signed, so that the change can be made afresh.
fn advance(env: &mut Env<'_>, proposal: Proposal, remakes: Option<u32>) -> Flow {
    let (me, removed) = (env.cx.me().device, proposal.change.removed().to_vec());
    pending::check_leaving(env, &removed, move |env| {
        if env.journal()?.signatures_missing(&proposal, Some(me))? == 0 {
            return complete(env, proposal, remakes);
        }
        post(env, proposal, 0)
    })
}

/// Leaves `proposal` with this device's signature. The cluster has found `too_few` signers wanting.
fn post(env: &mut Env<'_>, mut proposal: Proposal, too_few: usize) -> Flow {
    proposal.attest(env.cx.keyring().keys());
    cast_approval(proposal.clone(), move |env, cast| match cast {
        Ok(pending) => {
            let voted = pending::votes_id(&proposal);
            let shown = pending::targets(env, &pending, voted).map_or(proposal.id(), |_| voted);
            let is_short =
                env.journal()?.signatures_missing(&proposal, Some(env.cx.me().device))? > 0;
            if is_short && has_all_signers_of_link(&proposal, &pending) {
                return changed(ChangeStatus::Pending(shown));
            }
            complete_if_signed(proposal, shown, too_few)
        }
        Err(denial) => synced_facts(move |env| match completion(env, proposal.id())? {
            Some(removes) => conclude_held(env, removes),
            None => Err(env.denied(denial)),
        }),
    })
}

/// Whether `proposal` is a link, and holds the signature of every device whose ballot approves it.
fn has_all_signers_of_link(proposal: &Proposal, pending: &Pending) -> bool {
    let ballots = pending.ballots.iter().map(|it| &it.signed.ballot);
    let mut approving = ballots.filter(|it| it.approval(proposal.id()).is_some());
    matches!(proposal.change, Change::DeviceAdded(_))
        && approving.all(|it| proposal.signers().any(|by| by == it.device))
}

/// A removal that also has votes is `shown` under their id.
fn complete_if_signed(mut proposal: Proposal, shown: ProposalId, too_few: usize) -> Flow {
    call(Request::Proposals, move |env, answer| {
        let Answer::Proposals(stored) = answer else { return Err(unexpected()) };
        let me = env.cx.me().device;
        // Others may have signed meanwhile, each as short of the threshold as this device was.
        stored.iter().filter(|other| other.check().is_ok()).for_each(|other| proposal.merge(other));
        match env.journal()?.signatures_missing(&proposal, Some(me))? {
            0 if proposal.attestations.len() > too_few => complete(env, proposal, None),
            _ => changed(ChangeStatus::Pending(shown)),
        }
    })
}

fn complete(env: &mut Env<'_>, proposal: Proposal, remakes: Option<u32>) -> Flow {
    if proposal.change.device().is_some() && !env.own.has_all_secrets(env.cx) {
        return synced(move |env| complete(env, proposal, remakes));
    }
    let label = Note::decode(env.cx.keyring().proposal_note(&env.cx.db, &proposal)).label;
    if proposal.change.device().is_none() {
        return author(proposal, Note::default(), Default::default(), remakes);
    }
    link_note::write(label, move |note, ends| author(proposal, note, ends, remakes))
}

fn author(proposal: Proposal, note: Note, ends: Ends, remakes: Option<u32>) -> Flow {
    let removes = !proposal.change.removed().is_empty();
    let is_ready = move |env: &Env<'_>| {
        env.own.has_all_secrets(env.cx) || (removes && env.own.is_backlogged_since(0))
    };
    when(is_ready, move |env| author_now(env, proposal, note, ends, remakes))
}

fn author_now(
    env: &mut Env<'_>,
    proposal: Proposal,
    note: Note,
    ends: Ends,
    remakes: Option<u32>,
) -> Flow {
    let cx = &mut *env.cx;
    let me = cx.session_state.me.as_ref().ok_or(Error::NoAccount)?;
    let journal = cx.contacts.journal(&me.account).ok_or(Error::NotCurrent)?;
    let bytes = note.encode_with_ends(cx.now_ms, &ends);
    let date =
        PolicyDate { restored_ms: restored_ms(cx.session_state.cluster_era), set_ms: cx.now_ms };
    let full = me.keyring.author_after(date, &cx.db, journal, &proposal, &bytes, &mut cx.rng)?;
    let (signers, leaves) =
        (full.fact.signers().count(), proposal.change.removed().contains(&me.device));
    // A device that is out can't learn how its removal ends. The others see it through.
    let removes = !proposal.change.removed().is_empty() && !leaves;
    let stored = if removes { ChangeStatus::Removing } else { ChangeStatus::Done };
    let declines = env.own.spared.len();
    submit(env, full, Ok(Reply::Change(stored)), move |env, verdict| {
        let journal = env.journal()?;
        let moved = journal.heads() != proposal.parents;
        let added = proposal.change.device().is_some_and(|new| journal.is_member(new.id));
        let differs = proposal.change.policy().is_some_and(|set| set != journal.policy());
        let is_crossed = differs && is_crossed(journal, &proposal);
        match (verdict, remakes) {
            (Verdict::Admitted | Verdict::Denied(_), _) if is_crossed => Err(Error::refused(
                "another change of policy crossed this one and won; check the policy, and set it again if need be",
            )),
            (Verdict::Admitted, _) => conclude(env, removes),
            _ if added => conclude(env, false),
            (Verdict::Pending(pending), _) if !proposal.change.removed().is_empty() => {
                ballots::exchange(env, pending, move |env, pending| {
                    put_on_ballot(env, &pending, proposal, remakes, declines)
                })
            }
            (Verdict::Pending(_), _) => {
                join_waiting(proposal, move |env, proposal| post(env, proposal, signers))
            }
            (_, Some(remakes)) if moved && remakes < MAX_REMAKES => {
                make(env, proposal.change, note.label, remakes + 1)
            }
            _ if env.cx.session_state.out => Err(env.denied(Denial::Removed)),
            (Verdict::Denied(denial), _) => Err(env.denied(denial)),
        }
    })
}
