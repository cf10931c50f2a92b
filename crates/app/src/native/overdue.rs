//! Sends that a process has called unconfirmed because the home's owner did not answer in time.
//!
//! Only the owner can write to the vault. So the process leaves them in a file of the home before it
//! says so, and whichever process runs the device next has them settled.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use futures_util::future::try_join_all;
use lanternpost_client::{Abandoned, ChatCommand, Client, Command, Error, MessageId};
use lanternpost_crypto::Secret;
use tempfile::NamedTempFile;

use super::absent::{files_in, unless_gone};
use crate::disk_error;

const FOLDER: &str = "overdue";
/// The version of a file's format: a list of [`Abandoned`], encrypted under the home's key.
const EXTENSION: &str = "v1";
/// How a file's name begins until it is whole.
const DRAFT: &str = ".tmp";
const AAD: &[u8] = b"lanternpost 1 overdue sends";

#[derive(Clone)]
pub(crate) struct Overdue {
    home: PathBuf,
    key: Secret,
}

impl Overdue {
    pub(crate) fn new(home: &Path, key: &Secret) -> Self {
        Self { home: home.to_owned(), key: key.clone() }
    }

    pub(super) fn folder(&self) -> PathBuf {
        self.home.join(FOLDER)
    }

    /// Writes `sends` down, durably.
    pub(crate) fn add(&self, sends: &[Abandoned]) -> Result<(), Error> {
        let folder = self.folder();
        let write = || {
            let list = postcard::to_stdvec(sends).map_err(io::Error::other)?;
            DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
            let path = folder.join(format!("{:032x}.{EXTENSION}", rand::random::<u128>()));
            loop {
                let mut file = NamedTempFile::with_prefix_in(DRAFT, &folder)?;
                file.write_all(&self.key.encrypt(AAD, &list, &mut rand::rng()))?;
                file.as_file().sync_all()?;
                match file.persist(&path) {
                    // A new owner has taken it for the draft of a process that was killed.
                    Err(lost) if lost.error.kind() == ErrorKind::NotFound => {}
                    named => break drop(named?),
                }
            }
            [&folder, &self.home].iter().try_for_each(|path| File::open(path)?.sync_all())
        };
        write().map_err(disk_error::<io::Error>(&folder))
    }

    /// The sends that the device has yet to be told of.
    pub(crate) fn ids(&self) -> Result<Vec<MessageId>, Error> {
        Ok(self.files()?.into_iter().flat_map(|(_, sends)| sends).map(|send| send.id).collect())
    }

    /// Tells the device of them. A file stays until the vault has all that is in it.
    pub(super) async fn hand_in(&self, client: &Client) {
        for (path, sends) in self.files().into_iter().flatten() {
            let tell = |send| client.call(Command::Chat(ChatCommand::Abandon(send)));
            if try_join_all(sends.into_iter().map(tell)).await.is_ok() {
                fs::remove_file(path).ok();
            }
        }
    }

    /// Writes the sends down for `other` too, which has another key.
    pub(crate) fn copy_to(&self, other: &Self) -> Result<(), Error> {
        self.files()?.iter().try_for_each(|(_, sends)| other.add(sends))
    }

    /// Deletes what killed processes have left half written. A live one writes its file again.
    pub(super) fn remove_drafts(&self) {
        for entry in fs::read_dir(self.folder()).into_iter().flatten().flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(DRAFT.as_bytes()) {
                fs::remove_file(entry.path()).ok();
            }
        }
    }

    /// Deletes the files that this key opens.
    pub(crate) fn discard(&self) {
        self.remove_drafts();
        self.files().into_iter().flatten().for_each(|(path, _)| drop(fs::remove_file(path)));
    }

    /// Those that this key opens.
    fn files(&self) -> Result<Vec<(PathBuf, Vec<Abandoned>)>, Error> {
        let (folder, mut all) = (self.folder(), Vec::new());
        let paths = files_in(&folder).map_err(disk_error(&folder))?;
        for path in paths.into_iter().filter(|it| it.extension() == Some(EXTENSION.as_ref())) {
            let bytes = unless_gone(fs::read(&path)).map_err(disk_error(&path))?;
            let list = bytes.and_then(|it| self.key.decrypt(AAD, &it));
            all.extend(list.and_then(|it| postcard::from_bytes(&it).ok()).map(|it| (path, it)));
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use lanternpost_client::ChatRef;

    use super::*;

    fn send(byte: u8) -> [Abandoned; 1] {
        [Abandoned { chat: ChatRef::Name("bob".into()), id: MessageId([byte; 16]), keyed: None }]
    }

    #[test]
    fn a_killed_writers_draft_does_not_outlast_its_key() {
        let home = tempfile::tempdir().unwrap();
        let overdue = Overdue::new(home.path(), &Secret::from_bytes([1; 32]));
        overdue.add(&send(1)).unwrap();
        NamedTempFile::with_prefix_in(DRAFT, home.path().join(FOLDER)).unwrap().keep().unwrap();
        overdue.discard();
        assert_eq!(fs::read_dir(home.path().join(FOLDER)).unwrap().count(), 0);
    }

    #[test]
    fn a_send_is_written_down_although_its_draft_is_removed() {
        let home = tempfile::tempdir().unwrap();
        let overdue = Overdue::new(home.path(), &Secret::from_bytes([1; 32]));
        let (is_done, folder) = (AtomicBool::new(false), home.path().join(FOLDER));
        let written = std::thread::scope(|scope| {
            scope.spawn(|| {
                let is_draft = |it: fs::DirEntry| it.path().extension().is_none();
                let mut removals = 0;
                while removals < 20 && !is_done.load(Ordering::Relaxed) {
                    if fs::read_dir(&folder).into_iter().flatten().flatten().any(is_draft) {
                        overdue.remove_drafts();
                        removals += 1;
                    }
                }
            });
            let written = (0..20).try_for_each(|byte| overdue.add(&send(byte)));
            is_done.store(true, Ordering::Relaxed);
            written
        });
        assert_eq!((written, overdue.ids().unwrap().len()), (Ok(()), 20));
    }

    #[test]
    fn sends_that_cannot_be_read_are_not_taken_for_none() {
        let home = tempfile::tempdir().unwrap();
        let overdue = Overdue::new(home.path(), &Secret::from_bytes([1; 32]));
        assert_eq!(overdue.ids(), Ok(Vec::new()));
        fs::create_dir_all(overdue.folder().join("unreadable.v1")).unwrap();
        assert!(overdue.ids().is_err());
    }
}
