//! `cluster history`: having old history move to a bucket.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use serde_json::json;

use super::ledger::BucketKey;
use super::{backup, say, sentence};
use crate::Operator;

const DAY_MS: u64 = 24 * 3_600_000;

#[derive(Args, Debug)]
pub(super) struct Moving {
    /// The bucket, as https://HOST/BUCKET. The ledger and the nodes' backup go there too
    bucket: PathBuf,
    #[command(flatten)]
    key: BucketKey,
    // It spares a follower, and a second copy of all history. It is off because some S3 servers don't
    // sync, or keep one copy. Turn it on for a store that is replicated and syncs. See
    // journal/decisions/old-history.md.
    /// Declare that this store loses nothing, so that history may leave the disks before a follower has it
    #[arg(long)]
    durable: bool,
    /// For how many days the disks keep what the bucket has
    #[arg(long, value_name = "DAYS", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    keep_days: u16,
    /// For tests: a shorter wait, which a store that does not sync may not survive
    #[arg(long, hide = true, conflicts_with = "keep_days")]
    unsafe_keep_ms: Option<u64>,
}

impl Moving {
    pub fn run(&self, operator: &Operator, operator_dir: &Path, json: bool) -> Result<()> {
        let access = self.key.access(&self.bucket, operator_dir)?;
        let access = access.context("write a bucket as https://HOST/BUCKET")?;
        let keep_ms = self.unsafe_keep_ms.unwrap_or(u64::from(self.keep_days) * DAY_MS);
        let mut tell = backup::printer(self.bucket.display().to_string(), json);
        let status = operator.keep_history_in(&access, (self.durable, keep_ms), &mut tell)?;
        let old = status.old_history.context("no shard has a leader; see `cluster status`")?;
        let rule = match self.durable {
            true => "The store is declared durable, so history leaves the disks after its wait.",
            false => "History leaves the disks after its wait, once a follower has it too.",
        };
        let text = format!("{rule} {}", sentence(&old));
        say(json, json!({"status": "done", "old_history": old}), text)
    }
}
