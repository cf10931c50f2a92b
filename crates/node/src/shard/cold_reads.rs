//! Fetches the runs of old history that reads have lacked, and keeps the latest.
//!
//! A read that waits here takes no thread. Once the bucket has let one wait in vain, reads end at once, so that
//! they hold up no device and fill no gateway's window. Their requests still go out, and a prompt answer ends that.
//! What a refused read has fetched [is kept](KeptRuns) for its next attempt.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lanternpost_backup::{Op, Reply};
use lanternpost_replica::{ObjectId, Run, RunRecords, ShardId};
use lanternpost_store::{OldHistory, old_object_name};
use quick_cache::{Weighter, unsync::Cache};

use super::Context;
use super::kept_runs::KeptRuns;
use crate::Output;
use crate::ledger::{Asker, LedgerRequest, LedgerResult, LedgerTicket};
use crate::read::{HistoryRead, Recipient};

/// How long a read waits for one round of requests.
const PATIENCE_MS: u64 = 2_000;
/// How long it waits in all. A gateway gives up on it after 5 s.
const WHOLE_PATIENCE_MS: u64 = 3_500;
/// A read is hurried once it has taken this long, or so many rounds, or holds this much.
const HURRY_MS: u64 = 1_000;
const HURRY_ROUNDS: u32 = 16;
const HURRY_BYTES: u64 = 4 << 20;
/// A run is asked for again beside a request that is this old, whose connection may be dead.
const ASK_AGAIN_MS: u64 = 10_000;
/// For how long the bucket counts as silent after a request has gone unanswered.
const SILENT_MS: u64 = 10_000;
/// A read is refused while so many requests are out, or requests for too much.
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
    kept: KeptRuns,
    /// Each with the time at which its round began.
    waiting: Vec<(u64, Waiter)>,
    requests: BTreeMap<u64, Request>,
    /// When each run was last asked for, while that request is out.
    asked: BTreeMap<Run, u64>,
    asked_bytes: u64,
    most_asked_bytes: u64,
    last_ticket: u64,
    silent_until_ms: u64,
    failures: BTreeMap<(ShardId, ObjectId), FailedRun>,
    /// Why a read has failed, unless a later one has succeeded.
    pub trouble: Option<String>,
}

#[derive(Debug)]
struct Request {
    shard: ShardId,
    /// They follow each other in one object.
    runs: Vec<Run>,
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
        let (kept, asked_bytes) = Default::default();
        Self {
            cache,
            kept,
            asked_bytes,
            most_asked_bytes: crate::old_history::most_asked_bytes(cache_bytes) as u64,
            waiting,
            requests,
            asked,
            last_ticket,
            silent_until_ms,
            failures,
            trouble,
        }
    }

    /// The objects that reads have found missing or damaged.
    pub fn damaged(&self) -> BTreeSet<(ShardId, ObjectId)> {
        self.failures.iter().filter(|it| it.1.is_damaged).map(|it| *it.0).collect()
    }

    /// Takes a read that wants runs. It has no verdict yet if it waits.
    pub fn begin(&mut self, mut waiter: Waiter, cx: &mut Context) -> Option<Verdict> {
        let (HistoryRead { shard, fetched, lacked, .. }, now_ms) = (&mut *waiter.0, cx.now_ms);
        let (_, rounds) = lacked.get_or_insert((now_ms, 0));
        *rounds += 1;
        fetched.is_hurried |= *rounds >= HURRY_ROUNDS
            || bytes_of(fetched.runs.keys().chain(&fetched.wanted)) >= HURRY_BYTES;
        fetched.wanted.retain(|run| {
            let kept = self.kept.get(run);
            // An earlier attempt has run out of time.
            fetched.is_hurried |= kept.is_some();
            let found = kept.or_else(|| self.cache.get(run).cloned());
            found.map(|records| fetched.runs.insert(*run, records)).is_none()
        });
        if fetched.wanted.is_empty() {
            return Some(Verdict::Fetched(waiter));
        }
        let is_due = |run: &Run| self.asked.get(run).is_none_or(|it| now_ms >= it + ASK_AGAIN_MS);
        let due = Vec::from_iter(fetched.wanted.iter().copied().filter(is_due));
        let has_room = due.is_empty()
            || (self.requests.len() < MOST_REQUESTS && self.asked_bytes < self.most_asked_bytes);
        let follows = |a: &Run, b: &Run| (a.object, a.offset + a.bytes) == (b.object, b.offset);
        for runs in due.chunk_by(follows).filter(|_| has_room) {
            let (shard, runs) = (*shard, runs.into());
            self.ask(Request { shard, runs, is_repeated: false, asked_ms: now_ms }, cx);
        }
        if now_ms < self.silent_until_ms {
            return Some(Verdict::OutOfReach(self.give_up(waiter, now_ms)));
        } else if !has_room {
            return Some(Verdict::Busy(self.give_up(waiter, now_ms)));
        }
        self.waiting.push((now_ms, waiter));
        None
    }

    fn give_up(&mut self, (read, recipient): Waiter, now_ms: u64) -> Recipient {
        self.kept.keep(read.fetched, now_ms);
        recipient
    }

    /// Refuses the reads that `is_due` picks.
    fn refuse(&mut self, now_ms: u64, is_due: impl Fn(&HistoryRead, u64) -> bool) -> Vec<Verdict> {
        let due = Vec::from_iter(self.waiting.extract_if(.., |(ms, it)| is_due(&it.0, *ms)));
        due.into_iter().map(|(_, it)| Verdict::OutOfReach(self.give_up(it, now_ms))).collect()
    }

    /// If the replica has gone meanwhile, the read runs out of patience.
    fn ask(&mut self, request: Request, cx: &mut Context) {
        let (shard, first, bytes) = (request.shard, request.runs[0], bytes_of(&request.runs));
        let Some(Some(policy)) = cx.host.read(shard, |_, kv| OldHistory::load(kv).policy) else {
            self.failures.remove(&(shard, first.object));
            return;
        };
        self.last_ticket += 1;
        self.asked.extend(request.runs.iter().map(|run| (*run, cx.now_ms)));
        self.asked_bytes += bytes;
        self.requests.insert(self.last_ticket, request);
        let (name, start) = (old_object_name(shard, &first.object), u64::from(first.offset));
        let op = Op::Read { name, start, end: start + bytes };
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
        let Some(request) = self.requests.remove(&ticket) else { return Vec::new() };
        let (shard, runs, now_ms) = (request.shard, &request.runs, cx.now_ms);
        runs.iter().for_each(|run| _ = self.asked.remove(run));
        self.asked_bytes -= bytes_of(runs);
        let wants = |read: &HistoryRead, runs: &[Run]| {
            runs.iter().any(|run| read.fetched.wanted.contains(run))
        };
        if result.is_err()
            && !request.is_repeated
            && self.waiting.iter().any(|(_, (read, _))| wants(read, runs))
        {
            self.ask(Request { is_repeated: true, ..request }, cx);
            return Vec::new();
        }
        if now_ms < request.asked_ms + PATIENCE_MS {
            self.silent_until_ms = 0;
        } else if result.is_err() && self.trouble.is_some() {
            self.silent_until_ms = now_ms + SILENT_MS;
        }
        let (object, mut failed) = ((shard, runs[0].object), Vec::new());
        for run in runs {
            let Some(records) = open(run, runs[0].offset, &result) else {
                failed.push(*run);
                continue;
            };
            if self.failures.get(&object).is_some_and(|it| it.run == *run) {
                self.failures.remove(&object);
            }
            self.kept.fetched(run, &records);
            for (_, (read, _)) in &mut self.waiting {
                if read.fetched.wanted.remove(run) {
                    read.fetched.runs.insert(*run, records.clone());
                }
            }
            self.cache.insert(*run, records);
        }
        if let Some(&run) = failed.first() {
            let (is_damaged, name) = (result.is_ok(), old_object_name(shard, &run.object));
            self.note_trouble(
                result.err().unwrap_or(format!("the object {name} is missing or damaged")),
            );
            if self.failures.len() < MOST_FAILURES || self.failures.contains_key(&object) {
                self.failures
                    .insert(object, FailedRun { run, is_damaged, retry_ms: now_ms + RETRY_MS });
            }
        } else {
            self.trouble = None;
        }
        let mut verdicts = self.refuse(now_ms, |read, _| wants(read, &failed));
        let done = self.waiting.extract_if(.., |(_, (read, _))| read.fetched.wanted.is_empty());
        verdicts.extend(done.map(|(_, mut waiter)| {
            let is_late = |(began_ms, _)| now_ms >= began_ms + HURRY_MS;
            waiter.0.fetched.is_hurried |= waiter.0.lacked.is_some_and(is_late);
            Verdict::Fetched(waiter)
        }));
        verdicts
    }

    /// Gives up on the reads that have waited for too long, and tries again what has failed.
    pub fn sweep(&mut self, cx: &mut Context) -> Vec<Verdict> {
        let now_ms = cx.now_ms;
        self.kept.sweep(now_ms);
        let due = self.failures.iter().filter(|(_, it)| it.retry_ms <= now_ms);
        for (shard, run) in Vec::from_iter(due.map(|(object, it)| (object.0, it.run))) {
            if !self.asked.contains_key(&run) {
                self.ask(
                    Request { shard, runs: vec![run], is_repeated: true, asked_ms: now_ms },
                    cx,
                );
            }
        }
        let mut verdicts = self.refuse(now_ms, |_, since_ms| now_ms >= since_ms + PATIENCE_MS);
        if !verdicts.is_empty() {
            self.silent_until_ms = now_ms + SILENT_MS;
            self.note_trouble("the bucket does not answer in time".into());
        }
        let is_late = |(began_ms, _)| now_ms >= began_ms + WHOLE_PATIENCE_MS;
        verdicts.extend(self.refuse(now_ms, |read, _| read.lacked.is_some_and(is_late)));
        verdicts
    }

    fn note_trouble(&mut self, cause: String) {
        if self.trouble.is_none() {
            tracing::warn!("old history is out of reach: {cause}");
        }
        self.trouble = Some(cause);
    }
}

fn bytes_of<'a>(runs: impl IntoIterator<Item = &'a Run>) -> u64 {
    runs.into_iter().map(|run| u64::from(run.bytes)).sum()
}

/// A run's records, from an answer that begins at `start`. They get bytes of their own, or they would keep
/// the whole answer in memory.
fn open(run: &Run, start: u32, result: &LedgerResult) -> Option<RunRecords> {
    let Ok(Reply::Object(Some(bytes))) = result else { return None };
    let own = bytes.get((run.offset - start) as usize..)?.get(..run.bytes as usize)?;
    run.open(&Bytes::copy_from_slice(own))
}
