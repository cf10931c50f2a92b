//! The links that this device has approved, and that wait for another signature.
//!
//! Its signature on a listed link is no proof that the link is still wanted, since a restore or a late
//! request can list one that has been declined. So it completes by itself only what is noted here.

use std::collections::BTreeMap;

use lanternpost_crypto::Hash;
use lanternpost_identity::{DeviceId, Invalid, MAX_MEMBERS, Proposal};

use super::flow::Env;
use crate::storage::Table;
use crate::{Ctx, Error, Event, Warning};

/// By new device, the era of the approval and the mark of the proposal that took it.
pub(super) type Approvals = BTreeMap<DeviceId, (u64, Hash)>;

pub(super) fn load(cx: &Ctx) -> Approvals {
    cx.db.get(&Table::Approvals.key()).unwrap_or_default()
}

/// Notes that the cluster holds this device's signature on `proposal`, if that is a link.
pub(super) fn note(cx: &mut Ctx, proposal: &Proposal) {
    if let Some(new) = proposal.change.device() {
        let mut all = load(cx);
        all.insert(new.id, (cx.standing.cluster_era, proposal.mark()));
        cx.db.put(Table::Approvals.key(), &all);
    }
}

pub(super) fn forget(cx: &mut Ctx, device: DeviceId) {
    let mut all = load(cx);
    if all.remove(&device).is_some() {
        cx.db.put(Table::Approvals.key(), &all);
    }
}

/// Whether `link` is the very proposal that this device has approved, with no restore since.
pub(super) fn stands(cx: &Ctx, link: &Proposal) -> bool {
    let noted = link.change.device().and_then(|new| load(cx).remove(&new.id));
    noted == Some((cx.standing.cluster_era, link.mark()))
}

/// Forgets the approvals that no longer wait, and warns of those that lost the last free place.
/// `links` can't speak for any that were noted after it was asked for, and so are not in `before`.
pub(super) fn review(
    env: &mut Env<'_>,
    before: Approvals,
    links: &[Proposal],
) -> Result<(), Error> {
    for (device, approval) in before {
        let waits = links.iter().any(|it| it.change.device().is_some_and(|new| new.id == device));
        if waits || load(env.cx).get(&device) != Some(&approval) {
            continue;
        }
        forget(env.cx, device);
        let journal = env.journal()?;
        if journal.members().len() >= MAX_MEMBERS && journal.device(device).is_none() {
            warn(env.cx, format!("device {device:.8} was not added: {}", Invalid::Full));
        }
    }
    Ok(())
}

/// Says why this device leaves `link` waiting, although it needs no other signature.
pub(super) fn warn_of_doubt(cx: &mut Ctx, link: &Proposal) {
    let why = format!(
        "proposal {:.8} to add a device may have been declined, so this device does not complete it by itself; decline it, or else approve its code again, or sign it again and sync",
        link.id()
    );
    warn(cx, why);
}

fn warn(cx: &mut Ctx, why: String) {
    cx.emit(Event::Warning(Warning::Failed(Error::refused(why))));
}
