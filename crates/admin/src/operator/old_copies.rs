//! Old history in a second store: copying it there, and putting back what the bucket has lost.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_bucket::{Objects, old};
use lanternpost_node::{Inquiry, ShardOldHistory};
use lanternpost_replica::ShardId;
use lanternpost_server::control::{Order, Reply};
use lanternpost_server::ledger::{Access, Place, Store};
use lanternpost_store::{COPIER_VERSION, HistoryStep, Holdup, OldHistory, OldSegment};

use super::{ClusterStatus, Line, NodeStatus, ORDER_TIMEOUT, OldHistoryState, Operator};
use crate::BackupPlace;
use crate::ledger_store::LedgerStore;

/// How long a follower rests between two passes, while something waits for it and otherwise.
const REST: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(15));
/// How many segments a follower reads again in each pass.
const SCRUBBED_SEGMENTS: usize = 64;
/// How long the nodes may take to see that an object is back.
const MENDING: Duration = Duration::from_secs(120);

/// Takes some of a shard's dropped segments, and the bucket that they are in.
type Visit<'a> = dyn FnMut(ShardId, &str, &[OldSegment]) -> Result<()> + 'a;

/// Copies the segments that the shards name to a backup's folder.
pub(super) struct OldCopier {
    folder: LedgerStore,
    /// The follower's run. A single backup may be deleted unnoticed, so no shard is told of its copies.
    run: Option<u64>,
    shards: BTreeMap<ShardId, Progress>,
    /// The shard and the number of the next segment that a follower reads again.
    scrubbed: (ShardId, u64),
}

#[derive(Default)]
struct Progress {
    /// The shard's state at the last whole pass.
    seen: OldHistory,
    /// The folder has this dropped segment, and all before it.
    last: Option<(u64, OldSegment)>,
}

/// How a follower's last pass has ended. `None` during the first.
#[derive(Clone, Default)]
pub(super) struct OldCopies(Arc<Mutex<Option<Result<(), String>>>>);

impl OldCopies {
    /// Copies on a thread of its own, until this is dropped. There may be nothing to do as of `status`.
    pub fn start(operator: Operator, dir: &Path, run: u64, status: &ClusterStatus) -> Self {
        let (mut copier, mut has_any) = (None, status.old_history.is_some());
        let copies = Self(Arc::new(Mutex::new((!has_any).then_some(Ok(())))));
        let (outcome, dir) = (Arc::downgrade(&copies.0), dir.to_owned());
        std::thread::spawn(move || {
            while outcome.strong_count() > 0 {
                let mut is_awaited = has_any;
                // A cluster that does not answer is for the follower itself to report.
                if let Ok(status) = operator.status() {
                    has_any |= status.old_history.is_some();
                    let mut pass = || {
                        let own =
                            copier.take().map_or_else(|| OldCopier::new(&dir, Some(run)), Ok)?;
                        copier.insert(own).pass(&operator, &status)
                    };
                    let result = if has_any { pass() } else { Ok(()) };
                    is_awaited = result.is_err() || awaits_a_follower(&status);
                    if let Some(outcome) = outcome.upgrade() {
                        *outcome.lock().unwrap_or_else(PoisonError::into_inner) =
                            Some(result.map_err(|it| format!("{it:#}")));
                    }
                }
                std::thread::sleep(if is_awaited { REST.0 } else { REST.1 });
            }
        });
        copies
    }

    pub fn is_whole(&self) -> bool {
        self.outcome() == Some(Ok(()))
    }

    pub fn trouble(&self) -> Option<String> {
        self.outcome()?.err().map(|why| format!("it lacks old history ({why})"))
    }

    fn outcome(&self) -> Option<Result<(), String>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

impl OldCopier {
    pub fn new(dir: &Path, run: Option<u64>) -> Result<Self> {
        let folder = LedgerStore::new(Store::in_folder(dir)?)?;
        Ok(Self { folder, run, shards: BTreeMap::new(), scrubbed: (0, 0) })
    }

    /// Does all that it can, and fails unless the folder then has every segment that has been dropped.
    pub fn pass(&mut self, operator: &Operator, status: &ClusterStatus) -> Result<()> {
        let Some(summary) = &status.old_history else { return Ok(()) };
        let bucket = operator.open_history(&summary.place)?;
        let mut outcome = Ok(());
        for node in &status.nodes {
            let mut line = None;
            for (shard, now) in node.report.iter().flat_map(|it| &it.old_history.shards) {
                let ShardOldHistory { state, holdup, .. } = now;
                let seen = &self.shards.entry(*shard).or_default().seen;
                let is_awaited = *holdup == Some(Holdup::NotCopied);
                // Another follower's word is left alone while it counts.
                let run = self.run.filter(|_| status.active_version >= Some(COPIER_VERSION));
                let word = |it: &OldSegment| {
                    run.filter(|own| it.copier.is_none_or(|other| is_awaited && other != *own))
                };
                if seen != state || is_awaited {
                    let mut copy = || {
                        let call = || operator.call(&node.info.addr, ORDER_TIMEOUT);
                        let own = line.take().map_or_else(call, Ok)?;
                        self.copy_shard(*shard, line.insert(own), &bucket, word)
                    };
                    outcome = outcome.and(copy());
                }
            }
        }
        // Status goes on saying what can't be put back.
        if self.run.is_some() {
            operator.put_back(status, &self.folder, &bucket);
            outcome = outcome.and_then(|()| self.scrub(operator, status, &bucket));
        }
        let unseen =
            status.shards - self.shards.values().filter(|it| it.seen.policy.is_some()).count();
        outcome?;
        ensure!(unseen == 0, "{unseen} shards have no leader, or have missed `cluster history`");
        Ok(())
    }

    /// Reads a few of the folder's segments, and copies those again that are damaged. It stays at one that
    /// it can't mend.
    fn scrub(
        &mut self,
        operator: &Operator,
        status: &ClusterStatus,
        bucket: &dyn Objects,
    ) -> Result<()> {
        let mut room = SCRUBBED_SEGMENTS;
        for _ in 0..status.shards {
            let (shard, first) = self.scrubbed;
            let leads = |it: &&NodeStatus| {
                it.report.iter().any(|it| it.old_history.shards.contains_key(&shard))
            };
            // If it has no leader, or that has just changed, the next pass tries again.
            let Some(leader) = status.nodes.iter().find(leads).filter(|_| room > 0) else { break };
            let line = operator.call(&leader.info.addr, ORDER_TIMEOUT);
            let Ok((state, mut segments)) = line.and_then(|mut it| page(&mut it, shard, first))
            else {
                break;
            };
            segments.truncate(room.min(state.dropped.saturating_sub(first) as usize));
            old::mend(shard, &segments, bucket, &self.folder)?;
            room -= segments.len().max(1);
            self.scrubbed = match first + segments.len() as u64 {
                next if next < state.dropped => (shard, next),
                _ => ((shard + 1) % status.shards as ShardId, 0),
            };
        }
        Ok(())
    }

    /// `word` gives the run in whose name the shard is told that the folder has a segment, if it is to be.
    fn copy_shard(
        &mut self,
        shard: ShardId,
        line: &mut Line,
        bucket: &dyn Objects,
        word: impl Fn(&OldSegment) -> Option<u64>,
    ) -> Result<()> {
        let Self { folder, shards, .. } = self;
        let progress = shards.entry(shard).or_default();
        // After a loss, the shard may have given the same numbers to other segments.
        if let Some((number, last)) = progress.last
            && page(line, shard, number)?.1.first().is_none_or(|it| it.id != last.id)
        {
            progress.last = None;
        }
        let (mut first, mut outcome) = (progress.last.map_or(0, |it| it.0 + 1), Ok(()));
        loop {
            let (state, segments) = page(line, shard, first)?;
            if segments.is_empty() {
                return outcome.map(|()| progress.seen = state);
            }
            let count = (state.dropped.saturating_sub(first) as usize).min(segments.len());
            let (dropped, waiting) = segments.split_at(count);
            outcome = outcome.and(old::copy(shard, dropped, bucket, folder).map_err(Into::into));
            if let Some(last) = dropped.last().filter(|_| outcome.is_ok()) {
                progress.last = Some((first + count as u64 - 1, *last));
            }
            // The disks still have these, and the shard stores again any that the bucket has lost.
            old::copy(shard, waiting, bucket, folder).ok();
            let steps = (first + count as u64..).zip(waiting).filter_map(|(number, it)| {
                let run = word(it).filter(|_| old::mend(shard, &[*it], bucket, folder).is_ok())?;
                Some(HistoryStep::CopiedBy(number, it.id, run))
            });
            let words = Vec::from_iter(steps.map(|step| Inquiry::OldHistory(shard, step)));
            if !words.is_empty() {
                line.ask(&Order::Inquire(words))?;
            }
            first += segments.len() as u64;
        }
    }
}

fn awaits_a_follower(status: &ClusterStatus) -> bool {
    status.old_history.iter().any(|it| it.state == OldHistoryState::NotCopied)
        || status.bucket_backup.iter().any(|it| it.lost_objects > 0)
}

fn page(line: &mut Line, shard: ShardId, first: u64) -> Result<(OldHistory, Vec<OldSegment>)> {
    match line.ask(&Order::OldSegments(shard, first))? {
        Reply::OldSegments(state, segments) => Ok((state, segments)),
        _ => bail!("the node's answer does not fit the question"),
    }
}

impl Operator {
    /// Puts back, from `backup`, the objects of old history that the bucket lacks or has damaged. It begins
    /// with those that the nodes have found, and then reads all. Returns how many there were.
    pub fn mend_history(&self, backup: &BackupPlace) -> Result<usize> {
        let (objects, status) = (backup.objects()?, self.status_between_hand_overs()?);
        let summary =
            status.old_history.as_ref().context("the cluster keeps no history in a bucket")?;
        ensure!(
            summary.unknown_shards == 0,
            "{} shards have no leader, or have missed `cluster history`",
            summary.unknown_shards
        );
        let bucket = self.open_history(&summary.place)?;
        // What this can't put back fails again below.
        let mut count = self.put_back(&status, &*objects, &bucket);
        self.for_dropped(&status, &|_| true, &mut |shard, _, segments| {
            count += old::mend(shard, segments, &*objects, &bucket)?;
            Ok(())
        })
        .with_context(|| format!("can't mend it all from {backup}"))?;
        self.wait(MENDING, |status| {
            let lost = status.bucket_backup.as_ref().map_or(0, |it| it.lost_objects);
            let lost = lost.max(status.damaged_history().len());
            (lost > 0).then(|| format!("{lost} objects are still taken for lost"))
        })?;
        Ok(count)
    }

    /// Gives `bucket` what it can of what the scrub and reads have found it to lack. Returns how much that was.
    fn put_back(
        &self,
        status: &ClusterStatus,
        backup: &dyn Objects,
        bucket: &dyn Objects,
    ) -> usize {
        let mend = |shard, it: &OldSegment| old::mend(shard, &[*it], backup, bucket).unwrap_or(0);
        let reports = status.nodes.iter().flat_map(|it| &it.report);
        let wanted = reports.flat_map(|it| &it.bucket_backup.upkeep.wanted);
        let mut count: usize = wanted.map(|(shard, segment)| mend(*shard, segment)).sum();
        let damaged = status.damaged_history();
        let is_affected = |shard| damaged.iter().any(|it| it.0 == shard);
        self.for_dropped(status, &is_affected, &mut |shard, _, segments| {
            let found = segments.iter().filter(|it| damaged.contains(&(shard, it.id)));
            count += found.map(|it| mend(shard, it)).sum::<usize>();
            Ok(())
        })
        .ok();
        count
    }

    /// Gives the bucket at `place` the old history that has left the disks for another.
    pub(super) fn gather_history(&self, status: &ClusterStatus, place: &str) -> Result<()> {
        let to = self.open_history(place)?;
        self.for_dropped(status, &|_| true, &mut |shard, from, segments| {
            if from == place {
                return Ok(());
            }
            old::copy(shard, segments, &self.open_history(from)?, &to).with_context(|| {
                format!(
                    "old history stays in {from}; repeat this to move it. If that bucket is lost, \
                     first run `cluster copy-backup FOLDER {place}` on a follower's folder"
                )
            })
        })
    }

    /// Shows `visit` the dropped segments of the chosen shards that have a leader, and their bucket. It goes on
    /// after a failure, and returns the first.
    fn for_dropped(
        &self,
        status: &ClusterStatus,
        is_chosen: &dyn Fn(ShardId) -> bool,
        visit: &mut Visit<'_>,
    ) -> Result<()> {
        let mut outcome = Ok(());
        for node in &status.nodes {
            let shards = node.report.iter().flat_map(|it| it.old_history.shards.keys().copied());
            for shard in shards.filter(|it| is_chosen(*it)) {
                let mut first = 0;
                loop {
                    // A visit can take longer than a line stays open.
                    let mut line = self.call(&node.info.addr, ORDER_TIMEOUT)?;
                    let (state, mut segments) = page(&mut line, shard, first)?;
                    segments.truncate(state.dropped.saturating_sub(first) as usize);
                    let Some(policy) = state.policy.filter(|_| !segments.is_empty()) else { break };
                    outcome = outcome.and(visit(shard, &policy.place, &segments));
                    first += segments.len() as u64;
                }
            }
        }
        outcome
    }

    fn open_history(&self, place: &str) -> Result<LedgerStore> {
        let access = Access::load(&self.dir, &Place::parse(place))?;
        self.open_ledger(&access.with_context(|| {
            format!("the operator's folder has no key to {place}; copy that folder here again")
        })?)
    }
}
