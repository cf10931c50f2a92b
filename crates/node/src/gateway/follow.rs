//! Follows every shard's changes by cursor, so that a failover or a broken link loses no push.
//!
//! The source is the shard's leader. A question reaches it on the same link as the follow and the
//! presence that came before, so whatever it saves after answering is pushed. While the leader is out
//! of reach, no such question is answered, and another replica serves: it may still hear the leader.

use lanternpost_replica::{Confirmed, Lane, Liveness, ShardId};
use lanternpost_wire::{LogHash, NodeId, SomeShards};

use crate::{
    gateway::{periods::Periods, presence::HomeSince},
    links::Links,
    message::{Delivery, FollowId, News, PeerMessage, Progress, ShardProgress},
    summary::Update,
    view::ClusterView,
};

/// After this many sweeps without progress, a stand-in gives way to the next. It may have lost its
/// leader too. That is well within what the next one keeps of the shard's changes.
const STAND_IN_SWEEPS: u32 = 10;
/// After this many with no leader and no progress, a shard counts as silent. A failover takes fewer.
const SILENT_SWEEPS: u32 = 30;
/// So it does once its source has taken this many to answer a ReadIndex batch. No call lasts that long, so
/// no device can become current meanwhile.
const LATE_SWEEPS: u32 = 60;

/// Whether what a source sends comes far too late. Its answers to ReadIndex batches queue behind that.
#[derive(Debug, Default)]
struct Lateness {
    /// The last batch that had begun when the present wait did, once a sweep has looked.
    after: Option<u64>,
    sweeps: u32,
    /// It lasts until an answer comes in time.
    is_late: bool,
}

impl Lateness {
    fn sweep(&mut self, last_batch: u64, answered: u64) {
        let after = *self.after.get_or_insert(last_batch);
        // Until a device has wanted a lease here, a batch begins only for a call.
        self.sweeps = self.sweeps.saturating_add(u32::from(last_batch > after));
        let is_late = self.sweeps >= LATE_SWEEPS;
        if answered > after {
            *self = Self { after: Some(last_batch), sweeps: 0, is_late };
        }
        self.is_late |= is_late;
    }
}

#[derive(Debug, Default)]
struct Following {
    source: Option<NodeId>,
    id: FollowId,
    /// Every change up to here has been passed on.
    cursor: Option<u64>,
    /// How far the shard had jumped by then.
    index_jump: u64,
    /// The log's running hash then, unless a source of version 5 has moved it.
    hash: Option<LogHash>,
    joined: Option<Joined>,
    periods: Periods,
    /// Sweeps since the source was chosen, or last brought something new.
    quiet_sweeps: u32,
    /// Sweeps since the source was last the leader, or any source brought something new.
    silent_sweeps: u32,
    lateness: Lateness,
    /// The source that was last found to be of no use. The next stand-in is the replica after it.
    passed_over: Option<NodeId>,
}

/// How the present source has shown that it goes on from the cursor.
#[derive(Clone, Copy, Debug)]
enum Joined {
    /// Its answers to the ReadIndex batches after this one leave behind all that it has to feed.
    After(u64),
    /// It moves the cursor on ahead of each answer, as sources do until version 6.
    Summarising,
}

impl Following {
    fn advance(&mut self, index: u64, hash: Option<LogHash>) {
        if Some(index) > self.cursor {
            (self.cursor, self.hash, self.silent_sweeps) = (Some(index), hash, 0);
            (self.passed_over, self.quiet_sweeps) = (None, 0);
        }
    }

    /// A replica to go on from. This node's own is of no use, since it hears no leader either.
    fn stand_in(&self, shard: ShardId, cluster: ClusterView, links: &Links) -> Option<NodeId> {
        let replicas = self.cursor.and(cluster.hosts_of(shard))?;
        let is_up = |node: &NodeId| links.reaches(*node) && cluster.liveness(*node) == Liveness::Up;
        let kept = self.source.filter(|_| self.source != self.passed_over);
        let next =
            replicas.iter().position(|&it| Some(it) == self.passed_over).map_or(0, |at| at + 1);
        let in_turn = replicas[next..].iter().chain(&replicas[..next]);
        kept.iter().chain(in_turn).copied().filter(|&node| node != links.me).find(is_up)
    }
}

#[derive(Debug)]
pub(crate) struct Follower {
    shards: Vec<Following>,
    /// For the periods of all shards together.
    period_bytes: usize,
}

/// What news means for this node's devices.
pub(crate) enum Heard {
    /// With its index at the shard.
    Delivery(u64, Delivery),
    /// Pushes may have been missed.
    Gap,
    Nothing,
}

impl Follower {
    pub fn new(period_bytes: usize) -> Self {
        Self { shards: Vec::new(), period_bytes }
    }

    /// Whether all is passed on that the ReadIndex batch with this `number` has confirmed. If so, in which
    /// [stretch](Periods::stretch).
    pub fn is_fed(&self, shard: ShardId, confirmed: Confirmed, number: u64) -> Option<u64> {
        let it = self.shards.get(usize::from(shard))?;
        let is_fed = it.cursor >= Some(confirmed.index)
            || matches!(it.joined, Some(Joined::After(last)) if last < number);
        let is_joined = it.source == Some(confirmed.leader) && it.joined.is_some();
        (is_joined && is_fed).then(|| it.periods.stretch())
    }

    pub fn periods(&self, shard: ShardId) -> Option<&Periods> {
        self.shards.get(usize::from(shard)).map(|it| &it.periods)
    }

    pub fn set_homes(&mut self, lane: &Lane, since: &HomeSince) {
        self.shards.resize_with(since.len().max(self.shards.len()), Following::default);
        for (_, following) in self.of_lane(lane) {
            following.periods.home_since = since.clone();
        }
    }

    /// Whether the cluster has been through a `trust-disk`.
    pub fn has_jumped(&self) -> bool {
        self.shards.iter().any(|following| following.index_jump > 0)
    }

    /// The shards that may be saving what this node does not hear of.
    pub fn silent(&self) -> SomeShards {
        let is_silent = |it: &Following| it.silent_sweeps >= SILENT_SWEEPS || it.lateness.is_late;
        let silent = (0..).zip(&self.shards).filter(|(_, it)| is_silent(it));
        SomeShards { of: self.shards.len() as u16, list: silent.map(|(shard, _)| shard).collect() }
    }

    /// Once a sweep. It takes the latest ReadIndex batch that has begun, and that each node has `answered`.
    pub fn time_sources(&mut self, lane: &Lane, last_batch: u64, answered: impl Fn(NodeId) -> u64) {
        for (_, following) in self.of_lane(lane) {
            if let Some(source) = following.source {
                following.lateness.sweep(last_batch, answered(source));
            }
        }
    }

    pub fn sweep(&mut self, cluster: ClusterView, links: &mut Links) {
        for (shard, following) in self.of_lane(cluster.lane()) {
            let is_led = following.source.is_some() && following.source == cluster.leader(shard);
            following.quiet_sweeps =
                if is_led { 0 } else { following.quiet_sweeps.saturating_add(1) };
            following.silent_sweeps =
                if is_led { 0 } else { following.silent_sweeps.saturating_add(1) };
            if following.quiet_sweeps >= STAND_IN_SWEEPS {
                following.passed_over = following.source.or(following.passed_over);
            }
        }
        self.align_all(cluster, links);
    }

    /// Follows each shard's leader, where that is not yet so.
    pub fn align_all(&mut self, cluster: ClusterView, links: &mut Links) {
        for shard in 0..cluster.map().map_or(0, |map| map.placement.len()) {
            self.align(shard as ShardId, cluster, links);
        }
    }

    pub fn align(&mut self, shard: ShardId, cluster: ClusterView, links: &mut Links) {
        if self.shards.len() <= usize::from(shard) {
            self.shards.resize_with(usize::from(shard) + 1, Following::default);
        }
        if !cluster.lane().has(shard) {
            return;
        }
        let following = &mut self.shards[usize::from(shard)];
        let leader = cluster.leader(shard).filter(|&leader| links.reaches(leader));
        let Some(best) = leader.or_else(|| following.stand_in(shard, cluster, links)) else {
            return;
        };
        match following.source.replace(best) {
            Some(source) if source == best => return,
            Some(source) => links.send(source, PeerMessage::Unfollow { shard }),
            None => {}
        }
        (following.passed_over, following.quiet_sweeps) = (None, 0);
        following.lateness = Lateness::default();
        following.id = following.id.wrapping_add(1);
        following.joined = None;
        let &mut Following { id, cursor: since, index_jump, hash, .. } = following;
        links.send(best, PeerMessage::Follow { shard, id, since, index_jump, hash });
    }

    fn of_lane(&mut self, lane: &Lane) -> impl Iterator<Item = (ShardId, &mut Following)> {
        (0..).zip(&mut self.shards).filter(|(shard, _)| lane.has(*shard))
    }

    pub fn link_down(&mut self, lane: &Lane, peer: NodeId) {
        for (_, following) in self.of_lane(lane) {
            following.source.take_if(|source| *source == peer);
        }
    }

    fn fed_by(&mut self, from: NodeId, shard: ShardId, id: FollowId) -> Option<&mut Following> {
        self.shards.get_mut(usize::from(shard)).filter(|it| it.source == Some(from) && it.id == id)
    }

    /// `lap` is the node's present [one](super::Common::lap).
    pub fn hear(
        &mut self,
        from: NodeId,
        (shard, id): (ShardId, FollowId),
        news: News,
        lap: u64,
    ) -> Heard {
        let Some(following) = self.fed_by(from, shard, id) else { return Heard::Nothing };
        match news {
            News::Change { index, .. } if Some(index) <= following.cursor => {}
            News::Change { index, delivery, hash, .. } => {
                following.advance(index, hash);
                following.periods.note_delivery(lap);
                return Heard::Delivery(index, delivery);
            }
            // The shard may have lost the end of its log, so the cursor can go back.
            News::Gap { index, index_jump, hash } => {
                (following.cursor, following.index_jump) = (None, index_jump);
                following.advance(index, hash);
                following.periods.note_gap();
                return Heard::Gap;
            }
            News::Ended => following.passed_over = following.source.take(),
            News::Progress(index) => following.advance(index, None),
            News::Summary(Update::Touched { index, .. }) => {
                following.advance(index, None);
                following.joined.get_or_insert(Joined::Summarising);
            }
            News::Summary(Update::Restart(_)) => {}
        }
        Heard::Nothing
    }

    /// `last_batch` is the number of the latest ReadIndex batch that has begun.
    pub fn hear_progress(&mut self, from: NodeId, progress: Progress, last_batch: u64) {
        let most_bytes = self.period_bytes / self.shards.len().max(1);
        for ShardProgress { shard, id, at, ends_period } in progress.shards {
            let Some(following) = self.fed_by(from, shard, id) else { continue };
            if !matches!(following.joined, Some(Joined::After(_))) {
                following.joined = Some(Joined::After(last_batch));
            }
            following.advance(at.commands, Some(at.hash));
            if ends_period && following.cursor == Some(at.commands) {
                following.hash = Some(at.hash);
                following.periods.end(at, progress.homes, most_bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_is_late_for_as_long_as_its_answers_are_and_no_longer() {
        // A batch begins every 20 sweeps, and the link's lag rises to 200 sweeps and then ends.
        let lag =
            |sweep: u64| if (400..2_000).contains(&sweep) { (sweep - 400).min(200) } else { 30 };
        let (mut lateness, mut answered) = (Lateness::default(), 0);
        for sweep in 0..3_000_u64 {
            answered = answered.max(sweep.saturating_sub(lag(sweep)) / 20);
            lateness.sweep(sweep / 20, answered);
            match sweep {
                0..400 | 2_100.. => assert!(!lateness.is_late, "{sweep}"),
                520..2_000 => assert!(lateness.is_late, "{sweep}"),
                _ => {}
            }
        }
    }

    #[test]
    fn a_source_that_is_asked_nothing_is_not_late() {
        let mut lateness = Lateness::default();
        (0..1_000).for_each(|_| lateness.sweep(7, 0));
        assert!(!lateness.is_late);
    }
}
