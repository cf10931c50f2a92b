//! One replica's part in comparing the contents of its shard's replicas.
//!
//! The leader names an entry that no replica has applied past. Each pins its state there, reads a
//! [digest](crate::digest) of it, and tells the others. One that most voters contradict gives itself up.

use std::collections::BTreeMap;

use super::Group;
use crate::context::Context;
use crate::digest::{Digest, Progress, Reading};
use crate::frame::Item;
use crate::stored::{Position, machines, node_of};
use crate::{DiskError, Machine, NodeId};

/// A pinned state holds on to files, so a comparison is given up after this.
const LONGEST_MS: u64 = 3_600_000;

#[derive(Default)]
pub(crate) struct Comparison {
    round: Option<Round>,
    /// When the last one began, and whether every voter has answered in it.
    pub last: Option<(u64, bool)>,
    /// The last whole one found digests that differ, and no majority for any.
    pub is_undecided: bool,
}

struct Round {
    at: Position,
    until_ms: u64,
    own: Own,
    digests: BTreeMap<NodeId, Digest>,
}

enum Own {
    Awaited,
    /// `None` while a job has it.
    Reading(Option<Box<Reading>>),
    Told,
}

impl Comparison {
    pub(crate) fn is_reading(&self) -> bool {
        self.round.as_ref().is_some_and(|it| !matches!(it.own, Own::Told))
    }

    pub(crate) fn take_reading(&mut self) -> Option<(Position, Box<Reading>)> {
        let Round { at, own: Own::Reading(reading), .. } = self.round.as_mut()? else {
            return None;
        };
        Some((*at, reading.take()?))
    }

    pub(crate) fn expire(&mut self, now_ms: u64) {
        self.round.take_if(|it| now_ms >= it.until_ms);
    }
}

impl<M: Machine> Group<M> {
    /// The item goes ahead of every later entry.
    pub(crate) fn begin_comparison(&mut self, cx: &mut Context<M>) {
        let at = self.replica.last();
        self.tell_voters(cx, &Item::Compare(self.replica.shard(), at));
        self.join_comparison(cx, at);
    }

    pub(crate) fn join_comparison(&mut self, cx: &Context<M>, at: Position) {
        self.comparison.last = Some((cx.now_ms, false));
        let (until_ms, digests) = (cx.now_ms + LONGEST_MS, BTreeMap::new());
        self.comparison.round = Some(Round { at, until_ms, own: Own::Awaited, digests });
        self.pin_if_due();
    }

    /// Follows each entry that is applied.
    pub(super) fn pin_if_due(&mut self) {
        let applied = self.replica.applied.at;
        let is_due =
            |it: &mut Round| matches!(it.own, Own::Awaited) && it.at.index <= applied.index;
        if let Some(round) = self.comparison.round.take_if(is_due)
            && round.at == applied
            && self.may_answer()
            && !self.voting_damaged
        {
            let own = Own::Reading(Some(Reading::new(self.pin().1)));
            self.comparison.round = Some(Round { own, ..round });
        }
    }

    /// Takes the outcome of a step. The replica has noted any damage itself. Says whether it differs.
    pub(crate) fn take_step(
        &mut self,
        cx: &mut Context<M>,
        at: Position,
        result: Result<Progress, DiskError>,
    ) -> bool {
        let is_meant = |it: &&mut Round| it.at == at && matches!(it.own, Own::Reading(None));
        let Some(round) = self.comparison.round.as_mut().filter(is_meant) else { return false };
        match result {
            Ok(Progress::More(reading)) => round.own = Own::Reading(Some(reading)),
            Ok(Progress::Done(digest)) => {
                round.own = Own::Told;
                self.tell_voters(cx, &Item::Digest(self.replica.shard(), at, digest));
                return self.take_digest(cx, cx.control.me(), at, digest);
            }
            Err(_) => self.comparison.round = None,
        }
        false
    }

    /// Says whether this replica has turned out to differ from its shard's majority, or there is none.
    pub(crate) fn take_digest(
        &mut self,
        cx: &Context<M>,
        from: NodeId,
        at: Position,
        digest: Digest,
    ) -> bool {
        let Some(round) = self.comparison.round.as_mut().filter(|it| it.at == at) else {
            return false;
        };
        round.digests.insert(from, digest);
        let Some(own) = round.digests.get(&cx.control.me()) else { return false };
        let (shard, voters) = (self.replica.shard(), &self.replica.applied.members.voters);
        let of = |id| round.digests.get(&node_of(id));
        let has_most = |digest: &&Digest| {
            machines(voters.iter().filter(|id| of(**id) == Some(digest))) > machines(voters) / 2
        };
        let most = round.digests.values().find(has_most);
        if most.is_some_and(|it| it != own) {
            tracing::error!(
                shard,
                "a replica's contents differ from those of its shard's majority"
            );
            self.kv.mark_lost();
        } else if voters.iter().all(|id| of(*id).is_some()) {
            self.comparison.is_undecided = most.is_none();
            if most.is_none() {
                tracing::error!(shard, "a shard's replicas differ, and no majority agrees");
            }
        } else {
            return false;
        }
        self.comparison.round = None;
        self.comparison.last = self.comparison.last.map(|(at_ms, _)| (at_ms, true));
        self.kv.is_lost() || self.comparison.is_undecided
    }

    fn tell_voters(&self, cx: &mut Context<M>, item: &Item) {
        let voters = self.replica.applied.members.voters.iter();
        voters
            .filter(|id| **id != self.replica.record.id)
            .for_each(|id| cx.send(node_of(*id), item));
    }
}
