//! The host: its parts, and the order of one round of work.

mod api;
#[cfg(test)]
mod flush_tests;
#[cfg(feature = "fuzzing")]
pub(crate) mod fuzzing;
#[cfg(test)]
mod identity_tests;
#[cfg(test)]
mod version_tests;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::api::DiskProbe;
use crate::context::Context;
use crate::control;
use crate::control::NodeControl;
use crate::frame::{self, Item};
use crate::job::{Job, Work};
use crate::log_writer::{LogWriter, STALL_MS};
use crate::rafts::RaftHost;
use crate::shared::Shared;
use crate::stored::{self, MARK_KEY, Mark, NODE_SLOT};
use crate::{Config, Disk, Done, Event, Lane, Machine, NodeId, OpenError, Outside};

/// The replicas of one of a node's [lanes](Lane). Times are milliseconds on any clock that never goes back.
///
/// After any batch of inputs, call [`Host::advance`] once and then drain [`Host::next_event`].
pub struct Host<M: Machine> {
    control: NodeControl,
    rafts: RaftHost<M>,
    shared: Shared<M>,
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
        Self::open_lane(config, machines, disk, outside, Lane::default(), now_ms)
    }

    /// The same for one lane of several. Each has a `disk` and a counter of its own, and all are
    /// opened before any advances. Peers are then named by their [`HostId`](crate::HostId)s.
    pub fn open_lane(
        mut config: Config,
        machines: M::Config,
        disk: Disk,
        outside: Outside,
        lane: Lane,
        now_ms: u64,
    ) -> Result<Self, OpenError> {
        config.me.id = crate::host_id(config.me.id, lane.index);
        let reserve_bytes = config.tuning.reserve_bytes / u64::from(lane.running);
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed ^ u64::from(config.me.id) << 48);
        let stored = |key| disk.log.get(NODE_SLOT, key);
        let found = stored(MARK_KEY).map(|bytes| stored::decode(&bytes)).transpose()?;
        let found = found.unwrap_or_else(|| Mark { disk: rng.random(), ..Mark::default() });
        let control = NodeControl::load(config, &disk, outside, lane, rng.random(), now_ms)?;
        let log = LogWriter::new(found, rng.random());
        let rafts = RaftHost::new(&disk);
        let mut host =
            Self { control, rafts, shared: Shared::new(machines, disk, log, rng, reserve_bytes) };
        host.control(NodeControl::start)?;
        host.rafts(RaftHost::load)?;
        host.tell_lanes(false);
        Ok(host)
    }

    /// Starts handing over all leadership, before a stop. It is done when [`Host::leading`] is 0.
    pub fn step_aside(&mut self) {
        (self.control.stopping, self.shared.news) = (true, true);
        self.control.next_tick_ms = 0;
    }

    /// Says whether it lacks a link to something outside the cluster that leaders need, and that other
    /// nodes reach. It then hands over leadership, as it does when it lacks a link to a node.
    pub fn set_cut_off(&mut self, is_cut_off: bool) {
        self.control.is_cut_off = is_cut_off;
    }

    /// Takes a job's result.
    pub fn job_done(&mut self, done: Done) {
        self.rafts(|it, cx| it.take_outcome(cx, done));
        // It is in no hurry, so it goes with the next heartbeat.
        self.control.heartbeat.capacity =
            self.rafts.capacity().filter(|_| self.control.misses_a_node());
        let is_full = self.rafts.lacks_space() || self.shared.log.is_stuck;
        if std::mem::replace(&mut self.control.disk_full, is_full) != is_full {
            tracing::warn!(is_full, "the disk's state has changed");
            self.shared.news = true;
        }
    }

    /// The next event.
    pub fn next_event(&mut self) -> Option<Event<M::Output>> {
        self.shared.events.pop_front()
    }

    /// When [`Host::advance`] is due if nothing else happens. It may be due already.
    pub fn wake_at_ms(&self) -> u64 {
        let (log, rafts) = (&self.shared.log, &self.rafts);
        let write_ms = log.next_write_ms().filter(|_| !log.ops.is_empty() || rafts.has_batches());
        let due_ms = if self.shared.must_review || self.shared.news {
            0
        } else {
            write_ms.into_iter().chain(rafts.due_ms()).fold(self.control.next_tick_ms, u64::min)
        };
        self.control.clock_ms + due_ms.saturating_sub(self.control.now_ms)
    }

    /// Acts on all input since the last call, and on timers.
    pub fn advance(&mut self, now_ms: u64) {
        self.control(|it, cx| it.advance_clock(cx, now_ms));
        let is_tick = self.control.now_ms >= self.control.next_tick_ms;
        if self.shared.has_failed() {
            return;
        }
        self.advance_groups(is_tick);
        self.control.speeds.note_write(self.shared.log.under_way());
        self.control(|it, cx| it.send_frames(cx, is_tick));
    }

    fn advance_groups(&mut self, is_tick: bool) {
        if is_tick {
            self.tick();
            self.control.tick_by_next_silence();
        }
        if is_tick || self.shared.must_review {
            self.review();
        }
        self.rafts(RaftHost::advance_groups);
        if let Some(map) = self.shared.applied_map.take() {
            self.control(|it, cx| it.adopt_map(cx, map));
        }
        self.publish_news();
        if !self.shared.has_failed() {
            self.start_log_write();
            self.rafts(RaftHost::start_jobs);
        }
    }

    fn publish_news(&mut self) {
        if self.shared.news {
            let replicas = self.rafts.describe(&self.control);
            self.control(|it, cx| it.publish(cx, replicas));
        }
    }

    fn start_log_write(&mut self) {
        let (now_ms, gap_ms) = (self.control.now_ms, self.control.config.tuning.write_gap_ms);
        if let Some((mark, ops)) = self.shared.log.begin(now_ms, gap_ms) {
            let count = self
                .control
                .count(mark)
                .map(|it| (self.control.identity.outside.counter.clone(), it));
            self.shared.start(Work::Log(ops, count));
        }
    }

    /// Returns whether any lane's disk hangs.
    fn tell_lanes(&mut self, is_hung: bool) -> bool {
        let has_strays = self.rafts.has_strays(&self.control.lane);
        self.control(|it, cx| it.tell_lanes(cx, has_strays, is_hung))
    }

    fn tick(&mut self) {
        if self.control.lane.running > 1 {
            self.control(NodeControl::hear_lanes);
        }
        self.control(NodeControl::begin_tick);
        if self.control.ticks.is_multiple_of(8) {
            self.answer_for_ended_lanes();
        }
        self.rafts(RaftHost::tick_retired);
        self.rafts.retry_reads();
        let is_voting_damaged = self.rafts.is_voting_damaged();
        // Under overload the log's thread is late too, and no other node would do better.
        let grace_ms = self.control.silence_ms() - self.control.config.tuning.silence_ms;
        let then_ms = self.control.now_ms.saturating_sub(grace_ms);
        let is_stalled = self.watch_reads(then_ms)
            || self.shared.log.is_stalled(then_ms)
            || self.rafts.is_hung(then_ms);
        // The lanes share a device, and only the first is watched for its node's replacement.
        let is_stalled = self.tell_lanes(is_stalled);
        if std::mem::replace(&mut self.control.disk_hung, is_stalled) != is_stalled {
            tracing::warn!(is_hung = is_stalled, "the disk's state has changed");
            self.shared.news = true;
        }
        self.weigh_reserve();
        self.shared.news |= self.control.ticks.is_multiple_of(4)
            && (self.control.heartbeat.degraded != self.rafts.knows_of_degraded(&self.control)
                || self.control.heartbeat.behind != self.rafts.laggards());
        let is_cut = self.control(NodeControl::weigh_reach) || self.control.is_cut_off;
        let is_failing =
            self.control.stopping || is_voting_damaged || self.control.disk_full || is_stalled;
        let unfit = is_failing || is_cut;
        (self.control.unfit, self.control.is_only_cut) = (unfit, is_cut && !is_failing);
        self.shared.news |= self.control.heartbeat.unfit != self.avoids_leadership();
        self.rafts(RaftHost::tick_groups);
        self.control(NodeControl::tick_cluster);
        self.rafts(RaftHost::tick_patches);
        self.rafts(RaftHost::tick_copies);
        self.rafts(RaftHost::tick_partials);
        self.rafts(RaftHost::tick_repairs);
        self.rafts(RaftHost::tick_comparisons);
    }

    /// A lane that its node no longer runs has lost its replicas, and can't say so itself.
    fn answer_for_ended_lanes(&mut self) {
        for (shard, host) in self.rafts.voters_in_ended_lanes(&self.control) {
            self.control(|it, cx| it.fence_ended_lane(cx, host));
            self.rafts(|it, cx| it.take_absence(cx, shard, host));
        }
    }

    /// Has a failed read tried again, and says whether one had hung or kept failing by `then_ms`.
    fn watch_reads(&mut self, then_ms: u64) -> bool {
        let (disk, now_ms) = (&self.shared.disk, self.control.now_ms);
        let job = |retry| Event::Job(Job::new(disk, Work::Retry(retry)));
        self.shared.events.extend(disk.reads.take_retry().map(job));
        let has_lasted = |since_ms: Option<u64>, ms| since_ms.is_some_and(|it| then_ms >= it + ms);
        has_lasted(disk.reads.running_since_ms(now_ms), 5 * STALL_MS)
            || has_lasted(disk.reads.failing_since_ms(now_ms), STALL_MS)
    }

    fn weigh_reserve(&mut self) {
        if !self.control.disk_full {
            self.shared.reserve_used_bytes = 0;
        }
        self.shared.reserve_spent = self.shared.log.is_stuck || self.shared.has_used_reserve();
        self.shared.news |= self.control.heartbeat.reserve_spent != self.shared.reserve_spent;
    }

    /// A node that is behind keeps what it leads, but would stall any shard that it was handed.
    fn avoids_leadership(&self) -> bool {
        self.control.unfit || self.rafts.is_behind()
    }

    /// Has every group look at liveness and the directory again.
    fn review(&mut self) {
        if std::mem::take(&mut self.shared.must_review) {
            self.control(NodeControl::count_votes);
            self.control(NodeControl::rebuild_directory);
        }
        self.rafts(RaftHost::review_groups);
    }

    /// Takes a frame from a peer. One that is malformed, or of another cluster, is dropped whole.
    pub fn receive(&mut self, from: NodeId, frame: Bytes) {
        let parsed = frame::parse(&frame);
        for item in self.control(|it, cx| it.open_frame(cx, from, parsed)) {
            self.take_item(from, item);
        }
    }

    fn take_item(&mut self, from: NodeId, item: Item) {
        match item {
            Item::Heartbeat(heartbeat) => {
                self.control(|it, cx| it.take_heartbeat(cx, from, *heartbeat))
            }
            Item::Cluster(cluster) => {
                self.control(|it, cx| it.adopt_cluster(cx, cluster.0, cluster.1))
            }
            // Until it has heard of the cluster, it can't tell which replicas it should have.
            _ if self.control.cluster.is_none() => {}
            Item::Admin(token, request, signature) => {
                self.control(|it, cx| it.take_admin(cx, from, token, &request, signature.as_ref()))
            }
            Item::AdminAnswer(token, result) => {
                self.control(|it, cx| it.end_open_request(cx, token, result))
            }
            item => self.rafts(|it, cx| it.take_shard_item(cx, from, item)),
        }
    }

    fn control<R>(
        &mut self,
        act: impl FnOnce(&mut NodeControl, &mut control::Context<M>) -> R,
    ) -> R {
        let Self { control, rafts, shared } = self;
        act(control, &mut control::Context { shared, replicas: rafts })
    }

    fn rafts<R>(&mut self, act: impl FnOnce(&mut RaftHost<M>, &mut Context<M>) -> R) -> R {
        act(&mut self.rafts, &mut Context::new(&self.control, &mut self.shared))
    }
}
