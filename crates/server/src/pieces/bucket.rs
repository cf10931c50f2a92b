//! Pieces in an S3 bucket, one object each, at their [paths](PieceName::path).

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use lanternpost_crypto::Hash;
use lanternpost_files::{Bucket, PieceName};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use crate::s3::{Access, AccessKey, cluster_prefix, unless_absent};

/// A node's settings under `[files.s3]`. Nothing is taken from the environment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Settings {
    /// The store's URL, without the bucket.
    pub endpoint: String,
    /// The region that requests are signed for.
    pub region: String,
    /// The bucket's name.
    pub bucket: String,
    /// A file that holds the access key's id, and then its secret.
    pub credentials: PathBuf,
    // It spares backups the bucket's size, and sends their wait for a follower. It is off because an object
    // that the store loses is then gone. Turn it on if the bucket has backups of its own. See
    // journal/bugs/bug-0.4-bucket-has-no-backup.md.
    /// Whether backups leave the bucket out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skip_backups: bool,
}

pub(crate) struct S3Bucket {
    store: AmazonS3,
    prefix: String,
    address: Hash,
}

impl S3Bucket {
    /// Makes no request.
    pub fn open(settings: &S3Settings, cluster_key: &[u8]) -> Result<Self> {
        let S3Settings { endpoint, region, bucket, credentials, .. } = settings.clone();
        let access = Access { endpoint, region, bucket, key: AccessKey::read(&credentials)? };
        let store = access.client().context("can't use `files.s3`")?;
        let place = [settings.endpoint.trim().as_bytes(), settings.bucket.as_bytes()];
        let address = Hash::of("lanternpost 1 bucket address", &place);
        Ok(Self { store, address, prefix: cluster_prefix(cluster_key) })
    }

    fn path(&self, name: PieceName) -> Path {
        format!("{}/{}", self.prefix, name.path()).into()
    }
}

impl Bucket for S3Bucket {
    fn address(&self) -> Hash {
        self.address
    }

    fn put(&self, name: PieceName, bytes: Bytes) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            self.store.put(&self.path(name), bytes.into()).await.map(drop).map_err(name_size_limit)
        })
    }

    fn get(&self, name: PieceName) -> BoxFuture<'_, io::Result<Option<Bytes>>> {
        Box::pin(async move {
            let found = unless_absent(self.store.get(&self.path(name)).await)?;
            let most_bytes = lanternpost_wire::limits::MAX_PIECE_BYTES as u64;
            let Some(object) = found.filter(|it| it.meta.size <= most_bytes) else {
                return Ok(None);
            };
            unless_absent(object.bytes().await)
        })
    }

    fn has(&self, name: PieceName) -> BoxFuture<'_, io::Result<bool>> {
        Box::pin(async move {
            match self.store.head(&self.path(name)).await {
                Ok(_) => Ok(true),
                // That answer has no body to say what is missing, and a proxy may leave its length out.
                Err(_) => Ok(self.get(name).await?.is_some()),
            }
        })
    }

    fn delete(&self, name: PieceName) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { unless_absent(self.store.delete(&self.path(name)).await).map(drop) })
    }
}

/// The library has no type for this status, and gives it only in its text.
fn name_size_limit(error: Error) -> io::Error {
    let is_too_large = error.to_string().contains("413 Payload Too Large");
    io::Error::new(
        if is_too_large { io::ErrorKind::FileTooLarge } else { io::ErrorKind::Other },
        error,
    )
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use super::*;

    const NAME: PieceName = PieceName { shard: 0, upload: 1, hash: Hash([0; 32]) };

    /// A store on loopback that gives the status and body that `rule` makes of a request's head.
    fn store(rule: fn(&str) -> (u16, &'static str)) -> S3Bucket {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let (status, body) =
                    rule(&String::from_iter(lines.take_while(|it| !it.is_empty())));
                let headers =
                    format!("ETag: 1\r\nConnection: close\r\nContent-Length: {}", body.len());
                stream
                    .write_all(format!("HTTP/1.1 {status} X\r\n{headers}\r\n\r\n{body}").as_bytes())
                    .ok();
            }
        });
        let key = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&key, "id\nsecret\n").unwrap();
        let (region, bucket, credentials) = ("here".into(), "files".into(), key.path().into());
        S3Bucket::open(
            &S3Settings { endpoint, region, bucket, credentials, skip_backups: false },
            b"key",
        )
        .unwrap()
    }

    #[tokio::test]
    async fn only_the_stores_own_word_shows_that_an_object_is_missing() {
        let empty = store(|_| (404, "<Error><Code>NoSuchKey</Code></Error>"));
        assert!(empty.get(NAME).await.unwrap().is_none() && !empty.has(NAME).await.unwrap());
        let proxy = store(|_| (404, "404 page not found"));
        assert!(proxy.get(NAME).await.is_err() && proxy.has(NAME).await.is_err());
        assert!(proxy.delete(NAME).await.is_err());
    }

    #[tokio::test]
    async fn a_piece_is_found_although_a_head_says_nothing_useful() {
        let proxy = store(|head| (if head.starts_with("HEAD") { 405 } else { 200 }, "piece"));
        assert!(proxy.has(NAME).await.unwrap());
    }

    #[tokio::test]
    async fn a_limit_on_size_is_told_from_an_outage() {
        let refusal = store(|_| (413, "")).put(NAME, Bytes::new()).await.unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::FileTooLarge);
    }

    #[tokio::test]
    async fn a_store_that_demands_a_checksum_takes_a_piece() {
        let locked = store(|head| (if head.contains("x-amz-checksum-") { 200 } else { 400 }, ""));
        locked.put(NAME, Bytes::new()).await.unwrap();
    }
}
