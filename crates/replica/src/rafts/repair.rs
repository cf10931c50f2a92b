//! Replacing a damaged run of history with the same records from another replica.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::RaftHost;
use crate::context::Context;
use crate::frame::Item;
use crate::job::Work;
use crate::kv::Damage;
use crate::stored::node_of;
use crate::{DiskError, Machine, NodeId, ShardId};

/// How long a peer replica has before the next is asked.
const ASK_EVERY_MS: u64 = 250;
/// After this many answers that were of no use, with every peer replica in reach, the whole replica is
/// rebuilt instead. A peer replica that is behind or can't read the records gives none, and could send no
/// copy either.
const MOST_ANSWERS: usize = 40;
/// After this many questions about one run, the operator is told that it may never be repaired.
const QUESTIONS_TILL_STUCK: usize = 40;
/// The most questions from others that wait for the disk. They are asked again.
const MOST_WAITING: usize = 64;

#[derive(Default)]
pub(super) struct Repairs {
    own: BTreeMap<ShardId, Repair>,
    /// Reads for other nodes.
    pub reads: VecDeque<Work>,
    pub count: u64,
}

impl Repairs {
    pub(super) fn stuck(&self) -> usize {
        self.own.values().filter(|repair| repair.questions > QUESTIONS_TILL_STUCK).count()
    }
}

struct Repair {
    damage: Damage,
    ask_at_ms: u64,
    questions: usize,
    answers: usize,
    /// A job with an answer waits for the disk.
    is_storing: bool,
    /// So does one with no records. It is the earlier of the two.
    is_probing: bool,
}

impl<M: Machine> RaftHost<M> {
    pub fn tick_repairs(&mut self, cx: &mut Context<M>) {
        let mut before = std::mem::take(&mut self.repairs.own);
        let mut found = Vec::new();
        for (&shard, group) in &self.groups {
            let Some(damage) = group.kv.damage() else { continue };
            let known = before.remove(&shard).filter(|repair| repair.damage == damage);
            found.extend(known.is_none().then_some(shard));
            let mut repair = known.unwrap_or(Repair {
                damage,
                ask_at_ms: 0,
                questions: 0,
                answers: 0,
                is_storing: false,
                is_probing: false,
            });
            if cx.now_ms >= repair.ask_at_ms {
                let nodes = group.replica.applied.members.all().map(node_of);
                let (up, down): (Vec<_>, Vec<_>) = nodes
                    .filter(|node| *node != cx.control.me())
                    .partition(|node| cx.control.is_up(*node));
                if let Some(nth) = repair.questions.checked_rem(up.len()) {
                    cx.send(up[nth], &Item::AskRecords(shard, repair.damage.clone()));
                }
                // With no records, this only looks whether the disk can read them again.
                if repair.questions % 4 == 1 && !repair.is_storing && !repair.is_probing {
                    repair.is_probing = true;
                    let (slot, damage) = (group.kv.slot(), repair.damage.clone());
                    let work = Work::Repair { shard, slot, damage, records: Vec::new() };
                    self.storage.chores.push_back(work);
                }
                repair.ask_at_ms = cx.now_ms + ASK_EVERY_MS;
                repair.questions += 1;
                if !down.is_empty() {
                    repair.answers = 0;
                } else if repair.answers > MOST_ANSWERS {
                    tracing::error!(shard, "no other replica has supplied the damaged records");
                    group.kv.mark_lost();
                }
            }
            self.repairs.own.insert(shard, repair);
        }
        found.into_iter().for_each(|shard| self.suspect(shard));
    }

    pub(super) fn take_records_question(&mut self, from: NodeId, shard: ShardId, asked: Damage) {
        // Each run has its checksum, so a replica that is damaged elsewhere can help too.
        if let Some(group) = self.groups.get(&shard).filter(|group| group.recovery.is_cleared())
            && self.repairs.reads.len() < MOST_WAITING
        {
            let history = group.kv.history();
            self.repairs.reads.push_back(Work::Supply { to: from, shard, asked, history });
        }
    }

    pub(super) fn take_records(
        &mut self,
        shard: ShardId,
        asked: Damage,
        records: Vec<(u64, Bytes)>,
    ) {
        let repair = self.repairs.own.get_mut(&shard);
        // An answer that the disk has yet to take says nothing against the next one.
        let Some(repair) = repair.filter(|it| it.damage == asked && !it.is_storing) else { return };
        repair.answers += 1;
        let is_whole = records.iter().all(|(pos, _)| asked.positions.contains(pos))
            && records.last().is_some_and(|(pos, _)| pos + 1 == asked.positions.end);
        if let Some(group) = self.groups.get(&shard)
            && is_whole
            && group.kv.damage().as_ref() == Some(&asked)
        {
            let slot = group.kv.slot();
            repair.is_storing = true;
            self.storage.chores.push_back(Work::Repair { shard, slot, damage: asked, records });
        }
    }

    /// Takes the outcome of a [`Work::Repair`].
    pub(super) fn tried_repair(
        &mut self,
        shard: ShardId,
        damage: &Damage,
        result: &Result<bool, DiskError>,
    ) {
        if let Some(repair) = self.repairs.own.get_mut(&shard).filter(|it| it.damage == *damage) {
            repair.is_storing &= std::mem::take(&mut repair.is_probing);
            // A disk without room says nothing against the answers.
            repair.answers = if result.is_ok() { repair.answers } else { 0 };
        }
        if *result == Ok(true)
            && self.groups.get(&shard).is_some_and(|group| group.kv.forget_damage(damage))
        {
            let Damage { log, positions } = damage;
            tracing::warn!(shard, log, ?positions, "damaged history was repaired");
            self.repairs.own.remove(&shard);
            self.repairs.count += 1;
        }
    }
}
