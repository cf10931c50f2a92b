//! The questions and requests that a host passes on to one of its parts.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::Host;
use crate::control::NodeControl;
use crate::disk::LogOp;
use crate::era::date_of_recovery;
use crate::frame::Briefing;
use crate::stored::{self, FOLLOWED_KEY, FOLLOWERS_KEY, NODE_SLOT, Position, RUNNING_TIME_KEY};
use crate::{
    Admin, BackupFolder, ClusterMap, Commit, Export, Followers, HostId, Kv, Lane, Liveness, Load,
    Loaded, LogRead, Machine, NodeId, NodeInfo, Refusal, ShardId, Slow, Status, Terms, Token,
    Version,
};

/// A test of the disk that is under way.
#[derive(Clone, Copy, Debug)]
pub struct DiskProbe(u64);

impl<M: Machine> Host<M> {
    /// The map, once the cluster is founded and this node has heard of it.
    pub fn map(&self) -> Option<&ClusterMap> {
        self.control.cluster_map()
    }

    /// The same with hosts in place of nodes. It lists only those that this one keeps links to.
    pub fn map_of_hosts(&self) -> Option<&ClusterMap> {
        self.control.map()
    }

    /// Its place among its node's lanes.
    pub fn lane(&self) -> &Lane {
        &self.control.lane
    }

    /// Its name among hosts.
    pub fn id(&self) -> HostId {
        self.control.me()
    }

    /// Whether the link to `peer` is left from a change of lanes, and should be closed.
    pub fn is_needless(&self, peer: HostId) -> bool {
        self.control.is_needless(peer)
    }

    /// Records how long the cluster has served, after that count's generation. A backup does not carry that.
    pub fn save_running_time(&mut self, count: (u64, u64)) {
        self.shared.log.ops.push(LogOp::Put(NODE_SLOT, RUNNING_TIME_KEY, stored::encode(&count)));
    }

    /// That record, or zeros.
    pub fn saved_running_time(&self) -> (u64, u64) {
        let saved = self.shared.disk.log.get(NODE_SLOT, RUNNING_TIME_KEY);
        saved.and_then(|bytes| stored::decode(&bytes).ok()).unwrap_or_default()
    }

    /// The latest incarnation that it knows of each other node, the members of its groups that
    /// have jumped, and the era, for [`Host::hear_incarnation_table`].
    pub fn incarnation_table(&self) -> Vec<u8> {
        lanternpost_cbor::to_vec(&Briefing {
            cluster: self.control.cluster_id(),
            incarnation_table: self.control.incarnations.others.clone(),
            lists: self.rafts.members_since_term_bumps().collect(),
            era: self.control.era,
            active: self.control.active_version,
        })
    }

    /// Takes in what a peer would say first on a link, unless that is of another cluster.
    ///
    /// Nodes that an operator has given up are a majority until they hear of it, so a node that has
    /// been away should be given this by every peer in reach before it acts.
    pub fn hear_incarnation_table(&mut self, incarnation_table: &[u8]) {
        if let Ok(Briefing { cluster: Some(cluster), incarnation_table, lists, era, active }) =
            lanternpost_cbor::from_slice(incarnation_table)
            && self.control.cluster_id() == Some(cluster)
            && !self.shared.has_failed()
        {
            self.control(|it, cx| it.learn_version(cx, active));
            self.control(|it, cx| it.learn_era(cx, era));
            self.control(|it, cx| it.take_incarnation_table(cx, incarnation_table));
            // No fence covers an incarnation that the trusted disks knew nothing of.
            for (shard, members) in lists {
                self.rafts(|it, cx| it.hear_members(cx, shard, &members));
            }
        }
    }

    /// An operator's word that the disks within reach have all that matters, and that the nodes
    /// `gone` won't be back with theirs. If that is wrong, saved commands are lost.
    ///
    /// Replicas that wait go on from the best log among those that are left, and shards that have
    /// lost their majority go on without it. Both kinds drop their voters on the nodes that are gone.
    /// Give every node the same word. Both halves of `era` must be above those of every earlier era.
    pub fn trust_disk(&mut self, gone: &[NodeId], era: u64) {
        self.control(|it, cx| it.learn_era(cx, era));
        let date = date_of_recovery(self.control.era);
        let mut gone = BTreeSet::from_iter(self.control.hosts_gone_with(gone));
        gone.retain(|host| !self.control.is_up(*host));
        let overruled = self.rafts.overruled_with(&gone);
        // Should they come back after all, they must neither serve nor be a majority of their own.
        for node in &gone {
            let known = self.control.incarnations.others.get(node).copied().unwrap_or_default();
            self.control(|it, cx| it.learn(cx, *node, known.given_up(date)));
        }
        for (shard, id) in overruled {
            self.rafts(|it, cx| it.note_overruled(cx, shard, id));
        }
        self.control.begin_trust(gone);
        self.control(|it, cx| it.vouch_for_disk(cx, date));
    }

    /// Has replicas that no peer replica can vouch for wait `patience_ms` for followers that are not listed.
    pub fn expect_backup(&mut self, patience_ms: u64) {
        self.shared.witness.patience_ms = patience_ms;
    }

    /// Takes the last entry of each shard that a following backup has in its `folder`. Where a
    /// shard's voters are recovering, and none has that entry, they wait for an operator.
    pub fn hear_backup(&mut self, folder: u64, name: Option<&BackupFolder>, saved: &[Position]) {
        let witness = &mut self.shared.witness;
        let name = name.filter(|name| !witness.heard.contains(name));
        if !saved.is_empty() && (witness.folders.insert(folder) || name.is_some()) {
            witness.heard.extend(name.cloned());
            for (shard, at) in (0..).zip(saved) {
                let known = self.shared.witness.saved.entry(shard).or_default();
                *known = *at.max(known);
            }
            self.control(NodeControl::ask_anew);
        }
    }

    /// The followers for which such replicas wait without limit.
    pub fn followers(&self) -> &Followers {
        &self.shared.witness.followers
    }

    /// Stores what `word` adds to those, and says whether it adds anything.
    pub fn learn_followers(&mut self, word: &Followers) -> bool {
        let has_news = self.shared.witness.followers.merge(word);
        if has_news {
            let value = stored::encode(self.followers());
            self.shared.log.ops.push(LogOp::Put(NODE_SLOT, FOLLOWERS_KEY, value));
            if self.control.lane.index == 0 {
                self.control.identity.outside.followers.write(self.followers());
            }
            self.shared.must_review = true;
        }
        has_news
    }

    /// Records that a backup follows the cluster. It is on disk before any later entry is.
    pub fn note_followed(&mut self) {
        self.shared.log.ops.push(LogOp::Put(NODE_SLOT, FOLLOWED_KEY, stored::encode(&())));
    }

    /// Whether the disk has that record.
    pub fn was_followed(&self) -> bool {
        self.shared.disk.log.get(NODE_SLOT, FOLLOWED_KEY).is_some()
    }

    /// Makes sure that a write is on its way, since an idle node would never find that its disk hangs.
    pub fn probe_disk(&mut self) -> DiskProbe {
        if self.shared.log.under_way().is_none() && self.shared.log.ops.is_empty() {
            self.shared.log.put_mark();
        }
        DiskProbe(self.shared.log.mark.writes)
    }

    /// Whether a write to the disk is overdue.
    pub fn is_disk_hung(&self) -> bool {
        self.control.disk_hung
    }

    /// Whether [`Host::status`] now tells how the disk took the probe.
    pub fn has_probed(&self, probe: DiskProbe) -> bool {
        self.shared.log.mark.writes > probe.0 || self.control.disk_hung || self.control.disk_full
    }

    /// Proposes a command. Its token ends in [`Event::Applied`](crate::Event::Applied) or [`Event::Failed`](crate::Event::Failed).
    ///
    /// Commands proposed here to one shard are applied in that order, if at all.
    pub fn propose(&mut self, shard: ShardId, command: Bytes) -> Result<Token, Refusal> {
        self.rafts(|it, cx| it.propose(cx, shard, command))
    }

    /// Asks, on the leader, for a linearizable read. Its token ends in [`Event::Readable`](crate::Event::Readable) or
    /// [`Event::Failed`](crate::Event::Failed).
    pub fn read_barrier(&mut self, shard: ShardId) -> Result<Token, Refusal> {
        self.rafts(|it, cx| it.read_barrier(cx, shard))
    }

    /// Looks at the local replica, which may be behind. `None` if there is none, or it is damaged,
    /// or its disk may be an old one. [`Event::Reset`](crate::Event::Reset) says when that changes.
    ///
    /// Reading the [`Kv`] may wait for the disk, so a node does that through [`Host::try_read`].
    pub fn read<R>(&mut self, shard: ShardId, look: impl FnOnce(&mut M, &Kv) -> R) -> Option<R> {
        self.rafts(|it, cx| it.read(cx, shard, look))
    }

    /// As [`Host::read`], without waiting for the disk. If `look` needs it, run the [`Load`] on
    /// another thread, and try again with what that has loaded. `None` also if that load failed.
    pub fn try_read<R>(
        &mut self,
        shard: ShardId,
        loaded: Loaded,
        look: impl FnOnce(&mut M, &Kv) -> R,
    ) -> Option<Result<R, Load>> {
        self.rafts(|it, cx| it.try_read(cx, shard, loaded, look))
    }

    /// How many commands the local replica has applied, if [`Host::read`] would answer.
    pub fn applied(&self, shard: ShardId) -> Option<u64> {
        self.rafts.applied(shard)
    }

    /// The latest term after which the shard went on with too few to vouch for its disks, or zero. That
    /// was a power cut, or a rollback that looks like one.
    pub fn unvouched_term(&self, shard: ShardId) -> u64 {
        self.rafts.unvouched_term(shard)
    }

    /// Who leads a shard, if that node is within reach. This is known on nodes with no replica too.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.control.leader(shard)
    }

    /// How many of this lane's shards have no leader within reach.
    pub fn leaderless(&self) -> usize {
        self.control.leaderless()
    }

    /// Whether every shard has a leader that one of this node's lanes reaches.
    pub fn is_cluster_served(&self) -> bool {
        self.control.is_cluster_served()
    }

    /// How many groups this node leads, or has yet to hear a successor for.
    pub fn leading(&self) -> usize {
        self.rafts.leading(&self.control)
    }

    /// Why this node takes no work for a shard that it does not serve.
    pub fn why_not(&self, shard: ShardId) -> Refusal {
        self.rafts.why_not(&self.control, shard)
    }

    /// The cluster's active version, as far as this node has heard.
    pub fn active_version(&self) -> Version {
        self.control.active_version()
    }

    /// Raises that to what the node's other lanes have heard. To be called before any work is taken
    /// that one of them may have caused.
    pub fn hear_lanes_version(&mut self) {
        self.control(NodeControl::hear_lanes_version)
    }

    /// The newest version that both this node and `node` speak, if that one is up.
    pub fn version_with(&self, node: NodeId) -> Option<Version> {
        self.control.version_with(node)
    }

    /// Raises the active version for good, unless some node is not up and known to speak it. The error
    /// names that node.
    pub fn activate(&mut self, version: Version) -> Result<(), NodeId> {
        self.control(|it, cx| it.activate(cx, version)).map_err(crate::node_of_host)
    }

    /// The nodes to keep links to. Links from others, such as joining nodes, are welcome too.
    pub fn peers(&self) -> Vec<NodeInfo> {
        self.control.peers()
    }

    /// Asks, from any node, for a change to the list of nodes. It ends in [`Event::AdminDone`](crate::Event::AdminDone).
    pub fn admin(&mut self, request: Admin) -> Token {
        self.signed_admin(request, None)
    }

    /// The same, with an operator's signature on [`Admin::signed_bytes`].
    pub fn signed_admin(&mut self, request: Admin, signature: Option<Vec<u8>>) -> Token {
        self.control(|it, cx| it.admin(cx, request, signature.map(Into::into)))
    }

    /// From version 6, has it refuse every change that fails `check`, but a node's own joining.
    pub fn require_signatures(&mut self, check: crate::SignatureCheck) {
        self.control.signature_check = Some(check);
    }

    /// The number that was drawn when its cluster was founded.
    pub fn cluster_id(&self) -> Option<u32> {
        self.control.cluster_id()
    }

    /// Whether a call from `peer`, which is of this era and of `cluster`, shows that this node's
    /// cluster is a second one.
    ///
    /// A node calls only those in its map, so this one has been in the caller's cluster. Its
    /// founders must have lost all that they had, and founded again without the nodes added since.
    pub fn is_second_founding(&self, peer: NodeId, cluster: u32) -> bool {
        self.control.is_second_founding(peer, cluster)
    }

    /// Its disk's number, if it is the first founder and could [found](Host::found) a cluster now.
    pub fn founding_disk(&self) -> Option<u32> {
        self.control.founding_disk(&self.shared)
    }

    /// Founds the cluster, if `disk` is its [`Host::founding_disk`].
    pub fn found(&mut self, disk: u32) {
        self.control(|it, cx| it.found(cx, disk))
    }

    /// The nodes that most of their peers find slow. This one may be among them.
    pub fn slow_nodes(&self) -> impl Iterator<Item = Slow> {
        self.control.slow_nodes()
    }

    /// Those of them that do not look well yet.
    pub fn still_slow(&self) -> &std::collections::BTreeSet<NodeId> {
        &self.control.speeds.still_slow
    }

    /// Whether this node is demoted since its replicas fell behind, and they still are.
    pub fn is_lagging(&self) -> bool {
        let me = self.control.me();
        self.slow_nodes().any(|slow| (slow.node, slow.cause) == (me, crate::Cause::Lag))
            && (self.control.heartbeat.unfit || self.control.is_called_behind(me))
    }

    /// How many times as long as usual it now waits for a silent peer, since its own rounds come late.
    pub fn patience(&self) -> u64 {
        self.control.patience()
    }

    /// The round trip to the farthest peer, without the time that either node keeps it waiting.
    pub fn distance_ms(&self) -> u64 {
        self.control.distance_ms()
    }

    /// Says whether this node has more work than it can do. Its peers then don't count it as slow.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.control.set_busy(is_busy)
    }

    /// Says whether this node is taking on a crowd of clients, which would slow any other as much.
    pub fn set_filling(&mut self, is_filling: bool) {
        self.control.set_filling(is_filling)
    }

    /// A link to `peer` is open.
    pub fn link_up(&mut self, peer: NodeId) {
        self.control(|it, cx| it.link_up(cx, peer))
    }

    /// Says whether that link goes through a third node.
    pub fn set_relayed_link(&mut self, peer: NodeId, is_relayed_link: bool) {
        self.control(|it, _| it.links.entry(peer, it.now_ms).is_relayed_link = is_relayed_link)
    }

    /// Another peer that has working links to both this node and `peer`.
    pub fn way_to(&self, peer: NodeId) -> Option<NodeId> {
        self.control.way_to(peer)
    }

    /// Whether this node has no link of its own to `peer`, although another has.
    pub fn is_cut_from(&self, peer: NodeId) -> bool {
        self.control.own_link(peer) != Liveness::Up && self.way_to(peer).is_some()
    }

    /// The nodes that may lead a shard which a cut link hides from this one, each with a peer that reaches it.
    pub fn needed_relayed_links(&self) -> Vec<(NodeId, NodeId)> {
        self.control.needed_relayed_links()
    }

    /// The link to `peer` was closed from the other end, or broke. This starts failover at once.
    pub fn link_down(&mut self, peer: NodeId) {
        self.control(|it, cx| it.link_down(cx, peer))
    }

    /// A peer's liveness. A node counts itself as up.
    pub fn liveness(&self, node: NodeId) -> Liveness {
        self.control.liveness(node)
    }

    /// Where else to look for a peer while the map has yet to learn of this node's own move. If all
    /// nodes have moved, only their settings can say where they are.
    pub fn other_address(&self, peer: NodeId) -> Option<&str> {
        self.control.other_address(peer)
    }

    /// Whether no link to a peer is open. A peer that is only silent may speak again at any moment.
    pub fn is_alone(&self) -> bool {
        self.control.is_alone()
    }

    /// Says that other traffic leaves for `peer` at once, which a stamp can ride with. Heartbeats
    /// alone are too far apart to meet a short stall.
    pub fn time_link(&mut self, peer: NodeId) {
        self.control(|it, cx| it.time_link(cx, peer))
    }

    /// Saves what the operator has said ahead of a [`Host::trust_disk`], so that no restart loses it.
    pub fn keep_briefing(&mut self, briefing: Vec<u8>) {
        self.control(|it, cx| it.keep_briefing(cx, briefing));
    }

    /// The latest of those. It is empty if there was none.
    pub fn briefing(&self) -> &[u8] {
        &self.control.briefing
    }

    /// The present era: that of the latest [`Host::trust_disk`] on any node, or else the map's.
    pub fn era(&self) -> u64 {
        self.control.era()
    }

    /// Whether a restart could still undo some of what [`Host::trust_disk`] has begun. After that,
    /// the rest is in the next write to the log.
    pub fn is_acting_on_trust(&self) -> bool {
        self.rafts.is_acting_on_trust(&self.control)
    }

    /// Pins the local replica as it is now, if [`Host::read`] would answer.
    pub fn export(&mut self, shard: ShardId) -> Option<Export> {
        self.rafts(|it, _| it.export(shard))
    }

    /// What the local replica has written since the last call, or else since its last flush. From
    /// then on it lists its writes, until [`Host::end_taps`].
    pub fn take_writes(&mut self, shard: ShardId) -> Option<crate::Tapped> {
        self.rafts.take_writes(shard)
    }

    /// Has no replica list its writes.
    pub fn end_taps(&mut self) {
        self.rafts.end_taps();
    }

    /// Whether the shard's leader, which is here, has lately heard from a majority that follows it.
    pub fn hears_majority(&self, shard: ShardId) -> bool {
        self.rafts.hears_majority(&self.control, shard)
    }

    /// Whether the local replica is the shard's leader, even if it does not serve yet.
    pub fn leads(&self, shard: ShardId) -> bool {
        self.rafts.leads(shard)
    }

    /// How many commands the local replica knows to be saved, and has yet to apply.
    pub fn unapplied(&self, shard: ShardId) -> u64 {
        self.rafts.unapplied(shard)
    }

    /// Where each replica stands for which [`Host::read`] would answer. `hash` is given a machine,
    /// and the committed commands that it has yet to apply.
    pub fn commits<H>(&self, hash: impl Fn(&M, &[Bytes]) -> H) -> Vec<Commit<H>> {
        self.rafts.commits(hash)
    }

    /// The committed entries behind `after`, up to the index `until`, if the local log has them.
    /// Whether it is the log that `after` came from is for the caller to check, by its hash.
    pub fn read_log(&self, shard: ShardId, after: Position, until: u64) -> Option<LogRead> {
        self.rafts.read_log(shard, after, until)
    }

    /// Keeps each shard's entries behind the index that `after` gives, as for a replica that is
    /// behind: up to [`Tuning::retain_log_bytes`](crate::Tuning::retain_log_bytes).
    pub fn keep_logs(&mut self, after: impl Fn(ShardId) -> Option<u64>) {
        self.rafts(|it, _| it.keep_logs(after))
    }

    /// Takes a following backup's word that a shard's `leader` of `term` lacks saved entries. The
    /// replicas that follow it stop, and wait for an operator.
    pub fn hear_of_fork(&mut self, shard: ShardId, leader: NodeId, term: u64) {
        self.rafts(|it, cx| it.hear_of_fork(cx, shard, leader, term))
    }

    /// A random number, from this process's seed.
    pub fn draw(&mut self) -> u64 {
        rand::RngExt::random(&mut self.shared.rng)
    }

    /// Metrics and health.
    pub fn status(&self) -> Status {
        self.rafts.status(&self.control, &self.shared)
    }

    /// What this node answers when it is asked for its terms.
    pub fn terms(&self) -> Terms {
        self.rafts.terms(&self.control, &self.shared)
    }
}
