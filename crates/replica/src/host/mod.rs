//! The host: its interface, and the order of one round of work.

mod backup;
mod cluster;
mod copies;
mod era;
#[cfg(feature = "fuzzing")]
pub(crate) mod fuzzing;
mod identity;
mod partials;
mod peers;
mod reach;
mod repair;
mod report;
mod scrub;
mod storage;
mod terms;
mod verdicts;
mod version;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::cluster::Wishes;
use self::copies::Copies;
use self::identity::Identity;
pub use self::storage::DiskProbe;
use self::storage::{Retired, Storage};
pub use self::terms::{Confirmed, Terms};
use crate::context::Context;
use crate::frame::{Beat, Restored};
use crate::group::Group;
use crate::outside::Count;
use crate::stored::{
    self, CLUSTER_KEY, INCARNATIONS_KEY, MAP_GROUP, MARK_KEY, Mark, NODE_SLOT, RESTORED_KEY,
};
use crate::{
    ClusterMap, Config, Disk, Event, Kv, Load, Loaded, Machine, NodeId, OpenError, Outside,
    Refusal, ShardId, Token,
};

/// All of one node's replicas. Times are milliseconds on any clock that never goes back.
///
/// After any batch of inputs, call [`Host::advance`] once and then drain [`Host::next_event`].
pub struct Host<M: Machine> {
    cx: Context<M>,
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
    scrub: scrub::Scrub,
    wishes: Wishes,
    earlier_maps: VecDeque<ClusterMap>,
    /// The log's durable mark, and the one that the disk had at this start.
    mark: Mark,
    found: Mark,
    identity: Identity,
    restored: Option<Restored>,
    /// What heartbeats say to every peer.
    beat: Beat,
    /// The driver's time at the last advance.
    clock_ms: u64,
    next_tick_ms: u64,
    map_changed_ms: u64,
    ticks: u64,
    last_token: u64,
    /// Liveness or a claim has changed, so every group must look again.
    must_review: bool,
    must_ask: bool,
    /// Since when it has lacked a link that half or more of its peers have.
    cut_since_ms: Option<u64>,
}

impl<M: Machine> Host<M> {
    /// As [`Host::open_with`], for a node that keeps nothing outside its disk.
    pub fn open(
        config: Config,
        machines: M::Config,
        disk: Disk,
        now_ms: u64,
    ) -> Result<Self, OpenError> {
        Self::open_with(config, machines, disk, Outside::default(), now_ms)
    }

    /// Loads what the disk holds. The time that takes doesn't grow with the shards' size.
    pub fn open_with(
        config: Config,
        machines: M::Config,
        disk: Disk,
        outside: Outside,
        now_ms: u64,
    ) -> Result<Self, OpenError> {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed ^ u64::from(config.me.id) << 48);
        let stored = |key| disk.log.get(NODE_SLOT, key);
        let found = stored(MARK_KEY).map(|bytes| stored::decode(&bytes)).transpose()?;
        let found = found.unwrap_or_else(|| Mark { disk: rng.random(), ..Mark::default() });
        let cluster = stored(CLUSTER_KEY).map(|bytes| stored::decode_tagged(&bytes)).transpose()?;
        let restored = stored(RESTORED_KEY).map(|bytes| stored::decode(&bytes)).transpose()?;
        let incarnations = stored(INCARNATIONS_KEY).map(|bytes| stored::decode(&bytes));
        let incarnations = incarnations.transpose()?.unwrap_or_default();
        let (round, scrub) = (rng.random(), scrub::Scrub::load(&disk));
        let mut host = Self {
            mark: Mark { run: rng.random(), ..found },
            cx: Context {
                config,
                machines,
                disk,
                rng,
                now_ms: 0,
                events: VecDeque::new(),
                links: Default::default(),
                cluster,
                incarnations,
                round,
                witness: Default::default(),
                trust: None,
                era: 0,
                active_version: 0,
                applied_map: None,
                directory: BTreeMap::new(),
                ops: Vec::new(),
                next_write: found.writes + 1,
                unflushed_bytes: 0,
                proposed_bytes: 0,
                patience: Default::default(),
                speeds: Default::default(),
                disk_full: false,
                reserve_used_bytes: 0,
                reserve_spent: false,
                disk_hung: false,
                stopping: false,
                unfit: false,
                is_only_cut: false,
                news: true,
                elections_won: 0,
                reads: Default::default(),
            },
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
            scrub,
            wishes: Wishes::default(),
            earlier_maps: VecDeque::new(),
            found,
            identity: Identity::new(outside),
            restored,
            beat: Beat::default(),
            clock_ms: now_ms,
            next_tick_ms: 0,
            map_changed_ms: 0,
            ticks: 0,
            last_token: 0,
            must_review: true,
            must_ask: false,
            cut_since_ms: None,
        };
        host.load_version()?;
        host.claim_disk()?;
        host.load_era()?;
        Count::recall(&*host.identity.outside.counter, host.cx.incarnations.own, found)?;
        host.resume()?;
        host.load()?;
        host.groups.values().for_each(|group| _ = group.kv.take_blocking_reads());
        Ok(host)
    }

    /// Proposes a command. Its token ends in [`Event::Applied`] or [`Event::Failed`].
    ///
    /// Commands proposed here to one shard are applied in that order, if at all.
    pub fn propose(&mut self, shard: ShardId, command: Bytes) -> Result<Token, Refusal> {
        if command.len() > self.cx.config.tuning.max_command_bytes {
            return Err(Refusal::TooLarge);
        }
        if M::version_of(&command) > self.cx.active_version && shard != MAP_GROUP {
            return Err(Refusal::Busy);
        }
        let token = self.token();
        let Some(group) = self.groups.get_mut(&shard).filter(|group| group.is_serving()) else {
            return Err(self.why_not(shard));
        };
        group.write_refusal(&self.cx).map_or(Ok(()), Err)?;
        if !group.has_batch() {
            self.batching.push(shard);
        }
        group.propose(&mut self.cx, &command, token);
        Ok(token)
    }

    /// Asks, on the leader, for a linearizable read. Its token ends in [`Event::Readable`] or
    /// [`Event::Failed`].
    pub fn read_barrier(&mut self, shard: ShardId) -> Result<Token, Refusal> {
        let token = self.token();
        match self.groups.get_mut(&shard).filter(|group| group.is_serving()) {
            Some(group) => group.read_barrier(token),
            None => return Err(self.why_not(shard)),
        }
        self.enqueue(shard);
        Ok(token)
    }

    /// Looks at the local replica, which may be behind. `None` if there is none, or it is damaged,
    /// or its disk may be an old one. [`Event::Reset`] says when that changes.
    ///
    /// Reading the [`Kv`] may wait for the disk, so a node does that through [`Host::try_read`].
    pub fn read<R>(&mut self, shard: ShardId, look: impl FnOnce(&mut M, &Kv) -> R) -> Option<R> {
        let group = self.groups.get_mut(&shard).filter(|group| group.may_answer())?;
        let seen = look(group.machine.as_mut()?, &group.kv);
        self.cx.reads.blocking += group.kv.take_blocking_reads();
        (!group.kv.is_lost()).then_some(seen)
    }

    /// As [`Host::read`], without waiting for the disk. If `look` needs it, run the [`Load`] on
    /// another thread, and try again with what that has loaded. `None` also if that load failed.
    pub fn try_read<R>(
        &mut self,
        shard: ShardId,
        mut loaded: Loaded,
        look: impl FnOnce(&mut M, &Kv) -> R,
    ) -> Option<Result<R, Load>> {
        if !self.groups.get(&shard)?.kv.take_failed(&mut loaded).is_empty() {
            return None;
        }
        let seen = self.read(shard, |machine, kv| kv.try_read(loaded, |kv| look(machine, kv)))?;
        if let Err(load) = &seen {
            self.cx.reads.misses += load.reads() as u64;
            self.cx.reads.waits += 1;
        }
        Some(seen)
    }

    /// How many commands the local replica has applied, if [`Host::read`] would answer.
    pub fn applied(&self, shard: ShardId) -> Option<u64> {
        self.groups
            .get(&shard)
            .filter(|group| group.may_answer())
            .map(|group| group.applied.commands)
    }

    /// Who leads a shard, if that node is within reach. This is known on nodes with no replica too.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.cx.directory.get(&shard).filter(|(_, claim)| claim.serving).map(|(node, _)| *node)
    }

    /// The map, once the cluster is founded and this node has heard of it.
    pub fn map(&self) -> Option<&ClusterMap> {
        self.cx.map()
    }

    /// Starts handing over all leadership, before a stop. It is done when [`Host::leading`] is 0.
    pub fn step_aside(&mut self) {
        (self.cx.stopping, self.cx.news) = (true, true);
        self.next_tick_ms = 0;
    }

    /// How many groups this node leads, or has yet to hear a successor for.
    pub fn leading(&self) -> usize {
        let is_led_elsewhere = |shard| self.leader(shard).is_some_and(|node| node != self.cx.me());
        self.groups
            .values()
            .filter(|group| {
                group.is_leader()
                    || group.election.is_handing_over(self.cx.now_ms)
                        && !is_led_elsewhere(group.shard())
            })
            .count()
    }

    /// The next event.
    pub fn next_event(&mut self) -> Option<Event<M::Output>> {
        self.cx.events.pop_front()
    }

    /// When [`Host::advance`] is due if nothing else happens. It may be due already.
    pub fn wake_at_ms(&self) -> u64 {
        let is_busy =
            !self.queue.is_empty() || self.must_review || self.cx.news || self.storage.is_sealing();
        let write_ms =
            self.next_write_ms().filter(|_| !self.cx.ops.is_empty() || !self.batching.is_empty());
        let batch_ms = (!self.batching.is_empty()).then_some(self.storage.batch_at_ms);
        let due_ms = if is_busy {
            0
        } else {
            write_ms.into_iter().chain(batch_ms).fold(self.next_tick_ms, u64::min)
        };
        self.clock_ms + due_ms.saturating_sub(self.cx.now_ms)
    }

    /// Acts on all input since the last call, and on timers.
    pub fn advance(&mut self, now_ms: u64) {
        let passed_ms = now_ms.saturating_sub(self.clock_ms);
        self.clock_ms += passed_ms;
        self.time_round(passed_ms.saturating_sub(self.next_tick_ms.saturating_sub(self.cx.now_ms)));
        self.cx.now_ms += passed_ms.min(2 * self.cx.tick_ms());
        self.cx.patience.fade(passed_ms);
        self.cx.patience.add_lateness(passed_ms.saturating_sub(2 * self.cx.tick_ms()));
        self.cx.news |= self.beat.silence_ms != self.cx.silence_ms();
        if self.storage.has_failed() {
            return;
        }
        let is_tick = self.cx.now_ms >= self.next_tick_ms;
        if is_tick {
            self.next_tick_ms = self.cx.now_ms + self.cx.tick_ms();
            self.tick();
            let silent_ms = self
                .cx
                .links
                .peers
                .values()
                .filter_map(|peer| Some(peer.heard_ms? + peer.limit_ms));
            self.next_tick_ms = silent_ms.fold(self.next_tick_ms, u64::min);
        }
        if is_tick || self.must_review {
            self.review();
        }
        if self.take_batch_turn() {
            for shard in std::mem::take(&mut self.batching) {
                self.with_group(shard, |group, cx| group.submit_batch(cx));
            }
        }
        for shard in std::mem::take(&mut self.queue) {
            self.advance_group(shard);
        }
        if let Some(map) = self.cx.applied_map.take() {
            self.adopt_map(map);
        }
        if self.cx.news {
            self.publish();
        }
        self.start_jobs();
        self.cx.speeds.note_write(self.storage.write_under_way());
        self.send_frames(is_tick);
    }

    fn advance_group(&mut self, shard: ShardId) {
        let Some(group) = self.groups.get_mut(&shard) else { return };
        group.queued = false;
        group.advance(&mut self.cx);
        self.cx.reads.blocking += group.kv.take_blocking_reads();
        group.weigh_doubt(&mut self.cx);
        if group.is_starved() && !self.starved.contains(&shard) {
            self.starved.push_back(shard);
        }
        if !group.is_synced() {
            self.unsynced.insert(shard);
        }
        if group.kv.is_lost() || group.removed {
            self.close_group(shard);
        } else if group.has_work() {
            self.enqueue(shard);
        }
    }

    fn tick(&mut self) {
        self.ticks += 1;
        let tick_ms = self.cx.tick_ms();
        self.cx.links.peers.values_mut().for_each(|peer| peer.patience.fade(tick_ms));
        self.judge_peers();
        self.must_ask |= self.ticks.is_multiple_of(8);
        self.cx.trust.take_if(|trust| trust.until_ms <= self.cx.now_ms);
        self.tick_retired();
        self.retry_reads();
        let is_limping = self.groups.values().any(|group| group.limping);
        // Under overload the log's thread is late too, and no other node would do better.
        let grace_ms = self.cx.silence_ms() - self.cx.config.tuning.silence_ms;
        let is_stalled = self.storage.is_hung(self.cx.now_ms.saturating_sub(grace_ms));
        if std::mem::replace(&mut self.cx.disk_hung, is_stalled) != is_stalled {
            tracing::warn!(is_hung = is_stalled, "the disk's state has changed");
            self.cx.news = true;
        }
        self.weigh_reserve();
        self.cx.news |= self.ticks.is_multiple_of(4)
            && (self.beat.degraded != self.knows_of_degraded()
                || self.beat.behind != self.laggards());
        let is_cut = self.weigh_reach();
        let is_failing = self.cx.stopping || is_limping || self.cx.disk_full || is_stalled;
        let unfit = is_failing || is_cut;
        (self.cx.unfit, self.cx.is_only_cut) = (unfit, is_cut && !is_failing);
        self.cx.news |= self.beat.unfit != self.shuns_leadership();
        // Each hand-over pauses its shard for a moment, so those that aren't urgent take turns.
        let must_leave = unfit || self.cx.speeds.is_slow(self.cx.me());
        let mut hand_overs = if must_leave { usize::MAX } else { 2 };
        for group in self.groups.values_mut() {
            group.tick(&mut self.cx, self.ticks.is_multiple_of(2));
            group.reconcile(&mut self.cx);
            group.stop_limping(&self.cx);
            if hand_overs > 0
                && (must_leave || !self.copies.is_sending(group.shard()))
                && group.hand_over(&mut self.cx)
            {
                hand_overs -= 1;
            }
        }
        self.tick_cluster();
        self.tick_copies();
        self.tick_partials();
        self.tick_repairs();
    }

    fn weigh_reserve(&mut self) {
        let cx = &mut self.cx;
        if !cx.disk_full {
            cx.reserve_used_bytes = 0;
        }
        cx.reserve_spent = self.storage.is_log_stuck() || cx.has_used_reserve();
        cx.news |= self.beat.reserve_spent != cx.reserve_spent;
    }

    /// A node that is behind keeps what it leads, but would stall any shard that it was handed.
    fn shuns_leadership(&self) -> bool {
        self.cx.unfit || self.groups.values().any(|group| group.is_behind())
    }

    /// Has every group look at liveness and the directory again.
    fn review(&mut self) {
        if std::mem::take(&mut self.must_review) {
            self.count_votes();
            self.rebuild_directory();
        }
        let must_ask = std::mem::take(&mut self.must_ask);
        for (shard, group) in &mut self.groups {
            if must_ask {
                group.ask(&mut self.cx);
            }
            group.weigh_doubt(&mut self.cx);
            group.review(&mut self.cx);
            if (group.has_work() || group.kv.is_lost())
                && !std::mem::replace(&mut group.queued, true)
            {
                self.queue.push(*shard);
            }
        }
    }

    /// Acts on a group if there is one, and has it advanced.
    fn with_group(&mut self, shard: ShardId, act: impl FnOnce(&mut Group<M>, &mut Context<M>)) {
        if let Some(group) = self.groups.get_mut(&shard) {
            act(group, &mut self.cx);
            if !std::mem::replace(&mut group.queued, true) {
                self.queue.push(shard);
            }
        }
    }

    fn enqueue(&mut self, shard: ShardId) {
        self.with_group(shard, |_, _| {});
    }

    fn token(&mut self) -> Token {
        self.last_token += 1;
        Token(self.last_token)
    }

    /// Why this node takes no work for a shard that it does not serve.
    pub fn why_not(&self, shard: ShardId) -> Refusal {
        let homes = self.cx.homes(shard);
        let reachable = homes.iter().filter(|node| self.cx.is_up(**node)).count();
        let is_alone = self
            .groups
            .get(&shard)
            .is_some_and(|group| group.is_leader() && group.election.claim.is_none());
        match self.leader(shard).filter(|node| *node != self.cx.me()) {
            None if shard != MAP_GROUP && (is_alone || reachable <= homes.len() / 2) => {
                Refusal::NoMajority
            }
            leader => Refusal::NotLeader(leader),
        }
    }
}
