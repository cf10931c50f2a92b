//! Keeping the audit log in the ledger's store, where it outlasts all of the nodes' disks.
//!
//! The lines that decide who counts have a task of their own, so no long log holds them up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use lanternpost_backup::{Choice, Op, Reply};
use lanternpost_crypto::Hash;
use tokio::time::timeout;

use crate::audit::objects::{self, Folder};
use crate::audit::{AuditLog, STANDING_PART};
use crate::runtime::Shared;
use crate::runtime::input::visit;

/// How often it looks whether the ledger has changed, or is back.
const PAUSE: Duration = Duration::from_secs(1);

/// Reads that folder of each ledger once, and then writes whatever it lacks.
pub(super) async fn keep(shared: Arc<Shared>, folder: Folder) -> Result<()> {
    let (audit, mut read, mut stored) = (&shared.audit, None, AuditLog::default().digests());
    loop {
        let choice = live_ledger(&shared).await?;
        if read != choice.as_ref().map(|it| it.id) {
            (read, stored) = (None, AuditLog::default().digests());
            audit.state().in_ledger[folder as usize].clear();
        }
        if let Some(Choice { id, place, .. }) = choice {
            if read.is_none()
                && let Ok((sound, _)) = fetch(&shared, &place, folder).await
            {
                (audit.state().in_ledger[folder as usize], read) = (sound, Some(id));
            }
            if read.is_some() {
                stored = store(&shared, &place, folder, &stored).await.unwrap_or(stored);
            }
        }
        timeout(PAUSE, audit.news_for_ledger[folder as usize].notified()).await.ok();
    }
}

/// Takes up all that the ledger says of who counts, or fails.
pub(super) async fn hear(shared: &Shared) -> Result<()> {
    let place = live_ledger(shared).await?.context("there is no ledger")?.place;
    let (sound, damaged) = fetch(shared, &place, Folder::Standing).await?;
    // Any node of this release would have written at least the founder's certificate.
    ensure!(!sound.is_empty() && damaged == 0, "it may lack a revocation");
    Ok(())
}

async fn live_ledger(shared: &Shared) -> Result<Option<Choice>> {
    Ok(visit(shared, |node| node.ledger_choice()).await?.filter(|it| !it.is_retired))
}

/// A store times each page of a listing, and not the whole.
async fn run(shared: &Shared, place: &str, op: Op) -> Result<Reply> {
    match shared.ledger.store(place) {
        Ok(store) if matches!(op, Op::List { .. }) => store.run(op).await,
        _ => shared.ledger.run(place, op).await,
    }
    .map_err(Error::msg)
}

/// Returns the lines that the folder has, and how many more are damaged. Whoever has one writes it again.
async fn fetch(shared: &Shared, place: &str, folder: Folder) -> Result<(BTreeSet<Hash>, usize)> {
    let mut listed = objects::ids_in(&run(shared, place, folder.list()).await?);
    let (held, count) = (BTreeSet::from_iter(ids_for(shared, folder)), listed.len());
    for id in Vec::from_iter(listed.difference(&held).copied()) {
        let line = objects::line_in(id, run(shared, place, folder.get(id)).await?);
        if line.is_none() {
            listed.remove(&id);
        }
        shared.audit.add(line);
    }
    let damaged = count - listed.len();
    Ok((listed, damaged))
}

fn ids_for(shared: &Shared, folder: Folder) -> Vec<Hash> {
    let log = &shared.audit.state().log;
    match folder {
        Folder::Log => log.lines().map(|(id, _)| *id).collect(),
        Folder::Standing => log.part(STANDING_PART).map(|(id, _)| *id).collect(),
    }
}

/// Looks only at the parts that have changed since the log had the digests `stored`. Returns the present ones.
async fn store(shared: &Shared, place: &str, folder: Folder, stored: &[u64]) -> Result<Vec<u64>> {
    let (lacking, digests) = {
        let state = shared.audit.state();
        let mut parts = state.log.differences(stored).concat();
        parts.retain(|part| (*part == STANDING_PART) == (folder == Folder::Standing));
        let lines = parts.into_iter().flat_map(|part| state.log.part(part));
        let lines = lines.filter(|(id, _)| !state.in_ledger[folder as usize].contains(id));
        (Vec::from_iter(lines.map(|(id, line)| (*id, objects::puts(line)))), state.log.digests())
    };
    for (id, puts) in lacking {
        for put in puts {
            run(shared, place, put).await?;
        }
        shared.audit.state().in_ledger[folder as usize].insert(id);
    }
    Ok(digests)
}
