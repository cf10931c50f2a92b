//! Taking a backup from a running cluster.
//!
//! Shards refer to each other, so a backup must show them all at one instant. Every node's core
//! stands still for two round trips, while each leader pins its shards. Then they stream at leisure.

use std::collections::BTreeMap;

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use lanternpost_replica::{NodeId, Role, ShardId, ShardStatus};

use super::{Line, ORDER_TIMEOUT, Operator};
use crate::archive::{self, Manifest};
use crate::control::{Order, Reply};

const ATTEMPTS: usize = 10;
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// A node that holds its shards pinned, and the state of all its replicas at that instant.
struct Pinned {
    node: NodeId,
    line: Line,
    replicas: Vec<ShardStatus>,
}

impl Operator {
    /// Writes all that the cluster had saved at one instant to the new folder `dir`, while it serves.
    /// Returns the backup's size in bytes. `progress` is told how many shards are done, of how many.
    pub fn back_up(&self, dir: &Path, progress: &(dyn Fn(usize, usize) + Sync)) -> Result<u64> {
        ensure!(
            dir.read_dir().map_or(true, |mut files| files.next().is_none()),
            "{} is not empty; choose a new folder",
            dir.display()
        );
        let plan = self.roster()?.plan;
        let mut attempt = self.pin(plan.shards);
        for _ in 1..ATTEMPTS {
            attempt = attempt.or_else(|_| {
                std::thread::sleep(RETRY_AFTER);
                self.pin(plan.shards)
            });
        }
        let (era, pinned, sources) = attempt.context("can't catch all shards at one instant")?;
        let taken_at_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
        let shards = std::sync::Mutex::new(BTreeMap::new());
        let fetch = |Pinned { node, mut line, .. }: Pinned| -> Result<()> {
            for (&shard, _) in sources.iter().filter(|(_, source)| **source == node) {
                line.ask(&Order::Export(shard))?;
                let file = archive::write_shard(dir, shard, &mut line.stream)
                    .with_context(|| format!("can't copy shard {shard} from node {node}"))?;
                let mut shards = shards.lock().expect("no holder of this lock panics");
                shards.insert(shard, file);
                progress(shards.len(), sources.len());
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                pinned.into_iter().map(|node| scope.spawn(|| fetch(node))).collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("fetching does not panic"))
        })?;
        let shards: Vec<_> = shards.into_inner()?.into_values().collect();
        let bytes = shards.iter().map(|shard| shard.bytes).sum();
        let authority = self.credentials.authority.clone();
        Manifest { version: archive::VERSION, authority, era, taken_at_s, shards }.save(dir)?;
        Ok(bytes)
    }

    /// Returns the era, the nodes, and the node to take each shard from.
    fn pin(&self, shards: u16) -> Result<(u64, Vec<Pinned>, BTreeMap<ShardId, NodeId>)> {
        let status = self.status()?;
        let mut lines = Vec::new();
        for node in status.nodes.iter().filter(|node| node.is_in_cluster() && node.report.is_some())
        {
            let mut line = self.call(&node.info.addr, ORDER_TIMEOUT)?;
            line.ask(&Order::Report)?;
            lines.push((node.info.id, line));
        }
        lines.iter_mut().try_for_each(|(_, line)| line.send(&Order::Freeze))?;
        lines.iter_mut().try_for_each(|(_, line)| line.receive().map(drop))?;
        lines.iter_mut().try_for_each(|(_, line)| line.send(&Order::Pin))?;
        let mut pinned = Vec::new();
        for (node, mut line) in lines {
            let Reply::Pinned(replicas) = line.receive()? else {
                bail!("node {node} pinned nothing")
            };
            pinned.push(Pinned { node, line, replicas });
        }
        let views: Vec<_> = pinned.iter().map(|node| (node.node, &node.replicas[..])).collect();
        let sources =
            (0..shards).map(|shard| Ok((shard, source(shard, &views)?))).collect::<Result<_>>()?;
        Ok((status.era, pinned, sources))
    }
}

/// The node that led `shard` at that instant. Its claim counts only if a majority of its voters
/// were in its term, since then no later leader can have existed.
fn source(shard: ShardId, views: &[(NodeId, &[ShardStatus])]) -> Result<NodeId> {
    let replicas = || {
        views
            .iter()
            .filter_map(|(node, all)| Some((*node, all.iter().find(|one| one.shard == shard)?)))
    };
    let is_backed = |leader: &ShardStatus| {
        let backers = replicas().filter(|(node, replica)| {
            leader.voters.contains(node)
                && replica.term == leader.term
                && matches!(replica.role, Role::Leader | Role::Follower)
        });
        backers.count() * 2 > leader.voters.len()
    };
    let leader = replicas().find(|(_, replica)| replica.role == Role::Leader && is_backed(replica));
    Ok(leader.with_context(|| format!("shard {shard} has no leader with a majority in reach"))?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_may_have_been_replaced_is_no_source() {
        let replica = |role, term| {
            [ShardStatus {
                shard: 0,
                role,
                term,
                applied: 0,
                voters: vec![1, 2, 3],
                healthy_voters: 3,
                in_place: true,
            }]
        };
        let leader = replica(Role::Leader, 5);
        assert_eq!(source(0, &[(1, &leader), (2, &replica(Role::Follower, 5))]).unwrap(), 1);
        assert!(source(0, &[(1, &leader)]).is_err());
        assert!(source(0, &[(1, &leader), (2, &replica(Role::Follower, 6))]).is_err());
        assert!(source(0, &[(1, &leader), (2, &replica(Role::Waiting, 5))]).is_err());
        assert!(source(0, &[(1, &leader), (4, &replica(Role::Follower, 5))]).is_err());
    }
}
