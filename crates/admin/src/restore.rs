//! Fills a node's data folder from a backup.

use std::path::Path;

use anyhow::{Context, Result};
use lanternpost_replica::DiskError;
use lanternpost_server::files;
use lanternpost_server::runtime::{disk_to_restore, host_config, store_config};
use lanternpost_server::settings::Settings;
use lanternpost_server::token::Restore;

use crate::archive::{Backup, Pieces};

/// Says which backup a data folder is loaded from, in which era, and for which node.
const LOADED_FOR: &str = "loaded-for";

/// Loads a founder's share of `backup` into its empty data folder, unless an earlier try has.
pub fn restore(dir: &Path, settings: &Settings, restore: &Restore, backup: &Path) -> Result<()> {
    let (from, backup, mut unreadable) = (backup, Backup::open_as(backup, &restore.backup)?, 0);
    Pieces::of(from).check_link()?;
    let data = dir.join(&settings.data);
    let note = data.join(LOADED_FOR);
    let purpose = format!("{} {} {}", restore.backup, restore.era, settings.node.id);
    let restored = disk_to_restore(&data, settings).and_then(|disk| {
        if disk.is_only_restored() && files::read_text(&note).is_ok_and(|it| it == purpose) {
            return Ok(());
        }
        let (config, chunks) = (host_config(settings), &mut |shard| backup.chunks(shard));
        let loaded = lanternpost_replica::Restore::begin(
            disk,
            &config,
            &store_config(settings, settings.cluster.shards),
            restore.era,
            backup.active_version(),
            chunks,
        )?;
        files::write(&note, &purpose).map_err(|error| DiskError::Failed(format!("{error:#}")))?;
        // The replay ends by marking the folder as restored.
        let (pieces, folder) = (Pieces::of(from), settings.files.folder(&data));
        let lost = pieces.lost();
        for shard in loaded.shards() {
            let failed = |error| DiskError::Failed(format!("can't copy the files: {error:#}"));
            unreadable += pieces.copy_to(shard, &folder).map_err(failed)?;
            unreadable += lost.iter().filter(|name| name.shard == shard).count();
        }
        backup.cut.replay(backup.log(), loaded, (&restore.closures, restore.era), None)
    });
    if let Err(error) = backup.check_file_lists() {
        eprintln!("Files may have been left out, because {error:#}.");
    } else if let Some(behind_s) = backup.summary().files_behind_s {
        eprintln!("Files of the backup's last {} s may be missing from it.", behind_s + 1);
    }
    if unreadable > 0 {
        eprintln!(
            "{unreadable} pieces of files are damaged or missing in the backup, and were left out."
        );
    }
    restored.with_context(|| format!("can't restore into {}", data.display()))
}
