//! Whose data the disk holds, whether it is current, and which process speaks for each node.

use rand::RngExt;

use super::old_disks::Witness;
use super::{Context, NodeControl, Order};
use crate::disk::LogOp;
use crate::ids::{lane_of_host, node_of_host};
use crate::incarnation::{Incarnation, IncarnationTable};
use crate::legacy::v1_disks;
use crate::outside::Count;
use crate::stored::{
    self, ENDS_KEY, INCARNATIONS_KEY, MISSED_MEETINGS_KEY, Mark, NODE_SLOT, OWNER_KEY, Owner,
};
use crate::{Machine, NodeId, OpenError, Outside};

#[derive(Clone)]
pub(crate) struct Identity {
    pub outside: Outside,
    /// The counter shows that this node has been in a cluster since the machine booted.
    pub was_counted: bool,
    /// The owner that a disk of version 0.2.0 gets, once a peer has shown it to be of this cluster.
    owner: Option<Owner>,
    /// The write that holds the latest incarnations. No question is answered before it.
    pub incarnation_table_write: u64,
    /// How far the disk had come at the start, until it is known to have been an old one.
    found: Option<(Incarnation, u64)>,
    /// The same for earlier starts that nothing vouched for. A peer that saw more may come
    /// after any number of them.
    ends: Vec<(Incarnation, u64)>,
    missed_meetings: u32,
    /// The counter showed at this start that the disk has all of the last process's writes.
    pub(super) is_vouched_for: bool,
    /// See [`TimesOld`](crate::lane::TimesOld).
    pub(super) times_old: u64,
}

impl Identity {
    pub(super) fn new(outside: Outside) -> Self {
        Self {
            outside,
            was_counted: false,
            owner: None,
            incarnation_table_write: 0,
            found: None,
            ends: Vec::new(),
            missed_meetings: 0,
            is_vouched_for: false,
            times_old: 0,
        }
    }
}

impl NodeControl {
    /// Refuses another node's disk, and otherwise marks it as this one's.
    pub(super) fn claim_disk(&mut self, cx: &mut Context<impl Machine>) -> Result<(), OpenError> {
        let (log, outside) = (&cx.shared.disk.log, &self.identity.outside);
        let me = Owner { authority: outside.authority, node: self.me() };
        let owner: Owner = match log.get(NODE_SLOT, OWNER_KEY) {
            Some(bytes) => stored::decode(&bytes)?,
            None => Owner { node: v1_disks::owner(&**log)?.unwrap_or(me.node), ..me },
        };
        if owner.authority != me.authority {
            return Err(OpenError::OtherCluster);
        }
        if owner.node != me.node {
            let (node, lane) = (node_of_host(owner.node), lane_of_host(owner.node));
            let member = self.cluster_map().and_then(|map| map.nodes.get(&node));
            let mut name = member.map_or(node.to_string(), |member| member.info.name.clone());
            if lane != self.lane.index {
                name += &format!(", as its lane {lane}");
            }
            return Err(OpenError::OtherNode(name));
        }
        self.identity.owner = log.get(NODE_SLOT, OWNER_KEY).is_none().then_some(me);
        if self.map().is_none_or(|map| map.nodes.len() == 1) {
            self.save_owner(cx);
        }
        Ok(())
    }

    fn save_owner(&mut self, cx: &mut Context<impl Machine>) {
        let put = |owner| LogOp::Put(NODE_SLOT, OWNER_KEY, stored::encode(&owner));
        cx.shared.log.ops.extend(self.identity.owner.take().map(put));
    }

    /// Goes on with the disk's incarnation if the counter vouches for the disk, or else begins one.
    pub(super) fn resume(&mut self, cx: &mut Context<impl Machine>) -> Result<(), OpenError> {
        let has_missed_meetings = self.catch_up_on_meetings(cx)?;
        let (own, counter) = (self.incarnations.own, &*self.identity.outside.counter);
        let count = Count::read(counter);
        self.identity.was_counted = count.is_some();
        self.identity.found = Some((own, cx.shared.log.found.writes));
        let ends = cx.shared.disk.log.get(NODE_SLOT, ENDS_KEY).map(|bytes| stored::decode(&bytes));
        self.identity.ends = ends.transpose()?.unwrap_or_default();
        let missed = self.identity.outside.missed_by(own, cx.shared.log.found);
        match count {
            Some(count) if count.is_met_by(own, cx.shared.log.found) => {
                Count { mark: cx.shared.log.found, run: cx.shared.log.mark.run, ..count }
                    .write(counter)?;
                self.identity.is_vouched_for = true;
            }
            // A disk that is ahead of the counter has been used on another machine.
            Some(count) if count.incarnation.number >= own.number => {
                // The count may be of another disk, and a peer may yet show this one to be old.
                self.identity.ends.push((own, cx.shared.log.found.writes));
                self.save_ends(cx);
                self.supersede(cx, count.incarnation, Witness::ThisStart);
            }
            _ if let Some(missed) = missed => self.supersede(cx, missed, Witness::ThisStart),
            // A disk of version 0.2.0 has no incarnation yet that names it.
            _ if has_missed_meetings && self.has_no_one_to_ask() => {
                self.supersede(cx, own.next(cx.shared.log.mark.disk, 0), Witness::ThisStart);
            }
            _ => {
                self.identity.ends.push((own, cx.shared.log.found.writes));
                self.save_ends(cx);
                self.begin_incarnation(cx, own);
            }
        }
        Ok(())
    }

    /// As on a disk from before its cluster grew.
    fn has_no_one_to_ask(&self) -> bool {
        self.cluster_map().is_some_and(|map| {
            map.nodes.iter().all(|(node, it)| *node == self.node() || !it.state.is_in_cluster())
        })
    }

    /// Rises whenever the disk first hears of a node.
    fn meetings(&self) -> u32 {
        self.identity.missed_meetings + self.incarnations.others.len() as u32
    }

    /// Says whether the disk has missed meetings, and counts on from those. So it is caught once, and
    /// an operator's word need not be given twice, while every copy of it from before is caught too.
    fn catch_up_on_meetings(&mut self, cx: &mut Context<impl Machine>) -> Result<bool, OpenError> {
        let stored = cx.shared.disk.log.get(NODE_SLOT, MISSED_MEETINGS_KEY);
        self.identity.missed_meetings = stored.map_or(Ok(0), |bytes| stored::decode(&bytes))?;
        let noted = self.identity.outside.meetings;
        let missed = noted.map_or(1, |noted| noted.saturating_sub(self.meetings()));
        if missed > 0 {
            self.identity.missed_meetings += missed;
            let value = stored::encode(&self.identity.missed_meetings);
            cx.shared.log.ops.push(LogOp::Put(NODE_SLOT, MISSED_MEETINGS_KEY, value));
        }
        Ok(missed > 0)
    }

    fn save_ends(&mut self, cx: &mut Context<impl Machine>) {
        cx.shared.log.ops.push(LogOp::Put(
            NODE_SLOT,
            ENDS_KEY,
            stored::encode(&self.identity.ends),
        ));
    }

    /// What the counter is raised to after a write. Outside a cluster there is nothing to forget.
    pub fn count(&self, mark: Mark) -> Option<Count> {
        let (incarnation, meetings) = (self.incarnations.own, self.meetings());
        let count = Count { incarnation, mark, run: mark.run, meetings };
        self.cluster.is_some().then_some(count)
    }

    fn begin_incarnation(&mut self, cx: &mut Context<impl Machine>, after: Incarnation) {
        self.incarnations.own = after.next(cx.shared.log.mark.disk, cx.shared.rng.random());
        cx.shared.log.speak_after_write = cx.shared.log.next_write;
        self.save_incarnations(cx);
    }

    /// Takes an operator's word for this disk. Whatever is later heard of incarnations up to `date`
    /// can't call it old, since all that they did and the disk lacks has been given up.
    pub fn vouch_for_disk(&mut self, cx: &mut Context<impl Machine>, date: u64) {
        self.identity.found = None;
        self.identity.ends.clear();
        self.save_ends(cx);
        self.disregard_old_disks(cx);
        self.begin_incarnation(cx, self.incarnations.own.raised_to(date));
        self.order(cx, Order::CarryOver);
    }

    /// Starts over, since `other` has done things under this node's name that the disk doesn't show.
    fn supersede(&mut self, cx: &mut Context<impl Machine>, other: Incarnation, witness: Witness) {
        // An incarnation on another disk began with nothing, and so had other replicas.
        if other.is_of_disk(cx.shared.log.mark.disk) {
            self.call_disk_old(cx, other);
            self.tell_lanes_of_old_disk(cx, witness);
        }
        self.start_over(cx, other);
    }

    pub(super) fn call_disk_old(&mut self, cx: &mut Context<impl Machine>, other: Incarnation) {
        tracing::warn!("this disk is an old one, so its replicas catch up before they vote");
        self.incarnations.old_before = other.number + 1;
        self.identity.ends.clear();
        self.save_ends(cx);
    }

    pub(super) fn start_over(&mut self, cx: &mut Context<impl Machine>, other: Incarnation) {
        self.begin_incarnation(cx, other);
        (cx.shared.log.mark.run, self.identity.found, self.trust) =
            (cx.shared.rng.random(), None, None);
        cx.shared.outboxes.forget_all();
        self.order(cx, Order::Distrust);
        self.judge_peers(cx);
    }

    /// Compares what a peer saw of an earlier run with what the disk held at the starts since.
    pub(super) fn weigh_sighting(
        &mut self,
        cx: &mut Context<impl Machine>,
        incarnation: Incarnation,
        writes: u64,
    ) {
        let mut found = self.identity.found.iter().chain(&self.identity.ends);
        if found.any(|found| found.0 == incarnation && found.1 < writes) {
            self.supersede(cx, self.incarnations.own, Witness::Peer);
        }
    }

    pub fn take_incarnation_table(
        &mut self,
        cx: &mut Context<impl Machine>,
        incarnation_table: IncarnationTable,
    ) {
        for (node, heard) in incarnation_table {
            let own = self.incarnations.own;
            if node != self.me() {
                self.learn(cx, node, heard);
            } else if own.latest(heard) != own {
                self.supersede(cx, heard, Witness::Peer);
            }
        }
    }

    /// Takes in an incarnation of another node. Nothing that earlier ones said counts any more.
    pub fn learn(&mut self, cx: &mut Context<impl Machine>, node: NodeId, heard: Incarnation) {
        if !self.incarnations.learn(node, heard) {
            return;
        }
        self.order(cx, Order::Fence(node));
        cx.shared.outboxes.forget(node);
        self.links.peers.get_mut(&node).into_iter().for_each(|peer| peer.dismiss());
        self.save_owner(cx);
        self.save_incarnations(cx);
        self.judge_peers(cx);
    }

    fn save_incarnations(&mut self, cx: &mut Context<impl Machine>) {
        let value = stored::encode(&self.incarnations);
        cx.shared.log.ops.push(LogOp::Put(NODE_SLOT, INCARNATIONS_KEY, value));
        self.identity.incarnation_table_write = cx.shared.log.next_write;
        self.links.peers.values_mut().for_each(|peer| peer.has_incarnation_table = false);
        cx.shared.news = true;
        self.ask_anew(cx);
    }

    /// Drops all answers. A set of them counts only if no node changed incarnation in between.
    pub fn ask_anew(&mut self, cx: &mut Context<impl Machine>) {
        self.round = cx.shared.rng.random();
        self.order(cx, Order::ForgetAnswers);
        (cx.shared.must_ask, cx.shared.must_review) = (true, true);
    }
}
