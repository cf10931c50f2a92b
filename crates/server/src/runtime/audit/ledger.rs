//! Keeping the audit log in the ledger's store, where it outlasts all of the nodes' disks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
use lanternpost_backup::Choice;
use tokio::time::timeout;

use crate::audit::objects;
use crate::runtime::Shared;
use crate::runtime::input::visit;

/// How often it looks whether the ledger has changed, or is back.
const PAUSE: Duration = Duration::from_secs(1);

/// Reads each ledger once, and then writes whatever that lacks.
pub(super) async fn keep(shared: Arc<Shared>) -> Result<()> {
    let (audit, mut read, mut is_whole) = (&shared.audit, None, false);
    loop {
        let choice = visit(&shared, |node| node.ledger_choice()).await?.filter(|it| !it.is_retired);
        if read != choice.as_ref().map(|it| it.id) {
            (read, is_whole) = (None, false);
            audit.state().in_ledger.clear();
        }
        if let Some(Choice { id, place, .. }) = choice {
            if read.is_none() && fetch(&shared, &place).await.is_ok() {
                read = Some(id);
            }
            is_whole = is_whole || read.is_some() && store(&shared, &place).await.is_ok();
        }
        is_whole &= timeout(PAUSE, audit.news[1].notified()).await.is_err();
    }
}

async fn fetch(shared: &Shared, place: &str) -> Result<()> {
    let run = async |op| shared.ledger.run(place, op).await.map_err(Error::msg);
    let mut listed = objects::ids_in(&run(objects::list()).await?);
    let held = BTreeSet::from_iter(shared.audit.state().log.lines().map(|(id, _)| *id));
    for id in Vec::from_iter(listed.difference(&held).copied()) {
        let line = objects::line_in(id, run(objects::get(id)).await?);
        if line.is_none() {
            // Whoever has the line writes it again.
            listed.remove(&id);
        }
        shared.audit.add(line);
    }
    shared.audit.state().in_ledger = listed;
    Ok(())
}

async fn store(shared: &Shared, place: &str) -> Result<()> {
    let lacking = {
        let state = shared.audit.state();
        let lines = state.log.lines().filter(|(id, _)| !state.in_ledger.contains(id));
        Vec::from_iter(lines.map(|(id, line)| (*id, objects::put(line))))
    };
    for (id, put) in lacking {
        shared.ledger.run(place, put).await.map_err(Error::msg)?;
        shared.audit.state().in_ledger.insert(id);
    }
    Ok(())
}
