//! What `cluster backup` and `cluster verify` print.

use std::path::Path;
use std::sync::mpsc;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use lanternpost_server::ledger::Access;
use lanternpost_server::runtime::{LAST_WAIT, StopSignals, exit_soon};
use serde_json::json;

use super::{remark, say, sentence};
use crate::{BackupEvent, BackupSummary, Operator};

/// `bucket` is the way to `dir`, if that is a URL.
pub(super) fn take(
    operator: &Operator,
    (dir, bucket): (&Path, Option<Access>),
    follow: bool,
    json: bool,
) -> Result<()> {
    let mut tell = printer(dir.display().to_string(), json);
    exit_when_signalled(follow && bucket.is_none())?;
    let BackupSummary { bytes, lost_pieces, .. } = match (bucket, follow) {
        (None, true) => return keep_following(operator, dir, tell),
        (None, false) => operator.back_up(dir, &mut tell)?,
        (Some(bucket), true) => {
            operator.back_up_continuously(&bucket, &mut tell)?;
            let text = format!(
                "{} holds the ledger and all that is saved. The nodes keep it up to date by themselves.",
                dir.display()
            );
            return say(json, json!({"event": "ready"}), text);
        }
        (Some(bucket), false) => {
            operator.add_bucket(&bucket)?;
            operator.back_up_to_bucket(dir, &mut tell)?
        }
    };
    let text = format!("Backed up {} MiB to {}.", bytes.div_ceil(1 << 20), dir.display());
    say(
        json,
        json!({"status": "done", "bytes": bytes, "lost_pieces": lost_pieces}),
        text + &losses(lost_pieces),
    )
}

fn losses(pieces: usize) -> String {
    match pieces {
        0 => String::new(),
        _ => format!(" It lacks {pieces} pieces of files, which the cluster had lost."),
    }
}

/// A container's first process ignores the signals that it does not handle. The folder survives the
/// end of its writer at any step.
fn exit_when_signalled(follow: bool) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let listen = if follow { StopSignals::listen_as_service } else { StopSignals::listen };
    let mut signals = runtime.block_on(async { listen() })?;
    std::thread::Builder::new().spawn(move || {
        runtime.block_on(signals.next());
        std::process::exit(i32::from(!follow))
    })?;
    Ok(())
}

/// Prints on a thread of its own, so that output which is blocked or closed does not stop the backup.
fn keep_following(
    operator: &Operator,
    dir: &Path,
    mut tell: impl FnMut(BackupEvent) -> Result<()> + Send + 'static,
) -> Result<()> {
    let ((events, waiting), (done, printed)) = (mpsc::channel(), mpsc::channel());
    std::thread::Builder::new().spawn(move || {
        waiting.into_iter().for_each(|event| drop(tell(event)));
        done.send(())
    })?;
    let result = operator.follow(dir, &mut move |event| Ok(events.send(event)?));
    printed.recv_timeout(LAST_WAIT).ok();
    exit_soon();
    result
}

pub(super) fn printer(place: String, json: bool) -> impl FnMut(BackupEvent) -> Result<()> {
    let mut tenths = 0;
    move |event| match event {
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
        BackupEvent::Ledger(state) => {
            if !json {
                remark(sentence(&state));
            }
            Ok(())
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
    }
}

/// Prints what was found in a backup that has been verified.
pub(super) fn describe(dir: &Path, summary: &BackupSummary, json: bool) -> Result<()> {
    let now_s = UNIX_EPOCH.elapsed()?.as_secs();
    let BackupSummary {
        bytes,
        taken_at_s,
        may_be_later,
        era,
        entries,
        shards_behind,
        files_behind_s,
        lost_pieces,
        unreadable_pieces,
        uncopied_pieces,
        pieces_left_out,
    } = summary.clone();
    let (mib, age_s) = (bytes.div_ceil(1 << 20), now_s.saturating_sub(taken_at_s));
    let verdict = match (pieces_left_out, unreadable_pieces) {
        _ if uncopied_pieces > 0 => {
            format!("is sound, but had yet to copy {uncopied_pieces} pieces of its messages' files")
        }
        (0, 0) => "is whole".into(),
        (0, _) => format!(
            "is sound, but lacks {unreadable_pieces} pieces of files, which the bucket failed to read"
        ),
        _ => format!(
            "is sound, but leaves out {pieces_left_out} pieces of files, which only the bucket has"
        ),
    };
    let age = match (taken_at_s, may_be_later) {
        (0, _) => "of unknown age".into(),
        (_, false) => format!("as of {age_s} s ago"),
        (_, true) => format!(
            "as of {age_s} s ago, when its oldest shard was last written. Whether that has been idle since is unknown"
        ),
    };
    let mut text = format!("{} {verdict}: {mib} MiB, {age}.", dir.display());
    text += &format!(" It covers {entries} log entries. Its era is {era}.");
    if !shards_behind.is_empty() {
        text += &match may_be_later {
            true => format!(" Shards {shards_behind:?} are older than the others."),
            false => format!(" Shards {shards_behind:?} had no leader then, and may be older."),
        };
    }
    if let Some(behind_s) = files_behind_s {
        text += &format!(" Files of its last {} s may be missing.", behind_s + 1);
    }
    text += &losses(lost_pieces);
    let line = json!({
        "status": "done", "bytes": bytes, "taken_at_s": taken_at_s, "entries": entries,
        "shards_behind": shards_behind, "files_behind_s": files_behind_s,
        "lost_pieces": lost_pieces, "pieces_left_out": pieces_left_out, "era": era,
        "unreadable_pieces": unreadable_pieces, "uncopied_pieces": uncopied_pieces
    });
    say(json, line, text)
}
