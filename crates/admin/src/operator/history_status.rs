//! What `cluster status` says of old history.

use std::collections::BTreeMap;
use std::fmt;

use lanternpost_server::control::Report;
use lanternpost_store::{HistoryPolicy, Holdup, old_object_name};
use serde::Serialize;

/// The wait of history while it changes buckets, which never ends.
pub(super) const PAUSED_MS: u64 = 1 << 50;

/// The history that is in a bucket, or on its way there.
#[derive(Clone, Debug, Serialize)]
pub struct OldHistoryStatus {
    /// The bucket.
    pub place: String,
    /// How it is doing.
    pub state: OldHistoryState,
    /// Whether the nodes back up to another bucket, which may lack what has left the disks.
    pub is_left_behind: bool,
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
    /// Some stays, since no follower that runs has it.
    NotCopied,
    /// All further history stays, since the nodes don't back up to that bucket.
    NotBackedUp,
    /// All further history stays, since a change of buckets has not ended.
    Paused,
    /// A node has failed to read some of it, and still does.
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
        let damaged = reports.clone().find_map(|it| it.old_history.damaged.first());
        let cause = damaged.map(|(shard, id)| {
            let name = old_object_name(*shard, id);
            format!("the object {name} is missing or damaged; run a follower, or `cluster mend`")
        });
        let cause = cause.or_else(|| reports.clone().find_map(|it| it.old_history.trouble.clone()));
        let is_durable = policies.clone().any(|it| it.is_durable);
        let state = if cause.is_some() {
            OldHistoryState::OutOfReach
        } else if policies.clone().any(|it| it.wait_ms == PAUSED_MS) {
            OldHistoryState::Paused
        } else if choice.is_none_or(|it| it.backup().is_none() || it.place != place) {
            OldHistoryState::NotBackedUp
        } else if all.values().any(|it| it.holdup == Some(Holdup::NotCopied)) {
            OldHistoryState::NotCopied
        } else {
            OldHistoryState::Moving
        };
        Some(Self {
            state,
            is_left_behind: choice.filter(|it| it.backup().is_some()).is_some_and(|choice| {
                let elsewhere = |it: &HistoryPolicy| it.place != choice.place;
                all.values().any(|it| it.moved_bytes > 0 && it.state.policy.iter().any(elsewhere))
            }),
            is_durable,
            keep_ms,
            moved_bytes: all.values().map(|it| it.moved_bytes).sum(),
            waiting_bytes: all.values().map(|it| it.state.waiting_bytes).sum(),
            unknown_shards: shards.saturating_sub(policies.filter(|it| it.place == place).count()),
            place,
            cause,
        })
    }

    /// Whether an operator must act, unless `cluster history` is still running.
    pub fn has_failed(&self) -> bool {
        self.cause.is_some() || self.is_left_behind || self.state == OldHistoryState::Paused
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
                "{waiting} MiB stay until a follower that runs has them; start a follower, or \
                 declare the store durable with `cluster history --durable`"
            ),
            OldHistoryState::NotBackedUp => write!(
                f,
                "the rest stays, since the nodes don't back up there; run `cluster history BUCKET`"
            ),
            OldHistoryState::Paused => write!(
                f,
                "the rest stays until a change of buckets has ended; if `cluster history BUCKET` is no \
                 longer running, repeat it"
            ),
            OldHistoryState::OutOfReach => {
                write!(f, "some is out of reach ({})", self.cause.as_deref().unwrap_or_default())
            }
        }?;
        if self.is_left_behind && self.state != OldHistoryState::Paused {
            write!(f, ". The nodes' backup is in another bucket, and may lack that history")?;
        }
        match self.unknown_shards {
            0 => Ok(()),
            count => write!(f, ". That leaves out {count} shards"),
        }
    }
}
