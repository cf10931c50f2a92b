//! Telling the history that an operator has given up from the one that goes on.
//!
//! Such a word takes a log back, so its indexes would be used twice, while other disks may still hold
//! the first use. A replica that acts on the word therefore *leaps* to a term that stands for the time.
//! Raft then prefers the new log to any old one. The same term dates the list of members, and with it
//! the ids of new replicas, so those are later than any old ones too.

use raft::eraftpb::{Message, MessageType};

use super::Group;
use crate::Machine;
use crate::context::Context;
use crate::stored::{Members, Position};

/// The low bits of a term count elections, and the others are the date of the last leap.
const ELECTION_BITS: u32 = 16;
/// More than a log can grow in that time.
const DATES_PER_MS: u64 = 16;
/// The dates that a clock can give. They are past every index, and fit into a replica's id.
const EARLIEST: u64 = 1 << 40;
const LATEST: u64 = (1 << 47) - 1;
/// More changes of members than can have been lost, in case the clock has gone back.
const LEAST_LEAP: u64 = 1 << 10;

/// The date of the leap that a term follows, or 0.
pub(super) fn leap_of(term: u64) -> u64 {
    term >> ELECTION_BITS
}

/// The date of a word at `unix_ms`, on a node whose replicas have come as far as `dates`.
pub(crate) fn date_of_word(unix_ms: u64, dates: impl Iterator<Item = u64>) -> u64 {
    let by_time = unix_ms.saturating_mul(DATES_PER_MS).clamp(EARLIEST, LATEST);
    dates.map(|date| date + LEAST_LEAP).fold(by_time, u64::max)
}

impl Members {
    /// The date of the list that follows this one, by a change in the entry `at`.
    pub(super) fn next_date(&self, at: Position) -> u64 {
        at.index.max(self.date.max(leap_of(at.term)) + 1)
    }
}

impl<M: Machine> Group<M> {
    pub(crate) fn latest_date(&self) -> u64 {
        self.applied.members.date.max(leap_of(self.term()))
    }

    /// Moves on to the term of the operator's word, if there is one. Raft allows any later term.
    pub(super) fn leap(&mut self, cx: &mut Context<M>) {
        let Some(term) = cx.trust.as_ref().map(|trust| trust.date << ELECTION_BITS) else { return };
        if term > self.term() {
            self.raft.raft.become_follower(term, raft::INVALID_ID);
            self.election.note_term(term);
            self.abandon(cx);
            cx.news = true;
        }
    }

    /// Its members, if the group has leapt. They tell the replicas of a lost history that they are out.
    pub(crate) fn members_since_leap(&self) -> Option<&Members> {
        (leap_of(self.applied.at.term) >= EARLIEST).then_some(&self.applied.members)
    }

    /// Takes in another replica's list. One from before a leap that this replica's log has made says
    /// nothing, since it may be of a history that was given up.
    pub(crate) fn hear_members(&mut self, members: &Members) {
        self.removed |=
            members.have_removed(self.record.id) && members.date >= leap_of(self.last().term);
    }

    /// Whether it has heard of a leap that its log lacks, so that its own history may be given up.
    pub(super) fn has_missed_leap(&self, cx: &Context<M>) -> bool {
        let claimed = cx.directory.get(&self.shard()).map_or(0, |(_, claim)| claim.term);
        leap_of(claimed.max(self.term())) > leap_of(self.last().term)
    }

    /// Whether a leader that has leapt has other entries in place of some that are committed here.
    /// Raft can't take those back, and would acknowledge them as the leader's.
    pub(super) fn is_contradicted_by(&self, message: &Message) -> bool {
        let log = &self.raft.raft.raft_log;
        if message.msg_type != MessageType::MsgAppend || message.term < self.term() {
            return false;
        }
        let committed_term = log.term(log.committed).unwrap_or(u64::MAX);
        let differs = |(index, term): (u64, u64)| match log.term(index) {
            _ if index > log.committed => false,
            // It has been trimmed.
            Ok(0) | Err(_) => term > committed_term,
            Ok(own) => term != own,
        };
        let entries = message.entries.iter().map(|entry| (entry.index, entry.term));
        leap_of(message.term) > leap_of(committed_term)
            && entries.chain([(message.index, message.log_term)]).any(differs)
    }
}
