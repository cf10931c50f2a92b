//! Pieces in a folder, one file each, at their [paths](PieceName::path).

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use lanternpost_files::{PieceDisk, PieceName, Progress};
use lanternpost_replica::{ShardId, sync_path};
use lanternpost_wire::limits::MAX_PIECE_BYTES;
use walkdir::WalkDir;

/// Where a file is until it is whole and synced.
const UNFINISHED: &str = "unfinished";
const PROGRESS: &str = "progress.json";
/// An empty file beside a shard's pieces. One that is made anew or copied has another inode or time.
const MARK: &str = "mark";
/// The default reserve is a twentieth of the disk, within these bounds.
const LEAST_RESERVE_BYTES: u64 = 512 << 20;
const MOST_RESERVE_BYTES: u64 = 8 << 30;
const RESERVE_INODES: u64 = 10_000;
const LISTED_PIECES: usize = 64;

/// A folder of pieces. It is made at the first write.
pub struct PieceFolder {
    root: PathBuf,
    reserve_bytes: Option<u64>,
    /// Folders that this process has synced, with their own names and whatever an earlier one left in them.
    durable: Mutex<BTreeSet<PathBuf>>,
    /// Files whose names may not be on the disk yet, once for each write that is under way.
    unsynced: Mutex<Vec<PathBuf>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl PieceFolder {
    /// It takes no piece while the disk has less free than `reserve_bytes`, or the default.
    pub fn new(root: PathBuf, reserve_bytes: Option<u64>) -> Self {
        Self { root, reserve_bytes, durable: Mutex::default(), unsynced: Mutex::default() }
    }

    /// Deletes what an earlier writer had begun. No other may be running.
    pub fn tidy(&self) -> io::Result<()> {
        unless_absent(fs::remove_dir_all(self.root.join(UNFINISHED))).map(drop)
    }

    /// The file that holds a piece.
    pub fn path(&self, name: &PieceName) -> PathBuf {
        self.root.join(name.path())
    }

    fn check_room(&self) -> io::Result<()> {
        let disk = rustix::fs::statvfs(&self.root)?;
        let share =
            (disk.f_blocks * disk.f_frsize / 20).clamp(LEAST_RESERVE_BYTES, MOST_RESERVE_BYTES);
        let has_room = disk.f_bavail * disk.f_frsize >= self.reserve_bytes.unwrap_or(share)
            && disk.f_favail >= RESERVE_INODES.min(disk.f_files / 20);
        has_room.then_some(()).ok_or(ErrorKind::StorageFull.into())
    }

    fn make_folder(&self, folder: &Path) -> io::Result<()> {
        let mut durable = lock(&self.durable);
        if !folder.exists() || !durable.contains(folder) {
            durable.remove(folder);
            fs::create_dir_all(folder)?;
            sync_path(folder)?;
            durable.insert(folder.into());
        }
        Ok(())
    }

    fn replace(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let (folder, unfinished) = (path.parent().unwrap_or(path), self.root.join(UNFINISHED));
        fs::create_dir_all(&unfinished)?;
        let mut file = tempfile::NamedTempFile::new_in(unfinished)?;
        file.write_all(bytes)?;
        file.as_file().sync_data()?;
        self.make_folder(folder)?;
        lock(&self.unsynced).push(path.into());
        let named = file.persist(path).map_err(io::Error::from);
        let synced = named.and_then(|_| File::open(folder)?.sync_all());
        if synced.is_err() {
            lock(&self.durable).remove(folder);
        }
        lock(&self.unsynced).extract_if(.., |it| it == path).next();
        synced
    }

    /// The folders to sync before these files, which have just been seen, can be counted on.
    fn in_doubt<'a>(&self, files: impl Iterator<Item = &'a PathBuf>) -> BTreeSet<&'a Path> {
        let in_doubt = |file: &'a PathBuf| {
            let is_being_written = lock(&self.unsynced).contains(file);
            file.parent().filter(|it| is_being_written || !lock(&self.durable).contains(*it))
        };
        files.filter_map(in_doubt).collect()
    }

    fn shard_folder(&self, shard: ShardId) -> PathBuf {
        self.root.join(shard.to_string())
    }
}

impl PieceDisk for PieceFolder {
    fn write(&self, name: &PieceName, bytes: &Bytes) -> io::Result<()> {
        fs::create_dir_all(&self.root)?;
        self.check_room()?;
        self.replace(&self.path(name), bytes)
    }

    fn read(&self, name: &PieceName) -> io::Result<Option<Bytes>> {
        let Some(file) = unless_absent(File::open(self.path(name)))? else { return Ok(None) };
        let length = file.metadata()?.len().min(MAX_PIECE_BYTES as u64 + 1);
        let mut bytes = Vec::with_capacity(length as usize);
        file.take(length).read_to_end(&mut bytes)?;
        Ok(Some(bytes.into()))
    }

    fn has(&self, names: &[PieceName]) -> io::Result<Vec<bool>> {
        let paths = Vec::from_iter(names.iter().map(|name| self.path(name)));
        let found = paths.iter().map(fs::exists).collect::<io::Result<Vec<_>>>()?;
        let seen = paths.iter().zip(&found).filter(|(_, is_there)| **is_there).map(|it| it.0);
        self.in_doubt(seen).iter().try_for_each(|it| File::open(it)?.sync_all())?;
        Ok(found)
    }

    fn delete(&self, name: &PieceName) -> io::Result<()> {
        unless_absent(fs::remove_file(self.path(name))).map(drop)
    }

    fn oldest(&self, shard: ShardId) -> io::Result<Vec<PieceName>> {
        let (folder, mut names) = (self.shard_folder(shard), Vec::new());
        if !fs::exists(&folder)? {
            return Ok(names);
        }
        for entry in WalkDir::new(folder).sort_by_file_name() {
            let path = entry?.into_path();
            let within = path.strip_prefix(&self.root).ok().and_then(Path::to_str);
            names.extend(within.and_then(PieceName::at));
            if names.len() == LISTED_PIECES {
                break;
            }
        }
        Ok(names)
    }

    fn mark(&self, shard: ShardId) -> io::Result<u64> {
        let path = self.shard_folder(shard).join(MARK);
        if !fs::exists(&path)? {
            fs::create_dir_all(self.shard_folder(shard))?;
            File::options().append(true).create(true).open(&path)?;
        }
        let file = path.metadata()?;
        let identity = (file.dev(), file.ino(), file.ctime(), file.ctime_nsec());
        Ok(BuildHasherDefault::<DefaultHasher>::new().hash_one(identity))
    }

    fn progress(&self, shard: ShardId) -> Progress {
        // It is stored twice, so that a flipped bit shows.
        match crate::files::read_json::<[Progress; 2]>(&self.shard_folder(shard).join(PROGRESS)) {
            Ok([progress, again]) if progress == again => progress,
            _ => Progress::default(),
        }
    }

    fn save_progress(&self, shard: ShardId, progress: Progress) -> io::Result<()> {
        self.replace(&self.shard_folder(shard).join(PROGRESS), &serde_json::to_vec(&[progress; 2])?)
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_wire::Piece;

    use super::*;

    #[test]
    fn pieces_are_listed_oldest_first_and_other_files_are_left_alone() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let (folder, bytes) = (PieceFolder::new(dir.path().join("files"), Some(0)), "piece".into());
        let name = |upload| PieceName { shard: 3, upload, hash: Piece::of(b"piece").hash };
        assert_eq!((folder.oldest(3)?, folder.read(&name(9))?), (vec![], None));
        [1 << 40, 9, 70_000].iter().try_for_each(|it| folder.write(&name(*it), &bytes))?;
        folder.save_progress(3, Progress { held: 7, scrubbed: 2, ..Progress::default() })?;
        fs::copy(folder.path(&name(9)), folder.path(&name(9)).with_extension("bak"))?;
        assert_eq!(folder.oldest(3)?, [9, 70_000, 1 << 40].map(name));
        folder.delete(&name(9))?;
        assert_eq!(folder.has(&[9, 70_000].map(name))?, [false, true]);
        assert_eq!((folder.read(&name(70_000))?, folder.progress(3).held), (Some(bytes), 7));
        Ok(())
    }

    #[test]
    fn a_name_is_in_doubt_until_this_process_has_synced_it() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let [writer, restarted] = [(); 2].map(|()| PieceFolder::new(dir.path().into(), Some(0)));
        let name = PieceName { shard: 0, upload: 1, hash: Piece::of(b"").hash };
        writer.write(&name, &Bytes::new())?;
        let path = [writer.path(&name)];
        assert_eq!([&writer, &restarted].map(|it| it.in_doubt(path.iter()).len()), [0, 1]);
        lock(&writer.unsynced).extend(path.clone());
        assert_eq!(writer.in_doubt(path.iter()).len(), 1);
        Ok(())
    }

    #[test]
    fn a_mark_outlasts_writes_but_not_a_swap_for_a_copy() -> anyhow::Result<()> {
        let dir = tempfile::tempdir()?;
        let [root, aside] = ["files", "aside"].map(|it| dir.path().join(it));
        let folder = PieceFolder::new(root.clone(), Some(0));
        let mark = folder.mark(0)?;
        folder
            .write(&PieceName { shard: 0, upload: 1, hash: Piece::of(b"").hash }, &Bytes::new())?;
        assert_eq!(folder.mark(0)?, mark);
        fs::rename(&root, &aside)?;
        crate::files::copy_dir(&aside, &root)?;
        assert_ne!(folder.mark(0)?, mark);
        Ok(())
    }

    #[test]
    fn no_piece_is_taken_within_the_reserve() {
        let dir = tempfile::tempdir().unwrap();
        let name = PieceName { shard: 0, upload: 1, hash: Piece::of(b"").hash };
        let written =
            PieceFolder::new(dir.path().into(), Some(u64::MAX)).write(&name, &Bytes::new());
        assert_eq!(written.unwrap_err().kind(), ErrorKind::StorageFull);
    }
}
