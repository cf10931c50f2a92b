//! A backup's folder.
//!
//! | File | Holds |
//! |---|---|
//! | `backup.json` | The manifest, which names all else. Replacing it is the one step that commits. |
//! | `shard-S-N` | Copy number N, of shard S: in full, or what it adds to an earlier one. It never changes. |
//! | `shard-S-N.inventory` | What that copy holds, so that the next need only add to it. |
//! | `log-N` | All shards' entries since their copies. Only the last of these files grows. |
//! | `files/` | The [pieces] of files, with a list for each shard. The manifest says only how far those reach. |
//! | `backup/old/` | [Old history](old_history), as the bucket has it. The shards' rows name it. |
//! | `ledger-N/` | The cluster's [ledger], if this folder keeps it. The manifest does not name it. |
//! | `before-fork-T/` | A backup of its own: this one at time T, after which a shard lost entries. |
//! | `addresses.json` | Where the nodes last were. Only a folder with no ledger may lack it. |
//! | `restored-N` | Nothing. The cluster's restore number N was begun from this folder. |
//!
//! Whatever the manifest does not name is unfinished, and is ignored. So a folder can be read while
//! it is written, and a crash at any step leaves the last cut whole.

mod chunks;
mod copy;
mod duplicate;
mod import;
mod ledger;
mod legacy;
mod log;
mod needed;
mod old_history;
mod pieces;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_files::PieceName;
use lanternpost_node::backup::{Catalog, ConsistentCut, Point, Stretch};
use lanternpost_replica::{Chunks, DiskError, ShardId};
use lanternpost_wire::ERA_SHIFT;
use lanternpost_wire::next::version_from_env;
use serde::{Deserialize, Serialize};

use self::chunks::{ChunkFile, unreadable};

pub(crate) use self::chunks::{read_chunk, write_chunk};
pub(crate) use self::copy::{CopyError, CopyFiles, NewCopy};
pub(crate) use self::ledger::LedgerFolder;
pub(crate) use self::pieces::{Coverage, ListEnd, Loss, Pieces};
pub(crate) use self::writer::Writer;
pub(crate) use duplicate::{copy_backup, make_folder};
pub use import::convert_backup;
pub(crate) use import::import;
use lanternpost_server::files;

pub(crate) const STILL_COPYING: &str = "the backup has not finished copying the files";
const VERSION: u32 = 2;
const MANIFEST: &str = "backup.json";
const ADDRESSES: &str = "addresses.json";
/// How many restores a folder's notes can add to the count. Rehearsals must not use the count up.
const MOST_NOTED: u64 = 16;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Manifest {
    version: u32,
    /// The certificate of the cluster's authority.
    authority: String,
    /// When the cut was last known to be the cluster's present state.
    taken_at_s: u64,
    catalog: Catalog,
    /// By number.
    copies: BTreeMap<u64, Copy>,
    log: log::End,
    #[serde(default, skip_serializing_if = "Coverage::is_empty")]
    files: Coverage,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Copy {
    shard: ShardId,
    /// `None` until it is whole.
    files: Option<CopyFiles>,
    /// The first file of the log that may go on from it.
    first_log: u64,
}

/// The manifest with its checksum, since it holds numbers that nothing else vouches for.
#[derive(Serialize, Deserialize)]
struct Checked {
    #[serde(flatten)]
    version: Version,
    blake3: String,
    manifest: Manifest,
}

#[derive(Serialize, Deserialize)]
struct Version {
    version: u32,
}

fn digest(value: &impl Serialize) -> String {
    blake3::hash(&lanternpost_wire::to_bytes(value)).to_string()
}

impl Manifest {
    /// The manifest, and a name for its cut that no other has.
    fn load(dir: &Path) -> Result<(Self, String)> {
        let path = dir.join(MANIFEST);
        ensure!(path.exists(), "{} holds no finished backup: it has no {MANIFEST}", dir.display());
        let (text, damaged) =
            (files::read_text(&path)?, || format!("{} is damaged", path.display()));
        match serde_json::from_str::<Version>(&text).with_context(damaged)?.version {
            1 => legacy::v1_manifest::read(&text).with_context(damaged),
            version if version <= version_from_env().into() => {
                let Checked { blake3, manifest, .. } =
                    serde_json::from_str(&text).with_context(damaged)?;
                ensure!((blake3, version) == (digest(&manifest), manifest.needs()), damaged());
                let id = manifest.id();
                Ok((manifest, id))
            }
            version => bail!("the backup is of protocol version {version}; upgrade Lanternpost"),
        }
    }

    /// A follower of version 5 could still change `is_followed` after the cluster had stopped.
    fn id(&self) -> String {
        let cut = self.catalog.cut.clone().map(|it| ConsistentCut { is_followed: false, ..it });
        digest(&(self.catalog.folder, cut))
    }

    /// The files that are needed for the log, and for the copies of the shards that `shards` accepts.
    fn names(&self, dir: &Path, shards: impl Fn(ShardId) -> bool) -> Result<BTreeSet<String>> {
        let (copies, last) = (self.copies.values(), self.log.file);
        let first = copies.clone().map(|copy| copy.first_log).min().unwrap_or(last);
        let mut names = BTreeSet::from_iter((first..=last).map(log::name));
        for copy in copies.filter(|copy| shards(copy.shard)).flat_map(|copy| &copy.files) {
            names.extend(copy.files(dir)?.into_iter().map(|file| file.name));
        }
        Ok(names)
    }

    /// The version that a program must speak to read the folder.
    fn needs(&self) -> u32 {
        self.catalog.active_version.map_or(VERSION, u32::from)
    }

    /// Saves it in `folder`, which was opened as `dir`.
    fn save(&self, folder: &std::fs::File, dir: &Path) -> Result<()> {
        let (version, blake3) = (Version { version: self.needs() }, digest(self));
        let checked = Checked { version, blake3, manifest: self.clone() };
        files::write_in(folder, MANIFEST, &(serde_json::to_string(&checked)? + "\n"))
            .with_context(|| format!("can't write {}", dir.join(MANIFEST).display()))
    }
}

/// The latest cut in a backup's folder.
pub(crate) struct Backup {
    dir: PathBuf,
    manifest: Manifest,
    pub cut: ConsistentCut,
    /// Names this cut and no other.
    pub id: String,
}

/// What a backup holds.
#[derive(Clone, Debug, Default, Serialize)]
pub struct BackupSummary {
    /// The size of the files that a restore would read.
    pub bytes: u64,
    /// When its cut was saved, in Unix time by the clock of the machine that took it. 0 if that is unknown.
    pub taken_at_s: u64,
    /// Whether that is the last write of its oldest shard, which may have been idle since.
    pub may_be_later: bool,
    /// The latest era that all its shards have reached. Each restore and each `trust-disk` begins a higher one.
    pub era: u64,
    /// How many entries of the shards' logs its cut covers. This orders two backups of one era.
    pub entries: u64,
    /// Shards that had no leader then, or wrote nothing while others did. Their last entries may be missing.
    pub shards_behind: Vec<ShardId>,
    /// For how long files had been waiting to be copied then, if any may have been.
    pub files_behind_s: Option<u64>,
    /// How many pieces of files it lacks because the cluster had lost them.
    pub lost_pieces: usize,
    /// How many it lacks because a bucket listed them and failed to read them. They may be sound.
    pub unreadable_pieces: usize,
    /// How many its messages need, and it had yet to copy. Only [`verify_backup`](crate::verify_backup) counts them.
    pub uncopied_pieces: usize,
    /// How many it lacks because it leaves a bucket out. Only [`verify_backup`](crate::verify_backup) counts them.
    pub pieces_left_out: usize,
}

/// Reads the shards' copies and the log, which may be growing. Only a follower needs their `inventories`.
pub(crate) fn verify_shards(dir: &Path, inventories: bool) -> Result<BackupSummary> {
    match inventories {
        true => verify_with(dir, |file| file.verify(dir)),
        false => {
            read_latest(dir, |it| it.verify_by(|file| file.verify(dir)).map(|()| it.summary()))
        }
    }
}

/// No finished file is read twice, or a large backup that keeps changing might never be got through.
fn verify_with(
    dir: &Path,
    mut verify: impl FnMut(&ChunkFile) -> Result<()>,
) -> Result<BackupSummary> {
    let mut sound = BTreeMap::new();
    let mut verify = |file: &ChunkFile| {
        if sound.get(&file.name) != Some(&file.sum) {
            verify(file)?;
            sound.insert(file.name.clone(), file.sum.clone());
        }
        Ok(())
    };
    read_latest(dir, |backup| {
        backup.verify_by(&mut verify)?;
        backup.verify_inventories(&mut verify).map(|()| backup.summary())
    })
}

/// Reads the latest cut. A follower deletes the files of a shard that it has copied again, and the
/// reading then begins anew.
pub(crate) fn read_latest<T>(dir: &Path, mut read: impl FnMut(&Backup) -> Result<T>) -> Result<T> {
    loop {
        let backup = Backup::open(dir)?;
        match read(&backup) {
            Err(_) if Backup::open(dir)?.copies().ne(backup.copies()) => {}
            outcome => return outcome,
        }
    }
}

impl Backup {
    pub fn open(dir: &Path) -> Result<Self> {
        let (manifest, id) = Manifest::load(dir)?;
        let Catalog { cut, heads, .. } = &manifest.catalog;
        let cut = cut.clone().with_context(|| {
            let (dir, copied, all) = (dir.display(), manifest.catalog.copied(), heads.len());
            format!("{dir} holds no finished backup: {copied} of {all} shards are copied so far")
        })?;
        // Only a ledger spares a restore the quarantine.
        let cut = ConsistentCut { is_followed: false, ..cut };
        let is_listed = |point: &Point| manifest.copies.contains_key(&point.copy);
        ensure!(cut.points.iter().all(is_listed), "{} is damaged", dir.join(MANIFEST).display());
        Ok(Self { dir: dir.into(), manifest, cut, id })
    }

    /// Opens the cut that a token names.
    pub fn open_as(dir: &Path, id: &str) -> Result<Self> {
        let backup = Self::open(dir)?;
        ensure!(backup.id == id, "this token was made for another backup");
        Ok(backup)
    }

    /// The number that its folder shares with that folder's copies.
    pub fn folder(&self) -> u64 {
        self.manifest.catalog.folder
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Where the nodes last were. Earlier releases left that out of some folders that have no ledger.
    pub fn addresses(&self) -> Result<Vec<String>> {
        let path = self.dir.join(ADDRESSES);
        if !path.try_exists()? && LedgerFolder::all(&self.dir)?.is_empty() {
            return Ok(Vec::new());
        }
        files::read_json(&path).context(
            "the backup no longer says where its nodes are. Restart its follower, or once every old \
             node is off for good, make `[]` that file's content",
        )
    }

    pub fn authority(&self) -> &str {
        &self.manifest.authority
    }

    pub fn active_version(&self) -> Option<lanternpost_wire::Version> {
        self.manifest.catalog.active_version
    }

    pub fn era(&self) -> u64 {
        self.manifest.catalog.era
    }

    /// The latest era that it holds.
    pub fn held_era(&self) -> u64 {
        self.manifest.catalog.trusted_era.unwrap_or(self.era())
    }

    /// The same, with the count of the last restore that has been noted in its folder.
    pub fn latest_era(&self) -> u64 {
        let held = self.held_era();
        let eras = (1..=MOST_NOTED).map(|later| held.saturating_add(later << ERA_SHIFT));
        eras.rev().find(|era| self.note_of(*era).exists()).unwrap_or(held)
    }

    /// Notes a restore, for a later one whose operator's folder has not heard of it.
    pub fn note_restore(&self, era: u64) -> Result<()> {
        files::write(&self.note_of(era), "")
    }

    fn note_of(&self, era: u64) -> PathBuf {
        self.dir.join(format!("restored-{}", era >> ERA_SHIFT))
    }

    pub fn summary(&self) -> BackupSummary {
        let copied: u64 = self.copies().flat_map(|copy| &copy.files).map(CopyFiles::bytes).sum();
        let pieces = Pieces::of(&self.dir);
        let (unreadable, lost): (Vec<_>, Vec<_>) =
            pieces.lost().into_iter().partition(|name| pieces.is_unreadable(name));
        BackupSummary {
            bytes: copied + self.manifest.log.bytes_from(&self.dir, self.first_log()),
            taken_at_s: self.manifest.taken_at_s,
            era: self.manifest.catalog.era_of_cut(),
            entries: self.cut.points.iter().map(|point| point.until).sum(),
            may_be_later: false,
            shards_behind: self.cut.behind.clone(),
            files_behind_s: (self.manifest.files.behind_since_s)
                .map(|since_s| self.manifest.taken_at_s.saturating_sub(since_s)),
            lost_pieces: lost.len(),
            // With the bucket left out, so are they, and nothing asks for them again.
            unreadable_pieces: if self.manifest.files.is_empty() { 0 } else { unreadable.len() },
            uncopied_pieces: 0,
            pieces_left_out: 0,
        }
    }

    /// Reads every listed piece, checks the lists against the messages, and adds their sizes to a summary.
    pub fn verify_pieces(&self, summary: BackupSummary) -> Result<BackupSummary> {
        let summary =
            self.add_pieces(summary, |pieces, name| Ok(pieces.read(name)?.len() as u64))?;
        let (pieces_left_out, uncopied_pieces) = read_latest(&self.dir, Self::check_sent_files)?;
        Ok(BackupSummary { pieces_left_out, uncopied_pieces, ..summary })
    }

    /// Adds each listed piece's `size` to a summary.
    pub fn add_pieces(
        &self,
        mut summary: BackupSummary,
        size: impl Fn(&Pieces, &PieceName) -> Result<u64>,
    ) -> Result<BackupSummary> {
        let (pieces, mut shards) = (Pieces::of(&self.dir), 0..self.cut.points.len() as ShardId);
        let mut add = |name: Result<_>| size(&pieces, &name?).map(|bytes| summary.bytes += bytes);
        self.check_file_lists()
            .and_then(|()| shards.try_for_each(|shard| pieces.walk(shard, &mut add).map(drop)))
            .context("a restore from the backup would lack a file")?;
        Ok(summary)
    }

    /// Fails if pieces may be missing that no list names.
    pub fn check_file_lists(&self) -> Result<()> {
        let files = &self.manifest.files;
        ensure!(files.behind_since_s != Some(0), STILL_COPYING);
        Pieces::of(&self.dir).check_lists(files)
    }

    fn verify_by(&self, mut verify: impl FnMut(&ChunkFile) -> Result<()>) -> Result<()> {
        for copy in self.copies().flat_map(|copy| &copy.files) {
            copy.layers(&self.dir)?.iter().try_for_each(|layer| verify(&layer.file))?;
        }
        Ok(self.cut.walk(self.log(), |_, _| Ok(()))?)
    }

    fn verify_inventories(&self, verify: impl FnMut(&ChunkFile) -> Result<()>) -> Result<()> {
        let mut inventories = self.copies().flat_map(|it| it.files.as_ref()?.inventory.as_ref());
        (inventories.try_for_each(verify))
            .context("the backup can be restored, but a file that extends it is bad")
    }

    /// A shard's copy. Each file is verified before any of it is given out.
    pub fn chunks(&self, shard: ShardId) -> Chunks {
        let files = self.copies().nth(shard.into()).and_then(|copy| copy.files.as_ref());
        files.map_or(Box::new(std::iter::empty()), |files| files.chunks(&self.dir))
    }

    pub fn log(&self) -> impl Iterator<Item = Result<Stretch, DiskError>> {
        self.manifest.log.read_from(&self.dir, self.first_log()).map(|it| it.map_err(unreadable))
    }

    fn copies(&self) -> impl Iterator<Item = &Copy> {
        self.cut.points.iter().map(|point| &self.manifest.copies[&point.copy])
    }

    fn first_log(&self) -> u64 {
        self.copies().map(|copy| copy.first_log).min().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests;
