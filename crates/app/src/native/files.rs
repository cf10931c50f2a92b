//! The commands that read and write the user's own files.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures_util::TryStreamExt;
use lanternpost_client::{ChatId, Location, NewFile, StoredFile};
use lanternpost_platform::unblock;
use tempfile::TempPath;

use super::thumbnail;
use crate::names::Purpose;
use crate::new_file::persist_new;
use crate::sending::report_unplaced;
use crate::{App, Error, Event, Line, MessageRef, Out, Outcome, Send, ShownFile, invalid};

impl App {
    pub(crate) async fn send_file(
        &self,
        send: Send,
        path: PathBuf,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let location = if send.keep_location { Location::Keep } else { Location::Remove };
        let guessed_type = mime_guess::from_path(&path).first_or_octet_stream();
        let mut file = unblock(move || NewFile::open(&path, location)).await?;
        file.caption = send.text.clone().unwrap_or_default();
        let image = file.image();
        if image.is_none() {
            file.info.media_type = guessed_type.to_string();
        }
        // An image that its decoder can't cope with is sent all the same.
        let scaling = tokio::task::spawn_blocking(move || thumbnail::of(&image?));
        let to = match self.prepare_send(&send).await? {
            Ok((_, to)) => to,
            Err(why) => {
                return report_unplaced(&send, &why, out).await;
            }
        };
        let upload = self.transfers().encrypt(&to.chat, &file).await?;
        let content = async {
            if let Ok(Some((pixels, thumbnail))) = scaling.await {
                (file.info.pixels, file.thumbnail) = (Some(pixels), thumbnail.into());
            }
            file.message(&upload.file)
        };
        self.send_upload((send, &to), (&upload, content), out).await
    }

    pub(crate) async fn download(
        &self,
        message: MessageRef,
        to: PathBuf,
        out: &Out,
    ) -> Result<Outcome, Error> {
        check_unused(&to)?;
        let (chat, at, _) = self.find_message(&message, Purpose::Read, out).await?;
        let attachment = self.file_of(chat, at).await?;
        let (target, stored) = (to.clone(), attachment.file.clone());
        let (part, first) =
            unblock(move || Part::open(target, &stored)).await.map_err(unwritable(&to))?;
        let part = Arc::new(part);
        if let Err(why) = self.fill(&part, (chat, &attachment.file), first, out).await {
            if why.may_end() && part.file.metadata().is_ok_and(|it| it.len() > 0) {
                let path = part.path.display();
                let message =
                    format!("what has come so far is in {path}; repeat the command to go on");
                out.emit(Event::Warning { message }).await?;
            } else {
                fs::remove_file(&part.path).ok();
            }
            return Err(why);
        }
        let (path, file) = (to.display().to_string(), ShownFile::from(&attachment));
        out.finish([Line::Downloaded { id: at.id, chat, path, file }]).await
    }

    async fn fill(
        &self,
        part: &Arc<Part>,
        (chat, file): (ChatId, &StoredFile),
        first: u32,
        out: &Out,
    ) -> Result<(), Error> {
        let mut done = StoredFile::span(file.bytes, first).start as u64;
        let mut pieces = self.transfers().download(chat, file, first);
        while let Some(piece) = pieces.try_next().await? {
            done += piece.len() as u64;
            let writer = part.clone();
            unblock(move || (&writer.file).write_all(&piece))
                .await
                .map_err(unwritable(&part.target))?;
            out.offer(Event::Transfer { done, total: file.bytes });
        }
        let writer = part.clone();
        unblock(move || writer.finish()).await.map_err(unwritable(&part.target))
    }
}

/// A download under another name, beside where it will be. It gets its own only once it is whole.
struct Part {
    file: File,
    path: PathBuf,
    target: PathBuf,
}

impl Part {
    /// Also gives how many sound pieces an earlier try has left.
    fn open(target: PathBuf, stored: &StoredFile) -> io::Result<(Self, u32)> {
        let name = target.file_name().unwrap_or_default().as_encoded_bytes();
        let tag = stored.key.0.derive("lanternpost 1 download", &[name]).commitment("name");
        let path =
            std::path::absolute(target.with_file_name(format!("lanternpost-{tag:.16}.part")))?;
        let no_links = rustix::fs::OFlags::NOFOLLOW.bits().cast_signed();
        let mut options = File::options();
        let file = options
            .read(true)
            .append(true)
            .create(true)
            .mode(0o600)
            .custom_flags(no_links)
            .open(&path)?;
        // Whoever had the lock may have given the file its own name since.
        if matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock)) || !path.exists() {
            return Err(io::Error::other("another command is downloading it"));
        }
        let is_sound = |index: &u32| {
            let span = StoredFile::span(stored.bytes, *index);
            let mut piece = vec![0; span.len()];
            file.read_exact_at(&mut piece, span.start as u64).is_ok()
                && stored.has_piece(*index, &stored.key.encrypt(*index, piece))
        };
        let first = (0..stored.hashes.len() as u32).take_while(is_sound).count() as u32;
        file.set_len(StoredFile::span(stored.bytes, first).start as u64)?;
        Ok((Self { file, path, target }, first))
    }

    fn finish(&self) -> io::Result<()> {
        self.file.sync_all()?;
        persist_new(TempPath::try_from_path(&self.path)?, &self.target)
    }
}

/// A sender's name for a file never decides where it is written, so a folder will not do.
fn check_unused(path: &Path) -> Result<(), Error> {
    if path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/") {
        return Err(invalid(format!("{} is a folder; add a name for the file", path.display())));
    }
    path.symlink_metadata()
        .map_or(Ok(()), |_| Err(unwritable(path)(ErrorKind::AlreadyExists.into())))
}

pub(super) fn unwritable(path: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| match cause.kind() {
        ErrorKind::AlreadyExists => {
            invalid(format!("{} exists already; choose another name", path.display()))
        }
        _ => invalid(format!("cannot write {}: {cause}", path.display())),
    }
}
