//! `cluster ledger`: choosing where the ledger is.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use lanternpost_server::ledger::Access;
use lanternpost_server::s3::{self, AccessKey};
use serde_json::json;

use super::{say, sentence};
use crate::Operator;

/// How long a command stays for the ledger to become whole. The nodes go on with that by themselves.
pub(super) const COPYING: Duration = Duration::from_secs(60);

#[derive(Args, Debug)]
pub(super) struct Naming {
    /// A bucket, as https://HOST/BUCKET, or the folder of a follower that runs
    #[arg(value_name = "BUCKET|DIR")]
    place: String,
    /// For a bucket: a file with an access key's id on one line, and its secret on the next
    #[arg(long, value_name = "FILE")]
    credentials: Option<PathBuf>,
    /// For a bucket: the region that requests are signed for
    #[arg(long, default_value = "us-east-1", requires = "credentials")]
    region: String,
}

impl Naming {
    pub fn run(&self, operator: &Operator, json: bool) -> Result<()> {
        if self.place.contains("://") {
            let file = self.credentials.as_ref().context("a bucket needs --credentials FILE")?;
            let bucket = s3::Access::at(&self.place, &self.region, AccessKey::read(file)?)?;
            operator.keep_ledger_in(&Access::Bucket(bucket))?;
        } else {
            ensure!(self.credentials.is_none(), "write a bucket as https://HOST/BUCKET");
            operator.keep_ledger_with(Path::new(&self.place))?;
        }
        let ledger = operator.wait_for_ledger(COPYING)?;
        ensure!(!ledger.has_failed(), "{ledger}");
        let text = format!("{} Changes now wait for it.", sentence(&ledger));
        say(json, json!({"status": "done", "ledger": ledger}), text)
    }
}
