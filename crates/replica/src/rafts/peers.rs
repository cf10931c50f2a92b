//! What replicas hear from their peer replicas, and say to them.

use super::RaftHost;
use crate::context::Context;
use crate::control::NodeControl;
use crate::frame::{Answer, Heartbeat, Item};
use crate::stored::{Members, Position, node_of};
use crate::{HostId, Machine, NodeId, ShardId};

impl<M: Machine> RaftHost<M> {
    pub fn members_since_term_bumps(&self) -> impl Iterator<Item = (ShardId, Members)> {
        self.groups
            .iter()
            .filter_map(|(at, it)| Some((*at, it.replica.members_since_term_bump()?.clone())))
    }

    pub fn hear_members(&mut self, cx: &mut Context<M>, shard: ShardId, members: &Members) {
        self.with_group(cx, shard, |group, cx| {
            // One that a fence has caught waits already, and its status says why.
            if !group.recovery.is_old(cx.control) {
                group.hear_members(members);
            }
            if group.membership.removed {
                group.distrust(cx);
            }
        });
    }

    pub fn voters_in_ended_lanes(&self, control: &NodeControl) -> Vec<(ShardId, HostId)> {
        let voters = self.groups.iter().flat_map(|(shard, group)| {
            group.replica.applied.members.voters.iter().map(|id| (*shard, node_of(*id)))
        });
        voters.filter(|(_, host)| control.has_ended(*host)).collect()
    }

    pub fn take_absence(&mut self, cx: &mut Context<M>, shard: ShardId, host: HostId) {
        self.with_group(cx, shard, |group, _| group.take_answer(host, Answer::Absent));
    }

    pub(super) fn take_question(
        &mut self,
        cx: &mut Context<M>,
        from: NodeId,
        shard: ShardId,
        round: u32,
        at: Position,
    ) {
        self.questions.insert((from, shard), (round, at));
        self.answer_questions(cx);
    }

    /// An answer is a promise to ignore the asker's earlier incarnations, so it waits for the disk.
    pub(super) fn answer_questions(&mut self, cx: &mut Context<M>) {
        if cx.shared.log.mark.writes < cx.control.identity.incarnation_table_write {
            return;
        }
        for ((from, shard), (round, applied)) in std::mem::take(&mut self.questions) {
            let is_set_aside = self.is_set_aside(shard);
            let answer = match self.groups.get_mut(&shard) {
                Some(group) => group.replica_status(cx, from, applied).map(Answer::Stands),
                None if is_set_aside => Some(Answer::Damaged),
                None => Some(Answer::Absent),
            };
            if let Some(answer) = answer {
                cx.send(from, &Item::Answer(shard, round, answer));
            }
            self.enqueue(cx, shard);
        }
    }

    pub fn take_shard_item(&mut self, cx: &mut Context<M>, from: NodeId, item: Item) {
        match item {
            Item::Heartbeat(_) | Item::Cluster(_) | Item::Admin(..) | Item::AdminAnswer(..) => {}
            Item::Raft(shard, message) if node_of(message.from) == from => {
                if self
                    .groups
                    .get(&shard)
                    .is_some_and(|group| group.replica.record.id == message.to)
                {
                    self.with_group(cx, shard, |group, cx| group.receive(cx, message));
                } else {
                    cx.send(from, &Item::Missing(shard, message.to));
                }
            }
            Item::Raft(..) => {}
            Item::Commits(notices) => {
                for notice in notices.into_iter().filter(|it| node_of(it.from) == from) {
                    self.with_group(cx, notice.shard, |group, cx| {
                        if group.replica.record.id == notice.to {
                            group.hear_commit(cx, notice);
                        }
                    });
                }
            }
            Item::Missing(shard, id) if node_of(id) != from => {
                self.with_group(cx, shard, |group, _| group.note_overruled(id));
            }
            Item::Missing(shard, id) => {
                self.with_group(cx, shard, |group, _| group.note_missing(id))
            }
            Item::Ask(shard, round, applied) => self.take_question(cx, from, shard, round, applied),
            Item::Answer(shard, round, answer) if round == cx.control.round => {
                answer
                    .replica_status()
                    .iter()
                    .for_each(|it| self.drop_retired(cx, shard, &it.members));
                self.with_group(cx, shard, |group, _| group.take_answer(from, answer));
            }
            Item::Answer(..) => {}
            Item::Chunk(chunk) => self.take_chunk(cx, from, *chunk),
            Item::ChunkAnswer(copy, answer) => self.take_chunk_answer(cx, copy, *answer),
            Item::AskRecords(shard, asked) => self.take_records_question(from, shard, asked),
            Item::Compare(shard, at) => self.take_comparison(cx, shard, at),
            Item::Digest(shard, at, digest) => self.take_digest(cx, from, (shard, at), digest),
            Item::AskKeys(shard, at, read) => self.with_group(cx, shard, |group, cx| {
                if let Some(lent) = group.lend(cx, at, &read) {
                    cx.send(from, &Item::Keys(shard, at, lent));
                }
            }),
            Item::AskExcerpt(shard, key) => self.lend_excerpt(cx, from, shard, key),
            Item::Excerpt(shard, at, excerpt) => self.take_excerpt(cx, shard, at, excerpt),
            Item::Keys(shard, at, lent) => {
                self.with_group(cx, shard, |group, _| group.take_lent(at, lent));
            }
            Item::Records(shard, asked, records) => {
                let records = records.into_iter().map(|(at, record)| (at, record.0));
                self.take_records(shard, asked, records.collect())
            }
        }
    }

    /// The fields of a heartbeat that speak of replicas.
    pub fn describe(&self, control: &NodeControl) -> Heartbeat {
        let waiting = self.groups.iter().filter(|(_, group)| group.recovery.is_waiting());
        Heartbeat {
            degraded: self.knows_of_degraded(control),
            behind: self.laggards(),
            unfit: self.is_behind(),
            copying: self.copies.under_way().collect(),
            claims: self.groups.values().filter_map(|group| group.election.claim).collect(),
            waiting: waiting.map(|(shard, _)| *shard).collect(),
            lacking: self.lacking(control).collect(),
            voting_damaged: self
                .groups
                .values()
                .filter(|it| it.voting_damaged)
                .map(|it| it.replica.shard())
                .collect(),
            ..Heartbeat::default()
        }
    }
}
