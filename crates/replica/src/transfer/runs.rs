//! Records as an object that can be read in runs.

use std::ops::Range;

use bytes::Bytes;

use super::Writes;
use crate::moved::{self, ObjectId, Run, RunRecords};

/// A run takes no further record once it has this much, so that a page of history costs short reads.
const RUN_BYTES: usize = 32 << 10;
/// The most that a record's place and length take beside it.
const FRAMING_BYTES: usize = 31;

/// A run's log, its first and last positions, and its bytes within the object.
pub type RunPlace = (u64, (u64, u64), Range<usize>);

impl Writes {
    /// Its records in their usual encoding, and where each run of them is.
    pub fn encode_runs(&self) -> (Vec<u8>, Vec<RunPlace>) {
        let (mut object, mut index) = (Vec::new(), Vec::new());
        let mut records = self.records.iter().peekable();
        while let Some(&(&(log, first), _)) = records.peek() {
            let (start, mut last) = (object.len(), first);
            while object.len() - start < RUN_BYTES
                && let Some((at, record)) = records.next_if(|(at, _)| at.0 == log)
            {
                Self::encode_record(&mut object, *at, record);
                last = at.1;
            }
            index.push((log, (first, last), start..object.len()));
        }
        (object, index)
    }

    /// The same, for records that are to move to the object with this id. They must be under 4 GiB.
    pub fn encode_moved(&self, object: ObjectId) -> (Vec<u8>, Vec<Run>) {
        let (content, index) = self.encode_runs();
        let run = |(log, (first, last), span): RunPlace| {
            let (offset, bytes) = (span.start as u32, span.len() as u32);
            Run { object, offset, bytes, log, first, last, check: moved::check_of(&content[span]) }
        };
        let runs = index.into_iter().map(run).collect();
        (content, runs)
    }
}

impl Run {
    /// Its records, if `bytes` are what was written.
    pub fn open(&self, bytes: &Bytes) -> Option<RunRecords> {
        let writes = (moved::check_of(bytes) == self.check).then(|| Writes::decode(bytes))?.ok()?;
        Some(writes.records.into_iter().map(|((_, pos), record)| (pos, record)).collect())
    }

    /// Its records have at least this size.
    pub(crate) fn least_bytes(&self) -> usize {
        let count =
            usize::try_from(self.last.abs_diff(self.first)).unwrap_or(usize::MAX).saturating_add(1);
        (self.bytes as usize).saturating_sub(count.saturating_mul(FRAMING_BYTES))
    }
}
