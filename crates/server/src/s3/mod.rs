//! Reaching an S3 bucket. Nothing is taken from the environment.

mod connector;
pub(crate) mod listing;
pub(crate) mod progress;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_crypto::Hash;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential, Checksum};
use object_store::{Error, RetryConfig, StaticCredentialProvider};
use serde::{Deserialize, Serialize};

/// Where a bucket is, and the key to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// The store's URL, without the bucket.
    pub endpoint: String,
    /// The region that requests are signed for.
    pub region: String,
    /// The bucket's name.
    pub bucket: String,
    /// What requests are signed with.
    pub key: AccessKey,
}

/// An access key's id and secret.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKey {
    id: String,
    secret: String,
}

impl std::fmt::Debug for AccessKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("AccessKey").finish_non_exhaustive()
    }
}

impl AccessKey {
    /// Reads a file that holds the id, and then the secret.
    pub fn read(path: &Path) -> Result<Self> {
        match Vec::from_iter(crate::files::read_text(path)?.split_whitespace())[..] {
            [id, secret] => Ok(Self { id: id.into(), secret: secret.into() }),
            _ => bail!(
                "{} must hold an access key's id on one line, and its secret on the next",
                path.display()
            ),
        }
    }
}

impl Access {
    /// The bucket at `url`, which is the store's URL and then the bucket's name.
    pub fn at(url: &str, region: &str, key: AccessKey) -> Result<Self> {
        let parts = url.trim().trim_end_matches('/').rsplit_once('/');
        let (endpoint, bucket) = parts
            .filter(|(endpoint, _)| endpoint.contains("://") && !endpoint.contains(['@', '#', '?']))
            .context("write a bucket as https://HOST/BUCKET")?;
        let access =
            Self { endpoint: endpoint.into(), region: region.into(), bucket: bucket.into(), key };
        access.client().map(|_| access)
    }

    /// The inverse of [`Access::at`].
    pub fn url(&self) -> String {
        format!("{}/{}", self.endpoint, self.bucket)
    }

    /// Makes no request.
    pub(crate) fn client(&self) -> Result<AmazonS3> {
        let url = reqwest::Url::parse(self.endpoint.trim()).ok();
        let url = url.filter(|url| ["https", "http"].contains(&url.scheme()));
        let url = url.context("the endpoint must be a URL, such as https://s3.example.com")?;
        let is_plain = |name: &String| {
            !name.is_empty()
                && name.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
        };
        ensure!(
            [&self.bucket, &self.region].into_iter().all(is_plain),
            "the bucket and the region must be names of letters, digits, dots and dashes"
        );
        let AccessKey { id: key_id, secret: secret_key } = self.key.clone();
        // Without these, the library would ask the cloud's metadata address for some.
        let key = StaticCredentialProvider::new(AwsCredential { key_id, secret_key, token: None });
        let builder = AmazonS3Builder::new()
            .with_credentials(Arc::new(key))
            .with_endpoint(url)
            .with_region(&self.region)
            .with_bucket_name(&self.bucket)
            .with_http_connector(connector::Direct::new()?)
            // A bucket with Object Lock takes no object without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig { max_retries: 2, ..Default::default() });
        Ok(builder.build()?)
    }
}

/// How the names of a cluster's objects begin. It is a digest of the cluster's key, which outlasts a
/// restore, so that two clusters never touch each other's.
pub(crate) fn cluster_prefix(cluster_key: &[u8]) -> String {
    format!("lanternpost-{:.16}", Hash::of("lanternpost 1 bucket prefix", &[cluster_key]))
}

/// A 404 may also be a proxy's, or be about the bucket. Neither is a sign that an object is lost.
pub(crate) fn unless_absent<T>(result: object_store::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error @ Error::NotFound { .. }) if error.to_string().contains("NoSuchKey") => Ok(None),
        result => result.map(Some).map_err(io::Error::other),
    }
}
