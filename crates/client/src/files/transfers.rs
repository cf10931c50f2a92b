//! Uploads and downloads. Pieces are read, encrypted and checked away from the device's own task.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use lanternpost_crypto::{FileKey, Hash};
use lanternpost_platform::unblock;
use lanternpost_wire::{ChatId, FileId, Piece};

use super::NewFile;
use super::changed;
use crate::{Attachment, FileCall, StoredFile};
use crate::{ChatCommand, ChatRef, ChatReply, Client, Command, Error, Reply, Sent};

/// How many pieces of one file are under way at once.
const WINDOW: usize = 4;
/// The longest that one piece may take, although it keeps moving.
const LONGEST_CALL: Duration = Duration::from_secs(30 * 60);
/// How often pieces are put, if the cluster keeps finding some missing.
const MAX_ROUNDS: usize = 4;

type Eventually<T> = BoxFuture<'static, Result<T, Error>>;

/// Moves files for a device. A transfer fails once nothing has moved for the device's timeout.
#[derive(Clone)]
pub struct Transfers {
    submit: Arc<dyn Fn(Command, Duration) -> Eventually<Reply> + Send + Sync>,
    timeout: Duration,
}

/// A file that is encrypted for one conversation.
#[derive(Clone)]
pub struct Upload {
    /// The conversation.
    pub chat: ChatId,
    /// What its message must say.
    pub file: Arc<StoredFile>,
    ciphertext: Arc<dyn Fn(u32) -> Eventually<Bytes> + Send + Sync>,
}

impl Client {
    /// What uploads and downloads this device's files.
    pub fn transfers(&self) -> Transfers {
        let client = self.clone();
        Transfers::new(self.timeout(), move |it, limit| client.with_timeout(limit).call(it).boxed())
    }

    /// Uploads a file, and sends its message. Texts that are sent meanwhile go first. Repeating it
    /// after a failure uploads only what is missing. An error means that nothing was sent.
    pub async fn send_file(&self, chat: ChatRef, file: &NewFile) -> Result<Sent, Error> {
        let transfers = self.transfers();
        let upload = transfers.encrypt(&chat, file).await?;
        transfers.upload(&upload, &|_| {}).await?;
        self.send(chat, file.message(&upload.file)).await
    }
}

impl Transfers {
    /// For a device whose commands go through `submit`, each with its time limit.
    pub fn new(
        timeout: Duration,
        submit: impl Fn(Command, Duration) -> Eventually<Reply> + Send + Sync + 'static,
    ) -> Self {
        Self { submit: Arc::new(submit), timeout }
    }

    /// The key follows from a secret of this device's, the conversation and the contents. So the same
    /// file gives the same upload after any restart, and no one else can test a guess at it.
    pub async fn encrypt(&self, chat: &ChatRef, file: &NewFile) -> Result<Upload, Error> {
        let (bytes, read) = (file.bytes, file.read.clone());
        Attachment::check_limits(bytes, &file.caption)?;
        let keys = self.ask(Command::Chat(ChatCommand::SendKeys(chat.clone()))).await?;
        let Reply::Chat(ChatReply::SendKeys(keys)) = keys else { return Err(odd_answer()) };
        let read = move |index| read(StoredFile::span(bytes, index));
        let digest = |piece: &[u8]| Hash::of("lanternpost 1 plain piece", &[piece]);
        let first_read = read.clone();
        let digests = hash_pieces(bytes, move |index| Ok(digest(&first_read(index)?))).await?;
        let parts: Vec<&[u8]> = digests.iter().map(|it| &it.0[..]).collect();
        let key = FileKey(keys.0.derive("lanternpost 1 file key", &parts));

        // The key must never encrypt other contents than those that it follows from.
        let (second_read, second_key) = (read.clone(), key.clone());
        let hashes = hash_pieces(bytes, move |index| match second_read(index)? {
            piece if digest(&piece) != digests[index as usize] => Err(changed()),
            piece => Ok(Piece::of(&second_key.encrypt(index, piece)).hash),
        });
        let described = (key.clone(), bytes, hashes.await?);
        let ciphertext = move |index| {
            let (read, key) = (read.clone(), key.clone());
            unblock(move || Ok(key.encrypt(index, read(index)?).into())).boxed()
        };
        self.address(chat, described, ciphertext).await
    }

    /// An upload of pieces that are encrypted already, such as those of another conversation's file.
    pub async fn address(
        &self,
        chat: &ChatRef,
        (key, bytes, hashes): (FileKey, u64, Vec<Hash>),
        ciphertext: impl Fn(u32) -> Eventually<Bytes> + Send + Sync + 'static,
    ) -> Result<Upload, Error> {
        let info = self.ask(Command::Chat(ChatCommand::Info(chat.clone()))).await?;
        let (Reply::Chat(ChatReply::Info(info)), Reply::Joined(me)) =
            (info, self.ask(Command::Joined).await?)
        else {
            return Err(odd_answer());
        };
        let mut file = StoredFile { id: FileId::default(), key, bytes, hashes };
        file.id = FileId::of(&info.chat, &me.account, &file.pieces());
        Ok(Upload { chat: info.chat, file: Arc::new(file), ciphertext: Arc::new(ciphertext) })
    }

    /// Gives the cluster the pieces that it lacks. `progress` hears how many bytes it has.
    ///
    /// Do this before every try to send the message. The cluster refuses that if the upload has
    /// expired, or a restore has lost it.
    pub async fn upload(
        &self,
        upload: &Upload,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<(), Error> {
        let (chat, file) = (upload.chat, &upload.file);
        let size = |index| StoredFile::span(file.bytes, index).len() as u64;
        for _ in 0..=MAX_ROUNDS {
            let stored = self.call(FileCall::Store { chat, pieces: file.pieces() }).await?;
            let Reply::MissingPieces(listed) = stored else { return Err(odd_answer()) };
            let missing =
                Vec::from_iter((0..file.hashes.len() as u32).filter(|it| listed.contains(it)));
            let mut done = file.bytes - missing.iter().copied().map(size).sum::<u64>();
            progress(done);
            if listed.is_empty() {
                return Ok(());
            }
            let mut puts =
                stream::iter(missing).map(|it| self.put(upload, it)).buffer_unordered(WINDOW);
            while let Some(index) = puts.try_next().await? {
                done += size(index);
                progress(done);
            }
        }
        Err(Error::Unavailable("the cluster keeps losing parts of the file; try again".into()))
    }

    async fn put(&self, upload: &Upload, index: u32) -> Result<u32, Error> {
        let (file, ciphertext) = (upload.file.clone(), (upload.ciphertext)(index).await?);
        let checked = unblock(move || file.has_piece(index, &ciphertext).then_some(ciphertext));
        let (chat, ciphertext) = (upload.chat, checked.await.ok_or_else(changed)?);
        self.call(FileCall::Put { chat, file: upload.file.id, index, ciphertext }).await?;
        Ok(index)
    }

    /// The contents of a file in `chat`, in order, from the piece at `first` on. Each piece is checked
    /// against what its sender signed.
    pub fn download(
        &self,
        chat: ChatId,
        file: &StoredFile,
        first: u32,
    ) -> BoxStream<'static, Result<Vec<u8>, Error>> {
        let (transfers, file) = (self.clone(), Arc::new(file.clone()));
        let indexes = stream::iter(first..file.hashes.len() as u32);
        indexes.map(move |index| transfers.piece(chat, &file, index)).buffered(WINDOW).boxed()
    }

    /// One piece of that.
    pub fn piece(&self, chat: ChatId, file: &Arc<StoredFile>, index: u32) -> Eventually<Vec<u8>> {
        let (fetching, key) = (self.ciphertext(chat, file, index), file.key.clone());
        Box::pin(async move {
            let ciphertext = fetching.await?;
            let piece = unblock(move || key.decrypt(index, ciphertext.into())).await;
            piece
                .ok_or_else(|| Error::invalid("its sender has garbled this file; ask for it again"))
        })
    }

    /// The same piece, still encrypted.
    pub fn ciphertext(
        &self,
        chat: ChatId,
        file: &Arc<StoredFile>,
        index: u32,
    ) -> Eventually<Bytes> {
        let (fetching, file) =
            (self.call(FileCall::Get { chat, file: file.id, index }), file.clone());
        Box::pin(async move {
            let Reply::Bytes(piece) = fetching.await? else { return Err(odd_answer()) };
            let checked = unblock(move || file.has_piece(index, &piece).then_some(piece)).await;
            checked.ok_or_else(|| {
                Error::invalid("the stored file is not the one that its message names")
            })
        })
    }

    fn ask(&self, command: Command) -> Eventually<Reply> {
        (self.submit)(command, self.timeout)
    }

    fn call(&self, call: FileCall) -> Eventually<Reply> {
        let patience_ms = self.timeout.as_millis().try_into().unwrap_or(u64::MAX);
        (self.submit)(Command::File { call, patience_ms }, LONGEST_CALL.max(self.timeout))
    }
}

async fn hash_pieces(
    file_bytes: u64,
    hash: impl Fn(u32) -> Result<Hash, Error> + Send + Sync + 'static,
) -> Result<Vec<Hash>, Error> {
    let hash = Arc::new(hash);
    let start = move |index| {
        let hash = hash.clone();
        unblock(move || hash(index))
    };
    stream::iter(0..StoredFile::count_pieces(file_bytes))
        .map(start)
        .buffered(WINDOW)
        .try_collect()
        .await
}

fn odd_answer() -> Error {
    Error::Unavailable("the cluster gave an answer that does not fit the question".into())
}
