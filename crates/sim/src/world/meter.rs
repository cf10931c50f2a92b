//! Counts the work that nodes do. Unlike times, the counts don't depend on the machine.

use std::collections::BTreeMap;

use lanternpost_node::{Channel, Output, Priority};
use lanternpost_replica::JobQueue;
use minicbor::{Decoder, decode::Error};

use super::World;

/// How much of each kind of work all nodes have done.
pub type Counts = BTreeMap<String, u64>;

/// How many allocations the program has made, and of how many bytes.
pub type HeapReading = fn() -> [usize; 2];

#[derive(Default)]
pub(super) struct Meter {
    heap: Option<HeapReading>,
    allocated: [usize; 2],
    counts: Counts,
}

impl World {
    /// What the nodes do during `story`.
    pub fn count(&mut self, heap: HeapReading, story: impl FnOnce(&mut Self)) -> Counts {
        self.meter = Meter { heap: Some(heap), ..Meter::default() };
        story(self);
        let mut meter = std::mem::take(&mut self.meter);
        meter.add("allocations", meter.allocated[0]);
        meter.add("kB allocated", meter.allocated[1] / 1_000);
        meter.counts
    }
}

impl Meter {
    /// The beginning of some of a node's own work.
    pub fn begin(&self) -> [usize; 2] {
        self.heap.map_or([0; 2], |heap| heap())
    }

    pub fn end(&mut self, began: [usize; 2]) {
        let now = self.begin();
        self.allocated = [0, 1].map(|at| self.allocated[at] + now[at] - began[at]);
    }

    pub fn note(&mut self, output: &Output) {
        match output {
            _ if self.heap.is_none() => {}
            Output::ToDevice { .. } | Output::ToCrowd { .. } => self.add("frames to devices", 1),
            Output::ToPeer { channel, frame, priority, .. } => {
                self.add("urgent frames", usize::from(*priority == Priority::Urgent));
                self.add("frames", 1);
                self.add("bytes between nodes", frame.len());
                self.note_messages(*channel, frame).expect("a node sends whole messages");
            }
            Output::Job(job) if job.queue() == JobQueue::Log => self.add("syncs", 1),
            Output::Job(job) => self.add(format!("jobs: {:?}", job.queue()), 1),
            Output::Read(_) => self.add("reads", 1),
            _ => {}
        }
    }

    fn note_messages(&mut self, channel: Channel, frame: &[u8]) -> Result<(), Error> {
        let mut from = Decoder::new(frame);
        if channel == Channel::Replica {
            from.skip()?;
        }
        while from.position() < frame.len() {
            let kind = kind(channel, from.clone())?;
            from.skip()?;
            self.add("messages", 1);
            self.add(format!("messages: {kind}"), 1);
        }
        Ok(())
    }

    fn add(&mut self, what: impl Into<String>, count: usize) {
        *self.counts.entry(what.into()).or_default() += count as u64;
    }
}

/// What the next message is, by its tags.
fn kind(channel: Channel, mut from: Decoder) -> Result<String, Error> {
    let tag_after = |fields: usize, from: &mut Decoder| {
        (0..fields).try_for_each(|_| from.skip())?;
        from.array()?;
        from.u32()
    };
    let tag = tag_after(0, &mut from)?;
    from.array()?;
    let name = match (channel, tag) {
        (Channel::Replica, 0) => "nodes' heartbeats",
        (Channel::Replica, 1) => match tag_after(1, &mut from)? {
            0 => match (0..10).try_for_each(|_| from.skip()).and_then(|()| from.array())? {
                Some(0) => "Raft's commit notices",
                _ => "Raft's appends",
            },
            1 => "Raft's answers",
            2 | 3 => "Raft's heartbeats",
            _ => "Raft's elections",
        },
        (Channel::Replica, 30) => "Raft's commit notices",
        (Channel::Gateway, 0 | 1) => "questions and answers",
        (Channel::Gateway, 171) => "progress",
        (Channel::Gateway, 2 | 170) => "presence",
        (Channel::Gateway, 5) => match tag_after(2, &mut from)? {
            0 => "changes",
            1 => "progress",
            4 => "summaries",
            _ => "feeds' ends",
        },
        (Channel::Gateway, 6 | 11) => "clocks",
        (Channel::Gateway, 9 | 10 | 172) => "ReadIndex batches",
        _ => return Ok(format!("{channel:?} {tag}")),
    };
    Ok(name.into())
}
