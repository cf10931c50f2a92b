//! Fetches the runs of old history that reads have lacked, and keeps the latest.
//!
//! A read that waits here takes no thread. Once the bucket has let one wait in vain, reads end at once, so that
//! they hold up no device and fill no gateway's window. Their requests still go out, and a prompt answer ends that.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_backup::{Op, Reply};
use lanternpost_replica::{ObjectId, Run, RunRecords, ShardId};
use lanternpost_store::{OldHistory, old_object_name};
use quick_cache::{Weighter, unsync::Cache};

use super::Context;
use crate::Output;
use crate::ledger::{Asker, LedgerRequest, LedgerResult, LedgerTicket};
use crate::read::{HistoryRead, Recipient};

/// How long a read waits for the bucket. A gateway gives up on it after 5 s.
const PATIENCE_MS: u64 = 2_000;
/// For how long the bucket counts as silent after a request has gone unanswered.
const SILENT_MS: u64 = 10_000;
/// A read is refused while so many requests are out.
const MOST_REQUESTS: usize = 512;
/// So many objects that could not be read are remembered.
const MOST_FAILURES: usize = 64;
/// How often each is tried again, which shows when it is back.
const RETRY_MS: u64 = 5_000;
/// What a record takes in memory beyond its bytes.
const RECORD_OVERHEAD_BYTES: u64 = 40;

/// A read, and who waits for it.
pub(super) type Waiter = (Box<HistoryRead>, Recipient);

/// How a wait has ended.
pub(super) enum Verdict {
    /// The read has all that it has asked for.
    Fetched(Waiter),
    OutOfReach(Recipient),
    Busy(Recipient),
}

#[derive(Debug)]
pub(super) struct ColdReads {
    cache: Cache<Run, RunRecords, ByBytes>,
    /// Each with the time at which it is given up.
    waiting: Vec<(u64, Waiter)>,
    requests: BTreeMap<u64, Request>,
    asked: BTreeSet<Run>,
    last_ticket: u64,
    silent_until_ms: u64,
    failures: BTreeMap<(ShardId, ObjectId), FailedRun>,
    /// Why a read has failed, unless a later one has succeeded.
    pub trouble: Option<String>,
}

#[derive(Debug)]
struct Request {
    shard: ShardId,
    run: Run,
    is_repeated: bool,
    asked_ms: u64,
}

#[derive(Debug)]
struct FailedRun {
    run: Run,
    /// Whether the bucket has answered, and lacks it.
    is_damaged: bool,
    retry_ms: u64,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Run, RunRecords> for ByBytes {
    fn weight(&self, run: &Run, records: &RunRecords) -> u64 {
        u64::from(run.bytes) + records.len() as u64 * RECORD_OVERHEAD_BYTES
    }
}

impl Default for ColdReads {
    fn default() -> Self {
        Self::new(0)
    }
}

impl ColdReads {
    pub fn new(cache_bytes: usize) -> Self {
        let cache = Cache::with_weighter((cache_bytes >> 14).max(1), cache_bytes as u64, ByBytes);
        let (waiting, requests, asked, last_ticket, silent_until_ms, failures, trouble) =
            Default::default();
        Self { cache, waiting, requests, asked, last_ticket, silent_until_ms, failures, trouble }
    }

    /// The objects that reads have found missing or damaged.
    pub fn damaged(&self) -> BTreeSet<(ShardId, ObjectId)> {
        self.failures.iter().filter(|it| it.1.is_damaged).map(|it| *it.0).collect()
    }

    /// Takes a read that wants runs. It has no verdict yet if it waits.
    pub fn begin(&mut self, mut waiter: Waiter, cx: &mut Context) -> Option<Verdict> {
        let (shard, fetched) = (waiter.0.shard, &mut waiter.0.fetched);
        fetched.wanted.retain(|run| {
            self.cache.get(run).map(|records| fetched.runs.insert(*run, records.clone())).is_none()
        });
        if fetched.wanted.is_empty() {
            return Some(Verdict::Fetched(waiter));
        }
        let has_room = self.requests.len() < MOST_REQUESTS;
        for &run in fetched.wanted.iter().filter(|_| has_room) {
            if !self.asked.contains(&run) {
                self.ask(Request { shard, run, is_repeated: false, asked_ms: cx.now_ms }, cx);
            }
        }
        if cx.now_ms < self.silent_until_ms {
            return Some(Verdict::OutOfReach(waiter.1));
        } else if !has_room {
            return Some(Verdict::Busy(waiter.1));
        }
        self.waiting.push((cx.now_ms + PATIENCE_MS, waiter));
        None
    }

    /// If the replica has gone meanwhile, the read runs out of patience.
    fn ask(&mut self, request: Request, cx: &mut Context) {
        let Request { shard, run, .. } = request;
        let Some(Some(policy)) = cx.host.read(shard, |_, kv| OldHistory::load(kv).policy) else {
            self.failures.remove(&(shard, run.object));
            return;
        };
        self.last_ticket += 1;
        self.asked.insert(run);
        self.requests.insert(self.last_ticket, request);
        let (name, start) = (old_object_name(shard, &run.object), u64::from(run.offset));
        let op = Op::Read { name, start, end: start + u64::from(run.bytes) };
        let ticket = LedgerTicket { asker: Asker::OldHistory, number: self.last_ticket };
        let request = LedgerRequest { ticket, ledger: 0, place: policy.place, op };
        cx.outputs.push_back(Output::Ledger(request.into()));
    }

    pub fn answered(
        &mut self,
        ticket: u64,
        result: LedgerResult,
        cx: &mut Context,
    ) -> Vec<Verdict> {
        let Some(request @ Request { shard, run, .. }) = self.requests.remove(&ticket) else {
            return Vec::new();
        };
        self.asked.remove(&run);
        let is_wanted = |(_, (read, _)): &(u64, Waiter)| read.fetched.wanted.contains(&run);
        if result.is_err() && !request.is_repeated && self.waiting.iter().any(is_wanted) {
            self.ask(Request { is_repeated: true, ..request }, cx);
            return Vec::new();
        }
        if cx.now_ms < request.asked_ms + PATIENCE_MS {
            self.silent_until_ms = 0;
        } else if result.is_err() {
            self.silent_until_ms = cx.now_ms + SILENT_MS;
        }
        let (object, is_damaged) = ((shard, run.object), result.is_ok());
        let opened = result.and_then(|reply| {
            let records = if let Reply::Object(Some(it)) = reply { run.open(&it) } else { None };
            let name = || old_object_name(shard, &run.object);
            records.ok_or_else(|| format!("the object {} is missing or damaged", name()))
        });
        let records = match opened {
            Ok(records) => records,
            Err(cause) => {
                self.note_trouble(cause);
                if self.failures.len() < MOST_FAILURES || self.failures.contains_key(&object) {
                    let retry_ms = cx.now_ms + RETRY_MS;
                    self.failures.insert(object, FailedRun { run, is_damaged, retry_ms });
                }
                let failed = self.waiting.extract_if(.., |it| is_wanted(it));
                return failed.map(|(_, (_, it))| Verdict::OutOfReach(it)).collect();
            }
        };
        self.trouble = None;
        if self.failures.get(&object).is_some_and(|it| it.run == run) {
            self.failures.remove(&object);
        }
        self.cache.insert(run, records.clone());
        let done = self.waiting.extract_if(.., |(_, (read, _))| {
            if read.fetched.wanted.remove(&run) {
                read.fetched.runs.insert(run, records.clone());
            }
            read.fetched.wanted.is_empty()
        });
        done.map(|(_, waiter)| Verdict::Fetched(waiter)).collect()
    }

    /// Gives up on the reads that have waited for too long, and tries again what has failed.
    pub fn sweep(&mut self, cx: &mut Context) -> Vec<Verdict> {
        let now_ms = cx.now_ms;
        let due = self.failures.iter().filter(|(_, it)| it.retry_ms <= now_ms);
        for (shard, run) in Vec::from_iter(due.map(|(object, it)| (object.0, it.run))) {
            if !self.asked.contains(&run) {
                self.ask(Request { shard, run, is_repeated: true, asked_ms: now_ms }, cx);
            }
        }
        let overdue = self.waiting.extract_if(.., |(until_ms, _)| now_ms >= *until_ms);
        let verdicts = Vec::from_iter(overdue.map(|(_, (_, it))| Verdict::OutOfReach(it)));
        if !verdicts.is_empty() {
            self.silent_until_ms = now_ms + SILENT_MS;
            self.note_trouble("the bucket does not answer in time".into());
        }
        verdicts
    }

    fn note_trouble(&mut self, cause: String) {
        if self.trouble.is_none() {
            tracing::warn!("old history is out of reach: {cause}");
        }
        self.trouble = Some(cause);
    }
}
