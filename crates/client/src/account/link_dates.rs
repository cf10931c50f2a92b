//! Dating the account's links by the cluster, since a thief can give one any date.

use std::collections::BTreeMap;

use lanternpost_identity::DeviceId;
use lanternpost_wire::{Answer, Request};

use super::describe;
use super::flow::{Env, Flow, call, done, synced, unexpected};
use crate::{ChangeInfo, Reply};

pub(super) fn links() -> Flow {
    synced(|env| {
        if env.cx.session.versions.agreed() < Request::LINK_AGES_VERSION {
            return dated(env, &BTreeMap::new());
        }
        call(Request::LinkAges, |env, answer| match answer {
            Answer::LinkAges(ages) => dated(env, &BTreeMap::from_iter(ages)),
            _ => Err(unexpected()),
        })
    })
}

/// A link that the cluster has not dated is no earlier than those before it.
fn dated(env: &mut Env<'_>, ages_ms: &BTreeMap<DeviceId, u64>) -> Flow {
    let (mut links, mut earliest_ms) = (describe::links(env.cx, env.journal()?), None);
    for link in &mut links {
        if let ChangeInfo::Add { device, .. } = &link.change {
            let linked_ms = ages_ms.get(device).map(|it| env.cx.cluster_ms().saturating_sub(*it));
            earliest_ms = earliest_ms.max(linked_ms);
            link.at_ms = linked_ms.or(link.at_ms.max(earliest_ms));
        }
    }
    done(Reply::Notices(links))
}
