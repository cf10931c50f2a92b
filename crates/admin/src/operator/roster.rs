//! What the operator's folder knows of its cluster. Whenever a node answers, the map corrects it.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_backup::Choice;
use lanternpost_replica::{ClusterMap, NodeId, NodeInfo, NodeState};
use lanternpost_server::files;
use lanternpost_server::ledger::Place;
use lanternpost_wire::{ERA_SHIFT, era_rank};
use serde::{Deserialize, Serialize};

use super::{Plan, Site};

pub(super) const ROSTER: &str = "roster.json";
const VERSION: u32 = 1;
/// Read marks hold the count in one byte.
const MAX_ERAS: u64 = 255;
/// A restore may have spent this many, since each try at it spends one.
const ERAS_PER_MISSED: u64 = 4;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Roster {
    version: u32,
    pub plan: Plan,
    /// Whether the cluster was founded to take no sign-up before its first backup is whole.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_backup: bool,
    /// The era in which the cluster was founded. Raised by each restore.
    pub era: u64,
    /// The era that its nodes were last seen in, which `trust-disk` raises too.
    #[serde(default)]
    seen_era: u64,
    /// The highest count and the latest time of any era that this folder has begun or seen.
    #[serde(default)]
    spent_era: u64,
    /// Whether the latest `init` or `restore` may still found its cluster.
    #[serde(default)]
    founding: Founding,
    /// Whether a node has ever shown the map of that era.
    #[serde(default)]
    pub is_met: bool,
    /// Every node that was ever given a token.
    nodes: Vec<NodeInfo>,
    pub removed: BTreeSet<NodeId>,
    /// The nodes that were removed since the founding, even if the cluster has since lost that.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub retired: BTreeSet<NodeId>,
    /// A restore whose nodes have not been seen to meet. It may never be carried out.
    pub restore: Option<PendingRestore>,
    /// The copy of the folder that last met the cluster, or began its founding.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub place: Option<u64>,
    /// The latest word on the ledger that it has heard or given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ledger: Option<Choice>,
    /// What `era` was when it first heard of that ledger. Backups from then on lead up to it.
    #[serde(default)]
    pub ledger_era: u64,
    /// The latest era in which nodes may have served, even if those that answer have gone back.
    #[serde(default)]
    latest_era: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct PendingRestore {
    pub era: u64,
    pub founders: Vec<NodeInfo>,
    /// The ledger that it has sealed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ledger: Option<Choice>,
    /// The old cluster has gone on since, so the tokens would undo what it did.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cancelled: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Founding {
    Due,
    /// Only on this disk of the first founder. The order may have been carried out, or lost.
    Ordered(u32),
    #[default]
    Done,
}

impl Roster {
    pub fn new(plan: Plan, sites: &[Site]) -> Result<Self> {
        let (nodes, removed) = Default::default();
        let mut roster = Self {
            version: VERSION,
            plan,
            awaits_backup: false,
            era: 0,
            seen_era: 0,
            spent_era: 0,
            founding: Founding::Due,
            is_met: false,
            nodes,
            removed,
            retired: BTreeSet::new(),
            restore: None,
            place: None,
            ledger: None,
            ledger_era: 0,
            latest_era: 0,
        };
        roster.nodes = roster.founders(sites)?;
        Ok(roster)
    }

    pub fn load(dir: &Path) -> Result<Self> {
        let roster: Self = files::read_json(&dir.join(ROSTER))?;
        let version = roster.version;
        ensure!(version == VERSION, "{ROSTER} is of version {version}; upgrade Lanternpost");
        Ok(roster)
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        files::write_json(&dir.join(ROSTER), self)
    }

    pub fn current(&self) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.iter().filter(|node| !self.removed.contains(&node.id))
    }

    pub fn retired(&self) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.iter().filter(|node| self.retired.contains(&node.id))
    }

    pub fn others(&self, node: NodeId) -> Vec<NodeInfo> {
        self.current().filter(|other| other.id != node).cloned().collect()
    }

    fn awaited(&self) -> impl Iterator<Item = &NodeInfo> {
        self.restore.iter().flat_map(|restore| &restore.founders)
    }

    /// One node for each address at which the cluster may be.
    pub fn listed(&self) -> impl Iterator<Item = &NodeInfo> {
        let is_kept = |old: &&NodeInfo| self.awaited().all(|new| new.addr != old.addr);
        self.current().filter(is_kept).chain(self.awaited())
    }

    /// Whether a restore has been begun, and neither founded nor given up.
    pub fn awaits_restore(&self) -> bool {
        self.restore.as_ref().is_some_and(|restore| !restore.is_cancelled)
    }

    /// The nodes that devices are told of.
    pub fn published(&self) -> Vec<&NodeInfo> {
        if self.awaits_restore() { self.listed().collect() } else { self.current().collect() }
    }

    /// The node that already has this site.
    pub fn at(&self, site: &Site) -> Result<Option<&NodeInfo>> {
        let node = self.current().find(|node| node.name == site.name && node.addr == site.addr);
        if let Some(NodeInfo { name, zone, .. }) = node {
            ensure!(
                site.zone.is_empty() || site.zone.eq_ignore_ascii_case(zone),
                "{name} has the zone {zone:?}; to change that, remove it and add it again"
            );
        }
        Ok(node)
    }

    /// The nodes of this name, but for those from before the cluster's `first` founder.
    pub fn named(&self, name: &str, first: NodeId) -> Vec<&NodeInfo> {
        self.nodes.iter().filter(|node| node.name == name && node.id > first).collect()
    }

    /// The `revoked` nodes have given up their addresses. They keep their names until they are removed.
    pub fn add(&mut self, site: &Site, revoked: &[NodeId]) -> Result<NodeInfo> {
        let others = self.current().filter(|it| it.name == site.name || !revoked.contains(&it.id));
        let node = number(site, self.last(), &Vec::from_iter(others.cloned()))?;
        self.nodes.push(node.clone());
        Ok(node)
    }

    /// Gives a node the address in `node`, if its present entry `is_wrong`.
    pub fn set_address_if(&mut self, node: NodeInfo, is_wrong: impl Fn(&NodeInfo) -> bool) {
        if let Some(entry) = self.nodes.iter_mut().find(|it| it.id == node.id && is_wrong(it)) {
            entry.addr = node.addr;
        }
    }

    fn last(&self) -> NodeId {
        self.nodes.iter().chain(self.awaited()).map(|node| node.id).max().unwrap_or(0)
    }

    /// They get new numbers, so that no old node takes one for its peer.
    fn founders(&self, sites: &[Site]) -> Result<Vec<NodeInfo>> {
        ensure!(!sites.is_empty(), "a cluster needs at least one node");
        let mut founders: Vec<NodeInfo> = Vec::new();
        for site in sites {
            let last = founders.last().map_or(self.last(), |node| node.id);
            founders.push(number(site, last, &founders)?);
        }
        Ok(founders)
    }

    /// Spends the eras of so many restores that neither this folder nor a backup of `backup_era` has seen.
    pub fn spend_missed(&mut self, missed: u8, backup_era: u64) -> Result<()> {
        [self.era, backup_era].into_iter().for_each(|era| self.spend(era));
        let most = (MAX_ERAS - 1).saturating_sub(halves(self.spent_era).0) / ERAS_PER_MISSED;
        ensure!(
            u64::from(missed) <= most,
            "--missed can be at most {most} here, since each spends {ERAS_PER_MISSED} of the cluster's {MAX_ERAS} eras"
        );
        self.spent_era += (u64::from(missed) * ERAS_PER_MISSED) << ERA_SHIFT;
        Ok(())
    }

    /// Returns the new era and its founders.
    pub fn begin_restore(
        &mut self,
        sites: &[Site],
        backup_era: u64,
        now_s: u64,
    ) -> Result<(u64, Vec<NodeInfo>)> {
        let founders = self.founders(sites)?;
        // An earlier one may have been carried out unseen, so its era and numbers are spent.
        let spent = self.restore.take().map_or(0, |earlier| {
            self.removed.extend(earlier.founders.iter().map(|node| node.id));
            self.nodes.extend(earlier.founders);
            earlier.era
        });
        [spent, backup_era].into_iter().for_each(|era| self.spend(era));
        let era = self.next_era(now_s)?;
        self.restore = Some(PendingRestore {
            era,
            founders: founders.clone(),
            ledger: None,
            is_cancelled: false,
        });
        self.founding = Founding::Due;
        Ok((era, founders))
    }

    /// Ends the tokens of a restore that waits. Its addresses are still asked, since another copy of
    /// the folder may have founded it.
    pub fn cancel_restore(&mut self) {
        if let Some(restore) = &mut self.restore {
            (restore.is_cancelled, self.founding) = (true, Founding::Done);
        }
    }

    /// Takes an era for `trust-disk`. Nodes order those by their times, so no two share one.
    pub fn begin_era(&mut self, now_s: u64) -> Result<u64> {
        self.cancel_restore();
        self.seen_era = self.next_era(now_s.max(halves(self.spent_era).1 + 1))?;
        self.may_have_served(self.seen_era);
        Ok(self.seen_era)
    }

    /// Its time makes it the latest even if this folder is an old copy.
    fn next_era(&mut self, now_s: u64) -> Result<u64> {
        self.spend(self.era);
        let (count, time_s) = halves(self.spent_era);
        ensure!(
            count < MAX_ERAS,
            "this cluster has been restored or trusted {MAX_ERAS} times, which is the most that devices can count"
        );
        self.spent_era = (count + 1) << ERA_SHIFT | now_s.max(time_s);
        Ok(self.spent_era)
    }

    /// Makes sure that every later era is above this one.
    pub fn spend(&mut self, era: u64) {
        let (old, new) = (halves(self.spent_era), halves(era));
        self.spent_era = old.0.max(new.0) << ERA_SHIFT | old.1.max(new.1);
    }

    /// The era that the cluster was last seen in.
    pub fn present_era(&self) -> u64 {
        std::cmp::max_by_key(self.era, self.seen_era, |era| era_rank(*era))
    }

    /// Takes the cluster's word for the era that it is in.
    pub fn see_era(&mut self, era: u64) {
        self.seen_era = era;
        self.may_have_served(era);
    }

    /// Notes an era in which nodes may have served.
    pub fn may_have_served(&mut self, era: u64) {
        self.latest_era = std::cmp::max_by_key(self.latest_era, era, |it| era_rank(*it));
        self.spend(era);
    }

    /// Whether nodes may have served in a later era than this.
    pub fn knows_later_era(&self, era: u64) -> bool {
        era_rank(self.latest_era) > era_rank(era)
    }

    /// Where the ledger was last known to be, unless it is retired.
    pub fn live_ledger(&self) -> Option<Place> {
        self.ledger.as_ref().filter(|it| !it.is_retired).map(|it| Place::parse(&it.place))
    }

    /// The later of its own word on the ledger and a backup's.
    pub fn later_word(&self, other: Option<&Choice>) -> Option<Choice> {
        self.ledger.clone().map(|own| own.merge(other)).or(other.cloned())
    }

    /// Takes a word on the ledger, unless it has a later one.
    pub fn see_ledger(&mut self, word: Choice) {
        if self.ledger.as_ref().is_none_or(|known| known.id < word.id) {
            self.ledger_era = self.era;
        }
        // A restore may have found the same ledger at another address.
        if let Some(known) = self.ledger.as_mut().filter(|it| it.id == word.id) {
            known.place.clone_from(&word.place);
        }
        self.ledger = Some(word.merge(self.ledger.as_ref()));
    }

    /// The node that is to found the cluster, unless that has been seen done.
    pub fn first_founder(&self) -> Option<&NodeInfo> {
        self.awaited().chain(self.current()).next().filter(|_| self.founding != Founding::Done)
    }

    /// The restore that is to be founded, unless the order for that has been given before.
    pub fn due_restore(&self) -> Option<&PendingRestore> {
        self.restore.as_ref().filter(|_| self.founding == Founding::Due)
    }

    /// Says whether the cluster may be founded on this disk. It then may on no other.
    pub fn allow_founding(&mut self, disk: u32) -> bool {
        if self.founding == Founding::Due {
            self.founding = Founding::Ordered(disk);
            self.restore
                .as_ref()
                .map(|it| it.era)
                .into_iter()
                .for_each(|it| self.may_have_served(it));
        }
        self.founding == Founding::Ordered(disk)
    }

    /// Whether a cluster of this era is known to have been replaced.
    pub fn has_replaced(&self, era: u64) -> bool {
        self.is_met && era_rank(era) < era_rank(self.era)
    }

    /// Takes the cluster's own word for its era, its nodes and its number of shards. The nodes
    /// `heard` have answered, with no later map.
    pub fn follow(&mut self, map: &ClusterMap, heard: &[NodeId]) {
        if map.era != self.era {
            self.retired.clear();
            self.removed = self.nodes.iter().map(|node| node.id).collect();
            self.removed.retain(|id| !map.nodes.contains_key(id));
        }
        self.restore.take_if(|restore| era_rank(restore.era) <= era_rank(map.era));
        if self.restore.is_none() {
            self.founding = Founding::Done;
        }
        self.spend(self.era);
        self.may_have_served(map.era);
        (self.era, self.is_met) = (map.era, true);
        self.plan.shards = map.placement.len() as u16;
        self.nodes.retain(|node| !map.nodes.contains_key(&node.id));
        self.nodes.extend(map.nodes.values().map(|member| member.info.clone()));
        self.nodes.sort_by_key(|node| node.id);
        let removed = map.nodes.iter().filter(|(_, member)| member.state == NodeState::Removed);
        self.retired.extend(removed.clone().map(|(id, _)| *id));
        self.removed.extend(removed.map(|(id, _)| *id));
        // Disks that are put back can undo a removal. Under half of the keepers may only have missed it.
        if 2 * map.keepers.iter().filter(|id| heard.contains(id)).count() >= map.keepers.len() {
            self.removed.retain(|id| map.nodes.get(id).is_none_or(|it| !it.state.is_in_cluster()));
        }
    }
}

/// An era's count and time.
fn halves(era: u64) -> (u64, u64) {
    (era >> ERA_SHIFT, era % (1 << ERA_SHIFT))
}

/// Gives a site the number after `last`, unless one of `others` has its name or address.
fn number(site: &Site, last: NodeId, others: &[NodeInfo]) -> Result<NodeInfo> {
    let id = last.checked_add(1).context("the cluster has used up its node numbers")?;
    if let Some(other) = others.iter().find(|node| node.name == site.name || node.addr == site.addr)
    {
        bail!("node {} at {} already has that name or address", other.name, other.addr);
    }
    // `A` and `a` are one zone, by the spelling that came first.
    let mut zones = others.iter().map(|node| &node.zone);
    let zone = zones.find(|zone| zone.eq_ignore_ascii_case(&site.zone)).unwrap_or(&site.zone);
    Ok(NodeInfo { id, name: site.name.clone(), addr: site.addr.clone(), zone: zone.clone() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_map_corrects_the_number_of_shards_which_a_backup_goes_by() {
        let plan = Plan { shards: 1, replicas: 1, invitations: false };
        let mut roster = Roster::new(plan, &["a=127.0.0.1:1".parse().unwrap()]).unwrap();
        let (nodes, keepers, placement) = (Default::default(), Vec::new(), vec![Vec::new(); 4]);
        let map = ClusterMap { version: 1, era: 0, replicas: 1, nodes, placement, keepers };
        roster.follow(&map, &[]);
        assert_eq!(roster.plan.shards, 4);
    }

    #[test]
    fn a_node_is_asked_again_if_the_cluster_has_lost_its_removal() {
        let plan = Plan { shards: 1, replicas: 1, invitations: false };
        let mut roster = Roster::new(plan, &["a=127.0.0.1:1".parse().unwrap()]).unwrap();
        let info = roster.nodes[0].clone();
        let (most, one): (&[NodeId], &[NodeId]) = (&[2, 3], &[3]);
        for (state, heard, listed) in [
            (NodeState::Removed, most, 0),
            (NodeState::Reserved, most, 0),
            (NodeState::Active, one, 0),
            (NodeState::Active, most, 1),
            (NodeState::Removed, one, 0),
        ] {
            let nodes = [(info.id, lanternpost_replica::Member::new(info.clone(), state))].into();
            let (keepers, placement) = (vec![2, 3, 4], vec![Vec::new()]);
            let map = ClusterMap { version: 1, era: 0, replicas: 1, nodes, placement, keepers };
            roster.follow(&map, heard);
            assert_eq!(roster.listed().count(), listed, "{state:?}, by {heard:?}");
        }
    }

    #[test]
    fn a_restore_follows_those_that_it_knows_of_whatever_the_clock_says() {
        let sites = ["a=127.0.0.1:1".parse().unwrap()];
        let plan = Plan { shards: 2, replicas: 1, invitations: false };
        let mut roster = Roster::new(plan, &sites).unwrap();
        let backup = 1 << ERA_SHIFT | 900;
        let first = roster.begin_restore(&sites, backup, 500).unwrap().0;
        let second = roster.begin_restore(&sites, 0, 100).unwrap().0;
        (roster.era, roster.is_met) = (second, true);
        assert!([0, backup, first].into_iter().all(|era| roster.has_replaced(era)));
        assert!(!roster.has_replaced(1 << ERA_SHIFT | 901));
    }

    #[test]
    fn a_later_era_ends_a_restores_tokens() {
        let sites = ["a=127.0.0.1:1".parse().unwrap()];
        let plan = Plan { shards: 2, replicas: 1, invitations: false };
        let mut roster = Roster::new(plan, &sites).unwrap();
        roster.begin_restore(&sites, 0, 100).unwrap();
        roster.begin_era(200).unwrap();
        assert!(roster.first_founder().is_none() && !roster.allow_founding(1));
        let founders = roster.begin_restore(&sites, 0, 300).unwrap().1;
        assert_eq!(roster.first_founder(), founders.first());
    }

    #[test]
    fn no_era_is_given_out_again_although_disks_and_clocks_go_back() {
        let sites = ["a=127.0.0.1:1".parse().unwrap()];
        let plan = Plan { shards: 2, replicas: 1, invitations: false };
        let mut roster = Roster::new(plan, &sites).unwrap();
        let first = roster.begin_era(900).unwrap();
        roster.see_era(0);
        assert_eq!(roster.present_era(), 0);
        assert!(roster.knows_later_era(0));
        let second = roster.begin_era(100).unwrap();
        let restored = roster.begin_restore(&sites, 0, 100).unwrap().0;
        assert_eq!([first, second, restored].map(halves), [(1, 900), (2, 901), (3, 901)]);
    }
}
