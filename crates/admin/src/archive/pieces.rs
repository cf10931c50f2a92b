//! The pieces of files in a backup's folder. They are only ever added to.
//!
//! Each shard has a list of those that have been copied. It is a row of records, each of which ends in
//! its own checksum: a piece, or the position in the shard's file log that those before it cover.
//! A piece that the cluster has lost is not listed, and has a note in `lost/` instead. That is empty unless
//! the bucket still lists the piece. It then also has the position at which a follower waits for it, if one does.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_files::{PieceDisk, PieceName};
use lanternpost_replica::{ShardId, sync_path};
use lanternpost_server::pieces::{FOLDER, PieceFolder};
use serde::{Deserialize, Serialize};

const LOST: &str = "lost";
/// Eight bytes of upload or position, a hash that is zero for a position, and eight of checksum.
const RECORD_BYTES: usize = 48;

pub(crate) struct Pieces {
    root: PathBuf,
    folder: PieceFolder,
}

/// How far a shard's pieces have been copied.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct ListEnd {
    /// In the shard's file log.
    pub position: u64,
    /// The highest position so far. It is above `position` only if the log has been read again.
    pub highest: u64,
    /// The last piece in the list.
    pub last: Option<PieceName>,
    bytes: u64,
}

impl ListEnd {
    /// For adding to the list from the start of the file log.
    pub fn rewound(self) -> Self {
        Self { position: 0, ..self }
    }

    fn after(self, position: u64, last: Option<PieceName>, bytes: u64) -> Self {
        Self { position, highest: self.highest.max(position), last: last.or(self.last), bytes }
    }
}

/// Why a backup lacks a piece.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Loss {
    /// The cluster has lost it.
    Gone,
    /// The bucket lists it, and fails to read it.
    Unreadable,
    /// The same, and its message may not be saved yet. This position is before it in its file log.
    Awaited(u64),
}

/// What a manifest says of the pieces.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// The position that each shard's list has reached, at least.
    pub lists: BTreeMap<ShardId, u64>,
    /// Files from this Unix time on may be yet to be copied. It is 0 until the first copying ends.
    pub behind_since_s: Option<u64>,
}

impl Coverage {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

fn record(number: u64, hash: Hash) -> Vec<u8> {
    let fields = [&number.to_be_bytes()[..], &hash.0].concat();
    [&fields[..], &blake3::hash(&fields).as_bytes()[..8]].concat()
}

fn parse(bytes: &[u8; RECORD_BYTES]) -> Option<(u64, Hash)> {
    let (number, rest) = bytes.split_first_chunk()?;
    let (number, hash) = (u64::from_be_bytes(*number), Hash(*rest.first_chunk()?));
    (record(number, hash) == bytes).then_some((number, hash))
}

impl Pieces {
    /// Pieces may fill the disk up to the default reserve, so that the rest of the backup goes on.
    pub fn of(backup: &Path) -> Self {
        let root = backup.join(FOLDER);
        Self { folder: PieceFolder::new(root.clone(), None), root }
    }

    /// Whether any may have been copied.
    pub fn exist(&self) -> bool {
        self.root.exists()
    }

    pub fn tidy(&self) -> io::Result<()> {
        self.folder.tidy()
    }

    fn list_path(&self, shard: ShardId) -> PathBuf {
        self.root.join(format!("list-{shard}"))
    }

    /// Gives `visit` each listed piece once. A crash can have torn only what follows the last position.
    pub fn walk(
        &self,
        shard: ShardId,
        mut visit: impl FnMut(Result<PieceName>) -> Result<()>,
    ) -> Result<ListEnd> {
        let (path, mut end) = (self.list_path(shard), ListEnd::default());
        let mut list = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(end),
            file => BufReader::new(file?),
        };
        let (mut bytes, mut read, mut page) = ([0; RECORD_BYTES], 0, Vec::new());
        let mut seen = BTreeSet::new();
        loop {
            match list.read_exact(&mut bytes) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(end),
                result => result?,
            }
            read += RECORD_BYTES as u64;
            match parse(&bytes) {
                Some((position, hash)) if hash == Hash::default() => {
                    end = end.after(position, page.last().copied().flatten(), read);
                    for name in page
                        .drain(..)
                        .filter(|it: &Option<PieceName>| it.is_none_or(|it| seen.insert(it)))
                    {
                        visit(name.with_context(|| format!("{} is damaged", path.display())))?;
                    }
                }
                piece => page.push(piece.map(|(upload, hash)| PieceName { shard, upload, hash })),
            }
        }
    }

    /// Where a list ends, durably. An earlier run may have been killed before it synced that.
    pub fn synced_end(&self, shard: ShardId) -> Result<ListEnd> {
        if fs::exists(self.list_path(shard))? {
            File::open(self.list_path(shard))?.sync_data()?;
        }
        self.walk(shard, |_| Ok(()))
    }

    /// Whether a sound piece is here, durably.
    pub fn has(&self, name: &PieceName) -> io::Result<bool> {
        Ok(self.read(name).is_ok() && self.folder.has(&[*name])? == [true])
    }

    /// Lists pieces that have been written, which cover the file log up to `position`.
    pub fn extend(
        &self,
        shard: ShardId,
        end: ListEnd,
        names: &[PieceName],
        position: u64,
    ) -> io::Result<ListEnd> {
        fs::create_dir_all(&self.root)?;
        let list =
            File::options().write(true).create(true).truncate(false).open(self.list_path(shard))?;
        if end.bytes == 0 {
            sync_path(&self.root)?;
        }
        list.set_len(end.bytes)?;
        let mut bytes = end.bytes;
        let page = names.iter().flat_map(|name| record(name.upload, name.hash)).collect();
        for records in [page, record(position, Hash::default())] {
            list.write_all_at(&records, bytes)?;
            list.sync_data()?;
            bytes += records.len() as u64;
        }
        Ok(end.after(position, names.last().copied(), bytes))
    }

    pub fn write(&self, name: &PieceName, bytes: &Bytes) -> Result<()> {
        self.folder
            .write(name, bytes)
            .with_context(|| format!("can't write to {}", self.root.display()))
    }

    pub fn read(&self, name: &PieceName) -> Result<Bytes> {
        let path = self.folder.path(name);
        let bytes =
            self.folder.read(name)?.with_context(|| format!("{} is missing", path.display()))?;
        ensure!(name.fits(&bytes), "{} is damaged", path.display());
        Ok(bytes)
    }

    pub fn size(&self, name: &PieceName) -> Result<u64> {
        let path = self.folder.path(name);
        Ok(path.metadata().with_context(|| format!("{} is missing", path.display()))?.len())
    }

    /// Fails if a list is shorter than the manifest knows it to have been.
    pub fn check_lists(&self, coverage: &Coverage) -> Result<()> {
        coverage.lists.iter().try_for_each(|(&shard, &position)| {
            let is_whole = self.walk(shard, |_| Ok(()))?.highest >= position;
            ensure!(is_whole, "{} is missing or cut short", self.list_path(shard).display());
            Ok(())
        })
    }

    /// The pieces that the cluster had lost when they were last asked for.
    pub fn lost(&self) -> Vec<PieceName> {
        let notes = fs::read_dir(self.root.join(LOST)).into_iter().flatten().flatten();
        notes.filter_map(|it| PieceName::at(&it.file_name().to_str()?.replace('_', "/"))).collect()
    }

    fn loss_path(&self, name: &PieceName) -> PathBuf {
        self.root.join(LOST).join(name.path().replace('/', "_"))
    }

    /// What its note says, if it has one.
    pub fn loss(&self, name: &PieceName) -> Option<Loss> {
        let note = fs::read_to_string(self.loss_path(name)).ok()?;
        let position = note.split_whitespace().nth(1).and_then(|it| it.parse().ok());
        let loss = if note.is_empty() { Loss::Gone } else { Loss::Unreadable };
        Some(position.map_or(loss, Loss::Awaited))
    }

    /// Whether a lost piece was only one that the bucket failed to read.
    pub fn is_unreadable(&self, name: &PieceName) -> bool {
        self.loss(name).is_some_and(|loss| loss != Loss::Gone)
    }

    pub fn note_loss(&self, name: &PieceName, loss: Loss) -> io::Result<()> {
        fs::create_dir_all(self.root.join(LOST))?;
        if self.loss(name) != Some(loss) {
            let note = match loss {
                Loss::Gone => String::new(),
                Loss::Unreadable => "unreadable\n".into(),
                Loss::Awaited(position) => format!("unreadable {position}\n"),
            };
            fs::write(self.loss_path(name), note)?;
        }
        sync_path(&self.loss_path(name))
    }

    /// A note that stays only costs another search.
    pub fn forget_loss(&self, name: &PieceName) {
        fs::remove_file(self.loss_path(name)).ok();
    }

    /// Copies a shard's pieces to a node's folder.
    /// Returns how many could not be read.
    pub fn copy_to(&self, shard: ShardId, to: &PieceFolder) -> Result<usize> {
        let mut unreadable = 0;
        self.walk(shard, |name| {
            match name.and_then(|name| Ok((name, self.read(&name)?))) {
                Ok((name, bytes)) => to.write(&name, &bytes)?,
                Err(_) => unreadable += 1,
            }
            Ok(())
        })?;
        Ok(unreadable)
    }

    /// Copies all that is listed, with the notes of losses, to a new backup.
    pub fn duplicate(&self, shards: ShardId, to: &Self) -> Result<()> {
        // A note goes only after its piece is listed, and comes before the list passes that piece.
        let copy_note =
            |name: &PieceName| to.note_loss(name, self.loss(name).unwrap_or(Loss::Gone));
        let copy_notes = || self.lost().iter().try_for_each(copy_note);
        copy_notes()?;
        for shard in 0..shards {
            let mut names = Vec::new();
            let end = self.walk(shard, |name| {
                let name = name?;
                names.push(name);
                to.forget_loss(&name);
                to.write(&name, &self.read(&name)?)
            })?;
            if end.highest > 0 {
                let listed = to.extend(shard, ListEnd::default(), &names, end.highest)?;
                to.extend(shard, listed, &[], end.position)?;
            }
        }
        Ok(copy_notes()?)
    }

    /// Fails for a plain copy of a backup that [shares](Self::share_with) its pieces.
    pub fn check_link(&self) -> Result<()> {
        ensure!(
            !self.root.is_symlink() || self.root.exists(),
            "{} is a link to a folder that is missing, so this copy has no files; copy the backup \
             with `cluster copy-backup`, or delete the link to go on without them",
            self.root.display()
        );
        Ok(())
    }

    /// Has the backup in `dir`, which is inside this one's folder, use the same pieces.
    pub fn share_with(dir: &Path) -> io::Result<()> {
        std::os::unix::fs::symlink(Path::new("..").join(FOLDER), dir.join(FOLDER))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_cannot_be_synced_is_not_built_on() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let pieces = Pieces::of(dir.path());
        let end = pieces.extend(0, ListEnd::default(), &[], 5)?;
        assert_eq!(pieces.synced_end(0)?, end);
        std::os::unix::fs::symlink("/dev/null", pieces.list_path(1))?;
        assert!(pieces.walk(1, |_| Ok(())).is_ok() && pieces.synced_end(1).is_err());
        Ok(())
    }

    #[test]
    fn a_list_survives_a_torn_end_and_shows_other_damage() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let pieces = Pieces::of(dir.path());
        let name = |upload| PieceName { shard: 2, upload, hash: Hash([7; 32]) };
        let listed = || {
            let mut uploads = Vec::new();
            let end = pieces.walk(2, |name| {
                uploads.push(name?.upload);
                Ok(())
            });
            end.map(|end| (uploads, end))
        };
        let first = pieces.extend(2, ListEnd::default(), &[name(1), name(2)], 5)?;
        pieces.extend(2, first, &[name(6), name(7)], 9)?;
        let mut bytes = fs::read(pieces.list_path(2))?;
        for length in first.bytes as usize..bytes.len() {
            fs::write(pieces.list_path(2), &bytes[..length])?;
            assert_eq!(listed()?, (vec![1, 2], first));
        }
        let second = pieces.extend(2, first, &[name(8)], 10)?;
        assert_eq!(listed()?, (vec![1, 2, 8], second));
        bytes[50] ^= 1;
        fs::write(pieces.list_path(2), bytes)?;
        assert!(listed().is_err());
        Ok(())
    }
}
