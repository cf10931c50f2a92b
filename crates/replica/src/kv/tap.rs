//! A list of a replica's writes, for a backup that takes it about once a second.

use bytes::Bytes;

use super::{Kv, Write};

/// A list that is not taken ends at this size. The next one then begins with all that is unflushed.
const MOST_BYTES: usize = 64 << 20;
/// What a write takes in memory beyond its bytes.
const OVERHEAD_BYTES: usize = 96;

/// What a replica has written between two counts of its commands. A row that a machine has kept in
/// its cache comes only when the machine is flushed.
#[derive(Default)]
pub struct Tapped {
    /// No change after this command is in an earlier list.
    pub since: u64,
    /// The last command that it has applied.
    pub until: u64,
    /// The replica's term, if it leads and has applied all earlier terms. Its machine was then flushed.
    pub term: Option<u64>,
    /// About the memory that it takes.
    pub bytes: usize,
    pub(crate) keys: Vec<(Bytes, Option<Bytes>)>,
    pub(crate) records: Vec<((u64, u64), Bytes)>,
}

impl Tapped {
    fn add_key(&mut self, key: &Bytes, value: &Option<Bytes>) {
        self.bytes += OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len);
        self.keys.push((key.clone(), value.clone()));
    }

    fn add_record(&mut self, at: (u64, u64), record: &Bytes) {
        self.bytes += OVERHEAD_BYTES + record.len();
        self.records.push((at, record.clone()));
    }
}

impl Kv {
    pub(super) fn tap_key(&mut self, key: &Bytes, value: &Option<Bytes>) {
        self.tap.take_if(|tap| tap.bytes > MOST_BYTES);
        self.tap.iter_mut().for_each(|tap| tap.add_key(key, value));
    }

    pub(super) fn tap_record(&mut self, at: (u64, u64), record: &Bytes) {
        self.tap.take_if(|tap| tap.bytes > MOST_BYTES);
        self.tap.iter_mut().for_each(|tap| tap.add_record(at, record));
    }

    /// Takes back the last write.
    pub(super) fn untap(&mut self, write: &Write) {
        match (&mut self.tap, write) {
            (Some(tap), Write::Key(..)) => drop(tap.keys.pop()),
            (Some(tap), Write::Record(..)) => drop(tap.records.pop()),
            (None, _) => {}
        }
    }

    /// The writes since the last call, or else since the `flushed` command. It has `applied` so many.
    pub(crate) fn take_writes(&mut self, flushed: u64, applied: u64) -> Tapped {
        let tapped = self.tap.replace(Tapped { since: applied, ..Tapped::default() });
        Tapped { until: applied, ..tapped.unwrap_or_else(|| self.unflushed(flushed)) }
    }

    pub(crate) fn end_tap(&mut self) {
        self.tap = None;
    }

    fn unflushed(&self, since: u64) -> Tapped {
        let (mut all, tail) = (Tapped { since, ..Tapped::default() }, self.history.0.tail());
        self.sealed.iter().chain(&self.fresh).for_each(|(key, value)| all.add_key(key, value));
        tail.sealed.iter().chain(&tail.fresh).for_each(|(at, record)| all.add_record(*at, record));
        all
    }
}
