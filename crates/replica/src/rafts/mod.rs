//! A set of replicas, and the disk work that they need. It reads what the node's control knows.

mod backup;
mod comparisons;
mod copies;
mod partials;
mod patching;
mod peers;
mod repair;
mod report;
mod scrub;
mod storage;
mod terms;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;

use self::copies::Copies;
use self::storage::{Retired, Storage};
pub use self::terms::{Confirmed, LeadChange, Terms};
use crate::context::Context;
use crate::control::{MapGroup, NodeControl, Order, Replicas};
use crate::frame::Item;
use crate::group::Group;
use crate::shared::Shared;
use crate::stored::{self, MAP_GROUP, Position, ReplicaId, node_of};
use crate::{Disk, Kv, Lane, Load, Loaded, Machine, NodeId, Refusal, ShardId, Token};

pub(crate) struct RaftHost<M: Machine> {
    groups: BTreeMap<ShardId, Box<Group<M>>>,
    /// Groups with something to do, with commands for the next write, and waiting for a write.
    queue: Vec<ShardId>,
    batching: Vec<ShardId>,
    unsynced: BTreeSet<ShardId>,
    /// Groups that wait their turn to read old log.
    starved: VecDeque<ShardId>,
    retired: BTreeMap<ShardId, Retired>,
    storage: Storage,
    copies: Copies,
    partials: partials::Partials,
    repairs: repair::Repairs,
    patchings: patching::Patchings,
    scrub: scrub::Scrub,
    comparisons: comparisons::Comparisons,
    /// Peer replicas' questions that wait for a write to the log.
    questions: BTreeMap<(NodeId, ShardId), (u32, Position)>,
}

impl<M: Machine> RaftHost<M> {
    pub fn new(disk: &Disk) -> Self {
        Self {
            groups: BTreeMap::new(),
            queue: Vec::new(),
            batching: Vec::new(),
            unsynced: BTreeSet::new(),
            starved: VecDeque::new(),
            retired: BTreeMap::new(),
            storage: Storage::default(),
            copies: Copies::default(),
            partials: Default::default(),
            repairs: Default::default(),
            scrub: scrub::Scrub::load(disk),
            comparisons: Default::default(),
            patchings: Default::default(),
            questions: BTreeMap::new(),
        }
    }

    #[cfg(any(test, feature = "fuzzing"))]
    pub fn group(&mut self, shard: ShardId) -> &mut Group<M> {
        self.groups.get_mut(&shard).expect("there is a replica")
    }

    pub fn propose(
        &mut self,
        cx: &mut Context<M>,
        shard: ShardId,
        command: Bytes,
    ) -> Result<Token, Refusal> {
        if command.len() > cx.control.config.tuning.max_command_bytes {
            return Err(Refusal::TooLarge);
        }
        let command = match cx.control.active_version {
            _ if shard == MAP_GROUP => command,
            active if M::version_of(&command) > active => return Err(Refusal::Busy),
            active => M::stamp(command, active),
        };
        let token = cx.shared.token();
        let Some(group) = self.groups.get_mut(&shard).filter(|group| group.is_serving()) else {
            return Err(self.why_not(cx.control, shard));
        };
        group.write_refusal(cx, &command).map_or(Ok(()), Err)?;
        if !group.requests.has_batch() {
            self.batching.push(shard);
        }
        group.propose(cx, &command, token);
        Ok(token)
    }

    pub fn read_barrier(&mut self, cx: &mut Context<M>, shard: ShardId) -> Result<Token, Refusal> {
        let token = cx.shared.token();
        match self.groups.get_mut(&shard).filter(|group| group.is_serving()) {
            Some(group) => group.requests.read_barrier(token),
            None => return Err(self.why_not(cx.control, shard)),
        }
        self.enqueue(cx, shard);
        Ok(token)
    }

    pub fn read<R>(
        &mut self,
        cx: &mut Context<M>,
        shard: ShardId,
        look: impl FnOnce(&mut M, &Kv) -> R,
    ) -> Option<R> {
        let group = self.groups.get_mut(&shard).filter(|group| group.may_answer())?;
        let seen = look(group.machine.as_mut()?, &group.kv);
        cx.shared.reads.blocking += group.kv.take_blocking_reads();
        (!group.kv.is_lost()).then_some(seen)
    }

    pub fn try_read<R>(
        &mut self,
        cx: &mut Context<M>,
        shard: ShardId,
        mut loaded: Loaded,
        look: impl FnOnce(&mut M, &Kv) -> R,
    ) -> Option<Result<R, Load>> {
        if !self.groups.get(&shard)?.kv.take_failed(&mut loaded).is_empty() {
            return None;
        }
        let seen =
            self.read(cx, shard, |machine, kv| kv.try_read(loaded, |kv| look(machine, kv)))?;
        if let Err(load) = &seen {
            cx.shared.reads.misses += load.reads() as u64;
            cx.shared.reads.waits += 1;
        }
        Some(seen)
    }

    pub fn applied(&self, shard: ShardId) -> Option<u64> {
        self.groups
            .get(&shard)
            .filter(|group| group.may_answer())
            .map(|group| group.replica.applied.commands)
    }

    pub fn unvouched_term(&self, shard: ShardId) -> u64 {
        self.groups.get(&shard).map_or(0, |group| group.recovery.unvouched_term)
    }

    pub fn leading(&self, control: &NodeControl) -> usize {
        let is_led_elsewhere =
            |shard| control.leader(shard).is_some_and(|node| node != control.me());
        self.groups
            .values()
            .filter(|group| {
                group.replica.is_leader()
                    || group.election.is_handing_over(control.now_ms)
                        && !is_led_elsewhere(group.replica.shard())
            })
            .count()
    }

    /// Whether it has a replica, or what is left of one, that belongs in another lane.
    pub fn has_strays(&self, lane: &Lane) -> bool {
        self.groups.keys().chain(self.retired.keys()).any(|shard| !lane.has(*shard))
    }

    pub fn has_batches(&self) -> bool {
        !self.batching.is_empty()
    }

    /// When the groups must next be advanced, apart from ticks.
    pub fn due_ms(&self) -> Option<u64> {
        let dues_ms = [
            (!self.queue.is_empty()).then_some(0),
            self.storage.next_seal_ms(),
            self.has_batches().then_some(self.storage.batch_at_ms),
        ];
        dues_ms.into_iter().flatten().min()
    }

    pub fn is_voting_damaged(&self) -> bool {
        self.groups.values().any(|group| group.voting_damaged)
    }

    pub fn is_behind(&self) -> bool {
        self.groups.values().any(|group| group.replica.is_behind())
    }

    /// Whether some read or flush is overdue at `now_ms`.
    pub fn is_hung(&self, now_ms: u64) -> bool {
        self.storage.is_hung(now_ms)
    }

    pub fn lacks_space(&self) -> bool {
        self.storage.lacks_space()
    }

    pub fn tick_groups(&mut self, cx: &mut Context<M>) {
        // Each hand-over pauses its shard for a moment, so those that aren't urgent take turns.
        let must_leave = cx.control.unfit || cx.control.speeds.is_slow(cx.control.me());
        let mut hand_overs = if must_leave { usize::MAX } else { 2 };
        let mut notices = Vec::new();
        for group in self.groups.values_mut() {
            group.tick(cx, cx.control.ticks.is_multiple_of(2), &mut notices);
            group.reconcile(cx);
            group.stop_voting_damaged(cx);
            group.tick_loans(cx);
            if group.owes_flush(cx.now_ms) {
                self.storage.flush_at_ms = 0;
            }
            if hand_overs > 0
                && (must_leave || !self.copies.is_sending(group.replica.shard()))
                && group.hand_over(cx)
            {
                hand_overs -= 1;
            }
        }
        notices.sort_by_key(|it| node_of(it.to));
        for same in notices.chunk_by(|a, b| node_of(a.to) == node_of(b.to)) {
            cx.send(node_of(same[0].to), &Item::Commits(same.into()));
        }
    }

    pub fn review_groups(&mut self, cx: &mut Context<M>) {
        let must_ask = std::mem::take(&mut cx.shared.must_ask);
        for (shard, group) in &mut self.groups {
            if must_ask {
                group.ask(cx);
            }
            group.weigh_recovery(cx);
            group.review(cx);
            if (group.has_work() || group.kv.is_lost())
                && !std::mem::replace(&mut group.queued, true)
            {
                self.queue.push(*shard);
            }
        }
    }

    pub fn advance_groups(&mut self, cx: &mut Context<M>) {
        if self.take_batch_turn(cx) {
            for shard in std::mem::take(&mut self.batching) {
                self.with_group(cx, shard, |group, cx| group.submit_batch(cx));
            }
        }
        for shard in std::mem::take(&mut self.queue) {
            self.advance_group(cx, shard);
        }
    }

    fn advance_group(&mut self, cx: &mut Context<M>, shard: ShardId) {
        let Some(group) = self.groups.get_mut(&shard) else { return };
        group.queued = false;
        group.advance(cx);
        cx.shared.reads.blocking += group.kv.take_blocking_reads();
        group.weigh_recovery(cx);
        if group.replica.is_starved() && !self.starved.contains(&shard) {
            self.starved.push_back(shard);
        }
        if !group.replica.is_synced() {
            self.unsynced.insert(shard);
        }
        if group.kv.is_lost() || group.membership.removed {
            self.close_group(cx, shard);
        } else if group.has_work() {
            self.enqueue(cx, shard);
        }
    }

    /// Acts on a group if there is one, and has it advanced.
    fn with_group(
        &mut self,
        cx: &mut Context<M>,
        shard: ShardId,
        act: impl FnOnce(&mut Group<M>, &mut Context<M>),
    ) {
        if let Some(group) = self.groups.get_mut(&shard) {
            act(group, cx);
            if !std::mem::replace(&mut group.queued, true) {
                self.queue.push(shard);
            }
        }
    }

    fn enqueue(&mut self, cx: &mut Context<M>, shard: ShardId) {
        self.with_group(cx, shard, |_, _| {});
    }

    pub fn why_not(&self, control: &NodeControl, shard: ShardId) -> Refusal {
        let homes = control.homes(shard);
        let reachable = homes.iter().filter(|node| control.is_up(**node)).count();
        let is_alone = self
            .groups
            .get(&shard)
            .is_some_and(|group| group.replica.is_leader() && group.election.claim.is_none());
        match control.leader(shard).filter(|node| *node != control.me()) {
            None if shard != MAP_GROUP && (is_alone || reachable <= homes.len() / 2) => {
                Refusal::NoMajority
            }
            leader => Refusal::NotLeader(leader),
        }
    }

    /// The voters that are given up if the nodes `gone` are.
    pub fn overruled_with(&self, gone: &BTreeSet<NodeId>) -> Vec<(ShardId, ReplicaId)> {
        let groups = self.groups.iter();
        groups
            .flat_map(|(at, it)| it.overruled_with(gone).into_iter().map(|id| (*at, id)))
            .collect()
    }

    pub fn note_overruled(&mut self, cx: &mut Context<M>, shard: ShardId, id: ReplicaId) {
        self.with_group(cx, shard, |group, _| group.note_overruled(id));
    }

    pub fn is_acting_on_trust(&self, control: &NodeControl) -> bool {
        // A map that has no voter left never changes.
        let keeper = self.groups.get(&MAP_GROUP);
        let keeper =
            keeper.filter(|it| it.replica.applied.members.voters.contains(&it.replica.record.id));
        keeper
            .zip(control.map())
            .is_some_and(|(it, map)| map.version < it.replica.least_map_version())
            || self.groups.values().any(|group| group.membership.has_struck_out())
    }
}

impl<M: Machine> Replicas<M> for RaftHost<M> {
    fn obey(&mut self, control: &NodeControl, shared: &mut Shared<M>, order: Order) {
        let (cx, groups) = (&mut Context::new(control, shared), self.groups.values_mut());
        match order {
            Order::Reprobe { node, has_restarted } => {
                groups.for_each(|it| it.reprobe(node, has_restarted))
            }
            Order::Fence(node) => groups.for_each(|it| it.fence(cx, node)),
            Order::Distrust => groups.for_each(|it| it.distrust(cx)),
            Order::CarryOver => groups.for_each(|it| it.carry_over(cx)),
            Order::ForgetAnswers => groups.for_each(|it| it.recovery.forget_answers()),
            Order::Found(shard, homes) => self.found_group(cx, shard, homes),
            Order::ProposeMap(map) => {
                _ = self.propose(cx, MAP_GROUP, stored::encode_tagged(map).into())
            }
        }
    }

    fn map_group(&self) -> MapGroup {
        self.groups.get(&MAP_GROUP).map_or_else(MapGroup::default, |group| MapGroup {
            is_quiet: group.is_serving()
                && !group.requests.has_batch()
                && group.replica.last() == group.replica.applied.at,
            least_version: group.replica.least_map_version(),
        })
    }
}
