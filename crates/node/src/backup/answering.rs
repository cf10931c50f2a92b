//! Reads the logs that a follower has asked for.

use std::cmp::Reverse;

use lanternpost_replica::LogRead;

use super::{Answer, Fetched, Stretch, Want};

/// The most of one log in an answer.
const SHARD_BYTES: usize = 4 << 20;

/// An answer for a follower, to be finished on a thread that may wait for the disk.
pub struct Answering {
    pub(crate) answer: Answer,
    pub(crate) reads: Vec<(Want, Option<LogRead>)>,
}

impl Answering {
    /// Adds a later lane's answer to the same question.
    pub fn join(mut self, lane: Self) -> Self {
        match (&mut self.answer, lane.answer) {
            (Answer::Marked(note), Answer::Marked(theirs)) => {
                // While a replica changes lanes there are two, and the one that is ahead counts.
                note.commits.extend(theirs.commits);
                note.commits
                    .sort_by_key(|it| (it.shard, Reverse((it.term, it.leads.is_some(), it.votes))));
                note.commits.dedup_by_key(|it| it.shard);
            }
            (Answer::Fetched(own), Answer::Fetched(theirs)) => own.kept_note &= theirs.kept_note,
            _ => unreachable!("each was asked the same"),
        }
        for ((_, own), (_, theirs)) in self.reads.iter_mut().zip(lane.reads) {
            *own = own.take().or(theirs);
        }
        self
    }

    /// Does the reading, of about `most_bytes` at most.
    pub fn run(mut self, most_bytes: usize) -> Answer {
        if let Answer::Fetched(Fetched { stretches, lacks, .. }) = &mut self.answer {
            let mut bytes = 0;
            for (want, read) in self.reads {
                if bytes >= most_bytes {
                    break;
                }
                let Some(entries) = read.and_then(|read| read.run(SHARD_BYTES)) else {
                    lacks.push(want);
                    continue;
                };
                bytes += entries.commands.iter().map(|command| command.len()).sum::<usize>();
                stretches.push(Stretch { shard: want.shard, copy: want.copy, entries });
            }
        }
        self.answer
    }
}
