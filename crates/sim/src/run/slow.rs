//! The faults of the mode `slow`: nodes that turn slow, and zones that are lost whole.

use lanternpost_replica::ClusterMap;

use super::{Checked, Run};
use crate::World;

impl Run {
    pub(super) fn slow_fault(&mut self) {
        let ids = self.world.node_ids();
        let (Some(id), lasts_ms) = (self.pick(&ids), self.pick_of(&[400, 1_500, 3_000, 8_000]))
        else {
            return;
        };
        if self.world.chance(0.7) {
            return self.slow_down(id, lasts_ms);
        }
        let zone = self.world.zone_around(id);
        let (mark, stop): (_, fn(&mut World, _)) = self.pick_of(&[
            ("a zone lost the others, and kept its devices", (|_, _| {}) as fn(&mut World, _)),
            ("a zone was cut off", |world, id| world.set_reachable(id, false)),
            ("a zone froze", |world, id| world.set_frozen(id, true)),
            ("a zone lost power", World::cut_power),
        ]);
        self.mark(mark);
        self.world.partition(&zone);
        zone.iter().for_each(|id| stop(&mut self.world, *id));
        self.world.after(lasts_ms, move |world| {
            world.heal();
            for id in zone {
                world.set_reachable(id, true);
                world.set_frozen(id, false);
                world.start_node(id);
            }
        });
    }

    /// No node may hold that half of the cluster is slow, and no verdict may move a replica.
    pub(super) fn check_verdicts(&mut self, first: &ClusterMap) -> Checked {
        for id in self.world.node_ids() {
            let Some(host) = self.world.node(id).map(|node| node.host()) else { continue };
            let demoted = host.slow_nodes().count();
            if 2 * demoted >= first.nodes.len() {
                return Err(format!("node {id} finds {demoted} nodes slow"));
            }
            if host.map().is_some_and(|map| map.placement != first.placement) {
                return Err(format!("node {id} has a map in which replicas have moved"));
            }
            match demoted {
                0 => {}
                1 => _ = self.marks.insert("a node was demoted", 1),
                _ => _ = self.marks.insert("several nodes were demoted at once", 1),
            }
        }
        Ok(())
    }
}
