//! Proposals and read barriers, from their tokens to their ends.

use std::collections::VecDeque;
use std::mem::take;

use raft::ReadState;

use super::election::Election;
use super::replica::Replica;
use crate::context::Context;
use crate::stored::Position;
use crate::{Event, Fate, Machine, Token};

/// Commands share a Raft entry up to this size.
const ENTRY_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Requests {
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

    pub(crate) fn has_batch(&self) -> bool {
        !self.batch_tokens.is_empty()
    }

    pub(crate) fn propose<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        replica: &mut Replica,
        election: &Election,
        command: &[u8],
        token: Token,
    ) {
        if self.batch.len() >= ENTRY_BYTES || self.batch_term != replica.term() {
            self.submit_batch(cx, replica, election);
        }
        self.batch_term = replica.term();
        let batch = &mut self.batch;
        let before = batch.len();
        batch.reserve(command.len() + 4);
        postcard::to_io(&command.len(), &mut *batch).expect("a length always serialises");
        batch.extend_from_slice(command);
        cx.shared.proposed_bytes += (batch.len() - before) as u64;
        self.batch_tokens.push(token);
    }

    /// Turns the waiting commands into one entry.
    pub(crate) fn submit_batch<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        replica: &mut Replica,
        election: &Election,
    ) {
        if !self.has_batch() {
            return;
        }
        let (batch, tokens) = (take(&mut self.batch), take(&mut self.batch_tokens));
        let bytes = batch.len() as u64;
        if election.is_serving(replica)
            && self.batch_term == replica.term()
            && replica.raft.propose(Vec::new(), batch).is_ok()
        {
            let deadline_ms = cx.now_ms + cx.control.config.tuning.request_timeout_ms;
            self.proposals.push_back(Proposal { at: replica.last(), bytes, tokens, deadline_ms });
        } else {
            cx.shared.proposed_bytes -= bytes;
            replica.fail(cx, tokens, Fate::Never);
        }
    }

    /// The tokens of a committed entry's commands. Proposals that it rules out end here.
    pub(super) fn take_proposers<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        replica: &Replica,
        committed: Position,
    ) -> Vec<Token> {
        // All later entries have at least this term, and this index is taken.
        let decided = |proposal: &mut Proposal| {
            proposal.at.term < committed.term || proposal.at.index <= committed.index
        };
        while let Some(proposal) = self.proposals.pop_front_if(decided) {
            cx.shared.proposed_bytes -= proposal.bytes;
            if proposal.at == committed {
                return proposal.tokens;
            }
            replica.fail(cx, proposal.tokens, Fate::Never);
        }
        Vec::new()
    }

    pub(crate) fn read_barrier(&mut self, token: Token) {
        self.new_barriers.push(token);
    }

    pub(super) fn submit_barriers<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        replica: &mut Replica,
        election: &Election,
    ) {
        let tokens = take(&mut self.new_barriers);
        let Some(first) = tokens.first() else { return };
        if !election.is_serving(replica) {
            return replica.fail(cx, tokens, Fate::Never);
        }
        replica.confirm_leader(first.0.to_be_bytes().into());
        let deadline_ms = cx.now_ms + cx.control.config.tuning.request_timeout_ms;
        self.barriers.push_back(Barrier { tokens, term: replica.term(), index: None, deadline_ms });
    }

    pub(super) fn settle_barriers<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        replica: &Replica,
        confirmed: Vec<ReadState>,
    ) {
        for state in confirmed {
            let mut barriers = self.barriers.iter_mut();
            if let Some(barrier) =
                barriers.find(|barrier| barrier.tokens[0].0.to_be_bytes()[..] == state.request_ctx)
            {
                barrier.index = Some(state.index);
            }
        }
        let (shard, term, applied) = (replica.shard(), replica.term(), replica.applied.at.index);
        let is_met = |barrier: &Barrier| barrier.index.is_some_and(|index| index <= applied);
        while let Some(barrier) =
            self.barriers.pop_front_if(|barrier| is_met(barrier) || barrier.term != term)
        {
            if is_met(&barrier) {
                cx.shared.events.extend(
                    barrier.tokens.into_iter().map(|token| Event::Readable { shard, token }),
                );
            } else {
                replica.fail(cx, barrier.tokens, Fate::Never);
            }
        }
    }

    /// Gives up on the requests whose deadlines are at or before `now_ms`.
    pub(super) fn expire<M: Machine>(
        &mut self,
        cx: &mut Context<M>,
        replica: &Replica,
        now_ms: u64,
    ) {
        while let Some(proposal) =
            self.proposals.pop_front_if(|proposal| proposal.deadline_ms <= now_ms)
        {
            cx.shared.proposed_bytes -= proposal.bytes;
            replica.fail(cx, proposal.tokens, Fate::Unknown);
        }
        while let Some(barrier) =
            self.barriers.pop_front_if(|barrier| barrier.deadline_ms <= now_ms)
        {
            replica.fail(cx, barrier.tokens, Fate::Never);
        }
    }

    /// Fails the barriers that a majority has yet to confirm.
    pub(super) fn fail_barriers<M: Machine>(&mut self, cx: &mut Context<M>, replica: &Replica) {
        while let Some(barrier) = self.barriers.pop_back_if(|it| it.index.is_none()) {
            replica.fail(cx, barrier.tokens, Fate::Never);
        }
    }
}
