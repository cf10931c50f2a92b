//! What a node can vouch for. Health checks, metrics and the operator's commands all ask here.
//!
//! A home *holds* a shard up to a position of its file log once it has seen each piece up to there,
//! on the disk that it has now or in the bucket. What it has not looked at, it does not hold.

use std::collections::BTreeMap;

use futures_util::future::{join, join_all};
use lanternpost_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::service::{Loss, State};
use crate::{Call, FileService, LogEnds, PieceDisk, Reply};

/// How long a node is given for the latest files. A busy one is always a little behind.
const SETTLE_MS: u64 = 200;
/// How long the disk may take to show its marks.
const MARKS_MS: u64 = 1_000;
/// How long a status waits for a glance at the lost pieces.
const GLANCE_MS: u64 = 1_000;
/// How long a peer may take over the files and the marks.
const PEER_MS: u64 = 2_000;

/// How a node's pieces stand.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStatus {
    /// The shards that it was asked about. It holds those that are not short, up to these positions.
    /// Only a [checked status](FileService::checked_status) has them.
    #[serde(default)]
    pub log_ends: Option<LogEnds>,
    /// The shards of which it should have more pieces than it does, or has yet to check.
    pub short: Vec<ShardId>,
    /// How many shards' pieces it has yet to hand over.
    pub handing_over: usize,
    /// How its disk fails, if that holds the hand-over up.
    #[serde(default)]
    pub hand_over_error: Option<String>,
    /// How many pieces it has found that no node has.
    pub lost: usize,
    /// How many the bucket lists and fails to read. They may be damaged, or only out of reach.
    #[serde(default)]
    pub unreadable: usize,
    /// Whether its disk refused the last piece, to keep its reserve.
    pub is_full: bool,
    /// Whether it keeps pieces in a bucket.
    pub has_bucket: bool,
    /// How that fails, if it does.
    #[serde(default)]
    pub bucket_error: Option<String>,
    /// Whether any shard of which it is a home has had a file.
    pub has_files: bool,
}

impl State {
    fn holds(&self, shard: ShardId, end: u64) -> bool {
        end == 0
            || self.homes.get(&shard).is_some_and(|home| {
                home.progress.is_some_and(|it| it.held >= end)
                    && home.wanted.keys().next().is_none_or(|name| name.upload >= end)
            })
    }

    fn count(&self, loss: Loss) -> usize {
        self.homes.values().flat_map(|home| home.lost.values()).filter(|it| **it == loss).count()
    }

    fn short(&self, ends: &LogEnds) -> Vec<ShardId> {
        ends.iter().filter(|(shard, end)| !self.holds(**shard, **end)).map(|it| *it.0).collect()
    }
}

impl FileService {
    /// How its pieces stood when it last looked.
    pub fn status(&self) -> FileStatus {
        let state = self.state();
        let mut ends = state.log_ends.clone();
        ends.retain(|shard, _| state.homes.contains_key(shard));
        self.status_with(state.short(&ends), &ends, &state)
    }

    /// How they stand now, if the logs of the shards that it is a home of end here.
    pub async fn checked_status(&self, ends: LogEnds) -> FileStatus {
        let (short, ()) = join(self.lacks(&ends, SETTLE_MS), self.recheck_losses()).await;
        let status = self.status_with(short, &ends, &self.state());
        FileStatus { log_ends: Some(ends), ..status }
    }

    /// Someone may have put lost pieces back, which tells no node.
    async fn recheck_losses(&self) {
        if self.state().homes.values().all(|home| home.lost.is_empty()) {
            return;
        }
        let asked = self.change(|state| {
            state.glances.0 += 1;
            state.glances.0
        });
        self.within(GLANCE_MS, self.until(|state| (state.glances.1 >= asked).then_some(()))).await;
    }

    fn status_with(&self, short: Vec<ShardId>, ends: &LogEnds, state: &State) -> FileStatus {
        FileStatus {
            log_ends: None,
            short,
            handing_over: state.strays.len(),
            hand_over_error: state
                .strays
                .keys()
                .find_map(|it| state.hand_over_errors.get(it))
                .cloned(),
            lost: state.count(Loss::Missing),
            unreadable: state.count(Loss::Unreadable),
            is_full: state.is_full,
            has_bucket: self.config.bucket.is_some(),
            bucket_error: state.bucket_health.error(),
            has_files: ends.values().any(|end| *end > 0),
        }
    }

    /// The homes of these shards that don't say that they hold them. This node may be among them.
    pub async fn homes_in_doubt(&self, ends: &LogEnds) -> Vec<NodeId> {
        let mut questions = BTreeMap::<NodeId, LogEnds>::new();
        for (&shard, &end) in ends.iter().filter(|(_, end)| **end > 0) {
            for home in self.homes(shard) {
                questions.entry(home).or_default().insert(shard, end);
            }
        }
        let ask = |(home, ends)| async move {
            let reply = self.within(PEER_MS, self.ask(home, Call::Holds(ends))).await;
            (reply != Some(Reply::Done)).then_some(home)
        };
        join_all(questions.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// The shards that it does not hold up to these positions, even after `settle_ms`.
    pub(crate) async fn lacks(&self, ends: &LogEnds, settle_ms: u64) -> Vec<ShardId> {
        if self.check_marks().await.is_none() {
            return ends.iter().filter(|(_, end)| **end > 0).map(|it| *it.0).collect();
        }
        let caught_up = |state: &mut State| state.short(ends).is_empty().then_some(());
        match self.within(settle_ms, self.until(caught_up)).await {
            Some(()) => Vec::new(),
            None => self.state().short(ends),
        }
    }

    /// Begins anew with each shard whose [mark](PieceDisk::mark) has changed. `None` if the disk
    /// does not answer.
    pub(crate) async fn check_marks(&self) -> Option<()> {
        let known = Vec::from_iter(
            self.state().homes.iter().filter_map(|(shard, home)| Some((*shard, home.mark?))),
        );
        if known.is_empty() {
            return Some(());
        }
        let compare = move |disk: &dyn PieceDisk| {
            let has_changed = |&(shard, mark): &_| disk.mark(shard).ok() != Some(mark);
            Ok(Vec::from_iter(known.into_iter().filter(has_changed)))
        };
        let changed = self.within(MARKS_MS, self.in_turn_on_disk(&self.mark_turn, compare)).await;
        for (shard, mark) in changed?.ok()? {
            self.change(|state| {
                if state.homes.get(&shard).is_some_and(|home| home.mark == Some(mark)) {
                    tracing::warn!("the files of shard {shard} have been emptied or replaced");
                    state.begin_stay(shard);
                }
            });
        }
        Some(())
    }
}
