//! Proposals and read barriers, from their tokens to their ends.

use std::collections::VecDeque;
use std::mem::take;

use raft::ReadState;
use raft::eraftpb::{Entry, Message};

use super::Group;
use crate::context::Context;
use crate::stored::Position;
use crate::{Event, Fate, Machine, Token};

/// Commands share a Raft entry up to this size.
const ENTRY_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Requests {
    /// The commands of the next entry, each behind its length, and their tokens.
    batch: Vec<u8>,
    batch_tokens: Vec<Token>,
    /// The term in which the batch was taken.
    batch_term: u64,
    proposals: VecDeque<Proposal>,
    new_barriers: Vec<Token>,
    barriers: VecDeque<Barrier>,
}

struct Proposal {
    at: Position,
    bytes: u64,
    tokens: Vec<Token>,
    deadline_ms: u64,
}

/// Barriers that share one round of heartbeats. The first token names the round.
struct Barrier {
    tokens: Vec<Token>,
    term: u64,
    /// The commit index, once a majority has confirmed the leader.
    index: Option<u64>,
    deadline_ms: u64,
}

impl Requests {
    pub(super) fn awaits_heartbeats(&self) -> bool {
        self.barriers.back().is_some_and(|barrier| barrier.index.is_none())
    }
}

impl<M: Machine> Group<M> {
    pub(crate) fn has_batch(&self) -> bool {
        !self.requests.batch_tokens.is_empty()
    }

    pub(crate) fn propose(&mut self, cx: &mut Context<M>, command: &[u8], token: Token) {
        if self.requests.batch.len() >= ENTRY_BYTES || self.requests.batch_term != self.term() {
            self.submit_batch(cx);
        }
        self.requests.batch_term = self.term();
        let batch = &mut self.requests.batch;
        let before = batch.len();
        batch.reserve(command.len() + 4);
        postcard::to_io(&command.len(), &mut *batch).expect("a length always serialises");
        batch.extend_from_slice(command);
        cx.shared.proposed_bytes += (batch.len() - before) as u64;
        self.requests.batch_tokens.push(token);
    }

    /// Turns the waiting commands into one entry.
    pub(crate) fn submit_batch(&mut self, cx: &mut Context<M>) {
        if !self.has_batch() {
            return;
        }
        let (batch, tokens) =
            (take(&mut self.requests.batch), take(&mut self.requests.batch_tokens));
        let bytes = batch.len() as u64;
        if self.is_serving()
            && self.requests.batch_term == self.term()
            && self.raft.propose(Vec::new(), batch).is_ok()
        {
            let deadline_ms = cx.now_ms + cx.control.config.tuning.request_timeout_ms;
            self.requests.proposals.push_back(Proposal {
                at: self.last(),
                bytes,
                tokens,
                deadline_ms,
            });
        } else {
            cx.shared.proposed_bytes -= bytes;
            self.fail(cx, tokens, Fate::Never);
        }
    }

    /// The tokens of a committed entry's commands. Proposals that it rules out end here.
    pub(super) fn take_proposers(
        &mut self,
        cx: &mut Context<M>,
        committed: Position,
    ) -> Vec<Token> {
        // All later entries have at least this term, and this index is taken.
        let decided = |proposal: &mut Proposal| {
            proposal.at.term < committed.term || proposal.at.index <= committed.index
        };
        while let Some(proposal) = self.requests.proposals.pop_front_if(decided) {
            cx.shared.proposed_bytes -= proposal.bytes;
            if proposal.at == committed {
                return proposal.tokens;
            }
            self.fail(cx, proposal.tokens, Fate::Never);
        }
        Vec::new()
    }

    pub(crate) fn has_applied_all(&self) -> bool {
        self.applied.at.index >= self.raft.raft.raft_log.committed
    }

    pub(crate) fn read_barrier(&mut self, token: Token) {
        self.requests.new_barriers.push(token);
    }

    pub(super) fn submit_barriers(&mut self, cx: &mut Context<M>) {
        let tokens = take(&mut self.requests.new_barriers);
        let Some(first) = tokens.first() else { return };
        if !self.is_serving() {
            return self.fail(cx, tokens, Fate::Never);
        }
        self.confirm_leader(first.0.to_be_bytes().into());
        let deadline_ms = cx.now_ms + cx.control.config.tuning.request_timeout_ms;
        self.requests.barriers.push_back(Barrier {
            tokens,
            term: self.term(),
            index: None,
            deadline_ms,
        });
    }

    /// Starts the round of heartbeats called `name`.
    fn confirm_leader(&mut self, name: Vec<u8>) {
        let raft = &mut self.raft.raft;
        if raft.commit_to_current_term() {
            return self.raft.read_index(name);
        }
        // Raft would drop the request, for fear that its commit index is behind. It serves only
        // because that is not so, and the round is Raft's own.
        let entries = vec![Entry { data: name.into(), ..Entry::default() }].into();
        let (index, id) = (raft.raft_log.committed, raft.id);
        raft.read_only.add_request(index, Message { entries, ..Message::default() }, id);
        raft.bcast_heartbeat();
    }

    pub(super) fn settle_barriers(&mut self, cx: &mut Context<M>, confirmed: Vec<ReadState>) {
        for state in confirmed {
            let mut barriers = self.requests.barriers.iter_mut();
            if let Some(barrier) =
                barriers.find(|barrier| barrier.tokens[0].0.to_be_bytes()[..] == state.request_ctx)
            {
                barrier.index = Some(state.index);
            }
        }
        let (shard, term, applied) = (self.shard(), self.term(), self.applied.at.index);
        let is_met = |barrier: &Barrier| barrier.index.is_some_and(|index| index <= applied);
        while let Some(barrier) =
            self.requests.barriers.pop_front_if(|barrier| is_met(barrier) || barrier.term != term)
        {
            if is_met(&barrier) {
                cx.shared.events.extend(
                    barrier.tokens.into_iter().map(|token| Event::Readable { shard, token }),
                );
            } else {
                self.fail(cx, barrier.tokens, Fate::Never);
            }
        }
    }

    /// Gives up on the requests whose deadlines are at or before `now_ms`.
    pub(super) fn expire(&mut self, cx: &mut Context<M>, now_ms: u64) {
        while let Some(proposal) =
            self.requests.proposals.pop_front_if(|proposal| proposal.deadline_ms <= now_ms)
        {
            cx.shared.proposed_bytes -= proposal.bytes;
            self.fail(cx, proposal.tokens, Fate::Unknown);
        }
        while let Some(barrier) =
            self.requests.barriers.pop_front_if(|barrier| barrier.deadline_ms <= now_ms)
        {
            self.fail(cx, barrier.tokens, Fate::Never);
        }
    }

    /// Fails the barriers that a majority has yet to confirm.
    pub(super) fn fail_barriers(&mut self, cx: &mut Context<M>) {
        while let Some(barrier) = self.requests.barriers.pop_back_if(|it| it.index.is_none()) {
            self.fail(cx, barrier.tokens, Fate::Never);
        }
    }

    /// Ends every request, as the leader has lost its majority or the replica is going away.
    pub(crate) fn abandon(&mut self, cx: &mut Context<M>) {
        self.election.claim = None;
        self.expire(cx, u64::MAX);
        self.submit_batch(cx);
        self.submit_barriers(cx);
    }

    pub(super) fn fail(
        &self,
        cx: &mut Context<M>,
        tokens: impl IntoIterator<Item = Token>,
        fate: Fate,
    ) {
        let shard = self.shard();
        tokens
            .into_iter()
            .for_each(|token| cx.shared.report(shard, Event::Failed { shard, token, fate }));
    }
}
