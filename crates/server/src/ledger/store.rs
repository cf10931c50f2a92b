//! A ledger's objects: in a folder, or under a prefix in a bucket. No write has a condition, since
//! some stores ignore those.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{Error, ObjectStore, ObjectStoreExt};

use crate::s3::{self, Access};

/// One ledger's objects. Names are paths with `/` between their parts.
pub struct Store {
    objects: Box<dyn ObjectStore>,
    /// The folder as it was opened, unless it is a bucket.
    folder: Option<(PathBuf, File)>,
}

impl Store {
    /// Opens a folder that exists. A write is on its disk before it is answered.
    pub fn in_folder(dir: &Path) -> Result<Self> {
        let folder = File::open(dir).with_context(|| format!("can't use {}", dir.display()))?;
        // A writer that was killed may have left a name that can be read, and is not yet durable.
        rustix::fs::syncfs(&folder).with_context(|| format!("can't use {}", dir.display()))?;
        let objects = Box::new(LocalFileSystem::new_with_prefix(dir)?.with_fsync(true));
        Ok(Self { objects, folder: Some((dir.into(), folder)) })
    }

    /// The ledger with this `number`, of the cluster with this key. It makes no request.
    pub fn in_bucket(access: &Access, cluster_key: &[u8], number: u64) -> Result<Self> {
        let prefix = format!("{}/ledger-{number:016x}", s3::cluster_prefix(cluster_key));
        Ok(Self { objects: Box::new(PrefixStore::new(access.client()?, prefix)), folder: None })
    }

    /// Stores an object, in place of any of that name.
    pub async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.check_in_place()?;
        self.objects.put(&name.into(), bytes.into()).await.map_err(io::Error::other)?;
        self.check_in_place()
    }

    /// `None` only if the store says that it has no such object.
    pub async fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        let read = async { self.objects.get(&name.into()).await?.bytes().await };
        let found = match read.await {
            Err(Error::NotFound { .. }) if self.folder.is_some() => None,
            result => s3::unless_absent(result)?,
        };
        self.check_in_place().map(|()| found)
    }

    /// The names under `prefix`, which is made of whole parts, in order.
    pub async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let listing = self.objects.list(Some(&prefix.into())).map_ok(|it| it.location.into());
        let mut names: Vec<String> = listing.try_collect().await.map_err(io::Error::other)?;
        names.sort();
        self.check_in_place().map(|()| names)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_folder_that_has_gone_is_neither_empty_nor_made_anew() {
        let top = tempfile::tempdir().unwrap();
        let dir = top.path().join("ledger");
        std::fs::create_dir(&dir).unwrap();
        let store = Store::in_folder(&dir).unwrap();
        store.put("0/claims/1", Bytes::new()).await.unwrap();
        std::fs::rename(&dir, top.path().join("moved")).unwrap();
        assert!(store.list("0/claims").await.is_err() && store.get("0/claims/1").await.is_err());
        assert!(store.put("0/claims/2", Bytes::new()).await.is_err() && !dir.exists());
        std::fs::create_dir(&dir).unwrap();
        assert!(store.list("0/claims").await.is_err());
    }
}
