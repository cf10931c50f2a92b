//! Having old history move to a bucket, and what `cluster status` says of that.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};
use lanternpost_bucket::Cut;
use lanternpost_node::Inquiry;
use lanternpost_server::control::Report;
use lanternpost_server::ledger::{Access, Place};
use lanternpost_store::{HistoryPolicy, HistoryStep, Holdup};
use serde::Serialize;

use super::{BackupEvent, ClusterStatus, Operator};

/// The history that is in a bucket, or on its way there.
#[derive(Clone, Debug, Serialize)]
pub struct OldHistoryStatus {
    /// The bucket.
    pub place: String,
    /// How it is doing.
    pub state: OldHistoryState,
    /// Whether the operator has declared that store durable.
    pub is_durable: bool,
    /// For how long the disks keep what the bucket has.
    pub keep_ms: u64,
    /// What has left the disks, counting each byte once.
    pub moved_bytes: u64,
    /// What the bucket has, and the disks still have too.
    pub waiting_bytes: u64,
    /// How many shards have no leader that could say, or have not been told.
    pub unknown_shards: usize,
    /// Why some of it could not be read.
    pub cause: Option<String>,
}

/// See [`OldHistoryStatus`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum OldHistoryState {
    /// History leaves the disks as its wait ends.
    Moving,
    /// Some stays, since no backup in another store has it.
    NotCopied,
    /// All further history stays, since the nodes don't back up to that bucket.
    NotBackedUp,
    /// A node's last read of it has failed.
    OutOfReach,
}

impl OldHistoryStatus {
    pub(super) fn of<'a>(
        shards: usize,
        reports: impl Iterator<Item = &'a Report> + Clone,
    ) -> Option<Self> {
        let all = BTreeMap::from_iter(reports.clone().flat_map(|it| &it.old_history.shards));
        let policies = all.values().filter_map(|it| it.state.policy.as_ref());
        let HistoryPolicy { place, wait_ms: keep_ms, .. } = policies.clone().next()?.clone();
        let choice = reports.clone().filter_map(|it| it.ledger.choice.as_ref()).max();
        let cause = reports.clone().find_map(|it| it.old_history.trouble.clone());
        let is_followed = reports.clone().any(|it| it.followers.iter().any(|it| it.1));
        let is_durable = policies.clone().any(|it| it.is_durable);
        let state = if cause.is_some() {
            OldHistoryState::OutOfReach
        } else if choice.is_none_or(|it| it.backup().is_none() || it.place != place) {
            OldHistoryState::NotBackedUp
        } else if all.values().any(|it| {
            it.holdup == Some(Holdup::NotCopied)
                || !is_durable && !is_followed && it.state.waiting_bytes > 0
        }) {
            OldHistoryState::NotCopied
        } else {
            OldHistoryState::Moving
        };
        Some(Self {
            state,
            is_durable,
            keep_ms,
            moved_bytes: all.values().map(|it| it.moved_bytes).sum(),
            waiting_bytes: all.values().map(|it| it.state.waiting_bytes).sum(),
            unknown_shards: shards.saturating_sub(policies.filter(|it| it.place == place).count()),
            place,
            cause,
        })
    }
}

impl fmt::Display for OldHistoryStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [moved, waiting] =
            [self.moved_bytes, self.waiting_bytes].map(|it| it.div_ceil(1 << 20));
        write!(f, "old history in {:?}: {moved} MiB have left the disks, and ", self.place)?;
        match self.state {
            OldHistoryState::Moving => write!(f, "{waiting} MiB wait for their time"),
            OldHistoryState::NotCopied => write!(
                f,
                "{waiting} MiB stay until a backup in another store has them; start a follower, or \
                 declare the store durable with `cluster history --durable`"
            ),
            OldHistoryState::NotBackedUp => write!(
                f,
                "the rest stays, since the nodes don't back up there; run `cluster history BUCKET`"
            ),
            OldHistoryState::OutOfReach => {
                write!(f, "some is out of reach ({})", self.cause.as_deref().unwrap_or_default())
            }
        }?;
        match self.unknown_shards {
            0 => Ok(()),
            count => write!(f, ". That leaves out {count} shards"),
        }
    }
}

impl ClusterStatus {
    /// Another bucket than `place` in which some shard has its old history.
    fn old_history_elsewhere(&self, place: &str) -> Option<String> {
        let reports = self.nodes.iter().flat_map(|it| &it.report);
        let shards = reports.flat_map(|it| it.old_history.shards.values());
        shards.filter_map(|it| Some(it.state.policy.clone()?.place)).find(|it| it != place)
    }
}

impl Operator {
    /// Has the nodes keep the ledger, a backup and old history where `access` leads. Old history that is
    /// in another bucket is copied from there, unless this one has it already.
    pub fn keep_history_in(
        &self,
        access: &Access,
        (is_durable, wait_ms): (bool, u64),
        tell: &mut dyn FnMut(BackupEvent) -> Result<()>,
    ) -> Result<ClusterStatus> {
        let place = access.place().text();
        self.name_ledger_in(access)?;
        self.back_up_beside_ledger(access)?;
        self.await_bucket_backup(tell)?;
        let status = self.status()?;
        ensure!(status.unavailable == 0, "every shard must serve ({})", status.progress());
        if let Some(old) = status.old_history_elsewhere(&place) {
            let from = Access::load(&self.dir, &Place::parse(&old))?;
            let from = self.open_ledger(&from.with_context(|| format!("{old} needs a key"))?)?;
            let to = self.open_ledger(access)?;
            let copied = Cut::latest(&to).and_then(|cut| cut.gather_old_history(&from, &to));
            copied
                .with_context(|| format!("old history stays in {old}; repeat this to move it"))?;
        }
        let step = HistoryStep::Policy(HistoryPolicy { place, is_durable, wait_ms });
        let steps = (0..status.shards as u16).map(|shard| Inquiry::OldHistory(shard, step.clone()));
        self.desk()?.ask_all(steps)?.into_iter().try_for_each(|it| it.map(drop))?;
        self.status()
    }

    /// Fails if the ledger, and with it the backup, would leave old history behind for `place`.
    pub(super) fn ensure_history_stays(&self, place: &str) -> Result<()> {
        // A key is to be kept even if no node answers.
        let Ok(status) = self.status() else { return Ok(()) };
        let live = status.ledger.live().map(|it| it.text());
        let left = status.old_history_elsewhere(place).filter(|it| Some(it) == live.as_ref());
        ensure!(
            left.is_none(),
            "nothing was changed, since old history lives beside the ledger in {}. To move both to \
             another bucket, run `cluster history BUCKET`",
            left.unwrap_or_default()
        );
        Ok(())
    }
}
