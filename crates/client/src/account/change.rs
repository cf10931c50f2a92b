//! Changes that a member device makes: proposing, signing and completing them.

mod decline;

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_identity::{
    Change, DeviceId, FullFact, Invalid, Journal, MAX_MEMBERS, MAX_NOTE_BYTES, Policy, Proposal,
    ProposalId,
};
use lanternpost_wire::{
    Answer, ChatId, Denial, End, Filter, LogHash, Pending, Read, Request, Stored,
};

pub(super) use self::decline::decline;
use super::code::{HeadHashes, LinkCode, Note, Rungs};
use super::flow::{Env, Flow, call, done, sleep, synced, synced_facts, try_call, unexpected, when};
use super::submit::{Verdict, confirm_removals, submit};
use super::{describe, pending};
use crate::ctx::Signal;
use crate::storage::Table;
use crate::{ChangeStatus, Error, ProposalInfo, RemovalPreview, Reply};

/// How often a change is made afresh because the account moved under it.
pub(super) const MAX_REMAKES: u32 = 3;
/// How many answers in a row may lack a shard before a link is given up, if its time has not run out.
const MAX_SILENT_CALLS: u32 = 600;
/// A missing offer is asked for this often and this far apart, so that its device can post it again.
const OFFER_RETRIES: u32 = 6;
const OFFER_PAUSE_MS: u64 = 500;
/// Room in a note for everything but the heads.
const NOTE_MARGIN_BYTES: usize = 128;
/// A link notes the checkpoints of so many last entries, in so many of the conversations that were
/// written in last. Those are what a rollback loses first.
const RUNG_ENTRIES: u32 = 256;
const RUNG_CHATS: usize = 32;
/// No read of rungs begins later than this after the first, since a link works without them.
const RUNGS_MS: u64 = 1_000;

pub(super) fn approve(code: &str) -> Flow {
    fetch_offer(LinkCode::parse(code)?, OFFER_RETRIES)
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
        synced(move |env| {
            let (journal, new) = (env.journal()?, offer.enrolment.id);
            let is_full = journal.members().len() >= MAX_MEMBERS && !journal.is_member(new);
            let add =
                |env: &mut Env<'_>| make(env, Change::DeviceAdded(offer.enrolment), offer.label, 0);
            if is_full { super::declined::tell_full(env, new, add) } else { add(env) }
        })
    })
}

pub(super) fn remove(devices: Vec<DeviceId>) -> Flow {
    synced_facts(move |env| {
        check_targets(env, &devices)?;
        let me = env.cx.me().device;
        if devices.contains(&me) && devices.iter().any(|it| *it != me) {
            return Err(Error::refused(
                "a device that is out can't see a removal through; remove the others first, and then this one",
            ));
        }
        remove_now(env, devices)
    })
}

fn remove_known(env: &mut Env<'_>, devices: Vec<DeviceId>) -> Flow {
    check_targets(env, &devices)?;
    remove_now(env, devices)
}

fn remove_now(env: &mut Env<'_>, devices: Vec<DeviceId>) -> Flow {
    match env.cx.standing.out {
        false => make(env, Change::remove(devices), String::new(), 0),
        true if devices == [env.cx.me().device] => changed(ChangeStatus::Done),
        true => pending::answer(devices),
    }
}

pub(super) fn rotate() -> Flow {
    synced(|env| make(env, Change::EpochRotated, String::new(), 0))
}

pub(super) fn set_policy(grant: Option<u8>, revoke: Option<u8>) -> Flow {
    synced(move |env| {
        let old = env.journal()?.policy();
        let policy =
            Policy { grant: grant.unwrap_or(old.grant), revoke: revoke.unwrap_or(old.revoke) };
        policy.check()?;
        let change = Change::PolicyChanged { policy, recovery: None };
        if policy != old {
            return make(env, change, String::new(), 0);
        }
        // An earlier change may yet arrive: one that was given up, or one that a restore has lost. So the
        // policy is written again. Other devices are asked to sign that only if there is cause to fear one.
        pending::fetch(move |env, pending| {
            let cx = &mut *env.cx;
            let me = cx.standing.me.as_ref().ok_or(Error::NoAccount)?;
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
                || u64::from(journal.restores()) < cx.restores()
                || cx.db.scan(&Table::WholeFacts.key(), &[], usize::MAX).iter().any(may_arrive);
            match is_written {
                true => make(env, change, String::new(), 0),
                false => changed(ChangeStatus::Done),
            }
        })
    })
}

pub(super) fn sign(id: ProposalId) -> Flow {
    all_waiting(move |env, proposals, pending| {
        if let Some(devices) = pending::targets(env, &pending, id) {
            // A target may be newer than this device's facts, and must not pass for one that is out.
            return synced_facts(move |env| remove_known(env, devices));
        }
        match proposals.into_iter().find(|proposal| proposal.id() == id) {
            Some(stale) if env.journal()?.would_change_policy(&stale) || is_spent(env, &stale) => {
                remove_known(env, stale.change.removed().to_vec())
            }
            Some(proposal) => advance(env, proposal, None),
            None => synced(move |env| {
                let journal = env.journal()?;
                let latest =
                    journal.ids().rev().take(256).filter_map(|fact| journal.fact(&env.cx.db, fact));
                let fact = { latest }.find(|fact| {
                    let removed = fact.change().map(Change::removed).unwrap_or_default();
                    fact.proposal_id() == Some(id) || pending::id_of(fact.account(), removed) == id
                });
                let Some(fact) = fact else {
                    let devices = pending::regrouped(env, &pending, id);
                    return remove_known(env, devices.ok_or_else(|| not_waiting(env, id))?);
                };
                conclude(env, fact.change().is_some_and(|change| !change.removed().is_empty()))
            }),
        }
    })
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

pub(super) fn list_proposals() -> Flow {
    list_waiting(|_, waiting| done(Reply::Proposals(waiting)))
}

pub(super) fn list_waiting(
    then: impl FnOnce(&mut Env<'_>, Vec<ProposalInfo>) -> Flow + Send + 'static,
) -> Flow {
    all_waiting(|env, proposals, pending| {
        // A new device's label is among the secrets.
        if !proposals.is_empty() && !env.own.has_all_secrets(env.cx) {
            return synced(|_| list_waiting(then));
        }
        let journal = env.journal()?;
        let mut all = pending::describe(journal.account(), &pending);
        let open = proposals.iter().filter(|it| !is_spent(env, it));
        all.extend(open.filter_map(|it| describe::proposal(env.cx, journal, it)));
        let members = journal.members();
        all.iter_mut().for_each(|info| pending::note_non_voters(info, &pending, &members));
        then(env, all)
    })
}

/// Fetches the pending removals, and the proposals unless this device is out.
pub(super) fn all_waiting(
    then: impl FnOnce(&mut Env<'_>, Vec<Proposal>, Pending) -> Flow + Send + 'static,
) -> Flow {
    pending::fetch(|env, pending| match env.cx.standing.out {
        true => then(env, Vec::new(), pending),
        false => live_proposals(|env, proposals| then(env, proposals, pending)),
    })
}

pub(super) fn preview_removal(devices: Vec<DeviceId>) -> Flow {
    // A device that is out only votes, and is given no proposals.
    synced_facts(|env| match env.cx.standing.out {
        true => done(Reply::RemovalPreview(RemovalPreview::default())),
        false => preview(devices),
    })
}

fn preview(devices: Vec<DeviceId>) -> Flow {
    live_proposals(move |env, proposals| {
        check_targets(env, &devices)?;
        let journal = env.journal()?;
        let by_target = |approvers: &[DeviceId]| approvers.iter().any(|by| devices.contains(by));
        let others = journal.devices().into_iter().filter(|device| !devices.contains(&device.id));
        let approved =
            others.filter(|device| journal.is_member(device.id) && by_target(&device.approved_by));
        // A removal made now descends from every grant, so only an older proposal can void one.
        let change =
            Change::remove(devices.iter().copied().filter(|device| journal.is_member(*device)));
        let waiting = proposals.iter().find(|proposal| proposal.change == change);
        done(Reply::RemovalPreview(RemovalPreview {
            approved: approved.map(|device| device.id).collect(),
            voided: waiting.map(|proposal| journal.would_void(proposal)).unwrap_or_default(),
        }))
    })
}

/// Fetches the proposals that can still succeed, with the facts that they build on.
fn live_proposals(then: impl FnOnce(&mut Env<'_>, Vec<Proposal>) -> Flow + Send + 'static) -> Flow {
    call(Request::Proposals, |env, answer| {
        let Answer::Proposals(mut proposals) = answer else { return Err(unexpected()) };
        if proposals.is_empty() {
            return then(env, proposals);
        }
        synced_facts(move |env| {
            let journal = env.journal()?;
            proposals.retain(|proposal| {
                let is_crossed = proposal.change.policy().is_some()
                    && journal.has_policy_beside(&proposal.parents);
                !is_crossed && journal.signatures_missing(proposal, None).is_ok()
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
    if env.cx.standing.out {
        return Err(env.denied(Denial::Removed));
    }
    let cx = &mut *env.cx;
    let me = cx.standing.me.as_ref().ok_or(Error::NoAccount)?;
    let journal = cx.contacts.journal(&me.account).ok_or(Error::NotCurrent)?;
    if journal.needs_upgrade() {
        return Err(Error::Upgrade);
    }
    match &mut change {
        Change::DeviceAdded(new) if journal.is_member(new.id) => return conclude(env, false),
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
                && journal.would_void(proposal).is_empty()
                && !journal.would_change_policy(proposal)
        });
        let best = waiting.max_by_key(|proposal| proposal.attestations.len());
        then(env, best.unwrap_or(fresh))
    })
}

/// Adds this device's signature, and completes the proposal if that is the last one needed.
/// `remakes` is set if no one else has signed, so that the change can be made afresh.
fn advance(env: &mut Env<'_>, proposal: Proposal, remakes: Option<u32>) -> Flow {
    let me = env.cx.me().device;
    if env.journal()?.signatures_missing(&proposal, Some(me))? == 0 {
        return complete(env, proposal, remakes);
    }
    post(env, proposal, 0)
}

/// Leaves `proposal` with this device's signature. The cluster has found `too_few` signers wanting.
fn post(env: &mut Env<'_>, mut proposal: Proposal, too_few: usize) -> Flow {
    let me = env.cx.me().device;
    proposal.attest(env.cx.keyring().keys());
    call(Request::Propose(Box::new(proposal.clone())), move |env, answer| {
        let Answer::Proposals(stored) = answer else { return Err(unexpected()) };
        proposal.change.device().inspect(|new| pending::note_approval(env.cx, new.id));
        // Others may have signed meanwhile, each as short of the threshold as this device was.
        stored.iter().filter(|other| other.check().is_ok()).for_each(|other| proposal.merge(other));
        match env.journal()?.signatures_missing(&proposal, Some(me))? {
            0 if proposal.attestations.len() > too_few => complete(env, proposal, None),
            _ => changed(ChangeStatus::Pending(proposal.id())),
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
    find_heads(Heads::default(), Bytes::new(), 0, move |heads, hashes, recent| {
        sleep(0, move |env| {
            find_rungs(recent, Rungs::new(), env.cx.now_ms + RUNGS_MS, move |rungs| {
                author(proposal, Note { label, heads: Some(heads) }, (hashes, rungs), remakes)
            })
        })
    })
}

fn author(proposal: Proposal, note: Note, hashes: (Hashes, Rungs), remakes: Option<u32>) -> Flow {
    let removes = !proposal.change.removed().is_empty();
    let is_ready = move |env: &Env<'_>| {
        env.own.has_all_secrets(env.cx) || (removes && env.own.is_backlogged_since(0))
    };
    when(is_ready, move |env| author_now(env, proposal, note, hashes, remakes))
}

fn author_now(
    env: &mut Env<'_>,
    proposal: Proposal,
    mut note: Note,
    (hashes, mut rungs): (Hashes, Rungs),
    remakes: Option<u32>,
) -> Flow {
    fit_heads(&mut note, &hashes, MAX_NOTE_BYTES - NOTE_MARGIN_BYTES);
    fit_rungs(&note, &hashes, &mut rungs, MAX_NOTE_BYTES - NOTE_MARGIN_BYTES);
    let cx = &mut *env.cx;
    let me = cx.standing.me.as_ref().ok_or(Error::NoAccount)?;
    let journal = cx.contacts.journal(&me.account).ok_or(Error::NotCurrent)?;
    let bytes = note.encode_with_rungs(cx.now_ms, hashes_of(&note, &hashes), &rungs);
    let restores = cx.restores().try_into().unwrap_or(u8::MAX);
    let full =
        me.keyring.author_after(restores, &cx.db, journal, &proposal, &bytes, &mut cx.rng)?;
    let (signers, leaves) =
        (full.fact.signers().count(), proposal.change.removed().contains(&me.device));
    // A device that is out can't learn how its removal ends. The others see it through.
    let removes = !proposal.change.removed().is_empty() && !leaves;
    let stored = if removes { ChangeStatus::Removing } else { ChangeStatus::Done };
    submit(env, full, Ok(Reply::Change(stored)), move |env, verdict| {
        let journal = env.journal()?;
        let moved = journal.heads() != proposal.parents;
        let added = proposal.change.device().is_some_and(|new| journal.is_member(new.id));
        let differs = proposal.change.policy().is_some_and(|set| set != journal.policy());
        let is_crossed = differs && journal.has_policy_beside(&proposal.parents);
        match (verdict, remakes) {
            (Verdict::Admitted | Verdict::Denied(_), _) if is_crossed => Err(Error::refused(
                "another change of policy crossed this one and won; check the policy, and set it again if need be",
            )),
            (Verdict::Admitted, _) => conclude(env, removes),
            _ if added => conclude(env, false),
            (Verdict::Pending(pending), _) if !proposal.change.removed().is_empty() => {
                pending::report(env, &pending, proposal.change.removed())
            }
            (Verdict::Pending(_), _) => {
                join_waiting(proposal, move |env, proposal| post(env, proposal, signers))
            }
            (_, Some(remakes)) if moved && remakes < MAX_REMAKES => {
                make(env, proposal.change, note.label, remakes + 1)
            }
            _ if env.cx.standing.out => Err(env.denied(Denial::Removed)),
            (Verdict::Denied(denial), _) => Err(env.denied(denial)),
        }
    })
}

/// A conversation's running hash at a `seq`.
type Hashes = BTreeMap<(ChatId, u64), LogHash>;

/// Where conversations stand. It is asked twice over, for the reason that `chat::boundary` gives.
#[derive(Default)]
struct Heads {
    /// What the first complete round found.
    first: Option<BTreeMap<ChatId, u64>>,
    latest: BTreeMap<ChatId, u64>,
    /// These get no first head, which would have the new device fetch their history.
    muted: BTreeMap<ChatId, u64>,
    hashes: Hashes,
    /// When the store took each conversation's last entry.
    at_ms: BTreeMap<ChatId, u64>,
}

/// Lists heads that may leave some history to be shown as news. Any message may then follow news
/// elsewhere, so all the first heads are 0.
fn without_first_heads(heads: impl IntoIterator<Item = (ChatId, u64)>) -> Vec<(ChatId, u64)> {
    heads.into_iter().filter(|(_, seq)| *seq > 0).flat_map(|head| [(head.0, 0), head]).collect()
}

fn hashes_of(note: &Note, hashes: &Hashes) -> HeadHashes {
    note.heads.iter().flatten().map(|head| hashes.get(head).copied()).collect()
}

/// Leaves out the shortest conversations until `note` fits with its hashes. All their messages will
/// be news.
fn fit_heads(note: &mut Note, hashes: &Hashes, room_bytes: usize) {
    let fits =
        |note: &Note| note.encode_with_hashes(0, hashes_of(note, hashes)).len() <= room_bytes;
    if fits(note) {
        return;
    }
    let latest: BTreeMap<_, _> = note.heads.iter().flatten().copied().collect();
    let mut kept: Vec<_> = latest.into_iter().collect();
    kept.sort_by_key(|(_, seq)| std::cmp::Reverse(*seq));
    while !fits(note) && !kept.is_empty() {
        kept.truncate(kept.len() * 15 / 16);
        note.heads = Some(without_first_heads(kept.iter().copied()));
    }
}

/// Finds where each of the account's conversations stands. It fails if some shard stays out of reach,
/// since a guess would show that shard's history as news, or hide news as history.
fn find_heads(
    mut heads: Heads,
    cursor: Bytes,
    silent_calls: u32,
    then: impl FnOnce(Vec<(ChatId, u64)>, Hashes, Vec<(ChatId, u64)>) -> Flow + Send + 'static,
) -> Flow {
    call(Request::Moved { cursor, backlog_after_ms: None }, move |env, answer| {
        let Answer::Moved(moved) = answer else { return Err(unexpected()) };
        *env.at_deadline = Err(if moved.complete { Error::Unreachable } else { out_of_reach() });
        let pause_ms = if moved.heads.is_empty() && !moved.complete { 100 } else { 0 };
        // New messages in conversations that are listed already bring the end no nearer.
        let has_gained = moved.heads.iter().any(|head| !heads.latest.contains_key(&head.chat));
        let silent_calls = if has_gained { 0 } else { silent_calls + 1 };
        heads.latest.extend(moved.heads.iter().map(|head| (head.chat, head.seq)));
        heads.muted.extend(moved.muted.iter().map(|head| (head.chat, head.seq)));
        let all = moved.heads.iter().chain(&moved.muted);
        heads.at_ms.extend(all.clone().map(|head| (head.chat, head.at_ms)));
        heads.hashes.extend(all.map(|head| ((head.chat, head.seq), head.hash)));
        match &heads.first {
            Some(first) if moved.complete => {
                let both =
                    |(chat, seq)| [(chat, first.get(&chat).copied().unwrap_or(0)), (chat, seq)];
                let mut recent = Vec::from_iter(heads.latest.clone());
                recent.retain(|(chat, _)| !heads.muted.contains_key(chat));
                let all: BTreeMap<_, _> = heads.muted.into_iter().chain(heads.latest).collect();
                recent.sort_by_key(|(chat, _)| heads.at_ms.get(chat));
                let recent = recent.split_off(recent.len().saturating_sub(RUNG_CHATS));
                let mut listed: Vec<_> = all.into_iter().flat_map(both).collect();
                listed.dedup();
                return then(listed, heads.hashes, recent);
            }
            _ if silent_calls >= MAX_SILENT_CALLS => return Err(out_of_reach()),
            None if moved.complete => heads.first = Some(heads.latest.clone()),
            _ => {}
        }
        sleep(pause_ms, move |_| find_heads(heads, moved.cursor, silent_calls, then))
    })
}

/// Reads the checkpoints just below each of `heads`, from the last to the first. If a rollback loses a
/// head, they tell the new device which entries are still history.
fn find_rungs(
    mut heads: Vec<(ChatId, u64)>,
    mut rungs: Rungs,
    until_ms: u64,
    then: impl FnOnce(Rungs) -> Flow + Send + 'static,
) -> Flow {
    let Some((chat, head)) = heads.pop() else { return then(rungs) };
    let (from, filter, limit) = (End::Newest, Filter::All, RUNG_ENTRIES);
    let read = Read { chat, after: 0, until: u64::MAX, from, filter, limit };
    try_call(Request::Read(read), move |env, answer| {
        // The page may have messages that the conversation has yet to hear of.
        env.cx.signals.push_back(Signal::Refresh);
        if let Ok(Answer::Page(page)) = answer {
            let below = page.entries.iter().map(Stored::checkpoint).filter(|it| it.seq < head);
            rungs.push((chat, below.filter(|it| it.hash != LogHash::default()).collect()));
        }
        if env.cx.now_ms >= until_ms {
            heads.clear();
        }
        find_rungs(heads, rungs, until_ms, then)
    })
}

/// Keeps the rungs of listed conversations, as far as the heads have left room for them.
fn fit_rungs(note: &Note, hashes: &Hashes, rungs: &mut Rungs, room_bytes: usize) {
    let is_listed = |chat: &ChatId| note.heads.iter().flatten().any(|head| head.0 == *chat);
    rungs.retain(|(chat, rungs)| !rungs.is_empty() && is_listed(chat));
    while note.encode_with_rungs(0, hashes_of(note, hashes), rungs).len() > room_bytes
        && rungs.pop().is_some()
    {}
}

fn out_of_reach() -> Error {
    let why = "part of the cluster is out of reach, so the new device could not tell old messages from new ones; approve it again later";
    Error::Unavailable(why.into())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_that_is_too_long_keeps_the_heads_of_the_longest_conversations() {
        let head = |at: u8| (ChatId([at; _]), u64::from(at));
        let mut note = Note { label: "phone".into(), heads: Some((1..=200).map(head).collect()) };
        let hashes = (1..=200).map(|at| (head(at), LogHash::default())).collect();
        fit_heads(&mut note, &hashes, 1_000);
        let heads = note.heads.clone().unwrap();
        let bytes = note.encode_with_hashes(0, hashes_of(&note, &hashes));
        assert!((800..=1_000).contains(&bytes.len()));
        let read = Note::decode_heads(Some(bytes.into())).unwrap();
        assert!(read.iter().all(|head| head.seq == 0 || head.hash.is_some()));
        assert_eq!(heads[..4], [(head(200).0, 0), head(200), (head(199).0, 0), head(199)]);
    }

    #[test]
    #[should_panic(expected = "their history will be shown as new")]
    fn known_issue_a_link_tells_where_history_ends_in_twenty_thousand_conversations() {
        let heads = Vec::from_iter((0..20_000u128).map(|at| (ChatId(at.to_le_bytes()), 1)));
        let hashes = heads.iter().map(|head| (*head, LogHash::default())).collect();
        let mut note = Note { label: "phone".into(), heads: Some(heads.clone()) };
        fit_heads(&mut note, &hashes, MAX_NOTE_BYTES - NOTE_MARGIN_BYTES);
        let kept = note.heads.iter().flatten().filter(|(_, seq)| *seq > 0).count();
        assert_eq!(kept, heads.len(), "their history will be shown as new");
    }
}
