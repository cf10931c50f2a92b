//! Telling the history that an operator has given up from the one that goes on.
//!
//! Such a word takes a log back, so its indexes would be used twice, while other disks may still hold
//! the first use. The word therefore begins an era, and every replica that is given it *jumps* to that
//! era's first term. Raft then prefers the new log to any old one. The same term dates the list of
//! members, the ids of new replicas and the map's version, so those are later than any old ones too.

use raft::eraftpb::{Message, MessageType};

use super::replica::Replica;
use crate::Machine;
use crate::context::Context;
use crate::era::CHANGE_BITS;
use crate::stored::{Members, Position};

/// The low bits of a term count elections, and the others are the date of the last term bump.
pub(super) const ELECTION_BITS: u32 = 16;
/// The dates of jumps are past every index. Version 0.3.0 took them from a clock, from here on.
pub(super) const EARLIEST: u64 = 1 << 40;

/// The date of the term bump that a term follows, or 0.
pub(super) fn term_bump_of(term: u64) -> u64 {
    term >> ELECTION_BITS
}

impl Position {
    /// The low half of the latest era that an operator had begun before this entry, if there was one.
    pub fn era_time_s(self) -> Option<u32> {
        crate::era::time_of_era(term_bump_of(self.term))
    }

    /// Whether an operator has accepted a loss between this entry and `term`.
    pub fn may_be_given_up_by(self, term: u64) -> bool {
        term_bump_of(term) > term_bump_of(self.term)
    }
}

impl Members {
    /// The date of the list that follows this one, by a change in the entry `at`.
    pub(super) fn next_date(&self, at: Position) -> u64 {
        at.index.max(self.date.max(term_bump_of(at.term)) + 1)
    }
}

impl Replica {
    /// The least version that the map can have in this term of its group. A double holds it exactly.
    pub(crate) fn least_map_version(&self) -> u64 {
        term_bump_of(self.term()) << 5
    }

    /// A number that sorts as its term does, and that a double holds exactly.
    pub(crate) fn short_term(&self) -> u64 {
        let (date, elections) = (term_bump_of(self.term()), self.term() % (1 << ELECTION_BITS));
        if date < EARLIEST { self.term() } else { date >> CHANGE_BITS << ELECTION_BITS | elections }
    }

    /// Its members, if the group has jumped. They tell the replicas of a lost history that they are out.
    pub(crate) fn members_since_term_bump(&self) -> Option<&Members> {
        (term_bump_of(self.applied.at.term) >= EARLIEST).then_some(&self.applied.members)
    }

    /// Whether it has heard of a term bump that its log lacks, so that its own history may be given up.
    pub(super) fn has_missed_term_bump<M: Machine>(&self, cx: &Context<M>) -> bool {
        let claimed = cx.control.directory.get(&self.shard()).map_or(0, |(_, claim)| claim.term);
        term_bump_of(claimed.max(self.term())) > term_bump_of(self.last().term)
    }

    /// Whether a leader that has jumped has other entries in place of some that are committed here.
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
        term_bump_of(message.term) > term_bump_of(committed_term)
            && entries.chain([(message.index, message.log_term)]).any(differs)
    }
}
