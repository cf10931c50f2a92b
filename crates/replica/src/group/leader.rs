//! The steps of leading that span a group's parts: claims, ticks, hand-overs and changes of members.

use raft::eraftpb::{Message, MessageType::MsgHeartbeat};
use raft::{Progress, ProgressState};

use super::Group;
use super::apply::BACKLOG_BYTES;
use crate::context::Context;
use crate::frame::{COMMITS_VERSION, CommitNotice};
use crate::stored::{MAP_GROUP, ReplicaId, node_of};
use crate::{Machine, Refusal};

/// How long a [`CommitNotice`] stands in for a heartbeat.
const NOTICE_MS: u64 = 1_000;

/// How much may wait before a leader refuses a command.
struct Bounds {
    flushes: u64,
    /// Beyond the usual ones.
    proposed_bytes: u64,
    backlog_bytes: usize,
}

const USUAL: Bounds = Bounds { flushes: 4, proposed_bytes: 0, backlog_bytes: BACKLOG_BYTES };
/// The lane's followers alone can bring it to eight flushes, so the reserve lies above that.
const URGENT: Bounds =
    Bounds { flushes: 10, proposed_bytes: 4 << 20, backlog_bytes: 2 * BACKLOG_BYTES };

impl<M: Machine> Group<M> {
    /// Why a serving leader can't take a write now, if it can't.
    pub(crate) fn write_refusal(&self, cx: &Context<M>, command: &[u8]) -> Option<Refusal> {
        // The map is how full disks get more nodes.
        let is_full = match self.replica.shard() {
            MAP_GROUP => cx.shared.reserve_spent,
            _ => cx.control.disk_full || self.election.are_disks_full(),
        };
        if is_full {
            return Some(Refusal::DiskFull);
        }
        let is_past = |it: Bounds| {
            cx.is_backed_up(it.flushes)
                || cx.shared.proposed_bytes
                    > cx.control.config.tuning.proposed_bytes + it.proposed_bytes
                || self.has_backlog_over(it.backlog_bytes)
        };
        let is_urgent = || self.replica.shard() != MAP_GROUP && M::is_urgent(command);
        let is_overloaded = is_past(USUAL) && (is_past(URGENT) || !is_urgent());
        (is_overloaded || self.membership.must_pause(&self.replica) || self.holds_still(cx))
            .then_some(Refusal::Busy)
    }

    /// Brings its claim up to date, and stands for election if that is due.
    pub(crate) fn review(&mut self, cx: &mut Context<M>) {
        let has_majority = self.election.update_claim(cx, &self.replica, &self.membership);
        if self.replica.is_leader() && !has_majority {
            self.abandon(cx);
        }
        self.election.stand_if_due(
            cx,
            &mut self.replica,
            &self.membership,
            &self.recovery,
            has_majority,
        );
    }

    /// Timer work. Routine heartbeats are made only when the node's own are about to leave.
    pub(crate) fn tick(
        &mut self,
        cx: &mut Context<M>,
        is_round: bool,
        notices: &mut Vec<CommitNotice>,
    ) {
        self.requests.expire(cx, &self.replica, cx.now_ms);
        let (was_idle, last) =
            (self.election.tick_election(&mut self.replica, cx.now_ms), self.replica.last().index);
        if !self.replica.is_leader() {
            return self.membership.note_returns(cx, &self.replica);
        }
        // Raft ends a probe only when it gains entries, which in an idle group it never does.
        for (_, progress) in self.replica.raft.raft.mut_prs().iter_mut() {
            if progress.state == ProgressState::Probe && progress.matched == last {
                progress.become_replicate();
            }
        }
        // Appends carry the commit index and reveal losses, so a busy group needs no heartbeats.
        let committed = self.replica.raft.raft.raft_log.committed;
        let is_told = is_round && was_idle && self.tell_commit(cx, notices);
        let needs_heartbeat = self.replica.raft.raft.prs().iter().any(|(id, progress)| {
            let stuck = progress.state != ProgressState::Replicate
                || progress.is_paused()
                || progress.next_idx <= last;
            let behind =
                progress.matched < last || !is_told && progress.committed_index < committed;
            (stuck || was_idle && behind)
                && self.membership.peer_replica(&self.replica, cx.control, *id).is_some_and(
                    |peer| {
                        !peer.heartbeat.disk_full
                            || self.election.are_disks_full() && !peer.heartbeat.reserve_spent
                            || progress.committed_index < progress.matched.min(committed)
                    },
                )
        });
        if is_round && needs_heartbeat || self.requests.awaits_heartbeats() {
            self.replica.raft.ping();
        }
    }

    /// Has the followers of a group that has fallen quiet told what is committed, and says whether that
    /// will do for now. No one learns whether a notice has come, so a heartbeat follows if the quiet lasts.
    fn tell_commit(&mut self, cx: &Context<M>, notices: &mut Vec<CommitNotice>) -> bool {
        let (shard, raft) = (self.replica.shard(), &self.replica.raft.raft);
        let (from, term, commit) = (raft.id, raft.term, raft.raft_log.committed);
        let (told, told_ms) = self.commit_told;
        // A damaged leader waits for its followers' word.
        if cx.control.active_version < COMMITS_VERSION || self.voting_damaged {
            return false;
        } else if told == commit {
            return cx.now_ms < told_ms + NOTICE_MS;
        }
        let is_up = |id| self.membership.peer_replica(&self.replica, cx.control, id).is_some();
        let followers = || raft.prs().iter().filter(|(id, _)| **id != from && is_up(**id));
        if followers().any(|(_, it)| it.matched < commit) {
            return false;
        }
        let untold = followers().filter(|(_, it)| it.committed_index < commit);
        notices.extend(untold.map(|(&to, _)| CommitNotice { shard, to, from, term, commit }));
        self.commit_told = (commit, cx.now_ms);
        true
    }

    /// Takes its leader's notice.
    pub(crate) fn hear_commit(&mut self, cx: &mut Context<M>, notice: CommitNotice) {
        let (CommitNotice { to, from, term, commit, .. }, msg_type) = (notice, MsgHeartbeat);
        let queued = self.replica.raft.raft.msgs.len();
        self.step(cx, Message { msg_type, to, from, term, commit, ..Message::default() }, 0);
        self.replica.raft.raft.msgs.truncate(queued);
    }

    /// Starts passing leadership to a better node, if there is one.
    pub(crate) fn hand_over(&mut self, cx: &mut Context<M>) -> bool {
        let Some(heir) = self.election.heir(cx, &self.replica, &self.membership) else {
            return false;
        };
        self.requests.submit_batch(cx, &mut self.replica, &self.election);
        self.replica.raft.transfer_leader(heir);
        self.election.begin_hand_over(cx.now_ms + cx.control.silence_ms());
        self.review(cx);
        true
    }

    pub(crate) fn reconcile(&mut self, cx: &mut Context<M>) {
        if self.election.claim.is_none()
            || !self.replica.is_in_charge()
            || self.membership.is_in_place(&self.replica, cx.control)
            || self.replica.raft.raft.has_pending_conf()
            || cx.shared.reserve_spent
        {
            return;
        }
        // Commands that have been taken go ahead of the change.
        self.requests.submit_batch(cx, &mut self.replica, &self.election);
        let change = self.membership.next_change(cx, &self.replica).and_then(|wanted| {
            match self.replica.applied.members.swap {
                Some(swap) => self.membership.end_of_swap(cx, &self.replica, swap, wanted),
                None => Some(wanted),
            }
        });
        if let Some(change) = change {
            tracing::debug!(
                shard = self.replica.shard(),
                node = node_of(change.node_id),
                ?change.change_type,
                "changing members"
            );
            self.replica.propose_change(change);
        }
    }

    /// A member that can't catch up from the log. A new leader may need it to commit anything.
    pub(crate) fn needs_copy(&self, cx: &Context<M>) -> Option<ReplicaId> {
        let new = self
            .replica
            .applied
            .members
            .learners
            .iter()
            .filter(|id| self.membership.is_missing(**id));
        let mut needy = new.copied().chain(self.replica.raft.store().stranded.take());
        let to = needy
            .find(|id| self.election.claim.is_some() && cx.control.takes_copies(node_of(*id)))?;
        // The next sender may be unable to commit anything, so it must learn of this state first.
        // A voter that needs a copy itself never will, and what this leader has added since taking
        // charge may need that voter to be committed.
        let log = &self.replica.raft.raft.raft_log;
        let due = if self.replica.is_in_charge() { log.committed } else { log.last_index() };
        let has_it = |id: &ReplicaId| {
            let progress = self.replica.raft.raft.prs().get(*id);
            progress.is_some_and(|it| {
                it.committed_index >= due || it.next_idx <= self.replica.record.trimmed.index
            })
        };
        let voters = self.replica.applied.members.voters.iter();
        let mut others = voters.filter(|id| {
            **id != to && self.membership.peer_replica(&self.replica, cx.control, **id).is_some()
        });
        (!self.holds_still(cx) || others.all(has_it)).then_some(to)
    }

    /// Whether it leads with damage that has already cut a copy short. It can then send only a part
    /// of the next, so the state must stay as it is until a peer replica has sent the rest.
    pub(crate) fn holds_still(&self, cx: &Context<M>) -> bool {
        let needs_copy = |(id, progress): (&ReplicaId, &Progress)| {
            progress.matched < self.replica.record.trimmed.index
                && cx.control.takes_copies(node_of(*id))
        };
        self.voting_damaged
            && self.has_failed_a_copy
            && self.replica.applied.members.voters.len() > 1
            && self.replica.raft.raft.prs().iter().any(needs_copy)
    }

    /// Ends every request, as the leader has lost its majority or the replica is going away.
    pub(crate) fn abandon(&mut self, cx: &mut Context<M>) {
        self.election.claim = None;
        self.requests.expire(cx, &self.replica, u64::MAX);
        self.requests.submit_batch(cx, &mut self.replica, &self.election);
        self.requests.submit_barriers(cx, &mut self.replica, &self.election);
    }
}
