//! A ledger's objects: in a folder, or under a prefix in a bucket. No write has a condition, since
//! some stores ignore those.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_backup::{Expectation, Extent, Op, Reply};
use lanternpost_node::LedgerResult;
use object_store::aws::AmazonS3;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt};
use tokio::task::spawn_blocking;

use crate::s3;
use crate::s3::listing::{Folder, probe_names};
use crate::s3::progress::{Progress, while_moving};

/// How long a store may be silent, unless the caller says.
const PATIENCE: Duration = Duration::from_secs(30);
/// The folder of the empty objects that show how a bucket lists.
const PROBES: &str = "probes/";
/// Any bucket lists a folder of so many records in a millisecond or two.
const SHORT_RECORDS: u64 = 2_048;
/// How many records are asked for by name at once.
const AT_ONCE: usize = 32;

/// The objects of a cluster's ledgers.
pub struct Store {
    objects: Box<dyn ObjectStore>,
    /// The folder as it was opened, unless it is a bucket.
    folder: Option<(PathBuf, File)>,
    /// The bucket, and how the names there begin, unless it is a folder.
    bucket: Option<(AmazonS3, String)>,
}

impl Store {
    /// Opens a folder that exists. A write is on its disk before it is answered.
    pub fn in_folder(dir: &Path) -> Result<Self> {
        let folder = File::open(dir).with_context(|| format!("can't use {}", dir.display()))?;
        let objects = Box::new(LocalFileSystem::new_with_prefix(dir)?.with_fsync(true));
        Ok(Self { objects, folder: Some((dir.into(), folder)), bucket: None })
    }

    /// The part of a bucket that is for the cluster with this key. It makes no request.
    pub fn in_bucket(access: &s3::Access, cluster_key: &[u8]) -> Result<Self> {
        let prefix = format!("{}/ledger", s3::cluster_prefix(cluster_key));
        let client = access.client()?;
        let objects = Box::new(PrefixStore::new(client.clone(), prefix.as_str()));
        Ok(Self { objects, folder: None, bucket: Some((client, prefix)) })
    }

    /// Carries an operation out. It needs a runtime.
    pub async fn run(&self, op: Op) -> LedgerResult {
        self.run_within(op, PATIENCE).await
    }

    /// The same, but it fails once no byte has moved for `patience`.
    pub async fn run_within(&self, op: Op, patience: Duration) -> LedgerResult {
        let attempt = async {
            self.check_in_place()?;
            let reply = match op {
                Op::Put { name, bytes } => self.put(&name, bytes).await?,
                Op::Get { name } => self.get(&name, None).await?,
                Op::Read { name, start, end } => self.get(&name, Some(start..end)).await?,
                Op::Delete { name } => self.delete(&name).await?,
                Op::First { folder } => Reply::Names(Vec::from_iter(self.first(&folder).await?)),
                Op::List { folder, after, extent } => {
                    Reply::Names(self.names(&folder, &after, extent).await?)
                }
            };
            self.check_in_place().map(|()| reply)
        };
        while_moving(patience, attempt).await.map_err(|error| cause(&error))
    }

    /// What must be stored before a [probe](Self::probe).
    pub fn probe_writes(&self) -> Vec<Op> {
        let names = self.bucket.iter().flat_map(|_| probe_names()).rev();
        names.map(|name| Op::Put { name: format!("{PROBES}{name}"), bytes: Bytes::new() }).collect()
    }

    /// Fails unless a bucket lists those objects as S3 does.
    pub async fn probe(&self) -> Result<(), String> {
        let Some(folder) = self.in_bucket_at(PROBES) else { return Ok(()) };
        while_moving(PATIENCE, folder.probe()).await.map_err(|error| cause(&error))
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<Reply> {
        let stored = self.objects.put(&name.into(), bytes.into()).await;
        stored.map(|_| Reply::Stored).map_err(io::Error::other)
    }

    async fn delete(&self, name: &str) -> io::Result<Reply> {
        match self.objects.delete(&name.into()).await {
            Err(Error::NotFound { .. }) if self.folder.is_some() => Ok(Reply::Stored),
            result => s3::unless_absent(result).map(|_| Reply::Stored),
        }
    }

    /// An object is missing only if the store says so.
    async fn get(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Reply> {
        let start = range.as_ref().map(|it| it.start);
        let options = GetOptions::new().with_range(range);
        let read = async { self.objects.get_opts(&name.into(), options).await?.bytes().await };
        match read.await {
            Err(Error::NotFound { .. }) if self.folder.is_some() => Ok(Reply::Object(None)),
            Err(Error::Generic { .. }) if self.ends_by(name, start).await => {
                Ok(Reply::Object(Some(Bytes::new())))
            }
            result => s3::unless_absent(result).map(Reply::Object),
        }
    }

    /// A store refuses a range past the end, and a power cut may leave an object empty.
    async fn ends_by(&self, name: &str, start: Option<u64>) -> bool {
        let Some(start) = start else { return false };
        self.objects.head(&name.into()).await.is_ok_and(|it| it.size <= start)
    }

    fn in_bucket_at(&self, folder: &str) -> Option<Folder<'_>> {
        let (bucket, prefix) = self.bucket.as_ref()?;
        Some(Folder { bucket, prefix: format!("{prefix}/{folder}") })
    }

    async fn first(&self, folder: &str) -> io::Result<Option<String>> {
        match self.in_bucket_at(folder) {
            Some(folder) => folder.first().await,
            None => Ok(self.names_in_folder(folder, "").await?.into_iter().min()),
        }
    }

    async fn names(&self, folder: &str, after: &str, extent: Extent) -> io::Result<Vec<String>> {
        let is_long = |it: &Expectation| self.folder.is_some() || it.records() > SHORT_RECORDS;
        if let Some(expected) = Expectation::of(after, extent).filter(is_long) {
            let found = self.those_stored(folder, expected.names()).await?;
            if expected.is_met_by(&found) {
                return Ok(found);
            }
        }
        match (self.in_bucket_at(folder), &self.folder) {
            (Some(folder), _) => folder.at_least(after, extent.enough()).await,
            (_, Some((dir, _))) if extent != Extent::All => {
                let (dir, after, progress) = (dir.join(folder), after.into(), Progress::current());
                spawn_blocking(move || files_in(&dir, after, &progress)).await?
            }
            _ => self.names_in_folder(folder, after).await,
        }
    }

    async fn those_stored(&self, folder: &str, names: Vec<String>) -> io::Result<Vec<String>> {
        let look = |name: String| async move {
            let reply = self.get(&format!("{folder}{name}"), Some(0..1)).await?;
            io::Result::Ok((reply != Reply::Object(None)).then_some(name))
        };
        let found: Vec<_> = stream::iter(names).map(look).buffered(AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    async fn names_in_folder(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let (prefix, offset) = (folder.into(), format!("{folder}{after}").into());
        let mut listing = match after {
            "" => self.objects.list(Some(&prefix)),
            _ => self.objects.list_with_offset(Some(&prefix), &offset),
        };
        let (mut names, progress) = (Vec::new(), Progress::current());
        while let Some(object) = listing.try_next().await.map_err(io::Error::other)? {
            progress.note_received();
            names.extend(object.location.as_ref().strip_prefix(folder).map(String::from));
        }
        Ok(names)
    }

    /// A folder that has gone would otherwise seem empty, and the next write would make it anew.
    fn check_in_place(&self) -> io::Result<()> {
        let Some((path, folder)) = &self.folder else { return Ok(()) };
        let opened = folder.metadata()?;
        match path.metadata() {
            Ok(found) if (found.dev(), found.ino()) == (opened.dev(), opened.ino()) => Ok(()),
            _ => Err(io::Error::other(format!("{} has been moved or deleted", path.display()))),
        }
    }
}

/// The names in a folder of records, without the library's look at each file.
fn files_in(dir: &Path, after: String, progress: &Progress) -> io::Result<Vec<String>> {
    let (entries, mut names) = match dir.read_dir() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => (entries?, Vec::new()),
    };
    for entry in entries {
        progress.note_received();
        // A name with `#` is that of a write that has not ended.
        let name = entry?.file_name().into_string().ok();
        names.extend(name.filter(|it| *it > after && !it.contains('#')));
    }
    Ok(names)
}

/// The library's own text names one object, and so differs for each shard.
fn cause(error: &io::Error) -> String {
    let mut cause: &dyn std::error::Error = error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    let text = cause.to_string();
    let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
    match code {
        Some(("SlowDown", _)) => lanternpost_bucket::SLOW_DOWN.into(),
        Some((code, _)) => format!("the store answers {code:.60}"),
        None => text.chars().take(200).collect(),
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_backup::Mark;

    use super::*;

    #[tokio::test]
    async fn a_folder_that_has_gone_is_neither_empty_nor_made_anew() {
        let top = tempfile::tempdir().unwrap();
        let dir = top.path().join("ledger");
        std::fs::create_dir(&dir).unwrap();
        let store = Store::in_folder(&dir).unwrap();
        store.run(Mark::Begun.put(1)).await.unwrap();
        std::fs::rename(&dir, top.path().join("moved")).unwrap();
        for op in [Mark::list(), Op::Get { name: "any".into() }, Mark::Begun.put(2)] {
            assert!(store.run(op).await.unwrap_err().ends_with("moved or deleted"));
        }
        std::fs::create_dir(&dir).unwrap();
        assert!(store.run(Mark::list()).await.is_err());
    }
}
