//! The pending removals that this device has asked for. A vote is no fact, so nothing else would
//! bring back one that a restore has lost (S7).

use std::collections::BTreeMap;

use lanternpost_identity::{Change, DeviceId};
use lanternpost_wire::Pending;
use serde::{Deserialize, Serialize};

use super::change::make;
use super::flow::{Env, Flow, after, synced_facts};
use super::pending::{fetch, has_voted};
use crate::storage::Table;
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

fn is_barred(pending: &Pending, device: DeviceId) -> bool {
    pending.removals.iter().any(|it| it.device == device && (it.is_barred || it.is_being_barred))
}

/// Whether a restore may have lost one.
pub(super) fn are_in_doubt(cx: &Ctx) -> bool {
    load(cx).values().any(|vote| vote.era != cx.standing.cluster_era)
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

pub(super) fn forget(cx: &mut Ctx, devices: &[DeviceId]) {
    update(cx, |votes| votes.retain(|device, _| !devices.contains(device)));
}

/// Forgets the votes that have ended, and asks again for the removals that a restore has lost.
pub(super) fn review(
    env: &mut Env<'_>,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let (before, era) = (load(env.cx), env.cx.standing.cluster_era);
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
                    kept.insert(device, vote);
                    lost.extend((!vote.is_answer || is_barred(&pending, me)).then_some(device));
                }
            }
            update(env.cx, |votes| *votes = kept);
            if lost.is_empty() { then(env) } else { ask_again(env, lost, then) }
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
