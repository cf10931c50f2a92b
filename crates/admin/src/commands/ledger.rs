//! `cluster ledger`: choosing where the ledger is.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use lanternpost_server::ledger::{Access, Place};
use lanternpost_server::s3::{self, AccessKey};
use serde_json::json;

use super::{say, sentence};
use crate::backup_place::{bucket_url, ensure_no_secret};
use crate::{BackupPlace, LedgerHint, Operator};

/// How long a command stays for the ledger to become whole. The nodes go on with that by themselves.
pub(super) const COPYING: Duration = Duration::from_secs(60);

#[derive(Args, Debug)]
pub(super) struct Naming {
    /// A bucket, as https://HOST/BUCKET, or the folder of a follower that runs
    #[arg(value_name = "BUCKET|DIR")]
    place: PathBuf,
    #[command(flatten)]
    key: BucketKey,
}

/// How a command is given the key to a bucket. The operator's folder keeps it for later ones.
#[derive(Args, Debug)]
pub(super) struct BucketKey {
    /// For a bucket: a file with an access key's id on one line, and its secret on the next
    #[arg(long, value_name = "FILE")]
    credentials: Option<PathBuf>,
    /// For a bucket: the region that requests are signed for
    #[arg(long, default_value = "us-east-1", requires = "credentials")]
    region: String,
}

impl BucketKey {
    /// The way to `place` with the key that was given, if one was.
    fn given(&self, place: &Path) -> Result<Option<Access>> {
        ensure_no_secret(place)?;
        let Some(file) = &self.credentials else { return Ok(None) };
        let url = bucket_url(place).context("write a bucket as https://HOST/BUCKET")?;
        Ok(Some(Access::Bucket(s3::Access::at(url, &self.region, AccessKey::read(file)?)?)))
    }

    /// The backup at `place`. The key is for the ledger's bucket if that is named, or if `place` is a folder.
    pub fn find_to_restore(
        &self,
        place: &Path,
        operator_dir: &Path,
        ledger: &mut LedgerHint,
    ) -> Result<BackupPlace> {
        ledger.url.iter().try_for_each(|url| ensure_no_secret(Path::new(url)))?;
        let is_only_one =
            |url| ledger.url.as_deref().is_none_or(|it| bucket_url(Path::new(it)) == Some(url));
        if bucket_url(place).is_some_and(is_only_one) {
            return self.find(place, operator_dir);
        }
        let key = self.credentials.as_deref().map(AccessKey::read).transpose()?;
        ledger.key = key.map(|key| (self.region.clone(), key));
        BackupPlace::find(place, operator_dir)
    }

    /// The way to `place`, if that is a bucket.
    pub fn access(&self, place: &Path, operator_dir: &Path) -> Result<Option<Access>> {
        let kept = |url: &str| {
            let access = Access::load(operator_dir, &Place::Bucket(url.into()))?;
            access.context("a bucket needs --credentials FILE")
        };
        self.given(place)?.map(Ok).or_else(|| bucket_url(place).map(kept)).transpose()
    }

    /// The backup at `place`. The operator's folder keeps a key that was given only if it may write, since
    /// nodes get their keys from there.
    pub fn find(&self, place: &Path, operator_dir: &Path) -> Result<BackupPlace> {
        let given = self.given(place)?;
        if let Some(access) = &given {
            Operator::open(operator_dir)?.add_bucket(access).ok();
        }
        BackupPlace::reach(place, operator_dir, given)
    }
}

impl Naming {
    pub fn run(&self, operator: &Operator, operator_dir: &Path, json: bool) -> Result<()> {
        match self.key.access(&self.place, operator_dir)? {
            Some(bucket) => operator.keep_ledger_in(&bucket)?,
            None => operator.keep_ledger_with(&self.place)?,
        }
        let ledger = operator.wait_for_ledger(COPYING)?;
        ensure!(!ledger.has_failed(), "{ledger}");
        let text = format!("{} Changes now wait for it.", sentence(&ledger));
        say(json, json!({"status": "done", "ledger": ledger}), text)
    }
}
