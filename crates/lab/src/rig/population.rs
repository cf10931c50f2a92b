//! A workload's circles as a backup, from which any number of nodes start with the same data in every run.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use lanternpost_admin::LedgerState;
use lanternpost_server::{files, ledger::Access};

use super::founding::{Layout, run};
use super::network::any_loopback;
use crate::dormant::circles;
use crate::fleet::Fleet;
use crate::workload::Workload;

/// How many nodes make a population.
pub(super) const NODES: usize = 3;
const BACKUP_PATIENCE: Duration = Duration::from_secs(3_600);
/// Before the ledger, a restore is whole only if the follower has outlived the nodes by this long.
const LAST_WATCH: Duration = Duration::from_secs(10);

/// The parts of a population's folder. The backup comes last, and marks it as whole.
const OPERATOR: &str = "operator";
const LEDGER: &str = "ledger";
const BACKUP: &str = "backup";

/// A folder with all that a restore needs.
pub(super) struct Population(pub PathBuf);

impl Population {
    /// Copies it into a cluster's folder, since a restore marks what it reads. Returns the backup's copy.
    pub fn copy_into(&self, dir: &Path) -> Result<PathBuf> {
        for part in [OPERATOR, LEDGER, BACKUP] {
            files::empty_dir(&dir.join(part))?;
            files::copy_dir(&self.0.join(part), &dir.join(part))?;
        }
        if !Access::load_all(&dir.join(OPERATOR))?.is_empty() {
            Access::SharedFolder(dir.join(LEDGER).canonicalize()?).save(&dir.join(OPERATOR))?;
        }
        Ok(dir.join(BACKUP))
    }
}

/// Finds the population in `store`, or makes it. Each release and number of shards has its own, since
/// a restore changes neither, and one across releases would begin a quarantine.
pub(super) async fn provide(
    layout: &Layout,
    store: &Path,
    workload: &Workload,
) -> Result<Population> {
    ensure!(workload.circles.is_some(), "--population needs a workload with `[circles]`");
    let said = run(Command::new(&layout.program).arg("--version"))?;
    let release = said.split_whitespace().nth(1).unwrap_or_default();
    let dir = store.join(format!("{release}-{}-shards", layout.shards));
    if dir.join(BACKUP).exists() {
        return Ok(Population(dir));
    }
    // Every restore calls the old nodes' addresses, so they should never be another cluster's.
    let (host, cpus) = (any_loopback(), Vec::new());
    let makers =
        Layout { nodes: NODES, host, cpus, memory_mib: None, push_stub: None, ..layout.clone() };
    let mut nodes = makers.found_or_resume(&dir.join("making"))?;
    circles::complete(workload, &nodes.file, &Fleet::solo()).await?;
    let cluster = &mut nodes.cluster;
    let has_ledger = cluster.status()?.ledger.state != LedgerState::NeedsUpgrade;
    let ledger = cluster.dir().join(LEDGER);
    fs::create_dir_all(&ledger)?;
    if has_ledger {
        // A follower's own ledger would do for one restore only, since no copy of it counts.
        cluster.operator().keep_ledger_in(&Access::SharedFolder(ledger.clone()))?;
    }
    cluster.follow(BACKUP_PATIENCE)?;
    cluster.stop_all()?;
    if !has_ledger {
        tokio::time::sleep(LAST_WATCH).await;
    }
    cluster.kill_follower()?;
    let (making, backup) = (cluster.dir().to_owned(), cluster.backup_dir());
    drop(nodes);
    for (made, part) in [(making.join(OPERATOR), OPERATOR), (ledger, LEDGER), (backup, BACKUP)] {
        fs::rename(made, dir.join(part))?;
    }
    fs::remove_dir_all(making)?;
    tracing::info!("the population is kept in {}", dir.display());
    Ok(Population(dir))
}
