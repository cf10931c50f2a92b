//! Reading one slot on a real disk, as it was at one moment.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use bytes::Bytes;

use super::cursor::RunCursor;
use super::gap::Gap;
use super::index::{Index, KEY, LAYOUT, PREFIX_BYTES, key};
use super::layout::{Generation, Layout};
use super::recent::RecentExtents;
use super::segments::{self, Extent, Segments};
use super::tree::Version;
use super::{DiskError, Outline, Pairs, Slot, Snapshot};
use crate::{moved, stored};

pub(super) const END: (u64, u64) = (u64::MAX, u64::MAX);

pub(super) struct Flushed {
    pub slot: Slot,
    /// The slot's segments.
    pub dir: PathBuf,
    pub version: Arc<Version>,
    pub gap: Option<Gap>,
    /// It is read when first needed, so that taking a snapshot reads no disk.
    pub layout: OnceLock<Layout>,
    /// Set once a reader goes from log to log.
    pub walk: OnceLock<Mutex<Walk>>,
    /// Copies and the scrub go without, and so see what the disk really holds.
    pub recent: Option<Arc<RecentExtents>>,
    /// The files that the version names are not deleted while this lasts.
    pub _pin: Arc<()>,
}

/// By generation, where a reader is in the index and in the files.
#[derive(Default)]
pub(super) struct Walk {
    cursors: BTreeMap<u64, RunCursor>,
    files: BTreeMap<u64, Segments>,
}

impl Flushed {
    fn walk(&self) -> MutexGuard<'_, Walk> {
        self.walk.get_or_init(Mutex::default).lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Goes on to a generation's first run that ends at `from` or later.
    fn walk_to(
        &self,
        generation: &Generation,
        from: (u64, u64),
    ) -> Result<Option<Extent>, DiskError> {
        let mut walk = self.walk();
        let cursor = walk.cursors.entry(generation.number).or_default();
        cursor.first(from, || Box::new(self.extents(generation, from, END)))
    }

    /// A generation's runs of one log, from the first that ends at `start` or later.
    fn runs_of<'a>(
        &'a self,
        generation: &'a Generation,
        log: u64,
        start: u64,
    ) -> Box<dyn Iterator<Item = Result<Extent, DiskError>> + 'a> {
        let seek = move |pos| self.extents(generation, (log, pos), (log, u64::MAX));
        if self.walk.get().is_none() {
            return Box::new(seek(start));
        }
        let first = move |pos| match self.walk_to(generation, (log, pos)) {
            Ok(run) => run.filter(|run| run.log == log).map(Ok),
            // The damage may lie past this log.
            Err(_) => seek(pos).next(),
        };
        let mut next = Some(start);
        Box::new(std::iter::from_fn(move || {
            Some(first(next.take()?)?.inspect(|run| next = run.last.checked_add(1)))
        }))
    }

    pub(super) fn layout(&self) -> Result<&Layout, DiskError> {
        if let Some(layout) = self.layout.get() {
            return Ok(layout);
        }
        self.gap.as_ref().map_or(Ok(()), Gap::check_history)?;
        let first_extents = || self.version.range(Index::of(self.slot, 0).between((0, 0), END));
        let layout = match self.version.get(&key(self.slot, LAYOUT, &[]))? {
            Some(bytes) => stored::decode(&bytes)?,
            None if first_extents().next().transpose()?.is_none() => Layout::empty(),
            None => {
                let files = segments::list(&self.dir)?.into_iter();
                let sizes = files.map(|(_, _, path)| path.metadata().map_or(0, |it| it.len()));
                Layout::unsorted(sizes.sum())
            }
        };
        Ok(self.layout.get_or_init(|| layout))
    }

    /// A generation's extents that end within these bounds, each a log and a position.
    pub(super) fn extents(
        &self,
        generation: &Generation,
        from: (u64, u64),
        until: (u64, u64),
    ) -> impl DoubleEndedIterator<Item = Result<Extent, DiskError>> + use<> {
        let from = from.max(generation.moved.unwrap_or_default());
        let index = Index::of(self.slot, generation.number);
        let pairs = (from <= until).then(|| self.version.range(index.between(from, until)));
        pairs.into_iter().flatten().map(move |pair| {
            let (key, value) = pair?;
            index.parse(&key, &value)
        })
    }

    /// An extent's records. If it is damaged, the error says which records another replica must supply.
    pub(super) fn read(
        &self,
        segments: &mut Segments,
        extent: &Extent,
    ) -> Result<Vec<(u64, Bytes)>, DiskError> {
        match segments.read(extent) {
            Err(DiskError::Damaged(cause)) => {
                let before =
                    extent.last.checked_sub(1).map(|until| self.last_until(extent.log, until));
                let first = before.transpose()?.flatten().map_or(0, |before| before + 1);
                let positions = first.max(self.floor(extent.log)?)..extent.last.saturating_add(1);
                Err(DiskError::DamagedRecords { log: extent.log, positions, cause })
            }
            outcome => outcome,
        }
    }

    /// The size of all that has moved.
    pub(super) fn moved_bytes(&self) -> Result<u64, DiskError> {
        self.number(moved::TOTAL_KEY)
    }

    fn number(&self, name: &[u8]) -> Result<u64, DiskError> {
        let key = key(self.slot, KEY, name);
        self.gap.as_ref().map_or(Ok(()), |gap| gap.check(&key))?;
        moved::number(self.version.get(&key)?)
    }

    /// Where the last extent of `log` ends that ends by `until`.
    fn last_until(&self, log: u64, until: u64) -> Result<Option<u64>, DiskError> {
        let newest_first = self.layout()?.generations.iter().rev();
        let mut lasts =
            newest_first.filter_map(|it| self.extents(it, (log, 0), (log, until)).next_back());
        Ok(lasts.next().transpose()?.map(|extent| extent.last))
    }
}

impl Snapshot for Flushed {
    fn bytes(&self) -> u64 {
        let generations = self.layout().into_iter().flat_map(|layout| &layout.generations);
        let keys = key(self.slot, 0, &[])..key(self.slot, u8::MAX, &[]);
        let tables = self.version.tables_within(&keys).map(|table| table.metadata.file_size);
        generations.map(|generation| generation.bytes).chain(tables).sum()
    }

    fn keys(&self, from: &[u8]) -> Pairs {
        let (from, end) = (key(self.slot, KEY, from), key(self.slot, KEY + 1, &[]));
        let pairs = self.version.sweep(&from, &end);
        let keys = (Bound::Included(from), Bound::Excluded(end));
        let pairs = Gap::guard(self.gap.as_ref(), &keys, pairs);
        Box::new(pairs.map(|pair| pair.map(|(key, value)| (key.slice(PREFIX_BYTES..), value))))
    }

    fn floor(&self, log: u64) -> Result<u64, DiskError> {
        self.number(&moved::floor_key(log))
    }

    fn next_log(&self, from: u64) -> Result<Option<u64>, DiskError> {
        let generations = self.layout()?.generations.iter();
        let firsts = generations.filter_map(|it| self.walk_to(it, (from, 0)).transpose());
        Ok(firsts.collect::<Result<Vec<_>, _>>()?.iter().map(|run| run.log).min())
    }

    fn last(&self, log: u64) -> Result<Option<u64>, DiskError> {
        self.last_until(log, u64::MAX)
    }

    fn outline(&self, log: u64) -> Result<Option<Outline>, DiskError> {
        let mut all = None::<Outline>;
        for run in self.layout()?.generations.iter().flat_map(|it| self.runs_of(it, log, 0)) {
            let Extent { first, last, length, .. } = run?;
            let own = Outline { first: first.unwrap_or(0), last, most_bytes: length as u64 };
            all = Some(all.map_or(own, |it| it.and(own)));
        }
        Ok(all)
    }

    fn records(
        &self,
        log: u64,
        positions: Range<u64>,
        visit: &mut dyn FnMut(u64, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        // Most reads are of recent records, so older generations are looked into only if needed.
        let mut holders = Vec::new();
        for generation in self.layout()?.generations.iter().rev() {
            let mut runs = self.runs_of(generation, log, positions.start);
            let Some(run) = runs.next().transpose()? else { continue };
            holders.push((generation.number, run, runs));
            if run.first.is_some_and(|first| first <= positions.start) {
                break;
            }
        }
        for (generation, run, later) in holders.into_iter().rev() {
            let open = || Segments::new(&self.dir, generation);
            let mut segments = open();
            for run in std::iter::once(Ok(run)).chain(later) {
                let run = run?;
                if run.first.is_some_and(|first| first >= positions.end) {
                    return Ok(());
                }
                let read = || self.read(&mut segments, &run);
                let records = match &self.recent {
                    Some(recent) => recent.get_or_read(self.slot, &run, read)?,
                    None => {
                        let mut walk = self.walk();
                        self.read(walk.files.entry(generation).or_insert_with(open), &run)?.into()
                    }
                };
                let skipped = records.partition_point(|(pos, _)| *pos < positions.start);
                if !records[skipped..].iter().all(|&(pos, ref record)| {
                    pos < positions.end && visit(pos, record.clone()) && pos + 1 < positions.end
                }) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}
