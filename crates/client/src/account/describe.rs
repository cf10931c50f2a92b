//! Puts the account's facts in the user's terms.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::{Change, DeviceId, DeviceState, EpochId, Fact, Journal, Proposal};

use super::code::Note;
use crate::{ChangeInfo, Ctx, DeviceInfo, Error, Event, Notice, ProposalInfo, Signer, Warning};

const MAX_NOTICES: usize = 200;
/// How many facts may lie between two copies of a removal.
const REPEAT_SPAN: usize = 32;

pub(super) fn devices(cx: &Ctx, journal: &Journal) -> Vec<DeviceInfo> {
    let members = journal.devices().into_iter().filter(|device| journal.is_member(device.id));
    members
        .filter_map(|device| {
            let approved_by = signers(journal, &journal.fact(&cx.db, device.added_in)?);
            Some(DeviceInfo { device: device.id, label: label(cx, device.added_in), approved_by })
        })
        .collect()
}

/// A device whose link was void never counted, so it comes before all that were removed.
pub(super) fn departures(journal: &Journal) -> BTreeMap<DeviceId, u64> {
    let went = |state| match state {
        DeviceState::Member => None,
        DeviceState::Removed { fact, .. } => journal.depth_at(fact),
        DeviceState::Void => Some(0),
    };
    journal.devices().into_iter().filter_map(|it| Some((it.id, went(it.state)?))).collect()
}

/// The latest changes, or the latest of those `before` one. Oldest first.
pub(super) fn notices(cx: &Ctx, journal: &Journal, before: Option<EpochId>) -> Vec<Notice> {
    let mut ids = journal.ids().rev();
    if let Some(before) = before {
        ids.find(|id| *id == before);
    }
    let mut page: Vec<_> = ids.filter_map(|id| notice(cx, id)).take(MAX_NOTICES).collect();
    page.reverse();
    page
}

pub(super) fn links(cx: &Ctx, journal: &Journal) -> Vec<Notice> {
    let links = BTreeSet::from_iter(journal.devices().into_iter().map(|it| it.added_in));
    journal.ids().filter(|id| links.contains(id)).filter_map(|id| notice(cx, id)).collect()
}

/// Whether the same devices have lately made the same removal as `fact`. A removal that gets no answer is
/// signed again, and the cluster may admit each copy.
fn is_repeated_removal(cx: &Ctx, journal: &Journal, fact: &Fact) -> bool {
    let says = |it: &Fact| (it.change().cloned(), BTreeSet::from_iter(it.signers()));
    let earlier = journal.ids().rev().skip_while(|id| *id != fact.id()).skip(1).take(REPEAT_SPAN);
    fact.change().is_some_and(|it| !it.removed().is_empty())
        && earlier.filter_map(|id| journal.fact(&cx.db, id)).any(|it| says(&it) == says(fact))
}

pub(super) fn notice(cx: &Ctx, id: EpochId) -> Option<Notice> {
    let journal = cx.journal(&cx.member()?.account)?;
    let fact = journal.fact(&cx.db, id).filter(|it| !is_repeated_removal(cx, journal, it))?;
    let change = change(fact.change()?, || label(cx, id));
    let named = match &change {
        ChangeInfo::Created(device) | ChangeInfo::Add { device, .. } => vec![*device],
        ChangeInfo::Remove(devices) => devices.clone(),
        _ => Vec::new(),
    };
    let labelled = |device| Some((device, label(cx, journal.device(device)?.added_in)));
    Some(Notice {
        at_ms: Note::decode_with_details(cx.keyring().note(&cx.db, id)).1.at_ms,
        labels: named.into_iter().chain(fact.signers()).filter_map(labelled).collect(),
        fact: id,
        epoch: journal.depth_at(id)?,
        change,
        approved_by: signers(journal, &fact),
    })
}

/// `None` for a proposal that can no longer succeed.
pub(super) fn proposal(cx: &Ctx, journal: &Journal, proposal: &Proposal) -> Option<ProposalInfo> {
    // One that the policy would allow is here because the cluster asks for a second device (S7).
    let needs = journal.signatures_missing(proposal, None).ok()?.max(1);
    let label = || Note::decode(cx.keyring().proposal_note(&cx.db, proposal)).label;
    let (change, signed_by) = (change(&proposal.change, label), proposal.signers().collect());
    Some(ProposalInfo {
        proposal: proposal.id(),
        change,
        signed_by,
        needs,
        voids: journal.would_void(proposal),
        bars: false,
        wait_ms: None,
        non_voters: Vec::new(),
        non_voters_wait_ms: None,
        may_sign: Vec::new(),
        must_connect: Vec::new(),
        removed_signers: Vec::new(),
        barred_signers: Vec::new(),
    })
}

pub(super) fn signers(journal: &Journal, fact: &Fact) -> Vec<Signer> {
    let was_device = |key: DeviceId| {
        let at = |parent: &EpochId| journal.is_member_at(key, *parent) == Some(true);
        fact.parents().is_empty() || fact.parents().iter().any(at)
    };
    fact.signers()
        .map(|key| if was_device(key) { Signer::Device(key) } else { Signer::Recovery })
        .collect()
}

fn label(cx: &Ctx, grant: EpochId) -> String {
    Note::decode(cx.keyring().note(&cx.db, grant)).label
}

fn change(change: &Change, label: impl FnOnce() -> String) -> ChangeInfo {
    match change {
        Change::Created { device, .. } => ChangeInfo::Created(device.id),
        Change::DeviceAdded(device) => ChangeInfo::Add { device: device.id, label: label() },
        Change::DevicesRemoved(devices) => ChangeInfo::Remove(devices.clone()),
        Change::PolicyChanged { policy, recovery } => ChangeInfo::Policy {
            grant: policy.grant,
            revoke: policy.revoke,
            new_shares: recovery.is_some(),
        },
        Change::EpochRotated => ChangeInfo::Rotate,
    }
}

/// Tells the user which devices the account's quarantine waits for, if any.
pub(super) fn name_awaited(cx: &mut Ctx, awaited: &[DeviceId]) {
    let name = |device: &DeviceId| {
        let known = cx.member().and_then(|me| cx.journal(&me.account)?.device(*device));
        match known.map(|it| label(cx, it.added_in)).filter(|it| !it.is_empty()) {
            Some(label) => format!("{device:.12} ({label:?})"),
            None => format!("{device:.12}"),
        }
    };
    let names = Vec::from_iter(awaited.iter().map(name)).join(", ");
    if !names.is_empty() {
        cx.emit(Event::Warning(Warning::Failed(Error::Unavailable(format!(
            "since the cluster's restore, new messages wait for these devices of yours: {names}; connect them, or if you can't, remove them from two other devices or recover with your shares"
        )))));
    }
}
