//! What `cluster backup` and `cluster verify` print.

use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use serde_json::json;

use super::{remark, say};
use crate::{BackupEvent, BackupSummary, Operator, verify_backup};

pub(super) fn take(operator: &Operator, dir: &Path, follow: bool, json: bool) -> Result<()> {
    let (place, mut tenths) = (dir.display(), 0);
    let tell = &mut |event| match event {
        BackupEvent::Copied { shards, of } => {
            if !json && std::mem::replace(&mut tenths, shards * 10 / of) < tenths {
                remark(format!("{shards} of {of} shards"));
            }
            Ok(())
        }
        BackupEvent::Ready => {
            let text = format!("{place} holds all that is saved, and follows the cluster.");
            say(json, json!({"event": "ready"}), text)
        }
        BackupEvent::Behind(reason) => {
            let text = format!("The backup is behind: {reason}.");
            say(json, json!({"event": "behind", "reason": reason}), text)
        }
        BackupEvent::Forked { shard, kept } => {
            let text = format!(
                "Shard {shard} has lost entries, and is copied again. The backup as it was is kept \
                 in {}, until you delete that.",
                kept.display()
            );
            say(
                json,
                json!({"event": "forked", "shard": shard, "kept": kept.to_string_lossy()}),
                text,
            )
        }
        BackupEvent::CaughtUp => say(json, json!({"event": "caught_up"}), "The backup goes on."),
    };
    if follow {
        return operator.follow(dir, tell);
    }
    let BackupSummary { bytes, .. } = operator.back_up(dir, tell)?;
    let text = format!("Backed up {} MiB to {place}.", bytes.div_ceil(1 << 20));
    say(json, json!({"status": "done", "bytes": bytes}), text)
}

pub(super) fn verify(dir: &Path, json: bool) -> Result<()> {
    let now_s = UNIX_EPOCH.elapsed()?.as_secs();
    let BackupSummary { bytes, taken_at_s, shards_behind } = verify_backup(dir)?;
    let (mib, age_s) = (bytes.div_ceil(1 << 20), now_s.saturating_sub(taken_at_s));
    let mut text = format!("{} is whole: {mib} MiB, as of {age_s} s ago.", dir.display());
    if !shards_behind.is_empty() {
        text += &format!(" Shards {shards_behind:?} had no leader then, and may be older.");
    }
    let line = json!({
        "status": "done", "bytes": bytes, "taken_at_s": taken_at_s, "shards_behind": shards_behind
    });
    say(json, line, text)
}
