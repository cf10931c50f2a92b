//! Pieces in an S3 bucket, one object each, at their [paths](PieceName::path).

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use lanternpost_crypto::Hash;
use lanternpost_files::{Bucket, PieceName};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential, Checksum};
use object_store::client::{HttpClient, HttpConnector};
use object_store::path::Path;
use object_store::{ClientOptions, Error, ObjectStoreExt, RetryConfig, StaticCredentialProvider};
use serde::{Deserialize, Serialize};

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
    // journal/bug-0.4-bucket-has-no-backup.md.
    /// Whether backups leave the bucket out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skip_backups: bool,
}

pub(crate) struct S3Bucket {
    store: AmazonS3,
    prefix: String,
    address: Hash,
}

/// Gives the store a client that talks only to the endpoint, with no redirects and no proxy.
#[derive(Debug)]
struct Direct(reqwest::Client);

impl HttpConnector for Direct {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

fn direct() -> Result<Direct> {
    let tls = rustls::ClientConfig::clone(&lanternpost_dial::tunnel::WEB);
    let client = reqwest::Client::builder()
        .tls_backend_preconfigured(tls)
        .redirect(reqwest::redirect::Policy::none())
        .no_proxy()
        .http1_only()
        .connect_timeout(Duration::from_secs(3));
    Ok(Direct(client.build()?))
}

fn read_credentials(path: &std::path::Path) -> Result<AwsCredential> {
    match Vec::from_iter(crate::files::read_text(path)?.split_whitespace())[..] {
        [id, secret] => {
            Ok(AwsCredential { key_id: id.into(), secret_key: secret.into(), token: None })
        }
        _ => bail!(
            "{} must hold an access key's id on one line, and its secret on the next",
            path.display()
        ),
    }
}

impl S3Bucket {
    /// Makes no request. Objects' names begin with a digest of the cluster's key, which outlasts a
    /// restore, so that two clusters never touch each other's.
    pub fn open(settings: &S3Settings, cluster_key: &[u8]) -> Result<Self> {
        let url = reqwest::Url::parse(settings.endpoint.trim()).ok();
        let url = url.filter(|url| ["https", "http"].contains(&url.scheme()));
        let url =
            url.context("`files.s3.endpoint` must be a URL, such as https://s3.example.com")?;
        let is_plain = |name: &String| {
            !name.is_empty()
                && name.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
        };
        ensure!(
            [&settings.bucket, &settings.region].into_iter().all(is_plain),
            "`files.s3.bucket` and `files.s3.region` must be names of letters, digits, dots and dashes"
        );
        // Without these, the library would ask the cloud's metadata address for some.
        let credentials = StaticCredentialProvider::new(read_credentials(&settings.credentials)?);
        let store = AmazonS3Builder::new()
            .with_credentials(Arc::new(credentials))
            .with_endpoint(url)
            .with_region(&settings.region)
            .with_bucket_name(&settings.bucket)
            .with_http_connector(direct()?)
            // A bucket with Object Lock takes no object without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig { max_retries: 2, ..Default::default() })
            .build()?;
        let digest = Hash::of("lanternpost 1 bucket prefix", &[cluster_key]);
        let place = [settings.endpoint.trim().as_bytes(), settings.bucket.as_bytes()];
        let address = Hash::of("lanternpost 1 bucket address", &place);
        Ok(Self { store, address, prefix: format!("lanternpost-{digest:.16}") })
    }

    fn path(&self, name: PieceName) -> Path {
        format!("{}/{}", self.prefix, name.path()).into()
    }
}

/// A 404 may also be a proxy's, or be about the bucket. Neither is a sign that a piece is lost.
fn unless_absent<T>(result: object_store::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error @ Error::NotFound { .. }) if error.to_string().contains("NoSuchKey") => Ok(None),
        result => result.map(Some).map_err(io::Error::other),
    }
}

impl Bucket for S3Bucket {
    fn address(&self) -> Hash {
        self.address
    }

    fn put(&self, name: PieceName, bytes: Bytes) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            self.store.put(&self.path(name), bytes.into()).await.map(drop).map_err(io::Error::other)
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
                // The answer to a HEAD has no body that could say what is missing.
                Err(Error::NotFound { .. }) => Ok(self.get(name).await?.is_some()),
                found => found.map(|_| true).map_err(io::Error::other),
            }
        })
    }

    fn delete(&self, name: PieceName) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { unless_absent(self.store.delete(&self.path(name)).await).map(drop) })
    }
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
    async fn a_store_that_demands_a_checksum_takes_a_piece() {
        let locked = store(|head| (if head.contains("x-amz-checksum-") { 200 } else { 400 }, ""));
        locked.put(NAME, Bytes::new()).await.unwrap();
    }
}
