//! Making and extending a backup's folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use lanternpost_node::backup::{Catalog, Stretch};
use lanternpost_replica::{ShardId, sync_path};
use rustix::fs::{AtFlags, unlinkat};

use super::chunks::check_in_place;
use super::copy::inventory_name;
use super::log::{self, Appender};
use super::{Copy, CopyFiles, Coverage, MANIFEST, Manifest, NewCopy, VERSION};

/// How often the time in the manifest is renewed while the cluster is idle.
const IDLE_S: u64 = 5;
/// The first version whose backups copy a bucket's pieces.
const COPIES_BUCKETS_VERSION: lanternpost_wire::Version = 5;
/// How the names of the files begin that a writer makes, temporary ones included.
const PREFIXES: [&str; 3] = ["shard-", "log-", ".tmp"];

pub(crate) struct Writer {
    dir: PathBuf,
    /// The open folder, which is locked.
    folder: File,
    manifest: Manifest,
    /// What the folder's manifest says.
    saved: Manifest,
    log: Appender,
    /// As last noted.
    addresses: Vec<String>,
}

fn copy_name(shard: ShardId, number: u64) -> String {
    format!("shard-{shard}-{number}")
}

impl Writer {
    /// Opens a backup of the cluster under `authority`, or makes one that starts from `empty`.
    pub fn open(dir: &Path, authority: &str, empty: Catalog) -> Result<Self> {
        let place = dir.display();
        let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(dir);
        let folder =
            made.and_then(|()| File::open(dir)).with_context(|| format!("can't use {place}"))?;
        ensure!(folder.try_lock().is_ok(), "another backup is being written to {place}");
        if !dir.join(MANIFEST).exists() {
            // File systems make such entries by themselves, and so does a save that was cut short.
            let is_incidental = |file: fs::DirEntry| {
                file.file_name() == "lost+found"
                    || file.file_name().to_string_lossy().starts_with('.')
            };
            ensure!(
                dir.read_dir()?.flatten().all(is_incidental),
                "{place} is not empty, and holds no backup; choose a new folder"
            );
            let (copies, log, files) = Default::default();
            let authority = authority.into();
            Manifest {
                version: VERSION,
                authority,
                taken_at_s: 0,
                catalog: empty,
                copies,
                log,
                files,
            }
            .save(&folder, dir)?;
        }
        sync_path(dir).with_context(|| format!("can't write {place}"))?;
        let (manifest, _) = Manifest::load(dir)?;
        ensure!(
            manifest.version == VERSION,
            "{place} holds a backup in an earlier format, which can be restored but not extended; choose a new folder"
        );
        ensure!(manifest.authority == authority, "{place} holds a backup of another cluster");
        let log = Appender::open(dir, manifest.log)?;
        let mut writer = Self {
            dir: dir.into(),
            folder,
            saved: manifest.clone(),
            manifest,
            log,
            addresses: Vec::new(),
        };
        writer.manifest.copies.retain(|_, copy| copy.files.is_some());
        let named = writer.manifest.names(dir, |_| true).context("choose a new folder")?;
        for name in
            dir.read_dir()?.flatten().map(|file| file.file_name().to_string_lossy().into_owned())
        {
            if PREFIXES.iter().any(|prefix| name.starts_with(prefix)) && !named.contains(&name) {
                fs::remove_file(dir.join(name))?;
            }
        }
        let lost = named.iter().find(|name| !dir.join(name).exists());
        ensure!(
            lost.is_none(),
            "{place} has lost {}; choose a new folder",
            lost.map_or("", |name| name)
        );
        Ok(writer)
    }

    /// Notes where the nodes are, for a restore whose operator's folder knows none of them.
    pub fn note_addresses(&mut self, addresses: Vec<String>) -> Result<()> {
        if addresses != self.addresses {
            lanternpost_server::files::write_in(
                &self.folder,
                super::ADDRESSES,
                &serde_json::to_string(&addresses)?,
            )
            .with_context(|| format!("can't write {}", self.dir.display()))?;
            self.addresses = addresses;
        }
        Ok(())
    }

    pub fn catalog(&self) -> &Catalog {
        &self.saved.catalog
    }

    /// A new copy, which builds on the shard's newest.
    pub fn begin_copy(&mut self, shard: ShardId, number: u64) -> NewCopy {
        let of_shard = self.manifest.copies.values().filter(|copy| copy.shard == shard);
        let base = of_shard.rev().find_map(|copy| copy.files.clone());
        self.manifest
            .copies
            .insert(number, Copy { shard, files: None, first_log: self.log.end.file });
        NewCopy { dir: self.dir.clone(), name: copy_name(shard, number), base }
    }

    /// `files` is `None` if the copy failed.
    pub fn end_copy(&mut self, number: u64, files: Option<CopyFiles>) {
        let Some(copy) = self.manifest.copies.remove(&number) else { return };
        if files.is_some() {
            self.manifest.copies.insert(number, Copy { files, ..copy });
        } else {
            let name = copy_name(copy.shard, number);
            // If this fails, the next start removes them.
            fs::remove_file(self.dir.join(inventory_name(&name))).ok();
            fs::remove_file(self.dir.join(name)).ok();
        }
    }

    pub fn append(&mut self, stretch: &Stretch) -> Result<()> {
        self.log.append(stretch)
    }

    /// The Unix time up to which the folder has all files.
    pub fn has_files_until_s(&self) -> u64 {
        self.saved.files.behind_since_s.unwrap_or(self.saved.taken_at_s)
    }

    /// The same at the start of a run, in a cluster that has files. It is 0 if the last run may have
    /// skipped them: such a run names no lists, and before version 5 every run skipped a bucket.
    pub fn inherits_files_until_s(&self, has_bucket: bool) -> u64 {
        let Manifest { files, catalog, .. } = &self.saved;
        let may_have_skipped = files.lists.is_empty()
            || has_bucket && catalog.active_version < Some(COPIES_BUCKETS_VERSION);
        if may_have_skipped { files.behind_since_s.unwrap_or(0) } else { self.has_files_until_s() }
    }

    /// Has the next save vouch for no pieces, since this run copies none.
    pub fn skip_files(&mut self) {
        self.manifest.files = Coverage::default();
    }

    /// Takes what the next save is to say of the pieces.
    pub fn cover(&mut self, Coverage { lists, behind_since_s }: Coverage) {
        self.manifest.files.lists.extend(lists);
        self.manifest.files.behind_since_s = behind_since_s;
    }

    /// Commits that alone. The log may be ahead of the last catalog.
    pub fn save_coverage(&mut self) -> Result<()> {
        self.check_in_place()?;
        self.saved.files = self.manifest.files.clone();
        self.saved.save(&self.folder, &self.dir)
    }

    /// Commits the log and `catalog`. `is_current` says that its cut has just been made.
    pub fn save(&mut self, catalog: Catalog, is_current: bool) -> Result<()> {
        self.check_in_place()?;
        self.commit(catalog, is_current)
    }

    fn check_in_place(&self) -> Result<()> {
        check_in_place(&self.folder, &self.dir)?;
        self.log.check_in_place()
    }

    /// Changes only the folder that is open, whatever has taken its place since the last check.
    pub(super) fn commit(&mut self, catalog: Catalog, is_current: bool) -> Result<()> {
        self.manifest.log = self.log.end;
        let (before, now_s) = (self.manifest.clone(), UNIX_EPOCH.elapsed()?.as_secs());
        let whole = before.copies.iter().filter(|(_, copy)| copy.files.is_some());
        // The next copy of a shard builds on its newest, whether or not a cut needs that.
        let newest = BTreeMap::from_iter(whole.clone().map(|(number, it)| (it.shard, *number)));
        let (needed, manifest, mut thinned) =
            (catalog.needed(), &mut self.manifest, BTreeSet::new());
        for (number, copy) in whole {
            if !needed.contains(number) && newest[&copy.shard] != *number {
                manifest.copies.remove(number);
                thinned.insert(copy.shard);
            }
        }
        manifest.catalog = catalog;
        let is_due = is_current && now_s.abs_diff(manifest.taken_at_s) >= IDLE_S;
        if *manifest == self.saved && !is_due {
            return Ok(());
        }
        if is_current {
            manifest.taken_at_s = now_s;
        }
        self.log.sync()?;
        if manifest.copies != self.saved.copies || manifest.log.file != self.saved.log.file {
            self.folder.sync_all()?;
        }
        manifest.save(&self.folder, &self.dir)?;
        self.saved = manifest.clone();
        self.check_in_place()?;
        let names = |manifest: &Manifest| manifest.names(&self.dir, |it| thinned.contains(&it));
        Ok(names(&before)?
            .difference(&names(&self.saved)?)
            .try_for_each(|name| unlinkat(&self.folder, name, AtFlags::empty()))?)
    }

    /// Keeps the cut that was last saved as a backup of its own, if there is one, and says where.
    pub fn set_aside(&self) -> Result<Option<PathBuf>> {
        if self.saved.catalog.cut.is_none() {
            return Ok(None);
        }
        let kept = self.dir.join(format!("before-fork-{}", self.saved.taken_at_s));
        if !kept.join(MANIFEST).exists() {
            self.link_into(&kept).with_context(|| format!("can't write {}", kept.display()))?;
        }
        Ok(Some(kept))
    }

    fn link_into(&self, kept: &Path) -> Result<()> {
        if kept.exists() {
            fs::remove_dir_all(kept)?;
        }
        fs::DirBuilder::new().mode(0o700).create(kept)?;
        let growing = log::name(self.saved.log.file);
        for name in self.saved.names(&self.dir, |_| true)? {
            let (from, to) = (self.dir.join(&name), kept.join(&name));
            // A writer of either folder would cut a shared file to the length that it knows.
            if name == growing || fs::hard_link(&from, &to).is_err() {
                fs::copy(from, &to)?;
                File::open(to)?.sync_all()?;
            }
        }
        if self.dir.join(lanternpost_server::pieces::FOLDER).exists() {
            super::Pieces::share_with(kept)?;
        }
        super::old_history::share_with(kept)?;
        let folder = File::open(kept)?;
        if self.dir.join(super::ADDRESSES).try_exists()? {
            fs::copy(self.dir.join(super::ADDRESSES), kept.join(super::ADDRESSES))?;
            File::open(kept.join(super::ADDRESSES))?.sync_all()?;
        }
        folder.sync_all()?;
        self.saved.save(&folder, kept)?;
        Ok(self.folder.sync_all()?)
    }
}
