//! Moving records out of a replica, and reading them afterwards.
//!
//! No read waits for a moved record. One that needs a run which it has not been given fails, and notes that.

use std::cell::RefCell;
use std::ops::{Bound, Range};
use std::sync::atomic::Ordering;

use bytes::Bytes;

use super::{History, HistoryError, Kv, Page, Shared};
use crate::DiskError;
use crate::moved::{self, Fetched, Run, TOTAL_KEY};

/// About the most that a reader asks for ahead of need. It takes about as long as a round trip to a bucket.
const AHEAD_BYTES: u64 = 1 << 20;

thread_local! {
    /// It belongs to the thread, as an attempt does.
    static FETCHED: RefCell<Option<Fetched>> = const { RefCell::new(None) };
}

impl Fetched {
    /// Lets `read` use these runs. Its result is good only if none is [wanted](Self::wanted) afterwards.
    pub fn lend<R>(&mut self, read: impl FnOnce() -> R) -> R {
        self.wanted.clear();
        FETCHED.set(Some(std::mem::take(self)));
        let result = read();
        *self = FETCHED.take().unwrap_or_default();
        result
    }

    /// Whether the read on this thread has lacked a run. It may then go on to find what else it lacks.
    pub fn is_wanting() -> bool {
        FETCHED.with_borrow(|it| it.as_ref().is_some_and(|it| !it.wanted.is_empty()))
    }

    /// Reads a part that an answer can do without. It is `None` if it lacks runs, and the read is
    /// [hurried](Self::is_hurried).
    pub fn unless_hurried<T>(
        read: impl FnOnce() -> Result<T, HistoryError>,
    ) -> Result<Option<T>, HistoryError> {
        let before = FETCHED
            .with_borrow(|it| it.as_ref().filter(|it| it.is_hurried).map(|it| it.wanted.clone()));
        match (read(), before) {
            (Err(_), Some(before)) if Self::is_wanting() => {
                FETCHED.with_borrow_mut(|it| it.as_mut().map(|it| it.wanted = before));
                Ok(None)
            }
            (result, _) => result.map(Some),
        }
    }
}

impl Kv {
    /// The first position of `log` that has not moved. A command must read nothing below it, since
    /// replicas give those records up at different times.
    pub fn floor(&self, log: u64) -> u64 {
        if self.history.0.may_have_moved() { self.number(&moved::floor_key(log)) } else { 0 }
    }

    /// The size of all that has moved.
    pub fn moved_bytes(&self) -> u64 {
        if self.history.0.may_have_moved() { self.number(TOTAL_KEY) } else { 0 }
    }

    /// Gives up the records of `runs`. Each must have all of its log from the floor on, but not the last record.
    pub fn move_out(&mut self, runs: &[Run]) {
        self.history.0.has_moved.store(true, Ordering::Release);
        for run in runs {
            self.put(&moved::run_key(run.log, run.last), moved::encode(run));
            self.put(&moved::floor_key(run.log), moved::encode(&(run.last + 1)));
        }
        let bytes: u64 = runs.iter().map(|run| u64::from(run.bytes)).sum();
        self.put(TOTAL_KEY, moved::encode(&(self.moved_bytes() + bytes)));
    }

    fn number(&self, key: &[u8]) -> u64 {
        self.history.0.checked(moved::number(self.get(key))).unwrap_or(0)
    }
}

impl History {
    /// [`Kv::floor`] as of the last flush. It waits for the disk.
    pub fn floor(&self, log: u64) -> Result<u64, HistoryError> {
        self.0.noted(self.0.floor(log))
    }

    /// For a reader that goes backwards, and has just lacked the record at `position`: also asks for the
    /// runs that it will need if it takes `steps` more, of about `stride` positions each.
    pub fn want_before(
        &self,
        log: u64,
        position: u64,
        (steps, stride): (u64, u64),
    ) -> Result<(), HistoryError> {
        let runs = |positions| self.0.noted(self.0.runs(log, &positions, usize::MAX));
        let Some(run) = runs(position..position + 1)?.pop() else { return Ok(()) };
        // The index is read only forwards, so this run stands for the size of the others' records.
        let within = AHEAD_BYTES.saturating_mul(run.last - run.first + 1) / u64::from(run.bytes);
        if stride > within / 2 {
            return Ok(());
        }
        let first = position.saturating_sub(steps.saturating_mul(2 * stride).min(within));
        let (mut ahead, mut bytes) = (runs(first..position + 1)?, 0);
        ahead.reverse();
        FETCHED.with_borrow_mut(|fetched| {
            let Some(Fetched { wanted, runs: given, .. }) = fetched else { return };
            let lacking = ahead.into_iter().filter(|it| !given.contains_key(it));
            wanted.extend(lacking.take_while(|it| {
                bytes += u64::from(it.bytes);
                bytes <= AHEAD_BYTES
            }));
        });
        Ok(())
    }

    /// The flushed value under `key`, such as one that was written as a floor rose. It waits for the disk.
    pub fn row(&self, key: &[u8]) -> Result<Option<Bytes>, HistoryError> {
        self.0.noted(self.0.store.get(self.0.slot, key))
    }
}

impl Shared {
    pub(super) fn may_have_moved(&self) -> bool {
        self.has_moved.load(Ordering::Acquire)
    }

    fn floor(&self, log: u64) -> Result<u64, DiskError> {
        match self.may_have_moved() {
            true => moved::number(self.store.get(self.slot, &moved::floor_key(log))?),
            false => Ok(0),
        }
    }

    /// Reads what has been flushed, wherever it is now. `None` if that takes runs which have yet to be fetched.
    pub(super) fn read_flushed(
        &self,
        log: u64,
        positions: &Range<u64>,
        max_bytes: usize,
    ) -> Result<Option<Page>, DiskError> {
        let mut floor = self.floor(log)?;
        loop {
            let (mut page, rest) =
                (Page::new(max_bytes), positions.start.max(floor)..positions.end);
            if positions.start < floor && !self.read_moved(log, positions, &mut page)? {
                return Ok(None);
            } else if page.room_bytes == 0 || rest.is_empty() {
                return Ok(Some(page));
            }
            self.store.records(self.slot, log, rest, &mut |pos, it| page.push(pos, it))?;
            // Records that have moved meanwhile may have left the disk too.
            if std::mem::replace(&mut floor, self.floor(log)?) == floor {
                return Ok(Some(page));
            }
        }
    }

    /// False if it lacks runs. It then asks for all that the page may need, so that they come side by side.
    fn read_moved(
        &self,
        log: u64,
        positions: &Range<u64>,
        page: &mut Page,
    ) -> Result<bool, DiskError> {
        let runs = self.runs(log, positions, page.room_bytes)?;
        Ok(FETCHED.with_borrow_mut(|fetched| {
            let Some(Fetched { wanted, runs: given, .. }) = fetched else { return runs.is_empty() };
            for (at, run) in runs.iter().enumerate() {
                let Some(records) = given.get(run) else {
                    wanted.extend(runs[at..].iter().filter(|it| !given.contains_key(it)));
                    return false;
                };
                let mut own = records.iter().filter(|(pos, _)| positions.contains(pos));
                if !own.all(|(pos, record)| page.push(*pos, record.clone())) {
                    break;
                }
            }
            true
        }))
    }

    /// The runs within `positions`, or as many of the first as surely hold `bytes` of records there.
    fn runs(&self, log: u64, positions: &Range<u64>, bytes: usize) -> Result<Vec<Run>, DiskError> {
        let (prefix, from) = (moved::runs_prefix(log), moved::run_key(log, positions.start));
        let (mut runs, mut sure_bytes) = (Vec::new(), 0);
        self.store.scan(self.slot, &prefix, Bound::Included(&from), &mut |_, value| {
            let run = moved::decode::<Run>(&value);
            let wants_more = run.as_ref().is_ok_and(|run| {
                sure_bytes += if run.first < positions.start { 0 } else { run.least_bytes() };
                run.last < positions.end - 1 && sure_bytes < bytes
            });
            runs.extend(
                Some(run).filter(|it| !it.as_ref().is_ok_and(|it| it.first >= positions.end)),
            );
            wants_more
        })?;
        runs.into_iter().collect()
    }
}
