//! Pieces in an S3 bucket, one object each, at their [paths](PieceName::path).

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use lanternpost_files::{Bucket, PieceName};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential};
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
}

pub(crate) struct S3Bucket {
    store: AmazonS3,
    prefix: String,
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
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig { max_retries: 2, ..Default::default() })
            .build()?;
        let digest = lanternpost_crypto::Hash::of("lanternpost 1 bucket prefix", &[cluster_key]);
        Ok(Self { store, prefix: format!("lanternpost-{digest:.16}") })
    }

    fn path(&self, name: PieceName) -> Path {
        format!("{}/{}", self.prefix, name.path()).into()
    }
}

/// A bucket that is missing is a mistake in the settings, and no sign that a piece is lost.
fn unless_absent<T>(result: object_store::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error @ Error::NotFound { .. }) if !error.to_string().contains("NoSuchBucket") => {
            Ok(None)
        }
        result => result.map(Some).map_err(io::Error::other),
    }
}

impl Bucket for S3Bucket {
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
        Box::pin(
            async move { Ok(unless_absent(self.store.head(&self.path(name)).await)?.is_some()) },
        )
    }

    fn delete(&self, name: PieceName) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move { unless_absent(self.store.delete(&self.path(name)).await).map(drop) })
    }
}
