//! The node's one log: each write takes all that has gathered, from every group, and is synced once.

use crate::DiskError;
use crate::disk::LogOp;
use crate::stored::{self, MARK_KEY, Mark, NODE_SLOT};

/// A node gives up leadership if its log takes longer than this over one write, or if a read that a
/// command needs fails for as long.
pub(crate) const STALL_MS: u64 = 1_000;
/// How often a write to a full disk is tried again.
const RETRY_MS: u64 = 250;
/// A write of this many appends, and no vote, shows heavy load. The gap after it is doubled.
const MANY_APPENDS: usize = 24;

pub(crate) struct LogWriter {
    /// The next write, and its number.
    pub ops: Vec<LogOp>,
    pub next_write: u64,
    /// The durable mark, and the one that the disk had at this start.
    pub mark: Mark,
    pub found: Mark,
    /// Peers hear nothing before this write, which holds something that they will rely on.
    pub speak_after_write: u64,
    /// A write waits for space.
    pub is_stuck: bool,
    /// The write that is out: its number, and when it began.
    writing: Option<(u64, u64)>,
    write_at_ms: u64,
}

impl LogWriter {
    pub fn new(found: Mark, run: u32) -> Self {
        Self {
            ops: Vec::new(),
            next_write: found.writes + 1,
            mark: Mark { run, ..found },
            found,
            speak_after_write: 0,
            is_stuck: false,
            writing: None,
            write_at_ms: 0,
        }
    }

    /// Makes sure that the next write is not empty.
    pub fn put_mark(&mut self) {
        self.ops.push(LogOp::Put(NODE_SLOT, MARK_KEY, stored::encode(&self.mark)));
    }

    pub fn under_way(&self) -> Option<u64> {
        self.writing.map(|(write, _)| write)
    }

    pub fn is_stalled(&self, now_ms: u64) -> bool {
        self.writing.is_some_and(|(_, since_ms)| now_ms >= since_ms + STALL_MS)
    }

    /// When the next write may start, unless one is out.
    pub fn next_write_ms(&self) -> Option<u64> {
        self.writing.is_none().then_some(self.write_at_ms)
    }

    fn has_only_appends(&self) -> bool {
        self.ops.iter().all(|op| matches!(op, LogOp::Append(..)))
    }

    /// Whether the next write is due, and waits only for the one that is out.
    pub fn holds_up_entries(&self, now_ms: u64) -> bool {
        self.writing.is_some() && now_ms >= self.write_at_ms
    }

    /// The next write, with the mark that ends it, if it is due.
    pub fn begin(&mut self, now_ms: u64, gap_ms: u64) -> Option<(Mark, Vec<LogOp>)> {
        self.next_write_ms().filter(|due_ms| *due_ms <= now_ms && !self.ops.is_empty())?;
        let mark = Mark { writes: self.next_write, ..self.mark };
        let is_steady = self.ops.len() >= MANY_APPENDS && self.has_only_appends();
        self.ops.push(LogOp::Put(NODE_SLOT, MARK_KEY, stored::encode(&mark)));
        self.next_write += 1;
        self.writing = Some((mark.writes, now_ms));
        self.write_at_ms = now_ms + if is_steady { 2 * gap_ms } else { gap_ms };
        Some((mark, std::mem::take(&mut self.ops)))
    }

    /// Returns the number of the write that has become durable. One that failed is tried again.
    pub fn written(
        &mut self,
        result: Result<(), (DiskError, Vec<LogOp>)>,
        now_ms: u64,
    ) -> Result<u64, DiskError> {
        let (write, _) = self.writing.take().expect("only a write that began can end");
        self.is_stuck = result.is_err();
        if let Err((error, mut ops)) = result {
            ops.pop();
            self.ops.splice(..0, ops);
            self.write_at_ms = now_ms + RETRY_MS;
            return Err(error);
        }
        self.mark.writes = write;
        Ok(write)
    }
}
