//! Fills a node's data folder from a backup.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use lanternpost_backup::{LEDGER_VERSION, Op};
use lanternpost_node::backup::LedgerReplay;
use lanternpost_replica::{DiskError, Restore};
use lanternpost_server::audit::{Entry, SETTINGS_VERSION};
use lanternpost_server::files;
use lanternpost_server::ledger::{Place, Store};
use lanternpost_server::runtime::{disk_to_restore, host_config, store_config};
use lanternpost_server::settings::Settings;
use lanternpost_server::token::{SealedLedger, Token};
use lanternpost_store::{Command, HistoryStep, OldHistory, Shard};

use crate::archive::{Backup, LedgerFolder, Pieces};
use crate::ledger_store::LedgerStore;
use crate::source::Source;

/// Says which backup a data folder is loaded from, in which era, and for which node.
const LOADED_FOR: &str = "loaded-for";

/// Loads a founder's share of `backup` into its empty data folder, unless an earlier try has. If the
/// backup is in a bucket, the token says where.
pub fn restore(dir: &Path, settings: &Settings, token: &Token, backup: &Path) -> Result<()> {
    let restore = token.restore.as_ref().context("this token restores nothing")?;
    let (from, backup, mut unreadable) = (backup, Source::of_token(token, backup)?, 0);
    backup.folder().iter().try_for_each(|_| Pieces::of(from).check_link())?;
    let open = |it: &SealedLedger| Ok((it.sealed.ledger, open_ledger(token, it, from)?));
    let ledgers: BTreeMap<_, _> = token.ledger.sealed.iter().map(open).collect::<Result<_>>()?;
    let data = dir.join(&settings.data);
    let note = data.join(LOADED_FOR);
    let purpose = format!("{} {} {}", restore.backup, restore.era, settings.node.id);
    let restored = disk_to_restore(&data, settings).and_then(|disk| {
        if disk.is_only_restored() && files::read_text(&note).is_ok_and(|it| it == purpose) {
            return Ok(());
        }
        let config = host_config(settings, 1);
        let share = backup.share(&config.founding_shards(restore.era))?;
        // What the ledger brings may be later than the backup, and needs the version that it was made under.
        let is_setting = |line: &String| matches!(Entry::parse(line), Some(Entry::Setting(_)));
        let least_version = match token.ledger.audit.iter().any(is_setting) {
            true => Some(SETTINGS_VERSION),
            false => (!ledgers.is_empty()).then_some(LEDGER_VERSION),
        };
        let mut loaded = Restore::begin(
            disk,
            &config,
            &store_config(settings, settings.cluster.shards),
            restore.era,
            backup.active_version().max(least_version),
            &mut share.chunks(),
        )?;
        files::write(&note, &purpose).map_err(|error| DiskError::Failed(format!("{error:#}")))?;
        // The replay ends by marking the folder as restored.
        let failed = |error| DiskError::Failed(format!("can't copy the files: {error:#}"));
        let pieces = settings.files.folder(&data);
        unreadable = share.copy_pieces(&pieces, restore.needs_files).map_err(failed)?;
        let mut get = |ledger, op: &Op| match ledgers.get(&ledger) {
            Some(store) => {
                store.run(op.clone()).map_err(|it| format!("can't read the ledger: {it}"))
            }
            None => Err("the token names no ledger".into()),
        };
        let replay = token.ledger.sealed.split_last().map(|(last, earlier)| LedgerReplay {
            sealed: &last.sealed,
            previous: earlier.last().map(|it| &it.sealed),
            goes_on: token.ledger.choice.clone(),
            get: &mut get,
        });
        let later =
            share.load(&mut loaded, replay.as_ref().is_some_and(|it| it.sealed.is_whole))?;
        backup.access().iter().try_for_each(|it| relocate(&mut loaded, &it.place().text()))?;
        later.finish(loaded, (&restore.closures, restore.era), replay)
    });
    if let Some(Err(error)) = backup.folder().map(Backup::check_file_lists) {
        eprintln!("Files may have been left out, because {error:#}.");
    } else if let Some(behind_s) = backup.folder().and_then(|it| it.summary().files_behind_s) {
        eprintln!("Files of the backup's last {} s may be missing from it.", behind_s + 1);
    }
    if unreadable > 0 {
        eprintln!(
            "{unreadable} pieces of files are damaged or missing in the backup, and were left out."
        );
    }
    restored.with_context(|| format!("can't restore into {}", data.display()))
}

/// A bucket that has a copy of a backup has its old history too, and the first bucket may be lost.
fn relocate(loaded: &mut Restore<Shard>, place: &str) -> Result<(), DiskError> {
    for shard in Vec::from_iter(loaded.shards()) {
        let policy = loaded.kv(shard).and_then(|kv| OldHistory::load(kv).policy);
        if policy.is_some_and(|it| it.place != place) {
            let step = HistoryStep::Relocate(place.into());
            loaded.apply_new(shard, Command::OldHistory { shard, step }.encode())?;
        }
    }
    Ok(())
}

/// The ledger that the restore has sealed, or the copy of it in `backup`.
fn open_ledger(token: &Token, ledger: &SealedLedger, backup: &Path) -> Result<LedgerStore> {
    let store = match (&ledger.access, Place::parse(&ledger.place).identity()) {
        (Some(access), _) => access.open(&token.invitation_key.0)?,
        (None, identity) => {
            let folder = LedgerFolder::of(backup, identity.context("the token is damaged")?);
            Store::in_folder(&folder.path)
                .context("this copy of the backup lacks the ledger; copy the whole folder again")?
        }
    };
    LedgerStore::new(store)
}
