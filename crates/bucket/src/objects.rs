//! The way to a store, and checked parts of its objects.

use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use futures_util::future::{BoxFuture, ready};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use lanternpost_backup::{MemoryStore, Op, Reply};
use lanternpost_cbor as cbor;
use lanternpost_crypto::Hash;
use lanternpost_replica::DiskError;
use minicbor::{Decode, Encode};

/// How many requests one job has under way.
pub(crate) const AT_ONCE: usize = 16;

/// A bucket, or a folder of objects.
pub trait Objects: Send + Sync {
    /// Carries an operation out. The error is its cause, in words for an operator.
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>>;

    /// How many threads should check what it holds, each with requests of its own.
    fn readers(&self) -> usize {
        1
    }
}

impl Objects for Mutex<MemoryStore> {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        ready(Ok(self.lock().unwrap_or_else(PoisonError::into_inner).run(&op))).boxed()
    }
}

/// Why a backup can't be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A request has failed, and may succeed if it is repeated.
    #[error("{0}")]
    Failed(String),
    /// The object with this name is not as it was written.
    #[error("the object {0} is missing or damaged")]
    Damaged(String),
    /// Only so many shards are there.
    #[error("it holds no finished backup: {0} shards are copied so far")]
    Unfinished(usize),
    /// What can be restored is not the latest that the store was given, for this reason.
    #[error("it lacks later messages, since {0}")]
    Short(String),
    /// A copy would spoil or hide the backup that its target has, for this reason.
    #[error("it was not added to the backup that is there, since {0}")]
    Worse(&'static str),
}

impl From<Error> for DiskError {
    fn from(error: Error) -> Self {
        match error {
            Error::Failed(cause) => Self::Failed(cause),
            error => Self::Damaged(error.to_string()),
        }
    }
}

impl From<DiskError> for Error {
    fn from(error: DiskError) -> Self {
        Self::Failed(error.to_string())
    }
}

/// Some bytes of an object, with their hash. All of a backup hangs together by these.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct Span {
    #[n(0)]
    pub object: String,
    #[n(1)]
    pub offset: u64,
    #[n(2)]
    pub bytes: u64,
    #[n(3)]
    hash: Hash,
    /// Those bytes, if they have come with others.
    #[cbor(skip)]
    kept: Option<Bytes>,
}

pub(crate) fn hash(bytes: &[u8]) -> Hash {
    Hash::of("lanternpost 6 backup span", &[bytes])
}

impl Span {
    /// That of `content`, where it stands at `offset`.
    pub fn of(object: &str, offset: usize, content: &[u8]) -> Self {
        let (offset, bytes) = (offset as u64, content.len() as u64);
        Self { object: object.into(), offset, bytes, hash: hash(content), kept: None }
    }

    /// Adds `content` to the object that is being made.
    pub fn append(object: &str, whole: &mut Vec<u8>, content: &[u8]) -> Self {
        let span = Self::of(object, whole.len(), content);
        whole.extend(content);
        span
    }

    pub fn is_in(&self, object: &[u8]) -> bool {
        self.part_of(object).is_some()
    }

    /// Spares a later [read](Self::read), if `object` has it sound.
    pub fn keep_from(&mut self, object: &[u8]) {
        self.kept = self.part_of(object).map(Bytes::copy_from_slice);
    }

    fn part_of<'a>(&self, object: &'a [u8]) -> Option<&'a [u8]> {
        let rest = object.get(self.offset as usize..).unwrap_or_default();
        rest.get(..self.bytes as usize).filter(|it| hash(it) == self.hash)
    }

    pub fn damaged(&self) -> Error {
        Error::Damaged(self.object.clone())
    }

    pub async fn read(&self, objects: &dyn Objects) -> Result<Bytes, Error> {
        if let Some(kept) = &self.kept {
            return Ok(kept.clone());
        }
        let range = self.offset..self.offset.saturating_add(self.bytes);
        let found = read_range(objects, &self.object, range).await?;
        found
            .filter(|it| it.len() as u64 == self.bytes && hash(it) == self.hash)
            .ok_or_else(|| self.damaged())
    }

    /// Checks it and a `later` one of the same object, with one request.
    pub async fn check_with(&self, later: &Self, objects: &dyn Objects) -> Result<(), Error> {
        if later.object != self.object || self.offset != 0 {
            return self.read(objects).await.and(later.read(objects).await).map(drop);
        }
        let end = self.bytes.max(later.offset.saturating_add(later.bytes));
        let found = read_range(objects, &self.object, 0..end).await?;
        found.filter(|it| self.is_in(it) && later.is_in(it)).map(drop).ok_or_else(|| self.damaged())
    }

    pub async fn decode<T>(&self, objects: &dyn Objects) -> Result<T, Error>
    where
        T: for<'a> Decode<'a, ()>,
    {
        cbor::from_slice(&self.read(objects).await?).map_err(|_| self.damaged())
    }
}

pub(crate) async fn ask(objects: &dyn Objects, op: Op) -> Result<Reply, Error> {
    objects.run(op).await.map_err(Error::Failed)
}

async fn object(objects: &dyn Objects, op: Op) -> Result<Option<Bytes>, Error> {
    match ask(objects, op).await? {
        Reply::Object(found) => Ok(found),
        _ => Err(Error::Failed("the store's answer makes no sense".into())),
    }
}

pub(crate) async fn read_range(
    objects: &dyn Objects,
    name: &str,
    range: Range<u64>,
) -> Result<Option<Bytes>, Error> {
    object(objects, Op::Read { name: name.into(), start: range.start, end: range.end }).await
}

/// An empty object is what a power cut has left.
pub(crate) async fn has(objects: &dyn Objects, name: &str) -> Result<bool, Error> {
    Ok(read_range(objects, name, 0..1).await?.is_some_and(|it| !it.is_empty()))
}

pub(crate) async fn get(objects: &dyn Objects, name: &str) -> Result<Option<Bytes>, Error> {
    object(objects, Op::Get { name: name.into() }).await
}

pub(crate) async fn put(objects: &dyn Objects, name: &str, bytes: Bytes) -> Result<(), Error> {
    ask(objects, Op::Put { name: name.into(), bytes }).await.map(drop)
}

/// The whole name of the object that sorts first in `folder`.
pub(crate) async fn first(objects: &dyn Objects, folder: &str) -> Result<Option<String>, Error> {
    let Reply::Names(names) = ask(objects, Op::First { folder: folder.into() }).await? else {
        return Err(Error::Failed("the store's answer makes no sense".into()));
    };
    Ok(names.iter().min().map(|name| format!("{folder}{name}")))
}

/// The names in `folder` that sort after `after`, in order, and both without the folder.
pub(crate) async fn list(
    objects: &dyn Objects,
    folder: &str,
    after: &str,
) -> Result<Vec<String>, Error> {
    let Reply::Names(mut names) = ask(objects, Op::list(folder, after)).await? else {
        return Err(Error::Failed("the store's answer makes no sense".into()));
    };
    names.retain(|it| it.as_str() > after);
    names.sort_unstable();
    Ok(names)
}

/// The results of `jobs`, in order. It ends at the first failure.
pub(crate) async fn all<T, F>(jobs: impl IntoIterator<Item = F>) -> Result<Vec<T>, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    stream::iter(jobs).buffered(AT_ONCE).try_collect().await
}
