//! What the host asks of one part of a group, where that part needs others to answer.

use std::collections::BTreeSet;

use super::Group;
use crate::context::Context;
use crate::control::NodeControl;
use crate::frame::Answer;
use crate::stored::{Members, ReplicaId};
use crate::{Machine, NodeId, Token};

impl<M: Machine> Group<M> {
    pub(crate) fn hear_members(&mut self, members: &Members) {
        self.membership.hear_members(&self.replica, members)
    }

    pub(crate) fn propose(&mut self, cx: &mut Context<M>, command: &[u8], token: Token) {
        self.requests.propose(cx, &mut self.replica, &self.election, command, token)
    }

    pub(crate) fn submit_batch(&mut self, cx: &mut Context<M>) {
        self.requests.submit_batch(cx, &mut self.replica, &self.election)
    }

    pub(crate) fn note_missing(&mut self, id: ReplicaId) {
        self.membership.note_missing(&self.replica, id)
    }

    pub(crate) fn healthy_voters(&self, control: &NodeControl) -> usize {
        self.membership.healthy_voters(&self.replica, control)
    }

    pub(crate) fn copied(&mut self, id: ReplicaId, index: u64) {
        self.membership.copied(&mut self.replica, id, index)
    }

    pub(crate) fn is_in_place(&self, control: &NodeControl) -> bool {
        self.membership.is_in_place(&self.replica, control)
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.election.is_serving(&self.replica)
    }

    pub(crate) fn reprobe(&mut self, node: NodeId, restarted: bool) {
        self.membership.reprobe(&mut self.replica, node, restarted)
    }

    pub(crate) fn has_lost_majority(&self) -> bool {
        self.membership.has_lost_majority(&self.replica)
    }

    pub(crate) fn overruled_with(&self, gone: &BTreeSet<NodeId>) -> BTreeSet<ReplicaId> {
        self.recovery.overruled_with(&self.replica, gone)
    }

    pub(crate) fn note_overruled(&mut self, id: ReplicaId) {
        self.membership.note_overruled(&self.replica, id)
    }

    pub(crate) fn awaits_peer_replica(&self) -> bool {
        self.membership.awaits_peer_replica(&self.replica)
    }

    pub(crate) fn take_answer(&mut self, from: NodeId, answer: Answer) {
        self.recovery.take_answer(&self.replica, &mut self.membership, from, answer)
    }

    pub(crate) fn unanswered(&self) -> Vec<NodeId> {
        self.recovery.unanswered(&self.replica)
    }
}
