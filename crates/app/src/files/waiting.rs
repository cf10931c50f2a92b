//! The files of messages that the page has taken, and the cluster has not yet saved.
//!
//! Their pieces lie beside the databases, encrypted as they will be uploaded. Their keys are in the
//! vault. A key is written before its pieces and erased after them, so no piece is ever left behind.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use futures_util::{FutureExt, TryFutureExt};
use lanternpost_client::{Attachment, Error, MessageId, Secret, StoredFile, Upload};
use lanternpost_crypto::{FileKey, Hash};
use lanternpost_platform::{unblock, unix_time};
use lanternpost_wire::Piece;

use crate::index::Row;
use crate::queued::WaitingFile;
use crate::{App, Queued, invalid};

const ROW: &[u8] = b"vault/files1";
/// The index under which a thumbnail is kept. No piece has it.
pub(super) const THUMBNAIL: u32 = u32::MAX;
/// How long a key is kept for a message that is not queued. The page may yet queue it, or do so again.
const UNQUEUED_LIFE_MS: u64 = 24 * 60 * 60 * 1000;

/// Each file's key, and when that was drawn.
type Keys = BTreeMap<MessageId, (FileKey, u64)>;

/// How many bytes of each waiting file the cluster has, as far as this process knows.
pub(crate) fn uploaded() -> MutexGuard<'static, BTreeMap<MessageId, u64>> {
    static BYTES: Mutex<BTreeMap<MessageId, u64>> = Mutex::new(BTreeMap::new());
    BYTES.lock().unwrap_or_else(PoisonError::into_inner)
}

impl App {
    pub(super) async fn keep_piece(
        &self,
        id: MessageId,
        index: u32,
        piece: Vec<u8>,
    ) -> Result<Hash, Error> {
        let (most, start) = match index {
            THUMBNAIL => (Attachment::MAX_THUMBNAIL_BYTES, 0),
            _ => (StoredFile::PIECE_BYTES, u64::from(index) * StoredFile::PIECE_BYTES as u64),
        };
        Attachment::check_limits(start + piece.len() as u64, "")?;
        if piece.len() > most {
            return Err(invalid(format!("that part of a file is over {most} bytes")));
        }
        let fresh = (FileKey(Secret::generate(&mut rand::rng())), now_ms());
        let draw = |keys: &mut Keys| Ok(keys.entry(id).or_insert_with(|| fresh.clone()).0.clone());
        let key = Row::update(&self.device, ROW, draw).await?;
        let encrypt = move || {
            let ciphertext = key.encrypt(index, piece);
            (Piece::of(&ciphertext).hash, ciphertext)
        };
        let (hash, ciphertext) = unblock(encrypt).await;
        self.home.spool().write(id, index, ciphertext).await?;
        Ok(hash)
    }

    pub(super) async fn kept_piece(&self, id: MessageId, index: u32) -> Result<Vec<u8>, Error> {
        let (key, ciphertext) = (self.key_of(id).await?, self.home.spool().read(id, index).await?);
        unblock(move || key.decrypt(index, ciphertext)).await.ok_or_else(not_kept)
    }

    async fn key_of(&self, id: MessageId) -> Result<FileKey, Error> {
        let (_, mut keys) = Row::read::<Keys>(&self.device, ROW).await?;
        Ok(keys.remove(&id).ok_or_else(not_kept)?.0)
    }

    async fn upload_of(&self, message: &Queued, file: &WaitingFile) -> Result<Upload, Error> {
        let (id, spool) = (message.id, self.home.spool());
        let described = (self.key_of(id).await?, file.bytes, file.hashes.clone());
        let read = move |index| spool.read(id, index).map_ok(Bytes::from).boxed();
        self.transfers().address(&self.destination(&message.chat).await?, described, read).await
    }

    /// Gives the cluster what it lacks of a message's file.
    pub(crate) async fn upload_waiting(
        &self,
        message: &Queued,
        file: &WaitingFile,
    ) -> Result<(), Error> {
        let progress = |done| _ = uploaded().insert(message.id, done);
        self.transfers().upload(&self.upload_of(message, file).await?, &progress).await
    }

    pub(crate) async fn attach(
        &self,
        message: &Queued,
        file: &WaitingFile,
    ) -> Result<Attachment, Error> {
        Ok(Attachment {
            file: (*self.upload_of(message, file).await?.file).clone(),
            info: file.info.clone(),
            caption: message.text.clone(),
            reply_to: message.reply_to.map(|it| (it.seq, it.id)),
            thumbnail: self.kept_piece(message.id, THUMBNAIL).await.unwrap_or_default().into(),
        })
    }

    /// For a message that is saved.
    pub(crate) async fn drop_pieces(&self, id: MessageId) -> Result<(), Error> {
        uploaded().remove(&id);
        self.home.spool().remove(id).await?;
        self.sweep_files(None).await
    }

    /// Forgets the files that no message has needed for a day, and that of one which was `discarded`.
    pub(crate) async fn sweep_files(&self, discarded: Option<MessageId>) -> Result<(), Error> {
        for (id, (_, drawn_ms)) in Row::read::<Keys>(&self.device, ROW).await?.1 {
            let is_due = discarded == Some(id) || drawn_ms.abs_diff(now_ms()) > UNQUEUED_LIFE_MS;
            if is_due && self.unsent().await?.iter().all(|item| item.message.id != id) {
                uploaded().remove(&id);
                self.home.spool().remove(id).await?;
                Row::update(&self.device, ROW, |keys: &mut Keys| Ok(keys.remove(&id))).await?;
            }
        }
        Ok(())
    }
}

fn now_ms() -> u64 {
    unix_time().as_millis() as u64
}

fn not_kept() -> Error {
    invalid("this device no longer has the file; attach it again")
}
