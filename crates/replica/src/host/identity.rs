//! Whose data the disk holds, whether it is current, and which process speaks for each node.

use std::collections::BTreeMap;

use rand::RngExt;

use super::Host;
use crate::disk::LogOp;
use crate::frame::{Answer, Briefing, Item};
use crate::incarnation::{Fences, Incarnation};
use crate::migrate::v1_disks;
use crate::outside::Count;
use crate::stored::{
    self, ENDS_KEY, INCARNATIONS_KEY, MISSED_MEETINGS_KEY, Mark, NODE_SLOT, OWNER_KEY, Owner,
    Position,
};
use crate::{Machine, NodeId, OpenError, Outside, ShardId};

pub(super) struct Identity {
    pub outside: Outside,
    /// The counter shows that this node has been in a cluster since the machine booted.
    pub was_counted: bool,
    /// The owner that a disk of version 0.2.0 gets, once a peer has shown it to be of this cluster.
    owner: Option<Owner>,
    /// The write that holds the latest incarnations. No question is answered before it.
    fences_write: u64,
    questions: BTreeMap<(NodeId, ShardId), (u32, Position)>,
    /// How far the disk had come at the start, until it is known to have been an old one.
    found: Option<(Incarnation, u64)>,
    /// The same for earlier starts that nothing vouched for. A peer that saw more may come
    /// after any number of them.
    ends: Vec<(Incarnation, u64)>,
    missed_meetings: u32,
}

impl Identity {
    pub(super) fn new(outside: Outside) -> Self {
        Self {
            outside,
            was_counted: false,
            owner: None,
            fences_write: 0,
            questions: BTreeMap::new(),
            found: None,
            ends: Vec::new(),
            missed_meetings: 0,
        }
    }
}

impl<M: Machine> Host<M> {
    /// The latest incarnation that it knows of each other node, the members of its groups that
    /// have leapt, and the era, for [`Host::hear_fences`].
    pub fn fences(&self) -> Vec<u8> {
        let lists =
            self.groups.iter().filter_map(|(at, it)| Some((*at, it.members_since_leap()?.clone())));
        lanternpost_cbor::to_vec(&Briefing {
            cluster: self.cluster_id(),
            fences: self.cx.incarnations.others.clone(),
            lists: lists.collect(),
            era: self.cx.era,
            active: self.cx.active_version,
        })
    }

    /// Takes in what a peer would say first on a link, unless that is of another cluster.
    ///
    /// Nodes that an operator has given up are a majority until they hear of it, so a node that has
    /// been away should be given this by every peer in reach before it acts.
    pub fn hear_fences(&mut self, fences: &[u8]) {
        if let Ok(Briefing { cluster: Some(cluster), fences, lists, era, active }) =
            lanternpost_cbor::from_slice(fences)
            && self.cluster_id() == Some(cluster)
            && !self.storage.has_failed()
        {
            self.learn_version(active);
            self.learn_era(era);
            self.take_fences(fences);
            // No fence covers an incarnation that the trusted disks knew nothing of.
            for (shard, members) in lists {
                self.with_group(shard, |group, cx| {
                    // One that a fence has caught waits already, and its status says why.
                    if !group.is_old(cx) {
                        group.hear_members(&members);
                    }
                    if group.removed {
                        group.distrust(cx);
                    }
                });
            }
        }
    }

    /// Refuses another node's disk, and otherwise marks it as this one's.
    pub(super) fn claim_disk(&mut self) -> Result<(), OpenError> {
        let (log, outside) = (&self.cx.disk.log, &self.identity.outside);
        let me = Owner { authority: outside.authority, node: self.cx.me() };
        let owner: Owner = match log.get(NODE_SLOT, OWNER_KEY) {
            Some(bytes) => stored::decode(&bytes)?,
            None => Owner { node: v1_disks::owner(&**log)?.unwrap_or(me.node), ..me },
        };
        if owner.authority != me.authority {
            return Err(OpenError::OtherCluster);
        }
        if owner.node != me.node {
            let member = self.cx.map().and_then(|map| map.nodes.get(&owner.node));
            let name = member.map_or(owner.node.to_string(), |member| member.info.name.clone());
            return Err(OpenError::OtherNode(name));
        }
        self.identity.owner = log.get(NODE_SLOT, OWNER_KEY).is_none().then_some(me);
        if self.cx.map().is_none_or(|map| map.nodes.len() == 1) {
            self.save_owner();
        }
        Ok(())
    }

    fn save_owner(&mut self) {
        let put = |owner| LogOp::Put(NODE_SLOT, OWNER_KEY, stored::encode(&owner));
        self.cx.ops.extend(self.identity.owner.take().map(put));
    }

    /// Goes on with the disk's incarnation if the counter vouches for the disk, or else begins one.
    pub(super) fn resume(&mut self) -> Result<(), OpenError> {
        let has_missed_meetings = self.catch_up_on_meetings()?;
        let (own, counter) = (self.cx.incarnations.own, &*self.identity.outside.counter);
        let count = Count::read(counter);
        self.identity.was_counted = count.is_some();
        self.identity.found = Some((own, self.found.writes));
        let ends = self.cx.disk.log.get(NODE_SLOT, ENDS_KEY).map(|bytes| stored::decode(&bytes));
        self.identity.ends = ends.transpose()?.unwrap_or_default();
        match count {
            Some(count) if count.is_met_by(own, self.found) => {
                Count { mark: self.found, run: self.mark.run, ..count }.write(counter)?;
            }
            // A disk that is ahead of the counter has been used on another machine.
            Some(count) if count.incarnation.number >= own.number => {
                // The count may be of another disk, and a peer may yet show this one to be old.
                self.identity.ends.push((own, self.found.writes));
                self.save_ends();
                self.supersede(count.incarnation);
            }
            // A disk of version 0.2.0 has no incarnation yet that names it.
            _ if has_missed_meetings && self.has_no_one_to_ask() => {
                self.supersede(own.next(self.mark.disk, 0));
            }
            _ => {
                self.identity.ends.push((own, self.found.writes));
                self.save_ends();
                self.begin_incarnation(own);
            }
        }
        Ok(())
    }

    /// As on a disk from before its cluster grew.
    fn has_no_one_to_ask(&self) -> bool {
        self.cx.map().is_some_and(|map| {
            map.nodes.iter().all(|(node, it)| *node == self.cx.me() || !it.state.is_in_cluster())
        })
    }

    /// Rises whenever the disk first hears of a node.
    fn meetings(&self) -> u32 {
        self.identity.missed_meetings + self.cx.incarnations.others.len() as u32
    }

    /// Says whether the disk has missed meetings, and counts on from those. So it is caught once, and
    /// an operator's word need not be given twice, while every copy of it from before is caught too.
    fn catch_up_on_meetings(&mut self) -> Result<bool, OpenError> {
        let stored = self.cx.disk.log.get(NODE_SLOT, MISSED_MEETINGS_KEY);
        self.identity.missed_meetings = stored.map_or(Ok(0), |bytes| stored::decode(&bytes))?;
        let missed = self.identity.outside.meetings.saturating_sub(self.meetings());
        if missed > 0 {
            self.identity.missed_meetings += missed;
            let value = stored::encode(&self.identity.missed_meetings);
            self.cx.ops.push(LogOp::Put(NODE_SLOT, MISSED_MEETINGS_KEY, value));
        }
        Ok(missed > 0)
    }

    fn save_ends(&mut self) {
        self.cx.ops.push(LogOp::Put(NODE_SLOT, ENDS_KEY, stored::encode(&self.identity.ends)));
    }

    /// What the counter is raised to after a write. Outside a cluster there is nothing to forget.
    pub(super) fn count(&self, mark: Mark) -> Option<Count> {
        let (incarnation, meetings) = (self.cx.incarnations.own, self.meetings());
        let count = Count { incarnation, mark, run: mark.run, meetings };
        self.cx.cluster.is_some().then_some(count)
    }

    fn begin_incarnation(&mut self, after: Incarnation) {
        self.cx.incarnations.own = after.next(self.mark.disk, self.cx.rng.random());
        self.storage.speak_after_write = self.cx.next_write;
        self.save_incarnations();
    }

    /// Takes an operator's word for this disk. Whatever is later heard of incarnations up to `date`
    /// can't call it old, since all that they did and the disk lacks has been given up.
    pub(super) fn vouch_for_disk(&mut self, date: u64) {
        self.identity.found = None;
        self.identity.ends.clear();
        self.save_ends();
        self.begin_incarnation(self.cx.incarnations.own.raised_to(date));
        self.groups.values_mut().for_each(|group| group.carry_over(&mut self.cx));
    }

    /// Starts over, since `other` has done things under this node's name that the disk doesn't show.
    fn supersede(&mut self, other: Incarnation) {
        // An incarnation on another disk began with nothing, and so had other replicas.
        if other.is_of_disk(self.mark.disk) {
            tracing::warn!("this disk is an old one, so its replicas catch up before they vote");
            self.cx.incarnations.old_before = other.number + 1;
            self.identity.ends.clear();
            self.save_ends();
        }
        self.begin_incarnation(other);
        (self.mark.run, self.identity.found, self.cx.trust) = (self.cx.rng.random(), None, None);
        self.cx.links.peers.values_mut().for_each(|peer| peer.forget_unsent());
        self.groups.values_mut().for_each(|group| group.distrust(&mut self.cx));
        self.judge_peers();
    }

    /// Compares what a peer saw of an earlier run with what the disk held at the starts since.
    pub(super) fn weigh_sighting(&mut self, incarnation: Incarnation, writes: u64) {
        let mut found = self.identity.found.iter().chain(&self.identity.ends);
        if found.any(|found| found.0 == incarnation && found.1 < writes) {
            self.supersede(self.cx.incarnations.own);
        }
    }

    pub(super) fn take_fences(&mut self, fences: Fences) {
        for (node, heard) in fences {
            let own = self.cx.incarnations.own;
            if node != self.cx.me() {
                self.learn(node, heard);
            } else if own.latest(heard) != own {
                self.supersede(heard);
            }
        }
    }

    /// Takes in an incarnation of another node. Nothing that earlier ones said counts any more.
    pub(super) fn learn(&mut self, node: NodeId, heard: Incarnation) {
        if !self.cx.incarnations.learn(node, heard) {
            return;
        }
        self.groups.values_mut().for_each(|group| group.fence(&mut self.cx, node));
        self.cx.links.peers.get_mut(&node).into_iter().for_each(|peer| peer.dismiss());
        self.save_owner();
        self.save_incarnations();
        self.judge_peers();
    }

    fn save_incarnations(&mut self) {
        let value = stored::encode(&self.cx.incarnations);
        self.cx.ops.push(LogOp::Put(NODE_SLOT, INCARNATIONS_KEY, value));
        self.identity.fences_write = self.cx.next_write;
        self.cx.links.peers.values_mut().for_each(|peer| peer.has_fences = false);
        self.cx.news = true;
        self.ask_anew();
    }

    /// Drops all answers. A set of them counts only if no node changed incarnation in between.
    pub(super) fn ask_anew(&mut self) {
        self.cx.round = self.cx.rng.random();
        self.groups.values_mut().for_each(|group| group.doubt.forget_answers());
        (self.must_ask, self.must_review) = (true, true);
    }

    pub(super) fn take_question(&mut self, from: NodeId, shard: ShardId, round: u32, at: Position) {
        self.identity.questions.insert((from, shard), (round, at));
        self.answer_questions();
    }

    /// An answer is a promise to ignore the asker's earlier incarnations, so it waits for the disk.
    pub(super) fn answer_questions(&mut self) {
        if self.mark.writes < self.identity.fences_write {
            return;
        }
        for ((from, shard), (round, applied)) in std::mem::take(&mut self.identity.questions) {
            let is_set_aside = self.is_set_aside(shard);
            let answer = match self.groups.get_mut(&shard) {
                Some(group) => group.standing(&self.cx, from, applied).map(Answer::Stands),
                None if is_set_aside => Some(Answer::Damaged),
                None => Some(Answer::Absent),
            };
            if let Some(answer) = answer {
                self.cx.links.send(from, &Item::Answer(shard, round, answer));
            }
            self.enqueue(shard);
        }
    }
}

#[cfg(test)]
mod tests;
