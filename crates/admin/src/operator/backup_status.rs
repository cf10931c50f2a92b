//! What `cluster status` says of the backup that follows.

use std::collections::BTreeSet;
use std::fmt;

use lanternpost_node::backup::Lag;
use lanternpost_server::control::Report;
use serde::Serialize;

/// What an operator is told until the first backup is whole.
pub(crate) const AWAITS_BACKUP: &str = "No one can sign up until the cluster has a continuous backup. \
    Start one on a machine that is no node with `lanternpost cluster backup DIR --follow`, or give \
    that command a bucket.";

/// A backup keeps up while a restore would lose no more than this.
pub(super) const KEEPS_UP_MS: u64 = 2_000;

/// The backup that follows a cluster.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BackupStatus {
    /// How it is doing.
    pub state: BackupState,
    /// The most that a restore would lose, if a running node has heard of a cut.
    pub age_ms: Option<u64>,
    /// For how many shards it has stopped.
    pub stopped_shards: usize,
    /// How many shards have stopped, since they lack entries that it has.
    pub forked_shards: usize,
    /// Whether it lacks files that are older than its cut by more than a moment, or old history.
    pub files_behind: bool,
}

/// How a following backup is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BackupState {
    /// A restore would lose 2 s at most.
    Following,
    /// It would lose more. Changes still wait for the backup.
    Behind,
    /// Changes no longer wait for it, in some shards or in all.
    Stopped,
    /// It has entries that the nodes' disks have lost.
    Forked,
}

impl BackupStatus {
    /// A node dates only the cuts that it took part in, so its age can be too high but not too low.
    pub(super) fn of<'a>(reports: impl Iterator<Item = &'a Report> + Clone) -> Option<Self> {
        let lags = reports.clone().filter_map(|report| report.backup);
        let files_behind = reports.clone().any(|report| report.backup_lacks_files);
        let forked_shards = BTreeSet::from_iter(reports.flat_map(|it| &it.status.forked)).len();
        let best =
            |lag: &Lag| (lag.age_ms.unwrap_or(u64::MAX), std::cmp::Reverse(lag.stopped_shards));
        // A single backup can find a fork on disks that know of no follower.
        let unfollowed = (forked_shards > 0).then_some(Lag { age_ms: None, stopped_shards: 0 });
        let Lag { age_ms, stopped_shards } = lags.min_by_key(best).or(unfollowed)?;
        let state = match age_ms {
            _ if forked_shards > 0 => BackupState::Forked,
            _ if stopped_shards > 0 => BackupState::Stopped,
            Some(..=KEEPS_UP_MS) if !files_behind => BackupState::Following,
            _ => BackupState::Behind,
        };
        Some(Self { state, age_ms, stopped_shards, forked_shards, files_behind })
    }

    /// Whether an operator must act.
    pub fn has_failed(&self) -> bool {
        matches!(self.state, BackupState::Stopped | BackupState::Forked)
    }
}

impl fmt::Display for BackupStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.state {
            BackupState::Following => write!(f, "the backup keeps up"),
            BackupState::Behind => write!(f, "the backup is behind"),
            BackupState::Forked => {
                return write!(
                    f,
                    "{} shards have lost entries that the backup has, and have stopped. Restore from \
                     the backup with `cluster restore`. `cluster trust-disk` would give those \
                     entries up, and without a ledger could let removed devices back in",
                    self.forked_shards
                );
            }
            BackupState::Stopped => {
                write!(f, "the backup has stopped for {} shards", self.stopped_shards)
            }
        }?;
        let Some(age_ms) = self.age_ms else {
            return write!(
                f,
                ": what a restore would lose is unknown, but `cluster verify` gives the backup's date"
            );
        };
        let files = if self.files_behind {
            ", and earlier files or old history that it has yet to copy"
        } else {
            ""
        };
        write!(f, ": a restore would lose the last {:.1} s{files}", age_ms as f64 / 1e3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_loss_is_claimed_while_the_nodes_have_heard_of_no_cut() {
        let status = BackupStatus {
            state: BackupState::Stopped,
            age_ms: None,
            stopped_shards: 8,
            forked_shards: 0,
            files_behind: true,
        };
        assert!(status.to_string().contains("is unknown"), "{status}");
    }
}
