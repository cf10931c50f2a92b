//! Turning a proposal down, in a way that can be repeated until it has been answered.

use lanternpost_crypto::Hash;
use lanternpost_identity::{Change, DeviceId, Fact, ProposalId};
use lanternpost_wire::Request;
use serde::{Deserialize, Serialize};

use super::{all_waiting, changed, not_waiting};
use crate::account::flow::{Env, Flow, call, synced_facts};
use crate::account::{approvals, declined, pending, votes};
use crate::storage::{Key, Table};
use crate::{ChangeStatus, Error};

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

fn key(id: ProposalId) -> Key {
    Table::Declining.key().bytes(&id.0)
}

pub(in crate::account) fn decline(id: ProposalId) -> Flow {
    decline_listed(id, false)
}

/// With `has_reviewed`, a removal that a restore had lost has been asked for again.
fn decline_listed(id: ProposalId, has_reviewed: bool) -> Flow {
    all_waiting(move |env, proposals, pending| {
        let facts = env.journal()?.len();
        if let Some(devices) = pending::targets(env, &pending, id) {
            pending::check_own_vote(env, &pending, &devices)?;
            return take_back(env, id, devices, pending.turn);
        }
        if let Some(proposal) = proposals.iter().find(|it| it.id() == id) {
            let change = proposal.change.clone();
            change.device().inspect(|new| approvals::forget(env.cx, new.id));
            env.cx.db.put(key(id), &Declining { facts, change, is_vote: false });
            return withdraw(id, proposal.mark(), &proposal.change);
        }
        if !has_reviewed && votes::are_in_doubt(env.cx) {
            return votes::review(env, move |_| decline_listed(id, true));
        }
        // Its votes may be grouped otherwise by now, or be answers that wait to be repeated.
        let own = votes::targets(env, &pending);
        if let Some(devices) = pending::find_among(env.cx.me().account, own, id) {
            return take_back(env, id, devices, pending.turn);
        }
        let earlier = env.cx.db.get(&key(id)).ok_or_else(|| not_waiting(env, id))?;
        synced_facts(move |env| repeat(env, id, earlier, pending.turn))
    })
}

fn take_back(env: &mut Env<'_>, id: ProposalId, devices: Vec<DeviceId>, turn: u64) -> Flow {
    let (facts, change) = (env.journal()?.len(), Change::remove(devices.clone()));
    env.cx.db.put(key(id), &Declining { facts, change, is_vote: true });
    votes::forget(env.cx, &devices);
    pending::withdraw(env, devices, turn, move |env| end(env, id))
}

fn repeat(env: &mut Env<'_>, id: ProposalId, earlier: Declining, turn: u64) -> Flow {
    let Declining { facts, change, is_vote } = earlier;
    let journal = env.journal()?;
    let makes_it = |fact: Fact| {
        let removed = fact.change().map(Change::removed).unwrap_or_default();
        fact.change() == Some(&change) || removed.iter().any(|it| change.removed().contains(it))
    };
    if journal.ids().skip(facts).filter_map(|it| journal.fact(&env.cx.db, it)).any(makes_it) {
        env.cx.db.delete(key(id));
        return Err(Error::refused("the last signature came first, so that change has been made"));
    }
    match is_vote {
        // It is not listed, so one that the cluster holds by now is a later one.
        false => withdraw(id, Hash::default(), &change),
        true => pending::withdraw(env, change.removed().to_vec(), turn, move |env| end(env, id)),
    }
}

fn withdraw(id: ProposalId, mark: Hash, change: &Change) -> Flow {
    let newcomer = change.device().map(|device| device.id);
    call(Request::Decline { proposal: id, mark }, move |env, _| match newcomer {
        Some(device) => declined::tell(env, device, move |env| end(env, id)),
        None => end(env, id),
    })
}

fn end(env: &mut Env<'_>, id: ProposalId) -> Flow {
    env.cx.db.delete(key(id));
    changed(ChangeStatus::Done)
}
