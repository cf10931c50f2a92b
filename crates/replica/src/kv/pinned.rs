//! A replica's state at one moment, for reading on another thread.

use std::ops::{Bound, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;

use super::Shared;
use crate::disk::{Keys, Outline, Pairs, Records, Snapshot};
use crate::patch::Patch;
use crate::{DiskError, moved};

/// Recent writes over a snapshot of the disk, which a flush under way may have given some of them.
/// It has no record that has moved. The replica hears of any damage that a read comes upon.
#[derive(Clone)]
pub(crate) struct Pinned(Arc<Layers>);

struct Layers {
    replica: Arc<Shared>,
    /// Unless an earlier read has failed, so that the recent writes can't be trusted.
    flushed: Option<Box<dyn Snapshot>>,
    patch: Arc<Patch>,
    keys: Keys,
    records: Records,
}

impl Pinned {
    pub(super) fn new(replica: &Arc<Shared>, keys: Keys, records: Records) -> Self {
        let is_sound = !replica.lost.load(Ordering::Acquire);
        let flushed = is_sound.then(|| replica.store.snapshot(replica.slot));
        let patch = replica.patch().clone().unwrap_or_default();
        Self(Arc::new(Layers { replica: replica.clone(), flushed, patch, keys, records }))
    }

    fn flushed<T>(
        &self,
        read: impl FnOnce(&dyn Snapshot) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let lost = || DiskError::Damaged("an earlier read failed".into());
        read(self.0.flushed.as_deref().ok_or_else(lost)?)
            .inspect_err(|error| self.0.replica.note_failure(error))
    }
}

impl Snapshot for Pinned {
    fn bytes(&self) -> u64 {
        let recent = self.0.records.values().map(|record| record.len() as u64);
        recent.chain(self.0.flushed.as_ref().map(|it| it.bytes())).sum()
    }

    fn keys(&self, from: &[u8]) -> Pairs {
        let mut flushed = match self.flushed(|it| Ok(self.0.patch.keys(it, from))) {
            Ok(pairs) => pairs.peekable(),
            Err(error) => return Box::new(std::iter::once(Err(error))),
        };
        let (layers, mut after) = (self.0.clone(), Bound::Included(Bytes::copy_from_slice(from)));
        Box::new(std::iter::from_fn(move || {
            loop {
                let recent = layers.keys.range((after.clone(), Bound::Unbounded)).next();
                let is_before = |key| recent.is_none_or(|(recent, _)| key < *recent);
                if let Some(pair) =
                    flushed.next_if(|it| it.clone().map_or(true, |it| is_before(it.0)))
                {
                    return Some(pair.inspect_err(|error| layers.replica.note_failure(error)));
                }
                let (key, value) = recent?;
                flushed.next_if(|pair| pair.as_ref().is_ok_and(|(older, _)| older == key));
                after = Bound::Excluded(key.clone());
                if let Some(value) = value {
                    return Some(Ok((key.clone(), value.clone())));
                }
            }
        }))
    }

    fn floor(&self, log: u64) -> Result<u64, DiskError> {
        if !self.0.replica.may_have_moved() {
            return Ok(0);
        }
        match self.0.keys.get(&moved::floor_key(log)[..]) {
            Some(recent) => moved::number(recent.clone()),
            None => self.flushed(|it| it.floor(log)),
        }
    }

    fn next_log(&self, from: u64) -> Result<Option<u64>, DiskError> {
        let recent = self.0.records.range((from, 0)..).next().map(|(at, _)| at.0);
        Ok(self.flushed(|it| it.next_log(from))?.into_iter().chain(recent).min())
    }

    fn last(&self, log: u64) -> Result<Option<u64>, DiskError> {
        let recent = self.0.records.range((log, 0)..=(log, u64::MAX)).next_back();
        Ok(self.flushed(|it| it.last(log))?.max(recent.map(|(at, _)| at.1)))
    }

    fn outline(&self, log: u64) -> Result<Option<Outline>, DiskError> {
        let recent = self.0.records.range((log, 0)..=(log, u64::MAX));
        let recent = recent.map(|(at, record)| Outline::of(at.1, record));
        Ok(recent.chain(self.flushed(|it| it.outline(log))?).reduce(Outline::and))
    }

    fn records(
        &self,
        log: u64,
        positions: Range<u64>,
        visit: &mut dyn FnMut(u64, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        let positions = positions.start.max(self.floor(log)?)..positions.end;
        if positions.is_empty() {
            return Ok(());
        }
        let mut recent = self.0.records.range((log, positions.start)..(log, positions.end));
        let older = positions.start..recent.clone().next().map_or(positions.end, |(at, _)| at.1);
        let mut wants_more = true;
        let visit_older = &mut |pos, record| {
            wants_more = visit(pos, record);
            wants_more
        };
        self.flushed(|it| it.records(log, older, visit_older))?;
        if wants_more {
            recent.all(|(&(_, pos), record)| visit(pos, record.clone()));
        }
        Ok(())
    }
}
