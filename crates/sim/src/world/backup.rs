//! Backing the cluster up, and founding it anew from a backup.

use bytes::Bytes;
use lanternpost_replica::{DiskError, MemoryDisk};

use super::World;

/// Every shard as of one instant.
#[derive(Clone)]
pub struct Backup(Vec<Vec<Result<Bytes, DiskError>>>);

impl World {
    /// Takes a backup at the first instant at which every shard's leader can give one.
    pub fn back_up(&mut self) -> Backup {
        let mut backup = None;
        self.run_until(20_000, |world| {
            backup = (0..world.setup.shards).map(|shard| world.export(shard)).collect();
            backup.is_some()
        });
        Backup(backup.expect("every shard has a leader"))
    }

    /// Loses every node, and founds the cluster from `backup` in a new era. No time passes.
    pub fn restore(&mut self, backup: &Backup) {
        self.era += 1 << lanternpost_wire::ERA_SHIFT;
        self.note(format_args!("the cluster is restored"));
        self.node_ids().into_iter().for_each(|id| self.kill_node(id));
        for id in self.node_ids() {
            let disk = MemoryDisk::new();
            if id <= self.setup.nodes {
                let chunks = |shard: u16| backup.0[usize::from(shard)].clone().into_iter();
                disk.disk()
                    .restore(&self.node_config(id), self.era, &mut |shard| Box::new(chunks(shard)))
                    .expect("memory does not fail");
            }
            *self.disk(id) = disk;
            self.start_node(id);
        }
    }

    /// Every node's disk, once all is quiet.
    pub fn copy_disks(&mut self) -> Vec<MemoryDisk> {
        self.run_for(1_000);
        self.node_ids().into_iter().map(|node| self.disk(node).copy()).collect()
    }

    /// Puts every node back on its old disk, with no new era to announce it.
    pub fn roll_back(&mut self, disks: Vec<MemoryDisk>) {
        self.node_ids().into_iter().for_each(|node| self.kill_node(node));
        for (node, disk) in self.node_ids().into_iter().zip(disks) {
            *self.disk(node) = disk;
            self.start_node(node);
        }
        self.run_for(20_000);
    }

    fn export(&mut self, shard: u16) -> Option<Vec<Result<Bytes, DiskError>>> {
        let leads =
            |id: &u16| self.node(*id).is_some_and(|it| it.host().leader(shard) == Some(*id));
        let leader = self.node_ids().into_iter().find(leads)?;
        Some(self.slot(leader).process.as_mut()?.node.host_mut().export(shard)?.collect())
    }
}
