//! Fills a node's data folder from a backup.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use lanternpost_server::runtime::{disk_to_restore, host_config, store_config};
use lanternpost_server::settings::Settings;
use lanternpost_server::token::Restore;

use crate::archive::Backup;

/// Loads a founder's share of `backup` into its empty data folder.
pub fn restore(dir: &Path, settings: &Settings, restore: &Restore, backup: &Path) -> Result<()> {
    let backup = Backup::open(backup)?;
    ensure!(backup.id == restore.backup, "this token was made for another backup");
    let data = dir.join(&settings.data);
    let restored = disk_to_restore(&data, settings).and_then(|disk| {
        let (config, chunks) = (host_config(settings), &mut |shard| backup.chunks(shard));
        let loaded = lanternpost_replica::Restore::begin(
            disk,
            &config,
            &store_config(settings, settings.cluster.shards),
            restore.era,
            backup.active_version(),
            chunks,
        )?;
        backup.cut.replay(backup.log(), loaded, (&restore.closures, restore.era))
    });
    restored.with_context(|| format!("can't restore into {}", data.display()))
}
