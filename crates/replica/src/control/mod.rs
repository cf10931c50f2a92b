//! What a node knows and decides once, however many replicas it has: who it is, the map, which
//! peers are up, and who leads each shard.
//!
//! It holds no group. What it needs of them is an [`Order`].

mod cluster;
mod era;
mod healing;
mod identity;
mod lanes;
mod old_disks;
mod peers;
mod reach;
mod verdicts;
pub(crate) mod version;
mod zones;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::cluster::OpenRequests;
use self::healing::Hold;
use self::identity::Identity;
use crate::frame::{Claim, Heartbeat, Restored};
use crate::incarnation::Incarnations;
use crate::links::Links;
use crate::outside::Count;
use crate::patience::Patience;
use crate::shared::Shared;
use crate::speed::Speeds;
use crate::stored::{self, CLUSTER_KEY, Charter, INCARNATIONS_KEY, NODE_SLOT, RESTORED_KEY};
use crate::{ClusterMap, Config, Disk, Lane, Machine, NodeId, OpenError, Outside, ShardId};

pub(crate) struct NodeControl {
    pub config: Config,
    /// The time that this node has been awake. Its own stalls are not blamed on its peers.
    pub now_ms: u64,
    pub links: Links,
    pub cluster: Option<(Charter, ClusterMap)>,
    /// That map, with the hosts that this one deals with in place of nodes.
    hosts: Option<ClusterMap>,
    pub lane: Lane,
    /// It has a replica that belongs in another lane.
    has_strays: bool,
    pub incarnations: Incarnations,
    /// Names the present round of questions to peer replica replicas.
    pub round: u32,
    pub trust: Option<Trust>,
    /// The era of the latest such word that any node is known to have had, or 0.
    pub era: u64,
    /// See [`Host::keep_briefing`](crate::Host::keep_briefing).
    pub briefing: Vec<u8>,
    pub active_version: crate::Version,
    /// The newest claim to each shard among the nodes that are up.
    pub directory: BTreeMap<ShardId, (NodeId, Claim)>,
    /// What this node's own late rounds add to every limit on silence.
    pub patience: Patience,
    pub speeds: Speeds,
    /// This node is about to stop.
    pub stopping: bool,
    /// This node should not lead: it is stopping, or its disk is full, stalled or damaged.
    pub unfit: bool,
    /// A link that it lacks is the only reason for that.
    pub is_only_cut: bool,
    /// See [`Host::set_cut_off`](crate::Host::set_cut_off).
    pub is_cut_off: bool,
    /// A write to the disk is overdue.
    pub disk_hung: bool,
    pub disk_full: bool,
    pub identity: Identity,
    pub restored: Option<Restored>,
    /// What heartbeats say to every peer.
    pub heartbeat: Heartbeat,
    /// The driver's time at the last advance.
    pub clock_ms: u64,
    pub next_tick_ms: u64,
    pub ticks: u64,
    open_requests: OpenRequests,
    pub signature_check: Option<crate::SignatureCheck>,
    earlier_maps: VecDeque<ClusterMap>,
    map_changed_ms: u64,
    /// On the map's leader: why nodes that are overdue are not replaced.
    holds: Vec<Hold>,
    /// Since when it has lacked a link that half or more of its peers have.
    cut_since_ms: Option<u64>,
    /// The same, for a link that any peer has.
    bridged_since_ms: Option<u64>,
}

/// An operator's word that the disks within reach will do.
#[derive(Clone)]
pub(crate) struct Trust {
    pub gone: BTreeSet<NodeId>,
    pub until_ms: u64,
}

/// Something that replicas must do before the node says anything more.
pub(crate) enum Order<'a> {
    /// What was sent to this node may have been lost.
    Reprobe {
        node: NodeId,
        has_restarted: bool,
    },
    /// Nothing that this node's earlier incarnations said counts any more.
    Fence(NodeId),
    /// The disk has turned out to be an old one.
    Distrust,
    /// An operator has vouched for the disk.
    CarryOver,
    /// A new round of questions has begun.
    ForgetAnswers,
    /// The cluster is founded with this shard on these nodes.
    Found(ShardId, &'a [NodeId]),
    ProposeMap(&'a ClusterMap),
}

/// Where the local replica of the map stands.
#[derive(Default)]
pub(crate) struct MapGroup {
    /// It leads, and no change is under way.
    pub is_quiet: bool,
    pub least_version: u64,
}

/// All that the control can ask of the node's replicas.
pub(crate) trait Replicas<M: Machine> {
    fn obey(&mut self, control: &NodeControl, shared: &mut Shared<M>, order: Order);

    fn map_group(&self) -> MapGroup;
}

/// What the control has of the rest of its node.
pub(crate) struct Context<'a, M: Machine> {
    pub shared: &'a mut Shared<M>,
    pub replicas: &'a mut dyn Replicas<M>,
}

impl NodeControl {
    /// `round` is random, and `clock_ms` is the driver's time.
    pub fn load(
        config: Config,
        disk: &Disk,
        outside: Outside,
        lane: Lane,
        round: u32,
        clock_ms: u64,
    ) -> Result<Self, OpenError> {
        let stored = |key| disk.log.get(NODE_SLOT, key);
        let cluster = stored(CLUSTER_KEY).map(|bytes| stored::decode_tagged(&bytes)).transpose()?;
        let restored = stored(RESTORED_KEY).map(|bytes| stored::decode(&bytes)).transpose()?;
        let incarnations = stored(INCARNATIONS_KEY).map(|bytes| stored::decode(&bytes));
        let incarnations = incarnations.transpose()?.unwrap_or_default();
        let mut control = Self {
            config,
            now_ms: 0,
            links: Links::default(),
            cluster,
            hosts: None,
            lane,
            has_strays: false,
            incarnations,
            round,
            trust: None,
            era: 0,
            briefing: Vec::new(),
            active_version: 0,
            directory: BTreeMap::new(),
            patience: Patience::default(),
            speeds: Speeds::default(),
            stopping: false,
            unfit: false,
            is_only_cut: false,
            is_cut_off: false,
            disk_hung: false,
            disk_full: false,
            identity: Identity::new(outside),
            restored,
            heartbeat: Heartbeat::default(),
            clock_ms,
            next_tick_ms: 0,
            ticks: 0,
            open_requests: OpenRequests::default(),
            signature_check: None,
            earlier_maps: VecDeque::new(),
            map_changed_ms: 0,
            holds: Vec::new(),
            cut_since_ms: None,
            bridged_since_ms: None,
        };
        control.list_hosts();
        Ok(control)
    }

    /// Checks the disk, and settles the node's incarnation. No replica is opened before.
    pub fn start(&mut self, cx: &mut Context<impl Machine>) -> Result<(), OpenError> {
        self.load_version(cx)?;
        self.claim_disk(cx)?;
        self.load_era(cx)?;
        self.load_times_old(cx)?;
        let note = &*self.identity.outside.followers;
        cx.shared.witness.followers = crate::Followers::load(&cx.shared.disk, note)?;
        Count::recall(&*self.identity.outside.counter, self.incarnations.own, cx.shared.log.found)?;
        self.resume(cx)
    }

    fn order(&self, cx: &mut Context<impl Machine>, order: Order) {
        cx.replicas.obey(self, cx.shared, order);
    }

    pub fn me(&self) -> NodeId {
        self.config.me.id
    }

    /// The map of hosts. To replicas and links, each of those is a node.
    pub fn map(&self) -> Option<&ClusterMap> {
        self.hosts.as_ref()
    }

    /// The map as the cluster keeps it.
    pub fn cluster_map(&self) -> Option<&ClusterMap> {
        self.cluster.as_ref().map(|(_, map)| map)
    }

    /// The nodes that should hold a group, best leader first.
    pub fn homes(&self, shard: ShardId) -> &[NodeId] {
        self.map().map_or(&[], |map| map.homes(shard))
    }

    /// Whether a shard's leader hears all the voters that it should have. No copy is erased before.
    pub fn is_whole(&self, shard: ShardId) -> bool {
        self.directory.get(&shard).is_some_and(|(_, claim)| claim.whole)
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        node == self.me() || self.links.up(node).is_some()
    }

    /// Whether a peer is up, and its disk is neither full nor hung.
    pub fn takes_copies(&self, peer: NodeId) -> bool {
        self.links
            .up(peer)
            .is_some_and(|peer| !peer.heartbeat.disk_full && !peer.heartbeat.disk_hung)
    }

    pub fn should_not_lead(&self) -> bool {
        self.unfit || self.speeds.is_slow(self.me())
    }

    /// Whether an operator has just said that a node is gone for good, and it has not come back.
    pub fn is_given_up(&self, node: NodeId) -> bool {
        self.trust.as_ref().is_some_and(|trust| trust.gone.contains(&node) && !self.is_up(node))
    }

    /// How much silence this node allows, and asks its peers to allow it.
    pub fn silence_ms(&self) -> u64 {
        self.patience.limit_ms(self.config.tuning.silence_ms)
    }

    /// How many times the usual limit that is.
    pub fn patience(&self) -> u64 {
        (self.silence_ms() / self.config.tuning.silence_ms.max(1)).max(1)
    }

    /// The gap between two rounds of timer work.
    pub fn tick_ms(&self) -> u64 {
        (self.config.tuning.heartbeat_ms / 2).max(1)
    }

    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.directory.get(&shard).filter(|(_, claim)| claim.serving).map(|(node, _)| *node)
    }

    /// Begins a round at the driver's time `now_ms`.
    pub fn advance_clock(&mut self, cx: &mut Context<impl Machine>, now_ms: u64) {
        let passed_ms = now_ms.saturating_sub(self.clock_ms);
        self.clock_ms += passed_ms;
        self.time_round(
            cx,
            passed_ms.saturating_sub(self.next_tick_ms.saturating_sub(self.now_ms)),
        );
        self.now_ms += passed_ms.min(2 * self.tick_ms());
        self.patience.fade(passed_ms);
        self.patience.add_lateness(passed_ms.saturating_sub(2 * self.tick_ms()));
        cx.shared.news |= self.heartbeat.silence_ms != self.silence_ms();
    }

    pub fn begin_tick(&mut self, cx: &mut Context<impl Machine>) {
        self.next_tick_ms = self.now_ms + self.tick_ms();
        self.ticks += 1;
        let tick_ms = self.tick_ms();
        self.links.peers.values_mut().for_each(|peer| peer.patience.fade(tick_ms));
        self.judge_zones();
        self.judge_peers(cx);
        cx.shared.must_ask |= self.ticks.is_multiple_of(8);
        self.trust.take_if(|trust| trust.until_ms <= self.now_ms);
    }

    /// Has the next tick come no later than the moment at which a peer would count as silent.
    pub fn tick_by_next_silence(&mut self) {
        let silent_ms =
            self.links.peers.values().filter_map(|peer| Some(peer.heard_ms? + peer.limit_ms));
        self.next_tick_ms = silent_ms.fold(self.next_tick_ms, u64::min);
    }

    /// Only a leader can tell that a voter lacks much.
    pub fn is_called_behind(&self, node: NodeId) -> bool {
        let mut up = self.links.peers.keys().filter_map(|node| self.links.up(*node));
        up.any(|peer| peer.heartbeat.behind.contains(&node))
            || node != self.me() && self.heartbeat.behind.contains(&node)
    }
}
