//! The audit log in a backup. It holds the revocations and the recorded keys, so every copy has it too.

use anyhow::Result;
use lanternpost_server::audit::AuditLog;
use lanternpost_server::audit::objects::{self, Folder};

use crate::archive::LedgerFolder;
use crate::ledger_reading::read_store;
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
