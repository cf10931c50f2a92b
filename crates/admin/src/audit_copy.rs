//! The audit log in a backup. It holds the revocations and the recorded keys, so every copy has it too.

use anyhow::{Result, bail};
use lanternpost_server::audit::AuditLog;
use lanternpost_server::audit::objects::{self, Folder};

use crate::archive::LedgerFolder;
use crate::ledger_store::LedgerStore;
use crate::source::Source;

impl Source {
    /// Every line that it has, in its own files or in a ledger's.
    pub fn audit_log(&self) -> Result<AuditLog> {
        let mut log = AuditLog::default();
        match self {
            Self::Objects(it) => read_store(&it.store, &mut log)?,
            Self::Follower(backup) => {
                log = AuditLog::load(backup.dir())?;
                for ledger in LedgerFolder::all(backup.dir())? {
                    read_store(&ledger.open()?, &mut log)?;
                }
            }
        }
        Ok(log)
    }

    /// Gives `store` the lines that it lacks.
    pub fn copy_audit_log(&self, store: &LedgerStore) -> Result<()> {
        let (log, held) = (self.audit_log()?, objects::ids_in(&store.run(Folder::Log.list())?));
        let lacking = log.lines().filter(|(id, _)| !held.contains(id));
        store.run_all(lacking.flat_map(|(_, line)| objects::puts(line))).map(drop)
    }
}

/// Adds the lines that a ledger's store has. A damaged one might be a revocation, so it is an error.
pub(crate) fn read_store(store: &LedgerStore, log: &mut AuditLog) -> Result<()> {
    let mut damaged = Vec::new();
    for folder in [Folder::Standing, Folder::Log] {
        let mut ids = objects::ids_in(&store.run(folder.list())?);
        log.lines().for_each(|(id, _)| _ = ids.remove(id));
        let replies = store.run_all(ids.iter().map(|id| folder.get(*id)))?;
        for (id, reply) in ids.into_iter().zip(replies) {
            match objects::line_in(id, reply) {
                Some(line) => drop(log.add([line])),
                None => damaged.push((id, folder)),
            }
        }
    }
    // The other folder may have had it.
    match damaged.into_iter().find(|(id, _)| log.lines().all(|it| it.0 != id)) {
        None => Ok(()),
        Some((id, folder)) => bail!(
            "the object {} is damaged; delete it, and afterwards check `cluster operator list`",
            folder.name(id)
        ),
    }
}
