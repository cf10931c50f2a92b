//! What a node keeps outside its data folder, to tell whether that folder is its own and current.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};

use crate::incarnation::Incarnation;
use crate::stored::{self, Mark};
use crate::{DiskError, FollowerNote, Followers};

/// How many disks a counter remembers: the one in use, and those that came before it.
const COUNTED_DISKS: usize = 8;

/// What a node knows before it looks at its disk. The default is a new node on a new machine.
#[derive(Clone)]
pub struct Outside {
    /// Where the machine counts this node's writes.
    pub counter: Arc<dyn Counter>,
    /// What the counter held at some time, as kept in the node's own folder. That outlives a reboot,
    /// and may be behind. So it can show that a disk is old, but never that one is current.
    pub earlier_count: Vec<u8>,
    /// The followers that the node has heard of, whichever disk it ran on.
    pub followers: Arc<dyn FollowerNote>,
    /// Tells this cluster's authority from any other.
    pub authority: u64,
    /// The node has been in a cluster, as it has once its counter has been written on any machine.
    pub has_joined: bool,
    /// The most meetings with other nodes that its disk has counted. A disk with fewer is not current.
    /// `None` if the note of them can't be read, and so may have had more than any disk.
    pub meetings: Option<u32>,
    /// Its cluster is a restored one, so it founds only from a backup.
    pub needs_backup: bool,
    /// It founds a cluster only by [`Host::found`](crate::Host::found), and not as soon as it can.
    pub awaits_order: bool,
}

impl Outside {
    /// The same node after a reboot, or on another machine, with its counter in memory and no earlier count.
    pub fn rebooted(&self) -> Self {
        let has_joined = self.has_joined || !self.counter.read().is_empty();
        let counted = Count::read(&*self.counter).map_or(0, |count| count.meetings);
        let meetings = self.meetings.map(|noted| noted.max(counted));
        let Self { counter, earlier_count, .. } = Self::default();
        Self { has_joined, meetings, counter, earlier_count, ..self.clone() }
    }

    /// An incarnation whose writes to this very disk were counted before a reboot, and are gone.
    pub(crate) fn missed_by(&self, own: Incarnation, found: Mark) -> Option<Incarnation> {
        let counts: Vec<Count> = stored::decode(&self.earlier_count).ok()?;
        let count = counts.iter().find(|count| count.mark.disk == found.disk)?;
        ((own.number, found.writes) < (count.incarnation.number, count.mark.writes))
            .then_some(count.incarnation)
    }
}

impl Default for Outside {
    fn default() -> Self {
        Self {
            counter: Arc::new(Mutex::new(Vec::new())),
            followers: Arc::new(Mutex::new(Followers::default())),
            earlier_count: Vec::new(),
            authority: 0,
            has_joined: false,
            meetings: Some(0),
            needs_backup: false,
            awaits_order: false,
        }
    }
}

/// A few bytes that outlive a process, and that only one process uses at a time.
///
/// They may be lost at any start, but must never be copied or put back to an earlier value. So they
/// belong in a machine's memory, and on no disk.
pub trait Counter: Send + Sync {
    /// The last bytes written, or none. Others may follow them.
    fn read(&self) -> Vec<u8>;
    /// Replaces the bytes, all at once.
    fn write(&self, bytes: &[u8]) -> io::Result<()>;
    /// Keeps [`Outside::meetings`] for after a reboot, if this is more. It is called at every write.
    fn note_meetings(&self, _meetings: u32) {}
}

impl Counter for Mutex<Vec<u8>> {
    fn read(&self) -> Vec<u8> {
        self.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        *self.lock().unwrap_or_else(PoisonError::into_inner) = bytes.into();
        Ok(())
    }
}

/// A counter's value for one disk. It is raised after each write to the log, before anyone hears of that write.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Count {
    pub incarnation: Incarnation,
    pub mark: Mark,
    /// The last run to start. It may have made one write more than was counted.
    pub run: u32,
    /// See [`Outside::meetings`].
    pub meetings: u32,
}

impl Count {
    pub(crate) fn read(counter: &dyn Counter) -> Option<Self> {
        Self::read_all(counter).first().copied()
    }

    /// The last count of each disk, the latest first.
    fn read_all(counter: &dyn Counter) -> Vec<Self> {
        stored::decode(&counter.read()).unwrap_or_default()
    }

    /// Makes a disk's own count the latest again, if it lacks writes that were counted before the node
    /// ran on another. The incarnations on that other disk stay over.
    pub(crate) fn recall(
        counter: &dyn Counter,
        own: Incarnation,
        found: Mark,
    ) -> Result<(), DiskError> {
        let counts = Self::read_all(counter);
        let Some((latest, earlier)) = counts.split_first() else { return Ok(()) };
        match earlier.iter().find(|count| count.mark.disk == found.disk).copied() {
            Some(mut count)
                if !count.is_met_by(own, found) && count.incarnation.number >= own.number =>
            {
                count.incarnation.number = latest.incarnation.number;
                count.write(counter)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn write(&self, counter: &dyn Counter) -> Result<(), DiskError> {
        counter.note_meetings(self.meetings);
        let others =
            Self::read_all(counter).into_iter().filter(|it| it.mark.disk != self.mark.disk);
        let counts: Vec<_> = [*self].into_iter().chain(others).take(COUNTED_DISKS).collect();
        counter
            .write(&stored::encode(&counts))
            .map_err(|error| DiskError::Failed(format!("its writes can't be counted: {error}")))
    }

    /// Whether a disk that holds these has every write that was counted.
    pub(crate) fn is_met_by(&self, incarnation: Incarnation, mark: Mark) -> bool {
        incarnation == self.incarnation
            && (mark == self.mark || mark.run == self.run && mark.writes > self.mark.writes)
    }
}

/// Why a host can't start on a disk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// The disk can't be read.
    #[error(transparent)]
    Disk(#[from] DiskError),
    /// It holds the data of the named node.
    #[error("it belongs to node {0}; give this node its own data folder, or an empty one")]
    OtherNode(String),
    /// It holds another cluster's data.
    #[error("it belongs to another cluster; give this node its own data folder, or an empty one")]
    OtherCluster,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_counted_disk_or_its_next_write_meets_a_count() {
        let incarnation = Incarnation::default().next(1, 7);
        let mark = |run, writes| Mark { disk: 1, run, writes };
        // Run 8 has started from what run 7 left, and has yet to count a write.
        let count = Count { incarnation, mark: mark(7, 100), run: 8, meetings: 0 };
        assert!(count.is_met_by(incarnation, mark(7, 100)));
        assert!(count.is_met_by(incarnation, mark(8, 101)));
        assert!(!count.is_met_by(incarnation, mark(7, 99)));
        assert!(!count.is_met_by(incarnation, mark(7, 101)), "run 8 did not start from this");
        assert!(!count.is_met_by(incarnation.next(1, 8), mark(8, 101)));
    }
}
