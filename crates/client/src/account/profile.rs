//! What the vault says of this device: its keys, its cluster, and how far it has come in joining.

use std::collections::BTreeSet;

use lanternpost_identity::{AccountId, FullFact, HolderKeys};
use lanternpost_wire::{ClusterFile, NodeId, NodeList, Retired, Successor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Account;
use super::code::LinkCode;
use crate::storage::Table;
use crate::{CommandId, Ctx, Error};

/// The version of everything that a device stores.
const FORMAT: u8 = 1;

#[derive(Serialize, Deserialize)]
pub(super) struct Profile {
    format: u8,
    pub(super) keys: HolderKeys,
    pub(super) cluster: Option<ClusterFile>,
    /// The version of the node list in `cluster`, or 0 if that came from a file.
    pub(super) nodes_version: u64,
    pub(super) stage: Stage,
    /// The nodes of each zone, as of the last list from the cluster.
    zones: Vec<Vec<NodeId>>,
    /// The last command that took its turn to sign up, link or recover.
    #[serde(skip)]
    pub(super) enrolling: Option<CommandId>,
    /// The nodes that the cluster has said to accept no longer. Its authority has a row of its own.
    #[serde(serialize_with = "save_retired", deserialize_with = "load_retired")]
    retired: Retired,
    /// The way in to go back to if the next sign-up, link or recovery fails.
    #[serde(skip)]
    fallback: Option<ClusterFile>,
}

fn save_retired<S: Serializer>(it: &Retired, to: S) -> Result<S::Ok, S::Error> {
    (it.era, it.below, &it.nodes).serialize(to)
}

fn load_retired<'a, D: Deserializer<'a>>(from: D) -> Result<Retired, D::Error> {
    let (era, below, nodes) = <(u64, NodeId, BTreeSet<NodeId>)>::deserialize(from)?;
    Ok(Retired { era, below, nodes, authority: None })
}

#[derive(Serialize, Deserialize)]
pub(super) enum Stage {
    Fresh,
    /// This first fact may have reached the cluster, so a second attempt must send the same one.
    SigningUp(Box<FullFact>),
    /// Waiting to be added: by another device if there is a code, or else by the recovery key.
    Joining {
        account: AccountId,
        code: Option<LinkCode>,
    },
    Member {
        account: AccountId,
        name: String,
    },
}

impl Account {
    pub(crate) fn retired_nodes(&self) -> &Retired {
        &self.own.profile.retired
    }

    /// Takes a person's word that `cluster` is current, over what nodes have said of retired ones.
    pub(super) fn renew_cluster(
        &mut self,
        cx: &mut Ctx,
        cluster: ClusterFile,
    ) -> Result<(), Error> {
        let profile = &mut self.own.profile;
        if !profile.cluster.as_ref().ok_or(Error::NoAccount)?.is_same_cluster(&cluster) {
            return Err(Error::invalid("that is the file of another cluster than this device's"));
        }
        profile.use_cluster(cx, cluster)?;
        (profile.retired, profile.nodes_version) = (Retired::default(), 0);
        profile.save(cx);
        // The next sign-in brings the cluster's list.
        cx.session.hang_up();
        Ok(())
    }
}

impl Profile {
    /// Loads the profile, or draws the keys of a new device.
    pub(super) fn open(cx: &mut Ctx) -> Result<Self, Error> {
        let key = Table::Profile.key();
        if cx.db.get::<u8>(&key).is_some_and(|format| format > FORMAT) {
            return Err(Error::Upgrade);
        }
        let mut profile = cx.db.get(&key).unwrap_or_else(|| Self {
            format: FORMAT,
            keys: HolderKeys::generate(&mut cx.rng),
            cluster: None,
            nodes_version: 0,
            stage: Stage::Fresh,
            zones: Vec::new(),
            retired: Retired::default(),
            enrolling: None,
            fallback: None,
        });
        profile.retired.authority = cx.db.get(&Table::Authority.key()).flatten();
        cx.session.set_zones(profile.zones.clone());
        Ok(profile)
    }

    pub(super) fn save(&self, cx: &mut Ctx) {
        cx.db.put(Table::Profile.key(), self);
        let key = Table::Authority.key();
        if cx.db.get::<Option<Successor>>(&key).flatten() != self.retired.authority {
            cx.db.put(key, &self.retired.authority);
        }
    }

    pub(super) fn set_stage(&mut self, cx: &mut Ctx, stage: Stage) {
        self.stage = stage;
        self.save(cx);
    }

    /// The account that this device signs in to.
    pub(super) fn account(&self) -> Option<AccountId> {
        match self.stage {
            Stage::Joining { account, .. } | Stage::Member { account, .. } => Some(account),
            Stage::Fresh | Stage::SigningUp(_) => None,
        }
    }

    /// Fails while a sign-up may have made an account, which nothing else may then overwrite.
    pub(super) fn check_not_signing_up(&self) -> Result<(), Error> {
        match &self.stage {
            Stage::SigningUp(full) => {
                Err(Error::SignUpUnfinished(full.fact.name().unwrap_or_default().to_owned()))
            }
            _ => Ok(()),
        }
    }

    /// Takes the cluster's own list of its nodes. An empty one means that it has not changed.
    pub(super) fn learn_nodes(&mut self, cx: &mut Ctx, version: u64, list: NodeList) {
        let NodeList { addresses: mut nodes, zones, retired } = list;
        if let Some(cluster) = self.cluster.as_mut().filter(|_| !nodes.is_empty()) {
            if let Some(front) = cluster.front() {
                nodes = nodes.iter().map(|node| front.tunnel_to(node.id)).collect();
            }
            cx.session.set_nodes(nodes.clone());
            cx.session.set_zones(zones.clone());
            (cluster.nodes, self.nodes_version, self.zones) = (nodes, version, zones);
            self.retired.add(retired);
            self.save(cx);
        }
    }

    /// Anyone can write a link with the cluster's key and a front of their own, which would see the
    /// device's address and could cut it off.
    pub(super) fn try_cluster(&mut self, cx: &mut Ctx, cluster: ClusterFile) -> Result<(), Error> {
        let same = self.cluster.clone().filter(|held| held.is_same_cluster(&cluster));
        let other_way = same.filter(|held| held.front() != cluster.front());
        if other_way.is_some() && matches!(self.stage, Stage::Member { .. }) {
            return Ok(());
        }
        let earlier = self.fallback.take().filter(|it| it.is_same_cluster(&cluster));
        self.use_cluster(cx, cluster)?;
        self.fallback = earlier.or(other_way);
        Ok(())
    }

    pub(super) fn end_trial(&mut self, cx: &mut Ctx, ended: CommandId, error: Option<&Error>) {
        if let Some(before) = self.fallback.take_if(|_| self.enrolling == Some(ended))
            && error.is_some_and(|it| !it.is_unconfirmed())
        {
            cx.session.hang_up();
            self.set_cluster(cx, before);
        }
    }

    /// Adopts `cluster`. A member can't change clusters, but adds any new addresses to those it has.
    /// A device has one way in, so another front, or none, replaces them.
    pub(super) fn use_cluster(
        &mut self,
        cx: &mut Ctx,
        mut cluster: ClusterFile,
    ) -> Result<(), Error> {
        match &self.cluster {
            Some(held) if held.is_same_cluster(&cluster) && held.front() != cluster.front() => {
                cx.session.hang_up();
            }
            Some(held) if held.is_same_cluster(&cluster) && held.front().is_some() => return Ok(()),
            Some(held) if held.is_same_cluster(&cluster) => {
                let mut nodes = held.nodes.clone();
                for mut node in cluster.nodes {
                    if nodes.iter().any(|known| known.addr == node.addr) {
                        continue;
                    }
                    // Either address may be the outdated one, and dials go by number. So this one
                    // has a spare number until the cluster next gives its own list.
                    let is_free = |id: &NodeId| nodes.iter().all(|known| known.id != *id);
                    let mut numbers = [node.id].into_iter().chain((0..=NodeId::MAX).rev());
                    node.id = numbers.find(is_free).unwrap_or(node.id);
                    nodes.push(node);
                }
                if nodes == held.nodes {
                    return Ok(());
                }
                cluster.nodes = nodes;
            }
            Some(_) if matches!(self.stage, Stage::Member { .. }) => return Err(Error::HasAccount),
            _ => {
                self.check_not_signing_up()?;
                self.retired = Retired::default();
                cx.db.delete(Table::GivenUp.key());
                cx.session.hang_up();
            }
        }
        self.set_cluster(cx, cluster);
        Ok(())
    }

    fn set_cluster(&mut self, cx: &mut Ctx, cluster: ClusterFile) {
        cx.session.set_nodes(cluster.nodes.clone());
        (self.cluster, self.nodes_version, self.fallback) = (Some(cluster), 0, None);
        self.save(cx);
    }
}
